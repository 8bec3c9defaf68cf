package session

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"regionfast/internal/sql/audit"
)

func connectAs(t testing.TB, e *Engine, user string) conn {
	c := conn{t: t, out: new(recorder)}
	var err error
	startup := map[string]string{"user": user, "database": "regionfast"}
	if c.Session, err = e.NewSession(t.Context(), startup, c.out); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.closeAtEnd)
	return c
}

// holdTurn has a new session of a role run some statements that take the catalog's lock, and then wait to be ended.
func holdTurn(t *testing.T, e *Engine, user, statements string) conn {
	holder := connectAs(t, e, user)
	ended, end := context.WithCancel(t.Context())
	holder.OnTerminate(func() {
		holder.Cancel()
		end()
	})
	var work sync.WaitGroup
	t.Cleanup(work.Wait)
	work.Go(func() {
		holder.ask("%s", statements)
		<-ended.Done()
		for holder.InTransaction() { // a later recall may cancel the ROLLBACK, and a savepoint then keeps the lock
			holder.ask("ROLLBACK")
		}
	})
	for holder.schema.loan().since.IsZero() {
		time.Sleep(time.Millisecond)
	}
	return holder
}

const owners = `CREATE USER app; CREATE USER other; CREATE USER guest; GRANT CREATE ON SCHEMA public TO app, other;
	CREATE TABLE staging (id int); GRANT TRUNCATE ON staging TO guest;
	CREATE FUNCTION clear() RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN TRUNCATE staging; END'`

func TestARoleLosesTheCatalogsLockToThoseWhoWait(t *testing.T) {
	for _, hold := range [][2]string{
		{"guest", "BEGIN; CREATE TEMP TABLE t ()"},
		{"guest", "BEGIN; TRUNCATE staging"},
		{"guest", "TRUNCATE staging; SELECT pg_sleep(40)"},
		{"guest", "DO $$ BEGIN TRUNCATE staging; PERFORM pg_sleep(40); END $$"},
		{"guest", "BEGIN; SAVEPOINT s; DROP TABLE staging"},
		{"guest", "BEGIN; SELECT clear()"},
		{"guest", "DO $$ BEGIN PERFORM clear(); PERFORM pg_sleep(40); END $$"},
		{"app", "BEGIN; CREATE TABLE t ()"},
		{"app", "CREATE TABLE t (); SELECT pg_sleep(40)"},
	} {
		for _, waiter := range []string{"admin", "other"} {
			t.Run(waiter+" after "+hold[1], func(t *testing.T) {
				admin, _ := open(t, owners)
				admin.engine.maxBorrowedTurn = 16 * time.Millisecond
				holdTurn(t, admin.engine, hold[0], hold[1])
				c := connectAs(t, admin.engine, waiter)
				c.must("SET statement_timeout = '20s'")
				got := "ERROR 55P03"
				for tries := 0; got == "ERROR 55P03" && tries < 100; tries++ {
					got = c.ask("CREATE TABLE mine ()")
				}
				if got != "CREATE TABLE" {
					t.Errorf("the waiter got %s", got)
				}
			})
		}
	}
}

func TestAMigrationAtWorkOutlastsATemporaryTable(t *testing.T) {
	for user, wantEnded := range map[string]bool{"app": false, "guest": true} {
		admin, _ := open(t, owners)
		holder := holdTurn(t, admin.engine, user, "BEGIN; CREATE TEMP TABLE t ()")
		l := holder.schema.loan()
		l.since = l.since.Add(-2 * maxBorrowedTurn)
		holder.schema.setLoan(l)
		if ended := holder.schema.recallable(false) != nil; ended != wantEnded {
			t.Errorf("%s would be ended: %v", user, ended)
		}
	}
}

func TestAFloodOfTemporaryTablesLeavesRoomForOthers(t *testing.T) {
	admin, _ := open(t, owners)
	admin.engine.maxCatalogBytes = 64 << 10
	guest := connectAs(t, admin.engine, "guest")
	got := "CREATE TABLE"
	for i := 0; got == "CREATE TABLE"; i++ {
		got = guest.ask("CREATE TEMP TABLE t%d (a int, b int, c int)", i)
	}
	if got != "ERROR 53200" {
		t.Errorf("the flood ended with %s", got)
	}
	app := connectAs(t, admin.engine, "app")
	for i := range 10 {
		app.must(fmt.Sprintf("CREATE TABLE t%d (a int, b int, c int)", i))
	}
	guest.must("DISCARD TEMP", "CREATE TEMP TABLE t ()")
}

func TestARoleThatWaitsWithTheCatalogsLockLosesIt(t *testing.T) {
	admin, _ := open(t, "CREATE USER app; CREATE TABLE staging (id int PRIMARY KEY); GRANT ALL ON staging TO app",
		`CREATE TABLE runs (id int PRIMARY KEY); INSERT INTO runs VALUES (1); GRANT ALL ON runs TO app;
		CREATE FUNCTION run() RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS
		'BEGIN TRUNCATE staging; PERFORM FROM runs FOR UPDATE; END'`)
	admin.engine.maxBorrowedTurn = 50 * time.Millisecond
	app, accomplice := connectAs(t, admin.engine, "app"), connectAs(t, admin.engine, "app")
	accomplice.must("BEGIN", "SELECT FROM runs FOR UPDATE")
	app.expect("SELECT run()", "ERROR 55P03")
	admin.must("REVOKE ALL ON staging FROM app")
}

