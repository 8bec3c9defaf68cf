package repair

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base/assert"
	"regionfast/internal/base/codec"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/consensus"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/storage"
)

// A poll that does without a voter may give up a split, a merge or a move. The range is then *overtaken*: directories
// have later generations of its keys, which it could never replace, and sound halves may be serving some of those keys.
// So it must not simply elect a leader. Its replicas elect nobody, and leave it to a bid, which asks every survivor
// for such halves, stops at the first, and leaps in generation.

// hindsight is what a node adds to its answer to such a poll.
type hindsight struct {
	// Last is the range's descriptor once all of its log has been applied, or nil.
	Last *directory.Descriptor
	// Merging says that the range is either half of a merge that is under way. An election keeps that, and a bid may not.
	Merging bool
	// Later are the entries of its directory that overlap the poller's keys, and have a higher generation.
	Later []directory.Descriptor
}

// Code is the binary form.
func (h *hindsight) Code(c *codec.Coder) {
	codec.Optional(c, &h.Last, (*directory.Descriptor).Code)
	c.Bool(&h.Merging)
	codec.Slice(c, &h.Later, (*directory.Descriptor).Code)
}

func (h *hindsight) add(other *hindsight) {
	if h.Last == nil || other.Last != nil && other.Last.Generation > h.Last.Generation {
		h.Last = other.Last
	}
	h.Merging = h.Merging || other.Merging
	for _, d := range other.Later {
		same := func(known directory.Descriptor) bool { return known.ID == d.ID && known.Generation == d.Generation }
		if !slices.ContainsFunc(h.Later, same) {
			h.Later = append(h.Later, d)
		}
	}
}

// overtakes reports whether the range has had a descriptor after the newest that any survivor has.
func (h *hindsight) overtakes() bool {
	return !h.Merging && slices.ContainsFunc(h.Later, func(d directory.Descriptor) bool {
		return d.Generation > h.Last.Generation && d.Span.Overlaps(h.Last.Span)
	})
}

// hindsightOn is for a poller's descriptor. r is this node's replica of that range, or nil.
func (s *Shard) hindsightOn(d *directory.Descriptor, r Replica) *hindsight {
	h := new(hindsight)
	for _, e := range s.Config.Directory.Within(d.Span) {
		if e.Generation > d.Generation {
			h.Later = append(h.Later, *e.Descriptor)
		}
	}
	log := s.Config.Log.Group(d.ID)
	next := log.FirstIndex()
	if r != nil {
		next = max(next, r.State().Applied+1)
		h.Last, h.Merging = r.State().Descriptor, r.State().Into != nil
	}
	for next <= log.LastIndex() {
		entries, err := log.Entries(next, log.LastIndex()+1, consensus.MaxAppendBytes)
		assert.NoError(err, "reading the log")
		for i := range entries {
			h.note(&entries[i])
		}
		next += uint64(len(entries))
	}
	return h
}

// note takes an entry that has not been applied.
func (h *hindsight) note(e *raftpb.Entry) {
	is := func(kinds ...state.Kind) bool {
		return slices.ContainsFunc(kinds, func(kind state.Kind) bool { return storage.IsKind(e, kind) })
	}
	h.Merging = h.Merging || is(state.Freeze, state.Merge)
	if e.Type == raftpb.EntryConfChangeV2 || is(state.Split, state.Describe, state.Discard) {
		h.Last = storage.CommandOf(e).Descriptors[0]
	}
}
