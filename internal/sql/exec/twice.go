package exec

import (
	"cmp"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/sqlerr"
)

// A BEFORE trigger may write the table whose rows its statement is changing. The statement has read those rows as they
// were when it began, and works out their index entries from that. So, as in PostgreSQL, what happens to a row that is
// changed twice depends on who has changed it first:
//
//	the statement    the trigger may change it again, and the statement skips it if it comes to it again
//	the trigger      the statement fails with 27000 if it goes on to change it

// changedByStatement reports whether the statement was the first to write the row that it has read under a key.
func (c *Context) changedByStatement(key base.Key) bool {
	return c.writes.touched(key) && !c.displaced[key]
}

// changedByTrigger reports whether a trigger was the first. A write that has been rolled back does not count.
func (c *Context) changedByTrigger(key base.Key) bool {
	return c.reentered && !c.changedByStatement(key) && c.Session.Txn().WrittenSince(c.clean, key)
}

// checkFirstChange fails if a trigger has changed a row that is to be "updated" or "deleted".
func (c *Context) checkFirstChange(old oldRow, verb string) error {
	if old.key == "" || !c.changedByTrigger(old.key) {
		return nil
	}
	return sqlerr.New(sqlerr.TriggeredDataChangeViolation,
		"tuple to be %s was already modified by an operation triggered by the current command", verb).
		WithHint("Change other rows from an AFTER trigger.")
}

// noteDisplaced comes before the statement gives a key to a row. If a trigger has freed that key, the statement's write
// must not pass for a change of the row that had it.
func (c *Context) noteDisplaced(key base.Key) error {
	if !c.changedByTrigger(key) {
		return nil
	} else if c.displaced == nil {
		c.displaced = map[base.Key]bool{}
	}
	c.displaced[key] = true
	return c.Grow(48)
}

// readOriginals replaces each row that a trigger has written with the one that the statement began with, if any.
func (c *Context) readOriginals(locks []kv.Op) error {
	var gets []kv.Op
	var positions []int
	for i := range locks {
		if key := locks[i].Key; c.changedByTrigger(key) {
			gets = append(gets, kv.Op{Kind: kv.Get, Key: key})
			positions = append(positions, i)
		}
	}
	if gets == nil {
		return nil
	}
	show := c.Session.Txn().Hide(c.clean)
	err := c.do(gets)
	for i, at := range positions {
		locks[at].Row = gets[i].Row
	}
	return cmp.Or(show(), err)
}
