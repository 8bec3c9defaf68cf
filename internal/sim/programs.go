package sim

import (
	"fmt"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sim/history"
)

// The rows are a few small accounts, "a0" to "f2", so that transactions meet. Idempotency keys begin with "k".
const (
	groups, perGroup          = 6, 3
	schemaKey        base.Key = "s"
)

var (
	accounts = base.Span{Start: "a", End: "g"}
	// tables is what a schema change puts a barrier on.
	tables = base.Span{Start: "a", End: schemaKey}
)

// The columns. Every write leaves a serial number of its own, so a read shows which write it saw.
const (
	balance row.Column = iota + 1
	status
	serial
)

func integer(column row.Column, n int64) row.Field {
	return row.Field{Column: column, Kind: row.Integer, Int: n}
}

func account(i int) base.Key { return base.Key([]byte{'a' + byte(i/perGroup), '0' + byte(i%perGroup)}) }

func (c *cluster) anyAccount() base.Key { return account(c.rand.IntN(groups * perGroup)) }

func (c *cluster) key() base.Key {
	if c.oneIn(2) {
		return oneOf(c.rand, c.hot...)
	}
	return c.anyAccount()
}

func (c *cluster) other(than base.Key) base.Key {
	for {
		if key := c.key(); key != than {
			return key
		}
	}
}

func (c *cluster) span() base.Span {
	if c.oneIn(4) {
		return accounts
	}
	a := c.key()
	b := c.key()
	return base.Span{Start: min(a, b), End: max(a, b).Next()}
}

func (c *cluster) newSerial() row.Field {
	c.serial++
	return integer(serial, c.serial)
}

func (c *cluster) newRow(amount int64) []byte {
	return row.Append(row.Append(row.Append(nil, integer(balance, amount)), integer(status, 0)), c.newSerial())
}

// add returns a change that keeps a balance within 0 and 40. With amounts up to 9, many are declined.
func (c *cluster) add(amount int64) *row.Delta {
	change := &row.Delta{Adds: []row.Add{integer(balance, amount)}}
	if c.oneIn(6) {
		change.Tests = append(change.Tests, row.Test{Comparison: row.Same, Operand: integer(status, 0)})
	}
	if amount < 0 {
		change.Tests = append(change.Tests, row.Test{Comparison: row.AtLeast, Operand: integer(balance, -amount)})
	} else if !c.oneIn(4) {
		change.Tests = append(change.Tests, row.Test{Comparison: row.AtMost, Operand: integer(balance, 40-amount)})
	}
	if !c.oneIn(4) {
		change.Sets = append(change.Sets, c.newSerial())
	}
	return change
}

func (c *cluster) amount() int64 { return 1 + c.rand.Int64N(9) }

// A program makes up an order.
type program func(*cluster, *order)

var programs = []program{
	transfer, transfer, keyedTransfer, adjust, read, staleRead, rewrite, lockAndRewrite, insertOrDelete,
	anything, anything, changeSchema, readThenWrite, addThenRead, checkedTransfer,
}

func transfer(c *cluster, o *order) {
	amount := c.amount()
	o.statements = []statement{changing(true, c.key(), c.add(-amount)), changing(true, c.key(), c.add(amount))}
}

func keyedTransfer(c *cluster, o *order) {
	transfer(c, o)
	o.key = base.Key(fmt.Sprintf("k%d", c.newSerial().Int))
}

// checkedTransfer reads the payer's balance, and declines by itself, as a ledger's function does.
func checkedTransfer(c *cluster, o *order) {
	if c.oneIn(2) {
		o.key = base.Key(fmt.Sprintf("k%d", c.newSerial().Int))
	}
	amount := c.amount()
	o.statements = []statement{changing(true, c.key(), c.add(amount)), paying(c.anyAccount(), 2*amount)}
}

func paying(key base.Key, amount int64) statement {
	return func(s *session) error {
		ops, err := s.do(kv.Op{Kind: kv.Lock, Key: key})
		if err != nil {
			return err
		}
		held := row.Find(ops[0].Row, balance).Int
		if held < amount {
			return errDeclined
		}
		s.put(key, s.c.newRow(held-amount))
		return nil
	}
}

