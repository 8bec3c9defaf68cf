package replica

// A test for each bug in journal/bugs.md that no scenario of the simulator shows. planted_test.go puts each back.

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/config"
	"regionfast/internal/kv/replica/participant"
	"regionfast/internal/kv/replica/repair"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/storage"
	"regionfast/internal/kv/replica/wire"
	"regionfast/internal/kv/rpc"
)

func TestAReplicaWhoseTurnComesInAStallLooksAgain(t *testing.T) {
	w := newStill(t)
	r := w.start()
	w.store.syncer.Begin(stillNow - 2*config.StalledAfter)
	r.due = 0
	if r.tick(); r.due == 0 {
		t.Error("nothing would have it campaign when the stall ends")
	}
}

func TestAnEarlierLeadersPromiseDoesNotOutliveALease(t *testing.T) {
	w := newStill(t)
	r := w.follower()
	announce := func(a wire.Announcement) {
		w.hear(1, wire.Message{Kind: wire.Announce, Announcement: &a})
		w.takeAnnouncements()
	}
	announce(wire.Announcement{Number: 1, Closed: 100, Names: []wire.RangeUpdate{{Range: 1, Term: 2, Last: state.FirstIndex, Closing: true}}})
	if r.closedAt() != 100 {
		t.Fatal("the follower was promised nothing")
	}
	w.elect(r)
	announce(wire.Announcement{Number: 2, Closed: 100, Names: []wire.RangeUpdate{{Range: 1, Term: 2}}})
	r.raft.StepDown()
	if announce(wire.Announcement{Number: 3, Closed: 200}); r.closedAt() > 100 {
		t.Error("it would read at a timestamp that was closed for other ranges")
	}
}

func TestALaterLeaderReleasesAFollower(t *testing.T) {
	for proof, show := range map[string]func(*still, *raftpb.Message){
		"nothing": func(*still, *raftpb.Message) {},
		"its log": func(_ *still, m *raftpb.Message) { m.LogTerm = 3 },
		"the directory": func(w *still, _ *raftpb.Message) {
			w.cfg.Directory.Learn(&directory.Entry{Descriptor: w.descriptor, Term: 3})
		},
	} {
		w := newStill(t)
		r, request := w.follower(), raftpb.Message{Term: 4, LogTerm: 2, Index: 9}
		show(w, &request)
		w.hear(3, wire.Message{Kind: wire.PreVote, Message: request})
		if r.bound() != (proof == "nothing") {
			t.Errorf("after a candidate has shown %s, bound is %t", proof, r.bound())
		}
	}
}

func TestAnOldLeaderGoesOnReleasingWhileItFollows(t *testing.T) {
	w := newStill(t)
	r := w.follower()
	w.elect(r)
	w.hearRaft(1, raftpb.Message{Type: raftpb.MsgHeartbeat, Term: r.term() + 1})
	r.due = 0
	if w.tickAll(); !r.bound() || r.due == 0 {
		t.Fatal("it is not visited when a node comes back")
	}
	if r.tick(); !w.said(wire.Release) {
		t.Error("a follower that missed the election stays bound")
	}
}

func TestALearnerWhoseSnapshotBrokeOffAsksAgain(t *testing.T) {
	w := newStill(t)
	w.chunk(state.New(w.descriptor), wire.SnapshotChunk{})
	if w.store.storage.Spans.Owner("") != 1 {
		t.Fatal("the snapshot did not begin")
	}
	if w.hearRaft(1, raftpb.Message{Type: raftpb.MsgHeartbeat, Term: 2}); !w.said(wire.Missing) {
		t.Error("its leader is not told")
	}
}

func TestANewHalfYieldsToItsSnapshot(t *testing.T) {
	w := newStill(t)
	later := state.New(w.descriptor)
	later.Applied, later.AppliedTerm = 9, 2
	w.chunk(later, wire.SnapshotChunk{Last: true})
	if w.openHalf(state.New(w.descriptor), false); w.replicas[1] != nil {
		t.Error("the snapshot will start a second replica on the same log")
	}
}

