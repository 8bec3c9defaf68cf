package session

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/budget"
	"regionfast/internal/sql/bulk"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/sqlerr"
)

// This file is ddl.Loading.

// bulkLoader runs COPY, and writes the rows of other large statements in bulk. A load ends with its transaction, so the
// loader's only state is transaction.loads.
type bulkLoader struct{ s *Session }

// loadSizes says which work is done in bulk. Tests make them small.
type loadSizes struct {
	// A table with more rows or bytes than these is rewritten by a load.
	largeRows, largeBytes int
	// A COPY with so much data goes in blocks, or into a space of its own, if it can: see loader_copy_route.go.
	blocksFrom, spaceFrom int
	spaceInBlockFrom      int // is spaceFrom in a transaction block
	// One commit is expected to take at most so much of the memory for transactions, and of that for statements.
	oneCommit, oneStatement int
	runBytes                int
	// An INSERT with so many rows may change over to those routes: see loader_large_insert.go.
	divertFrom int
	// Other nodes help with a table that has more than shareBytes: see schema_distributed_work.go.
	shareBytes int64
	// triesAhead bounds the runs of one statement that work ahead, each of which may be in vain.
	triesAhead uint8
}

// A commit takes about so much memory for each byte of its rows, and for each key that it inserts, or has in a block.
const perByte, perInsert, perBlockRow = 4, 400, 120

func loadSizesFor(statementMemory, transactionMemory int64) loadSizes {
	const most = 1 << 30 // beyond which a commit would not fit in its messages
	statements := int(min(statementMemory, most))
	return loadSizes{
		largeRows: 10_000, largeBytes: 4 << 20, blocksFrom: 64 << 10, spaceFrom: 16 << 20, spaceInBlockFrom: 1 << 20,
		oneCommit: int(min(cmp.Or(transactionMemory, most), most)) / 4 * 3, oneStatement: statements / 2,
		runBytes: statements / 4 / bulk.RunsHeld, divertFrom: 2048, shareBytes: 1 << 30, triesAhead: 3,
	}
}

// leastLoadSizes send two rows in blocks, and a few more into a load.
var leastLoadSizes = loadSizes{
	largeRows: 1, largeBytes: 1 << 20, blocksFrom: 1, spaceFrom: 16, spaceInBlockFrom: 1, oneCommit: 2000, oneStatement: 400,
	runBytes: 64 << 10, divertFrom: 1, shareBytes: 1 << 30, triesAhead: 3,
}

func (e *Engine) source(x *catalog.Index) bulk.Source {
	return bulk.Source{DB: e.config.DB, Cluster: e.config.Cluster, Rows: x, Span: x.Span()}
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
	load, err := c.loader.beginLoad(func(ctx context.Context) (*catalog.Load, error) {
		return c.pin.NewLoad(ctx, tables, c.schema.turnAside)
	})
	return load.Space, err
}

func (c changer) BeginIndexLoad(t *catalog.Table) (number uint32, _ error) {
	load, err := c.loader.beginLoad(func(ctx context.Context) (*catalog.Load, error) {
		return c.pin.NewIndexLoad(ctx, t, c.schema.turnAside)
	})
	return load.IndexNumber(), err
}

// restsAfter is how long after its last write a table is taken to be at rest.
const restsAfter = 10 * time.Second

func (c changer) IsWritten(t *catalog.Table) (bool, error) {
	now, err := kv.Now(c.env.Context, c.engine.config.DB)
	if err != nil || c.IsLoading(t) {
		return false, err
	}
	since := now.Add(-restsAfter)
	if t.Loaded != nil {
		since = max(since, min(t.Loaded.Ended, t.Written))
	}
	if written, isTiny, err := c.loader.beginsWithWriteAfter(t, since); written || isTiny || err != nil {
		return written, err
	}
	written, err := c.loader.isWrittenBetween(t, since, now)
	if errors.Is(err, kv.ErrTooOld) && since < t.Written { // its last change has discarded keys near by
		return c.loader.isWrittenBetween(t, t.Written, now)
	}
	return written, err
}

// isOfRewrite reports whether a write may be from a schema change that only moved the rows. A table that still has its
// first keys has had none: the rows that came with it are a writer's, as if they had been inserted a moment later.
func isOfRewrite(t *catalog.Table, written base.Timestamp) bool {
	return written == t.Written && t.Primary.Number != 0
}

// beginsWithWriteAfter looks at a table's first rows. A read sees a commit at once, whereas the changes wait for its
// ranges to hear of it, which on a quiet table takes most of a second. If it has no other rows, the changes could add only
// deletes, and work on so few rows is not worth that wait: a new schema has thousands of indexes and keys.
func (ld *bulkLoader) beginsWithWriteAfter(t *catalog.Table, after base.Timestamp) (written, isTiny bool, _ error) {
	const firstRows = 16
	txn := ld.s.engine.config.DB.Begin(kv.Options{})
	defer txn.Rollback()
	rows, rest, err := t.Primary.Scan(ld.s.env.Context, txn, t.Primary.Span(), firstRows)
	written = slices.ContainsFunc(rows, func(r kv.Pair) bool { return r.Written > after && !isOfRewrite(t, r.Written) })
	return written, rest.Empty() && len(rows) < firstRows, err
}

