package sim

import (
	"slices"
	"testing"

	"regionfast/internal/sim/world"
)

// mustHaveNoTime lets some seconds pass, in which none of the nodes may get time.
func (c *cluster) mustHaveNoTime(nodes ...*node) {
	for end := c.Now() + 12*second; c.Now() < end; c.pass(100 * ms) {
		for _, n := range nodes {
			if n.Clock().Status().HasTime {
				c.fail("%v has time, on the word of an old folder", n)
			}
		}
	}
}

func (c *cluster) moveAndSettle(n *node) {
	c.move(n)
	c.start(n)
	c.settle()
}

func TestAFolderOnItsFormerMachineElectsNobody(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		n := c.cast()
		leader, moves, other := n[0], n[1], n[2]
		c.moveAndSettle(moves)
		lift := c.sever(allButTime, n[3], n[4])
		c.pass(4 * second)
		c.moveBack(moves)
		c.sever(allButTime, leader, other)
		lift()
		c.start(moves)
		c.pass(9 * second)
	})
}

// Of the two that it reaches, one has not heard of the move.
func TestAFolderOnItsFormerMachineStartsNoTime(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		n := c.cast()
		c.kill(n[4])
		c.move(n[0])
		c.start(n[0])
		c.within(patience, "it is cleared", func() bool { return n[0].Ready() && n[0].Stats().ReplicasInDoubt == 0 })
		c.kill(n[3])
		c.pass(4 * second)
		c.moveBack(n[0])
		c.kill(n[1])
		c.kill(n[2])
		for _, back := range []*node{n[0], n[3], n[4]} {
			c.start(back)
		}
		c.mustHaveNoTime(n[0], n[3], n[4])
	})
}

func TestTwoFoldersOnTheirFormerMachinesStartNoTime(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		n := c.cast()
		c.kill(n[4])
		for _, moves := range n[:2] {
			c.move(moves)
			c.start(moves)
			c.within(patience, "it is cleared", func() bool { return moves.Ready() && moves.Stats().ReplicasInDoubt == 0 })
			c.pass(4 * second)
		}
		c.kill(n[2])
		c.kill(n[3])
		c.moveBack(n[0])
		c.moveBack(n[1])
		for _, back := range []*node{n[0], n[1], n[4]} {
			c.start(back)
		}
		c.mustHaveNoTime(n[0], n[1], n[4])
	})
}

func TestThreeNodesThatOnceMovedServeAfterAMereRestart(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		n := c.cast()
		for _, moves := range n[:3] {
			c.moveAndSettle(moves)
		}
		for _, stops := range n {
			c.kill(stops)
		}
		for _, back := range n[:3] {
			c.start(back)
		}
		c.within(patience, "they are ready", func() bool { return n[0].Ready() && n[1].Ready() && n[2].Ready() })
		c.mustRecover(n[:3])
	})
}

// earlyCopies has a cluster of so many nodes grow to five, and then puts the first ones back by way of goBack.
func earlyCopies(t *testing.T, count int, copyFolder, goBack func(*cluster, *node)) {
	runScenario(t, func(p *plan) { p.nodes = p.nodes[:count] }, func(c *cluster) {
		early := slices.Clone(c.nodes)
		for _, n := range early {
			copyFolder(c, n)
		}
		c.startAll()
		c.settle()
		c.grow([]world.Region{world.USCentral, world.USWest, world.EUWest, world.EUCentral}[count-1:]...)
		c.settle()
		c.pass(2 * second)
		c.Partition(ids(early), ids(without(c.nodes, early...)), world.Drop)
		for _, n := range early {
			goBack(c, n)
		}
		c.startAll()
		c.mustHaveNoTime(early...)
	})
}

func TestACopyOfTheLoneFounderWaitsForItsSeeds(t *testing.T) {
	earlyCopies(t, 1, (*cluster).backUp, (*cluster).restore)
}

func TestCopiesOfTheFirstTwoNodesWaitForTheirSeeds(t *testing.T) {
	earlyCopies(t, 2, (*cluster).backUp, (*cluster).restore)
}

func TestTheLoneFoundersFormerMachineWaitsForItsSeeds(t *testing.T) {
	earlyCopies(t, 1, (*cluster).move, (*cluster).moveBack)
}

// It has admitted the others, and still holds every seat of time and the only vote.
func TestTheFoundersFormerMachineIsNotItsOwnQuorum(t *testing.T) {
	runScenario(t, func(p *plan) { p.nodes = p.nodes[:1] }, func(c *cluster) {
		founder := c.nodes[0]
		lift := c.sever(func(m world.Message) bool { return onlyTime(m) || rangesOnly(m) }, founder)
		c.grow(world.USCentral, world.USWest)
		c.pass(1200 * ms)
		lift()
		c.moveAndSettle(founder)
		c.pass(2 * second)
		c.Partition(ids(c.nodes[:1]), ids(c.nodes[1:]), world.Drop)
		c.moveBack(founder)
		c.start(founder)
		c.mustHaveNoTime(founder)
	})
}

// Neither folder has heard of the other's move. Only their seeds show that this is no restart of a cluster of three.
func TestTwoFormerMachinesOfASmallClusterWaitForTheirSeeds(t *testing.T) {
	runScenario(t, func(p *plan) { p.nodes = p.nodes[:3] }, func(c *cluster) {
		early := c.byTimeSeats()[:2]
		c.pass(2 * second)
		for _, n := range early {
			c.move(n)
		}
		c.startAll()
		c.settle()
		c.grow(world.EUWest, world.EUCentral)
		c.settle()
		c.Partition(ids(early), ids(without(c.nodes, early...)), world.Drop)
		for _, n := range early {
			c.moveBack(n)
		}
		c.pass(second) // until what they last said to each other is lost
		c.startAll()
		c.mustHaveNoTime(early...)
	})
}

func TestTwoNodesOfThreeServeAfterAMereRestart(t *testing.T) {
	runScenario(t, func(p *plan) { p.nodes = p.nodes[:3] }, func(c *cluster) {
		n := c.cast()
		for _, stops := range n {
			c.kill(stops)
		}
		c.start(n[1])
		c.start(n[2])
		c.within(10*second, "they are ready", func() bool { return n[1].Ready() && n[2].Ready() })
		c.mustRecover(n[1:])
	})
}
