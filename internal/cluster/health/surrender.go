package health

import "time"

// A lease transfer stops its range for a few round trips, and a lapse for a second or two. So a sick node tries to
// transfer its leases. But a transfer needs the old leaseholder to hear and answer in time, which this one may not.
const (
	// transferFor is how long it tries. It spreads its transfers over a second and a half.
	transferFor = 4 * time.Second
	// hopelessQueueing is the wait for a core at which it does not try at all.
	hopelessQueueing = 500 * time.Millisecond
	// Nor does it try if it can get less than this many tenths of the CPU that it was using. Its followers' work alone
	// takes about that.
	hopelessTenths = 4
	// surrenderFor outlasts a failover. Then the node asks for support again, in case it is the only one that some
	// range can elect, and does not surrender a second time in the same sickness.
	surrenderFor = 4 * time.Second
)

// surrender decides when a sick node lets its leases lapse.
type surrender struct {
	sickSince time.Duration // zero while the node is not sick
	choked    bool          // see hopelessTenths
	began     time.Duration // zero unless it has surrendered in this sickness
}

// due reports whether the node should now go without support.
func (s *surrender) due(now time.Duration, own Report, leases int64, peers []Peer) bool {
	if !own.Sick {
		*s = surrender{}
		return false
	}
	if s.sickSince == 0 {
		s.sickSince = now
	}
	if own.Has(CannotReplicate) {
		s.sickSince = now // its leases have lapsed, and it has had no chance to transfer any
		return true
	}
	stuck := now-s.sickSince >= transferFor || own.Measures.Queueing >= hopelessQueueing || s.choked
	if s.began == 0 && leases > 0 && stuck && healthyMajority(peers) {
		s.began = now
	}
	return s.began != 0 && now-s.began < surrenderFor
}

// healthyMajority reports whether a node's peers can elect a leader among themselves.
func healthyMajority(peers []Peer) bool {
	healthy := 0
	for _, peer := range peers {
		if peer.Live && !peer.Report.Sick {
			healthy++
		}
	}
	return 2*healthy > len(peers)+1
}
