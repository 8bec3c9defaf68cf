package txn

import (
	"cmp"
	"context"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/txn/buffer"
)

// This file runs operations: from the buffer if it can, and otherwise by reading or locking their rows.

// Do runs operations. Nearly always that takes one trip, or none.
func (t *Txn) Do(ctx context.Context, ops []kv.Op) error {
	if len(ops) > 0 && ops[0].Choice != nil && t.locks.choice == nil {
		return t.choose(ctx, ops)
	}
	if err := t.account(); err != nil {
		return err
	}
	if t.behind() { // an earlier statement failed, and was undone, with such a row in hand
		if err := t.advance(ctx); err != nil {
			return err
		}
	}
	if t.predicted.offer != nil {
		if err := t.screen(ops); err != nil {
			return err
		}
	}
	if t.isReserved() {
		if err := t.readUnreserved(ctx, ops); err != nil {
			return err
		}
	}
	t.noteKind(ops)
	t.noteShortRows(ops)
	if err := t.avoidLongQueues(ops); err != nil {
		return err
	}
	if err := t.speculateOnCorrections(ctx, ops); err != nil {
		return err
	}
	if err := t.lockLostRows(ctx, ops); err != nil {
		return err
	}
	if err := t.lockPresumedFor(ctx, ops); err != nil {
		return err
	}
	t.noteHabits(ops)
	t.locks.refusedBy = nil
	t.locks.endedHolders = 0
	left := make([]*kv.Op, 0, 4) // on the stack
	for i := range ops {
		if !t.local(&ops[i]) {
			left = append(left, &ops[i])
		}
	}
	if len(t.locks.habits) > 0 && slices.ContainsFunc(left, t.waitsForAnotherRow) {
		if err := t.lockAheadOfDraw(ctx); err != nil {
			return err
		}
	}
	left, err := t.findLeasedParents(ctx, left)
	if err != nil {
		return err
	}
	if done, err := t.presumeFree(ctx, left); err != nil {
		return err
	} else if done {
		left = nil
	} else if err := t.lockPresumedBefore(ctx, left); err != nil {
		return err
	}
	drewEarly := t.inStatement && !t.hasPeeked && slices.ContainsFunc(left, t.drewBeforeLocking)
	for len(left) > 0 {
		answered, err := t.fetchOrPeek(ctx, left)
		if err != nil {
			return err
		}
		left = slices.DeleteFunc(left, func(op *kv.Op) bool { return answered[op] || t.local(op) })
	}
	if t.hasPeeked {
		t.forgoUselessLocks(ops)
	}
	t.noteClaims(ops)
	if drewEarly && t.locks.justWaited { // the lock's last holder may have drawn since
		return errRestart
	} else if t.locks.hasHidden && slices.ContainsFunc(ops, func(op kv.Op) bool { return op.Kind == kv.Get }) {
		return t.confirmHiddenLocks(ctx)
	}
	return nil
}

// local runs an operation if that takes no trip.
func (t *Txn) local(op *kv.Op) bool {
	e := t.buf.Entry(op.Key)
	isAnswered := t.answerFrom(e, op)
	findsParent := op.Kind == kv.Delta && op.Done && onlyExists(op.Delta) // which the commit checks, as a lock would
	if isAnswered && !findsParent {
		t.noteRowUsed(e, op.User)
	}
	return isAnswered
}

// answerFrom runs an operation if its key's entry is enough for that.
func (t *Txn) answerFrom(e *buffer.Entry, op *kv.Op) bool {
	if t.readsColumns(op, e) {
		op.Row = e.ReportedColumns(op.Columns)
		op.Done = op.Row != nil
		return op.Done
	}
	current, ok := e.Current()
	mine := e.LockedAt != 0 || e.Peeked || e.Put || t.mode.Assumes() && e.Absent
	if op.Kind == kv.Get || op.Kind == kv.Lock {
		e.NoteRead()
	}
	switch op.Kind {
	case kv.Get:
		e.Only = op.Only
		// That a change found no row says nothing of the snapshot. (Validate would notice too, but only afterwards.)
		ok = ok && (e.Put || e.Known() || t.mode.Assumes())
	case kv.Absent:
		e.Inserting = true
		if t.assumesAlone() && !ok && !e.Exists {
			e.Absent = true
			mine = true
		}
		fallthrough
	case kv.Lock:
		ok = mine || op.Kind == kv.Absent && ok && t.mode.Assumes()
	case kv.Queue:
		ok = mine
		e.LockedAt = 0
	case kv.Delta:
		return t.localDelta(op, e, mine)
	}
	op.Row = current
	op.Done = ok
	if !e.Put {
		op.Written = e.Written
	}
	return ok
}

