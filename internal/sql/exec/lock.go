package exec

import (
	"cmp"
	"slices"
	"sync/atomic"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// LockRows locks the rows that its input has read, for FOR UPDATE. If one has changed since, package
// kv has the statement run again, so the values in hand are the newest.
type LockRows struct {
	Input  Node
	Keys   []Slot
	Wait   kv.WaitPolicy
	Shares bool   // for FOR SHARE
	Carry  []Slot // includes Keys
	Wanted *Expr  // if set, no more rows than this are locked
	// Peek, for SKIP LOCKED over one table, is its scan. That reads outside the transaction, which then
	// relies only on the rows that it has locked, and skips one that has changed meanwhile as well. Otherwise
	// the workers of a queue would all conflict, over the jobs that each had passed by.
	Peek *Scan
	// MayReadAhead lets Peek read more rows than are wanted: see candidates.go.
	MayReadAhead bool

	spare   atomic.Int64              // how many more its next run is to read
	rejects atomic.Bool               // Peek's filter has turned down a row that its index has named
	head    atomic.Pointer[queueHead] // as its last run has read it, or nil
}

// Parts implements Node.
func (l *LockRows) Parts() Parts { return Parts{Inputs: []Node{l.Input}, Reads: l.Keys} }

// Run implements Node.
func (l *LockRows) Run(c *Context, emit func() error) error {
	wanted := int64(1) << 62
	if l.Wanted != nil {
		if v, err := l.Wanted.Eval(c); err == nil && !v.IsNull() {
			wanted = v.Int()
		}
	}
	r := &rowLocker{LockRows: l, c: c, emit: emit, wanted: wanted}
	if l.Peek != nil {
		txn, err := l.beginAside(c)
		if err != nil {
			return err
		}
		if txn != nil {
			r.aside = newCandidates(r, txn)
			defer r.aside.end()
		}
		defer func(outer *candidates) { c.aside = outer }(c.aside)
		c.aside = r.aside
	}
	err := c.metered(l.Input).Run(c, r.add)
	if isOfOneRow(err) { // which may be one that is not needed
		return cmp.Or(r.flushAhead(), err)
	} else if err != nil {
		return err
	}
	return r.flush()
}

// rowLocker is one run of a LockRows.
type rowLocker struct {
	*LockRows
	c      *Context
	emit   func() error
	wanted int64
	aside  *candidates // nil if the transaction reads the rows itself

	// These are the rows that have yet to be locked.
	rows buffer
	ops  []kv.Op
	ends []int // of each row's ops
}

// add takes the row that is in the slots.
func (r *rowLocker) add() error {
	for _, slot := range r.Keys {
		if key := r.c.slots[slot]; !key.IsNull() {
			r.ops = append(r.ops, kv.Op{Kind: kv.Lock, Wait: r.Wait, Key: base.Key(key.Str())})
		}
	}
	r.ends = append(r.ends, len(r.ops))
	full := int64(len(r.ends)) >= min(r.wanted+int64(r.aside.spareRows()), BatchRows)
	if err := r.rows.add(r.c, r.Carry); err != nil || !full {
		return err
	}
	return r.flush()
}

// flushAhead is flush, if the rows in hand may be enough.
func (r *rowLocker) flushAhead() error {
	if int64(len(r.ends)) < r.wanted {
		return nil
	}
	return r.flush()
}

// flush locks the rows in hand, and emits those that it gets.
func (r *rowLocker) flush() error {
	ops, ends := r.ops, r.ends
	r.ops = ops[:0]
	r.ends = ends[:0]
	defer r.rows.free(r.c)
	start, tried := 0, 0
	for i, end := range ends {
		if end > tried {
			n, err := r.lockSome(ops[tried:])
			if err != nil {
				return err
			}
			tried += n
		}
		r.rows.load(r.c, r.Carry, i)
		missed := slices.ContainsFunc(ops[start:end], r.missed)
		start = end
		if missed {
			r.aside.noteMiss()
			continue
		}
		r.wanted--
		if err := r.emit(); err != nil {
			return err
		}
	}
	return nil
}

// lockSome runs ops from the first on, and returns how many. It stops once it has the rows that are wanted.
func (r *rowLocker) lockSome(ops []kv.Op) (int, error) {
	wanted := max(r.wanted, 1)
	if r.aside.spareRows() == 0 || int64(len(ops)) <= wanted {
		return len(ops), r.lock(r.c, ops, r.aside != nil)
	}
	return lockFirstFree(r.c, ops, int(wanted), r.aside.snapshot())
}

// missed reports whether the row that is in the slots is to be skipped, for what one of its ops has found.
func (r *rowLocker) missed(op kv.Op) bool {
	if r.c.writes.touched(op.Key) { // as in PostgreSQL, a row that this statement has updated or deleted is skipped
		return true
	}
	return !op.Done || r.aside != nil && (op.Row == nil || string(op.Row) != r.c.slots[r.Peek.Stored].Str())
}

// beginAside returns the transaction for Peek, or nil. A sharer is shown the rows of its snapshot, and not the newest.
func (l *LockRows) beginAside(c *Context) (_ kv.Txn, err error) {
	var at base.Timestamp
	if l.Shares {
		if at, err = kv.ConfirmedSnapshot(c.ctx(), c.Session.Txn(), 0); err != nil {
			return nil, err
		}
	}
	return c.Session.Aside(at), nil
}

// lock runs the ops. If their rows have only been peeked at, the transaction reads those that it gets.
func (l *LockRows) lock(c *Context, ops []kv.Op, peeked bool) error {
	if !l.Shares || len(ops) == 0 {
		return c.do(ops)
	}
	keys := make([]base.Key, len(ops))
	for i := range ops {
		keys[i] = ops[i].Key
	}
	skipped, err := c.Session.Txn().Share(c.ctx(), keys, l.Wait)
	if err != nil {
		return err
	}
	var gets []kv.Op
	for i := range ops {
		ops[i].Done = !skipped[keys[i]]
		if ops[i].Done && peeked {
			gets = append(gets, kv.Op{Kind: kv.Get, Key: keys[i]})
		}
	}
	if err := c.do(gets); err != nil || !peeked {
		return err
	}
	for i := range ops {
		if ops[i].Done {
			ops[i].Row = gets[0].Row
			gets = gets[1:]
		}
	}
	return nil
}
