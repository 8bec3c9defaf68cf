package placement

import (
	"cmp"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
)

const (
	// Old requests fade once there are fadeFrom, so that a real shift shows within a few dozen.
	fadeFrom = 128
	// A busy range has that many in one burst from one gateway. A lease that followed those would stall the gateways,
	// whose backlogs would be the next bursts. So there they fade only every fadeEvery, and a shift must last that long.
	fadeEvery = 2 * time.Second
)

// Traffic counts a range's recent requests by the region that they came from.
type Traffic struct {
	counts []count
	total  int
	trips  int // of those, the steps of interactive transactions

	fadedAt time.Duration // or when the first request came
	leader  string        // the region that had most of the requests then, if any
}

type count struct {
	region string
	n      int
}

// Note counts a request.
func (t *Traffic) Note(region string, now time.Duration) {
	if t.total == 0 {
		t.fadedAt = now
	}
	t.total++
	if t.total >= fadeFrom && now-t.fadedAt >= fadeEvery {
		t.fadedAt = now
		t.leader = ""
		if t.total > fadeFrom {
			t.leader = t.majority().region
		}
		t.total = 1
		t.trips /= 2
		for i := range t.counts {
			t.counts[i].n /= 2
			t.total += t.counts[i].n
		}
	}
	for i := range t.counts {
		if t.counts[i].region == region {
			t.counts[i].n++
			return
		}
	}
	t.counts = append(t.counts, count{region, 1})
}

// NoteTrip follows Note, for a request that a transaction waits for while it may hold locks.
func (t *Traffic) NoteTrip() { t.trips++ }

// Draws returns the region that the lease should follow, or else the one that it is in. A region needs
// most of the traffic and clearly more than the holder's, or two similar ones would trade the lease.
func (t *Traffic) Draws(from string) string {
	var own count
	for _, c := range t.counts {
		if c.region == from {
			own = c
		}
	}
	best := t.majority()
	if best.n >= 2*own.n+3 && (t.total < fadeFrom || best.region == t.leader) {
		return best.region
	}
	return from
}

// majority returns the count of the region that has most of the requests, or else a zero one.
func (t *Traffic) majority() count {
	for _, c := range t.counts {
		if 2*c.n > t.total {
			return c
		}
	}
	return count{}
}

// Transferee returns the replica that should have the lease in place of the holder, if there is one. Only a
// voter that is ready is considered: one that has caught up and reaches a majority. drawn is what Cluster.Draws says.
func (c *Cluster) Transferee(
	d *directory.Descriptor, holder base.NodeID, drawn string, ready func(directory.ReplicaID) bool,
) (transferee directory.ReplicaID, ok bool) {
	own, _ := d.On(holder)
	self := c.Node(holder)
	wanted := cmp.Or(d.Home, drawn)
	mustLeave := !self.Fit || own.Role == directory.Outgoing
	if !mustLeave && self.Region == wanted {
		return 0, false
	}
	// The nearest node is the quickest for this one's clients. But while a region is down it may have that region's
	// clients too, so the leases are then spread over all that are ready.
	spread := mustLeave && slices.ContainsFunc(d.Replicas, func(r directory.Replica) bool {
		return c.isDown(c.Node(r.ID.Node()).Region)
	})
	var bestRank uint64
	for _, r := range d.Replicas {
		n := c.Node(r.ID.Node())
		if r.ID == own.ID || r.Role != directory.Voter && r.Role != directory.Incoming || !n.Live || !n.Fit || !ready(r.ID) {
			continue
		}
		if n.Region == wanted {
			return r.ID, true
		}
		rank := uint64(n.RoundTrip)
		if spread {
			rank = mix(uint64(d.ID) + mix(uint64(r.ID)))
		}
		if mustLeave && (!ok || rank < bestRank) {
			transferee = r.ID
			bestRank = rank
			ok = true
		}
	}
	return transferee, ok
}
