package exec

import (
	"bytes"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
)

// A statement's writes are staged, and given to the transaction when it ends. So its own scans do not
// see them, as SQL demands, and the checks of all its rows (is this key free? does that parent exist?)
// share one trip:
//
//	row 1: stage, ask --+
//	row 2: stage, ask --+--> one Do --> first failure, in order --> Put, Put, ... --> settle foreign keys

// maxAsked is how many checks wait for one trip: about 1 MB of keys.
const maxAsked = 16384

type writeState uint8

const (
	put     writeState = iota
	changed            // already made, by a kv.Change
	vacant             // not written, but known to hold no row
)

type write struct {
	key   base.Key
	value []byte
	state writeState
	// reinserts says that the statement has deleted the key's row, and has then put another there.
	reinserts bool
}

// move is a change of a row's key, of which change feeds must be told: see catalog.MoveNote.
type move struct {
	from, to base.Key
	handed   int // writeSet.handed at the time
}

// overtaker is a kv.Change that the transaction has got before some earlier writes of the statement, which are staged.
// Change feeds must send it after them.
type overtaker struct {
	key     base.Key
	follows int // so many of writeSet.list
}

// question says what an op's answer must be, and for which row.
type question struct {
	isLoaded bool // its row has gone to a Sink
	target   *Target
	unique   *Index  // the key must be free in this index; or else
	parent   *Parent // this parent must exist; or else the op only locks
	entry    []byte  // what the unique key will hold
	rowKey   base.Key
	row      []byte
	input    int  // as in Context.InputRow
	moved    bool // as in DeferredCheck
	place    int  // among the deferredChecks, at which a missing parent is to be looked for again
}

type writeSet struct {
	list       []write
	handed     int // so many of list have been given to the transaction early: see nested.go
	moves      []move
	hasPuts    bool // so that a kv.Change may overtake one
	overtakers []overtaker
	positions  map[base.Key]int // nil while list is short enough to search

	ops       []kv.Op
	questions []question
	mostAsked int               // at once; ops and questions are not zero up to there
	parents   map[base.Key]bool // that rows for a Sink have asked for
	freed     int               // how many keys holdFreed has asked for

	entryChanges   []entryChange // that wait for their rows' old records
	deferredChecks []DeferredCheck
}

// waiting returns how many things wait for a trip.
func (w *writeSet) waiting() int { return len(w.ops) + len(w.entryChanges) }

func (w *writeSet) find(key base.Key) *write {
	if w.positions != nil {
		if i, ok := w.positions[key]; ok {
			return &w.list[i]
		}
		return nil
	}
	for i := len(w.list) - 1; i >= 0; i-- {
		if w.list[i].key == key {
			return &w.list[i]
		}
	}
	return nil
}

// pending is find for a write that the transaction does not have yet.
func (w *writeSet) pending(key base.Key) *write {
	found := w.find(key)
	if found == nil || w.handed == 0 {
		return found
	}
	if w.positions != nil && w.positions[key] < w.handed || w.positions == nil && !slices.ContainsFunc(w.list[w.handed:], func(o write) bool { return o.key == key }) {
		return nil
	}
	return found
}

// touched reports whether the statement has already written a row.
func (w *writeSet) touched(key base.Key) bool {
	earlier := w.find(key)
	return earlier != nil && earlier.state != vacant
}

func (w *write) exists() bool { return w.value != nil || w.state == changed }

// HasStaged reports whether the running statement has written a key of a span.
func (c *Context) HasStaged(span base.Span) bool {
	return slices.ContainsFunc(c.writes.list, func(w write) bool { return span.Contains(w.key) })
}

// setStaging says whether the statement counts in Env.Staging.
func (c *Context) setStaging(staging bool) {
	if staging && !c.staging {
		c.Env.Staging++
	} else if !staging && c.staging {
		c.Env.Staging--
	}
	c.staging = staging
}

func (c *Context) stage(key base.Key, value []byte, state writeState) error {
	c.Staged += len(key) + len(value)
	c.setStaging(true)
	w := &c.writes
	w.hasPuts = w.hasPuts || state == put
	if earlier := w.pending(key); earlier != nil {
		earlier.value = value
		earlier.state = state
		return c.Grow(len(value))
	}
	w.list = append(w.list, write{key: key, value: value, state: state})
	if w.positions != nil {
		w.positions[key] = len(w.list) - 1
	} else if len(w.list) > 16 {
		w.positions = map[base.Key]int{}
		for i, staged := range w.list {
			w.positions[staged.key] = i
		}
	}
	return c.Grow(len(key) + len(value) + 80)
}

// exists is the Change of a foreign key's check.
var exists = new(row.Delta)

func (c *Context) ask(op kv.Op, q question) {
	if op.Kind == kv.Lock {
		c.Session.Txn().WillLock(op.Key)
	}
	q.input = c.InputRow
	c.writes.ops = append(c.writes.ops, op)
	c.writes.questions = append(c.writes.questions, q)
	c.writes.mostAsked = max(c.writes.mostAsked, len(c.writes.ops))
}

// rowDone is called between rows.
func (c *Context) rowDone() error {
	if c.writes.waiting() < maxAsked {
		return nil
	}
	return c.answer()
}

// answer makes the trips for all that waits.
func (c *Context) answer() error {
	if err := c.answerQuestions(); err != nil || len(c.writes.entryChanges) == 0 {
		return err
	}
	if err := c.stageEntryChanges(); err != nil {
		return err
	}
	return c.answerQuestions()
}

