package node

import "testing"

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
