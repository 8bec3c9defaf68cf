package session

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/kv"
	"regionfast/internal/sql/budget"
	"regionfast/internal/sql/bulk"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// filling is one plan writing into a load. The session runs the plan with the sink, and calls flush between rows. Or else
// it leaves that to twins, and waits.
type filling struct {
	s        *Session
	sink     *bulk.Sink
	share    budget.Share // covers the writer
	forTwins *exec.Plan   // which uses no table, since the session does that for them

	mu       sync.Mutex // while twins are at work, it guards the session and these
	writer   *bulk.Writer
	caughtUp time.Time
	all      []*encoder
	idle     []*encoder
}

// encoder is a twin that turns rows into keys and values, on any goroutine.
type encoder struct {
	*Session
	plan *exec.Plan
	sink *bulk.Sink
}

func (e *encoder) encode(input []types.Value) error { return e.run.Run(e.plan, input, emitNothing) }

func emitNothing() error { return nil }

// fill writes into a load whatever produce has a plan make.
func (ld *bulkLoader) fill(load *catalog.Load, p *exec.Plan, produce func(*filling) error) error {
	f, err := ld.newFilling(load, p, bulk.NewSink(p), new(rowShare))
	if err != nil {
		return err
	}
	defer f.close()
	if err := produce(f); err != nil {
		return err
	}
	return f.writer.Finish()
}

// newFilling has a sink write into a load. The filling must be closed.
func (ld *bulkLoader) newFilling(load *catalog.Load, p *exec.Plan, sink *bulk.Sink, share *rowShare) (*filling, error) {
	f := &filling{s: ld.s, sink: sink, forTwins: p.WithoutTables(), caughtUp: time.Now()}
	config, err := ld.bulkConfig(&f.share)
	if err != nil {
		return nil, err
	}
	config.IsShare = share.Number > 1
	sink.Again = share.Again
	name := rand.Text()[:8] // so that no other filling has the same receipts
	config.Write = func(ctx context.Context, worker int, chunk bulk.Chunk) error {
		return sink.WriteChunk(ctx, ld.s.engine.config.DB, load, fmt.Sprint(name, worker), chunk)
	}
	f.writer = bulk.NewWriter(ld.s.env.Context, config)
	sink.To = &f.writer.Buffer
	return f, nil
}

// close may be called twice.
func (f *filling) close() {
	for _, e := range f.all {
		e.closeInternal()
	}
	f.all = nil
	f.writer.Cancel()
	f.share.Release(&f.s.account)
}

func (f *filling) flush() error {
	const catchUpEvery = 5 * time.Second
	if time.Since(f.caughtUp) < catchUpEvery {
		return f.writer.Flush()
	}
	f.caughtUp = time.Now() // so that a transaction which can no longer commit ends soon
	return cmp.Or(f.s.schema.catchUp(), f.writer.Flush())
}

func (f *filling) suitsTwins() bool { return suitsTwins(f.forTwins, f.sink.Unchecked) }

// suitsTwins reports whether a plan needs nothing of the transaction, and makes the same rows in any order.
func suitsTwins(p *exec.Plan, withoutParents bool) bool {
	hasParents := func(t *exec.Target) bool { return len(t.Parents) > 0 }
	return !p.Volatile && !p.ReadsSession && !p.UsesRoutine &&
		(withoutParents || !slices.ContainsFunc(exec.LoadTargets(p), hasParents))
}

// borrow returns an encoder that nobody else is using.
func (f *filling) borrow() *encoder {
	f.mu.Lock()
	defer f.mu.Unlock()
	if last := len(f.idle) - 1; last >= 0 {
		e := f.idle[last]
		f.idle = f.idle[:last]
		return e
	}
	e := &encoder{f.s.schema.twin(f.s.env.Context), f.forTwins, f.sink.Copy()}
	e.run.Sink = e.sink
	f.all = append(f.all, e)
	return e
}

// giveBack passes an encoder's rows to the writer.
func (f *filling) giveBack(e *encoder) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.writer.Take(e.sink.To)
	f.idle = append(f.idle, e)
	return f.flush()
}

