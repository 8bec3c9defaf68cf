package session

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/base/sleep"
	"regionfast/internal/kv"
	"regionfast/internal/kv/retry"
	"regionfast/internal/sql/audit"
	"regionfast/internal/sql/backfill"
	"regionfast/internal/sql/budget"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/sqlerr"
)

// An online change is made in the steps that package ddl describes. Whoever works on one holds a lock that
// stands for it, which a range lets go of when that node dies. Every node looks now and then for a change
// whose lock is free, and takes it over. The lock only saves work: two nodes at one change do no harm.

// changeOnline makes a schema change while others go on writing.
func (sc *schemaChanges) changeOnline(n *pg.Node, tag string) error {
	s := sc.s
	s.runner.letAnswersStand()
	var jobs []ddl.Job
	err := sc.alterBy(n, tag, func() (err error) {
		s.auditor.auditSchemaChange(tag, n)
		if jobs, err = ddl.Begin(changer{s}, n); jobs != nil {
			sc.gentlyUnlessKeysRetire()
		}
		return err
	})
	if err != nil || jobs == nil {
		return err
	}
	for i := 0; i < len(jobs) && err == nil; i++ {
		err = sc.ownJob(jobs[i])
	}
	if err != nil && !errors.Is(err, errLeftToOthers) {
		s.auditor.auditAside(audit.Schema, tag, "it failed after it had begun, with "+string(sqlerr.From(err).Code))
	}
	return err
}

var errLeftToOthers = errors.New("could not be undone, and another node will take it over")

// ownJob carries out a job of the client's statement, or else removes it.
func (sc *schemaChanges) ownJob(job ddl.Job) (err error) {
	s := sc.s
	if wanted := job; wanted.ID == 0 {
		err = sc.alter(stepTag, func() (err error) {
			defer sc.gentlyUnlessKeysRetire()
			job, err = ddl.BeginRebuild(changer{s}, wanted)
			return err
		})
	}
	if err != nil || job.ID == 0 {
		return err
	}
	claim, _ := s.engine.claim(s.env.Context, job)
	defer claim.Rollback()
	if err = sc.carryOut(job); err == nil {
		return nil
	}
	// The statement's own context may be what has ended. Its error must not leave the change made, nor about to be.
	defer func(ctx context.Context) { s.env.Context = ctx }(s.env.Context)
	switch finished, failure := sc.abandon(job); {
	case finished:
		return nil
	case failure != nil && !errors.Is(failure, ddl.ErrGone) && !job.Keep:
		return fmt.Errorf("%w: the schema change failed (%v) but %w", kv.ErrAmbiguous, err, errLeftToOthers)
	}
	return err
}

// gentlyUnlessKeysRetire follows a step. Nobody may go on using keys that are about to be discarded.
func (sc *schemaChanges) gentlyUnlessKeysRetire() {
	if len(sc.s.pin.Garbage(nil)) == 0 {
		sc.s.pin.Gently()
	}
}

func (sc *schemaChanges) alter(tag string, change func() error) error {
	return sc.alterBy(new(pg.Node), tag, change)
}

// alterBy is alter for the step that adds what a client has written, to which the catalog's limits apply.
func (sc *schemaChanges) alterBy(n *pg.Node, tag string, change func() error) error {
	return retry.WhileRefused(sc.s.env.Context, func() error {
		return sc.ownTransaction(func() error { return sc.changeCatalogBy(n, tag, change) })
	})
}

// stepTag is the command that a later step of a job counts as.
const stepTag = "ALTER TABLE"

// claim tries for a job's lock, which is held until the transaction is rolled back.
func (e *Engine) claim(ctx context.Context, job ddl.Job) (_ kv.Txn, got bool) {
	txn := e.config.DB.Begin(kv.Options{})
	ops := []kv.Op{{Kind: kv.Lock, Wait: kv.SkipLocked, Key: catalog.LockKey(job.ID)}}
	return txn, txn.Do(ctx, ops) == nil && ops[0].Done
}

