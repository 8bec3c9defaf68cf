package node

import (
	"strings"
	"testing"
)

const (
	createRuns = "CREATE TABLE runs (id int PRIMARY KEY, n int); INSERT INTO runs VALUES (1, 0)"
	closeRuns  = "ALTER TABLE runs ALTER n TYPE numeric"
	countRun   = "UPDATE runs SET n = n + 1"
)

func TestAJobThatWaitsForAMigrationDoesNotKeepItsFence(t *testing.T) {
	n := nodeWithRows(t)
	n.run(createRuns, "CREATE TABLE alerts (n int)", "INSERT INTO rows SELECT g, g FROM generate_series(101, 3000) g")
	migration := n.openSession("SET statement_timeout = '60s'", "BEGIN", closeRuns)
	stop := keepRunning(t, []*testNode{n}, "UPDATE rows SET v = v + 1 WHERE id = 1")
	job := n.openSession("BEGIN", "INSERT INTO alerts SELECT 1 FROM rows HAVING sum(v % 1000000) < 0")
	counted := job.later(countRun)
	n.openSession("SET statement_timeout = '60s'", "UPDATE rows SET v = 0 WHERE id = 2000")
	stop()
	migration.ends("UPDATE rows SET v = 0 WHERE id = 2; COMMIT", "")
	if got := <-counted; got != "UPDATE 1" && got != "40001" { // what it has read has changed
		t.Errorf("the job got %s", got)
	}
}

func TestADeadlockThroughAClosedTableIsFound(t *testing.T) {
	t.Parallel()
	const forSession, forTxn = "SELECT pg_advisory_lock(1)", "SELECT pg_advisory_xact_lock(1)"
	for name, c := range map[string]struct{ held, wanted, code string }{
		"an open transaction": {"BEGIN; " + forSession, forTxn, "40P01"},
		"a whole transaction": {forSession, forTxn, "40P01"},
		"a reader":            {"BEGIN; SELECT FROM rows", "LOCK rows", ""}, // the migration goes ahead of it
	} {
		t.Run(name, func(t *testing.T) {
			n := nodeWithRows(t)
			n.run(createRuns)
			migration := n.openSession("SET statement_timeout = '60s'", "BEGIN", closeRuns)
			writer := n.openSession("SET statement_timeout = '60s'", c.held)
			ends := make(chan string, 2)
			play := func(s openSession, statement string) {
				_, code := s.try(statement)
				s.try("ROLLBACK; SELECT pg_advisory_unlock_all()")
				ends <- code
			}
			go play(writer, countRun)
			go play(migration, c.wanted)
			if codes := []string{<-ends, <-ends}; strings.Join(codes, "") != c.code {
				t.Errorf("they ended with %q", codes)
			}
		})
	}
}

func TestHoldersOfAdvisoryLocksWaitForAMigrationHoweverItEnds(t *testing.T) {
	n := nodeWithRows(t)
	n.run(createRuns)
	first, second := n.openSession("SELECT pg_advisory_lock(1)"), n.openSession("SELECT pg_advisory_lock(2)")
	for _, end := range []string{"ROLLBACK", "COMMIT"} {
		migration := n.openSession("BEGIN", closeRuns)
		writes := []<-chan string{first.later(countRun), second.later(countRun)}
		n.awaitWaiters("2")
		migration.ends(end, "")
		for _, write := range writes {
			if got := <-write; got != "UPDATE 1" {
				t.Errorf("after a %s, a writer got %s", end, got)
			}
		}
	}
}