// isWrittenBetween leaves out the writes of a rewrite.
func (ld *bulkLoader) isWrittenBetween(t *catalog.Table, after, through base.Timestamp) (bool, error) {
	query := kv.ChangeQuery{
		Spans: []base.Span{t.Primary.Span()}, After: max(after, 0), Through: through, Mode: kv.NewestChange,
		MaxBytes: 64 << 10,
	}
	counts := func(c kv.Change) bool { return !isOfRewrite(t, c.Version.Time) && t.Primary.TableFilter().Holds(c.Key) }
	for len(query.Spans) > 0 {
		page, err := ld.s.engine.config.Cluster.Changes(ld.s.env.Context, query)
		if err != nil || slices.ContainsFunc(page.Changes, counts) {
			return err == nil, err
		}
		query.Spans = page.Rest
	}
	return false, nil
}

func (c changer) CopyPlacement(from, to *catalog.Table) error {
	return c.placer.CopyPlacement([]*catalog.Table{from}, []*catalog.Table{to})
}

func (c changer) IsLoading(t *catalog.Table) bool { return c.loader.loadOf(t) != nil }

func (ld *bulkLoader) loadOf(t *catalog.Table) *catalog.Load {
	for _, l := range ld.s.txn.loads {
		if l.Holds(t) {
			return l.Load
		}
	}
	return nil
}

func (ld *bulkLoader) loadOfIndex(x *catalog.Index) *catalog.Load {
	i := slices.IndexFunc(ld.s.txn.loads, func(l *ownLoad) bool { return l.Span() == x.Span() })
	return ld.s.txn.loads[i].Load
}

func (c changer) RelyOn(tables ...*catalog.Table) error {
	if err := c.schema.catchUp(); err != nil {
		return err
	}
	for _, t := range tables {
		if c.replication.isWithheld(t) { // its rows are read past the shield
			return catalog.ErrAwaitSubscription
		}
		c.Txn().RelyOn(kv.KeySet{Span: t.Primary.Span(), Only: t.Primary.TableFilter()})
	}
	return nil
}

func (c changer) EachPage(x *catalog.Index, order ddl.PageOrder, visit func([]kv.Pair) error) error {
	source := c.engine.source(x)
	switch order {
	case ddl.InOrder:
		return source.Each(c.env.Context, 1, visit)
	case ddl.OneByOne:
		return source.Each(c.env.Context, bulk.Readers, visit)
	}
	return source.Read(c.env.Context, bulk.Readers, func(_ context.Context, p bulk.Page) error { return visit(p.Rows) })
}

func (c changer) AllHaveParents(in catalog.Scope, t *catalog.Table, key *catalog.ForeignKey) (bool, error) {
	p, err := plan.ParentKeys(in, t, key)
	if err != nil {
		return false, err
	}
	own := func(share *rowShare) error { return c.loader.findParents(in, t, share) }
	if c.schema.mayShare(t, p) {
		_, err = c.schema.shareOut(t, rowShare{Key: key}, own, func(int) {})
	} else {
		err = own(&rowShare{Span: t.Primary.Span(), Key: key})
	}
	if _, ofSomeRow := err.(*sqlerr.Error); ofSomeRow || err == errNoParent {
		return false, nil
	}
	return err == nil, err
}

// findParents is AllHaveParents for a share.
func (ld *bulkLoader) findParents(in catalog.Scope, t *catalog.Table, share *rowShare) error {
	s := ld.s
	source, err := s.engine.sourceOf(t, share)
	_, parents := in.Index(share.Key.ParentIndex)
	if err != nil || parents == nil {
		return ddl.ErrGone
	}
	p, err := plan.ParentKeys(in, t, share.Key)
	if err != nil {
		return err
	}
	var memory budget.Share
	defer memory.Release(&s.account)
	config, err := ld.bulkConfig(&memory)
	if err != nil {
		return err
	}
	parentsOf := func(ctx context.Context, rows []kv.Pair) ([]base.Key, error) {
		twin := s.schema.twin(ctx)
		defer twin.closeInternal()
		return exec.NewIndexer(p, *twin.newContext()).Parents(rows)
	}
	all, err := source.AllHaveParents(s.env.Context, config.RunBytes*bulk.RunsHeld, parents, parentsOf)
	if err == nil && !all {
		return errNoParent
	}
	return err
}

func (c changer) RunOn(p *exec.Plan, rows []kv.Pair) error {
	run := c.newContext()
	run.Given = rows
	return run.Run(p, nil, emitNothing)
}

// bulkConfig covers the memory of a bulk.Writer. Its runs are shorter if others hold much of the node's memory.
func (ld *bulkLoader) bulkConfig(share *budget.Share) (bulk.Config, error) {
	const shortestRun = 256 << 10
	e := ld.s.engine
	spare := int(e.budget.Limit()/4*3 - e.budget.Used()) // the jobs of a restore must leave room for other statements
	run := min(e.loadSizes.runBytes, max(spare/3/bulk.RunsHeld, shortestRun))
	pressure := func() time.Duration { return e.config.Scheduler.Pressure(e.config.Queueing()) }
	config := bulk.Config{
		Cluster: e.config.Cluster, Queueing: pressure, Pace: &e.loadPace, RunBytes: run,
		Spill: e.config.Spilling.Folder, Holder: &ld.s.memory.holds.files, MergedRuns: bulk.MostRuns,
	}
	return config, share.Cover(&ld.s.account, run*bulk.RunsHeld)
}

// describeDuplicate returns PostgreSQL's error for a row that a plan has given to a sink.
func (ld *bulkLoader) describeDuplicate(p *exec.Plan, d *bulk.Duplicate) error {
	s := ld.s
	if d.Row.Row == nil {
		ops := []kv.Op{d.Target.Table.Primary.Get(d.Stored)}
		if err := cmp.Or(s.schema.catchUp(), s.Txn().Do(s.env.Context, ops)); err != nil {
			return err
		}
		d.Row.Row = ops[0].Row
	}
	return s.newContext().Duplicate(p, d.Target, d.Index, d.Row)
}
