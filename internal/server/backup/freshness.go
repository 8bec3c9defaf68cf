package backup

import (
	"context"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
)

// lastTakenKey has the wall time of the backup that finished last, for monitoring alone. It is among the cluster's own
// keys, so a restored cluster begins without one.
const lastTakenKey base.Key = "\x02backed up"

func putLastTaken(txn kv.Txn, unixNanos int64) {
	txn.Put(lastTakenKey, row.Append(nil, row.Field{Kind: row.Integer, Int: unixNanos}))
}

// LastTaken returns the moment of the backup that finished last, in any place. If none has, that is the start of 1970.
func LastTaken(ctx context.Context, txn kv.Txn) (time.Time, error) {
	ops := []kv.Op{{Kind: kv.Get, Key: lastTakenKey}}
	err := txn.Do(ctx, ops)
	var unixNanos int64
	for f := range row.Fields(ops[0].Row) {
		unixNanos = f.Int
	}
	return time.Unix(0, unixNanos), err
}
