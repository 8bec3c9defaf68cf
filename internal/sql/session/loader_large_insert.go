package session

import (
	"errors"
	"slices"

	"regionfast/internal/kv"
	"regionfast/internal/sql/budget"
	"regionfast/internal/sql/bulk"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/monitor"
	"regionfast/internal/sql/types"
)

// Nobody knows beforehand how many rows INSERT ... SELECT, CREATE TABLE AS or REFRESH will make. So each begins as any
// write does, and changes over to the routes of COPY as it goes (see loader_copy_route.go):
//
//	the transaction's own writes --> blocks in memory, if the statement is alone --> a load
//
// The plan goes on making the keys of the old space, and the sink moves them. In the end the first rows follow.

// diversion is the state of one such statement.
type diversion struct {
	s   *Session
	p   *exec.Plan
	run *exec.Context
	// mayIngest says that the commit comes next, and isNew that nobody else has the table's keys.
	mayIngest, isNew bool

	rows    int64
	sink    *bulk.Sink   // nil until it has changed over
	share   budget.Share // covers the blocks
	noLoad  bool         // it has found that its tables cannot have one
	filling *filling     // nil until it is a load
	loaded  []*catalog.Table
}

// newDiversion returns nil if a plan's rows must all be the transaction's own writes.
func (ld *bulkLoader) newDiversion(p *exec.Plan, run *exec.Context) *diversion {
	insert, _ := p.Root.(*exec.Insert)
	if insert == nil || insert.Conflict != nil || p.ReturnsRows || p.Changes != nil || run.Sink != nil {
		return nil
	}
	writesMore := len(p.Targets) > len(exec.LoadTargets(p))
	if writesMore || ld.s.runner.speculates() || ld.s.runner.member != nil || !ld.suitsBulk(p) {
		return nil
	}
	return &diversion{s: ld.s, p: p, run: run}
}

// mayDivert reports whether a statement has made so many rows, or such wide ones, that it should have a diversion.
func (sizes *loadSizes) mayDivert(rows int64, run *exec.Context) bool {
	return rows >= int64(sizes.divertFrom) || rows > 1 && run.Staged > sizes.mostStaged()
}

// mostStaged bounds the bytes of a statement's first rows, which stay in its memory and in its commit even after a load.
func (sizes *loadSizes) mostStaged() int {
	return min(sizes.oneStatement/2, sizes.oneCommit/perByte) / 2
}

// afterRow follows each row once mayDivert holds.
func (d *diversion) afterRow(rows int64) error {
	d.rows = rows
	sizes := &d.s.engine.loadSizes
	if rows%int64(sizes.divertFrom) == 0 {
		d.s.presence.showProgress(&monitor.Progress{Command: monitor.Insert, Table: d.table().ID, Rows: rows})
	}
	switch {
	case d.filling != nil:
		return d.filling.writer.Flush()
	case d.sink == nil && d.mayIngest:
		d.useSink()
	case d.sink != nil && d.s.runner.isReserved(): // a load would change the catalog, which cannot be done in the past
		if d.sink.To.Bytes() > sizes.oneCommit/perByte {
			return errTooLargeToReserve
		}
	case d.noLoad || !d.isLarge():
	default:
		return d.beginLoad()
	}
	if d.sink == nil {
		return nil
	}
	return d.s.loader.coverBlocks(&d.share, d.sink)
}

func (d *diversion) table() *catalog.Table { return d.p.Root.(*exec.Insert).Target.Table }

func (d *diversion) useSink() {
	d.sink = d.s.loader.newBlockSink(d.p)
	d.run.Sink = d.sink
}

// isLarge reports whether the rows so far are worth a load.
func (d *diversion) isLarge() bool {
	sizes := &d.s.engine.loadSizes
	if d.sink != nil {
		return d.run.Staged+d.sink.To.Bytes() > min(sizes.oneStatement/2, sizes.oneCommit/perByte)
	} else if d.run.Staged > sizes.mostStaged() {
		return true
	} else if d.isNew {
		return d.rows > int64(sizes.largeRows)
	}
	keys := d.rows * int64(1+len(d.table().Indexes))
	return max(keys*perInsert, d.s.memory.holds.txns.Load()) > int64(sizes.oneCommit/4)
}

