package health

import "time"

// A link that stops for part of each second loses no probe under TCP, and the probes may fall in step with it. The pings
// are more frequent, and show each such break: see Peer.Breaks.

// stutterDelay stands for the delay of such a link. It is below brokenAfter, so the node must be worse than its peers
// for some seconds, and then transfers its leases instead of letting them lapse.
const stutterDelay = brokenAfter - round

// onset is the rounds in which the first breaks must come: three seconds.
const onset = 6

// stutters is the breaks of one link in each of the latest rounds.
type stutters struct {
	counted uint32 // Peer.Breaks in the last round
	began   bool
	rounds  [remembered]uint32 // the newest first
	lasting bool
}

// note takes a round, in which this node's work has waited so long for a core, and returns the delay that it stands for.
// Where either end is short of CPU, late pings say nothing of the link.
func (s *stutters) note(peer Peer, queueing time.Duration) time.Duration {
	copy(s.rounds[1:], s.rounds[:])
	s.rounds[0] = 0
	if s.began && max(queueing, peer.Report.Measures.Queueing) < 2*toleratedQueueing {
		s.rounds[0] = peer.Breaks - s.counted
	}
	s.counted, s.began = peer.Breaks, true
	// It takes breaks in quick succession to begin, as the peer's own pauses and stray losses add up over a longer time.
	s.lasting = s.breaksIn(onset) >= tooManyBreaks || s.lasting && s.breaksIn(remembered) >= tooManyBreaks
	if !s.lasting {
		return 0
	}
	return stutterDelay
}

func (s *stutters) breaksIn(rounds int) (breaks uint32) {
	for _, count := range s.rounds[:rounds] {
		breaks += count
	}
	return breaks
}
