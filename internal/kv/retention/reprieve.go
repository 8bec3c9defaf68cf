package retention

import (
	"context"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// A reprieve is a row beside a span's note, which lets snapshots from before that note go on reading the span. Holds decide
// how long it lasts. It ends a little before the span is discarded, so a reader that has seen it lately has missed no row.

const (
	reprievePrefix base.Key = "\x02reprieve"
	// reprieveNotice is that little time. A reader looks again this often, at the cost of a trip.
	reprieveNotice = time.Second
	// reprieveGrace is how long DiscardDue leaves the nodes to take holds for their readers.
	reprieveGrace = 10 * time.Second
)

func reprieveKey(span base.Span) base.Key { return reprievePrefix + span.Start }

// Reprieve follows the Note of a span.
func Reprieve(txn kv.Txn, span base.Span) { txn.Put(reprieveKey(span), []byte(span.End)) }

// reprieveOf returns a span's reprieve, or else when that has ended.
func reprieveOf(ctx context.Context, txn kv.Txn, span base.Span) (kv.Op, error) {
	ops := []kv.Op{{Kind: kv.Get, Key: reprieveKey(span)}}
	err := txn.Do(ctx, ops)
	return ops[0], err
}

// mayBeRead reports whether a span may have a reprieve that is younger than some hold, or than a time of grace.
func mayBeRead(ctx context.Context, txn kv.Txn, span base.Span, grace time.Duration) bool {
	found, err := reprieveOf(ctx, txn, span)
	if err != nil || found.Row == nil {
		return err != nil
	}
	oldest, held, err := Oldest(ctx, txn)
	now, _ := txn.Observed()
	return err != nil || held && oldest < found.Written || now.Sub(found.Written) < grace
}

// endReprieve returns once nobody relies on a span's reprieve, if it has had one. It ends the others of that commit too,
// so that they share the wait.
func endReprieve(ctx context.Context, db kv.DB, cluster kv.Cluster, span base.Span) error {
	own, err := kv.View(db, func(txn kv.Txn) (kv.Op, error) { return reprieveOf(ctx, txn, span) })
	if err != nil || own.Written == 0 {
		return err
	} else if own.Row == nil {
		return cluster.AwaitPast(ctx, own.Written.Add(reprieveNotice))
	}
	all, err := kv.View(db, func(txn kv.Txn) ([]kv.Pair, error) { return kv.ScanAll(ctx, txn, base.Prefix(reprievePrefix)) })
	if err != nil {
		return err
	}
	err = kv.Update(ctx, db, func(txn kv.Txn) error {
		for _, other := range all {
			if other.Written == own.Written {
				txn.Put(other.Key, nil)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return endReprieve(ctx, db, cluster, span)
}

// Reprieves is those that a reader has last seen. The zero value has seen none.
type Reprieves struct {
	rows   []kv.Pair
	seenAt base.Timestamp
}

// Keep reports whether some spans were in use until after a timestamp, and had not been discarded when it was called.
func (r *Reprieves) Keep(ctx context.Context, db kv.DB, spans []base.Span, at base.Timestamp) (bool, error) {
	txn := db.Begin(kv.Options{})
	defer txn.Rollback()
	now, err := txn.Snapshot(ctx, 0)
	if err != nil {
		return false, err
	} else if now < r.seenAt.Add(reprieveNotice) && r.cover(spans, at) {
		return true, nil
	}
	rows, err := kv.ScanAll(ctx, txn, base.Prefix(reprievePrefix))
	if err != nil {
		return false, err
	}
	*r = Reprieves{rows, now}
	return r.cover(spans, at), nil
}

func (r *Reprieves) cover(spans []base.Span, at base.Timestamp) bool {
	return !slices.ContainsFunc(spans, func(span base.Span) bool {
		return !slices.ContainsFunc(r.rows, func(p kv.Pair) bool {
			return p.Written > at && base.Span{Start: p.Key[len(reprievePrefix):], End: base.Key(p.Row)}.Covers(span)
		})
	})
}
