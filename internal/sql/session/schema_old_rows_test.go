package session

import (
	"strings"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
)

func TestAMigrationChecksItsConstraintAgainstFreshRows(t *testing.T) {
	_, db := open(t, threeRows)
	stale := 0
	watched := &watching{db, func(o kv.Options) { stale += int(min(o.MaxStaleness, 1)) }}
	c := connect(t, newEngine(t, watched, watched))
	c.must("SET default_transaction_read_only = on", "SET regionfast.max_staleness = '10s'")
	c.must("BEGIN READ WRITE; ALTER TABLE t ADD CHECK (v > 0); COMMIT")
	if stale > 0 {
		t.Errorf("%d of its transactions were stale", stale)
	}
}

// watching shows a function the options of each transaction.
type watching struct {
	*memkv.DB
	see func(kv.Options)
}

func (w *watching) Begin(options kv.Options) kv.FullTxn {
	w.see(options)
	return w.DB.Begin(options)
}

func TestAMaterializedViewIsFilledInTheSessionsDateStyle(t *testing.T) {
	c, _ := open(t, "CREATE TABLE t (day text); INSERT INTO t VALUES ('01/02/2020')", "SET DateStyle = 'ISO, DMY'")
	c.must("CREATE MATERIALIZED VIEW m AS SELECT day::date FROM t")
	c.expect("SELECT * FROM m", "2020-02-01; SELECT 1")
}

// At each step of the change in turn, a migration rewrites a column so that the rows break the new constraint.
func TestAConstraintIsNotValidOverRowsThatWereRewrittenMeanwhile(t *testing.T) {
	const (
		add    = "ALTER TABLE t ADD CONSTRAINT k FOREIGN KEY (v) REFERENCES p"
		orphan = "SELECT FROM t WHERE v NOT IN (SELECT id FROM p) AND (SELECT convalidated FROM pg_constraint WHERE conname = 'k')"
	)
	for _, statements := range [][]string{{add}, {add + " NOT VALID", "ALTER TABLE t VALIDATE CONSTRAINT k"}} {
		for _, rewrite := range []string{"ALTER TABLE p ALTER id TYPE bigint USING id + 9", "ALTER TABLE t ALTER v TYPE bigint USING v + 9"} {
			for step, reached := 1, true; reached; step++ {
				other, db := open(t, threeRows, "CREATE TABLE p (id int PRIMARY KEY); INSERT INTO p VALUES (1), (2), (3)")
				last := len(statements) - 1
				other.must(statements[:last]...)
				adder, hook := meddled(t, db)
				hook.meddle = func() {
					if hook.calls == step && !adder.pin.Locked() && (adder.txn.kv == nil || !adder.txn.kv.Holds(base.Everything)) {
						other.ask(rewrite)
					}
				}
				answer := adder.ask(statements[last])
				reached = hook.calls >= step
				hook.meddle = nil
				if got := other.ask(orphan); got != "SELECT 0" || strings.Contains(answer, "ERROR") && answer != "ERROR 23503 k" {
					t.Fatalf("%s, with %s at step %d, said %s; valid orphans: %s", statements[last], rewrite, step, answer, got)
				}
			}
		}
	}
}
