package participant

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv/rpc"
)

// The plain twin is a timestamp for each key. Time passes, and each read is up to 100 ahead of it.
func TestReadMarksAreNeverTooLowAndSeldomTooHigh(t *testing.T) {
	const keys, steps = 2000, 20_000
	name := func(i int) base.Key { return base.Key(fmt.Sprintf("k%05d", i)) }
	for seed, scanEvery := range []int{1, 2, 10, 1000} {
		rng := rand.New(rand.NewPCG(uint64(seed), 0))
		var marks readMarks
		var readAt [keys + 10]base.Timestamp
		tooHigh := 0
		for now := base.Timestamp(1); now <= steps; now++ {
			at := now + base.Timestamp(rng.IntN(100))
			first := rng.IntN(keys)
			end := first + 1
			read := rpc.Footprint{Items: []rpc.Item{{Key: name(first)}}}
			if rng.IntN(scanEvery) == 0 {
				end += rng.IntN(10)
				read = rpc.Footprint{SpanItems: []rpc.SpanItem{{Span: base.Span{Start: name(first), End: name(end)}}}}
			}
			marks.note(read, at)
			for i := first; i < end; i++ {
				readAt[i] = max(readAt[i], at)
			}

			a, b := rng.IntN(keys), rng.IntN(keys)
			want := max(now, readAt[a]+1, readAt[b]+1)
			got := marks.above([]rpc.Item{{Key: name(min(a, b))}, {Key: name(max(a, b))}}, now)
			if got < want {
				t.Fatalf("seed %d: a record goes at %d, and its key was read at %d", seed, got, want-1)
			} else if got > want {
				tooHigh++
			}
		}
		if scanEvery >= 10 && tooHigh > steps/20 {
			t.Errorf("seed %d: %d of %d records went higher than they had to", seed, tooHigh, steps)
		}
	}
}
