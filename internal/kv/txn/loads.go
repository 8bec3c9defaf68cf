package txn

import (
	"context"
	"time"

	"regionfast/internal/base/host"
)

// A store that cannot flush or merge as fast as rows come makes its shards wait in the end, and with them every payment.
// So the commits of loads wait first, at their gateways, while any node's store is behind.
const (
	// leastLoadBytes is the size from which a transaction without blocks counts as a load.
	leastLoadBytes = 256 << 10
	// maxLoadWait bounds the wait of one commit, since a store may be behind for reasons that loads have no part in. The
	// 128 chunks of one large load then bring 6 MB a second.
	maxLoadWait, loadWaitStep = 5 * time.Second, 20 * time.Millisecond
)

// isLoad is false for a large transaction of rows that holds locks, for which payments may be waiting.
func (t *Txn) isLoad() bool {
	return len(t.buf.Blocks()) > 0 || t.buf.Bytes >= leastLoadBytes && !t.locks.vertex.Added() && t.WillPrepare()
}

// awaitStores holds the commit of a load back while Config.StoresBehind says so.
func (t *Txn) awaitStores(ctx context.Context) error {
	cfg := &t.c.cfg
	if cfg.StoresBehind == nil || !t.isLoad() || t.isMember() || !cfg.StoresBehind() {
		return nil
	}
	t.c.heldLoads.Add(1)
	for until := cfg.Host.Now() + maxLoadWait; cfg.StoresBehind() && cfg.Host.Now() < until; {
		if err := host.Sleep(ctx, cfg.Host, loadWaitStep); err != nil {
			return err
		}
	}
	return nil
}
