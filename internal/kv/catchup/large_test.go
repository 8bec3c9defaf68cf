package catchup

import (
	"testing"
	"time"

	"regionfast/internal/base"
)

// A node that is back hears from four senders, and its own limit is still at its lowest. A quarter of that is 1 MiB/s.
func TestALargeTurnIsNotPaidForAtAShareOfTheReceiversOwnLimit(t *testing.T) {
	for _, c := range []struct {
		cap         int64
		least, most time.Duration
	}{{0, 0, 3 * time.Second}, {8 << 20, 28 * time.Second, 31 * time.Second}} {
		receiver := Receiver{Cap: c.cap}
		receiver.Synced(0, ms)
		stream := new(Flow).NewFlow()
		now := time.Minute
		stream.Allow(now, false)
		probe := stream.Sent(now, 60<<20)
		now += 2 * time.Second
		for other := range base.NodeID(3) {
			receiver.Answer(now, 2+other, Probe{Bytes: 256}, 0)
		}
		stream.Answered(now, now, 80*ms, receiver.Answer(now, 1, probe, 0))
		answered := now
		for allowed := 0; allowed == 0; now += 10 * ms {
			allowed, _ = stream.Allow(now, false)
		}
		if rest := now - answered; rest < c.least || rest > c.most {
			t.Errorf("under a cap of %d, the flow rests for %v", c.cap, rest)
		}
	}
}
