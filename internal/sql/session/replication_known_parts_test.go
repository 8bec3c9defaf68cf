package session

import (
	"errors"
	"testing"

	"regionfast/internal/check/knownbug"
)

// No worker ends the parts, so a writer that waits for that does so for any timeout.
func TestAWriterOfAnotherRowDoesNotWaitForASubscriptionsParts(t *testing.T) {
	c, _ := open(t, shieldedLedger...)
	c.applyParts(t, "UPDATE a SET n = 100 WHERE id = 2")
	c.expect("SELECT n FROM a WHERE id = 2", "2; SELECT 1")
	c.must("SET statement_timeout = '1s'")
	var symptom error
	if got := c.ask("UPDATE a SET n = 200 WHERE id = 4"); got == "ERROR 57014" {
		symptom = errors.New("the update of a row that no part has changed waits for the last part")
	} else if got != "UPDATE 1" {
		t.Fatalf("the update gave %s", got)
	}
	knownbug.Expect(t, "Z4", symptom)
}