// adjust is one add, or one closing or opening of an account, which must not ride past others' tests.
func adjust(c *cluster, o *order) {
	change := c.add(c.amount() * oneOf[int64](c.rand, -1, 1))
	if c.oneIn(5) {
		change = &row.Delta{Sets: []row.Field{integer(status, oneOf[int64](c.rand, 0, 0, 1))}}
	}
	o.statements = []statement{changing(c.oneIn(2), c.key(), change)}
}

func read(c *cluster, o *order) {
	o.readOnly = true
	for range 1 + c.rand.IntN(2) {
		o.statements = append(o.statements, c.reading())
	}
}

func staleRead(c *cluster, o *order) {
	read(c, o)
	o.staleness = oneOf(c.rand, 300*ms, 600*ms, second, 5*second)
}

// rewrite reads some rows and writes another, as in write skew.
func rewrite(c *cluster, o *order) {
	o.statements = []statement{c.reading(), updating(c.key(), oneOf(c.rand, kv.Get, kv.Lock), kv.Wait)}
}

// lockAndRewrite locks two rows in any order, and so deadlocks.
func lockAndRewrite(c *cluster, o *order) {
	for range 2 {
		o.statements = append(o.statements, updating(c.key(), kv.Lock, oneOf(c.rand, kv.Wait, kv.Wait, kv.Wait, kv.NoWait, kv.SkipLocked)))
	}
}

// readThenWrite reads one or two rows and then writes them, so it learns to wait for its turn.
func readThenWrite(c *cluster, o *order) {
	first := c.key()
	second := c.key()
	o.habitual = true
	o.statements = []statement{
		oneOf(c.rand, doing(kv.Op{Key: first}), doing(kv.Op{Key: first}, kv.Op{Key: second}), c.reading()),
		updating(first, kv.Get, kv.Wait),
		updating(oneOf(c.rand, first, second), oneOf(c.rand, kv.Get, kv.Lock), kv.Wait),
	}
}

// addThenRead upgrades its shared locks, unless it has learnt to take exclusive ones.
func addThenRead(c *cluster, o *order) {
	first := c.key()
	second := c.key()
	o.habitual = c.oneIn(3)
	o.statements = []statement{
		changing(false, first, c.add(-c.amount())),
		changing(false, second, c.add(c.amount())),
		oneOf(c.rand, doing(kv.Op{Key: first}), doing(kv.Op{Key: first}, kv.Op{Key: second})),
	}
}

// insertOrDelete inserts a row whose parent must exist, or deletes one.
func insertOrDelete(c *cluster, o *order) {
	if c.oneIn(4) {
		o.statements = []statement{deleting(c.key())}
	} else {
		o.statements = []statement{inserting(c.key()), changing(true, c.key(), &row.Delta{})}
	}
}

// anything is any statements, on few rows, so that it meets its own writes.
func anything(c *cluster, o *order) {
	keys := []base.Key{c.key(), c.key(), c.key()}
	saved := false
	for range 2 + c.rand.IntN(4) {
		var next statement
		switch key := oneOf(c.rand, keys...); c.rand.IntN(15) {
		case 0:
			next = c.reading()
		case 1:
			next = doing(kv.Op{Kind: oneOf(c.rand, kv.Get, kv.Lock), Key: key})
		case 2:
			next = doing(kv.Op{Kind: kv.Lock, Key: keys[0]}, kv.Op{Kind: kv.Get, Key: keys[1]})
		case 3:
			next = updating(key, oneOf(c.rand, kv.Get, kv.Lock), kv.Wait)
		case 4:
			next = oneOf(c.rand, inserting, inserting, deleting)(key)
		case 5:
			next = overwriting(key)
		case 6:
			next = changing(false, key, &row.Delta{})
		case 9:
			wait := oneOf(c.rand, kv.Wait, kv.NoWait, kv.NoWait, kv.SkipLocked)
			next = doing(kv.Op{Kind: kv.Lock, Key: key, Wait: wait}, kv.Op{Kind: kv.Lock, Key: oneOf(c.rand, c.hot...), Wait: wait})
		case 10:
			next = changingAndGetting(key, c.add(c.amount()))
		case 11:
			next = doing(kv.Op{Kind: kv.Delta, Key: key, Delta: c.add(-c.amount())}, kv.Op{Kind: kv.Delta, Key: c.other(key), Delta: c.add(c.amount())})
		case 7, 8:
			next = marking
			if saved {
				next = undoing
			}
			saved = !saved
		default:
			next = changing(false, key, c.add(c.amount()*oneOf[int64](c.rand, -1, 1)))
		}
		o.statements = append(o.statements, next)
	}
}

