package txn

import (
	"context"
	"errors"
	"fmt"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/base/prefetch"
	"regionfast/internal/kv"
	"regionfast/internal/kv/admission"
	"regionfast/internal/kv/group"
	"regionfast/internal/kv/route"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/run"
	"regionfast/internal/kv/txn/buffer"
	"regionfast/internal/kv/txn/refusal"
)

const (
	// maxRestarts bounds the runs of one statement. Each keeps the locks of the last, so a second is rare.
	maxRestarts = 50
)

// Txn is a kv.Txn. Only its own task uses it, apart from locks.vertex.
type Txn struct {
	c       *Coordinator
	options kv.Options
	owner   base.TxnID        // zero until it locks or commits
	signal  host.Signal       // nil until it needs one
	ticket  *admission.Ticket // nil until its first trip

	mode            run.Mode
	hasPeeked       bool // its rows come from replicas near by, and its buffer has Peeks
	recalls         bool // it only takes locks for a group, and ends any deadlock that it is in by failing
	inStatement     bool
	ended           bool
	isOver          bool  // its latest statement has failed, or it has begun to commit
	sentSideRequest bool  // whose task may outlast it
	restarts        uint8 // of the running statement

	buf      buffer.Set
	key      *buffer.Entry // the idempotency key
	view     view
	scans    scanPace
	memory   reservation
	claims   claims
	shares   shares
	attempts attempts
	job      *batchJob // or nil

	// Each of these serves some of the modes.
	locks     lockState
	presumed  presumptions
	predicted prediction
	member    *group.Run
}

var errRestart = fmt.Errorf("%w: the statement must start again", kv.ErrConflict)

// Statement runs a statement, again if need be.
func (t *Txn) Statement(ctx context.Context, run func() error) error {
	t.view.renewal.divideStatements()
	defer t.view.renewal.divideStatements()
	t.buf.DivideStatements()
	defer t.buf.DivideStatements()
	if t.inStatement {
		return run()
	}
	t.inStatement = true
	t.buf.KeepReads()
	defer func() { t.inStatement = false }()
	start := t.Savepoint()
	claimed := len(t.claims.rows)
	presumed := len(t.presumed.keys)
	hadDoubts := t.view.renewal.doubts.any()
	t.restarts = 0
	err := t.runAndSettle(ctx, run)
	for errors.Is(err, errRestart) && t.restarts < maxRestarts {
		t.restarts++
		t.RollbackTo(start)
		t.claims.keepFirst(claimed)
		t.presumed.keepFirst(presumed)
		t.buf.UndoReads()
		if err = t.advanceAfter(ctx, err); err == nil {
			err = t.runAndSettle(ctx, run)
		}
	}
	t.dropForesight(ctx)
	if err == nil && t.buf.Bytes > t.c.cfg.Sizes.Transaction() {
		err = kv.ErrTooLarge
	} else if err == nil {
		err = t.account()
	}
	t.isOver = err != nil
	if errors.Is(err, kv.ErrConflict) && !hadDoubts { // it has failed as the rule says, and shows nothing
		t.view.renewal.doubts = doubts{}
	}
	if err != nil {
		t.RollbackTo(start)
		if errors.Is(err, kv.ErrReplan) {
			t.claims.keepFirst(claimed)
			t.presumed.keepFirst(presumed)
			t.buf.UndoReads()
		} else {
			t.claims.keepMarked(claimed)
		}
		return t.explain(ctx, err)
	}
	return nil
}

func newCall(request rpc.Request) *route.Call {
	call := route.NewCall(request.Kind)
	call.Request = request
	return call
}

// call makes a call whose refusals are errors, and frees it. It passes each other answer on, and may do that twice.
func (t *Txn) call(ctx context.Context, call *route.Call, each func(rpc.Footprint, *rpc.Reply) error) error {
	return t.checkedCall(ctx, call, nil, each)
}

