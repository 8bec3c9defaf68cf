package session

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/retention"
	"regionfast/internal/kv/sorted"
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
	// then copied too, so they must have few, or be at rest.
	intoNewSpace
)

// route reads ahead until it knows how large the data is, or that it is large enough.
func (in *copyInput) route(p *exec.Plan) (copyRoute, error) {
	s := in.s
	sizes := s.engine.loadSizes
	data := in.data
	alone := s.runner.isLone()
	if !data.readAhead(func() bool { return data.bytes >= sizes.blocksFrom }) || !s.loader.suitsBulk(p) {
		return asInserts, nil
	}
	tables := loadedTables(p)
	takes := func(memory, perKey int) bool {
		return data.readAhead(func() bool { return data.memory(tables, perKey) > memory || data.bytes > sizes.oneStatement })
	}

	// A new space needs new ranges, more work by feeds, and the turn to change the catalog until the commit.
	costsLittle := (alone || s.loader.needsTurnAnyway(tables[0])) && !s.loader.isInGroup(tables[0]) && len(tables) == 1 &&
		!changer{s}.MayBeFed(tables[0])
	spaceFrom := sizes.spaceFrom
	if !alone { // and so cannot go in blocks
		spaceFrom = sizes.spaceInBlockFrom
	}
	isWorthIt := func() bool { return in.isCrowded(tables) || data.bytes >= min(spaceFrom, sizes.oneStatement) }
	if costsLittle && data.readAhead(isWorthIt) {
		empty, err := s.loader.haveFewRows(tables, 0)
		if empty && !s.loader.isPlaced(tables) && !s.loader.isBackingUp() || err != nil {
			return intoNewSpace, err
		}
	}

	// What would fit by itself does not beside the node's other COPYs. An empty table need not depend on that.
	data.readAhead(func() bool { return in.isCrowded(tables) || in.demanded.exceeds(&sizes) })
	if in.isCrowded(tables) {
		if empty, err := s.loader.haveFewRows(tables, 0); empty || err != nil {
			return intoNewSpace, err
		}
	}

	suitsBlocks := alone && !takes(min(2*sizes.oneStatement, sizes.oneCommit), perBlockRow)
	// Inserts suit rows that have turned out to be scattered, or whose keys others keep using. They take several times
	// the memory, so they follow neither an error in the data (see loader_copy_duplicates.go), nor a commit that has
	// merely been refused once: a stall refuses all of the node's COPYs together.
	prefersInserts := s.runner.keepsLosing() && s.runner.lastOccupied().Taken == nil
	if data.blocksError != nil {
		prefersInserts = !isOfData(data.blocksError)
	}
	suitsInserts := !takes(sizes.oneCommit, perInsert) && !data.lacksMemoryForInserts
	in.hasOtherRoute = suitsBlocks && suitsInserts
	switch {
	case suitsBlocks && !(prefersInserts && suitsInserts):
		return inBlocks, nil
	case suitsInserts:
		return asInserts, nil
	}

	possible, err := s.loader.mayMove(tables, nil)
	if possible {
		return intoNewSpace, err
	}
	return asInserts, err // the sizes are only estimates
}

// copyDemand is the memory that some COPYs need, unless they become loads.
type copyDemand struct{ ofStatements, ofCommits atomic.Int64 }

func (d *copyDemand) exceeds(sizes *loadSizes) bool {
	return d.ofStatements.Load() > int64(sizes.oneStatement) || d.ofCommits.Load() > int64(sizes.oneCommit)
}

// isCrowded counts the data so far, and reports whether that would fit but for the node's other COPYs.
func (in *copyInput) isCrowded(tables []*catalog.Table) bool {
	e := in.s.engine
	perKey := perInsert
	if in.s.runner.isLone() {
		perKey = perBlockRow
	}
	in.demand(in.data.bytes, in.data.memory(tables, perKey))
	return in.data.bytes >= e.loadSizes.spaceInBlockFrom && e.copyDemand.exceeds(&e.loadSizes) &&
		!in.demanded.exceeds(&e.loadSizes)
}

