package consensus

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/cluster/directory"
)

var seeds = flag.Uint64("seeds", 1000, "how many seeds TestAgainstTheLibrary runs")

// TestAgainstTheLibrary runs Raft groups whose messages are lost, repeated and reordered at random. Most members are a
// Group with a twin, a plain node of etcd's library that gets the same messages, proposals and restarts. After each
// step the two must have the same term, vote, leader, log and commit index, and must have given the same answers. The
// other members are the library alone, so that its leaders and followers meet ours.
//
// Ours may be behind in applying, but only by a few plain entries.
//
// A leader's appends are not compared, as the two pace them differently. They must be true to the twin's log, and must
// bring every follower up to date once the network is sound.
func TestAgainstTheLibrary(t *testing.T) {
	var sum coverage
	for seed := range *seeds {
		run := newRun(t, seed, &sum)
		for range 600 {
			run.randomStep()
		}
		run.converge()
	}
	t.Logf("%+v", sum)
	fast := min(sum.fastAppends, sum.fastHeartbeats, sum.fastVotes, sum.fastWins, sum.lateApplies)
	if min(fast, sum.ledCommits, sum.rejections, sum.overwrites) < int(*seeds)/4 {
		t.Error("the runs have become too tame to show much")
	}
}

// coverage counts what our groups have been through.
type coverage struct {
	fastAppends, fastHeartbeats, fastVotes, fastWins, lateApplies int
	ledCommits, rejections, overwrites                            int
}

// pair is one member of the group.
type pair struct {
	id      directory.ReplicaID
	ours    *owner // nil if the member is the library alone
	twin    *raft.RawNode
	storage twinStorage
	muted   bool // its appends are lost, so that its log comes to differ from the others'
}

// twinStorage has its members from the start.
type twinStorage struct {
	*raft.MemoryStorage
	members raftpb.ConfState
}

func (s twinStorage) InitialState() (raftpb.HardState, raftpb.ConfState, error) {
	hard, _, err := s.MemoryStorage.InitialState()
	return hard, s.members, err
}

type run struct {
	t         *testing.T
	seed      uint64
	rand      *rand.Rand
	members   *directory.Descriptor
	pairs     []*pair
	network   []raftpb.Message
	committed map[uint64]string // by index
	proposed  int
	campaigns int // in a hundred steps
	*coverage
}

func newRun(t *testing.T, seed uint64, sum *coverage) *run {
	r := &run{t: t, seed: seed, rand: rand.New(rand.NewPCG(seed, 0)), committed: map[uint64]string{}, coverage: sum}
	const voter, learner, in, out = directory.Voter, directory.Learner, directory.Incoming, directory.Outgoing
	shapes := [][]directory.Role{
		{voter, voter, voter}, {voter, voter, voter, voter}, {voter, voter, voter, voter, voter},
		{voter, voter, voter, learner}, {voter, voter, in, out}, {voter, in, in, out, out}, {voter, learner},
	}
	r.campaigns = 1 + r.rand.IntN(4)
	r.members = new(directory.Descriptor)
	for i, role := range shapes[r.rand.IntN(len(shapes))] {
		r.members.Add(base.NodeID(i+1), role)
	}
	for _, member := range r.members.Replicas {
		p := &pair{id: member.ID, storage: twinStorage{raft.NewMemoryStorage(), confState(r.members)}}
		p.startTwin()
		if r.rand.IntN(4) > 0 {
			p.ours = newOwner(r.members, member.ID)
			p.ours.stalls = func() bool { return r.rand.IntN(8) == 0 }
		}
		r.pairs = append(r.pairs, p)
	}
	return r
}

func (p *pair) startTwin() {
	var err error
	p.twin, err = raft.NewRawNode(&raft.Config{
		ID: uint64(p.id), Storage: p.storage, Logger: silentLogger{},
		HeartbeatTick: 1, ElectionTick: 1 << 30, MaxInflightMsgs: 16, MaxSizePerMsg: 40,
	})
	assert.NoError(err, "starting the library")
}

