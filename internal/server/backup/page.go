package backup

import (
	"context"
	"strings"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// readPage returns some rows from the start of a span, and the rest of that. It reads as a report does, from a replica's
// store and beside its shard. Only if that meets trouble does it ask a shard, for at most so many rows.
func readPage(ctx context.Context, txn kv.FullTxn, span base.Span, limit int) (_ pairs, rest base.Span, _ error) {
	set := kv.KeySet{Span: span}
	if err := txn.Vouch(ctx, []base.Span{span}, 1, kv.Wait); err != nil {
		return nil, span, err
	}
	sweeper, err := txn.Sweep(ctx, []kv.KeySet{set})
	if err != nil {
		return nil, span, err
	}
	if sweeper != nil {
		var page pageBuilder
		if rest, err = sweeper.ScanPage(ctx, set, page.add); rest != span || err != nil {
			return page.rows, rest, err
		}
	}
	found, rest, err := txn.Scan(ctx, span, limit, false)
	rows := make(pairs, len(found))
	for i, r := range found {
		rows[i] = pair{r.Key, r.Row}
	}
	return rows, rest, err
}

// pageBuilder copies rows into a few large pieces of memory.
type pageBuilder struct {
	rows   pairs
	keys   strings.Builder
	values []byte
}

func (b *pageBuilder) add(key base.Key, value []byte) error {
	const pieceBytes, narrowRows = 64 << 10, 8192
	if b.keys.Cap()-b.keys.Len() < len(key) {
		b.keys.Reset()
		b.keys.Grow(max(len(key), pieceBytes))
	}
	if b.values == nil || cap(b.values)-len(b.values) < len(value) {
		b.values = make([]byte, 0, max(len(value), pieceBytes))
	}
	if len(b.rows) == narrowRows/32 {
		b.rows = append(make(pairs, 0, narrowRows), b.rows...)
	}
	keyStart, valueStart := b.keys.Len(), len(b.values)
	b.keys.WriteString(string(key))
	b.values = append(b.values, value...)
	b.rows = append(b.rows, pair{base.Key(b.keys.String()[keyStart:]), b.values[valueStart:len(b.values):len(b.values)]})
	return nil
}
