package node

import (
	"errors"
	"testing"

	"regionfast/internal/check/knownbug"
)

func TestAWaitingLockTableFailsNoPayment(t *testing.T) {
	const credit = "UPDATE rows SET v = v + 1 WHERE id = 2; COMMIT"
	n := nodeWithRows(t)
	first := n.openSession("BEGIN", "UPDATE rows SET v = v - 1 WHERE id = 1")
	second := n.openSession("BEGIN", "SELECT v FROM rows WHERE id = 2 FOR UPDATE")
	paid := first.later(credit)
	n.awaitWaiters("1")
	locked := n.openSession("BEGIN").later("LOCK rows IN SHARE MODE; COMMIT")
	n.awaitWaiters("2")
	var symptom error
	for _, got := range []string{<-second.later(credit), <-paid, <-locked} {
		if got == "40P01" { // any of the three may find the cycle
			symptom = errors.New("two payments and a locker met a deadlock")
		} else if got != "COMMIT" {
			t.Errorf("a session got %s, which is neither right nor the symptom of TP2", got)
		}
	}
	knownbug.Expect(t, "TP2", symptom)
}

func TestAWriterLocksItsTableAheadOfALockerThatWaitsForIt(t *testing.T) {
	const lock = "LOCK rows IN SHARE ROW EXCLUSIVE MODE; COMMIT"
	n := nodeWithRows(t)
	writer := n.openSession("BEGIN", "UPDATE rows SET v = 0 WHERE id = 1")
	locked := n.openSession("BEGIN").later(lock)
	n.awaitWaiters("1")
	expectKnownAnswer(t, "TP4", <-writer.later(lock), "COMMIT", "40001")
	if got := <-locked; got != "COMMIT" {
		t.Errorf("the locker got %s", got)
	}
}
