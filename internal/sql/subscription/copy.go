package subscription

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
)

// This file is the first copy. Each table is cut into pieces, which lanes on several nodes read at one snapshot (lane.go).
//
// The next worker goes on where those have stopped, if the snapshot is still alive (snapshot.go). Otherwise it keeps the
// tables that are finished, empties the others, and copies those from a new one. So each table remembers from which
// position on it needs the changes.
//
// Only a connection that is reading a table has a lock on it at the source. One that held a lock while it waited for
// another would deadlock with a TRUNCATE, unseen by the source. So a table may be rewritten before its lanes begin. Each
// lane checks for that, and such a table is copied again from a newer snapshot.

const (
	// Each node has two lanes, within these bounds. A lane has a connection, and waits for a commit much of the time.
	lanesPerNode, fewestLanes, mostLanes = 2, 8, 32
	// A piece is a range of a table's pages: from 1 MiB, which is worth a commit, to 128 MiB, so that lanes end together.
	minPiecePages, maxPiecePages = 128, 16384
)

// copyPlan says how a table is copied from one snapshot.
type copyPlan struct {
	Query, Load               string // for all its rows at the source, and the COPY that loads them
	Pieces, PiecePages, Lanes int64
	Since                     lsn `json:",omitempty"` // that of the snapshot
}

// queryOf returns the query for a piece. The last has no end.
func (p copyPlan) queryOf(piece int64) string {
	query := p.Query
	if piece > 0 {
		query += fmt.Sprintf(" AND ctid >= '(%d,0)'", piece*p.PiecePages)
	}
	if piece < p.Pieces-1 {
		query += fmt.Sprintf(" AND ctid < '(%d,0)'", (piece+1)*p.PiecePages)
	}
	return query
}

// tableCopy is the copy of one table.
type tableCopy struct {
	id catalog.ID
	tableName
	plan  copyPlan
	lanes atomic.Int64 // that have not ended
}

func (w *worker) unfinishedTables() (tables []*tableCopy) {
	for id, m := range w.def.Tables {
		if m.State != stateCopied && catalog.Get[*catalog.Table](w.scope().Snapshot, id) != nil {
			tables = append(tables, &tableCopy{id: id, tableName: m.Source})
		}
	}
	return tables
}

func (w *worker) copyTables(ctx context.Context) error {
	if w.unfinishedTables() == nil {
		return nil
	}
	session, err := w.openSession(ctx)
	if err != nil {
		return err
	}
	defer session.Close()
	w.show(func(c *claim) { c.Copying, c.PID = true, session.ID() })
	kept, err := w.keptSnapshots(ctx)
	for i := 0; i < len(kept) && err == nil; i++ {
		if w.needs(kept[i]) {
			err = w.resumeCopy(ctx, kept[i])
		}
	}
	if err == nil {
		err = w.copyRest(ctx, session)
	}
	w.show(func(c *claim) { c.Copying, c.Snapshot = err != nil, exported{} })
	return err
}

