package session

import (
	"strings"
	"testing"

	"regionfast/internal/kv"
)

const readBalance = "SELECT balance FROM account"

// spentAccount makes an account that held 100 at the snapshot with the returned name, and holds nothing now.
func spentAccount(t *testing.T) (c conn, snapshot, lsn string) {
	c, _ = open(t, "CREATE TABLE account (id int PRIMARY KEY, balance int); INSERT INTO account VALUES (1, 100)")
	snapshot = exportedBy(c)
	c.must("UPDATE account SET balance = 0")
	return c, snapshot, strings.Replace(snapshot, "-", "/", 1)
}

func (c conn) expectError(sql, code string) {
	c.t.Helper()
	if got := c.ask("%s", sql); !strings.Contains(got, code) {
		c.t.Errorf("%s gives %s, and not %s", sql, got, code)
	}
}

func TestNothingIsReadFromASnapshotWhoseSettingHasEnded(t *testing.T) {
	c, _, then := spentAccount(t)
	c.must("CREATE FUNCTION opening() RETURNS int STABLE LANGUAGE sql SET regionfast.as_of = '"+then+"' AS '"+readBalance+"'",
		"CREATE FUNCTION exactly() RETURNS int LANGUAGE sql SET regionfast.max_staleness = 0 AS '"+readBalance+"'")
	const stale = "BEGIN READ ONLY; SET LOCAL regionfast.max_staleness = '5s'"
	past := "SET LOCAL regionfast.as_of = '" + then + "'"
	for _, steps := range [][]string{
		{"BEGIN", "SELECT opening()", readBalance},
		{"BEGIN", "SELECT opening()", "COPY account TO STDOUT"},
		{"BEGIN", "SAVEPOINT s", past, readBalance, "ROLLBACK TO s", readBalance},
		{"BEGIN", past, readBalance, "RESET ALL", readBalance},
		{"BEGIN", past, "SAVEPOINT s", "SET LOCAL regionfast.as_of = ''", readBalance, "ROLLBACK TO s", readBalance},
		{stale, readBalance, "SET LOCAL regionfast.max_staleness = 0", readBalance},
		{stale, readBalance, "SET LOCAL regionfast.max_staleness = '1s'", readBalance},
		{stale, readBalance, "SELECT exactly()"},
		{"SELECT opening(), exactly()"},
	} {
		last := len(steps) - 1
		c.must(steps[:last]...)
		c.expectError(steps[last], "25001")
		c.ask("ROLLBACK")
	}
	c.expect("SELECT opening(), current_setting('regionfast.as_of')", "100|; SELECT 1")
	c.must(stale, readBalance, "SET LOCAL regionfast.max_staleness = '9s'", readBalance, "COMMIT")
}

func TestARoutineMakesItsCallersSnapshotNoStaler(t *testing.T) {
	_, db := open(t, threeRows,
		"CREATE FUNCTION roughly() RETURNS bigint STABLE LANGUAGE sql SET regionfast.max_staleness = '5s' AS 'SELECT count(*) FROM t'")
	stale := 0
	watched := &watching{db, func(o kv.Options) { stale += int(min(o.MaxStaleness, 1)) }}
	c := connect(t, newEngine(t, watched, watched))
	c.must("BEGIN READ ONLY", "SELECT roughly()", "SELECT count(*) FROM t", "COMMIT")
	if stale > 0 {
		t.Errorf("%d transactions were stale", stale)
	}
}

func TestAnImportedSnapshotOutlastsResetAll(t *testing.T) {
	c, snapshot, _ := spentAccount(t)
	c.must("BEGIN ISOLATION LEVEL REPEATABLE READ", "SET TRANSACTION SNAPSHOT '"+snapshot+"'", "RESET ALL")
	c.expect(readBalance, "100; SELECT 1")
	c.must("COMMIT")
	c.expect(readBalance, "0; SELECT 1")
}

func TestALoneSetLocalUsesNoKey(t *testing.T) {
	c, _ := open(t, "CREATE TABLE pay (id int)")
	const setKey = "SET LOCAL regionfast.idempotency_key = 'k'"
	c.expectError(setKey, "25P01")
	c.expectError("SET LOCAL statement_timeout = '5s'; "+setKey+"; SET LOCAL lock_timeout = '1s'", "25P01")
	c.expectError(setKey+"; SET CONSTRAINTS ALL DEFERRED", "25P01")
	c.expectError("BEGIN; COMMIT; "+setKey, "25P01")
	extended := func(sql string) []Request {
		return []Request{{Kind: Parse, SQL: sql}, {Kind: Bind}, {Kind: Execute}}
	}
	if got := c.send(append(extended(setKey), Request{Kind: Sync})...); !strings.Contains(got, "25P01") {
		t.Errorf("through the extended protocol it gives %s", got)
	}
	c.expect("SELECT count(*) FROM regionfast.idempotency_keys", "0; SELECT 1")

	// The rest of a pipeline may come later.
	c.send(extended(setKey)...)
	c.send(append(extended("INSERT INTO pay VALUES (1)"), Request{Kind: Sync})...)
	c.expect("SELECT key, id FROM regionfast.idempotency_keys, pay", "k|1; SELECT 1")
}
