package replica

// The safety rules of the log, of old disks and of snapshots. Package check/lint lists them.

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/kv/replica/repair"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/wire"
)

// restart starts the replica again from its log, with no checkpoint.
func (w *still) restart() *replica {
	w.sync()
	w.replicas[1].stop()
	r := w.start()
	w.settle()
	return r
}

// Members count from when they are applied. That is safe only if whoever has a change of members in its log knows that
// the one before has committed, or it could be elected by voters that are two changes old.
func TestTheCommitIndexIsStoredWithTheEntries(t *testing.T) {
	w := newStill(t)
	first := w.descriptor.Next()
	r := w.follower(&state.Command{Kind: state.Describe, Descriptors: []*directory.Descriptor{first}})
	last := r.log.LastIndex()
	second := &state.Command{Kind: state.Describe, Descriptors: []*directory.Descriptor{first.Next()}}
	w.hearRaft(1, raftpb.Message{
		Type: raftpb.MsgApp, Term: 2, LogTerm: 2, Index: last, Commit: last,
		Entries: []raftpb.Entry{{Term: 2, Index: last + 1, Data: codec.Append(nil, second)}},
	})
	if generation := w.restart().state.Descriptor.Generation; generation != first.Generation {
		t.Errorf("it would campaign with generation %d, and has %d in its log", generation, first.Generation+1)
	}
}

func TestAVoteOutlivesARestart(t *testing.T) {
	w := newStill(t)
	w.store.mayVote.Store(true)
	w.start()
	w.hearRaft(1, raftpb.Message{Type: raftpb.MsgVote, Term: 5, LogTerm: state.FirstTerm, Index: state.FirstIndex})
	w.restart()
	if w.grants(5, state.FirstTerm, state.FirstIndex) {
		t.Error("it votes twice in one term")
	}

	// That vote took the fast path. A candidate's vote for itself is stored for the library.
	w = newStill(t)
	w.store.mayVote.Store(true)
	r := w.follower()
	w.hearRaft(1, raftpb.Message{Type: raftpb.MsgTimeoutNow, Term: r.term()})
	term := r.term()
	w.restart()
	if w.grants(term, state.FirstTerm, state.FirstIndex) {
		t.Error("it votes for another in the term in which it stood")
	}
}

func TestAnAnnouncedCommitNeedsAnEntryOfTheLeadersTerm(t *testing.T) {
	w := newStill(t)
	r := w.follower(anyCommand)
	w.hearRaft(3, raftpb.Message{Type: raftpb.MsgHeartbeat, Term: 3})
	last := r.log.LastIndex()
	names := []wire.RangeUpdate{{Range: 1, Term: 3, Commit: last, Last: last}}
	w.hearAnnouncement(base.Process{Node: 3}, wire.Announcement{Number: 1, Names: names})
	w.sync()
	if r.state.Applied == last {
		t.Error("it applies an entry that the new leader may have replaced")
	}
}

func TestWordOfACommitNeedsTheSameEntry(t *testing.T) {
	w := newStill(t)
	r := w.follower(anyCommand)
	last := r.log.LastIndex()
	w.hear(3, wire.Message{Kind: wire.Committed, Message: raftpb.Message{LogTerm: 3, Index: last}})
	w.sync()
	if r.state.Applied == last {
		t.Error("it applies another term's entry at that index")
	}
}

func TestAnAnswerOfAnEarlierTermIsNotCounted(t *testing.T) {
	w := newStill(t)
	l := w.leading()
	l.propose(anyCommand)
	w.settle()
	w.sync()
	w.hearRaft(3, raftpb.Message{Type: raftpb.MsgAppResp, Term: l.r.term() - 1, Index: l.r.raft.LastProposed()})
	if l.state.Applied == l.r.raft.LastProposed() {
		t.Error("it commits an entry that only it has")
	}
}

func TestAMessageForAnEarlierReplicaIsIgnored(t *testing.T) {
	w := newStill(t)
	earlier := w.member(2)
	w.descriptor.Replicas[1].ID += 1 << 40
	r := w.start()
	w.dispatch(base.Process{Node: 1}, &wire.Message{Kind: wire.Raft, Range: 1, Message: raftpb.Message{
		Type: raftpb.MsgHeartbeat, From: uint64(w.member(1)), To: uint64(earlier), Term: 9,
	}})
	if r.term() == 9 {
		t.Error("it takes part in the name of a replica that was removed")
	}
}

func TestAFollowerThatLostEntriesEndsTheTerm(t *testing.T) {
	w := newStill(t)
	l := w.serving()
	last := l.r.raft.LastProposed()
	w.hearRaft(3, raftpb.Message{
		Type: raftpb.MsgAppResp, Term: l.r.term(),
		Reject: true, Index: last,
		RejectHint: last - 1,
	})
	if l.open() {
		t.Error("it goes on counting entries that the follower no longer has")
	}
}

