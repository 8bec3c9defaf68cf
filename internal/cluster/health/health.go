// Package health finds the node that answers pings but cannot commit about as fast as its peers. Such a node is
// sick: it gives up its leases and takes no more until it is well. (The literature calls this a gray failure: Huang
// et al., HotOS 2017.)
//
// Twice a second each node measures the three things that a commit waits for, and publishes them with its pings.
// It compares its own with those of its peers, which are the nodes that it shares ranges with:
//
//	          sync    CPU queue   network
//	n1       900 ms     1 ms       0 ms     SlowDisk: far above the median, so n1 is sick
//	n2..n5     2 ms    40 ms       0 ms     alike, so an overload of them all makes nobody sick
//
// A node that is only short of CPU first sends SQL clients to its neighbours (shedding.go), which is often enough.
//
// What is wrong with a node is a list of conditions. A condition makes the node sick only while the sick stay a
// minority of the group, so that leases always have somewhere to go. Each node decides for itself, and nothing here
// bears on safety: a wrong verdict moves leases by the ordinary means, and costs only time.
package health

import (
	"slices"
	"strings"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
)

// Kind is a kind of condition. A lower one is more severe.
type Kind uint8

// The kinds.
const (
	// CannotReplicate: pings pass, but replication traffic does not, to or from most of its peers.
	CannotReplicate Kind = iota
	// DiskFull: it refuses writes for lack of space.
	DiskFull
	// SlowDisk: its syncs take far longer than its peers'.
	SlowDisk
	// SlowNetwork: its replication traffic waits far longer than its peers'.
	SlowNetwork
	// ShortOfCPU: its work queues for the CPU because it gets less of that than its peers, or than it used to.
	ShortOfCPU
	// Overloaded: it has more work than it can do. That is no sickness, as the work would overload another node too.
	Overloaded
	// CannotCatchUp: its Bulk connection to some peer is broken. That is no sickness either, as the Live one stands in.
	CannotCatchUp
	// ReserveSpent: beside DiskFull, it has used half of the room that it kept for deleting.
	ReserveSpent
	// CertificateExpired: no client or peer can connect to it anew. That is no sickness, as its links stay up.
	CertificateExpired

	kinds = iota
)

var kindNames = [kinds]string{
	"cannot replicate", "disk full", "slow disk", "slow network", "short of CPU", "overloaded", "cannot catch up",
	"reserve spent", "certificate expired",
}

func (k Kind) String() string {
	if k >= kinds {
		return "unknown"
	}
	return kindNames[k]
}

// Kinds returns every kind, the most severe first.
func Kinds() []Kind {
	all := make([]Kind, kinds)
	for i := range all {
		all[i] = Kind(i)
	}
	return all
}

// Sickens reports whether a node with such a condition should give up its leases.
func (k Kind) Sickens() bool { return k < Overloaded }

// Condition is one thing that is wrong with a node.
type Condition struct {
	Kind   Kind
	Detail string // the evidence, for an operator, as a clause such as "its syncs take 900ms, and its peers' 2ms"
}

func (c Condition) String() string { return c.Kind.String() + " (" + c.Detail + ")" }

// Measures are what a node has measured of itself in the last few seconds.
type Measures struct {
	Sync     time.Duration // how long a sync of its log takes
	Queueing time.Duration // how long its work waits for a core
	Network  time.Duration // how long replication traffic waits, on the links that it needs for a quorum
	CPU      time.Duration // the CPU time that it uses in a second, or zero if that is not known
	Supply   time.Duration // the CPU time that it could have had in a second, likewise
}

// QueuesFarLonger reports whether one node's wait for a core is far longer than another's.
func QueuesFarLonger(wait, others time.Duration) bool {
	return wait > toleratedQueueing+slowerBy*others
}

// HasFarLessCPU reports whether one node's supply is so far below another's that it should have no clients, however
// busy the other is.
func HasFarLessCPU(supply, others time.Duration) bool {
	return supply > 0 && supply < others*hopelessTenths/10
}

// Report is what a node publishes of its health. The zero Report is a healthy node's.
type Report struct {
	Sick bool // it gives up its leases, and takes none
	// Surrenders says that it is too sick to transfer them. It asks for no support, so that they lapse.
	Surrenders bool
	Conditions []Condition // the most severe first; never modified
	Measures   Measures
	// ClientsAway is how many SQL clients it has sent to the other nodes of its region: see shedding.go.
	ClientsAway int
	// BrokenLinks is the peers that answer its pings but not its probes; never modified. A minority of those is no
	// condition, as either end may be at fault, and package detour goes round them.
	BrokenLinks []base.NodeID
}

// Has reports whether the node has a condition of some kind.
func (r Report) Has(kind Kind) bool {
	return slices.ContainsFunc(r.Conditions, func(c Condition) bool { return c.Kind == kind })
}

// IsStruggling reports whether the node cannot do all of the work that it has already.
func (r Report) IsStruggling() bool {
	return r.Has(Overloaded) || r.Has(ShortOfCPU) || r.ClientsAway > 0
}

// IsFull reports whether more leases would make the node's work wait.
func (r Report) IsFull() bool {
	const spareOneIn = 5 // a third more leases take about a tenth of a node
	m := r.Measures
	return r.IsStruggling() || m.Queueing > 2*toleratedQueueing || m.Supply-m.CPU < m.Supply/spareOneIn
}

// SameVerdict reports whether two reports differ in nothing but figures.
func (r Report) SameVerdict(other Report) bool {
	sameKind := func(a, b Condition) bool { return a.Kind == b.Kind }
	return r.Sick == other.Sick && r.Surrenders == other.Surrenders &&
		slices.EqualFunc(r.Conditions, other.Conditions, sameKind)
}

// Reasons lists the conditions for an operator.
func (r Report) Reasons() string {
	var reasons []string
	for _, c := range r.Conditions {
		reasons = append(reasons, c.String())
	}
	return strings.Join(reasons, "; ")
}

// ailment returns the most severe of the conditions that make a node sick, if it has any.
func (r Report) ailment() (Kind, bool) {
	if len(r.Conditions) == 0 {
		return 0, false
	}
	worst := r.Conditions[0].Kind
	return worst, worst.Sickens()
}

// Code is the report's binary form.
func (r *Report) Code(c *codec.Coder) {
	c.Bool(&r.Sick)
	c.Bool(&r.Surrenders)
	codec.Slice(c, &r.Conditions, func(condition *Condition, c *codec.Coder) {
		codec.Uint(c, &condition.Kind)
		codec.String(c, &condition.Detail)
	})
	codec.Uints(c, &r.BrokenLinks)
	codec.Uint(c, &r.ClientsAway)
	codec.Uint(c, &r.Measures.Sync)
	codec.Uint(c, &r.Measures.Queueing)
	codec.Uint(c, &r.Measures.Network)
	codec.Uint(c, &r.Measures.CPU)
	codec.Uint(c, &r.Measures.Supply)
}
