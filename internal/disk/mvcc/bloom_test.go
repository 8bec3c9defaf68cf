package mvcc

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

func TestTheLineThatIsFetchedIsTheOneThatPebbleReads(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	writer := filterPolicy.NewWriter(pebble.TableFilter)
	keys := make([][]byte, 1000)
	for i := range keys {
		for range 1 + rng.IntN(40) {
			keys[i] = append(keys[i], byte(rng.Uint32()))
		}
		writer.AddKey(keys[i])
	}
	filter := writer.Finish(nil)
	for _, key := range keys {
		line := lineOf(filter, key)
		kept := *line
		clear(line[:])
		if filterPolicy.MayContain(pebble.TableFilter, filter, key) {
			t.Fatalf("the bits of %x are in another line", key)
		}
		*line = kept
	}
}
