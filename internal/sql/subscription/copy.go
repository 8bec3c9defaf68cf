package subscription

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

// This file is the first copy. A temporary slot exports a snapshot, and several lanes read pieces of the tables from it.
// A lane commits a chunk at a time, so memory does not grow with a table.
//
// A snapshot ends with its worker. The next worker keeps the tables that are finished, empties the others, and copies
// those from a snapshot of its own. So each table remembers from which position on it needs the changes.

const (
	// lanes is how many connections copy at once. Each waits for a commit much of the time.
	lanes = 8
	// A piece is a range of a table's pages: from 1 MiB, which is worth a commit, to 128 MiB, so that lanes end together.
	minPiecePages, maxPiecePages = 128, 16384
	// chunkBytes and chunkRows bound a commit. The lanes then hold about 300 MiB, for tables with two indexes.
	chunkBytes, chunkRows = 4 << 20, 32768
)

// tableCopy is the copy of one table from one snapshot.
type tableCopy struct {
	id catalog.ID
	published
	load   string // the COPY that loads its rows
	pages  int64
	pieces atomic.Int64 // that are not yet loaded
	rows   [lanes]int64 // that each lane has committed
}

// piece is a query for some of a table's rows.
type piece struct {
	table *tableCopy
	query string
}

func (w *worker) copyTables(ctx context.Context) error {
	var tables []*tableCopy
	for id, m := range w.def.Tables {
		if m.State != stateCopied && catalog.Get[*catalog.Table](w.scope().Snapshot, id) != nil {
			tables = append(tables, &tableCopy{id: id, published: published{tableName: m.Source}})
		}
	}
	if tables == nil {
		return nil
	}
	session, err := w.openSession(ctx)
	if err != nil {
		return err
	}
	defer session.Close()
	w.show(func(c *claim) { c.Copying, c.PID = true, session.ID() })
	for _, t := range tables {
		if err := w.undoCopy(ctx, session, t); err != nil {
			return err
		}
	}
	if err := w.setState(ctx, stateCopying, 0, tables...); err != nil {
		return err
	}
	c := &copier{worker: w, tables: tables}
	defer c.close()
	if err := c.takeSnapshot(ctx); err != nil {
		return err
	} else if err := c.survey(ctx); err != nil {
		return err
	} else if err := c.run(ctx); err != nil {
		return err
	}
	w.show(func(c *claim) { c.Copying = false })
	return nil
}

func (w *worker) setState(ctx context.Context, state string, since lsn, tables ...*tableCopy) error {
	change := func(d *definition) {
		for _, t := range tables {
			d.Tables[t.id] = member{Source: t.tableName, State: state, Since: since}
		}
	}
	change(&w.def)
	return w.update(ctx, func(txn kv.Txn) error {
		for _, t := range tables {
			w.forgetCounts(txn, t)
		}
		return w.editDefinition(ctx, txn, change)
	})
}

func (w *worker) forgetCounts(txn kv.Txn, t *tableCopy) {
	for lane := range lanes {
		txn.Put(w.keys.copied(t.id, lane), nil)
		txn.Put(w.keys.stamps(t.id, lane), nil)
	}
}

// copiedRows returns how many rows the unfinished copies of some tables have committed.
func (k keys) copiedRows(ctx context.Context, txn kv.Txn, tables ...catalog.ID) (sum int64, _ error) {
	counts := make([]int64, len(tables)*lanes)
	slots := make([]slot, len(counts))
	for i := range slots {
		slots[i] = slot{k.copied(tables[i/lanes], i%lanes), &counts[i]}
	}
	err := read(ctx, txn, slots...)
	for _, count := range counts {
		sum += count
	}
	return sum, err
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
	tables    []*tableCopy
	sources   []source // one for each lane, in a transaction at the snapshot
	since     lsn
	finishing sync.Mutex // guards the worker's definition
}

func (c *copier) close() {
	for _, s := range c.sources {
		s.close()
	}
}

func (c *copier) takeSnapshot(ctx context.Context) error {
	exporter, err := connect(ctx, c.def.Connection, c.meta.Name, true)
	if err != nil {
		return err
	}
	defer exporter.close()
	var snapshot string
	c.since, snapshot, err = exporter.createSlot(ctx, fmt.Sprintf("pg_%d_sync_%d", c.meta.ID, rand.Uint64()), true)
	if err != nil {
		return err
	}
	for range lanes {
		from, err := connect(ctx, c.def.Connection, c.meta.Name, false)
		if err != nil {
			return err
		}
		c.sources = append(c.sources, from)
		_, err = from.query(ctx,
			"BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT "+literal(snapshot))
		if err != nil {
			return sourceError(ctx, "could not import the snapshot", err)
		}
	}
	return nil
}

// sizeQuery finds the pages of a table, or of its largest partition. A table that has been rewritten since the snapshot
// may look empty. That shows as a file other than the one that the snapshot's catalog names.
const sizeQuery = `
	SELECT max(pg_relation_size(oid)) / current_setting('block_size')::int AS pages,
		bool_or(relfilenode <> pg_relation_filenode(oid)) AS rewritten,
		current_setting('server_version_num')::int >= 140000 AS scanspages
	FROM pg_class WHERE oid = %[1]d OR oid IN (SELECT relid FROM pg_partition_tree(%[1]d))`

