package core

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/health"
	"regionfast/internal/cluster/placement"
)

const (
	// A node is serving clients if its leases have had so many requests for tables in a second, within servingFor.
	servingRate = 50
	servingFor  = 10 * time.Second
	// syncsPerQueue is how many times a queue's wait a sync may take. A commit waits for only one or two.
	syncsPerQueue = 8
)

// pacing is the node's part in pacing the cluster's moves. One task calls pace, and any may read the atomic fields.
type pacing struct {
	serving    atomic.Bool
	anyServing atomic.Bool  // this node is, or a live peer
	peerBehind atomic.Bool  // the store of a live peer that is not sick is behind
	queueing   atomic.Int64 // see placement.Activity

	pacer    placement.Pacer
	requests int64         // at the last call
	servedAt time.Duration // when they last came at servingRate, or zero
}

// pace sets how fast this node may move ranges and leases, from what all nodes have said of their work.
func (c *Core) pace() {
	p := &c.pacing
	now := c.cfg.Host.Now()
	requests := c.replicas.TableRequests()
	if float64(requests-p.requests) >= servingRate*placement.PaceEvery.Seconds() {
		p.servedAt = now
	}
	p.requests = requests
	p.serving.Store(p.servedAt != 0 && now-p.servedAt < servingFor)

	moving, transferring := c.replicas.AwaitingTurns()
	activity := c.activity()
	p.anyServing.Store(activity.Serving)
	p.peerBehind.Store(c.somePeersStoreIsBehind())
	p.queueing.Store(int64(activity.Queueing))
	c.replicas.SetPace(p.pacer.Update(activity, moving, transferring))
}

func (c *Core) somePeersStoreIsBehind() bool {
	for _, peer := range c.liveness.View().Peers {
		if peer.Live && peer.Gossip.StoreBehind && !peer.Gossip.Health.Sick {
			return true
		}
	}
	return false
}

// storesBehind reports whether loads should pause.
func (c *Core) storesBehind() bool { return c.cfg.Store.Behind() || c.pacing.peerBehind.Load() }

func (c *Core) activity() placement.Activity {
	a := placement.Activity{Nodes: 1, Ranges: c.directory.Len(), Serving: c.pacing.serving.Load()}
	waits := []time.Duration{waitOf(c.health.Report())}
	for _, peer := range c.liveness.View().Peers {
		if !peer.Live {
			continue
		}
		a.Nodes++
		a.Serving = a.Serving || peer.Gossip.Serving
		if peer.Gossip.Moving {
			a.Moving++
		}
		if peer.Gossip.Transferring {
			a.Transferring++
		}
		waits = append(waits, waitOf(peer.Gossip.Health))
	}
	// Among many nodes some always have a hiccup, so the worst twentieth is left out.
	slices.Sort(waits)
	a.Queueing = waits[len(waits)-1-len(waits)/20]
	return a
}

// waitOf returns how long a node's work waits. A sick node has no leases, and no commit waits for it.
func waitOf(r health.Report) time.Duration {
	if r.Sick {
		return 0
	}
	return max(r.Measures.Queueing, r.Measures.Sync/syncsPerQueue)
}

// RangeRates returns the requests a second of the ranges that this node leads, and that are in use.
func (c *Core) RangeRates(ctx context.Context) map[base.RangeID]float64 {
	return c.replicas.RangeRates(ctx)
}
