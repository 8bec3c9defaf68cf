package core

// This file chooses the ways by which the directory travels: see directory.Routes.

import (
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/cluster/placement"
)

// smallestRelayed is the fewest nodes of a region that has a relay. With fewer it would save hardly a message.
const smallestRelayed = 4

// nodesPerRelay is for how many of a region's nodes there is another relay. Each sends its share of all entries to the
// whole region, which for 60,000 entries and 200 nodes is a gigabyte between them.
const nodesPerRelay = 40

// directoryRoutes takes the first healthy node of each large region as its relay. All publishers then choose the same
// one, which is what fills its bundles. In a very large region they begin to look at several places.
func (c *Core) directoryRoutes() (routes directory.Routes) {
	view := c.liveness.View()
	broken := c.health.Report().BrokenLinks
	canRelay := func(n *placement.Node) bool {
		return n.Live && n.Fit && !view.Peers[n.ID].Overdue && !slices.Contains(broken, n.ID) &&
			len(c.healthOf(n.ID).BrokenLinks) == 0
	}
	for _, peer := range c.activePeers() { // one of them may lead the range next, and starts from this entry
		routes.Direct = append(routes.Direct, peer.ID)
	}
	for _, region := range c.cluster.Load().Regions() {
		large := len(region) >= smallestRelayed || c.cfg.AlwaysRelays
		from := int(c.cfg.Self.Node) % max(len(region)/nodesPerRelay, 1) * nodesPerRelay
		if first := slices.IndexFunc(region[from:], canRelay); large && first >= 0 {
			routes.Relays = append(routes.Relays, region[from+first].ID)
			continue
		}
		for _, n := range region {
			if !large || c.running(base.Process{Node: n.ID, Incarnation: view.Peers[n.ID].Incarnation}) {
				routes.Direct = append(routes.Direct, n.ID)
			}
		}
	}
	return routes
}

// neighbours returns the other nodes of this node's region.
func (c *Core) neighbours() (nodes []base.NodeID) {
	cluster := c.cluster.Load()
	self := cluster.Node(c.cfg.Self.Node)
	for _, region := range cluster.Regions() {
		if region[0].Region != self.Region {
			continue
		}
		for _, n := range region {
			if n.ID != self.ID {
				nodes = append(nodes, n.ID)
			}
		}
	}
	return nodes
}
