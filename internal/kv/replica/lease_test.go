package replica

// The safety rules of leases and closed timestamps. Package check/lint lists them.

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/cluster/liveness"
	"regionfast/internal/cluster/placement"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/wire"
	"regionfast/internal/kv/rpc"
)

// grants reports whether the replica gives node 3 its vote, for a log that ends at a term and index.
func (w *still) grants(term, logTerm, index uint64) bool {
	w.hearRaft(3, raftpb.Message{Type: raftpb.MsgVote, Term: term, LogTerm: logTerm, Index: index})
	w.sync()
	return slices.ContainsFunc(w.sentTo(3, raftpb.MsgVoteResp), func(m *wire.Message) bool { return !m.Reject })
}

// Between two epochs the follower was free, and may have voted for another leader.
func TestSupportCountsOnlyInTheEpochThatBoundTheFollower(t *testing.T) {
	w := newStill(t)
	l := w.serving()
	for _, f := range l.followers {
		w.support(f.id.Node(), liveness.Support{Epoch: f.epoch + 1, Until: base.MaxTimestamp})
	}
	if w.call(getOf("a", soon)) != nil {
		t.Error("it reads without a lease")
	}
}

func TestAPrepareStaysInsideTheLease(t *testing.T) {
	w := newStill(t)
	w.serving()
	if accepted(w.call(prepareOf(txnAt(stillTime.Add(2*stillNow)), "a"))) {
		t.Error("it judges a prepare at a time that is not its own")
	}
}

// It counts its own support as endless, so its lease may rest on its own vote alone.
func TestAnOldLeaderElectsNobodyUntilWhatItServedIsPast(t *testing.T) {
	w := newStill(t)
	w.store.mayVote.Store(true)
	l := w.serving()
	r := l.r
	w.call(getOf("a", soon))
	l.r.raft.StepDown()
	r.tick()
	if w.said(wire.Release) {
		t.Error("it frees its followers")
	}
	if w.grants(r.term()+1, l.r.term(), l.r.raft.LastProposed()) {
		t.Error("it votes for a leader that could write below its read")
	}
	term := r.term()
	w.hearRaft(1, raftpb.Message{Type: raftpb.MsgTimeoutNow, Term: term})
	if r.term() != term {
		t.Error("it takes a lease over")
	}
	w.moveClock(time.Minute)
	if !w.grants(r.term()+1, l.r.term(), l.r.raft.LastProposed()) {
		t.Error("it never votes")
	}
}

func TestALeaseThatIsBeingTransferredServesNothing(t *testing.T) {
	w := newStill(t)
	w.serving().transferLease(w.member(3))
	if w.call(getOf("a", soon)) != nil {
		t.Error("the transferee does not wait for this read to be past")
	}
}

func TestANewLeaderServesOnlyOnceItHasAppliedTheLog(t *testing.T) {
	w := newStill(t)
	record := &state.PreparedTxn{Txn: firstTxn, Time: stillTime, Footprint: writeOf("a")}
	r := w.follower(&state.Command{Kind: state.Prepare, Prepared: record})
	w.elect(r)
	w.supportAll(r.lead)
	r.tick()
	if w.answerTo(w.ask(getOf("a", soon))) != nil {
		t.Error("it reads past a prepare that the last leader may have committed")
	}
}

// leavingJoint returns a leader whose range is moving from node 1 to node 4.
func (w *still) leavingJoint() *leader {
	w.descriptor.Replicas[0].Role = directory.Outgoing
	w.descriptor.Add(4, directory.Incoming)
	w.peers.View.Peers[4] = liveness.Peer{Live: true}
	w.peers.Cluster = placement.NewCluster([]placement.Node{
		{ID: 2, Live: true, Fit: true}, {ID: 3, Live: true, Fit: true}, {ID: 4, Live: true, Fit: true},
	})
	r := w.follower()
	w.hearRaft(1, raftpb.Message{Type: raftpb.MsgTimeoutNow, Term: r.term()})
	w.sync()
	w.hearRaft(3, raftpb.Message{Type: raftpb.MsgVoteResp, Term: r.term()})
	w.replicateAll()
	for _, f := range r.lead.followers {
		f.current = true
	}
	w.supportAll(r.lead)
	r.lead.tickLease()
	return r.lead
}

// A read was served on the support of the old voters, which ends later than that of the new ones.
func TestTheOldVotersStayUntilTheNewOnesCoverWhatWasServed(t *testing.T) {
	for _, served := range []base.Timestamp{soon, stillTime.Add(2 * stillNow)} {
		w := newStill(t)
		l := w.leavingJoint()
		l.lease.Serve(served)
		l.shape.TickPlacement()
		if leaves := l.shape.Changing() != 0; leaves != (served == soon) {
			t.Errorf("after a read %v ahead, leaving the joint configuration is %t", served.Sub(stillTime), leaves)
		}
	}
}

