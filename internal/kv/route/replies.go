package route

import (
	"slices"
	"sync"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/base/probe"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/rpc"
)

// detachRows copies a reply's rows out of a message that is mostly other replies. A transaction counts only its own
// rows, and would otherwise keep the whole message alive with them.
func detachRows(reply *rpc.Reply, message []byte) {
	const shortMessage = 1 << 10
	if len(message) <= shortMessage {
		return
	}
	own := 0
	for i := range reply.Rows {
		own += len(reply.Rows[i].Key) + len(reply.Rows[i].Row)
	}
	if own >= len(message)/2 {
		return
	}
	copies := make([]byte, 0, own)
	for i := range reply.Rows {
		if row := &reply.Rows[i].Row; *row != nil {
			copies = append(copies, *row...)
			*row = slices.Clip(copies[len(copies)-len(*row):])
		}
	}
}

// sentLargeReplies reports whether a node has, or has begun to, within CallTimeout.
func (r *Router) sentLargeReplies(node base.NodeID, now time.Duration) bool {
	at, ok := r.largeRepliesAt.Load(node)
	return ok && now-at.(time.Duration) <= CallTimeout
}

// decoder is the memory in which replies are read. All its parts would escape from a stack.
type decoder struct {
	coder  codec.Coder
	reply  rpc.Reply
	voters [8]directory.ReplicaID
}

var decoders = sync.Pool{New: func() any { return new(decoder) }}

func (d *decoder) free() {
	*d = decoder{}
	decoders.Put(d)
}

// Receive takes a message for host.ReplyPort.
func (r *Router) Receive(from base.NodeID, message []byte) {
	now := r.cfg.Host.Now()
	if len(message) >= rpc.LargeReply {
		r.largeRepliesAt.Store(from, now)
	}
	d := decoders.Get().(*decoder)
	defer d.free()
	reply := &d.reply
	for coded := range codec.EachSized(message) {
		d.coder = *codec.Reader(coded)
		*reply = rpc.Reply{}
		reply.Voters = d.voters[:0]
		reply.Code(&d.coder)
		switch {
		case d.coder.Finish() != nil:
			r.cfg.Unreadable(from, host.ReplyPort)
		case reply.Status == rpc.Grant:
			r.takeGrant(from, reply)
		case reply.For != 0:
			r.passOn(from, reply)
		default:
			if reply.IsNotice() {
				r.largeRepliesAt.Store(from, now+reply.Foreseen)
			}
			detachRows(reply, message)
			r.wake(r.tables[reply.ID%tables].take(reply, now))
		}
	}
}

// take gives a reply to the call that waits for it, if any does.
func (t *table) take(reply *rpc.Reply, now time.Duration) wakeUp {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := t.find(reply.ID)
	if s == nil || reply.Status == rpc.Stored && !s.request.count(reply) {
		return wakeUp{}
	}
	c := s.request.call
	a := answer{subRequest: s.request, id: reply.ID, status: reply.Status, time: reply.Time}
	if c.Kind != rpc.Prepare && c.Kind != rpc.Resolve || reply.Committed || len(reply.Conflicts) > 0 {
		a.fullReply = replies.Get().(*rpc.Reply)
		*a.fullReply = *reply
		a.fullReply.Voters = nil
	}
	c.answered = append(c.answered, a)
	if reply.Status != rpc.Waiting {
		s.request.answeredAt = now
		t.remove(s)
		c.inFlight--
	}
	trouble := reply.Status != rpc.OK
	c.trouble = c.trouble || trouble
	if c.inFlight > 0 && !trouble {
		return wakeUp{}
	}
	return c.rouse()
}

func (r *Router) takeGrant(from base.NodeID, grant *rpc.Reply) {
	if grant.For != 0 {
		r.cfg.Limiter.TakeGrant(grant.For, grant.Credits)
		return
	}
	r.cfg.Limiter.TakeGrant(from, grant.Credits)
	r.proxy.noteGrant(from, grant.Credits)
}

// count adds a Stored to the sub-request's tally, and returns as tally.add does.
func (l *subRequest) count(reply *rpc.Reply) (committed bool) {
	if l.tally == nil {
		l.tally = tallies.Get().(*tally)
		*l.tally = tally{}
	}
	return l.tally.add(reply)
}

// tally counts the replicas that have synced one prepare.
type tally struct {
	stored []stored
	room   [5]stored // for stored, to spare an allocation

	// The leader's word, which says who counts. Until that has come there are no voters.
	leader stored
	voters []directory.ReplicaID
	seats  [5]directory.ReplicaID // for voters, likewise
	time   base.Timestamp
}

// stored is one replica's word that it has synced an entry.
type stored struct {
	replica     directory.ReplicaID
	term, index uint64
}

// add takes a Stored. Once a majority has synced the same entry, with the leader among them, the prepare is committed
// in Raft, and add turns the reply into the one that the leader is about to send.
func (t *tally) add(reply *rpc.Reply) (committed bool) {
	word := stored{reply.Replica, reply.Term, reply.Index}
	if t.stored == nil {
		t.stored = t.room[:0]
	}
	probe.HitIf(len(t.stored) > 0 && (word.term != t.stored[0].term || word.index != t.stored[0].index),
		"one prepare is acknowledged as two entries")
	t.stored = append(t.stored, word)
	if len(t.voters) == 0 && len(reply.Voters) > 0 {
		t.leader = word
		t.voters = append(t.seats[:0], reply.Voters...)
		t.time = reply.Time
	}
	votes := 0
	for _, voter := range t.voters {
		if slices.Contains(t.stored, stored{voter, t.leader.term, t.leader.index}) {
			votes++
		}
	}
	*reply = rpc.Reply{ID: reply.ID, Time: t.time}
	return votes > len(t.voters)/2
}
