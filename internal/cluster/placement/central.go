package placement

import (
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
)

// A range that all regions use draws its lease nowhere, so the lease would stay wherever it last happened to be. That
// matters: with five regions, the slowest region's commit takes 95 ms through the best leaseholder, and over 150 ms
// through the worst. So such a lease goes to the replica through which the slowest commit is quickest.
const (
	// leastSample is how many requests a range must have counted.
	leastSample = 64
	// A region's wait counts against the holder only if it sends one in leastShare of the requests, but against a
	// candidate if it sends any. So a region whose share hovers about the threshold does not move the lease to and fro.
	leastShare = 10
	// leastGain is well above the noise in the round trips.
	leastGain = 15 * time.Millisecond
)

// central returns the region in which a lease serves its traffic clearly better than in the holder's, or else that one.
func (c *Cluster) central(d *directory.Descriptor, holder base.NodeID, traffic *Traffic, m Measurements) string {
	region := c.Node(holder).Region
	dominant := slices.ContainsFunc(traffic.counts, func(from count) bool { return 2*from.n > traffic.total })
	if traffic.total < leastSample || dominant || d.Home != "" || d.Joint() {
		return region
	}
	voters := make([]Node, 0, Copies)
	for _, r := range d.Replicas {
		if r.Role != directory.Learner {
			voters = append(voters, c.Node(r.ID.Node()))
		}
	}
	if slices.ContainsFunc(voters, func(n Node) bool { return !n.Live }) {
		return c.nearestInOutage(voters, holder, traffic, m)
	}
	slowest := func(leaseholder base.NodeID, leastRequests int) (longest time.Duration) {
		for _, gateway := range voters {
			if traffic.from(gateway.Region) >= leastRequests {
				longest = max(longest, commitTime(gateway.ID, leaseholder, voters, len(voters)/2+1, m))
			}
		}
		return longest
	}
	toBeat := slowest(holder, traffic.total/leastShare) - leastGain
	if toBeat > Unreachable/4 {
		return region // some round trip is not known
	}
	for _, candidate := range voters {
		if wait := slowest(candidate.ID, 1); wait < toBeat && candidate.Fit && m.HasRoom(candidate.ID) {
			region = candidate.Region
			toBeat = wait
		}
	}
	return region
}

// nearestInOutage is central while some voters are dead. Successors has spread the leases, which costs a commit little.
// But an interactive transaction makes several trips, so its ranges go where the mean trip is clearly the shortest.
func (c *Cluster) nearestInOutage(voters []Node, holder base.NodeID, traffic *Traffic, m Measurements) string {
	region := c.Node(holder).Region
	if traffic.trips < traffic.total/leastShare {
		return region
	}
	voters = slices.DeleteFunc(voters, func(n Node) bool { return !n.Live })
	mean := func(leaseholder base.NodeID) (sum time.Duration) {
		for _, gateway := range voters {
			if gateway.ID != leaseholder {
				sum += m.RoundTrip(gateway.ID, leaseholder) * time.Duration(traffic.from(gateway.Region))
			}
		}
		return sum / time.Duration(traffic.total)
	}
	toBeat := mean(holder) - leastGain
	if toBeat > time.Second {
		return region // some round trip is not known
	}
	for _, candidate := range voters {
		if wait := mean(candidate.ID); wait < toBeat && candidate.Fit && m.HasRoom(candidate.ID) {
			region = candidate.Region
			toBeat = wait
		}
	}
	return region
}

// from returns the count of a region's requests.
func (t *Traffic) from(region string) int {
	for _, c := range t.counts {
		if c.region == region {
			return c.n
		}
	}
	return 0
}

// MostlyFrom reports whether a fair number of requests have been counted, over two thirds of them from one region.
func (t *Traffic) MostlyFrom(region string) bool {
	return t.total >= leastPiece && 3*t.from(region) > 2*t.total
}
