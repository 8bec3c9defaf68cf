package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"regionfast/internal/lab/client"
	"regionfast/internal/lab/verify/record"
)

// Extra is a workload that runs only if it is asked for, but for "ids" and "rates".
type Extra struct {
	Name, About string
	schema      []string
	setUp       func(*Load, context.Context) error // or nil
	clients     int                                // each sends one request at a time, through any node
	pause       time.Duration                      // at most, between a client's requests
	request     func(*Load, context.Context, *gateway, *rand.Rand)
}

// AllExtras stands for all of Extras.
const AllExtras = "all"

// Extras lists them.
var Extras = []Extra{
	{Name: "wide", About: "commits and rollbacks across 1,000 ranges",
		setUp: (*Load).SetUpWide, clients: 1, pause: 20 * time.Second, request: (*Load).useWide},
	{Name: "large", About: "values of up to 1 MiB",
		setUp: (*Load).SetUpLarge, clients: 1, pause: 20 * time.Second, request: (*Load).useLarge},
	{Name: "cursors", About: "a cursor stays open while a function writes a row that a rival has changed",
		schema: cursorSchema, clients: 2, pause: time.Second, request: (*Load).useCursor},
	{Name: "triggers", About: "a deferred trigger writes a row that a rival has changed",
		schema: triggerSchema, clients: 2, pause: time.Second, request: (*Load).useTrigger},
	{Name: "sequences", About: "values are drawn in transactions that commit, roll back or lose their node",
		schema: sequenceSchema, clients: 5, pause: 200 * time.Millisecond, request: (*Load).draw},
	{Name: idsExtra, About: "serial ids are drawn busily, under row locks and beside pollers; this one always runs",
		schema: idsSchema, clients: 16, pause: 200 * time.Millisecond, request: (*Load).useIDs},
	{Name: ratesExtra, About: "writers everywhere read a table that seldom changes; this one always runs",
		schema: ratesSchema, clients: 8, pause: 500 * time.Millisecond, request: (*Load).useRates},
	{Name: "advisory", About: "sessions and transactions hold advisory locks for seconds",
		schema: advisorySchema, clients: 8, pause: 300 * time.Millisecond, request: (*Load).holdLock},
	{Name: "builds", About: "indexes are built that a row does not allow",
		schema: buildSchema, clients: 1, pause: 20 * time.Second, request: (*Load).failBuild},
	{Name: "loads", About: "COPYs of the same keys race, while their table is counted, rewritten and indexed",
		clients: 4, pause: time.Second, request: (*Load).useLoads},
}

// ValidateExtras finds a name that is not that of an Extra.
func ValidateExtras(names []string) error {
	for _, name := range names {
		if name != AllExtras && !slices.ContainsFunc(Extras, func(e Extra) bool { return e.Name == name }) {
			return fmt.Errorf("there is no workload %q; --help lists them", name)
		}
	}
	return nil
}

func (l *Load) wants(extra string) bool {
	always := extra == idsExtra || extra == ratesExtra
	return always || slices.Contains(l.config.Extras, extra) || slices.Contains(l.config.Extras, AllExtras)
}

