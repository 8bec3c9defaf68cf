// Package changes reads what was written to some spans between two timestamps. Change feeds, the archive and
// incremental backups are built on it.
//
// It reads the MVCC versions that replicas keep anyway, so most commits do nothing for it, and a reader may start on
// any node at any timestamp whose history is still kept (package retention keeps it).
//
//	reader --"these spans, (after, through]"--> each node of its region     one message, however many ranges
//	       <--the changes, and the spans that the node could vouch for--
//	       --what is left--> those ranges' leaseholders, and again, until every key has been vouched for
//
// A replica vouches for its span if it has applied every write there will ever be at or below the timestamp: a
// follower by its closed timestamp, and a leaseholder by its lease (kv/replica/changes.go). The reader keeps no state
// about ranges, only the keys that nobody has vouched for yet. So splits, merges and failovers need no special case.
//
// A range that has not been written since the start of the interval costs one look at its state in memory.
package changes

import (
	"context"
	"sync"
	"sync/atomic"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/disk/mvcc"
	"regionfast/internal/kv"
	"regionfast/internal/kv/rpc"
)

// Config is what a Service needs.
type Config struct {
	Host      host.Host
	Network   host.Network
	Directory *directory.Map
	Sizes     rpc.SizeLimits
	// Nearby returns the live nodes of this region, this one included.
	Nearby func() []base.NodeID
	// Running reports whether a process answers.
	Running func(base.Process) bool
	// Survey looks at this node's replicas in the query's spans.
	Survey func(context.Context, kv.ChangeQuery) (Survey, error)
}

// Survey is what a node's replicas can vouch for.
type Survey struct {
	Parts     []Part          // in order of key
	Histories []*mvcc.History // for the caller to close
}

// Part is the keys of one replica, and what it knows of them.
type Part struct {
	Span   base.Span
	Status Status
	// History is nil if the range has not been written in the query's time.
	History *mvcc.History
}

// Status says whether a replica can answer a query.
type Status uint8

// The statuses.
const (
	Unresolved Status = 0 // it may lack writes, so ask again or ask another
	Resolved   Status = 1 // it has every write
	Collected  Status = 2 // it holds the lease, and versions that the query needs are gone
)

// Service is one node's reader of changes, and answers the readers of other nodes. It is safe for concurrent use.
type Service struct {
	cfg     Config
	life    context.Context
	serving atomic.Int32 // requests under way

	mu     sync.Mutex
	lastID uint64
	reads  map[uint64]*read
}

// New returns a service, whose work for other nodes ends with life.
func New(life context.Context, cfg Config) *Service {
	return &Service{cfg: cfg, life: life, reads: map[uint64]*read{}}
}

// message is a request or a reply.
type message struct {
	read    uint64 // names the read at the node that asks
	round   int    // of that read
	isReply bool
	// query is the request. In a reply, Spans are the keys that the node vouches for, up to Through.
	query kv.ChangeQuery

	changes   []kv.Change // in order of key
	more      bool        // the node stopped for want of room or time, and should be asked again
	collected []base.Span
	tooLarge  bool // the changes of one key in one tick do not fit in a message
}

func (m *message) Code(c *codec.Coder) {
	codec.Uint(c, &m.read)
	codec.Uint(c, &m.round)
	c.Spans(&m.query.Spans)
	codec.Uint(c, &m.query.After)
	codec.Uint(c, &m.query.Through)
	codec.Uint(c, &m.query.Mode)
	codec.Uint(c, &m.query.MaxBytes)
	if !c.Bool(&m.isReply) {
		return
	}
	codec.Slice(c, &m.changes, (*kv.Change).Code)
	c.Bool(&m.more)
	c.Spans(&m.collected)
	c.Bool(&m.tooLarge)
}

// maxServing bounds the requests that a node works on at once. Another gets an empty reply, and is sent again.
const maxServing = 32

// Receive takes a message for host.ChangesPort.
func (s *Service) Receive(from base.Process, data []byte) {
	m := new(message)
	switch {
	case codec.Decode(data, m) != nil:
	case m.isReply:
		s.deliver(from.Node, m)
	case s.serving.Add(1) > maxServing:
		s.serving.Add(-1)
		s.send(from.Node, emptyReply(m))
	default:
		s.cfg.Host.Go(func() {
			defer s.serving.Add(-1)
			s.send(from.Node, s.answer(m))
		})
	}
}

func (s *Service) send(to base.NodeID, m *message) {
	data := codec.Append(nil, m)
	if m.isReply && len(data) > s.cfg.Sizes.Batch() {
		m.omitPrevious(s.cfg.Sizes.Page())
		data = codec.Append(data[:0], m)
	}
	if m.isReply && len(data) > s.cfg.Sizes.Batch() {
		m = emptyReply(m)
		m.tooLarge = true
		data = codec.Append(nil, m)
	}
	s.cfg.Network.Send(to, host.Bulk, host.ChangesPort, data)
}

// omitPrevious leaves out the replaced rows of over some size. One row always fits in a message, but two may not.
func (m *message) omitPrevious(size int) {
	for i := range m.changes {
		if change := &m.changes[i]; len(change.Previous) > size {
			change.Previous = nil
			change.PreviousOmitted = true
		}
	}
}

func emptyReply(request *message) *message {
	reply := &message{read: request.read, round: request.round, isReply: true, query: request.query}
	reply.query.Spans = nil
	return reply
}
