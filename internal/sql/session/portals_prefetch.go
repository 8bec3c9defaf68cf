package session

import (
	"regionfast/internal/base/prefetch"
)

// A node has thousands of sessions, so each has left the processor's caches by the time that it wakes. A transfer then
// touches some hundreds of its lines, in some dozens of objects, and would wait for each in turn.

// Warm asks the processor for the memory that the session's next batch will use.
func (s *Session) Warm() {
	s.portals.warmCommon()
	for _, p := range s.portals.recent.statements {
		prefetch.Value(p)
	}
	prefetch.Room(s.runner.names)
	prefetch.Room(s.portals.portal.formats)
	prefetch.Room(s.out.fields)
}

// OnWake sets a function that does the same for the connection's memory, in the middle of a batch.
func (s *Session) OnWake(warm func()) { s.portals.warmClient = warm }

// warmAfterWait is kv.Options.Warm.
func (ps *portals) warmAfterWait() {
	ps.warmCommon()
	if ps.warmClient != nil {
		ps.warmClient()
	}
}

func (ps *portals) warmCommon() {
	s := ps.s
	prefetch.Value(s)
	s.runner.ticket.Warm()
	prefetch.Pointee(s.presence.ctx)
	prefetch.Value(s.env.Work)
	prefetch.Room(s.batch.steps)
	prefetch.Room(ps.portal.values)
	prefetch.Room(s.out.row)
	prefetch.Room(s.out.ends)
	prefetch.Room(s.out.values)
	prefetch.Room(s.out.scratch)
	s.pin.Warm()
	s.run.Warm()
}

// recentStatements are the named statements that the session has last looked up in its map. A look in that takes five
// misses in a row, which cannot be asked for ahead.
type recentStatements struct {
	names      [12]string // about as many as the transactions of one service have
	statements [12]*prepared
	next       int // the place that is used next
}

// maxRecentName bounds their names, whose memory nothing counts.
const maxRecentName = 128

func (r *recentStatements) find(name string) *prepared {
	for i := range r.names {
		if r.names[i] == name {
			return r.statements[i]
		}
	}
	return nil
}

func (r *recentStatements) add(name string, p *prepared) {
	r.names[r.next] = name
	r.statements[r.next] = p
	r.next = (r.next + 1) % len(r.names)
}