// carryOut takes a job that has begun to its end.
func (sc *schemaChanges) carryOut(job ddl.Job) error {
	for tries := 1; ; tries++ {
		if err := sc.carryOutOnce(job); !errors.Is(err, ddl.ErrRewritten) || tries == maxAttempts {
			return err
		}
	}
}

func (sc *schemaChanges) carryOutOnce(job ddl.Job) error {
	s := sc.s
	ctx := s.env.Context
	var checked ddl.Checked
	step := func(change func(ddl.Session, ddl.Job) error) error {
		return retry.ThroughFailover(ctx, func() error {
			return sc.alter(stepTag, func() error {
				defer sc.gentlyUnlessKeysRetire()
				return change(changer{s}, job)
			})
		})
	}
	obeyed, err := s.engine.enforce(ctx, job.Table, job.Parent)
	if err == nil && job.Index {
		if err = step(ddl.StartWriting); err == nil {
			obeyed, err = s.engine.enforce(ctx, job.Table)
		}
	}
	switch {
	case err != nil:
	case job.Index:
		err = ddl.ErrGone
		if table, index := obeyed.Index(job.ID); index != nil {
			s.pin.Reset(s.engine.catalog) // or the table would turn away a function of the index that reads it
			scope := s.Scope()
			scope.Snapshot = obeyed
			err = ddl.WithoutCopysName(sc.backfill(scope, table, index), table, index)
			if errors.Is(err, ddl.ErrGone) { // the next try finds out whether the index has only moved
				err = ddl.ErrRewritten
			}
		}
	default:
		err = retry.ThroughFailover(ctx, func() error {
			return s.engine.holdingHistory(ctx, job, func() error {
				return sc.ownTransaction(func() (err error) {
					checked, err = sc.checkRows(job)
					return err
				})
			})
		})
	}
	if err == nil {
		err = step(func(d ddl.Session, job ddl.Job) error { return ddl.Finish(d, job, checked) })
	}
	if err == nil {
		s.engine.notifyPeers(ctx, CatalogNews{Version: s.engine.catalog.Current().Version()})
	}
	return err
}

// checkRows checks the old rows against a job's constraint.
func (sc *schemaChanges) checkRows(job ddl.Job) (checked ddl.Checked, err error) {
	s := sc.s
	check := func() (err error) {
		checked, err = ddl.Check(changer{s}, job)
		return err
	}
	if table := catalog.Get[*catalog.Table](s.pin.Snapshot(), job.Table); table != nil && s.internal {
		err = changer{s}.As(table.OwnerID(), check) // nobody knows who began the job
	} else {
		err = check()
	}
	return checked, err
}

// abandon removes what a job has made, unless it turns out to be finished. If it fails, the job is left to be taken over.
func (sc *schemaChanges) abandon(job ddl.Job) (finished bool, err error) {
	s := sc.s
	err = s.engine.persist(2, func(ctx context.Context) error {
		s.env.Context = ctx
		return sc.alter(stepTag, func() error {
			finished = job.Finished(s.pin.Snapshot())
			if s.internal && !finished { // a client's own session reports its failure itself
				s.auditor.auditTakeover(job.Table)
			}
			return ddl.Abandon(changer{s}, job)
		})
	})
	return finished, err
}

// orphanPoll is how often a node looks for jobs to take over. It leaves alone those that it sees for the
// first time, whose sessions may not have claimed them yet.
const orphanPoll = 3 * time.Second

func (e *Engine) watchForOrphans(ctx context.Context) {
	o := orphans{engine: e}
	defer o.tasks.Wait()
	for sleep.For(ctx, orphanPoll) == nil {
		o.look(ctx)
	}
}

// orphans is the unfinished jobs as one node sees them. It works on them side by side, and stops at one that has been
// dropped, since a function that a job calls may never return.
type orphans struct {
	engine *Engine
	seen   map[ddl.Job]*adoption // nil for one that it has not tried yet
	tasks  sync.WaitGroup
}

