package wire

import (
	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/disk/mvcc"
	"regionfast/internal/kv/replica/lease"
	"regionfast/internal/kv/replica/state"
)

// Announcement is one of a shard's numbered updates to a peer: see closed.go in package replica.
type Announcement struct {
	Number uint64
	All    bool // every range is named, but for those that are behind
	Closed base.Timestamp
	Names  []RangeUpdate
}

// RangeUpdate is what an Announcement says of one range.
type RangeUpdate struct {
	Range              base.RangeID
	Term, Commit, Last uint64
	Keep               uint64 // every replica has the log up to here
	Closing            bool   // Closed holds for this range, until it is named again
	Successors         lease.Successors
}

// Code is the binary form.
func (a *Announcement) Code(c *codec.Coder) {
	codec.Uint(c, &a.Number)
	c.Bool(&a.All)
	codec.Uint(c, &a.Closed)
	codec.Slice(c, &a.Names, func(n *RangeUpdate, c *codec.Coder) {
		codec.Uint(c, &n.Range)
		codec.Uint(c, &n.Term)
		codec.Uint(c, &n.Commit)
		codec.Uint(c, &n.Last)
		codec.Uint(c, &n.Keep)
		c.Bool(&n.Closing)
		for i := range n.Successors {
			codec.Uint(c, &n.Successors[i])
		}
	})
}

// SnapshotChunk is a piece of a snapshot.
type SnapshotChunk struct {
	// The first chunks carry the state, which may be too large for one. The last of them begins the rows.
	State       []byte
	GCThreshold base.Timestamp
	Rows        []byte // nil if more of the state follows
	Last        bool
	RangeBytes  int64 // at the sender, if the receiver's disk is full, or else zero
	Needed      bool  // the range may be unable to go on without it, so even a full disk takes it
	Large       bool  // the snapshot is worth files of its own
	// Since is what the snapshot leaves out. The receiver must have a copy up to its time and its key.
	Since mvcc.Since
}

// Code is the binary form.
func (s *SnapshotChunk) Code(c *codec.Coder) {
	c.Bytes(&s.State)
	codec.Uint(c, &s.GCThreshold)
	c.Bytes(&s.Rows)
	c.Bool(&s.Last)
	codec.Uint(c, &s.RangeBytes)
	c.Bool(&s.Needed)
	c.Bool(&s.Large)
	codec.Uint(c, &s.Since.Time)
	codec.String(c, &s.Since.End)
}

// NodeList is the body of a poll: the voters that are not asked, as their nodes have been removed.
type NodeList []base.NodeID

// Code is the binary form.
func (l *NodeList) Code(c *codec.Coder) { codec.Uints(c, (*[]base.NodeID)(l)) }

// SentState is a state as a snapshot carries it.
type SentState state.State

// Code is the binary form.
func (s *SentState) Code(c *codec.Coder) {
	(*state.Saved)(s).Code(c)
	if len(s.Young) > 0 || c.Reading() && c.More() {
		s.Young.Code(c)
	}
}
