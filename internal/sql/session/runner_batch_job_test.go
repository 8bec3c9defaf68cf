package session

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"

	"regionfast/internal/check/slowtest"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
	"regionfast/internal/sql/catalog"
)

// busy is a database in which a payment commits just before each commit that writes a table, unless that has a gate.
type busy struct {
	*memkv.DB
	pay     func()
	stopped int // payments
}

func (b *busy) Begin(options kv.Options) kv.FullTxn { return busyTxn{b.DB.Begin(options), b} }

type busyTxn struct {
	kv.FullTxn
	db *busy
}

func writesTable(t kv.WriteBuffer) (writes bool) {
	for _, key := range t.Writes() {
		writes = writes || key >= kv.FirstTableKey
	}
	return writes
}

// Reserve stands for a commit at the snapshot, which no later payment fails.
func (t backdatingTxn) Reserve(context.Context, []kv.KeySet, bool) (bool, error) {
	t.db.pay = func() {}
	return true, nil
}

type backdating struct{ *busy }

type backdatingTxn struct{ busyTxn }

func (r backdating) Begin(options kv.Options) kv.FullTxn {
	return backdatingTxn{busyTxn{r.DB.Begin(options), r.busy}}
}

func (t busyTxn) Commit(ctx context.Context) error {
	writesTable := writesTable(t)
	if writesTable && t.Holds(catalog.Gates) {
		t.db.stopped++
	} else if writesTable {
		t.db.pay()
	}
	return t.FullTxn.Commit(ctx)
}

func TestABatchJobFinishesBesidePayments(t *testing.T) {
	slowtest.Skip(t)
	for _, c := range []struct{ name, accounts, job, want string }{
		{"a copy", "2000", "INSERT INTO saved SELECT * FROM accounts", "INSERT 0 2000"},
		{"a sum", "2000", "INSERT INTO saved SELECT 0, sum(v) FROM accounts", "INSERT 0 1"},
		{"a small table", "20", "INSERT INTO saved SELECT * FROM accounts", "INSERT 0 20"},
		{"a new table", "2000", "DROP TABLE saved; CREATE TABLE saved AS TABLE accounts", "DROP TABLE; SELECT 2000"},
		{"a routine", "2000", "DO 'DECLARE n int := (SELECT sum(v) FROM accounts); BEGIN INSERT INTO saved VALUES (0, n); END'", "DO"},
		{"a role that may only read", "2000", "SET ROLE reader; INSERT INTO saved TABLE accounts", "ERROR 40001"},
		{"a definer that only reads", "2000", "SET ROLE reader; INSERT INTO saved VALUES (0, total(2000))", "ERROR 40001"},
		{"a definer's job", "2000", "SET ROLE reader; CALL save(2000)", "CALL"},
		{"a definer's read for an owner", "2000", "INSERT INTO saved VALUES (0, total(2000))", "INSERT 0 1"},
		{"a reader after a definer", "2000", "SET ROLE reader; CALL save(1); INSERT INTO saved TABLE accounts", "ERROR 40001"},
		{"two of a definer's routines", "2000", "SET ROLE reader; SELECT total(2000); CALL save(1)", "ERROR 40001"},
		{"more after a definer's job", "2000", "SET ROLE reader; CALL save(2000); SELECT pg_sleep(0)", "ERROR 40001"},
		{"a definer's job in a block", "2000", "SET ROLE reader; DO 'BEGIN CALL save(2000); END'", "ERROR 40001"},
		{"a definer's read as an argument", "2000", "SET ROLE reader; CALL save(least(total(2000), 1))", "ERROR 40001"},
		{"a definer's function", "2000", "SET ROLE reader; SELECT saves(1000 + abs(1000))", "SELECT 1"},
		{"a definer's function in FROM", "2000", "SET ROLE reader; SELECT * FROM saves(2000)", "SELECT 1"},
		{"more beside a definer's function", "2000", "SET ROLE reader; SELECT saves(2000), pg_sleep(0)", "ERROR 40001"},
		{"a definer's function as an argument of EXECUTE", "2000", "SET ROLE reader; EXECUTE more(saves(2000))", "ERROR 40001"},
		{"a few rows", "2000", "INSERT INTO saved SELECT * FROM accounts WHERE id < 9", "INSERT 0 8"},
		{"the first row", "2000", "INSERT INTO saved SELECT * FROM accounts ORDER BY id LIMIT 1", "INSERT 0 1"},
	} {
		t.Run(c.name, func(t *testing.T) {
			payer, db := open(t, "CREATE TABLE accounts (id int PRIMARY KEY, v int); CREATE TABLE saved (id int, v int)",
				"INSERT INTO accounts SELECT generate_series(1, "+c.accounts+"), 0",
				`CREATE FUNCTION total(n int) RETURNS int LANGUAGE plpgsql SECURITY DEFINER
					AS 'BEGIN RETURN (SELECT sum(DISTINCT v) FROM accounts WHERE id <= n); END'`,
				`CREATE PROCEDURE save(n int) LANGUAGE plpgsql SECURITY DEFINER
					AS 'BEGIN INSERT INTO saved VALUES (0, total(n)); END'`,
				`CREATE FUNCTION saves(n int) RETURNS int LANGUAGE plpgsql SECURITY DEFINER
					AS 'BEGIN CALL save(n); RETURN n; END'`,
				"CREATE ROLE reader; GRANT SELECT ON accounts TO reader; GRANT INSERT ON saved TO reader")
			cluster := &busy{DB: db, pay: func() { payer.must("UPDATE accounts SET v = v + 1 WHERE id = 1") }}
			job := connect(t, newEngine(t, cluster, cluster))
			job.must("PREPARE more (int) AS SELECT $1, pg_sleep(0)")
			got := job.ask("%s", c.job)
			finishes := !strings.Contains(c.want, "ERROR")
			if !strings.HasSuffix(got, c.want) || (cluster.stopped > 0) != finishes {
				t.Fatalf("it gave %q, and stopped payments %d times", got, cluster.stopped)
			}
			if finishes {
				payer.expect("SELECT sum(v) > 0 AND sum(v) = (SELECT sum(v) FROM saved) FROM accounts", "t; SELECT 1")
			}
		})
	}
}

