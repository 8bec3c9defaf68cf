package node

import (
	"errors"
	"testing"

	"regionfast/internal/check/knownbug"
)

// PostgreSQL gives one of the two 40P01.
func TestADeadlockTakesNoSharedLockAwayInSilence(t *testing.T) {
	n := nodeWithRows(t)
	var symptom error
	for try := 0; try < 5 && symptom == nil; try++ { // a deadlock that outlasts its remedy does end with 40P01
		sharer := n.openSession("BEGIN", "SELECT FROM rows WHERE id = 1 FOR SHARE")
		rival := n.openSession("BEGIN", "SELECT FROM rows WHERE id = 2 FOR UPDATE")
		taken := rival.later("SELECT FROM rows WHERE id = 1 FOR UPDATE; COMMIT")
		n.awaitWaiters("1")
		shared := sharer.later("SELECT FROM rows WHERE id = 2 FOR SHARE; COMMIT")
		if first, second := <-taken, <-shared; first == "COMMIT" && second == "COMMIT" {
			symptom = errors.New("FOR UPDATE has passed FOR SHARE, and both have committed")
		}
	}
	knownbug.Expect(t, "UA2", symptom)
}

// In PostgreSQL the TRUNCATE waits for the sharer.
func TestASharerOfAKeyIsToldOfATruncateThatPutsItBack(t *testing.T) {
	n := nodeWithRows(t)
	sharer := n.openSession("BEGIN", "SELECT FROM rows WHERE id = 1 FOR KEY SHARE")
	var symptom error
	if _, code := n.openSession("SET lock_timeout = '60s'").try("TRUNCATE rows"); code == "" {
		n.run("INSERT INTO rows VALUES (1, 0)")
		if _, code := sharer.try("COMMIT"); code == "" {
			symptom = errors.New("the row was removed under FOR KEY SHARE, and its sharer has committed")
		}
	}
	knownbug.Expect(t, "new-truncate-passes-a-shared-key", symptom)
}
