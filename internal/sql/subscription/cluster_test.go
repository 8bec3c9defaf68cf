package subscription_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"regionfast/internal/check/slowtest"
	"regionfast/internal/lab/localcluster"
	"regionfast/internal/lab/testbinary"
)

// database is one side of a subscription.
type database struct {
	t   *testing.T
	dsn string
}

func (d database) try(sql string) (string, error) {
	ctx, cancel := context.WithTimeout(d.t.Context(), 2*time.Minute)
	defer cancel()
	conn, err := pgconn.Connect(ctx, d.dsn)
	if err != nil {
		return "", err
	}
	defer conn.Close(ctx)
	results, err := conn.Exec(ctx, sql).ReadAll()
	if err != nil {
		return "", err
	}
	var values []string
	for _, row := range results[len(results)-1].Rows {
		for _, value := range row {
			values = append(values, string(value))
		}
	}
	return strings.Join(values, "\n"), nil
}

func (d database) must(sql string) string {
	d.t.Helper()
	answer, err := d.try(sql)
	if err != nil {
		d.t.Fatalf("%s: %v", sql, err)
	}
	return answer
}

func (d database) expect(sql, want string) {
	d.t.Helper()
	if got := d.must(sql); got != want {
		d.t.Errorf("%s: got %q, want %q", sql, got, want)
	}
}

func (d database) refuses(sql, code string) {
	d.t.Helper()
	if _, err := d.try(sql); err == nil || !strings.HasSuffix(err.Error(), "(SQLSTATE "+code+")") {
		d.t.Errorf("%s: got %v, want %s", sql, err, code)
	}
}

func (d database) await(condition string) {
	d.t.Helper()
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		answer, err := d.try(condition)
		if answer == "t" {
			return
		} else if time.Since(began) > awaitFor {
			subscriptions, _ := d.try("TABLE regionfast.subscriptions") // which PostgreSQL does not have
			d.t.Fatalf("never true: %s (%v)\n%s", condition, err, subscriptions)
		}
	}
}

const awaitFor = 2 * time.Minute

// pair is a cluster, and a PostgreSQL for it to follow.
type pair struct {
	*testing.T
	cluster    *localcluster.Cluster
	postgres   *localcluster.Postgres
	from, to   database
	connection string // a clause of CREATE SUBSCRIPTION
}

var postgresBin = cmp.Or(os.Getenv("PG_BIN"), "/usr/lib/postgresql/15/bin")

var writerSeed = flag.Uint64("seed", 0, "the seed of the random transactions, or 0 for a new one")

const sourcePassword = "opensesame"

// startSource returns a pair that has no cluster.
func startSource(t *testing.T) *pair { return startSourceOf(t, postgresBin) }

func startSourceOf(t *testing.T, programs string) *pair {
	slowtest.Skip(t)
	if _, err := os.Stat(filepath.Join(postgresBin, "initdb")); err != nil {
		t.Skip("PostgreSQL 15 is not installed: set PG_BIN to the folder of its programs")
	}
	p := &pair{T: t}
	var err error
	p.postgres, err = localcluster.StartPublisher(t.Context(), programs)
	p.check(err)
	t.Cleanup(p.postgres.Close)
	p.from = database{t, p.postgres.DSN(localcluster.PostgresPrimary) + "&password=" + sourcePassword}
	p.connection = " CONNECTION '" + p.from.dsn + "' "
	return p
}

func startPair(t *testing.T) *pair { return startSource(t).withCluster() }

func (p *pair) withCluster() *pair {
	t := p.T
	var err error
	p.cluster, err = localcluster.Start(t.Context(), localcluster.Config{Binary: testbinary.Build(t), Memory: "1GiB"})
	p.check(err)
	t.Cleanup(p.cluster.Close)
	p.to = database{t, p.cluster.In(localcluster.PostgresPrimary)[0].DSN()}
	return p
}

func (p *pair) check(err error) {
	p.Helper()
	if err != nil {
		p.Fatal(err)
	}
}

func (p *pair) both(sql string) {
	p.Helper()
	p.from.must(sql)
	p.to.must(sql)
}

// subscribe follows the publication p until the first error, and waits for the first copy.
func (p *pair) subscribe() {
	p.Helper()
	p.to.must("CREATE SUBSCRIPTION s" + p.connection + "PUBLICATION p WITH (disable_on_error)")
	p.compare()
}

