package feed

import (
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
	"regionfast/internal/sql/catalog"
)

// stalling is a database that calls a function before each transaction begins.
type stalling struct {
	kv.DB
	stall func()
}

func (db stalling) Begin(options kv.Options) kv.FullTxn {
	db.stall()
	return db.DB.Begin(options)
}

// The client of a stalled node finds the slot at another. It is owed every change from then on, whether or not it has
// begun to stream, and though it has confirmed nothing.
func TestAStalledCreationSkipsNothingOnceTheSlotHasBeenSeen(t *testing.T) {
	for _, streams := range []bool{false, true} {
		db, ctx := memkv.New(), t.Context()
		must := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		other := Source{DB: db, Cluster: db}
		var seenAt base.Timestamp
		creator := Source{Cluster: db, DB: stalling{db, func() {
			slots, err := other.Slots(ctx)
			if must(err); slots == nil || seenAt != 0 {
				return
			}
			seenAt, err = kv.Now(ctx, db)
			must(err)
			st := &stream{Source: other, request: &Request{Slot: "s", Session: 1, Database: catalog.DefaultDatabase}}
			if streams {
				_, err = st.claim(ctx)
				must(err)
			}
			for range 2 * kv.ChangeTick { // the clock of package memkv counts commits
				must(kv.Update(ctx, db, func(txn kv.Txn) error { txn.Put("\x02tick", nil); return nil }))
			}
			if streams {
				must(st.store(ctx, 0))
			}
		}}}
		_, err := creator.CreateSlot(ctx, Slot{Name: "s", Database: catalog.DefaultDatabase, Plugin: "test_decoding"})
		if !streams {
			must(err)
		}
		slots, err := other.Slots(ctx)
		if must(err); seenAt == 0 || slots[0].Confirmed > kv.CeilTick(seenAt) {
			t.Errorf("a slot that was seen at %d starts at %d (streamed from: %v)", seenAt, slots[0].Confirmed, streams)
		}
	}
}
