package session

import (
	"cmp"
	"slices"
	"time"

	"regionfast/internal/sql/catalog"
)

// This file is the last line of defence, for memory that the count (package budget) has missed. The node watches its
// heap, and calls Relieve while that is too large.

// leastCulprit is how much a session must hold, or its transaction have handled, to be stopped. A transfer counts as
// nothing by either measure, so it goes on even if the memory is held by something that is not SQL at all.
const leastCulprit = 4 << 20

// SetStatementMemory replaces Config.StatementMemory.
func (e *Engine) SetStatementMemory(bytes int64) { e.budget.SetLimit(bytes) }

// Relieve stops the sessions that are most likely to be holding so many bytes too much, and returns how many. A running
// statement is cancelled with 53200. A session that is idle, or has ignored an earlier call, loses its connection.
func (e *Engine) Relieve(excess int64) (stopped int) {
	type suspect struct {
		*Session
		held, work int64
	}
	var suspects []suspect
	for _, s := range e.memoryHolders() {
		held := s.account.Held()
		work := s.account.Work()
		if max(held, work) >= leastCulprit && !s.presence.committing.Load() { // a commit goes on without its session
			suspects = append(suspects, suspect{s, held, work})
		}
	}
	// Work that has been done may have left nothing behind, as in a long export, so it counts for less, and only up to
	// a point.
	likely := func(s suspect) int64 { return s.held + min(s.work/4, excess) }
	slices.SortFunc(suspects, func(a, b suspect) int { return cmp.Compare(likely(b), likely(a)) })
	for left := excess; stopped < len(suspects) && left > 0; stopped++ {
		s := suspects[stopped]
		e.config.Log.Warn("stopping a session, as the node is short of memory", "pid", s.id, "user", s.login.user,
			"held_mib", s.held>>20, "handled_mib", s.work>>20)
		s.presence.evict(false)
		left -= likely(s)
	}
	return stopped
}

const (
	// A crowd is more than leastCrowd sessions of one role, which have been at their transactions for over crowdAge.
	// Fewer cannot hold much without being culprits. Payments end sooner, and a crowd takes longer to gather.
	leastCrowd = 16
	crowdAge   = time.Second
	// crowdBytes is what each of them is taken to hold.
	crowdBytes = 256 << 10
)

// ThinCrowds is for memory that is spread over thousands of sessions, each within its allowances and too small for
// Relieve. It stops the oldest transactions of the roles that have most, and returns how many. It cannot tell what they
// hold, so it is only for a node that would otherwise run out of memory.
func (e *Engine) ThinCrowds(excess int64) (stopped int) {
	type member struct {
		*Session
		since time.Time
	}
	now := e.config.WallClock()
	crowds := map[catalog.ID][]member{}
	for _, s := range e.memoryHolders() {
		a, running := s.presence.look()
		since := a.began
		if since.IsZero() && running {
			since = a.queried
		}
		switch held := s.account.Held(); {
		case s.presence.committing.Load():
		case held >= leastCulprit: // Relieve stops it
			excess -= held
		case !since.IsZero() && now.Sub(since) > crowdAge:
			crowds[s.login.loginRole] = append(crowds[s.login.loginRole], member{s, since})
		}
	}
	for _, crowd := range crowds {
		slices.SortFunc(crowd, func(a, b member) int { return a.since.Compare(b.since) })
	}
	byUser := map[string]int{}
	for ; excess > 0; excess -= crowdBytes {
		var largest []member
		for _, crowd := range crowds {
			if len(crowd) > len(largest) {
				largest = crowd
			}
		}
		if len(largest) <= leastCrowd {
			break
		}
		oldest := largest[0]
		crowds[oldest.login.loginRole] = largest[1:]
		oldest.presence.evict(true) // its stack would stay with its connection
		byUser[oldest.login.user]++
		stopped++
	}
	for user, count := range byUser {
		e.config.Log.Warn("stopping many small sessions, as the node is short of memory", "user", user, "sessions", count)
	}
	return stopped
}