func TestTheEndOfALeaseIsWorkedOutAgainForNewVoters(t *testing.T) {
	w := newStill(t)
	w.descriptor.Add(4, directory.Learner)
	l := w.serving()
	w.support(3, liveness.Support{})
	w.support(4, liveness.Support{})
	w.call(getOf("a", soon))
	joint := w.descriptor.Next()
	joint.Replicas[0].Role = directory.Outgoing
	joint.Replicas[3].Role = directory.Incoming
	l.r.describe(joint)
	if l.covers(soon + 1) {
		t.Error("only the outgoing voter supports it")
	}
}

// A prepare is also stamped above the node's Earliest, which hides this rule unless that has fallen.
func TestNoPrepareLandsBelowTheClosedTimestamp(t *testing.T) {
	for _, fallen := range []time.Duration{0, time.Second} {
		w := newStill(t)
		w.serving()
		closed := w.closeUpTo(time.Minute).Closed
		w.moveClock(time.Minute - fallen)
		if at := w.mustPrepare(firstTxn, writeOf("a")); at <= closed {
			t.Errorf("it lands %v below reads that followers may have answered", closed.Sub(at))
		}
	}
}

// closeUpTo moves time on, and returns what node 1 is told while that is closed, as one announcement.
func (w *still) closeUpTo(ahead time.Duration) (told wire.Announcement) {
	w.moveClock(ahead)
	for range 2 {
		w.loop.Now += closeAfter
		clear(w.announced)
		w.sendUpdates()
		w.flush()
		for _, a := range w.announced[1] {
			told.Closed = a.Closed
			told.Names = append(told.Names, a.Names...)
		}
	}
	return told
}

func lastNamed(a wire.Announcement) wire.RangeUpdate {
	if len(a.Names) == 0 {
		return wire.RangeUpdate{Closing: true} // silence renews the promise
	}
	return a.Names[len(a.Names)-1]
}

func TestARangeIsNamedBeforeItsPreparesAreClosed(t *testing.T) {
	w := newStill(t)
	l := w.serving()
	w.closeUpTo(time.Second)
	w.ask(prepareOf(firstTxn, "a"))
	if named := lastNamed(w.closeUpTo(time.Minute)); named.Last != l.r.raft.LastProposed() {
		t.Error("a follower would read past a prepare that it has not applied")
	}
}

func TestALeaderClosesOnlyWhatItsLeaseCovers(t *testing.T) {
	w := newStill(t)
	w.serving()
	if !lastNamed(w.closeUpTo(time.Second)).Closing {
		t.Fatal("it closes nothing")
	}
	if lastNamed(w.closeUpTo(2 * stillNow)).Closing {
		t.Error("it closes a time at which its successor may write")
	}
}

func TestALeaderThatStepsDownStopsClosing(t *testing.T) {
	w := newStill(t)
	l := w.serving()
	w.closingWith(1).followers++ // of another range, which keeps the announcements going
	w.closeUpTo(time.Second)
	l.r.raft.StepDown()
	if lastNamed(w.closeUpTo(time.Minute)).Closing {
		t.Error("its silence still promises that nothing is written")
	}
}

func (w *still) hearAnnouncement(from base.Process, a wire.Announcement) {
	w.dispatch(from, &wire.Message{Kind: wire.Announce, Announcement: &a})
	w.takeAnnouncements()
}

// closedFollower returns a follower that has been promised timestamp 100.
func (w *still) closedFollower() *replica {
	r := w.follower()
	names := []wire.RangeUpdate{{Range: 1, Term: 2, Last: state.FirstIndex, Closing: true}}
	w.hearAnnouncement(base.Process{Node: 1}, wire.Announcement{Number: 1, Closed: 100, Names: names})
	return r
}

func (w *still) answersStale(key base.Key, at, catalog base.Timestamp) bool {
	read := getOf(key, at)
	read.Flags, read.Catalog = rpc.Stale, catalog
	return accepted(w.answerTo(w.ask(read)))
}

func TestAFollowerTrustsOnlyAnUnbrokenStream(t *testing.T) {
	for name, next := range map[string]struct {
		run    uint32
		number uint64
	}{"the next": {0, 2}, "one after a gap": {0, 3}, "the next run's": {1, 2}} {
		w := newStill(t)
		w.closedFollower()
		w.hearAnnouncement(base.Process{Node: 1, Incarnation: next.run}, wire.Announcement{Number: next.number, Closed: 200})
		if answers := w.answersStale("a", 200, 0); answers != (name == "the next") {
			t.Errorf("after %s announcement, answering is %t", name, answers)
		}
	}
}

func TestAFollowerAnswersOnlyWhatItIsSureOf(t *testing.T) {
	w := newStill(t)
	w.descriptor.Span.End = "m"
	r := w.closedFollower()
	r.state.SchemaBarrier = 50
	switch {
	case !w.answersStale("a", 100, 50):
		t.Fatal("it answers nothing")
	case w.answersStale("a", 101, 50):
		t.Error("it answers above the closed timestamp")
	case w.answersStale("a", 100, 49):
		t.Error("it answers with an old schema")
	case w.answersStale("z", 100, 50):
		t.Error("it answers for another range")
	}
	r.wipe(keepNothing)
	if w.answersStale("a", 100, 50) {
		t.Error("it answers without its rows")
	}
}