// adoption is one try at taking a job over.
type adoption struct {
	ctx  context.Context // ends with the try
	stop context.CancelFunc
}

func (o *orphans) look(ctx context.Context) {
	now := map[ddl.Job]*adoption{}
	for _, job := range ddl.Unfinished(o.engine.catalog.Current().Snapshot) {
		try, seenBefore := o.seen[job]
		if seenBefore && (try == nil || try.ctx.Err() != nil) {
			try = new(adoption)
			try.ctx, try.stop = context.WithCancel(ctx)
			o.tasks.Go(func() {
				defer try.stop()
				o.engine.contained("taking over a schema change", func() { o.engine.adopt(try.ctx, job) })
			})
		}
		now[job] = try
	}
	for job, try := range o.seen {
		if _, unfinished := now[job]; !unfinished && try != nil {
			try.stop()
		}
	}
	o.seen = now
}

// adopt finishes a job, or removes it if the rows do not allow it, unless someone else is at it.
func (e *Engine) adopt(ctx context.Context, job ddl.Job) {
	claim, got := e.claim(ctx, job)
	defer claim.Rollback()
	if !got {
		return
	}
	current, err := e.catalog.Reload(ctx)
	if err != nil || !slices.Contains(ddl.Unfinished(current.Snapshot), job) {
		return
	}
	table := catalog.Get[*catalog.Table](current.Snapshot, job.Table)
	database := catalog.Get[*catalog.Schema](current.Snapshot, table.Parent).Parent
	err = e.contain("finishing a schema change", func() error {
		s := e.sessionForJob(ctx, current.Snapshot, table, job)
		defer s.closeInternal()
		return s.schema.carryOut(job)
	})
	if err != nil && !retry.IsTransient(err) && ctx.Err() == nil {
		s := e.internalSession(ctx, database) // a panic may have left the first in any state
		defer s.closeInternal()
		_, _ = s.schema.abandon(job) // if it cannot, it will be back
	}
	e.config.Log.Info("took over a schema change that its node left unfinished", "table", table.Name, "error", err)
}

// backfill gives a table's old rows their entries in an index.
func (sc *schemaChanges) backfill(scope catalog.Scope, table *catalog.Table, index *catalog.Index) error {
	p, err := plan.Backfill(scope, table, index)
	if err != nil {
		return err
	}
	defer sc.s.presence.showProgress(nil)
	count := sc.s.presence.showBuild(table, index)
	own := func(share *rowShare) error { return sc.backfillShare(scope, table, index, share, count) }
	if sc.mayShare(table, p) {
		_, err := sc.shareOut(table, rowShare{Index: index.ID}, own, count)
		return err
	}
	return own(&rowShare{Span: table.Primary.Span()})
}

func (sc *schemaChanges) backfillShare(
	scope catalog.Scope, table *catalog.Table, index *catalog.Index, share *rowShare, count func(rows int),
) error {
	s := sc.s
	p, err := plan.Backfill(scope, table, index)
	if err != nil {
		return err
	} else if !table.Primary.Span().Covers(share.Span) {
		return ddl.ErrGone
	}
	e := s.engine
	var memory budget.Share
	defer memory.Release(&s.account)
	config, err := s.loader.bulkConfig(&memory)
	if err != nil {
		return err
	}
	config.IsShare = share.Number > 1
	root := p.Root.(*exec.Backfill)
	defer e.reportKept(root)
	return backfill.Run(s.env.Context, backfill.Job{
		Table: table, Index: index, Records: root.Index.Records, Rows: share.Span, Count: count,
		DB: e.config.DB, Catalog: e.catalog, Bulk: config,
		NewIndexer: func(ctx context.Context) (*exec.Indexer, func()) {
			twin := sc.twin(ctx) // for the functions that the index calls
			twin.login.setDefiner(table.OwnerID())
			return exec.NewIndexer(p, *twin.newContext()), twin.closeInternal
		},
	})
}
