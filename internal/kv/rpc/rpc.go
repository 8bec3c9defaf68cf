// Package rpc is the language between a gateway, which coordinates a transaction, and the replicas of
// the ranges that it touches. It holds only messages.
//
//	gateway                      leaseholder
//	Get, Scan, Recheck   ---->   answers at a timestamp, and writes only above it from then on
//	Lock                 ---->   holds rows in memory, as a courtesy: nothing relies on it
//	Prepare              ---->   checks everything again, and replicates a record
//	Resolve              ---->   writes the rows, or drops the record
//	QueryTxn             ---->   says whether there is a record, and if not, makes sure there never is
//
// Every request may be sent again, to the same replica or another.
package rpc

import (
	"encoding/binary"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/row"
)

// Shards is how many independent loops a node divides its ranges among. It is the same on every node,
// so that a shard's messages for a peer all go to one shard there, as one batch. It is therefore part of the protocol.
// It is in nothing that is stored, and the ports have room for 128.
const Shards = 8

// Port returns the port of a range's shard.
func Port(id base.RangeID) host.Port { return host.ShardPort + host.Port(id%Shards) }

// RequestTag is the first byte of a request, which travels alone. All else on a shard's port is package wire's, and
// begins with a length, which is never zero.
const RequestTag = 0

// Kind says what a request asks for.
type Kind uint8

// The kinds of request.
const (
	Get             Kind = 0  // the Items' rows at Time; with Txn, as they were just before that attempt committed at Time
	Scan            Kind = 1  // the rows of the SpanItems, which are in order, at Time
	Recheck         Kind = 2  // that what was read still holds at Time, and that Items with no ReadAt meet their conditions then
	Lock            Kind = 3  // each Item in its mode, for Owner; if that is Read, wait for a turn and then Get
	Release         Kind = 4  // Owner's locks; has no reply
	Prepare         Kind = 5  // attempt Txn, at a timestamp no lower than its id's; at exactly Time, if that is set
	Resolve         Kind = 6  // attempt Txn committed at Time, or aborted if that is zero
	QueryTxn        Kind = 7  // after attempt Txn
	CollectOutcomes Kind = 8  // answer once no record at or below Time is left, or can come
	Split           Kind = 9  // at each Item's key
	SetHome         Kind = 10 // of the ranges that the SpanItem holds
	Discard         Kind = 11 // the ranges that the SpanItem holds, whose rows are from Time or before
	Unpin           Kind = 12 // the range that starts at each Item's key, so that it may be merged away
	RaiseBarrier    Kind = 13 // against catalogs from before Time, in the SpanItem; waits for their writes
	Await           Kind = 14 // the end of any schema change that is committing, and of read leases that a writer has stopped
	Unlock          Kind = 15 // Owner's waiting Lock, and its locks on the Items but those in mode Exists; with SpanItems, its fences; has no reply
	Overtake        Kind = 16 // for Owner's waiting Lock, take away the locks of the additions that are in its way; has no reply
	Hasten          Kind = 17 // Owner's waiting Lock, which is to count as of a transaction that began at Time; has no reply
	Vouch           Kind = 18 // for the SpanItems at Time, so that any replica can serve them: see Voucher
	Fence           Kind = 19 // the SpanItems for Owner, and Vouch; or name the Holders of locks there, or a Time if they have changed since ReadAt
	LeaseReads      Kind = 20 // of the range that the SpanItem is: a Voucher that holds up to the reply's Time, which lies ahead
	Survey          Kind = 22 // any replica names, as Rows, keys that cut the SpanItems into pieces of about PieceBytes

)

// kinds is the lowest number that no Kind has had, and retiredKind is one that none has any more.
const kinds, retiredKind = 23, 21

// IsRequest reports whether a message for a shard is a request.
func IsRequest(message []byte) bool { return len(message) > 0 && message[0] == RequestTag }

// IsUrgent reports whether a message for a shard is a request that is no step of a commit. Such a request can
// be answered without a trip to another region, so a wait of milliseconds would be most of its time.
func IsUrgent(message []byte) bool {
	if !IsRequest(message) {
		return false
	}
	var field uint64
	message = message[1:]
	for range 3 { // the ID, the Range and the Kind
		var size int
		field, size = binary.Uvarint(message)
		message = message[max(size, 0):]
	}
	return Kind(field) != Prepare && Kind(field) != Resolve
}

