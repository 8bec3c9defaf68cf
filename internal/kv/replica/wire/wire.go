// Package wire is what replicas say to each other, and its bytes.
//
// Each shard speaks only to the shard of the same number on another node, except for merges. All that it has for that
// node in one turn goes in one row. Each message there has its length before it, and begins with its Kind:
//
//	[210][Append r7] [208][Append r15] [17][Ack r23] [40][Announce #8]
//
// Any message may be lost, late or repeated, and no handler may count on more. What to do with one is left to package
// replica, whose dispatch names the handler of each kind.
package wire

import (
	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/catchup"
)

// Kind says what a message means.
type Kind uint8

// The comments name the fields that each kind uses. One that begins with dots goes on from the line above.
const (
	Raft           Kind = 1
	Missing        Kind = 2  // there is no such replica here, so send a snapshot; its log, if any, starts after (LogTerm, Index)
	Release        Kind = 3  // the leader of Term has given its lease up
	Released       Kind = 4  // ... and this follower knows
	RecoveryReport Kind = 5  // this replica may have lost state
	RecoveryProof  Kind = 6  // the entry at (Term, Index) was committed without it, after run Nonce said so
	Poll           Kind = 7  // how far have you got? Index is the ID of the order that it relies on, if any
	Polled         Kind = 8  // ... to Term, with the log ending at (LogTerm, Index)
	Chunk          Kind = 9  // number Index of snapshot Nonce
	Installed      Kind = 10 // ... is durable, and the replica has applied Index
	ChunkRefused   Kind = 11 // ... is not wanted now; if LogTerm is set, the range of that id has some of its keys
	Announce       Kind = 12 // for the whole shard: see closed.go
	ResendUpdates  Kind = 13 // an announcement was lost
	Overridden     Kind = 14 // for the whole node: see repair/unsaferecovery.go
	Claiming       Kind = 15 // may this replica, whose log ends at (LogTerm, Index), carry on alone?
	Consenting     Kind = 16 // ... yes, up to where Descriptor starts; Index is set if it has dropped its replica
	Probe          Kind = 17 // follows a turn of catching up: see package transfer
	ProbeGreeted   Kind = 18 // ... with more of those to come
	Probed         Kind = 19 // ... and all before it is on the disk
	Stalled        Kind = 20 // this replica has a log, and yet needs a snapshot of at least Index, or has had it: see stall.go
	Auditing       Kind = 21 // what do the rows of generation Index sum to, at timestamp LogTerm?
	Audited        Kind = 22 // ... to Index
	Diverged       Kind = 23 // ... and a majority's to something else
	MergeRequest   Kind = 24 // to the range on the left, from one of Index bytes: see package reshape
	MergeAccept    Kind = 25 // ... its agreement
	MergePayload   Kind = 26 // ... and the frozen range's state and rows
	Committed      Kind = 27 // in an election: the entry at (LogTerm, Index) is
	PreVote        Kind = 28 // the pre-vote round: see lease.Kind for this and the next three
	PreVoteGranted Kind = 29 // ... Nonce is the voter's term
	PreVoteRefused Kind = 30
	Withdrawn      Kind = 31 // ... Nonce is the nominee
	HeldLocks      Kind = 32 // to the replica that is to have the lease: see locktransfer.go

	InventoryRequest Kind = 33 // for the whole node: which keys do you hold? See repair/gaps.go
	Inventoried      Kind = 34 // ... these; Index counts the missing nodes that it takes for members

	ChunkDelayed Kind = 35 // the rest of snapshot Nonce waits for its turn

	RollCall     Kind = 36 // for the whole shard: which of your ranges do not rely on these nodes? See repair/rollcall.go
	RollCalled   Kind = 37 // ... those with these keys
	LearnersSeen Kind = 38 // ... by all that this replica has stored, they are only learners in Descriptor

	Salvage Kind = 39 // for the whole node: under order Nonce, start Descriptor with the rows that you have. See repair/leftovers.go

	Wanted Kind = 40 // a request waits for the range to have a leader

	// These two are not Messages: see typed.go.
	AppendKind Kind = 41
	AckKind    Kind = 42

	CopyRequest Kind = 43 // which rows do you have of this range, which starts at the key in Body? See copy.go
	CopyReport  Kind = 44 // ... those of the state.Copy in Body

	SaveFrozen  Kind = 45 // flush your state, if that is frozen for generation Index of the left: see reshape/inplace.go
	FrozenSaved Kind = 46 // ... it is on the disk
)

// kinds is the lowest number that no Kind has had.
const kinds = 47

