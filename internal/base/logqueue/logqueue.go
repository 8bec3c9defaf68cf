// Package logqueue keeps a log's destination from stopping the program that writes to it.
//
// Standard error is often a pipe to a collector, which may be slow, stopped or gone. A goroutine that wrote to it
// directly would wait for the collector, with whatever locks it holds. So only one goroutine writes:
//
//	slog ──▶ bounded queue ──▶ the writer's goroutine ──▶ standard error
//	              │ full                 │ failed
//	              └──▶ dropped and counted ◀──┘
//
// While the destination keeps up, whoever logs still waits for its line, so that a crash loses no line that came
// before it. After one wait has been too long, nobody waits for a while.
package logqueue

import (
	"context"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Routine lines are dropped while routineBytes are queued, which is some 6,000 lines. The rest of maxBytes is kept
	// for warnings, errors and the entries of the audit log, so that a flood of logins does not crowd those out.
	routineBytes, maxBytes = 1 << 20, 4 << 20
	// A caller waits for its line for patience at most, and after such a wait nobody waits for impatientFor. So a log
	// that is never read takes a five-hundredth of the time of one goroutine.
	patience, impatientFor = 20 * time.Millisecond, 10 * time.Second
	// reportEvery is the least time between two lines that say how many were dropped.
	reportEvery = time.Second
)

// AuditMessage is the message of the lines that are entries of the audit log.
const AuditMessage = "audit"

// Queue is the lines that wait for one destination. It is safe for concurrent use.
type Queue struct {
	to      io.Writer
	format  func(io.Writer) slog.Handler
	wake    chan struct{}
	dropped atomic.Int64

	mu             sync.Mutex
	lines          []line // the first is being written
	bytes          int    // of lines
	impatientUntil time.Time

	// These belong to the writer's goroutine.
	reported   int64 // of dropped
	reportedAt time.Time
	torn       bool // the destination took only a part of the last line
}

type line struct {
	text []byte
	done chan struct{} // closed once it has been written, or has failed
}

// New returns a queue whose lines are made by the handlers that format returns. It writes until ctx ends.
func New(ctx context.Context, to io.Writer, format func(io.Writer) slog.Handler) *Queue {
	q := &Queue{to: to, format: format, wake: make(chan struct{}, 1)}
	go q.run(ctx)
	return q
}

// Logger returns a logger that writes through the queue.
func (q *Queue) Logger() *slog.Logger {
	return slog.New(handler{q.format(inlet{q, routineBytes}), q.format(inlet{q, maxBytes})})
}

// Dropped returns how many lines have found the queue full, or could not be written.
func (q *Queue) Dropped() int64 { return q.dropped.Load() }

// Finish queues a program's last words, which may be empty, even if the queue is full. It returns when those and all
// earlier lines have been written, or after the timeout.
func (q *Queue) Finish(lastWords string, timeout time.Duration) {
	q.mu.Lock()
	done := q.add([]byte(lastWords))
	q.mu.Unlock()
	select {
	case <-done:
	case <-time.After(timeout):
	}
}

// add queues a line. The caller holds q.mu.
func (q *Queue) add(text []byte) <-chan struct{} {
	done := make(chan struct{})
	q.lines = append(q.lines, line{text, done})
	q.bytes += len(text)
	select {
	case q.wake <- struct{}{}:
	default:
	}
	return done
}

// inlet takes one line in each Write, unless the queue already holds limit bytes.
type inlet struct {
	queue *Queue
	limit int
}

func (in inlet) Write(text []byte) (int, error) {
	q := in.queue
	q.mu.Lock()
	if q.bytes >= in.limit {
		q.mu.Unlock()
		q.dropped.Add(1)
		return len(text), nil
	}
	done := q.add(slices.Clone(text))
	patient := time.Now().After(q.impatientUntil)
	q.mu.Unlock()
	if patient {
		q.await(done)
	}
	return len(text), nil
}

func (q *Queue) await(done <-chan struct{}) {
	select {
	case <-done:
	case <-time.After(patience):
		q.mu.Lock()
		defer q.mu.Unlock()
		q.impatientUntil = time.Now().Add(impatientFor)
	}
}

func (q *Queue) run(ctx context.Context) {
	for ctx.Err() == nil {
		next, ok := q.first()
		if ok {
			q.deliver(next)
			continue
		}
		var again <-chan time.Time
		if !q.reportDrops() {
			again = time.After(reportEvery)
		}
		select {
		case <-q.wake:
		case <-again:
		case <-ctx.Done():
		}
	}
}

func (q *Queue) first() (_ line, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.lines) == 0 {
		return line{}, false
	}
	return q.lines[0], true
}

// deliver writes the first line, and takes it off the queue.
func (q *Queue) deliver(next line) {
	q.reportDrops()
	if len(next.text) > 0 {
		if _, err := (outlet{q}).Write(next.text); err != nil {
			q.dropped.Add(1)
		}
	}
	q.mu.Lock()
	q.lines[0] = line{}
	q.lines = q.lines[1:]
	q.bytes -= len(next.text)
	q.mu.Unlock()
	close(next.done)
}

// reportDrops tries to say how many lines have been dropped, at any level of logging, unless it has just said
// so. It returns whether the log now tells of them all.
func (q *Queue) reportDrops() bool {
	dropped := q.dropped.Load()
	if dropped > q.reported && time.Since(q.reportedAt) >= reportEvery {
		record := slog.NewRecord(time.Now(), slog.LevelWarn, "lines of this log were dropped, as its reader was too slow or gone", 0)
		record.AddAttrs(slog.Int64("dropped", dropped-q.reported))
		if q.format(outlet{q}).Handle(context.Background(), record) == nil {
			q.reported = dropped
			q.reportedAt = time.Now()
		}
	}
	return dropped == q.reported
}

// outlet writes to the destination, for the writer's goroutine. It ends a torn line before it begins the next.
type outlet struct{ queue *Queue }

func (out outlet) Write(text []byte) (int, error) {
	q := out.queue
	if q.torn {
		if _, err := q.to.Write([]byte{'\n'}); err != nil {
			return 0, err
		}
	}
	n, err := q.to.Write(text)
	q.torn = n > 0 && n < len(text)
	return n, err
}

// handler sends each record to the inlet for its importance.
type handler struct{ routine, important slog.Handler }

func (h handler) Enabled(ctx context.Context, level slog.Level) bool {
	return h.routine.Enabled(ctx, level)
}

func (h handler) Handle(ctx context.Context, r slog.Record) error {
	if r.Level >= slog.LevelWarn || r.Message == AuditMessage {
		return h.important.Handle(ctx, r)
	}
	return h.routine.Handle(ctx, r)
}

func (h handler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return handler{h.routine.WithAttrs(slices.Clone(attrs)), h.important.WithAttrs(attrs)}
}

func (h handler) WithGroup(name string) slog.Handler {
	return handler{h.routine.WithGroup(name), h.important.WithGroup(name)}
}