// runOn runs a plan on some rows of a table. Any goroutine may call it if the filling suitsTwins.
func (f *filling) runOn(p *exec.Plan, rows []kv.Pair) error {
	// A default may be far larger than the row that it is added to.
	const rowsPerFlush = 256
	for some := range slices.Chunk(rows, rowsPerFlush) {
		if err := f.runOnFew(p, some); err != nil {
			return err
		}
	}
	return nil
}

func (f *filling) runOnFew(p *exec.Plan, rows []kv.Pair) error {
	if !f.suitsTwins() {
		run := f.s.newContext()
		run.Sink, run.Given = f.sink, rows
		return cmp.Or(run.Run(p, nil, emitNothing), f.flush())
	}
	e := f.borrow()
	e.run.Given = rows
	if err := e.encode(nil); err != nil {
		return err
	}
	return f.giveBack(e)
}

func (c changer) Load(from, to *catalog.Table, p *exec.Plan, pages ddl.Pages) (err error) {
	index := to.Primary
	if backfill, ok := p.Root.(*exec.Backfill); ok {
		index = backfill.Index.Def
	}
	load := c.loader.loadOf(to)
	if load == nil {
		load = c.loader.loadOfIndex(index)
	} else if c.pin.Locked() {
		c.pin.KeepNumbers(to)
	}
	count := c.presence.showBuild(to, index)
	defer c.presence.showProgress(nil)
	if suitsTwins(p, false) && c.schema.mayShare(from, p) {
		err = c.loader.loadInShares(load, from, to, p, count)
	} else {
		err = c.loader.fill(load, p, func(f *filling) error {
			order := ddl.OneByOne
			if p.Volatile || index == to.Primary && !to.HasPrimaryKey() { // the order shows, in serial numbers or in scans
				order = ddl.InOrder
			} else if f.suitsTwins() {
				order = ddl.SideBySide
			}
			return pages(order, func(rows []kv.Pair) error {
				defer count(len(rows))
				return f.runOn(p, rows)
			})
		})
	}
	if duplicate, ok := errors.AsType[*bulk.Duplicate](err); ok {
		return c.loader.describeDuplicate(p, duplicate)
	} else if err != nil {
		return err
	}
	return c.schema.catchUp()
}

// loadInShares is Load for a statement that works ahead, and so only adds an index or a primary key.
func (ld *bulkLoader) loadInShares(load *catalog.Load, from, to *catalog.Table, p *exec.Plan, show func(rows int)) error {
	s := ld.s
	ctx := s.env.Context
	err := kv.Update(ctx, s.engine.config.DB, func(txn kv.Txn) error {
		load.PutDefinitions(txn, from, to)
		return nil
	})
	if err != nil { // of the client's own transaction, nothing is in doubt
		return cmp.Or(ctx.Err(), fmt.Errorf("%w: the load could not begin: %v", kv.ErrUnavailable, err))
	}
	work := rowShare{Load: &catalog.Load{Space: load.Space}}
	if backfill, ok := p.Root.(*exec.Backfill); ok {
		work.Index = backfill.Index.Def.ID
	}
	var missing atomic.Int64
	count := func(rows int) {
		missing.Add(int64(rows))
		show(rows)
	}
	repeated, err := s.schema.shareOut(from, work, func(share *rowShare) error { return s.schema.loadShare(from, p, share, count) }, count)
	if err != nil || !repeated || work.Index != 0 {
		return err
	}
	// A share that was done again has taken any row that equals one of its own for that one.
	err = s.engine.source(to.Primary).Read(ctx, bulk.Readers, func(_ context.Context, page bulk.Page) error {
		missing.Add(-int64(len(page.Rows)))
		return nil
	})
	if err == nil && missing.Load() != 0 {
		duplicate := sqlerr.New(sqlerr.UniqueViolation, "could not create unique index %q", to.Primary.Name)
		duplicate.Table, duplicate.Constraint = to.Name, to.Primary.Name
		return duplicate.WithDetail("Some rows are equal in all their columns.")
	}
	return err
}