func (p *pair) leads() bool { return p.twin.BasicStatus().RaftState == raft.StateLeader }

func (r *run) fail(p *pair, format string, args ...any) {
	r.t.Helper()
	r.t.Fatalf("seed %d, n%d: %s", r.seed, p.id.Node(), fmt.Sprintf(format, args...))
}

func (r *run) randomStep() {
	p := r.pairs[r.rand.IntN(len(r.pairs))]
	switch dice := r.rand.IntN(100); {
	case dice < r.campaigns || dice < 20 && len(r.network) == 0 && !slices.ContainsFunc(r.pairs, (*pair).leads):
		r.campaign(p)
	case dice < 6:
		p.muted = r.rand.IntN(3) == 0
	case dice < 7:
		r.restart(p)
	case dice < 20:
		r.propose(p)
	case dice < 24:
		r.heartbeat(p)
	case dice < 34:
		r.announceCommit(p)
	case len(r.network) > 0:
		r.deliverAny()
	}
}

// deliverAny mostly takes the oldest message. It may lose it, leave a copy, or deliver only its first entries.
func (r *run) deliverAny() {
	i := 0
	if r.rand.IntN(3) == 0 {
		i = r.rand.IntN(len(r.network))
	}
	m := r.network[i]
	r.network = slices.Delete(r.network, i, i+1)
	muted := m.Type == raftpb.MsgApp && r.pairs[directory.ReplicaID(m.From).Node()-1].muted
	switch dice := r.rand.IntN(10); {
	case dice == 0 || muted:
		return
	case dice == 1:
		r.network = append(r.network, m)
	case dice == 2:
		m.Entries = m.Entries[:r.rand.IntN(len(m.Entries)+1)]
	}
	r.deliver(m)
}

func (r *run) deliver(m raftpb.Message) {
	p := r.pairs[directory.ReplicaID(m.To).Node()-1]
	var alsoExpected []raftpb.Message
	if term := p.twin.BasicStatus().Term; FromLeader(&m) && m.Term < term {
		// The library says this only if it runs the pre-vote round itself.
		alsoExpected = append(alsoExpected, raftpb.Message{Type: raftpb.MsgAppResp, From: m.To, To: m.From, Term: term})
	}
	_ = p.twin.Step(m)
	if o := p.ours; o != nil {
		wasFast, last, commit := o.OnFastPath() && !o.leads(), o.log.Last(), o.Commit()
		counted := o.ballot != nil
		if r.rand.IntN(4) == 0 || !o.receiveTyped(m) {
			o.receive(m)
		}
		stayedFast := wasFast && o.OnFastPath() && m.Term == o.Term()
		o.settle()
		term, err := o.log.Term(last.Index)
		count(&r.fastAppends, stayedFast && m.Type == raftpb.MsgApp)
		count(&r.lateApplies, o.late > 0 && o.Commit() > commit)
		count(&r.fastHeartbeats, stayedFast && m.Type == raftpb.MsgHeartbeat)
		count(&r.fastVotes, stayedFast && m.Type == raftpb.MsgVote)
		count(&r.fastWins, counted && o.ballot == nil && o.leads())
		count(&r.ledCommits, o.leads() && o.Commit() > commit)
		count(&r.rejections, o.leads() && m.Reject && m.Type == raftpb.MsgAppResp)
		count(&r.overwrites, err != nil || term != last.Term)
	}
	r.settle(p, alsoExpected...)
}

func count(counter *int, happened bool) {
	if happened {
		*counter++
	}
}

func (r *run) campaign(p *pair) {
	if self, _ := r.members.On(p.id.Node()); p.leads() || self.Role == directory.Learner {
		return
	}
	_ = p.twin.Campaign()
	if p.ours != nil {
		p.ours.Campaign(p.ours.Term() + 1)
	}
	r.settle(p)
}