func (t *Txn) localDelta(op *kv.Op, e *buffer.Entry, mine bool) bool {
	if current, ok := e.Current(); ok {
		fits := op.Delta.Fits(current)
		if op.Delta.Writes() && !mine && e.Known() {
			return false // it was read, so the change would not commute with others
		}
		op.Done = fits
		op.Row = current
		if fits && op.Delta.Writes() {
			t.buf.SetWrite(e, buffer.Write{Put: true, Row: op.Delta.Apply(current)})
		}
		if fits && op.After != nil {
			*op.After, _ = e.Current()
		}
		return true
	}
	if e.Exists && onlyExists(op.Delta) {
		op.Done = true
		return true
	}
	both, ok := e.Combined(op.Delta)
	if !ok || !t.assumesAlone() || e.Shared && op.Delta.Writes() {
		return false
	}
	if !t.declineByCorrection(op, e, both) {
		t.setDelta(op, e, both)
	}
	return true
}

func onlyExists(c *row.Delta) bool { return !c.Writes() && len(c.Tests) == 0 }

func (t *Txn) setDelta(op *kv.Op, e *buffer.Entry, c *row.Delta) {
	e.Exists = true
	e.Tests = c.Tests
	op.Done = true
	if op.Delta.Writes() {
		t.buf.SetWrite(e, buffer.Write{Delta: c})
	}
	if op.After != nil {
		t.predicted.deferredRows = append(t.predicted.deferredRows, deferredRow{e, c, op.After})
	}
}

// fetch makes the trips that let the operations go on, and returns those that it has answered itself.
func (t *Txn) fetch(ctx context.Context, ops []*kv.Op) (answered map[*kv.Op]bool, err error) {
	if slices.ContainsFunc(ops, func(op *kv.Op) bool { return !t.readsWholeRow(op) }) {
		partial := slices.DeleteFunc(slices.Clone(ops), t.readsWholeRow)
		return nil, t.getColumns(ctx, partial) // the others follow in the next trip
	}
	if !slices.ContainsFunc(ops, t.needsMoreThanGet) {
		return nil, t.getAll(ctx, ops)
	}
	var gets, turns []*buffer.Entry
	locks := make([]*buffer.Entry, 0, 4) // on the stack
	changes := map[*buffer.Entry]*pendingDelta{}
	policy := kv.Wait
	for _, op := range ops {
		switch e := t.buf.Entry(op.Key); {
		case op.Kind == kv.Get && e.Delta == nil:
			gets = append(gets, e)
			if t.takesTurn(op) {
				turns = append(turns, e)
			}
		case op.Kind == kv.Delta && changes[e] != nil: // in the next trip
		case op.Kind == kv.Delta && !e.Known() && !t.willReadBack(op) && !(e.Shared && op.Delta.Writes()):
			if both, ok := e.Combined(op.Delta); ok {
				changes[e] = &pendingDelta{op: op, delta: both}
			}
			locks = append(locks, e)
		default:
			locks = append(locks, e)
			policy = max(policy, op.Wait)
		}
	}
	for _, op := range ops { // an exclusive lock does for a change too
		if op.Kind == kv.Lock || op.Kind == kv.Absent {
			delete(changes, t.buf.Entry(op.Key))
		}
	}
	var vacant []vacancy
	for _, op := range ops {
		if e := t.buf.Entry(op.Key); op.OnlyVacant && e.LockedAt == 0 {
			vacant = append(vacant, vacancy{e, e.Written})
		}
	}
	lookUps := t.lookUpsAmong(ops)
	t.locks.lookUps = lookUps
	skipped, err := t.hold(ctx, locks, changes, policy)
	t.locks.lookUps = nil
	if vacant != nil {
		err = t.unlockTaken(vacant, err)
	}
	if err == errUselessWait {
		return t.readInsteadOfLocking(ctx, lookUps)
	} else if err != nil {
		return nil, err
	}
	if len(skipped)+len(changes) > 0 {
		answered = map[*kv.Op]bool{}
	}
	var toLock []*buffer.Entry
	for _, op := range ops {
		e := t.buf.Entry(op.Key)
		switch p := changes[e]; {
		case skipped[e] && op.Wait == kv.NoWait:
			if !t.holderHasEnded(ctx, e) {
				return nil, kv.ErrLocked
			}
		case skipped[e] && op.Wait == kv.SkipLocked:
			op.Row = nil
			op.Done = false
			answered[op] = true
		case p == nil || p.op != op || skipped[e]:
		case p.granted:
			t.setDelta(op, e, p.delta)
			t.noteUnshownReport(e, p.holds)
			answered[op] = true
		case p.row != nil && !p.delta.Suits(p.row), p.row == nil && op.OrLock, p.row != nil && op.LockIfDeclined:
			toLock = append(toLock, e)
		case !e.Agrees(p.row):
			return nil, t.disagreement()
		default:
			p.decline(e)
			t.noteReport(e, p.holds)
			answered[op] = true
		}
	}
	if _, err := t.lock(ctx, toLock, kv.Wait); err != nil {
		return nil, err
	}
	if err := t.readInTurn(ctx, turns); err != nil {
		return nil, err
	}
	return answered, t.get(ctx, slices.DeleteFunc(gets, (*buffer.Entry).NeedsNoGet))
}

