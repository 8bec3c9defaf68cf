package pgwire

import (
	"container/list"
	"context"
	"sync"
	"time"

	"regionfast/internal/base/priority"
)

// turns lets a few logins or key exchanges run at once. Waiters are served in order of arrival while they are fresh.
// One that has waited for longer is served only when no fresh one waits.
//
// First come, first served would fail for good in a storm. Once the queue is as long as the clients' timeout, every
// turn goes to a client that is about to give up, so nobody logs in, and all of them come back. Always serving the
// newest avoids that, but then even a short burst makes its first clients time out.
type turns struct {
	freshFor  time.Duration
	scheduler *priority.Scheduler // if not nil, it hears of their waits, and allows fewer on a starved node
	cost      time.Duration       // of one, in the share of the CPU that logins get

	mu           sync.Mutex
	held, limit  int
	fresh, stale list.List // of *turnWaiter; the newest is last
}

type turnWaiter struct {
	since   time.Time
	granted chan struct{} // closed to hand over a turn
	queue   *list.List    // that it is in
	place   *list.Element
}

func (w *turnWaiter) join(queue *list.List) {
	w.queue = queue
	w.place = queue.PushBack(w)
}

// take waits for a turn, unless ctx ends first, and reports whether it had to wait.
func (t *turns) take(ctx context.Context) (waited bool, err error) {
	t.mu.Lock()
	if t.held < t.scheduler.LoginsAtOnce(t.limit) {
		t.held++
		t.mu.Unlock()
		return false, nil
	}
	w := &turnWaiter{since: time.Now(), granted: make(chan struct{})}
	w.join(&t.fresh)
	t.mu.Unlock()
	t.scheduler.NoteQueuedLogin()

	select {
	case <-w.granted:
		return true, nil
	case <-ctx.Done():
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	select {
	case <-w.granted: // at the same moment
		return true, nil
	default:
		w.queue.Remove(w.place)
		return true, context.Cause(ctx)
	}
}

// end gives a turn back.
func (t *turns) end() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.held--
	t.grant()
}

// inUse returns how many turns are held.
func (t *turns) inUse() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.held
}

// resize changes the limit.
func (t *turns) resize(to func(limit int) int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.limit = to(t.limit)
	t.grant()
}

// grant hands out the turns that are free.
func (t *turns) grant() {
	limit := t.scheduler.LoginsAtOnce(t.limit)
	for t.held < limit && t.fresh.Len()+t.stale.Len() > 0 {
		t.held++
		close(t.takeNext().granted)
	}
}

// takeNext removes the oldest fresh waiter, or else the newest stale one.
func (t *turns) takeNext() *turnWaiter {
	for t.fresh.Len() > 0 {
		oldest := t.fresh.Remove(t.fresh.Front()).(*turnWaiter)
		if time.Since(oldest.since) < t.freshFor {
			return oldest
		}
		oldest.join(&t.stale)
		t.scheduler.NoteLateLogin()
	}
	return t.stale.Remove(t.stale.Back()).(*turnWaiter)
}
