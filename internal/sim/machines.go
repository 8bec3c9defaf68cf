package sim

import (
	"slices"

	"regionfast/internal/cluster/fork"
	"regionfast/internal/disk/syncstamp"
	"regionfast/internal/server/core"
)

// machine is one that a node has left. It has not rebooted, and still has the folder that last ran on it.
type machine struct {
	disk      folder
	syncStamp *syncstamp.Page
}

// move stops a node, and copies its folder to a new machine.
func (c *cluster) move(n *node) {
	c.kill(n)
	c.logEvent("%v moves to a new machine", n)
	n.left = append(n.left, machine{n.disk.written(), n.syncStamp})
	n.syncStamp = new(syncstamp.Page)
}

// moveBack stops a node, and has it go on from the folder that it left on an earlier machine.
func (c *cluster) moveBack(n *node) {
	c.kill(n)
	if len(n.left) == 0 {
		return
	}
	i := c.rand.IntN(len(n.left))
	c.logEvent("%v goes back to machine %d, and to its folder there", n, i)
	former := n.left[i]
	n.left[i] = machine{n.disk.written(), n.syncStamp}
	n.disk = former.disk
	n.syncStamp = former.syncStamp
}

// seedsOf returns a node's --join: the addresses of a few other members, as the operator knows them now.
func (c *cluster) seedsOf(n *node) (addresses []string) {
	const most = 4
	for _, other := range without(c.nodes, n) {
		if len(addresses) < most {
			addresses = append(addresses, other.Address)
		}
	}
	return addresses
}

// askSeeds does what package node does until a run is ready. An address that no member has is taken for that of an
// empty node.
func (c *cluster) askSeeds(n *node, run *core.Core, seeds []string) {
	if n.Core != run || !n.up() || run.Ready() || len(seeds) == 0 {
		return
	}
	for _, address := range seeds {
		i := slices.IndexFunc(c.nodes, func(other *node) bool { return other.Address == address })
		if i < 0 {
			n.process.Go(func() { run.SeedAnswered(address, nil) })
		} else if seed := c.nodes[i]; c.answers(seed, n) && (!c.handshakes || c.compareTimelines(n, seed, (*fork.Guard).Hear)) {
			members := seed.Membership().View().Members
			n.process.Go(func() { run.SeedAnswered(address, members) })
		}
	}
	c.After(500*ms, func() { c.askSeeds(n, run, seeds) })
}

func (c *cluster) answers(seed, caller *node) bool {
	return seed.up() && !seed.process.Paused() && c.IsOpen(caller.ID, seed.ID) && c.IsOpen(seed.ID, caller.ID)
}