// compare waits until the subscription has all that the source has committed, and compares some tables or subqueries.
func (p *pair) compare(tables ...string) {
	p.Helper()
	end := p.from.must("SELECT pg_logical_emit_message(true, 'test', '')")
	p.to.await("SELECT latest_end_lsn >= '" + end + "' FROM pg_stat_subscription")
	p.expectSame(p.to, p.from, tables...)
}

func (p *pair) expectSame(copied, source database, tables ...string) {
	p.Helper()
	for _, table := range tables {
		rows := func(d database) []string {
			return slices.Sorted(strings.SplitSeq(d.must("SELECT r::text FROM "+table+" r"), "\n"))
		}
		got, want := rows(copied), rows(source)
		for len(got) > 0 && len(want) > 0 && got[0] == want[0] {
			got, want = got[1:], want[1:]
		}
		if len(got)+len(want) > 0 {
			p.Errorf("%s has %.300q where the source has %.300q", table, got[:min(len(got), 2)], want[:min(len(want), 2)])
		}
	}
}

// writeAtRandom commits random transactions at the source until stop is called. Each # in a statement becomes a number
// below most. Many transactions break a constraint, and are lost.
func (p *pair) writeAtRandom(most int, statements ...string) (stop func()) {
	seed := cmp.Or(*writerSeed, rand.Uint64())
	p.Logf("the writer's seed is %d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	conn, err := pgconn.Connect(p.Context(), p.from.dsn)
	p.check(err)
	ctx, cancel := context.WithCancel(p.Context())
	var writer sync.WaitGroup
	commits := 0
	writer.Go(func() {
		defer conn.Close(p.Context())
		for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
			sql := ""
			for range 1 + random.IntN(4) {
				sql += statements[random.IntN(len(statements))] + ";"
			}
			for strings.Contains(sql, "#") {
				sql = strings.Replace(sql, "#", fmt.Sprint(random.IntN(most)), 1)
			}
			if _, err := conn.Exec(p.Context(), sql).ReadAll(); err == nil {
				commits++
			}
		}
	})
	return func() {
		cancel()
		writer.Wait()
		if commits == 0 {
			p.Error("the writer has committed nothing")
		}
	}
}

