package retention

import (
	"context"
	"slices"
	"strings"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// A note says that a span is to be discarded once every hold has passed the note's own timestamp. Its key ends with the
// span's start, and its row is the span's end.
const notePrefix base.Key = "\x02discard"

// BackupPrefix begins the name of the hold of a backup that is under way.
const BackupPrefix = "backup/"

// Discard is kv.Cluster.Discard for a span whose last changes a feed may have yet to read. If a hold may need it, it
// only leaves a note for DiscardDue.
func Discard(ctx context.Context, db kv.DB, cluster kv.Cluster, span base.Span) error {
	droppedBy, err := kv.ConfirmedNow(ctx, db)
	if err != nil {
		return err
	}
	isHeld, err := kv.View(db, func(txn kv.Txn) (bool, error) {
		holds, err := List(ctx, txn, "")
		return slices.ContainsFunc(holds, (*Hold).keepsDropped) || len(holds) > 0 && mayBeRead(ctx, txn, span, 0), err
	})
	if err != nil {
		return err
	}
	if isHeld {
		return kv.Update(ctx, db, func(txn kv.Txn) error {
			Note(txn, span)
			return nil
		})
	}
	return discardNoted(ctx, db, cluster, span, droppedBy)
}

// keepsDropped is false for the hold of a node's transactions. A barrier keeps those from a span with no reprieve.
func (h *Hold) keepsDropped() bool { return !strings.HasPrefix(h.Name, SnapshotPrefix) }

// Note has DiscardDue discard a span if a transaction commits, whatever becomes of its node. Nothing may use the span
// after that commit.
func Note(txn kv.Txn, span base.Span) { txn.Put(noteKey(span), []byte(span.End)) }

func noteKey(span base.Span) base.Key { return notePrefix + span.Start + "\x00" + span.End }

// discardNoted discards a span, and then removes its note, if it has one.
func discardNoted(ctx context.Context, db kv.DB, cluster kv.Cluster, span base.Span, lastUsed base.Timestamp) error {
	if err := endReprieve(ctx, db, cluster, span); err != nil {
		return err
	}
	if err := cluster.Discard(ctx, span, lastUsed); err != nil {
		return err
	}
	return kv.Update(ctx, db, func(txn kv.Txn) error {
		txn.Put(noteKey(span), nil)
		return nil
	})
}

// DiscardDue discards the spans that no hold keeps any more.
// One node calls it now and then, and it does no harm if several do.
func DiscardDue(ctx context.Context, db kv.DB, cluster kv.Cluster) error {
	txn := db.Begin(kv.Options{})
	defer txn.Rollback()
	notes, err := kv.ScanAll(ctx, txn, base.Prefix(notePrefix))
	if err != nil || len(notes) == 0 {
		return err
	}
	// After an unsafe recovery some of the spans may be in use again: see Spare.
	heard := HeardOf(cluster)
	if _, err := Recoveries(ctx, txn, cluster); err != nil {
		return err
	}
	oldest, held, err := oldestOf(ctx, txn, (*Hold).keepsDropped)
	for _, note := range notes {
		isHeld := held && note.Written >= oldest // a feed may be in the middle of the very commit that wrote the note
		if err == nil && !isHeld && !mayBeRead(ctx, txn, spanOf(note), reprieveGrace) && HeardOf(cluster) == heard {
			err = discardNoted(ctx, db, cluster, spanOf(note), note.Written)
		}
	}
	return err
}

func spanOf(note kv.Pair) base.Span {
	return base.Span{Start: note.Key[len(notePrefix) : len(note.Key)-len(note.Row)-1], End: base.Key(note.Row)}
}

// Spare removes the notes of the spans that overlap some others. An unsafe recovery can lose the dropping of a table,
// and keep its note.
func Spare(ctx context.Context, txn kv.Txn, used []base.Span) error {
	notes, err := kv.ScanAll(ctx, txn, base.Prefix(notePrefix))
	for _, note := range notes {
		if slices.ContainsFunc(used, spanOf(note).Overlaps) {
			txn.Put(note.Key, nil)
		}
	}
	return err
}
