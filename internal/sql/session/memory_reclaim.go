package session

import (
	"cmp"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/sql/catalog"
)

// This file keeps one role, or one session, from having the node's memory for statements, that for transactions, or the
// room for spilled rows, to itself. There are no fixed shares, since most clusters have one role for their application,
// and its statement may use all that is free. But when a statement finds none free, whoever holds far more than it asks
// for is stopped instead.

const (
	// unfairFactor is how many times as much the other must hold. Two that hold about as much never stop each other.
	unfairFactor = 2
	// A statement waits for reclaimRounds of reclaimRound each. A connection that is not reading takes a second to end.
	reclaimRounds = 6
	reclaimRound  = 500 * time.Millisecond
	// gentleRounds only cancel a running statement. What its session keeps after that costs it its connection.
	gentleRounds = 2
)

// contested is one of those three. Any goroutine may call its functions.
type contested struct {
	name  string // for the log, unless it is memory
	limit int64
	used  func() int64
	// held is what a session has to itself, and weight about how much would be freed if it ended.
	held, weight func(*Session) int64
	shared       func() map[catalog.ID]int64 // what each role's sessions hold together, besides
}

// reclaim is makeRoom for the memory for statements.
func (m *sessionMemory) reclaim(bytes int64) bool {
	e := m.s.engine
	return m.makeRoom(bytes, contested{
		limit: e.budget.Limit(), used: e.budget.Used, shared: e.statements.pinnedByRole,
		held:   func(s *Session) int64 { return s.account.Held() },
		weight: func(s *Session) int64 { return s.account.Held() + s.memory.holds.pinned.Load() },
	})
}

// reclaimFiles is makeRoom for the room on the disk.
func (m *sessionMemory) reclaimFiles(bytes int64) bool {
	folder := m.s.engine.config.Spilling.Folder
	held := func(s *Session) int64 { return s.memory.holds.files.Used() }
	return m.makeRoom(bytes, contested{
		name: "room for temporary files", limit: folder.Room(), used: folder.Used, held: held, weight: held,
		shared: noneShared,
	})
}

func noneShared() map[catalog.ID]int64 { return map[catalog.ID]int64{} }

// txnHolder is the session as a kv.Holder.
type txnHolder struct{ s *Session }

func (h txnHolder) Took(bytes int64) { h.s.memory.holds.txns.Add(bytes) }

func (h txnHolder) Reclaim(bytes, limit int64, used func() int64) bool {
	held := func(s *Session) int64 { return s.memory.holds.txns.Load() }
	return h.s.memory.makeRoom(bytes, contested{
		limit: limit, used: used, held: held, weight: held,
		shared: noneShared,
	})
}

func (h txnHolder) Party() base.Party {
	if h.s.account.Reclaim == nil { // it has no client, so it is never idle
		return base.Party{}
	}
	return base.Party{Role: h.s.login.loginRole, Superuser: h.s.login.superuser}
}

func (h txnHolder) GiveWay() {
	s := h.s
	if s.presence.committing.Load() { // that ends it soon enough
		return
	}
	s.engine.config.Log.Warn("stopping a session, as its locks keep others from a leaseholder's memory",
		"pid", s.id, "user", s.login.user)
	s.presence.evict(true)
}

// makeRoom stops other sessions until so many bytes are free, and reports whether they now are.
func (m *sessionMemory) makeRoom(bytes int64, pool contested) bool {
	s := m.s
	if s.account.Reclaim == nil { // it has no client, or runs in a group that must not wait for it
		return false
	}
	fits := func() bool { return pool.used()+bytes <= pool.limit }
	for round := 0; round < reclaimRounds && !fits(); round++ {
		hogs := m.hogs(bytes, pool)
		if hogs == nil {
			break
		}
		for _, hog := range hogs {
			s.engine.config.Log.Warn("stopping a session, as it keeps others from the node's "+cmp.Or(pool.name, "memory"),
				"pid", hog.id, "user", hog.login.user, "held_mib", pool.weight(hog)>>20)
			hog.presence.evict(round >= gentleRounds)
		}
		for end := time.Now().Add(reclaimRound); !fits() && time.Now().Before(end); time.Sleep(time.Millisecond) {
			if s.presence.running && s.presence.ctx.Err() != nil {
				return false
			}
		}
	}
	return fits()
}

// hogs returns the sessions that must give way for this one to have so many bytes more, or nil if they would not do.
func (m *sessionMemory) hogs(bytes int64, pool contested) (chosen []*Session) {
	s := m.s
	type holder struct {
		*Session
		weight int64
	}
	byRole := pool.shared()
	var holders []holder
	for _, other := range s.engine.memoryHolders() {
		byRole[other.login.loginRole] += pool.held(other)
		// A commit goes on without its session. And no ordinary role may stop a superuser.
		if other != s && pool.weight(other) > 0 && !other.presence.committing.Load() &&
			(s.login.superuser || !other.login.superuser) {
			holders = append(holders, holder{other, pool.weight(other)})
		}
	}
	slices.SortFunc(holders, func(a, b holder) int { return cmp.Compare(b.weight, a.weight) })
	lacking := pool.used() + bytes - pool.limit
	for _, h := range holders {
		unfair := byRole[h.login.loginRole] > unfairFactor*(byRole[s.login.loginRole]+bytes)
		// It need only be true of one session, since the role is competing with itself.
		if h.login.loginRole == s.login.loginRole {
			unfair = h.weight > max(pool.limit/2, unfairFactor*(pool.weight(s)+bytes))
		}
		if !unfair {
			continue
		}
		chosen = append(chosen, h.Session)
		byRole[h.login.loginRole] -= h.weight
		lacking -= h.weight
		if lacking <= 0 {
			return chosen
		}
	}
	return nil
}
