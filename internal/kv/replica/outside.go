package replica

import (
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/kv/replica/consensus"
	"regionfast/internal/kv/replica/repair"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/wire"
)

// outside is a replica as packages transfer and repair see it. Their interfaces say what each method means.
type outside replica

func (r *replica) outside() *outside { return (*outside)(r) }

func (o *outside) ID() directory.ReplicaID { return o.id }

func (o *outside) Log() *raftlog.Group { return o.log }

func (o *outside) Raft() *consensus.Group { return &o.raft }

func (o *outside) State() *state.State { return o.state }

func (o *outside) Leads() bool { return o.lead != nil }

func (o *outside) Wiped() bool { return (*replica)(o).wiped() }

func (o *outside) GiveUpRows() { (*replica)(o).wipe(keepIfNeeded) }

func (o *outside) Contradicted(by *state.State) bool {
	return o.shard.repair.SnapshotContradicts(by, o.state)
}

func (o *outside) MissedRecovery(later *state.State) bool {
	return repair.HasLeapt(o.state, later.AppliedTerm)
}

func (o *outside) StartYoung(young state.YoungRanges) bool { return (*replica)(o).startYoung(young) }

func (o *outside) Message(kind wire.Kind, to directory.ReplicaID) *wire.Message {
	return (*replica)(o).message(kind, to)
}

func (o *outside) TickIn(d time.Duration) { (*replica)(o).tickIn(d) }

func (o *outside) Gone() bool { return o.gone }

func (o *outside) Bound() bool { return (*replica)(o).bound() }

func (o *outside) Hushed() bool { return (*replica)(o).hushed() }

func (o *outside) AwaitLeader() { o.voter.AwaitLeader(o.shard.loop.Now) }

func (o *outside) Stalled() bool { return o.stall != nil }

func (o *outside) StalledSince() time.Duration { return o.stall.since }

func (o *outside) ApplyPending() { (*replica)(o).applyPending() }

func (o *outside) DropRows() { (*replica)(o).wipe(keepNothing) }

func (o *outside) Forget() { (*replica)(o).forget() }

func (o *outside) ClosedAt() base.Timestamp { return (*replica)(o).closedAt() }

func (o *outside) Settled() (base.Timestamp, bool) {
	l, closed := o.lead, o.shard.closing.closed
	if l == nil || !l.open() || len(l.followers) == 0 || !l.covers(closed) {
		return 0, false
	}
	return min(closed, l.txns.OldestRecord()-1), true
}

func (o *outside) DoesWithout(nodes []base.NodeID, now base.Timestamp) bool {
	// Without the lease there may be a later leader, with commits that this one has not heard of.
	l := o.lead
	return l != nil && l.txns.Started() && l.covers(now) && !l.reliesOn(nodes)
}
