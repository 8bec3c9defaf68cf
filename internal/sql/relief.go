package sql

import (
	"cmp"
	"slices"

	"regionfast/internal/sql/budget"
)

// This file is the last line of defence, for memory that the count (package budget) has missed. The node watches its
// heap, and calls Relieve while that is too large.

// leastCulprit is how much a session must hold, or its transaction have handled, to be stopped. A transfer counts as
// nothing by either measure, so it goes on even if the memory is held by something that is not SQL at all.
const leastCulprit = 4 << 20

// Relieve stops the sessions that are most likely to be holding so many bytes too much, and returns how many. A running
// statement is cancelled with 53200. A session that is idle, or has ignored an earlier call, loses its connection.
func (e *Engine) Relieve(excess int64) (stopped int) {
	type suspect struct {
		*Session
		held, work int64
	}
	var suspects []suspect
	for _, s := range e.sessionList.all() {
		held := s.account.Held()
		work := s.account.Work()
		if max(held, work) >= leastCulprit && !s.committing.Load() { // a commit goes on without its session
			suspects = append(suspects, suspect{s, held, work})
		}
	}
	// Work that has been done may have left nothing behind, as in a long export, so it counts for less, and only up to
	// a point.
	likely := func(s suspect) int64 { return s.held + min(s.work/4, excess) }
	slices.SortFunc(suspects, func(a, b suspect) int { return cmp.Compare(likely(b), likely(a)) })
	for left := excess; stopped < len(suspects) && left > 0; stopped++ {
		s := suspects[stopped]
		e.config.Log.Warn("stopping a session, as the node is short of memory", "pid", s.id, "user", s.user,
			"held_mib", s.held>>20, "handled_mib", s.work>>20)
		s.evict(false)
		left -= likely(s)
	}
	return stopped
}

// evict cancels the session's statement. If it has none, or if firmly is set, it ends the connection.
func (s *Session) evict(firmly bool) {
	const patience = 5 // calls, for a statement to notice that it has been cancelled
	s.mu.Lock()
	s.evictions++
	terminate := s.activity.terminate
	if s.running && s.evictions <= patience && !firmly {
		s.cancel()
		terminate = nil
	}
	s.mu.Unlock()
	if terminate != nil {
		terminate()
	}
}

// Evicted returns an error if Relieve or reclaim has stopped the session since its last batch began.
func (s *Session) Evicted() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.evictions == 0 {
		return nil
	}
	return budget.Exhausted().WithDetail("The node was short of memory, and this session was among the largest.")
}
