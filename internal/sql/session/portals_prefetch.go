package session

import (
	"regionfast/internal/base/prefetch"
)

// A node has thousands of sessions, so each has left the processor's caches by the time that it wakes. A transfer then
// touches some hundreds of its lines, in some dozens of objects, and would wait for each in turn.

// ListMemory adds to a list the objects that each batch of a session uses. The caller fetches them at every wake-up.
func ListMemory(s *Session, list *prefetch.List) {
	list.Add(s, s.presence.ctx, s.presence.ctx.Done(), s.env.Work)
	s.settings.current.ListMemory(list)
	s.runner.ticket.ListMemory(list)
	s.pin.ListMemory(list)
	s.portals.checked.reads.path.ListMemory(list)
}

// Warm asks the processor for the other memory that a batch of about so many requests will use.
func (s *Session) Warm(requests int) {
	for _, p := range s.portals.recent.statements {
		prefetch.Value(p)
	}
	prefetch.RoomFor(s.batch.steps, requests+1)
	prefetch.RoomFor(s.runner.names, requests/2)
	prefetch.Room(s.portals.portal.formats)
	prefetch.Room(s.out.fields)
	s.pin.Warm()
	s.locks.Warm()
	s.portals.warmForStatements()
	if requests > requestsOfAStatement {
		s.run.WarmWrites()
	}
}

// requestsOfAStatement is a Parse, a Bind, a Describe, an Execute and a Sync.
const requestsOfAStatement = 5

// OnWake says what to fetch after a wait in the middle of a batch: a list that has had ListMemory, and then whatever a
// function does. The list is held by value, so that no cold pointer is followed to find it.
func (s *Session) OnWake(objects prefetch.List, warmClient func()) {
	s.bound.warm = func() {
		objects.Fetch()
		warmClient()
		s.portals.warmLists()
	}
}

// warmAfterWait is kv.Options.Warm until OnWake is called.
func (ps *portals) warmAfterWait() {
	prefetch.Value(ps.s)
	ps.warmLists()
}

func (ps *portals) warmLists() {
	s := ps.s
	prefetch.RoomFor(s.batch.steps, len(s.batch.steps))
	s.pin.Warm()
	if !s.presence.committing.Load() {
		ps.warmForStatements()
	}
}

func (ps *portals) warmForStatements() {
	s := ps.s
	prefetch.Room(ps.portal.values)
	prefetch.Room(s.out.row)
	prefetch.Room(s.out.ends)
	prefetch.Room(s.out.values)
	prefetch.RoomFor(s.out.scratch, 64)
	s.run.Warm()
}

// recentStatements are the named statements that the session has last looked up in its map. A look in that takes five
// misses in a row, which cannot be asked for ahead.
type recentStatements struct {
	ends       [12]uint16 // of the names, which are often long and alike until there
	names      [12]string // about as many as the transactions of one service have
	statements [12]*prepared
	next       int // the place that is used next
}

// maxRecentName bounds their names, whose memory nothing counts.
const maxRecentName = 128

func (r *recentStatements) find(name string) *prepared {
	end := endOfName(name)
	for i := range r.ends {
		if r.ends[i] == end && r.names[i] == name {
			return r.statements[i]
		}
	}
	return nil
}

func endOfName(name string) uint16 {
	if len(name) < 2 {
		return 0
	}
	return uint16(name[len(name)-2])<<8 | uint16(name[len(name)-1])
}

func (r *recentStatements) add(name string, p *prepared) {
	r.ends[r.next] = endOfName(name)
	r.names[r.next] = name
	r.statements[r.next] = p
	r.next = (r.next + 1) % len(r.names)
}
