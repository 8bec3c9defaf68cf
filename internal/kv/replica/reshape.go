package replica

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/cluster/placement"
	"regionfast/internal/kv/replica/participant"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/wire"
)

// This file connects leaders to package reshape.

// fullyReplicated is what the directory is told. A range that only waits for its turn to move makes no news of it:
// every node sees for itself that it is out of place, and half of all ranges may be so at once.
func (l *leader) fullyReplicated() bool {
	inPlace := l.shape.InPlace()
	behind := func(f *follower) bool { return !f.current || f.Match() < l.shape.VotersKnownAt }
	return inPlace && !slices.ContainsFunc(l.followers, behind)
}

// RangeRates returns the requests a second of the ranges that this node leads, and that are in use.
func (st *Store) RangeRates(ctx context.Context) map[base.RangeID]float64 {
	rates := map[base.RangeID]float64{}
	for _, s := range st.shards {
		var found map[base.RangeID]float64
		done := st.cfg.Host.NewSignal()
		var finished atomic.Bool
		s.loop.Post(func() {
			found = s.rangeRates()
			finished.Store(true)
			done.Notify()
		})
		done.Wait(ctx, time.Second)
		if finished.Load() {
			maps.Copy(rates, found)
		}
	}
	return rates
}

func (s *shard) rangeRates() map[base.RangeID]float64 {
	rates := map[base.RangeID]float64{}
	for id, r := range s.replicas {
		if l := r.lead; l != nil && l.shape.Rate() > 0 {
			rates[id] = l.shape.Rate()
		}
	}
	return rates
}

// SetPace limits how fast this node's leaders do what can wait.
func (st *Store) SetPace(pace placement.Pace) {
	st.reshape.SetPace(pace)
	st.reports.SetRate(pace.Reports)
	st.links.SetGreetingRate(pace.Greetings)
}

// AwaitingTurns reports whether any leader is waiting to move its replicas, and any to transfer its lease.
func (st *Store) AwaitingTurns() (moves, transfers bool) { return st.reshape.AwaitingTurns() }

func (s *shard) findMergeCandidates() {
	for _, r := range s.inOrder(func(r *replica) bool { return r.lead != nil && r.lead.shape.Cold() }) {
		r.lead.shape.SeekMerge()
	}
}

// saveFrozen answers once the disk has the replica's frozen state, and so all its rows.
func (r *replica) saveFrozen(m *wire.Message) {
	into := r.state.Into
	if into == nil || into.Generation != m.Index || r.stall != nil {
		return
	}
	answer := m.Answer(wire.FrozenSaved)
	r.shard.rows.Save(r.state)
	r.shard.afterFlush(func() {
		if !r.gone && r.stall == nil && r.state.Into == into {
			r.send(answer)
		}
	})
}

// noteRequest counts a request towards the range's load.
func (l *leader) noteRequest(q *participant.Request) {
	soon, now := l.shape.NoteRequest(q)
	if soon {
		l.r.tickIn(busyTick)
	}
	if now {
		l.r.tickIn(0)
	}
}

// reshapeLeader is a leader as package reshape sees it.
type reshapeLeader leader

func (o *reshapeLeader) Open() bool { return (*leader)(o).open() }

func (o *reshapeLeader) Covers(t base.Timestamp) bool { return (*leader)(o).covers(t) }

func (o *reshapeLeader) NextClosed() base.Timestamp { return o.shard.closing.nextClosed }

func (o *reshapeLeader) CaughtUp(id directory.ReplicaID) bool { return (*leader)(o).caughtUp(id) }

func (o *reshapeLeader) FullyReplicated() bool { return (*leader)(o).fullyReplicated() }

func (o *reshapeLeader) Txns() *participant.Participant { return &o.txns }

func (o *reshapeLeader) TransferableLocks() []byte {
	return codec.Append(nil, (*leader)(o).transferableLocks())
}

func (o *reshapeLeader) Message(kind wire.Kind, to directory.ReplicaID) *wire.Message {
	return o.r.message(kind, to)
}

func (o *reshapeLeader) Propose(command *state.Command) { (*leader)(o).propose(command) }

func (o *reshapeLeader) ProposeEntry(e raftpb.Entry) { (*leader)(o).proposeEntry(e) }

func (o *reshapeLeader) ProposeDeferred() { (*leader)(o).proposeDeferred() }

func (o *reshapeLeader) TransferLease(to directory.ReplicaID) { (*leader)(o).transferLease(to) }

func (o *reshapeLeader) QueueUpdate() { (*leader)(o).queueUpdate() }

func (o *reshapeLeader) Publish() { (*leader)(o).publish(true) }

func (o *reshapeLeader) TickIn(d time.Duration) { o.r.tickIn(d) }
