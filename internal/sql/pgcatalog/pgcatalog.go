// Package pgcatalog shows the catalog as PostgreSQL's pg_catalog and information_schema, which is how
// psql, pg_dump, drivers and ORMs learn what is in a database. Importing it registers the tables and
// the functions that go with them.
//
// They are real tables, computed from the transaction's own catalog, that any query may join. Each has
// all the columns of PostgreSQL 15 (see columns.txt). A source names only the columns that it has
// something to say about; the rest are NULL, or zero where NULL is not allowed. A table with no source
// describes something that Regionfast does not have, such as policies, and so is empty.
package pgcatalog

import (
	_ "embed"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"regionfast/internal/base/assert"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/types"
)

//go:embed columns.txt
var definitions string

// fields is a row, by column name. Go's strings, numbers, booleans and slices of them are converted.
type fields map[string]any

// A source lists the rows of one table. They may depend on the scope alone, because they are cached by it.
type source func(s scope, add func(fields))

var sources = map[string]source{
	"pg_namespace": pgNamespace, "pg_database": pgDatabase, "pg_tablespace": pgTablespace, "pg_extension": pgExtension,
	"pg_class": pgClass, "pg_attribute": pgAttribute, "pg_attrdef": pgAttrdef, "pg_index": pgIndex,
	"pg_constraint": pgConstraint, "pg_sequence": pgSequence, "pg_rewrite": pgRewrite, "pg_depend": pgDepend,
	"pg_description": pgDescription, "pg_am": pgAm, "pg_opclass": pgOpclass,
	"pg_type": pgType, "pg_enum": pgEnum, "pg_collation": pgCollation, "pg_proc": pgProc, "pg_language": pgLanguage, "pg_trigger": pgTrigger,
	"parameters": informationParameters, "routines": informationRoutines, "triggers": informationTriggers, "domains": domains,
	"pg_roles": pgRoles, "pg_user": pgUser, "pg_auth_members": pgAuthMembers, "pg_db_role_setting": pgDBRoleSetting,
	"pg_publication": pgPublication, "pg_publication_rel": pgPublicationRel,
	"pg_publication_namespace": pgPublicationNamespace, "pg_publication_tables": pgPublicationTables,
	"pg_seclabel": pgSeclabel, "pg_seclabels": pgSeclabels,
	"pg_default_acl": pgDefaultACL, "pg_inherits": pgInherits, "pg_aggregate": pgAggregate,
	"pg_partitioned_table": pgPartitionedTable, "pg_available_extensions": pgAvailableExtensions,
	"pg_tables": pgTables, "pg_views": pgViews, "pg_indexes": pgIndexes,
	"pg_matviews": pgMatviews, "pg_policy": pgPolicy, "pg_policies": pgPolicies,
	"pg_statio_all_tables": tableStatistics, "pg_stat_all_tables": tableStatistics, "pg_stat_user_tables": tableStatistics,
	"pg_statio_user_tables": tableStatistics,
	"pg_stat_all_indexes":   indexStatistics, "pg_stat_user_indexes": indexStatistics,
	"pg_statio_all_indexes": indexStatistics, "pg_statio_user_indexes": indexStatistics,

	"schemata": schemata, "tables": tables, "columns": columns, "views": views, "sequences": sequences,
	"table_constraints": tableConstraints, "key_column_usage": keyColumnUsage, "check_constraints": checkConstraints,
	"constraint_column_usage": constraintColumnUsage, "referential_constraints": referentialConstraints,
	"table_privileges": tablePrivileges, "role_table_grants": roleTableGrants,
}

// The OIDs of catalog tables that other rows refer to.
const (
	classOfTypes       = 1247
	classOfConstraints = 2606
	classOfRoutines    = 1255
	classOfTriggers    = 2620
	classOfRelations   = 1259
	classOfDefaults    = 2604
	classOfSchemas     = 2615
	classOfRules       = 2618
	classOfExtensions  = 3079
)

func init() {
	taken := map[int]bool{}
	for line := range strings.Lines(definitions) {
		words := strings.Fields(line)
		if words[0] == "#" {
			continue
		}
		schema := catalog.PgCatalog
		if words[0] == "information_schema" {
			schema = catalog.InformationSchema
		}
		id, err := strconv.Atoi(words[2])
		assert.NoError(err, "reading columns.txt")
		assert.That(!taken[id], "%s has the OID of another table", words[1])
		taken[id] = true
		t := newTable(words[3:], sources[words[1]])
		t.byRole = schema == catalog.InformationSchema
		rows := t.cachedRows
		switch words[1] {
		case "pg_settings":
			rows = t.settings
		case "pg_authid":
			rows = t.authIDs
		}
		catalog.RegisterVirtual(schema, catalog.ID(id), words[1], t.columns, rows)
	}
}

type table struct {
	columns []types.Field
	ordinal map[string]int
	blank   []types.Value
	source  source
	byRole  bool // its rows depend on who is looking
	// Clients' queries read one table many times over, in a subquery for each row of another.
	last atomic.Pointer[computed]
}

type computed struct {
	scope catalog.Scope
	rows  [][]types.Value
}

