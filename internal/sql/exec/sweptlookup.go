package exec

import (
	"slices"

	"regionfast/internal/kv"
)

// This file lets a sweep's workers run a join that looks its right rows up by key. That suits a left side which is large,
// and yet much smaller than the right, as in a reconciliation of one month against all time.

// pointLookUp returns the scan that a join runs for each left row, if workers can run that.
func (j *Join) pointLookUp() *Scan {
	scan, isScan := j.Right.(*Scan)
	batches, isBatched := j.Left.(*Prefetch)
	if !isScan || !isBatched || j.Fallback == nil || batches.Deep != nil || !slices.Equal(batches.Scans, []*Scan{scan}) {
		return nil
	} else if !scan.Point || scan.Lock || scan.Stored != 0 || scan.Search != nil {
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
	l := s.lookUps[scan.Cache]
	l.made += count
	txn := s.c.Session.Txn()
	if l.sweeper == nil {
		_, err = txn.Snapshot(s.c.ctx(), scan.Table.Written)
	}
	if l.sweeper == nil && err == nil && l.made >= s.c.rowsPerTask() {
		sets := []kv.KeySet{{Span: scan.Table.Primary.Span(), Only: scan.Table.Primary.Member()}}
		if scan.Index != scan.Table.Primary {
			sets = append(sets, kv.KeySet{Span: scan.Index.Span(), Only: scan.Index.Member()})
		}
		l.sweeper, err = txn.Sweep(s.c.ctx(), sets)
		scan.noteRead(s.c, sweptRows)
	}
	s.lookUps[scan.Cache] = l
	return l.sweeper, err
}

// changesOver counts the left rows of a batch that has been looked up, and reports whether a hash join is to take the rest.
func (w *worker) changesOver(j *Join, rows int) (bool, error) {
	total, err := ask(w, func(*Context) (int, error) {
		w.sweep.leftRows[j] += rows
		return w.sweep.leftRows[j], nil
	})
	if total < j.Fallback.After || err != nil {
		return false, err
	}
	table, err := w.table(j.Fallback.Join, true)
	return table != nil, err
}
