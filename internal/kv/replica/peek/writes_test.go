package peek

import (
	"math/rand/v2"
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/rpc"
)

// The plain twin is the list of records.
func TestPendingWritesAreFoundByKeyAndBySpan(t *testing.T) {
	keys := []base.Key{"a", "b", "c", "d", "e", "f", "g", "h"}
	for seed := range uint64(100) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var index writesByKey
		var records []*state.PreparedTxn
		for range 4 * scansBeforeOrder {
			if i := rng.IntN(8); i < len(records) {
				index.remove(records[i])
				records = slices.Delete(records, i, i+1)
			} else {
				record := new(state.PreparedTxn)
				for _, key := range keys {
					if roll := rng.IntN(5); roll < 2 {
						record.Items = append(record.Items, rpc.Item{Key: key, Mode: []rpc.Mode{rpc.Read, rpc.Write}[roll]})
					}
				}
				index.add(record)
				records = append(records, record)
			}

			span := base.Span{Start: keys[rng.IntN(4)], End: keys[4+rng.IntN(4)]}
			var within []base.Key
			for _, key := range keys {
				var want []pendingWrite
				for _, record := range records {
					if i := record.From(key); i < len(record.Items) && record.Items[i].Key == key && record.Items[i].Writes() {
						want = append(want, pendingWrite{&record.Items[i], record})
					}
				}
				if !slices.Equal(index.writes[key], want) {
					t.Fatalf("seed %d: %s has the writes %v, and not %v", seed, key, index.writes[key], want)
				}
				if want != nil && span.Contains(key) {
					within = append(within, key)
				}
			}
			reverse := rng.IntN(2) == 0
			if reverse {
				slices.Reverse(within)
			}
			if got := index.keysIn(span, reverse); !slices.Equal(got, within) {
				t.Fatalf("seed %d: %v has the keys %q, and not %q", seed, span, got, within)
			}
		}
	}
}
