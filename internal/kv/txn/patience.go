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

// policyCheck returns the waiter's check that applies the transaction's policy to a request for some keys, or nil.
func (t *Txn) policyCheck(keys rpc.Footprint) func(holder base.TxnID) error {
	policy := t.options.Locking
	if policy == nil {
		return nil
	}
	began := t.c.cfg.Host.Now()
	preemptAt := began + preemptAfter
	return func(holder base.TxnID) error {
		if holder.Time == 0 {
			return nil
		}
		now := t.c.cfg.Host.Now()
		if timeout := policy.LockTimeout(); timeout > 0 && now-began > timeout {
			return kv.ErrLockTimeout
		}
		if now > preemptAt {
			preemptAt = now + preemptAfter // the message may be lost
			t.preempt(keys, policy.Preempts())
		}
		return nil
	}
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
