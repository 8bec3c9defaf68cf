package session

import (
	"maps"
	"slices"
	"sync"

	"regionfast/internal/sql/budget"
)

// The executor of hot rows has a session for each transaction that any gateway has shipped to it. Those have no
// connection, and are not in the list of sessions. This file has them counted, and stopped, as the others are.

// memberList is the sessions of a node's shipped transactions. It is safe for concurrent use.
type memberList struct {
	mu       sync.Mutex
	sessions map[*Session]struct{}
}

func (l *memberList) add(s *Session) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.sessions == nil {
		l.sessions = map[*Session]struct{}{}
	}
	l.sessions[s] = struct{}{}
}

func (l *memberList) remove(s *Session) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.sessions, s)
}

// memoryHolders returns the sessions that may be stopped for their memory.
func (e *Engine) memoryHolders() []*Session {
	all := e.sessionList.all()
	e.members.mu.Lock()
	defer e.members.mu.Unlock()
	return slices.AppendSeq(all, maps.Keys(e.members.sessions))
}

// beginAsMember counts a shipment of so many bytes, and the rows that it will keep, against the session's role. The
// session can then be stopped, until it is taken off the engine's list of members.
func (m *sessionMemory) beginAsMember(shipmentBytes int) error {
	const copies = 2 // one as it has arrived, and one decoded
	s := m.s
	s.login.noteMembersRank()
	s.engine.members.add(s)
	var share budget.Share
	count := func(rowBytes int) error { return share.Resize(&s.account, copies*shipmentBytes+rowBytes) }
	s.runner.member.CountMemory(count)
	return count(0)
}
