package loop

import (
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/kv/admission"
	"regionfast/internal/kv/replica/wire"
	"regionfast/internal/kv/rpc"
)

// Peer is what a loop has for another node, or for this one's gateway.
type Peer struct {
	Node                base.NodeID
	index               int // in Loop.peerList
	live, bulk, replies codec.Coder
	votes               codec.Coder
	later               codec.Coder // replies that can wait: see later.go
	unsent              bool
	grantedAt           time.Duration // when its gateway was last told its credits
}

// PerPeer is some other part's own state for each of a loop's peers. It is found without a second look in a map.
type PerPeer[T any] struct{ all []*T }

// Of returns a peer's, which is zero at first.
func (t *PerPeer[T]) Of(p *Peer) *T {
	for len(t.all) <= p.index {
		t.all = append(t.all, new(T))
	}
	return t.all[p.index]
}

// Flush sends what has gathered.
func (l *Loop) Flush() {
	beat := l.releaseLater()
	for _, p := range l.unsent {
		if beat || len(p.replies.Written()) > 0 {
			l.sendBuffer(p.Node, host.Unhurried, host.ReplyPort, &p.later)
		}
		l.sendBuffer(p.Node, host.Control, l.Port, &p.votes)
		l.addGrant(p)
		l.sendBuffer(p.Node, host.Live, host.ReplyPort, &p.replies)
		l.sendBuffer(p.Node, host.Live, l.Port, &p.live)
		p.unsent = false
	}
	l.unsent = Emptied(l.unsent)
}

// Peer returns the outboxes for a node, which it makes at the first call.
func (l *Loop) Peer(node base.NodeID) *Peer {
	recent := &l.recent[int(node)%len(l.recent)]
	if *recent != nil && (*recent).Node == node {
		return *recent
	}
	p := l.peers[node]
	if p == nil {
		p = &Peer{Node: node, index: len(l.peerList)}
		l.peers[node] = p
		l.peerList = append(l.peerList, p)
	}
	*recent = p
	return p
}

// Peers returns every node that Peer has been called for, in that order. The caller must not change the list.
func (l *Loop) Peers() []*Peer { return l.peerList }

// outbox returns a peer whose buffers are sent at the end of the turn.
func (l *Loop) outbox(node base.NodeID) *Peer {
	p := l.Peer(node)
	if !p.unsent {
		p.unsent, l.unsent = true, append(l.unsent, p)
	}
	return p
}

// Send queues a message for another replica, or for the same shard of another node.
func (l *Loop) Send(to base.NodeID, m *wire.Message) {
	class := host.Live
	buffer := &l.outbox(to).live
	if m.EndsLease() {
		m.Past = l.cfg.Clock.Past()
	}
	if m.OfElection() {
		class = host.Control
		buffer = &l.outbox(to).votes
	}
	earlier := buffer.BeginSized()
	m.Code(buffer)
	buffer.EndSized(earlier)
	l.sendIfFull(to, class, l.Port, buffer, earlier)
}

// SendAppend is Send for an append.
func (l *Loop) SendAppend(a *wire.Append) {
	buffer := &l.outbox(a.To.Node()).live
	earlier := buffer.BeginSized()
	a.Code(buffer)
	buffer.EndSized(earlier)
	l.sendIfFull(a.To.Node(), host.Live, l.Port, buffer, earlier)
}

// SendAck is Send for an acknowledgement.
func (l *Loop) SendAck(a *wire.Ack) {
	buffer := &l.outbox(a.To.Node()).live
	earlier := buffer.BeginSized()
	a.Code(buffer)
	buffer.EndSized(earlier)
	l.sendIfFull(a.To.Node(), host.Live, l.Port, buffer, earlier)
}

// Reply queues an answer for a gateway.
func (l *Loop) Reply(to base.NodeID, reply *rpc.Reply) {
	if notice := reply.Notice(); notice != nil {
		l.queueReply(to, notice)
	}
	l.queueReply(to, reply)
}

func (l *Loop) queueReply(to base.NodeID, reply *rpc.Reply) {
	buffer := &l.outbox(to).replies
	earlier := len(buffer.Written())
	reply.AddTo(buffer)
	l.sendIfFull(to, host.Live, host.ReplyPort, buffer, earlier)
}

// SendBulk queues a message for catching up, and returns its size. It leaves with the next EndBulk.
func (l *Loop) SendBulk(m *wire.Message) int {
	buffer := &l.outbox(m.Receiver().Node()).bulk
	before := buffer.BeginSized()
	m.Code(buffer)
	buffer.EndSized(before)
	size := len(buffer.Written()) - before
	l.sendIfFull(m.Receiver().Node(), host.Bulk, l.Port, buffer, before)
	return size
}

// EndBulk sends what SendBulk has queued for a node at once, followed by a last message.
func (l *Loop) EndBulk(to base.NodeID, last *wire.Message) {
	bulk := &l.outbox(to).bulk
	start := bulk.BeginSized()
	last.Code(bulk)
	bulk.EndSized(start)
	l.sendBuffer(to, host.Bulk, l.Port, bulk)
}

// SendLarge sends a message by itself on the Bulk connection, after the live messages that were queued before it.
func (l *Loop) SendLarge(to base.NodeID, m *wire.Message) {
	l.sendBuffer(to, host.Live, l.Port, &l.outbox(to).live)
	l.cfg.Network.Send(to, host.Bulk, l.Port, codec.AppendSized(nil, m))
}

// maxReplyBatch keeps large replies in messages of their own. No reply is taken until its whole message has come, so on
// a slow link several readers would otherwise time out together, with none served.
const maxReplyBatch = 256 << 10

// sendIfFull empties a buffer whose last message has made it too long to send as one. The earlier messages take
// so many bytes.
func (l *Loop) sendIfFull(to base.NodeID, class host.Class, port host.Port, buffer *codec.Coder, earlier int) {
	full := l.cfg.Limits.Sizes.Batch()
	if port == host.ReplyPort { // any reader can make these large, and each message is in memory several times over
		full = min(l.cfg.Limits.Sizes.Page(), maxReplyBatch)
	}
	if messages := buffer.Written(); earlier > 0 && len(messages) > full {
		l.cfg.Network.Send(to, class, port, messages[:earlier])
		l.cfg.Network.Send(to, class, port, messages[earlier:])
		buffer.Reset()
	}
}

func (l *Loop) sendBuffer(to base.NodeID, class host.Class, port host.Port, buffer *codec.Coder) {
	if message := buffer.Written(); len(message) > 0 {
		l.cfg.Network.Send(to, class, port, message)
		buffer.Reset()
	}
}

// addGrant adds the gateway's credits to the replies that are about to be sent to it, as often as they can change.
func (l *Loop) addGrant(p *Peer) {
	if len(p.replies.Written()) == 0 || l.cfg.Grantor == nil || l.Now-p.grantedAt < admission.ObserveEvery {
		return
	}
	p.grantedAt = l.Now
	grant := rpc.Reply{Status: rpc.Grant, Credits: l.cfg.Grantor.Grant()}
	grant.AddTo(&p.replies)
}
