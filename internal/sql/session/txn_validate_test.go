package session

import "testing"

var purse = []string{
	"CREATE TABLE purse (id int PRIMARY KEY, owner int, bal bigint CHECK (bal >= 0))",
	"INSERT INTO purse VALUES (1, 7, 100)",
}

func TestAnErrorOrAResultThatBeliesAnEarlierReadIsAConflict(t *testing.T) {
	for _, statement := range []string{
		"UPDATE purse SET bal = bal - 100 WHERE id = 1",
		"UPDATE purse SET bal = bal - 100 WHERE id = 1 AND bal >= 100",
		"DO $$ BEGIN UPDATE purse SET bal = bal - 100 WHERE id = 1 AND bal >= 100; " +
			"IF NOT FOUND THEN RAISE 'poor'; END IF; END $$",
		"DO $$ BEGIN UPDATE purse SET bal = bal - 100 WHERE id = 1; " +
			"EXCEPTION WHEN check_violation THEN PERFORM nextval('s'); END $$",
		"WITH paid AS (UPDATE purse SET bal = bal - 100 WHERE id = 1 AND bal >= 100 RETURNING id) " +
			"SELECT 1 / count(*) FROM paid",
	} {
		a, _ := open(t, purse...)
		b := connect(t, a.engine)
		a.must("CREATE SEQUENCE s", "BEGIN", "SELECT bal FROM purse WHERE owner = 7", "SAVEPOINT here")
		b.must("UPDATE purse SET bal = bal - 1 WHERE id = 1")
		a.expect(statement, "ERROR 40001")
		a.expect("ROLLBACK TO here", "ROLLBACK")
		a.expect("ROLLBACK", "ROLLBACK")
		a.expect("SELECT nextval('s')", "1; SELECT 1") // so the handler never ran
	}
}

func TestARetryDoesNotSeeWhatWasCommittedUnderItsKey(t *testing.T) {
	a, _ := open(t, purse...)
	b := connect(t, a.engine)
	a.must("BEGIN", "SET LOCAL regionfast.idempotency_key = 'race'", "SELECT FROM purse WHERE id = 1")
	b.must("SET LOCAL regionfast.idempotency_key = 'race'; INSERT INTO purse VALUES (5, 0, 0)")
	a.expect("UPDATE purse SET bal = bal + 1 WHERE id = 5", "ERROR 23505 idempotency_key")
}

func TestOfTwoHoldersOfAnAdvisoryLockOnlyOneCommits(t *testing.T) {
	const lock = "SELECT pg_advisory_xact_lock(3)"
	for _, first := range [][]string{
		{"BEGIN", lock},
		{"BEGIN READ ONLY", lock},
		{"BEGIN", "SAVEPOINT s", lock, "ROLLBACK TO s", lock},
	} {
		for _, firstCommitsFirst := range []bool{false, true} {
			a, db := open(t)
			b := connect(t, a.engine)
			a.must(first...)
			db.LoseLocks()
			b.must("BEGIN", lock)
			db.LoseLocks() // or the first to commit would wait for the second
			if !firstCommitsFirst {
				a, b = b, a
			}
			a.expect("COMMIT", "COMMIT")
			b.expect("COMMIT", "ERROR 40001")
		}
	}
}
