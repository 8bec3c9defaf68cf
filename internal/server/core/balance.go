package core

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/cluster/liveness"
	"regionfast/internal/cluster/placement"
)

// balancing is the node's part in evening out the load. One task runs balance, and any may use the first two fields.
type balancing struct {
	load       atomic.Pointer[liveness.Load] // of the last round, or nil
	byRequests atomic.Bool                   // see Tuning
	balancer   placement.Balancer

	// The counts at the end of the last round.
	at, used, offered time.Duration
	requests          int64
}

func (b *balancing) lastLoad() liveness.Load {
	return *cmp.Or(b.load.Load(), &liveness.Load{})
}

// balance measures the node's load in rounds, and sheds ranges while it is clearly busier than its region.
func (c *Core) balance(ctx context.Context) {
	b := &c.balancing
	round := cmp.Or(c.cfg.BalanceEvery, placement.BalanceEvery)
	b.at = c.cfg.Host.Now()
	b.used, b.offered = c.cfg.CPUSupply()
	for host.Sleep(ctx, c.cfg.Host, round) == nil {
		c.measureLoad()
		cluster := c.cluster.Load()
		loads := c.loads()
		if b.byRequests.Load() {
			loads = cluster.ByRequests(loads)
		}
		if !b.balancer.Due(cluster, c.cfg.Self.Node, loads, c.unsettled()) || c.balancingOff.Load() {
			continue
		}
		ranges := c.replicas.SheddableRanges(ctx)
		relocations := cluster.Shed(c.cfg.Self.Node, loads, c.storedBytes(), ranges, c.cfg.Host.Random)
		if len(relocations) > 0 {
			c.cfg.Logger.Info("moving ranges to quieter nodes", "ranges", len(relocations), "cpu_percent", b.lastLoad().CPUPerMille/10)
			c.replicas.Relocate(relocations)
		}
	}
}

// RangeRates returns the requests a second of the ranges that this node leads, and that are in use.
func (c *Core) RangeRates(ctx context.Context) map[base.RangeID]float64 {
	return c.replicas.RangeRates(ctx)
}

func (c *Core) measureLoad() {
	b := &c.balancing
	now := c.cfg.Host.Now()
	used, offered := c.cfg.CPUSupply()
	requests := c.replicas.TableRequests()
	b.load.Store(&liveness.Load{
		CPUPerMille: uint16(min(max(1000*(used-b.used)/max(offered-b.offered, 1), 1), 1000)),
		Requests:    uint32(float64(requests-b.requests) / (now - b.at).Seconds()),
	})
	b.at = now
	b.used = used
	b.offered = offered
	b.requests = requests
}

func (c *Core) loads() placement.Loads {
	loads := placement.Loads{}
	add := func(node base.NodeID, load liveness.Load) {
		if load.CPUPerMille > 0 {
			loads[node] = placement.NodeLoad{Utilization: float64(load.CPUPerMille) / 1000, Requests: float64(load.Requests)}
		}
	}
	add(c.cfg.Self.Node, c.balancing.lastLoad())
	for id, peer := range c.liveness.View().Peers {
		add(id, peer.Gossip.Load)
	}
	return loads
}

// unsettled reports whether the loads say little of what is to come. This node has no clients' requests, or its ranges
// are moving, or an active peer's are. A peer that has only just started has no load to report.
func (c *Core) unsettled() bool {
	for _, peer := range c.liveness.View().Peers {
		g := peer.Gossip
		if peer.Active && peer.Live && (g.Draining || g.Moving || g.Transferring || g.Load.CPUPerMille == 0) {
			return true
		}
	}
	return c.replicas.Moving() || !c.pacing.serving.Load()
}

// storedBytes returns the size of each node's replicas.
func (c *Core) storedBytes() map[base.NodeID]int64 {
	stored := map[base.NodeID]int64{}
	for _, e := range c.directory.Within(base.Everything) {
		for _, r := range e.Replicas {
			stored[r.ID.Node()] += e.Bytes
		}
	}
	return stored
}
