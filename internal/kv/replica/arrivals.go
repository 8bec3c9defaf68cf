package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/probe"
	"regionfast/internal/kv/replica/loop"
	"regionfast/internal/kv/replica/participant"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/storage"
	"regionfast/internal/kv/replica/wire"
	"regionfast/internal/kv/rpc"
)

// What arrives is taken in batches: all are decoded, the memory that each will need is fetched, and then they are acted
// on in order. Appends and acknowledgements take a short path if nothing about them is unusual:
//
//	row --> arrivals --> warm --> takeAppend, takeAck --(anything unusual)--> dispatch

// arrivals is a batch. Its lists keep their room, so only a request allocates.
type arrivals struct {
	order    []arrival
	requests []*participant.Request
	messages []wire.Message
	appends  []wire.Append
	acks     []wire.Ack
	entries  []raftpb.Entry // of the appends, as far as they fit

	wanted     [warmBatch]want
	committing []*replica // the leaders that the acknowledgements may have given a majority
	typed      int        // how many appends and acknowledgements there have been, for Limits.GeneralEvery
}

// batchEntries is room for the entries of a batch of ordinary appends.
const batchEntries = 8 * warmBatch

// arrival is one of a batch.
type arrival struct {
	kind    wire.Kind
	heard   bool  // see shard.hears
	needs   parts // of the replica
	index   int   // in the list for its kind
	of      base.RangeID
	replica *replica // as of the batch's start, so it may have gone or come since
	from    base.Process
	at      time.Duration
}

// receive reads a request, or a row of messages.
func (s *shard) receive(e *loop.Event) {
	a := arrival{from: e.From, at: e.At, heard: s.hears(e.From)}
	if rpc.IsRequest(e.Message) {
		s.receiveOne(e.Message, a)
		return
	}
	for message := range codec.EachSized(e.Message) {
		s.receiveOne(message, a)
	}
}

func (s *shard) receiveOne(message []byte, a arrival) {
	c, b := &s.messages, &s.batch
	c.Borrow(message)
	s.read(c, &a)
	if c.Finish() != nil {
		s.cfg.Unreadable(a.from.Node, s.loop.Port)
		return
	}
	s.finder.expect(a.of)
	b.order = append(b.order, a)
	if len(b.order) == warmBatch {
		s.takeArrived()
	}
}

// read adds a message to the list for its kind.
func (s *shard) read(c *codec.Coder, a *arrival) {
	b := &s.batch
	codec.Uint(c, &a.kind)
	switch a.kind {
	case wire.AppendKind:
		m := grow(&b.appends, &a.index)
		m.Entries = b.entries[len(b.entries):]
		m.Code(c)
		b.entries = b.entries[:min(len(b.entries)+len(m.Entries), cap(b.entries))]
		a.of = m.Range
		a.needs = logPart
	case wire.AckKind:
		m := grow(&b.acks, &a.index)
		m.Code(c)
		a.of = m.Range
		a.needs = ackPart
	case rpc.RequestTag:
		q := s.server.NewRequest()
		q.From, q.Arrived = a.from, s.loop.Now
		*grow(&b.requests, &a.index) = q
		q.Code(c)
		a.of = q.Range
		a.needs = statePart | attemptsPart
		if q.Kind == rpc.Prepare {
			a.needs |= logPart | followersPart
		}
	default:
		m := grow(&b.messages, &a.index)
		m.Kind = a.kind
		c.Keep()
		m.Code(c)
		a.of = m.Range
		a.needs = allParts
	}
}

// grow adds a zero item to a list, and returns it and its index.
func grow[T any](list *[]T, index *int) *T {
	var zero T
	*index = len(*list)
	*list = append(*list, zero)
	return &(*list)[*index]
}

