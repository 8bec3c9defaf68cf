package feed

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/sleep"
	"regionfast/internal/kv"
	"regionfast/internal/kv/retention"
	"regionfast/internal/kv/walltime"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

const (
	// pollEvery is how often a feed that has caught up looks for changes. They are kv.ClosedAfter old by then.
	pollEvery = 250 * time.Millisecond
	// keepaliveEvery is how often the consumer is told the position, so that it can confirm one while nothing happens.
	keepaliveEvery = time.Second
	// keepaliveBytes is the most that is sent between two keepalives. PostgreSQL's subscriber answers nothing else in the
	// middle of a transaction, and the sockets may hold minutes of its work. This is a few hundred rows.
	keepaliveBytes = 16 << 10
	// ConsumerTimeout ends the stream of a consumer that has stopped answering. It is asked for a reply after half.
	ConsumerTimeout = time.Minute
	// unavailableFor is how long a stream waits out an outage, which is as long as a failover may take. After that
	// this node is probably cut off, and the consumer will do better on another.
	unavailableFor = 10 * time.Second
	// timelineEvery is how often the marks of the wall clock are read again, so that commit times do not drift.
	timelineEvery = time.Minute
	// pageBytes is how much a feed usually reads at a time. It holds up to twice that, or one transaction if that is
	// larger.
	pageBytes = 32 << 20
	// flushBytes is how much is buffered before it is sent.
	flushBytes = 64 << 10
)

// Request is a START_REPLICATION.
type Request struct {
	Slot    string
	From    base.Timestamp // the stream begins here, or at the slot's confirmed position if that is later
	Options map[string]string

	Session  uint32 // its process id
	Database catalog.ID
	Catalog  *catalog.Snapshot // the present one
	Env      *types.Env        // for the text of values
	Convert  Converter         // nil if the consumer's encoding is UTF-8
	// NamesIn gives the Env.Names for a value that was written under some catalog.
	NamesIn func(*catalog.Snapshot) types.Names
	// Permitted is asked now and then, and its error ends the stream.
	Permitted func() error

	publications []string // that the options name
	slot         *Slot
}

// printer returns a function that gives the Env for the values of an event.
func (r *Request) printer() func(*event) *types.Env {
	var under *catalog.Snapshot
	return func(e *event) *types.Env {
		if e.catalog != under {
			under = e.catalog
			r.Env.Names = r.NamesIn(under)
		}
		return r.Env
	}
}

// Converter puts a value, as it is on the wire, into a consumer's encoding.
type Converter func(t *types.Type, data []byte, binary bool) ([]byte, error)

// Conn is a connection on which both sides send CopyData messages.
type Conn interface {
	// CopyBoth tells the client that the stream begins.
	CopyBoth() error
	// CopyData buffers a message, and Flush sends what is buffered.
	CopyData([]byte)
	Buffered() int
	Flush() error
	// ReceiveCopyData returns the client's next message, or io.EOF when the client ends the stream. It is called from
	// a goroutine of its own.
	ReceiveCopyData() ([]byte, error)
	// Abort makes the calls that are waiting for the client fail. Only a last error can be sent afterwards.
	Abort()
}

// ErrBroken wraps the error that has ended a stream after it began. The connection cannot be used again.
var ErrBroken = errors.New("the replication stream has ended")

// stream is one consumer's connection to a slot.
type stream struct {
	Source
	request *Request
	conn    Conn
	slot    *Slot
	plugin  plugin
	decoder *decoder
	start   base.Timestamp // the consumer has asked for nothing up to here

	startsAtIssued bool // this process has given start out as the current LSN
	warnOnce       sync.Once

	heard        retention.Heard // the unsafe recoveries that the slot is known to be later than
	timeline     walltime.Timeline
	timelineAt   time.Time
	keepaliveAt  time.Time
	unanswerable int // bytes that have been sent since the last keepalive
	buf          []byte

	lastLSN, highestLSN base.Timestamp // of the XLogData messages so far

	// The goroutines share these.
	sent      atomic.Int64              // every transaction up to this timestamp has been sent
	lastEnd   atomic.Int64              // of the last transaction that has been sent
	delivered atomic.Int64              // see stretch
	confirmed atomic.Int64              // the consumer has stored them up to this one
	heardAt   atomic.Pointer[time.Time] // with its monotonic reading, so that a step of the wall clock ends no stream
	restarts  restartPoints
	numbering numbering
	claimedAt atomic.Int64 // a timestamp from before the last renewal of the claim, and at most Slot.Vouched
}

