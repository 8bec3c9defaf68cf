package timelist

import (
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/base/prefetch"
)

// pageItems is small, since a change moves a third of so many. The heads of 100,000 items still take only 80 KB.
const pageItems = 32

type page[V any] [pageItems]Item[V]

// pages is a long list. No page is empty.
//
// Its items are numbered in order, but not from zero. So a change renumbers the pages on whichever side has fewer, and
// one near either end is cheap.
type pages[V any] struct {
	heads []Item[int] // of each page: the time and the number of its first item
	end   int         // the number after the last item's
	pages []*page[V]
}

func pagesOf[V any](items []Item[V]) *pages[V] {
	p := new(pages[V])
	for _, item := range items {
		p.append(item)
	}
	return p
}

func (p *pages[V]) append(item Item[V]) {
	last := len(p.pages) - 1
	if last < 0 || p.end-p.heads[last].Value == pageItems {
		p.heads = append(p.heads, Item[int]{item.Time, p.end})
		p.pages = append(p.pages, new(page[V]))
		last++
	}
	p.pages[last][p.end-p.heads[last].Value] = item
	p.end++
}

func (p *pages[V]) count() int {
	if len(p.heads) == 0 {
		return 0
	}
	return p.end - p.heads[0].Value
}

// items returns what a page has.
func (p *pages[V]) items(n int) []Item[V] {
	end := p.end
	if n+1 < len(p.heads) {
		end = p.heads[n+1].Value
	}
	return p.pages[n][:end-p.heads[n].Value]
}

// locate returns the page that has a place in the list, and the place in that page. The end is in the last page.
func (p *pages[V]) locate(i int) (n, offset int) {
	heads := p.heads
	number := heads[0].Value + i
	for size := len(heads); size > 1; {
		half := size / 2
		n += half &^ ((number - heads[n+half].Value) >> 63) // no branch, which would be guessed wrong half of the time
		size -= half
	}
	return n, number - heads[n].Value
}

func (p *pages[V]) stretchFrom(i int) []Item[V] {
	n, offset := p.locate(i)
	return p.items(n)[offset:]
}

func (p *pages[V]) seek(t base.Timestamp) (int, *Item[V]) {
	n := max(countBelow(p.heads, t)-1, 0)
	items := p.items(n)
	prefetch.Room(slices.Clip(items)) // or the search would wait for one line after another
	offset := countBelow(items, t)
	i := p.heads[n].Value - p.heads[0].Value + offset
	switch {
	case offset < len(items):
		return i, &items[offset]
	case n+1 < len(p.pages):
		return i, &p.pages[n+1][0]
	}
	return i, nil
}

func (p *pages[V]) insert(i int, item Item[V]) {
	n, offset := p.locate(i)
	if len(p.items(n)) == pageItems {
		p.split(n)
		n, offset = p.locate(i)
	}
	copy(p.pages[n][offset+1:], p.items(n)[offset:])
	p.pages[n][offset] = item
	p.resized(n, 1)
}

// resized follows a change of a page by so many items.
func (p *pages[V]) resized(n, more int) {
	p.heads[n].Time = p.pages[n][0].Time
	if n < len(p.heads)/2 {
		renumber(p.heads[:n+1], -more)
	} else {
		renumber(p.heads[n+1:], more)
		p.end += more
	}
}

func renumber(heads []Item[int], by int) {
	for i := range heads {
		heads[i].Value += by
	}
}

// split halves a full page.
func (p *pages[V]) split(n int) {
	const half = pageItems / 2
	right := new(page[V])
	copy(right[:], p.pages[n][half:])
	clear(p.pages[n][half:])
	p.pages = slices.Insert(p.pages, n+1, right)
	p.heads = slices.Insert(p.heads, n+1, Item[int]{right[0].Time, p.heads[n].Value + half})
}

func (p *pages[V]) delete(i int) {
	n, offset := p.locate(i)
	left := slices.Delete(p.items(n), offset, offset+1)
	p.resized(n, -1)
	switch {
	case len(left) == 0:
		p.removePage(n)
	case n > 0 && len(p.items(n-1))+len(left) <= pageItems/2: // or each straggler might keep a page
		copy(p.pages[n-1][len(p.items(n-1)):], left)
		p.removePage(n)
	}
}

func (p *pages[V]) removePage(n int) {
	p.pages = without(p.pages, n)
	p.heads = without(p.heads, n)
}

func (p *pages[V]) drop(pick func(Item[V]) bool) {
	var kept pages[V]
	for n := range p.pages {
		for _, item := range p.items(n) {
			if !pick(item) {
				kept.append(item)
			}
		}
	}
	*p = kept
}