func (r *run) propose(p *pair) {
	if !p.leads() {
		return
	}
	r.proposed++
	data := fmt.Append(nil, r.proposed)
	assert.NoError(p.twin.Propose(data), "proposing")
	if p.ours != nil {
		p.ours.Propose(raftpb.Entry{Data: data})
	}
	r.settle(p)
}

func (r *run) heartbeat(p *pair) {
	if !p.leads() {
		return
	}
	p.twin.Tick()
	if p.ours != nil {
		p.ours.heartbeat()
	}
	r.settle(p)
}

// announceCommit tells one of our followers what some leader has committed. The library has no such call, so the twin
// is only brought level, and checkCommitted judges the result.
func (r *run) announceCommit(p *pair) {
	leader := r.pairs[r.rand.IntN(len(r.pairs))]
	if p.ours == nil || p.leads() || !leader.leads() {
		return
	}
	status, before := leader.twin.BasicStatus(), p.ours.Commit()
	p.ours.LearnCommit(status.Term, status.Commit)
	if p.ours.Commit() > before {
		_ = p.twin.Step(p.ours.commitNotice(status.Commit))
	}
	r.settle(p)
}

// restart keeps only what is in the log. A Group stores its commit index less often than the library does.
func (r *run) restart(p *pair) {
	if o := p.ours; o != nil {
		o.Stop()
		o.Start()
		hard := p.twin.BasicStatus().HardState
		hard.Commit = min(hard.Commit, o.Commit())
		assert.NoError(p.storage.SetHardState(hard), "restarting")
	}
	p.startTwin()
	r.settle(p)
}

// settle runs both halves of a pair to the end, compares them, and sends their messages.
func (r *run) settle(p *pair, expected ...raftpb.Message) {
	for p.twin.HasReady() {
		ready := p.twin.Ready()
		assert.NoError(p.storage.Append(ready.Entries), "storing entries")
		if !raft.IsEmptyHardState(ready.HardState) {
			assert.NoError(p.storage.SetHardState(ready.HardState), "storing the state")
		}
		r.checkCommitted(p, ready.CommittedEntries)
		expected = append(expected, ready.Messages...)
		p.twin.Advance(ready)
	}
	if p.ours == nil {
		r.network = append(r.network, expected...)
		return
	}
	p.ours.settle()
	sent := p.ours.takeSent()
	r.compareState(p)
	r.compareAnswers(p, sent, expected)
	r.checkAppends(p, sent)
	r.network = append(r.network, sent...)
}

func (r *run) checkCommitted(p *pair, entries []raftpb.Entry) {
	for _, e := range entries {
		text := show([]raftpb.Entry{e})
		if earlier, known := r.committed[e.Index]; known && earlier != text {
			r.fail(p, "%s commits where %s did", text, earlier)
		}
		r.committed[e.Index] = text
	}
}

func (p *pair) twinsLog(from, through uint64) []raftpb.Entry {
	if from > through {
		return nil
	}
	entries, err := p.storage.Entries(from, through+1, math.MaxUint64)
	assert.NoError(err, "reading the library's log")
	return entries
}

func (r *run) compareState(p *pair) {
	o, status := p.ours, p.twin.BasicStatus()
	hard := o.log.State()
	const format = "term %d (stored %d), vote %x, leader %x, leads %t, commit %d, applied %d"
	ours := fmt.Sprintf(format, o.Term(), hard.Term, hard.Vote, o.Leader(), o.leads(),
		o.Commit(), o.LastApplied().Index+uint64(o.late))
	theirs := fmt.Sprintf(format, status.Term, status.Term, status.Vote, status.Lead, p.leads(),
		status.Commit, status.Commit)
	if ours != theirs {
		r.fail(p, "ours has\n%s\nand the library\n%s", ours, theirs)
	}
	last, _ := p.storage.LastIndex()
	var log []raftpb.Entry
	if o.log.LastIndex() > 0 {
		log, _ = o.log.Entries(1, o.log.LastIndex()+1, math.MaxUint64)
	}
	if want := p.twinsLog(1, last); !sameEntries(log, want) {
		r.fail(p, "our log is\n%s\nand the library's\n%s", show(log), show(want))
	}
	late := p.twinsLog(o.LastApplied().Index+1, status.Commit)
	if len(late) > MaxLate || slices.ContainsFunc(late, notPlain) || len(late) > 0 && o.leads() {
		r.fail(p, "ours has yet to apply %s", show(late))
	}
	if want := p.twinsLog(1, o.LastApplied().Index); !sameEntries(o.applied, want) {
		r.fail(p, "ours has applied\n%s\nand not\n%s", show(o.applied), show(want))
	}
}

