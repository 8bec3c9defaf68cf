package mvcc

import (
	"bytes"
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"regionfast/internal/base/assert"
)

// fileSet is Pebble's files as they were between two changes. Every read starts from one. An iterator that Pebble made
// in the middle of a merge's step could lack both what that has removed and what it has added.
type fileSet struct {
	store   *Store
	root    *pebble.Iterator // keeps the files, and is only ever cloned
	spaces  []keyspace       // the newest first, and the bottom last
	filters map[keyspace]spaceFilters
	users   atomic.Int32

	summaries summaries
	levels    [][]pebble.SSTableInfo // they have the same contents as root, but a compaction may since have removed some
	tableEnds [][]byte               // the last of Pebble's keys in each table, in order
}

// hold adds a user. The set must have one already.
func (f *fileSet) hold() { assert.That(f.users.Add(1) > 1, "files are used after their release") }

func (f *fileSet) release() {
	if f.users.Add(-1) > 0 {
		return
	}
	// This takes Pebble's lock, which a thread of low priority may have. The last user is mostly a shard's reader.
	letGo := func() {
		_ = f.root.Close() // it has read nothing
		f.summaries.release()
	}
	if f.store.repeatable || !f.store.spawn(letGo) {
		letGo()
	}
}

// iterate returns Pebble's iterator of one keyspace. The bounds in the options are stored keys.
func (f *fileSet) iterate(space keyspace, opts pebble.IterOptions) *pebble.Iterator {
	opts.LowerBound, opts.UpperBound = space.bounds(rangeOf(opts.LowerBound, opts.UpperBound))
	it, err := f.root.Clone(pebble.CloneOptions{IterOptions: &opts})
	assert.NoError(err, "cloning an open iterator")
	return it
}

// fileIterator shows the runs laid over the bottom, as one list of stored keys. Its methods are those of Pebble's, but
// it goes on only in the direction of its last seek.
type fileIterator struct {
	set             *fileSet
	runs            []runIterator
	order           []*runIterator // those that are at a key: the nearest first, and then the newest
	backward        bool
	err             error
	keys            keyRange // the last that SetBounds was given
	scratch, bounds []byte

	// See iterator.seekNewest.
	skipsOlder   bool
	skippedBelow uint64
}

type runIterator struct {
	*pebble.Iterator
	space    keyspace
	key      []byte // the stored key that it is at
	filters  spaceFilters
	spanning []*tableFilter // those that SeekPrefixGE is about to ask
	rebound  bool           // it has yet to be given the bounds
}

// newIterator reads the last of the set's keyspaces. It holds the set until the iterator is closed.
func (f *fileSet) newIterator(spaces []keyspace, opts *pebble.IterOptions) fileIterator {
	f.hold()
	it := fileIterator{set: f, runs: make([]runIterator, len(spaces)), order: make([]*runIterator, 0, len(spaces))}
	for i, space := range spaces {
		it.runs[i] = runIterator{Iterator: f.iterate(space, *opts), space: space, filters: f.filters[space]}
	}
	return it
}

func (f *fileIterator) Close() error {
	for i := range f.runs {
		f.err = cmp.Or(f.runs[i].Close(), f.err)
	}
	f.runs, f.order = nil, nil
	f.set.release()
	return f.err
}

// SetBounds keeps the slices that it is given.
func (f *fileIterator) SetBounds(lower, upper []byte) {
	f.keys = rangeOf(lower, upper)
	for i := range f.runs {
		f.runs[i].rebound = true
	}
	f.order = f.order[:0]
}

func (f *fileIterator) bound(run *runIterator) {
	f.bounds = run.space.appendKey(run.space.appendKey(f.bounds[:0], f.keys.lower), f.keys.upper)
	middle := len(run.space) + len(f.keys.lower)
	run.SetBounds(f.bounds[:middle], f.bounds[middle:]) // which copies them
	run.rebound = false
}

func (f *fileIterator) Valid() bool  { return len(f.order) > 0 && f.err == nil }
func (f *fileIterator) Error() error { return f.err }
func (f *fileIterator) Key() []byte  { return f.order[0].key }

func (f *fileIterator) ValueAndErr() ([]byte, error) {
	run := f.order[0]
	value, err := run.ValueAndErr()
	if err != nil {
		f.err = err
	} else if run.space != bottom {
		value = value[1:]
	}
	return value, err
}

