package health

import (
	"math/rand/v2"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
)

// Pings have a connection of their own, so they say nothing of the one that replication uses. Each round a node
// therefore sends each peer a probe on that connection, where it waits behind whatever appends wait behind.
const (
	// probeBytes is more than an Ethernet packet holds, so a path that loses only full packets loses the probe too.
	// The answer is as large, for a path that does so in one direction. With four peers that is 25 kB/s each way.
	probeBytes = 1536
	// brokenAfter is how long a link may go without answering a probe before it counts as broken. A probe that takes
	// longer than this counts as lost.
	brokenAfter = 2 * time.Second
	// Probes wait behind a message of at least largeMessage bytes, so it excuses a silence of timePerByte for each byte.
	// That is a link of 1 MB/s.
	largeMessage, timePerByte = 1 << 20, time.Microsecond
	// A link may break again and again, and each time be back before the leases lapse. So one that has lost
	// lossyAfter of its latest probes counts as broken. A single break that loses so many also ends the
	// peer's liveness, and the link then starts afresh.
	lossyAfter = window / 2
	// detourAfter is lower, because a needless detour costs less than a needless failover.
	detourAfter = lossyAfter - 1
	// Short breaks lose few probes, but each costs a resend. So a link that has had tooManyBreaks within its latest
	// remembered probes, which is 12 s, counts as broken too.
	tooManyBreaks, remembered = 3, 3 * window
)

// padding is random, or the transport might compress it.
var padding = func() []byte {
	bytes := make([]byte, probeBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(bytes) // it cannot fail
	return bytes
}()

// probe is a probe or its answer.
type probe struct {
	Answer      bool
	Bulk        bool          // the probe took that connection: see bulk.go
	Incarnation uint32        // of the node that sent the probe
	Sent        time.Duration // on that run's clock
	Padding     []byte
}

func (p *probe) Code(c *codec.Coder) {
	c.Bool(&p.Answer)
	c.Bool(&p.Bulk)
	codec.Uint(c, &p.Incarnation)
	codec.Uint(c, &p.Sent)
	c.Bytes(&p.Padding)
}

// link is what the probes to one peer have shown.
type link struct {
	roundTrip  time.Duration // of the last probe that was answered
	unanswered int           // probes sent since then

	latest [remembered]sentProbe // the newest first
	heard  time.Duration         // when the newest probe that has been answered was sent
	lossy  bool                  // gateways go round it: it has lost several probes, and goes on losing some

	stutters stutters

	excused   time.Duration // how long a large message may hold the probes up, or zero
	excusedAt time.Duration // when that message was sent
	breaks    uint64        // of the connection, at that time
}

// sentProbe is a probe, and whether it has come back.
type sentProbe struct {
	at       time.Duration
	answered bool
}

// lost counts the latest probes that will never be answered, since a later one has been.
func (l *link) lost() (count int) {
	for _, p := range l.latest[:window] {
		if p.at != 0 && p.at < l.heard && !p.answered {
			count++
		}
	}
	return count
}

// keepsBreaking reports whether there have been tooManyBreaks. Each shows as a lost probe whose successor was answered.
func (l *link) keepsBreaking() bool {
	count := 0
	for i, p := range l.latest[1:] {
		if p.at != 0 && !p.answered && l.latest[i].answered {
			count++
		}
	}
	return count >= tooManyBreaks
}

func (l *link) noteAnswer(sent time.Duration) {
	l.heard = max(l.heard, sent)
	for i := range l.latest {
		if l.latest[i].at == sent {
			l.latest[i].answered = true
		}
	}
}

// silence returns for how long the link has not answered, beyond what a large message excuses. It is counted in rounds
// and not by the clock, so that a pause of this node does not look like a broken link.
func (l *link) silence() time.Duration { return time.Duration(l.unanswered)*round - l.excused }

// delay returns how long traffic waits on the link, beyond its bare round trip.
func (l *link) delay(bare time.Duration) time.Duration {
	delay := max(l.roundTrip-bare, l.silence(), 0)
	if l.lost() >= lossyAfter || l.keepsBreaking() {
		return max(delay, brokenAfter+round)
	}
	return delay
}

// NoteSent takes the size of a message on the probes' connection. Without it one large entry would make its leaseholder
// sick, and then each next one that the entry is sent to. An excuse ends with the connection that carries the message.
func (m *Monitor) NoteSent(to base.NodeID, bytes int) {
	if bytes < largeMessage {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if l := m.links[to]; l != nil {
		first := l.excused == 0
		l.excused = max(l.excused, time.Duration(bytes)*timePerByte)
		l.excusedAt = m.cfg.Host.Now()
		if first {
			l.breaks = m.breaks(to)
		}
	}
}

func (m *Monitor) breaks(to base.NodeID) uint64 {
	if network, ok := m.cfg.Network.(host.Breakable); ok {
		return network.Breaks(to, host.Live)
	}
	return 0
}

// Receive takes a message for host.HealthPort.
func (m *Monitor) Receive(from base.Process, message []byte) {
	var p probe
	if codec.Decode(message, &p) != nil {
		return
	}
	if !p.Answer {
		p.Answer = true
		if p.Bulk {
			p.Padding = nil
		}
		m.cfg.Network.Send(from.Node, host.Live, host.HealthPort, codec.Append(nil, &p))
		return
	}
	took := m.cfg.Host.Now() - p.Sent
	m.mu.Lock()
	defer m.mu.Unlock()
	l := m.links[from.Node]
	if p.Bulk {
		l = m.bulkLinks[from.Node]
	}
	if l == nil || p.Incarnation != m.cfg.Self.Incarnation {
		return
	}
	l.noteAnswer(p.Sent)
	if p.Bulk || took <= brokenAfter {
		l.roundTrip = took
		l.unanswered = 0
		if p.Sent > l.excusedAt {
			l.excused = 0
		}
	}
}

// probeLinks sends a round of probes. It returns the delay that the earlier ones have shown on the median link:
// a quorum needs half of the peers, and a node is not to blame for the links to a sick minority.
func (m *Monitor) probeLinks(live []Peer) time.Duration {
	suspects := m.passiveSuspects(live)
	now := m.cfg.Host.Now()
	message := codec.Append(nil, &probe{Incarnation: m.cfg.Self.Incarnation, Sent: now, Padding: padding})
	m.mu.Lock()
	defer m.mu.Unlock()
	links := make(map[base.NodeID]*link, len(live)) // a peer that has been away starts afresh
	var delays []time.Duration
	var broken []base.NodeID
	probed := slices.Clone(live)
	for _, node := range suspects {
		probed = append(probed, Peer{ID: node})
	}
	for i, peer := range probed {
		l := m.links[peer.ID]
		if l == nil {
			l = &link{}
		}
		if l.excused > 0 && m.breaks(peer.ID) != l.breaks {
			l.excused = 0
		}
		if i < len(live) {
			delays = append(delays, max(l.delay(peer.RoundTrip), l.stutters.note(peer, m.measures.Queueing)))
		}
		l.lossy = l.lost() >= detourAfter || l.keepsBreaking() || l.lossy && l.lost() > 0
		if l.silence() >= brokenAfter || l.lossy {
			broken = append(broken, peer.ID)
		}
		l.unanswered++
		copy(l.latest[1:], l.latest[:])
		l.latest[0] = sentProbe{at: now}
		links[peer.ID] = l
		m.cfg.Network.Send(peer.ID, host.Live, host.HealthPort, message)
	}
	m.links = links
	m.broken = broken
	if len(delays) == 0 {
		return 0
	}
	slices.Sort(delays)
	return delays[(len(delays)-1)/2]
}
