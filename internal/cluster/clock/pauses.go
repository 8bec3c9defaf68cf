package clock

import (
	"time"

	"regionfast/internal/base"
)

// A hypervisor can pause a machine and all its clocks. The node then wakes with a Latest that is too low. No answer
// depends on its finding that out (witnesses.go). But until it has, it is one of the two machines that may be wrong.
//
// It finds out by a reply that is above the bounds, or by a timestamp that another node knows to be past. It then has
// no time until three seats have answered anew.

const (
	// shiftMargin keeps the jitter of a short link from looking like a pause.
	shiftMargin = 5 * time.Millisecond
	// confirmWithin is how long an upper bound lasts that no reply confirms. A node cannot tell a pause from polls that
	// have all become slower. With two trips, this is still less than expiry.
	confirmWithin = 1500 * time.Millisecond
	// maxWayOut bounds what is taken off a counter for the poll's way, in case no trip has been quick yet. It is half
	// of the longest round trip between two regions.
	maxWayOut = 75 * time.Millisecond
)

// checks is what a node knows about pauses of its own clock. All its times are local.
type checks struct {
	noticedAt   time.Duration // replies to polls from before this give no time
	pauses      int64         // how many have been noticed
	suspect     *reading      // from before a pause that is only suspected, or nil
	polledAt    time.Duration // the latest poll of the seats
	suspectedAt time.Duration // when a reply or a ping last pointed to a pause, or zero
}

// noticePause is called on finding that Latest has been too low, by at least so much.
func (m *machine) noticePause(now, atLeast time.Duration) {
	m.suspectPause(now)
	m.reportPause(atLeast)
}

// suspectPause is called on a sign that Latest may have been too low.
func (m *machine) suspectPause(now time.Duration) {
	m.checks.suspectedAt = now
	m.checks.suspect = new(m.reading)
	m.checks.noticedAt = max(now, m.checks.polledAt+1) // a poll of this very moment may be from before the pause
	m.out.pollNow = true
}

func (m *machine) reportPause(atLeast time.Duration) {
	m.checks.pauses++
	m.checks.suspect = nil
	m.out.lostTime = atLeast
}

// settleSuspicion reports a suspected pause if the time that the node has got anew is wholly above the old.
func (m *machine) settleSuspicion(now time.Duration) {
	if m.checks.suspect == nil {
		return
	}
	old, counts := m.checks.suspect.at(now)
	if !counts {
		m.checks.suspect = nil
	} else if anew, ok := m.reading.at(now); ok && anew.Earliest > old.Latest {
		m.reportPause(anew.Earliest.Sub(old.Latest))
	}
}

// hasShifted reports whether a reply puts the counter above the view's upper bound, if its way back took half of the
// quickest round trip. A pause that is shorter than the round trip contradicts nothing, but does that. So, rarely, does
// a link that is slow first one way and then the other.
func (v *view) hasShifted(b bounds) bool {
	quickest := v.quickestWith(b)
	wayBack := quickest/2 + quickest/8 // polls that spanned the pause have lowered the quickest trip
	return b.low.Add(wayBack) > v.bounds.advance(b.at).high.Add(shiftMargin)
}

// hasFallenBack reports whether a reply puts the counter below the view's lower bound, if its way out took half of the
// quickest round trip. The time server has then been paused, for less than the round trip. A false alarm only widens
// the interval.
func (v *view) hasFallenBack(b bounds) bool {
	return b.high.Add(-v.quickestWith(b)/2) < v.bounds.advance(b.at).low
}

// quickestWith returns the quickest round trip, given one more. A trip that spans a pause seems too short, so once a
// few have been seen, it falls by at most a sixteenth in each period.
func (v *view) quickestWith(b bounds) time.Duration {
	quickest := min(v.quickest, b.high.Sub(b.low))
	if b.at-v.since < 2*pollPeriod {
		return quickest
	}
	sinceLast := min(b.at-v.bounds.at, pollPeriod)
	return max(quickest, v.quickest-v.quickest/16*sinceLast/pollPeriod)
}

// pausedLately reports whether a pause has been noticed so recently that it may explain a counter which is behind.
func (c *checks) pausedLately(now time.Duration) bool {
	return c.suspectedAt != 0 && now < c.suspectedAt+expiry
}

// confirms reports whether a reply shows that the view's upper bound was not behind the counter when the poll left. A
// reply that merely contradicts nothing proves nothing, since a slow way back hides a pause of the same length.
func (v *view) confirms(b bounds, quickestTrip time.Duration) bool {
	wayOut := min(quickestTrip/2, maxWayOut)
	return b.high.Add(-wayOut) <= v.bounds.advance(b.at).high.Add(shiftMargin)
}

// usable returns the seats whose bounds have not been overtaken by a noticed pause, and which know of their loan.
func (m *machine) usable(now time.Duration) seatSet {
	since := max(m.checks.noticedAt, m.borrowsFrom)
	return m.views.where(now, func(v *view) bool { return v.speaking && v.reply.asked >= since })
}

// NotePast implements base.SharedClock.
func (s *Service) NotePast(past base.Timestamp) {
	if past <= s.Past() {
		return
	}
	raise(&s.earliest, past)
	if t, ok := s.reading.Load().at(s.cfg.Monotonic()); !ok || t.Latest >= past {
		return
	}
	s.step(func(now time.Duration) {
		// Another task may have noticed meanwhile. An exact reading has no other clock to be put right by.
		if t, ok := s.m.reading.at(now); ok && t.Latest < past && !s.m.reading.exact {
			s.m.noticePause(now, past.Sub(t.Latest))
			s.m.advance(now)
		}
	})
}

// Pauses returns how often this node has found that its clock had lost time.
func (s *Service) Pauses() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.m.checks.pauses
}
