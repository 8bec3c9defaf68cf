package memkv

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/tidwall/btree"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
)

// read is some keys that a transaction relies on.
type read struct {
	span base.Span
	only row.TableFilter
}

// errRestart unwinds a statement whose reads are out of date.
var errRestart = errors.New("the statement must run again")

type txn struct {
	db       *DB
	options  kv.Options
	snapshot base.Timestamp
	// lockedUntil is when it was last granted a lock.
	lockedUntil, committedAt base.Timestamp

	reads          []read
	statementReads int // reads from here on are the running statement's
	inStatement    bool
	fixed          bool // the snapshot must not move

	log      []write
	byKey    btree.Map[base.Key, []int] // positions in log
	absent   []base.Key                 // assumed
	barriers []base.Span
	blocks   []block

	declined []write // for each change that failed a test, that it still would

	key    base.Key // the idempotency key, if any
	keyRow []byte
	// ahead says that a change was answered from a row that is newer than the snapshot, and differently than it allows.
	ahead bool

	speculating     bool
	undidAssumption bool
	forUpdate       []base.Key // that it would have locked, had it not speculated

	held     []base.Key
	wantKey  base.Key
	wantMode lockMode
}

// write is a Put, or else a Change.
type write struct {
	key   base.Key
	value []byte
	delta *row.Delta
	after *[]byte
}

// own returns a row as the transaction's writes leave it, and whether that depends on the stored row.
// It reports a change that no longer fits.
func (t *txn) own(key base.Key, stored []byte) (value []byte, depends, fits bool) {
	value = stored
	depends = true
	fits = true
	positions, _ := t.byKey.Get(key)
	for _, i := range positions {
		switch w := t.log[i]; {
		case w.delta == nil:
			value = w.value
			depends = false
		case w.delta.Fits(value):
			value = w.delta.Apply(value)
			if w.after != nil {
				*w.after = value // the last time is at the commit
			}
		default:
			fits = false
		}
	}
	return value, depends, fits
}

func (t *txn) record(w write) {
	positions, _ := t.byKey.Get(w.key)
	t.byKey.Set(w.key, append(positions, len(t.log)))
	t.log = append(t.log, w)
}

func (t *txn) Put(key base.Key, value []byte) { t.record(write{key: key, value: value}) }
func (t *txn) ID() base.TxnID                 { return base.TxnID{} }
func (t *txn) SetBarrier(span base.Span)      { t.barriers = append(t.barriers, span) }
func (t *txn) Savepoint() kv.Savepoint        { return kv.Savepoint(len(t.log)) }

// A DB keeps no trails, so its changes show only what each commit has left.
func (t *txn) NextStep(...base.Key) kv.Step { return 0 }

func (t *txn) Holds(span base.Span) bool {
	return slices.ContainsFunc(t.held, span.Contains) || slices.ContainsFunc(t.log, func(w write) bool { return span.Contains(w.key) })
}

func (t *txn) MayLockRows(keys kv.KeySet) bool { return t.Holds(keys.Span) }

func (t *txn) RollbackTo(s kv.Savepoint) {
	for _, w := range t.log[s:] {
		t.undidAssumption = t.undidAssumption || w.delta != nil && !slices.Contains(t.forUpdate, w.key)
		if positions, _ := t.byKey.Get(w.key); len(positions) > 1 {
			t.byKey.Set(w.key, positions[:len(positions)-1])
		} else {
			t.byKey.Delete(w.key)
		}
	}
	t.log = t.log[:s]
}

func (t *txn) WrittenSince(since kv.Savepoint, key base.Key) bool {
	positions, _ := t.byKey.Get(key)
	return slices.ContainsFunc(positions, func(i int) bool {
		return i >= int(since) && (t.log[i].delta == nil || t.log[i].delta.Writes())
	})
}

func (t *txn) Writes() iter.Seq2[kv.Savepoint, base.Key] {
	return func(yield func(kv.Savepoint, base.Key) bool) {
		for i, w := range t.log {
			if (w.delta == nil || w.delta.Writes()) && !yield(kv.Savepoint(i), w.key) {
				return
			}
		}
	}
}

func (t *txn) Hide(since kv.Savepoint) (show func() error) {
	since = min(since, t.Savepoint())
	hidden := slices.Clone(t.log[since:])
	undid := t.undidAssumption
	t.RollbackTo(since)
	t.undidAssumption = undid
	return func() error {
		for _, w := range hidden {
			t.record(w)
		}
		return nil
	}
}

