package notify

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/sql/sqlerr"
)

const (
	// maxQueueBytes bounds what waits for one listener. Listeners share the notifications themselves.
	maxQueueBytes = 32 << 20
	// maxQueuedBytes bounds what waits for all the listeners of a node.
	maxQueuedBytes = 4 * maxQueueBytes
	// maxPollBytes bounds what one poll collects for all listeners.
	maxPollBytes = 2 * maxQueueBytes
	// maxChannels bounds the channels of one listener.
	maxChannels = 10_000
	// maxOwnWait bounds the wait of a session for its own notifications. After that they come when they can.
	maxOwnWait = 2 * time.Second

	// notYet is Listener.since for a channel while Subscribe is waiting for a poll.
	notYet base.Timestamp = math.MaxInt64
)

// Listener is one session's channels, and the notifications that wait for it. Ready, Take and OnLoss may be called
// from any goroutine, and the rest only by the session.
type Listener struct {
	hub    *Hub
	names  []Channel     // as of the session's last commit, in the order of their LISTENs
	ready  chan struct{} // has a value if Take may return something
	intact context.Context
	lose   context.CancelCauseFunc

	// hub.mu guards the rest.
	since map[Channel]base.Timestamp // it gets what is committed after this
	queue []*Notification
	bytes int // of queue
}

// NewListener returns a listener with no channels.
func (h *Hub) NewListener() *Listener {
	l := &Listener{hub: h, ready: make(chan struct{}, 1), since: map[Channel]base.Timestamp{}}
	l.intact, l.lose = context.WithCancelCause(context.Background())
	return l
}

// Channels returns the channels that are listened to. The listener may be nil.
func (l *Listener) Channels() []Channel {
	if l == nil {
		return nil
	}
	return l.names
}

// Change is a LISTEN or an UNLISTEN. An UNLISTEN with no name is for all channels.
type Change struct {
	Channel Channel
	Listen  bool
}

// After returns the channels that some changes would leave.
func (l *Listener) After(changes []Change) []Channel {
	names := slices.Clone(l.names)
	for _, c := range changes {
		if !c.Listen {
			names = slices.DeleteFunc(names, func(have Channel) bool { return have == c.Channel || c.Channel.Name == "" })
		} else if !slices.Contains(names, c.Channel) {
			names = append(names, c.Channel)
		}
	}
	return names
}

// Subscribe starts to collect the notifications of more channels, before the transaction that listens to them commits.
// Whether it succeeds or not, Keep must follow.
func (l *Listener) Subscribe(ctx context.Context, channels []Channel) error {
	if len(channels) > maxChannels {
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "a session may listen to %d channels", maxChannels)
	}
	h := l.hub
	var added []Channel
	h.mu.Lock()
	for _, channel := range channels {
		if _, ok := l.since[channel]; ok {
			continue
		}
		if h.listeners[channel] == nil {
			h.listeners[channel] = map[*Listener]bool{}
		}
		h.listeners[channel][l] = true
		l.since[channel] = notYet
		added = append(added, channel)
	}
	h.mu.Unlock()
	if added == nil {
		return nil
	}

	return h.awaitPoll(ctx, func(snapshot base.Timestamp) {
		for _, channel := range added {
			l.since[channel] = snapshot
		}
	})
}

// Keep makes some of the subscribed channels the listener's, and drops the others with their notifications.
func (l *Listener) Keep(channels []Channel) {
	h := l.hub
	l.names = channels
	h.mu.Lock()
	defer h.mu.Unlock()
	unwanted := maps.Clone(l.since)
	for _, channel := range channels {
		delete(unwanted, channel)
	}
	for channel := range unwanted {
		delete(l.since, channel)
		delete(h.listeners[channel], l)
		if len(h.listeners[channel]) == 0 {
			delete(h.listeners, channel)
		}
	}
	if len(l.since) == 0 {
		l.emptyQueue()
	}
}

// AwaitOwn waits until the listener has what its own session has just committed, since PostgreSQL sends a session its
// own notifications before it is ready for the next query.
func (l *Listener) AwaitOwn(ctx context.Context, sent *Outbox) {
	if !slices.ContainsFunc(sent.list, func(n Notification) bool { return slices.Contains(l.names, n.Channel) }) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, maxOwnWait)
	defer cancel()
	_ = l.hub.awaitPoll(ctx, func(base.Timestamp) {})
}

// receives reports whether a poll that is under way is to serve the listener on a channel. The caller holds hub.mu.
func (l *Listener) receives(channel Channel) bool {
	return l.since[channel] != notYet && l.intact.Err() == nil
}

// enqueue is called with hub.mu held.
func (l *Listener) enqueue(n *Notification, committedAt base.Timestamp) {
	if committedAt <= l.since[n.Channel] || l.intact.Err() != nil {
		return
	}
	l.bytes += n.bytes()
	if l.bytes > maxQueueBytes {
		l.drop("Too many were waiting for the client to read them, or to end its transaction.")
		return
	}
	l.queue = append(l.queue, n)
	l.hub.countQueued(n, 1)
	signal(l.ready)
}

// drop is called with hub.mu held.
func (l *Listener) drop(why string) {
	l.emptyQueue()
	l.lose(sqlerr.New(sqlerr.InsufficientResources, "terminating connection because it has missed notifications").
		WithDetail("%s", why).WithHint("Connect and LISTEN again, and then look for what has changed."))
}

// Abandon says why a notification that was taken cannot be sent. The listener has then missed it, and gets no more.
func (l *Listener) Abandon(why error) {
	l.hub.mu.Lock()
	defer l.hub.mu.Unlock()
	l.emptyQueue()
	l.lose(why)
}

// emptyQueue returns what was in the queue. The caller holds hub.mu.
func (l *Listener) emptyQueue() []*Notification {
	queue := l.queue
	for _, n := range queue {
		l.hub.countQueued(n, -1)
	}
	l.queue = nil
	l.bytes = 0
	return queue
}

// OnLoss has a function called, in a goroutine of its own, if the listener misses a notification.
func (l *Listener) OnLoss(f func()) { context.AfterFunc(l.intact, f) }

// Lost returns why the listener has missed a notification, or nil. The listener may be nil.
func (l *Listener) Lost() error {
	if l == nil {
		return nil
	}
	return context.Cause(l.intact)
}

// Ready returns a channel that has a value after a notification has arrived.
func (l *Listener) Ready() <-chan struct{} { return l.ready }

// Wake gives Ready a value.
func (l *Listener) Wake() { signal(l.ready) }

// Take returns the notifications that are waiting, which must not be modified.
func (l *Listener) Take() []*Notification {
	l.hub.mu.Lock()
	defer l.hub.mu.Unlock()
	return slices.DeleteFunc(l.emptyQueue(), func(n *Notification) bool {
		_, listening := l.since[n.Channel]
		return !listening
	})
}
