package group

import (
	"context"
	"slices"
	"sync"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
)

const (
	// maxTurn is how long a member may keep others waiting: about fifty times what a transfer in PL/pgSQL takes.
	maxTurn = 20 * time.Millisecond
	// That doubles whenever a member has lost its turn and has still come to its end, up to 320 ms. Real locks, which
	// are its other way to commit, would keep the others waiting for longer.
	maxTurnDoublings = 4
	// A newcomer is admitted to a row only while its queue is below both of these, so that it is answered before its
	// client gives up, and sends it again.
	maxQueueLength, maxQueueDelay = 1024, 150 * time.Millisecond
	// While at most fewQueued members wait in all, a queue may be longQueueDelay old. So few clients make no storm if
	// they give up, and a stall of the node or a sequence's first blocks should not fail them.
	fewQueued, longQueueDelay = 256, 5 * time.Second
)

// turns lets the members that contest a row run one at a time, while members on other rows run on other cores.
//
// A member enters the queues of all its keys at once, and has its turn when it is first in each, as in Calvin's lock
// manager (Thomson and others, 2012). So no two members can wait for each other. Turns only save runs that would be
// wasted, and no result depends on them. So the next in line takes the turn from a member that is slow, or loops.
type turns struct {
	host host.Host

	mu      sync.Mutex
	queues  map[base.Key][]*Member // none is empty
	waiting int                    // members that are queued and do not have their turn
}

// place is a member's state in the queues.
type place struct {
	queued  bool
	keys    []base.Key    // in whose queues it is
	behind  int           // in how many of those it is not the first; at zero it has its turn
	ahead   []int         // how many were before it in each of them, when it entered
	askedAt time.Duration // when it entered them
	takenAt time.Duration // when its turn began
	length  time.Duration // that the turn may last
}

func (p *place) hasTurn() bool { return p.queued && p.behind == 0 }

func (t *turns) isHeldBy(m *Member) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return m.place.hasTurn()
}

// isRunningInTime reports whether a member has a turn that nobody may take from it yet.
func (t *turns) isRunningInTime(m *Member) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return m.place.hasTurn() && t.host.Now() < m.place.takenAt+m.place.length
}

func (t *turns) hasOthersBehind(key base.Key) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.queues[key]) > 1
}

func (t *turns) anyWaiting() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.waiting > 0
}

// isCrowded reports whether the queue of a key is too long for newcomers.
func (t *turns) isCrowded(key base.Key) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	queue := t.queues[key]
	if len(queue) < 2 {
		return false
	}
	// A newcomer's wait is foreseen from how fast the next in line has moved up. That one's age alone would keep all
	// newcomers out until a burst had drained, and the row would then be idle.
	next := &queue[1].place
	waited := t.host.Now() - next.askedAt
	passed := next.ahead[slices.Index(next.keys, key)]
	foreseen := waited / time.Duration(passed) * time.Duration(len(queue))
	return len(queue) >= maxQueueLength || t.waiting > fewQueued && foreseen > maxQueueDelay || waited > longQueueDelay
}

// take returns once the member has the turn for its contested keys.
func (t *turns) take(ctx context.Context, m *Member) error {
	for {
		wait, err := t.poll(ctx, m)
		if wait == 0 {
			return err
		}
		m.signal.Wait(ctx, wait)
	}
}

// poll returns how long a member is to wait before it looks again. Zero means that it has the turn, or an error.
func (t *turns) poll(ctx context.Context, m *Member) (wait time.Duration, _ error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := t.host.Now()
	if !m.place.queued || !slices.Equal(m.place.keys, m.contestedKeys) {
		t.leave(m)
		t.enter(m, now)
	}
	wait = time.Minute
	for _, key := range m.place.keys {
		queue := t.queues[key]
		if len(queue) < 2 || queue[1] != m || !queue[0].place.hasTurn() {
			continue
		}
		if left := queue[0].place.takenAt + queue[0].place.length - now; left > 0 {
			wait = min(wait, left)
		} else {
			t.leave(queue[0])
		}
	}
	if m.place.hasTurn() {
		m.place.takenAt = now
		return 0, nil
	} else if err := ctx.Err(); err != nil {
		t.leave(m)
		return 0, err
	}
	return wait, nil
}

// release gives up the member's turn, if it has one.
func (t *turns) release(m *Member) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.leave(m)
}

// enter puts a member at the end of its queues. The caller holds t.mu, as for the remaining methods.
func (t *turns) enter(m *Member, now time.Duration) {
	m.place = place{queued: true, keys: m.contestedKeys, askedAt: now, length: maxTurn << min(m.overruns, maxTurnDoublings)}
	for _, key := range m.place.keys {
		if len(t.queues[key]) > 0 {
			m.place.behind++
		}
		m.place.ahead = append(m.place.ahead, len(t.queues[key]))
		t.queues[key] = append(t.queues[key], m)
	}
	if m.place.behind > 0 {
		t.waiting++
		m.busiestRow = m.place.keys[slices.Index(m.place.ahead, slices.Max(m.place.ahead))]
	}
}

func (t *turns) leave(m *Member) {
	if m.place.behind > 0 {
		t.waiting--
	}
	keys := m.place.keys
	m.place = place{}
	for _, key := range keys {
		queue := t.queues[key]
		switch i := slices.Index(queue, m); {
		case len(queue) == 1:
			delete(t.queues, key)
		case i == 0:
			queue[0] = nil
			t.queues[key] = queue[1:]
			t.advance(queue[1])
		default:
			t.queues[key] = slices.Delete(queue, i, i+1)
			t.wakeSecond(key)
		}
	}
}

// advance follows a member's becoming the first in one of its queues.
func (t *turns) advance(m *Member) {
	m.place.behind--
	if m.place.behind > 0 {
		return
	}
	t.waiting--
	m.place.takenAt = t.host.Now()
	for _, key := range m.place.keys {
		t.wakeSecond(key)
	}
	m.signal.Notify()
}

// wakeSecond has the next in line for a key watch the time of the first.
func (t *turns) wakeSecond(key base.Key) {
	if queue := t.queues[key]; len(queue) > 1 {
		queue[1].signal.Notify()
	}
}
