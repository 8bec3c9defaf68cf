// Package catalog is the schema: what tables there are, and how their rows become keys and values.
//
// Every object is one row in package kv, and every node keeps all of them in memory:
//
//	kv rows --Store.Reload--> Snapshot --With, Without--> Snapshot --Write--> kv rows
//	                         (immutable)                  (private to a transaction until it commits)
//
// A transaction sees the whole catalog as of its own timestamp. Its Pin notes what it reads (reads.go), and the
// node's lease (package cataloglease) says, with no trip, whether any of that has changed. A schema change also
// fences the tables that it affects, so that their ranges turn away whoever planned with an older catalog (see
// kv.Catalog). An object that did not change keeps its pointer from one Snapshot to the
// next, so "unchanged" is pointer equality. Deciding what a DDL statement changes is package ddl's job.
package catalog

import (
	"cmp"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/exprversion"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/partition"
	"regionfast/internal/sql/types"
)

// ID names an object for life. It is also its OID in pg_catalog.
type ID = uint32

// Object is a *Database, *Schema, *Table, *Enum, *Routine or *Role. One that is in a Snapshot is never modified.
type Object interface{ Header() *Meta }

// Meta is what every object has.
type Meta struct {
	ID      ID
	Parent  ID // a schema's database (0 for system schemas, which all share), or else the schema
	Name    string
	Comment string `json:",omitempty"`
	Owner   ID     `json:",omitempty"` // a role; zero stands for admin, so read it with OwnerID
	// Written is when this definition was committed, and zero for built-in and uncommitted ones.
	Written base.Timestamp `json:"-"`
}

// Header implements Object.
func (m *Meta) Header() *Meta { return m }

// OwnerID returns the role that owns the object.
func (m *Meta) OwnerID() ID { return cmp.Or(m.Owner, OwnerRole) }

// Database holds schemas.
type Database struct {
	Meta
	Publications  []*Publication `json:",omitempty"`
	Subscriptions []Meta         `json:",omitempty"` // package subscription keeps the rest of each
	Extensions    []*Extension   `json:",omitempty"`
	UnderC        bool           `json:",omitempty"` // its LC_CTYPE is C
}

// Schema holds tables and types.
type Schema struct {
	Meta
	// Private says that PUBLIC starts without USAGE. That is so of all but a database's first schema, public, and those
	// that were made before schemas had privileges.
	Private bool `json:",omitempty"`
	// Given says that it has been given to its owner by name, and so does not go with its database: see OwnersSchema.
	Given bool `json:",omitempty"`
}

// IsTemporary reports whether the schema is that of some session's temporary objects.
func (s *Schema) IsTemporary() bool { return strings.HasPrefix(s.Name, TempPrefix) }

// OwnersSchema returns the schema public of a database, if that belongs to whoever owns the database, and otherwise
// nil. In PostgreSQL its owner is then pg_database_owner.
func (s *Snapshot) OwnersSchema(database *Database) *Schema {
	public := s.Schema(database.ID, "public")
	if public == nil || public.Private || public.Given || public.OwnerID() != database.OwnerID() {
		return nil
	}
	return public
}

// Enum is an enumerated type.
type Enum struct {
	Meta
	ArrayID ID // always ID + 1
	Labels  []types.Label
	Type    *types.Type `json:"-"`
}

// Kind says what sort of relation a Table is.
type Kind uint8

// The kinds of relation.
const (
	Stored Kind = iota
	View
	Sequence
	Virtual // its rows are computed: see RegisterVirtual
	// These two are types, that have a table's shape and no rows. The ID after theirs is that of their arrays.
	Composite
	Domain // its one column is called "value", and has the domain's base type, default and constraints
)

