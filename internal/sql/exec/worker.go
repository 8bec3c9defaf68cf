package exec

import (
	"cmp"
	"context"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/types"
)

// worker runs a sweep's pipeline on one piece after another. It must not touch the session, but through ask.
type worker struct {
	Context
	sweep     *sweep
	number    int
	job       *job
	tables    map[*Join][]hashTable // the session's
	groups    groupTable
	seen      *sharedSeen
	seenFirst keySet // the first of those that this worker has met
	err       error  // of an earlier piece, which may have left the groups unfit for use
}

func (s *sweep) newWorker(ctx context.Context, number int, statement *types.Env) *worker {
	c := s.c
	w := &worker{sweep: s, number: number, tables: map[*Join][]hashTable{}}
	w.Env = &types.Env{
		Context: ctx, Work: c.Env.Work.Fork(), Memory: c.Env.Account().Fork(), Names: borrowedNames{w},
		Zone: statement.Zone, Styles: statement.Styles, TxnTime: statement.TxnTime, StatementTime: statement.StatementTime,
		Rules: statement.Rules,
	}
	w.Params = slices.Clone(c.Params)
	// The room at the ends keeps the values that two workers write out of one line of the processor's cache.
	const padding = 8
	w.slots = append(make([]types.Value, 0, len(c.slots)+padding), c.slots...)
	w.stack = make([]types.Value, 0, 2*padding)
	w.groups.keys.key = make([]byte, 0, 16*padding)
	w.caches = make([]any, len(c.caches))
	w.worker = w
	if c.Meters != nil {
		w.Meters = &Meters{Plan: c.Meters.Plan, Counts: map[Node]*Count{}, Timed: c.Meters.Timed}
	}
	return w
}

// end is called by the session, once the worker has stopped.
func (w *worker) end() {
	if w.Meters != nil {
		w.sweep.c.Meters.addWorker(w.Meters, w.sweep.workers)
	}
	if account := w.Env.Account(); account != nil {
		account.Close()
	}
}

func (w *worker) do(j *job, work func(*worker) error) {
	defer close(j.batches)
	defer func() { j.panic = recover() }()
	w.job = j
	w.err = cmp.Or(w.err, w.Env.Interrupted())
	if w.err == nil {
		w.err = work(w)
	}
	j.err = w.err
}

// ask has the session's goroutine do something, and waits for that. An error that is not the statement's own fault ends
// the sweep at once, since it may be about the transaction.
func ask[T any](w *worker, do func(*Context) (T, error)) (result T, _ error) {
	type answer struct {
		result T
		err    error
	}
	answered := make(chan answer, 1)
	asked := func() error {
		result, err := do(w.sweep.c)
		answered <- answer{result, err}
		if ownFault(err) {
			return nil
		}
		return err
	}
	for asks := w.sweep.asks; ; asks = nil {
		select {
		case asks <- asked:
		case a := <-answered:
			return a.result, a.err
		case <-w.ctx().Done():
			return result, w.ctx().Err()
		}
	}
}

// once returns the value of an expression that the session keeps in a cache.
func (w *worker) once(cache int, e *Expr) (types.Value, error) {
	return w.Context.once(cache, func(*Context) (types.Value, error) { return ask(w, e.Eval) })
}

// rowSet returns the session's rows of a subquery.
func (w *worker) rowSet(s *Subquery) (*rowSet, error) {
	shared, err := ask(w, s.rowSet)
	if err != nil {
		return nil, err
	}
	own := *shared
	own.keys = shared.keys.forWorker()
	w.caches[s.Cache] = &own
	return &own, nil
}

// scan takes the place of the pipeline's source. It emits the rows of the worker's piece.
func (w *worker) scan(emit func() error) error {
	c, scan := &w.Context, w.job.scan
	keepsKey := scan.Key != 0 || scan.Table.MayKeepKey(scan.Slots)
	decoder := scan.Table.NewDecoder(scan.Slots)
	visit := func(key base.Key, stored []byte) error {
		if keepsKey {
			key = key.Clone()
		}
		if err := c.step(len(stored)); err != nil {
			return err
		} else if err := decoder.Decode(key, stored, c.slots); err != nil {
			return err
		} else if ok, err := scan.admit(c, key, stored); !ok {
			return err
		}
		return emit()
	}
	if scan.Index != scan.Table.Primary {
		return w.scanIndex(visit)
	}
	return w.read(visit)
}

// read visits the keys of the worker's piece.
func (w *worker) read(visit func(key base.Key, stored []byte) error) error {
	c, scan := &w.Context, w.job.scan
	only := scan.Index.TableFilter()
	rest, err := w.sweep.sweeper.Scan(c.ctx(), kv.KeySet{Span: w.job.span, Only: only}, w.job.filter, visit)
	if err != nil || rest.Empty() {
		return err
	}
	for q := (kv.Query{Spans: []base.Span{rest}, Only: only, Pushdown: w.job.filter}); len(q.Spans) > 0; {
		page, err := ask(w, func(c *Context) (kv.Page, error) { return scan.readPage(c, q, 0) })
		for i := 0; i < len(page.Rows) && err == nil; i++ {
			err = visit(page.Rows[i].Key, page.Rows[i].Row)
		}
		if err != nil {
			return err
		}
		q.Spans = page.Rest
	}
	return nil
}

// handOver sends the rows that run emits to the session. Those that come before an error are sent too.
func (w *worker) handOver(slots []Slot, run func(emit func() error) error) error {
	batch := new(buffer)
	send := func() error {
		// A batch of large rows takes up the places of as many others as it outweighs. So it counts here until it is taken.
		full := batch
		batch = &buffer{values: make([]types.Value, 0, len(full.values)+len(slots))}
		defer w.Grow(-full.bytes)
		for range min(max(full.bytes/batchBytes, 1), cap(w.job.batches)+1) {
			select {
			case w.job.batches <- full:
				full = new(buffer)
			case <-w.ctx().Done():
				return w.ctx().Err()
			}
		}
		return nil
	}
	skip := w.job.skip
	err := run(func() error {
		if skip > 0 {
			skip--
			return nil
		}
		if err := batch.add(&w.Context, slots); err != nil || batch.bytes < batchBytes {
			return err
		}
		return send()
	})
	return cmp.Or(send(), err)
}

// borrowedNames is the session's types.Names, for a worker.
type borrowedNames struct{ w *worker }

func (n borrowedNames) OIDOf(kind *types.Type, name string) (types.OID, error) {
	return ask(n.w, func(c *Context) (types.OID, error) { return c.Env.Names.OIDOf(kind, name) })
}

// NameOf and HidesBuiltInType go unanswered only once the sweep has ended, when nobody takes the worker's rows.
func (n borrowedNames) NameOf(kind *types.Type, oid types.OID) (string, bool) {
	name, _ := ask(n.w, func(c *Context) (*string, error) {
		if name, ok := c.Env.Names.NameOf(kind, oid); ok {
			return &name, nil
		}
		return nil, nil
	})
	return *cmp.Or(name, new("")), name != nil
}

func (n borrowedNames) HidesBuiltInType(name string) bool {
	hides, _ := ask(n.w, func(c *Context) (bool, error) {
		path, ok := c.Env.Names.(interface{ HidesBuiltInType(name string) bool })
		return ok && path.HidesBuiltInType(name), nil
	})
	return hides
}
