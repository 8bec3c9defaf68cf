package retention

import (
	"context"
	"fmt"
	"strconv"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
)

// An unsafe recovery breaks the history in two. Whoever has read the first part may have commits that the second lacks,
// so no slot, archive or series of backups goes on across it.

// RecoveryKey holds the number of the last unsafe recovery that the catalog has been mended for, in decimal. It is among
// the cluster's own keys, so a backup does not bring it to another cluster.
const RecoveryKey base.Key = "\x02mended"

// ErrUnmended is for the moments between an unsafe recovery and the mending of the catalog, which every node tries.
var ErrUnmended = fmt.Errorf("%w: the catalog has yet to be mended after an unsafe recovery", kv.ErrUnavailable)

// Recoveries returns the number of the last unsafe recovery as of a transaction's snapshot, or zero. It fails with
// ErrUnmended if the node has heard of a later one.
func Recoveries(ctx context.Context, txn kv.Txn, cluster kv.Cluster) (last uint64, err error) {
	ops := []kv.Op{{Kind: kv.Get, Key: RecoveryKey}}
	if err = txn.Do(ctx, ops); err == nil && ops[0].Row != nil {
		last, err = strconv.ParseUint(string(row.Find(ops[0].Row, 0).Bytes), 10, 64)
	}
	if err == nil && cluster.UnsafeRecoveries() > last {
		err = ErrUnmended
	}
	return last, err
}
