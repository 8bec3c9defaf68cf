package feed

import (
	"math/rand/v2"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// A transaction has committed in each of the ticks before a large one.
func TestALargeTransactionTakesNoLSNOfTheSmallOnesBeforeIt(t *testing.T) {
	large := &transaction{end: 1000 * kv.ChangeTick, events: make([]event, 100_000)}
	taken := map[base.Timestamp]bool{}
	small := &transaction{events: make([]event, 510)}
	for small.end = kv.ChangeTick; small.end < large.end; small.end += kv.ChangeTick {
		taken[small.end] = true
		taken[small.commitLSN()] = true
		for i := range small.events {
			taken[small.lsnOf(i)] = true
		}
	}
	var last base.Timestamp
	for i := range large.events {
		lsn := large.lsnOf(i)
		if taken[lsn] || lsn <= last || lsn >= large.commitLSN() {
			t.Fatalf("change %d has the LSN %d, after %d (another transaction has it: %t)", i, lsn, last, taken[lsn])
		}
		last = lsn
	}
}

// Streams send some transactions, store a position among them, and end.
func TestEveryChangeKeepsOneLSNOfItsOwn(t *testing.T) {
	for seed := range uint64(10) {
		rng := rand.New(rand.NewPCG(seed, 0))
		all := []transaction{{end: 1 << 30}}
		for i := range 200 {
			gap := base.Timestamp(1+rng.IntN(1+2*int(seed))) * kv.ChangeTick
			all = append(all, transaction{end: all[i].end + gap, later: 1 + rng.IntN(2000)})
		}
		type change struct{ transaction, event int }
		owners, given := map[base.Timestamp]change{}, map[change]base.Timestamp{}
		var stored runs
		for confirmed := 0; confirmed < len(all)-1; {
			stream := numbering{taken: stored}
			sent := min(confirmed+1+rng.IntN(8), len(all)-1)
			for i := confirmed + 1; i <= sent; i++ {
				txn := all[i]
				stream.number(&txn)
				for j := range txn.later {
					c, lsn := change{i, j}, txn.lsnOf(j)
					owner, taken := owners[lsn]
					if taken && owner != c || given[c] != 0 && given[c] != lsn || lsn >= txn.lsnOf(j+1) {
						t.Fatalf("seed %d: %v has the LSN %d of %v, and had %d", seed, c, lsn, owner, given[c])
					}
					owners[lsn] = c
					given[c] = lsn
				}
			}
			next := confirmed + rng.IntN(sent-confirmed+1)
			stored = stream.advance(stored, all[confirmed].end, all[next].end)
			confirmed = next
		}
	}
}

func TestNoChangeHasTheLSNOfATaggedEnd(t *testing.T) {
	for _, tag := range []base.Timestamp{2, 100, halfTick - 2} {
		list := forks{{After: 995 * kv.ChangeTick, Tag: tag}}
		large := &transaction{end: 1000 * kv.ChangeTick, events: make([]event, 5000), forks: list}
		for i := range large.events {
			if lsn := large.lsnOf(i); lsn == list.tagged(kv.FloorTick(lsn)) || lsn >= large.lsnOf(i+1) {
				t.Fatalf("with the tag %d, change %d has the LSN %d, and the next %d", tag, i, lsn, large.lsnOf(i+1))
			}
		}
	}
}
