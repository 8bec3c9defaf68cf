package raftlog

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/prefetch"
	"regionfast/internal/base/probe"
)

// State is what a replica must remember besides its entries. The log only ever raises Commit; the
// rest means nothing to it.
type State struct {
	Replica, Term, Vote, Commit         uint64
	Trusted                             uint64
	MinElectableTerm, MinElectableIndex uint64
	Destroyed                           bool
}

// Group is one range's part of the log. One goroutine at a time may use it. What it is handed is
// visible at once, and durable after the next Log.Sync.
type Group struct {
	log *Log
	id  base.RangeID

	// The group's user holds mu to change the summary, but not to read it. A checkpoint holds mu to
	// copy it, so that the copy reflects exactly the records before it.
	mu      sync.Mutex
	summary summary

	exists atomic.Bool   // something was written
	pinned atomic.Uint32 // summary.oldestSegment
}

// unlock ends a change that was written to the log.
func (g *Group) unlock() {
	g.publish()
	g.mu.Unlock()
}

func (g *Group) publish() {
	// An atomic store waits for all earlier ones, and these seldom change.
	if !g.exists.Load() {
		g.exists.Store(true)
	}
	if oldest := g.summary.oldestSegment(); g.pinned.Load() != oldest {
		g.pinned.Store(oldest)
	}
}

// Warm has the headers of the group's lists fetched from memory. That is enough for Term, Last and Bytes.
func (g *Group) Warm() {
	if h := g.summary.held; h != nil {
		prefetch.Before(h, &h.short.trees)
	}
}

// WarmEnd, a little later, does that for the rest of what an append touches.
func (g *Group) WarmEnd() {
	if h := g.summary.held; h != nil {
		prefetch.End(h.trees, 2)
		prefetch.End(h.cache, 1)
		h.warmLongLists()
	}
}

func (h *held) warmLongLists() {
	if cap(h.terms) != len(h.short.terms) {
		prefetch.End(h.terms, 1)
	}
	if cap(h.pins) != len(h.short.pins) {
		prefetch.Slice(h.pins)
	}
}

// WarmEntries is WarmEnd for a View of the first few entries from an index on.
func (g *Group) WarmEntries(from uint64) {
	if h := g.summary.held; h != nil {
		prefetch.Slice(g.fewCached(from))
		h.warmLongLists()
	}
}

// WarmData, later again, is for those entries' data.
func (g *Group) WarmData(from uint64) {
	entries := g.fewCached(from)
	for i := range entries {
		prefetch.Slice(entries[i].Data)
	}
}

// fewCached returns the first few entries from an index on that have not been released. It reads none of them.
func (g *Group) fewCached(from uint64) []raftpb.Entry {
	const few = 6 // three transactions
	h := g.summary.held
	if h == nil || from > g.summary.last {
		return nil
	}
	entries := h.cache[max(from, g.firstCached())-g.firstCached():]
	return entries[:min(len(entries), few)]
}

// firstCached returns the index of the first entry that has not been released. The log must not be empty.
func (g *Group) firstCached() uint64 { return g.summary.last + 1 - uint64(len(g.summary.held.cache)) }

// State returns the state, which is zero for a new group.
func (g *Group) State() State { return g.summary.state }

// SetState replaces the state.
func (g *Group) SetState(state State) {
	g.mu.Lock()
	defer g.unlock()
	g.summary.state = state
	g.log.write(&record{kind: stateRecord, group: g.id, state: state})
}

// FirstIndex returns the index of the first entry, or of the next one if there is none.
func (g *Group) FirstIndex() uint64 { return g.summary.compacted + 1 }

// LastIndex returns the index of the last entry, or FirstIndex()-1 if there is none.
func (g *Group) LastIndex() uint64 { return g.summary.last }

// Bytes returns roughly the size of the entries.
func (g *Group) Bytes() int64 {
	if g.summary.held == nil {
		return 0
	}
	return g.summary.held.bytes
}

// Term returns the term of an index in [FirstIndex()-1, LastIndex()]. It never reads the disk.
func (g *Group) Term(index uint64) (uint64, error) {
	switch s := &g.summary; {
	case index < s.compacted:
		return 0, raft.ErrCompacted
	case index > s.last:
		return 0, raft.ErrUnavailable
	default:
		return s.term(index), nil
	}
}

// Append replaces the log from entries[0].Index on, and raises State.Commit to commit, both or
// neither across a crash. It keeps each entry's Data, which must not change, until Release.
func (g *Group) Append(entries []raftpb.Entry, commit uint64) {
	s := &g.summary
	if len(entries) == 0 {
		if state := s.state; commit > state.Commit {
			state.Commit = commit
			g.SetState(state)
		}
		return
	}
	first := entries[0].Index
	last := entries[len(entries)-1].Index
	if first <= s.compacted || first > s.last+1 || last-first != uint64(len(entries)-1) {
		assert.That(false, "r%d appends %d entries, %d to %d, to the log (%d, %d]", g.id, len(entries), first, last, s.compacted, s.last)
	}

	g.mu.Lock()
	defer g.unlock()
	s.state.Commit = max(s.state.Commit, commit)
	g.writeEntries(entriesRecord, s, entries)

	h := s.held
	kept := len(h.cache)
	for kept > 0 && h.cache[kept-1].Index >= first {
		kept--
	}
	clear(h.cache[kept:])
	h.cache = append(h.cache[:kept], entries...)
}