// Message is what one replica says to another. Those for one node and shard travel in a row.
type Message struct {
	Kind  Kind
	Range base.RangeID
	// Raft's message. The other kinds borrow its To, From, Term, LogTerm and Index.
	raftpb.Message
	Epoch  uint64   // a follower's answer: the promise that binds it to this leader
	Start  base.Key // a heartbeat, or a pre-vote that is Resent: where the range starts
	Place  uint8    // a pre-vote or its refusal: the sender's place in line
	Resent bool     // a pre-vote: its sender has asked before

	Past base.Timestamp // the sender's, if the message EndsLease

	Nonce        uint64
	Descriptor   *directory.Descriptor // polled
	Chunk        *SnapshotChunk
	Announcement *Announcement
	Body         []byte // of the rarer kinds
	Probe        *catchup.Answer
}

// Sender is From, as a replica's id.
func (m *Message) Sender() directory.ReplicaID { return directory.ReplicaID(m.From) }

// Receiver is To, likewise.
func (m *Message) Receiver() directory.ReplicaID { return directory.ReplicaID(m.To) }

func (m *Message) ofPreVoteRound() bool {
	return m.Kind == PreVote || m.Kind == PreVoteGranted || m.Kind == PreVoteRefused || m.Kind == Withdrawn
}

// OfElection reports whether the message travels on the Control class, where it waits behind no range's log.
func (m *Message) OfElection() bool {
	return m.ofPreVoteRound() || m.Kind == Wanted ||
		m.Kind == Raft && (m.Type == raftpb.MsgVote || m.Type == raftpb.MsgVoteResp)
}

// EndsLease reports whether a message may tell, or rest on, the news that all that a leader has served is past. It then
// carries its sender's Past, so that the next leader writes above that even if its own clock has been paused.
func (m *Message) EndsLease() bool {
	return m.OfElection() || m.Kind == Release || m.Kind == Raft && m.Type == raftpb.MsgTimeoutNow
}

// Answer returns a message back to m's sender.
func (m *Message) Answer(kind Kind) *Message {
	return &Message{
		Kind: kind, Range: m.Range, Nonce: m.Nonce,
		Message: raftpb.Message{To: m.From, From: m.To, Term: m.Term, Index: m.Index},
	}
}

// Code codes all but the first byte, Kind, which a reader has used to tell messages from requests.
func (m *Message) Code(c *codec.Coder) {
	if !c.Reading() {
		codec.Uint(c, &m.Kind)
	} else if m.Kind >= kinds {
		c.Fail()
	}
	codec.Uint(c, &m.Range)
	codec.Uint(c, &m.To)
	codec.Uint(c, &m.From)
	codec.Uint(c, &m.Term)
	codec.Uint(c, &m.LogTerm)
	codec.Uint(c, &m.Index)
	if m.Kind == Raft {
		codec.Uint(c, &m.Type)
	}
	if m.EndsLease() {
		codec.Uint(c, &m.Past)
	}
	if m.ofPreVoteRound() {
		codec.Uint(c, &m.Nonce)
		codec.Uint(c, &m.Place)
		if c.Bool(&m.Resent) {
			codec.String(c, &m.Start)
		}
		return
	}
	if m.Kind != Raft {
		codec.Uint(c, &m.Nonce)
		codec.Optional(c, &m.Descriptor, (*directory.Descriptor).Code)
		codec.Optional(c, &m.Chunk, (*SnapshotChunk).Code)
		codec.Optional(c, &m.Announcement, (*Announcement).Code)
		c.Bytes(&m.Body)
		codec.Optional(c, &m.Probe, (*catchup.Answer).Code)
		return
	}
	switch m.Type {
	case raftpb.MsgApp:
		codec.Uint(c, &m.Commit)
		codec.Slice(c, &m.Entries, func(e *raftpb.Entry, c *codec.Coder) {
			codec.Uint(c, &e.Term)
			codec.Uint(c, &e.Index)
			codec.Uint(c, &e.Type)
			c.Bytes(&e.Data)
		})
	case raftpb.MsgHeartbeat:
		codec.String(c, &m.Start)
	default:
		c.Bool(&m.Reject)
		codec.Uint(c, &m.RejectHint)
		codec.Uint(c, &m.Epoch)
		c.Bytes(&m.Context)
	}
}

// AnyReplica addresses a poll to whichever replica a node has, if any. No real one has serial number zero.
func AnyReplica(node base.NodeID) directory.ReplicaID { return directory.ReplicaID(node) }
