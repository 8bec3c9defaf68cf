package node

import (
	"fmt"
	"testing"
	"time"

	"regionfast/internal/check/slowtest"
)

// The timeout is long, so that a busy machine does not add a second one to it.
func TestAWholeTransactionWaitsForATablesLockOnlyOnce(t *testing.T) {
	slowtest.Skip(t)
	const timeout = 6 * time.Second
	n := nodeWithRows(t)
	holder := n.openSession("BEGIN", "LOCK TABLE rows")
	waiter := n.openSession(fmt.Sprintf("SET lock_timeout = %d", timeout.Milliseconds()))
	began := time.Now()
	waiter.ends("DELETE FROM rows WHERE id = 1", "55P03")
	if waited := time.Since(began); waited < timeout || waited >= 2*timeout {
		t.Errorf("it waited %v under a lock_timeout of %v", waited, timeout)
	}
	holder.ends("ROLLBACK", "")
}
