// Package budget counts the memory that SQL holds on a node, so that a statement fails before the node does.
//
//	Pool (half of --memory) <-- Account (one session) <-- Share (a running statement, a cursor, the settings, ...)
//
// The first Allowance bytes of each Share are free. So a small transaction never touches the counter that all sessions
// share, and never fails because another session has taken all the memory. Only so many Shares at once have the whole
// Allowance, or thousands of sessions could fill a node with those alone. The others have the SmallAllowance.
//
// The counts are estimates, and some memory escapes them. Package session has a last line of defence for that (memory_relief.go).
// The rows that open transactions hold are counted apart, by package txn.
package budget

import (
	"sync/atomic"

	"regionfast/internal/kv"
	"regionfast/internal/sql/sqlerr"
)

const (
	// Allowance is how much a Share may hold beyond what it has taken from the Pool.
	Allowance = 256 << 10
	// SmallAllowance takes its place for holders of which there may be thousands, such as idle sessions.
	SmallAllowance = 32 << 10
)

// Pool is the memory that all of a node's sessions share. It is safe for concurrent use.
type Pool struct {
	limit atomic.Int64
	used  atomic.Int64

	allowances atomic.Int64 // how many Shares have the whole Allowance
}

// leastAllowances is how many whole Allowances even the smallest Pool has: 64 MiB. A larger one has as much as its Limit.
const leastAllowances = 256

// Limit returns how much may be taken.
func (p *Pool) Limit() int64 { return p.limit.Load() }

// SetLimit may be called at any time. What has been taken beyond a lower limit stays until it is released.
func (p *Pool) SetLimit(bytes int64) { p.limit.Store(bytes) }

// Used returns how much has been taken.
func (p *Pool) Used() int64 { return p.used.Load() }

// Take counts bytes as used until they are released. If that would pass the limit, it fails and counts nothing.
func (p *Pool) Take(bytes int64) error { return p.takeUpTo(p.Limit(), bytes) }

// TakeReserved is Take for a small need, which may use a further quarter of the limit that large ones cannot.
func (p *Pool) TakeReserved(bytes int64) error { return p.takeUpTo(p.Limit()+p.Limit()/4, bytes) }

func (p *Pool) takeUpTo(limit, bytes int64) error {
	for {
		used := p.used.Load()
		if used+bytes > limit {
			return Exhausted().WithDetail("The sessions on this node may hold %d MiB in all.", p.Limit()>>20)
		}
		if p.used.CompareAndSwap(used, used+bytes) {
			return nil
		}
	}
}

// Force counts bytes as used even beyond the limit.
func (p *Pool) Force(bytes int64) { p.used.Add(bytes) }

// Release undoes Take or Force.
func (p *Pool) Release(bytes int64) { p.used.Add(-bytes) }

// Exhausted returns the error for want of memory. A routine cannot catch it, and so cannot go on to hold more.
func Exhausted() *sqlerr.Error {
	return sqlerr.From(kv.ErrOutOfMemory).WithHint("Work on less at a time, or give the node more with --memory.")
}

// Account is one session's part of a Pool. A nil Account counts nothing, and refuses nothing.
type Account struct {
	Pool *Pool
	// Reclaim, if not nil, is called when the Pool lacks so many bytes. It reports whether to ask the Pool once more.
	Reclaim func(bytes int64) bool

	parent *Account     // see Fork
	held   atomic.Int64 // taken from the Pool
	work   atomic.Int64 // see Work

	// Only the session's own goroutine uses the rest.
	scratch      Share // the working space of the function that is running
	scratchBytes int
	refusals     int
	spares       spares
	allowances   int64 // its part of the Pool's
}

// Refusals counts the times that the Pool has refused the session.
func (a *Account) Refusals() int { return a.refusals }

// Close gives back whatever the session's Shares still hold. None of them may be used afterwards.
func (a *Account) Close() {
	held := a.Held()
	a.Pool.Release(held)
	a.addHeld(-held)
	a.Pool.allowances.Add(-a.allowances)
	a.allowances = 0
}

