package participant

import (
	"slices"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/observe"
	"regionfast/internal/kv/replica/participant/locks"
	"regionfast/internal/kv/replica/participant/rowcache"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/rpc"
)

// Request is a gateway's request, while it is being answered.
type Request struct {
	rpc.Request
	From    base.Process  // the gateway
	Arrived time.Duration // the time of its arrival, or of the last reply that told its gateway to go on waiting

	reusable, answered bool // see spares.go

	// foundWithin has all the request's keys, which then need not be read from memory again after a wait.
	foundWithin *directory.Descriptor

	// The lock table under which it was last noted as a read, and the timestamp: see readmarks.go.
	markedIn *locks.Table
	markedAt base.Timestamp
	decided  locks.Progress // since then

	// Of a Lock.
	blockedOn *rpc.Item  // the item that it waits for, or nil
	blockedBy base.TxnID // the holder that its gateway was last told of
	hasTurns  bool       // it asked for turns and has them all, so only the read is left
	timely    bool       // it was not a late copy when it arrived
	undecided int        // the number of times that a delta has had to take a later timestamp

	ahead    int            // how many turns at blockedOn come before its own, as of this Tick
	borrowed base.Timestamp // the age of an older transaction that waits for its owner, or zero

	// Of the requests that are served in slices.
	queued         bool           // it has asked for a slice before
	staysOnShard   bool           // a task has failed to finish it
	gathered       *gathered      // the rows that a Scan has read so far
	preloadedBytes int            // the size of the rows that have been read for a large Prepare
	conflicts      []rpc.Conflict // the digests that a Recheck has found wrong
	// readableIn is the lock table in which every write below this read was found decided. That stays true, since the
	// read has been noted, so it is not checked again for each slice.
	readableIn *locks.Table

	// Of a RaiseBarrier.
	proposed bool           // its log entry has been proposed
	admitted base.Timestamp // at or above all the records from before that entry was applied, or zero
}

// Outdated reports whether the request was planned before a schema change with this timestamp.
func (q *Request) Outdated(barrier base.Timestamp) bool {
	return q.Catalog != 0 && q.Catalog < barrier
}

// Node is what a Server needs of its shard.
type Node interface {
	Gateways
	Storage
	// Now returns the time at which the shard's turn began.
	Now() time.Duration
	// Earliest returns a timestamp that is past, or zero if the node cannot tell the time.
	Earliest() base.Timestamp
	// Attest returns a timestamp above all that is past, or false unless the node is the witness and can be one.
	Attest(a rpc.Attestation) (base.Timestamp, bool)
	// LockMemory returns where the locks of all the node's ranges are counted.
	LockMemory() *locks.Memory
	// Route serves a request that has waited for a slice. Its range may have another leader by now.
	Route(q *Request)
	// ScanAside has a task finish a scan that has a voucher, and reports whether one was free: see aside.go.
	ScanAside(q *Request) bool
}

// Gateways is the way back to the senders of requests.
type Gateways interface {
	// Reply sends a reply at the end of the turn.
	Reply(to base.NodeID, reply rpc.Reply)
	// AcknowledgeLater answers a request with OK, together with some later message.
	AcknowledgeLater(q *Request)
	// Running reports whether a gateway is still there, and able to finish what it began.
	Running(gateway base.Process) bool
	// AskAfter asks a transaction's gateway whether the transaction still wants its locks in a range.
	AskAfter(owner base.TxnID, in base.RangeID)
	// AskToGiveWay is AskAfter for a transaction that its gateway is to stop.
	AskToGiveWay(owner base.TxnID, in base.RangeID)
	// Abandoned has the outcome of a record found out without its gateway. salvaged is its range's Range.Recovered.
	Abandoned(record *state.PreparedTxn, salvaged bool)
}

// Storage is the state of the node's disk.
type Storage interface {
	// Sizes returns the limits on the sizes of replies and log entries.
	Sizes() rpc.SizeLimits
	// GCThreshold returns the timestamp below which versions may have been collected.
	GCThreshold() base.Timestamp
	// WrittenAt returns the timestamp of the version that an attempt has given a key, or zero. It may read all the versions.
	WrittenAt(key base.Key, txn base.TxnID) base.Timestamp
	// Unsynced returns how many bytes of log wait for the disk.
	Unsynced() int64
	// HurrySync has the log synced without waiting for more entries.
	HurrySync()
}

// Server is what the participants of one shard share. It also serves the reads that need no lease. Only the shard's
// task may use it, apart from Counts.
type Server struct {
	Observer observe.Observer // nil but in the simulator
	Cache    *rowcache.Cache  // of the rows that the shard leads. It keeps nothing until it is given a Config

	// ReadLeaseAfter is how long a range must be unwritten before it grants read leases.
	ReadLeaseAfter time.Duration

	node   Node           // the shard
	rows   locks.Stored   // the rows that the shard's ranges have applied
	spares locks.Spares   // what their lock tables have freed
	marks  readMarks      // how late their keys have been read
	slices sliceQueue     // the requests that are served in slices
	woken  []*Participant // the participants whose parked requests may be able to go on

	spareRequests []*Request

	prepares atomic.Int64 // the number of prepares that were admitted
	refusals atomic.Int64 // the number that were refused
}

