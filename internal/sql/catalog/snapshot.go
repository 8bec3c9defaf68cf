package catalog

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"regionfast/internal/base"
	"regionfast/internal/base/exprversion"
	"regionfast/internal/sql/types"
)

// Snapshot is the whole catalog at one moment, system objects included. It is immutable. Compare two with Same.
type Snapshot struct {
	*contents
	reads *Reads // where every look-up is noted, or nil: see reads.go
}

type contents struct {
	unknownIn map[base.Key][]byte // the rows that have fields which this binary does not know: see unknown.go

	counters counters
	version  base.Timestamp // when the stored catalog that it comes from was written; 0 if it never was
	objects  *sharded[idKey, Object]
	bytes    int64 // of the objects as they are stored, but for changes that have not been measured: see Measure
	lastEdit *edit // of the transaction whose own catalog this is, or nil

	publishedKeys, publishableKeys tracedKeys
	withheld                       withheldTables

	futureOnce      sync.Once
	withForthcoming *Cached // see Cached.future

	once  sync.Once                // see derive
	basis atomic.Pointer[contents] // whose look-ups these will be derived from: itself once they are, or nil
	lookups
}

type counters struct {
	NextID    ID
	NextSpace uint32
	Changes   uint64 // commits so far
	// Inherited is how long the clusters had run from which this one was restored. Its own time began anew.
	Inherited base.Timestamp `json:",omitempty"`
	// Forthcoming is empty, or a Table as JSON, so that counters can be compared: see forthcoming.go.
	Forthcoming string `json:",omitempty"`
	// Expressions is the last version that a release has put in force, or zero if none has: see Snapshot.Rules.
	Expressions exprversion.Version `json:",omitzero"`
}

type name struct {
	parent ID
	isType bool
	name   string
}

// Reference is a foreign key, as its parent sees it.
type Reference struct {
	Child *Table
	Key   *ForeignKey
}

// nameOf returns what an object is found by.
func nameOf(object Object) name {
	key := name{parent: object.Header().Parent, name: object.Header().Name}
	switch o := object.(type) {
	case *Database:
		key.isType = true // keeps databases apart from system schemas, which have no parent either
	case *Enum:
		key.isType = true
	case *Role:
		key.parent = roleNames
	case *Table:
		key.isType = o.IsType()
	}
	return key
}

// named returns the object with a name, or nil.
func (s *Snapshot) named(key name) Object {
	s.derive()
	object := newest(s.names.get(key))
	if object == nil || !IsSystem(object) {
		s.reads.note(nameEntry, key.parent, key.name)
	}
	return object
}

// object returns the object with an ID, or nil.
func (s *Snapshot) object(id ID) Object {
	if systemObject(id) == nil {
		s.reads.note(objectEntry, id, "")
	}
	return s.byID(id)
}

// inOrder returns the objects by ID.
func (c *contents) inOrder() (objects []Object) {
	for _, object := range c.all() {
		objects = append(objects, object)
	}
	slices.SortFunc(objects, compareIDs)
	return objects
}

// Get returns the object with an ID, or nil if there is none of that type.
func Get[T Object](s *Snapshot, id ID) T {
	object, _ := s.object(id).(T)
	return object
}

// All returns the objects of one type, of all databases, in order of ID.
func All[T Object](s *Snapshot) (all []T) {
	s.reads.noteAll()
	s.derive()
	for _, run := range s.sorted {
		for _, object := range run {
			if o, ok := object.(T); ok {
				all = append(all, o)
			}
		}
	}
	return all
}

// Has reports whether the snapshot holds this very definition.
func (s *Snapshot) Has(o Object) bool { return s.object(o.Header().ID) == o }

// Database returns a database by name, or nil.
func (s *Snapshot) Database(databaseName string) *Database {
	database, _ := s.named(name{0, true, databaseName}).(*Database)
	return database
}

// Schema returns a schema by name, or nil.
func (s *Snapshot) Schema(database ID, schemaName string) *Schema {
	s.derive()
	if schema, ok := newest(s.names.get(name{0, false, schemaName})).(*Schema); ok { // a system schema, which nothing can hide
		return schema
	}
	schema, _ := s.named(name{database, false, schemaName}).(*Schema)
	return schema
}

