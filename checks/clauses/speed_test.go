package clauses

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"regionfast/internal/lab/localcluster"
	"regionfast/internal/lab/wan"
)

// In these transfers $1 is the payer, $2 the payee and $3 a name.
const (
	setKey = "SELECT set_config('regionfast.idempotency_key', $3, true); "
	legs   = "UPDATE acct SET balance = balance - 1 WHERE id = $1; UPDATE acct SET balance = balance + 1 WHERE id = $2; "
	posts  = "INSERT INTO entry VALUES ($1, $3, -1), ($2, $3, 1); "
)

var transfers = []struct{ form, sql string }{
	{"additions", "BEGIN; " + setKey + legs + posts + "COMMIT"},
	{"one statement", `WITH a AS (UPDATE acct SET balance = balance + CASE id WHEN $1 THEN -1 ELSE 1 END
		WHERE id IN ($1, $2)) INSERT INTO entry VALUES ($1, $3, -1), ($2, $3, 1)`},
	{"a read", "BEGIN; " + setKey + "SELECT * FROM acct WHERE id IN ($1, $2); " + legs + posts + "COMMIT"},
	{"FOR UPDATE", "BEGIN; " + setKey + "SELECT * FROM acct WHERE id IN ($1, $2) FOR UPDATE; " + legs + posts + "COMMIT"},
	{"an index and a join", "BEGIN; " + setKey +
		"SELECT count(*) FROM acct JOIN entry ON account = id WHERE number = $1; " + legs + posts + "COMMIT"},
	{"a function", "SELECT transfer($1, $2, $3)"},
	{"a trigger", "INSERT INTO posting VALUES ($1, $3, -1), ($2, $3, 1)"},
	{"a serial", "BEGIN; " + setKey + legs + "INSERT INTO numbered VALUES ($1), ($2); COMMIT"},
}

// Each region pays from an account of its own to one of the next region. No commit can be quicker than the trip to the
// farthest leaseholder and its round to a majority, so a transfer is held to that, and to less than one trip more.
func TestD19ATransferTakesOneRound(t *testing.T) {
	c := fiveRegions(t, localcluster.Config{})
	dsn := c.Nodes[0].DSN()
	ask(t, dsn, `CREATE TABLE acct (id int PRIMARY KEY, number int UNIQUE, balance bigint CHECK (balance >= 0));
		CREATE TABLE entry (account int REFERENCES acct, name text, amount int, PRIMARY KEY (account, name));
		CREATE TABLE posting (account int REFERENCES acct, name text, amount int, PRIMARY KEY (account, name));
		CREATE TABLE numbered (account int REFERENCES acct, n bigserial, PRIMARY KEY (account, n));
		CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			UPDATE acct SET balance = balance + NEW.amount WHERE id = NEW.account; RETURN NULL; END $$;
		CREATE TRIGGER post AFTER INSERT ON posting FOR EACH ROW EXECUTE FUNCTION post();
		CREATE FUNCTION transfer(a int, b int, k text) RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE v bigint; BEGIN
			PERFORM set_config('regionfast.idempotency_key', k, true);
			SELECT balance INTO v FROM acct WHERE id = a FOR UPDATE;
			UPDATE acct SET balance = v - 1 WHERE id = a;
			UPDATE acct SET balance = balance + 1 WHERE id = b RETURNING balance INTO v;
			INSERT INTO entry VALUES (a, k, -1), (b, k, 1); RETURN v; END $$`,
		"INSERT INTO acct SELECT i, i, 1000000 FROM generate_series(0, 499) i")
	setHomes(t, dsn, "acct", 100)
	for _, home := range []string{"'regionfast.idempotency_keys'", "'acct_number_key'"} {
		ask(t, dsn, "SELECT regionfast.set_home("+home+", NULL, NULL, 'us-east')")
	}
	must(t, c.Settle(bounded(t)))
	for _, transfer := range transfers {
		for _, style := range []string{"one string", "a batch"} {
			var regions sync.WaitGroup
			for _, n := range c.Nodes {
				conn := connect(t, n.DSN())
				regions.Go(func() { timeTransfers(t, conn, n.Region, transfer.form, style, transfer.sql) })
			}
			regions.Wait()
		}
	}
}

