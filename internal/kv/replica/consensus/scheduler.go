package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/cluster/directory"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/kv/replica/observe"
)

// Scheduler holds the unfinished work of the groups that one task owns: those that have something to carry out, and
// what they may say only once the log is durable. All its groups share one log, and so one sync.
type Scheduler struct {
	// The simulator may set these before any group starts.
	Observer    observe.Observer
	AppendBytes int // replaces MaxAppendBytes

	Notary Notary // or nil; it must be set before any group starts too

	log      *raftlog.Log
	ready    []*Group
	unsynced []unsynced // in order of written
	parked   []parked
	outgoing Append // the one that is being sent
}

// NewScheduler returns a scheduler for groups of a log.
func NewScheduler(log *raftlog.Log) Scheduler { return Scheduler{log: log} }

// unsynced is word that must wait until the log is durable up to a point. It has a leader, messages or a call.
type unsynced struct {
	written uint64 // the log's Written, when it was queued
	group   *Group
	owner   Owner // the group's, which can be warmed without a look at the group

	// That the group's log reaches an index, to the leader of a term, which may be the group itself.
	leader      directory.ReplicaID
	term, index uint64

	// Messages to others, or from a library's node to itself.
	messages []raftpb.Message
	node     *library

	call func() // see AfterSync
}

func (g *Group) schedule() {
	if !g.scheduled {
		g.scheduled = true
		g.scheduler.ready = append(g.scheduler.ready, g)
	}
}

// Process has each group carry out what it has decided, until none has more to do.
func (s *Scheduler) Process() {
	for i := 0; i < len(s.ready); i++ { // the list grows meanwhile
		s.ready[i].Process()
	}
	clear(s.ready)
	s.ready = s.ready[:0]
}

// HasWork reports whether Process has anything to do.
func (s *Scheduler) HasWork() bool { return len(s.ready) > 0 }

// AwaitsSync reports whether anything waits for the log to be synced.
func (s *Scheduler) AwaitsSync() bool { return len(s.unsynced) > 0 }

func (g *Group) whenDurable(u unsynced) {
	u.written = g.scheduler.log.Written()
	u.group = g
	u.owner = g.owner
	g.scheduler.unsynced = append(g.scheduler.unsynced, u)
}

// AfterSync calls a function once all that the log now holds is durable, if the group is running then.
func (g *Group) AfterSync(call func()) { g.whenDurable(unsynced{call: call}) }

func (g *Group) sendWhenDurable(node *library, messages []raftpb.Message) {
	g.whenDurable(unsynced{node: node, messages: messages})
}

func (g *Group) acknowledgeWhenDurable(leader directory.ReplicaID) {
	g.whenDurable(unsynced{leader: leader, term: g.term, index: g.log.LastIndex()})
}

// Synced says what was waiting for the log to be durable up to a point.
func (s *Scheduler) Synced(synced uint64) {
	if len(s.parked) > 0 {
		s.unpark()
	}
	done := 0
	for ; done < len(s.unsynced) && s.unsynced[done].written <= synced; done++ {
		s.unsynced[done].owner.Warm()
	}
	if done == 0 {
		return
	}
	for i := range done {
		u := &s.unsynced[i]
		u.group.onDurable(u)
	}
	left := copy(s.unsynced, s.unsynced[done:])
	clear(s.unsynced[left:])
	s.unsynced = s.unsynced[:left]
}

func (g *Group) onDurable(u *unsynced) {
	switch {
	case !g.running:
	case u.leader == g.id:
		if g.lead != nil && g.term == u.term {
			g.lead.synced = u.index
			g.scheduleCount()
		}
	case u.leader != 0:
		g.acknowledge(u.leader, u.term, u.index)
	case u.call != nil:
		u.call()
	default:
		node := u.node // a step may add to the list that u points into
		for _, m := range u.messages {
			if m.To != uint64(g.id) {
				g.sendForLibrary(m)
			} else if node == nil {
				g.countVote(&m)
			} else if g.library == node {
				g.stepLibrary(m)
			}
		}
	}
}
