package sim

import (
	"context"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/sim/world"
)

// tempo is a host.Tempo that rests for one second in four, so that beats start and stop under load. The simulated
// network holds nothing back for it.
type tempo struct {
	host   host.Host
	period time.Duration
}

func (c *cluster) tempoOf(h host.Host) host.Tempo {
	if c.beat == 0 {
		return nil
	}
	return tempo{h, c.beat}
}

func (t tempo) Period() time.Duration {
	if t.host.Now()/second%4 == 0 {
		return 0
	}
	return t.period
}

func (tempo) EndBeat() {}

// batching is a host.Batching whose next frame is a random time away, and now and then never comes.
type batching struct {
	*world.Process
	gap time.Duration
}

func (c *cluster) networkOf(p *world.Process) host.Network {
	if c.beat == 0 {
		return p
	}
	return batching{p, c.beat / 4}
}

func (b batching) FrameGap(base.NodeID) time.Duration { return b.gap }

func (b batching) BeforeFrame(_ base.NodeID, do func()) bool {
	if b.Random()%16 != 0 {
		b.Go(func() {
			_ = host.Sleep(context.Background(), b, time.Duration(b.Random()%uint64(b.gap))) // it cannot fail
			do()
		})
	}
	return true
}
