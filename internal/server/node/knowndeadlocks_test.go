package node

import (
	"errors"
	"testing"

	"regionfast/internal/check/knownbug"
)

// deadlockAmong returns an error if one of some sessions gets 40P01. All others must commit.
func deadlockAmong(t *testing.T, sessions ...<-chan string) (symptom error) {
	t.Helper()
	for _, session := range sessions {
		if got := <-session; got == "40P01" {
			symptom = errors.New("a session got 40P01, and all commit in PostgreSQL")
		} else if got != "COMMIT" {
			t.Errorf("a session got %s", got)
		}
	}
	return symptom
}

// When the locker makes way, the payer races with the writer for the turnstile. A second table has the writer lose.
func TestAQueuedPaymentDoesNotFailAWritersLockTable(t *testing.T) {
	n := nodeWithRows(t)
	n.run("CREATE TABLE second ()")
	delayer := n.openSession("BEGIN", "LOCK second IN SHARE UPDATE EXCLUSIVE MODE")
	writer := n.openSession("BEGIN", "UPDATE rows SET v = 0 WHERE id = 1")
	locked := n.openSession("BEGIN").later("LOCK rows IN SHARE MODE; COMMIT")
	n.awaitWaiters("1")
	payer := n.openSession("BEGIN", "SET LOCAL lock_timeout = '60s'")
	entered := payer.later("UPDATE rows SET v = 0 WHERE id = 2")
	n.awaitWaiters("2")
	written := writer.later("LOCK rows, second IN SHARE ROW EXCLUSIVE MODE; COMMIT")
	if got := <-entered; got != "UPDATE 1" {
		t.Fatalf("the payer got %s; if TV4 is mended, make this an ordinary test", got)
	}
	paid := payer.later("UPDATE rows SET v = 2 WHERE id = 1; COMMIT")
	delayer.ends("COMMIT", "")
	knownbug.Expect(t, "TV4", deadlockAmong(t, written, locked, paid))
}

func TestALockerInsertsTheKeyOfAnUndoneInsert(t *testing.T) {
	n := nodeWithRows(t)
	writer := n.openSession("BEGIN")
	writer.ends(undoneInsert, "")
	locked := n.openSession("BEGIN", "LOCK rows IN SHARE ROW EXCLUSIVE MODE").later("INSERT INTO rows VALUES (-1, 0); COMMIT")
	n.awaitWaiters("1")
	knownbug.Expect(t, "TV2", deadlockAmong(t, writer.later("INSERT INTO rows VALUES (-2, 0); COMMIT"), locked))
}
