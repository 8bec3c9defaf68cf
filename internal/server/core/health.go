package core

import (
	"cmp"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/cluster/health"
	"regionfast/internal/kv/admission"
)

// syncTrialNote is written only to give the log something to sync.
const syncTrialNote = "sync trial"

func (c *Core) newMonitor() *health.Monitor {
	return health.New(health.Config{
		Self: c.cfg.Self, Host: c.cfg.Host, Network: c.cfg.Network, Log: c.cfg.Logger, CPU: c.cfg.CPU,
		Peers: c.activePeers, Queueing: c.replicas.ShardWait, SyncTime: c.replicas.TakeSyncTime,
		Leases: c.replicas.Leases, Live: c.answersPings, Region: c.liveNeighbours, Cores: c.cfg.Scheduler.Cores,
		TrySync: func() {
			c.cfg.Log.SetNote(syncTrialNote, nil)
			c.replicas.SyncSoon()
		},
		Changed: func() {
			report := c.health.Report()
			c.replicas.SetSick(report.Sick)
			c.replicas.SetOverloaded(report.IsStruggling())
			c.replicas.SetSurrendering(report.Surrenders)
			c.survey()
		},
	})
}

// monitoredNetwork tells the health monitor what its probes have to wait behind, and avoids a Bulk connection that
// they have found broken.
type monitoredNetwork struct{ c *Core }

func (n monitoredNetwork) Send(to base.NodeID, class host.Class, port host.Port, message []byte) {
	if class == host.Bulk && n.c.health.BulkIsBroken(to) {
		class = host.Live
	}
	if class.Carrier() == host.Live {
		n.c.health.NoteSent(to, len(message))
	} else if class == host.Bulk {
		n.c.health.NoteSentAsBulk(to, len(message))
	}
	n.c.cfg.Network.Send(to, class, port, message)
}

// Health returns the node's health monitor.
func (c *Core) Health() *health.Monitor { return c.health }

// SetDiskFull makes the node give up its leases, or refuse writes if too many others are sick, or ends that.
// The order of the steps leaves no moment in which the replicas know of the full disk but not of the sickness.
func (c *Core) SetDiskFull(full bool) {
	if full {
		c.health.Set(health.DiskFull, "it refuses new writes until there is more room")
		c.replicas.SetDiskFull(true)
	} else {
		c.replicas.SetDiskFull(false)
		c.health.Set(health.DiskFull, "")
	}
}

// SetRoom says how much of the disk is free, and how much should stay so.
func (c *Core) SetRoom(free, reserve int64) {
	c.replicas.SetRoom(free, reserve)
	spent := ""
	if free < reserve/2 {
		spent = "its disk has too little room for large deletions"
	}
	c.health.Set(health.ReserveSpent, spent)
}

// ClientsShouldLeave reports whether this node is too sick to be a gateway, and another in its region is well. Its
// disk does not matter, as no commit waits for the gateway's.
func (c *Core) ClientsShouldLeave() bool {
	report := c.health.Report()
	poorNetwork := report.Has(health.SlowNetwork) || report.Has(health.CannotReplicate)
	leave := report.Sick && (poorNetwork || report.Has(health.ShortOfCPU))
	if leave {
		others := c.otherGateways()
		queuesMore := betterOffElsewhere(c.clientsLeave.Load(), c.grantor.Delay(), others.queue)
		leave = others.oneIsWell && (poorNetwork || queuesMore) ||
			!poorNetwork && health.HasFarLessCPU(report.Measures.Supply, others.leastSupply)
	}
	c.clientsLeave.Store(leave)
	return leave
}

// betterOffElsewhere decides for the clients of a node that is short of CPU, by its queue and the typical one of the
// nodes that would get them. It may cope with them once its leases are gone, and after a region's loss the others may
// have no room. Once they have left it has no queue, so then only the others' counts.
func betterOffElsewhere(haveLeft bool, ownQueue, othersQueue time.Duration) bool {
	refuses := ownQueue > admission.TargetDelay*4/5 // admission keeps it from growing much beyond that
	return othersQueue < admission.TargetDelay/2 && (haveLeft || refuses || health.QueuesFarLonger(ownQueue, othersQueue))
}

// gateways is how the other fit nodes of this one's region fare.
type gateways struct {
	oneIsWell bool // it has no condition at all
	// These leave out the worst quarter, since among many nodes one or two are slow at any moment.
	queue, leastSupply time.Duration
}

func (c *Core) otherGateways() (others gateways) {
	var queues, supplies []time.Duration
	cluster := c.cluster.Load()
	region := cluster.Node(c.cfg.Self.Node).Region
	for _, id := range cluster.IDs() {
		n := cluster.Node(id)
		if n.Region != region || !n.Live || !n.Fit || id == c.cfg.Self.Node {
			continue
		}
		report := c.healthOf(id)
		others.oneIsWell = others.oneIsWell || len(report.Conditions) == 0
		queues = append(queues, report.Measures.Queueing)
		supplies = append(supplies, report.Measures.Supply)
	}
	if count := len(queues); count > 0 {
		slices.Sort(queues)
		slices.Sort(supplies)
		others.queue = queues[count-1-count/4]
		others.leastSupply = supplies[count/4]
	}
	return others
}

// healthOf returns what a node has last published.
func (c *Core) healthOf(node base.NodeID) health.Report {
	if node == c.cfg.Self.Node {
		return c.health.Report()
	}
	if peer := c.liveness.View().Peers[node]; peer.Live {
		return peer.Gossip.Health
	}
	return health.Report{}
}

func (c *Core) answersPings(node base.NodeID) bool { return c.liveness.View().Peers[node].Live }

// suspect has both the pings and the probes try the link to a node that has left something unanswered.
func (c *Core) suspect(node base.NodeID) {
	c.liveness.Suspect(node)
	c.probe(node)
}

// probe has the link to a node probed, unless this node's own queues would lose the probes.
func (c *Core) probe(node base.NodeID) {
	if !c.liveness.Congested() {
		c.health.Suspect(node)
	}
}

// activePeers returns the nodes that share ranges with this one.
func (c *Core) activePeers() (activePeers []health.Peer) {
	for id, peer := range c.liveness.View().Peers {
		if peer.Active {
			activePeers = append(activePeers, health.Peer{
				ID: id, Live: peer.Live, RoundTrip: peer.RoundTrip, Breaks: peer.Breaks, Report: peer.Gossip.Health,
			})
		}
	}
	slices.SortFunc(activePeers, func(a, b health.Peer) int { return cmp.Compare(a.ID, b.ID) })
	return activePeers
}
