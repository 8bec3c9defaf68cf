package retention

import (
	"context"
	"errors"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
)

func TestOnlyAHoldThatCanReadADroppedTableKeepsIt(t *testing.T) {
	ctx := context.Background()
	for name, want := range map[string]int{SnapshotPrefix + "1": 0, SlotPrefix + "a": 2, BackupPrefix + "1": 2} {
		db := memkv.New()
		err := kv.Update(ctx, db, func(txn kv.Txn) error {
			Put(txn, Hold{Name: name, At: 1, Limited: true})
			txn.Put("table a", []byte{})
			txn.Put("table b", []byte{})
			Note(txn, base.Prefix("table a"))
			return nil
		})
		err = errors.Join(err, DiscardDue(ctx, db, db), Discard(ctx, db, db, base.Prefix("table b")))
		rows, scanErr := kv.View(db, func(txn kv.Txn) ([]kv.Pair, error) { return kv.ScanAll(ctx, txn, base.Prefix("table")) })
		if err := errors.Join(err, scanErr); err != nil || len(rows) != want {
			t.Errorf("the hold %s keeps %d rows: %v", name, len(rows), err)
		}
	}
}
