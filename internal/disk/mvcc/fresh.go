package mvcc

import (
	"bytes"
	"slices"
)

// A flush spans all keys, so its file goes to level 0, and is then rewritten at every level. But the rows of a load
// mostly fall where the store has none yet. In a file of their own they go straight to the last level.

// stretch is entries that one transaction has written one after another, and so in the order of their keys.
type stretch struct{ first, last offset }

// leastStretch is the size of one that is worth a seek at the flush.
const leastStretch = 32 << 10

// noteEntry follows the indexing of each entry.
func (a *arena) noteEntry(at offset) {
	key, before := a.index.keyAt(at), a.index.keyAt(a.stretch.last)
	if !bytes.Equal(key[split(key):], before[split(before):]) {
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

// freshBounds returns, in order, the prefixes at which the flush of a sealed arena should begin new files.
func (s *Store) freshBounds(a *arena) (bounds [][]byte, _ error) {
	a.endStretch()
	if a.stretches == nil {
		return nil, nil
	}
	files, err := s.db.NewIter(nil)
	if err != nil {
		return nil, err
	}
	prefixAt := func(at offset) []byte { return prefixOf(a.index.keyAt(at)) }
	slices.SortFunc(a.stretches, func(x, y stretch) int { return bytes.Compare(prefixAt(x.first), prefixAt(y.first)) })
	for rest := a.stretches; len(rest) > 0; {
		start, end := prefixAt(rest[0].first), []byte(nil)
		size, count := 0, 0
		stored := files.SeekGE(start)
		for ; count < len(rest) && (!stored || bytes.Compare(prefixAt(rest[count].last), prefixOf(files.Key())) < 0); count++ {
			end = prefixAt(rest[count].last)
			size += int(rest[count].last - rest[count].first)
		}
		if size >= s.fileBytes/16 {
			bounds = append(bounds, start, append(bytes.Clone(end), isBare))
		}
		rest = rest[max(count, 1):]
	}
	slices.SortFunc(bounds, bytes.Compare)
	return bounds, files.Close()
}