// Table is any relation but an index.
type Table struct {
	Meta
	Kind       Kind
	Columns    []*Column  // in order of ID; dropped ones are gone
	LastColumn row.Column // the highest ID ever used
	// StrayFields says that rows may have fields above LastColumn, of columns that an unsafe recovery has lost.
	StrayFields bool `json:",omitempty"`
	// Doubted says that after an unsafe recovery rows may break NOT NULL, their types or the bounds of their partition.
	// Another version of expressions casts that doubt too, on a partition whose key it has computed.
	Doubted bool `json:",omitempty"`

	Space           uint32            `json:",omitempty"` // numbers the table's part of the key space
	LastIndex       uint32            `json:",omitempty"` // the highest Index.Number ever used
	Primary         *Index            `json:",omitempty"` // holds the rows; without a primary key it has no Keys and no Name
	Indexes         []*Index          `json:",omitempty"` // the others
	Checks          []*Check          `json:",omitempty"`
	ForeignKeys     []*ForeignKey     `json:",omitempty"`
	PendingElements []*PendingElement `json:"Trials,omitempty"`
	Triggers        []*Trigger        `json:",omitempty"` // in order of name, in which they fire

	Partitioning *Partitioning `json:",omitempty"` // see partition.go
	PartitionOf  ID            `json:",omitempty"`

	ConstraintComments map[ID]string `json:",omitempty"`
	DropOnCommit       bool          `json:"Fleeting,omitempty"` // ON COMMIT DROP
	EmptyOnCommit      bool          `json:",omitempty"`         // ON COMMIT DELETE ROWS

	// Identity is what REPLICA IDENTITY has said, or zero. IdentityIndex goes with the kind of that name.
	Identity      byte `json:",omitempty"`
	IdentityIndex ID   `json:",omitempty"`
	// Truncations changes with each TRUNCATE that a change feed could not tell from the rows.
	Truncations uint32 `json:",omitempty"`
	// RestartedBy is Truncations as the last TRUNCATE ... RESTART IDENTITY left it.
	RestartedBy uint32 `json:",omitempty"`
	// Demands changes with each gentle change that every writer must obey at once: see Snapshot.NoteWriter.
	Demands uint32 `json:",omitempty"`
	// Loaded is nil unless the table has had its rows from a Load.
	Loaded *Loaded `json:",omitempty"`
	// Withholding, if not nil, keeps all but a subscription's worker from the table.
	Withholding *Withholding `json:",omitempty"`
	// Audited says that statements which write the table, or its partitions, go into the audit log.
	Audited bool `json:",omitempty"`

	// HandedOver says that the table has had another owner, so its present one may never have seen some of its rows.
	HandedOver bool `json:",omitempty"`

	// RowSecurity says that policies apply to the table, and ForceRowSecurity that they do even for its owner.
	RowSecurity, ForceRowSecurity bool `json:",omitempty"`

	Policy   *PolicyDef   `json:",omitempty"` // see policy.go
	View     *ViewDef     `json:",omitempty"`
	Sequence *SequenceDef `json:",omitempty"`
	Rows     RowSource    `json:"-"` // of a Virtual table
	// CheapRows, if it is set, stands in for Rows when a statement does not use the last column.
	CheapRows RowSource `json:"-"`

	rowType *types.Type
	// revision numbers the last committed change of the table that was not gentle. It is only set with Written.
	revision uint64
}

// Partitioning is a table's PARTITION BY clause, and its partitions.
type Partitioning struct {
	partition.Scheme
	Keys        []IndexKey
	KeyTypeOIDs []types.OID
	Uses        []row.Column // every column that Keys name
}

// IsType reports whether the table only defines a type.
func (t *Table) IsType() bool { return t.Kind == Composite || t.Kind == Domain }

// IsMaterialized reports whether the table is a materialized view: it is stored, and a query says what with.
func (t *Table) IsMaterialized() bool { return t.Kind == Stored && t.View != nil }

// RowType returns the type of a whole row.
func (t *Table) RowType() *types.Type { return t.rowType }

// Identity says whether a column is GENERATED ... AS IDENTITY. It is pg_attribute.attidentity.
type Identity byte

// The kinds of identity column.
const (
	IdentityAlways    Identity = 'a'
	IdentityByDefault Identity = 'd'
)

