package feed

import (
	"errors"
	"testing"
	"time"

	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
	"regionfast/internal/sql/catalog"
)

// A node that was paused goes on where it was, and has yet to hear that another has taken the slot over.
func TestAStreamSendsNothingOnceItsClaimMayHaveLapsed(t *testing.T) {
	db, ctx := memkv.New(), t.Context()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	source := Source{DB: db, Cluster: db, WallClock: time.Now, LargePage: new(LargePage)}
	_, err := source.CreateSlot(ctx, Slot{Name: "s", Database: catalog.DefaultDatabase, Plugin: "test_decoding"})
	must(err)
	st := &stream{Source: source, request: &Request{Slot: "s", Session: 1, Database: catalog.DefaultDatabase}}
	selects, err := st.claim(ctx)
	must(err)
	st.decoder, err = source.newDecoder(ctx, st.slot.Confirmed, selects)
	must(err)

	must(kv.Update(ctx, db, func(txn kv.Txn) error {
		_, err := txn.Snapshot(ctx, st.slot.Confirmed.Add(2*claimLife))
		txn.Put(kv.FirstTableKey, []byte{})
		return err
	}))
	if _, err := st.sendPage(ctx); !errors.Is(err, kv.ErrUnavailable) {
		t.Errorf("after the pause, the stream got %v", err)
	}
	must(st.store(ctx, 1))
	_, err = st.sendPage(ctx)
	must(err)
}
