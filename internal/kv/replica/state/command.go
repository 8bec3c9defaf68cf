package state

import (
	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/rpc"
)

// Kind says what a command does.
type Kind uint8

// The kinds of command. An entry with no data does nothing.
const (
	Prepare      Kind = 1 // adds Record
	Resolve      Kind = 2 // settles Txn, whether or not it has a record
	Split        Kind = 3 // replaces the descriptor with the first of Descriptors, and starts a range for each other
	Describe     Kind = 4 // replaces the descriptor
	Discard      Kind = 5 // replaces the descriptor, and drops every row
	Freeze       Kind = 6 // the range serves nothing until it is merged into the first of Descriptors; with none, it thaws
	Merge        Kind = 7 // replaces the descriptor, and takes in MergePayload
	RaiseBarrier Kind = 8 // raises the schema barrier to Time
)

// IsKnown reports whether this binary can apply such a command.
func (k Kind) IsKnown() bool {
	switch k {
	case Prepare, Resolve, Split, Describe, Discard, Freeze, Merge, RaiseBarrier:
		return true
	}
	return false
}

// Command is the content of a log entry. The leaseholder has made every decision before it proposes
// one, so applying it checks nothing and reads no row.
type Command struct {
	Kind Kind

	// Prepare: the gateway, if any, that each replica tells when it has synced this entry, and its proxy, if any.
	AckTo    base.NodeID
	AckVia   base.NodeID
	Request  uint64
	Prepared *PreparedTxn

	// Resolve: when Txn committed, or zero. Split, Freeze: the range's read high-water mark.
	// Discard: a timestamp that none of the rows is above.
	Time base.Timestamp
	Txn  base.TxnID
	// Folded has the row that results from each of the record's changes, in their order.
	Folded [][]byte

	Descriptors  []*directory.Descriptor
	Past         base.Timestamp // when the descriptors were proposed: see JoinTime
	MergePayload *MergePayload
}

// Code is the command's binary form.
func (m *Command) Code(c *codec.Coder) {
	codec.Uint(c, &m.Kind)
	switch m.Kind {
	case Prepare:
		codec.Uint(c, &m.AckTo)
		codec.Uint(c, &m.AckVia)
		codec.Uint(c, &m.Request)
		codec.Optional(c, &m.Prepared, (*PreparedTxn).Code)
	case Resolve:
		codec.Uint(c, &m.Time)
		c.Txn(&m.Txn)
		codec.Refill(c, &m.Folded, func(row *[]byte, c *codec.Coder) { c.Bytes(row) })
	case Merge:
		codec.Optional(c, &m.MergePayload, (*MergePayload).Code)
		fallthrough
	default:
		codec.Uint(c, &m.Time)
		codec.Uint(c, &m.Past)
		codec.Slice(c, &m.Descriptors, directory.CodeOptional)
	}
}

// Told is whom to tell of a prepare, and its record's timestamp.
type Told struct {
	Gateway base.NodeID // zero for nobody
	Via     base.NodeID // zero to tell it directly
	Request uint64
	Time    base.Timestamp
}

// Tells reads that much of a command, without decoding the rest.
func Tells(command []byte) (t Told) {
	if len(command) < 2 || Kind(command[0]) != Prepare || command[1] == 0 {
		return t
	}
	var c codec.Coder
	c.Borrow(command[1:])
	t = readTold(&c)
	codec.Uint(&c, &t.Time)
	return t
}

// readTold reads a Prepare from after its kind up to its record.
func readTold(c *codec.Coder) (t Told) {
	var present bool
	codec.Uint(c, &t.Gateway)
	codec.Uint(c, &t.Via)
	codec.Uint(c, &t.Request)
	c.Bool(&present)
	return t
}

// PreparedTxn is one range's vote for a transaction: all its conditions here hold, and will go on holding
// until it is resolved. A record is never modified.
type PreparedTxn struct {
	Txn, Owner base.TxnID
	Urgent     bool
	Time       base.Timestamp // the transaction commits no earlier
	rpc.Footprint
	Anchor  base.Key
	AllKeys rpc.Packed // only in the range that has Anchor
}

// Code is the record's binary form.
func (r *PreparedTxn) Code(c *codec.Coder) {
	r.codeHead(c)
	r.CodeStored(c)
	codec.String(c, &r.Anchor)
	r.AllKeys.Code(c)
}

func (r *PreparedTxn) codeHead(c *codec.Coder) {
	codec.Uint(c, &r.Time) // first, for Tells and Record.Time
	c.Txn(&r.Txn)
	c.Txn(&r.Owner)
	c.Bool(&r.Urgent)
}

// preparedOverhead bounds the ids and the timestamp in a record's binary form.
const preparedOverhead = 64

// Size returns an upper bound on the length of the record's binary form.
func (r *PreparedTxn) Size() int {
	return preparedOverhead + r.Footprint.Size() + len(r.Anchor) + len(r.AllKeys)
}

// Older reports whether r's transaction goes first when two want the same row.
func (r *PreparedTxn) Older(o *PreparedTxn) bool {
	if r.Urgent != o.Urgent {
		return r.Urgent
	}
	return r.Owner.Compare(o.Owner) < 0
}
