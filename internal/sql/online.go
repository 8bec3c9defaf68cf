package sql

import (
	"context"
	"errors"
	"slices"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
	"regionfast/internal/sql/plan"
)

// An online change is made in the steps that package ddl describes. Whoever works on one holds a lock that
// stands for it, which a range lets go of when that node dies. Every node looks now and then for a change
// whose lock is free, and takes it over. The lock only saves work: two nodes at one change do no harm.

// changeOnline makes a schema change while others go on writing.
func (s *Session) changeOnline(n *pg.Node, tag string) error {
	s.attempt.final = true
	var job ddl.Job
	err := s.alter(tag, func() (err error) {
		job, err = ddl.Begin(changer{s}, n)
		return err
	})
	if err != nil || job.ID == 0 {
		return err
	}
	claim, _ := s.engine.claim(s.env.Context, job)
	defer claim.Rollback()
	if err = s.carryOut(job, tag); err == nil || errors.Is(err, kv.ErrAmbiguous) {
		return err
	}
	// The statement's own context may be what has ended.
	defer func(ctx context.Context) { s.env.Context = ctx }(s.env.Context)
	s.abandon(job, tag)
	return err
}

func (s *Session) alter(tag string, change func() error) error {
	return s.ownTransaction(func() error { return s.asSchemaChange(tag, change) })
}

// claim tries for a job's lock, which is held until the transaction is rolled back.
func (e *Engine) claim(ctx context.Context, job ddl.Job) (_ kv.Txn, got bool) {
	txn, ops := e.config.DB.Begin(kv.Options{}), []kv.Op{{Kind: kv.Lock, Wait: kv.SkipLocked, Key: catalog.LockKey(job.ID)}}
	return txn, txn.Do(ctx, ops) == nil && ops[0].Done
}

// carryOut takes a job that has begun to its end.
func (s *Session) carryOut(job ddl.Job, tag string) error {
	// Only at a snapshot after the first step do all writers obey it. This also gets the node its catalog.
	err := s.stubbornly(func() error {
		_, err := s.pin.Reload(s.env.Context)
		return err
	})
	if err == nil && job.Index {
		if err = s.backfill(job.ID); errors.Is(err, errBuilt) {
			return nil
		}
	} else if err == nil {
		err = s.stubbornly(func() error { return ddl.Check(changer{s}, job) })
	}
	if err != nil {
		return err
	}
	return s.stubbornly(func() error {
		return s.asSchemaChange(tag, func() error { return ddl.Finish(changer{s}, job, true) })
	})
}

// abandon removes what a job has made. If it cannot, the job is left to be taken over.
func (s *Session) abandon(job ddl.Job, tag string) {
	s.engine.persist(1, func(ctx context.Context) error {
		s.env.Context = ctx
		return s.alter(tag, func() error { return ddl.Finish(changer{s}, job, false) })
	})
}

// orphanPoll is how often a node looks for jobs to take over. It leaves alone those that it sees for the
// first time, whose sessions may not have claimed them yet.
const orphanPoll = 3 * time.Second

func (e *Engine) watchForOrphans(ctx context.Context) {
	for before := map[ddl.Job]bool{}; sleep(ctx, orphanPoll) == nil; {
		now := map[ddl.Job]bool{}
		for _, job := range ddl.Unfinished(e.catalog.Current().Snapshot) {
			if now[job] = true; before[job] {
				e.adopt(ctx, job)
			}
		}
		before = now
	}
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
	s := e.newSession(nil)
	s.database, s.settings.current.HideNotices, s.env.Context = catalog.Get[*catalog.Schema](current.Snapshot, table.Parent).Parent, true, ctx
	const tag = "ALTER TABLE"
	err = s.carryOut(job, tag)
	if err != nil && !passing(err) && ctx.Err() == nil {
		s.abandon(job, tag)
	}
	e.config.Log.Info("took over a schema change that its node left unfinished", "table", table.Name, "error", err)
}

const (
	// backfillRows is how many rows one transaction of an online build indexes.
	backfillRows = 4096
	// backfillGuesses is how often it tries without locks, for which writers would wait. Each try can leave more
	// of the busy rows to their writers: see exec.Backfill.
	backfillGuesses = 4
)

// errBuilt means that another node has finished the index. Its entries would now look like duplicates.
var errBuilt = errors.New("the index has been built")

func (s *Session) backfill(id catalog.ID) error {
	var table *catalog.Table
	var index, primary *catalog.Index
	find := func() error {
		if table, index = s.pin.Snapshot().Index(id); index == nil {
			return ddl.ErrGone
		} else if primary != nil && primary.Number != table.Primary.Number {
			return ddl.ErrGone
		} else if !index.Building {
			return errBuilt
		}
		primary = table.Primary
		return s.pin.Use([]*catalog.Table{table})
	}
	if err := s.ownTransaction(find); err != nil {
		return err
	}
	var rows []kv.Pair
	var rest, after base.Span
	var earlier map[base.Key][]byte
	// The rows are read apart from the writing, or any addition to one would be a conflict.
	read := func() (err error) {
		if err = find(); err == nil {
			_, err = s.Txn().Snapshot(s.env.Context, table.Written)
		}
		if err == nil {
			rows, after, err = s.Txn().Scan(s.env.Context, rest, backfillRows, false)
		}
		return err
	}
	write := func() error {
		if err := find(); err != nil || len(rows) == 0 {
			return err
		}
		p, err := plan.Backfill(s.Scope(), table, index, rows, true, earlier)
		if err != nil {
			return err
		}
		return s.Txn().Statement(s.env.Context, func() error { return s.run.Run(p, nil, nil) })
	}
	chunk := func() error {
		earlier = nil
		for guesses := 0; ; guesses++ {
			if err := s.stubbornly(read); err != nil {
				return err
			} else if guesses == backfillGuesses {
				return s.stubbornly(write)
			}
			// Nearly always the rows are as they were, and then guessing so takes one round and no lock.
			s.attempt.guessing = true
			err := s.ownTransaction(write)
			if s.attempt.guessing = false; err == nil {
				return nil
			} else if earlier == nil {
				earlier = make(map[base.Key][]byte, len(rows))
				for _, r := range rows {
					earlier[r.Key] = r.Row
				}
			}
		}
	}
	for rest = primary.Span(); !rest.Empty(); rest = after {
		if err := chunk(); err != nil {
			return ddl.WhileIndexing(err)
		}
	}
	return nil
}

// stubbornly is ownTransaction for work that can be repeated, and that should outlast a failover.
func (s *Session) stubbornly(work func() error) (err error) {
	for range 60 {
		if err = s.ownTransaction(work); !passing(err) || sleep(s.env.Context, 500*time.Millisecond) != nil {
			break
		}
	}
	return err
}
