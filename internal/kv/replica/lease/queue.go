package lease

import (
	"slices"
	"time"
)

const (
	// slowElection is how long an election may take, up to the first lease, before fewer are held at once. It is three
	// of our longest round trips twice over, and each of its steps is then far from backFor.
	slowElection = time.Second
	// longestElection is when one stops counting. A replica that is cut off from a live leader never ends its campaign.
	longestElection = 4 * time.Second
	// An election of under quickElection has mostly waited for its round trips, so the cores have room for more. One of
	// twice that length is still inside backFor, and seldom has a request sent again.
	quickElection = 750 * time.Millisecond
	// firstBound is about one round for 60,000 ranges on five nodes.
	firstBound = 512
	// narrowest is by how much the bound can shrink.
	narrowest = 16
)

// Line is a replica's part of a Queue. Lower lines go first.
type Line uint8

const (
	// wantedLine is for the ranges that requests wait for. The others have a line for each place among the successors.
	wantedLine Line = 0
	lines           = Line(lastPlace) + 2
)

// Queue bounds the elections that one shard has under way, each from its first pre-vote until its lease serves. If a
// hundred thousand began at once, every answer would come after its timeout, and they would all begin again for ever.
//
// The bound shrinks while elections are slow, so they stay within their timeouts on any machine. A Queue only delays
// campaigns, and never votes, so safety does not rest on it. R identifies a replica.
type Queue[R comparable] struct {
	most, bound int
	waiting     [lines][]R
	underWay    map[R]time.Duration // since when
	begun       []begun[R]          // in order, with some that have ended
	servedAt    time.Duration       // when the last of them gave a lease, or zero
}

type begun[R comparable] struct {
	replica R
	at      time.Duration
}

// NewQueue returns a queue that allows at most so many elections at once, and some more for waiting requests.
func NewQueue[R comparable](most int) Queue[R] {
	q := Queue[R]{most: most}
	q.bound = q.first()
	return q
}

// first returns the bound with which a failover begins.
func (q *Queue[R]) first() int { return min(q.most, firstBound) }

func (q *Queue[R]) anyWaiting() bool {
	return slices.ContainsFunc(q.waiting[:], func(line []R) bool { return len(line) > 0 })
}

// Crowded reports whether a replica must Join before it stands.
func (q *Queue[R]) Crowded() bool { return len(q.underWay) >= q.bound || q.anyWaiting() }

// Join puts a replica in a line.
func (q *Queue[R]) Join(r R, line Line) { q.waiting[line] = append(q.waiting[line], r) }

// Next returns a replica whose turn has come, if there is one. It may have found a leader meanwhile.
func (q *Queue[R]) Next(now time.Duration) (r R, found bool) {
	q.expire(now)
	for i, line := range q.waiting {
		room := q.bound
		if Line(i) == wantedLine {
			room += q.first()
		}
		if len(line) == 0 || len(q.underWay) >= room {
			continue
		}
		// All nodes have their lines in about the same order. One that helps the first successors out begins at the far
		// end, so that they seldom stand for the same range.
		if Line(i) > wantedLine+1 {
			r, line = line[len(line)-1], line[:len(line)-1]
		} else {
			r, line = line[0], line[1:]
		}
		if len(line) == 0 {
			line = nil
		}
		q.waiting[i] = line
		return r, true
	}
	return r, false
}

func (q *Queue[R]) expire(now time.Duration) {
	for ; len(q.begun) > 0 && now-q.begun[0].at >= longestElection; q.begun = q.begun[1:] {
		if first := q.begun[0]; q.underWay[first.replica] == first.at {
			q.End(first.replica)
			q.narrow()
		}
	}
	if q.underWay != nil && len(q.underWay) == 0 && !q.anyWaiting() {
		*q = Queue[R]{most: q.most, bound: q.first(), servedAt: q.servedAt}
	}
}

func (q *Queue[R]) narrow() { q.bound = max(q.bound-1, q.first()/narrowest, 1) }

// Begin counts a replica's election.
func (q *Queue[R]) Begin(r R, now time.Duration) {
	if q.underWay == nil {
		q.underWay = map[R]time.Duration{}
	}
	q.underWay[r] = now
	q.begun = append(q.begun, begun[R]{r, now})
}

// End stops counting a replica's election, if it has one.
func (q *Queue[R]) End(r R) {
	if len(q.underWay) > 0 {
		delete(q.underWay, r)
	}
}

// Serve is End for a replica whose lease has begun.
func (q *Queue[R]) Serve(r R, now time.Duration) {
	began, counted := q.underWay[r]
	if !counted {
		return
	}
	q.End(r)
	q.servedAt = now
	switch took := now - began; {
	case took > slowElection:
		q.narrow()
	case took < quickElection || q.bound < q.first():
		q.bound = min(q.bound+1, q.most)
	}
}

// Advancing reports whether an election has lately given a lease. Those that have not yet are then slow, and not stuck.
func (q *Queue[R]) Advancing(now time.Duration) bool {
	return q.servedAt != 0 && now-q.servedAt < unleasedTimeout
}
