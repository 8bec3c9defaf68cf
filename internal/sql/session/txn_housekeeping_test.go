package session

import (
	"bytes"
	"context"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"regionfast/internal/check/faketime"
	"regionfast/internal/kv/memkv"
)

var shop = []string{
	"CREATE TABLE counters (id int PRIMARY KEY, n int)",
	"INSERT INTO counters VALUES (1, 0), (2, 0)",
	"CREATE TABLE payments (ref int PRIMARY KEY)",
	"CREATE TABLE receipts (ref int PRIMARY KEY)",
	// The time runs out inside the UPDATE, since a routine's statement is validated as it ends.
	"CREATE FUNCTION redeem() RETURNS void LANGUAGE sql AS $$UPDATE counters SET n = n - 100 WHERE id = 1 AND n >= 100$$",
	"CREATE FUNCTION linger() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM pg_sleep(60); RETURN NULL; END$$",
	"CREATE TRIGGER linger AFTER UPDATE ON counters WHEN (current_setting('statement_timeout') = '300ms') " +
		"EXECUTE FUNCTION linger()",
}

// inMessages is ask in the extended protocol, with a Sync after each message.
func (c conn) inMessages(sql string) string {
	var answers []string
	for _, r := range []Request{{Kind: Parse, SQL: sql}, {Kind: DescribeStatement}, {Kind: Bind}, {Kind: Execute}} {
		if got := c.send(r, Request{Kind: Sync}); got != "" {
			answers = append(answers, got)
		}
	}
	return strings.Join(answers, "; ")
}

func TestHousekeepingNeverFailsAndTheCommitTellsOfARuinedTransaction(t *testing.T) {
	for _, ruin := range []struct{ name, other, step, want string }{
		{"a conflict", "UPDATE counters SET n = 1", "SELECT n FROM counters WHERE id = 2 FOR UPDATE NOWAIT", "ERROR 40001"},
		{"a migration", "ALTER TABLE payments ADD note text", "INSERT INTO receipts SELECT id FROM counters", "ERROR 40001"},
		{"a timeout", "UPDATE counters SET n = 1", "SET LOCAL statement_timeout = 300; SELECT redeem()", "SET; ERROR 57014"},
	} {
		for _, protocol := range []string{"simple", "extended"} {
			t.Run(ruin.name+"/"+protocol, func(t *testing.T) {
				faketime.Test(t, func(t *testing.T) {
					a, _ := open(t, shop...)
					ask := a.inMessages
					if protocol == "simple" {
						ask = func(sql string) string { return a.ask("%s", sql) }
					}
					a.must("PREPARE p AS SELECT 1", "BEGIN", "DECLARE c CURSOR FOR SELECT 1",
						"SELECT n FROM counters WHERE id = 2", "INSERT INTO payments VALUES (1)", "SAVEPOINT s")
					connect(t, a.engine).must(ruin.other)
					a.expect(ruin.step, ruin.want)
					if ruin.name == "a timeout" && a.txn.kv.Validated() {
						t.Fatal("the statement has left nothing unchecked")
					}
					for _, step := range [][2]string{
						{"ROLLBACK TO s", "ROLLBACK"}, {"RELEASE s", "RELEASE"}, {"SAVEPOINT t", "SAVEPOINT"},
						{"CLOSE c", "CLOSE CURSOR"}, {"DEALLOCATE p", "DEALLOCATE"}, {"DEALLOCATE ALL", "DEALLOCATE ALL"},
						{"SET LOCAL lock_timeout = 5", "SET"}, {"RELEASE t", "RELEASE"}, {"COMMIT", "ERROR 40001"},
					} {
						if got := ask(step[0]); got != step[1] {
							t.Fatalf("%s gave %s", step[0], got)
						}
						if got := a.send(Request{Kind: CloseStatement, Statement: "p2"}, Request{Kind: Sync}); got != "" {
							t.Fatalf("after %s, a Close gave %s", step[0], got)
						}
					}
					a.expect("SELECT count(*) FROM payments", "0; SELECT 1")
				})
			})
		}
	}
}

func TestHousekeepingIsNotCancelled(t *testing.T) {
	a, _ := open(t, shop...)
	a.must("BEGIN", "INSERT INTO payments VALUES (1)", "SAVEPOINT s")
	stopped, cancel := context.WithCancel(t.Context())
	cancel()
	if err := a.Run(stopped, []Request{{Kind: Query, SQL: "ROLLBACK TO s; RELEASE s"}}); err != nil {
		t.Fatal(err)
	}
	a.expect("COMMIT", "ROLLBACK; RELEASE; COMMIT")
}

