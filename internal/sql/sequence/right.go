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

// A node that is alone in keeping a sequence busy takes the right to it, for a second or so. Any other's reservation
// commits after that, so meanwhile the node's own block serves every call, and values have no gaps. It extends the right
// and the block in the background, for as long as it draws and nobody else writes the row. Then it gives the rest back.

const (
	rightLength = 1200 * time.Millisecond // as long as a node's support
	// tendEvery leaves time for five of the longest trips before the right ends.
	tendEvery = 350 * time.Millisecond
	// leastStock is how many values a holder keeps in hand. A crash skips them, as it does 32 in PostgreSQL.
	leastStock = 32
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
}

// use returns the Behind of a value that is drawn at a time, if the right covers that.
func (r *right) use(at base.Timestamp) (behind base.Timestamp, ok bool) {
	if at >= r.until {
		return 0, false
	}
	r.behind = max(r.behind, at)
	r.used++
	return r.behind, true
}

// stock returns how many values the block should have, to last until it has next been extended.
func (r *right) stock() int64 { return min(leastStock+4*r.used, maxBlock) }

// takeRight has a reservation take the right, or keep it, if the node should. The caller holds the mutex.
func (r *reservation) takeRight(granted *grants, now base.Timestamp) bool {
	o := r.ordered
	isFree := granted.until == 0 || o.right.until == granted.until
	isAlone := o.right.until != 0 || o.waits.areAlone()
	if r.node.cfg.Processes == nil || !r.owned || !isFree || !isAlone || r.table.Sequence.Cycle {
		return false
	}
	granted.until = max(granted.until, now.Add(rightLength))
	o.right.usedAt = time.Now()
	return true
}

// holdRight follows the commit of a right. The caller holds the mutex.
func (q *Allocators) holdRight(o *ordered, table *catalog.Table, until base.Timestamp) {
	o.right.until = until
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
	isServing := func(a *allocator) bool {
		a.ordered.mu.Lock()
		defer a.ordered.mu.Unlock()
		return a.ordered.reserving
	}
	for slices.ContainsFunc(all, isServing) && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
}

func (q *Allocators) giveUpRight(o *ordered) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.right.until != 0 {
		o.right.used = 0
		o.right.usedAt = time.Time{}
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
		return Position{}, errRightLost
	}
	lacking := o.right.stock() - o.rest.count
	if o.right.used > 0 {
		o.right.used = 0
		o.right.usedAt = time.Now()
	}
	*t = tending{node: t.node, ordered: o, table: t.table, end: stored.Position}
	if time.Since(o.right.usedAt) > rightLength || o.right.until == 0 {
		o.right.until = 0
		o.rest = block{}
		if o.handed.Called { // see ordered.show
			t.end = o.handed
		}
		return t.end, nil
	}
	if lacking > 0 {
		if t.more.block, err = blockAfter(t.table, stored.Position, 1, lacking); err != nil {
			return Position{}, err
		}
		t.end = t.more.end(t.table.Sequence)
	}
	granted.until = max(granted.until, now.Add(rightLength))
	t.until = granted.until
	return t.end, nil
}