// survey asks what to copy of each table, and locks it, so that its rows stay on their pages.
func (c *copier) survey(ctx context.Context) error {
	from := c.sources[0]
	published, err := from.tables(ctx, c.def.Publications)
	if err != nil {
		return err
	}
	for _, t := range c.tables {
		p, ok := published[t.tableName]
		if !ok {
			return notNow("table %q is no longer published: run ALTER SUBSCRIPTION ... REFRESH PUBLICATION", t.tableName)
		}
		t.published = p
		table, err := c.localTable(t)
		if err != nil {
			return err
		} else if _, err := localColumns(table, t.tableName, t.Columns); err != nil {
			return err
		}
		t.load = "COPY " + t.quoted() + " FROM STDIN"
		if len(t.Columns) > 0 {
			t.load = fmt.Sprintf("COPY %s (%s) FROM STDIN", t.quoted(), list(t.Columns, catalog.QuoteAlways))
		}
		if _, err := from.query(ctx, "LOCK TABLE "+t.quoted()+" IN ACCESS SHARE MODE"); err != nil {
			return sourceError(ctx, fmt.Sprintf("could not start initial contents copy for table %q", t.tableName), err)
		}
		sizes, err := ask[struct {
			Pages                 int64
			Rewritten, ScansPages bool
		}](ctx, from, fmt.Sprintf(sizeQuery, t.OID))
		if err != nil {
			return err
		} else if sizes[0].Rewritten {
			return notNow("table %q was rewritten on the publisher as its copy began", t.tableName)
		} else if sizes[0].ScansPages {
			t.pages = sizes[0].Pages
		}
	}
	return nil
}

// cut sends the pieces of a table. The last has no end.
func (t *tableCopy) cut(ctx context.Context, to chan<- piece) error {
	size := min(max(t.pages/lanes+1, minPiecePages), maxPiecePages)
	count := t.pages/size + 1
	t.pieces.Store(count)
	only := "ONLY "
	if t.Partitioned {
		only = ""
	}
	whole := fmt.Sprintf("SELECT %s FROM %s%s WHERE true", list(t.Columns, catalog.QuoteAlways), only, t.quoted())
	if t.Filter != "" {
		whole += " AND (" + t.Filter + ")"
	}
	for i := range count {
		query := whole
		if i > 0 {
			query += fmt.Sprintf(" AND ctid >= '(%d,0)'", i*size)
		}
		if i < count-1 {
			query += fmt.Sprintf(" AND ctid < '(%d,0)'", (i+1)*size)
		}
		select {
		case to <- piece{t, query}:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (c *copier) run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	pieces := make(chan piece)
	group.Go(func() error {
		defer close(pieces)
		for _, t := range c.tables {
			if err := t.cut(ctx, pieces); err != nil {
				return err
			}
		}
		return nil
	})
	for number := range lanes {
		group.Go(func() error {
			return c.Contain("copying a table", func() error { return c.runLane(ctx, number, pieces) })
		})
	}
	return group.Wait()
}

func (c *copier) runLane(ctx context.Context, number int, pieces <-chan piece) error {
	session, err := c.openSession(ctx)
	if err != nil {
		return err
	}
	defer session.Close()
	for p := range pieces {
		l := &lane{ctx: ctx, worker: c.worker, session: session, number: number, table: p.table}
		if err := l.copy(c.sources[number], p.query); err != nil {
			return fmt.Errorf("copying table %q: %w", p.table.tableName, err)
		}
		if left := p.table.pieces.Add(-1); left > 0 {
			continue
		}
		if err := c.finish(ctx, p.table); err != nil {
			return err
		}
	}
	return nil
}

func (c *copier) finish(ctx context.Context, t *tableCopy) error {
	c.finishing.Lock()
	defer c.finishing.Unlock()
	c.log.Info("a table is copied", "table", t.tableName)
	return c.setState(ctx, stateCopied, c.since, t)
}

// lane loads one piece.
type lane struct {
	ctx     context.Context
	worker  *worker
	session Session
	number  int
	table   *tableCopy
	chunk   []byte
	rows    int
	err     error // of loading
}

func (l *lane) copy(from source, query string) error {
	_, err := from.CopyTo(l.ctx, l, "COPY ("+query+") TO STDOUT")
	if l.err != nil {
		return l.err
	} else if err != nil {
		return sourceError(l.ctx, "could not read from the publisher", err)
	}
	return l.load(l.chunk)
}

// Write takes one row.
func (l *lane) Write(line []byte) (int, error) {
	l.chunk = append(l.chunk, line...)
	l.rows++
	if len(l.chunk) >= chunkBytes || l.rows >= chunkRows {
		l.err = l.load(l.chunk)
		l.chunk, l.rows = l.chunk[:0], 0
	}
	return len(line), l.err
}

// load commits some lines, in halves if they do not fit in the node's memory.
func (l *lane) load(lines []byte) error {
	rows := int64(bytes.Count(lines, []byte{'\n'}))
	if rows == 0 {
		return nil
	}
	done := &l.table.rows[l.number]
	key := l.worker.keys.copied(l.table.id, l.number)
	work := []Statement{{SQL: l.table.load, Data: lines, Table: l.table.id}}
	err := advance(l.ctx, l.worker, l.session, work, key, *done, *done+rows, func(txn kv.Txn) error {
		return addStamps(l.ctx, txn, l.worker.keys.stamps(l.table.id, l.number), rows)
	})
	if err == nil {
		*done += rows
		return nil
	} else if rows == 1 || !tooLarge(err) {
		return err
	}
	half := 0
	for range rows / 2 {
		half += bytes.IndexByte(lines[half:], '\n') + 1
	}
	if err := l.load(lines[:half]); err != nil {
		return err
	}
	return l.load(lines[half:])
}
