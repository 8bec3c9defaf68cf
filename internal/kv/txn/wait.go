package txn

import (
	"context"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/txn/waits"
)

// This file waits for locks, and tells package waits for whom, so that it can find deadlocks.

// afterWithdrawing is how long a transaction that has given up a request or a lock stays out of the search. Until
// others have been given its locks, they still think that they wait for it. That takes a trip each way.
const afterWithdrawing = 500 * time.Millisecond

// waiter says how a request for locks may stop waiting.
type waiter struct {
	// canWithdraw reports whether it can help to give the request up, while that waits for a key.
	canWithdraw func(awaited base.Key) bool
	// check, if not nil, is asked now and then whether to go on. It is given a holder that is in the way, or zero.
	check func(holder base.TxnID) error
}

// waitForLocks sends a Lock request, and passes each range's final answer to granted. It may do that twice.
func (t *Txn) waitForLocks(
	ctx context.Context, request rpc.Request, w waiter, granted func(rpc.Footprint, *rpc.Reply),
) error {
	// A recall stands for many transactions, and so gets the same head start.
	if t.locks.vertex.Added() || len(request.Items) > 1 || t.recalls {
		request.Flags |= rpc.Holding
	}
	t.register(request.Time)
	request.Owner = t.owner
	c := t.c
	var holder base.TxnID
	waited := false // so the graph's mutex is not taken for a lock that is free
	queue := t.watchQueue()
	check := func() error {
		if waited {
			if err := t.locks.vertex.Verdict(); err != nil {
				return err
			} else if err := t.checkUseOfWait(); err != nil {
				return err
			}
		}
		if w.check == nil {
			return nil
		}
		return w.check(holder)
	}
	err := t.checkedCall(ctx, newCall(request), check, func(share rpc.Footprint, reply *rpc.Reply) error {
		// This answer only shows a row. The holder may have got the lock from an earlier try that had the same id, and
		// still think that it waits for that.
		onlyShows := !waited && request.Flags&(rpc.ShowRow|rpc.Holding) == rpc.ShowRow
		if reply.Status != rpc.Waiting {
			granted(share, reply)
		} else {
			waited = true
			holder = reply.Holders[0]
			t.noteShownRow(reply)
			if err := queue.note(share, reply); err != nil {
				return err
			}
		}
		if waited && !onlyShows && c.cfg.Host.Now() >= t.locks.quietUntil {
			t.locks.vertex.SetEdges(share, reply.Holders, t.remedy(w, share, reply))
		}
		return nil
	})
	queue.end()
	t.locks.justWaited = waited
	if waited {
		t.locks.vertex.StopWaiting()
	}
	if err == waits.ErrWithdrawn {
		t.locks.quietUntil = c.cfg.Host.Now() + afterWithdrawing
	} else if err == kv.ErrDeadlock {
		c.deadlocks.Add(1)
	}
	if t.locks.courtesy != kv.StandsFirm && (err == waits.ErrWithdrawn || err == waits.ErrRequeues) {
		return kv.ErrMadeWay
	}
	return err
}

// SetCourtesy is as in kv.RowLocks.
func (t *Txn) SetCourtesy(courtesy kv.Courtesy) {
	if courtesy == kv.HasMadeWay {
		t.locks.quietUntil = t.c.cfg.Host.Now() + afterWithdrawing
		courtesy = kv.StandsFirm
	}
	t.locks.courtesy = courtesy
}

// remedy returns what the transaction could do about a deadlock through the holders that a reply names.
func (t *Txn) remedy(w waiter, share rpc.Footprint, reply *rpc.Reply) rpc.Remedy {
	switch {
	case t.locks.courtesy == kv.MakesWayFirst:
		return rpc.Withdraw
	case t.locks.courtesy == kv.MakesWayLast:
		return rpc.Requeue
	case t.locks.insists && !reply.Shared:
		return rpc.FailForRecall
	case w.canWithdraw(reply.Key) && !t.locks.insists:
		return rpc.Withdraw
	case reply.Shared && t.locks.hasExclusive:
		return rpc.OvertakeFirst
	case reply.Shared:
		return rpc.OvertakeSharers
	case t.locks.requeues < maxRequeues && t.canYieldRowOf(reply.Key, share):
		t.locks.awaitedKey = reply.Key
		return rpc.Requeue
	case t.locks.requeues < maxRequeues && slices.ContainsFunc(t.locks.habits, t.isPrecaution):
		return rpc.Requeue
	case t.goesBackFor(share):
		return rpc.FailAsOvertaken
	}
	return rpc.Abort
}
