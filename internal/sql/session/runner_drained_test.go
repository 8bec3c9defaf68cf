package session

import (
	"sync/atomic"
	"testing"
)

// A drain resigns the executor's lease on the catalog, while transactions are still shipped to it.
func TestADrainedExecutorSendsItsTransactionsBack(t *testing.T) {
	c, db := open(t, append(readingLedger, createPayAll)...)
	drained := new(atomic.Bool)
	c.shipAll(payAll).engine = newEngine(t, db, outage{db, drained})
	drained.Store(true)
	c.expect(payAll, "200; SELECT 1")
}
