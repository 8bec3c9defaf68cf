package node

import (
	"errors"
	"slices"
	"testing"

	"regionfast/internal/check/knownbug"
	"regionfast/internal/check/slowtest"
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

// The locker makes way for the writer. The payer must stay queued meanwhile, or it would wait for the writer's row.
func TestAQueuedPaymentDoesNotFailAWritersLockTable(t *testing.T) {
	const rounds = 8 // the bug is a race, which about one round in three shows
	for _, mode := range slices.Repeat([]string{"SHARE", "SHARE ROW EXCLUSIVE"}, rounds) {
		t.Run(mode, func(t *testing.T) {
			n := nodeWithRows(t)
			writer := n.openSession("BEGIN", "UPDATE rows SET v = 0 WHERE id = 1")
			locked := n.openSession("BEGIN").later("LOCK rows IN SHARE MODE; COMMIT")
			n.awaitWaiters("1")
			payer := n.openSession("BEGIN")
			paid := payer.later("UPDATE rows SET v = 2 WHERE id = 1")
			n.awaitWaiters("2")
			written := writer.later("LOCK rows IN " + mode + " MODE; COMMIT")
			ok(t, deadlockAmong(t, written))
			if got := <-paid; got != "UPDATE 1" {
				t.Fatalf("the payer got %s", got)
			}
			ok(t, deadlockAmong(t, payer.later("COMMIT"), locked))
		})
	}
}

func TestALockerInsertsTheKeyOfAnUndoneInsert(t *testing.T) {
	n := nodeWithRows(t)
	writer := n.openSession("BEGIN")
	writer.ends(undoneInsert, "")
	locked := n.openSession("BEGIN", "LOCK rows IN SHARE ROW EXCLUSIVE MODE").later("INSERT INTO rows VALUES (-1, 0); COMMIT")
	n.awaitWaiters("1")
	knownbug.Expect(t, "TV2", deadlockAmong(t, writer.later("INSERT INTO rows VALUES (-2, 0); COMMIT"), locked))
}

// Soon after another LOCK TABLE the locker takes no turnstile, so the payer can get in when the locker makes way.
func TestAQueuedPaymentDoesNotFailAWritersLockTableSoonAfterAnother(t *testing.T) {
	slowtest.Skip(t)
	n := nodeWithRows(t)
	var symptom error
	for round := 0; symptom == nil && round < 40; round++ {
		n.run("BEGIN; LOCK rows IN SHARE MODE; COMMIT")
		writer := n.openSession("BEGIN", "UPDATE rows SET v = 0 WHERE id = 1")
		locked := n.openSession("BEGIN").later("LOCK rows IN SHARE MODE; COMMIT")
		n.awaitWaiters("1")
		paid := n.openSession("BEGIN").later("UPDATE rows SET v = 2 WHERE id = 1; COMMIT")
		n.awaitWaiters("2")
		symptom = deadlockAmong(t, writer.later("LOCK rows IN SHARE ROW EXCLUSIVE MODE; COMMIT"), paid, locked)
	}
	if symptom == nil {
		t.Skip("the race did not show, which is no sign that it is mended: as few as one round in ten may lose it")
	}
	knownbug.Expect(t, "TV4", symptom)
}