func changeSchema(c *cluster, o *order) {
	if !c.oneIn(4) { // it stops everything else, so it is rare
		anything(c, o)
		return
	}
	o.planned, o.statements = false, []statement{func(s *session) error {
		s.txn.SetBarrier(tables)
		return updating(schemaKey, kv.Lock, kv.Wait)(s)
	}}
}

func doing(ops ...kv.Op) statement {
	return func(s *session) error {
		_, err := s.do(append([]kv.Op(nil), ops...)...)
		return err
	}
}

func (c *cluster) reading() statement {
	switch c.rand.IntN(6) {
	case 0, 1, 2:
		return doing(kv.Op{Key: c.key()}, kv.Op{Key: c.key()})
	case 3:
		return oneOf(c.rand, querying(c.spans(), oneOf(c.rand, 0, 0, 2, 5), c.oneIn(3)), totalling(c.spans(), c.amount()))
	}
	return scanning(c.span(), oneOf(c.rand, 0, 0, 2, 5), c.oneIn(3))
}

// scanning reads a whole span, or one page if there is a limit.
func scanning(span base.Span, limit int, reverse bool) statement {
	return func(s *session) error {
		rest, err := s.scan(span, limit, reverse)
		for err == nil && limit == 0 && !rest.Empty() {
			rest, err = s.scan(rest, limit, reverse)
		}
		return err
	}
}

// changing makes a change. A decline fails the statement if strict, like a CHECK, and otherwise is "UPDATE 0".
func changing(strict bool, key base.Key, change *row.Delta) statement {
	return func(s *session) error {
		ops, err := s.do(kv.Op{Kind: kv.Delta, Key: key, Delta: change})
		if err == nil && strict && !ops[0].Done {
			return errDeclined
		}
		return err
	}
}

// changingAndGetting names one key twice in a call. The Get may see the change or not, so it goes unrecorded.
func changingAndGetting(key base.Key, change *row.Delta) statement {
	return func(s *session) error {
		_, err := s.do(kv.Op{Kind: kv.Delta, Key: key, Delta: change}, kv.Op{Key: key})
		if err == nil {
			s.unseen = s.unseen[:len(s.unseen)-1]
		}
		return err
	}
}

func updating(key base.Key, kind kv.OpKind, wait kv.WaitPolicy) statement {
	return func(s *session) error {
		ops, err := s.do(kv.Op{Kind: kind, Key: key, Wait: wait})
		if err == nil && ops[0].Done {
			s.put(key, s.c.newRow((row.Find(ops[0].Row, balance).Int+7)%30))
		}
		return err
	}
}

func inserting(key base.Key) statement {
	return func(s *session) error {
		ops, err := s.do(kv.Op{Kind: kv.Absent, Key: key})
		if err == nil && ops[0].Row == nil {
			s.put(key, s.c.newRow(10))
		}
		return err
	}
}

func deleting(key base.Key) statement {
	return func(s *session) error {
		ops, err := s.do(kv.Op{Kind: kv.Lock, Key: key})
		if err == nil && ops[0].Row != nil {
			s.put(key, nil)
		}
		return err
	}
}

func overwriting(keys ...base.Key) statement {
	return func(s *session) error {
		for _, key := range keys {
			s.put(key, s.c.newRow(s.c.rand.Int64N(20)))
		}
		return nil
	}
}

func marking(s *session) error {
	s.savepoint = s.txn.Savepoint()
	s.note(history.Step{Kind: history.Savepoint})
	return nil
}

func undoing(s *session) error {
	s.txn.RollbackTo(s.savepoint)
	s.note(history.Step{Kind: history.RollbackTo})
	return nil
}

// choosingTimestamp makes the transaction an exact commit, if it can be one.
func choosingTimestamp(s *session) error {
	from, err := s.txn.ExactFrom(s.ctx)
	if from != 0 {
		s.txn.DrewInTick("ids", kv.Tick{Behind: from, Exact: from.Add(ms) + base.Timestamp(s.c.newSerial().Int)})
	}
	return err
}
