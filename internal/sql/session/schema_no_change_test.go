package session

import "testing"

func TestAReportUnderALockOutlastsASchemaChangeThatChangesNothing(t *testing.T) {
	for _, change := range []string{
		"CREATE TABLE IF NOT EXISTS t (i int)",
		"DROP TABLE IF EXISTS none_such",
		"SAVEPOINT s; CREATE TABLE x (i int); ROLLBACK TO s",
	} {
		t.Run(change, func(t *testing.T) {
			report, _ := open(t, "CREATE TABLE t (id int PRIMARY KEY, v int)", "INSERT INTO t VALUES (1, 0)",
				"BEGIN", "SELECT pg_advisory_xact_lock(1)", change, "SELECT sum(v) FROM t")
			connect(t, report.engine).must("UPDATE t SET v = v + 1 WHERE id = 1")
			report.expect("COMMIT", "COMMIT")
		})
	}
}