func TestAJobOnTheNewestRowOfABusyAccountStopsNoPayment(t *testing.T) {
	payer, db := open(t, "CREATE TABLE entries (account int, id serial, PRIMARY KEY (account, id)); CREATE TABLE closes (id int)",
		"INSERT INTO entries VALUES (1)")
	cluster := backdating{&busy{DB: db, pay: func() { payer.must("INSERT INTO entries VALUES (1)") }}}
	job := connect(t, newEngine(t, cluster, cluster))
	job.expect("INSERT INTO closes SELECT id FROM entries WHERE account = 1 ORDER BY id DESC LIMIT 1", "INSERT 0 1")
	if cluster.stopped > 0 {
		t.Error("it locked the table")
	}
}

// doubting is a database in which the first commit of a transaction that has read loses.
type doubting struct {
	*memkv.DB
	lose   func()
	locked bool
}

func (d *doubting) Begin(options kv.Options) kv.FullTxn { return doubtingTxn{d.DB.Begin(options), d} }

type doubtingTxn struct {
	kv.FullTxn
	db *doubting
}

func (t doubtingTxn) Commit(ctx context.Context) error {
	t.db.locked = t.db.locked || t.Holds(catalog.Gates)
	if snapshot, _ := t.Observed(); snapshot != 0 && t.db.lose != nil {
		t.db.lose()
		t.db.lose = nil
		return kv.ErrConflict
	}
	return t.FullTxn.Commit(ctx)
}

