package localcluster_test

import "testing"

// An application catches the duplicate that it expects in a nested block. That may be the late error of an earlier INSERT.
func TestALateDuplicateThatANestedBlockCatchesFailsTheCommit(t *testing.T) {
	c := ormLedger(t, 1)
	client, twin := talkTo(t, c.In(clientsRegion)[0], "app"), talkTo(t, c.In(leasesRegion)[0], "app")
	const book = "INSERT INTO transfers (reference) VALUES ('seat')"
	client.expect("SET regionfast.late_unique_checks = on", "")
	client.expect("BEGIN", "")
	client.expect(book, "")
	twin.expect("SET LOCAL lock_timeout = '20s'; "+book, "")
	client.expect("SAVEPOINT s", "")
	client.expect("INSERT INTO fees VALUES (1, 0)", "ERROR 23505")
	client.expect("ROLLBACK TO s", "")
	client.expect("RELEASE s", "")
	client.expect("COMMIT", "ERROR 23505")
}
