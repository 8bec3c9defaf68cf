package sim

import (
	"context"
	"slices"
	"time"

	"regionfast/internal/base/host"
	"regionfast/internal/base/priority"
)

// logins is a node's queue of logins. It stands in for package pgwire, which has real sockets. As there, a few
// run at once, fresh waiters go first, and a client that has hung up costs only its socket.
type logins struct {
	unaccepted int
	running    int
	waiting    []*login // the newest is last
}

type login struct {
	since    time.Duration
	queuedAt time.Duration
	late     bool // the scheduler has been told
	turn     host.Signal
	granted  bool
}

// loginKind is what logins cost, and how they are queued.
type loginKind struct {
	cost     time.Duration
	atOnce   int // for each core
	freshFor time.Duration
}

var (
	plainLogin  = loginKind{cost: connectionCost, atOnce: 40, freshFor: 550 * ms}
	secureLogin = loginKind{cost: connectionCost + handshakeCost, atOnce: 8, freshFor: 150 * ms}
)

// serve does a node's side of a login. Of its cost, acceptCost comes before the queue.
func (q *logins) serve(s *session, kind loginKind, scheduler *priority.Scheduler) {
	c := s.c
	l := &login{since: c.Now(), turn: s.process.NewSignal()}
	if !q.accept(s, kind, scheduler) {
		_ = host.Sleep(s.ctx, s.process, 2*silence) // its client gives up before its kernel would try again
		return
	}
	s.process.Compute(acceptCost)
	l.queuedAt = c.Now()
	q.waiting = append(q.waiting, l)
	q.grant(s, kind, scheduler)
	if !l.granted {
		scheduler.NoteQueuedLogin()
	}
	for !l.granted {
		l.turn.Wait(s.ctx, second)
		if s.ctx.Err() != nil && !l.granted {
			q.waiting = slices.DeleteFunc(q.waiting, func(other *login) bool { return other == l })
			return
		}
	}
	if c.Now()-l.since < silence {
		scheduler.Login(s.ctx, kind.cost)
		_ = host.Sleep(context.Background(), s.process, µs) // goes to the back of the queue for a core
	}
	if c.Now()-l.since < silence {
		s.process.Compute(kind.cost - acceptCost)
	}
	q.running--
	q.grant(s, kind, scheduler)
}

// accept reports whether the node's kernel has room for a connection, and if so waits until the node takes it.
func (q *logins) accept(s *session, kind loginKind, scheduler *priority.Scheduler) bool {
	if scheduler.InStorm() && q.unaccepted > priority.StormBacklog {
		return false
	}
	q.unaccepted++
	scheduler.AwaitAccept(context.Background(), kind.cost)
	q.unaccepted--
	return true
}

func (q *logins) grant(s *session, kind loginKind, scheduler *priority.Scheduler) {
	c := s.c
	limit := scheduler.LoginsAtOnce(kind.atOnce * c.cores)
	for q.running < limit && len(q.waiting) > 0 {
		for _, l := range q.waiting {
			if !l.late && c.Now()-l.queuedAt >= kind.freshFor {
				l.late = true
				scheduler.NoteLateLogin()
			}
		}
		next := slices.IndexFunc(q.waiting, func(l *login) bool { return c.Now()-l.since < kind.freshFor })
		if next < 0 {
			next = len(q.waiting) - 1
		}
		q.running++
		q.waiting[next].granted = true
		q.waiting[next].turn.Notify()
		q.waiting = slices.Delete(q.waiting, next, next+1)
	}
}