func TestASubscriptionFollowsEveryKindOfChange(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.both(`CREATE TYPE mood AS ENUM ('sad', 'glad');
		CREATE DOMAIN small AS int CHECK (VALUE < 100);
		CREATE TABLE "Odd ""name" (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, n int GENERATED ALWAYS AS IDENTITY,
			m mood, ms mood[], d small, c char(3), b bytea, j jsonb, f float8, at timestamptz, i interval, a text[],
			x numeric(8, 2), bits bit(3), twice int GENERATED ALWAYS AS (d * 2) STORED);
		CREATE TABLE keyless (a int, j json, c char(3));
		ALTER TABLE keyless REPLICA IDENTITY FULL;
		CREATE TABLE indexed (a int NOT NULL, b text NOT NULL, v int);
		CREATE UNIQUE INDEX indexed_key ON indexed (b, a);
		ALTER TABLE indexed REPLICA IDENTITY USING INDEX indexed_key;
		CREATE TABLE parts (id int PRIMARY KEY, v int) PARTITION BY RANGE (id);
		CREATE TABLE low PARTITION OF parts FOR VALUES FROM (0) TO (10);
		CREATE TABLE high PARTITION OF parts DEFAULT;
		CREATE TABLE filtered (id int PRIMARY KEY, v int, hidden int);
		CREATE TABLE late (id int PRIMARY KEY)`)
	p.from.must(`CREATE TABLE keyed (id int PRIMARY KEY, u int UNIQUE, big text);
		ALTER TABLE keyed ALTER big SET STORAGE EXTERNAL;
		CREATE TABLE rooted (id int PRIMARY KEY, v int) PARTITION BY HASH (id);
		CREATE TABLE even PARTITION OF rooted FOR VALUES WITH (MODULUS 2, REMAINDER 0);
		CREATE TABLE odd PARTITION OF rooted FOR VALUES WITH (MODULUS 2, REMAINDER 1);
		CREATE PUBLICATION most FOR TABLE keyed, "Odd ""name", keyless, indexed, parts, filtered (id, v) WHERE (id > 5);
		CREATE PUBLICATION more FOR TABLE late;
		CREATE PUBLICATION "it's" FOR TABLE rooted WITH (publish_via_partition_root)`)
	p.to.must(`CREATE TABLE keyed (extra int DEFAULT 7, big text, u bigint UNIQUE REFERENCES late, id int PRIMARY KEY);
		CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'fired'; END$$;
		CREATE TRIGGER refuse BEFORE INSERT OR UPDATE OR DELETE ON keyed FOR EACH ROW EXECUTE FUNCTION refuse();
		CREATE TABLE rooted (id int PRIMARY KEY, v int) PARTITION BY RANGE (id);
		CREATE TABLE few PARTITION OF rooted FOR VALUES FROM (0) TO (7);
		CREATE TABLE others PARTITION OF rooted DEFAULT`)
	statements := []string{
		"INSERT INTO keyed VALUES (#, #, repeat('#', 3000)) ON CONFLICT DO NOTHING",
		"UPDATE keyed SET u = # WHERE id = #", "UPDATE keyed SET id = # WHERE id = #", "DELETE FROM keyed WHERE id = #",
		"UPDATE keyed SET big = repeat('#', 3000) WHERE id = #",
		"UPDATE keyed SET u = -1 - u; UPDATE keyed SET u = 20 + u",
		`INSERT INTO "Odd ""name" (m, ms, d, c, b, j, f, at, i, a, x, bits) VALUES ('sad', '{glad}', #, '#', '\x005c22',
			'{"a": "\"\\"}', random(), now(), '-# days 1 s', ARRAY['NULL', NULL, E'é\t\\,"'], # / 7.0, '101')`,
		`UPDATE "Odd ""name" SET n = DEFAULT, m = 'glad', c = NULL WHERE d = #`,
		`UPDATE "Odd ""name" SET id = DEFAULT, d = # WHERE d = #`,
		"INSERT INTO keyless VALUES (# % 4, '[1]', 'a'), (nullif(# % 4, 0), NULL, '')",
		"UPDATE keyless SET a = # % 4 WHERE ctid = (SELECT ctid FROM keyless OFFSET # LIMIT 1)",
		"DELETE FROM keyless WHERE ctid = (SELECT ctid FROM keyless OFFSET # LIMIT 1)",
		"INSERT INTO indexed VALUES (#, 'x', #) ON CONFLICT (b, a) DO UPDATE SET b = '#'", "DELETE FROM indexed WHERE v = #",
	}
	for _, table := range []string{"parts", "rooted", "filtered"} {
		statements = append(statements, "INSERT INTO "+table+" VALUES (#, #) ON CONFLICT (id) DO UPDATE SET v = #",
			"UPDATE "+table+" SET id = # WHERE id = #", "DELETE FROM "+table+" WHERE id = #")
	}
	stop := p.writeAtRandom(20, statements...)
	p.to.must("CREATE SUBSCRIPTION s" + p.connection + `PUBLICATION most, "it's"`)
	p.to.await("SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel")
	p.from.must("INSERT INTO parts VALUES (50, 1); TRUNCATE parts, indexed; INSERT INTO parts VALUES (50, 2)")
	p.from.must("INSERT INTO late VALUES (1)")
	p.to.must("ALTER SUBSCRIPTION s ADD PUBLICATION more")
	p.from.must("INSERT INTO late VALUES (2); INSERT INTO filtered VALUES (50, 1, 1)")
	p.to.must("ALTER TABLE indexed ADD w int")
	p.from.must("ALTER TABLE indexed ADD w int; UPDATE indexed SET w = v")
	p.compare()
	stop()
	p.compare("(SELECT id, u, big FROM keyed)", `"Odd ""name"`, "keyless", "indexed", "low", "high", "rooted", "late",
		"(SELECT id, v FROM filtered WHERE id > 5)")
	p.to.expect("SELECT count(*) FROM filtered WHERE id <= 5 OR hidden IS NOT NULL", "0")
	p.to.expect("SELECT count(*) FROM keyed WHERE extra IS DISTINCT FROM 7", "0")
	p.to.expect("SELECT last_error FROM regionfast.subscriptions", "")

	p.postgres.Stop(localcluster.PostgresPrimary) // with no checkpoint, so the slot goes back
	p.check(p.postgres.RestartPrimary(t.Context()))
	p.from.must("INSERT INTO keyless VALUES (9)")
	p.compare("keyless")
}

