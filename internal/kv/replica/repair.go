package replica

import (
	"context"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/repair"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/wire"
)

// This file connects the replicas to package repair.

// Doubt puts the disk in recovery, as Config.Recovering would have. It may be called only before the node has first
// had time, up to which no replica has taken part in anything.
func (st *Store) Doubt() {
	st.repair.Doubt()
	st.support.doubt(st.cfg.Log)
	st.mayVote.Store(false)
	st.everyShard(func(s *shard) {
		for _, r := range s.sorted() {
			if !r.recovering() {
				r.raft.Stop()
				s.repair.BeginRecovery(r.of)
			}
		}
	})
}

// awaitConfirmation waits until the node has time, which the time servers give only to a process whose disk is either
// current or in recovery: see boots.go in package clock. Until then the replicas take no part.
func (st *Store) awaitConfirmation(ctx context.Context) {
	for ctx.Err() == nil {
		if _, ok := st.cfg.Clock.Now(); ok {
			break
		}
		_ = host.Sleep(ctx, st.cfg.Host, 5*time.Millisecond)
	}
	st.everyShard(func(s *shard) { // after whatever Doubt has posted
		s.repair.Unconfirmed = false
		s.tickEach(func(r *replica) bool { return r.recovering() })
	})
}

// Force is that of repair.Node: the operator's word that the nodes which are not live now will not be back.
func (st *Store) Force(ctx context.Context) { st.repair.Force(ctx) }

// UnsafeRecoveries returns the number of the last unsafe recovery that some range is known to have been through.
func (st *Store) UnsafeRecoveries() uint64 { return st.repair.UnsafeRecoveries() }

// Waiver implements that of kv.Cluster.
func (st *Store) Waiver() uint64 { return st.repair.Waiver() }

// Waiting says in plain words which of this node's ranges wait for other nodes, and for which.
func (st *Store) Waiting() []string { return st.repair.Waiting() }

// RollCall is that of repair.Node: it returns how many of some spans may rely on some nodes.
func (st *Store) RollCall(ctx context.Context, without, forerunners []base.NodeID, spans []base.Span) (reliant int) {
	return st.repair.RollCall(ctx, without, forerunners, spans)
}

// recovering reports whether the replica's disk may be an older copy, so that it takes no part yet.
func (r *replica) recovering() bool { return r.shard.repair.Recovering(r.of) }

// reliesOn reports whether some nodes may have helped to commit an entry that a majority without them lacks.
func (l *leader) reliesOn(nodes []base.NodeID) bool {
	var most uint64 // that any of them may have
	for _, member := range l.state.Descriptor.Replicas {
		if member.Role == directory.Learner || !slices.Contains(nodes, member.ID.Node()) {
			continue
		}
		if l.shard.peers.Live(member.ID.Node()) {
			return true
		}
		f := l.follower(member.ID)
		if f.hasAtMost == 0 {
			f.hasAtMost = l.r.raft.LastProposed()
		}
		most = max(most, f.hasAtMost)
	}
	return most != 0 && !l.state.Descriptor.HasMajority(func(id directory.ReplicaID) bool {
		if id == l.r.id {
			return l.r.raft.Commit() >= most // its own log is durable up to there
		}
		return !slices.Contains(nodes, id.Node()) && !l.shard.peers.Removed(id.Node()) && l.follower(id).Match() >= most
	})
}

// repairOwner is a shard as a repair.Owner.
type repairOwner shard

func (o *repairOwner) Replica(id base.RangeID) repair.Replica {
	if r := o.replicas[id]; r != nil {
		return r.outside()
	}
	return nil
}

func (o *repairOwner) Each(visit func(repair.Replica)) {
	for _, r := range o.replicas {
		visit(r.outside())
	}
}

func (o *repairOwner) TickAll() { (*shard)(o).tickAll() }

func (o *repairOwner) AskForSnapshot(m *wire.Message, start base.Key) {
	(*shard)(o).askForSnapshot(m, start)
}

func (o *repairOwner) Hold(d *directory.Descriptor) bool { return (*shard)(o).hold(d) }

func (o *repairOwner) Install(st *state.State, last *wire.Message) { (*shard)(o).install(st, last) }