// Flags are a request's options.
type Flags uint32

// The flags.
const (
	Resent      Flags = 1 << 0  // another copy of this Prepare may get through, so a refusal must be replicated
	Urgent      Flags = 1 << 1  // this Prepare is of a schema change, which counts as older than all others; this Overtake takes all locks on its Items
	Recovered   Flags = 1 << 2  // this Resolve is not the gateway's own word; this QueryTxn is for a record that an unsafe recovery has kept
	Stale       Flags = 1 << 3  // any replica that is sure of the answer may give it
	Reverse     Flags = 1 << 4  // Scan from the end
	NoWait      Flags = 1 << 5  // Lock what is free, and skip the rest; Vouch only if no outcome must be waited for; Scan past rows that are being deleted
	Holding     Flags = 1 << 6  // this Lock's transaction has others, so its wait may be part of a deadlock; this read is of Owner, which has a reservation
	Peek        Flags = 1 << 7  // with Stale: a replica that has closed Time answers with its assumption at the newest rows
	Speculative Flags = 1 << 8  // this Prepare's transaction has peeked, here or in another range
	ByProxy     Flags = 1 << 9  // this Prepare or Resolve may travel by way of a proxy: see package route
	Unpinned    Flags = 1 << 10 // the ranges that this Split starts may be merged away again
	ShowFailed  Flags = 1 << 11 // if this Prepare is Unmet, the reply shows the rows that fail its changes' tests
	OutcomeOnly Flags = 1 << 12 // the reply to this QueryTxn need not list the participants
	ShowRow     Flags = 1 << 13 // if this Lock must wait, it is told so at once, and is shown the row that it waits for
	Vouched     Flags = 1 << 14 // this Get or Scan has a Voucher
	MakesRoom   Flags = 1 << 15 // this Prepare's entries of the audit log describe a change that a full disk takes: see package diskuse
	Attested    Flags = 1 << 16 // only this Prepare's Attester may prepare it, and does so above all that is past
)

// Request is one range's share of a call.
type Request struct {
	ID      uint64 // higher than that of every request which its gateway's process has sent before
	Range   base.RangeID
	Kind    Kind
	Flags   Flags
	Time    base.Timestamp
	Catalog base.Timestamp // when the schema that planned this was read; zero if none did
	Owner   base.TxnID     // the transaction, which holds locks and has an age; it outlives its attempts
	Txn     base.TxnID     // the attempt
	Footprint
	// CreditsInUse is how many calls the gateway has under way at this node: see package admission.
	CreditsInUse int
	// Via is the node in the gateway's region that has proxied the request, or zero. An OK goes back the same way.
	Via base.NodeID
	// Term and Generation, for a Lock, are those of the directory's entry by which this copy was sent.
	Term, Generation uint64

	Party     base.Party     // Lock
	Anchor    base.Key       // Prepare: a key of the range that gets AllKeys
	NotBefore base.Timestamp // Prepare: the record's timestamp must be no lower than this
	Before    base.Timestamp // Prepare: unless it is zero, the record's timestamp must be below this
	Attester  Attestation    // Prepare: if it is Attested. It has no Seat
	AllKeys   Packed         // Prepare, at the anchor: an outline of all parts
	Limit     int            // Scan: rows; with tallies, zero asks for a small reply. Lock: if not zero, see kv.Choice
	Pushdown  *row.Pushdown  // Scan
	Voucher   *Voucher       // Get, Scan, Recheck: if it is Vouched
	Exempt    []base.TxnID   // Fence: those whom it is to let finish
	Home      string

	// Allowance, for a Prepare, is how long its attempt's other prepares may take to arrive. It is nearly always zero.
	Allowance time.Duration
}