// copyBytes is the size of a relocated record. A search reads a whole record at each level of a tree.
const copyBytes = 32 << 10

func (g *Group) writeEntries(kind kind, s *summary, entries []raftpb.Entry) {
	r := record{kind: kind, group: g.id, commit: s.state.Commit, compacted: s.compacted, entries: entries}
	if s.held != nil {
		r.node = s.held.trees.nextNode()
	}
	s.extend(g.log.write(&r), r.node, entries)
}

// Entries returns the entries in [lo, hi), as many as fit in maxBytes but at least one. The slice is
// the caller's own, but each entry's Data must not be changed.
func (g *Group) Entries(lo, hi, maxBytes uint64) ([]raftpb.Entry, error) {
	s := &g.summary
	switch {
	case lo <= s.compacted:
		return nil, raft.ErrCompacted
	case hi > s.last+1:
		return nil, raft.ErrUnavailable
	case lo >= hi:
		return nil, nil
	}
	w := gathering{next: lo, room: maxBytes, entries: make([]raftpb.Entry, 0, min(hi-lo, 64))}
	if released := min(hi, g.firstCached()); lo < released {
		if err := g.gatherForest(&w, s.held.trees, released); err != nil {
			return nil, g.log.report(fmt.Errorf("entry %d of range %d: %w", w.next, g.id, err))
		}
	}
	w.take(s.held.cache, hi)
	return w.entries, nil
}

// View is Entries, but spares the copy if it can. The slice must not be changed, and lasts until the group next is.
func (g *Group) View(lo, hi, maxBytes uint64) ([]raftpb.Entry, error) {
	h := g.summary.held
	if h == nil || lo < g.firstCached() || lo >= hi || hi > g.summary.last+1 {
		return g.Entries(lo, hi, maxBytes)
	}
	entries := h.cache[lo-g.firstCached() : hi-g.firstCached()]
	for i, size := 0, uint64(0); i < len(entries); i++ {
		size += uint64(len(entries[i].Data)) + entryOverhead
		if size > maxBytes && i > 0 {
			return entries[:i], nil
		}
	}
	return entries, nil
}

// maxKeptCache is the most room, in entries, that a cache keeps once it is nearly empty. It goes when the log is empty.
const maxKeptCache = 128

// Release lets the entries up to an index leave memory. They are read back if they are asked for.
func (g *Group) Release(index uint64) {
	h := g.summary.held
	if h == nil || len(h.cache) == 0 || index < g.firstCached() {
		return
	}
	n := min(index-g.firstCached(), uint64(len(h.cache)-1)) + 1
	// What is left moves to the front if that is cheap, so that the next Append need not allocate.
	switch left := h.cache[n:]; {
	case len(left) <= len(h.short.cache) && cap(h.cache) > maxKeptCache:
		h.cache = append(h.short.cache[:0], left...)
		clear(h.short.cache[len(left):])
	case uint64(len(left)) <= 4*n:
		h.cache = slices.Delete(h.cache, 0, int(n))
	default:
		clear(h.cache[:n])
		h.cache = left
	}
}

// Compact drops the entries up to an index, or all of them if it is beyond the last. It writes
// nothing, so they may be back after a restart; but they may also be gone after a crash at any
// moment, so whatever replaces them must be durable already.
func (g *Group) Compact(index uint64) {
	if s := &g.summary; min(index, s.last) > s.compacted {
		g.Release(index)
		g.mu.Lock()
		defer g.unlock()
		s.compact(index)
	}
}

// Reset empties the log, which then continues after (index, term). The state stays as it is.
func (g *Group) Reset(index, term uint64) {
	g.replace(summary{state: g.summary.state, compacted: index, compactedTerm: term, last: index})
}

func (g *Group) replace(s summary) {
	g.mu.Lock()
	defer g.unlock()
	g.summary = s
	g.writeSummary()
}

// writeSummary needs g.mu.
func (g *Group) writeSummary() {
	g.log.write(&record{kind: summaryRecord, group: g.id, summary: &g.summary})
}

// Relocate copies the entries to the head of the log, so that they pin no old segment. It reads the
// disk and buffers all of Bytes. If it cannot read them, the next Sync fails with ErrBroken.
func (g *Group) Relocate() {
	old := &g.summary
	if old.held == nil {
		return
	}
	probe.Hit("a group's log is relocated")
	moved := summary{state: old.state, compacted: old.compacted, compactedTerm: old.compactedTerm, last: old.compacted}
	for moved.last < old.last {
		entries, err := g.Entries(moved.last+1, old.last+1, copyBytes)
		if err != nil {
			_ = g.log.fail(err)
			return
		}
		g.writeEntries(copyRecord, &moved, entries)
	}
	moved.held.cache = old.held.cache
	g.replace(moved)
}
