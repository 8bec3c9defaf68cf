package sql

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/budget"
	"regionfast/internal/sql/bulk"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
	"regionfast/internal/sql/exec"
)

// copyRoute is how the rows of a COPY FROM reach their ranges. The result is the same by each.
type copyRoute uint8

const (
	// asInserts writes them as INSERT does. It suits every table and every transaction.
	asInserts copyRoute = iota
	// inBlocks has the commit ingest them. The transaction never sees them, so it must have no other statement.
	inBlocks
	// intoNewSpace writes them as they come, and takes any number: see catalog.Load. Any rows that the tables have are
	// then copied too, so they must have few.
	intoNewSpace
)

// route reads ahead until it knows how large the data is, or that it is large enough.
func (in *copyInput) route(p *exec.Plan) (copyRoute, error) {
	s := in.s
	sizes := s.engine.loadSizes
	data := in.data
	hasBytes := func(bytes int) bool { return data.readAhead(func() bool { return data.bytes >= bytes }) }
	alone := s.runner.isOneShot() && s.runner.shape().isLoneStatement()
	if !hasBytes(sizes.blocksFrom) || !in.suitsBulk(p, alone) {
		return asInserts, nil
	}
	tables := loadedTables(p)
	takes := func(memory, perKey int) bool {
		return data.readAhead(func() bool { return data.memory(tables, perKey) > memory })
	}
	ranges, placed := s.rangesOf(tables)

	// A new space needs new ranges, more work by feeds, and the turn to change the catalog until the commit.
	if (alone || s.pin.Locked()) && !placed && len(tables) == 1 && !(changer{s}).MayBeFed(tables[0]) && hasBytes(sizes.spaceFrom) {
		if empty, err := s.haveFewRows(tables, 0); empty || err != nil {
			return intoNewSpace, err
		}
	}
	perKey := perInsert
	if alone {
		perKey = perBlockRow
	}
	if takes(sizes.oneCommit, perKey) {
		if few, err := s.haveFewRows(tables, sizes.largeRows); few || err != nil {
			return intoNewSpace, err
		}
	}

	// Every range between a block's first and last key takes part in the commit.
	const rowsPerRange = 8
	if !alone || takes(2*sizes.oneCommit, perBlockRow) || data.rows() < rowsPerRange*ranges {
		return asInserts, nil
	}
	// A run that follows a failed one should wait for locks, and find the first row at fault.
	if !s.Optimistic() && !takes(sizes.oneCommit, perInsert) {
		return asInserts, nil
	}
	return inBlocks, nil
}

// suitsBulk reports whether nothing needs to see the rows before the statement has ended.
func (in *copyInput) suitsBulk(p *exec.Plan, alone bool) bool {
	s := in.s
	if !exec.Loadable(p) || p.Closed || refersToItself(s.Scope(), p.Targets) || s.txn.exported || s.txn.imported != 0 {
		return false
	}
	mayWait := func(key *catalog.ForeignKey) bool { return key.Deferrable && !alone }
	tables := loadedTables(p)
	return len(tables) > 0 && !slices.ContainsFunc(tables, func(t *catalog.Table) bool {
		return t.EmptyOnCommit || t.DropOnCommit || catalog.IsSystem(t) || t.PendingElements != nil ||
			slices.ContainsFunc(t.ForeignKeys, mayWait)
	})
}

func loadedTables(p *exec.Plan) (tables []*catalog.Table) {
	for _, target := range exec.LoadTargets(p) {
		tables = append(tables, target.Table)
	}
	return tables
}

// rangesOf counts the ranges of some tables, and reports whether their users have said where any rows are to be.
func (s *Session) rangesOf(tables []*catalog.Table) (count int, placed bool) {
	ranges := s.engine.config.Cluster.Ranges()
	for _, t := range tables {
		placed = placed || len(s.pin.Snapshot().Unnoted().Group(t.Area())) > 1
		for _, span := range t.Spans() {
			first, _ := slices.BinarySearchFunc(ranges, span.Start.Next(), func(r kv.RangeStatus, key base.Key) int {
				return cmp.Compare(r.Span.End, key)
			})
			for i := first; i < len(ranges) && ranges[i].Span.Start < span.End; i++ {
				count++
				placed = placed || ranges[i].Home != "" || ranges[i].Pinned && ranges[i].Span.Start > span.Start
			}
		}
	}
	return count, placed
}

// haveFewRows reports whether no table has more than so many. One that a feed may send must have none.
func (s *Session) haveFewRows(tables []*catalog.Table, most int) (bool, error) {
	for _, t := range tables {
		rows := most
		if s.pin.Locked() && s.Txn().Holds(t.Primary.Span()) { // they may be those that a TRUNCATE has deleted
			rows = s.engine.loadSizes.largeRows
		} else if (changer{s}).MayBeFed(t) {
			rows = 0
		}
		many, err := s.engine.source(t).Exceeds(s.env.Context, rows, s.engine.loadSizes.largeBytes)
		if many || err != nil {
			return false, err
		}
	}
	return true, nil
}

