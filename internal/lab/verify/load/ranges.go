package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"regionfast/internal/lab/client"
	"regionfast/internal/lab/verify/record"
	"regionfast/internal/lab/wan"
)

const (
	lanes             = wan.Regions
	laneWidth         = 1_000_000_000
	bookWidth         = 1_000_000_000 // of transfer keys: room for 500 million transactions in a run
	transferLaneWidth = 1_000_000 * bookWidth
	firstKey          = 10 // of the workloads, in a lane
	sweepAccount      = 3  // what the entries of sweeps refer to
)

const (
	lists     = "verify_lists"
	accounts  = "verify_accounts"
	transfers = "verify_transfers"
	entries   = "verify_entries"
	idle      = "verify_idle"
	keys      = "regionfast.idempotency_keys"
)

var schema = []string{
	"CREATE TABLE IF NOT EXISTS verify_lists (id bigint PRIMARY KEY, items text NOT NULL)",
	"CREATE TABLE IF NOT EXISTS verify_accounts (id bigint PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0))",
	"CREATE TABLE IF NOT EXISTS verify_transfers (id bigint PRIMARY KEY, amount bigint NOT NULL)",
	`CREATE TABLE IF NOT EXISTS verify_entries (transfer_id bigint REFERENCES verify_transfers, account_id bigint REFERENCES verify_accounts,
		amount bigint NOT NULL, PRIMARY KEY (transfer_id, account_id))`,
	"SELECT regionfast.place_with('verify_entries', 'verify_transfers') WHERE to_regclass('regionfast.table_groups') IS NOT NULL",
	// These two write absolute values that they have read, so only isolation keeps them right.
	`CREATE OR REPLACE FUNCTION verify_move(account bigint, moved bigint) RETURNS bigint LANGUAGE plpgsql AS $$
	DECLARE
		held bigint;
	BEGIN
		SELECT balance INTO STRICT held FROM verify_accounts WHERE id = account FOR UPDATE;
		IF held + moved < 0 THEN
			RAISE 'account % holds only %', account, held USING ERRCODE = 'check_violation';
		END IF;
		UPDATE verify_accounts SET balance = held + moved WHERE id = account;
		RETURN held + moved;
	END $$`,
	`CREATE OR REPLACE FUNCTION verify_append(list bigint, item text) RETURNS text LANGUAGE plpgsql AS $$
	DECLARE
		longer text := coalesce((SELECT items FROM verify_lists WHERE id BETWEEN list AND list), '') || item;
	BEGIN
		INSERT INTO verify_lists VALUES (list, longer) ON CONFLICT (id) DO UPDATE SET items = longer;
		RETURN longer;
	END $$`,
	"CREATE TABLE IF NOT EXISTS verify_idle (id bigint PRIMARY KEY, n bigint NOT NULL)",
	"CREATE SEQUENCE IF NOT EXISTS verify_swept_sequence",
	fmt.Sprintf("INSERT INTO verify_accounts (id, balance) VALUES (%d, 0) ON CONFLICT (id) DO NOTHING", sweepAccount),
}

// target is the first key of a range. A range of transfers stands for that of their entries too,
// and one of keys is known by its lane.
type target struct {
	table string
	key   int64
}

// These stand for the writes that wait for a lost node's lease on the catalog.
var schemaChange, setval = target{table: "a schema change"}, target{table: "setval"}

func (t target) changesCatalog() bool { return t == schemaChange || t == setval }

func (t target) String() string {
	if t.changesCatalog() {
		return t.table
	}
	return fmt.Sprintf("%s from %d", t.table, t.key)
}

func laneStart(table string, lane int) int64 {
	switch table {
	case keys:
		return int64(lane)
	case transfers, entries:
		return int64(lane)*transferLaneWidth + 1
	}
	return int64(lane)*laneWidth + 1
}

func setHome(table string, lane int, home wan.Region) statement {
	from := any(laneStart(table, lane))
	to := any(laneStart(table, lane+1))
	if table == keys {
		from = strconv.Itoa(lane)
		to = strconv.Itoa(lane + 1)
	}
	return sql("SELECT regionfast.set_home($1, $2, $3, $4)", table, from, to, home.String())
}

