package node

import (
	"fmt"
	"testing"

	"regionfast/internal/check/knownbug"
)

func TestALookUpWaitsOnlyForARowThatItSelects(t *testing.T) {
	n := nodeWithRows(t)
	n.openSession("BEGIN", "SELECT FROM rows WHERE id IN (1, 500) FOR UPDATE")
	for _, statement := range []string{
		"SELECT FROM rows WHERE id = 1 AND v = 7 FOR UPDATE",
		"SELECT FROM rows WHERE id = 500 FOR UPDATE",
	} {
		var symptom error
		if _, code := n.openSession("BEGIN", "SET LOCAL lock_timeout = '500ms'").try(statement); code != "" {
			symptom = fmt.Errorf("%s ended with %s", statement, code)
		}
		knownbug.Expect(t, "new-look-up-waits-for-rows-not-selected", symptom)
	}
}