func TestTheLogIsKeptUntilItsRowsAreDurable(t *testing.T) {
	w := newStill(t)
	l := w.serving()
	w.commit(firstTxn, "a")
	l.r.keepLogFrom(l.state.Applied)
	if l.r.log.FirstIndex() != state.FirstIndex+1 {
		t.Error("a crash would lose the commit")
	}
}

func TestRowsThatAreOlderThanTheLogAreDropped(t *testing.T) {
	w := newStill(t)
	r := w.follower(anyCommand, anyCommand)
	r.log.Compact(r.log.LastIndex() - 1)
	last := r.log.LastIndex()
	if again := w.restart(); again != nil || r.log.LastIndex() != last {
		t.Error("it runs without the entries that it acknowledged")
	}
}

// doubter returns a replica in recovery that has begun to poll.
func (w *still) doubter() *replica {
	w.store.repair.Doubt()
	w.store.mayVote.Store(true)
	r := w.start()
	r.tick()
	w.loop.Now += repair.PollAfter
	r.tick()
	return r
}

// answerPoll has the other two voters answer the present round, each from a run, with the end of its log.
func (w *still) answerPoll(run uint32, term uint64, last raftlog.Position) {
	if !w.replicas[1].recovering() {
		return
	}
	w.flush()
	nonce := w.polls[0].Nonce
	for _, node := range []base.NodeID{1, 3} {
		from := base.Process{Node: node, Incarnation: run}
		w.dispatch(from, &wire.Message{Kind: wire.Polled, Range: 1, Nonce: nonce, Message: raftpb.Message{
			From: uint64(w.member(node)), To: uint64(w.member(2)), Term: term, LogTerm: last.Term, Index: last.Index,
		}})
	}
}

var polledLog = raftlog.Position{Term: 4, Index: 9}

func TestAReplicaInDoubtDoesNotVote(t *testing.T) {
	w := newStill(t)
	w.doubter()
	if w.grants(5, polledLog.Term, polledLog.Index) {
		t.Error("it may have voted in this term, and forgotten")
	}
}

// In one round an entry can slip past the poll: it reaches the first voter after that has answered, and the second
// loses it with its disk before answering. Two rounds with no restart between them leave no room for that.
func TestDoubtEndsOnlyAfterTwoRoundsFromTheSameRuns(t *testing.T) {
	w := newStill(t)
	r := w.doubter()
	w.answerPoll(1, 5, polledLog)
	if !r.recovering() {
		t.Fatal("one round has ended it")
	}
	w.answerPoll(2, 5, polledLog)
	if !r.recovering() {
		t.Fatal("it believes voters that have restarted between the rounds")
	}
	w.answerPoll(1, 5, polledLog)
	if r.recovering() {
		t.Error("it never ends")
	}
}

func (w *still) polledReplica() *replica {
	r := w.doubter()
	w.answerPoll(1, 5, polledLog)
	w.answerPoll(1, 5, polledLog)
	return r
}

func TestAPolledReplicaDoesNotVoteInATermThatHasBegun(t *testing.T) {
	w := newStill(t)
	w.polledReplica()
	if w.grants(5, polledLog.Term, polledLog.Index) {
		t.Error("it may have voted for another in this term, and forgotten")
	}
	if !w.grants(6, polledLog.Term, polledLog.Index) {
		t.Error("it never votes")
	}
}

func TestAPolledReplicaElectsNoLogBelowWhatItMayHaveHad(t *testing.T) {
	w := newStill(t)
	r := w.polledReplica()
	if w.grants(6, polledLog.Term, polledLog.Index-1) {
		t.Error("it may have acknowledged the entry that this candidate lacks")
	}
	term := r.term()
	w.hearRaft(1, raftpb.Message{Type: raftpb.MsgTimeoutNow, Term: term})
	if r.term() != term {
		t.Error("it stands for election with its own short log")
	}
}

func TestAVouchIsForOneRun(t *testing.T) {
	w := newStill(t)
	r := w.doubter()
	w.hear(1, wire.Message{Kind: wire.RecoveryProof, Nonce: uint64(w.cfg.Self.Incarnation) + 1, Message: raftpb.Message{Term: 2, Index: 2}})
	if !r.recovering() {
		t.Error("it may have acknowledged more since that entry, and lost its disk again")
	}
}

func TestALeaderVouchesOnlyOnceItHasCommittedWithoutTheReplica(t *testing.T) {
	w := newStill(t)
	l := w.leading()
	f := l.follower(w.member(3))
	l.proveRecovery(f)
	l.proveRecovery(f)
	if w.said(wire.RecoveryProof) {
		t.Fatal("it may have been deposed, with a vote that the replica has forgotten")
	}
	w.sync()
	w.acknowledge(1, l.r.raft.LastProposed())
	l.proveRecovery(f)
	if !w.said(wire.RecoveryProof) {
		t.Error("it never vouches")
	}
}

