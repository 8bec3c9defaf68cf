package replica

import (
	"fmt"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/kv/replica/consensus"
	"regionfast/internal/kv/replica/loop"
	"regionfast/internal/kv/replica/participant"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/wire"
	"regionfast/internal/kv/rpc"
)

// nextAppend returns node 1's append of a command to a follower, which says that it has committed.
func (w *still) nextAppend(r *replica, command *state.Command) *wire.Append {
	last := r.log.Last()
	entries := []raftpb.Entry{{Term: 2, Index: last.Index + 1, Data: codec.Append(nil, command)}}
	return &wire.Append{
		Address: wire.Address{Range: 1, From: w.member(1), To: r.id},
		Append:  consensus.Append{Term: 2, After: last, Commit: last.Index + 1, Entries: entries},
	}
}

// caughtUp returns a follower on the fast path, with nothing unapplied.
func (w *still) caughtUp() *replica {
	r := w.follower(anyCommand)
	w.sync()
	w.hearTyped(1, w.nextAppend(r, anyCommand))
	return r
}

// lateFollower returns a follower that has yet to apply a committed write of the key "a" at timestamp 10.
func (w *still) lateFollower(t *testing.T) *replica {
	r, id := w.caughtUp(), txnAt(10)
	record := &state.PreparedTxn{Txn: id, Time: 10, Footprint: writeOf("a")}
	w.hearTyped(1, w.nextAppend(r, &state.Command{Kind: state.Prepare, Prepared: record}))
	w.hearTyped(1, w.nextAppend(r, &state.Command{Kind: state.Resolve, Txn: id, Time: 10}))
	if r.state.Applied != r.raft.Commit()-2 {
		t.Fatalf("it has applied %d of %d", r.state.Applied, r.raft.Commit())
	}
	return r
}

func TestWhateverLooksAtAFollowerHasItApplyFirst(t *testing.T) {
	read := &participant.Request{Request: rpc.Request{Kind: rpc.Get, Footprint: writeOf("a")}}
	for name, look := range map[string]func(*still, *replica){
		"an update that has no news": func(w *still, r *replica) {
			names := []wire.RangeUpdate{{Range: 1, Term: 2, Commit: r.raft.Commit(), Last: r.raft.Commit()}}
			w.hearAnnouncement(base.Process{Node: 1}, wire.Announcement{Number: 1, Names: names})
		},
		"a stale read":      func(_ *still, r *replica) { r.canAnswer(read) },
		"a peek":            func(_ *still, r *replica) { r.canPeek(read) },
		"any other message": func(w *still, _ *replica) { w.hear(3, wire.Message{Kind: wire.Released}) },
		"an election":       func(w *still, r *replica) { w.elect(r) },
		"an entry of a kind that Raft may look at": func(w *still, r *replica) { w.hearTyped(1, w.nextAppend(r, anyCommand)) },
	} {
		w := newStill(t)
		r := w.lateFollower(t)
		look(w, r)
		if r.state.Applied != r.raft.Commit() || r.state.LastWrite != 10 {
			t.Errorf("after %s it has applied %d of %d", name, r.state.Applied, r.raft.Commit())
		}
	}
}

func TestAFollowersBacklogIsBounded(t *testing.T) {
	w := newStill(t)
	r := w.caughtUp()
	for i := range 3 * consensus.MaxLate {
		w.hearTyped(1, w.nextAppend(r, &state.Command{Kind: state.Resolve, Txn: txnAt(base.Timestamp(i + 1))}))
		if late := r.log.LastIndex() - r.state.Applied; late > consensus.MaxLate {
			t.Fatalf("%d entries wait", late)
		}
	}
}

func TestAPlainAppendIsOnlyForItsReplicaAndFromAMember(t *testing.T) {
	for name, spoil := range map[string]func(*still, *wire.Append){
		"for an earlier replica":        func(_ *still, m *wire.Append) { m.To -= 1 << 32 },
		"from a removed node":           func(w *still, _ *wire.Append) { w.cfg.Removed = func(base.NodeID) bool { return true } },
		"while the disk is unconfirmed": func(w *still, _ *wire.Append) { w.repair.Unconfirmed = true },
	} {
		w := newStill(t)
		r := w.caughtUp()
		m := w.nextAppend(r, &state.Command{Kind: state.Resolve, Txn: txnAt(1)})
		spoil(w, m)
		w.hearTyped(1, m)
		if r.log.Last() != m.After {
			t.Errorf("it takes an append %s", name)
		}
	}
}

func TestATypedAcknowledgementCountsOnlyInItsTerm(t *testing.T) {
	w := newStill(t)
	l := w.leading()
	l.propose(anyCommand)
	w.settle()
	w.sync()
	f, last := l.followers[0], l.r.log.LastIndex()
	address := wire.Address{Range: 1, From: f.id, To: l.r.id}
	w.hearTyped(f.id.Node(), &wire.Ack{Address: address, Term: l.r.term() - 1, Index: last, Epoch: f.epoch})
	if f.Match() == last {
		t.Error("an answer of an earlier term is counted")
	}
}

func TestAnAppendIsTakenAndAcknowledgedWithoutAllocating(t *testing.T) {
	w := newStill(t)
	r := w.caughtUp()
	m := w.nextAppend(r, &state.Command{Kind: state.Resolve, Txn: txnAt(1)})
	var row codec.Coder
	allocations := testing.AllocsPerRun(1000, func() {
		earlier := row.BeginSized() // the log keeps the earlier ones
		m.Code(&row)
		row.EndSized(earlier)
		w.receive(&loop.Event{From: base.Process{Node: 1}, Message: row.Written()[earlier:]})
		w.takeArrived()
		w.raft.Synced(w.cfg.Log.Written())
		m.After.Index++
		m.Commit++
	})
	if allocations >= 1 || r.log.LastIndex() != m.After.Index {
		t.Errorf("it allocates %v times, and has %d of %d", allocations, r.log.LastIndex(), m.After.Index)
	}
}

func TestAMessageThatCannotBeReadCostsOnlyItself(t *testing.T) {
	for name, unreadable := range map[string][]byte{
		"of an unknown kind": codec.AppendSized(nil, &wire.Message{Kind: 200}),
		"cut short":          {2, byte(wire.AckKind), 1},
		"with more fields":   {8, byte(wire.AckKind), 1, 1, 1, 1, 1, 1, 1},
	} {
		w := newStill(t)
		r := w.caughtUp()
		dropped := 0
		w.cfg.Unreadable = func(base.NodeID, host.Port) { dropped++ }
		m := w.nextAppend(r, &state.Command{Kind: state.Resolve, Txn: txnAt(1)})
		w.receive(&loop.Event{From: base.Process{Node: 1}, Message: codec.AppendSized(unreadable, m)})
		w.takeArrived()
		if dropped != 1 || r.log.Last() == m.After {
			t.Errorf("after a message %s, %d are counted as dropped, and the log ends at %v", name, dropped, r.log.Last())
		}
	}
}

func TestAnUnknownCommandStopsTheNode(t *testing.T) {
	w := newStill(t)
	r := w.caughtUp()
	defer func() {
		if failure := fmt.Sprint(recover()); !strings.Contains(failure, "command of kind 99, which this binary does not know") {
			t.Errorf("it ends with %s", failure)
		}
	}()
	w.hearTyped(1, w.nextAppend(r, &state.Command{Kind: 99}))
	r.raft.ApplyLate()
}