// demand sets the COPY's part of the node's copyDemand.
func (in *copyInput) demand(ofStatements, ofCommits int) {
	all, own := &in.s.engine.copyDemand, &in.demanded
	all.ofStatements.Add(int64(ofStatements) - own.ofStatements.Swap(int64(ofStatements)))
	all.ofCommits.Add(int64(ofCommits) - own.ofCommits.Swap(int64(ofCommits)))
}

func (ld *bulkLoader) needsTurnAnyway(loaded *catalog.Table) bool {
	return ld.s.pin.Locked() || slices.Contains(ld.s.txn.truncated, loaded.ID)
}

// mayMove reports whether a load can be expected to succeed, given the tables that are known to get rows. It moves only
// the partitions that get some, so it may count on those being the empty ones, unless the last such load has failed.
func (ld *bulkLoader) mayMove(tables, filled []*catalog.Table) (bool, error) {
	possible, err := ld.mayMoveAll(tables)
	if possible || err != nil || len(tables) == 1 {
		return possible, err
	}
	hasFailed := false
	for _, t := range tables {
		_, found := ld.s.engine.busyPartitions.LoadAndDelete(t.ID)
		hasFailed = hasFailed || found
	}
	if hasFailed {
		return false, nil
	}
	for i := 0; !possible && err == nil && i < len(tables) && ld.mayCloseTables(); i++ {
		possible, err = ld.haveFewRows(tables[i:i+1], 0)
	}
	if !possible {
		return false, err
	}
	return ld.mayMoveAll(filled)
}

// mayMoveAll reports whether a load can be expected to take along the rows that some tables have.
func (ld *bulkLoader) mayMoveAll(tables []*catalog.Table) (bool, error) {
	const mostCopied = 16 << 30 // which keeps the table's writers out for up to an hour
	var stored int64
	for _, r := range ld.rangesOf(tables) {
		stored += r.Bytes
	}
	few := 0
	if ld.mayCloseTables() {
		few = ld.s.engine.loadSizes.largeRows
	}
	possible, err := ld.haveFewRows(tables, few)
	if !possible && err == nil && stored <= mostCopied && ld.mayCloseTables() {
		possible, err = ld.areAtRest(tables)
	}
	return possible, err
}

// mayCloseTables is false for a client that may only insert, and could then keep all writers out by sitting idle.
func (ld *bulkLoader) mayCloseTables() bool {
	return ld.s.runner.endsWithStatement() || !ld.s.schema.clientIsOrdinary()
}

// isBackingUp reports whether a backup may be under way, which would fail if a table got new keys.
func (ld *bulkLoader) isBackingUp() bool {
	holds, err := kv.View(ld.s.engine.config.DB, func(txn kv.Txn) ([]*retention.Hold, error) {
		return retention.List(ld.s.env.Context, txn, retention.BackupPrefix)
	})
	return len(holds) > 0 || err != nil
}

// suitsBulk reports whether nothing needs to see the rows before the statement has ended, or needs the tables to keep
// their keys. It is the one test of whether COPY and INSERT may take another route. The others ask whether that pays.
func (ld *bulkLoader) suitsBulk(p *exec.Plan) bool {
	s := ld.s
	if !exec.Loadable(p) || p.Closed || refersToItself(s.Scope(), p.Targets) || s.txn.exported || s.txn.imported != 0 {
		return false
	}
	mayWait := func(key *catalog.ForeignKey) bool { return key.Deferrable && !s.runner.isLone() }
	tables := loadedTables(p)
	return len(tables) > 0 && !slices.ContainsFunc(tables, func(t *catalog.Table) bool {
		return t.EmptyOnCommit || t.DropOnCommit || catalog.IsSystem(t) || t.PendingElements != nil || s.replication.isWithheld(t) ||
			slices.ContainsFunc(t.ForeignKeys, mayWait) || s.portals.hasCursorOnRowsOf(t)
	})
}

func loadedTables(p *exec.Plan) (tables []*catalog.Table) {
	for _, target := range exec.LoadTargets(p) {
		tables = append(tables, target.Table)
	}
	return tables
}

