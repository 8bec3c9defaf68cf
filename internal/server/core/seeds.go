package core

import (
	"slices"
	"sync"

	"regionfast/internal/cluster/membership"
	"regionfast/internal/cluster/placement"
	"regionfast/internal/disk/raftlog"
)

// A folder from when the cluster had one or two nodes knows nobody who could contradict it, as that many disks may be
// older copies at once. All that such a node knows of a larger cluster is its seeds: the addresses in --join and in its
// syncstamp.PeerList. So it starts no time until each has answered, or it has learned of more members. Two of three or
// four nodes are in the same position while the others are silent. Package clock has the rule.
type seeds struct {
	mu       sync.Mutex
	answered map[string]bool
}

// SeedAnswered takes the answer from one of Config.Seeds: the members that it knows, if it is of this cluster.
func (c *Core) SeedAnswered(address string, members []membership.Member) {
	c.membership.Merge(members...)
	c.seeds.mu.Lock()
	defer c.seeds.mu.Unlock()
	if c.seeds.answered == nil {
		c.seeds.answered = map[string]bool{}
	}
	c.seeds.answered[address] = true
}

// unreachedSeeds is clock.Config.Unreached.
func (c *Core) unreachedSeeds() (addresses []string) {
	c.seeds.mu.Lock()
	defer c.seeds.mu.Unlock()
	if len(c.cfg.Seeds) == 0 || len(c.members()) >= placement.Copies {
		return nil
	}
	for _, address := range c.cfg.Seeds {
		if !c.seeds.answered[address] && !c.wasVacated(address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// wasVacated reports whether a mere restart can do without an address, as the cluster has shrunk and left it.
func (c *Core) wasVacated(address string) bool {
	return !c.cfg.Recovering && slices.ContainsFunc(c.membership.View().Members, func(m membership.Member) bool {
		return m.Address == address && m.Status == membership.Removed
	})
}

// KnownMembers returns the members that a folder knows of, given its log and those that it knew at the start.
func KnownMembers(log *raftlog.Log, atStart []membership.Member) *membership.View {
	table := membership.New(membership.Config{Saved: log.Note(membershipNote)})
	table.Merge(atStart...)
	return table.View()
}

// CountMembers returns how many of KnownMembers have not been removed.
func CountMembers(log *raftlog.Log, atStart []membership.Member) (count int) {
	for _, m := range KnownMembers(log, atStart).Members {
		if m.Status != membership.Removed {
			count++
		}
	}
	return count
}
