package clock

import (
	"regionfast/internal/base"
	"regionfast/internal/base/codec"
)

// In a small cluster two machines hold three seats. If they stop and are cut off, they find no third as a witness, and
// must go on all the same, as they would if it had died. But that one may have gone by their replies for two seconds
// more. So a time server remembers whom it has lent its time, and a node with too few witnesses waits those loans out.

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