// timeTransfers fails the test if the transfers are slow. Those with a serial first make their sequence busy.
func timeTransfers(t *testing.T, conn *pgconn.PgConn, from wan.Region, form, style, sql string) {
	to := (from + 1) % wan.Regions
	round := from.ToMajority()
	for _, leaseholder := range []wan.Region{to, wan.USEast} {
		round = max(round, from.RoundTrip(leaseholder)+leaseholder.ToMajority())
	}
	var times []time.Duration
	untimed := 0
	if form == "a serial" {
		untimed = 15
	}
	for i := range untimed + 15 {
		text := strings.NewReplacer("$1", fmt.Sprint(100*int(from)+i), "$2", fmt.Sprint(100*int(to)+50+i),
			"$3", fmt.Sprintf("'k%x'", rand.Uint64())).Replace(sql)
		began := time.Now()
		var err error
		if style == "a batch" {
			var batch pgconn.Batch
			for statement := range strings.SplitSeq(text, ";") {
				batch.ExecParams(statement, nil, nil, nil, nil)
			}
			_, err = conn.ExecBatch(t.Context(), &batch).ReadAll()
		} else {
			_, err = send(conn, text)
		}
		if err != nil {
			t.Error(err)
			return
		}
		times = append(times, time.Since(began))
	}
	const shortestTrip = 30 * time.Millisecond
	what := fmt.Sprintf("%s, as %s, from %v: median", form, style, from)
	atMost(t, what, quantile(times[untimed:], 0.5), round+shortestTrip)
}

// watch does something beside a load, of which no transaction may fail or take longer than the limit meanwhile.
func watch(t *testing.T, l *load, what string, limit time.Duration, do func()) {
	t.Helper()
	began := time.Now()
	do()
	ended := time.Now()
	time.Sleep(2 * time.Second)
	l.awaitCommits(t)
	times, failures := l.during(began, ended.Add(time.Second))
	if len(failures) > 0 {
		t.Errorf("beside %s, %d of %d failed; the first: %v", what, len(failures), len(times), failures[0])
	}
	atMost(t, fmt.Sprintf("beside %.60s (%.1f s), %d took %d ms at the median, and at most", what,
		ended.Sub(began).Seconds(), len(times), quantile(times, 0.5).Milliseconds()), quantile(times, 1), limit)
}

// "Nothing" is taken as no error and no wait over 1 s, where a transaction takes up to 0.25 s anyway. "About 0.4 s"
// is taken as at most 1.25 s in all.
func TestD26SchemaChangesSpareOtherUsers(t *testing.T) {
	const rows = 200000
	c := fiveRegions(t, localcluster.Config{})
	dsn := c.Nodes[0].DSN()
	ask(t, dsn, "CREATE TABLE parent (id int PRIMARY KEY)", "INSERT INTO parent SELECT generate_series(0, 99)",
		"CREATE TABLE t (id int PRIMARY KEY, n int, u int, p int, s varchar(20), d numeric(8,2), q int NOT NULL)")
	setHomes(t, dsn, "t", rows/wan.Regions)
	for from := 0; from < rows; from += 20000 {
		ask(t, dsn, fmt.Sprintf("INSERT INTO t SELECT i, 0, i, i %% 100, 's', 1, 1 FROM generate_series(%d, %d) i",
			from, from+19999))
	}
	must(t, c.Settle(bounded(t)))
	l := startLoad(t, c.Nodes, func(name string) string {
		return fmt.Sprintf([]string{
			"UPDATE t SET n = n + 1 WHERE id = %[1]d",
			"UPDATE t SET s = '%[2]s', p = %[1]d %% 100 WHERE id = %[1]d",
			"SELECT n FROM t WHERE id = %[1]d",
		}[rand.IntN(3)], rand.IntN(rows), name)
	})
	watch(t, l, "no change", time.Second, func() { time.Sleep(5 * time.Second) })
	online := []string{
		"CREATE INDEX by_s ON t (s)",
		"CREATE UNIQUE INDEX CONCURRENTLY by_u ON t (u)",
		"ALTER TABLE t ADD CONSTRAINT positive CHECK (n >= 0)",
		"ALTER TABLE t ADD CONSTRAINT pair UNIQUE (p, u)",
		"ALTER TABLE t ADD CONSTRAINT reference FOREIGN KEY (p) REFERENCES parent",
		"ALTER TABLE t VALIDATE CONSTRAINT later",
		"ALTER TABLE t ALTER s SET NOT NULL",
		"BEGIN; CREATE INDEX by_d ON t (d, id); ALTER TABLE t ALTER u SET NOT NULL; COMMIT",
	}
	quick := []string{
		"ALTER TABLE t ADD CONSTRAINT later CHECK (u >= 0) NOT VALID",
		"ALTER TABLE t ADD COLUMN x int", "ALTER TABLE t ADD COLUMN y int DEFAULT 7", "ALTER TABLE t RENAME x TO z",
		"ALTER TABLE t DROP COLUMN z", "ALTER TABLE t ALTER y SET DEFAULT 8", "ALTER TABLE t ALTER q DROP NOT NULL",
		"ALTER TABLE t ALTER q TYPE bigint", "ALTER TABLE t ALTER s TYPE varchar(40)",
		"ALTER TABLE t ALTER d TYPE numeric(12,2)",
	}
	for i, sql := range quick {
		watch(t, l, sql, 1250*time.Millisecond, func() { ask(t, c.Nodes[i%wan.Regions].DSN(), sql) })
	}
	for i, sql := range online {
		watch(t, l, sql, time.Second, func() { ask(t, c.Nodes[i%wan.Regions].DSN(), sql) })
	}
}

