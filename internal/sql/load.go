package sql

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/sleep"
	"regionfast/internal/kv"
	"regionfast/internal/kv/retention"
	"regionfast/internal/kv/retry"
	"regionfast/internal/sql/budget"
	"regionfast/internal/sql/bulk"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/sqlerr"
)

// This file is ddl.Loading, and the life of a catalog.Load.

// A load gives a sign of life so often, and is abandoned after strandedIdleFor without one.
const loadLifeEvery = 20 * time.Second

// loadSizes says which work is done in bulk. Tests make them small.
type loadSizes struct {
	// A table with more rows or bytes than these is rewritten by a load.
	largeRows, largeBytes int
	// A COPY with so much data goes in blocks, or into a space of its own, if it can: see copyroute.go.
	blocksFrom, spaceFrom int
	// One commit is expected to take at most so much of the memory for transactions, and of that for statements.
	oneCommit, oneStatement int
	runBytes                int
}

// A commit takes about so much memory for each byte of its rows, and for each key that it inserts, or has in a block.
const perByte, perInsert, perBlockRow = 4, 400, 120

func loadSizesFor(statementMemory, transactionMemory int64) loadSizes {
	const most = 1 << 30 // beyond which a commit would not fit in its messages
	statements := int(min(statementMemory, most))
	return loadSizes{
		largeRows: 10_000, largeBytes: 4 << 20, blocksFrom: 64 << 10, spaceFrom: 16 << 20,
		oneCommit: int(min(cmp.Or(transactionMemory, most), most)) / 4 * 3, oneStatement: statements / 2,
		runBytes: statements / 4 / bulk.RunsHeld,
	}
}

// ownLoad is a load that the open transaction has begun.
type ownLoad struct {
	*catalog.Load
	heard retention.Heard // of unsafe recoveries, any of which may have lost some of its rows
	end   context.CancelFunc
}

func (e *Engine) source(x *catalog.Index) bulk.Source {
	return bulk.Source{DB: e.config.DB, Cluster: e.config.Cluster, Rows: x}
}

func (c changer) Large(t *catalog.Table) (bool, error) {
	sizes := c.engine.loadSizes
	return c.engine.source(t.Primary).Exceeds(c.env.Context, sizes.largeRows, sizes.largeBytes)
}

func (c changer) Huge(t *catalog.Table) (bool, error) {
	sizes := c.engine.loadSizes
	keys := min(sizes.oneCommit/2/perInsert, sizes.oneStatement/perBlockRow)
	bytes := min(sizes.oneCommit/2/perByte, sizes.oneStatement)
	return c.engine.source(t.Primary).Exceeds(c.env.Context, keys/(1+len(t.Indexes)), bytes)
}

func (c changer) MayBeFed(t *catalog.Table) bool {
	allTables := c.engine.wideSlots.mayExist()
	return c.pin.Snapshot().MayBeFed(t, allTables) || c.pin.Committed().MayBeFed(t, allTables)
}

func (c changer) BeginLoad(tables ...*catalog.Table) (space uint32, _ error) {
	e := c.engine
	ctx := c.env.Context
	heard := retention.HeardOf(e.config.Cluster)
	load, err := c.pin.BeginLoad(ctx, tables)
	if err != nil {
		return 0, err
	}
	living, end := context.WithCancel(e.background)
	c.txn.loads = append(c.txn.loads, ownLoad{load, heard, end})
	go func() {
		for sleep.For(living, loadLifeEvery) == nil {
			_ = load.ShowLife(living, e.config.DB) // the next may do
		}
	}()
	bounds := []base.Key{load.Span().Start, load.Span().End}
	return load.Space, retry.ThroughFailover(ctx, func() error { return e.config.Cluster.Divide(ctx, bounds) })
}

