package txn

import (
	"context"
	"sync/atomic"
)

// A transaction that runs on assumptions learns that its idempotency key is used from a refused prepare. By then its
// other ranges have replicated records in vain, so the repeat has cost more than the first commit did. That is the
// right bet while repeats are rare. After a failure they are not, and they come when there is least room. So a gateway
// that has lately met many used keys looks each key up before it sends any prepare, and a repeat then replicates
// nothing.
const (
	// lookUpAbove is the share of repeats from which looking up pays: a read costs about a tenth of a commit.
	lookUpAbove = wholeShare / 10
	// repeatWeight makes the share an average over about the last 64 transactions.
	repeatWeight = 64
	wholeShare   = 1 << 16
)

// repeatShare is the share of recent transactions with an idempotency key that found it used, out of wholeShare.
type repeatShare struct{ share atomic.Int64 }

func (r *repeatShare) note(repeated bool) {
	var sample int64
	if repeated {
		sample = wholeShare
	}
	r.share.Add((sample - r.share.Load()) / repeatWeight)
}

func (r *repeatShare) high() bool { return r.share.Load() > lookUpAbove }

// lookUpKeyIfRepeatsAreCommon returns kv.ErrKeyUsed for an optimistic transaction that it finds to be a repeat. The
// read waits for an earlier attempt under the key that is still undecided.
func (t *Txn) lookUpKeyIfRepeatsAreCommon(ctx context.Context) error {
	if t.key == nil || !t.key.Put || !t.options.Optimistic || !t.c.repeats.high() {
		return nil
	}
	// Only a transaction's first call can be held back or refused. If that were the read, the prepares would pass
	// leaseholders that have no room, and would wait for a missing one until the client had hung up.
	prepares, err := t.admitPrepares(ctx)
	if err != nil {
		return err
	}
	prepares.ReturnCredits()
	t.c.keyLookUps.Add(1)
	return t.readKey(ctx)
}
