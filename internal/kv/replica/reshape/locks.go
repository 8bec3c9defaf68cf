package reshape

import (
	"sync/atomic"
	"time"
)

// A range's locks go to its next leaseholder in one message, ahead of the lease or of a merge's rows. None may be left
// behind, so a change that could not carry them all waits until they have been released.

const (
	// Two ranges merge only if each has at most one part in lockShare of the locks that a range should have. A gateway
	// splits ranges for the sake of that limit, and cold ones would otherwise merge again under its transaction.
	lockShare = 4
	// lockBytesPerSecond paces the locks that leave a node. The network drops what is beyond 32 MiB in a queue, and a
	// large job's ranges may all move to one node.
	lockBytesPerSecond = 8 << 20
	// unpacedLockBytes is far more than the locks of payments take.
	unpacedLockBytes = 64 << 10
)

// TimeToSendLocks returns how long so many bytes of locks may take to reach another node.
func TimeToSendLocks(bytes int) time.Duration {
	return time.Duration(bytes) * time.Second / lockBytesPerSecond
}

// lockPace is when a node may next send many locks.
type lockPace struct{ next atomic.Int64 }

// hasFewLocks reports whether the range's locks allow a merge.
func (l *Range) hasFewLocks() bool {
	count, bytes := l.leader.Txns().HeldSize()
	sizes := l.shard.Config.Limits.Sizes
	return count <= sizes.PartItems()/lockShare && bytes <= sizes.Page()/lockShare
}

// takeTurnToSendLocks reports whether the range's locks can go with its lease now. If not, a tick follows.
func (l *Range) takeTurnToSendLocks() bool {
	const lookAgain = 250 * time.Millisecond
	s := l.shard
	_, bytes := l.leader.Txns().HeldSize()
	if bytes <= min(unpacedLockBytes, s.Config.Limits.Sizes.Request()) || l.lease.Transferee() != 0 {
		return true
	}
	pace := &s.node.locks.next
	next := pace.Load()
	isDue := bytes <= s.Config.Limits.Sizes.Request() && time.Duration(next) <= s.Loop.Now
	if isDue && pace.CompareAndSwap(next, int64(s.Loop.Now+TimeToSendLocks(bytes))) {
		return true
	}
	l.leader.TickIn(lookAgain)
	return false
}