func (c changer) IsWritten(t *catalog.Table) (bool, error) {
	const lately = 10 * time.Second
	config := &c.engine.config
	now, err := kv.Now(c.env.Context, config.DB)
	query := kv.ChangeQuery{
		Spans: []base.Span{t.Primary.Span()}, After: max(now.Add(-lately), t.Written), Through: now,
		Mode: kv.NewestChange, MaxBytes: 64 << 10,
	}
	for err == nil && len(query.Spans) > 0 && !c.IsLoading(t) {
		var page kv.ChangePage
		page, err = config.Cluster.Changes(c.env.Context, query)
		if slices.ContainsFunc(page.Changes, func(change kv.Change) bool { return t.Primary.Member().Holds(change.Key) }) {
			return true, nil
		}
		query.Spans = page.Rest
	}
	return false, err
}

func (c changer) CopyPlacement(from, to *catalog.Table) error {
	return c.placer.CopyPlacement([]*catalog.Table{from}, []*catalog.Table{to})
}

func (c changer) IsLoading(t *catalog.Table) bool { return c.loadOf(t) != nil }

func (s *Session) loadOf(t *catalog.Table) *catalog.Load {
	for _, l := range s.txn.loads {
		if l.Holds(t) {
			return l.Load
		}
	}
	return nil
}

func (c changer) RelyOn(t *catalog.Table) error {
	if err := c.catchUp(); err != nil {
		return err
	}
	c.Txn().RelyOn(kv.KeySet{Span: t.Primary.Span(), Only: t.Primary.Member()})
	return nil
}

func (c changer) EachPage(x *catalog.Index, inOrder bool, visit func([]kv.Pair) error) error {
	readers := bulk.Readers
	if inOrder {
		readers = 1
	}
	return c.engine.source(x).Each(c.env.Context, readers, visit)
}

func (c changer) AllHaveParents(t *catalog.Table, key *catalog.ForeignKey) (bool, error) {
	p, err := plan.ParentKeys(c.Scope(), t, key)
	if err != nil {
		return false, err
	}
	var share budget.Share
	defer share.Release(&c.account)
	config, err := c.bulkConfig(&share)
	if err != nil {
		return false, err
	}
	parentsOf := func(ctx context.Context, rows []kv.Pair) ([]base.Key, error) {
		twin := c.twin(ctx)
		defer twin.closeInternal()
		return exec.NewIndexer(p, *twin.newContext()).Parents(rows)
	}
	all, err := c.engine.source(t.Primary).AllHaveParents(c.env.Context, config.RunBytes*bulk.RunsHeld, parentsOf)
	if _, ofSomeRow := err.(*sqlerr.Error); ofSomeRow {
		return false, nil
	}
	return all, err
}

func (c changer) RunOn(p *exec.Plan, rows []kv.Pair) error {
	run := c.newContext()
	run.Given = rows
	return run.Run(p, nil, func() error { return nil })
}

func (c changer) Load(t *catalog.Table, p *exec.Plan, pages ddl.Pages) error {
	c.pin.KeepNumbers(t)
	index := t.Primary
	if backfill, ok := p.Root.(*exec.Backfill); ok {
		index = backfill.Index.Def
	}
	count := c.showBuild(t, index)
	defer c.showProgress(nil)
	run := c.newContext()
	err := c.fill(c.loadOf(t), p, func(sink *bulk.Sink, flush func() error) error {
		run.Sink = sink
		return pages(func(rows []kv.Pair) error {
			// A default may be far larger than the row that it is added to.
			const rowsPerFlush = 256
			for run.Given = range slices.Chunk(rows, rowsPerFlush) {
				if err := run.Run(p, nil, func() error { return nil }); err != nil {
					return err
				} else if err := flush(); err != nil {
					return err
				}
			}
			count(len(rows))
			return nil
		})
	})
	if duplicate, ok := errors.AsType[*bulk.Duplicate](err); ok {
		return c.describeDuplicate(p, duplicate)
	} else if err != nil {
		return err
	}
	return c.catchUp()
}

