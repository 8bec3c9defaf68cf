package sql

import (
	"context"
	"errors"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/types"
)

// changer is the session as package ddl sees it.
type changer struct{ *Session }

func (c changer) Env() *types.Env               { return &c.env }
func (c changer) Change(next *catalog.Snapshot) { c.pin.Change(next) }

func (c changer) Run(p *exec.Plan, emit func([]types.Value) error) error {
	c.run.Params = nil
	return c.run.Run(p, nil, func() error {
		row := make([]types.Value, len(p.Columns))
		for i, column := range p.Columns {
			row[i] = c.run.Value(column.Slot)
		}
		return emit(row)
	})
}

// changeSchema runs a DDL statement.
func (s *Session) changeSchema(n *pg.Node, at *step) (tag string, err error) {
	if err := s.permitSchemaChange(n); err != nil {
		return "", err
	}
	if command := ddl.Standalone(n); command != "" {
		if err := s.outsideBlock(at, command); err != nil {
			return "", err
		}
	}
	// Only a statement that is a whole transaction by itself can be made into several.
	if tag, ok := ddl.Online(n); ok && s.attempt.whole && s.attempt.implicit && s.attempt.statements == 1 {
		return tag, s.changeOnline(n, tag)
	}
	err = s.asSchemaChange(plan.Describe(n), func() (err error) {
		tag, err = ddl.Run(changer{s}, n)
		return err
	})
	return tag, err
}

// asSchemaChange runs change as a statement that has the catalog to itself.
func (s *Session) asSchemaChange(command string, change func() error) error {
	err := s.mayWrite(command)
	if err == nil {
		err = s.settle(true) // they were planned for the definitions as they are now
	}
	if err == nil {
		err = s.pin.Lock(s.env.Context, s.Txn())
	}
	if err != nil {
		return err
	}
	s.txn.queried, s.txn.wrote = true, true
	before := s.pin.Snapshot()
	return s.Txn().Statement(s.env.Context, func() error {
		s.pin.Change(before)
		return change()
	})
}

// ownTransaction runs work as a transaction in the middle of a statement, retrying conflicts.
func (s *Session) ownTransaction(work func() error) (err error) {
	for tries := 1; tries <= maxAttempts; tries++ {
		s.open()
		s.pin.NextStatement()
		if err = work(); err == nil {
			err = s.commit()
		}
		if s.rollback(); !errors.Is(err, kv.ErrConflict) && !errors.Is(err, kv.ErrDeadlock) {
			break
		}
	}
	return err
}

// backfillRows is how many rows one transaction of an online build indexes. Their writers may wait for it.
const backfillRows = 4096

// changeOnline makes a schema change in the steps that package ddl describes, while others go on writing.
func (s *Session) changeOnline(n *pg.Node, tag string) error {
	s.attempt.final = true
	var job ddl.Job
	alter := func(change func() error) error {
		return s.ownTransaction(func() error { return s.asSchemaChange(tag, change) })
	}
	err := alter(func() (err error) {
		job, err = ddl.Begin(changer{s}, n)
		return err
	})
	if err != nil || job.ID == 0 {
		return err
	}
	// Only at a snapshot after the first step do all writers obey it. This also gets the node its catalog.
	err = s.stubbornly(func() error {
		_, err := s.pin.Reload(s.env.Context)
		return err
	})
	if err == nil && job.Index {
		err = s.backfill(job.ID)
	} else if err == nil {
		err = s.stubbornly(func() error { return ddl.Check(changer{s}, job) })
	}
	if err == nil {
		if err = alter(func() error { return ddl.Finish(changer{s}, job, true) }); err == nil || errors.Is(err, kv.ErrAmbiguous) {
			return err
		}
	}
	// The statement's own context may be what has ended.
	defer func(ctx context.Context) { s.env.Context = ctx }(s.env.Context)
	s.engine.persist(1, func(ctx context.Context) error {
		s.env.Context = ctx
		return alter(func() error { return ddl.Finish(changer{s}, job, false) })
	})
	return err
}

func (s *Session) backfill(id catalog.ID) error {
	var table *catalog.Table
	var index, primary *catalog.Index
	find := func() error {
		if table, index = s.pin.Snapshot().Index(id); index == nil {
			return ddl.ErrGone
		} else if primary != nil && primary.Number != table.Primary.Number {
			return ddl.ErrGone
		}
		primary = table.Primary
		return s.pin.Use([]*catalog.Table{table})
	}
	if err := s.ownTransaction(find); err != nil {
		return err
	}
	for rest := primary.Span(); !rest.Empty(); {
		var rows []kv.Pair
		var after base.Span
		// The rows are read apart from the writing, or any addition to one would be a conflict.
		err := s.stubbornly(func() (err error) {
			if err = find(); err == nil {
				_, err = s.Txn().Snapshot(s.env.Context, table.Written)
			}
			if err == nil {
				rows, after, err = s.Txn().Scan(s.env.Context, rest, backfillRows, false)
			}
			return err
		})
		if err == nil && len(rows) > 0 {
			write := func() error {
				if err := find(); err != nil {
					return err
				}
				p, err := plan.Backfill(s.Scope(), table, index, rows, true)
				if err != nil {
					return err
				}
				return s.Txn().Statement(s.env.Context, func() error { return s.run.Run(p, nil, nil) })
			}
			// Nearly always the rows are as they were, and then guessing so takes one round and no lock.
			s.attempt.guessing = true
			err = s.ownTransaction(write)
			if s.attempt.guessing = false; err != nil {
				err = s.stubbornly(write)
			}
		}
		if err != nil {
			return ddl.WhileIndexing(err)
		}
		rest = after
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