// Code is the request's binary form.
func (r *Request) Code(c *codec.Coder) {
	codec.Uint(c, &r.ID)
	codec.Uint(c, &r.Range)
	codec.Uint(c, &r.Kind)
	if c.Reading() && (r.Kind >= kinds || r.Kind == retiredKind) {
		c.Fail()
	}
	codec.Uint(c, &r.Flags)
	codec.Uint(c, &r.Time)
	codec.Uint(c, &r.Catalog)
	codec.Uint(c, &r.CreditsInUse)
	if r.Flags&ByProxy != 0 {
		codec.Uint(c, &r.Via)
	}
	r.CodeSent(c)
	if r.Flags&Peek != 0 || r.Flags&Holding != 0 && r.Kind != Lock {
		c.Txn(&r.Owner)
	}
	if r.Flags&Vouched != 0 {
		codec.Optional(c, &r.Voucher, (*Voucher).Code)
	}
	switch r.Kind {
	case Get:
		c.Txn(&r.Txn)
	case Scan:
		codec.Uint(c, &r.Limit)
		codec.Optional(c, &r.Pushdown, (*row.Pushdown).Code)
	case Lock:
		codec.Uint(c, &r.Term)
		codec.Uint(c, &r.Generation)
		CodeParty(&r.Party, c)
		codec.Uint(c, &r.Limit)
		for i := 0; r.Limit > 0 && i < len(r.Items); i++ {
			codec.Uint(c, &r.Items[i].Rank)
		}
		fallthrough
	case Release, Unlock, Overtake, Hasten:
		c.Txn(&r.Owner)
	case Fence:
		c.Txn(&r.Owner)
		codec.Slice(c, &r.Exempt, func(id *base.TxnID, c *codec.Coder) { c.Txn(id) })
	case Prepare:
		codec.String(c, &r.Anchor)
		codec.Uint(c, &r.NotBefore)
		codec.Uint(c, &r.Before)
		r.AllKeys.Code(c)
		codec.Uint(c, &r.Allowance)
		if r.Flags&Attested != 0 {
			c.Process(&r.Attester.Witness)
			c.Bool(&r.Attester.SharesMachine)
		}
		fallthrough
	case Resolve, QueryTxn:
		c.Txn(&r.Owner)
		c.Txn(&r.Txn)
	case SetHome:
		codec.String(c, &r.Home)
	}
}

// CodeParty is a party's binary form.
func CodeParty(p *base.Party, c *codec.Coder) {
	codec.Uint(c, &p.Role)
	c.Bool(&p.Superuser)
}

// Status says how a request went.
type Status uint8

// The statuses. The second group is the refusals.
const (
	OK        Status = 0
	Elsewhere Status = 1 // not looked at: this replica has no lease, or not these keys
	Dropped   Status = 2 // the lease was lost with the request under way
	Stored    Status = 3 // not an answer: one replica has synced this Prepare's entry
	Grant     Status = 4 // not an answer, and for no request: how many Credits the gateway has at this node
	Waiting   Status = 5 // not an answer: this Lock waits for Holders

	Busy          Status = 6  // met another transaction's lock; worth another attempt
	Changing      Status = 7  // a schema change is committing, or a read lease has yet to end: see Await
	Changed       Status = 8  // something that was read no longer holds
	Unmet         Status = 9  // a row was or was not there, or failed a test
	SchemaChanged Status = 10 // the schema changed at Time
	TooOld        Status = 11 // versions of that age have been collected
	Overloaded    Status = 12 // too much is queued
	DiskFull      Status = 13
	TooLarge      Status = 14 // the rows that would result from this Prepare do not fit in a log entry
	Backlogged    Status = 15 // too much in this range waits for other transactions' outcomes
	Late          Status = 16 // the record's timestamp would not be below the request's Before
	OutOfMemory   Status = 17 // the leaseholder's node has no room for the locks or the commit of so large a transaction
	Unattested    Status = 18 // the leaseholder is not the witness that an Attestation names, or cannot be one now
)

// statuses is the lowest number that no Status has had.
const statuses = 19

// IsRefusal reports whether the request was looked at and turned down. To a Prepare, it says that this attempt can
// never commit.
func (s Status) IsRefusal() bool {
	switch s {
	case OK, Elsewhere, Dropped, Stored, Grant, Waiting:
		return false
	}
	return true
}

