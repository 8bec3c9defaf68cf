package feed

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/spill"
	"regionfast/internal/sql/types"
)

func TestALoadIsSentInItsOrderHoweverLittleRoomThereIs(t *testing.T) {
	const rows = 3000
	db, table := memkv.New(), catalog.IdempotencyKeys
	var want []string
	for _, number := range rand.New(rand.NewPCG(1, 2)).Perm(rows) {
		want = append(want, fmt.Sprint(number))
	}
	err := kv.Update(t.Context(), db, func(txn kv.Txn) error {
		for i, name := range want {
			values := []types.Value{types.NewString(name), types.NewTimestamptz(time.Unix(0, 0))}
			stored := catalog.AppendLoadPlace(table.AppendRow(nil, values), int64(i+1))
			txn.Put(base.Key(table.AppendRowKey(nil, values)), stored)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	at, _ := kv.Now(t.Context(), db)

	for _, room := range []int64{0, 100 << 10, 1 << 30} {
		folder := &spill.Folder{Path: t.TempDir(), Room: func() int64 { return room }}
		d := &decoder{source: Source{DB: db, Spill: folder, RunBytes: 8 << 10}, working: func() {}}
		all := event{operation: catalog.Insert, table: table, all: &allRows{load: &load{at: at}}}
		var got []string
		err := d.emitInParts(t.Context(), &transaction{events: []event{all}}, func(part *transaction) error {
			for _, e := range part.events {
				got = append(got, e.new[0].Str())
			}
			return nil
		})
		if err != nil || !slices.Equal(got, want) {
			t.Errorf("with room for %d bytes, got %d rows and %v, in another order", room, len(got), err)
		}
		if spilled := folder.Written() > 0; spilled != (room > 0) || folder.Used() != 0 {
			t.Errorf("with room for %d bytes, %d were spilled and %d kept", room, folder.Written(), folder.Used())
		}
	}
}