func TestAnOverrideStopsBeforeAMergeThatMayNotHaveCommitted(t *testing.T) {
	w := newStill(t)
	w.descriptor.Span.End = "m"
	merged, right := w.descriptor.Next(), state.New(&directory.Descriptor{ID: 2, Span: base.Span{Start: "m", End: base.MaxKey}})
	merged.Span = base.Everything
	export := w.cfg.Rows.Export(right.Descriptor.Span)
	defer export.Close()
	rows, _, _ := export.Next(1 << 10)
	r := w.follower(&state.Command{Kind: state.Merge, Descriptors: []*directory.Descriptor{merged}, MergePayload: &state.MergePayload{State: right, Rows: rows}})
	r.shard.repair.BecomeSoleVoter(r.outside(), storage.HeldSpan{})
	if seized := w.receiver.Of(1).State.Descriptor.Span; seized.End != "m" {
		t.Errorf("it has taken %v", seized)
	}
}

// An old voter has heard that it is a learner, and has the longer log. The new ones would ask for its vote for ever.
func TestALearnerTellsACandidateWhatHasCommitted(t *testing.T) {
	describe := func(w *still, home string) *state.Command {
		next := w.descriptor.Next()
		next.Home = home
		return &state.Command{Kind: state.Describe, Descriptors: []*directory.Descriptor{next}}
	}
	learner, candidate := newStill(t), newStill(t)
	learner.descriptor.Replicas[1].Role = directory.Learner
	l, c := learner.follower(describe(learner, "committed"), describe(learner, "not")), candidate.follower(describe(candidate, "committed"))
	learner.sync()
	candidate.sync()
	learner.hearRaft(1, raftpb.Message{Type: raftpb.MsgHeartbeat, Term: 2, Commit: 2})
	learner.hear(1, wire.Message{Kind: wire.Release, Message: raftpb.Message{Term: 2}})
	learner.hear(3, wire.Message{Kind: wire.PreVote, Message: raftpb.Message{Term: 3, LogTerm: 2, Index: 2}})
	if l.state.Applied != 2 || !learner.said(wire.Committed) {
		t.Fatal("the candidate is told nothing")
	}
	for _, m := range learner.sent {
		if m.Kind == wire.Committed {
			candidate.hear(3, *m)
		}
	}
	if c.state.Descriptor.Home != "committed" {
		t.Error("the candidate has not applied the entry")
	}
}

// The only old voter has lost the end of its log. The new voter has that, but does not know that it may stand.
func TestACandidateTellsANewVoterOfItsPromotion(t *testing.T) {
	promote := func(w *still, node base.NodeID) *state.Command {
		w.descriptor.Replicas[node-1].Role = directory.Learner
		next := w.descriptor.Next()
		next.Replicas[node-1].Role = directory.Incoming
		return &state.Command{Kind: state.Describe, Descriptors: []*directory.Descriptor{next}}
	}
	candidate, promoted := newStill(t), newStill(t)
	candidate.follower(promote(candidate, 3))
	p := promoted.follower(promote(promoted, 2), anyCommand)
	candidate.sync()
	promoted.sync()
	candidate.hearRaft(1, raftpb.Message{Type: raftpb.MsgHeartbeat, Term: 2, Commit: 2})
	candidate.hear(3, wire.Message{Kind: wire.PreVoteRefused, Message: raftpb.Message{Term: 3, LogTerm: 2, Index: 3}})
	if !candidate.said(wire.Committed) {
		t.Fatal("the new voter is told nothing")
	}
	for _, m := range candidate.sent {
		if m.Kind == wire.Committed {
			promoted.hear(3, *m)
		}
	}
	if self, _ := p.state.Descriptor.On(2); self.Role != directory.Incoming || p.state.Applied != 2 {
		t.Errorf("it has the role %v, and has applied %d entries", self.Role, p.state.Applied)
	}
}

// A lone voter polls every node, and not by the ids of replicas. Without its state, a learner's log sets a floor.
func TestALearnerWithALogAndNoRowsAsksALoneVoterForASnapshot(t *testing.T) {
	w := newStill(t)
	w.descriptor.Replicas[1].Role = directory.Learner
	w.descriptor.Replicas[2].Role = directory.Learner
	asks := func() bool {
		w.dispatch(base.Process{Node: 1}, &wire.Message{Kind: wire.Poll, Range: 1, Descriptor: w.descriptor, Message: raftpb.Message{
			From: uint64(w.member(1)), To: uint64(wire.AnyReplica(2)),
		}})
		return w.said(wire.Missing)
	}
	if asks() {
		t.Error("a node that never had the range asks for it")
	}
	w.follower(anyCommand).forget()
	if !asks() {
		t.Fatal("its log will keep the voter from standing for ever")
	}
	for _, m := range w.sent {
		if m.Kind == wire.Missing && m.Sender() != w.member(2) {
			t.Errorf("it asks as replica %d, which is no member", m.From)
		}
	}
}

