package node

import "testing"

// In each pair of steps, the first leaves a table published at keys that it has sent nothing of. The consumer starts
// afterwards, so that it has both steps in one page.
func TestATableIsFollowedFromACommitThatSendsNoneOfItsRows(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run(`CREATE TABLE parent (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE t (id int PRIMARY KEY);
		CREATE PUBLICATION p FOR TABLE parent`)
	n.expectFeed(
		[2]string{"INSERT INTO t VALUES (1); ALTER PUBLICATION p ADD TABLE t", ""},
		[2]string{"INSERT INTO t VALUES (2)", "I t[2]"},
		[2]string{`CREATE TABLE part (id int PRIMARY KEY); INSERT INTO part VALUES (1);
			ALTER TABLE parent ATTACH PARTITION part DEFAULT`, ""},
		[2]string{"INSERT INTO parent VALUES (2)", "I part[2]"},
	)
}

func TestARowIsNotSentForAPublicationThatIsMadeAnewAfterIt(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p")
	n.expectFeed(
		[2]string{"INSERT INTO t VALUES (1); DROP PUBLICATION p; CREATE PUBLICATION p FOR TABLE t", ""},
		[2]string{"INSERT INTO t VALUES (2); DROP PUBLICATION p; CREATE PUBLICATION p FOR TABLE t", "I t[2]"},
	)
}