// Stream sends a slot's changes until the consumer ends the stream, and then returns nil.
func (s Source) Stream(ctx context.Context, request *Request, conn Conn) error {
	st := &stream{Source: s, request: request, conn: conn}
	selects, err := st.claim(ctx)
	if err != nil {
		return err
	}
	st.confirmed.Store(int64(st.slot.Confirmed))
	defer st.release(ctx)

	from := st.slot.Confirmed // even if the consumer is further on, since a change's LSN depends on those before it
	st.start = kv.FloorTick(request.From)
	st.numbering.forks = st.slot.Forks
	st.numbering.taken = st.slot.Taken
	st.sent.Store(int64(from))
	if st.decoder, err = s.newDecoder(ctx, from, selects); err != nil {
		return st.explain(err)
	}
	st.decoder.allTables = st.slot.SendsAllTables()
	st.decoder.working = st.flushKeepalive
	if err := st.run(ctx); err != nil {
		return errors.Join(st.explain(err), ErrBroken)
	}
	return nil
}

// claim makes this session the slot's reader, and starts the slot's plugin.
func (st *stream) claim(ctx context.Context) (selects selection, err error) {
	request := st.request
	from := kv.FloorTick(request.From)
	var at base.Timestamp
	var refused bool
	st.startsAtIssued = from != 0 && st.Issued.has(from)
	st.slot, err = st.editWhenFree(ctx, request.Slot, request.Session, false, func(txn kv.Txn, slot *Slot) (err error) {
		if slot.Database != request.Database {
			return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState,
				"replication slot %q was not created in this database", slot.Name)
		}
		if slot.Lost {
			return slot.errLost()
		}
		if at, err = txn.Snapshot(ctx, 0); err != nil {
			return err
		}
		st.plugin = plugins[slot.Plugin]()
		request.slot = slot
		if selects, err = st.plugin.start(request); err != nil {
			return err
		}
		slot.noteGaps(st.memoOf(slot))
		if err := st.checkGaps(slot); err != nil {
			return err
		}
		known := st.knowsPosition(slot, from, at)
		if known && slot.doubts(request.From) && !st.startsAtIssued {
			if known, err = st.mayHaveSent(ctx, slot, request, at, selects); err != nil {
				return err
			}
		}
		refused = !known
		if refused {
			slot.Foreign = from
			slot.put(txn)
			return nil
		}
		st.vouch(slot, max(at, from))
		slot.noteStart(request.From)
		err = slot.follow(ctx, txn, request.publications)
		slot.Reader = request.Session
		slot.put(txn)
		return err
	})
	if err == nil && refused {
		return nil, errForeign(request.From)
	} else if err != nil {
		return nil, err
	}
	st.remember(st.slot)
	st.claimedAt.Store(int64(at))
	return selects, nil
}

// checkGaps refuses a consumer that may have something of a lost history.
func (st *stream) checkGaps(slot *Slot) error {
	if from := st.request.From; from == 0 && slot.Undone {
		return slot.errUndone()
	} else if slot.mayBeOfGap(from) && !st.startsAtIssued {
		return errForeign(from)
	}
	return nil
}

func (st *stream) explain(err error) error {
	if errors.Is(err, kv.ErrTooOld) {
		return st.slot.errLost()
	}
	return err
}

func (st *stream) run(ctx context.Context) error {
	if err := st.conn.CopyBoth(); err != nil {
		return err
	}
	st.heardAt.Store(new(time.Now()))
	ctx, stop := context.WithCancelCause(ctx)
	var tasks sync.WaitGroup
	tasks.Go(func() { stop(st.listen()) })
	tasks.Go(func() {
		stop(st.renew(ctx))
		if context.Cause(ctx) != io.EOF {
			st.conn.Abort()
		}
	})
	stop(st.send(ctx))
	tasks.Wait()
	if err := context.Cause(ctx); err != io.EOF {
		return err
	}
	return nil
}

// send decodes and sends changes until it fails.
func (st *stream) send(ctx context.Context) error {
	for workedAt := time.Now(); ; {
		began := time.Now()
		caughtUp, err := st.sendPage(ctx)
		if err == nil {
			workedAt = time.Now()
		} else if !kv.Passing(err) || time.Since(workedAt) > unavailableFor {
			return err
		}
		st.keepalive()
		if err := errors.Join(st.conn.Flush(), st.request.Permitted()); err != nil {
			return err
		}
		pause := time.Duration(0)
		if caughtUp || err != nil {
			pause = pollEvery - time.Since(began)
		}
		if err := sleep.For(ctx, pause); err != nil {
			return err
		}
	}
}

