package node

import (
	"sync/atomic"
	"time"
)

// clearingPatience is how long a node may clear no replica and still count as starting. It outlasts a failover, which
// holds the clearing up.
const clearingPatience = 10 * time.Second

// clearing follows a node's replicas out of recovery after a start. Until they are out, the node is no help to their
// ranges, so whoever restarts one machine after another must not be told that it is ready. But replicas that wait for
// other nodes may wait for long, and the node can serve all other ranges meanwhile.
type clearing struct {
	over atomic.Bool

	// These belong to the caller of observe.
	fewest int64
	fellAt time.Time
}

// observe takes the count of replicas in recovery, again and again from when the node serves.
func (c *clearing) observe(now time.Time, inDoubt int64) {
	if c.fellAt.IsZero() || inDoubt < c.fewest {
		c.fewest = inDoubt
		c.fellAt = now
	}
	if inDoubt == 0 || now.Sub(c.fellAt) > clearingPatience {
		c.over.Store(true)
	}
}

// replicasToClear returns for how many replicas the node's readiness still waits.
func (m *member) replicasToClear() int64 {
	if m.clearing.over.Load() {
		return 0
	}
	return m.core.Stats().ReplicasInDoubt
}
