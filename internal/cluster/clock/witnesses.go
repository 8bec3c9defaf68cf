package clock

import (
	"slices"
	"time"

	"regionfast/internal/base"
)

// A machine that has been stopped together with its clock wakes with a Latest that is too low, and nothing on it says
// so. But of three machines of which at most two have stopped, one is right. So a node asks two others for their Latest,
// and raises its own to theirs. It is then above all that was past when the node asked, whatever the length of the stop.
//
// This file says whose answers are enough. rounds.go does the asking, and journal/stopped-clocks.md has the argument.

const (
	// witnessesNeeded is also how many machines may stop at once.
	witnessesNeeded = 2
	// A witness whose own polls are slow has a Latest that is far ahead, and commits would have to wait that out. So an
	// answer that is over maxRaise ahead counts only after raiseAfter, by when other witnesses can have answered.
	maxRaise, raiseAfter = 5 * time.Millisecond, 200 * time.Millisecond
	// neighboursAsked is how many nodes of its region a node tries when it looks for witnesses.
	neighboursAsked = 4
)

// A testimony is one witness's answer in one round.
type testimony struct {
	timeAnswer
	from      base.NodeID
	process   uint32 // which run of that node
	arrivedAt time.Duration
}

// A panel is who must answer a node at present.
type panel struct {
	machine  uint64        // the node's own
	holders  []base.NodeID // the other nodes whose time servers it hears
	machines []uint64      // the other machines that those are on
	met      []uint64      // the first few other machines that it has ever heard time from
	gone     base.Process  // the last to say farewell, until its node is back
	borrower base.NodeID   // the last whose loan has held the node up, or zero
	ofFour   []base.NodeID // the other holders, if four nodes hold the seats: see newcomers.go
	circle

	// See abroad.go.
	abroad          abroad
	guarded         bool           // a witness must be there, if it has members
	homeServers     []base.Process // for each seat that it hears in its own region
	hearsFarMachine bool           // it hears a time server that is in another region, and on another machine
}

// A circle is what a node knows of the other members.
type circle struct {
	others     int           // that have not been removed
	live       []base.NodeID // a few of those
	neighbours []base.NodeID // all that are live in its region
}

func circleOf(self base.NodeID, members []Node) (c circle) {
	var region string
	if i := slices.IndexFunc(members, func(m Node) bool { return m.ID == self }); i >= 0 {
		region = members[i].Region
	}
	for _, m := range members {
		if m.ID == self || m.Removed {
			continue
		}
		c.others++
		if m.Live && len(c.live) < witnessesNeeded {
			c.live = append(c.live, m.ID)
		}
		if m.Live && m.Region == region {
			c.neighbours = append(c.neighbours, m.ID)
		}
	}
	return c
}

// seat fills in the time servers that a machine hears.
func (p *panel) seat(now time.Duration, m *machine) {
	p.holders = p.holders[:0]
	p.machines = p.machines[:0]
	p.homeServers = p.homeServers[:0]
	p.hearsFarMachine = false
	p.ofFour = p.ofFour[:0]
	fourHold := m.holdingNodes() == Seats-1
	for i, t := range m.holders {
		if fourHold && t.node != m.self.Node {
			p.ofFour = appendNew(p.ofFour, t.node)
		}
		v := &m.views[i]
		if t.node == p.gone.Node || !v.speaks(now) {
			continue
		}
		if t.node != m.self.Node {
			p.addHolder(t.node, v.reply.machine)
		}
		if m.shareRegion(t.node, m.self.Node) {
			p.homeServers = append(p.homeServers, base.Process{Node: t.node, Incarnation: v.run})
		} else if v.reply.machine != p.machine {
			p.hearsFarMachine = true
		}
	}
}

func (p *panel) hearFrom(sender base.Process) {
	if sender.Node == p.gone.Node && sender != p.gone {
		p.gone = base.Process{}
	}
}

func (p *panel) addHolder(node base.NodeID, machine uint64) {
	p.holders = appendNew(p.holders, node)
	if machine != p.machine {
		p.machines = appendNew(p.machines, machine)
	}
	if machine != p.machine && len(p.met) < witnessesNeeded {
		p.met = appendNew(p.met, machine)
	}
}

func appendNew[T comparable](list []T, item T) []T {
	if slices.Contains(list, item) {
		return list
	}
	return append(list, item)
}

// choose reports whether some answers are enough, and moves the n that are needed to the front.
func (p *panel) choose(own testimony, answers []testimony) (n int, enough bool) {
	n, enough = p.chooseMachines(answers)
	if !enough || !p.needsAbroad() {
		return n, enough
	}
	if own.unproven {
		return 0, false
	}
	i := slices.IndexFunc(answers, p.isFarWitness)
	if i < 0 {
		return len(answers), p.othersHaveNoTime(own, answers)
	}
	if i < n {
		return n, true
	}
	answers[n], answers[i] = answers[i], answers[n]
	return n + 1, true
}

