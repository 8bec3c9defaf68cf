package txn

import (
	"cmp"
	"context"
	"crypto/sha256"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/txn/buffer"
)

// In PostgreSQL, the values that transactions draw under one row's lock commit in order. Here a speculative run takes
// no lock, additions share theirs, and a real one can be lost. Nor does a row that is only locked get a version to rely
// on.
//
// So each row has a place key, which never has a row itself. A transaction that has claimed the row
// and then drawn from a sequence deletes that key, on condition that nobody has done so since its value was reserved:
//
//	T  locks the row, draws 5 ......................................... is refused, and runs again
//	U                            locks the row, draws 6, deletes the key
//
// Of two such transactions, the second to commit has therefore drawn after the first committed. Within a group, and
// from one group to the next, the executor keeps the order of a place key's writers as it does for a row: see drew.go.
//
// The wall clock counts as one more sequence: see ReadClock.
//
// Place keys lie in ranges of their own, which may be far away. So a transaction needs none for a row that it writes, and
// whose real lock it has had from before its draw until its prepare. Whoever drew later could not commit first, as the
// lock refuses writers, and one that only locks the row commits only if it has kept its own lock. Whoever drew earlier
// is refused by the row's new version. If the lock turns out to be lost, the next attempt has the place key after all.
//
// That is all that the order rests on. HoldRows and the rest only spare refusals: whoever is refused for a place key
// contends for its row, so that nobody queues for the key itself.

const (
	// Up to fewClaims, a transaction makes trips so as not to be refused. A loop over many rows would take too long.
	fewClaims = 16
	// Above manyClaims, a row that is written under its real lock gets no place key, or a migration would double in
	// size. The lock keeps others from committing before it, and the row's new version refuses them afterwards.
	manyClaims = 4096
)

// claims is the rows that PostgreSQL would have locked for a transaction, and what it has drawn under them.
type claims struct {
	rows  []*buffer.Entry  // in the order of their claims; nil for one that has been unlocked
	room  [4]*buffer.Entry // for rows, to spare allocations
	held  int              // how many of them HoldRows has seen
	above base.Timestamp   // the next value must be reserved after this

	behind    base.Timestamp // the highest of its draws'; it commits above this
	needLocks bool           // it has drawn a value that no exact commit could have

	reliesOnLocks  bool // some of its rows have buffer.Entry.LockOrders
	distrustsLocks bool // an attempt that did so has failed

	// See exact.go.
	exact       base.Timestamp // at which it must commit, or zero
	lead        time.Duration
	sawLater    bool // it was shown a row from after that, and then drew
	wasReady    bool // it came to its commit before that timestamp
	unwitnessed bool // it chose that timestamp before its witnesses had answered
	queued      bool // for the shared locks of its rows

	// A statement that reads the clock for each row that it locks has as many draws as rows, so none is searched for.
	draws  []draw           // in the order of their first values
	latest map[base.Key]int // for each sequence, the position of its latest in draws
}

// draw is a value that was drawn under the first so many claims.
type draw struct {
	sequence base.Key
	behind   base.Timestamp
	claims   int
}

// WillLock is as in kv.DrawOrder.
func (t *Txn) WillLock(key base.Key) { t.claims.add(t.buf.Entry(key)) }

func (c *claims) add(e *buffer.Entry) {
	if c.rows == nil {
		c.rows = c.room[:0]
	}
	if e.Claim == 0 {
		c.rows = append(c.rows, e)
		e.Claim = len(c.rows)
	}
}

func (c *claims) remove(e *buffer.Entry) {
	if e != nil && e.Claim != 0 {
		c.rows[e.Claim-1] = nil
		e.Claim = 0
	}
}

// keepFirst forgets the claims of a statement that has been undone. Some of those may never have been locked.
func (c *claims) keepFirst(count int) {
	for _, e := range c.rows[count:] {
		c.remove(e)
	}
	c.rows = c.rows[:count]
	c.held = min(c.held, count)
	if c.drawnUnder() <= count {
		return
	}
	for i := range c.draws {
		c.draws[i].claims = min(c.draws[i].claims, count)
	}
}

