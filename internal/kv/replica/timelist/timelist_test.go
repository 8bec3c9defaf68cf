package timelist

import (
	"math/rand/v2"
	"slices"
	"testing"

	"regionfast/internal/base"
)

// The list swells and shrinks through both of its forms, with many equal times.
func TestAListAgreesWithASlice(t *testing.T) {
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 1))
		var clever List[int]
		var room [2]Item[int]
		clever.Use(room[:])
		var plain []Item[int]
		forms := map[bool]int{}
		for step := range 12_000 {
			at := base.Timestamp(step/10 + random.IntN(1+int(seed*seed)*10))
			below, through := count(plain, at-1), count(plain, at)
			if clever.Below(at) != below || clever.Through(at) != through || clever.Through(base.MaxTimestamp) != len(plain) {
				t.Fatalf("seed %d, step %d: a search for %d is wrong", seed, step, at)
			}
			if _, item := clever.Seek(at); (item == nil) != (below == len(plain)) || item != nil && *item != plain[below] {
				t.Fatalf("seed %d, step %d: a search for %d finds the wrong item", seed, step, at)
			}
			insertions := [...]int{800, 500, 150}[step/2000%3]
			switch roll := random.IntN(1000); {
			case roll == 0:
				pick := func(item Item[int]) bool { return item.Time < at && item.Value%5 != 0 }
				clever.Drop(pick)
				plain = slices.DeleteFunc(plain, pick)
			case roll == 1:
				old := clever
				clever = old.Clone()
				old.Drop(func(Item[int]) bool { return true })
			case roll < insertions:
				i := below + random.IntN(through-below+1)
				clever.Insert(i, at, step)
				plain = slices.Insert(plain, i, Item[int]{at, step})
			case len(plain) > 0:
				i := random.IntN(len(plain)) * random.IntN(2)
				if *clever.At(i) != plain[i] {
					t.Fatalf("seed %d, step %d: item %d is wrong", seed, step, i)
				}
				clever.Delete(i)
				plain = slices.Delete(plain, i, i+1)
			}
			if first := random.IntN(len(plain) + 1); step%16 == 0 && !slices.Equal(itemsFrom(&clever, first), plain[first:]) {
				t.Fatalf("seed %d, step %d: the items from %d on differ", seed, step, first)
			}
			forms[clever.long != nil]++
		}
		if forms[false] < 1000 || forms[true] < 1000 {
			t.Errorf("seed %d: the steps with pages and without were %v", seed, forms)
		}
	}
}

func count(items []Item[int], through base.Timestamp) (n int) {
	for n < len(items) && items[n].Time <= through {
		n++
	}
	return n
}

func itemsFrom(l *List[int], first int) (items []Item[int]) {
	for at, value := range l.From(first) {
		items = append(items, Item[int]{at, value})
	}
	return items
}

func TestStragglersDoNotKeepAPageEach(t *testing.T) {
	const total, oneIn = 20_000, 16
	var l List[*int]
	for i := range total {
		l.Append(base.Timestamp(i), new(int))
	}
	for i := range total {
		if i%oneIn != 0 {
			l.Delete(l.Below(base.Timestamp(i)))
		}
	}
	values := 0
	for _, page := range l.long.pages {
		for _, item := range page {
			if item.Value != nil {
				values++
			}
		}
	}
	if pages := len(l.long.pages); l.Len() != total/oneIn || values != l.Len() || pages > l.Len()/8 {
		t.Errorf("%d items take %d pages, which keep %d values", l.Len(), pages, values)
	}
}