func (t *txn) Statement(_ context.Context, run func() error) error {
	if t.inStatement { // a routine's statement is part of the one that called it
		return run()
	}
	start := t.Savepoint()
	t.statementReads = len(t.reads)
	t.inStatement = true
	defer func() { t.inStatement = false }()
	for {
		err := run()
		if err == nil {
			return nil
		}
		t.RollbackTo(start)
		if errors.Is(err, errRestart) {
			continue
		}
		t.db.mu.Lock()
		defer t.db.mu.Unlock()
		if t.keyUsed() {
			return t.errKeyUsed()
		}
		return err
	}
}

func (t *txn) KeepReads() { t.statementReads = len(t.reads) }

func (t *txn) WillPrepare() bool { return t.Savepoint() > 0 }

func (t *txn) FixSnapshot(fixed bool) { t.fixed = fixed }

func (t *txn) Validated() bool { return !t.ahead && !t.speculating }

func (t *txn) Validate(context.Context) error {
	t.db.mu.Lock()
	defer t.db.mu.Unlock()
	return t.validate()
}

func (t *txn) validate() error {
	if t.speculating {
		t.db.stats.Trips++
		return cmp.Or(t.checkPeeks(t.db.now), t.checkAssumptions())
	}
	if !t.ahead {
		return nil
	}
	if t.keyUsed() && !t.options.Optimistic {
		return t.errKeyUsed()
	}
	if t.fixed || t.db.changedSince(t.reads, t.snapshot) {
		return kv.ErrConflict
	}
	t.snapshot = t.db.now
	t.ahead = false
	return nil
}

func (t *txn) keyUsed() bool { return t.key != "" && t.db.read(t.key, t.db.now).row != nil }

func (t *txn) errKeyUsed() error { return kv.KeyUsed(t.db.read(t.key, t.db.now).row, t.keyRow) }

// moveUp brings the snapshot to the present, if what was read allows it.
func (t *txn) moveUp() error {
	earlier := len(t.reads)
	if t.inStatement {
		earlier = t.statementReads
	}
	if t.keyUsed() && !t.options.Optimistic {
		return t.errKeyUsed()
	}
	if t.fixed || t.db.changedSince(t.reads[:earlier], t.snapshot) {
		return kv.ErrConflict
	}
	restart := t.db.changedSince(t.reads[earlier:], t.snapshot)
	t.snapshot = t.db.now
	if restart {
		t.reads = t.reads[:earlier]
		return errRestart
	}
	return nil
}

func (t *txn) Snapshot(_ context.Context, atLeast base.Timestamp) (base.Timestamp, error) {
	t.db.mu.Lock()
	defer t.db.mu.Unlock()
	t.begin()
	if atLeast > t.snapshot {
		if err := t.moveUp(); err != nil {
			return 0, err
		}
	}
	return t.snapshot, nil
}

func (t *txn) begin() {
	if t.snapshot == 0 {
		t.snapshot = t.db.now
	}
}