// fill writes into a load whatever produce gives a plan's sink. That calls flush between rows.
func (s *Session) fill(load *catalog.Load, p *exec.Plan, produce func(_ *bulk.Sink, flush func() error) error) error {
	e := s.engine
	var share budget.Share
	defer share.Release(&s.account)
	config, err := s.bulkConfig(&share)
	if err != nil {
		return err
	}
	sink := bulk.NewSink(p)
	config.Write = func(ctx context.Context, worker int, chunk bulk.Chunk) error {
		return sink.WriteChunk(ctx, e.config.DB, load, worker, chunk)
	}
	writer := bulk.NewWriter(s.env.Context, config)
	defer writer.Cancel()
	sink.To = &writer.Buffer
	caughtUp := time.Now()
	flush := func() error {
		if time.Since(caughtUp) < loadLifeEvery {
			return writer.Flush()
		}
		caughtUp = time.Now() // or what the transaction has read would be too old to be checked at its commit
		return cmp.Or(s.catchUp(), writer.Flush())
	}
	if err := produce(sink, flush); err != nil {
		return err
	}
	return writer.Finish()
}

// bulkConfig covers the memory of a bulk.Writer. Its runs are shorter if others hold much of the node's memory.
func (s *Session) bulkConfig(share *budget.Share) (bulk.Config, error) {
	const shortestRun = 256 << 10
	e := s.engine
	free := int(e.budget.Limit - e.budget.Used())
	run := min(e.loadSizes.runBytes, max(free/4/bulk.RunsHeld, shortestRun))
	pressure := func() time.Duration { return e.config.Scheduler.Pressure(e.config.Queueing()) }
	config := bulk.Config{Cluster: e.config.Cluster, Queueing: pressure, RunBytes: run}
	return config, share.Cover(&s.account, run*bulk.RunsHeld)
}

// describeDuplicate returns PostgreSQL's error for a row that a plan has given to a sink.
func (s *Session) describeDuplicate(p *exec.Plan, d *bulk.Duplicate) error {
	if d.Row.Row == nil {
		ops := []kv.Op{d.Target.Table.Primary.Get(d.Row.Key)}
		if err := s.Txn().Do(s.env.Context, ops); err != nil {
			return err
		}
		d.Row.Row = ops[0].Row
	}
	return s.newContext().Duplicate(p, d.Target, d.Index, d.Row)
}

// completeLoads comes before the commit. A load whose statement was undone, or whose tables are gone, is left out.
func (s *Session) completeLoads() error {
	for _, l := range s.txn.loads {
		if !l.UsedBy(s.pin.Snapshot()) {
			continue
		} else if retention.HeardOf(s.engine.config.Cluster) != l.heard {
			return catalog.ErrOvertaken
		} else if err := l.Complete(s.env.Context, s.txn.kv); err != nil {
			return err
		}
	}
	return nil
}

// endLoads is called when the transaction has ended, or can no longer commit.
func (s *Session) endLoads() {
	for _, l := range s.txn.loads {
		l.end()
		go s.engine.endLoad(l.Load)
	}
	s.txn.loads = nil
}

// endLoad discards a load unless it was completed, and removes its note. If it fails, any node does that later.
func (e *Engine) endLoad(load *catalog.Load) {
	const tries = 10
	db := e.config.DB
	var abandoned bool
	_ = e.persist(tries, func(ctx context.Context) (err error) {
		abandoned, err = load.Abandon(ctx, e.catalog)
		if abandoned {
			err = retention.Discard(ctx, db, e.config.Cluster, load.Span())
		}
		if err != nil {
			return err
		}
		return load.Tidy(ctx, db)
	})
	for i := 0; abandoned && i < len(load.Guests); i++ {
		e.deleteStranded(base.Key(load.Guests[i].Key))
	}
}

// endSilentLoads ends those of nodes that have died. Any that it misses wait for the next call.
func (e *Engine) endSilentLoads(ctx context.Context, silence time.Duration) {
	loads, _ := catalog.SilentLoads(ctx, e.config.DB, silence)
	for _, load := range loads {
		e.endLoad(load)
	}
}
