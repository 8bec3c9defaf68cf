package core

import (
	"context"
	"slices"
	"time"

	"regionfast/internal/admission"
)

// watchQueues tells the gate how long work waits: for a core, in the shards, and on the links.
func (c *Core) watchQueues(ctx context.Context) {
	h := c.cfg.Host
	for signal := h.NewSignal(); ctx.Err() == nil; {
		pause := admission.Every
		if c.gate.Quiet() {
			pause *= 10
		}
		due := h.Now() + pause
		signal.Wait(ctx, pause)
		now := h.Now()
		c.gate.Observe(now, max(now-due, c.Queueing()))
	}
}

// Queueing returns how long work is now waiting in the shards or on the links. Backups are paced by it.
func (c *Core) Queueing() time.Duration { return max(c.replicas.Wait(), c.linkWait()) }

// linkWait is how long messages queue on the way to the typical partner. One slow link, or one sick node,
// slows no commit. A region catching up fills links a little on purpose, so this counts for less.
func (c *Core) linkWait() time.Duration {
	var waits []time.Duration
	for _, peer := range c.liveness.View().Peers {
		if peer.Live && peer.Watched {
			waits = append(waits, peer.Queueing)
		}
	}
	if slices.Sort(waits); len(waits) == 0 {
		return 0
	}
	return waits[len(waits)/2] / 4
}
