package catalog

import (
	"cmp"
	"reflect"
	"slices"
	"sort"
)

// lookups finds a snapshot's objects by more than their IDs. A schema change makes several snapshots, so each takes over
// the look-ups of an earlier one, and enters only the objects that differ.
type lookups struct {
	sorted [][]Object // by ID: see runOf
	// Each list is by ID. Two objects may have one name, as amid a change, and it then finds the newer.
	names    sharded[name, []Object]  // an index's name gives its table
	owners   sharded[idKey, []*Table] // of indexes
	refs     sharded[idKey, []Reference]
	routines sharded[name, []*Routine]
}

// derive makes the look-ups on first use, since DDL makes many snapshots that nobody asks. Whoever adds one must have its
// readers and addObject note it.
func (s *Snapshot) derive() {
	s.once.Do(func() {
		if basis := s.basis.Load(); basis != nil {
			s.lookups = basis.with(differing(basis.objects, s.objects), differing(s.objects, basis.objects))
		} else {
			s.lookups = new(lookups).with(nil, s.inOrder())
		}
		s.basis.Store(s.contents)
	})
}

func compareIDs(a, b Object) int { return cmp.Compare(a.Header().ID, b.Header().ID) }

// differing returns, by ID, the objects of one map that another lacks.
func differing(of, other *sharded[idKey, Object]) (objects []Object) {
	for i, part := range of {
		if samePart(part, other[i]) {
			continue
		}
		for id, object := range part {
			if other[i][id] != object {
				objects = append(objects, object)
			}
		}
	}
	slices.SortFunc(objects, compareIDs)
	return objects
}

func samePart[K comparable, V any](a, b map[K]V) bool {
	return reflect.ValueOf(a).UnsafePointer() == reflect.ValueOf(b).UnsafePointer()
}

// apart returns the part of a map that a key belongs in, after making sure that the map's original does not have it too.
func (m *sharded[K, V]) apart(original *sharded[K, V], key K) map[K]V {
	i := key.shard()
	if m[i] == nil {
		m[i] = map[K]V{}
	} else if samePart(m[i], original[i]) {
		m.own(key)
	}
	return m[i]
}

// with returns a copy in which some objects have taken the place of others. Both lists are by ID.
func (l *lookups) with(gone, added []Object) lookups {
	next := *l
	next.sorted = slices.Clone(l.sorted)
	for _, object := range gone {
		next.leave(l, object)
	}
	for _, object := range added {
		next.enter(l, object)
	}
	return next
}

// runOf says which objects are kept in one slice of lookups.sorted.
func runOf(o Object) ID { return o.Header().ID / shards }

func (l *lookups) findRun(o Object) (int, bool) {
	return slices.BinarySearchFunc(l.sorted, runOf(o), func(run []Object, want ID) int { return cmp.Compare(runOf(run[0]), want) })
}

func (l *lookups) enter(original *lookups, object Object) {
	id := object.Header().ID
	i, found := l.findRun(object)
	if !found {
		l.sorted = slices.Insert(l.sorted, i, nil)
	}
	l.sorted[i] = withInserted(l.sorted[i], object, func(o Object) bool { return o.Header().ID > id })
	setName := func(key name) { addTo(l.names.apart(&original.names, key), key, object) }
	key := nameOf(object)
	switch o := object.(type) {
	case *Routine:
		addTo(l.routines.apart(&original.routines, key), key, o)
		return
	case *Table:
		for _, index := range o.AllIndexes() {
			setName(name{parent: o.Parent, name: index.Name})
			addTo(l.owners.apart(&original.owners, idKey(index.ID)), idKey(index.ID), o)
		}
		for _, fk := range o.ForeignKeys {
			parent := idKey(fk.Parent)
			part := l.refs.apart(&original.refs, parent)
			part[parent] = withInserted(part[parent], Reference{o, fk}, func(r Reference) bool { return r.Child.ID > id })
		}
	}
	setName(key)
}

func (l *lookups) leave(original *lookups, object Object) {
	i, _ := l.findRun(object)
	l.sorted[i] = without(l.sorted[i], is(object))
	if l.sorted[i] == nil {
		l.sorted = slices.Delete(l.sorted, i, i+1)
	}
	dropName := func(key name) { dropFrom(l.names.apart(&original.names, key), key, is(object)) }
	key := nameOf(object)
	switch o := object.(type) {
	case *Routine:
		dropFrom(l.routines.apart(&original.routines, key), key, is(o))
		return
	case *Table:
		for _, index := range o.AllIndexes() {
			dropName(name{parent: o.Parent, name: index.Name})
			dropFrom(l.owners.apart(&original.owners, idKey(index.ID)), idKey(index.ID), is(o))
		}
		for _, fk := range o.ForeignKeys {
			parent := idKey(fk.Parent)
			dropFrom(l.refs.apart(&original.refs, parent), parent, func(r Reference) bool { return r.Child == o })
		}
	}
	dropName(key)
}

// withInserted returns a copy of a sorted list, with an element before the first that is later.
func withInserted[T any](list []T, element T, isLater func(T) bool) []T {
	return slices.Insert(slices.Clip(list), sort.Search(len(list), func(i int) bool { return isLater(list[i]) }), element)
}

// without returns a copy of a list, which is nil if nothing is left.
func without[T any](list []T, goes func(T) bool) []T {
	list = slices.DeleteFunc(slices.Clone(list), goes)
	if len(list) > 0 {
		return list
	}
	return nil
}

func is[T comparable](want T) func(T) bool { return func(element T) bool { return element == want } }

func newest[T Object](list []T) (none T) {
	if len(list) == 0 {
		return none
	}
	return list[len(list)-1]
}

func addTo[K comparable, T Object](lists map[K][]T, key K, object T) {
	lists[key] = withInserted(lists[key], object, func(o T) bool { return compareIDs(o, object) > 0 })
}

func dropFrom[K comparable, T any](lists map[K][]T, key K, goes func(T) bool) {
	lists[key] = without(lists[key], goes)
	if lists[key] == nil {
		delete(lists, key)
	}
}
