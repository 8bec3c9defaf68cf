package sequence

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/sql/catalog"
)

// A node that finds a sequence in use takes the right to it, for a second or so. Any other's reservation commits after
// that, so meanwhile the node's own block serves every call, and values have no gaps. It extends the right and the block
// in the background, for as long as anyone draws and nobody else writes the row. Then it gives the rest back.

const (
	rightLength = 1200 * time.Millisecond // as long as a node's support
	// tendEvery leaves time for five of the longest trips before the right ends.
	tendEvery = 350 * time.Millisecond
	// leastStock is how many values a holder keeps in hand. A crash skips them, as it does 32 in PostgreSQL.
	leastStock = 32
	// A sequence is in use for inUseFor after a call. Its right then costs three commits a second.
	inUseFor = 5 * time.Second
)

// right is a node's right to a sequence. The mutex of its ordered guards it.
type right struct {
	until  base.Timestamp // zero if it has none
	behind base.Timestamp // of the latest value that was drawn under one
	table  *catalog.Table

	used   int64 // values since it was last tended
	usedAt time.Time
	timer  *time.Timer
	due    bool // it is to be tended

	isUnwanted bool // and to be given up then
	isKept     bool // even if it has lapsed, or is suspended for a reservation, the next reservation is likely to renew it
}

// use returns the Behind of so many values that are drawn at a time, if the right covers that.
func (r *right) use(at base.Timestamp, count int64) (behind base.Timestamp, ok bool) {
	if at >= r.until {
		return 0, false
	}
	r.behind = max(r.behind, at)
	r.used += count
	return r.behind, true
}

// stock returns how many values the block should have, to last until it has next been extended.
func (r *right) stock() int64 { return min(leastStock+4*r.used, maxBlock) }

// takeRight has a reservation take the right, or keep it, if the node should. The caller holds the mutex.
func (r *reservation) takeRight(stored version, granted *grants, now base.Timestamp) bool {
	o := r.ordered
	q := r.node
	if q.cfg.Processes == nil || r.table.Sequence.Cycle {
		return false
	}
	keeps := r.owned && o.right.until != 0 && o.right.until == granted.until
	isInUse := stored.Called && now.Sub(stored.written) < inUseFor || len(r.served) >= busyCalls
	// A lone node's reservations are quick, and a crash would leave a gap in every sequence that had a right.
	isWorthIt := isInUse && len(q.cfg.Processes()) > 1 || r.owned && (o.right.until != 0 || o.waits.areLong())
	if !keeps && (granted.until > now || !isWorthIt) {
		return false
	} else if !keeps {
		granted.spans = nil // which have ended
		o.callers = callers{}
		o.right.isUnwanted = false
		o.right.used = growth * int64(len(r.served)-1) // a crowd is likely to come again
	}
	granted.holder = q.self
	granted.until = max(granted.until, now.Add(rightLength))
	o.right.usedAt = time.Now()
	return true
}

// holdRight follows the commit of a right. The caller holds the mutex.
func (q *Allocators) holdRight(o *ordered, table *catalog.Table, until base.Timestamp) {
	o.right.until = until
	o.right.isKept = true
	o.right.table = table
	if o.right.timer != nil {
		o.right.timer.Stop()
	}
	o.right.timer = time.AfterFunc(tendEvery, func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.right.due = true
		q.startServing(o)
	})
}

// GiveUpRights is for a node that has no clients left, so that its stopping leaves no gaps.
func (q *Allocators) GiveUpRights(ctx context.Context) {
	q.mu.Lock()
	all := slices.Collect(maps.Values(q.blocks))
	q.mu.Unlock()
	for _, a := range all {
		q.giveUpRight(&a.ordered)
	}
	isServing := func(a *allocator) bool { return a.ordered.isServing() }
	for slices.ContainsFunc(all, isServing) && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
}

func (o *ordered) isServing() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.reserving
}

// endRight stops the use of the node's right and block, if nobody else has written the row. Others then need not wait the
// right out. It returns the position that the row may have. The caller holds the mutex and the row's lock.
func (o *ordered) endRight(stored version, granted *grants) Position {
	if !o.owns(stored) {
		return stored.Position
	}
	if o.right.until != 0 && o.right.until == granted.until { // so no reservation counts on its end
		granted.holder = base.Process{}
		granted.until = o.right.behind + 1
	}
	o.right.until = 0
	o.right.isKept = false
	o.rest = block{}
	if o.handed.Called { // see ordered.show
		return o.handed
	}
	return stored.Position
}

func (q *Allocators) giveUpRight(o *ordered) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.right.until != 0 {
		o.right.isUnwanted = true
		o.right.due = true
		q.startServing(o)
	}
}

var errRightLost = errors.New("another node has written the sequence's row")

// tendRight extends a right and its block, or gives the rest of that back. It never runs beside a reservation.
func (q *Allocators) tendRight(o *ordered) {
	o.mu.Lock()
	table, epoch, held := o.right.table, o.epoch, o.right.until != 0
	o.mu.Unlock()
	if !held {
		return
	}
	t := tending{node: q, ordered: o, table: table}
	err := q.move(q.life(), table, &t.more, t.advance)

	o.mu.Lock()
	defer o.mu.Unlock()
	if err != nil || epoch != o.epoch {
		return // what it has runs out
	}
	o.end = t.end
	o.reserved = version{t.end, t.more.committedAt}
	if t.until == 0 {
		return
	}
	if o.handed.Called { // or else GiveBack has emptied the block, and the next call makes a reservation
		o.rest.count += t.more.count
	}
	q.holdRight(o, table, t.until)
}

// tending is one move of the position for tendRight.
type tending struct {
	node    *Allocators
	ordered *ordered
	table   *catalog.Table

	more  reserved // what it adds to the block
	end   Position
	until base.Timestamp // zero if it gives the right up
}

func (t *tending) advance(stored version, granted *grants) (Position, error) {
	now, err := t.node.lease.Now(t.node.life())
	if err != nil {
		return Position{}, err
	}
	o := t.ordered
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.owns(stored) {
		o.right.isKept = false
		return Position{}, errRightLost
	}
	lacking := o.right.stock() - o.rest.count
	if o.right.used > 0 {
		o.right.used = 0
		o.right.usedAt = time.Now()
	}
	*t = tending{node: t.node, ordered: o, table: t.table, end: stored.Position}
	if time.Since(o.right.usedAt) > inUseFor || o.right.isUnwanted || o.right.until == 0 {
		t.end = o.endRight(stored, granted)
		return t.end, nil
	}
	if lacking > 0 {
		if t.more.block, err = blockAfter(t.table, stored.Position, 1, lacking); err != nil {
			return Position{}, err
		}
		t.end = t.more.end(t.table.Sequence)
	}
	granted.holder = t.node.self
	granted.until = max(granted.until, now.Add(rightLength))
	t.until = granted.until
	return t.end, nil
}
