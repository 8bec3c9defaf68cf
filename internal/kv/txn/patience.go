package txn

import (
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/rpc"
)

// This file is how a wait for locks ends other than with their holder: see kv.LockPolicy.

// preemptAfter is how long a holder is given to finish: the statements and the commit of a distant client.
const preemptAfter = 1500 * time.Millisecond

// policyWait applies a transaction's policy, if it has one, to its request for some keys.
type policyWait struct {
	t                *Txn
	keys             rpc.Footprint
	began, preemptAt time.Duration
}

func (t *Txn) beginPolicyWait(keys rpc.Footprint) policyWait {
	now := t.c.cfg.Host.Now()
	return policyWait{t: t, keys: keys, began: now, preemptAt: now + preemptAfter}
}

// check is as in waiter.
func (w *policyWait) check(holder base.TxnID) error {
	policy := w.t.options.Locking
	if policy == nil || holder.Time == 0 {
		return nil
	}
	now := w.t.c.cfg.Host.Now()
	if timeout := policy.LockTimeout(); timeout > 0 && (policy.HasWaitedOut(holder) || now-w.began > timeout) {
		return kv.ErrLockTimeout
	}
	if now > w.preemptAt {
		w.preemptAt = now + preemptAfter // the message may be lost
		w.t.preempt(w.keys, policy.Preempts())
	}
	return nil
}

// preempt takes the locks of those keys that are in some sets from their holders.
func (t *Txn) preempt(keys rpc.Footprint, sets []kv.KeySet) {
	request := rpc.Request{Kind: rpc.Overtake, Flags: rpc.Urgent, Owner: t.owner}
	for i := range keys.Items {
		key := keys.Items[i].Key
		holdsKey := func(set kv.KeySet) bool { return set.Span.Contains(key) && set.Only.Holds(key) }
		if slices.ContainsFunc(sets, holdsKey) {
			request.Items = append(request.Items, rpc.Item{Key: key})
		}
	}
	t.c.cfg.Router.Post(request)
}

// withdraw follows a request for locks that has failed. A leaseholder would keep it, and the transaction, which may go
// on from a savepoint, would hold locks that it does not know of. It keeps the locks that it had before.
func (t *Txn) withdraw(keys rpc.Footprint) {
	request := rpc.Request{Kind: rpc.Unlock, Owner: t.owner, Footprint: keys.Outline()}
	for i := range request.Items {
		e := t.buf.Entry(request.Items[i].Key)
		if e.LockedAt != 0 || e.Put || e.Delta != nil || len(e.Tests) > 0 || e.Shared {
			request.Items[i].Mode = rpc.Exists
		}
	}
	t.c.cfg.Router.Post(request)
}
