package mvcc

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// input is one keyspace, as a step of a merge reads it.
//
// Mostly that is plain tables in Pebble's last level, under some tables of tombstones that are newer. Those it reads by
// itself. From the first table on that is anything else, it asks Pebble.
type input struct {
	store *Store
	set   *fileSet
	space keyspace
	keys  keyRange

	// The entry that it is at. The key is a stored one.
	key, value []byte
	prefix     int // the length of the key's
	kind       byte
	err        error

	plainTo []byte               // the stored key from which on it asks Pebble
	tables  []pebble.SSTableInfo // that it has yet to read
	cleared clearedSpans         // those that end above the key
	table   *tableReader         // the one that it is reading, or nil
	path    string               // of that
	// Pebble may have cut off what that has outside these stored keys.
	firstOfTable, lastKey []byte
	inside                bool             // the rest of the table's block is within all of those bounds
	rest                  *pebble.Iterator // nil until it asks Pebble
}

// newInput takes Pebble's list of tables. The keyspace's contents must be the same there as in the set.
func (s *Store) newInput(set *fileSet, levels [][]pebble.SSTableInfo, space keyspace, keys keyRange) *input {
	in := &input{store: s, set: set, space: space, keys: keys, plainTo: keys.upper}
	lower, upper := space.bounds(keys)
	for level, tables := range levels {
		for _, table := range tables {
			switch {
			case keys.empty() || compare(table.Largest.UserKey, lower) < 0 || compare(table.Smallest.UserKey, upper) >= 0:
			case keyspaceOf(table.Smallest.UserKey) != space || keyspaceOf(table.Largest.UserKey) != space:
				in.plainTo = keys.lower
			case level == len(levels)-1:
				in.tables = append(in.tables, table)
			case in.err == nil && compare(in.firstKey(table), in.plainTo) < 0:
				in.takeTombstones(table)
			}
		}
	}
	return in
}

func (in *input) stored(key []byte) []byte { return key[len(in.space):] }

func higher(a, b []byte) []byte {
	if compare(a, b) < 0 {
		return b
	}
	return a
}

// firstKey returns the stored key from which on a table is wanted.
func (in *input) firstKey(table pebble.SSTableInfo) []byte {
	return higher(in.stored(table.Smallest.UserKey), in.keys.lower)
}

// takeTombstones is for a table above the last level.
func (in *input) takeTombstones(table pebble.SSTableInfo) {
	defer in.closeTable()
	if !in.openTable(table) || !in.table.hasOnlyTombstones() || !table.Largest.IsExclusiveSentinel() {
		in.plainTo = in.firstKey(table)
		return
	}
	in.fail(in.table.each(in.table.named[tombstonesName], func(b *blockReader) {
		start, end := higher(b.userKey(), table.Smallest.UserKey), b.value
		if compare(end, table.Largest.UserKey) > 0 {
			end = table.Largest.UserKey
		}
		if compare(start, end) < 0 {
			in.cleared = in.cleared.add(clearedSpan{start: bytes.Clone(in.stored(start)), end: in.stored(end)})
		}
	}))
}

func (in *input) openTable(table pebble.SSTableInfo) bool {
	s := in.store
	in.path = s.pathOf(fileOf(&table))
	file, err := s.uncheckedFS.Open(in.path)
	if err == nil {
		in.table = &tableReader{file: file}
		err = in.table.describe()
	} else if errors.Is(err, os.ErrNotExist) && s.stillHas(table) {
		err = fmt.Errorf("%w: %w", pebble.ErrCorruption, err)
	}
	in.fail(err)
	return err == nil
}

// stillHas reports whether Pebble uses a table's file, and has not compacted it away since it was listed.
func (s *Store) stillHas(table pebble.SSTableInfo) bool {
	levels, _ := s.db.SSTables()
	return slices.ContainsFunc(slices.Concat(levels...), func(t pebble.SSTableInfo) bool {
		return t.BackingSSTNum == table.BackingSSTNum
	})
}