func TestAReportThatRunsAgainStopsNoWriter(t *testing.T) {
	payer, db := open(t, "CREATE TABLE accounts AS SELECT generate_series(1, 2000) id, 0 v")
	cluster := &doubting{DB: db}
	reader := connect(t, newEngine(t, cluster, cluster))
	cluster.lose = func() { payer.must("UPDATE accounts SET v = 1 WHERE id = 1") }
	reader.expect("LOCK TABLE accounts IN ACCESS SHARE MODE; SELECT sum(DISTINCT v) FROM accounts", "LOCK TABLE; 1; SELECT 1")
	if cluster.locked {
		t.Error("the report has kept the writers out")
	}
}

func TestAShortScanThatLosesOnceStopsNoWriter(t *testing.T) {
	payer, db := open(t, "CREATE TABLE accounts (id int PRIMARY KEY, v int); CREATE TABLE saved (id int, v int)",
		"INSERT INTO accounts SELECT generate_series(1, 2000), 0")
	cluster := &doubting{DB: db}
	job := connect(t, newEngine(t, cluster, cluster))
	cluster.lose = func() { payer.must("UPDATE accounts SET v = 1 WHERE id = 1") }
	job.expect("INSERT INTO saved SELECT * FROM accounts WHERE id < 9", "INSERT 0 8")
	payer.expect("SELECT sum(v) FROM saved", "1; SELECT 1")
	if cluster.locked {
		t.Error("it has kept the writers out")
	}
}

// working is a database that notes what batch jobs ask of it, and in which a payment comes just before each commit
// that it can spoil.
type working struct {
	*memkv.DB
	pay      func()
	refuses  bool // reservations
	mu       sync.Mutex
	requests []string
}

func (w *working) Begin(options kv.Options) kv.FullTxn {
	return &workingTxn{FullTxn: w.DB.Begin(options), db: w}
}

func (w *working) note(request string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.requests = append(w.requests, request)
}

type workingTxn struct {
	kv.FullTxn
	db       *working
	isSecure bool // no payment can make it lose
}

func (t *workingTxn) Fence(ctx context.Context, sets []kv.KeySet) (ok bool, err error) {
	if t.isSecure, err = t.FullTxn.Fence(ctx, sets); t.isSecure {
		t.db.note("fence")
	}
	return t.isSecure, err
}

func (t *workingTxn) Reserve(_ context.Context, _ []kv.KeySet, yields bool) (bool, error) {
	t.db.note("reserve")
	if yields {
		t.db.note("yield")
	}
	t.isSecure = !t.db.refuses
	return t.isSecure, nil
}

func (t *workingTxn) Do(ctx context.Context, ops []kv.Op) error {
	if len(ops) > 1000 && ops[0].Kind == kv.Lock && t.isSecure {
		t.db.note("rows")
	}
	return t.FullTxn.Do(ctx, ops)
}

func (t *workingTxn) Commit(ctx context.Context) error {
	writesTable := writesTable(t)
	if writesTable && t.Holds(catalog.Gates) {
		t.db.note("gate")
	} else if writesTable && !t.isSecure {
		t.db.pay()
	}
	return t.FullTxn.Commit(ctx)
}

