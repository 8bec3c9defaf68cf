package health

import (
	"slices"
	"time"

	"regionfast/internal/base"
)

// A link may break again and again, and yet too seldom to make its node sick, or to end any support. Each break still
// loses the shipments of hot rows that are on their way, or holds them up. And that job is far cheaper to move than
// leases are. So such a link counts as unsteady for the choice of the executor. If it also ends support, gateways go round it.

// countUnsteady takes a round. Unlike the probes, it keeps what it knows of a peer that has been away.
func (m *Monitor) countUnsteady(peers []Peer, queueing time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	history := make(map[base.NodeID]*stutters, len(peers))
	var unsteady []base.NodeID
	for _, peer := range peers {
		s := m.history[peer.ID]
		if s == nil {
			s = new(stutters)
		}
		history[peer.ID] = s
		s.note(peer, queueing)
		breaks := s.breaksIn(remembered)
		if peer.Shaky && breaks > 0 { // to end support twice is worse than any short break
			breaks++
		}
		if breaks >= tooManyBreaks || slices.Contains(m.broken, peer.ID) {
			unsteady = append(unsteady, peer.ID)
		}
	}
	m.history = history
	m.unsteady.Store(&unsteady)
}

// UnsteadyLinks returns the peers whose links keep breaking, or lose probes. It takes no lock.
func (m *Monitor) UnsteadyLinks() []base.NodeID {
	if unsteady := m.unsteady.Load(); unsteady != nil {
		return *unsteady
	}
	return nil
}