// Column is a column of a relation. Expressions here and below are SQL text.
type Column struct {
	ID      row.Column // from 1; pg_attribute.attnum
	Name    string
	TypeOID types.OID
	TypeMod int32
	Type    *types.Type `json:"-"`
	Domain  ID          `json:",omitempty"` // whose base type Type is
	NotNull bool        `json:",omitempty"`
	Comment string      `json:",omitempty"`
	// Collation is its own or its domain's. It may be none, so read it with Collated.
	Collation types.Collation `json:",omitempty"`

	// At most one of Default, Sequence and Generated gives the column its value.
	Default   string   `json:",omitempty"`
	Sequence  ID       `json:",omitempty"` // the default is nextval of this
	Identity  Identity `json:",omitempty"`
	Generated string   `json:",omitempty"` // GENERATED ALWAYS AS (...) STORED
	// Outdated says that another version of expressions has computed some of its values: see outdated.go.
	Outdated bool `json:",omitempty"`

	// NoDefault says that a domain's Default is NULL only so that it does not take that of its base.
	NoDefault bool `json:",omitempty"`

	// Missing is the value in rows that were written before the column was added, if that is not NULL.
	Missing *row.Field `json:",omitempty"`

	inKey   bool         // only the primary key holds it
	addedTo *atomic.Bool // see NoteAddition
}

// NoteAddition records that this node has planned an update that adds to the column without a lock. That is a hint,
// and no part of the definition.
func (c *Column) NoteAddition() {
	if c.addedTo != nil {
		c.addedTo.Store(true)
	}
}

// SteadyColumns returns the stored columns that have slots, if they leave out every column that updates are known to add
// to, and there is one. Otherwise it returns nil.
func (t *Table) SteadyColumns(slots []Slot) []row.Column {
	isAddedTo := func(c *Column) bool { return c.addedTo != nil && c.addedTo.Load() }
	if !slices.ContainsFunc(t.Columns, isAddedTo) {
		return nil
	}
	steady := []row.Column{}
	for i, c := range t.Columns {
		switch {
		case slots[i] == 0 || c.inKey:
		case isAddedTo(c) || c.Missing != nil:
			return nil
		default:
			steady = append(steady, c.ID)
		}
	}
	return steady
}

// DeclaredType returns the OID of the column's domain, or else of its type.
func (c *Column) DeclaredType() types.OID { return cmp.Or(c.Domain, c.TypeOID) }

// Collated returns the collation of the column's values.
func (c *Column) Collated() types.Collation { return cmp.Or(c.Collation, c.Type.Collation()) }

// SetType sets the three fields that say what the column's type is.
func (c *Column) SetType(t *types.Type) { c.Type, c.TypeOID, c.TypeMod = t, t.Declared(), t.Mod }

// Index is a primary key, a UNIQUE constraint or a plain index.
type Index struct {
	ID           ID
	ConstraintID ID `json:",omitempty"` // if it was made as a constraint
	Name         string
	Comment      string `json:",omitempty"`
	Number       uint32 // in keys
	Keys         []IndexKey
	Include      []row.Column `json:",omitempty"`
	Unique       bool         `json:",omitempty"`
	Model        ID           `json:",omitempty"` // the index of a partition's parent of which it is a copy
	// Inverted says that it is a GIN index, with an entry for each term of each key: see package inverted.
	Inverted bool `json:",omitempty"`
	// A Deferrable index is not Unique: it is stored and read as a plain one, and its constraint is checked later.
	Deferrable, Deferred bool         `json:",omitempty"`
	NullsNotDistinct     bool         `json:",omitempty"`
	Where                string       `json:",omitempty"`
	Uses                 []row.Column // every column that Keys, Include and Where name
	// Building says that writers keep the index up, but that it is not yet complete enough to read.
	Building bool `json:",omitempty"`
	// Clearing is the first part of Building: writers remove entries and make none, since some writers do not yet know
	// of the index, and would leave those entries behind.
	Clearing bool `json:",omitempty"`
	// Replaces is set in the copy that a REINDEX is Building. That index gets its entries, and the copy is then removed.
	Replaces ID `json:",omitempty"`
	// EntriesOf is the last copy that has given it its entries.
	EntriesOf ID `json:",omitempty"`
	// Mends is set in a copy that the nodes build of a Stale index. It takes over that index's entry records.
	Mends bool `json:",omitempty"`
	// Recorded says that every row has an EntryRecord, or gets one from the build. An index that calls a routine lacks it
	// only if an earlier release has made it. Writes that would remove one of its entries then wait for the records.
	Recorded bool `json:",omitempty"`
	// Outdated says that it is Stale, and that another version of expressions may have computed its entries.
	Outdated bool `json:",omitempty"`
	// Stale says that its entries may not match the rows, after an unsafe recovery or since another version of
	// expressions has made them. No query reads it until it is rebuilt.
	Stale bool `json:",omitempty"`
	// Unmendable says that its rows have kept it from being rebuilt. It is Stale, or else stays under the former rules.
	Unmendable bool `json:",omitempty"`
	// Expressions is the version that computes its entries, if that is not the one in force: see rules.go.
	Expressions exprversion.Version `json:",omitzero"`
	// Filled says that it is a complete copy, and is Building only until its Expressions are in force.
	Filled bool `json:",omitempty"`
	// Machine is the builtin.MachineDigest of the node that built it, if its entries may depend on that.
	Machine string `json:",omitempty"`
	// Origin is that of its CREATE INDEX or its latest REINDEX, if it has an expression.
	Origin *Origin `json:",omitempty"`
	// In is set for a primary key whose rows are not in the area of its own Number, but among other tables' rows.
	In *Area `json:",omitempty"`
	// Inferred says that nobody asked for In: it comes from a foreign key.
	Inferred bool `json:",omitempty"`

	prefix base.Key
	member row.TableFilter
}