func TestABatchJobStopsNoMoreThanItMust(t *testing.T) {
	const (
		save     = "INSERT INTO saved SELECT * FROM accounts"
		interest = "UPDATE accounts SET v = v * 2 WHERE id <> 1"
		payment  = "UPDATE accounts SET v = v + 1 WHERE id = 1"
	)
	for _, c := range []struct{ name, role, job, payment, answer, requests string }{
		{"a copy", "admin", save, payment, "INSERT 0 2100", "reserve"},
		{"a copy into the reader's own table", "reader", "INSERT INTO own TABLE accounts", payment, "INSERT 0 2100", "reserve"},
		{"a copy by a role that may only insert", "reader", save, payment, "INSERT 0 2100", "reserve yield"},
		{"a copy that is refused", "admin", save, payment, "INSERT 0 2100", "reserve gate"},
		{"a copy into a busy table", "admin", save, payment + "; INSERT INTO saved VALUES (0, 0)", "INSERT 0 2100", "gate"},
		{"a copy with ids", "admin", "INSERT INTO saved SELECT nextval('ids'), v FROM accounts", payment, "INSERT 0 2100", "gate"},
		{"a copy and more", "admin", save + "; SELECT 1", payment, "SELECT 1", "gate"},
		{"a prepared copy", "admin; PREPARE job AS " + save, "EXECUTE job", payment, "INSERT 0 2100", "reserve"},
		{"a copy after a commit", "admin", "DO 'BEGIN COMMIT; " + save + "; END'", payment, "DO", "fence"},
		{"a copy under a session's lock", "admin", "SELECT pg_advisory_lock(1); " + save, payment, "INSERT 0 2100", "fence"},
		{"a copy in an open transaction", "admin; BEGIN; TABLE own", save + "; COMMIT", payment, "COMMIT", "fence"},
		{"a reader's open transaction", "reader; BEGIN; TABLE own", save + "; COMMIT", payment, "ERROR 40001", ""},
		{"a report that notifies", "admin", "SELECT sum(DISTINCT v) FROM accounts; NOTIFY done", payment, "NOTIFY", "gate"},
		{"a report under a key", "admin", "SET LOCAL regionfast.idempotency_key = 'k'; SELECT sum(DISTINCT v) FROM accounts",
			payment, "SELECT 1", "gate"},
		{"an update", "admin", interest, payment, "UPDATE 2099", "fence"},
		{"a deletion", "admin", "DELETE FROM accounts WHERE id <> 1", payment, "DELETE 2099", "fence"},
		{"an update and more", "admin", interest + "; SELECT 1", payment, "SELECT 1", "fence rows"},
	} {
		t.Run(c.name, func(t *testing.T) {
			payer, db := open(t, "CREATE TABLE accounts (id int PRIMARY KEY, v int); CREATE TABLE saved (id int, v int)",
				"INSERT INTO accounts SELECT generate_series(1, 2100), 0",
				"CREATE SEQUENCE ids; CREATE ROLE reader; CREATE TABLE own (id int, v int); ALTER TABLE own OWNER TO reader",
				"GRANT SELECT ON accounts TO reader; GRANT INSERT ON saved TO reader")
			cluster := &working{DB: db, pay: func() { payer.must(c.payment) }, refuses: strings.Contains(c.name, "refused")}
			job := connect(t, newEngine(t, cluster, cluster))
			job.must("SET ROLE " + c.role)
			got := job.ask("%s", c.job)
			if asked := strings.Join(slices.Compact(cluster.requests), " "); !strings.HasSuffix(got, c.answer) || asked != c.requests {
				t.Errorf("it gave %q, and asked for %q", got, asked)
			}
			if copied := payer.number("SELECT count(*) FROM saved WHERE id > 0"); strings.Contains(c.job, save) &&
				(copied != 2100) != strings.Contains(c.answer, "ERROR") {
				t.Errorf("it has copied %d rows", copied)
			}
		})
	}
}

func TestOldKeysAreDeletedBesidePayments(t *testing.T) {
	const pay = "SELECT set_config('regionfast.idempotency_key', gen_random_uuid()::text, true); UPDATE t SET v = v + 1"
	payer, db := open(t, threeRows)
	for range fencedRows {
		payer.must(pay)
	}
	payer.must("CREATE TABLE old_keys AS SELECT key FROM regionfast.idempotency_keys")
	const left = "SELECT count(*) FROM regionfast.idempotency_keys JOIN old_keys USING (key)"
	before := payer.number(left)
	cluster := &working{DB: db, pay: func() { payer.must(pay) }}
	connect(t, newEngine(t, cluster, cluster)).must("DELETE FROM regionfast.idempotency_keys WHERE committed_at < now()")
	if after := payer.number(left); before != fencedRows || after != 0 {
		t.Errorf("%d of %d old keys are left", after, before)
	}
}
