package raftlog

import (
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base/codec"
)

// A group's records are scattered among those of other groups, and an hour of them may be kept for
// an absent replica. Memory cannot list them, and a chain of back-pointers would have to be walked
// from its end to find its beginning. So they form perfect binary trees, in the manner of a
// skew-binary counter: a new record adopts the last two trees if those are equally high, and is
// otherwise a tree by itself.
//
//	        7
//	    3       6       10            records in the order written;
//	  1   2   4   5   8    9    11    memory holds only the roots 7, 10 and 11
//
// A record points only to older ones and is never changed. With n records there are at most
// log2(n)+1 roots, and reading k records in order takes about k + log2(n) reads.
//
// An index belongs to the newest record that starts at or below it. That is all it takes to handle
// replaced suffixes. It also means that a search passes only through records newer than the one it
// finds, and so never follows a pointer into a collected segment.

// root is a tree, seen from memory.
type root struct {
	at     place
	low    uint64 // the lowest index at which any of its records starts
	height uint8
}

// node is a record's part in a tree. A leaf has height 0 and nothing else.
type node struct {
	height             uint8
	older, newer       place
	olderLow, newerLow uint64
}

func (n *node) Code(c *codec.Coder) {
	codec.Uint(c, &n.height)
	if n.height > 0 {
		codec.Uint(c, &n.older)
		codec.Uint(c, &n.newer)
		codec.Uint(c, &n.olderLow)
		codec.Uint(c, &n.newerLow)
	}
}

// forest is a group's trees, oldest first.
type forest []root

// nextNode returns the node for the next record.
func (f forest) nextNode() node {
	n := len(f)
	if n < 2 || f[n-2].height != f[n-1].height {
		return node{}
	}
	older := f[n-2]
	newer := f[n-1]
	return node{height: newer.height + 1, older: older.at, newer: newer.at, olderLow: older.low, newerLow: newer.low}
}

// with adds a record that starts at index first.
func (f forest) with(at place, first uint64, n node) forest {
	if n.height > 0 {
		first = min(first, n.olderLow, n.newerLow)
		for len(f) > 0 && f[len(f)-1].at >= n.older {
			f = f[:len(f)-1]
		}
	}
	return append(f, root{at, first, n.height})
}

// from drops the trees that own no index from first on.
func (f forest) from(first uint64) forest {
	for i := len(f) - 1; i > 0; i-- {
		if f[i].low <= first {
			return f[:copy(f, f[i:])]
		}
	}
	return f
}

// gathering collects consecutive entries under a limit, as raft.Storage does: the first always fits.
type gathering struct {
	entries []raftpb.Entry
	next    uint64 // the index wanted now
	room    uint64
	full    bool
}

// take adds the wanted entries below hi, out of consecutive ones.
func (w *gathering) take(entries []raftpb.Entry, hi uint64) {
	if len(entries) == 0 || w.next < entries[0].Index {
		return
	}
	for i := w.next - entries[0].Index; i < uint64(len(entries)) && w.wants(hi); i++ {
		size := uint64(entries[i].Size())
		w.full = size > w.room && len(w.entries) > 0
		if !w.full {
			w.entries = append(w.entries, entries[i])
			w.room -= min(size, w.room)
			w.next++
		}
	}
}

func (w *gathering) wants(hi uint64) bool { return !w.full && w.next < hi }

// gatherForest reads the wanted entries below hi.
func (g *Group) gatherForest(w *gathering, f forest, hi uint64) error {
	for i, tree := range f {
		end := uint64(math.MaxUint64)
		for _, later := range f[i+1:] {
			end = min(end, later.low)
		}
		if err := g.gatherTree(w, tree.at, min(hi, end)); err != nil {
			return err
		}
	}
	return nil
}

// gatherTree reads the wanted entries below hi, all of which the tree owns.
func (g *Group) gatherTree(w *gathering, at place, hi uint64) error {
	if !w.wants(hi) {
		return nil
	}
	r, err := g.log.read(at)
	if err != nil {
		return err
	}
	if r.group != g.id || len(r.entries) == 0 {
		return g.log.corruptAt(at)
	}
	if n := r.node; n.height > 0 {
		below := min(hi, r.entries[0].Index)
		if err := g.gatherTree(w, n.older, min(below, n.newerLow)); err != nil {
			return err
		}
		if err := g.gatherTree(w, n.newer, below); err != nil {
			return err
		}
	}
	w.take(r.entries, hi)
	if w.wants(hi) {
		return g.log.corruptAt(at)
	}
	return nil
}