// NewServer returns the Server of a shard.
func NewServer(node Node, rows locks.Stored) *Server {
	return &Server{Cache: rowcache.New(rows, node.Now), node: node, rows: rows}
}

// Counts returns how many prepares have been admitted, and how many refused.
func (s *Server) Counts() (prepares, refusals int64) { return s.prepares.Load(), s.refusals.Load() }

// Answer replies to a request.
func (s *Server) Answer(q *Request, reply rpc.Reply) {
	q.answered = true
	reply.ID = q.ID
	to := q.From.Node
	if reply.Status == rpc.OK {
		to = reply.Address(to, q.Via)
	}
	s.node.Reply(to, reply)
}

// TurnAway tells a gateway to try another replica, and whether its request may have had an effect here.
func (s *Server) TurnAway(q *Request) {
	if q.Flags&rpc.Resent != 0 {
		s.Answer(q, rpc.Reply{Status: rpc.Dropped})
	} else if !releasesLocks(q.Kind) {
		s.Answer(q, rpc.Reply{Status: rpc.Elsewhere})
	}
}

// HasWoken reports whether ResumeWoken has anything to do.
func (s *Server) HasWoken() bool { return len(s.woken) > 0 }

// ResumeWoken serves the parked requests again, in each range where something that they may wait for has changed.
func (s *Server) ResumeWoken() {
	for i := 0; i < len(s.woken); i++ { // the list grows meanwhile
		s.woken[i].resume()
	}
	clear(s.woken)
	s.woken = s.woken[:0]
}

// ReadClosed answers a Get or a Scan from storage alone. The caller knows that storage has every write that the read
// must see, as a follower does up to its closed timestamp.
func (s *Server) ReadClosed(q *Request) { s.read(q, locks.NewTable(s.rows)) }

// Peek answers a Get or a Scan from rows that are only a guess.
func (s *Server) Peek(q *Request, guessed locks.Stored) {
	table := locks.NewTable(guessed)
	if q.Kind == rpc.Get {
		s.Answer(q, rpc.Reply{Rows: q.getPage(table, s.node.Sizes().Page())})
	} else if reply := s.scan(q, table); reply != nil {
		s.Answer(q, *reply)
	}
}

// read answers a read whose rows have no undecided write at or below its timestamp, or queues it for its next slice.
func (s *Server) read(q *Request, table *locks.Table) {
	if s.Observer != nil && !q.skipsDeletions() {
		at := q.Time
		if q.Flags&rpc.Holding != 0 && q.Kind != rpc.Lock { // its own writes will have that very timestamp
			at--
		}
		s.Observer.Reads(q.Footprint, at)
	}
	var reply rpc.Reply
	switch q.Kind {
	case rpc.Lock:
		reply.Time = q.Time
		reply.Rows = q.getPage(table, s.node.Sizes().Page())
	case rpc.Get:
		reply.Rows = q.getPage(table, s.node.Sizes().Page())
	case rpc.Scan:
		whole := s.scan(q, table)
		if whole == nil {
			return
		}
		reply = *whole
	case rpc.Recheck:
		status, final := s.recheck(q, table)
		if !final {
			return
		}
		reply.Status = status
		reply.Conflicts = q.conflicts
	default:
		assert.That(false, "a request of kind %d is served as a read", q.Kind)
	}
	if s.collected(q.Time, q.Footprint) {
		reply = rpc.Reply{Status: rpc.TooOld}
	}
	s.Answer(q, reply)
}

// getPage reads the rows of a Get, until they have so many bytes.
func (q *Request) getPage(table *locks.Table, room int) []rpc.Row {
	rows := make([]rpc.Row, len(q.Items))
	for i := range q.Items {
		if room <= 0 {
			return rows[:i]
		}
		if q.Txn.Time != 0 {
			rows[i].Row = table.Before(q.Items[i].Key, base.Version{Time: q.Time, Txn: q.Txn})
		} else {
			rows[i].Row, rows[i].Written = table.Get(q.Items[i].Key, q.Time)
		}
		room -= len(rows[i].Row)
	}
	return rows
}

// collected reports whether versions that a read needed may be gone. It is called after the read, since garbage
// collection runs at the same time.
func (s *Server) collected(at base.Timestamp, part rpc.Footprint) bool {
	threshold := s.node.GCThreshold()
	tooOld := func(readAt base.Timestamp) bool { return readAt != 0 && readAt < threshold }
	return at < threshold ||
		slices.ContainsFunc(part.Items, func(it rpc.Item) bool { return tooOld(it.ReadAt) }) ||
		slices.ContainsFunc(part.SpanItems, func(it rpc.SpanItem) bool {
			return tooOld(it.ReadAt) || tooOld(it.UnwrittenSince)
		})
}