func splitAt(table string, key int64) statement {
	return sql("SELECT regionfast.split_at($1, $2)", table, key)
}

var homed = []string{lists, accounts, transfers, entries, keys, idle}

// Unused fails if an earlier run has left its rows and keys, which the checks would take for invented ones.
func (l *Load) Unused(ctx context.Context) error {
	found := sql("SELECT 1 FROM pg_class WHERE relname = $1", lists)
	var rows int
	found.got = func(r *pgconn.Result) error {
		rows = len(r.Rows)
		return nil
	}
	if err := l.insist(ctx, found); err != nil || rows == 0 {
		return err
	}
	return fmt.Errorf("the table %s exists: a cluster can be recorded only once", lists)
}

// SetUp creates the tables and their ranges, and opens the first book.
func (l *Load) SetUp(ctx context.Context) error {
	for _, text := range slices.Concat(schema, chainSchema) {
		if err := l.insist(ctx, sql(text)); err != nil {
			return fmt.Errorf("%s: %w", text, err)
		}
	}
	if err := l.setUpSubjects(ctx); err != nil {
		return err
	}
	if err := l.setUpFeed(ctx); err != nil {
		return err
	}
	if err := l.SendHome(ctx); err != nil {
		return err
	}
	for lane := range lanes {
		for _, table := range []string{lists, accounts, transfers, keys} {
			l.targets = append(l.targets, target{table, laneStart(table, lane)})
		}
	}
	perLane := int64(l.config.IdleRanges+lanes-1) / lanes
	err := client.InParallel(ctx, lanes, lanes, func(ctx context.Context, lane int) error {
		first := laneStart(idle, lane)
		l.mu.Lock()
		for i := range perLane {
			l.targets = append(l.targets, target{idle, first + 2*i})
		}
		l.mu.Unlock()
		return l.insist(ctx, sql("SELECT regionfast.split_at($1, k) FROM generate_series($2::bigint, $3::bigint, 2) AS k", idle, first, first+2*(perLane-1)))
	})
	if err != nil {
		return fmt.Errorf("splitting: %w", err)
	}
	if err := l.setUpExtras(ctx); err != nil {
		return err
	}
	return l.openBook(ctx, 0)
}

// SendHome gives each lane its own region as its home.
func (l *Load) SendHome(ctx context.Context) error {
	return client.InParallel(ctx, len(homed), len(homed), func(ctx context.Context, i int) error {
		for lane, region := range wan.AllRegions {
			if err := l.insist(ctx, setHome(homed[i], lane, region)); err != nil {
				return fmt.Errorf("setting a home for %s: %w", homed[i], err)
			}
		}
		return nil
	})
}

// Churn moves leases about and splits ranges where the clients are writing, until ctx ends. It
// returns how many moves and splits were acknowledged. SendHome undoes the moves.
func (l *Load) Churn(ctx context.Context, rng *rand.Rand) (moves, splits int) {
	const maxSplits = 150 // in a run, so that sweeps stay quick
	for sleep(ctx, 100*time.Millisecond) {
		g := pick(rng, l.gateways...)
		done := func(statements ...statement) bool {
			return l.send(l.newTxn(g), g, plan{statements: statements, style: script, patience: 2 * time.Second}) == nil
		}
		lane := rng.IntN(lanes)
		book := l.book.Load()
		if rng.IntN(4) > 0 || len(l.ranges()) >= 4*lanes+l.config.IdleRanges+maxSplits {
			if done(setHome(pick(rng, lists, lists, accounts, accounts, transfers, entries, keys), lane, pick(rng, wan.AllRegions[:]...))) {
				moves++
			}
			continue
		}
		at := pick(rng,
			target{lists, listKey(lane, l.oldestInUse(lane)) + 1},
			target{accounts, accountKey(book, 0) - 1},
			target{transfers, transferKey(book, record.ID(l.lastID.Load())) + 1})
		l.mu.Lock()
		if !slices.Contains(l.targets, at) {
			l.targets = append(l.targets, at) // even if the answer is lost
		}
		l.mu.Unlock()
		if done(splitAt(at.table, at.key)) && (at.table != transfers || done(splitAt(entries, at.key))) {
			splits++
		}
	}
	return moves, splits
}