// mayLoad reports whether the tables can move to new spaces, with the rows that they have.
func (d *diversion) mayLoad(tables []*catalog.Table) (bool, error) {
	s := d.s
	mustStay := func(t *catalog.Table) bool {
		return t.Primary.In != nil || len(s.pin.Snapshot().Unnoted().Group(t.Area())) > 1
	}
	switch {
	case s.replication.subscriber != nil || slices.ContainsFunc(tables, mustStay) || s.loader.mayBeFedNow(tables):
		return false, nil
	case d.isNew:
		return true, nil
	case !s.loader.mayCloseTables() && !s.loader.needsTurnAnyway(tables[0]) || s.loader.isBackingUp():
		return false, nil
	}
	var filled []*catalog.Table
	for _, target := range exec.LoadTargets(d.p) {
		if d.run.HasStaged(target.Table.Primary.Span()) || d.sink != nil && d.sink.HasRows(target) {
			filled = append(filled, target.Table)
		}
	}
	return s.loader.mayMove(tables, filled)
}

func (d *diversion) beginLoad() error {
	s := d.s
	tables := loadedTables(d.p)
	if possible, err := d.mayLoad(tables); !possible {
		d.noLoad = true
		return err
	}
	moved, err := s.loader.beginLoadOf(tables)
	if err != nil {
		return err
	}
	for _, t := range tables {
		d.loaded = append(d.loaded, catalog.Get[*catalog.Table](moved, t.ID))
	}
	if d.sink == nil {
		d.useSink()
	}
	blocks := d.sink.To
	d.share.Release(&s.account)
	if d.filling, err = s.loader.newFilling(s.loader.loadOf(d.loaded[0]), d.p, d.sink, new(rowShare)); err != nil {
		return err
	} else if err := s.placer.CopyPlacement(tables, d.loaded); err != nil {
		return err
	}
	return d.sink.MoveTo(d.loaded, blocks, d.filling.writer.Flush)
}

// finish follows the last row. It is given the transaction's writes as they were before the first.
func (d *diversion) finish(start kv.Savepoint) (err error) {
	if d.filling != nil {
		err = d.finishLoad()
	} else if d.sink != nil {
		_, err = d.s.loader.ingest(d.sink, start, d.described)
	}
	return d.described(err)
}

func (d *diversion) described(err error) error {
	if duplicate, ok := errors.AsType[*bulk.Duplicate](err); ok {
		return d.s.loader.describeDuplicate(d.p, duplicate)
	}
	return err
}

func (d *diversion) finishLoad() error {
	err := d.filling.writer.Finish()
	d.filling.close()
	if err != nil {
		return err
	}
	earlier, filled := filledTables(d.p, d.sink, loadedTables(d.p), d.loaded)
	if !d.isNew {
		return d.s.loader.finishLoad("INSERT", earlier, filled, false)
	} else if err := d.s.schema.catchUp(); err != nil {
		return err
	}
	return ddl.FinishLoad(changer{d.s}, earlier, filled, false)
}

// close ends a diversion, which may be nil. A load that it has not finished is discarded with the transaction.
func (d *diversion) close() {
	if d == nil {
		return
	}
	d.run.Sink = nil
	d.share.Release(&d.s.account)
	d.s.presence.showProgress(nil)
	if d.filling != nil {
		d.filling.close()
	}
}

// divertRow is afterRow for the statement that the session is running.
func (ld *bulkLoader) divertRow() error {
	s := ld.s
	e := &s.execution
	if !e.triedDiversion && e.plan.Command == "INSERT" {
		e.triedDiversion = true
		e.diversion = ld.newDiversion(e.plan, &s.run)
		readsTarget := func(scan *exec.Scan) bool { return slices.Contains(e.plan.Targets, scan.Table) }
		if e.diversion != nil && s.runner.isLone() && !s.runner.foundKeysInUse() {
			e.diversion.mayIngest = !slices.ContainsFunc(e.plan.Sources, readsTarget)
		}
	}
	if e.diversion == nil {
		return nil
	}
	return e.diversion.afterRow(e.rows)
}

// Fill implements ddl.Loading.
func (c changer) Fill(p *exec.Plan, produce func(insert func(input []types.Value) error) error) (rows int64, _ error) {
	run := c.newContext()
	d := c.loader.newDiversion(p, run)
	defer d.close()
	if d != nil {
		d.isNew = true
	}
	count := func() error {
		rows++
		if d == nil || !c.engine.loadSizes.mayDivert(rows, run) {
			return nil
		}
		return d.afterRow(rows)
	}
	err := produce(func(input []types.Value) error {
		return run.Run(p, input, count)
	})
	if err != nil || d == nil {
		return rows, err
	}
	return rows, d.finish(0)
}
