package session

import (
	"context"
	"crypto/rand"

	"regionfast/internal/sql/budget"
)

// This file serves the protocol's cancel requests. One comes on a connection of its own, which a load balancer may
// give to any node.

// CancelKey proves that a cancel request comes from a session's own client.
type CancelKey [4]byte

// NewCancelKey makes the session reachable by cancel requests, and returns the key that they must have.
func (s *Session) NewCancelKey() CancelKey {
	key := new(CancelKey)
	rand.Read(key[:])
	s.presence.mu.Lock()
	defer s.presence.mu.Unlock()
	s.presence.activity.cancelKey = key
	return *key
}

// CancelHere cancels the statement of a session of this node, if the key is its own. It reports whether the node has
// such a session.
func (e *Engine) CancelHere(pid uint32, key CancelKey) bool {
	return e.Signal(Signal{PID: pid, Key: &key}) != NoSuchSession
}

// CancelElsewhere is CancelHere on the node that has the session. The protocol tells the client of no outcome.
func (e *Engine) CancelElsewhere(ctx context.Context, pid uint32, key CancelKey) {
	if peers := e.config.Peers; peers != nil {
		_, _ = peers.Signal(ctx, Signal{PID: pid, Key: &key})
	}
}

// evict cancels the session's statement. If it has none, or if firmly is set, it ends the connection. A shipped
// transaction has none, and ends with its statement.
func (pr *presence) evict(firmly bool) {
	const patience = 5 // calls, for a statement to notice that it has been cancelled
	pr.mu.Lock()
	pr.evictions++
	terminate := pr.activity.terminate
	if pr.running && (pr.evictions <= patience && !firmly || terminate == nil) {
		pr.cancel()
		terminate = nil
	}
	pr.mu.Unlock()
	if terminate != nil {
		terminate()
	}
}

// Evicted returns an error if Relieve or reclaim has stopped the session since its last batch began.
func (s *Session) Evicted() error {
	s.presence.mu.Lock()
	defer s.presence.mu.Unlock()
	if s.presence.evictions == 0 {
		return nil
	}
	return budget.Exhausted().WithDetail(
		"Memory or room for temporary files was short, and this session was among the largest, or one of a crowd.")
}