// Method returns the name of the index's access method.
func (x *Index) Method() string {
	if x.Inverted {
		return "gin"
	}
	return "btree"
}

// IsOfOtherMachine reports whether this node may compute other entries than the index has.
func (x *Index) IsOfOtherMachine() bool {
	return x.Machine != "" && x.Machine != builtin.MachineDigest()
}

// IndexKey is a column of an index, or else an expression.
type IndexKey struct {
	Column row.Column `json:",omitempty"`
	Expr   string     `json:",omitempty"`
	Order  types.Order
	// PathOps says that an inverted index was declared with jsonb_path_ops. It is stored as any other.
	PathOps bool `json:",omitempty"`
}

// Check is a CHECK constraint.
type Check struct {
	ID       ID
	Name     string
	Expr     string
	Uses     []row.Column
	NotValid bool `json:",omitempty"`
	// Adding says that the statement which made it is still checking the old rows. ForNotNull says that that is a SET NOT NULL.
	Adding, ForNotNull bool `json:",omitempty"`
	// Doubted says that it was valid, and is NotValid only until the nodes have checked the rows again. That is after an
	// unsafe recovery or, if it is Outdated too, only because another version of expressions has checked them.
	Doubted, Outdated bool    `json:",omitempty"`
	Origin            *Origin `json:",omitempty"` // if it calls a routine, or is not immutable
}

// Action is what a foreign key does when its parent goes. It is pg_constraint.confdeltype.
type Action byte

// The actions.
const (
	NoAction   Action = 'a'
	Restrict   Action = 'r'
	Cascade    Action = 'c'
	SetNull    Action = 'n'
	SetDefault Action = 'd'
)

// ForeignKey is a constraint of the child table.
type ForeignKey struct {
	ID                   ID
	Name                 string
	Columns              []row.Column
	Parent               ID
	ParentIndex          ID           // the parent's primary key or unique index
	ParentColumns        []row.Column // matching Columns, in any order of the index's
	OnDelete, OnUpdate   Action
	DeleteSets           []row.Column `json:",omitempty"` // if ON DELETE SET NULL or SET DEFAULT sets only some of Columns
	MatchFull            bool         `json:",omitempty"`
	Deferrable, Deferred bool         `json:",omitempty"`
	NotValid, Adding     bool         `json:",omitempty"` // as in Check
	Doubted              bool         `json:",omitempty"` // as in Check
	Model                ID           `json:",omitempty"` // as in Index
}

// ViewDef is a view's query. Its table names were resolved when it was made, so that it outlives
// renames and added columns.
type ViewDef struct {
	Query   string
	Path    []string     // the search path, if an older version left out the schemas of routines and types
	Sources []ViewSource // none for a system view, whose names are resolved each time
	// Barrier is security_barrier: a reader's conditions see no row that the query leaves out.
	Barrier bool `json:",omitempty"`
	// Invoker is security_invoker: the query needs its reader's privileges, and not its owner's.
	Invoker bool `json:",omitempty"`
	// CheckOption, if not empty, says that a row which is written through the view must be one of its rows.
	CheckOption string `json:",omitempty"`
	// Unpopulated says that a materialized view is WITH NO DATA, and cannot be read.
	Unpopulated bool `json:",omitempty"`
}