// Relation returns what has a name in a schema: nothing, a table, or a table and one of its indexes.
func (s *Snapshot) Relation(schema ID, relationName string) (*Table, *Index) {
	table, _ := s.named(name{schema, false, relationName}).(*Table)
	if table == nil || table.Name == relationName {
		return table, nil
	}
	indexes := table.AllIndexes()
	return table, indexes[slices.IndexFunc(indexes, func(x *Index) bool { return x.Name == relationName })]
}

// UserType returns the *Enum or the *Table that defines a type of some name, or nil. Every table defines that of its rows.
func (s *Snapshot) UserType(schema ID, typeName string) Object {
	if t, index := s.Relation(schema, typeName); t != nil && index == nil && t.Kind != Sequence {
		return t
	}
	return s.named(name{schema, true, typeName})
}

// Domain returns the domain with an ID, or nil.
func (s *Snapshot) Domain(id ID) *Table {
	if t := Get[*Table](s, id); t != nil && t.Kind == Domain {
		return t
	}
	return nil
}

// Index returns an index by its ID, with its table, or nils.
func (s *Snapshot) Index(id ID) (*Table, *Index) {
	s.derive()
	s.reads.note(objectEntry, id, "")
	if table := newest(s.owners.get(idKey(id))); table != nil {
		return table, table.Index(id)
	}
	return nil, nil
}

// References returns the foreign keys whose parent is the table.
func (s *Snapshot) References(parent ID) []Reference {
	s.derive()
	s.reads.note(referencesEntry, parent, "")
	return s.refs.get(idKey(parent))
}

// Type returns a built-in type or a user's, or nil. For a domain it returns the base type.
func (s *Snapshot) Type(oid types.OID) *types.Type {
	if t := types.ByOID(oid); t != nil {
		return t
	}
	if enum := Get[*Enum](s, oid); enum != nil {
		return enum.Type
	}
	if t := Get[*Table](s, oid); t != nil && t.Kind == Domain {
		return t.Columns[0].Type
	} else if t != nil {
		return t.rowType
	}
	if enum := Get[*Enum](s, oid-1); enum != nil && enum.ArrayID == oid {
		return enum.Type.Array()
	}
	if t := Get[*Table](s, oid-1); t != nil && t.Kind == Composite {
		return t.rowType.Array()
	}
	return nil
}

// copy returns a snapshot that can be given other objects. Their parts are shared until then.
func (s *Snapshot) copy() *Snapshot { return s.withObjects(new(*s.objects)) }

// withObjects returns a snapshot that takes no notes, so whoever makes one depends on all of this one.
func (s *Snapshot) withObjects(objects *sharded[idKey, Object]) *Snapshot {
	s.reads.noteAll()
	next := &Snapshot{contents: &contents{counters: s.counters, version: s.version, objects: objects, bytes: s.bytes,
		lastEdit: s.lastEdit, unknownIn: s.unknownIn}}
	next.basis.Store(s.basis.Load())
	return next
}

// Measure returns the stored size of a transaction's own snapshot, and how much that has grown since an earlier one.
func (s *Snapshot) Measure(earlier *Snapshot) (bytes, growth int64) {
	if s.contents == earlier.contents {
		return s.bytes, 0
	}
	sizeOfOwn := func(of, other *Snapshot) (sum int64) {
		for id, object := range of.all() {
			if other.byID(id) != object {
				sum += int64(len(encode(storedOf(object, s.counters))))
			}
		}
		return sum
	}
	growth = sizeOfOwn(s, earlier) - sizeOfOwn(earlier, s)
	s.bytes = earlier.bytes + growth
	return s.bytes, growth
}

// BytesOf returns the stored size of all that a role has defined, with its own settings and those of its databases.
func (s *Snapshot) BytesOf(role ID) (bytes int64) {
	for id, object := range s.all() {
		owned := object
		if t, ok := object.(*Table); ok && t.Policy != nil {
			owned = s.byID(t.Policy.Table)
		}
		if id == role || owned.Header().OwnerID() == role {
			bytes += int64(len(encode(storedOf(object, s.counters))))
		}
	}
	for _, setting := range Get[*Role](s, Everybody).Settings {
		if database := Get[*Database](s, setting.Database); database != nil && database.OwnerID() == role {
			bytes += int64(len(setting.Name) + len(setting.Value))
		}
	}
	return bytes
}

