package core

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/latency"
	"regionfast/internal/base/priority"
	"regionfast/internal/cluster/health"
	"regionfast/internal/kv/admission"
)

// A node reports itself overloaded once its queues have held transactions back for most of overloadedAfter. It takes
// the report back when they have been short for about twice as long.
const overloadedAfter = 3 * time.Second

// resource is something that work can queue for.
type resource int

const (
	cpu resource = iota
	oneShard
	disk
	network
	replication

	resources = iota
)

var shortages = [resources]string{
	cpu:         "it is short of CPU",
	oneShard:    "a few hot ranges need more CPU than one core has",
	disk:        "its disk syncs too slowly",
	network:     "its network links are full",
	replication: "the other replicas of its ranges, or the links to them, are slow",
}

// overload is the state of the node's report of overload.
type overload struct {
	strain   time.Duration            // rises while transactions are held back, and falls otherwise
	blame    [resources]time.Duration // for how long each resource had the longest queue, since the strain began
	reported bool
}

// watchQueues tells admission how long work waits: for a core, in the shards, for the disk and on the links.
func (c *Core) watchQueues(ctx context.Context) {
	h := c.cfg.Host
	c.grantor.Cores = c.cfg.Scheduler.Cores()
	var state overload
	var cores fullness
	var silentFor, toldAt time.Duration
	for signal := h.NewSignal(); ctx.Err() == nil; {
		pause := admission.ObserveEvery
		if c.grantor.Quiet() {
			pause *= 8
		}
		due := h.Now() + pause
		signal.Wait(ctx, pause)
		now := h.Now()

		var waits [resources]time.Duration
		waits[cpu] = max(now-due, c.replicas.ShardWait())
		waits[disk] = c.replicas.SyncWait()
		waits[network] = c.linkWait()
		waits[oneShard], waits[replication] = c.replicas.TakeRequestWaits()
		if c.cfg.Delays != nil {
			c.cfg.Delays(latency.Delays{
				latency.CPU: now - due, latency.Shards: max(c.replicas.ShardWait(), waits[oneShard]),
				latency.Sync: c.replicas.SyncAge(), latency.Links: waits[network] * linkDiscount,
				latency.Replication: waits[replication] * admission.QueuesOfACommit,
			})
		}
		c.followCores()
		c.grantor.Observe(now, c.steeringDelay(waits), c.limiter, c.others())
		c.tellScheduler(waits[cpu], &cores)
		c.reportOverload(&state, waits, pause+now-due)
		if now-toldAt >= admission.TellStraysEvery {
			toldAt = now
			c.tellOfStrays()
		}
		silentFor += pause
		if !c.seemsCutOff() {
			silentFor = 0
		}
		c.cutOff.Store(silentFor >= cutOffAfter)
		if silentFor >= cutOffAfter { // those who wait for a far witness have yet to reach the router
			c.clock.DismissWaiters(cutOffAfter, c.router.TurnsClientsAwayWith)
		}
	}
}

// followCores passes a change of the node's cores on to what is sized by them.
func (c *Core) followCores() {
	if cores := c.cfg.Scheduler.Cores(); cores != c.grantor.Cores {
		c.grantor.Cores = cores
		c.replicas.SetCores(int(math.Ceil(cores)))
	}
}

// tellScheduler tells the lower classes of work how the higher ones fare.
func (c *Core) tellScheduler(coreWait time.Duration, cores *fullness) {
	if c.cfg.Scheduler == nil {
		return
	}
	c.cfg.Scheduler.Observe(priority.Load{
		Used: c.cfg.CPU.Used(), CoreWait: coreWait, PeerWait: time.Duration(c.pacing.queueing.Load()),
		Peers: len(c.liveness.View().Peers), Serving: c.pacing.anyServing.Load(), Backlog: c.grantor.Limiting(),
		Crowded: c.limiter.Crowded(), Full: !c.grantor.Quiet() && cores.isFull(c.cfg.Host.Now(), c.cfg.CPUSupply),
	})
	c.limiter.SetLoginsQueue(c.cfg.Scheduler.LoginsQueue())
}

// A node's cores are full if it has used fullAbove of what it could have had, over the last fullOver. A long wait for a
// core does not show that, since a busy host delays each wake-up of an idle machine too.
const fullAbove, fullOver = 0.85, 200 * time.Millisecond

// fullness is the last reading of that.
type fullness struct {
	at, used, offered time.Duration
	full              bool
}

func (f *fullness) isFull(now time.Duration, supply func() (used, offered time.Duration)) bool {
	if supply != nil && now-f.at >= fullOver {
		used, offered := supply()
		*f = fullness{now, used, offered, float64(used-f.used) > fullAbove*float64(offered-f.offered)}
	}
	return f.full
}