// Reply answers a request.
type Reply struct {
	ID     uint64
	Status Status
	// For is the gateway, if the reply is sent to its proxy. In a Grant that a proxy passes on, it is the grantor.
	For base.NodeID
	// Time is the timestamp of a prepare, of a commit, or of a schema barrier. For a Lock, the rows that it has read in
	// turn or locked exclusively hold then.
	Time base.Timestamp
	// Rows has the rows of a Scan, or one for each Item of a Get or Lock. If those are large it has only the first
	// few, and the router asks for the rest. In Waiting it may have the row for ShowRow, with its key.
	Rows []Row

	Groups    []row.Group  // Scan
	Rest      base.Span    // Scan: the bounds of what is still to be read
	Examined  int          // Scan: how many rows the range has looked at
	Voucher   *Voucher     // Vouch, LeaseReads: nil if the leaseholder declines
	Committed bool         // Prepare, QueryTxn: the outcome is known already
	AllKeys   Packed       // QueryTxn, from the anchor
	Holders   []base.TxnID // Waiting; and for a Lock with NoWait, one for each exclusive lock that was refused
	Shared    bool         // Waiting: an Overtake would get past some of the Holders
	Credits   int          // Grant
	Conflicts []Conflict   // Busy, Changed, Unmet: the digests that did not hold, or the rows for ShowFailed

	// Waiting: how many turns at the lock of Key come first, and how long those will take. Each is zero if not known.
	// In a Notice, Foreseen is how much longer than a small reply the one that follows may take.
	Ahead    int
	Foreseen time.Duration
	Key      base.Key

	// Stored: who synced which entry. The leader's also has Time, and the Voters that count.
	Replica     directory.ReplicaID
	Term, Index uint64
	Voters      []directory.ReplicaID
}

// Address readies the reply for a gateway whose proxy is via, or zero for none. It returns the node to send it to.
func (r *Reply) Address(gateway, via base.NodeID) base.NodeID {
	if via == 0 {
		return gateway
	}
	r.For = gateway
	return via
}

// Row is one row of a reply.
type Row struct {
	Key base.Key // only in a Scan
	Row []byte
	// Written is when the row was committed. For a Delta or an Exists that a Lock has granted, the answer holds from
	// then on; or, if this is the Item's ReadAt, it held at that timestamp as well as now.
	Written base.Timestamp
	Granted bool // Lock
}

// AddTo writes the reply and its length. A message on host.ReplyPort holds one or more of those.
func (r *Reply) AddTo(c *codec.Coder) {
	start := c.BeginSized()
	r.Code(c)
	c.EndSized(start)
}

// Code is the reply's binary form.
func (r *Reply) Code(c *codec.Coder) {
	codec.Uint(c, &r.ID)
	codec.Uint(c, &r.Status)
	if c.Reading() && r.Status >= statuses {
		c.Fail()
	}
	codec.Uint(c, &r.For)
	codec.Uint(c, &r.Time)
	switch r.Status {
	case OK:
		codec.Slice(c, &r.Rows, func(row *Row, c *codec.Coder) {
			codec.String(c, &row.Key)
			c.Bytes(&row.Row)
			codec.Uint(c, &row.Written)
			c.Bool(&row.Granted)
		})
		codec.Slice(c, &r.Groups, (*row.Group).Code)
		c.Span(&r.Rest)
		refused := r.codeFlags(c)
		r.AllKeys.Code(c)
		if refused {
			codec.Slice(c, &r.Holders, func(id *base.TxnID, c *codec.Coder) { c.Txn(id) })
		}
	case Stored:
		codec.Uint(c, &r.Replica)
		codec.Uint(c, &r.Term)
		codec.Uint(c, &r.Index)
		r.codeVoters(c)
	case Busy, Changed, Unmet:
		codec.Slice(c, &r.Conflicts, (*Conflict).code)
	case Grant:
		codec.Uint(c, &r.Credits)
	case Waiting:
		codec.Slice(c, &r.Holders, func(id *base.TxnID, c *codec.Coder) { c.Txn(id) })
		c.Bool(&r.Shared)
		codec.Uint(c, &r.Ahead)
		codec.Uint(c, &r.Foreseen)
		codec.String(c, &r.Key)
		codec.Slice(c, &r.Rows, func(row *Row, c *codec.Coder) {
			codec.String(c, &row.Key)
			c.Bytes(&row.Row)
		})
	}
}

