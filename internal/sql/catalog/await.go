package catalog

import (
	"context"
	"time"

	"regionfast/internal/kv"
)

// AwaitNewer waits until the node has a newer catalog than old. The client may be nil, and a timeout of zero is no limit.
func (s *Store) AwaitNewer(ctx context.Context, old *Snapshot, client Client, timeout time.Duration) error {
	ctx, endWait := context.WithCancel(ctx)
	defer endWait()
	var deadlock <-chan error
	if client != nil {
		deadlock = client.BeginWait(ctx)
	}
	for began := time.Now(); s.Current().Same(old); {
		if timeout > 0 && time.Since(began) > timeout {
			return kv.ErrLockTimeout
		}
		select {
		case <-time.After(20 * time.Millisecond):
		case err := <-deadlock:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// QueueForTurn waits until txn has the turn to change the catalog. It is for a transaction that will not use that.
func QueueForTurn(ctx context.Context, txn kv.Txn) error {
	return txn.Do(ctx, []kv.Op{{Kind: kv.Queue, Key: turnKey}})
}
