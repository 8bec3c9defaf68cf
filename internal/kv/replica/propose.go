package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/kv/replica/loop"
	"regionfast/internal/kv/replica/state"
)

// propose queues a command for the log. All of a turn's go to each follower in one message.
func (l *leader) propose(command *state.Command) {
	l.proposeEntry(raftpb.Entry{Data: l.shard.encode(command)})
}

// proposeSoon queues a command that nobody is waiting for. It rides with the next one that somebody is, which
// saves a whole round of messages, or else goes by itself after a while.
func (l *leader) proposeSoon(command *state.Command) {
	if len(l.deferred) == 0 {
		l.deferredAt = l.shard.loop.Now
	}
	l.deferred = append(l.deferred, raftpb.Entry{Data: l.shard.encode(command)})
	if !l.unclosed {
		l.r.tickIn(idleTick)
	}
}

// maxKeptDeferred is the most room that a leader keeps for deferred entries.
const maxKeptDeferred = 16

// proposeDeferred must come before any other proposal: the lock table counts on the log's order.
func (l *leader) proposeDeferred() {
	if len(l.deferred) == 0 {
		return
	}
	for _, e := range l.deferred {
		l.r.raft.Propose(e)
	}
	l.deferred = loop.Emptied(l.deferred)
	if cap(l.deferred) > len(l.fewDeferred) {
		clear(l.fewDeferred[:]) // which it has outgrown
	}
	if cap(l.deferred) > maxKeptDeferred {
		l.deferred = l.fewDeferred[:0]
	}
	l.deferUpdate()
}

// proposeEntry sets no timer. The visits that deferUpdate brings see to whatever is left unfinished.
func (l *leader) proposeEntry(e raftpb.Entry) {
	l.proposeDeferred()
	l.r.raft.Propose(e)
	l.deferUpdate()
}
