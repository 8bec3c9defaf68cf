package session

import (
	"strings"
	"testing"
	"time"

	"regionfast/internal/check/faketime"
	"regionfast/internal/sql/catalog"
)

const fiftyRates = "CREATE TABLE rates (id int PRIMARY KEY); INSERT INTO rates SELECT generate_series(1, 50); CREATE TABLE ticks (n int)"

func TestATransactionNeverFindsItsDiscardedLoadEmpty(t *testing.T) {
	for _, read := range []string{
		"SELECT count(*) FROM staged", "INSERT INTO rates SELECT -id FROM staged", "COPY staged TO STDOUT",
		"DECLARE c CURSOR FOR SELECT * FROM staged", "SELECT 1 / count(*) FROM staged",
	} {
		faketime.Test(t, func(t *testing.T) {
			other, db := open(t, fiftyRates)
			c, _ := loader(t, db)
			c.must("BEGIN", "CREATE TABLE staged AS SELECT * FROM rates")
			db.Advance(2 * strandedIdleFor) // its node is paused
			other.engine.endSilentLoads(t.Context(), strandedIdleFor)
			c.expect(read, "ERROR 40001")
		})
	}
}

// No time passes here, as on a machine whose clock has stopped.
func TestATransactionThatMayHaveReadADiscardedLoadNeverCommits(t *testing.T) {
	for _, after := range []string{"DROP TABLE staged", "ALTER TABLE staged ADD PRIMARY KEY (id)", "ROLLBACK TO s"} {
		faketime.Test(t, func(t *testing.T) {
			other, db := open(t, fiftyRates)
			c, _ := loader(t, db)
			c.must("BEGIN", "SAVEPOINT s", "CREATE TABLE staged AS SELECT * FROM rates")
			other.engine.endSilentLoads(t.Context(), 0)
			got := c.ask("SELECT count(*) FROM staged; %s; DELETE FROM rates; COMMIT", after)
			if !strings.HasSuffix(got, "ERROR 40001") {
				t.Errorf("with %s: %s", after, got)
			}
			c.must("ROLLBACK")
			other.expect("SELECT count(*) FROM rates", "50; SELECT 1")
		})
	}
}

func TestALoadThatWakesInTimeIsNotAbandoned(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		other, db := open(t, fiftyRates)
		c, _ := loader(t, db)
		c.must("BEGIN", "CREATE TABLE staged AS SELECT * FROM rates")
		db.Advance(strandedIdleFor + time.Second)
		other.must("INSERT INTO ticks VALUES (1)") // a commit brings the clocks of the nodes up to date
		silent, err := catalog.SilentLoads(t.Context(), db, strandedIdleFor)
		if err != nil || len(silent) != 1 {
			t.Fatal(silent, err)
		}
		c.expect("SELECT count(*) FROM staged", "50; SELECT 1")
		other.engine.endLoad(silent[0].Load, silent[0].LastWritten)
		c.expect("SELECT count(*) FROM staged; COMMIT", "50; SELECT 1; COMMIT")
	})
}
