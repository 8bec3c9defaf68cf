package peers

import (
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/liveness"
)

// A failover is the busiest moment that the survivors' links and cores see: the elections, the transactions that waited
// for them, and their clients' retries all come at once. Work that can wait does so meanwhile. That is greetings and
// catching up, the recovery of a rebooted node's replicas, moves and lease transfers, and directory updates that no
// request needs.
// journal/second-loss.md has the measurements.

const (
	// FailoverTime is how long after a node's last answer its failover counts as under way. It covers the elections
	// and, as a rule, the backlog behind them.
	FailoverTime = 8 * time.Second
	// While a backlog remains, the failover lasts up to longestFailover. A backlog that outlasts that is an overload,
	// which must not keep the replicas from catching up.
	longestFailover = 30 * time.Second
	// There is a backlog if the transactions that a node admits have waited for backlogAge, on average.
	backlogAge = 500 * time.Millisecond
)

// FailoverUnderWay reports whether a node that shares ranges with this one has lately stopped answering, and clients
// may still be waiting because of that.
func (n *Peers) FailoverUnderWay() bool {
	return n.AnyActive(func(_ base.NodeID, peer liveness.Peer) bool {
		return LostWithin(peer, n.loop.Now, FailoverTime) ||
			LostWithin(peer, n.loop.Now, longestFailover) && n.backlogRemains()
	})
}

// backlogRemains reports whether transactions have to wait at this node, or at one that it shares ranges with.
func (n *Peers) backlogRemains() bool {
	if n.cfg.Grantor != nil && n.cfg.Grantor.BacklogAge() > backlogAge {
		return true
	}
	return n.AnyActive(func(_ base.NodeID, other liveness.Peer) bool {
		return other.Live && other.Gossip.BacklogAge > backlogAge
	})
}

// LostWithin reports whether a node has stopped answering, less than some time ago.
func LostWithin(peer liveness.Peer, now, length time.Duration) bool {
	wasHeard := peer.Incarnation != 0
	return wasHeard && (!peer.Live || peer.Overdue) && now-peer.LastLive < length
}