// keepMarked is keepFirst for a statement that has failed. Its error may have shown a mark, so the locks
// that it has drawn under still count.
func (c *claims) keepMarked(count int) {
	c.keepFirst(max(count, c.drawnUnder()))
	for _, e := range c.rows[count:] {
		if e != nil && !e.ClaimsWrite() {
			c.remove(e)
		}
	}
}

// drewBeforeLocking reports whether the transaction has drawn under a row whose lock it has yet to take.
func (t *Txn) drewBeforeLocking(op *kv.Op) bool {
	if op.Kind != kv.Lock || len(t.claims.draws) == 0 {
		return false
	}
	e := t.buf.Entry(op.Key)
	return e.Claim != 0 && e.LockedAt == 0 && e.Claim <= t.claims.drawnUnder()
}

// drawnUnder returns how many of the claims have been followed by a draw.
func (c *claims) drawnUnder() (count int) {
	for _, i := range c.latest {
		count = max(count, c.draws[i].claims)
	}
	return count
}

// noteClaims follows operations that have been run. They count in order of key, as that is how they would lock.
func (t *Txn) noteClaims(ops []kv.Op) {
	before := len(t.claims.rows)
	for i := range ops {
		if op := &ops[i]; op.Done && (op.Kind == kv.Lock || op.Kind == kv.Delta && op.Delta.Writes()) {
			e := t.buf.Entry(op.Key)
			op.First = op.Wait != kv.Wait && e.Claim == 0 && !e.Shared
			t.claims.add(e)
		}
	}
	added := t.claims.rows[before:]
	slices.SortFunc(added, func(a, b *buffer.Entry) int { return cmp.Compare(a.Key, b.Key) })
	for i, e := range added {
		e.Claim = before + i + 1
	}
}

// HoldRows is as in kv.DrawOrder.
func (t *Txn) HoldRows(ctx context.Context) error { return t.holdRows(ctx, true) }

// holdRows comes before a draw, or before a reading of the clock, which has no need of witnesses.
func (t *Txn) holdRows(ctx context.Context, willBeWitnessed bool) error {
	if t.claims.exact != 0 {
		return kv.ErrInexact
	} else if err := t.holdShares(ctx); err != nil {
		return err
	}
	c := &t.claims
	fresh := c.rows[c.held:]
	few := len(c.rows) <= fewClaims
	if few || !t.mode.Assumes() || t.hasPeeked {
		if err := t.lockAdditions(ctx); err != nil {
			return err
		}
	}
	isLocked := func(e *buffer.Entry) bool { return e != nil && e.LockedAt != 0 }
	// The lock's last holder may have drawn since the node's latest block was reserved, and left no version of the row.
	if (few || t.locks.justWaited) && slices.ContainsFunc(fresh, isLocked) {
		if !t.buf.HasWrites() { // a writer's place keys refuse a value that is too old
			if err := t.witnessLocks(ctx); err != nil {
				return err
			}
		} else if willBeWitnessed && t.view.lockedAt <= t.lastAsked() { // the draw would make this trip
			if err := kv.Witness(ctx, t.c.cfg.Clock, t.lastAsked()); err != nil {
				return err
			}
		}
		isWitnessed := t.c.cfg.Clock.Witnessed(t.view.lockedAt)
		now, err := t.c.now(ctx)
		if err != nil {
			return err
		}
		c.above = now.Latest
		for _, e := range fresh {
			if isWitnessed && isLocked(e) {
				e.HeldSince = now.Latest
			}
		}
	}
	c.held = len(c.rows)
	return nil
}

// lockAdditions takes the exclusive locks of the rows that the transaction has only added to since it last drew. It
// keeps the order of its statements, by which the application may avoid deadlocks, and one request locks in order of
// key.
func (t *Txn) lockAdditions(ctx context.Context) error {
	var ops []kv.Op
	for _, e := range t.claims.rows[t.claims.held:] {
		if e.OnlyAdded() {
			ops = append(ops, kv.Op{Kind: kv.Lock, Key: e.Key})
		}
	}
	anyOrder := len(ops) > fewClaims || t.mode.Assumes()
	for len(ops) > 0 {
		count := 1
		for count < len(ops) && (anyOrder || ops[count-1].Key < ops[count].Key) {
			count++
		}
		if err := t.Do(ctx, ops[:count]); err != nil {
			return err
		}
		ops = ops[count:]
	}
	return nil
}

