package replica

import (
	"maps"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/participant/locks"
	"regionfast/internal/kv/rpc"
)

// Locks live in the leaseholder's memory. When a lease is transferred, or a range splits or merges, the locks go
// ahead to the next leaseholder. They are not logged, because nothing relies on them for safety: if they do not
// arrive, as after a crash, their owners' validation and commit notice whatever has changed meanwhile.

const (
	// keepTransferredLocks outlasts a lease transfer that succeeds.
	keepTransferredLocks = 5 * time.Second
	// maxTransferredBytes bounds the locks that go with a lease, as they travel with live traffic: about 200,000.
	// A transaction whose locks do not fit loses them.
	maxTransferredBytes = 8 << 20
)

// transferredLocks are kept by a shard until it builds a lock table for their range.
type transferredLocks struct {
	held []locks.Held
	at   time.Duration
}

// Code is the binary form of the locks.
func (t *transferredLocks) Code(c *codec.Coder) {
	codec.Slice(c, &t.held, func(held *locks.Held, c *codec.Coder) {
		c.Txn(&held.Owner)
		rpc.CodeParty(&held.Party, c)
		part := rpc.Footprint{Items: held.Items}
		part.Code(c)
		held.Items = part.Items
	})
}

// transferableLocks returns the locks that fit in one message.
func (l *leader) transferableLocks() *transferredLocks {
	var fitting transferredLocks
	room := min(maxTransferredBytes, l.shard.cfg.Limits.Sizes.Page())
	for _, held := range l.txns.HeldLocks() {
		if size := (rpc.Footprint{Items: held.Items}).Size(); size <= room {
			fitting.held = append(fitting.held, held)
			room -= size
		}
	}
	return &fitting
}

// sendLocks is called when a lease transfer begins. From then on this leader grants no lock.
func (l *leader) sendLocks(to directory.ReplicaID) {
	switch {
	case !l.txns.HoldsLocks():
	case to == l.r.id:
		l.shard.keepLocks(l.state.Descriptor.ID, l.txns.HeldLocks())
	default:
		m := l.r.message(heldLocks, to)
		m.Body = codec.Append(nil, l.transferableLocks())
		l.shard.send(to.Node(), m)
	}
}

// sendLocksLeft is called when a frozen range is about to send its rows to the range that is to take it in.
func (l *leader) sendLocksLeft(left *directory.Entry) {
	if l.txns.HoldsLocks() {
		l.sendToRange(heldLocks, left.ID, left.Publisher.Node, codec.Append(nil, l.transferableLocks()))
	}
}

func (r *replica) onHeldLocks(m *message) {
	var received transferredLocks
	if codec.Decode(m.Body, &received) == nil {
		r.shard.keepLocks(m.Range, received.held)
	}
}

// keepLocks has the next lock table of a range on this shard start with some locks.
func (s *shard) keepLocks(id base.RangeID, held []locks.Held) {
	if len(held) == 0 {
		return
	}
	if s.transferredLocks == nil {
		s.transferredLocks = map[base.RangeID]transferredLocks{}
	}
	maps.DeleteFunc(s.transferredLocks, func(_ base.RangeID, old transferredLocks) bool {
		return s.now-old.at > keepTransferredLocks
	})
	s.transferredLocks[id] = transferredLocks{held, s.now}
}

// heldLocks returns the locks that the range's next lock table is to start with.
func (l *leader) heldLocks() []locks.Held {
	held := l.txns.HeldLocks()
	s := l.shard
	transferred := s.transferredLocks[l.state.Descriptor.ID]
	delete(s.transferredLocks, l.state.Descriptor.ID)
	if s.now-transferred.at > keepTransferredLocks {
		return held
	}
	return append(held, transferred.held...)
}