// vacancy is a key that has been read, and has had no row since some timestamp.
type vacancy struct {
	entry *buffer.Entry
	since base.Timestamp
}

// unlockTaken gives back the locks that were asked for with kv.Op.OnlyVacant, unless they have shown that there is no
// row. It takes the error of the request for them, and returns the error to go on with.
func (t *Txn) unlockTaken(vacant []vacancy, err error) error {
	var part rpc.Footprint
	for _, v := range vacant {
		e := v.entry
		if e.LockedAt != 0 && e.Stored == nil || e.LockedAt == 0 && err == nil { // vacant, or skipped
			continue
		}
		// A request that has failed may have got some of its locks all the same.
		e.LockedAt = 0
		t.buf.SetStored(e, nil, v.since)
		part.Items = append(part.Items, rpc.Item{Key: e.Key})
	}
	if part.Items == nil {
		return err
	}
	slices.SortFunc(part.Items, func(a, b rpc.Item) int { return cmp.Compare(a.Key, b.Key) })
	part.Items = slices.CompactFunc(part.Items, func(a, b rpc.Item) bool { return a.Key == b.Key })
	t.c.cfg.Router.Post(rpc.Request{Kind: rpc.Unlock, Owner: t.owner, Footprint: part})
	return cmp.Or(err, kv.ErrConflict)
}

type pendingDelta struct {
	op      *kv.Op // nil when the lock is only being taken again
	delta   *row.Delta
	shares  bool // it changes nothing, and is for Share
	dates   bool // it takes no lock, and is to learn when the row was last written
	granted bool
	row     []byte
	holds   validity // of the leaseholder's answer
}

// decline notes why a change was not made. Only that reason has to hold at commit, and not the whole row,
// which on a hot account never would.
func (p *pendingDelta) decline(e *buffer.Entry) {
	op := p.op
	op.Done = false
	op.Row = p.row
	if p.row == nil {
		e.Absent = true
		return
	}
	op.Row = e.Pending().Apply(p.row)
	failed := p.delta.FirstFailure(p.row)
	e.Exists, e.Tests = true, append(slices.Clone(p.delta.Tests[:failed]), p.delta.Tests[failed].Negated())
}
