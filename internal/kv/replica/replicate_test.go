package replica

// The rules of Raft that this package keeps without the library. planted_test.go takes each out.

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/kv/replica/consensus"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/wire"
)

var anyCommand = &state.Command{Kind: state.RaiseBarrier, Time: 1}

// sentTo ends the turn, and returns Raft's messages of one type to a node.
func (w *still) sentTo(node base.NodeID, kind raftpb.MessageType) (list []*wire.Message) {
	w.said(wire.Raft)
	for _, m := range w.sent {
		if m.Kind == wire.Raft && m.Type == kind && m.Receiver() == w.member(node) {
			list = append(list, m)
		}
	}
	return list
}

// leading returns a leader whose first entry has committed, and whose followers are current.
func (w *still) leading() *leader {
	r := w.follower()
	w.elect(r)
	w.sync()
	for _, f := range r.lead.followers {
		w.acknowledge(f.id.Node(), r.lead.r.raft.LastProposed())
		f.current = true
	}
	w.flush()
	return r.lead
}

func (w *still) acknowledge(from base.NodeID, index uint64) {
	w.hearRaft(from, raftpb.Message{Type: raftpb.MsgAppResp, Term: w.replicas[1].term(), Index: index})
}

// free returns a resting follower whose leader has released it.
func (w *still) free() *replica {
	w.store.mayVote.Store(true)
	r := w.follower(anyCommand)
	w.sync()
	w.hear(1, wire.Message{Kind: wire.Release, Message: raftpb.Message{Term: 2}})
	return r
}

func TestACandidateAsksOnlyOnceItsOwnVoteIsDurable(t *testing.T) {
	w := newStill(t)
	r := w.follower()
	if w.hearRaft(1, raftpb.Message{Type: raftpb.MsgTimeoutNow, Term: r.term()}); len(w.sentTo(3, raftpb.MsgVote)) > 0 {
		t.Error("after a crash it could win the same term again")
	}
	if w.sync(); len(w.sentTo(3, raftpb.MsgVote)) != 1 {
		t.Error("it never asks")
	}
}

func TestARestingFollowerVotesOnceAndDurably(t *testing.T) {
	w := newStill(t)
	r := w.free()
	request := raftpb.Message{Type: raftpb.MsgVote, Term: 3, LogTerm: 2, Index: r.log.LastIndex()}
	if w.hearRaft(3, request); !r.raft.OnFastPath() || len(w.sentTo(3, raftpb.MsgVoteResp)) > 0 {
		t.Fatal("it has woken, or answered before the sync")
	}
	if w.sync(); len(w.sentTo(3, raftpb.MsgVoteResp)) != 1 {
		t.Fatal("it has not voted")
	}
	w.hearRaft(1, request)
	w.sync()
	if answers := w.sentTo(1, raftpb.MsgVoteResp); len(answers) != 1 || !answers[0].Reject {
		t.Error("it has not refused a second candidate")
	}
}

func TestARestingFollowerTakesNoAppendAfterAnotherEntry(t *testing.T) {
	w := newStill(t)
	r := w.free()
	last := r.log.LastIndex()
	w.hearRaft(3, raftpb.Message{Type: raftpb.MsgVote, Term: 4, LogTerm: 3, Index: last})
	w.hearRaft(3, raftpb.Message{Type: raftpb.MsgApp, Term: 4, LogTerm: 3, Index: last, Commit: last, Entries: []raftpb.Entry{{Term: 4, Index: last + 1}}})
	if r.log.LastIndex() != last || r.state.Applied == last {
		t.Error("it takes its own last entry for the new leader's")
	}
}

func TestARestingFollowerAppliesNoMoreThanItHas(t *testing.T) {
	w := newStill(t)
	r := w.follower(anyCommand)
	w.sync()
	last := r.log.LastIndex()
	if w.hearRaft(1, raftpb.Message{Type: raftpb.MsgApp, Term: 2, LogTerm: 2, Index: last, Commit: last + 5}); r.state.Applied != last {
		t.Errorf("it has applied %d of %d", r.state.Applied, last)
	}
}

func TestALostAppendIsSentAgainOnce(t *testing.T) {
	w := newStill(t)
	l := w.leading()
	has := l.r.raft.LastProposed()
	for range 3 {
		l.propose(anyCommand)
		w.settle()
	}
	w.flush()
	reject := func(index uint64) []*wire.Message {
		w.hearRaft(3, raftpb.Message{Type: raftpb.MsgAppResp, Term: l.r.term(), Index: index, Reject: true, RejectHint: has, LogTerm: l.r.term()})
		return w.sentTo(3, raftpb.MsgApp)
	}
	if again := reject(has + 1); len(again) != 1 || again[0].Index != has || len(again[0].Entries) != 3 {
		t.Fatal("the first rejection does not bring all that is lacking")
	}
	if l.propose(anyCommand); len(reject(has+2)) > 0 {
		t.Error("more is sent before the follower has answered")
	}
	if w.hearRaft(3, raftpb.Message{Type: raftpb.MsgHeartbeatResp, Term: l.r.term()}); len(w.sentTo(3, raftpb.MsgApp)) != 1 {
		t.Error("if that is lost too, the follower is stuck")
	}
	w.acknowledge(3, has+3)
	if rest := w.sentTo(3, raftpb.MsgApp); len(rest) != 1 || rest[0].Index != has+3 {
		t.Error("its answer does not bring the rest")
	}
	if w.acknowledge(3, has); l.follower(w.member(3)).Match() != has+3 {
		t.Error("a late answer counts")
	}
}

func TestASilentFollowerIsSentOnlySoMuch(t *testing.T) {
	w := newStill(t)
	l, sent := w.leading(), 0
	for range 2 * consensus.MaxInflightBytes / consensus.MaxAppendBytes {
		l.proposeEntry(raftpb.Entry{Data: make([]byte, consensus.MaxAppendBytes)})
		sent += len(w.sentTo(3, raftpb.MsgApp)) * consensus.MaxAppendBytes
	}
	if sent < consensus.MaxInflightBytes/2 || sent > consensus.MaxInflightBytes*5/4 {
		t.Errorf("%d bytes are on their way", sent)
	}
}

func TestOnlyALaterTermThatSomebodyIsInDeposes(t *testing.T) {
	w := newStill(t)
	l := w.leading()
	r, term := l.r, l.r.term()
	if w.hearRaft(1, raftpb.Message{Type: raftpb.MsgHeartbeat, Term: term - 1}); len(w.sentTo(1, raftpb.MsgAppResp)) != 1 {
		t.Error("an earlier leader is not told")
	}
	w.hear(1, wire.Message{Kind: wire.PreVoteGranted, Message: raftpb.Message{Term: term + 1}})
	if r.lead == nil {
		t.Fatal("a pre-vote has deposed it")
	}
	if w.hearRaft(1, raftpb.Message{Type: raftpb.MsgAppResp, Term: term + 1}); r.lead != nil || r.log.State().Term != term+1 {
		t.Error("it goes on leading")
	}
}

func TestAnHeirCampaignsOnlyWithTheWholeLog(t *testing.T) {
	w := newStill(t)
	l := w.leading()
	l.propose(anyCommand)
	w.cfg.Clock = stillClock{ahead: 10} // what it has served is past
	l.transferLease(w.member(3))
	if l.tickLease(); len(w.sentTo(3, raftpb.MsgTimeoutNow)) > 0 {
		t.Error("it would lose")
	}
	if w.acknowledge(3, l.r.raft.LastProposed()); len(w.sentTo(3, raftpb.MsgTimeoutNow)) != 1 {
		t.Error("it is never told")
	}
}
