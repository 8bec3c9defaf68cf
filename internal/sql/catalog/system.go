package catalog

import (
	"regionfast/internal/base/assert"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/types"
)

// The IDs of what every cluster starts with. Those that PostgreSQL has too are its own.
const (
	TemplateDatabase  ID = 1 // template1
	DefaultDatabase   ID = 5
	PostgresDatabase  ID = 6 // where tools connect in order to list, create or drop other databases
	PgCatalog         ID = 11
	PublicSchema      ID = 2200
	InformationSchema ID = 13000
	templateSchema    ID = 15990 // the schema public of template1
	postgresSchema    ID = 15991 // the schema public of the database postgres
	RegionfastSchema  ID = 16000 // its tables follow it
	FirstUserID       ID = 16384
)

// RowSource computes a virtual table. Each row that it emits has a value for every column, and is not
// kept. For the catalog and the settings, see ViewerOf.
type RowSource func(env *types.Env, emit func(values []types.Value) error) error

// Viewer is the session, as virtual tables and catalog functions see it.
type Viewer interface {
	// Scope returns the catalog as the running transaction sees it.
	Scope() Scope
	User() string
	// Setting returns a setting as SHOW does, and Settings returns the names of all.
	Setting(name string) (string, bool)
	Settings() []string
	// Warn sends the client a warning.
	Warn(format string, args ...any)
}

// ViewerOf returns the session that a function or a RowSource runs in.
func ViewerOf(env *types.Env) Viewer { return env.Session.(Viewer) }

// system holds the objects that are built in, and never stored.
var system = func() *Snapshot {
	objects := new(sharded[idKey, Object])
	objects.put(idKey(PgCatalog), &Schema{Meta: Meta{ID: PgCatalog, Name: "pg_catalog"}})
	objects.put(idKey(InformationSchema), &Schema{Meta: Meta{ID: InformationSchema, Name: "information_schema"}})
	objects.put(idKey(RegionfastSchema), &Schema{Meta: Meta{ID: RegionfastSchema, Name: "regionfast"}})
	return &Snapshot{contents: &contents{objects: objects}}
}()

// IsSystem reports whether an object is built in, and so cannot be changed.
func IsSystem(o Object) bool { return systemObject(o.Header().ID) == o }

// systemObject returns the built-in object with an ID, or nil.
func systemObject(id ID) Object {
	if id >= FirstUserID {
		return nil
	}
	return system.byID(id)
}

// IdempotencyKeys is regionfast.idempotency_keys.
var IdempotencyKeys = &Table{
	Meta:    Meta{ID: RegionfastSchema + 1, Parent: RegionfastSchema, Name: "idempotency_keys"},
	Columns: columnsOf([]types.Field{{Name: "key", Type: types.Text}, {Name: "committed_at", Type: types.Timestamptz}}),
	Space:   1,
	Primary: &Index{ID: RegionfastSchema + 2, ConstraintID: RegionfastSchema + 3, Name: "idempotency_key",
		Keys: []IndexKey{{Column: 1}}, Uses: []row.Column{1}, Unique: true},
}

// AuditLog is regionfast.audit_log. Its key begins with the node, so that each region's entries can have a range there.
// Its space is one that no other table's reaches.
var AuditLog = &Table{
	Meta: Meta{ID: RegionfastSchema + 41, Parent: RegionfastSchema, Name: "audit_log"},
	Columns: columnsOf([]types.Field{
		{Name: "node_id", Type: types.Int8}, {Name: "at", Type: types.Timestamptz}, {Name: "id", Type: types.Int8},
		{Name: "kind", Type: types.Text}, {Name: "role_name", Type: types.Text}, {Name: "client", Type: types.Text},
		{Name: "database_name", Type: types.Text}, {Name: "pid", Type: types.Int4}, {Name: "command", Type: types.Text},
		{Name: "detail", Type: types.Text}, {Name: "statement", Type: types.Text},
		{Name: "parameters", Type: types.Text.Array()},
	}),
	Space: 0xfffffff0,
	Primary: &Index{ID: RegionfastSchema + 42, ConstraintID: RegionfastSchema + 43, Name: "audit_log_pkey",
		Keys: []IndexKey{{Column: 1}, {Column: 2}, {Column: 3}}, Uses: []row.Column{1, 2, 3}, Unique: true},
}

// IsSystemTable reports whether an object is built in and has rows. SQL can read and delete those.
// A superuser can also load idempotency keys.
func IsSystemTable(o Object) bool { return o == IdempotencyKeys || o == AuditLog }

func init() {
	for _, table := range []*Table{IdempotencyKeys, AuditLog} {
		for i := range table.Primary.Keys {
			table.Columns[i].NotNull = true
		}
		addSystemTable(table)
	}
}

func addSystemTable(table *Table) {
	assert.That(table.ID < FirstUserID, "the built-in table %s has the ID of a user's object", table.Name)
	system.add(table)
}

func columnsOf(fields []types.Field) []*Column {
	columns := make([]*Column, len(fields))
	for i, f := range fields {
		columns[i] = &Column{ID: row.Column(i + 1), Name: f.Name}
		columns[i].SetType(f.Type)
		columns[i].Collation = f.Collation
	}
	return columns
}

// RegisterVirtual adds a computed table to a system schema. It is for use while packages initialise.
// A statement that reads one outside the schema regionfast first makes sure that its catalog is fresh.
func RegisterVirtual(schema, id ID, name string, columns []types.Field, rows RowSource) {
	RegisterCostlyVirtual(schema, id, name, columns, rows, nil)
}

// RegisterCostlyVirtual is RegisterVirtual for a table whose last column takes a trip: see Table.CheapRows.
func RegisterCostlyVirtual(schema, id ID, name string, columns []types.Field, rows, cheapRows RowSource) {
	meta := Meta{ID: id, Parent: schema, Name: name}
	addSystemTable(&Table{Meta: meta, Kind: Virtual, Columns: columnsOf(columns), Rows: rows, CheapRows: cheapRows})
}

// RegisterView is RegisterVirtual for a view. It has no Columns: they are those of its query.
func RegisterView(schema, id ID, name, query string) {
	addSystemTable(&Table{Meta: Meta{ID: id, Parent: schema, Name: name}, Kind: View, View: &ViewDef{Query: query}})
}

// initial returns the catalog of a cluster that has never changed its own. Because that needs no
// write, any number of nodes can start at once.
func initial() *Snapshot {
	s := system.copy()
	s.counters = counters{NextID: FirstUserID, NextSpace: 2}
	s.add(&Role{Meta: Meta{ID: Everybody, Name: "public"}})
	s.add(&Role{Meta: Meta{ID: OwnerRole, Name: "admin"}, Login: true, Superuser: true})
	addDatabase := func(id, schema ID, name string) {
		s.add(&Database{Meta: Meta{ID: id, Name: name}})
		s.add(&Schema{Meta: Meta{ID: schema, Parent: id, Name: "public", Comment: "standard public schema"}})
	}
	addDatabase(DefaultDatabase, PublicSchema, "regionfast")
	addDatabase(PostgresDatabase, postgresSchema, "postgres")
	addDatabase(TemplateDatabase, templateSchema, "template1")
	return s
}

// An audited table has this security label, from this provider.
const (
	AuditLabel    = "audit"
	LabelProvider = "regionfast"
)
