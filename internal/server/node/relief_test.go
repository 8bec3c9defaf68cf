package node

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
)

func TestLimitsFitWhatTheSystemAllows(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct {
		memory, system, transactions int64 // in MiB
		sessions                     int
	}{
		{512, 1536, 182, 2560},
		{1920, 2560, 228, 3200},
		{512, 64 << 10, 1024, 20_000},
		{16 << 10, 64 << 10, 4096, 20_000},
		{4096, 1024, 9, 128}, // --memory is more than there is
	} {
		got := divideMemory(c.memory*mib, c.system*mib)
		if got.transactions/mib != c.transactions || got.sessions != c.sessions {
			t.Errorf("%+v: got %d MiB and %d sessions", c, got.transactions/mib, got.sessions)
		}
	}
}

// The node's heap is that of all the tests, so the limit falls only so far that its guard stays out of the way.
func TestANodeFollowsAChangeOfItsLimitOnMemory(t *testing.T) {
	n := newTestNode(t, "east")
	var system atomic.Int64
	system.Store(64 << 30)
	n.Memory = 2 << 30
	n.systemMemory = system.Load
	n.start().awaitReady()
	system.Store(4 << 30)
	eventually(t, func() error {
		if !strings.Contains(n.logged.text(), "statements_mib=438 transactions_mib=438") {
			return errors.New("the node has not noticed")
		}
		return nil
	})
	_, err := n.query("SELECT " + strings.Repeat("1+", 999_000) + "1") // parsing it would take some 470 MB
	fails(t, err, "53200")
}
