package load

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"regionfast/internal/lab/client"
	"regionfast/internal/lab/verify/record"
)

// This file has clients load rows in sorted blocks: see record.Batch. The keys of a table are divided into slots, which
// are interleaved. All clients try for the same two slots at a time.

const (
	// batchRows is enough for a COPY to go in blocks. After six batches a table is rewritten in blocks too.
	batchRows = 2000
	// A table is left for the next after tableSlots slots, so that counting it stays cheap.
	tableSlots, slotEvery = 20, 2 * time.Second
)

func loadedTable(number int64) string { return fmt.Sprint("verify_loaded_", number) }

// useLoads loads, counts or rebuilds the table whose turn it is.
func (l *Load) useLoads(ctx context.Context, g *gateway, rng *rand.Rand) {
	slot := int64(l.record.Now()/slotEvery) + rng.Int64N(2)
	table := loadedTable(slot / tableSlots)
	if _, made := l.loadedTables.Load(table); !made {
		const create = `CREATE TABLE IF NOT EXISTS %s
			(id bigint PRIMARY KEY, batch bigint, tag text, again bigint, UNIQUE (tag, again))`
		if l.insist(ctx, sql(fmt.Sprintf(create, table))) != nil {
			return // an unexpected error is recorded
		}
		l.loadedTables.Store(table, true)
	}
	switch choice := rng.IntN(40); {
	case choice == 0:
		rebuild := pick(rng, "ALTER TABLE %s ALTER tag TYPE text USING tag || ''", "REINDEX TABLE %s")
		p := plan{statements: []statement{sql(fmt.Sprintf(rebuild, table))}, style: script, patience: changePatience}
		_ = l.send(l.newTxn(g), g, p) // an unexpected error is recorded
	case choice < 20:
		_ = l.tally(g, table, false) // likewise
	case choice < 22:
		l.loadBatch(g, rng, table, slot%tableSlots, 1)
	default:
		l.loadBatch(g, rng, table, slot%tableSlots, batchRows)
	}
}

// loadBatch copies rows into a slot.
func (l *Load) loadBatch(g *gateway, rng *rand.Rand, table string, slot, rows int64) {
	b := record.Batch{ID: l.newTxn(g).ID, Table: table, Node: g.Name, Rows: rows}
	var data bytes.Buffer
	for _, i := range rng.Perm(batchRows)[:rows] {
		fmt.Fprintf(&data, "%d\t%d\t%032x\t%[2]d\n", int64(i)*tableSlots+slot, int64(b.ID), rng.Uint64())
	}
	c, err := g.connect(patience, nil, false)
	if err != nil {
		return
	}
	defer g.release(c)
	ctx, cancel := context.WithTimeout(context.Background(), somePlan(rng).patience)
	defer cancel()
	b.Start = l.record.Now()
	g.announceCommit()
	_, err = c.CopyFrom(ctx, &data, "COPY "+table+" FROM STDIN")
	b.End = l.record.Now()
	b.Outcome = outcome(err, true)
	l.record.Add(record.Event{Batch: &b})
	if err != nil && client.Code(err) != "23505" && !passing(err) {
		l.record.Trouble("unexpected error", fmt.Errorf("%v: %w", b, err))
	}
}

// tally counts a table. Only its rows have the column batch, and its index has the same number in again.
func (l *Load) tally(g *gateway, table string, final bool) error {
	found := record.Tally{
		Table: table, Node: g.Name, Final: final, Rows: map[record.ID]int64{}, Entries: map[record.ID]int64{},
	}
	read := sql(fmt.Sprintf(`SELECT batch, count(*), 0 FROM %s GROUP BY 1
		UNION ALL SELECT again, 0, count(*) FROM %[1]s WHERE tag BETWEEN '0' AND 'g' GROUP BY 1`, table))
	read.got = func(r *pgconn.Result) error {
		for _, row := range r.Rows {
			numbers, err := parseInts(row)
			if err != nil {
				return err
			} else if id := record.ID(numbers[0]); numbers[1] > 0 {
				found.Rows[id] = numbers[1]
			} else {
				found.Entries[id] = numbers[2]
			}
		}
		return nil
	}
	t := l.newTxn(g)
	if err := l.send(t, g, plan{statements: []statement{read}, style: script, patience: patience}); err != nil {
		return err
	}
	found.Start = t.Start
	found.End = t.End
	l.record.Add(record.Event{Tally: &found})
	return nil
}

// readLoads is the final count of every table.
func (l *Load) readLoads(ctx context.Context) error {
	for table := range l.loadedTables.Range {
		if err := l.retry(ctx, 0, func(g *gateway) error { return l.tally(g, table.(string), true) }); err != nil {
			return err
		}
	}
	return nil
}
