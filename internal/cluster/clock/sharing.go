package clock

import (
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
)

// A busy node has a round under way at all times. On the Control connection that is six packets in every round trip,
// which is more than its transfers take. So a round among neighbours goes on the Live connections, in the frames that
// requests and replies fill anyway, and so does one to a pair (pairing.go). This changes only how a message travels, and
// not which answers count.
//
// Live can be full or broken while Control works. So searches stay on Control, and a node whose shared rounds are
// slow sends all its rounds there, but for a trial now and then.

const (
	// sharedRoundGap is the least time between shared rounds that overlap. It is half the gap between two frames, so
	// most who wait have their question in the next.
	sharedRoundGap = 500 * time.Microsecond
	// frameLateness is how late a busy node's timer may write a frame.
	frameLateness = 2 * time.Millisecond
	// sharingPatience is how long shared rounds may all be slow. It outlasts a collection's or a host's usual stall.
	sharingPatience = 100 * time.Millisecond
	// sharingTrialEvery spaces the trials after that. Each may hold up those who wait for it by roundGap.
	sharingTrialEvery = 250 * time.Millisecond
)

// sharing decides which rounds go on the Live connections.
type sharing struct {
	controlTrip time.Duration // that the last round on Control took
	askedAt     time.Duration // of the last shared round
	frameDue    time.Duration // the latest for the frame with which the next round is to leave, or zero
	// unprovenSince is when the first shared round left that has had no quick one end after it, or zero.
	unprovenSince time.Duration
}

// works reports whether shared rounds have lately been quick, as far as any were tried.
func (s *sharing) works(now time.Duration) bool {
	return s.unprovenSince == 0 || now < s.unprovenSince+sharingPatience
}

// begin reports whether a round that leaves now, and can be shared, is.
func (s *sharing) begin(now time.Duration) bool {
	if !s.works(now) && now < s.askedAt+sharingTrialEvery {
		return false
	}
	s.askedAt = now
	if s.unprovenSince == 0 {
		s.unprovenSince = now
	}
	return true
}

// end notes that a round's own answers have ended it. A node that is short of CPU has slow rounds of both kinds, and
// goes on sharing.
func (s *sharing) end(ended *round, trip time.Duration) {
	if !ended.shared {
		s.controlTrip = trip
	} else if trip <= 2*s.controlTrip+ended.slack {
		s.unprovenSince = 0
	}
}

// asksWithNextFrame reports whether those who wait get their round just as the next frame leaves. One round then
// serves all who have come since the last frame, and none of them misses this one.
func (s *Service) asksWithNextFrame(now time.Duration) bool {
	r := &s.rounds
	if r.sharing.frameDue != 0 {
		return now < r.sharing.frameDue
	}
	network, isBatching := s.cfg.Network.(host.Batching)
	sharedLast := len(r.witnesses) > 0 && r.askedAt == r.sharing.askedAt && r.sharing.works(now)
	if !isBatching || !sharedLast || r.wanted < s.Moment() || !network.BeforeFrame(r.witnesses[0], s.beforeFrame) {
		return false
	}
	r.sharing.frameDue = now + s.slackOf(true)
	return true
}

func (s *Service) askBeforeFrame() {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := &s.rounds
	r.sharing.frameDue = 0
	if len(r.waiters) > 0 && r.wanted >= s.Moment() {
		s.ask(s.cfg.Monotonic())
		s.tendBy(s.nextRoundAt())
	}
}

// slackOf returns how much longer than the last a round may take. A shared one's question and answer each wait for a
// frame, and nodes that are short of CPU write those seldom.
func (s *Service) slackOf(shared bool) time.Duration {
	eachWay := roundGap
	if network, ok := s.cfg.Network.(host.Batching); ok && shared {
		for _, witness := range s.rounds.witnesses {
			eachWay = max(eachWay, network.FrameGap(witness)+frameLateness)
		}
	}
	return 2 * eachWay
}

// areNeighbours reports whether some nodes are all in this one's region. Live messages to others wait for the beat.
func (c *circle) areNeighbours(nodes []base.NodeID) bool {
	return !slices.ContainsFunc(nodes, func(node base.NodeID) bool { return !slices.Contains(c.neighbours, node) })
}

// class returns how a question and its answers travel.
func (q *timeQuestion) class() host.Class {
	if q.shared {
		return host.Live
	}
	return host.Control
}