// The values of CheckOption. CheckCascaded applies the conditions of the views below too.
const CheckLocal, CheckCascaded = "local", "cascaded"

// SourceAt returns the mention at a location in the query, or nil. The view may be nil.
func (v *ViewDef) SourceAt(location int32) *ViewSource {
	if v == nil {
		return nil
	}
	if i := slices.IndexFunc(v.Sources, func(s ViewSource) bool { return s.Location == location }); i >= 0 {
		return &v.Sources[i]
	}
	return nil
}

// ViewSource is one mention of a relation in a view's query: its name, or the call in FROM of a function that
// returns its rows.
type ViewSource struct {
	Location int32 // in Query
	Table    ID
	Columns  []ViewColumn // as they were then
}

// ViewColumn is a column as a view knows it.
type ViewColumn struct {
	ID   row.Column
	Name string
	Used bool
}

// SequenceDef is a sequence's settings. Its position is outside the catalog, at SequenceKey.
type SequenceDef struct {
	TypeOID                           types.OID
	Start, Increment, Min, Max, Cache int64
	Cycle                             bool
	// RESTART takes a new Generation, whose first value is First. That makes it transactional.
	Generation  uint32
	First       int64
	OwnerTable  ID         `json:",omitempty"`
	OwnerColumn row.Column `json:",omitempty"`
	// Doubted says that an unsafe recovery may have taken its position back. Nobody draws until it has been moved on.
	Doubted bool `json:",omitempty"`
}

// Restart takes a random generation, since one that was rolled back has left its position behind.
func (def *SequenceDef) Restart(at int64) {
	def.Generation = rand.Uint32()
	def.First = at
	def.Doubted = false
}

// IsOfIdentity reports whether a sequence is that of an identity column, which may own others as well.
func (s *Snapshot) IsOfIdentity(sequence *Table) bool {
	owner := Get[*Table](s, sequence.Sequence.OwnerTable)
	if owner == nil {
		return false
	}
	c := owner.Column(sequence.Sequence.OwnerColumn)
	return c != nil && c.Identity != 0 && c.Sequence == sequence.ID
}

// Ordinal returns the position of a column in Columns, or -1.
func (t *Table) Ordinal(id row.Column) int {
	return slices.IndexFunc(t.Columns, func(c *Column) bool { return c.ID == id })
}

// Column returns a column by its ID, or nil.
func (t *Table) Column(id row.Column) *Column {
	if i := t.Ordinal(id); i >= 0 {
		return t.Columns[i]
	}
	return nil
}

// Named returns the position of a column in Columns, or -1.
func (t *Table) Named(name string) int {
	return slices.IndexFunc(t.Columns, func(c *Column) bool { return c.Name == name })
}

// HasPrimaryKey reports whether the table's rows are keyed by columns, and not by a hidden row id.
func (t *Table) HasPrimaryKey() bool { return t.Primary != nil && len(t.Primary.Keys) > 0 }

// AllIndexes returns the primary key, if there is one, and then Indexes.
func (t *Table) AllIndexes() []*Index {
	if !t.HasPrimaryKey() {
		return t.Indexes
	}
	return append([]*Index{t.Primary}, t.Indexes...)
}

// Index returns an index by its ID, or nil.
func (t *Table) Index(id ID) *Index {
	for _, index := range t.AllIndexes() {
		if index.ID == id {
			return index
		}
	}
	return nil
}

// Clone returns a deep copy, to be changed and given to Snapshot.With.
func (t *Table) Clone() *Table {
	data, err := json.Marshal(t)
	assert.NoError(err, "encoding a table")
	clone := new(Table)
	assert.NoError(json.Unmarshal(data, clone), "decoding a table")
	for i, c := range t.Columns {
		clone.Columns[i].Type = c.Type
	}
	return clone
}
