package sorted

import (
	"cmp"
	"math/bits"
	"slices"
)

// place is a row that is being sorted. Most need only the sixteen bytes of their keys that are here.
type place struct {
	head [2]uint64
	row  int
}

// fewPlaces are sorted faster by comparisons than by counting 256 digits.
const fewPlaces = 48

// sortPlaces is an American flag sort on the first byte in which the heads differ. Equal keys stay in the order of
// their rows.
func sortPlaces(places []place, rows Block) {
	var differing [2]uint64
	for i := 1; i < len(places) && len(places) > fewPlaces; i++ {
		differing[0] |= places[i].head[0] ^ places[0].head[0]
		differing[1] |= places[i].head[1] ^ places[0].head[1]
	}
	if differing == [2]uint64{} {
		sortByComparing(places, rows)
		return
	}
	word := 0
	if differing[0] == 0 {
		word = 1
	}
	shift := max(bits.Len64(differing[word])-8, 0)
	digit := func(p *place) byte { return byte(p.head[word] >> shift) }

	var next, ends [256]int
	for i := range places {
		ends[digit(&places[i])]++
	}
	for d := 1; d < len(ends); d++ {
		next[d] = ends[d-1]
		ends[d] += ends[d-1]
	}
	start := 0
	for d, end := range ends {
		for next[d] < end {
			p := &places[next[d]]
			to := &next[digit(p)]
			*p, places[*to] = places[*to], *p
			*to++
		}
		if end-start > 1 {
			sortPlaces(places[start:end], rows)
		}
		start = end
	}
}

func sortByComparing(places []place, rows Block) {
	slices.SortFunc(places, func(x, y place) int {
		switch {
		case x.head[0] != y.head[0]:
			return cmp.Compare(x.head[0], y.head[0])
		case x.head[1] != y.head[1]:
			return cmp.Compare(x.head[1], y.head[1])
		}
		return cmp.Or(cmp.Compare(rows.Key(x.row), rows.Key(y.row)), x.row-y.row)
	})
}
