package feed

import (
	"slices"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/types"
)

func TestATableThatIsSentAgainHasNoPartsThatAreBeingUndone(t *testing.T) {
	db, table := memkv.New(), *catalog.IdempotencyKeys
	write := func(exists map[string]bool) base.Timestamp {
		err := kv.Update(t.Context(), db, func(txn kv.Txn) error {
			for name, exists := range exists {
				values := []types.Value{types.NewString(name), types.NewTimestamptz(time.Unix(0, 0))}
				var row []byte
				if exists {
					row = table.AppendRow(nil, values)
				}
				txn.Put(base.Key(table.AppendRowKey(nil, values)), row)
			}
			return nil
		})
		now, _ := kv.Now(t.Context(), db)
		if err != nil {
			t.Fatal(err)
		}
		return now
	}
	since := write(map[string]bool{"kept": true, "changed": true, "deleted": true, "deleted later": true})
	until := write(map[string]bool{"changed": true, "deleted": false, "inserted": true})
	at := write(map[string]bool{"deleted later": false, "later": true})
	table.Withholding = &catalog.Withholding{Undoing: &catalog.Undoing{Since: since, Until: until}}

	var got []string
	d := &decoder{source: Source{DB: db}}
	err := d.eachRow(t.Context(), &table, moment{at: at}, func(_ base.Key, values []types.Value) error {
		got = append(got, values[0].Str())
		return nil
	})
	slices.Sort(got)
	if want := []string{"changed", "deleted", "kept", "later"}; err != nil || !slices.Equal(got, want) {
		t.Errorf("got %q and %v, want %q", got, err, want)
	}
}
