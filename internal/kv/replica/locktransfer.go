package replica

import (
	"maps"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/codec"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/participant/locks"
	"regionfast/internal/kv/replica/wire"
	"regionfast/internal/kv/rpc"
)

// Locks live in the leaseholder's memory. When a lease is transferred, or a range splits or merges, the locks go
// ahead to the next leaseholder. They are not logged, because nothing relies on them for safety: if they do not
// arrive, as after a crash, their owners' validation and commit notice whatever has changed meanwhile.
//
// But a lock that has been lost must stay lost, since a sharer's commit and LOCK TABLE ask whether theirs has been
// there throughout. So each copy is for one occasion, before which no other lock table can have served its keys.
// Package participant sees to it that no late copy of a request brings one back.

// keepTransferredLocks outlasts a lease transfer that succeeds.
const keepTransferredLocks = 5 * time.Second

// transferredLocks are kept by a shard until it builds a lock table for their range.
type transferredLocks struct {
	held     []locks.Held
	at       time.Duration
	occasion occasion
}

// occasion is why a leader builds a lock table. The zero occasion is a split, for which the left half gets no locks.
type occasion struct {
	term       uint64 // that it has been elected for, or zero
	merge      bool
	generation uint64 // of its range before that merge
}

// electionAfter is the occasion for the locks that a leader had at the end of its term. It never serves again.
func electionAfter(term uint64) occasion { return occasion{term: term + 1} }

// mergeInto is the occasion for the locks of a frozen range, which thaws only once that generation has passed.
func mergeInto(generation uint64) occasion { return occasion{merge: true, generation: generation} }

// Code is the binary form of the locks.
func (t *transferredLocks) Code(c *codec.Coder) {
	codec.Slice(c, &t.held, func(held *locks.Held, c *codec.Coder) {
		c.Txn(&held.Owner)
		rpc.CodeParty(&held.Party, c)
		part := rpc.Footprint{Items: held.Items, SpanItems: held.Fenced}
		part.CodeSent(c)
		held.Items = part.Items
		held.Fenced = part.SpanItems
	})
}

// transferableLocks returns all the locks. Package reshape begins no change for which they are too many.
func (l *leader) transferableLocks() *transferredLocks {
	_, bytes := l.txns.HeldSize()
	assert.That(bytes <= l.shard.cfg.Limits.Sizes.Request(), "range %d's locks do not fit in a message", l.r.of)
	return &transferredLocks{held: l.txns.HeldLocks()}
}

// sendLocks is called when a lease transfer begins. From then on this leader grants no lock.
func (l *leader) sendLocks(to directory.ReplicaID) {
	switch {
	case !l.txns.HoldsLocks():
	case to == l.r.id:
		l.shard.keepLocks(l.state.Descriptor.ID, l.txns.HeldLocks(), electionAfter(l.r.term()))
	default:
		m := l.r.message(wire.HeldLocks, to)
		m.Body = codec.Append(nil, l.transferableLocks())
		l.shard.loop.Send(to.Node(), m)
	}
}

func (r *replica) onHeldLocks(m *wire.Message) {
	var received transferredLocks
	if codec.Decode(m.Body, &received) != nil {
		return
	}
	meant := electionAfter(m.Term)
	if m.Descriptor != nil { // of the neighbour that has sent it
		meant = mergeInto(m.Index)
	}
	r.shard.keepLocks(m.Range, received.held, meant)
}

// keepLocks has the next lock table of a range on this shard start with some locks, if it is built on that occasion.
func (s *shard) keepLocks(id base.RangeID, held []locks.Held, meant occasion) {
	if len(held) == 0 {
		return
	}
	if s.transferredLocks == nil {
		s.transferredLocks = map[base.RangeID]transferredLocks{}
	}
	maps.DeleteFunc(s.transferredLocks, func(_ base.RangeID, old transferredLocks) bool {
		return s.loop.Now-old.at > keepTransferredLocks
	})
	s.transferredLocks[id] = transferredLocks{held, s.loop.Now, meant}
}

// heldLocks returns the locks that the range's next lock table is to start with.
func (l *leader) heldLocks(now occasion) []locks.Held {
	held := l.txns.HeldLocks()
	s := l.shard
	transferred := s.transferredLocks[l.state.Descriptor.ID]
	delete(s.transferredLocks, l.state.Descriptor.ID)
	if s.loop.Now-transferred.at > keepTransferredLocks || transferred.occasion != now {
		return held
	}
	return append(held, transferred.held...)
}