func (st *stream) sendPage(ctx context.Context) (caughtUp bool, _ error) {
	now, err := kv.Now(ctx, st.DB)
	if err != nil {
		return false, err
	}
	claimedAt := base.Timestamp(st.claimedAt.Load())
	if now.Sub(claimedAt) > claimLife { // another stream may have the slot by now
		return false, fmt.Errorf("%w: the claim on the slot has not been renewed", kv.ErrUnavailable)
	}
	through := kv.FloorTick(min(now.Add(-kv.ClosedAfter), claimedAt))
	if err := st.refreshTimeline(ctx); err != nil {
		return false, err
	}
	bytes := pageBytes
	if through.Sub(st.decoder.position) > kv.FarBehind && st.LargePage.lent.TryLock() {
		defer st.LargePage.lent.Unlock()
		bytes = max(bytes, st.LargePage.Bytes)
	}
	query := st.decoder.query(through, bytes)
	page, err := st.read(ctx, query)
	if err != nil {
		return false, err
	}
	if heard := retention.HeardOf(st.Cluster); heard != st.heard { // the page may have parts of transactions
		if err := st.store(ctx, st.request.Session); err != nil { // which fails if the slot is lost
			return false, err
		}
		st.heard = heard
	}
	err = st.decoder.decode(ctx, query, page, func(t *transaction) error {
		if !t.begun {
			st.numbering.number(t)
		}
		send := func(lsn base.Timestamp, message []byte) {
			st.noteDelivery(t.end)
			st.sendData(lsn, message)
		}
		if t.end <= st.start {
			st.flushKeepalive()
		} else if err := st.plugin.encode(t, st.timeline.Wall(t.end), send); err != nil {
			return errors.Join(err, st.conn.Flush()) // the consumer still gets the earlier transactions
		}
		if t.later == 0 {
			st.sent.Store(int64(t.end))
			st.lastEnd.Store(int64(t.end))
			st.restarts.noteSent(t.end)
		}
		if st.conn.Buffered() < flushBytes {
			return nil
		}
		return errors.Join(st.conn.Flush(), ctx.Err())
	})
	st.sent.Store(int64(st.decoder.emitted()))
	return st.decoder.position >= through, err
}

func (st *stream) refreshTimeline(ctx context.Context) error {
	if time.Since(st.timelineAt) < timelineEvery && st.timeline[len(st.timeline)-1].Epoch == st.Cluster.ClockEpoch() {
		return nil
	}
	timeline, err := walltime.Read(ctx, st.DB, st.Cluster, st.decoder.emitted(), st.WallClock)
	if err == nil {
		st.timeline = timeline
		st.timelineAt = time.Now()
	}
	return err
}

// read sends keepalives while it waits for a page. That can take minutes, and a consumer which timed out meanwhile
// would only ask for the same page again.
func (st *stream) read(ctx context.Context, query kv.ChangeQuery) (page kv.ChangePage, err error) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		page, err = kv.WholeChanges(ctx, st.DB, st.Cluster, query)
	}()
	for {
		select {
		case <-done:
			return page, err
		case <-time.After(keepaliveEvery):
			st.flushKeepalive()
		}
	}
}

func (st *stream) appendPosition(lsn base.Timestamp) { st.buf = wire.AppendUint64(st.buf, uint64(lsn)) }

func (st *stream) appendNow() {
	st.buf = wire.AppendUint64(st.buf, uint64(types.NewTimestamptz(st.WallClock()).Int()))
}

// sendData sends an XLogData message.
func (st *stream) sendData(lsn base.Timestamp, message []byte) {
	st.buf = append(st.buf[:0], 'w')
	st.appendPosition(lsn)
	st.appendPosition(lsn)
	st.appendNow()
	st.buf = append(st.buf, message...)
	st.conn.CopyData(st.buf)
	st.lastLSN, st.highestLSN = lsn, max(st.highestLSN, lsn)
	st.unanswerable += len(st.buf)
	if st.unanswerable >= keepaliveBytes {
		st.sendKeepalive()
	}
	if st.conn.Buffered() > 16*flushBytes { // in a large transaction; the error is kept for the next Flush
		_ = st.conn.Flush()
	}
}

