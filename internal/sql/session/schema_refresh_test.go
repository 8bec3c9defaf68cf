package session

import (
	"errors"
	"testing"
)

const countedPayments = `CREATE TABLE pay (saw bigint); CREATE TABLE log (line text);
	CREATE MATERIALIZED VIEW total AS SELECT count(*) + 100 * (SELECT count(*) FROM log) AS n FROM pay;
	CREATE UNIQUE INDEX ON total (n); INSERT INTO log VALUES ('stale');
	CREATE FUNCTION read_total() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT n FROM total); END'`

// atEachStep runs a refresh again and again. Each time, prepare returns what another node does at one of its steps.
func atEachStep(t *testing.T, refresh string, prepare func(other conn) (meddle, check func())) {
	for step, reached := 1, true; reached; step++ {
		other, db := open(t, countedPayments, "SET lock_timeout = 20")
		c, hook := meddled(t, db)
		meddle, check := prepare(other)
		hook.meddle = func() {
			if hook.calls == step {
				meddle()
			}
		}
		c.must(refresh)
		hook.mu.Lock()
		reached = hook.calls >= step
		hook.meddle = nil
		hook.mu.Unlock()
		if reached {
			check()
		}
	}
}

// A writer that has seen the old rows comes before the refresh, which must then count its payment.
func TestAWriterThatReadsAViewIsSerializedWithItsRefresh(t *testing.T) {
	const pay = "INSERT INTO pay SELECT n FROM total"
	for name, writer := range map[string]struct{ before, during string }{
		"whole":             {"", pay},
		"in a routine":      {"", "INSERT INTO pay VALUES (read_total())"},
		"reads, then":       {"", "SELECT n FROM total WHERE 1 / (n = 0)::int = 1; INSERT INTO pay VALUES (0)"},
		"writes, then":      {"", "INSERT INTO pay VALUES (0); SELECT n FROM total WHERE 1 / (n = 0)::int = 1"},
		"has read before":   {"BEGIN; SELECT n FROM total", "INSERT INTO pay VALUES (0); COMMIT"},
		"has only to close": {"BEGIN; " + pay, "COMMIT"},
	} {
		t.Run(name, func(t *testing.T) {
			atEachStep(t, "REFRESH MATERIALIZED VIEW total", func(other conn) (meddle, check func()) {
				other.must(writer.before)
				meddle = func() { other.ask(writer.during) }
				return meddle, func() {
					other.must("ROLLBACK")
					other.expect("SELECT n = 100 + (SELECT count(*) FROM pay WHERE saw = 0) FROM total", "t; SELECT 1")
					other.must(pay)
				}
			})
		})
	}
}

// missedPayment tries a payment at each step of a refresh. Whoever has then seen it beside the old rows puts it before
// the refresh, which must count it.
func missedPayment(t *testing.T, refresh, pay string) (symptom error) {
	atEachStep(t, refresh, func(other conn) (meddle, check func()) {
		var saw string
		meddle = func() {
			other.ask(pay)
			saw = other.ask("SELECT n, (SELECT count(*) FROM pay) FROM total")
		}
		return meddle, func() {
			if saw == "0|1; SELECT 1" && other.number("SELECT n FROM total") == 100 {
				symptom = errors.New(refresh + " lacks a payment that was seen beside the old rows")
			}
		}
	})
	return symptom
}

func TestAReaderOfAViewIsSerializedWithItsRefresh(t *testing.T) {
	if err := missedPayment(t, "REFRESH MATERIALIZED VIEW total", "INSERT INTO pay VALUES (1)"); err != nil {
		t.Error(err)
	}
}

func TestAConcurrentRefreshIsSerializable(t *testing.T) {
	for _, pay := range []string{"INSERT INTO pay SELECT n FROM total", "INSERT INTO pay VALUES (1)"} {
		if err := missedPayment(t, "REFRESH MATERIALIZED VIEW CONCURRENTLY total", pay); err != nil {
			t.Error(err)
		}
	}
}