func TestAStatementsPictureOfTheLocksIsCounted(t *testing.T) {
	holder, _ := open(t, "SELECT count(pg_advisory_lock(n)) FROM generate_series(1, 4000) n")
	watcher := connect(t, holder.engine)
	watcher.must("SELECT count(*) FROM pg_locks")
	holder.engine.budget.Force(holder.engine.budget.Limit())
	watcher.expect("SELECT pg_blocking_pids(1)", "ERROR 53200")
}

// Otherwise a thousand sessions could each have their 15 s before a REVOKE had its turn.
func TestARoleThatIsNoSuperuserDoesNotQueueForTheCatalogsLock(t *testing.T) {
	admin, _ := open(t, "CREATE USER app", "BEGIN", "CREATE TABLE t ()")
	admin.engine.maxBorrowedTurn = 10 * time.Millisecond
	app := connectAs(t, admin.engine, "app")
	app.must("SET statement_timeout = '20s'")
	app.expect("ALTER ROLE app PASSWORD 'new'", "ERROR 55P03")
}

func TestARoleCannotFillTheAuditLogByChangingItsPassword(t *testing.T) {
	admin, _ := open(t, "CREATE USER app; CREATE USER other", "ALTER SYSTEM SET regionfast.audit_log = on")
	now := time.Now()
	admin.engine.config.WallClock = func() time.Time { return now }
	app := connectAs(t, admin.engine, "app")
	app.must("ALTER ROLE app PASSWORD 'new'")
	for admin.engine.auditQueue.Charge(audit.Entry{Kind: audit.Privileges, Role: "app", At: now}) {
	}
	app.expect("ALTER ROLE app PASSWORD 'new'", "ERROR 53000")
	admin.must("ALTER ROLE app PASSWORD 'new'")
	connectAs(t, admin.engine, "other").must("ALTER ROLE other PASSWORD 'new'")
	now = now.Add(time.Second)
	app.must("ALTER ROLE app PASSWORD 'new'")
}

// A password of NULL is no secret, so its entry has the statement's parameters, which may be megabytes.
func TestParametersCountAgainstARolesChangesOfItsPassword(t *testing.T) {
	admin, _ := open(t, "CREATE USER app", "ALTER SYSTEM SET regionfast.audit_log = on")
	now := time.Now()
	admin.engine.config.WallClock = func() time.Time { return now }
	app := connectAs(t, admin.engine, "app")
	const parameters, textOID = 100, 25
	parse := Request{Kind: Parse, SQL: "ALTER ROLE app PASSWORD NULL", ParamOIDs: slices.Repeat([]uint32{textOID}, parameters)}
	bind := Request{Kind: Bind, Params: slices.Repeat([][]byte{bytes.Repeat([]byte("x"), 8000)}, parameters)}
	var got string
	for range 30 { // 24 MB
		got = app.send(parse, bind, Request{Kind: Execute}, Request{Kind: Sync})
	}
	if !strings.Contains(got, "ERROR 53000") {
		t.Errorf("the last change gave %s", got)
	}
	admin.expect("SELECT count(*) FROM regionfast.audit_log WHERE kind = 'privileges' AND role_name = 'app'",
		"20; SELECT 1")
}

func TestCompilingALargePatternIsCounted(t *testing.T) {
	c, _ := open(t)
	c.engine.budget.Force(c.engine.budget.Limit())
	c.expect(`SELECT 'x' ~ repeat('\w', 201)`, "ERROR 53200")
	c.expect(`SELECT 'a@b.c' ~ '^\w+@\w+\.\w+$'`, "t; SELECT 1")
}

func TestALongSearchIsCountedEvenIfItsPatternIsCached(t *testing.T) {
	searches := []struct{ query, pattern, long string }{
		{`SELECT %s ~ %s`, `repeat('\w', 202)`, `repeat('x', 1000)`},                           // a large program
		{`SELECT regexp_match(%s, %s) IS NOT NULL`, `repeat('(x)', 200)`, `repeat('x', 1000)`}, // many groups
		{`SELECT regexp_match(%s, %s) IS NOT NULL`, `'(x?y*?){1,200}z'`, `repeat('y', 20000)`}, // sets of positions
	}
	c, _ := open(t)
	for _, s := range searches {
		c.expect(fmt.Sprintf(s.query, "'!'", s.pattern), "f; SELECT 1")
	}
	c.engine.budget.Force(c.engine.budget.Limit())
	for _, s := range searches {
		c.expect(fmt.Sprintf(s.query, s.long, s.pattern), "ERROR 53200")
		c.expect(fmt.Sprintf(s.query, "'!'", s.pattern), "f; SELECT 1")
	}
	c.expect(`SELECT repeat('a', 10000) || '@b.c' ~ '^\w+@\w+\.\w+$'`, "t; SELECT 1")
}

func TestARebuildThatRunsAnOwnersCodeGivesWayToASuperuser(t *testing.T) {
	_, db := open(t, owners, "SET ROLE app", "CREATE TABLE t (id int); INSERT INTO t VALUES (1)",
		"CREATE FUNCTION f(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(0); RETURN 1; END'",
		"CREATE INDEX x ON t (f(id))")
	admin := upgraded(t, db, unnumbered, "pg_sleep(0)", "pg_advisory_lock(1), pg_sleep(1000)")
	e := admin.engine
	e.maxBorrowedTurn = 16 * time.Millisecond
	admin.must("SET lock_timeout = 0", "SET statement_timeout = '20s'")
	var work sync.WaitGroup
	t.Cleanup(work.Wait)
	work.Go(func() { e.watchRecoveries(t.Context()) })
	for admin.ask("SELECT pg_try_advisory_xact_lock(1)") == "t; SELECT 1" {
		time.Sleep(time.Millisecond)
	}
	admin.must("DROP INDEX x")
}