// checkedCall is call, with a route.Handlers.Check.
func (t *Txn) checkedCall(
	ctx context.Context, call *route.Call, check func() error, each func(rpc.Footprint, *rpc.Reply) error,
) error {
	defer call.Free()
	t.passReservation(call)
	for {
		if t.options.Catalog != nil {
			call.Catalog = t.options.Catalog.ReadAt()
		}
		// A Get or a Lock may name any number of large rows. They are counted page by page, or the node could run out
		// of memory before the call ends.
		counts := call.Kind == rpc.Get || call.Kind == rpc.Lock
		if counts {
			t.memory.arrived = arrivals{storedBefore: t.buf.StoredBytes()}
		}
		call.Signal = t.taskSignal()
		call.Warmer = t
		deadline := t.options.Queueing.Bound()
		deadline.NoteWork()
		take := func(share rpc.Footprint, reply *rpc.Reply) error {
			if call.Kind != rpc.Lock || reply.Status != rpc.Waiting { // those are for queueWatch
				deadline.NoteAnswer()
			}
			if reply.Status.IsRefusal() {
				return refusal.Of(reply)
			}
			if call.Flags&rpc.Peek != 0 {
				t.notePeekedVersions(reply.Rows)
			}
			if counts {
				if err := t.countPage(reply.Rows); err != nil {
					return err
				}
			}
			return each(share, reply)
		}
		if err := t.admit(ctx, call); err != nil {
			return err
		}
		t.confirmBeside(call)
		err := t.c.cfg.Router.Do(ctx, call, route.Handlers{Each: take, Check: check})
		if errors.Is(err, kv.ErrOverloaded) {
			t.c.overloaded.Add(1)
		}
		fence, ok := errors.AsType[refusal.SchemaChanged](err)
		if !ok {
			return err
		} else if err := t.options.Catalog.Refresh(ctx, fence.At); err != nil {
			return err
		}
		call = newCall(call.Request)
	}
}

func (t *Txn) taskSignal() host.Signal {
	if t.signal != nil {
		return t.signal
	}
	if given, ok := t.options.Ticket.(ticket); ok {
		t.signal = given.signal
	} else {
		t.signal = t.c.cfg.Host.NewSignal()
	}
	return t.signal
}

// Rollback ends the transaction.
func (t *Txn) Rollback() { t.end(func(e *buffer.Entry) bool { return e.Asked }) }

// end releases the locks of the entries that are picked.
func (t *Txn) end(release func(*buffer.Entry) bool) {
	if t.ended {
		return
	}
	var places []base.Key
	if t.mayBePoller() {
		places = t.placesToLeave()
	}
	t.learnHabits()
	t.releaseMemory()
	t.ended = true
	defer t.returnBuffer()
	if t.isReserved() {
		t.job.reservation.End()
	}
	if !t.locks.vertex.Added() {
		return
	}
	t.locks.vertex.Remove()
	request := rpc.Request{Kind: rpc.Release, Owner: t.owner, Footprint: t.fenced()}
	t.buf.Scan(func(key base.Key, e *buffer.Entry) bool {
		if release(e) {
			request.Items = append(request.Items, rpc.Item{Key: key})
		}
		return true
	})
	if places == nil {
		t.c.cfg.Router.Post(request)
	} else {
		t.c.releaseAfterLeaving(places, request)
	}
}

// returnBuffer passes the buffer's memory on to later transactions. One that has ended may still be called, so it
// forgets every entry that it has kept.
func (t *Txn) returnBuffer() {
	if t.inStatement || !t.buf.Return() {
		return
	}
	t.key = nil
	t.claims = claims{}
	t.shares = shares{}
	t.locks.habits = nil
	t.view.renewal.doubts = doubts{}
	t.presumed = presumptions{failure: t.presumed.failure}
	t.predicted.deferredRows = nil
}

// Warm implements route.Warmer.
func (t *Txn) Warm() {
	prefetch.Value(t)
	t.buf.Warm()
}

// ClientWarmer implements route.Warmer.
func (t *Txn) ClientWarmer() func() { return t.options.Warm }
