package node

import (
	"sync"
	"testing"
)

func TestARevokeGoesFirstInTheQueueForTheCatalog(t *testing.T) {
	const waiters = "SELECT count(*) FROM pg_locks WHERE NOT granted"
	n := nodeWithRows(t)
	n.run("CREATE ROLE app")
	holder, queued, revoker := n.openSession("BEGIN", "CREATE TABLE first ()"), n.openSession("BEGIN"), n.openSession()
	var behind, ahead sync.WaitGroup
	behind.Go(func() { queued.ends("CREATE TABLE second ()", "") })
	n.awaitValue(waiters, "1")
	ahead.Go(func() { revoker.ends("ALTER ROLE app NOLOGIN", "") })
	n.awaitValue(waiters, "2")
	holder.ends("ROLLBACK", "")
	ahead.Wait()
	behind.Wait()
}

func TestOnlyWhatAPolicyHasLookedUpFailsAReportUnderReadCommitted(t *testing.T) {
	n := nodeWithRows(t)
	n.run("CREATE ROLE app", "CREATE TABLE members (name text PRIMARY KEY)", "INSERT INTO members VALUES ('app')",
		"GRANT SELECT ON rows, members TO app", "ALTER TABLE rows ENABLE ROW LEVEL SECURITY",
		"CREATE POLICY of_members ON rows USING (EXISTS (SELECT FROM members WHERE name = current_user::text))")
	report := n.openSession("SET ROLE app", "BEGIN ISOLATION LEVEL READ COMMITTED", "TABLE rows")
	n.run("UPDATE rows SET v = 0", "INSERT INTO members VALUES ('zoe')")
	report.ends("TABLE rows", "")
	n.run("DELETE FROM members")
	report.ends("TABLE rows", "40001")
}
