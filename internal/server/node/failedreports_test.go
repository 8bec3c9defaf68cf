package node

import (
	"errors"
	"fmt"
	"testing"
)

// conflictOfSum ends a report with a sum of the rows. It returns an error if that gets 40001.
func conflictOfSum(report openSession) error {
	_, code := report.try("SELECT sum(v) FROM rows")
	report.ends("COMMIT", "")
	if code == "40001" {
		return errors.New("a transaction that has written nothing got 40001 from a sum")
	} else if code != "" {
		report.t.Fatalf("the sum ended with %s", code)
	}
	return nil
}

func TestAReportKeepsItsSnapshotAfterAWriteOfNoRow(t *testing.T) {
	n := nodeWithRows(t)
	n.run("CREATE TABLE runs (id int PRIMARY KEY)", "INSERT INTO runs VALUES (1)", "INSERT INTO rows SELECT generate_series(101, 3000), 0")
	const sum = "SELECT sum(v) FROM rows"
	for _, c := range []struct{ first, scan string }{
		{"DELETE FROM runs WHERE id = 5", sum},
		{"INSERT INTO runs VALUES (1) ON CONFLICT DO NOTHING", sum},
		{"SAVEPOINT p; INSERT INTO runs VALUES (2); ROLLBACK TO p", sum},
		{"SELECT 1", "INSERT INTO runs " + sum + " HAVING sum(v) < 0"},
	} {
		report := n.openSession("BEGIN", c.first, "SELECT v FROM rows WHERE id = 1")
		n.run("UPDATE rows SET v = v + 1 WHERE id = 1")
		if _, code := report.try(c.scan); code != "" {
			t.Errorf("after %q, %q ended with %s", c.first, c.scan, code)
		}
		report.ends("COMMIT", "")
	}
}

func TestAReportOutlastsAChangeOfATableThatItHasYetToRead(t *testing.T) {
	n := nodeWithRows(t)
	n.run("CREATE TABLE quiet (id int PRIMARY KEY)", "INSERT INTO rows SELECT generate_series(101, 20000), 0")
	for try := range 5 {
		report := n.openSession("BEGIN", "TABLE quiet")
		n.run(fmt.Sprintf("ALTER TABLE rows ADD c%d int", try), "UPDATE rows SET v = v + 1 WHERE id = 1")
		if err := conflictOfSum(report); err != nil {
			t.Fatal(err)
		}
	}
}
