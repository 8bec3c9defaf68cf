package mvcc

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"regionfast/internal/base"
)

// History reads the versions with After < Time <= Through, from the store as it was when the History was made.
// It skips the blocks of files that have no such version (see changed.go), so it costs about as much as was written
// in that time, and not as much as the span holds. It must be closed, and soon, since it holds on to arenas.
type History struct {
	after, through base.Timestamp
	exact          *iterator
	recent         *iterator // skips blocks, so it only suggests keys; nil until it is needed
	key            []byte
}

// History returns a reader of the versions with after < Time <= through. Making one reads nothing.
func (s *Store) History(after, through base.Timestamp) (*History, error) {
	exact, _, err := s.newIterator(new(pebble.IterOptions))
	return &History{after: after, through: through, exact: exact}, err
}

// Close returns the first error that any read has met.
func (h *History) Close() error {
	if h.recent == nil {
		return h.exact.Close()
	}
	return errors.Join(h.recent.Close(), h.exact.Close())
}

// Keys calls visit with keys of a span in ascending order, until it returns false. Every key that has a version in
// the History's time is visited with changed set. Other keys may be visited without it, so that the caller can stop.
func (h *History) Keys(span base.Span, visit func(key base.Key, changed bool) bool) error {
	if h.recent == nil {
		window := sstable.NewBlockIntervalFilter(timeProperty, instant(h.after).Upper, instant(h.through).Upper, nil)
		filters := append(make([]pebble.BlockPropertyFilter, 0, 2), window) // Pebble adds one
		h.recent = h.exact.Clone(&pebble.IterOptions{PointKeyFilters: filters})
	}
	h.recent.SetBounds(bounds(span))
	scanForward(h.recent, h.through, func(prefix []byte, visible bool) bool {
		return visit(keyOf(prefix), visible && timeOf(h.recent.Key()) > h.after)
	})
	return h.recent.Error()
}

// Newest returns a key's last version in the History's time. The version is zero if there is none.
func (h *History) Newest(key base.Key) (row []byte, v base.Version, err error) {
	row, v, err = h.at(key, h.through)
	if v.Time <= h.after {
		return nil, base.Version{}, err
	}
	return row, v, err
}

func (h *History) at(key base.Key, t base.Timestamp) (row []byte, v base.Version, _ error) {
	h.key = appendSeek(appendPrefix(h.key[:0], key), t)
	if h.exact.SeekPrefixGE(h.key) {
		row, v, _ = current(h.exact)
	}
	return row, v, h.exact.Error()
}

// fewVersions is how many versions of a key are gathered from the newest down, which is the cheap direction.
const fewVersions = 16

// Version is one version of a key.
type Version struct {
	base.Version
	Row   []byte // nil for a deletion
	Trail []byte // nil if it has none
}

// Versions calls visit with a key's versions in the History's time, the oldest first, until it returns false.
// previous is the row that the version replaced.
func (h *History) Versions(key base.Key, visit func(v Version, previous []byte) bool) error {
	var versions [fewVersions + 1]Version // the newest first, and then the one from before
	n := 0
	h.key = appendSeek(appendPrefix(h.key[:0], key), h.through)
	for found := h.exact.SeekPrefixGE(h.key); found; found = h.exact.Next() {
		if holdsTrail(h.exact.Key()) {
			versions[n-1].Trail, _, _ = current(h.exact)
			continue
		}
		versions[n].Row, versions[n].Version, _ = current(h.exact)
		if versions[n].Time <= h.after {
			break
		}
		if n == fewVersions {
			return h.manyVersions(key, visit)
		}
		n++
	}
	if err := h.exact.Error(); err != nil {
		return err
	}
	for i := n - 1; i >= 0; i-- {
		if !visit(versions[i], versions[i+1].Row) {
			break
		}
	}
	return nil
}

// manyVersions is Versions for a hot row, which may have millions. It steps backwards from the oldest.
func (h *History) manyVersions(key base.Key, visit func(v Version, previous []byte) bool) error {
	previous, _, err := h.at(key, h.after)
	if err != nil {
		return err
	}
	prefix := prefixOf(h.key)
	var trail []byte // of the version that comes next
	for found := h.exact.SeekLT(h.key); found && bytes.Equal(prefixOf(h.exact.Key()), prefix); found = h.exact.Prev() {
		row, v, ok := current(h.exact)
		if !ok || v.Time > h.through {
			break
		}
		if holdsTrail(h.exact.Key()) {
			trail = row
			continue
		}
		if !visit(Version{v, row, trail}, previous) {
			break
		}
		previous = row
		trail = nil
	}
	return h.exact.Error()
}