// Fork returns an Account for another goroutine that works for the session. What that holds and does counts as the
// session's too. It must be closed.
func (a *Account) Fork() *Account {
	if a == nil {
		return nil
	}
	return &Account{Pool: a.Pool, parent: a}
}

func (a *Account) addHeld(bytes int64) {
	for ; a != nil; a = a.parent {
		a.held.Add(bytes)
	}
}

// takeAllowance reports whether one more of the session's Shares may have the whole Allowance.
func (a *Account) takeAllowance() bool {
	if a.Pool.allowances.Add(1) > max(a.Pool.Limit()/Allowance, leastAllowances) {
		a.Pool.allowances.Add(-1)
		return false
	}
	a.allowances++
	return true
}

// Held returns how much the session has taken from the Pool. Any goroutine may call it.
func (a *Account) Held() int64 { return a.held.Load() }

// Work returns roughly how many bytes the session's transaction has handled so far, whether or not it still holds them.
// When memory has escaped the count, it tells a likely culprit from a transfer. Any goroutine may call it.
func (a *Account) Work() int64 { return a.work.Load() }

// AddWork adds to Work.
func (a *Account) AddWork(bytes int) {
	for ; a != nil; a = a.parent {
		a.work.Add(int64(bytes))
	}
}

// ResetWork is called when a transaction ends.
func (a *Account) ResetWork() {
	if a.work.Load() != 0 {
		a.work.Store(0)
	}
}

// Reserve asks for working space before a function allocates it. It is held until ReleaseScratch.
func (a *Account) Reserve(bytes int) error {
	if a == nil || bytes <= 0 {
		return nil
	}
	if err := a.scratch.Cover(a, a.scratchBytes+bytes); err != nil {
		return err
	}
	a.scratchBytes += bytes
	return nil
}

// ReleaseScratch gives back all that Reserve has granted, and returns how much that was.
func (a *Account) ReleaseScratch() int {
	if a == nil || a.scratchBytes == 0 {
		return 0
	}
	bytes := a.scratchBytes
	a.scratchBytes = 0
	a.scratch.Release(a)
	return bytes
}

// Share is what one holder has taken from an Account. The zero Share has taken nothing.
type Share struct {
	Small bool // it has only the SmallAllowance
	Whole bool // it has no allowance
	taken int
	large bool // it has been given the whole Allowance
}

// Taken returns how much the Share has taken from the Pool.
func (s *Share) Taken() int { return s.taken }

func (s *Share) allowance() int {
	if s.Whole {
		return 0
	} else if !s.large {
		return SmallAllowance
	}
	return Allowance
}

// Cover makes sure that the Share covers a holder of so many bytes in all. If it fails, nothing has changed.
func (s *Share) Cover(a *Account, bytes int) error {
	if bytes <= s.taken+s.allowance() {
		return nil
	}
	return s.grow(a, bytes)
}

func (s *Share) grow(a *Account, bytes int) error {
	if a == nil {
		return nil
	}
	if !s.Small && !s.Whole && !s.large {
		s.large = a.takeAllowance()
		if bytes <= s.taken+s.allowance() {
			return nil
		}
	}
	more := int64(bytes - s.taken)
	err := a.Pool.Take(more)
	if err != nil && a.Reclaim != nil && a.Reclaim(more) {
		err = a.Pool.Take(more)
	}
	if err != nil {
		a.refusals++
		return err
	}
	a.addHeld(more)
	a.AddWork(int(more))
	s.taken = bytes
	return nil
}

// Shrink gives back what a holder of so many bytes in all no longer needs.
func (s *Share) Shrink(a *Account, bytes int) {
	if s.large && bytes <= SmallAllowance {
		s.large = false
		a.allowances--
		a.Pool.allowances.Add(-1)
	}
	if bytes <= s.allowance() {
		bytes = 0
	}
	if less := int64(s.taken - bytes); less > 0 {
		a.Pool.Release(less)
		a.addHeld(-less)
		s.taken = bytes
	}
}

// Resize is Shrink or Cover, whichever is needed.
func (s *Share) Resize(a *Account, bytes int) error {
	s.Shrink(a, bytes)
	return s.Cover(a, bytes)
}

// Release gives back everything.
func (s *Share) Release(a *Account) { s.Shrink(a, 0) }