func (c *claims) noteDraw(sequence base.Key, behind base.Timestamp) {
	var last draw
	i, hasDrawn := c.latest[sequence]
	if hasDrawn {
		last = c.draws[i]
	}
	switch {
	case last.claims == len(c.rows):
	case hasDrawn && last.behind == behind:
		c.draws[i].claims = len(c.rows)
	default:
		if c.latest == nil {
			c.latest = map[base.Key]int{}
		}
		c.latest[sequence] = len(c.draws)
		c.draws = append(c.draws, draw{sequence, behind, len(c.rows)})
	}
}

// takePlaces comes before the commit, and deletes the place keys. For one that needs no prepare, see marks.go.
func (t *Txn) takePlaces() error {
	if len(t.claims.draws) == 0 || t.buf.NeedsNoPrepare(t.mode.Assumes()) {
		return nil
	}
	t.claims.needLocks = t.claims.needLocks || t.hasPeeked && !t.isLikeExact()
	placed := map[base.Key]int{} // for each sequence, how many of the claims an earlier value was drawn under
	for _, d := range t.claims.draws {
		for ; placed[d.sequence] < d.claims; placed[d.sequence]++ {
			if row := t.claims.rows[placed[d.sequence]]; row != nil {
				t.takePlace(row, d)
			}
		}
		if t.buf.Bytes > t.c.cfg.Sizes.Transaction() {
			return kv.ErrTooLarge
		} else if err := t.account(); err != nil {
			return err
		}
	}
	return nil
}

func (t *Txn) takePlace(row *buffer.Entry, d draw) {
	if row.Delta == nil && !row.ClaimsWrite() {
		return
	}
	isLocked := row.LockedAt != 0
	if row.Key >= kv.FirstTableKey { // a rival that writes it may leave only its version, and look only at its lock
		row.DrewBehind = buffer.Earliest(row.DrewBehind, d.behind)
		row.MustRetain = row.MustRetain || isLocked && !row.Put
	}
	if row.Put && isLocked && len(t.claims.rows) > manyClaims {
		return
	} else if row.Put && isLocked && t.lockKeepsOrder(row, d) {
		row.LockOrders = true
		t.claims.reliesOnLocks = true
		return
	}
	e := t.buf.Entry(placeKey(row.Key))
	e.PlaceOf = row
	e.Viewed = t.claims.needLocks
	if !t.hasPeeked {
		e.LockedAt = buffer.Earliest(e.LockedAt, d.behind) // as if a lock had shown then that it has no row
	} else {
		e.Peeked = true
		e.DrewBehind = buffer.Earliest(e.DrewBehind, d.behind)
		e.Joins = row.Joins
	}
	if !e.Put {
		t.Put(e.Key, nil)
	}
}

// lockKeepsOrder reports whether a value was drawn after all earlier holders of a row's lock had ended.
func (t *Txn) lockKeepsOrder(row *buffer.Entry, d draw) bool {
	isAfterLock := row.HeldSince != 0 && d.behind >= row.HeldSince
	return isAfterLock && row.Key >= kv.FirstTableKey && !t.claims.distrustsLocks && t.job == nil
}

// takeSparedPlaces follows an attempt that has failed. It reports whether that may have been only for a lost lock,
// which the transaction can do without once it has the place keys.
func (t *Txn) takeSparedPlaces() (mayHelp bool, _ error) {
	c := &t.claims
	if !c.reliesOnLocks {
		return false, nil
	}
	c.reliesOnLocks = false
	c.distrustsLocks = true
	for _, row := range c.rows {
		if row != nil && row.LockOrders {
			row.LockOrders = false
			mayHelp = mayHelp || !row.KeepsLock()
		}
	}
	return mayHelp, t.takePlaces()
}

// placeKey is short whatever the row's key. If two rows have the same one, a transaction may be refused for nothing.
func placeKey(row base.Key) base.Key {
	sum := sha256.Sum256([]byte(row))
	return kv.PlacePrefix + base.Key(sum[:10])
}
