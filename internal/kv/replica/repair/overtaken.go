package repair

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base/assert"
	"regionfast/internal/base/codec"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/kv/replica/consensus"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/storage"
)

// A poll that does without a voter may give up a split, a merge or a move. The range is then *overtaken*: directories
// have later generations of its keys, which it could never replace, and sound halves may be serving some of those keys.
// So it must not simply elect a leader. Its replicas elect nobody, and leave it to a bid, which asks every survivor
// for such halves, stops at the first, and leaps in generation.

// hindsight is what a node adds to its answer to such a poll, or to a sole voter's. A learner adds Learned to any.
type hindsight struct {
	// Last is the range's descriptor once all of its log has been applied, or nil.
	Last *directory.Descriptor
	// Frozen says that the range has offered itself to the one on its left, whose log may have the merge.
	Frozen bool
	// Later are the ranges in its directory or on its disk that overlap the poller's keys, and have a higher generation.
	Later []directory.Descriptor
	// Learned is the last entry that a learner knows to be committed: see outlearned.
	Learned raftlog.Position
}

// Code is the binary form.
func (h *hindsight) Code(c *codec.Coder) {
	codec.Optional(c, &h.Last, (*directory.Descriptor).Code)
	c.Bool(&h.Frozen)
	codec.Slice(c, &h.Later, (*directory.Descriptor).Code)
	codec.Uint(c, &h.Learned.Term)
	codec.Uint(c, &h.Learned.Index)
}

func (h *hindsight) add(other *hindsight) {
	if h.Last == nil || other.Last != nil && other.Last.Generation > h.Last.Generation {
		h.Last = other.Last
	}
	h.Frozen = h.Frozen || other.Frozen
	for _, d := range other.Later {
		same := func(known directory.Descriptor) bool { return known.ID == d.ID && known.Generation == d.Generation }
		if !slices.ContainsFunc(h.Later, same) {
			h.Later = append(h.Later, d)
		}
	}
}

// overtakes reports whether the range has had a descriptor after the newest that any survivor has.
//
// The merge of a frozen range does not count: an election on its left keeps that, and a bid here might not. A later
// split does count. Whoever has that entry knows that the merge is committed, applies it, and consents to no such bid.
func (h *hindsight) overtakes() bool {
	return slices.ContainsFunc(h.Later, func(d directory.Descriptor) bool {
		merged := h.Frozen && d.Span.Start < h.Last.Span.Start
		return !merged && d.Generation > h.Last.Generation && d.Span.Overlaps(h.Last.Span)
	})
}

// stretch returns a poller's descriptor with the keys that a merge in some log would add, so that all are asked about
// those too.
func (h *hindsight) stretch(d *directory.Descriptor) *directory.Descriptor {
	stretched := *d
	if h.Last != nil {
		stretched.Span.End = max(d.Span.End, h.Last.Span.End)
	}
	return &stretched
}

// hindsightOn is for a poller's descriptor. r is this node's replica of that range, or nil.
func (s *Shard) hindsightOn(d *directory.Descriptor, r Replica) *hindsight {
	h := new(hindsight)
	for _, e := range s.Config.Directory.Within(d.Span) {
		if e.Generation > d.Generation {
			h.Later = append(h.Later, *e.Descriptor)
		}
	}
	// After a restart, a directory knows nothing of a half that has had no leader since.
	for _, held := range s.Storage.Spans.Within(d.Span) {
		if held.By != d.ID && held.Generation > d.Generation {
			h.Later = append(h.Later, directory.Descriptor{ID: held.By, Generation: held.Generation, Span: held.Span})
		}
	}
	log := s.Config.Log.Group(d.ID)
	next := log.FirstIndex()
	if r != nil {
		next = max(next, r.State().Applied+1)
		h.Last, h.Frozen = r.State().Descriptor, r.State().Into != nil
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
	h.Frozen = h.Frozen || is(state.Freeze)
	if e.Type == raftpb.EntryConfChangeV2 || is(state.Split, state.Merge, state.Describe, state.Discard) {
		h.Last = storage.CommandOf(e).Descriptors[0]
	}
}
