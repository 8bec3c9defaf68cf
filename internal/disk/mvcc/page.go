package mvcc

import (
	"bytes"
	"cmp"
	"unsafe"

	"regionfast/internal/base"
)

// Page holds some rows end to end, so that reading them allocates nothing once it has grown.
type Page struct {
	data []byte
	rows []pagedRow
}

type pagedRow struct {
	start, keyEnd, end int
	written            base.Timestamp
}

// Len returns the number of rows.
func (p *Page) Len() int { return len(p.rows) }

// Row returns a key and a row that are valid until the page is filled again.
func (p *Page) Row(i int) (key base.Key, row []byte, written base.Timestamp) {
	r := &p.rows[i]
	return base.Key(unsafe.String(&p.data[r.start], r.keyEnd-r.start)), p.data[r.keyEnd:r.end:r.end], r.written
}

func (p *Page) add(key base.Key, row []byte, written base.Timestamp) {
	start := len(p.data)
	p.data = append(append(p.data, key...), row...)
	p.rows = append(p.rows, pagedRow{start, start + len(key), len(p.data), written})
}

// Fill replaces a page's rows with those that some spans, which are in order and apart, have at a timestamp. It stops
// once it has passed so many stored bytes, and returns the key below which the page is complete.
func (s *Store) Fill(p *Page, spans []base.Span, at base.Timestamp, only Filter, bytes int) (base.Key, error) {
	p.data, p.rows = p.data[:0], p.rows[:0]
	it, err := s.iterate(spans[0])
	if err != nil {
		return "", err
	}
	for _, span := range spans {
		it.SetBounds(bounds(span))
		var keys forwardKeys = it
		if it.First() && it.hasOnlyFiles() {
			keys = &it.files
		}
		bytes = p.take(keys, at, only, bytes)
		if keys.Valid() {
			end := keyOf(keys.Key())
			return end, it.Close()
		} else if it.Error() != nil {
			break
		}
	}
	return spans[len(spans)-1].End, it.Close()
}

// forwardKeys is an iterator, or the one of its files.
type forwardKeys interface {
	Valid() bool
	Key() []byte
	ValueAndErr() ([]byte, error)
	Next() bool
	NextPrefix() bool
	SeekGE(key []byte) bool
}

// hasOnlyFiles reports whether the arenas have nothing to say of the keys that are still to come.
func (it *iterator) hasOnlyFiles() bool {
	for i := range it.cursors {
		if c := &it.cursors[i]; c.key != nil || len(c.clearedInBounds) > 0 {
			return false
		}
	}
	return true
}

// take adds the rows that an iterator has left, and returns how many bytes are left to pass. If those run out, the
// iterator is left at the first key that has not been dealt with, which is never the page's first.
func (p *Page) take(it forwardKeys, at base.Timestamp, only Filter, bytes int) int {
	var target []byte
	passed := 0 // keys of other tables, since the last that the filter held
	for ok := it.Valid(); ok && bytes > 0; {
		stored := it.Key()
		prefix := prefixOf(stored)
		key := base.Key(unsafe.String(&prefix[0], len(prefix)-1)) // valid until the iterator moves
		cost := len(stored)
		switch held := only.Holds(key); {
		case !held && passed < stepsBeforeSkip:
			passed++
			ok = it.NextPrefix()
		case !held:
			target = append(only.AppendNextHeld(target[:0], key), isBare)
			ok = it.SeekGE(target)
		case timeOf(stored) > at:
			target = appendSeek(append(target[:0], prefix...), at)
			ok = it.SeekGE(target)
			if ok && string(prefixOf(it.Key())) == string(prefixOf(target)) {
				cost = 0 // the key is not done with
			}
		case deleted(stored):
			ok = it.NextPrefix()
		default:
			passed = 0
			row, err := it.ValueAndErr() // the iterator keeps the error
			p.add(key, row, timeOf(stored))
			cost += len(row)
			ok = err == nil && it.Next() // which is cheaper, and enough for most rows
			if added, _, _ := p.Row(len(p.rows) - 1); ok && isVersionOf(it.Key(), added) {
				ok = it.NextPrefix()
			}
		}
		bytes -= cost
	}
	return bytes
}

func isVersionOf(stored []byte, key base.Key) bool {
	return split(stored) == len(key)+1 && string(stored[:len(key)]) == string(key)
}

// Halve returns a key that has some of a span's rows on each side, unless they would take at most so many bytes in files.
// It is much cheaper than Middle, and much less even.
func (s *Store) Halve(span base.Span, bytes int64) (middle base.Key, ok bool, err error) {
	const bytesPerRow = 24 // of a narrow one, compressed
	size, err := s.Size(span)
	size += bytesPerRow * s.unflushedRows(span, 2*bytes/bytesPerRow)
	if err != nil || size <= bytes {
		return "", false, err
	}
	it, err := s.iterate(span)
	if err != nil {
		return "", false, err
	}
	defer func() { err = cmp.Or(err, it.Close()) }()
	if !it.First() {
		return "", false, nil
	}
	first := keyOf(it.Key())
	if !it.Last() || keyOf(it.Key()) == first {
		return "", false, nil
	}
	// A block of a sparse file may reach over the whole span, and be large. It would count for every part of it.
	middle = midpoint(first, keyOf(it.Key()))
	floor, err := s.Size(base.Point(middle))
	return middle, size-floor > bytes, err
}

// unflushedRows estimates how many rows of a span the arenas have. It counts a leaf at a time, and stops at about most.
func (s *Store) unflushedRows(span base.Span, most int64) (rows int64) {
	v, layers := s.holdView()
	defer release(v.files, layers)
	lower, upper := bounds(span)
	var leaf run
	for _, l := range layers {
		l.index.read(&leaf, positionOf(lower, noOffset), true)
		for leaf.count > 0 && rows < most {
			last := leaf.entries[leaf.count-1]
			key := l.index.keyAt(last)
			if compare(key, upper) >= 0 {
				break
			} else if !bytes.Equal(prefixOf(l.index.keyAt(leaf.entries[0])), prefixOf(key)) { // or else it is one hot row
				rows += int64(leaf.count)
			}
			l.index.read(&leaf, positionOf(key, last), true)
		}
	}
	return rows
}