func newTable(columns []string, source source) *table {
	t := &table{source: source, ordinal: map[string]int{}}
	for i, column := range columns {
		column, notNull := strings.CutSuffix(column, "!")
		column, underC := strings.CutSuffix(column, "/C")
		name, typeName, _ := strings.Cut(column, ":")
		field := types.Field{Name: name, Type: types.ByName(typeName)}
		if underC {
			field.Collation = types.CCollation
		}
		blank := types.Null
		if notNull {
			blank = zeros[field.Type.Kind]
		}
		t.columns = append(t.columns, field)
		t.blank = append(t.blank, blank)
		t.ordinal[name] = i
	}
	return t
}

var zeros = map[types.Kind]types.Value{
	types.KindInt: types.NewInt(0), types.KindFloat: types.NewFloat(0), types.KindString: types.NewString(""), types.KindList: types.NewList(nil),
}

func (t *table) cachedRows(env *types.Env, emit func([]types.Value) error) error {
	if t.source == nil {
		return nil
	}
	s := scopeOf(env)
	c := t.last.Load()
	s.ReadAll()
	if c == nil || !c.scope.Same(s.Snapshot) || c.scope.DatabaseID != s.DatabaseID || c.scope.Temp != s.Temp ||
		!slices.Equal(c.scope.Path, s.Path) || t.byRole && c.scope.UserID != s.UserID {
		c = &computed{scope: s.Scope}
		c.scope.Env = nil // or this would keep the session
		t.source(s, func(f fields) { c.rows = append(c.rows, t.row(f)) })
		t.last.Store(c)
	}
	for _, row := range c.rows {
		if err := emit(row); err != nil {
			return err
		}
	}
	return nil
}

func (t *table) settings(env *types.Env, emit func([]types.Value) error) error {
	viewer := catalog.ViewerOf(env)
	for _, name := range viewer.Settings() {
		value, _ := viewer.Setting(name)
		if err := emit(t.row(fields{"name": name, "setting": value})); err != nil {
			return err
		}
	}
	return nil
}

func (t *table) row(f fields) []types.Value {
	row := slices.Clone(t.blank)
	for name, content := range f {
		i, ok := t.ordinal[name]
		assert.That(ok, "a catalog table has no column %q", name)
		row[i] = toValue(content)
		if t.columns[i].Type == types.Int2Vector || t.columns[i].Type == types.OidVector {
			row[i] = row[i].WithLowerBound(0)
		}
	}
	return row
}

func toValue(content any) types.Value {
	switch v := reflect.ValueOf(content); {
	case content == nil:
		return types.Null
	case v.Kind() == reflect.String:
		return types.NewString(v.String())
	case v.Kind() == reflect.Bool:
		return types.NewBool(v.Bool())
	case v.CanInt():
		return types.NewInt(v.Int())
	case v.CanUint():
		return types.NewInt(int64(v.Uint()))
	case v.CanFloat():
		return types.NewFloat(v.Float())
	case v.Kind() == reflect.Slice:
		list := make([]types.Value, v.Len())
		for i := range list {
			list[i] = toValue(v.Index(i).Interface())
		}
		return types.NewList(list)
	}
	panic(fmt.Sprintf("no SQL value for a %T", content))
}

// when returns the content if the condition holds, and otherwise NULL.
func when(condition bool, content any) any {
	if condition {
		return content
	}
	return nil
}

func orNull(s string) any { return when(s != "", s) }

func choose[T any](condition bool, yes, no T) T {
	if condition {
		return yes
	}
	return no
}

// scope is one database's part of the catalog.
type scope struct{ catalog.Scope }

func scopeOf(env *types.Env) scope { return scope{catalog.ViewerOf(env).Scope()} }

// holds reports whether a schema and its contents are listed. Tools take every schema but pg_* and information_schema
// for the user's, and would dump or drop it, so the schema regionfast is listed only while it is on the search path.
func (s scope) holds(schema catalog.ID) bool {
	if schema == catalog.RegionfastSchema {
		return slices.Contains(s.Path, "regionfast")
	}
	parent := catalog.Get[*catalog.Schema](s.Snapshot, schema).Parent
	return parent == 0 || parent == s.DatabaseID
}

func (s scope) schemas() []*catalog.Schema {
	return slices.DeleteFunc(catalog.All[*catalog.Schema](s.Snapshot), func(x *catalog.Schema) bool { return !s.holds(x.ID) })
}

func (s scope) enums() []*catalog.Enum {
	return slices.DeleteFunc(catalog.All[*catalog.Enum](s.Snapshot), func(e *catalog.Enum) bool { return !s.holds(e.Parent) })
}

// relations returns those of the given kinds, or all that are in pg_class.
func (s scope) relations(kinds ...catalog.Kind) []*catalog.Table {
	return slices.DeleteFunc(catalog.All[*catalog.Table](s.Snapshot), func(t *catalog.Table) bool {
		return !s.holds(t.Parent) || t.Policy != nil ||
			choose(kinds == nil, t.Kind == catalog.Domain, !slices.Contains(kinds, t.Kind))
	})
}

func (s scope) table(id catalog.ID) *catalog.Table {
	return catalog.Get[*catalog.Table](s.Snapshot, id)
}

func (s scope) schemaName(id catalog.ID) string {
	return catalog.Get[*catalog.Schema](s.Snapshot, id).Name
}

func (s scope) temporary(schemaID catalog.ID) bool {
	schema := catalog.Get[*catalog.Schema](s.Snapshot, schemaID)
	return schema != nil && strings.HasPrefix(schema.Name, catalog.TempPrefix)
}

func (s scope) databaseName() string {
	return catalog.Get[*catalog.Database](s.Snapshot, s.DatabaseID).Name
}
