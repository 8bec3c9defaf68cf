package session

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"regionfast/internal/check/faketime"
	"regionfast/internal/check/slowtest"
)

func TestWorkAheadOnPartitionsIsRightWhateverHappensAtAnyStep(t *testing.T) {
	slowtest.Skip(t)
	const attach = "ALTER TABLE t ATTACH PARTITION loose FOR VALUES IN (0)"
	const fillEmpty = "BEGIN; INSERT INTO t VALUES (0, -1), (0, -1)"
	for _, test := range []struct {
		change, broken string
		meddles        []string
	}{{
		"CREATE UNIQUE INDEX ON t (v)", "SELECT FROM t GROUP BY v + 0 HAVING count(v) > 1",
		[]string{attach, fillEmpty},
	}, {
		"ALTER TABLE t ADD FOREIGN KEY (v) REFERENCES p (u)", "SELECT FROM t WHERE v + 0 NOT IN (SELECT u + 0 FROM p)",
		[]string{attach, fillEmpty, "ALTER TABLE p ALTER u TYPE int USING u + 1", "BEGIN; DELETE FROM p WHERE id = 2"},
	}} {
		for _, meddle := range test.meddles {
			t.Run(test.change+" and "+meddle, func(t *testing.T) {
				t.Parallel()
				for _, rested := range restedFor {
					for step, reached := 1, true; reached && !t.Failed(); step++ {
						faketime.Test(t, func(t *testing.T) {
							reached = meddleInPartitions(t, rested, test.change, test.broken, meddle, step)
						})
					}
				}
			})
		}
	}
}

// meddleInPartitions sends a meddle at a step of a change. Of one that opens a block, only the commit comes then.
func meddleInPartitions(t *testing.T, rested time.Duration, change, broken, meddle string, step int) (reached bool) {
	other, db := open(t, `CREATE TABLE p (id int PRIMARY KEY, u int UNIQUE);
		INSERT INTO p SELECT i, i FROM generate_series(1, 12) i;
		CREATE TABLE t (id int, v int) PARTITION BY LIST (v);
		CREATE TABLE empty PARTITION OF t FOR VALUES IN (-1); CREATE TABLE rest PARTITION OF t DEFAULT;
		INSERT INTO t SELECT 0, id FROM p;
		CREATE TABLE loose (id int, v int); INSERT INTO loose VALUES (0, 0), (0, 0)`, "SET statement_timeout = 20")
	db.Advance(rested)
	if strings.HasPrefix(meddle, "BEGIN") {
		other.must(meddle)
		meddle = "COMMIT"
	}
	c, hook := meddled(t, db)
	c.engine.loadSizes = tinyLoads
	c.engine.loadSizes.runBytes = 1 << 20
	c.engine.surveyWideSlots(t.Context())
	done := make(chan string, 1)
	var calls atomic.Int64
	hook.before = func() {
		if calls.Add(1) == int64(step) {
			done <- other.ask("%s", meddle)
		}
	}
	got := c.ask("%s", change)
	reached = calls.Swap(int64(step)) >= int64(step)
	if !reached {
		done <- other.ask("%s", meddle) // with the old catalog
	}
	meddled := <-done
	if !strings.Contains(got, "ERROR") {
		other.expect(broken, "SELECT 0")
	} else {
		c.expect(change, got) // the rows are at fault, and not the moment
	}
	for _, table := range []string{"p", "empty", "rest", "loose"} {
		checkIndexes(other, db, table)
	}
	checkNothingIsLeft(other, db)
	if t.Failed() {
		t.Fatalf("it gave %s, and the meddle at step %d gave %s", got, step, meddled)
	}
	return reached
}