func TestTheCommitTellsOfASavepointThatThereWasNoRoomFor(t *testing.T) {
	a, _ := open(t, shop...)
	a.engine.budget.SetLimit(2 << 20)
	a.must("BEGIN", "INSERT INTO payments VALUES (1)")
	got := "SAVEPOINT"
	for i := 0; got == "SAVEPOINT" && i < 1e6; i++ {
		got = a.ask("SAVEPOINT s")
	}
	if got != "ERROR 53200" {
		t.Fatalf("the last SAVEPOINT gave %s", got)
	}
	a.expect("COMMIT", "ERROR 53200")

	// PostgreSQL has this error too, and so its COMMIT is as there.
	a.expect("BEGIN; RELEASE none_such", "BEGIN; ERROR 3B001")
	a.expect("COMMIT", "ROLLBACK")
}

func TestAWholeTransactionThatLosesItsSavepointsStaysFailed(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		a, _ := open(t, shop...)
		a.expect("BEGIN; INSERT INTO payments VALUES (1); SAVEPOINT s; SET LOCAL statement_timeout = 300; "+
			"SELECT pg_sleep(60); RELEASE s; COMMIT", "ERROR 57014")
		a.expect("ROLLBACK TO s", "ERROR 3B001")
		a.expect("INSERT INTO receipts VALUES (1)", "ERROR 25P02")
		a.expect("COMMIT", "ERROR 40001")
		a.expect("SELECT count(*) FROM payments", "0; SELECT 1")
	})
}

// The statement's time runs out before each step in turn of the change, and so in every part of its announcements.
func TestATransactionOutlastsASchemaChangeThatTimesOutUnderASavepoint(t *testing.T) {
	for _, change := range []string{
		"CREATE UNIQUE INDEX ON entries (ref)", "ALTER TABLE entries ADD CHECK (ref > 0)",
		"ALTER TABLE entries ALTER ref TYPE bigint", "ALTER SEQUENCE numbers RESTART",
	} {
		faketime.Test(t, func(t *testing.T) {
			db := memkv.New()
			a, hook := meddled(t, db)
			var stepsLeft atomic.Int64
			hook.before = func() {
				if stepsLeft.Add(-1) == 0 {
					time.Sleep(200 * time.Millisecond)
				}
			}
			a.must("CREATE TABLE entries (id int PRIMARY KEY, ref int)", "CREATE TABLE done (job int PRIMARY KEY)",
				"CREATE SEQUENCE numbers", "INSERT INTO entries SELECT i, i FROM generate_series(1, 5000) i")
			for job := 1; ; job++ {
				a.must("BEGIN")
				a.ask("INSERT INTO done VALUES (%d)", job)
				a.must("SAVEPOINT s", "SET LOCAL statement_timeout = 100")
				stepsLeft.Store(int64(job))
				got := a.ask("%s", change)
				stepsLeft.Store(0)
				if strings.Contains(got, "ERROR") && got != "ERROR 57014" {
					t.Fatalf("%s, stopped at step %d, gave %s", change, job, got)
				}
				if ended := a.ask("ROLLBACK TO s; RELEASE s; COMMIT"); ended != "ROLLBACK; RELEASE; COMMIT" {
					t.Fatalf("after %s was stopped at step %d, its transaction ended with %s", change, job, ended)
				}
				synctest.Wait()
				if got != "ERROR 57014" {
					break
				}
			}
			checkIndexes(a, db, "entries")
		})
	}
}

func TestAnAnnouncementThatOutlastsItsGraceGivesTheCommitAConflict(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		a, hook := meddled(t, memkv.New())
		a.must("CREATE TABLE entries (id int PRIMARY KEY, ref int)", "INSERT INTO entries SELECT i, i FROM generate_series(1, 5000) i")
		hook.before = func() {
			if bytes.Contains(debug.Stack(), []byte(".enforce(")) {
				time.Sleep(2 * graceOfAnnouncement)
			}
		}
		a.must("BEGIN", "SAVEPOINT s", "SET LOCAL statement_timeout = 100")
		a.expect("CREATE UNIQUE INDEX ON entries (ref)", "ERROR 57014")
		hook.before = nil
		a.must("ROLLBACK TO s")
		a.expect("COMMIT", "ERROR 40001")
	})
}
