package placement

import "regionfast/internal/base"

// IsShorthanded reports whether at least half of the nodes of a node's region are down, while some other region has most
// of its own. The node then has two or more shares of clients, and those that it has no room for can do better elsewhere.
func (c *Cluster) IsShorthanded(node base.NodeID) bool {
	own := c.Node(node).Region
	oneIsStaffed := false
	for _, region := range c.regions {
		live := 0
		for _, n := range region {
			if n.Live {
				live++
			}
		}
		isStaffed := 2*live > len(region)
		if isStaffed && region[0].Region == own {
			return false
		}
		oneIsStaffed = oneIsStaffed || isStaffed
	}
	return oneIsStaffed
}