// answerQuestions makes the trip for what has been asked.
func (c *Context) answerQuestions() error {
	w := &c.writes
	ops := w.ops
	questions := w.questions
	w.ops = ops[:0]
	w.questions = questions[:0]
	guarded := func(i int) bool {
		q := &questions[i]
		return q.unique != nil && !q.unique.Def.Building && q.target.HidesRows
	}
	if err := c.claimKeys(ops, guarded); err != nil {
		return err
	}
	var merged []DeferredCheck
	placed := 0
	for i, q := range questions {
		switch op := &ops[i]; {
		case q.parent != nil && !op.Done && q.isLoaded:
			return q.orphan(c)
		case q.parent != nil && !op.Done:
			// The statement may yet write the parent, so this is looked at again at its end.
			merged = append(merged, w.deferredChecks[placed:q.place]...)
			merged = append(merged, DeferredCheck{parent: q.parent, key: q.rowKey, moved: q.moved})
			placed = q.place
		case q.unique != nil && op.Row != nil && !(q.unique.Def.Building && bytes.Equal(op.Row, q.entry)):
			c.InputRow = q.input
			return q.target.duplicate(c, q.unique, q.rowKey, q.row)
		case op.Duplicate != nil:
			op.Duplicate.Err = q.target.futureDuplicate(c, q.unique, q.rowKey, q.row)
		}
	}
	if merged != nil {
		w.deferredChecks = append(merged, w.deferredChecks[placed:]...)
	}
	return nil
}

// ownFault reports whether an error is in the statement, and not one of the layers below.
func ownFault(err error) bool {
	_, ok := err.(*sqlerr.Error)
	return ok
}

// earliest returns the error that PostgreSQL would have met first: that of an earlier row whose
// question has not been answered yet, or else err.
func (c *Context) earliest(err error) error {
	if ownFault(err) && c.writes.waiting() > 0 {
		if earlier := c.answer(); earlier != nil {
			return earlier
		}
	}
	return err
}

func (c *Context) applyWrites() error {
	if c.writes.waiting() > 0 {
		if err := c.answer(); err != nil {
			return err
		}
	}
	if len(c.writes.list) == 0 {
		return nil
	}
	if c.writes.freed > 0 {
		c.Freer.NoteFreedKeys(c.writes.freed)
		c.writes.freed = 0
	}
	c.putStaged(c.writes.trueOrder())
	c.writes.list = emptied(c.writes.list)
	c.writes.hasPuts = false
	c.writes.overtakers = nil
	c.writes.positions = nil
	c.writes.moves = nil
	c.writes.handed = 0
	return nil
}

// putStaged gives the transaction the writes that it does not have yet, as a step of its commit: see kv.Trail.
// The order is that of trueOrder, or nil.
func (c *Context) putStaged(order []base.Key) {
	txn := c.Session.Txn()
	staged := c.writes.list[c.writes.handed:]
	if c.writes.moves != nil {
		c.putMoveNotes()
	}
	if slices.ContainsFunc(staged, func(w write) bool { return w.reinserts }) { // or a feed would send updates
		for _, w := range staged {
			if w.reinserts {
				txn.Put(w.key, nil)
			}
		}
		txn.NextStep()
	}
	for _, w := range staged {
		if w.state == put {
			txn.Put(w.key, w.value)
		}
	}
	txn.NextStep(order...)
}

// trueOrder returns the keys of the staged puts and of their overtakers, as the statement has written them. It returns
// nil if the transaction has got them in that order.
func (w *writeSet) trueOrder() (keys []base.Key) {
	if w.overtakers == nil {
		return nil
	}
	keys = make([]base.Key, 0, len(w.list)-w.handed)
	overtakers := w.overtakers
	for i := w.handed; i < len(w.list); i++ {
		if w.list[i].state == put {
			keys = append(keys, w.list[i].key)
		}
		for ; len(overtakers) > 0 && overtakers[0].follows <= i+1; overtakers = overtakers[1:] {
			if staged := w.pending(overtakers[0].key); staged != nil && staged.state == changed {
				keys = append(keys, staged.key)
			}
		}
	}
	return keys
}

func (c *Context) putMoveNotes() {
	txn := c.Session.Txn()
	for _, m := range slices.Backward(c.writes.moves) {
		if m.handed < c.writes.handed {
			break
		}
		assert.That(c.writes.find(m.to).state == put, "no row would replace the note of a move")
		txn.Put(m.to, catalog.MoveNote(m.from))
	}
	txn.NextStep()
}

// noteMove follows the staging of a row under a new key.
func (c *Context) noteMove(table *catalog.Table, from, to base.Key) error {
	if !catalog.ViewerOf(c.Env).Scope().NeedsMoveNotes(table) {
		return nil
	}
	c.writes.moves = append(c.writes.moves, move{from, to, c.writes.handed})
	return c.Grow(2 * len(from))
}

func (w *writeSet) reset() {
	asked := w.mostAsked
	*w = writeSet{list: emptied(w.list), ops: emptied(w.ops[:asked]), questions: emptied(w.questions[:asked])}
}

// emptied returns a slice for reuse, unless it has grown large.
func emptied[T any](s []T) []T {
	if cap(s) > 32 {
		return nil
	}
	clear(s)
	return s[:0]
}
