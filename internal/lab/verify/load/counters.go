package load

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"regionfast/internal/lab/verify/record"
	"regionfast/internal/lab/wan"
)

// This file has the transactions that are large in ranges or in bytes: see record.Count.

// The counters. Each is a table of that name.
const wide, large = "verify_wide", "verify_large"

const (
	wideRanges = 1000
	largeRows  = 3 // that are the counter; ballast has the keys above them
	// bulkPatience lets tens of MiB cross the WAN during a failover.
	bulkPatience = time.Minute
)

var counterRows = map[string]int64{wide: wideRanges, large: largeRows, rates: rateRows}

// intact is a row's count, as an expression.
var intact = map[string]string{wide: "n", rates: "n", large: "CASE WHEN md5(body) = digest THEN n ELSE -1 END"}

// SetUpWide makes a counter with a row in each of a thousand ranges, unless it exists. From then on, sweeps write to
// those rows too.
func (l *Load) SetUpWide(ctx context.Context) error {
	if _, exists := l.counters.Load(wide); exists {
		return nil
	}
	const perLane = wideRanges / lanes
	all := []statement{sql("CREATE TABLE IF NOT EXISTS verify_wide (id int PRIMARY KEY, n bigint, swept bigint)")}
	for lane, region := range wan.AllRegions {
		all = append(all, sql("SELECT regionfast.set_home($1, $2, $3, $4)",
			wide, lane*perLane, (lane+1)*perLane, region.String()))
	}
	all = append(all,
		sql("INSERT INTO verify_wide SELECT k, 0 FROM generate_series(0, $1) k ON CONFLICT DO NOTHING", wideRanges-1),
		sql("SELECT regionfast.split_at($1, k) FROM generate_series(1, $2) k", wide, wideRanges-1))
	if err := l.insistOnEach(ctx, all...); err != nil {
		return err
	}
	l.counters.Store(wide, true)
	l.mu.Lock()
	defer l.mu.Unlock()
	for key := range int64(wideRanges) {
		l.targets = append(l.targets, target{wide, key})
	}
	return nil
}

// SetUpLarge makes a counter whose rows can hold large values, unless it exists. From then on, sweeps write to its
// range too.
func (l *Load) SetUpLarge(ctx context.Context) error {
	if _, exists := l.counters.Load(large); exists {
		return nil
	}
	err := l.insistOnEach(ctx,
		sql(`CREATE TABLE IF NOT EXISTS verify_large
			(id int PRIMARY KEY, n bigint, swept bigint, body bytea, digest text)`),
		sql("INSERT INTO verify_large SELECT k, 0, 0, '', md5('') FROM generate_series(0, $1) k ON CONFLICT DO NOTHING",
			largeRows-1))
	if err != nil {
		return err
	}
	l.counters.Store(large, true)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.targets = append(l.targets, target{large, -1})
	return nil
}

func (l *Load) insistOnEach(ctx context.Context, statements ...statement) error {
	for _, s := range statements {
		if err := l.insist(ctx, s); err != nil {
			return fmt.Errorf("%s: %w", s.sql, err)
		}
	}
	return nil
}

// CommitWide adds to the wide counter through one node, until that is acknowledged or ctx ends.
func (l *Load) CommitWide(ctx context.Context, node string) error {
	return l.retry(ctx, 0, func(*gateway) error { return l.addWide(l.gateway(node), steps, false) })
}

func (l *Load) addWide(g *gateway, how style, rollBack bool) error {
	p := plan{style: how, rollBack: rollBack, statements: []statement{sql("UPDATE verify_wide SET n = n + 1")}}
	return l.count(g, record.Count{Counter: wide, Adds: true}, p)
}

// CommitLarge adds to the large counter through one node, until that is acknowledged or ctx ends. It gives each row a
// value of so many bytes, which cannot be compressed.
func (l *Load) CommitLarge(ctx context.Context, node string, size int) error {
	return l.retry(ctx, 0, func(*gateway) error { return l.addLarge(l.gateway(node), size) })
}