func (st *stream) keepalive() {
	if time.Since(st.keepaliveAt) >= keepaliveEvery {
		st.sendKeepalive()
	}
}

func (st *stream) flushKeepalive() {
	if time.Since(st.keepaliveAt) >= keepaliveEvery {
		st.sendKeepalive()
		_ = st.conn.Flush() // the error is kept for the next Flush
	}
}

// sendKeepalive may come in the middle of a transaction, when the decoder's position is just before that.
func (st *stream) sendKeepalive() {
	st.keepaliveAt = time.Now()
	st.unanswerable = 0
	st.buf = append(st.buf[:0], 'k')
	st.appendPosition(st.slot.Forks.tagged(st.confirmable()))
	st.appendNow()
	var replyNow byte
	if st.silence() > ConsumerTimeout/2 {
		replyNow = 1
	}
	st.conn.CopyData(append(st.buf, replyNow))
}

// confirmable returns the position for a keepalive. psycopg2 and pgjdbc confirm it by themselves, if their application
// has confirmed the LSN of the last message. That shows nothing if an earlier message had a higher one, as before the
// description of a table or within a large transaction. The keepalive then names only what the consumer already has.
func (st *stream) confirmable() base.Timestamp {
	stored := max(st.slot.Confirmed, st.start)
	if st.lastLSN < st.highestLSN {
		return stored
	}
	return max(stored, st.slot.sayable(st.decoder.emitted()), base.Timestamp(st.lastEnd.Load()))
}

func (st *stream) silence() time.Duration { return time.Since(*st.heardAt.Load()) }

// listen takes the consumer's status updates until it fails. The error is io.EOF if the consumer has ended the stream.
func (st *stream) listen() error {
	for {
		message, err := st.conn.ReceiveCopyData()
		if err != nil {
			return err
		}
		st.heardAt.Store(new(time.Now()))
		if len(message) >= 17 && message[0] == 'r' { // then come the positions that are written, flushed and applied
			flushed := min(base.Timestamp(wire.Uint64(message[9:])), max(base.Timestamp(st.sent.Load()), st.start))
			st.confirmed.Store(max(st.confirmed.Load(), int64(kv.FloorTick(flushed))))
		}
	}
}

// renew stores the confirmed position, and with that keeps the claim on the slot, until it fails.
func (st *stream) renew(ctx context.Context) error {
	for sleep.For(ctx, renewEvery) == nil {
		if st.silence() > ConsumerTimeout {
			return sqlerr.New(sqlerr.ConnectionFailure, "terminating walsender process due to replication timeout")
		}
		if err := st.store(ctx, st.request.Session); err != nil && !kv.Passing(err) {
			return err
		}
	}
	return ctx.Err()
}

// release stores the last position and frees the slot. If it fails, the claim lapses and some changes are resent.
func (st *stream) release(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), renewEvery)
	defer cancel()
	_ = st.store(ctx, 0)
}

func (st *stream) store(ctx context.Context, reader uint32) error {
	var at base.Timestamp
	confirmed := min(base.Timestamp(st.confirmed.Load()), base.Timestamp(st.sent.Load()))
	stored, err := st.edit(ctx, st.slot.Name, func(txn kv.Txn, slot *Slot) (err error) {
		if slot.Created != st.slot.Created || slot.Reader != 0 && slot.Reader != st.request.Session {
			return sqlerr.New(sqlerr.ObjectInUse, "replication slot %q has been taken over by another session",
				slot.Name)
		} else if slot.Lost {
			return slot.errLost()
		} else if err := st.checkGaps(slot); err != nil { // another node may have reported one since
			return err
		}
		if at, err = txn.Snapshot(ctx, 0); err != nil {
			return err
		}
		slot.Epoch = st.Cluster.ClockEpoch() // a cold start that this stream has outlived has put no folder back
		st.vouch(slot, at)
		slot.noteProven(base.Timestamp(st.lastEnd.Load()))
		slot.Reader = reader
		slot.Taken = st.numbering.advance(slot.Taken, slot.Confirmed, confirmed)
		slot.Confirmed = max(slot.Confirmed, confirmed)
		slot.Restart = max(slot.Restart, st.restarts.reached(slot.Confirmed))
		slot.put(txn)
		return nil
	})
	if err == nil {
		st.remember(stored)
		st.claimedAt.Store(int64(at))
	}
	return err
}
