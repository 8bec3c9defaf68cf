package fork

import (
	"cmp"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
)

// A node tells the last toldBranches of its timeline, which keeps a handshake under 4 KiB. It keeps keptBranches itself.
// The founder takes one for each node that it admits, and must know the step that the first of a thousand holds.
const toldBranches, keptBranches = 32, 4096

// A Timeline says how far one node's data folder has got. Only that node extends it. It is compared like a Raft log:
// two that have the same branch at some step are the same up to there. Its slice is never modified.
type Timeline struct {
	Of       base.NodeID
	Length   uint64 // in steps
	Branches []Branch
	// Voters is the fewest that any of the node's replicas had at the last step, or Enough if that is less.
	Voters int
}

// A Branch is the steps of a timeline from one on, until the next branch.
type Branch struct {
	From uint64
	ID   uint32
}

func (t *Timeline) code(c *codec.Coder) {
	codec.Uint(c, &t.Of)
	codec.Uint(c, &t.Length)
	codec.Slice(c, &t.Branches, func(b *Branch, c *codec.Coder) {
		codec.Uint(c, &b.From)
		codec.Uint(c, &b.ID)
	})
	codec.Uint(c, &t.Voters)
}

// branchAt returns the id of the branch that has a step, unless that has been forgotten.
func (t Timeline) branchAt(step uint64) (id uint32, known bool) {
	for _, b := range slices.Backward(t.Branches) {
		if b.From <= step {
			return b.ID, true
		}
	}
	return 0, false
}

// branched returns the timeline with one more step, which begins a branch.
func (t Timeline) branched(id uint32, voters int) Timeline {
	t.Length++
	t.Voters = voters
	t.Branches = append(slices.Clone(t.withLast(keptBranches-1).Branches), Branch{t.Length, id})
	return t
}

// withLast returns the timeline with at most so many branches.
func (t Timeline) withLast(branches int) Timeline {
	t.Branches = t.Branches[max(0, len(t.Branches)-branches):]
	return t
}

// haveParted reports whether neither of two timelines of one node is the beginning of the other.
func haveParted(a, b Timeline) bool {
	if a.Length > b.Length {
		a, b = b, a
	}
	if a.Length == 0 {
		return false
	}
	end, _ := a.branchAt(a.Length)
	if otherEnd, _ := b.branchAt(b.Length); end == otherEnd {
		return false // see Guard.branch
	}
	if id, known := b.branchAt(a.Length); known {
		return id != end
	}
	// Only the timeline's own node can still compare them. The shorter one is taken for old news, unless it had more voters.
	return a.Voters > b.Voters
}

// Timelines holds at most one timeline for each node, in order. It is never modified.
type Timelines []Timeline

// Code is the binary form.
func (ts *Timelines) Code(c *codec.Coder) { codec.Slice(c, (*[]Timeline)(ts), (*Timeline).code) }

// MarshalText keeps a handshake short.
func (ts Timelines) MarshalText() ([]byte, error) { return marshalText(&ts), nil }

// UnmarshalText is the inverse of MarshalText.
func (ts *Timelines) UnmarshalText(text []byte) error { return unmarshalText(text, ts) }

// of returns a node's timeline, which is empty if none is known.
func (ts Timelines) of(node base.NodeID) Timeline {
	if i := slices.IndexFunc(ts, func(t Timeline) bool { return t.Of == node }); i >= 0 {
		return ts[i]
	}
	return Timeline{Of: node}
}

// with returns the timelines with one that replaces its node's.
func (ts Timelines) with(t Timeline) Timelines {
	all := append(slices.DeleteFunc(slices.Clone(ts), func(other Timeline) bool { return other.Of == t.Of }), t)
	slices.SortFunc(all, func(a, b Timeline) int { return cmp.Compare(a.Of, b.Of) })
	return all
}