// "A short time" is taken as 2 s, for payments that share no row with the large work.
func TestD77LargeWorkHoldsUpLittle(t *testing.T) {
	const short = 2 * time.Second
	c := fiveRegions(t, localcluster.Config{Memory: "2GiB"})
	gateway := c.Nodes[0]
	dsn := gateway.DSN()
	createLedger(t, dsn)
	ask(t, dsn, "CREATE TABLE big (id int PRIMARY KEY, v text)")
	must(t, c.Settle(bounded(t)))
	l := startLoad(t, c.Nodes, payment)
	watch(t, l, "nothing", short, func() { time.Sleep(5 * time.Second) })
	watch(t, l, "five COPYs of 100,000 rows", short, func() {
		for part := range 5 {
			var rows strings.Builder
			for i := range 100000 {
				fmt.Fprintf(&rows, "%d\t%016x\n", part*100000+i, rand.Uint64())
			}
			_, err := connect(t, dsn).CopyFrom(bounded(t), strings.NewReader(rows.String()), "COPY big FROM STDIN")
			must(t, err)
		}
	})
	for _, sql := range []string{
		"INSERT INTO big SELECT i, md5(i::text) FROM generate_series(500000, 999999) i",
		"SELECT count(*), max(v) FROM big",
		"SELECT count(DISTINCT v) FROM big",
		"UPDATE big SET v = 'x' || v WHERE id < 200000",
	} {
		watch(t, l, sql, short, func() { ask(t, dsn, sql) })
	}

	// The result is 1 GB, more than the node's statements may hold. Its reader rests after the first row.
	watch(t, l, "a result of 1 GB", short, func() {
		before := gateway.Usage().RSS
		began := time.Now()
		result := connect(t, dsn).ExecParams(bounded(t), "SELECT id, rpad(v, 1000) FROM big", nil, nil, nil, nil)
		rows := 0
		for ; result.NextRow(); rows++ {
			if rows > 0 {
				continue
			}
			atMost(t, "the first row", time.Since(began), time.Second)
			time.Sleep(5 * time.Second)
			if grown := gateway.Usage().RSS - before; grown > 256<<20 {
				t.Errorf("while its reader rested, the node grew by %d MiB", grown>>20)
			}
		}
		if _, err := result.Close(); err != nil || rows != 1000000 {
			t.Errorf("the scan gave %d rows, and %v", rows, err)
		}
	})
	l.checkNothingLost(t, dsn)
}