// codeVoters reads into the room that Voters has, if that is enough.
func (r *Reply) codeVoters(c *codec.Coder) {
	n := uint64(len(r.Voters))
	codec.Uint(c, &n)
	for i := uint64(0); i < n && c.Err() == nil; i++ {
		if c.Reading() {
			r.Voters = append(r.Voters, 0)
		}
		codec.Uint(c, &r.Voters[i])
	}
}

// codeFlags codes Committed, and whether Examined, Voucher and Holders follow, in one byte. Few have any.
func (r *Reply) codeFlags(c *codec.Coder) (hasHolders bool) {
	const committed, holders, examined, voucher = 1, 2, 4, 8
	var flags uint8
	if r.Voucher != nil {
		flags |= voucher
	}
	if r.Examined > 0 {
		flags |= examined
	}
	if r.Committed {
		flags |= committed
	}
	if len(r.Holders) > 0 {
		flags |= holders
	}
	codec.Uint(c, &flags)
	if c.Reading() {
		r.Committed = flags&committed != 0
	}
	if flags&examined != 0 {
		codec.Uint(c, &r.Examined)
	}
	if flags&voucher != 0 {
		codec.Optional(c, &r.Voucher, (*Voucher).Code)
	}
	return flags&holders != 0
}

// Question goes to the gateway of a transaction, on host.CoordinatorPort.
type Question struct {
	About base.TxnID
	Kind  QuestionKind
	Range base.RangeID // StillWanted

	// Probe: the waiter that started it, and a number that tells it from that waiter's other probes.
	Initiator base.TxnID
	Round     uint64
	// Probe: of the waiters that it has passed, the one that could end a deadlock most gently, and how.
	Breaker base.TxnID
	Remedy  Remedy

	Age base.Timestamp // Hurry: when the oldest transaction began that waits for About, perhaps through others
}

// QuestionKind says what a Question asks of a transaction.
type QuestionKind uint8

// The kinds of question.
const (
	StillWanted QuestionKind = 0 // Range has held its locks for a while, and is sent a Release if it is over
	StartProbe  QuestionKind = 1 // an older transaction has begun to wait for it, which may have closed a cycle
	Probe       QuestionKind = 2 // Initiator waits for it, perhaps through others
	BreakCycle  QuestionKind = 3 // it is in a deadlock, and is to use its Remedy
	HasEnded    QuestionKind = 4 // it holds a lock for which Initiator will not wait, and which it may have released already
	HolderRuns  QuestionKind = 5 // the answer, to the transaction that asked: Initiator is the holder
	HolderEnded QuestionKind = 6 // the other answer
	Hurry       QuestionKind = 7 // Initiator has long waited for it, and lends it an Age
	HolderMoves QuestionKind = 8 // the answer, if any: the holder is at work, or waits in a queue that moves
	GiveWay     QuestionKind = 9 // as StillWanted, but the node of Range needs the memory of its locks for others
)

// Remedy is how a waiting transaction can end a deadlock. A higher one is preferred.
type Remedy uint8

// The remedies.
const (
	Abort           Remedy = 0 // it fails
	FailAsOvertaken Remedy = 1 // it fails, with a conflict, since an addition in the cycle has been overtaken
	FailForRecall   Remedy = 2 // it fails, with a conflict, since a recall is in the cycle
	Requeue         Remedy = 3 // it lets others go first on the rows that it has only added to
	OvertakeSharers Remedy = 4 // it takes away the additions' locks that it waits for, or passes the queue
	OvertakeFirst   Remedy = 5 // the same, by one that has exclusive locks, which the sharers might go on to want
	Withdraw        Remedy = 6 // it gives up its request, and gets the same rows another way if it can
)

// Code is the question's binary form.
func (q *Question) Code(c *codec.Coder) {
	c.Txn(&q.About)
	codec.Uint(c, &q.Kind)
	codec.Uint(c, &q.Range)
	switch q.Kind {
	case Probe:
		c.Txn(&q.Initiator)
		codec.Uint(c, &q.Round)
		c.Txn(&q.Breaker)
		codec.Uint(c, &q.Remedy)
	case HasEnded, HolderRuns, HolderEnded, HolderMoves, GiveWay:
		c.Txn(&q.Initiator)
	case Hurry:
		c.Txn(&q.Initiator)
		codec.Uint(c, &q.Age)
	}
}
