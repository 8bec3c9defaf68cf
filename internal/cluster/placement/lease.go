package placement

import (
	"cmp"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
)

// Traffic counts a range's recent requests by the region that they came from.
type Traffic struct {
	counts []count
	total  int
	trips  int // of those, the steps of interactive transactions
}

type count struct {
	region string
	n      int
}

// Note counts a request. Old ones fade, so that a real shift shows within a few dozen.
func (t *Traffic) Note(region string) {
	t.total++
	if t.total == 128 {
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
	var best, own count
	for _, c := range t.counts {
		if c.n > best.n {
			best = c
		}
		if c.region == from {
			own = c
		}
	}
	if 2*best.n > t.total && best.n >= 2*own.n+3 {
		return best.region
	}
	return from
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
