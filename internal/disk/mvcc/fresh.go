package mvcc

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// A run is rewritten several times on its way to the bottom. But the rows of a load or a snapshot mostly fall where the
// store has none yet, and in a table of their own they can go straight there.

// stretch is entries that one transaction has written one after another, and so in the order of their keys.
type stretch struct{ first, last offset }

// leastStretch is the size of one that is worth a seek at the flush.
const leastStretch = 32 << 10

// noteEntry follows the indexing of each entry.
func (a *arena) noteEntry(at offset) {
	key, before := a.index.keyAt(at), a.index.keyAt(a.stretch.last)
	if split(key) == len(key) || !bytes.Equal(key[split(key):], before[split(before):]) {
		a.endStretch()
		a.stretch.first = at
	}
	a.stretch.last = at
}

func (a *arena) endStretch() {
	if a.stretch.last-a.stretch.first >= leastStretch {
		a.stretches = append(a.stretches, a.stretch)
	}
	a.stretch.first = a.stretch.last
}

// stretchBytes returns the size of a sealed arena's long stretches.
func (a *arena) stretchBytes() (sum int) {
	a.endStretch()
	for _, s := range a.stretches {
		sum += int(s.last - s.first)
	}
	return sum
}

// leastFreshBytes is how much is worth a table of its own.
func (s *Store) leastFreshBytes() int { return min(s.arenaBytes/16, 1<<20) }

// importedRange is the stored keys of some chunks that follow each other.
type importedRange struct {
	keyRange
	bytes int
}

// recentImports is how many snapshots may arrive at once, and still have their chunks joined.
const recentImports = 64

// noteImport follows the commit of a chunk. It is only a hint, so it does no harm if another arena has that.
func (s *Store) noteImport(keys keyRange, size int) {
	s.writing.Lock()
	defer s.writing.Unlock()
	a := s.active
	if a == nil || size == 0 {
		return
	}
	joined := importedRange{keyRange{bytes.Clone(keys.lower), bytes.Clone(keys.upper)}, size}
	for i := len(a.imports) - 1; i >= max(len(a.imports)-recentImports, 0); i-- {
		if before := a.imports[i]; bytes.Equal(before.upper, keys.lower) {
			joined.lower = before.lower
			joined.bytes += before.bytes
			a.imports = slices.Delete(a.imports, i, i+1)
			break
		}
	}
	a.imports = append(a.imports, joined)
}

// largeImports returns the whole rows of a sealed arena's imports that are worth a table each. That takes more than for
// a load, since they may make up the whole store.
func (s *Store) largeImports(a *arena) (large []keyRange) {
	for _, imported := range a.imports {
		rows := keyRange{imported.lower, prefixOf(imported.upper)}
		if isVersion(rows.lower) {
			rows.lower = append(bytes.Clone(prefixOf(rows.lower)), isBare)
		}
		if imported.bytes >= min(s.arenaBytes/16, 4<<20) && !rows.empty() {
			large = append(large, rows)
		}
	}
	return large
}

// freshRanges returns, in order, the ranges in which a sealed arena has much and the files have nothing.
func (s *Store) freshRanges(set *fileSet, a *arena) ([]keyRange, error) {
	fresh, err := s.freshStretches(set, a)
	if err != nil {
		return nil, err
	}
	for _, rows := range s.largeImports(a) {
		taken, err := set.firstRowFrom(rows.lower)
		if err != nil {
			return nil, err
		}
		overlaps := func(r keyRange) bool { return compare(r.lower, rows.upper) < 0 && compare(rows.lower, r.upper) < 0 }
		if bytes.Compare(rows.upper, taken) <= 0 && !slices.ContainsFunc(fresh, overlaps) {
			fresh = append(fresh, rows)
		}
	}
	slices.SortFunc(fresh, func(x, y keyRange) int { return compare(x.lower, y.lower) })
	return fresh, nil
}

// freshStretches is freshRanges for the arena's stretches.
func (s *Store) freshStretches(set *fileSet, a *arena) (fresh []keyRange, _ error) {
	prefixAt := func(at offset) []byte { return prefixOf(a.index.keyAt(at)) }
	slices.SortFunc(a.stretches, func(x, y stretch) int { return bytes.Compare(prefixAt(x.first), prefixAt(y.first)) })
	for rest := a.stretches; len(rest) > 0; {
		start := prefixAt(rest[0].first)
		taken, err := set.firstRowFrom(start)
		if err != nil {
			return nil, err
		}
		last, size, count := start, 0, 0
		for ; count < len(rest) && bytes.Compare(prefixAt(rest[count].last), taken) < 0; count++ {
			last = higher(last, prefixAt(rest[count].last))
			size += int(rest[count].last - rest[count].first)
		}
		apart := len(fresh) == 0 || compare(fresh[len(fresh)-1].upper, start) <= 0
		if size >= s.leastFreshBytes() && apart && bytes.Compare(last, taken) < 0 {
			fresh = append(fresh, keyRange{start, append(bytes.Clone(last), isBare)})
		}
		rest = rest[max(count, 1):]
	}
	return fresh, nil
}

// firstRowFrom returns the lowest prefix, from one on, of which any keyspace has a key or a removal; or else top.
func (f *fileSet) firstRowFrom(prefix []byte) (first []byte, err error) {
	first = top
	for _, space := range f.spaces {
		it := f.iterate(space, pebble.IterOptions{LowerBound: prefix, UpperBound: first})
		if it.First() {
			first = bytes.Clone(prefixOf(it.Key()[len(space):]))
		}
		err = cmp.Or(it.Close(), err)
	}
	return first, err
}
