package route

import (
	"slices"

	"regionfast/internal/codec"
	"regionfast/internal/rpc"
)

// Receive takes a message for host.ReplyPort.
func (r *Router) Receive(message []byte) {
	for c := codec.Reader(message); c.More(); {
		var reply rpc.Reply
		if reply.Code(c); c.Err() != nil {
			return
		}
		if reply.Status == rpc.Stored && !r.count(&reply) {
			continue
		}
		final := reply.Status != rpc.Waiting
		l := r.take(reply.ID, final)
		if l == nil {
			continue
		}
		call := l.call
		call.mu.Lock()
		if call.answered = append(call.answered, answer{l, reply}); final {
			call.inFlight--
		}
		wake := call.inFlight == 0 || reply.Status != rpc.OK
		call.mu.Unlock()
		if wake {
			call.Signal.Notify()
		}
	}
}

// count notes that a replica has synced a prepare. Once a majority has, with the leader among them, the
// prepare is committed in Raft, and count turns the reply into the one that the leader is about to send.
func (r *Router) count(reply *rpc.Reply) (committed bool) {
	l := r.take(reply.ID, false)
	if l == nil {
		return false
	}
	l.call.mu.Lock()
	defer l.call.mu.Unlock()
	l.stored = append(l.stored, *reply)
	i := slices.IndexFunc(l.stored, func(s rpc.Reply) bool { return len(s.Voters) > 0 })
	if i < 0 {
		return false
	}
	leader, votes := &l.stored[i], 0
	for _, voter := range leader.Voters {
		if slices.ContainsFunc(l.stored, func(s rpc.Reply) bool { return s.Replica == voter && s.Term == leader.Term && s.Index == leader.Index }) {
			votes++
		}
	}
	*reply = rpc.Reply{ID: reply.ID, Time: leader.Time}
	return votes > len(leader.Voters)/2
}