func (l *Load) ranges() []target {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.targets)
}

// write returns statements that change the range, and nothing that the workloads read.
func (t target) write(id record.ID) []statement {
	upsert := func(column string, value any) statement {
		return sql(fmt.Sprintf("INSERT INTO %s (id, %s) VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET %[2]s = excluded.%[2]s", t.table, column), t.key, value)
	}
	switch t.table {
	case schemaChange.table:
		return []statement{sql(fmt.Sprintf("CREATE OR REPLACE VIEW verify_swept AS SELECT %d::bigint AS n", id))}
	case setval.table:
		return []statement{sql("SELECT setval('verify_swept_sequence', $1)", int64(id))}
	case keys:
		return []statement{sql("SELECT set_config('regionfast.idempotency_key', $1, true)", fmt.Sprintf("%d/sweep/%d", t.key, id))}
	case lists:
		return []statement{upsert("items", strconv.FormatInt(int64(id), 10))}
	case wide, large:
		return []statement{upsert("swept", int64(id))}
	case accounts:
		return []statement{upsert("balance", int64(id))}
	case transfers:
		return []statement{upsert("amount", int64(id)), sql(`INSERT INTO verify_entries (transfer_id, account_id, amount) VALUES ($1, $2, $3)
			ON CONFLICT (transfer_id, account_id) DO UPDATE SET amount = excluded.amount`, t.key, sweepAccount, int64(id))}
	}
	return []statement{upsert("n", int64(id))}
}

// Sweep writes to every range through the given nodes, until each has accepted or ctx ends, and
// fills in the result. Each time is that of an acknowledgement, so it errs on the late side.
func (l *Load) Sweep(ctx context.Context, s *record.Sweep, through []string) {
	l.sweep(ctx, s, through)
}

// SweepWithCatalog is Sweep, and also times a schema change and a setval.
func (l *Load) SweepWithCatalog(ctx context.Context, s *record.Sweep, through []string) {
	l.sweep(ctx, s, through, []target{schemaChange}, []target{setval})
}

func (l *Load) sweep(ctx context.Context, s *record.Sweep, through []string, more ...[]target) {
	const writers = 100 // beyond so many ranges, a writer takes several in one transaction
	targets := l.ranges()
	shares := make([][]target, min(writers, len(targets)))
	for i, t := range targets {
		shares[i%len(shares)] = append(shares[i%len(shares)], t) // the five of keys fall to different writers
	}
	shares = append(shares, more...)
	s.Accepted = map[string]record.Time{}
	var mu sync.Mutex
	var all sync.WaitGroup
	for i, share := range shares {
		all.Go(func() {
			err := l.writeAll(ctx, share, through, i)
			now := l.record.Now()
			mu.Lock()
			defer mu.Unlock()
			for _, t := range share {
				if err == nil {
					s.Accepted[t.String()] = now
				} else {
					s.Refused, s.Error = append(s.Refused, t.String()), err.Error()
				}
			}
		})
	}
	all.Wait()
}

func (l *Load) writeAll(ctx context.Context, share []target, through []string, first int) error {
	began := time.Now()
	for i := first; ; i++ {
		g := l.gateway(through[i%len(through)])
		// An attempt may be stuck on a dead node, so start afresh soon; but let a slow machine finish in the end.
		t := l.newTxn(g)
		p := plan{style: script, patience: max(2*time.Second, time.Since(began)/4)}
		if share[0].changesCatalog() { // starting afresh would lose its place behind other changes
			p.patience = changePatience
		}
		for _, target := range share {
			p.statements = append(p.statements, target.write(t.ID)...)
		}
		if len(share) == 1 && share[0].table == keys { // a key alone is used up only in a block
			p.statements = []statement{sql("BEGIN"), p.statements[0], sql("COMMIT")}
		}
		if err := l.send(t, g, p); err == nil || !sleep(ctx, 100*time.Millisecond) {
			return err
		}
	}
}