func sameEntries(a, b []raftpb.Entry) bool {
	return slices.EqualFunc(a, b, func(a, b raftpb.Entry) bool {
		return a.Term == b.Term && a.Index == b.Index && string(a.Data) == string(b.Data)
	})
}

func show(entries []raftpb.Entry) (text string) {
	for _, e := range entries {
		text += fmt.Sprintf("[%d/%d %s]", e.Term, e.Index, e.Data)
	}
	return text
}

// compareAnswers compares all messages but a leader's own.
func (r *run) compareAnswers(p *pair, sent, expected []raftpb.Message) {
	describe := func(messages []raftpb.Message) (lines []string) {
		for _, m := range messages {
			if m.Type == raftpb.MsgHeartbeatResp {
				m.LogTerm, m.Index = 0, 0 // ours adds where its log ends
			}
			refusedByLeader := m.Type == raftpb.MsgVoteResp && p.leads() // ours does not bother
			if !FromLeader(&m) && !refusedByLeader && string(m.Context) != unanswered {
				lines = append(lines, raft.DescribeMessage(m, nil))
			}
		}
		slices.Sort(lines)
		return lines
	}
	if ours, theirs := describe(sent), describe(expected); !slices.Equal(ours, theirs) {
		r.fail(p, "ours says %q, and the library %q", ours, theirs)
	}
}

func (r *run) checkAppends(p *pair, sent []raftpb.Message) {
	status := p.twin.BasicStatus()
	for _, m := range sent {
		if !FromLeader(&m) {
			continue
		}
		if !p.leads() || m.Term != status.Term || m.Commit > status.Commit {
			r.fail(p, "it has no right to send %s", raft.DescribeMessage(m, nil))
		}
		if m.Type == raftpb.MsgHeartbeat {
			continue
		}
		logTerm, _ := p.storage.Term(m.Index)
		if m.LogTerm != logTerm || !sameEntries(m.Entries, p.twinsLog(m.Index+1, m.Index+uint64(len(m.Entries)))) {
			r.fail(p, "%s is not in the library's log", raft.DescribeMessage(m, nil))
		}
	}
}

func (r *run) deliverAll() {
	for delivered := 0; len(r.network) > 0; delivered++ {
		if delivered > 100_000 {
			r.t.Fatalf("seed %d: the messages never end", r.seed)
		}
		m := r.network[0]
		r.network = r.network[1:]
		r.deliver(m)
	}
}

// converge stops losing messages, and demands that a leader then brings every log level with its own.
func (r *run) converge() {
	heartbeats := func() {
		for _, p := range r.pairs {
			r.heartbeat(p)
		}
		r.deliverAll()
	}
	heartbeats()
	for i := 0; !slices.ContainsFunc(r.pairs, (*pair).leads); i++ {
		if i > 10*len(r.pairs) {
			r.t.Fatalf("seed %d: nobody can be elected", r.seed)
		}
		r.campaign(r.pairs[i%len(r.pairs)])
		r.deliverAll()
		heartbeats()
	}
	heartbeats()
	leader := r.pairs[slices.IndexFunc(r.pairs, (*pair).leads)]
	want, _ := leader.storage.LastIndex()
	for _, p := range r.pairs {
		if last, _ := p.storage.LastIndex(); last != want || leader.twin.BasicStatus().Commit != want {
			r.fail(p, "its log ends at %d, and the leader's at %d", last, want)
		}
	}
}
