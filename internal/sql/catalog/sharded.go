package catalog

import (
	"hash/maphash"
	"iter"
	"maps"
)

// Sessions and plans keep the catalog that they last used, and any role can make another by changing its password. So a
// catalog shares all that has not changed with the one before it, or thousands of whole ones could fill a node.

// shards makes a change of one object cost about 25 KiB in a catalog of 10,000 tables.
const shards = 256

type shardKey interface {
	comparable
	shard() uint8
}

// idKey is an ID as the key of a sharded.
type idKey ID

func (id idKey) shard() uint8 { return uint8(id) }

var nameSeed = maphash.MakeSeed()

func (n name) shard() uint8 { return uint8(maphash.String(nameSeed, n.name)) + uint8(n.parent) }

// sharded is a map in parts, each of which other maps may have too. The zero sharded is empty.
type sharded[K shardKey, V any] [shards]map[K]V

func (m *sharded[K, V]) get(key K) V { return m[key.shard()][key] }

// put must not be used on a part that another map has: see own.
func (m *sharded[K, V]) put(key K, value V) {
	part := &m[key.shard()]
	if *part == nil {
		*part = map[K]V{}
	}
	(*part)[key] = value
}

// own gives the map its own copy of the part that a key belongs in, and returns that.
func (m *sharded[K, V]) own(key K) map[K]V {
	part := &m[key.shard()]
	*part = maps.Clone(*part)
	return *part
}

// share takes over those parts of another map that are equal to its own.
func (m *sharded[K, V]) share(other *sharded[K, V], equal func(a, b V) bool) {
	for i := range m {
		if maps.EqualFunc(m[i], other[i], equal) {
			m[i] = other[i]
		}
	}
}

// all yields the objects, in no order.
func (c *contents) all() iter.Seq2[ID, Object] {
	return func(yield func(ID, Object) bool) {
		for _, part := range c.objects {
			for id, object := range part {
				if !yield(ID(id), object) {
					return
				}
			}
		}
	}
}

// byID is Snapshot.object without a note.
func (c *contents) byID(id ID) Object { return c.objects[idKey(id).shard()][idKey(id)] }

func same[T comparable](a, b T) bool { return a == b }

// shareWith lets go of whatever a snapshot that has just been built has in common with another.
func (s *Snapshot) shareWith(old *Snapshot) {
	old.derive()
	s.objects.share(old.objects, same)
	s.basis.Store(old.contents)
	s.derive()
}

// shareWith does the same for a role that has just been decoded, which may have a grant on every table.
func (r *Role) shareWith(old *Role) {
	if maps.Equal(r.Grants, old.Grants) {
		r.Grants = old.Grants
	}
	if maps.Equal(r.Waived, old.Waived) {
		r.Waived = old.Waived
	}
}
