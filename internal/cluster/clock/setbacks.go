package clock

import (
	"cmp"
	"time"

	"regionfast/internal/base"
)

// When the machines with three seats stop, the cluster's time itself falls back. In a small cluster that takes only one
// or two. A node that has not stopped must remain a true witness through that:
//
//   - Others may go by their old replies until those expire. So its Latest keeps to its former course for that long.
//   - Timestamps no longer tell the age of what came before. So it tells stale reads not to reach back there.

// setbacks is what a node knows of those.
type setbacks struct {
	epoch       clockEpoch
	course      bounds // the highest Earliest and the last Latest of that epoch; zero if it has had no time there
	suspected   bool   // a counter has just fallen back
	former      formerCourse
	steadySince base.Timestamp // above all that was committed before the last
	watchedFrom base.Timestamp // this process's first Latest; it knows of no setback before that

	firstLatest base.Timestamp // in that epoch
	lentBefore  base.Timestamp // the end of what the seats had lent to other regions when this node first heard them
}

// earlierLoansEnd returns how far a node may have come that had the epoch's time before this one.
func (s *setbacks) earlierLoansEnd() base.Timestamp {
	return min(s.lentBefore, s.firstLatest.Add(outlastExpiry))
}

// A formerCourse is where Latest would be without a setback. The zero value is below every time.
type formerCourse struct {
	bounds
	end base.Timestamp // no Earliest gets beyond this by replies from before the setback
}

func (f *formerCourse) latest(now time.Duration) base.Timestamp {
	return min(f.advance(now).high, f.end)
}

// watchForSetback compares a new reading with the earlier ones, and gives it the former course.
func (m *machine) watchForSetback(now time.Duration) {
	s := &m.setbacks
	present := m.reading.spans[0]
	if present.until == 0 || present.isTooWide() {
		return
	}
	if s.epoch != m.epoch || s.course == (bounds{}) {
		s.epoch = m.epoch
		s.course = present.bounds
		s.firstLatest = present.high
		s.watchedFrom = cmp.Or(s.watchedFrom, present.high)
	}
	expected := s.course.advance(now)
	certain := present.high < expected.low
	if certain || s.suspected {
		high := max(expected.high, s.former.latest(now))
		end := max(s.former.end, min(present.high.Add(outlastExpiry), present.ceiling))
		s.former = formerCourse{bounds{at: now, high: high}, end}
	}
	s.suspected = false
	s.course = present.bounds
	if certain {
		s.steadySince = s.former.latest(now)
	} else {
		s.course.low = max(present.low, expected.low)
	}
	m.reading.former = s.former
}