func TestASubscriptionStopsAtAConflictAndKeepsItsPassword(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.both("CREATE TABLE t (id int PRIMARY KEY, v text)")
	p.from.must("CREATE PUBLICATION p FOR TABLE t; CREATE TABLE absent (a int); CREATE PUBLICATION q FOR TABLE absent")
	p.to.must("ALTER SYSTEM SET regionfast.audit_log = on")
	p.to.must("ALTER SYSTEM SET regionfast.track_statements = on")
	p.to.must("CREATE ROLE clerk")
	create := "CREATE SUBSCRIPTION s" + p.connection + "PUBLICATION p"
	for sql, code := range map[string]string{
		"SET ROLE clerk; " + create:                          "42501",
		"BEGIN; " + create:                                   "25001",
		create + ", p":                                       "42710",
		create + ", q":                                       "42P01",
		create + " WITH (two_phase)":                         "0A000",
		create + " WITH (colour = 1)":                        "42601",
		create + " WITH (connect = false, enabled)":          "42601",
		create + " WITH (slot_name = NONE)":                  "42601",
		"CREATE SUBSCRIPTION s CONNECTION 'x' PUBLICATION p": "42601",
		"ALTER SUBSCRIPTION s ENABLE":                        "42704",
	} {
		p.to.refuses(sql, code)
	}
	p.from.expect("SELECT count(*) FROM pg_replication_slots", "0")
	p.to.must(create + " WITH (disable_on_error)")
	p.to.refuses(create, "42710")
	p.compare("t")

	p.to.must("INSERT INTO t VALUES (2, 'ours')")
	p.from.must(`BEGIN; INSERT INTO t VALUES (1, 'a'); COMMIT; BEGIN; INSERT INTO t VALUES (2, 'b'), (3, 'c'); COMMIT;
		INSERT INTO t VALUES (4, 'd')`)
	p.to.await("SELECT NOT subenabled FROM pg_subscription")
	p.to.expect("SELECT string_agg(v, ' ' ORDER BY id) FROM t", "a ours")
	p.to.expect("SELECT apply_error_count FROM pg_stat_subscription_stats", "1")
	at := p.to.must("SELECT substring(last_error FROM 'finished at ([0-9A-F/]+)') FROM regionfast.subscriptions")
	p.to.must("ALTER SUBSCRIPTION s SKIP (lsn = '" + at + "'); ALTER SUBSCRIPTION s ENABLE")
	p.compare()
	p.to.expect("SELECT string_agg(v, ' ' ORDER BY id) FROM t", "a ours d")
	p.to.await("SELECT subskiplsn = '0/0' FROM pg_subscription")
	p.to.must("SELECT pg_stat_reset_subscription_stats(NULL)")
	p.to.expect("SELECT apply_error_count FROM pg_stat_subscription_stats", "0")

	// A restored cluster neither reads the slot nor drops it.
	backups := t.TempDir()
	_, err := p.cluster.Operate(t.Context(), "backup", backups)
	p.check(err)
	restored, err := localcluster.Start(t.Context(), localcluster.Config{Binary: testbinary.Build(t), Memory: "512MiB"})
	p.check(err)
	defer restored.Close()
	_, err = restored.Operate(t.Context(), "restore", backups)
	p.check(err)
	twin := database{t, restored.Nodes[0].DSN()}
	if got := twin.must("SELECT subpublications FROM pg_subscription"); got != "{not_in_the_backup}" {
		t.Errorf("a dump would name the publications %s", got)
	}
	twin.expect("SELECT subenabled, subconninfo FROM pg_subscription", "f\n")
	twin.refuses("ALTER SUBSCRIPTION s ENABLE", "55000")
	twin.must("DROP SUBSCRIPTION s")
	p.from.expect("SELECT slot_name FROM pg_replication_slots", "s")

	// Changes that somebody else has taken from the slot are missed aloud.
	p.to.must("ALTER SUBSCRIPTION s DISABLE")
	p.from.await("SELECT NOT active FROM pg_replication_slots")
	p.from.must("INSERT INTO t VALUES (5, 'e')")
	p.from.must("SELECT pg_replication_slot_advance('s', pg_current_wal_lsn())")
	p.to.must("ALTER SUBSCRIPTION s ENABLE")
	p.to.await("SELECT last_error LIKE '%has moved on%' FROM regionfast.subscriptions")

	p.to.expect("SELECT subconninfo FROM pg_subscription", p.from.dsn)
	shown := p.to.must("SET ROLE clerk; TABLE pg_subscription") +
		p.to.must("ALTER SUBSCRIPTION s"+p.connection+"; TABLE pg_stat_activity") +
		p.to.must("TABLE pg_stat_statements") + p.to.must("TABLE regionfast.audit_log")
	for _, n := range p.cluster.Nodes {
		log, err := os.ReadFile(n.LogFile())
		p.check(err)
		shown += string(log)
	}
	if strings.Contains(shown, sourcePassword) {
		t.Error("a view or a log shows the password")
	}
	p.to.must("ALTER SUBSCRIPTION s RENAME TO other")
	p.to.refuses("ALTER SUBSCRIPTION other OWNER TO clerk", "42501")
	p.to.must("DROP SUBSCRIPTION other")
	p.from.expect("SELECT count(*) FROM pg_replication_slots", "0")
}

