package clock

import (
	"slices"
	"time"

	"regionfast/internal/base"
)

// A commit need not wait for a round if its two witnesses put their time into records of its own: see rpc.Attestation.
// This file picks those two, or judges two of its leaseholders, of which one may lead an empty range in another region. It
// allows only pairs whose answers would end a round.

// An Attester is a witness for commits.
type Attester struct {
	Process base.Process
	Seat    int // the first that it holds
	// SharesMachine says that it stands in for another machine, as the cluster seems to have none.
	SharesMachine bool
	RoundTrip     time.Duration
}

// Attesters returns the two nearest time servers that are enough as witnesses, the nearer first. It passes over the
// seats that are marked.
func (s *Service) Attesters(passedOver [Seats]bool) (pair [witnessesNeeded]Attester, found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.cfg.Monotonic()
	own, _ := s.Now()
	alone := s.knowsNoOtherMachine(own.Latest)
	nodes := append(make([]base.NodeID, 0, witnessesNeeded+1), s.cfg.Self.Node)
	machines := append(make([]uint64, 0, witnessesNeeded+1), s.cfg.Machine)
	for i := range pair {
		var nearest *view
		for seat, holder := range s.m.holders {
			v := &s.m.views[seat]
			isNew := !slices.Contains(nodes, holder.node) && (alone || !slices.Contains(machines, v.reply.machine))
			if isNew && !passedOver[seat] && v.speaks(now) && (nearest == nil || v.quickest < nearest.quickest) {
				nearest = v
				pair[i] = Attester{base.Process{Node: holder.node, Incarnation: v.run}, seat, alone, v.quickest}
			}
		}
		if nearest == nil {
			return pair, false
		}
		nodes = append(nodes, pair[i].Process.Node)
		machines = append(machines, nearest.reply.machine)
	}
	return pair, s.rounds.panel.admits(pair) && !s.m.isNewcomer(own.Latest)
}

// isNewcomer reports whether this process may have taken its first time from machines that had just woken. Only a round
// knows whom else to ask then.
func (m *machine) isNewcomer(latest base.Timestamp) bool {
	return m.isUnproven(latest) || latest < m.newUntil()
}

// leastFarGain is the least that a far attestation must save a commit, to be worth its record.
const leastFarGain = 10 * time.Millisecond

// FarAttesterSeat returns a seat of the nearest other region, and some node there, if this node's commits gain by being
// attested in that region and by a neighbour.
//
// A commit that waits for a round has this node's Latest from when the answer came. An attested one has the far node's
// from when that answer left, and both are waited out. So it gains as much as an answer is behind on its arrival.
func (s *Service) FarAttesterSeat() (seat int, there base.NodeID, found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.isGuarded() || !s.tellsLoansAbroad() || len(s.rounds.panel.neighbours) == 0 {
		return 0, 0, false
	}
	seat, there = s.nearestAbroad(s.cfg.Monotonic())
	gain := s.rounds.machines[there].behind
	return seat, there, gain >= leastFarGain && gain < widestAttested // more than that comes of a stop
}

// machineOf says which machine a run of a node is on.
type machineOf struct {
	run     uint32
	machine uint64
	behind  time.Duration // its last answer was, on its arrival
}

// noteMachine remembers where a witness runs, unless its time is missing or would keep commits waiting.
func (s *Service) noteMachine(witness base.Process, answer *timeAnswer) {
	if own, _ := s.Now(); answer.hasTime && answer.latest.Sub(own.Latest) <= maxRaise {
		s.rounds.machines[witness.Node] = machineOf{witness.Incarnation, answer.machine, own.Latest.Sub(answer.latest)}
	} else {
		delete(s.rounds.machines, witness.Node)
	}
}

// CanAttest reports whether two processes are enough as witnesses, and their Attester.SharesMachine. If it does not know
// where the second runs, its next search asks.
func (s *Service) CanAttest(a, b base.Process) (sharesMachine, enough bool) {
	if a.Node == b.Node || a.Node == s.cfg.Self.Node || b.Node == s.cfg.Self.Node {
		return false, false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	one, knowsOne := s.rounds.machines[a.Node]
	other, knowsOther := s.rounds.machines[b.Node]
	own, hasTime := s.Now()
	switch {
	case !knowsOther || other.run != b.Incarnation:
		if s.rounds.panel.abroad.has(b.Node) { // searches come to every neighbour anyway
			s.rounds.stranger = b.Node
		}
		return false, false
	case !knowsOne || one.run != a.Incarnation || !hasTime || s.m.isNewcomer(own.Latest):
		return false, false
	case !s.rounds.panel.admits([witnessesNeeded]Attester{{Process: a}, {Process: b}}):
		return false, false
	case one.machine != other.machine && one.machine != s.cfg.Machine && other.machine != s.cfg.Machine:
		return false, true
	case one.machine != s.cfg.Machine || other.machine != s.cfg.Machine:
		return false, false
	}
	return true, s.knowsNoOtherMachine(own.Latest)
}

// widestAttested is twice the longest round trip between regions. A commit would have to wait a wider interval out.
const widestAttested = 4 * maxWayOut

// Attest returns a timestamp that is above all that is past, as a witness would, or false if this node cannot be one.
func (s *Service) Attest(sharesMachine bool) (base.Timestamp, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, ok := s.Now()
	if !ok || now.Latest.Sub(now.Earliest) > widestAttested || sharesMachine && !s.knowsNoOtherMachine(now.Latest) {
		return 0, false
	}
	if s.m.isNewcomer(now.Latest) {
		return 0, false
	}
	return s.m.abovePast(s.cfg.Monotonic(), now.Latest), true
}

// knowsNoOtherMachine reports whether this node has never had time from one, and has no open loan to one.
func (s *Service) knowsNoOtherMachine(latest base.Timestamp) bool {
	s.rounds.panel.seat(s.cfg.Monotonic(), s.m)
	isOpen := func(l loan) bool { return l.until > latest }
	return len(s.rounds.panel.met) == 0 && !slices.ContainsFunc(s.m.loans.byMachine[:], isOpen)
}
