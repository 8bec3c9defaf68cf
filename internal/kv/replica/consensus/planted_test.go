//go:build planted

package consensus

import (
	"testing"

	"regionfast/internal/check/planted"
)

// plantedBugs each break a rule of Raft, which one of the random tests must notice.
var plantedBugs = []struct{ name, file, right, wrong string }{
	{"a vote for a shorter log", "fastpath.go", " || g.log.Last().Compare(positionIn(m)) > 0 {", " {"},
	{"a second vote in a term", "fastpath.go", " || hard.Vote != m.From", ""},
	{"a vote is not stored", "fastpath.go", "g.log.SetState(hard)", ""},
	{"a vote keeps the old leader", "fastpath.go", "g.leader = 0", ""},
	{"a candidate's own vote is not stored", "candidate.go", "stored.Vote = uint64(g.id)", "stored.Vote = 0"},
	{"a vote of another term counts", "candidate.go", " || m.Term != b.term", ""},
	{"a campaign outlives its term", "candidate.go", " || g.term != b.term", ""},
	{"a refusal counts as a vote", "candidate.go", "case m.Reject:", "case false:"},
	{"votes are asked for before the sync", "candidate.go", "g.sendWhenDurable(nil, messages)",
		"g.onDurable(&unsynced{messages: messages})"},
	{"an append after another entry", "fastpath.go", "return last == a.After", "return last.Index == a.After.Index"},
	{"an append of another term", "fastpath.go", " || a.Term != g.term", ""},
	{"any entry is applied late", "fastpath.go", "g.commit+1 < plainFrom || ", ""},
	{"an entry that is not plain passes for one", "group.go", "commit)\n\tg.plainFrom = 0", "commit)"},
	{"a majority is not counted", "leader.go", "return voters / 2", "return voters/2 + 1"},
	{"an earlier term commits by counting", "leader.go", "commit < lead.first || ", ""},
	{"what is sent counts as stored", "leader.go", "return int64(p.match)", "return int64(p.next - 1)"},
	{"a rejection counts as stored", "leader.go", "case m.Reject:", "case false:"},
	{"a lost last append is not sent again", "leader.go", "p.next += g.sendAppend(p)", ""},
	{"a later term does not depose", "leader.go", "return m.Term > g.term && ", "return false && "},
	{"a commit is learned for another entry", "group.go", "err != nil || own != term", "err != nil || own == 0"},
	{"the library is not told of the leader", "library.go", "if g.leader != 0 {", "if false {"},
}

// TestPlantedBugs builds the package with each bug in turn.
//
//	go test -tags planted -run TestPlantedBugs -v ./internal/kv/replica/consensus
func TestPlantedBugs(t *testing.T) {
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			broken := planted.Build(t, bug.file, bug.right, bug.wrong)
			broken.MustFail(t, "-test.run", "^TestAgainstTheLibrary|^TestElectionsWith", "-test.failfast", "-seeds", "20000")
		})
	}
}

// TestPlantedBugsStillFit is quick, and says which entries a change to the code has left behind.
func TestPlantedBugsStillFit(t *testing.T) {
	for _, bug := range plantedBugs {
		planted.Source(t, bug.file, bug.right)
	}
}
