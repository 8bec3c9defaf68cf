package wire

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/consensus"
)

// Nineteen in twenty messages are live appends and their acknowledgements. Each has a small type of its own, which is
// read into memory that the shard keeps. Both mean the same as a Message of Raft's, and become one if anything about
// them is unusual.

// Address says between which replicas a message goes.
type Address struct {
	Range    base.RangeID
	From, To directory.ReplicaID
}

// code leaves a reader's Kind to the caller, as Message.Code does.
func (a *Address) code(c *codec.Coder, kind Kind) {
	if !c.Reading() {
		codec.Uint(c, &kind)
	}
	codec.Uint(c, &a.Range)
	codec.Uint(c, &a.From)
	codec.Uint(c, &a.To)
}

// Append is a leader's append.
type Append struct {
	Address
	consensus.Append
}

// Code is the binary form. A reader puts the entries in the room that Entries has, if that is enough.
func (a *Append) Code(c *codec.Coder) {
	a.Address.code(c, AppendKind)
	codec.Uint(c, &a.Term)
	codec.Uint(c, &a.After.Term)
	codec.Uint(c, &a.After.Index)
	codec.Uint(c, &a.Commit)
	count := len(a.Entries)
	if c.Reading() {
		count = c.Count()
		a.Entries = slices.Grow(a.Entries[:0], count)[:count]
	} else {
		codec.Uint(c, &count)
	}
	for i := range a.Entries {
		e := &a.Entries[i]
		if c.Reading() {
			*e = raftpb.Entry{Index: a.After.Index + 1 + uint64(i)}
		}
		codec.Uint(c, &e.Term)
		codec.Uint(c, &e.Type)
		c.Bytes(&e.Data)
	}
}

// Message returns the general form, which has a list of entries of its own.
func (a *Append) Message() Message {
	m := Message{Kind: Raft, Range: a.Range, Message: a.Append.Message(a.From, a.To)}
	m.Entries = slices.Clone(m.Entries)
	return m
}

// Ack is a follower's word that it has its leader's log durably, up to an index.
type Ack struct {
	Address
	Term, Index uint64
	Epoch       uint64 // as in Message
}

// Code is the binary form.
func (a *Ack) Code(c *codec.Coder) {
	a.Address.code(c, AckKind)
	codec.Uint(c, &a.Term)
	codec.Uint(c, &a.Index)
	codec.Uint(c, &a.Epoch)
}

// Message returns the general form.
func (a *Ack) Message() Message {
	return Message{Kind: Raft, Range: a.Range, Epoch: a.Epoch, Message: raftpb.Message{
		Type: raftpb.MsgAppResp, From: uint64(a.From), To: uint64(a.To), Term: a.Term, Index: a.Index,
	}}
}