// checkBarriers has the catalog refreshed if the span has a later schema barrier. It may let go of db.mu.
func (t *txn) checkBarriers(ctx context.Context, span base.Span) error {
	for i := 0; t.options.Catalog != nil && i < len(t.db.barriers); i++ {
		if f := t.db.barriers[i]; f.span.Overlaps(span) && f.at > t.options.Catalog.ReadAt() {
			t.db.mu.Unlock()
			err := t.options.Catalog.Refresh(ctx, f.at)
			t.db.mu.Lock()
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *txn) Do(ctx context.Context, ops []kv.Op) error {
	if len(ops) > 1 && ops[0].Choice != nil {
		return t.choose(ctx, ops)
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	t.db.mu.Lock()
	defer t.db.mu.Unlock()
	t.begin()
	tripped := false
	for i := range ops {
		op := &ops[i]
		op.Row = nil
		op.Written = 0
		op.Done = true
		if t.answerLocally(op) {
			continue
		}
		if answered, err := t.peek(op); err != nil {
			return err
		} else if answered {
			continue
		}
		if !tripped {
			t.db.stats.Trips++
			tripped = true
		}
		if err := t.answerAtRange(ctx, op); err != nil {
			return err
		}
	}
	return nil
}

// answerLocally answers from the transaction's own writes, or by an assumption.
func (t *txn) answerLocally(op *kv.Op) bool {
	value, depends, _ := t.own(op.Key, nil)
	_, changed := t.byKey.Get(op.Key)
	switch {
	case !depends:
		t.answer(op, value)
	case t.options.Optimistic && op.Kind == kv.Delta:
		t.record(write{key: op.Key, delta: op.Delta, after: op.After})
	case t.options.Optimistic && op.Kind == kv.Absent && !changed:
		t.absent = append(t.absent, op.Key)
	default:
		return false
	}
	return true
}

func (t *txn) answer(op *kv.Op, value []byte) {
	if op.Kind == kv.Delta && op.Delta.Fits(value) {
		t.record(write{key: op.Key, delta: op.Delta, after: op.After})
		return
	}
	op.Row = value
	op.Done = op.Kind != kv.Delta
}

// decline answers a change that fails a test, if nobody holds its row. As on a cluster, only the reason has to
// hold at commit: the row is neither read nor locked.
func (t *txn) decline(op *kv.Op) bool {
	stored := t.db.read(op.Key, t.db.now).row
	if _, changed := t.byKey.Get(op.Key); op.Kind != kv.Delta || changed || len(t.db.locks[op.Key]) > 0 ||
		stored == nil || !op.Delta.Suits(stored) || op.Delta.Fits(stored) {
		return false
	}
	failed := op.Delta.FirstFailure(stored)
	reason := append(slices.Clone(op.Delta.Tests[:failed]), op.Delta.Tests[failed].Negated())
	t.declined = append(t.declined, write{key: op.Key, delta: &row.Delta{Tests: reason}})
	t.ahead = t.ahead || t.db.read(op.Key, t.db.now).at > t.snapshot
	op.Row = stored
	op.Done = false
	return true
}

func (t *txn) answerAtRange(ctx context.Context, op *kv.Op) error {
	if err := t.checkBarriers(ctx, base.Point(op.Key)); err != nil || t.decline(op) {
		return err
	}
	if op.Kind != kv.Get {
		mode := shared
		if op.Kind != kv.Delta || op.OrLock && t.db.read(op.Key, t.db.now).row == nil {
			mode = exclusive
			t.db.stats.Locks++
		}
		err := t.lock(ctx, op.Key, mode, op.Wait == kv.Wait)
		if errors.Is(err, kv.ErrLocked) && op.Wait == kv.SkipLocked {
			op.Done = false
			return nil
		} else if err != nil {
			return err
		}
		t.lockedUntil = t.db.now
		if op.OnlyVacant && t.db.read(op.Key, t.db.now).row != nil {
			t.giveBack(op.Key)
		}
	}
	if err := t.checkBarriers(ctx, base.Point(op.Key)); err != nil {
		return err
	}
	if op.Kind == kv.Queue {
		return nil
	} else if op.Kind != kv.Get {
		newest := t.db.read(op.Key, t.db.now)
		if value, _, _ := t.own(op.Key, newest.row); op.Kind == kv.Delta && op.Delta.Fits(value) {
			earlier, _, _ := t.own(op.Key, t.db.read(op.Key, t.snapshot).row)
			t.ahead = t.ahead || !op.Delta.Fits(earlier)
			t.answer(op, value)
			return nil
		}
		if newest.at > t.snapshot {
			if err := t.moveUp(); err != nil {
				return err
			}
		}
	}
	stored := t.db.read(op.Key, t.snapshot)
	value, _, fits := t.own(op.Key, stored.row)
	if !fits {
		return t.misfit()
	}
	t.reads = append(t.reads, read{span: base.Point(op.Key)})
	op.Written = stored.at
	t.answer(op, value)
	return nil
}

func (t *txn) misfit() error {
	if t.options.Optimistic {
		return kv.ErrWrongAssumption
	}
	return kv.ErrConflict
}

// pageRows is small, so that callers' paging gets tested.
const pageRows = 500

func (t *txn) Scan(ctx context.Context, span base.Span, limit int, reverse bool) ([]kv.Pair, base.Span, error) {
	return kv.ScanBy(ctx, t.Read, span, limit, reverse)
}

func (t *txn) Read(ctx context.Context, q kv.Query) (page kv.Page, err error) {
	if err := ctx.Err(); err != nil {
		return page, err
	}
	t.db.mu.Lock()
	defer t.db.mu.Unlock()
	t.begin()
	if !t.speculates() {
		t.db.stats.Trips++
	}
	if q.Limit == 0 || q.Limit > pageRows {
		q.Limit = pageRows
	}
	var groups row.Groups
	for page.Rest = slices.Clone(q.Spans); len(page.Rest) > 0 && len(page.Rows) < q.Limit; {
		i := 0
		if q.Reverse {
			i = len(page.Rest) - 1
		}
		var rows []kv.Pair
		if rows, page.Rest[i], err = t.scan(ctx, page.Rest[i], q.Only, q.Limit-len(page.Rows), q.Reverse); err != nil {
			return kv.Page{}, err
		} else if page.Rest[i].Empty() {
			page.Rest = slices.Delete(page.Rest, i, i+1)
		}
		page.Rows = append(page.Rows, slices.DeleteFunc(rows, func(p kv.Pair) bool { return !q.Pushdown.Sift(string(p.Key), p.Row, &groups) })...)
	}
	page.Groups = groups.List
	t.db.stats.Scanned += len(page.Rows)
	return page, nil
}

func (t *txn) scan(
	ctx context.Context, span base.Span, only row.TableFilter, limit int, reverse bool,
) ([]kv.Pair, base.Span, error) {
	if err := t.checkBarriers(ctx, span); err != nil {
		return nil, span, err
	}
	keys := append(firstKeys(&t.db.rows, span, limit, reverse), firstKeys(&t.byKey, span, limit, reverse)...)
	slices.Sort(keys)
	keys = slices.Compact(keys)
	if reverse {
		slices.Reverse(keys)
	}
	var rest base.Span
	if len(keys) >= limit {
		keys = keys[:limit]
		if last := keys[limit-1]; reverse {
			rest = base.Span{Start: span.Start, End: last}
			span.Start = last
		} else {
			rest = base.Span{Start: last.Next(), End: span.End}
			span.End = last.Next()
		}
	}
	t.reads = append(t.reads, read{span, only})
	var pairs []kv.Pair
	for _, key := range keys {
		if !only.Holds(key) {
			continue
		}
		stored := t.shown(key)
		value, depends, fits := t.own(key, stored.row)
		if !fits {
			return nil, span, t.misfit()
		}
		if !depends {
			stored.at = 0
		}
		if value != nil {
			pairs = append(pairs, kv.Pair{Key: key, Row: value, Written: stored.at})
		}
	}
	return pairs, rest, nil
}

func firstKeys[V any](m *btree.Map[base.Key, V], span base.Span, limit int, reverse bool) (keys []base.Key) {
	visit := func(key base.Key, _ V) bool {
		if span.Contains(key) {
			keys = append(keys, key)
		}
		return len(keys) < limit && (span.Contains(key) || reverse && key == span.End)
	}
	if reverse {
		m.Descend(span.End, visit)
	} else {
		m.Ascend(span.Start, visit)
	}
	return keys
}

func (t *txn) UseKey(_ context.Context, key base.Key, value []byte) error {
	t.db.mu.Lock()
	defer t.db.mu.Unlock()
	t.key = key
	t.keyRow = value
	if !t.options.Optimistic {
		if err := t.forgoSpeculation(); err != nil {
			return err
		}
		t.db.stats.Trips++
		if t.keyUsed() {
			return t.errKeyUsed()
		}
	}
	t.Put(key, value) // and so undone with other writes
	return nil
}

// Drew does nothing: only tests of the real transactions put a row back as it was.
func (t *txn) Drew(base.Key, base.Timestamp) {}

func (t *txn) DrewInTick(base.Key, kv.Tick) {}

func (t *txn) ExactFrom(context.Context) (base.Timestamp, error) { return 0, nil }

func (t *txn) HoldRows(context.Context) error { return nil }

func (t *txn) ReadClock(context.Context) error { return nil }

func (t *txn) WillLock(base.Key) {}

func (t *txn) NoteLock() {}

func (t *txn) DefersSnapshot(base.Timestamp) bool { return false }

// Share takes no lock: only tests of the real transactions have sharers meet others.
func (t *txn) Share(context.Context, []base.Key, kv.WaitPolicy, kv.RowUser) (map[base.Key]bool, error) {
	return nil, nil
}

func (t *txn) Foresee(context.Context, kv.IndexedRows) error { return nil }

func (t *txn) Retain(base.Key) {}

func (t *txn) Unshare(base.Key) {}

func (t *txn) LeavePlaces(context.Context, []base.Key, bool) error { return nil }

func (t *txn) SetCourtesy(kv.Courtesy) {}

func (t *txn) Newest(context.Context) (base.Timestamp, error) {
	return max(t.snapshot, t.lockedUntil), nil
}

func (t *txn) Observed() (snapshot, latest base.Timestamp) {
	return t.snapshot, max(t.snapshot, t.lockedUntil)
}

// choose tries the candidates of a kv.Choice one by one.
func (t *txn) choose(ctx context.Context, ops []kv.Op) error {
	for i, wanted := 0, ops[0].Choice.Rows; i < len(ops) && wanted > 0; i++ {
		t.db.mu.Lock()
		written := t.db.read(ops[i].Key, t.db.now).at
		t.db.mu.Unlock()
		if written > ops[i].Choice.ReadAt {
			ops[i].Written = written
			continue
		}
		if ops[i].Choice.Shares {
			ops[i].Done = true
		} else if err := t.Do(ctx, ops[i:i+1]); err != nil {
			return err
		}
		if ops[i].Done {
			wanted--
		}
	}
	return nil
}

// Recycle implements kv.Recyclable. It spoils the transaction, so that a test fails if it is called again.
func (t *txn) Recycle() {
	t.db.mu.Lock()
	defer t.db.mu.Unlock()
	t.db = nil
}