func (s *shard) takeArrived() {
	b := &s.batch
	for i := range b.order {
		a := &b.order[i]
		b.wanted[i] = s.finder.want(a.of, a.needs)
		a.replica = b.wanted[i].replica
		if a.kind == wire.AckKind {
			b.wanted[i].from = b.acks[a.index].From
		}
	}
	warm(b.wanted[:len(b.order)])
	clear(b.wanted[:len(b.order)])
	for i := range b.order {
		s.takeArrival(&b.order[i])
	}
	warmAll(b.committing, statePart|unappliedPart|followersPart)

	b.order = loop.Emptied(b.order)
	b.requests = loop.Emptied(b.requests)
	b.messages = loop.Emptied(b.messages)
	b.appends = loop.Emptied(b.appends)
	b.acks = b.acks[:0]
	b.entries = loop.Emptied(b.entries)
	b.committing = loop.Emptied(b.committing)
}

func (s *shard) takeArrival(a *arrival) {
	b := &s.batch
	s.arrived = a.at
	if a.kind == rpc.RequestTag {
		s.work.Requests++
		q := b.requests[a.index]
		s.noteLoad(q, s.loop.Now-a.at)
		s.request(q)
		return
	}
	s.work.Messages++
	switch a.kind {
	case wire.AppendKind:
		m := &b.appends[a.index]
		if !s.isUsual(a, &m.Address) || !a.replica.takeAppend(a.from, m) {
			s.handOver(a.from, m.Message())
		}
	case wire.AckKind:
		m := &b.acks[a.index]
		if !s.isUsual(a, &m.Address) || !a.replica.takeAck(m) {
			s.handOver(a.from, m.Message())
		}
	default:
		s.dispatch(a.from, &b.messages[a.index])
	}
}

// isUsual reports whether dispatch would give a message straight to the arrival's replica.
func (s *shard) isUsual(a *arrival, m *wire.Address) bool {
	s.batch.typed++
	if every := s.cfg.Limits.GeneralEvery; every != 0 && s.batch.typed%every == 0 {
		return false
	}
	r := a.replica
	return r != nil && !r.gone && r.id == m.To && a.heard && !s.repair.Unconfirmed
}

func (s *shard) handOver(from base.Process, m wire.Message) {
	probe.Hit("an append or an acknowledgement takes the general path")
	s.dispatch(from, &m)
}

// maxPlainBytes, times consensus.MaxLate, bounds the memory that a follower's late entries keep.
const maxPlainBytes = 4 << 10

// isPlain reports whether a follower may apply an entry late. Whatever looks at a follower's records or rows calls
// ApplyLate first. Otherwise they wait for the leader's next update, which comes within closeAfter of any write.
func isPlain(e *raftpb.Entry) bool {
	return len(e.Data) <= maxPlainBytes && (storage.IsKind(e, state.Prepare) || storage.IsKind(e, state.Resolve))
}

// takeAppend takes plain entries for the end of a follower's log, and reports whether the append had only those.
func (r *replica) takeAppend(from base.Process, m *wire.Append) bool {
	for i := range m.Entries {
		if !isPlain(&m.Entries[i]) {
			return false
		}
	}
	if r.stall != nil || r.shard.store.syncer.IsBlocked() || !r.raft.AppendPlain(m.From, &m.Append) {
		return false
	}
	if !r.gone { // an earlier entry, which has committed, may have removed it
		r.follow(m.From, from.Incarnation)
	}
	return true
}

// takeAck takes an acknowledgement that tells a leader nothing but how far a current follower is, and reports whether
// it was one.
func (r *replica) takeAck(m *wire.Ack) bool {
	l := r.lead
	if l == nil || m.Term != r.term() {
		return false
	}
	f := l.follower(m.From)
	if f == nil || !f.current || f.lagging || f.missing || f.recoveries || m.Epoch != f.epoch {
		return false
	}
	had, scheduled := f.Match(), r.raft.Scheduled()
	r.raft.OnAck(&f.Progress, m.Index)
	l.noteProgress(f, had)
	l.sampleDecider()
	if b := &r.shard.batch; !scheduled && r.raft.Scheduled() {
		b.committing = append(b.committing, r)
	}
	return true
}
