// Package retention keeps MVCC history for those who have yet to read it: backups, replication slots, the archive and
// long transactions.
//
// A hold is a row that names a timestamp. Every node reads the holds every few seconds, and collects no version that a
// read at the oldest of them would need. The rows of a dropped table are kept too, but not for transactions (discard.go).
//
// Every hold is bounded. It lapses if it is not renewed within its Life, or if its timestamp falls further behind than
// the cluster allows. That is written down, so that a higher limit does not bring back a hold whose history has gone.
// Nothing rests on a hold for correctness: a range refuses a read that it can no longer answer.
package retention

import (
	"context"
	"fmt"
	"strings"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/kv"
)

// The holds are among the cluster's own keys, so backups do not have them.
const holdPrefix base.Key = "\x02hold"

// SnapshotPrefix and a node's number name the hold for the transactions of that node's clients.
const SnapshotPrefix = "transactions/n"

// The names of the holds of replication slots, and of archives, begin with these.
const SlotPrefix, ArchivePrefix = "slot/", "archive/"

// Hold keeps the history from a timestamp on.
type Hold struct {
	Name string
	At   base.Timestamp
	// Life, unless it is zero, is how long the hold lasts after it was last written, or Ended.
	Life time.Duration
	// Limited says that the hold is Ended once At is older than the cluster's limit. One with neither lasts until
	// its owner releases it.
	Limited bool
	Data    []byte // its owner's

	Written base.Timestamp // when it was last written; zero until it has been read back
}

// Ended is the Life of a hold that has lapsed for good.
const Ended time.Duration = -1

// Code is the hold's stored form. Its name is in its key.
func (h *Hold) Code(c *codec.Coder) {
	codec.Uint(c, &h.At)
	codec.Uint(c, &h.Life)
	c.Bool(&h.Limited)
	c.Bytes(&h.Data)
}

// Lapsed reports whether the hold no longer keeps any history.
func (h *Hold) Lapsed(now base.Timestamp) bool {
	return h.Life == Ended || h.Life > 0 && now.Sub(h.Written) > h.Life
}

// EndOverdue ends the Limited holds that have fallen behind by more than a limit, and removes those of dead nodes.
// One node calls it now and then, and it does no harm if several do.
func EndOverdue(ctx context.Context, db kv.DB, limit time.Duration) error {
	// The scan is apart, since the renewals of the other holds would conflict with it.
	scan := db.Begin(kv.Options{})
	defer scan.Rollback()
	holds, err := List(ctx, scan, "")
	if err != nil {
		return err
	}
	now, err := scan.Snapshot(ctx, 0)
	overdue := func(h *Hold) bool { return h != nil && h.Limited && now.Sub(h.At) > limit && !h.Lapsed(now) }
	orphaned := func(h *Hold) bool { return h != nil && strings.HasPrefix(h.Name, SnapshotPrefix) && h.Lapsed(now) }
	for _, listed := range holds {
		if err != nil || !overdue(listed) && !orphaned(listed) {
			continue
		}
		err = kv.Update(ctx, db, func(txn kv.Txn) error {
			h, err := Lock(ctx, txn, listed.Name)
			if overdue(h) {
				h.Life = Ended
				Put(txn, *h)
			} else if orphaned(h) {
				Release(txn, h.Name)
			}
			return err
		})
	}
	return err
}

// Put takes a hold, or moves or renews the one of that name.
func Put(txn kv.Txn, h Hold) { txn.Put(holdPrefix+base.Key(h.Name), codec.Append(nil, &h)) }

// Release ends a hold.
func Release(txn kv.Txn, name string) { txn.Put(holdPrefix+base.Key(name), nil) }

// Lock locks a hold, whether or not it exists, and returns it or nil.
func Lock(ctx context.Context, txn kv.Txn, name string) (hold *Hold, _ error) {
	err := txn.Statement(ctx, func() (err error) {
		ops := []kv.Op{{Kind: kv.Get, Key: holdPrefix + base.Key(name)},
			{Kind: kv.Lock, Key: holdPrefix + base.Key(name)}}
		hold = nil
		if err := txn.Do(ctx, ops); err != nil || ops[0].Row == nil {
			return err
		}
		hold, err = decode(kv.Pair{Key: ops[0].Key, Row: ops[0].Row, Written: ops[0].Written})
		return err
	})
	return hold, err
}

// List returns the holds whose names have a prefix, lapsed ones too, in order of name.
func List(ctx context.Context, txn kv.Txn, prefix string) (holds []*Hold, _ error) {
	rows, err := kv.ScanAll(ctx, txn, base.Prefix(holdPrefix+base.Key(prefix)))
	if err != nil {
		return nil, err
	}
	for _, row := range rows {
		hold, err := decode(row)
		if err != nil {
			return nil, err
		}
		holds = append(holds, hold)
	}
	return holds, nil
}

func decode(row kv.Pair) (*Hold, error) {
	h := &Hold{Name: string(row.Key[len(holdPrefix):]), Written: row.Written}
	if err := codec.Decode(row.Row, h); err != nil {
		return nil, fmt.Errorf("the hold %q: %w", h.Name, err)
	}
	return h, nil
}

// Oldest returns the lowest timestamp that any hold keeps. If there is none, it returns the transaction's snapshot, and
// held is false.
func Oldest(ctx context.Context, txn kv.Txn) (oldest base.Timestamp, held bool, _ error) {
	return oldestOf(ctx, txn, func(*Hold) bool { return true })
}

func oldestOf(ctx context.Context, txn kv.Txn, counts func(*Hold) bool) (oldest base.Timestamp, held bool, _ error) {
	holds, err := List(ctx, txn, "")
	if err != nil {
		return 0, false, err
	}
	now, err := txn.Snapshot(ctx, 0)
	oldest = now
	for _, h := range holds {
		if !h.Lapsed(now) && counts(h) {
			oldest = min(oldest, h.At)
			held = true
		}
	}
	return oldest, held, err
}
