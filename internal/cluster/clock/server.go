package clock

import (
	"time"

	"regionfast/internal/base"
)

// slewPeriod is how long a time server takes over one correction. It then runs free, so that a paused
// time server does not steer on and on.
const slewPeriod = 500 * time.Millisecond

// A counter runs off the monotonic clock and never steps. A node has one for all its seats.
type counter struct {
	since      time.Duration
	value      base.Timestamp // at since; zero while the counter is stopped
	correction time.Duration  // spread over the slewPeriod after since
}

func (c *counter) running() bool { return c.value != 0 }

func (c *counter) at(now time.Duration) base.Timestamp {
	d := now - c.since
	return c.value.Add(d + c.correction*min(d, slewPeriod)/slewPeriod)
}

// steer begins to make up as much of the gap as the slewing rate allows.
func (c *counter) steer(now, gap time.Duration) {
	const limit = slewPeriod * maxSlew / 1e6
	*c = counter{now, c.at(now), max(-limit, min(gap, limit))}
}

// A seat is this process's progress towards speaking for a seat that its node holds. The steps are
// the same after a move and after a restart, whatever the state of the disk:
//
//  1. See three other seats speak with this tenure stored.
//  2. Wait out the expiry. No node can now count a reply of an earlier time server of the seat.
//  3. Ask three seats anew. Their Latest is above all that those time servers helped to make past, and
//     their server tables hold all that those time servers helped to store.
//  4. Store that server table, and speak once the counter has passed that Latest.
//
// Starting the counter at Latest would be as safe, but would leave it half a round trip ahead.
type seat struct {
	quietUntil time.Duration  // from step 1
	lowerBound base.Timestamp // from step 3
	legacy     serverTable    // from step 3
	boots      *bootTable     // from step 3
	speaking   bool
}

func (m *machine) speaking() (s seatSet) {
	for i := range m.seats {
		if m.seats[i].speaking {
			s.add(i)
		}
	}
	return s
}

// takeSeat makes what progress it can with seat i, which this node holds.
func (m *machine) takeSeat(now time.Duration, i int) {
	s := &m.seats[i]
	switch {
	case s.speaking:
	case s.quietUntil == 0:
		told := m.views.where(now, func(v *view) bool { return v.speaking && v.reply.servers.holders[i] == m.holders[i] })
		if told.size() >= majority {
			s.quietUntil = now + outlastExpiry
		}
	case s.lowerBound == 0:
		if latest, ok := m.latestAskedSince(now, s.quietUntil); ok {
			m.inherit(i, now, latest)
		}
	case now >= s.quietUntil && m.stored.covers(&s.legacy) && m.stored.boots.covers(s.boots) && m.stored.intact(m.self.Node, i):
		// The first three to answer may have included a counter that ran on while most stood still. Any three will do.
		if latest, ok := m.latestAskedSince(now, s.quietUntil); ok && s.lowerBound.Sub(latest) > uselessLimit {
			s.lowerBound = latest
		}
		if start, ok := m.views.firstValue(now); ok && !m.counter.running() && start >= s.lowerBound {
			m.counter = counter{since: now, value: start}
		}
		s.speaking = m.counter.running() && m.counter.at(now) >= s.lowerBound
	}
}

// latestAskedSince returns the Latest of the seats that have been asked since some moment, if those are three or more.
func (m *machine) latestAskedSince(now, since time.Duration) (base.Timestamp, bool) {
	anew := m.views.where(now, func(v *view) bool { return v.speaking && v.reply.asked >= since })
	anew &= m.usable(now)
	if anew.size() < majority {
		return 0, false
	}
	return m.views.span(now, anew).high, true
}

// inherit brings seat i to step 4. The server table in memory must hold all that the seat ever stored.
func (m *machine) inherit(i int, quietUntil time.Duration, floor base.Timestamp) {
	m.seats[i] = seat{quietUntil: quietUntil, lowerBound: floor, legacy: m.serverTable, boots: m.boots}
	m.confirmed = true
	m.inherited[i] = m.holders[i].generation
	m.seatedIn = m.epoch
}

// leaveSeat silences seat i. If the node still holds it, it starts again from step 1.
func (m *machine) leaveSeat(i int) {
	m.seats[i] = seat{}
	m.views[i] = view{}
	for j := range m.seats {
		if m.seats[j].lowerBound != 0 {
			return
		}
	}
	m.counter = counter{}
}

// keep does a speaking time server's regular work.
func (m *machine) keep(now time.Duration) {
	own := m.counter.at(now)
	speaking := m.views.speaking(now)
	top, foremost := own, own
	for i := range m.views {
		if speaking.has(i) {
			b := m.views[i].bounds.advance(now)
			top = max(top, b.high)
			foremost = max(foremost, b.low)
		}
	}
	m.ceiling = max(m.ceiling, ceilingFor(top))

	// Whoever hears both counters has an interval that spans them, and commits wait that out. So after a long pause this
	// one starts again even if time ends without it. A cold start then takes seconds, and goes on from the higher.
	const farBehind = 500 * time.Millisecond
	// If it woke cut off, it may have noticed nothing, and knows only that no time can be had with its counter.
	if own < foremost.Add(-farBehind) && (m.checks.pausedLately(now) || m.reading.spans[0].isTooWide()) {
		m.startAgain(own.Sub(foremost))
		return
	}
	if speaking.size() < majority || now < m.steadyUntil {
		return
	}
	median, _ := m.views.median(now)
	m.counter.steer(now, median.Sub(own))

	// After a long partition slewing could take hours. Starting again takes seconds.
	const astray = 5 * time.Millisecond
	s := m.views.span(now, speaking)
	strayed := speaking.size() == Seats && (own < s.low.Add(-astray) || own > s.high.Add(astray))
	// A counter that a pause has set back must not stay so, or the next pause elsewhere could set back a majority.
	behind := own < max(median.Add(-astray), s.low)
	setBack := m.checks.pausedLately(now) && behind && (speaking&^m.speaking()).size() >= majority
	if strayed || setBack {
		m.startAgain(own.Sub(median))
	}
}

// startAgain silences this node's time servers, whose counter is so far from the others.
func (m *machine) startAgain(by time.Duration) {
	m.note("this node's time keeper is %v from the others, and starts again", by)
	for i := range m.seats {
		if m.holders[i].node == m.self.Node {
			m.leaveSeat(i)
		}
	}
}
