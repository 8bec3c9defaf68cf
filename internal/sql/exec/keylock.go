package exec

import (
	"errors"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/catalog"
)

// This file takes the second lock of a row, by which FOR KEY SHARE keeps out those that would remove its key, and no other
// writer: see base.KeyLock.

// keyLocking is the session's latest answer to MustLockKeys in a statement.
type keyLocking struct {
	table *catalog.Table
	must  bool
}

func (c *Context) mustLockKeys(tables ...*catalog.Table) (bool, error) {
	for _, table := range tables {
		if c.keyLocking.table != table {
			must, err := c.Session.MustLockKeys(table)
			if err != nil {
				return false, err
			}
			c.keyLocking = keyLocking{table, must}
		}
		if c.keyLocking.must {
			return true, nil
		}
	}
	return false, nil
}

// giveUpKey comes before a row is deleted, or gets another key.
func (t *Target) giveUpKey(c *Context, old oldRow) error {
	must, err := c.mustLockKeys(t.Table)
	if must && !c.isFenced(old.key) {
		c.ask(kv.Op{Kind: kv.Lock, Key: base.KeyLock(old.key)}, question{})
	}
	return err
}

// changesUniqueKey reports whether the row in t.Row differs from an old one in a key that a foreign key could refer to.
func (t *Target) changesUniqueKey(c *Context, old oldRow) bool {
	for _, index := range t.Indexes {
		if !index.Def.Unique {
			continue
		}
		for _, part := range index.Def.Keys {
			at := t.Table.Ordinal(part.Column)
			if at >= 0 && !sameIn([]int{at}, old.values, t.values(c)) {
				return true
			}
		}
	}
	return false
}

// lockKeysOf follows the ops of FOR UPDATE. It counts a row as skipped if the lock of its key is.
func (c *Context) lockKeysOf(rows []kv.Op, tables ...*catalog.Table) error {
	if must, err := c.mustLockKeys(tables...); !must {
		return err
	}
	var keys []kv.Op
	var of []int
	for i := range rows {
		if row := &rows[i]; row.Kind == kv.Lock && row.Done && row.Row != nil {
			keys = append(keys, kv.Op{Kind: kv.Lock, Wait: row.Wait, Key: base.KeyLock(row.Key)})
			of = append(of, i)
		}
	}
	err := c.do(keys)
	if err != nil && !errors.Is(err, kv.ErrLocked) {
		return err
	}
	for i, row := range of {
		if err != nil || !keys[i].Done {
			c.passOver(&rows[row])
		} else {
			c.retain(keys[i].Key)
		}
	}
	return err
}

// passOver follows the lock of a row that is skipped after all. It gives that back, unless the transaction had it before.
func (c *Context) passOver(op *kv.Op) {
	if op.First {
		c.Session.Txn().Unlock(op.Key)
	}
	op.Done, op.First = false, false
}

// shareKeys is lock for FOR KEY SHARE.
func (l *LockRows) shareKeys(c *Context, ops []kv.Op) error {
	rows, keys := make([]base.Key, len(ops)), make([]base.Key, len(ops))
	for i := range ops {
		ops[i].Done = true
		rows[i], keys[i] = ops[i].Key, base.KeyLock(ops[i].Key)
	}
	for _, table := range l.Tables {
		allLock, err := c.Session.WillShareKeys(table)
		if err != nil {
			return err
		} else if !allLock {
			keys = slices.Concat(keys[:len(ops)], rows)
		}
	}
	if _, err := c.Session.Txn().Share(c.ctx(), keys, l.Wait, l); err != nil {
		return err
	}
	for _, key := range keys {
		c.retain(key)
	}
	return nil
}

// UsedColumns implements kv.RowUser. It names the columns of all the locked tables together.
func (l *LockRows) UsedColumns() []row.Column {
	columns := []row.Column{}
	for i, key := range l.Keys {
		scan := findScan(l.Input, l.Tables[i], key)
		if scan == nil {
			return nil
		}
		used := scan.UsedColumns()
		if used == nil {
			return nil
		}
		columns = append(columns, used...)
	}
	return columns
}

// findScan returns the scan that puts a table's keys in a slot, or nil.
func findScan(n Node, table *catalog.Table, key Slot) *Scan {
	if scan, ok := n.(*Scan); ok && scan.Table == table && scan.Key == key {
		return scan
	}
	for _, input := range n.Parts().Inputs {
		if scan := findScan(input, table, key); scan != nil {
			return scan
		}
	}
	return nil
}

// UsedColumns implements kv.RowUser. A condition that an index answers has no slot, so all indexed columns count.
func (s *Scan) UsedColumns() []row.Column {
	if s.Stored != 0 {
		return nil
	}
	columns := []row.Column{}
	for i, c := range s.Table.Columns {
		if s.Slots[i] != 0 {
			columns = append(columns, c.ID)
		}
	}
	for _, index := range s.Table.Indexes {
		columns = append(columns, index.Uses...)
	}
	return columns
}
