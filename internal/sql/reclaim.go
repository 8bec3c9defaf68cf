package sql

import (
	"cmp"
	"slices"
	"time"
)

// This file keeps one role, or one session, from having the node's memory for statements to itself. There are no fixed
// shares, since most clusters have one role for their application, and its statement may use all that is free. But when
// a statement finds none free, whoever holds far more than it asks for is stopped instead.

const (
	// unfairFactor is how many times as much the other must hold. Two that hold about as much never stop each other.
	unfairFactor = 2
	// A statement waits for reclaimRounds of reclaimRound each. A connection that is not reading takes a second to end.
	reclaimRounds = 6
	reclaimRound  = 500 * time.Millisecond
	// gentleRounds only cancel a running statement. What its session keeps after that costs it its connection.
	gentleRounds = 2
)

// reclaim stops other sessions until the pool has so many bytes free, and reports whether it now has.
func (s *Session) reclaim(bytes int64) bool {
	pool := &s.engine.budget
	fits := func() bool { return pool.Used()+bytes <= pool.Limit }
	for round := 0; round < reclaimRounds && !fits(); round++ {
		hogs := s.hogs(bytes)
		if hogs == nil {
			break
		}
		for _, hog := range hogs {
			s.engine.config.Log.Warn("stopping a session, as it keeps others from the memory for statements",
				"pid", hog.id, "user", hog.user, "held_mib", hog.weight()>>20)
			hog.evict(round >= gentleRounds)
		}
		for end := time.Now().Add(reclaimRound); !fits() && time.Now().Before(end); time.Sleep(time.Millisecond) {
			if s.running && s.ctx.Err() != nil {
				return false
			}
		}
	}
	return fits()
}

// weight is about how much memory would be freed if the session ended. Any goroutine may call it.
func (s *Session) weight() int64 { return s.account.Held() + s.holds.pinned.Load() }

// hogs returns the sessions that must give way for this one to have so many bytes more, or nil if they would not do.
func (s *Session) hogs(bytes int64) (chosen []*Session) {
	type holder struct {
		*Session
		weight int64
	}
	e := s.engine
	byRole := e.statements.pinnedByRole()
	var holders []holder
	for _, other := range e.sessionList.all() {
		byRole[other.loginRole] += other.account.Held()
		// A commit goes on without its session. And no ordinary role may stop a superuser.
		if other != s && other.weight() > 0 && !other.committing.Load() && (s.superuser || !other.superuser) {
			holders = append(holders, holder{other, other.weight()})
		}
	}
	slices.SortFunc(holders, func(a, b holder) int { return cmp.Compare(b.weight, a.weight) })
	lacking := e.budget.Used() + bytes - e.budget.Limit
	for _, h := range holders {
		unfair := byRole[h.loginRole] > unfairFactor*(byRole[s.loginRole]+bytes)
		if h.loginRole == s.loginRole { // it need only be true of one session, since the role is competing with itself
			unfair = h.weight > max(e.budget.Limit/2, unfairFactor*(s.weight()+bytes))
		}
		if !unfair {
			continue
		}
		chosen = append(chosen, h.Session)
		byRole[h.loginRole] -= h.weight
		lacking -= h.weight
		if lacking <= 0 {
			return chosen
		}
	}
	return nil
}
