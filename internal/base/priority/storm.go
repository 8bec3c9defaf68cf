package priority

import (
	"context"
	"time"
)

// A connection that is given up before its turn to log in has still cost the node its socket, and its client comes
// straight back. So a crowd that the share of logins cannot serve takes CPU without bound, which lengthens the backlog
// that has made the crowd. In such a storm, a node accepts connections no faster than it can log them in. The others
// wait in their own kernels, at no cost to it: see journal/login-storms.md.

const (
	// A storm begins once stormLogins logins have been late within stormLasts. It ends when no connection has had
	// to wait for that long.
	stormLogins, stormLasts = 16, time.Second
	// StormBacklog is how many connections may wait to be accepted in a storm. The least share of a small node serves
	// them within a quarter of a second.
	StormBacklog = 4
)

type storm struct {
	late, queued loginCount
	until        time.Duration
	queuesUntil  time.Duration // see LoginsQueue
	acceptsPaid  time.Duration // as Scheduler.loginsPaid
}

// loginCount counts logins over periods of stormLasts.
type loginCount struct {
	count int
	since time.Duration
}

// add counts one, and reports whether the period has had stormLogins.
func (c *loginCount) add(now time.Duration) bool {
	if now-c.since > stormLasts {
		*c = loginCount{since: now}
	}
	c.count++
	return c.count >= stormLogins
}

// NoteQueuedLogin is for a login that has to wait for its turn.
func (s *Scheduler) NoteQueuedLogin() {
	if s == nil {
		return
	}
	now := s.host.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.storm.noteQueued(now)
}

func (st *storm) noteQueued(now time.Duration) {
	if st.queued.add(now) {
		st.queuesUntil = now + stormLasts
	}
}

// LoginsQueue reports whether many logins have lately had to wait, as they do well before a storm. A client that hangs
// up then gets no new connection soon.
func (s *Scheduler) LoginsQueue() bool {
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.host.Now() < max(s.storm.until, s.storm.queuesUntil)
}

// NoteLateLogin follows a login that has waited so long for its turn that its client is likely to give up.
func (s *Scheduler) NoteLateLogin() {
	if s == nil {
		return
	}
	now := s.host.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.storm.late.add(now) && s.limitsLogins() {
		s.storm.until = now + stormLasts
	}
}

// InStorm reports whether at most StormBacklog connections should be left waiting to be accepted.
func (s *Scheduler) InStorm() bool {
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.host.Now() < s.storm.until
}

// AwaitAccept waits until another connection may be accepted, whose login will take so much CPU.
func (s *Scheduler) AwaitAccept(ctx context.Context, cost time.Duration) {
	if s.InStorm() {
		s.rest(ctx, s.chargeAccept(cost))
	}
}

func (s *Scheduler) chargeAccept(cost time.Duration) time.Duration {
	now := s.host.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	rest := s.chargeLoginTo(&s.storm.acceptsPaid, cost, now)
	if rest > 0 {
		s.storm.until = now + rest + stormLasts
	}
	return rest
}
