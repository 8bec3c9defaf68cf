package sql

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"regionfast/internal/sql/audit"
)

func connectAs(t *testing.T, e *Engine, user string) conn {
	c := conn{t: t, out: new(recorder)}
	var err error
	startup := map[string]string{"user": user, "database": "regionfast"}
	if c.Session, err = e.NewSession(t.Context(), startup, c.out); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func TestARoleThatSleepsOrWaitsWithTheCatalogsLockLosesIt(t *testing.T) {
	admin, _ := open(t, "CREATE USER app; CREATE TABLE staging (id int PRIMARY KEY); GRANT ALL ON staging TO app",
		"CREATE FUNCTION clear() RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN TRUNCATE staging; END'",
		`CREATE TABLE runs (id int PRIMARY KEY); INSERT INTO runs VALUES (1); GRANT ALL ON runs TO app;
		CREATE FUNCTION run() RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS
		'BEGIN TRUNCATE staging; PERFORM FROM runs FOR UPDATE; END'`)
	admin.engine.maxBorrowedTurn = 50 * time.Millisecond
	app, accomplice := connectAs(t, admin.engine, "app"), connectAs(t, admin.engine, "app")
	app.expect("DO $$ BEGIN PERFORM clear(); PERFORM pg_sleep(20); END $$", "ERROR 57014")
	accomplice.must("BEGIN", "SELECT FROM runs FOR UPDATE")
	// On a slow machine it may be cancelled too, before it has reported that it could not have the row.
	if got := app.ask("SELECT run()"); got != "ERROR 55P03" && got != "ERROR 57014" {
		t.Errorf("waiting for a row gave %s", got)
	}
	admin.must("REVOKE ALL ON staging FROM app")
}

func TestAStatementsPictureOfTheLocksIsCounted(t *testing.T) {
	holder, _ := open(t, "SELECT count(pg_advisory_lock(n)) FROM generate_series(1, 4000) n")
	watcher := connect(t, holder.engine)
	watcher.must("SELECT count(*) FROM pg_locks")
	holder.engine.budget.Force(holder.engine.budget.Limit)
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
	c.engine.budget.Force(c.engine.budget.Limit)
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
	c.engine.budget.Force(c.engine.budget.Limit)
	for _, s := range searches {
		c.expect(fmt.Sprintf(s.query, s.long, s.pattern), "ERROR 53200")
		c.expect(fmt.Sprintf(s.query, "'!'", s.pattern), "f; SELECT 1")
	}
	c.expect(`SELECT repeat('a', 10000) || '@b.c' ~ '^\w+@\w+\.\w+$'`, "t; SELECT 1")
}