func (in *input) closeTable() {
	if in.table != nil {
		_ = in.table.file.Close() // it was only read
		in.table = nil
		in.inside = false
	}
}

// fail takes the error of reading a table, or nil.
func (in *input) fail(err error) {
	if errors.Is(err, pebble.ErrCorruption) || errors.Is(err, io.EOF) {
		in.store.foundCorruption(pebble.DataCorruptionInfo{Path: in.path, Details: err})
	}
	in.err = cmp.Or(in.err, err)
}

// close returns the first error.
func (in *input) close() error {
	in.closeTable()
	if in.rest != nil {
		in.err = cmp.Or(in.rest.Close(), in.err)
	}
	return in.err
}

func (in *input) take(key, value []byte) {
	in.key = in.stored(key)
	in.prefix = split(in.key)
	in.value = value
	if in.space != bottom {
		in.kind, in.value = value[0], value[1:]
	}
}

// next reports whether there is another entry. It is not called again after false.
func (in *input) next() bool {
	if in.inside {
		if rows := in.table.rows(); rows.next() {
			in.take(rows.userKey(), rows.value[1:])
			return true
		}
	}
	if in.rest != nil {
		return in.rest.Next() && in.takeFromPebble()
	}
	for in.err == nil && (in.table != nil || in.beginTable()) {
		if in.nextInTable() {
			return true
		}
		in.closeTable()
	}
	if in.err != nil || compare(in.plainTo, in.keys.upper) >= 0 {
		return false
	}
	in.rest = in.set.iterate(in.space, pebble.IterOptions{LowerBound: in.plainTo, UpperBound: in.keys.upper})
	return in.rest.First() && in.takeFromPebble()
}

func (in *input) takeFromPebble() bool {
	value, err := in.rest.ValueAndErr()
	if err != nil {
		in.err = err
		return false
	}
	in.take(in.rest.Key(), value)
	return true
}

// beginTable opens the next table, and reports whether there is one that it can read by itself.
func (in *input) beginTable() bool {
	if len(in.tables) == 0 {
		return false
	}
	table := in.tables[0]
	in.tables = in.tables[1:]
	first := in.firstKey(table)
	if compare(first, in.plainTo) >= 0 || !in.openTable(table) {
		return false
	}
	if !in.table.isPlain() || table.Largest.IsExclusiveSentinel() {
		in.plainTo = first
		in.closeTable()
		return false
	}
	in.firstOfTable = first
	in.lastKey = in.stored(table.Largest.UserKey)
	in.fail(in.table.begin(in.space.appendKey(nil, first)))
	return in.err == nil
}

func (in *input) nextInTable() bool {
	t := in.table
	for {
		found, err := t.next()
		in.fail(err)
		if !found {
			return false
		}
		in.take(t.rows().userKey(), t.rows().value[1:])
		if !in.wants(in.key) {
			return false
		}
		in.cleared = in.cleared[in.cleared.from(in.key):]
		if in.isBelowCleared(in.key) {
			blockEnd := in.stored(t.index().userKey())
			in.inside = in.wants(blockEnd) && in.isBelowCleared(blockEnd)
			return true
		}
	}
}

func (in *input) wants(key []byte) bool {
	return compare(key, in.lastKey) <= 0 && compare(key, in.plainTo) < 0
}

func (in *input) isBelowCleared(key []byte) bool {
	return len(in.cleared) == 0 || compare(key, in.cleared[0].start) < 0
}

// precedes orders inputs by their keys, and then the newest first.
func (in *input) precedes(other *input) bool {
	order := bytes.Compare(in.key[:in.prefix], other.key[:other.prefix])
	if order == 0 {
		order = bytes.Compare(in.key[in.prefix:], other.key[other.prefix:])
	}
	return order < 0 || order == 0 && in.space > other.space
}
