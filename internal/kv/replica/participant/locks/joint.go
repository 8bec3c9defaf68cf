package locks

import (
	"regionfast/internal/base"
	"regionfast/internal/kv/rpc"
)

// The executor of hot rows puts its own transactions in order, and locks rows only to keep all others out. So its locks
// and its records pass each other: see rpc.Item.Joint. Two of its records still conflict as any others do.

// isJointWith reports whether a claim and another transaction's item are both of the same executor.
func (c *claim) isJointWith(owner base.TxnID, it *rpc.Item) bool {
	return it.Joint && c.Joint && c.owner.Gateway == owner.Gateway
}

// hasJointLocks reports whether an executor has locked the key.
func (s *keyState) hasJointLocks() bool { return len(s.held) > 0 && s.held[0].Joint }

// isHeldJointly reports whether the key is locked, and only by claims that are joint with an item.
func (s *keyState) isHeldJointly(owner base.TxnID, it *rpc.Item) bool {
	return it.Joint && len(s.held) > 0 && s.held[0].isJointWith(owner, it) // no other is held beside such a claim
}

// isCommittingJointly reports whether the key has undecided records, and all of them are joint with an item.
func (s *keyState) isCommittingJointly(owner base.TxnID, it *rpc.Item) bool {
	isOther := func(c *claim) bool { return c.Mode != rpc.Exists && !c.isJointWith(owner, it) }
	return it.Joint && s.undecided.Len() > 0 && !s.undecided.Any(isOther)
}
