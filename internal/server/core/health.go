package core

import (
	"cmp"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/cluster/health"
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

// linksToAvoid returns the peers that gateways' traffic is to reach by a detour, even while they answer. A link that is
// dead for long enough to end support, and keeps coming back, would otherwise lose its detour each time that it does.
func (c *Core) linksToAvoid() []base.NodeID {
	avoided := c.health.Report().BrokenLinks
	for _, peer := range c.health.UnsteadyLinks() {
		if c.liveness.View().Peers[peer].Shaky && !slices.Contains(avoided, peer) {
			avoided = append(slices.Clip(avoided), peer)
		}
	}
	return avoided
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
				ID: id, Live: peer.Live, Shaky: peer.Shaky, RoundTrip: peer.RoundTrip, Breaks: peer.Breaks,
				Report: peer.Gossip.Health,
			})
		}
	}
	slices.SortFunc(activePeers, func(a, b health.Peer) int { return cmp.Compare(a.ID, b.ID) })
	return activePeers
}
