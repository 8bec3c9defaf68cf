package sql

import (
	"context"
	"strings"
	"testing"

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

func (b *busy) Begin(options kv.Options) kv.Txn { return busyTxn{b.DB.Begin(options), b} }

type busyTxn struct {
	kv.Txn
	db *busy
}

func (t busyTxn) Commit(ctx context.Context) error {
	writesTable := false
	for _, key := range t.Writes() {
		writesTable = writesTable || key >= kv.FirstTableKey
	}
	if writesTable && t.Holds(catalog.Gates) {
		t.db.stopped++
	} else if writesTable {
		t.db.pay()
	}
	return t.Txn.Commit(ctx)
}

func TestABatchJobFinishesBesidePayments(t *testing.T) {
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
		{"a few rows", "2000", "INSERT INTO saved SELECT * FROM accounts WHERE id < 9", "ERROR 40001"},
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
			got := connect(t, newEngine(t, cluster, cluster)).ask("%s", c.job)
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

// doubting is a database in which the first commit of a transaction that has read loses.
type doubting struct {
	*memkv.DB
	lose   func()
	locked bool
}

func (d *doubting) Begin(options kv.Options) kv.Txn { return doubtingTxn{d.DB.Begin(options), d} }

type doubtingTxn struct {
	kv.Txn
	db *doubting
}

func (t doubtingTxn) Commit(ctx context.Context) error {
	t.db.locked = t.db.locked || t.Holds(catalog.Gates)
	if snapshot, _ := t.Observed(); snapshot != 0 && t.db.lose != nil {
		t.db.lose()
		t.db.lose = nil
		return kv.ErrConflict
	}
	return t.Txn.Commit(ctx)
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
