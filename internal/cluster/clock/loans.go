package clock

import (
	"maps"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
)

// In a small cluster two machines hold three seats. If they stop and are cut off, they find no third as a witness, and
// must go on all the same, as they would if it had died. But that one may have gone by their replies for two seconds
// more. So a time server remembers whom it has lent its time, and a node with too few witnesses waits those loans out.
//
// A poll says whether its sender borrows, which it does once it hears three seats. It takes no time from earlier polls.

// A loan says that a node's Earliest may reach a timestamp, by a reply that it has had.
type loan struct {
	node    base.NodeID
	machine uint64
	until   base.Timestamp
}

// loans are a time server's latest: to two nodes, and to two other machines. A node with too few witnesses has heard
// from one of each at most.
type loans struct{ byNode, byMachine [2]loan }

// note takes a loan by a time server on some machine.
func (l *loans) note(next loan, lender uint64) {
	if l.byNode[0].node != next.node {
		l.byNode[1] = l.byNode[0]
	}
	l.byNode[0] = next
	if next.machine == lender {
		return
	}
	if l.byMachine[0].machine != next.machine {
		l.byMachine[1] = l.byMachine[0]
	}
	l.byMachine[0] = next
}

// end takes back what a node has borrowed.
func (l *loans) end(node base.NodeID) {
	for _, each := range []*loan{&l.byNode[0], &l.byNode[1], &l.byMachine[0], &l.byMachine[1]} {
		if each.node == node {
			each.until = 0
		}
	}
}

// loansAbroad are a time server's loans to the nodes of other regions. A region with three seats waits those out before
// it does without a far witness: see abroad.go.
type loansAbroad struct {
	until     base.Timestamp // the end of the last
	byProcess map[base.Process]loanAbroad
}

type loanAbroad struct {
	until    base.Timestamp
	provenAt base.Timestamp // the end of the loans that were open at its first: see machine.isUnproven
}

// admits reports whether a process may borrow. A new one is no far witness until the earlier loans have ended, and its own
// loan keeps the region from going on alone. Processes that each die before then would hold it up for ever. So it waits,
// unless some borrower that is still polling can be the witness, or all loans have ended and the region has had the time
// to hear that from each seat.
func (l *loansAbroad) admits(p base.Process, counter base.Timestamp) bool {
	if l.until.Add(newsTime) < counter || l.byProcess[p].until >= counter {
		return true
	}
	for _, other := range l.byProcess {
		if polled := other.until.Add(-outlastExpiry); other.provenAt < polled && counter.Sub(polled) < newsTime {
			return true
		}
	}
	return false
}

// note takes a loan that begins at some reading of the counter.
func (l *loansAbroad) note(to base.Process, counter base.Timestamp) {
	next, known := l.byProcess[to]
	if !known {
		maps.DeleteFunc(l.byProcess, func(_ base.Process, old loanAbroad) bool { return old.until < counter })
		next.provenAt = l.until
	}
	// A counter that starts again is silent for longer than a loan lasts, so this one ends last.
	l.until = counter.Add(outlastExpiry)
	next.until = l.until
	l.byProcess[to] = next
}

// end takes back what a process has borrowed.
func (l *loansAbroad) end(of base.Process) {
	delete(l.byProcess, of)
	l.until = 0
	for _, each := range l.byProcess {
		l.until = max(l.until, each.until)
	}
}

// withholdsLoan reports whether a poll is to go unanswered, so that this region does not come to depend on its sender.
// That goes for every poll. A process that heard three seats would borrow from some, and might get time from too few.
func (m *machine) withholdsLoan(now time.Duration, to base.Process) bool {
	if !m.knowsRegions || m.speaking() == 0 || m.shareRegion(to.Node, m.self.Node) {
		return false
	}
	return m.seatsInRegionOf(m.self.Node) >= majority && !m.loansAbroad.admits(to, m.counter.at(now))
}

// lend notes that a poller may go by a reply.
func (m *machine) lend(to base.Process, c *contact, poll, reply *message) {
	if reply.speaking == 0 || !poll.fit && !poll.borrows { // one that hears no reply would go on asking for ever
		return
	}
	c.loan.run, c.loan.until = to.Incarnation, reply.counter.Add(outlastExpiry)
	m.loans.note(loan{to.Node, poll.machine, c.loan.until}, m.host)
	if !m.shareRegion(to.Node, m.self.Node) {
		m.loansAbroad.note(to, reply.counter)
	}
}

func (l *loans) Code(c *codec.Coder) {
	for i := range l.byNode {
		l.byNode[i].Code(c)
		l.byMachine[i].Code(c)
	}
}

func (l *loan) Code(c *codec.Coder) {
	codec.Uint(c, &l.node)
	codec.Uint(c, &l.machine)
	codec.Uint(c, &l.until)
}