// rangesOf yields the ranges of some tables. That takes a step for each range of the cluster, which most COPYs do without.
func (ld *bulkLoader) rangesOf(tables []*catalog.Table) iter.Seq2[*catalog.Table, kv.RangeStatus] {
	return func(yield func(*catalog.Table, kv.RangeStatus) bool) {
		ranges := ld.s.engine.config.Cluster.Ranges()
		for _, t := range tables {
			for _, span := range t.Spans() {
				first, _ := slices.BinarySearchFunc(ranges, span.Start.Next(), func(r kv.RangeStatus, key base.Key) int {
					return cmp.Compare(r.Span.End, key)
				})
				for i := first; i < len(ranges) && ranges[i].Span.Start < span.End; i++ {
					if !yield(t, ranges[i]) {
						return
					}
				}
			}
		}
	}
}

func (ld *bulkLoader) isInGroup(t *catalog.Table) bool {
	return len(ld.s.pin.Snapshot().Unnoted().Group(t.Area())) > 1
}

// isPlaced reports whether a user has split some tables, or given them homes.
func (ld *bulkLoader) isPlaced(tables []*catalog.Table) bool {
	for t, r := range ld.rangesOf(tables) {
		if r.Home != "" || r.Pinned && isAmongRows(t, r.Span.Start) {
			return true
		}
	}
	return false
}

// isAmongRows reports whether a key lies inside one of a table's indexes, and not at the start.
func isAmongRows(t *catalog.Table, key base.Key) bool {
	inside := func(x *catalog.Index) bool { return x.Span().Contains(key) && key != x.Prefix() }
	return inside(t.Primary) || slices.ContainsFunc(t.Indexes, inside)
}

// haveFewRows reports whether no table has more than so many. One that a feed may send must have none.
func (ld *bulkLoader) haveFewRows(tables []*catalog.Table, most int) (bool, error) {
	s := ld.s
	for _, t := range tables {
		rows := most
		written := s.txn.kv != nil && s.txn.kv.Holds(t.Primary.Span())
		if s.pin.Locked() && written { // they may be those that a TRUNCATE has deleted
			rows = s.engine.loadSizes.largeRows
		} else if (changer{s}).MayBeFed(t) {
			rows = 0
		}
		many, err := s.engine.source(t.Primary).Exceeds(s.env.Context, rows, s.engine.loadSizes.largeBytes)
		if !many && err == nil && written && (changer{s}).MayBeFed(t) {
			many, err = t.Primary.HasKeys(s.env.Context, s.Txn()) // the transaction's own count too
		}
		if many || err != nil {
			return false, err
		}
	}
	return true, nil
}

// areAtRest reports whether no table has writers, or a feed that would send all its rows again.
func (ld *bulkLoader) areAtRest(tables []*catalog.Table) (bool, error) {
	for _, t := range tables {
		written, err := changer{ld.s}.IsWritten(t)
		if written || err != nil || (changer{ld.s}).MayBeFed(t) {
			return false, err
		}
	}
	return true, nil
}

var errCopyRestarted = fmt.Errorf("%w: a large load would have had to start again", kv.ErrConflict)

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
	if err := in.awaitKeysInUse(); err != nil {
		return 0, err
	}
	sink := s.loader.newBlockSink(p)
	var share budget.Share // until the transaction counts them
	defer share.Release(&s.account)
	described := func(err error) error { return in.described(p, err) }
	rows, err := in.sinkAll(p, sink, func() error { return s.loader.coverBlocks(&share, sink) })
	if err != nil {
		return 0, described(in.firstError(sink, sink.To.Sort, err))
	}
	runs, err := s.loader.ingest(sink, s.Txn().Savepoint(), described)
	if err != nil || s.runner.foundKeysOccupied() {
		err = in.firstError(sink, func() []sorted.Run { return runs }, err)
	}
	if err == nil && in.hasOtherRoute && slices.ContainsFunc(runs, s.loader.isScattered) {
		return 0, errCopyScattered
	}
	return rows, described(err)
}

var errCopyScattered = fmt.Errorf("%w: the rows are better written one by one", kv.ErrConflict)

// isScattered reports whether a commit of some rows as a block would involve many ranges that get none of them.
func (ld *bulkLoader) isScattered(rows sorted.Run) bool {
	_, clumped := rows.Clumps(ld.s.engine.config.Cluster.SpanAround)
	return !clumped
}

// newBlockSink returns a sink for rows that the commit is to ingest.
func (ld *bulkLoader) newBlockSink(p *exec.Plan) *bulk.Sink {
	sink := bulk.NewSink(p)
	sink.To = new(bulk.Buffer)
	sink.Places = ld.mayBeFedNow(loadedTables(p))
	return sink
}

