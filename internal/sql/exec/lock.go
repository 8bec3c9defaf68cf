package exec

import (
	"cmp"
	"sync/atomic"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

// LockRows locks the rows that its input has read, for FOR UPDATE. If one has changed since, package
// kv has the statement run again, so the values in hand are the newest.
type LockRows struct {
	Input  Node
	Keys   []Slot
	Wait   kv.WaitPolicy
	Shares bool // for FOR SHARE
	// OfKeys makes that FOR KEY SHARE, and tells FOR UPDATE from FOR NO KEY UPDATE.
	OfKeys bool
	Tables []*catalog.Table // of Keys
	Carry  []Slot           // includes Keys
	Wanted *Expr            // if set, no more rows than this are locked
	Needed Slot             // if not 0, that of a Limit above, which stands in for Wanted
	// Peeks, for SKIP LOCKED, are the scans of the tables that it locks. They read outside the transaction, which then
	// relies only on the rows that it has locked, and skips one that has changed meanwhile as well. Otherwise
	// the workers of a queue would all conflict, over the jobs that each had passed by.
	Peeks  []*Scan
	Stored []Slot // for each of Keys, the row as it was peeked at
	// MayReadAhead lets the input read more rows than are wanted: see candidates.go.
	MayReadAhead bool

	spare   atomic.Int64              // how many more its next run is to read
	rejects atomic.Bool               // a lone scan's filter has turned down a row that its index has named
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
	} else if l.Needed != 0 && !c.slots[l.Needed].IsNull() {
		wanted = c.slots[l.Needed].Int()
	}
	r := &rowLocker{LockRows: l, c: c, emit: emit, wanted: wanted}
	if c.Fetching > 0 && c.plan.Claims == l {
		r.followFetches()
	}
	if l.Peeks != nil {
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

// followFetches has it lock only as many rows as the client asks for each time.
func (r *rowLocker) followFetches() {
	emit := r.emit
	r.wanted = r.c.Fetching
	r.emit = func() error {
		err := emit() // which returns when the next row is asked for
		if r.wanted <= 0 {
			r.wanted = r.c.Fetching
		}
		return err
	}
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
			if err == nil {
				err = r.c.keepLocks(ops[tried:tried+n], r.OfKeys && !r.Shares, r.Tables...)
			}
			if err != nil {
				return err
			}
			tried += n
		}
		r.rows.load(r.c, r.Carry, i)
		missed := r.missed(ops[start:end])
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

// keepLocks follows the ops of the row locks that a client has asked for, and takes those of their keys too if locksKeys
// is set. The transaction then fails if it loses any of them.
func (c *Context) keepLocks(ops []kv.Op, locksKeys bool, tables ...*catalog.Table) error {
	if locksKeys {
		if err := c.lockKeysOf(ops, tables...); err != nil {
			return err
		}
	}
	for i := range ops {
		if ops[i].Done {
			c.retain(ops[i].Key)
		}
	}
	return nil
}

// retain has the transaction keep a lock, unless it is optimistic. Nobody can act on the locks of such a run.
func (c *Context) retain(key base.Key) {
	if !c.Session.Optimistic() {
		c.Session.Txn().Retain(key)
	}
}

// lockSome runs ops from the first on, and returns how many. It stops once it has the rows that are wanted.
func (r *rowLocker) lockSome(ops []kv.Op) (int, error) {
	wanted := max(r.wanted, 1)
	width := len(r.Keys)
	if r.aside.spareRows() == 0 || int64(len(ops)/width) <= wanted {
		return len(ops), r.lock(r.c, ops, r.aside != nil)
	}
	lead, heads, mostRows := leadingKeys(ops, width)
	choice := kv.Choice{Rows: max(int(wanted)/mostRows, 1), ReadAt: r.aside.snapshot(), Shares: r.Shares}
	tried, err := lockFirstFree(r.c, heads, choice)
	if err != nil {
		return 0, err
	}
	answers := make(map[base.Key]kv.Op, tried)
	for _, head := range heads[:tried] {
		answers[head.Key] = head
	}
	var others []kv.Op // of the chosen rows, that have yet to show theirs
	end := 0
	for ; end < len(ops) && wanted > 0; end += width {
		head, isTried := answers[ops[end+lead].Key]
		if !isTried {
			break
		} else if !head.Done {
			continue
		}
		wanted--
		for i, op := range ops[end : end+width] {
			if i != lead || r.Shares {
				others = append(others, op)
			}
		}
	}
	if len(others) > 0 {
		err = r.lock(r.c, others, true)
	}
	for _, op := range others {
		answers[op.Key] = op
	}
	for i := range ops[:end] {
		answer := answers[ops[i].Key]
		ops[i].Done, ops[i].Row, ops[i].First = answer.Done, answer.Row, answer.First
	}
	return end, err
}

// leadingKeys takes the ops of rows that each have so many. It finds the position that has the most distinct keys, which
// in a join is that of the jobs. It returns an op for each of those keys, and the most rows that share one.
func leadingKeys(ops []kv.Op, width int) (lead int, heads []kv.Op, mostRows int) {
	for position := range width {
		var distinct []kv.Op
		rows := map[base.Key]int{}
		most := 0
		for i := position; i < len(ops); i += width {
			if rows[ops[i].Key] == 0 {
				distinct = append(distinct, ops[i])
			}
			rows[ops[i].Key]++
			most = max(most, rows[ops[i].Key])
		}
		if len(distinct) > len(heads) {
			lead, heads, mostRows = position, distinct, most
		}
	}
	return lead, heads, mostRows
}

// missed reports whether the row that is in the slots is to be skipped, for what its ops have found.
func (r *rowLocker) missed(ops []kv.Op) bool {
	for i, op := range ops {
		// As in PostgreSQL, a row that this statement has updated or deleted is skipped.
		if !op.Done || r.c.writes.touched(op.Key) {
			return true
		} else if r.aside != nil && (op.Row == nil || string(op.Row) != r.c.slots[r.Stored[i]].Str()) {
			return true
		}
	}
	return false
}

// beginAside returns the transaction for Peeks, or nil. A sharer is shown the rows of its snapshot, and not the newest.
func (l *LockRows) beginAside(c *Context) (_ kv.FullTxn, err error) {
	var at base.Timestamp
	if l.Shares {
		if at, err = c.Session.Txn().Snapshot(c.ctx(), 0); err != nil {
			return nil, err
		}
	}
	txn := c.Session.Aside(at)
	if txn == nil {
		return nil, nil
	}
	if isShown, err := l.showOwnWrites(c, txn); !isShown {
		txn.Rollback()
		return nil, err
	}
	return txn, nil
}

// lock runs the ops. If their rows have only been peeked at, the transaction reads those that it gets.
func (l *LockRows) lock(c *Context, ops []kv.Op, peeked bool) error {
	if !l.Shares || len(ops) == 0 {
		return c.do(ops)
	} else if l.OfKeys {
		return l.shareKeys(c, ops)
	}
	keys := make([]base.Key, len(ops))
	for i := range ops {
		keys[i] = ops[i].Key
	}
	skipped, err := c.Session.Txn().Share(c.ctx(), keys, l.Wait, nil)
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