// copyRest takes new snapshots until every table is copied.
func (w *worker) copyRest(ctx context.Context, session Session) error {
	for tables := w.unfinishedTables(); tables != nil; tables = w.unfinishedTables() {
		err := w.copyAfresh(ctx, session, tables)
		if err == nil && len(w.unfinishedTables()) == len(tables) {
			err = w.copyAlone(ctx, session, tables[0])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// resumeCopy finishes the tables that can go on from a snapshot. There are none if that has ended.
func (w *worker) resumeCopy(ctx context.Context, kept exported) error {
	from, snapshot, err := w.join(ctx, kept)
	if errors.Is(err, errSnapshotEnded) {
		return nil
	} else if err != nil {
		return err
	}
	defer from.close()
	c, err := w.newCopier(ctx, from, snapshot)
	if err != nil {
		return err
	}
	var tables []*tableCopy
	for _, t := range w.unfinishedTables() {
		if goesOn, err := c.mayResume(ctx, t); err != nil {
			return err
		} else if goesOn {
			w.log.Info("the copy of a table was interrupted, and goes on", "table", t.tableName)
			tables = append(tables, t)
		}
	}
	return c.run(ctx, tables)
}

// mayResume reads a table's plan, and reports whether that still stands.
func (c *copier) mayResume(ctx context.Context, t *tableCopy) (bool, error) {
	if c.def.Tables[t.id].Since != c.snapshot.Since {
		return false, nil
	}
	now, err := c.survey(ctx, t)
	if sqlerr.CodeOf(err) == sqlerr.ObjectNotInPrerequisiteState || errors.Is(err, errRewritten) {
		return false, nil // a new snapshot may mend that
	} else if err != nil {
		return false, err
	}
	var emptied bool
	err = c.update(ctx, func(txn kv.Txn) (err error) {
		if emptied, err = c.wasEmptied(ctx, txn, t); err != nil {
			return err
		}
		return read(ctx, txn, slot{c.keys.copyOf(t.id).plan(), &t.plan})
	})
	return !emptied && t.plan.Query == now.Query && t.plan.Load == now.Load, err
}

func (w *worker) copyAfresh(ctx context.Context, session Session, tables []*tableCopy) error {
	for _, t := range tables {
		if err := w.undoCopy(ctx, session, t); err != nil {
			return err
		}
	}
	from, snapshot, err := w.joinNew(ctx)
	if err != nil {
		return err
	}
	defer from.close()
	c, err := w.newCopier(ctx, from, snapshot)
	if err != nil {
		return err
	}
	var intact []*tableCopy
	for _, t := range tables {
		if t.plan, err = c.survey(ctx, t); err == nil {
			intact = append(intact, t)
		} else if !errors.Is(err, errRewritten) {
			return err
		}
	}
	if err := c.storePlans(ctx, intact...); err != nil {
		return err
	}
	return c.run(ctx, intact)
}

// copyAlone is for a table that the source keeps rewriting. One connection locks it at once, and reads all of it.
func (w *worker) copyAlone(ctx context.Context, session Session, t *tableCopy) error {
	if err := w.undoCopy(ctx, session, t); err != nil {
		return err
	}
	from, snapshot, err := w.joinNew(ctx)
	if err != nil {
		return err
	}
	defer from.close()
	if _, err := from.lock(ctx, t.tableName); err != nil {
		return fmt.Errorf("copying table %q: %w", t.tableName, err)
	}
	c, err := w.newCopier(ctx, from, snapshot)
	if err != nil {
		return err
	}
	c.nodes = c.nodes[:1]
	if t.plan, err = c.survey(ctx, t); err != nil {
		return err
	} else if err := c.storePlans(ctx, t); err != nil {
		return err
	}
	only := &lane{ctx: ctx, worker: w, Lane: c.laneOf(t, 0), plan: t.plan}
	if err := only.copyPieces(from); err != nil {
		return fmt.Errorf("copying table %q: %w", t.tableName, err)
	}
	return c.finish(ctx, t)
}

func (c *copier) storePlans(ctx context.Context, tables ...*tableCopy) error {
	if len(tables) == 0 {
		return nil
	}
	written, err := c.markSnapshot(ctx)
	if err != nil {
		return err
	}
	begin := func(m *member) {
		m.State, m.Since, m.Marker = stateCopying, c.snapshot.Since, written
	}
	return c.editMembers(ctx, begin, tables, func(txn kv.Txn, t *tableCopy) error {
		keys := c.keys.copyOf(t.id)
		put(txn, keys.plan(), t.plan)
		rows, err := copiedRows(ctx, txn, keys.lanes())
		if rows > 0 {
			return sqlerr.New(sqlerr.ConnectionFailure, "an earlier copy of table %q has only just stopped", t.tableName)
		}
		return err
	})
}

// editMembers also calls a function for each of the tables, in the same transaction.
func (c *copier) editMembers(
	ctx context.Context, edit func(*member), tables []*tableCopy, also func(kv.Txn, *tableCopy) error,
) error {
	change := func(d *definition) {
		for _, t := range tables {
			m := d.Tables[t.id]
			edit(&m)
			d.Tables[t.id] = m
		}
	}
	change(&c.def)
	return c.update(ctx, func(txn kv.Txn) error {
		for _, t := range tables {
			if err := also(txn, t); err != nil {
				return err
			}
		}
		return c.editDefinition(ctx, txn, change)
	})
}

func (w *worker) localTable(t *tableCopy) (*catalog.Table, error) {
	table, err := findTable(w.scope(), t.tableName)
	if err == nil && table.ID != t.id {
		return nil, errReplaced(t.tableName)
	}
	return table, err
}

// copier copies some tables from one snapshot.
type copier struct {
	*worker
	from      source // in a transaction that exports the snapshot
	snapshot  exported
	published map[tableName]published
	nodes     []base.NodeID // one for each lane that may run at once
	finishing sync.Mutex    // guards the worker's definition
}

func (w *worker) newCopier(ctx context.Context, from source, snapshot exported) (*copier, error) {
	w.show(func(c *claim) { c.Snapshot = snapshot })
	nodes := append([]base.NodeID{w.ID}, w.Others()...)
	lanes := min(max(lanesPerNode*len(nodes), fewestLanes), mostLanes)
	c := &copier{worker: w, from: from, snapshot: snapshot, nodes: slices.Repeat(nodes, fewestLanes)[:lanes]}
	err := from.thenUnlock(ctx, func() (err error) {
		c.published, err = from.tables(ctx, w.def.Publications)
		return err
	})
	return c, err
}

// survey asks what to copy of a table. It leaves no lock behind.
func (c *copier) survey(ctx context.Context, t *tableCopy) (plan copyPlan, _ error) {
	p, ok := c.published[t.tableName]
	if !ok {
		return plan, notNow("table %q is no longer published: run ALTER SUBSCRIPTION ... REFRESH PUBLICATION", t.tableName)
	}
	table, err := c.localTable(t)
	if err != nil {
		return plan, err
	} else if _, err := localColumns(table, t.tableName, p.Columns); err != nil {
		return plan, err
	}
	var pages int64
	err = c.from.thenUnlock(ctx, func() (err error) {
		pages, err = c.from.lock(ctx, t.tableName)
		return err
	})
	plan = p.planCopy(pages, int64(len(c.nodes)))
	plan.Since = c.snapshot.Since
	return plan, err
}

func (p published) planCopy(pages, lanes int64) (plan copyPlan) {
	columns := list(p.Columns, catalog.QuoteAlways)
	plan.Load = "COPY " + p.quoted() + " FROM STDIN"
	if len(p.Columns) > 0 {
		plan.Load = fmt.Sprintf("COPY %s (%s) FROM STDIN", p.quoted(), columns)
	}
	only := "ONLY "
	if p.Partitioned {
		only = ""
	}
	plan.Query = fmt.Sprintf("SELECT %s FROM %s%s WHERE true", columns, only, p.quoted())
	if p.Filter != "" {
		plan.Query += " AND (" + p.Filter + ")"
	}
	plan.PiecePages = min(max(pages/lanes+1, minPiecePages), maxPiecePages)
	plan.Pieces = pages/plan.PiecePages + 1
	plan.Lanes = min(plan.Pieces, lanes)
	return plan
}

func (c *copier) run(ctx context.Context, tables []*tableCopy) error {
	group, ctx := errgroup.WithContext(ctx)
	idle := make(chan base.NodeID, len(c.nodes))
	for _, node := range c.nodes {
		idle <- node
	}
	for _, t := range tables {
		t.lanes.Store(t.plan.Lanes)
		for number := range t.plan.Lanes {
			node := <-idle
			group.Go(func() error {
				defer func() { idle <- node }()
				return c.Contain("copying a table", func() error { return c.runLane(ctx, node, t, number) })
			})
		}
	}
	return group.Wait()
}

func (c *copier) laneOf(t *tableCopy, number int64) Lane {
	return Lane{Subscription: c.meta, Epoch: c.epoch, Snapshot: c.snapshot, Table: t.id, Number: number}
}

// runLane runs a lane here if another node has failed at it, or if its table is too small to be worth sending.
func (c *copier) runLane(ctx context.Context, node base.NodeID, t *tableCopy, number int64) error {
	lane := c.laneOf(t, number)
	isDone := node != c.ID && t.plan.Lanes > 1 && c.Send(ctx, node, lane) == nil
	if !isDone {
		if err := c.RunLane(ctx, lane); errors.Is(err, errRewritten) {
			return nil // the table stays unfinished
		} else if err != nil {
			return fmt.Errorf("copying table %q: %w", t.tableName, err)
		}
	}
	if left := t.lanes.Add(-1); left > 0 {
		return nil
	}
	return c.finish(ctx, t)
}

func (c *copier) finish(ctx context.Context, t *tableCopy) error {
	c.finishing.Lock()
	defer c.finishing.Unlock()
	c.log.Info("a table is copied", "table", t.tableName)
	end := func(m *member) { m.State = stateCopied }
	return c.editMembers(ctx, end, []*tableCopy{t}, func(txn kv.Txn, t *tableCopy) error {
		return erase(ctx, txn, base.Key(c.keys.copyOf(t.id)))
	})
}