// mayBeFedNow reports whether a feed may send one of some tables, by all that the node has heard.
func (ld *bulkLoader) mayBeFedNow(tables []*catalog.Table) bool {
	e := ld.s.engine
	e.surveyWideSlots(ld.s.env.Context) // or a node that has yet to look would take every table for published
	newest := e.catalog.Current().Snapshot
	return slices.ContainsFunc(tables, func(t *catalog.Table) bool {
		isCommitted := catalog.Get[*catalog.Table](newest, t.ID) != nil
		return changer{ld.s}.MayBeFed(t) || isCommitted && newest.MayBeFed(t, false)
	})
}

var errFedMeanwhile = fmt.Errorf("%w: a change feed has begun to follow the table during a load", kv.ErrConflict)

func (ld *bulkLoader) coverBlocks(share *budget.Share, sink *bulk.Sink) error {
	const mostBytes = 1 << 30 // far more than any commit takes, and well within a block's limit
	if sink.To.Bytes() > mostBytes {
		return kv.ErrTooLarge
	}
	return share.Cover(&ld.s.account, sink.To.Bytes())
}

// ingest gives a sink's rows to the transaction, which has inserted the statement's others since a savepoint.
func (ld *bulkLoader) ingest(sink *bulk.Sink, since kv.Savepoint, described func(error) error) ([]sorted.Run, error) {
	s := ld.s
	runs, err := sink.Ingest(s.Txn(), since)
	for _, run := range runs {
		if !sink.Places && run.Len() > 0 {
			s.txn.unplaced = append(s.txn.unplaced, run.Key(0))
		}
	}
	optimistic := s.Optimistic()
	s.txn.explainOccupied = func(occupied *kv.OccupiedError) error {
		s.runner.noteOccupied(occupied)
		switch {
		case optimistic:
			return occupied
		case occupied.Taken == nil:
			return fmt.Errorf("%w: other transactions are using some keys of the new rows", kv.ErrConflict)
		}
		return described(sink.Taken(runs, occupied.Taken))
	}
	return runs, err
}

// described turns a bulk.Duplicate into the client's error.
func (in *copyInput) described(p *exec.Plan, err error) error {
	if duplicate, ok := errors.AsType[*bulk.Duplicate](err); ok {
		return in.at(duplicate.Line, "", in.s.loader.describeDuplicate(p, duplicate))
	}
	return err
}

// loadAll is the route intoNewSpace. It is given the plan, and how to make that for another catalog.
func (in *copyInput) loadAll(p *exec.Plan, planIn func(catalog.Scope) (*exec.Plan, error)) (rows int64, err error) {
	s := in.s
	if s.Optimistic() { // there may be no second run
		return 0, kv.ErrWrongAssumption
	}
	in.demand(in.data.bytes, 0)
	unchecked, err := s.loader.hasTooManyParents(loadedTables(p))
	if err != nil {
		return 0, err
	}
	moved, err := in.planForNewSpace(p, planIn)
	if err != nil {
		return 0, err
	}
	loaded := loadedTables(moved)
	if err := s.placer.CopyPlacement(loadedTables(p), loaded); err != nil {
		return 0, err
	}
	// Several COPYs may have found the table empty. All but one then run again, if they still have their data.
	in.data.letsGo = in.letsDataGo
	var earlier, filled []*catalog.Table
	err = s.loader.fill(s.loader.loadOf(loaded[0]), moved, func(f *filling) (err error) {
		f.sink.Unchecked = unchecked
		f.sink.Places = s.loader.mayBeFedNow(loadedTables(p))
		if f.suitsTwins() && len(in.fields) > 0 {
			rows, err = in.sinkSideBySide(moved, f)
		} else {
			rows, err = in.sinkAll(moved, f.sink, f.flush)
		}
		earlier, filled = filledTables(moved, f.sink, loadedTables(p), loaded)
		return err
	})
	if err != nil {
		return 0, in.described(moved, err)
	}
	return rows, s.loader.finishLoad("COPY", earlier, filled, unchecked)
}

