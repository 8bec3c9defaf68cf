package node

import (
	"fmt"
	"testing"
	"time"

	"regionfast/internal/check/knownbug"
)

// A busy machine only makes the wait longer, so the bug shows every time.
func TestAWholeTransactionWaitsForATablesLockOnlyOnce(t *testing.T) {
	const timeout = 2 * time.Second
	n := nodeWithRows(t)
	holder := n.openSession("BEGIN", "LOCK TABLE rows")
	waiter := n.openSession(fmt.Sprintf("SET lock_timeout = %d", timeout.Milliseconds()))
	began := time.Now()
	waiter.ends("DELETE FROM rows WHERE id = 1", "55P03")
	var symptom error
	if waited := time.Since(began); waited >= 2*timeout {
		symptom = fmt.Errorf("it waited %v under a lock_timeout of %v", waited, timeout)
	}
	holder.ends("ROLLBACK", "")
	knownbug.Expect(t, "LC1", symptom)
}