func (l *Load) addLarge(g *gateway, size int) error {
	p := plan{style: steps}
	for row := range largeRows {
		p.statements = append(p.statements,
			sql("UPDATE verify_large SET n = n + 1, body = $2, digest = md5($2::bytea) WHERE id = $1", row, noise(size)))
	}
	return l.count(g, record.Count{Counter: large, Adds: true}, p)
}

// Fill puts so many MiB of small rows beside the large counter, so that its range takes a while to rebuild.
func (l *Load) Fill(ctx context.Context, mebibytes int) error {
	const rowsPerMiB = 16
	for i := range mebibytes {
		p := plan{style: implicit, patience: patience}
		for row := range rowsPerMiB {
			p.statements = append(p.statements,
				sql("INSERT INTO verify_large (id, body) VALUES ($1, $2) ON CONFLICT DO NOTHING",
					largeRows+i*rowsPerMiB+row, noise(1<<20/rowsPerMiB)))
		}
		if err := l.retry(ctx, 0, func(g *gateway) error { return l.send(l.newTxn(g), g, p) }); err != nil {
			return err
		}
	}
	return nil
}

// noise is random bytes, as the text of a bytea.
func noise(size int) string {
	bytes := make([]byte, size)
	for i := range bytes {
		bytes[i] = byte(rand.Uint32())
	}
	return `\x` + hex.EncodeToString(bytes)
}

// count runs the plan, reads the counter at the end of the same transaction, and records both.
func (l *Load) count(g *gateway, c record.Count, p plan) error {
	rows := counterRows[c.Counter]
	const text = "SELECT count(*), coalesce(min(%[1]s), -1), coalesce(max(%[1]s), -1) FROM %s WHERE id BETWEEN 0 AND %d"
	read := sql(fmt.Sprintf(text, intact[c.Counter], c.Counter, rows-1))
	read.got = func(r *pgconn.Result) error {
		numbers, err := onlyRow(r)
		if err != nil {
			return err
		}
		c.Least = numbers[1]
		c.Most = numbers[2]
		if numbers[0] != rows {
			c.Least = -1
		}
		return nil
	}
	p.statements = append(p.statements, read)
	p.patience = bulkPatience
	t := l.newTxn(g)
	err := l.send(t, g, p)
	if !errors.Is(err, errNotSent) {
		c.Node = g.Name
		c.Start = t.Start
		c.End = t.End
		c.Outcome = t.Outcome
		l.record.Add(record.Event{Count: &c})
	}
	return err
}

func onlyRow(r *pgconn.Result) ([]int64, error) {
	if len(r.Rows) != 1 {
		return nil, fmt.Errorf("%w: %d rows in place of one", errNonsense, len(r.Rows))
	}
	return parseInts(r.Rows[0])
}

func (l *Load) useWide(_ context.Context, g *gateway, rng *rand.Rand) {
	how := pick(rng, steps, pipelined, script)
	_ = l.addWide(g, how, how == steps && rng.IntN(3) == 0)                                 // recorded
	_ = l.count(pick(rng, l.gateways...), record.Count{Counter: wide}, plan{style: script}) // recorded
}

func (l *Load) useLarge(_ context.Context, g *gateway, rng *rand.Rand) {
	_ = l.addLarge(g, pick(rng, 64<<10, 256<<10, 1<<20))                                     // recorded
	_ = l.count(pick(rng, l.gateways...), record.Count{Counter: large}, plan{style: script}) // recorded
}

// readCounters is the final reading of those that exist.
func (l *Load) readCounters(ctx context.Context) error {
	for counter := range l.counters.Range {
		final := record.Count{Counter: counter.(string), Final: true}
		if err := l.retry(ctx, 0, func(g *gateway) error { return l.count(g, final, plan{style: script}) }); err != nil {
			return err
		}
	}
	return nil
}