// ValueLen reads no value.
func (f *fileIterator) ValueLen() int {
	run := f.order[0]
	value := run.LazyValue()
	return value.Len() - min(len(run.space), 1)
}

func (f *fileIterator) First() bool {
	return f.seek(false, nil, func(it *pebble.Iterator, _ []byte) bool { return it.First() })
}

func (f *fileIterator) Last() bool {
	return f.seek(true, nil, func(it *pebble.Iterator, _ []byte) bool { return it.Last() })
}

func (f *fileIterator) SeekGE(key []byte) bool { return f.seek(false, key, (*pebble.Iterator).SeekGE) }
func (f *fileIterator) SeekLT(key []byte) bool { return f.seek(true, key, (*pebble.Iterator).SeekLT) }

func (f *fileIterator) SeekPrefixGE(key []byte) bool {
	f.backward, f.err, f.order = false, nil, f.order[:0]
	for i := range f.runs { // so that the waits for their filters overlap
		run := &f.runs[i]
		f.scratch = run.space.appendKey(f.scratch[:0], key)
		run.spanning = run.filters.appendSpanning(run.spanning[:0], prefixOf(f.scratch))
	}
	for i := range f.runs {
		run := &f.runs[i]
		f.scratch = run.space.appendKey(f.scratch[:0], key)
		switch above := timeAbove(run.spanning, prefixOf(f.scratch)); {
		case above == 0:
		case f.skipsOlder && len(f.order) > 0 && reaches(f.Key(), above):
			f.skippedBelow = max(f.skippedBelow, above)
		default:
			f.seekRun(run, (*pebble.Iterator).SeekPrefixGE)
		}
	}
	return f.settle()
}

func reaches(stored []byte, time uint64) bool { return instant(timeOf(stored)).Lower >= time }

func (f *fileIterator) seek(backward bool, key []byte, seek func(*pebble.Iterator, []byte) bool) bool {
	f.backward, f.err, f.order = backward, nil, f.order[:0]
	for i := range f.runs {
		f.scratch = f.runs[i].space.appendKey(f.scratch[:0], key)
		f.seekRun(&f.runs[i], seek)
	}
	return f.settle()
}

// seekRun takes its key from f.scratch.
func (f *fileIterator) seekRun(run *runIterator, seek func(*pebble.Iterator, []byte) bool) {
	if run.rebound {
		f.bound(run)
	}
	f.order = slices.Insert(f.order, 0, run)
	f.moved(0, seek(run.Iterator, f.scratch))
}

// Next moves to the next key in the direction of the last seek.
func (f *fileIterator) Next() bool {
	f.pass()
	return f.settle()
}

func (f *fileIterator) NextPrefix() bool {
	prefix := prefixOf(f.Key())
	last := 0
	for last+1 < len(f.order) && bytes.Equal(prefixOf(f.order[last+1].key), prefix) {
		last++
	}
	for i := last; i >= 0; i-- {
		f.moved(i, f.order[i].NextPrefix())
	}
	return f.settle()
}

// pass moves on each run that is at the key.
func (f *fileIterator) pass() {
	last := 0
	for last+1 < len(f.order) && bytes.Equal(f.order[last+1].key, f.Key()) {
		last++
	}
	for i := last; i >= 0; i-- {
		if f.backward {
			f.moved(i, f.order[i].Prev())
		} else {
			f.moved(i, f.order[i].Next())
		}
	}
}

// moved puts a run that has just moved in its place among those after it, or takes it out if it has no more keys.
func (f *fileIterator) moved(i int, valid bool) {
	run := f.order[i]
	if !valid {
		f.err = cmp.Or(f.err, run.Error())
		f.order = slices.Delete(f.order, i, i+1)
		return
	}
	run.key = run.Key()[len(run.space):]
	for ; i+1 < len(f.order) && f.precedes(f.order[i+1], run); i++ {
		f.order[i], f.order[i+1] = f.order[i+1], run
	}
}

func (f *fileIterator) precedes(a, b *runIterator) bool {
	if order := compare(a.key, b.key); order != 0 {
		return order > 0 == f.backward
	}
	return a.space > b.space
}

// settle moves to the nearest key that has not been removed.
func (f *fileIterator) settle() bool {
	for ; len(f.order) > 0 && f.err == nil; f.pass() {
		run := f.order[0]
		if run.space == bottom {
			return true
		}
		value, err := run.ValueAndErr()
		if err != nil || value[0] == isSet {
			f.err = err
			return err == nil
		}
	}
	return false
}