var errCopyRestarted = fmt.Errorf("%w: a large COPY would have had to start again", kv.ErrConflict)

// sinkAll is insertAll with a sink, and calls flush after each batch.
func (in *copyInput) sinkAll(p *exec.Plan, sink *bulk.Sink, flush func() error) (rows int64, _ error) {
	in.s.run.Sink = sink
	defer func() { in.s.run.Sink = nil }()
	return in.eachBatch(false, func() (int64, error) {
		sink.Lines = in.lines
		before := sink.Rows
		count, err := in.insertBatch(p)
		if err != nil {
			return 0, err
		} else if sink.Rows != before+count { // a sink cannot take rows back
			return 0, errCopyRestarted
		}
		return count, flush()
	})
}

// ingestAll is the route inBlocks.
func (in *copyInput) ingestAll(p *exec.Plan) (int64, error) {
	s := in.s
	sink := bulk.NewSink(p)
	sink.To = new(bulk.Buffer)
	var share budget.Share // until the transaction counts them
	defer share.Release(&s.account)
	rows, err := in.sinkAll(p, sink, func() error {
		const mostBytes = 1 << 30 // far more than any commit takes, and well within a block's limit
		if sink.To.Bytes() > mostBytes {
			return kv.ErrTooLarge
		}
		return share.Cover(&s.account, sink.To.Bytes())
	})
	if err != nil {
		return 0, err
	}
	runs, err := sink.Ingest(s.Txn())
	if !s.Optimistic() {
		s.txn.explainOccupied = func(occupied *kv.OccupiedError) error {
			if occupied.Taken == nil {
				return fmt.Errorf("%w: other transactions are using some keys of the COPY", kv.ErrConflict)
			}
			return in.described(p, sink.Taken(runs, occupied.Taken))
		}
	}
	return rows, in.described(p, err)
}

// described turns a bulk.Duplicate into the client's error.
func (in *copyInput) described(p *exec.Plan, err error) error {
	if duplicate, ok := errors.AsType[*bulk.Duplicate](err); ok {
		return in.at(duplicate.Line, "", in.s.describeDuplicate(p, duplicate))
	}
	return err
}

// loadAll is the route intoNewSpace. It is given the plan, and how to make that for another catalog.
func (in *copyInput) loadAll(p *exec.Plan, planIn func(catalog.Scope) (*exec.Plan, error)) (rows int64, err error) {
	s := in.s
	if s.Optimistic() { // there will be no second run
		return 0, kv.ErrWrongAssumption
	}
	// A wait for the turn outside the transaction could be part of a deadlock that nobody sees.
	if s.pin.HasReadAll() || !s.mayAwaitMigration() {
		if err := s.takeTurn(); err != nil {
			return 0, err
		}
	}
	moved, err := in.planForNewSpace(p, planIn)
	if err != nil {
		return 0, err
	}
	loaded := loadedTables(moved)
	if err := s.placer.CopyPlacement(loadedTables(p), loaded); err != nil {
		return 0, err
	}
	s.runner.letAnswersStand()
	in.data.stopKeeping()
	err = s.fill(s.loadOf(loaded[0]), moved, func(sink *bulk.Sink, flush func() error) (err error) {
		rows, err = in.sinkAll(moved, sink, flush)
		return err
	})
	if err != nil {
		return 0, in.described(moved, err)
	}
	runs := 0
	return rows, s.changeCatalog("COPY", func() error {
		runs++
		if runs > 1 {
			return errCopyRestarted
		} else if err := s.catchUp(); err != nil {
			return err
		}
		return ddl.FinishLoad(changer{s}, loadedTables(p), loaded)
	})
}

// planForNewSpace begins a load, and returns a plan that writes into it. The plan uses what the original does.
func (in *copyInput) planForNewSpace(p *exec.Plan, planIn func(catalog.Scope) (*exec.Plan, error)) (*exec.Plan, error) {
	s := in.s
	tables := loadedTables(p)
	scope := s.Scope()
	var drafts []*catalog.Table
	draft := ddl.ForLoad(scope.Snapshot, tables, 0)
	for _, t := range tables {
		drafts = append(drafts, catalog.Get[*catalog.Table](draft, t.ID))
	}
	space, err := changer{s}.BeginLoad(drafts...)
	if err != nil {
		return nil, err
	}
	scope.Snapshot = ddl.ForLoad(scope.Snapshot, tables, space)
	moved, err := planIn(scope)
	if err != nil {
		return nil, err
	}
	moved.CatalogReads, moved.Uses, moved.Targets, moved.Named = p.CatalogReads, p.Uses, p.Targets, p.Named
	return moved, nil
}