// With returns a snapshot in which the object is added or replaced. It takes the object over.
func (s *Snapshot) With(object Object) *Snapshot {
	next := s.copy()
	next.add(object)
	return next
}

func (s *Snapshot) add(object Object) {
	id := idKey(object.Header().ID)
	s.objects.own(id)
	s.objects.put(id, object)
	switch o := object.(type) {
	case *Table:
		o.link(s)
	case *Routine:
		o.Compiled = new(atomic.Value)
	case *Enum:
		o.Type = types.NewEnum(o.ID, o.ArrayID, o.Name, o.Labels)
	}
}

// Without returns a snapshot that lacks an object.
func (s *Snapshot) Without(id ID) *Snapshot {
	next := s.copy()
	delete(next.objects.own(idKey(id)), idKey(id))
	return next
}

// NewID returns an unused ID, and the snapshot that knows it to be used.
func (s *Snapshot) NewID() (ID, *Snapshot) {
	next := s.withObjects(s.objects)
	next.counters.NextID++
	return s.counters.NextID, next
}

// NextID returns the ID that NewID would. Later objects have higher IDs.
func (s *Snapshot) NextID() ID { return s.counters.NextID }

// Unborn reports whether an ID has not been given out yet, unless by a transaction that is still open.
func (s *Snapshot) Unborn(id ID) bool { return id >= s.counters.NextID }

// NewSpace is NewID for Table.Space.
func (s *Snapshot) NewSpace() (uint32, *Snapshot) {
	next := s.withObjects(s.objects)
	next.counters.NextSpace++
	return s.counters.NextSpace, next
}

// Version returns when the stored catalog that the snapshot comes from was written.
func (s *Snapshot) Version() base.Timestamp { return s.version }

// SortForLinking puts each table after the types of its columns. A type is made only of older ones.
func SortForLinking(tables []*Table) {
	rank := func(t *Table) ID {
		if t.IsType() {
			return t.ID
		}
		return math.MaxUint32
	}
	slices.SortStableFunc(tables, func(a, b *Table) int { return cmp.Compare(rank(a), rank(b)) })
}

// IfDomain returns an OID if it is a domain's, and otherwise 0.
func (s *Snapshot) IfDomain(oid types.OID) ID {
	if oid < FirstUserID || s.Domain(oid) == nil {
		return 0
	}
	return oid
}

// Composite returns the composite type that an OID names, or whose arrays it names, or else nil.
func (s *Snapshot) Composite(oid types.OID) *Table {
	if oid < FirstUserID {
		return nil
	}
	if t := s.Type(oid); t != nil && t.Composite != 0 {
		return Get[*Table](s, cmp.Or(t.Elem, t).Composite)
	}
	return nil
}

// Uses reports whether a type is another, an array of it, or made from it at any depth.
func (s *Snapshot) Uses(oid types.OID, other ID) bool {
	return s.anyPart(oid, func(part types.OID) bool { return part == other || part == other+1 })
}

// HasDomain reports whether a type is a domain, or has one at any depth.
func (s *Snapshot) HasDomain(oid types.OID) bool {
	return s.anyPart(oid, func(part types.OID) bool { return s.Domain(part) != nil })
}

func (s *Snapshot) anyPart(oid types.OID, match func(types.OID) bool) bool {
	return oid >= FirstUserID && s.anyNewPart(oid, match, map[types.OID]bool{})
}

// anyNewPart visits each type once, however many fields have it.
func (s *Snapshot) anyNewPart(oid types.OID, match func(types.OID) bool, seen map[types.OID]bool) bool {
	if oid < FirstUserID || seen[oid] {
		return false
	} else if match(oid) {
		return true
	}
	seen[oid] = true
	t := cmp.Or(s.Domain(oid), s.Composite(oid))
	return t != nil && slices.ContainsFunc(t.Columns, func(c *Column) bool { return s.anyNewPart(c.DeclaredType(), match, seen) })
}
