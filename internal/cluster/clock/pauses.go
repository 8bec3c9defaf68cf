package clock

import (
	"context"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
)

// A hypervisor can pause a machine and all its clocks. The node then wakes with a Latest that is too low, and nothing
// on the machine says so. Only another node can: by a reply that is above the bounds, or by a timestamp that it knows
// to be past. This file keeps track of which moments have been checked in that way.
//
//	local time   ---- checked ----|---- doubted ----|---- checked ----|-- not known yet -->
//	                          last good poll     noticed           last good poll
//
// A node that notices has no time until three seats have answered anew. journal/stopped-clocks.md has the argument.

const (
	// After a call of Check, the witnesses are polled ahead for checkFor. Further calls then find that their poll has
	// travelled beside their own request. That is pollsPerTrip times in the trip to a majority, and at most every
	// checkPeriod.
	checkPeriod, checkFor = 10 * time.Millisecond, time.Second
	pollsPerTrip          = 3
	// checkGapPerNode keeps those polls below 10,000 a second at each time server, even if all nodes send them.
	checkGapPerNode = 100 * time.Microsecond
	// shiftMargin keeps the jitter of a short link from looking like a pause.
	shiftMargin = 5 * time.Millisecond
	// maxDoubted bounds the stretches that are remembered. Beyond it, the oldest two are joined.
	maxDoubted = 64
)

// checks is what a node knows about pauses of its own clock. All its times are local.
type checks struct {
	checked   time.Duration // every moment before this is either good or doubted
	doubted   []stretch     // in order
	noticedAt time.Duration // replies to polls from before this give no time
	pauses    int64         // how many have been noticed
	suspect   *reading      // from before a pause that is only suspected, or nil
	polledAt  time.Duration // the latest poll of the seats

	suspectedAt time.Duration // when a reply or a ping last pointed to a pause, or zero
	leads       []lead        // rising: see witnesses.go
	unvouchedAt time.Duration // if above checked, the first poll since that enough have answered without vouching
}

// A stretch is the moments between two, both included. A pause takes no local time, so of two things that came at one
// moment, either may have come before it.
type stretch struct{ from, to time.Duration }

// noticePause is called on finding that Latest has been too low, by at least so much.
func (m *machine) noticePause(now, atLeast time.Duration) {
	m.suspectPause(now)
	m.reportPause(atLeast)
}

// suspectPause is called on a sign that Latest may have been too low.
func (m *machine) suspectPause(now time.Duration) {
	m.checks.suspectedAt = now
	m.checks.suspect = new(m.reading)
	m.askAnew(now)
}

// askAnew gives up the bounds, and doubts all that has not been checked.
func (m *machine) askAnew(now time.Duration) {
	m.checks.noticedAt = max(now, m.checks.polledAt+1) // a poll of this very moment may be from before the pause
	m.checks.doubtUpTo(now)
	m.checks.leads = nil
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

func (c *checks) doubtUpTo(now time.Duration) {
	if last := len(c.doubted) - 1; last >= 0 && c.doubted[last].to == c.checked {
		c.doubted[last].to = now
	} else {
		c.doubted = append(c.doubted, stretch{c.checked, now})
	}
	if len(c.doubted) > maxDoubted {
		c.doubted[1].from = c.doubted[0].from
		c.doubted = slices.Delete(c.doubted, 0, 1)
	}
	c.checked = now
}

func (c *checks) doubts(moment time.Duration) bool {
	return slices.ContainsFunc(c.doubted, func(s stretch) bool { return s.from <= moment && moment <= s.to })
}

// usable returns the seats whose bounds have not been overtaken by a noticed pause.
func (m *machine) usable(now time.Duration) seatSet {
	return m.views.where(now, func(v *view) bool { return v.speaking && v.reply.asked >= m.checks.noticedAt })
}

// width returns the width of the interval, or zero if there is none.
func (m *machine) width(now time.Duration) time.Duration {
	t, _ := m.reading.at(now)
	return t.Latest.Sub(t.Earliest)
}

// Moment returns the local time, for Check.
func (s *Service) Moment() time.Duration { return s.cfg.Monotonic() }

// DoubtsSince reports whether the node already doubts a moment, or any later one. It takes no lock.
func (s *Service) DoubtsSince(moment time.Duration) bool {
	return moment <= time.Duration(s.doubtedUpTo.Load())
}

// Check reports whether this node's clock was right at a moment, so that a Latest from after it was above all that
// was past. If not, the clock may have been paused. Check waits for the reply to a poll from after that moment.
func (s *Service) Check(ctx context.Context, moment, timeout time.Duration) (right bool, err error) {
	var signal host.Signal
	giveUp := s.cfg.Monotonic() + timeout
	for {
		s.mu.Lock()
		now := s.cfg.Monotonic()
		c := &s.m.checks
		exact := s.m.reading.exact
		if now-moment < checkFor && !exact {
			s.checkUntil = now + checkFor
		}
		if now < s.checkUntil || moment >= c.checked && !exact {
			s.startPolling()
		}
		if moment < c.checked || exact {
			right = !c.doubts(moment)
			s.mu.Unlock()
			return right, nil
		}
		if signal == nil {
			signal = s.cfg.Host.NewSignal()
		}
		s.checkers = append(s.checkers, signal)
		unpolled := c.polledAt <= moment
		s.mu.Unlock()

		if unpolled {
			s.checkNow.Notify()
		}
		signal.Wait(ctx, pollPeriod)
		if err := ctx.Err(); err != nil {
			return false, err
		} else if s.cfg.Monotonic() > giveUp {
			return false, ErrUnchecked
		}
	}
}

// startPolling starts the task that sends the extra polls, unless it is running. The caller holds s.mu.
func (s *Service) startPolling() {
	if !s.polling && s.life != nil {
		s.polling = true
		s.cfg.Host.Go(s.pollForChecks)
	}
}

// pollForChecks sends extra polls until no call of Check has wanted that for a while.
func (s *Service) pollForChecks() {
	for s.life.Err() == nil {
		gap := time.Duration(len(s.cfg.Members())) * checkGapPerNode
		wanted, near := false, false
		var period time.Duration
		s.step(func(now time.Duration) {
			near = s.m.pollWitnesses(now)
			period = s.m.periodAhead(now)
			gap = max(gap, min(s.m.width(now)/4, period))
			wanted = now < s.checkUntil
			s.polling = wanted
		})
		if !wanted {
			return
		}
		_ = host.Sleep(s.life, s.cfg.Host, gap) // the loop checks the context
		pause := max(period-gap, 0)
		if near && !s.hasCheckers() { // polling ahead would save a check no time
			pause = checkFor
		}
		s.checkNow.Wait(s.life, pause)
	}
}

// periodAhead returns the time between two polls ahead.
func (m *machine) periodAhead(now time.Duration) time.Duration {
	return min(max(m.width(now)/pollsPerTrip, checkPeriod), busyPeriod)
}

func (s *Service) hasCheckers() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.checkers) > 0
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
