package fork

import (
	"cmp"
	"encoding/base64"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
)

// A Run is the beats that one process of a node is known to have counted in one boot: those above After, up to Last.
type Run struct {
	Of          base.NodeID
	Incarnation uint32 // or the id of a leg
	After, Last uint64
}

func (r *Run) code(c *codec.Coder) {
	count := r.Last - r.After
	codec.Uint(c, &r.Of)
	codec.Uint(c, &r.Incarnation)
	codec.Uint(c, &r.After)
	codec.Uint(c, &count)
	if c.Reading() {
		r.Last = r.After + count
	}
}

func bootOf(beat uint64) uint64 { return beat >> 32 }

// is reports whether two are accounts of one run.
func (r Run) is(other Run) bool {
	return r.Of == other.Of && r.Incarnation == other.Incarnation && bootOf(r.After) == bootOf(other.After)
}

// contradicts reports whether two runs have counted the same beat.
func (r Run) contradicts(other Run) bool {
	return r.Of == other.Of && r.Incarnation != other.Incarnation && max(r.After, other.After) < min(r.Last, other.Last)
}

// joined returns all that two accounts of one run say.
func (r Run) joined(other Run) Run {
	r.After, r.Last = min(r.After, other.After), max(r.Last, other.Last)
	return r
}

// Runs are those of one history, in order of node and then of beat.
type Runs []Run

// Code is the binary form.
func (rs *Runs) Code(c *codec.Coder) { codec.Slice(c, (*[]Run)(rs), (*Run).code) }

// MarshalText keeps a handshake short.
func (rs Runs) MarshalText() ([]byte, error) { return marshalText(&rs), nil }

// UnmarshalText is the inverse of MarshalText.
func (rs *Runs) UnmarshalText(text []byte) error { return unmarshalText(text, rs) }

type coded interface{ Code(*codec.Coder) }

func marshalText(v coded) []byte { return base64.StdEncoding.AppendEncode(nil, codec.Append(nil, v)) }

func unmarshalText(text []byte, v coded) error {
	binary, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return err
	}
	return codec.Decode(binary, v)
}

// of returns the runs of one node.
func (rs Runs) of(node base.NodeID) Runs {
	byNode := func(r Run, node base.NodeID) int { return cmp.Compare(r.Of, node) }
	start, _ := slices.BinarySearchFunc(rs, node, byNode)
	end, _ := slices.BinarySearchFunc(rs, node+1, byNode)
	return rs[start:max(start, end)]
}

// lastBeat returns the highest beat of a node's runs.
func (rs Runs) lastBeat() uint64 {
	if len(rs) == 0 {
		return 0
	}
	return rs[len(rs)-1].Last
}

// add takes in a run that has beaten, unless it is of another history. It reports whether the run is new.
func (rs *Runs) add(r Run) (isNew bool) {
	known := rs.of(r.Of)
	i := slices.IndexFunc(known, r.is)
	if i >= 0 {
		r = r.joined(known[i])
	}
	switch {
	case r.After >= r.Last || slices.ContainsFunc(known, r.contradicts):
		return false
	case i >= 0:
		known[i] = r
		return false
	}
	i, _ = slices.BinarySearchFunc(*rs, r, func(a, b Run) int {
		return cmp.Or(cmp.Compare(a.Of, b.Of), cmp.Compare(a.After, b.After))
	})
	*rs = slices.Insert(*rs, i, r)
	return true
}

// latest returns an equal share of so many runs for each of some nodes, which are in order.
func (rs Runs) latest(nodes []base.NodeID, most int) (kept Runs) {
	for _, node := range nodes {
		runs := rs.of(node)
		kept = append(kept, runs[max(0, len(runs)-most/len(nodes)):]...)
	}
	return kept
}

// latestOfEach returns one run for each node.
func (rs Runs) latestOfEach() (latest Runs) {
	for i, r := range rs {
		if i+1 == len(rs) || rs[i+1].Of != r.Of {
			latest = append(latest, r)
		}
	}
	return latest
}

// contradict reports whether some run has counted a beat of one of the others.
func (rs Runs) contradict(others Runs) bool {
	return slices.ContainsFunc(rs, func(r Run) bool { return slices.ContainsFunc(others, r.contradicts) })
}

// strayFrom reports whether one node's runs include one that the others lack, and lack a later boot of theirs. That is
// how a second history looks if the first went on after a reboot. In one history the later boot would have told of it.
// It passes over runs with fewer than so many beats.
func (rs Runs) strayFrom(others Runs, beats uint64) bool {
	if len(others) == 0 {
		return false
	}
	later := bootOf(others.lastBeat())
	return !slices.ContainsFunc(rs, func(r Run) bool { return bootOf(r.After) == later }) &&
		slices.ContainsFunc(rs, func(r Run) bool {
			return r.Last-r.After >= beats && others[0].After < r.After && bootOf(r.After) < later &&
				!slices.ContainsFunc(others, r.is)
		})
}
