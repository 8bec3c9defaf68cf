package session

import (
	"context"
	"strings"
	"testing"
	"time"

	"regionfast/internal/base/sleep"
	"regionfast/internal/check/faketime"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
)

var orders = []string{
	"CREATE TABLE orders (id int PRIMARY KEY, payee text)",
	"INSERT INTO orders VALUES (1, '2'), (2, '2'), (3, 'z'), (4, '2')",
	"CREATE TABLE log (id int)",
}

func TestAMoveFromTheEndMeetsTheErrorsOnTheWay(t *testing.T) {
	c, _ := open(t, orders...)
	c.must(`CREATE FUNCTION pay(payee text) RETURNS int LANGUAGE plpgsql
		AS 'BEGIN INSERT INTO log VALUES (0); RETURN payee::int; END'`)
	for _, column := range []string{"payee::int", "pay(payee)"} {
		for _, move := range []string{"FETCH LAST c", "MOVE ABSOLUTE -2 c", "DO $$DECLARE k refcursor = 'c'; BEGIN MOVE LAST k; END$$"} {
			c.must("BEGIN", "DECLARE c SCROLL CURSOR FOR SELECT "+column+" FROM orders ORDER BY id", "SAVEPOINT s")
			c.expect(move, "ERROR 22P02")
			c.expect("ROLLBACK TO s; FETCH FIRST c", "ROLLBACK; ERROR 55000")
			c.expect("ROLLBACK TO s; COMMIT; SELECT count(*) FROM log", "ROLLBACK; COMMIT; 0; SELECT 1")
		}
	}
}

func TestAnErrorOfACursorsRowWaitsForTheFetchOfThatRow(t *testing.T) {
	const query = " FOR SELECT current_setting(CASE WHEN id < 3 THEN 'TimeZone' ELSE 'no.such' END) FROM orders"
	c, _ := open(t, orders...)
	c.must("BEGIN", "DECLARE c CURSOR WITH HOLD"+query, "INSERT INTO log VALUES (1)", "SAVEPOINT s")
	c.expect("MOVE 2 c", "MOVE 2")
	c.expect("MOVE c", "ERROR 42704")
	c.expect("ROLLBACK TO s; INSERT INTO log VALUES (2); COMMIT", "ROLLBACK; INSERT 0 1; COMMIT")
	c.expect("MOVE c", "ERROR 34000")

	c.must("BEGIN", "DECLARE c CURSOR WITH HOLD"+query, "INSERT INTO log VALUES (3)")
	c.expect("COMMIT", "ERROR 42704")
}

// slowScans is a store whose scans take a second.
type slowScans struct{ *memkv.DB }

func (db slowScans) Begin(options kv.Options) kv.FullTxn {
	if options.Holder == nil { // it is not a client's
		return db.DB.Begin(options)
	}
	return slowlyScanning{db.DB.Begin(options)}
}

type slowlyScanning struct{ kv.FullTxn }

func (t slowlyScanning) Read(ctx context.Context, q kv.Query) (kv.Page, error) {
	if err := sleep.For(ctx, time.Second); err != nil {
		return kv.Page{}, err
	}
	return t.FullTxn.Read(ctx, q)
}

func TestATimeoutInACursorsQueryFailsOneStatement(t *testing.T) {
	for stopped, later := range map[string]string{"MOVE ALL c": "ERROR 55000", "INSERT INTO log VALUES (0)": "ERROR 40001"} {
		faketime.Test(t, func(t *testing.T) {
			_, db := open(t, orders...)
			c := connect(t, newEngine(t, slowScans{db}, db))
			c.must("BEGIN", "DECLARE c CURSOR WITH HOLD FOR SELECT 0 UNION ALL SELECT id FROM orders")
			c.must("SAVEPOINT s", "SET LOCAL statement_timeout = 100")
			c.expect(stopped, "ERROR 57014")
			c.expect("ROLLBACK TO s; INSERT INTO log VALUES (1); SAVEPOINT t", "ROLLBACK; INSERT 0 1; SAVEPOINT")
			c.expect("MOVE ALL c", later)
			c.expect("ROLLBACK TO t; COMMIT; TABLE log", "ROLLBACK; COMMIT; 1; SELECT 1")
		})
	}
}

func TestAHeldCursorSkipsNoRowThatAConflictHasWithheld(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		a, _ := open(t, shop...)
		a.must("DECLARE c CURSOR WITH HOLD FOR SELECT id FROM counters", "BEGIN", "INSERT INTO payments VALUES (1)", "SAVEPOINT s")
		connect(t, a.engine).must("ALTER TABLE payments ADD note text")
		a.expect("INSERT INTO receipts SELECT id FROM counters", "ERROR 40001")
		a.expect("ROLLBACK TO s; FETCH c", "ROLLBACK; ERROR 40001")
		a.expect("ROLLBACK; FETCH c", "ROLLBACK; ERROR 55000")
	})
}

func TestALargeCursorGoesBackWhileThereIsRoomAndAlwaysGoesOn(t *testing.T) {
	for room, back := range map[int64]string{1 << 30: "MOVE 1; 51|", 4 << 20: "ERROR 55000", 0: "ERROR 55000"} {
		c, folder := withDisk(t, room)
		c.must("BEGIN", "DECLARE c CURSOR FOR SELECT id, memo FROM t")
		c.expect("MOVE ALL c", "MOVE 6000")
		if got := c.ask("MOVE ABSOLUTE 50 c; FETCH c"); !strings.HasPrefix(got, back) {
			t.Errorf("with room for %d bytes, going back gave %.40s", room, got)
		}
		c.must("ROLLBACK", "BEGIN", "DECLARE c NO SCROLL CURSOR FOR SELECT id, memo FROM t", "MOVE ALL c")
		if folder.Used() != 0 {
			t.Errorf("a cursor that cannot go back has %d bytes on the disk", folder.Used())
		}
	}
}

func TestAnErrorOfARoutinesCursorWaitsForTheFetchOfItsRow(t *testing.T) {
	c, _ := open(t, orders...)
	c.must(`CREATE FUNCTION note() RETURNS int LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (0); RETURN 0; END'`,
		`CREATE FUNCTION fetches(query text, wanted int) RETURNS text LANGUAGE plpgsql AS $$
		DECLARE k refcursor; r record; told text = 'open';
		BEGIN
			OPEN k FOR EXECUTE query;
			FOR i IN 1..wanted LOOP
				BEGIN FETCH k INTO r; EXCEPTION WHEN data_exception THEN RETURN told || ' ' || SQLSTATE; END;
				told = told || ' ' || r.n;
			END LOOP;
			CLOSE k;
			RETURN told;
		END $$`)
	for _, columns := range []string{"payee::int n", "payee::int n, note()"} {
		query := "'SELECT " + columns + " FROM orders ORDER BY id'"
		c.expect("SELECT fetches("+query+", 2)", "open 2 2; SELECT 1")
		c.expect("SELECT fetches("+query+", 4)", "open 2 2 22P02; SELECT 1")
	}
	c.expect("SELECT count(*) FROM log", "4; SELECT 1")
	c.expect("SELECT fetches('SELECT sum(payee::int) n FROM orders', 0)", "open; SELECT 1")
	c.expect("SELECT fetches('SELECT sum(payee::int) n FROM orders', 1)", "open 22P02; SELECT 1")
	c.expect("SELECT fetches('SELECT 1 / 0 n FROM orders', 0)", "ERROR 22012")
}