func TestARemovedReplicaDoesNotAnswerAPollWithNothing(t *testing.T) {
	w := newStill(t)
	w.cfg.Log.Group(1).SetState(raftlog.State{Replica: uint64(w.member(2)), Destroyed: true})
	w.hear(1, wire.Message{Kind: wire.Poll, Descriptor: w.descriptor})
	if w.said(wire.Polled) {
		t.Error("it may have had the only other copy of an entry")
	}
}

func (w *still) laterState() *state.State {
	later := state.New(w.descriptor)
	later.Applied, later.AppliedTerm = 9, 2
	return later
}

func TestASnapshotDoesNotTakeAReplicaBack(t *testing.T) {
	w := newStill(t)
	r := w.follower(anyCommand)
	r.raft.LearnCommit(2, r.log.LastIndex())
	w.chunk(state.New(w.descriptor), wire.SnapshotChunk{Last: true})
	if r.gone {
		t.Error("an older state replaces one whose log may have been cut")
	}
}

func TestASnapshotDoesNotReviveARemovedReplica(t *testing.T) {
	w := newStill(t)
	w.cfg.Log.Group(1).SetState(raftlog.State{Replica: uint64(w.member(2)), Destroyed: true})
	w.chunk(w.laterState(), wire.SnapshotChunk{Last: true})
	if w.receiver.Of(1) != nil {
		t.Error("it would come back without its votes")
	}
}

func TestASnapshotCountsOnlyOnceItIsDurable(t *testing.T) {
	w := newStill(t)
	w.chunk(w.laterState(), wire.SnapshotChunk{Last: true})
	if w.said(wire.Installed) {
		t.Error("its leader counts entries that a crash would lose")
	}
}

func TestASnapshotWithAGapIsNotInstalled(t *testing.T) {
	w := newStill(t)
	w.chunk(w.laterState(), wire.SnapshotChunk{})
	last := &wire.SnapshotChunk{Rows: w.exported(base.Everything), Last: true}
	w.hear(1, wire.Message{Kind: wire.Chunk, Nonce: 9, Chunk: last, Message: raftpb.Message{Index: 2}})
	if !w.said(wire.ChunkRefused) {
		t.Error("the replica lacks a chunk's rows")
	}
}

func TestASnapshotWritesNoKeysOfAnotherRange(t *testing.T) {
	w := newStill(t)
	w.store.storage.Spans.Set(&directory.Descriptor{ID: 2, Generation: 9, Span: base.Span{Start: "m", End: base.MaxKey}})
	w.chunk(w.laterState(), wire.SnapshotChunk{Last: true})
	if !w.said(wire.ChunkRefused) {
		t.Error("its import removes versions of a range that has split off")
	}
}

// A follower goes on answering reads while it imports a snapshot, which removes versions below the sender's GC
// threshold.
func TestAFollowerDoesNotReadBelowTheHorizonOfASnapshotUnderWay(t *testing.T) {
	w := newStill(t)
	w.closedFollower()
	w.chunk(w.laterState(), wire.SnapshotChunk{GCThreshold: 90})
	if w.answersStale("a", 89, 0) || !w.answersStale("a", 90, 0) {
		t.Error("it answers below the horizon, or not at it")
	}
}

func TestARestartedNodeRemembersItsGCThreshold(t *testing.T) {
	w := newStill(t)
	w.follower(anyCommand)
	w.store.storage.GC.RaiseThreshold(stillTime + 1)
	again, err := Open(*w.cfg)
	if err != nil {
		t.Fatal(err)
	}
	if !again.collected(stillTime) {
		t.Error("its last run may have collected those versions")
	}
	if again.collected(stillTime + 1) {
		t.Error("it refuses versions that it has")
	}
}

func TestAReplicaConsentsToOneClaimOrMakesItsOwn(t *testing.T) {
	carriesOn := func(claimed bool) bool {
		w := newStill(t)
		w.descriptor.Add(4, directory.Voter)
		w.descriptor.Add(5, directory.Voter)
		r := w.follower()
		w.loseTheOthers().Survivors = []base.NodeID{2, 3}
		w.repair.TickRecoveryBid(r.outside())
		w.loop.Now += repair.BidInterval
		w.repair.TickRecoveryBid(r.outside())
		if !w.said(wire.Claiming) {
			t.Fatal("it does not bid")
		}
		consent := wire.Message{Kind: wire.Consenting, Nonce: w.sent[len(w.sent)-1].Nonce}
		if claimed {
			longerLog := raftpb.Message{LogTerm: 2, Index: 9}
			w.hear(3, wire.Message{Kind: wire.Claiming, Descriptor: r.state.Descriptor, Message: longerLog})
			if !w.said(wire.Consenting) {
				t.Fatal("it does not consent")
			}
		}
		w.hear(2, consent)
		w.hear(3, consent)
		return r.gone
	}
	if !carriesOn(false) {
		t.Error("it does not carry on, although all have consented")
	}
	if carriesOn(true) {
		t.Error("two replicas could each carry on as the whole range")
	}
}