func (l *Load) setUpExtras(ctx context.Context) error {
	for _, e := range Extras {
		if !l.wants(e.Name) {
			continue
		}
		for _, text := range e.schema {
			if err := l.insistOnEach(ctx, sql(text)); err != nil {
				return err
			}
		}
		if e.setUp != nil {
			if err := e.setUp(l, ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

func (l *Load) runExtras(ctx context.Context) {
	var all sync.WaitGroup
	for i, e := range Extras {
		for j := 0; j < e.clients && l.wants(e.Name); j++ {
			all.Go(func() {
				rng := rand.New(rand.NewPCG(l.config.Seed, uint64(1<<40+i<<16+j)))
				for sleep(ctx, time.Duration(rng.Int64N(int64(e.pause)))) {
					e.request(l, ctx, pick(rng, l.gateways...), rng)
				}
			})
		}
	}
	all.Wait()
}

// twoLists picks lists that are in use, of different lanes.
func (l *Load) twoLists(rng *rand.Rand) (keys []int64) {
	for _, lane := range rng.Perm(lanes)[:2] {
		keys = append(keys, listKey(lane, l.oldestInUse(lane)+rng.Int64N(listsInUse)))
		l.appends[lane].Add(1)
	}
	return keys
}

// thenRival makes another transaction append to the lists as soon as s has been answered.
func (l *Load) thenRival(s statement, rng *rand.Rand, keys ...int64) statement {
	s.got = func(*pgconn.Result) error {
		g := pick(rng, l.gateways...)
		rival := &listTxn{Txn: l.newTxn(g), plan: plan{style: script, patience: 2 * time.Second}}
		for _, key := range keys {
			rival.append(rng, key)
		}
		_ = l.sendLists(g, rival) // recorded
		return nil
	}
	return s
}

var cursorSchema = []string{
	"CREATE TABLE IF NOT EXISTS verify_one (id int PRIMARY KEY)",
	"INSERT INTO verify_one VALUES (1) ON CONFLICT DO NOTHING",
}

// useCursor reads one list through a cursor that was opened before it appended to another. In between, a rival
// appends to both, so the transaction must see both of the rival's items or neither.
func (l *Load) useCursor(_ context.Context, g *gateway, rng *rand.Rand) {
	x := &listTxn{Txn: l.newTxn(g), plan: plan{style: steps, patience: patience, writes: true}}
	keys := l.twoLists(rng)
	read := keys[0]
	written := keys[1]
	const declare = `DECLARE c CURSOR FOR SELECT id::bigint, '' FROM verify_one
		UNION ALL SELECT id, items FROM verify_lists WHERE id BETWEEN %d AND %[1]d`
	x.statements = []statement{sql(fmt.Sprintf(declare, read)), l.thenRival(sql("FETCH 1 FROM c"), rng, keys...)}
	appended := []record.Op{{List: written, Append: true}}
	x.add(sql("SELECT $1::bigint, verify_append($1, $2) FROM verify_one", written, fmt.Sprintf(" %d", x.ID)), appended,
		func(r *pgconn.Result) ([]record.Op, error) {
			seen, err := parseLists(r, written, written)
			return slices.Concat(appended, seen), err
		})
	x.read(sql("FETCH ALL FROM c"), read, read)
	_ = l.sendLists(g, x) // recorded
}

var triggerSchema = []string{
	"CREATE TABLE IF NOT EXISTS verify_orders (txn bigint, n int, list bigint, PRIMARY KEY (txn, n))",
	`CREATE OR REPLACE FUNCTION verify_fulfil() RETURNS trigger LANGUAGE plpgsql AS $$
	BEGIN
		IF current_setting('verify.fulfilled', true) IS DISTINCT FROM 'yes' THEN -- once in a transaction
			PERFORM set_config('verify.fulfilled', 'yes', true);
			PERFORM verify_append(NEW.list, ' ' || NEW.txn);
		END IF;
		RETURN NULL;
	END $$`,
	`DO $$ BEGIN
		DROP TRIGGER IF EXISTS fulfil ON verify_orders;
		CREATE CONSTRAINT TRIGGER fulfil AFTER INSERT ON verify_orders INITIALLY DEFERRED
			FOR EACH ROW EXECUTE FUNCTION verify_fulfil();
	END $$`,
}

// useTrigger appends to a list by a trigger that runs at the commit, after a rival has appended to it.
func (l *Load) useTrigger(_ context.Context, g *gateway, rng *rand.Rand) {
	x := &listTxn{Txn: l.newTxn(g), plan: somePlan(rng)}
	x.writes = true
	keys := l.twoLists(rng)
	x.readOne(keys[0], "")
	order := sql("INSERT INTO verify_orders VALUES ($1, 1, $2), ($1, 2, $2)", int64(x.ID), keys[1])
	if x.style == steps {
		order = l.thenRival(order, rng, keys[1])
	}
	x.statements = append(x.statements, order)
	x.ops = append(x.ops, []record.Op{{List: keys[1], Append: true}})
	_ = l.sendLists(g, x) // recorded
}

var sequenceSchema = []string{
	"CREATE SEQUENCE IF NOT EXISTS verify_rising",
	"CREATE SEQUENCE IF NOT EXISTS verify_falling INCREMENT BY -3 CACHE 1",
}

// draw records the values that it is told of, whatever becomes of the transaction.
func (l *Load) draw(_ context.Context, g *gateway, rng *rand.Rand) {
	sequence := pick(rng, "verify_rising", "verify_falling")
	s := sql(fmt.Sprintf("SELECT nextval('%s') FROM generate_series(1, %d)", sequence, 1+rng.IntN(5)))
	s.got = func(r *pgconn.Result) error {
		for _, row := range r.Rows {
			value, err := parseInts(row)
			if err != nil {
				return err
			}
			draw := record.Draw{Sequence: sequence, Node: g.Name, At: l.record.Now(), Value: value[0]}
			l.record.Add(record.Event{Draw: &draw})
		}
		return nil
	}
	p := somePlan(rng)
	p.statements = []statement{s}
	p.rollBack = p.style == steps && rng.IntN(2) == 0
	_ = l.send(l.newTxn(g), g, p) // an unexpected error is recorded
}

var advisorySchema = []string{"CREATE TABLE IF NOT EXISTS verify_holders (txn bigint PRIMARY KEY)"}

// holdLock takes lock 1 for a session or lock 2 for a transaction, and keeps it for long enough to meet a failover.
func (l *Load) holdLock(ctx context.Context, g *gateway, rng *rand.Rand) {
	const longest = 6 * time.Second
	hold := record.Hold{Lock: 1 + rng.Int64N(2), Node: g.Name}
	take := "SELECT pg_try_advisory_lock(1)"
	release := "SELECT pg_advisory_unlock(1)"
	if hold.Lock == 2 {
		take = "BEGIN; SELECT pg_try_advisory_xact_lock(2)"
		release = fmt.Sprintf("INSERT INTO verify_holders VALUES (%d) RETURNING true; COMMIT", l.lastID.Add(1))
	}
	c, err := g.connect(patience, nil, false)
	if err != nil {
		return
	}
	defer c.hangUp() // nobody else may be lent a session that could still have the lock
	if !l.says(c, g, take) {
		return
	}
	hold.From = l.record.Now()
	sleep(ctx, time.Duration(rng.Int64N(int64(longest))))
	hold.To = l.record.Now()
	if l.says(c, g, release) {
		l.record.Add(record.Event{Hold: &hold})
	}
}

// says reports whether the query succeeded, and gave true.
func (l *Load) says(c *conn, g *gateway, query string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	results, err := c.Exec(ctx, query).ReadAll()
	if err != nil && !passing(err) {
		l.record.Trouble("unexpected error", fmt.Errorf("%s through %s: %w", query, g.Name, err))
	}
	isTrue := func(r *pgconn.Result) bool { return len(r.Rows) == 1 && string(r.Rows[0][0]) == "t" }
	return err == nil && slices.ContainsFunc(results, isTrue)
}

var buildSchema = []string{
	"CREATE TABLE IF NOT EXISTS verify_indexed (id int PRIMARY KEY, n int)",
	"INSERT INTO verify_indexed SELECT k, k % 1999 FROM generate_series(1, 2000) k ON CONFLICT DO NOTHING",
	"CREATE TABLE IF NOT EXISTS verify_divisors AS SELECT 0 AS divisor",
	`CREATE OR REPLACE FUNCTION verify_divide(int) RETURNS int LANGUAGE sql IMMUTABLE
		AS 'SELECT $1 / divisor FROM verify_divisors'`,
}

// failBuild asks for an index that cannot be built.
func (l *Load) failBuild(_ context.Context, g *gateway, rng *rand.Rand) {
	type build struct{ text, code string }
	b := pick(rng,
		build{"CREATE UNIQUE INDEX %s verify_failing_%d ON verify_indexed (n)", "23505"},
		build{"CREATE INDEX %s verify_failing_%d ON verify_indexed ((1 / n))", "22012"},
		build{"CREATE INDEX %s verify_failing_%d ON verify_indexed (verify_divide(n))", "22012"})
	t := l.newTxn(g)
	text := fmt.Sprintf(b.text, pick(rng, "", "CONCURRENTLY"), int64(t.ID))
	err := l.send(t, g, plan{statements: []statement{sql(text)}, style: script, patience: patience, expectsErrors: true})
	if err == nil {
		l.record.Trouble("an impossible index was built", errors.New(text))
	} else if client.Code(err) != b.code && !passing(err) {
		l.record.Trouble("unexpected error", fmt.Errorf("%s through %s: %w", text, g.Name, err))
	}
}

// awaitFailedBuilds returns once nothing is left of them. One whose node died is taken over some seconds later.
func (l *Load) awaitFailedBuilds(ctx context.Context) error {
	var left [][][]byte
	find := sql("SELECT relname FROM pg_class WHERE relname LIKE 'verify_failing%'")
	find.got = func(r *pgconn.Result) error {
		left = r.Rows
		return nil
	}
	for l.wants("builds") {
		if err := l.insist(ctx, find); err != nil || len(left) == 0 {
			return err
		}
		if !sleep(ctx, time.Second) {
			return fmt.Errorf("failed builds have left the indexes %s", left)
		}
	}
	return nil
}