// electingFor is how long after a node's last answer the elections for its leases are taken to last.
const electingFor = 2500 * time.Millisecond

func (c *Core) others() admission.Others {
	peers := c.liveness.View().Peers
	others := admission.Others{Nodes: len(peers)}
	now := c.cfg.Host.Now()
	for _, peer := range peers {
		silent := peer.Overdue || !peer.Live
		others.Electing = others.Electing || peer.Active && silent && now-peer.LastLive < electingFor
	}
	return others
}

// cutOffAfter is for how long a node must seem cut off while it runs. After a pause of its own, all answers are overdue
// until it has read them.
const cutOffAfter = 100 * time.Millisecond

// seemsCutOff reports whether most of the nodes that share ranges with this one are late with their answers, and all of
// those that are in other regions. A region that has the time is not cut off, since it is the others that stop.
func (c *Core) seemsCutOff() bool {
	cluster := c.cluster.Load()
	region := cluster.Node(c.cfg.Self.Node).Region
	answering := 0
	silent := 0
	for node, peer := range c.liveness.View().Peers {
		switch {
		case !peer.Active:
		case !c.answering(base.Process{Node: node, Incarnation: peer.Incarnation}):
			silent++
		case cluster.Node(node).Region != region:
			return false
		default:
			answering++
		}
	}
	return silent > answering && !c.clock.RegionKeepsTime()
}

// reportOverload puts a lasting overload among the node's conditions, with the resource that is short.
func (c *Core) reportOverload(o *overload, waits [resources]time.Duration, elapsed time.Duration) {
	if c.grantor.Limiting() {
		o.strain = min(o.strain+elapsed, overloadedAfter)
		// Waits for a core are part of these two, which get the blame only if they are far longer.
		for _, inflated := range []resource{oneShard, replication} {
			if waits[cpu] > waits[inflated]/2 {
				waits[inflated] = 0
			}
		}
		o.blame[longest(waits)] += elapsed
	} else {
		o.strain = max(o.strain-elapsed/2, 0)
	}
	switch {
	case o.strain == overloadedAfter && !o.reported:
		o.reported = true
		why := shortages[longest(o.blame)]
		c.health.Set(health.Overloaded, fmt.Sprintf("%s, so it makes new transactions wait, and may refuse them", why))
	case o.strain == 0 && o.reported:
		c.health.Set(health.Overloaded, "")
		*o = overload{}
	case o.strain == 0:
		*o = overload{}
	}
}

func longest(waits [resources]time.Duration) resource {
	return resource(slices.Index(waits[:], slices.Max(waits[:])))
}

// Queueing returns how long work is now waiting in the shards or on the links. Backups are paced by it.
func (c *Core) Queueing() time.Duration {
	return max(c.replicas.ShardWait(), c.replicas.SyncWait(), c.linkWait())
}

// linkWait is how long messages queue on the way to the typical active peer. One slow link, or one sick node,
// slows no commit. A region catching up fills links a little on purpose, so this counts for less.
func (c *Core) linkWait() time.Duration {
	var waits []time.Duration
	for _, peer := range c.liveness.View().Peers {
		if peer.Live && peer.Watched {
			waits = append(waits, peer.Queueing)
		}
	}
	slices.Sort(waits)
	if len(waits) == 0 {
		return 0
	}
	return waits[len(waits)/2] / linkDiscount
}

const linkDiscount = 4

// longestPlainSync lets a commit wait twice as long for syncs, and still leaves it inside its client's second. It also
// bounds the queue of a disk whose syncs are slow only because they are so full.
const longestPlainSync = 250 * time.Millisecond

// steeringDelay returns the delay by which admission sizes its windows: the longest wait, less what syncs take anyway.
// A sync takes as long for few commits as for many, so holding transactions back would not shorten that part.
func (c *Core) steeringDelay(waits [resources]time.Duration) time.Duration {
	if max(waits[disk], waits[replication]) < admission.TargetDelay/4 {
		return slices.Max(waits[:])
	}
	own := c.health.Report().Measures.Sync
	syncs := []time.Duration{own}
	for _, peer := range c.liveness.View().Peers {
		if peer.Active && peer.Live {
			syncs = append(syncs, peer.Gossip.Health.Measures.Sync)
		}
	}
	slices.Sort(syncs)
	waits[disk] -= min(own, longestPlainSync) / 4 // as in Store.SyncWait
	// An entry waits for the end of a sync that is under way, and then for its own.
	waits[replication] -= 2 * min(syncs[len(syncs)/2], longestPlainSync) / admission.QueuesOfACommit
	return slices.Max(waits[:])
}
