package sim

import (
	"context"
	"slices"

	"regionfast/internal/cluster/membership"
	"regionfast/internal/cluster/placement"
	"regionfast/internal/sim/world"
)

// unmountedDisks is a storm in which more machines than may lose their disks start without them, and later with them.
// It is for the cluster to see that it does not replace too many.
func unmountedDisks(c *cluster) {
	c.settle()
	if len(c.nodes) < placement.Copies {
		storm(c)
		return
	}
	c.wiping = true
	c.powerStaysOn = true
	left := placement.Copies - 1
	var booted []*node
	boot := func(c *cluster) {
		if n := c.victim(); left > 0 && !slices.Contains(booted, n) {
			left--
			booted = append(booted, n)
			c.later(c.bootUnmounted(n))
		}
	}
	c.strike(append(slices.Repeat([]fault{boot}, 1+len(c.faults)/2), c.faults...))
	c.settle()
	c.wiping = false
	c.powerStaysOn = false
}

// bootUnmounted restarts a node on an empty folder, so that it applies as a new one. It returns what restarts it on its
// own folder, unless it has been replaced by then.
func (c *cluster) bootUnmounted(n *node) (mount func()) {
	c.logEvent("%v starts without its disk", n)
	c.kill(n)
	n.unmounted = true
	c.joining++
	a := membership.Applicant{Token: c.rand.Uint64(), Member: membership.Member{Region: n.Region, Address: n.Address}}
	applying, hangUp := context.WithCancel(context.Background())
	var table []membership.Member
	c.command(func(ctx context.Context, via *node) (err error) {
		var all []membership.Member
		if applying.Err() == nil {
			_, all, err = via.steward().Admit(applying, a)
		} else { // an application that got no answer may have gone through
			all, err = membership.Consult(ctx, via.DB(), via.Membership().View(), nil)
			via.Membership().Announce(all...)
		}
		if err == nil {
			table = all
		}
		return err
	}, func() {
		c.joining--
		if _, replaced := membership.NewView(table...).Admitted(a); replaced {
			c.logEvent("%v has been replaced", n)
			c.remove(n)
			c.admit([]world.Region{n.region}, []membership.Applicant{a})
		}
	})
	return func() {
		c.logEvent("%v's disk is mounted", n)
		hangUp()
		n.unmounted = false
		c.start(n)
	}
}
