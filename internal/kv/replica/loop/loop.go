// Package loop is the machinery under a shard: how work comes in, when it is due, and how the results go out. It knows
// nothing of ranges.
//
// A shard works in turns, and nothing that it says leaves before the end of one:
//
//	any task --> inbox --> Begin --> events, timers, some background jobs --> outboxes --> Flush --> End
//
// So a turn costs one lock, and one message to each peer, however much it holds. The busier a shard is, the more each
// turn holds and the less each item costs. What a turn does, and in which order, is package replica's to say.
package loop

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/base/workerpool"
	"regionfast/internal/kv/replica/config"
	"regionfast/internal/kv/rpc"
)

// maxInbox bounds a shard's queue: about a second of work. Beyond it messages are dropped, as a network
// would drop them.
const maxInbox = 100_000

// A message above largeMessage is worth a turn of its own.
const largeMessage = 32 << 10

// Event is a row of messages, or else something to do.
type Event struct {
	From    base.Process
	Message []byte
	Do      func()
	At      time.Duration // when it was put in the inbox
}

// Loop is one shard's inbox and outboxes. Only the shard's own task may use it, except where a method says otherwise.
type Loop struct {
	Port host.Port     // the shard's, on every node
	Now  time.Duration // when the present turn began, on the host's clock
	// Slowest is the longest recent turn. Where turns are long answers are late, and giving up on them makes more work.
	Slowest time.Duration

	cfg      *config.Config
	job      *workerpool.Job
	lastTurn time.Duration

	mu         sync.Mutex
	inbox      []Event
	inboxBytes int
	spare      []Event // the next inbox

	busySince   atomic.Int64 // on the host's clock; zero between turns
	queuedSince atomic.Int64 // of the oldest in the inbox, or zero

	peers    map[base.NodeID]*Peer
	recent   [128]*Peer // by the low bits of their nodes. Each message asks for one, and the map is mostly cold
	peerList []*Peer
	unsent   []*Peer
	later    laterReplies
}

// Init readies a loop. The job runs whenever something arrives, and must call Begin and End.
func (l *Loop) Init(cfg *config.Config, port host.Port, job *workerpool.Job) {
	l.cfg = cfg
	l.Port = port
	l.job = job
	l.peers = map[base.NodeID]*Peer{}
}

// Wake asks for a turn. Any task may call it.
func (l *Loop) Wake() { l.job.Wake() }

// WakeOnBeat is Wake for work that can wait for the node's beat.
func (l *Loop) WakeOnBeat() { l.job.WakeOnBeat() }

// Post has the shard call do in its next turn. Any task may call it.
func (l *Loop) Post(do func()) {
	l.deliver(Event{Do: do})
	l.Wake()
}

// Deliver puts a row of messages in the inbox, unless that is full. It may wait for the beat unless it is
// urgent, or the caller says that it is awaited. Any task may call it.
func (l *Loop) Deliver(from base.Process, message []byte, isAwaited bool) {
	l.deliver(Event{From: from, Message: message})
	if isAwaited || rpc.IsUrgent(message) || len(message) > largeMessage {
		l.Wake()
	} else {
		l.WakeOnBeat()
	}
}

func (l *Loop) deliver(e Event) {
	e.At = l.cfg.Host.Now()
	l.mu.Lock()
	if len(l.inbox) == 0 {
		l.queuedSince.Store(int64(e.At))
	}
	blocked := l.inboxBytes > config.MaxStalledBytes && l.BusyFor() > config.StalledAfter
	if len(l.inbox) < maxInbox && !blocked || e.Do != nil {
		l.inboxBytes += len(e.Message)
		l.inbox = append(l.inbox, e)
	}
	l.mu.Unlock()
}

// RunAndWait has the shard call do, and waits for that. If ctx ends first, it reports false and do is never called.
func (l *Loop) RunAndWait(ctx context.Context, do func()) (ran bool) {
	var claimed, done atomic.Bool
	signal := l.cfg.Host.NewSignal()
	l.Post(func() {
		if !claimed.Swap(true) {
			do()
			done.Store(true)
			signal.Notify()
		}
	})
	for !done.Load() {
		if ctx.Err() != nil && !claimed.Swap(true) {
			return false
		}
		signal.Wait(ctx, time.Second)
	}
	return true
}

// Take empties the inbox.
func (l *Loop) Take() []Event {
	l.mu.Lock()
	defer l.mu.Unlock()
	events := l.inbox
	l.inbox = l.spare
	l.spare = nil
	l.inboxBytes = 0
	l.queuedSince.Store(0)
	return events
}

// Begin starts a turn, and returns all that has arrived since the last one began.
func (l *Loop) Begin() []Event {
	events := l.Take()
	l.Now = l.cfg.Host.Now()
	l.busySince.Store(int64(l.Now))
	return events
}

// End ends the turn, and takes back the list that Begin returned.
func (l *Loop) End(events []Event) {
	l.spare = Emptied(events)
	took := l.cfg.Host.Now() - l.Now
	l.Slowest = min(max(took, l.Slowest-(l.Now-l.lastTurn)/8), time.Second)
	l.lastTurn = l.Now
	l.busySince.Store(0)
}

// Due returns when replies that are held back need a turn, or a time that is given if that is sooner.
func (l *Loop) Due(latest time.Duration) time.Duration {
	if len(l.later.peers) == 0 {
		return latest
	}
	return min(latest, l.later.due)
}

// BusyFor returns how long the present turn has taken, or zero between turns. Any task may call it.
func (l *Loop) BusyFor() time.Duration { return Age(l.cfg.Host, &l.busySince) }

// QueuedFor returns how long the oldest event in the inbox has waited, or zero. A wait for the beat does not count,
// since it shows no lack of CPU. Any task may call it.
func (l *Loop) QueuedFor() time.Duration {
	return max(Age(l.cfg.Host, &l.queuedSince)-l.MeantWait(), 0)
}

// MeantWait returns how late the beat may make a turn. Any task may call it.
func (l *Loop) MeantWait() time.Duration { return l.job.MeantWait() }

// Age returns how long ago a time on the host's clock was, or zero if that is zero.
func Age(h host.Host, since *atomic.Int64) time.Duration {
	then := time.Duration(since.Load())
	if then == 0 {
		return 0
	}
	return h.Now() - then
}

// Jitter returns a random time below a limit.
func (l *Loop) Jitter(upTo time.Duration) time.Duration {
	return time.Duration(l.cfg.Host.Random() % uint64(upTo))
}

// Emptied returns a list with its room and without its items, which it does not keep alive.
func Emptied[T any](list []T) []T {
	clear(list)
	return list[:0]
}
