package loop

import (
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv/rpc"
)

// No client waits for the acknowledgement of a commit's outcome, which only lets the gateway forget the transaction.
// In a large cluster each would still be a packet of its own, and they are a fifth of those between gateways and
// leaseholders. So they wait for another reply to the same node, or for the next beat. All shards keep the same beat,
// and their messages then share a frame.

// laterBeat is well within the 0.7 s that a gateway still has before it sends an outcome again.
const laterBeat = 100 * time.Millisecond

// maxLaterBytes is some thousands of acknowledgements, which are worth a frame by themselves.
const maxLaterBytes = 32 << 10

// laterReplies is the peers for which a shard is holding replies back.
type laterReplies struct {
	peers []*Peer       // some may have been sent theirs already
	due   time.Duration // meaningless if there are no peers
}

// AcknowledgeLater answers a request with OK, within a beat.
func (l *Loop) AcknowledgeLater(from base.NodeID, q *rpc.Request) {
	if len(l.later.peers) == 0 {
		l.later.due = l.Now.Truncate(laterBeat) + laterBeat
	}
	reply := rpc.Reply{ID: q.ID}
	p := l.Peer(reply.Address(from, q.Via))
	if len(p.later.Written()) == 0 {
		l.later.peers = append(l.later.peers, p)
	}
	reply.AddTo(&p.later)
	if len(p.later.Written()) > maxLaterBytes {
		l.later.due = l.Now
	}
}

// releaseLater puts the peers that are owed replies in the outbox, if the beat has come, and reports whether it has.
func (l *Loop) releaseLater() (due bool) {
	if len(l.later.peers) == 0 || l.Now < l.later.due {
		return false
	}
	for _, p := range l.later.peers {
		l.outbox(p.Node)
	}
	l.later.peers = Emptied(l.later.peers)
	return true
}
