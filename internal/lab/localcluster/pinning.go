package localcluster

import (
	"fmt"

	"regionfast/internal/lab/proc"
	"regionfast/internal/lab/wan"
)

// SuggestedCoresPerRegion gives each region an eighth of the cores that this process may use, which leaves three
// eighths to the relay and the load. It returns zero, for no pinning, on a machine with fewer than 16.
func SuggestedCoresPerRegion() int {
	const shares, fewest = 8, 2
	cores, err := proc.OwnCores()
	if err != nil || len(cores)/shares < fewest {
		return 0
	}
	return len(cores) / shares
}

// pinning divides the cores between the regions and the rig, which is the relay and this process. Without it, the
// region that takes over from a dead one borrows the dead one's cores, which no real region can.
type pinning struct {
	all            proc.Cores // the regions' in their order, and then the rig's
	perRegion      int        // zero: nothing is pinned
	nodesPerRegion int
}

func newPinning(all proc.Cores, perRegion, nodesPerRegion int) (pinning, error) {
	if perRegion < 0 || perRegion*wan.Regions >= len(all) {
		return pinning{}, fmt.Errorf("%d cores cannot give each of %d regions %d, and leave one for the load",
			len(all), wan.Regions, perRegion)
	}
	return pinning{all: all, perRegion: perRegion, nodesPerRegion: nodesPerRegion}, nil
}

// perNode is how many cores each node has to itself, or zero if the nodes of a region share.
func (p pinning) perNode() int {
	if p.perRegion%p.nodesPerRegion != 0 {
		return 0
	}
	return p.perRegion / p.nodesPerRegion
}

// ofNode returns the cores of a region's node, counted from zero. It returns nil if nothing is pinned.
func (p pinning) ofNode(region wan.Region, node int) proc.Cores {
	if p.perRegion == 0 {
		return nil
	}
	cores := p.all[int(region)*p.perRegion:][:p.perRegion]
	if own := p.perNode(); own > 0 {
		return cores[node*own:][:own]
	}
	return cores
}

func (p pinning) ofRig() proc.Cores { return p.all[p.perRegion*wan.Regions:] }

func (p pinning) String() string {
	if p.perRegion == 0 {
		return "not pinned to cores"
	}
	unit := "region"
	count := p.perRegion
	if p.nodesPerRegion > 1 && p.perNode() > 0 {
		unit = "node"
		count = p.perNode()
	}
	return fmt.Sprintf("each %s pinned to %d of cores %v, and the relay and the load to %v",
		unit, count, p.all[:p.perRegion*wan.Regions], p.ofRig())
}

// pin works out the pinning, and moves this process to the rig's cores until Close.
func (c *Cluster) pin() error {
	if c.config.CoresPerRegion == 0 {
		return nil
	}
	all, err := proc.OwnCores()
	if err != nil {
		return err
	}
	c.pinning, err = newPinning(all, c.config.CoresPerRegion, max(1, c.config.NodesPerRegion))
	if err != nil {
		return err
	}
	return proc.PinSelf(c.pinning.ofRig())
}

func (c *Cluster) unpin() {
	if c.pinning.perRegion > 0 {
		_ = proc.PinSelf(c.pinning.all) // if it fails, this process is only slower
	}
}

// Pinning says which cores the processes run on, as a phrase for a report.
func (c *Cluster) Pinning() string { return c.pinning.String() }

// NodeCores returns the cores that the nodes run on, and whether the relay and the load keep off them.
func (c *Cluster) NodeCores() (cores proc.Cores, pinned bool, err error) {
	if p := c.pinning; p.perRegion > 0 {
		return p.all[:p.perRegion*wan.Regions], true, nil
	}
	cores, err = proc.OwnCores()
	return cores, false, err
}
