package history

import (
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
)

func number(n int64) row.Field { return row.Field{Column: 1, Kind: row.Integer, Int: n} }

func value(n int64) []byte {
	if n == 0 {
		return nil
	}
	return row.Append(nil, number(n))
}

func get(key base.Key, n int64) Step { return Step{Kind: Get, Key: key, Row: value(n)} }
func put(key base.Key, n int64) Step { return Step{Kind: Put, Key: key, Row: value(n)} }

func debit(key base.Key, n int64, done bool) Step {
	change := &row.Delta{Tests: []row.Test{{Comparison: row.AtLeast, Operand: number(n)}}, Adds: []row.Add{number(-n)}}
	return Step{Kind: Change, Key: key, Change: change, Done: done, Row: value(-1)}
}

// txn is acknowledged, and prepared unless at is zero.
func txn(start, end time.Duration, at base.Timestamp, steps ...Step) *Txn {
	return &Txn{Start: start, End: end, Outcome: Committed, Version: base.Version{Time: at}, Steps: steps}
}

func (t *Txn) ending(outcome Outcome, err error) *Txn {
	t.Outcome, t.Err, t.Key = outcome, err, "key"
	return t
}

// keptBack makes it fail before its client is shown anything.
func (t *Txn) keptBack() *Txn {
	t.Outcome, t.Withheld = Failed, len(t.Steps)
	return t
}

func (t *Txn) staleBy(d time.Duration) *Txn {
	t.Staleness = d
	return t
}

// Each history follows a transaction that wrote a = b = 10, from 0 to 1.
func TestCheck(t *testing.T) {
	write := func() *Txn { return txn(2, 3, 2, put("a", 20), put("b", 20)) }
	slow := func() *Txn { return txn(2, 9, 2, put("a", 20)) }
	twin := func() *Txn { return txn(2, 3, 2, put("a", 20), put("new", 1)) }
	presume := Step{Kind: Presume, Key: "new"}
	onlyA := Step{Kind: Scan, Span: base.Everything, Rows: []kv.Pair{{Key: "a", Row: value(10)}}}
	for name, c := range map[string]struct {
		txns []*Txn
		good bool
	}{
		"a read beside a write sees either":  {[]*Txn{slow(), txn(3, 4, 0, get("a", 10)), txn(5, 6, 0, get("a", 20))}, true},
		"a read goes back on an earlier one": {[]*Txn{slow(), txn(3, 4, 0, get("a", 20)), txn(5, 6, 0, get("a", 10))}, false},
		"a read misses a commit":             {[]*Txn{write(), txn(4, 5, 0, get("a", 10))}, false},
		"a read sees the future":             {[]*Txn{txn(2, 3, 0, get("a", 20)), txn(4, 5, 2, put("a", 20))}, false},
		"a read sees half":                   {[]*Txn{write(), txn(2, 5, 0, get("a", 20), get("b", 10))}, false},
		"a scan misses a row":                {[]*Txn{txn(2, 3, 0, onlyA)}, false},
		"timestamps against real time":       {[]*Txn{txn(2, 3, 3, put("a", 1)), txn(4, 5, 2, put("b", 1))}, false},
		"write skew":                         {[]*Txn{txn(2, 5, 2, get("a", 10), put("b", 0)), txn(2, 5, 3, get("b", 10), put("a", 0))}, false},
		"an acknowledged write is lost":      {[]*Txn{txn(2, 3, 0, put("a", 20))}, false},
		"a failed write is committed":        {[]*Txn{write().ending(Failed, kv.ErrConflict)}, false},
		"a failed write is seen":             {[]*Txn{txn(2, 3, 0, put("a", 20)).ending(Failed, nil), txn(4, 5, 0, get("a", 20))}, false},
		"an unknown write lands late":        {[]*Txn{write().ending(Unknown, nil), txn(4, 5, 0, get("a", 10)), txn(6, 7, 0, get("a", 20))}, true},
		"stale within the bound":             {[]*Txn{write(), txn(5, 6, 0, get("a", 10)).staleBy(3)}, true},
		"stale beyond the bound":             {[]*Txn{write(), txn(7, 8, 0, get("a", 10)).staleBy(3)}, false},
		"an overdraft":                       {[]*Txn{txn(2, 5, 2, debit("a", 6, true)), txn(2, 5, 3, debit("a", 6, true))}, false},
		"a right decline":                    {[]*Txn{txn(2, 5, 2, debit("a", 6, true)), txn(2, 5, 0, debit("a", 6, false)).ending(Failed, nil)}, true},
		"an old row beside a presumed key":   {[]*Txn{twin(), txn(4, 5, 0, presume, get("b", 10)).ending(Failed, nil)}, true},
		"a twin's row beside a presumed key": {[]*Txn{twin(), txn(4, 5, 0, presume, get("a", 20)).ending(Failed, nil)}, false},
		"a twin's row before a presumed key": {[]*Txn{twin(), txn(4, 5, 0, get("a", 20), presume).ending(Failed, nil)}, true},
		"half is read and kept back":         {[]*Txn{write(), txn(2, 5, 0, get("a", 10), get("b", 20)).keptBack()}, false},
		"a wrong decline":                    {[]*Txn{txn(2, 5, 0, debit("a", 6, false)).ending(Failed, nil)}, false},
		"a decline for the key's own use":    {[]*Txn{txn(2, 5, 2, put("key", 1), debit("a", 6, true)), txn(2, 5, 0, debit("a", 6, false)).ending(Failed, nil)}, false},
		"a decline that belies a read":       {[]*Txn{txn(2, 5, 2, debit("a", 1, true)), txn(2, 5, 0, get("a", 10), debit("a", 10, false)).ending(Failed, nil)}, false},
		"a failed write has seen half":       {[]*Txn{write(), txn(2, 5, 0, get("a", 10), put("a", 1), get("b", 20)).ending(Failed, nil)}, false},
		"a key is used twice":                {[]*Txn{txn(2, 5, 2, get("key", 0), put("key", 1)), txn(2, 5, 3, get("key", 0), put("key", 2))}, false},
		"a key is said to be used":           {[]*Txn{txn(2, 3, 0).ending(Failed, kv.ErrKeyUsed)}, false},
		"a write is undone":                  {[]*Txn{txn(2, 3, 2, Step{Kind: Savepoint}, put("a", 1), Step{Kind: RollbackTo}), txn(4, 5, 0, get("a", 10))}, true},
	} {
		if _, err := Check(append(c.txns, txn(0, 1, 1, put("a", 10), put("b", 10)))); (err == nil) != c.good {
			t.Errorf("%s: the verdict is %v", name, err)
		}
	}
}