func TestARefreshKeepsOutNobodyElse(t *testing.T) {
	for _, c := range []struct{ refresh, other, want string }{
		{"REFRESH MATERIALIZED VIEW CONCURRENTLY total", "SELECT count(*) FROM pay", "0; SELECT 1"},
		{"REFRESH MATERIALIZED VIEW total", "INSERT INTO pay VALUES (1)", "INSERT 0 1"},
		{"REFRESH MATERIALIZED VIEW CONCURRENTLY total", "INSERT INTO pay VALUES (1)", "INSERT 0 1"},
	} {
		atEachStep(t, c.refresh, func(other conn) (meddle, check func()) {
			var answer string
			meddle = func() { answer = other.ask(c.other) }
			return meddle, func() {
				if answer != c.want {
					t.Errorf("%s, beside %s: %s", c.other, c.refresh, answer)
				}
			}
		})
	}
}

// Whoever has seen a payment, and then no view, puts that payment before the view, which must count it.
func TestANewViewHasAllThatCameBeforeIt(t *testing.T) {
	const create = "CREATE MATERIALIZED VIEW total AS SELECT count(*) AS n FROM pay"
	for _, c := range []struct{ before, fill, look, absent string }{
		{"", create, "SELECT n FROM total", "ERROR 42P01"},
		{"", create, "SELECT to_regclass('total')", "NULL; SELECT 1"},
		{"", create, "SELECT count(*) FROM pg_matviews", "0; SELECT 1"},
		{"", create, "SELECT count(*) FROM pg_matviews, pay", "0; SELECT 1"},
		{create + " WITH NO DATA", "REFRESH MATERIALIZED VIEW total", "SELECT n FROM total", "ERROR 55000"},
		{create + " WITH NO DATA", "REFRESH MATERIALIZED VIEW total", "SELECT ispopulated FROM pg_matviews", "f; SELECT 1"},
	} {
		for step, reached := 1, true; reached; step++ {
			other, db := open(t, "CREATE TABLE pay (amount int)", c.before, "SET lock_timeout = 1")
			payer := connect(t, other.engine)
			payer.must("CREATE ROLE app; GRANT ALL ON pay TO app; ALTER TABLE pay ENABLE ROW LEVEL SECURITY",
				"CREATE POLICY everything ON pay USING (true)", "SET lock_timeout = '5s'; SET ROLE app")
			maker, hook := meddled(t, db)
			var saw string
			hook.meddle = func() {
				if hook.calls == step {
					payer.must("INSERT INTO pay VALUES (1)", "SELECT oid FROM pg_class WHERE relname = 'pay'")
					saw = other.ask("%s", c.look)
				}
			}
			maker.must(c.fill)
			hook.mu.Lock()
			reached = hook.calls >= step
			hook.meddle = nil
			hook.mu.Unlock()
			if counted := maker.number("SELECT n FROM total"); saw == c.absent && counted == 0 {
				t.Errorf("after a payment at step %d, %s gave %q, and yet the view lacks that", step, c.look, saw)
			}
		}
	}
}

func TestAViewThatFailsToFillKeepsNobodyWaiting(t *testing.T) {
	c, _ := open(t, "CREATE TABLE pay AS SELECT 0 AS amount", "SET lock_timeout = '1min'")
	c.expect("CREATE MATERIALIZED VIEW total AS SELECT 1 / amount FROM pay", "ERROR 22012")
	c.expect("TABLE total", "ERROR 42P01")
}

// Here a wait ends with 55P03.
func TestAViewsUserWaitsForARefreshOrSeesAWholeView(t *testing.T) {
	for _, refresh := range []string{"REFRESH MATERIALIZED VIEW total", "REFRESH MATERIALIZED VIEW CONCURRENTLY total"} {
		for use, tag := range map[string]string{
			"SELECT n FROM total": "SELECT 1", "INSERT INTO pay SELECT n FROM total RETURNING saw": "INSERT 0 1",
		} {
			atEachStep(t, refresh, func(other conn) (meddle, check func()) {
				var got string
				meddle = func() { got = other.ask(use) }
				return meddle, func() {
					if got != "ERROR 55P03" && got != "0; "+tag && got != "100; "+tag {
						t.Errorf("%s, beside %s: %s", use, refresh, got)
					}
					other.must("RESET lock_timeout")
					other.expect("SELECT n - (SELECT count(*) FROM pay WHERE saw = 0) FROM total", "100; SELECT 1")
				}
			})
		}
	}
}
