package node

import (
	"slices"
	"testing"
)

// atEachGate runs a test on a table that has never been locked, and on one whose gate has just been closed.
func atEachGate(t *testing.T, test func(n *testNode)) {
	t.Parallel()
	t.Run("open", func(t *testing.T) { test(nodeWithRows(t)) })
	t.Run("closed", func(t *testing.T) {
		n := nodeWithRows(t)
		n.openSession("BEGIN", "LOCK rows IN SHARE MODE", "COMMIT")
		test(n)
	})
}

// expectEnds compares what some sessions come to, in any order, with a sorted list.
func expectEnds(t *testing.T, want []string, sessions ...<-chan string) {
	t.Helper()
	var got []string
	for _, ended := range sessions {
		got = append(got, <-ended)
	}
	if !slices.Equal(slices.Sorted(slices.Values(got)), want) {
		t.Errorf("the sessions got %v, and not %v", got, want)
	}
}

func expectCommits(t *testing.T, sessions ...<-chan string) {
	t.Helper()
	expectEnds(t, slices.Repeat([]string{"COMMIT"}, len(sessions)), sessions...)
}

func TestAWaitingLockTableFailsNoPayment(t *testing.T) {
	const credit = "UPDATE rows SET v = v + 1 WHERE id = 2; COMMIT"
	atEachGate(t, func(n *testNode) {
		first := n.openSession("BEGIN", "UPDATE rows SET v = v - 1 WHERE id = 1")
		second := n.openSession("BEGIN", "SELECT v FROM rows WHERE id = 2 FOR UPDATE")
		paid := first.later(credit)
		n.awaitWaiters("1")
		locked := n.openSession("BEGIN").later("LOCK rows IN SHARE MODE; COMMIT")
		n.awaitWaiters("2")
		expectCommits(n.t, second.later(credit), paid, locked)
	})
}

func TestALockerWaitsForAWriterThatHasGoneAheadOfIt(t *testing.T) {
	atEachGate(t, func(n *testNode) {
		first := n.openSession("BEGIN", "UPDATE rows SET v = 0 WHERE id = 1")
		second := n.openSession("SELECT pg_advisory_lock(1)", "BEGIN")
		paid := first.later("SELECT pg_advisory_xact_lock(1); COMMIT")
		n.awaitWaiters("1")
		locked := n.openSession("BEGIN").later("LOCK rows IN SHARE MODE; COMMIT")
		n.awaitWaiters("2")
		second.ends("UPDATE rows SET v = 0 WHERE id = 2; SELECT pg_advisory_unlock(1)", "")
		expectCommits(n.t, paid)
		n.awaitWaiters("1")
		expectCommits(n.t, second.later("COMMIT"), locked)
	})
}

const lockAndCommit = "LOCK rows IN SHARE ROW EXCLUSIVE MODE; COMMIT"

func TestAWriterLocksItsTableAheadOfALockerThatWaitsForIt(t *testing.T) {
	atEachGate(t, func(n *testNode) {
		writer := n.openSession("BEGIN", "UPDATE rows SET v = 0 WHERE id = 1")
		locked := n.openSession("BEGIN").later(lockAndCommit)
		polled := n.openSession("BEGIN READ ONLY").later("LOCK rows IN SHARE MODE; COMMIT")
		n.awaitWaiters("2")
		expectCommits(n.t, writer.later(lockAndCommit), locked, polled)
	})
}

func TestALockerWaitsForAWriterWhoseOwnLockTableHasFailed(t *testing.T) {
	atEachGate(t, func(n *testNode) {
		writer := n.openSession("BEGIN", "UPDATE rows SET v = 0 WHERE id = 1", "SAVEPOINT s")
		locker := n.openSession("BEGIN", "LOCK rows IN SHARE UPDATE EXCLUSIVE MODE")
		writer.ends("LOCK rows NOWAIT", "55P03")
		locker.ends("LOCK rows IN SHARE MODE NOWAIT", "55P03")
		expectCommits(n.t, writer.later("ROLLBACK TO s; COMMIT"))
	})
}

func TestRealDeadlocksThroughLockTableAreFound(t *testing.T) {
	const write = "UPDATE rows SET v = 0 WHERE id = "
	n := nodeWithRows(t)
	for _, c := range []struct{ first, second, firstWaits, secondWaits string }{
		{write + "1", write + "2", lockAndCommit, lockAndCommit},
		{"SELECT FROM rows WHERE id = 1 FOR UPDATE", write + "2", lockAndCommit, write + "1; COMMIT"},
		{"LOCK rows", "SELECT pg_advisory_xact_lock(1)", "SELECT pg_advisory_xact_lock(1); COMMIT", "TABLE rows; COMMIT"},
	} {
		first, second := n.openSession("BEGIN", c.first), n.openSession("BEGIN", c.second)
		waiting := first.later(c.firstWaits)
		n.awaitWaiters("1")
		expectEnds(t, []string{"40P01", "COMMIT"}, second.later(c.secondWaits), waiting)
	}
}
