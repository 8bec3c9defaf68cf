package txn

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/kv/admission"
	"regionfast/internal/kv/group"
	"regionfast/internal/kv/route"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/txn/buffer"
	"regionfast/internal/kv/txn/refusal"
)

const (
	// maxRestarts bounds the runs of one statement. Each keeps the locks of the last, so a second is rare.
	maxRestarts = 50
)

// Txn is a kv.Txn.
type Txn struct {
	c       *Coordinator
	options kv.Options
	signal  host.Signal
	owner   base.TxnID        // zero until it locks or commits
	ticket  *admission.Ticket // nil until its first trip
	ended   bool

	snapshot     base.Timestamp
	newest       base.Timestamp // of the rows read under locks
	newestPeeked base.Timestamp // of the rows that replicas have shown it
	seen         validity       // of all that it has been told: see validate.go
	stale        bool           // the snapshot is old enough for a follower to answer
	fixed        bool           // the snapshot must not move
	began        time.Duration  // the moment before it first read the clock, or zero: see pauses.go
	unchecked    bool           // it relies on the clock's having been right then
	fan          int            // how many ranges the next Scan asks at once
	manyGroups   bool           // a range has had more than fit in a small reply

	buf          buffer.Set
	deferredRows []deferredRow
	key          *buffer.Entry // the idempotency key

	reserved int64    // of the node's memory
	arrived  arrivals // the rows of the Get or Lock that is under way

	inStatement bool

	window      kv.Window      // of the latest attempt to commit
	committedAt base.Timestamp // once that is known, and past

	slowToPrepare bool // an attempt was large and slow: see commit.Terms

	claims claims
	shares shares
	habits []habitUse
	member *group.Run // nil unless it is a run of a shipped transaction

	lookUps *lookUps // of the request for locks that is under way, or nil

	refusedBy    map[base.Key]base.TxnID // the holders of the locks that the running Do has not waited for
	endedHolders int                     // that it has found to have ended
	inquiry      *inquiry                // the latest: see nowait.go

	givesWay     bool // it is a recall, which ends any deadlock that it is in by failing
	insists      bool // it is a recall whose members starve, and so leaves that to the youngest in the deadlock
	askedLocks   bool
	hasExclusive bool          // it has been granted an exclusive lock
	justWaited   bool          // its latest request for locks had to wait
	wait         *wait         // for locks, if it does; guarded by c.mu
	early        *earlyRecheck // begun during the latest request for locks, if one was
	quietUntil   time.Duration // before which it takes no part in the search for deadlocks
	workedAt     atomic.Int64  // if it is one-shot, when its latest request for locks ended, on the host's clock
	onQueueMoved func()        // if not nil, is told whenever a request for locks comes nearer to its turn
}

var errRestart = fmt.Errorf("%w: the statement must start again", kv.ErrConflict)

// Statement runs a statement, again if need be.
func (t *Txn) Statement(ctx context.Context, run func() error) error {
	if t.inStatement {
		return run()
	}
	t.inStatement = true
	t.buf.KeepReads()
	defer func() { t.inStatement = false }()
	start := t.Savepoint()
	claimed := len(t.claims.rows)
	err := run()
	for restarts := 0; errors.Is(err, errRestart) && restarts < maxRestarts; restarts++ {
		t.RollbackTo(start)
		t.claims.keepFirst(claimed)
		t.buf.UndoReads()
		if err = t.advanceAfter(ctx, err); err == nil {
			err = run()
		}
	}
	if err == nil && t.buf.Bytes > t.c.cfg.Sizes.Transaction() {
		err = kv.ErrTooLarge
	} else if err == nil {
		err = t.account()
	}
	if err != nil {
		t.RollbackTo(start)
		t.claims.keepFirst(claimed)
		return t.explain(ctx, err)
	}
	return nil
}

// call makes a call whose refusals are errors, and passes each other answer on. It may do that twice.
func (t *Txn) call(ctx context.Context, call *route.Call, each func(rpc.Footprint, *rpc.Reply) error) error {
	for {
		if t.options.Catalog != nil {
			call.Catalog = t.options.Catalog.ReadAt()
		}
		// A Get or a Lock may name any number of large rows. They are counted page by page, or the node could run out of
		// memory before the call ends.
		counts := call.Kind == rpc.Get || call.Kind == rpc.Lock
		if counts {
			t.arrived = arrivals{storedBefore: t.buf.StoredBytes()}
		}
		call.Signal = t.taskSignal()
		heardAt := t.c.cfg.Host.Now()
		call.Each = func(share rpc.Footprint, reply *rpc.Reply) error {
			now := t.c.cfg.Host.Now()
			t.options.Queueing.NoteSilence(now - heardAt)
			heardAt = now
			if reply.Status >= rpc.Busy {
				return refusal.Of(reply)
			}
			if reply.Overtaken {
				if err := t.checkClock(ctx); err != nil {
					return err
				}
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
		err := t.c.cfg.Router.Do(ctx, call)
		if errors.Is(err, kv.ErrOverloaded) {
			t.c.overloaded.Add(1)
		}
		fence, ok := errors.AsType[refusal.SchemaChanged](err)
		if !ok {
			return err
		} else if err := t.options.Catalog.Refresh(ctx, fence.At); err != nil {
			return err
		}
		call = &route.Call{Request: call.Request, Check: call.Check}
	}
}

func (t *Txn) taskSignal() host.Signal {
	if t.signal == nil {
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
	t.learnHabits()
	if t.reserved != 0 {
		t.c.memory.Add(-t.reserved)
		if holder := t.options.Holder; holder != nil {
			holder.Took(-t.reserved)
		}
	}
	t.ended = true
	if !t.askedLocks {
		return
	}
	t.c.mu.Lock()
	delete(t.c.locking, t.owner)
	t.c.mu.Unlock()
	request := rpc.Request{Kind: rpc.Release, Owner: t.owner}
	t.buf.Scan(func(key base.Key, e *buffer.Entry) bool {
		if release(e) {
			request.Items = append(request.Items, rpc.Item{Key: key})
		}
		return true
	})
	t.c.cfg.Router.Post(request)
}

// isOptimistic reports whether the transaction assumes things of rows that it has not read. A member of a group does not,
// since one wrong assumption would fail the whole group.
func (t *Txn) isOptimistic() bool { return t.options.Optimistic && t.member == nil }
