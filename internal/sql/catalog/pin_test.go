package catalog

import (
	"context"
	"errors"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
)

// spentLease covers no more than the present, as if each attempt to commit took all of the lease's term.
type spentLease struct{ kv.CatalogLease }

func (l spentLease) Hold(ctx context.Context, _ *kv.Footprint) (base.Timestamp, error) {
	return l.Now(ctx)
}
func (spentLease) Release(*kv.Footprint, bool) {}

func TestACommitThatOutlastsTheLeaseIsCheckedByTheCatalogsRange(t *testing.T) {
	ctx, db := t.Context(), memkv.New()
	var pin Pin
	pin.Reset(NewStore(db, spentLease{db.CatalogLease()}))
	pin.Snapshot().Schema(DefaultDatabase, "new")
	if first, err := pin.BeginAttempt(ctx); err != nil || first.Before == 0 {
		t.Fatalf("the first attempt has the window %+v: %v", first, err)
	}
	pin.EndAttempt(0, true)
	if second, err := pin.BeginAttempt(ctx); err != nil || second.Before != 0 || !second.Unchanged.Contains(versionKey) {
		t.Fatalf("the second attempt has the window %+v: %v", second, err)
	}
	pin.EndAttempt(0, true)

	before := initial()
	id, after := before.NewID()
	after = after.With(&Schema{Meta: Meta{ID: id, Parent: DefaultDatabase, Name: "new"}})
	txn := db.Begin(kv.Options{})
	if err := errors.Join(write(ctx, txn, before, after, sameRevision), txn.Commit(ctx)); err != nil {
		t.Fatal(err)
	}
	if _, err := pin.BeginAttempt(ctx); !errors.Is(err, ErrOutdated) {
		t.Errorf("an attempt after a change of what it read: %v", err)
	}
}
