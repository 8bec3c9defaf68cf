package exec

import (
	"slices"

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
	var aside kv.Txn
	if l.Peek != nil {
		var err error
		if aside, err = l.beginAside(c); err != nil {
			return err
		}
		if aside != nil {
			defer aside.Rollback()
		}
		defer func(outer kv.Txn) { c.aside = outer }(c.aside)
		c.aside = aside
	}
	missed := func(op kv.Op) bool {
		if c.writes.touched(op.Key) { // as in PostgreSQL, a row that this statement has updated or deleted is skipped
			return true
		}
		return !op.Done || aside != nil && (op.Row == nil || string(op.Row) != c.slots[l.Peek.Stored].Str())
	}
	var rows buffer
	var ops []kv.Op
	var ends []int // of each row's ops
	flush := func() error {
		if err := l.lock(c, ops, aside != nil); err != nil {
			return err
		}
		start := 0
		for i, end := range ends {
			rows.load(c, l.Carry, i)
			if !slices.ContainsFunc(ops[start:end], missed) {
				wanted--
				if err := emit(); err != nil {
					return err
				}
			}
			start = end
		}
		rows.free(c)
		ops = ops[:0]
		ends = ends[:0]
		return nil
	}
	err := c.metered(l.Input).Run(c, func() error {
		for _, slot := range l.Keys {
			if key := c.slots[slot]; !key.IsNull() {
				ops = append(ops, kv.Op{Kind: kv.Lock, Wait: l.Wait, Key: base.Key(key.Str())})
			}
		}
		ends = append(ends, len(ops))
		if err := rows.add(c, l.Carry); err != nil || int64(rows.rows) < min(wanted, BatchRows) {
			return err
		}
		return flush()
	})
	if err != nil {
		return err
	}
	return flush()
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
