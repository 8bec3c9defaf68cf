package health

import (
	"fmt"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
)

// Snapshots, catching up and large entries have a third connection. Now and then a probe takes that, and its answer
// comes back on the Live one, so as not to wait behind what the peer is sending.
const (
	bulkProbeEvery = 8 // rounds
	// bulkBrokenAfter is three probes.
	bulkBrokenAfter = 3 * bulkProbeEvery * round
)

// NoteSentAsBulk is NoteSent for that connection.
func (m *Monitor) NoteSentAsBulk(to base.NodeID, bytes int) {
	if bytes < largeMessage {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if l := m.bulkLinks[to]; l != nil {
		l.excused = max(l.excused, time.Duration(bytes)*timePerByte)
		l.excusedAt = m.cfg.Host.Now()
	}
}

// BulkIsBroken reports whether nothing passes on that connection to a peer.
func (m *Monitor) BulkIsBroken(to base.NodeID) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	l := m.bulkLinks[to]
	return l != nil && l.silence() > bulkBrokenAfter
}

// probeBulkLinks takes a round, and returns the detail of CannotCatchUp, or nothing.
func (m *Monitor) probeBulkLinks(live []Peer) (detail string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.rounds++
	links := make(map[base.NodeID]*link, len(live))
	var broken []base.NodeID
	for _, peer := range live {
		l := m.bulkLinks[peer.ID]
		if l == nil || m.links[peer.ID].silence() >= brokenAfter { // no answer could come
			l = &link{}
		}
		if l.silence() >= bulkBrokenAfter {
			broken = append(broken, peer.ID)
		}
		l.unanswered++
		links[peer.ID] = l
		if m.rounds%bulkProbeEvery == 0 {
			p := probe{Bulk: true, Incarnation: m.cfg.Self.Incarnation, Sent: m.cfg.Host.Now(), Padding: padding}
			m.cfg.Network.Send(peer.ID, host.Bulk, host.HealthPort, codec.Append(nil, &p))
		}
	}
	m.bulkLinks = links
	if len(broken) == 0 {
		return ""
	}
	return fmt.Sprintf("nothing passes on its connections for catching up to nodes %v, so it uses others", broken)
}
