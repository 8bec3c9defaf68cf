package txn

import (
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/group"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/run"
	"regionfast/internal/kv/txn/buffer"
	"regionfast/internal/kv/txn/waits"
)

// This file bounds the time that a transaction spends in the queues for locks: see kv.Queueing.
//
// A lock that is held across the WAN changes hands once or twice a second. While anyone waits for it, the additions to
// its row are refused and queue for it too, so such a queue feeds itself. Transactions that can be shipped therefore
// leave a long queue for the executor, which locks the row once for all of them. The others are refused if their turn
// would come too late.

const (
	// A queue is long if after longWait a request still has longQueue turns ahead of it. A shipment is then quicker.
	longWait, longQueue = 750 * time.Millisecond, 3
	// crowd is so many turns that they take kv.MaxQueueing at the pace of a healthy WAN. The forecast for a queue
	// of that length is believed at once.
	crowd = 40
	// A whole transaction is stranded if a queue that moves has kept it for strandedAfter. Even a short one can, since
	// recalls go ahead in it. A recall's turn comes in less.
	strandedAfter = 1500 * time.Millisecond
	// briefWait does not count against an interactive transaction, which may go on for hours with many such waits.
	briefWait = 3 * time.Second
	// A request that has waited for hurryAfter turns to the holders of its locks, and again after each
	// waits.HurryEvery.
	hurryAfter = 2 * time.Second
	// A run that is younger than cheapToRedo gives up its locks for the groups. It hears of those in under a second.
	cheapToRedo = 2 * time.Second
)

// queueWatch follows one request for locks through the answers that say that it waits.
type queueWatch struct {
	t      *Txn
	shares map[base.Key]*watchedShare // by their first keys
	sentAt time.Duration
	before kv.Deadline // as it was when the request was sent
}

func (t *Txn) watchQueue() queueWatch {
	w := queueWatch{t: t, sentAt: t.c.cfg.Host.Now()}
	if deadline := t.options.Queueing.Bound(); deadline != nil {
		w.before = *deadline
	}
	return w
}

// watchedShare is what is known of one range's share of such a request.
type watchedShare struct {
	holder    base.TxnID // the latest that has been named
	hurriedAt time.Duration
}

// hasMoved takes an answer that names holders. It reports whether those have changed, or have themselves moved up in a
// queue.
func (w *queueWatch) hasMoved(share rpc.Footprint, holders []base.TxnID, now time.Duration) bool {
	if w.shares == nil {
		w.shares = map[base.Key]*watchedShare{}
	}
	known := w.shares[share.First()]
	if known == nil {
		known = &watchedShare{holder: holders[0]}
		w.shares[share.First()] = known
	}
	moved := !slices.Contains(holders, known.holder)
	if moved {
		known.holder = holders[0]
	}
	if now-w.sentAt > hurryAfter && now-known.hurriedAt >= waits.HurryEvery {
		known.hurriedAt = now
		w.t.locks.vertex.Hurry(holders)
	}
	return w.t.locks.vertex.NoteAnswer(moved, now)
}

// note takes an answer that names holders. It returns an error if the transaction is to leave the queue.
func (w *queueWatch) note(share rpc.Footprint, reply *rpc.Reply) error {
	t := w.t
	now := t.c.cfg.Host.Now()
	moved := w.hasMoved(share, reply.Holders, now)
	if moved && t.locks.onQueueMoved != nil {
		t.locks.onQueueMoved()
	}
	deadline := t.options.Queueing.Bound()
	if deadline == nil {
		return nil
	}
	if reply.Ahead >= longQueue && now-w.sentAt > longWait {
		t.c.heat.LongQueues.Add(reply.Key, now)
	}
	isTooLate := deadline.NoteQueue(moved, reply.Foreseen)
	switch {
	case t.c.heat.LongQueues.IsRecent(now) && t.canShip():
		// Its own queue may be short. But in a crowd its holder waits too, and it would keep the groups from its rows.
		return kv.ErrLongQueue
	case t.mayRejoin(deadline):
		if moved && now-w.sentAt > strandedAfter {
			return kv.ErrStranded
		}
	case isTooLate, reply.Ahead >= crowd && reply.Foreseen > max(deadline.Left(), 0):
		t.c.overloaded.Add(1)
		return kv.ErrCrowded
	}
	return nil
}

// end follows the request's last answer.
func (w *queueWatch) end() {
	t := w.t
	deadline := t.options.Queueing.Bound()
	switch now := t.c.cfg.Host.Now(); {
	case deadline == nil:
	case t.options.Queueing.OneShot:
		t.locks.vertex.NoteWork(now)
	case now-w.sentAt < briefWait:
		*deadline = w.before
	}
}

// noteKind finds out whether the transaction is kv.Queueing.Unbounded, before it runs some operations.
func (t *Txn) noteKind(ops []kv.Op) {
	takesTurns := func(op kv.Op) bool { return op.Kind == kv.Queue }
	isLarge := t.buf.Len()+len(ops) > group.MaxMemberKeys
	if t.options.Queueing != nil && (isLarge || slices.ContainsFunc(ops, takesTurns)) {
		t.options.Queueing.Unbounded = true
	}
}

func (t *Txn) canShip() bool {
	if t.options.Exactness.Returned && t.mode == run.Assuming {
		return false
	}
	queueing := t.options.Queueing
	return queueing != nil && !queueing.Unbounded && queueing.CanShip != nil && queueing.CanShip()
}

func (t *Txn) mayRejoin(deadline *kv.Deadline) bool {
	may := t.options.Queueing.MayRejoin
	return may != nil && deadline.Left() > 0 && deadline.Work() < cheapToRedo && may()
}

// avoidLongQueues fails if the transaction can be shipped, and is about to use a row whose lock has a long queue. So it does
// before it really locks a row that groups are using, since those would stand still while it waited for its other rows,
// and if they have come to a row that it holds.
func (t *Txn) avoidLongQueues(ops []kv.Op) error {
	reallyLocks := t.predicted.offer == nil && !t.hasPeeked && t.options.Queueing != nil && t.options.Queueing.OneShot
	if !t.c.heat.LongQueues.Any() && !reallyLocks {
		return nil
	}
	now := t.c.cfg.Host.Now()
	wouldQueue := func(op kv.Op) bool {
		needsLock := op.Kind == kv.Lock || op.Kind == kv.Delta && !onlyExists(op.Delta)
		isAssumed := op.Kind == kv.Delta && t.mode.Assumes()
		meetsGroups := reallyLocks && !isAssumed && t.c.heat.Contention.Has(op.Key, now)
		return needsLock && op.Wait == kv.Wait && (meetsGroups || t.c.heat.LongQueues.Has(op.Key, now))
	}
	if (slices.ContainsFunc(ops, wouldQueue) || reallyLocks && t.keepsGroupsOut(now)) && t.canShip() {
		return kv.ErrLongQueue
	}
	return nil
}

// keepsGroupsOut reports whether the transaction is young, and a row that it has locked has since become contended.
func (t *Txn) keepsGroupsOut(now time.Duration) (found bool) {
	if t.owner.Time == 0 || t.options.Queueing.Unbounded {
		return false
	} else if clock, ok := t.c.cfg.Clock.Now(); !ok || clock.Latest.Sub(t.owner.Time) > cheapToRedo {
		return false
	}
	t.buf.Scan(func(key base.Key, e *buffer.Entry) bool {
		found = (e.LockedAt != 0 || e.Shared) && t.c.heat.Contention.Has(key, now)
		return !found
	})
	return found
}
