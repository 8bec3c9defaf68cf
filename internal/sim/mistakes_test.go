//go:build planted

package sim

import (
	"fmt"
	"regexp"
	"testing"

	"regionfast/internal/check/planted"
)

// mistakes are those that a rewrite of replication, apply or storage is likely to make. No scripted scenario or unit
// test is asked to catch them, since those go with the code that they were written for.
//
// One more is left out, because another rule masks it: a gateway that counts acknowledgements of any term. See
// journal/simulator.md.
var mistakes = []struct{ name, file, right, wrong string }{
	{"no fsync", "disk/raftlog/log.go", "if err := s.file.SyncData(); err != nil {", "if err := error(nil); err != nil {"},
	{"the log is cut before the flush", "kv/replica/disk.go",
		"r.stored.saved, saved = r.state.Applied, append(saved, r)",
		"r.stored.saved, saved = r.state.Applied, append(saved, r)\nr.log.Compact(min(r.stored.saved, r.stored.keep))"},
	{"a flush misses the batch", "kv/replica/disk.go", "s.rows.Commit()\n\ts.store.storage.Flusher.After(", "s.store.storage.Flusher.After("},
	{"a read misses the batch", "kv/replica/lease.go", "r.shard.rows.Commit() // what", "// what"},
	{"a checkpoint has no outcomes", "kv/replica/state/state.go",
		"s.codeOutcomes(c)", "new(State).codeOutcomes(c)"},
	{"a checkpoint has no records", "kv/replica/state/state.go",
		"s.codeRecords(c)", "new(State).codeRecords(c)"},
	{"a split drops the outcomes", "kv/replica/state/state.go", "= s.Outcomes.Clone(),", "= right.Outcomes,"},
	{"a buffer is reused", "kv/replica/apply.go", "return bytes.Clone(s.encoder.Written())", "return bytes.TrimRight(s.encoder.Written(), \"\")"},
	{"a follower skips deletions", "kv/replica/apply.go", "r.state.Resolve(command, r.batch())",
		`if coded := r.state.Records.Get(command.Txn); coded != nil && r.lead == nil {
			p := coded.Decode()
			kept := *p
			kept.Items = nil
			for _, it := range p.Items {
				if !it.Writes() || it.Row != nil || it.Delta != nil && it.Delta.Writes() {
					kept.Items = append(kept.Items, it)
				}
			}
			r.state.Prepare(&kept)
		}
		r.state.Resolve(command, r.batch())`},
	{"a vote is not stored", "kv/replica/consensus/fastpath.go", "hard.Vote = m.From", "hard.Vote = 0"},
	{"a follower acknowledges before its sync", "kv/replica/consensus/fastpath.go", "g.acknowledgeWhenDurable(g.leader)",
		"g.acknowledge(g.leader, g.term, g.log.LastIndex())"},
	{"a vote is sent before its sync", "kv/replica/consensus/fastpath.go",
		"g.sendWhenDurable(nil, []raftpb.Message{{Type: raftpb.MsgVoteResp, To: m.From, Term: m.Term}})",
		"g.send(raftpb.Message{Type: raftpb.MsgVoteResp, To: m.From, Term: m.Term})"},
	{"a vote goes to a shorter log", "kv/replica/consensus/fastpath.go", " || g.log.Last().Compare(positionIn(m)) > 0 {", " {"},
	{"an append ignores the previous term", "kv/replica/consensus/fastpath.go",
		"return last == a.After", "return last.Index == a.After.Index"},
	{"an old term is committed by counting", "kv/replica/consensus/leader.go", "commit < lead.first || ", ""},
	{"a second outcome overrides the first", "kv/replica/state/state.go",
		"!s.Outcomes.Add(m.Txn, m.Time) {", "s.Outcomes.Set(m.Txn, m.Time); false {"},
	{"state is written before its rows", "kv/replica/storage/rows.go",
		"r.commitLed()\n\tr.commitBatch(r.Batch)", "r.commitBatch(r.Batch)\n\tr.commitLed()"},
	{"a gateway takes two of five for a commit", "kv/route/replies.go",
		"votes > len(t.voters)/2", "votes > len(t.voters)/2 || votes == 2"},
	{"a lease begins too low", "kv/replica/lease.go",
		"Serve(max(now.Latest, l.state.InheritedMaxServed))", "Serve(max(now.Latest.Add(-time.Second), l.state.InheritedMaxServed))"},
	{"a read of a key leaves no mark", "kv/replica/participant/readmarks.go", "*first = max(*first, at)", "_ = first"},
	{"a scan leaves no mark", "kv/replica/participant/readmarks.go", "lowest = mark.at + 1", ""},
	{"a leader commits with a minority", "kv/replica/consensus/leader.go", "return int64(p.match)", "return int64(max(p.match, g.lead.followers[0].match))"},
}

// TestRandomSeedsCatchEachMistake demands that the seeds which CI runs are enough. It logs how many of them failed,
// which shows how much room there is.
//
//	go test -tags planted -run TestRandomSeedsCatch -timeout 0 -v ./internal/sim
func TestRandomSeedsCatchEachMistake(t *testing.T) {
	verdict := regexp.MustCompile(`seed \d+: .{0,140}`)
	for _, m := range mistakes {
		t.Run(m.name, func(t *testing.T) {
			flags := []string{"-test.run", "^TestSeeds$", "-seeds", fmt.Sprint(*seeds), "-first", fmt.Sprint(*first)}
			output := planted.Build(t, "../"+m.file, m.right, m.wrong).MustFail(t, flags...)
			t.Logf("%d of %d seeds failed; %s", len(verdict.FindAllString(output, -1)), *seeds, verdict.FindString(output))
		})
	}
}

func TestMistakesStillFit(t *testing.T) {
	for _, m := range mistakes {
		planted.Source(t, "../"+m.file, m.right)
	}
}