// filledTables takes two definitions of each of a plan's tables, and leaves out the partitions that have got no rows.
func filledTables(p *exec.Plan, sink *bulk.Sink, olds, news []*catalog.Table) (earlier, filled []*catalog.Table) {
	for i, target := range exec.LoadTargets(p) {
		if sink.HasRows(target) {
			earlier = append(earlier, olds[i])
			filled = append(filled, news[i])
		}
	}
	return earlier, filled
}

// finishLoad is ddl.FinishLoad as a statement.
func (ld *bulkLoader) finishLoad(command string, earlier, filled []*catalog.Table, unchecked bool) error {
	s := ld.s
	runs := 0
	return s.schema.changeCatalog(command, func() error {
		runs++
		if runs > 1 {
			return errCopyRestarted
		} else if err := s.schema.catchUp(); err != nil {
			return err
		}
		err := ddl.FinishLoad(changer{s}, earlier, filled, unchecked)
		if err == ddl.ErrWrittenDuringLoad && filled[0].PartitionOf != 0 {
			s.engine.busyPartitions.Store(filled[0].ID, nil)
		}
		return err
	})
}

// hasTooManyParents reports whether a load should close the tables that its rows refer to, at its end, in place of locking
// each parent as it comes. That is for tables which are huge, and at rest.
func (ld *bulkLoader) hasTooManyParents(tables []*catalog.Table) (tooMany bool, _ error) {
	s := ld.s
	if s.AsReplica() || !ld.mayCloseTables() {
		return false, nil
	}
	scope := s.Scope()
	seen := map[catalog.ID]bool{}
	var parents []*catalog.Table
	for _, t := range tables {
		for _, key := range t.ForeignKeys {
			if !seen[key.Parent] {
				parents = append(parents, scope.Tree(catalog.Get[*catalog.Table](scope.Snapshot, key.Parent))...)
			}
			seen[key.Parent] = true
		}
	}
	for _, parent := range parents {
		written, err := changer{s}.IsWritten(parent)
		if written || err != nil || slices.ContainsFunc(parent.Spans(), s.Txn().Holds) {
			return false, err
		}
		if !tooMany {
			if tooMany, err = (changer{s}).Huge(parent); err != nil {
				return false, err
			}
		}
	}
	return tooMany, nil
}

// letsDataGo reports whether the data has become too much to keep, and then makes this run the last.
func (in *copyInput) letsDataGo() bool {
	e := in.s.engine
	in.demand(in.data.bytes, 0)
	allFit := e.copyDemand.ofStatements.Load() <= int64(e.loadSizes.oneStatement)
	if in.s.runner.isOneShot() && allFit && e.budget.Used() <= e.budget.Limit()/4*3 {
		return false
	}
	in.s.runner.letAnswersStand()
	in.demand(0, 0)
	return true
}

// planForNewSpace begins a load, and returns a plan that writes into it. The plan uses what the original does.
func (in *copyInput) planForNewSpace(p *exec.Plan, planIn func(catalog.Scope) (*exec.Plan, error)) (*exec.Plan, error) {
	scope := in.s.Scope()
	var err error
	if scope.Snapshot, err = in.s.loader.beginLoadOf(loadedTables(p)); err != nil {
		return nil, err
	}
	moved, err := planIn(scope)
	if err != nil {
		return nil, err
	}
	moved.CatalogReads, moved.Uses, moved.Targets, moved.Named = p.CatalogReads, p.Uses, p.Targets, p.Named
	return moved, nil
}

// beginLoadOf returns a catalog in which some tables have the keys of a new load. It goes by the catalog under which the
// load was chosen, even if the transaction moves to a newer one meanwhile. ddl.FinishLoad sees to the difference.
func (ld *bulkLoader) beginLoadOf(tables []*catalog.Table) (*catalog.Snapshot, error) {
	s := ld.s
	in := s.pin.Snapshot().Unnoted()
	if s.pin.HasReadAll() || s.pin.MayHaveTurn() { // a reservation aside would outdate it, or wait for it
		if err := s.schema.takeTurn(); err != nil {
			return nil, err
		}
	}
	var drafts []*catalog.Table
	draft := ddl.ForLoad(in, tables, 0)
	for _, t := range tables {
		drafts = append(drafts, catalog.Get[*catalog.Table](draft, t.ID))
	}
	space, err := changer{s}.BeginLoad(drafts...)
	return ddl.ForLoad(in, tables, space), err
}