// chooseMachines is choose with no regard to regions.
func (p *panel) chooseMachines(answers []testimony) (n int, enough bool) {
	take := func(fits func(t *testimony) bool) {
		for i := n; i < len(answers) && n < witnessesNeeded; i++ {
			if answers[i].hasTime && fits(&answers[i]) {
				answers[n], answers[i] = answers[i], answers[n]
				n++
			}
		}
	}
	take(func(t *testimony) bool {
		sameMachine := func(other testimony) bool { return other.machine == t.machine }
		return t.machine != p.machine && !slices.ContainsFunc(answers[:n], sameMachine)
	})
	// Nodes on one machine stop together. They stand in for machines only where the cluster has no other.
	if len(p.machines) == 0 {
		take(func(*testimony) bool { return true })
	}
	if n == witnessesNeeded {
		return n, true
	}
	// Otherwise the node must hear from every time server that it has its time from, as if it had just started.
	for _, holder := range p.holders {
		if !slices.ContainsFunc(answers, func(t testimony) bool { return t.from == holder }) {
			return 0, false
		}
	}
	live := len(p.live)
	if slices.Contains(p.live, p.gone.Node) {
		live--
	}
	return len(answers), len(answers) >= live
}

// awaitsLoan reports whether a node that none of the chosen speaks for may be beyond this one's Latest: see loans.go.
func (p *panel) awaitsLoan(own testimony, chosen []testimony) bool {
	var nodeRoom [Seats + 1]base.NodeID
	var machineRoom [Seats + 1]uint64
	nodes, machines := append(nodeRoom[:0], own.from), append(machineRoom[:0], own.machine)
	allHaveTime := true
	for i := range chosen {
		allHaveTime = allHaveTime && chosen[i].hasTime
		if chosen[i].steadySince == 0 { // it has never had time, and knows nothing of what its predecessor has seen
			continue
		}
		nodes = append(nodes, chosen[i].from)
		machines = appendNew(machines, chosen[i].machine)
	}
	fewNodes := len(nodes) <= witnessesNeeded || !allHaveTime
	fewMachines := len(machines) <= witnessesNeeded
	isOpen := func(l loan, spokenFor bool) bool {
		if spokenFor || l.until <= own.latest {
			return false
		}
		p.borrower = l.node
		return true
	}
	hasOpenLoan := func(t testimony) bool {
		toNode := func(l loan) bool { return isOpen(l, slices.Contains(nodes, l.node)) }
		toMachine := func(l loan) bool { return isOpen(l, slices.Contains(machines, l.machine)) }
		return fewNodes && slices.ContainsFunc(t.loans.byNode[:], toNode) ||
			fewMachines && slices.ContainsFunc(t.loans.byMachine[:], toMachine)
	}
	return hasOpenLoan(own) || slices.ContainsFunc(chosen, hasOpenLoan)
}

// steadySince returns from when the cluster's time has lost nothing, by the word of some witnesses that are enough. If
// too few nodes, machines or regions have time, all may have stopped, and nobody vouches for what is before the present.
func (p *panel) steadySince(chosen []testimony, present base.Timestamp) (since base.Timestamp) {
	var room [Seats]uint64
	nodes, machines := 0, room[:0]
	for _, t := range chosen {
		since = max(since, t.steadySince)
		if t.hasTime {
			nodes++
		}
		if t.hasTime && t.machine != p.machine {
			machines = appendNew(machines, t.machine)
		}
	}
	lacksFarWitness := p.needsAbroad() && !slices.ContainsFunc(chosen, p.isFarWitness)
	if lacksFarWitness || nodes < min(p.others, witnessesNeeded) || len(machines) < min(p.others, len(p.met)) {
		return present
	}
	return since
}

// candidates adds those to a list whom a node asks when it looks for witnesses. Each turn has other neighbours.
func (p *panel) candidates(list []base.NodeID, turn int) []base.NodeID {
	for _, holder := range p.holders {
		list = appendNew(list, holder)
	}
	for _, holder := range p.ofFour {
		list = appendNew(list, holder)
	}
	if p.needsAbroad() {
		for _, node := range p.abroad.asked {
			list = appendNew(list, node)
		}
	}
	if p.needsAbroad() && len(p.homeServers) >= majority { // any far node's loan holds it up, so each is tried in turn
		list = appendNew(list, p.abroad.members[turn%len(p.abroad.members)])
	}
	if p.borrower != 0 {
		list = appendNew(list, p.borrower)
	}
	list = p.someNeighbours(list, turn)
	if len(p.holders) < witnessesNeeded {
		for _, node := range p.live {
			list = appendNew(list, node)
		}
	}
	return list
}

func (p *panel) someNeighbours(list []base.NodeID, turn int) []base.NodeID {
	for i := range min(neighboursAsked, len(p.neighbours)) {
		list = appendNew(list, p.neighbours[(turn*neighboursAsked+i)%len(p.neighbours)])
	}
	return list
}

// isAmongMany reports whether a node's witnesses are all in its region, which has more. No time server is then likely
// to be nearer, and to ask those all the same would cost each a message a second for every node of the cluster.
func (p *panel) isAmongMany(witnesses []base.NodeID) bool {
	return len(witnesses) >= witnessesNeeded && len(p.neighbours) > neighboursAsked && p.areNeighbours(witnesses)
}
