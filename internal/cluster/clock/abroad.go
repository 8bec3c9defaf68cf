package clock

import (
	"cmp"
	"slices"

	"regionfast/internal/base"
)

// All the machines of a region may stop together, as when they are guests of one host. Its nodes are then no witnesses
// for each other, so a round also needs an answer from another region.
//
// Silence cannot stand in for that answer, since a region that hears no other cannot tell a cut from a stop. But a
// region with three seats can: every node that has time has borrowed it from one of those, and loans run out (loans.go).
// Any other region loses its time with the rest. journal/witness-in-another-region.md has the argument.

// AbroadPolicy says whether a node takes a witness from another region.
type AbroadPolicy uint8

const (
	// AbroadByDefault takes one as soon as the cluster's version has version.LoansAbroad. Before that, a region with three
	// seats could not go on without the others.
	AbroadByDefault AbroadPolicy = iota
	// AbroadAlways takes one whatever the version.
	AbroadAlways
	// AbroadNever saves each transaction a trip to the nearest other region. It is safe only if no three machines of the
	// node's region ever stop at once.
	AbroadNever
)

// abroad is the members of the other regions.
type abroad struct {
	members []base.NodeID // in order
	asked   []base.NodeID // one of each region that answers, and of this node's bucket if it can be: see pairing.go
}

func abroadOf(self base.NodeID, members []Node) (a abroad) {
	own := slices.IndexFunc(members, func(m Node) bool { return m.ID == self })
	if own < 0 {
		return a
	}
	live := map[string][]Node{}
	var regions []string
	for _, m := range members {
		if m.Removed || m.Region == members[own].Region {
			continue
		}
		a.members = append(a.members, m.ID)
		if m.Live || m.Answers {
			regions = appendNew(regions, m.Region)
			live[m.Region] = append(live[m.Region], m)
		}
	}
	rank := len(slices.DeleteFunc(slices.Clone(members[:own]), func(m Node) bool { return a.has(m.ID) }))
	for _, region := range regions {
		nodes := live[region]
		i := slices.IndexFunc(nodes, func(m Node) bool { return m.Bucket == members[own].Bucket })
		if i < 0 {
			i = rank % len(nodes)
		}
		a.asked = append(a.asked, nodes[i].ID)
	}
	return a
}

func (a *abroad) has(node base.NodeID) bool {
	_, found := slices.BinarySearch(a.members, node)
	return found
}

// needsAbroad reports whether a witness must be in another region.
func (p *panel) needsAbroad() bool { return p.guarded && len(p.abroad.members) > 0 }

// admits reports whether a pair of attesters is enough for the regions' sake.
func (p *panel) admits(pair [witnessesNeeded]Attester) bool {
	return !p.needsAbroad() || p.abroad.has(pair[0].Process.Node) || p.abroad.has(pair[1].Process.Node)
}

// isFarWitness reports whether an answer is right even if all of this node's region has stopped. A node on this machine
// stands in for another only where the other regions seem to have no other.
func (p *panel) isFarWitness(t testimony) bool {
	return t.hasTime && !t.unproven && p.abroad.has(t.from) && (t.machine != p.machine || !p.hearsFarMachine)
}

// othersHaveNoTime reports whether three seats of this region say that all they have lent to other regions ends below
// this node's Latest. Whoever has time goes by one of any three seats, so nobody there has seen more as past.
func (p *panel) othersHaveNoTime(own testimony, answers []testimony) bool {
	vouching := 0
	for _, server := range p.homeServers {
		vouches := func(t testimony) bool {
			isServer := t.from == server.Node && t.process == server.Incarnation
			return isServer && t.knowsRegions && t.lentAbroad < own.latest
		}
		if vouches(own) || slices.ContainsFunc(answers, vouches) {
			vouching++
		}
	}
	return vouching >= majority
}

// regionOf returns a member's region, or false if gossip has not told it.
func (m *machine) regionOf(node base.NodeID) (string, bool) {
	if i := int(node) - 1; i >= 0 && i < len(m.members) && m.members[i].ID == node { // ids are given in turn, from 1
		return m.members[i].Region, true
	}
	i, found := slices.BinarySearchFunc(m.members, node, func(n Node, id base.NodeID) int { return cmp.Compare(n.ID, id) })
	if !found {
		return "", false
	}
	return m.members[i].Region, true
}

// shareRegion reports whether two nodes are known to be in one region.
func (m *machine) shareRegion(a, b base.NodeID) bool {
	one, knowsOne := m.regionOf(a)
	other, knowsOther := m.regionOf(b)
	return a == b || knowsOne && knowsOther && one == other
}

func (m *machine) seatsInRegionOf(node base.NodeID) (seats int) {
	for _, t := range m.holders {
		if m.shareRegion(t.node, node) {
			seats++
		}
	}
	return seats
}

// RegionKeepsTime reports whether this node hears three seats in its own region, which then needs no other.
func (s *Service) RegionKeepsTime() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.rounds.panel.homeServers) >= majority
}

// otherRegionKeepsTime reports whether a region other than this node's has three seats. If that one stops, the cluster's
// time falls back.
func (m *machine) otherRegionKeepsTime() bool {
	for _, t := range m.holders[:Seats-majority+1] { // any three seats have one of these
		if m.seatsInRegionOf(t.node) >= majority {
			return !m.shareRegion(t.node, m.self.Node)
		}
	}
	return false
}

// isUnproven reports whether this node may have taken its first time from a region that had just woken. It has seen no
// setback then, while others go by their old replies. That ends with the loans that were open when it came.
func (m *machine) isUnproven(latest base.Timestamp) bool {
	return latest < m.setbacks.earlierLoansEnd() && m.otherRegionKeepsTime()
}

// GuardNextRound has the next moment witnessed from another region too, whatever this node's own policy. That is for a
// transaction which it runs on behalf of a guarded node.
func (s *Service) GuardNextRound() {
	if s.isGuarded() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rounds.guardedThrough = s.Moment()
}

// GuardsShipments reports whether this node is to ask that of the executor of hot rows.
func (s *Service) GuardsShipments() bool { return s.isGuarded() && s.tellsLoansAbroad() }

// isGuarded reports whether this node takes a witness from another region for its own clients.
func (s *Service) isGuarded() bool {
	policy := s.cfg.WitnessAbroad
	return !s.cfg.NeverStops && (policy == AbroadAlways || policy == AbroadByDefault && s.tellsLoansAbroad())
}