func TestARangeThatSplitsWhileTimeHasStoppedHasABirth(t *testing.T) {
	w := newStill(t)
	r := w.follower()
	w.elect(r)
	w.sendUpdates()
	w.cfg.Clock = stillClock{stopped: true}
	r.lead.shape.Split([]base.Key{"m"}, false)
	w.settle()
	split, _ := r.log.Entries(r.log.LastIndex(), r.log.LastIndex()+1, 1)
	if past := storage.CommandOf(&split[0]).Past; past == 0 || past > stillTime {
		t.Errorf("it is born at %d", past)
	}
}

func TestALearnersLateWordDoesNotDeafenAFollower(t *testing.T) {
	w := newStill(t)
	r := w.follower(anyCommand, anyCommand)
	w.sync()
	last := r.log.LastIndex()
	w.hear(3, wire.Message{Kind: wire.Committed, Message: raftpb.Message{LogTerm: 2, Index: last - 1}})
	w.hear(1, wire.Message{Kind: wire.Announce, Announcement: &wire.Announcement{Number: 1, Names: []wire.RangeUpdate{{Range: 1, Term: 2, Commit: last, Last: last}}}})
	w.takeAnnouncements()
	if w.sync(); r.state.Applied != last {
		t.Error("it stays behind until the range is next written")
	}
}

// Where two logs differ, the rejection of a later append may hint at a later place than that of the first.
func TestALaterRejectionDoesNotUndoAnEarlierOne(t *testing.T) {
	w := newStill(t)
	r := w.follower(anyCommand, anyCommand)
	w.elect(r)
	l, f := r.lead, r.lead.follower(w.member(1))
	l.proposeEntry(raftpb.Entry{Data: make([]byte, 8*direct)})
	w.settle()
	w.hearRaft(1, raftpb.Message{Type: raftpb.MsgAppResp, Term: l.r.term(), Reject: true, Index: 2, RejectHint: 1, LogTerm: 1})
	w.hearRaft(1, raftpb.Message{Type: raftpb.MsgAppResp, Term: l.r.term(), Reject: true, Index: 4, RejectHint: 4, LogTerm: 2})
	if !f.lagging || f.from != 2 {
		t.Errorf("it would be fed from %d, and reject that for ever", f.from)
	}
}

func TestALeaderThatCannotVouchDoesNotPutThePollOffForEver(t *testing.T) {
	w := newStill(t)
	w.store.repair.Doubt()
	r := w.start()
	for end := w.loop.Now + 2*repair.RecoveryProofTimeout; !w.said(wire.Poll); w.loop.Now += nudgeAfter {
		if w.loop.Now > end {
			t.Fatal("it only confesses")
		}
		w.hearRaft(1, raftpb.Message{Type: raftpb.MsgHeartbeat, Term: 2})
		r.tick()
	}
}

// Its gateway would otherwise announce it until a sweep, and every range keep that gateway's outcomes meanwhile.
func TestALostCommitIsTakenOnlyAfterAnOverride(t *testing.T) {
	for _, overridden := range []bool{false, true} {
		w := newStill(t)
		if overridden {
			w.descriptor.Generation = repair.Leap
		}
		l := w.leading()
		l.txns.Serve(&participant.Request{Request: outcomeOf(firstTxn, stillTime, "a")})
		if taken := l.r.raft.LastProposed() > l.r.log.LastIndex(); taken != overridden {
			t.Errorf("overridden: %t, but taken: %t", overridden, taken)
		}
	}
}

