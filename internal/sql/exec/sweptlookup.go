package exec

import (
	"bytes"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// This file lets a sweep's workers run a join that looks its right rows up by key. That suits a left side which is large,
// and yet much smaller than the right, as in a reconciliation of one month against all time. They fetch the rows
// of a secondary index in the same way.

// pointLookUp returns the scan that a join runs for each left row, if workers can run that.
func (j *Join) pointLookUp() *Scan {
	scan, isScan := j.Right.(*Scan)
	batches, isBatched := j.Left.(*Prefetch)
	if !isScan || !isBatched || !j.InBulk || batches.Deep != nil || !slices.Equal(batches.Scans, []*Scan{scan}) {
		return nil
	} else if !scan.Point || scan.Lock || scan.Stored != 0 || scan.Search != nil {
		return nil
	} else if slices.ContainsFunc(scan.Ranges, KeyRange.hasSeveralLists) { // see expandPresent, which needs the session
		return nil
	}
	return scan
}

// lookUps is what a sweep's session knows of the look-ups of one scan.
type lookUps struct {
	made    int
	sweeper kv.Sweeper // nil until the workers may make them
}

// lookUp is Scan.lookUp for a worker.
func (w *worker) lookUp(s *Scan, ops []kv.Op) error {
	sweeper, err := ask(w, func(*Context) (kv.Sweeper, error) { return w.sweep.sweeperFor(s, len(ops)) })
	if err != nil {
		return err
	} else if sweeper != nil {
		sweeper.Get(w.ctx(), ops)
	}
	var rest []kv.Op
	for i := range ops {
		if !ops[i].Done {
			rest = append(rest, ops[i])
		}
	}
	if rest == nil {
		return nil
	}
	rest, err = ask(w, func(c *Context) ([]kv.Op, error) { return rest, s.lookUp(c, rest) })
	for i := 0; i < len(ops) && err == nil; i++ {
		if !ops[i].Done {
			ops[i], rest = rest[0], rest[1:]
		}
	}
	return err
}

// sweeperFor returns the means to make so many more of a scan's look-ups. The first are left to the session, so that a
// transaction that needs few rows does not come to rely on the whole table.
func (s *sweep) sweeperFor(scan *Scan, count int) (_ kv.Sweeper, err error) {
	l := s.lookUps[scan.Last]
	l.made += count
	txn := s.c.Session.Txn()
	if l.sweeper == nil {
		_, err = txn.Snapshot(s.c.ctx(), scan.Table.Written)
	}
	if l.sweeper == nil && err == nil && l.made >= s.c.rowsPerTask() {
		sets := []kv.KeySet{{Span: scan.Table.Primary.Span(), Only: scan.Table.Primary.TableFilter()}}
		if scan.Index != scan.Table.Primary && scan.Point {
			sets = append(sets, kv.KeySet{Span: scan.Index.Span(), Only: scan.Index.TableFilter()})
		}
		l.sweeper, err = txn.Sweep(s.c.ctx(), sets)
		scan.noteRead(s.c, sweptRows)
	}
	s.lookUps[scan.Last] = l
	return l.sweeper, err
}

// changesOver counts the left rows of a batch that has been looked up, and reports whether a hash join is to take the rest.
func (w *worker) changesOver(j *Join, rows int) (bool, error) {
	isDue, err := ask(w, func(c *Context) (bool, error) {
		w.sweep.leftRows[j] += rows
		return w.sweep.leftRows[j] >= c.scaled(j.Fallback.After), nil
	})
	if !isDue || err != nil {
		return false, err
	}
	table, err := w.table(j.Fallback.Join, true)
	return table != nil, err
}

// scanIndex is worker.scan for a piece of a secondary index.
func (w *worker) scanIndex(visit func(key base.Key, stored []byte) error) error {
	var entries []kv.Pair
	fetch := func() error {
		defer func() { entries = entries[:0] }()
		return w.job.scan.resolve(&w.Context, entries, func(_ base.Key, r kv.Pair) error { return visit(r.Key, r.Row) })
	}
	err := w.read(func(key base.Key, value []byte) error {
		entries = append(entries, kv.Pair{Key: key.Clone(), Row: bytes.Clone(value)})
		if len(entries) < firstLookUps {
			return nil
		}
		return fetch()
	})
	if err != nil {
		return err
	}
	return fetch()
}
