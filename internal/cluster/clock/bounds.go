package clock

import (
	"cmp"
	"slices"
	"time"

	"regionfast/internal/base"
)

// resolution allows for clocks that advance in steps.
const resolution = time.Microsecond

// bounds enclose a counter at the local time at.
type bounds struct {
	at        time.Duration
	low, high base.Timestamp
}

// boundsOf encloses a counter that was read at some moment between asked and now.
func boundsOf(counter base.Timestamp, asked, now time.Duration) bounds {
	trip := now - asked
	return bounds{now, counter.Add(-resolution), counter.Add(trip + driftOver(trip) + resolution)}
}

func driftOver(d time.Duration) time.Duration { return d / (1e6 / Drift) }

// advance returns the bounds at a later time.
func (b bounds) advance(now time.Duration) bounds {
	d := now - b.at
	return bounds{now, b.low.Add(d - driftOver(d)), b.high.Add(d + driftOver(d))}
}

// middle is the best guess at the counter.
func (b bounds) middle() base.Timestamp { return b.low + (b.high-b.low)/2 }

// isTooWide reports whether the bounds span more than slow replies can explain. Some counters have then stood still and
// others have not. Latest never falls, so a node that went by those for a moment would be ahead for as long as the stop.
func (b bounds) isTooWide() bool { return b.high.Sub(b.low) > 2*expiry }

// A view is the newest reply from a seat's holder.
type view struct {
	reply     message
	run       uint32 // the holder's
	speaking  bool
	bounds    bounds        // the tightest from all replies since the time server began to speak
	since     time.Duration // when the first of those replies arrived
	quickest  time.Duration // the shortest of their round trips
	confirmed time.Duration // when the latest of them that confirmed the upper bound was asked for
}

// heard reports whether the view still counts. The zero view does not.
func (v *view) heard(now time.Duration) bool { return v.reply.isReply && now < v.expires() }

func (v *view) speaks(now time.Duration) bool { return v.speaking && v.heard(now) }

func (v *view) expires() time.Duration { return v.reply.asked + expiry }

// tighten combines b with what the view knew. A time server is silent for longer than expiry before it
// starts another counter, so two replies that both count are of one counter, and the older one's
// bounds live on with the newer. If they contradict each other it returns b, and how far b is ahead of the older
// bounds, which is negative if it is behind them.
func (v *view) tighten(b bounds) (_ bounds, ahead time.Duration) {
	if !v.speaks(b.at) {
		return b, 0
	}
	old := v.bounds.advance(b.at)
	switch {
	case b.low > old.high:
		return b, b.low.Sub(old.high)
	case b.high < old.low:
		return b, b.high.Sub(old.low)
	}
	return bounds{b.at, max(old.low, b.low), min(old.high, b.high)}, 0
}

// views holds a view for each seat, of its present tenure and clock epoch only.
type views [Seats]view

// where returns the seats whose holder is heard and passes the test.
func (vs *views) where(now time.Duration, test func(*view) bool) (s seatSet) {
	for i := range vs {
		if vs[i].heard(now) && test(&vs[i]) {
			s.add(i)
		}
	}
	return s
}

func (vs *views) heard(now time.Duration) seatSet {
	return vs.where(now, func(*view) bool { return true })
}

func (vs *views) speaking(now time.Duration) seatSet {
	return vs.where(now, func(v *view) bool { return v.speaking })
}

// span is the time according to a set of seats, good until the first of their replies expires.
type span struct {
	bounds
	ceiling base.Timestamp
	until   time.Duration
	first   int // the seat that expires first
}

// span combines three or more speaking seats.
func (vs *views) span(now time.Duration, of seatSet) span {
	var lows, highs, ceilings [Seats]base.Timestamp
	s := span{until: now + expiry + 1}
	n := 0
	for i := range vs {
		if v := &vs[i]; of.has(i) {
			b := v.bounds.advance(now)
			lows[n] = b.low
			highs[n] = b.high
			ceilings[n] = v.reply.servers.ceiling
			n++
			if v.expires() < s.until {
				s.until = v.expires()
				s.first = i
			}
		}
	}
	slices.Sort(lows[:n])
	slices.Sort(highs[:n])
	slices.Sort(ceilings[:n])
	s.bounds = bounds{now, vs.earliestBy(now, of, lows[n-majority]), highs[majority-1]}
	s.ceiling = ceilings[n-majority]
	return s
}

// median is the best guess at the middle counter, taking each trip to be as long out as back.
func (vs *views) median(now time.Duration) (base.Timestamp, bool) {
	var middles [Seats]base.Timestamp
	n := 0
	for i := range vs {
		if vs[i].speaks(now) {
			middles[n] = vs[i].bounds.advance(now).middle()
			n++
		}
	}
	if n == 0 {
		return 0, false
	}
	slices.Sort(middles[:n])
	return middles[(n-1)/2] + (middles[n/2]-middles[(n-1)/2])/2, true
}

// firstValue is where a new counter starts. That is the median, unless the third-lowest counter is provably above it. Two
// counters may have stood still, and a third that started from them would set the cluster's time back.
func (vs *views) firstValue(now time.Duration) (base.Timestamp, bool) {
	median, ok := vs.median(now)
	all := make([]bounds, 0, Seats)
	for i := range vs {
		if vs[i].speaks(now) {
			all = append(all, vs[i].bounds.advance(now))
		}
	}
	slices.SortFunc(all, func(a, b bounds) int { return cmp.Compare(a.middle(), b.middle()) })
	if len(all) >= majority && all[majority-1].low > median {
		return all[majority-1].middle(), true
	}
	return median, ok
}

// A reading answers Now until the next reply, with no lock and no sorting: all lower bounds rise at
// one rate and all upper bounds at another, so their order changes only when a reply expires.
type reading struct {
	spans  [Seats - majority + 1]span // by five seats, four and three
	exact  bool                       // three of the counters are this node's own, and do not drift from its clock
	former formerCourse
}

func (vs *views) reading(now time.Duration, of seatSet) (r reading) {
	for i, left := 0, of; left.size() >= majority; i++ {
		r.spans[i] = vs.span(now, left)
		left &^= 1 << r.spans[i].first
	}
	return r
}

// at returns the time at now, which is not before the reading was made.
func (r *reading) at(now time.Duration) (base.Interval, bool) {
	for i := range r.spans {
		if s := &r.spans[i]; now < s.until {
			b := s.advance(now)
			if r.exact {
				b.low, b.high = s.low.Add(now-s.at), s.high.Add(now-s.at)
			}
			return base.Interval{Earliest: b.low, Latest: max(b.high, r.former.latest(now))}, b.high <= s.ceiling && !b.isTooWide()
		}
	}
	return base.Interval{}, false
}
