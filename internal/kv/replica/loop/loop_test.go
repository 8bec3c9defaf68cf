package loop

import (
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/base/workerpool"
	"regionfast/internal/kv/replica/config"
)

// stillHost is a machine whose clock does not move.
type stillHost struct{ host.Machine }

func (stillHost) Now() time.Duration { return time.Hour }

func TestAShardThatWaitsForItsDiskQueuesOnlySoMuch(t *testing.T) {
	var l Loop
	l.Init(&config.Config{Host: stillHost{}}, host.ShardPort, workerpool.New(stillHost{}, 0).Add(nil))
	l.busySince.Store(int64(time.Hour - 2*config.StalledAfter))
	for range 2 * config.MaxStalledBytes >> 20 {
		l.Deliver(base.Process{Node: 1}, make([]byte, 1<<20), false)
	}
	if held := len(l.inbox); held > config.MaxStalledBytes>>20+1 {
		t.Errorf("it holds %d MiB of messages", held)
	}
}