func TestAStalledMergeLeavesItsSnapshotAlone(t *testing.T) {
	w := newStill(t)
	w.descriptor.Span.End = "m"
	merged, right := w.descriptor.Next(), state.New(&directory.Descriptor{ID: 2, Span: base.Span{Start: "m", End: base.MaxKey}})
	merged.Span = base.Everything
	r := w.follower(&state.Command{Kind: state.Merge, Descriptors: []*directory.Descriptor{merged}, MergePayload: &state.MergePayload{State: right}})
	w.store.storage.Spans.Set(&directory.Descriptor{ID: 3, Generation: 9, Span: base.Span{Start: "p", End: base.MaxKey}}) // it has split off since
	later := state.New(merged.Next())
	later.Descriptor.Span.End, later.Applied, later.AppliedTerm = "p", 9, 2
	w.chunk(later, wire.SnapshotChunk{})
	r.raft.LearnCommit(r.term(), r.log.LastIndex())
	if r.raft.Process(); r.stall == nil {
		t.Fatal("the merge did not stall")
	}
	if r.tick(); w.receiver.Of(1) == nil {
		t.Error("a snapshot that takes longer than one try at the merge would never end")
	}
}

func TestASlowVoteIsAskedForAgainInTheSameTerm(t *testing.T) {
	w := newStill(t)
	r := w.free()
	r.voter.StandAtOnce()
	r.tick()
	w.loop.Now += 550 * time.Millisecond // the pre-vote has taken nearly all of the wait
	w.hear(3, wire.Message{Kind: wire.PreVoteGranted, Message: raftpb.Message{Term: r.term() + 1}})
	w.sync()
	term := r.term()
	if len(w.sentTo(3, raftpb.MsgVote)) != 1 {
		t.Fatal("it does not ask for votes")
	}
	for range 20 {
		w.loop.Now += 100 * time.Millisecond
		r.tick()
	}
	w.sync()
	again := w.sentTo(3, raftpb.MsgVote)
	if len(again) == 0 || again[0].Term != term {
		t.Fatalf("it has asked %d times more, and is in term %d", len(again), r.term())
	}
	w.hearRaft(3, raftpb.Message{Type: raftpb.MsgVoteResp, Term: term})
	if r.lead == nil {
		t.Error("it has thrown its campaign away")
	}
}

func TestANewLeaderIsMorePatientWhereTurnsAreLong(t *testing.T) {
	for _, slowest := range []time.Duration{0, time.Second} {
		w := newStill(t)
		r := w.follower()
		w.elect(r)
		w.loop.Slowest, w.loop.Now = slowest, w.loop.Now+2500*time.Millisecond
		if stays := r.lead.tickLease(); stays != (slowest > 0) {
			t.Errorf("with turns of %v it stays: %t", slowest, stays)
		}
	}
}

func TestAFenceThatIsOnlyDecidedIsNotInTheState(t *testing.T) {
	w := newStill(t)
	l := w.serving()
	barrier := rpc.Footprint{SpanItems: []rpc.SpanItem{{Span: base.Everything, Barrier: true}}}
	at := w.mustPrepare(firstTxn, barrier)
	w.ask(rpc.Request{Kind: rpc.Resolve, Txn: firstTxn, Time: at, Footprint: barrier.Outline()})
	if l.state.SchemaBarrier != 0 || !l.r.outdated(&participant.Request{Request: rpc.Request{Catalog: at - 1}}) {
		t.Errorf("the state's fence is %v, or an old catalog is still served", l.state.SchemaBarrier)
	}
}

func TestALeaderLearnsOfASplitFromARefusedSnapshot(t *testing.T) {
	w := newStill(t)
	left, right := w.descriptor.Next(), w.descriptor.Next()
	left.Span.End = "m"
	right.ID = 2
	right.Span.Start = "m"
	r := w.follower(&state.Command{Kind: state.Split, Descriptors: []*directory.Descriptor{left, right}})
	w.elect(r) // nobody acknowledges its first entry, so it cannot commit the split by counting
	refuse := func(inTheWay base.RangeID) {
		f := r.lead.follower(w.member(3))
		f.snapshot = r.startSnapshot(f.id, f)
		refusal := wire.Message{Kind: wire.ChunkRefused, Nonce: f.snapshot.Nonce}
		refusal.LogTerm = uint64(inTheWay)
		w.hear(3, refusal)
	}
	refuse(7)
	if r.lead == nil || r.state.Descriptor.Span != base.Everything {
		t.Fatal("the leader acted on a range that its log does not start")
	}
	refuse(right.ID)
	if r.state.Descriptor.Span != left.Span {
		t.Error("the split is not applied, so every later snapshot will be refused too")
	}
}
