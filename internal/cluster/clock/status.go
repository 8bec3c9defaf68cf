package clock

import (
	"fmt"
	"strings"
	"time"

	"regionfast/internal/base"
)

// Status is one node's view of the time servers.
type Status struct {
	Seats [Seats]SeatStatus
	Epoch uint32 // rises with each cold start
	// HandingOver lists the nodes that have given up a seat which is still on its way. To remove one is to lose a time
	// server's disk.
	HandingOver []base.NodeID
	// HasTime is whether Now answers. If not, or if the node lacks witnesses, Problem says why to an operator.
	HasTime bool
	Problem string
	// Ready is whether the node has time and speaks for every seat that it holds. Restarting the next
	// node before this one is ready can stop time for some seconds.
	Ready bool

	Witnesses Witnesses
	// NeedsOtherRegion says that the node serves nothing unless it reaches another region, even if its own has the time.
	NeedsOtherRegion bool
}

// Witnesses says whom a node asks, and so which stops of machines with their clocks it is protected from.
type Witnesses string

// Only FarWitness protects from the stop of a whole region.
const (
	FarWitness    Witnesses = "another region"
	NearWitnesses Witnesses = "nearest"
	NearUntilRise Witnesses = "nearest until finalized"
	NoWitnesses   Witnesses = "none"
)

// describeWitnesses fills in what a status says of those. The caller holds s.mu.
func (s *Service) describeWitnesses(status *Status) {
	switch {
	case s.cfg.NeverStops:
		status.Witnesses = NoWitnesses
	case s.isGuarded():
		status.Witnesses = FarWitness
	case s.cfg.WitnessAbroad == AbroadByDefault:
		status.Witnesses = NearUntilRise
	default:
		status.Witnesses = NearWitnesses
	}
	status.NeedsOtherRegion = s.isGuarded() && !s.tellsLoansAbroad()
	if !status.HasTime || !s.LacksWitnesses() {
		return
	}
	status.Problem = "Too few other nodes answer for this one to be sure that its clock has not been stopped."
	if status.NeedsOtherRegion {
		status.Problem += " Until the upgrade is finalized, --witness-in-another-region needs a node of another region. " +
			"If none will be back, restart this node without that flag."
	}
}

// SeatStatus describes one seat.
type SeatStatus struct {
	Holder     base.NodeID // zero until this node has heard of any
	Generation uint32      // rises with each move
	Speaking   bool        // this node has an unexpired reading of its counter
}

func (m *machine) status(now time.Duration, members []Node) Status {
	s := Status{Epoch: m.epoch.round, HandingOver: m.handingOver()}
	for i, t := range m.holders {
		s.Seats[i] = SeatStatus{t.node, t.generation, m.views[i].speaks(now)}
	}
	_, s.HasTime = m.reading.at(now)
	if !s.HasTime {
		s.Problem = m.problem(now, members)
	}
	s.Ready = s.HasTime && m.speaking() == m.heldBy(m.self.Node)
	return s
}

func (m *machine) problem(now time.Duration, members []Node) string {
	heard := m.views.heard(now)
	var missing []base.NodeID
	for i, t := range m.holders {
		if !heard.has(i) && m.heldBy(t.node)&(1<<i-1) == 0 {
			missing = append(missing, t.node)
		}
	}
	const remedy = "If they are gone for good, an operator can force a restart: see 'regionfast recover --help'."
	const servers = "the five nodes that order transactions"
	switch {
	case m.epoch.round == 0:
		return "This node has not yet heard of " + servers + "."
	case m.running(now) && m.usable(now).size() < majority && m.borrowsFrom > m.checks.noticedAt:
		return "This node has just reached " + servers + ", and is asking them for the time."
	case m.running(now) && m.usable(now).size() < majority:
		return "This machine's clock has lost time, and the node is asking " + servers + " anew."
	case m.running(now):
		return "Fewer than three of " + servers + " can write to their disks."
	case m.waiting():
		return fmt.Sprintf("This node's folder knows of fewer nodes than --join or its list of peers names, and may "+
			"be from before the cluster grew. So it waits for those addresses: %s do not answer. "+
			"If they were never in this cluster, start the node without them.", strings.Join(m.unreached, ", "))
	case heard.size() < majority:
		return fmt.Sprintf("This node reaches only %d of %s, and needs three: nodes %v do not answer. %s",
			heard.size(), servers, missing, remedy)
	case m.views.where(now, func(v *view) bool { return v.reply.running }) != 0:
		return "Other nodes are serving, but this one does not yet hear three of " + servers + "."
	case m.views.where(now, func(v *view) bool { return v.reply.waiting }) != 0:
		return "Another node waits for the addresses in its --join to answer. Its log names them."
	case (heard|m.heldByRemoved(members)).size() < Seats && !m.coldQuorum(now, anyServerTable, members):
		return fmt.Sprintf("After a reboot, fewer than three of %s can prove that their disks are current. "+
			"So all five are needed: nodes %v do not answer. %s", servers, missing, remedy)
	case m.heldBy(m.self.Node) != 0 && !m.coldQuorum(now, anyServerTable, members):
		return fmt.Sprintf("After a restart or a move, the disks of %s may be older copies. "+
			"So every node is needed: nodes %v do not answer. %s", servers, m.unheard(now, members), remedy)
	}
	return "The nodes that order transactions are starting again, which takes a few seconds."
}