// worker returns the node that runs the subscription, and has the pair ask another from now on.
func (p *pair) worker() *localcluster.Node {
	p.to.await("SELECT node_id IS NOT NULL FROM regionfast.subscriptions")
	nodes, err := p.cluster.Select(p.to.must("SELECT region FROM regionfast.subscriptions JOIN regionfast.nodes USING (node_id)"))
	p.check(err)
	p.to.dsn = p.cluster.Except(nodes...)[0].DSN()
	return nodes[0]
}

// The table entries has no key, so a change that was applied twice would show.
func TestASubscriptionOutlivesItsWorker(t *testing.T) {
	p := startPair(t)
	p.both(`CREATE TABLE accounts (id int PRIMARY KEY, balance int);
		CREATE TABLE entries (account int, amount int);
		CREATE TABLE holds (id int PRIMARY KEY, account int REFERENCES accounts)`)
	p.from.must("CREATE TABLE padded (n text)")
	// Nobody can see the parts of the large transaction, so 30 of its rows take a value from a sequence as they arrive.
	p.to.must(`CREATE SEQUENCE arrivals;
		ALTER TABLE entries ADD CHECK (amount <> 0 OR account % 50000 <> 0 OR nextval('public.arrivals') > 0);
		CREATE TABLE padded (n int CHECK (n % 500 <> 0 OR nextval('public.arrivals') > 0))`)
	p.from.must(`INSERT INTO accounts SELECT i, 0 FROM generate_series(0, 99999) i; INSERT INTO holds VALUES (1, 1);
		CREATE PUBLICATION p FOR ALL TABLES`)
	stop := p.writeAtRandom(100000, `UPDATE accounts SET balance = balance - 1 WHERE id = #;
		UPDATE accounts SET balance = balance + 1 WHERE id = #; INSERT INTO entries VALUES (#, 1)`)

	// An insert that has not committed holds up one piece, so the copy is surely unfinished when its node dies.
	blocker, err := pgconn.Connect(t.Context(), p.cluster.Nodes[0].DSN())
	p.check(err)
	_, err = blocker.Exec(t.Context(), "BEGIN; SAVEPOINT locks; INSERT INTO accounts VALUES (50000, 0)").ReadAll()
	p.check(err)
	p.to.must("CREATE SUBSCRIPTION s" + p.connection + "PUBLICATION p")
	p.to.await("SELECT rows_copied > 20000 FROM regionfast.subscriptions")
	copier := p.worker()
	// Five regions keep the snapshot, and then ask only whether it is alive.
	p.from.await("SELECT count(*) = 5 FROM pg_stat_activity WHERE query = 'SELECT'")
	const snapshots = "SELECT count(DISTINCT srsublsn) FROM pg_subscription_rel"
	p.to.await("SELECT (" + snapshots + ") = 1")
	copier.Kill()
	p.check(blocker.Close(t.Context()))
	p.to.await("SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel")
	p.to.expect(snapshots, "1")
	p.check(copier.Start())
	p.check(p.cluster.WaitReady(t.Context(), copier))

	sleeper := p.worker()
	sleeper.Pause()
	p.compare()
	sleeper.Resume() // with a batch in hand that its successor has applied
	p.to.expect("SELECT sum(balance) FROM accounts", "0")

	// This transaction is too large for one commit, by its 900 MB of text.
	p.from.must(`INSERT INTO entries SELECT i, 0 FROM generate_series(1, 600000) i;
		INSERT INTO padded SELECT lpad(i::text, 100000) FROM generate_series(1, 9000) i`)
	follower := p.worker()
	p.to.await("SELECT bool_and(srsubstate = 's') FROM pg_subscription_rel")
	follower.Kill()
	p.to.expect("SELECT EXISTS (SELECT FROM entries WHERE amount = 0) = (count(*) = 9000) FROM padded", "t")
	stop()
	// The next worker commits about a hundred parts in turn, at the host's pace. It must keep moving.
	for arrived := 1; arrived <= 30; arrived++ {
		p.to.await(fmt.Sprint("SELECT last_value >= ", arrived, " FROM arrivals"))
	}
	p.compare("accounts", "entries", "holds", "(SELECT n::int FROM padded)")
	p.check(p.cluster.Crashed())
}
