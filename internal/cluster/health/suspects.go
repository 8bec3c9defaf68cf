package health

import (
	"maps"
	"slices"
	"time"

	"regionfast/internal/base"
)

// Probes to every node would cost too much in a large cluster. So a node that shares no range with this one gets them
// only while it is suspected, or its link is known to be broken.

// suspectFor is ample for the probes to show a broken link.
const suspectFor = 3 * brokenAfter

// Suspect has the link to a node probed. It is for whoever has waited long for an answer from there.
func (m *Monitor) Suspect(node base.NodeID) {
	if node == m.cfg.Self.Node {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.suspects[node] = m.cfg.Host.Now() + suspectFor
}

// passiveSuspects returns the nodes that are to be probed besides the live peers.
func (m *Monitor) passiveSuspects(live []Peer) (nodes []base.NodeID) {
	now := m.cfg.Host.Now()
	m.mu.Lock()
	maps.DeleteFunc(m.suspects, func(node base.NodeID, until time.Duration) bool {
		return now > until && !slices.Contains(m.broken, node)
	})
	nodes = slices.Sorted(maps.Keys(m.suspects))
	m.mu.Unlock()
	return slices.DeleteFunc(nodes, func(node base.NodeID) bool {
		return !m.cfg.Live(node) || slices.ContainsFunc(live, func(p Peer) bool { return p.ID == node })
	})
}
