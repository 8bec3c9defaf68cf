// Package ddl runs the statements that change the schema.
//
// Each is a function from one catalog.Snapshot to the next, run inside the user's transaction, which
// has the turn to change the catalog. So a migration happens entirely or not at all:
//
//	BEGIN;  ALTER ...  CREATE INDEX ...  UPDATE ...  COMMIT
//	        snapshot1  snapshot2+entries  rows        catalog rows and schema barriers, in the one commit
//
// What needs no row touches none: adding a column with a constant default, dropping one, renaming,
// widening a type. Work on rows that others are writing would conflict with them, so it is done in other
// transactions: see online.go for a statement by itself, and pending.go for one in a migration. workahead.go is for
// tables at rest.
//
// Inside the package errors unwind by panic, which the exported functions turn back into errors.
package ddl

import (
	"fmt"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/kv"
	"regionfast/internal/sql/budget"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// Session is what a schema change needs of its session.
type Session interface {
	Scope() catalog.Scope
	// Change makes a snapshot the transaction's catalog, which Scope then shows.
	Change(*catalog.Snapshot)
	// SplitEdit has change feeds take the rest of the statement for one of its own: see catalog.Pin.SplitEdit.
	SplitEdit()
	// Role returns the current user, who owns what the statement creates.
	Role() *catalog.Role
	// As runs a role's code with that role's rights. The code can leave nothing behind in the session.
	As(role catalog.ID, work func() error) error
	// Permit returns an error unless the user may run a query. Run does not ask.
	Permit(*exec.Plan) error
	Txn() kv.FullTxn
	Env() *types.Env
	Run(p *exec.Plan, emit func(row []types.Value) error) error
	Notice(*sqlerr.Error)
	Warning(*sqlerr.Error)
	SequenceState(*catalog.Table) (last int64, called bool, err error)
	// Strand has a table's rows deleted after the commit, from among those of its group.
	Strand(*catalog.Table)
	// TempSchema names the schema for the session's temporary tables, which need not exist. It fails inside As.
	TempSchema() (string, error)
	// Alone reports whether the statement is all of its transaction, so that another one sees the same rows.
	Alone() bool
	// WouldLoseScanOf reports whether the transaction is unlikely to commit if it reads the whole of a table.
	WouldLoseScanOf(*catalog.Table) bool
	// MustLockKeys is that of ordering.Locks.
	MustLockKeys(*catalog.Table) (bool, error)
	// IgnoresReferences reports whether TRUNCATE may leave rows that refer to its tables, for a subscription to mend.
	IgnoresReferences() bool
	Migration
	Loading
	Origins
}

// change is one statement in progress.
type change struct {
	Session
	before    catalog.Scope // as the statement began, when no name could find what it makes
	cascade   bool
	excuses   func(catalog.Object) bool // see excusing
	doomed    map[catalog.ID]bool       // what the statement drops, so that nothing is kept for its sake
	defined   catalog.ID                // the routine that the statement creates or replaces
	retypings []*retyping               // whose rows are still to be converted
	// droppedExtensions have functions that still work, but that no definition may go on calling.
	droppedExtensions []*catalog.AvailableExtension
	// later, if not nil, collects the constraints that are to be validated by later transactions.
	later *[]catalog.ID
	// rebuilds, if not nil, collects the indexes that are to be rebuilt by later transactions.
	rebuilds *[]Job
	ahead    *Ahead // if not nil, the statement counts on its tables being at rest
}

type failure struct{ err error }

func do(s Session, work func(*change)) (err error) {
	defer func() {
		if r := recover(); r != nil {
			f, ok := r.(failure)
			if !ok {
				panic(r)
			}
			err = f.err
		}
	}()
	work(&change{Session: s, before: s.Scope(), doomed: map[catalog.ID]bool{}})
	return nil
}

func check(err error) {
	if err != nil {
		panic(failure{err})
	}
}

func must[T any](result T, err error) T {
	check(err)
	return result
}

func fail(code sqlerr.Code, format string, args ...any) { check(sqlerr.New(code, format, args...)) }

// refuse fails with 0A000 if a feature is used.
func refuse(used bool, feature string) {
	if used {
		check(sqlerr.Unsupported("%s", feature))
	}
}

// tolerate fails, or for IF EXISTS and IF NOT EXISTS only says that the statement is skipped.
func (d *change) tolerate(ok bool, code sqlerr.Code, format string, args ...any) {
	if !ok {
		fail(code, format, args...)
	}
	if strings.HasSuffix(format, "does not exist") {
		code = sqlerr.SuccessfulCompletion
	}
	d.Notice(sqlerr.New(code, format+", skipping", args...))
}

// handler returns the function that runs a statement, and its tag; or nil.
func handler(n *pg.Node) (run func(*change), tag string) {
	switch n := n.GetNode().(type) {
	case *pg.Node_CreateStmt:
		return func(d *change) { d.createTable(n.CreateStmt) }, "CREATE TABLE"
	case *pg.Node_IndexStmt:
		return func(d *change) { d.createIndex(n.IndexStmt, false) }, "CREATE INDEX"
	case *pg.Node_ReindexStmt:
		return func(d *change) { d.reindex(n.ReindexStmt) }, "REINDEX"
	case *pg.Node_ViewStmt:
		return func(d *change) { d.createView(n.ViewStmt) }, "CREATE VIEW"
	case *pg.Node_RefreshMatViewStmt:
		return func(d *change) { d.refresh(n.RefreshMatViewStmt) }, "REFRESH MATERIALIZED VIEW"
	case *pg.Node_CreatePolicyStmt:
		return func(d *change) { d.createPolicy(n.CreatePolicyStmt) }, "CREATE POLICY"
	case *pg.Node_AlterPolicyStmt:
		return func(d *change) { d.alterPolicy(n.AlterPolicyStmt) }, "ALTER POLICY"
	case *pg.Node_CreateSeqStmt:
		return func(d *change) { d.createSequence(n.CreateSeqStmt) }, "CREATE SEQUENCE"
	case *pg.Node_CreateSchemaStmt:
		return func(d *change) { d.createSchema(n.CreateSchemaStmt) }, "CREATE SCHEMA"
	case *pg.Node_CreateEnumStmt:
		return func(d *change) { d.createEnum(n.CreateEnumStmt) }, "CREATE TYPE"
	case *pg.Node_CompositeTypeStmt:
		return func(d *change) { d.createComposite(n.CompositeTypeStmt) }, "CREATE TYPE"
	case *pg.Node_CreateDomainStmt:
		return func(d *change) { d.createDomain(n.CreateDomainStmt) }, "CREATE DOMAIN"
	case *pg.Node_AlterDomainStmt:
		return func(d *change) { d.alterDomain(n.AlterDomainStmt) }, "ALTER DOMAIN"
	case *pg.Node_CreateFunctionStmt:
		tag = "CREATE FUNCTION"
		if n.CreateFunctionStmt.IsProcedure {
			tag = "CREATE PROCEDURE"
		}
		return func(d *change) { d.createRoutine(n.CreateFunctionStmt) }, tag
	case *pg.Node_DefineStmt:
		if n.DefineStmt.Kind == pg.ObjectType_OBJECT_AGGREGATE {
			return func(d *change) { d.createAggregate(n.DefineStmt) }, "CREATE AGGREGATE"
		}
	case *pg.Node_AlterFunctionStmt:
		return func(d *change) { d.alterRoutine(n.AlterFunctionStmt) }, "ALTER " + kindName(n.AlterFunctionStmt.Objtype)
	case *pg.Node_CreateTrigStmt:
		return func(d *change) { d.createTrigger(n.CreateTrigStmt) }, "CREATE TRIGGER"
	case *pg.Node_CreatedbStmt:
		return func(d *change) { d.createDatabase(n.CreatedbStmt) }, "CREATE DATABASE"
	case *pg.Node_CreatePublicationStmt:
		return func(d *change) { d.createPublication(n.CreatePublicationStmt) }, "CREATE PUBLICATION"
	case *pg.Node_AlterPublicationStmt:
		return func(d *change) { d.alterPublication(n.AlterPublicationStmt) }, "ALTER PUBLICATION"
	case *pg.Node_CreateExtensionStmt:
		return func(d *change) { d.createExtension(n.CreateExtensionStmt) }, "CREATE EXTENSION"
	case *pg.Node_AlterTableStmt:
		return func(d *change) { d.alterTable(n.AlterTableStmt) }, "ALTER " + kindName(n.AlterTableStmt.Objtype)
	case *pg.Node_AlterSeqStmt:
		return func(d *change) { d.alterSequence(n.AlterSeqStmt) }, "ALTER SEQUENCE"
	case *pg.Node_AlterEnumStmt:
		return func(d *change) { d.alterEnum(n.AlterEnumStmt) }, "ALTER TYPE"
	case *pg.Node_AlterOwnerStmt:
		return func(d *change) { d.alterOwner(n.AlterOwnerStmt) }, "ALTER " + kindName(n.AlterOwnerStmt.ObjectType)
	case *pg.Node_ReassignOwnedStmt:
		return func(d *change) { d.reassignOwned(n.ReassignOwnedStmt) }, "REASSIGN OWNED"
	case *pg.Node_DropOwnedStmt:
		return func(d *change) { d.dropOwned(n.DropOwnedStmt) }, "DROP OWNED"
	case *pg.Node_AlterObjectSchemaStmt:
		return func(d *change) { d.setSchema(n.AlterObjectSchemaStmt) }, "ALTER " + kindName(n.AlterObjectSchemaStmt.ObjectType)
	case *pg.Node_RenameStmt:
		kind := n.RenameStmt.RenameType
		if of := n.RenameStmt.RelationType; of == pg.ObjectType_OBJECT_VIEW || of == pg.ObjectType_OBJECT_MATVIEW {
			kind = of
		}
		return func(d *change) { d.rename(n.RenameStmt) }, "ALTER " + kindName(kind)
	case *pg.Node_SecLabelStmt:
		return func(d *change) { d.securityLabel(n.SecLabelStmt) }, "SECURITY LABEL"
	case *pg.Node_CommentStmt:
		return func(d *change) { d.comment(n.CommentStmt) }, "COMMENT"
	case *pg.Node_TruncateStmt:
		return func(d *change) { d.truncate(n.TruncateStmt) }, "TRUNCATE TABLE"
	case *pg.Node_DropStmt:
		return func(d *change) { d.drop(n.DropStmt) }, "DROP " + kindName(n.DropStmt.RemoveType)
	case *pg.Node_DropdbStmt:
		return func(d *change) { d.dropDatabase(n.DropdbStmt) }, "DROP DATABASE"
	}
	return nil, ""
}

func kindName(kind pg.ObjectType) string {
	if kind == pg.ObjectType_OBJECT_COLUMN || kind == pg.ObjectType_OBJECT_TABCONSTRAINT {
		return "TABLE"
	} else if kind == pg.ObjectType_OBJECT_MATVIEW {
		return "MATERIALIZED VIEW"
	}
	return strings.ReplaceAll(strings.TrimPrefix(kind.String(), "OBJECT_"), "_", " ")
}

// Handles reports whether Run runs a statement.
func Handles(n *pg.Node) bool {
	run, _ := handler(n)
	return run != nil || tableAs(n) != nil
}

// Command returns the name of a statement that Run runs, such as "CREATE TABLE".
func Command(n *pg.Node) string {
	if run, tag := handler(n); run != nil {
		return tag
	} else if tableAs(n).Objtype == pg.ObjectType_OBJECT_MATVIEW {
		return "CREATE MATERIALIZED VIEW"
	}
	return "CREATE TABLE AS"
}

// Standalone returns the statement's name if it may not be part of a transaction block.
func Standalone(n *pg.Node) string {
	switch {
	case n.GetCreatedbStmt() != nil:
		return "CREATE DATABASE"
	case n.GetDropdbStmt() != nil:
		return "DROP DATABASE"
	case n.GetIndexStmt().GetConcurrent():
		return "CREATE INDEX CONCURRENTLY"
	case n.GetReindexStmt() != nil && isStandaloneReindex(n.GetReindexStmt()):
		return "this form of REINDEX"
	case n.GetDropStmt().GetConcurrent():
		return "DROP INDEX CONCURRENTLY"
	}
	return ""
}

// Run runs a statement, and returns its command tag. The options give the parameters that CREATE TABLE AS may name.
func Run(s Session, n *pg.Node, o plan.Options) (tag string, err error) {
	run, tag := handler(n)
	if run == nil {
		run = func(d *change) { tag = d.createTableAs(tableAs(n), o) }
	}
	refusals := s.Env().Memory.Refusals()
	err = do(s, func(d *change) {
		before := d.Scope()
		run(d)
		if n.GetAlterTableStmt() == nil { // which replaces definitions on purpose
			d.keepAtomicBodies(before, n)
			d.keepMeanings(before, n)
		}
	})
	// Some checks take a failure to plan for an answer, either way. One for these reasons says nothing.
	if verdict, ok := err.(*sqlerr.Error); err == nil || ok && verdict.Unwrap() == nil {
		if interrupted := s.Env().Interrupted(); interrupted != nil {
			return tag, interrupted
		} else if err == nil && s.Env().Memory.Refusals() != refusals {
			return tag, budget.Exhausted()
		}
	}
	return tag, err
}

// put adds or replaces an object. That may be a side effect on another role's, so whoever finds one checks its owner.
func (d *change) put(o catalog.Object) {
	if catalog.Get[catalog.Object](d.Scope().Snapshot, o.Header().ID) == nil {
		d.create(o)
		return
	}
	d.Change(d.Scope().With(o))
}

func (d *change) remove(id catalog.ID) { d.Change(d.Scope().Without(id)) }

func (d *change) newID() catalog.ID {
	id, next := d.Scope().NewID()
	d.Change(next)
	return id
}

func (d *change) table(id catalog.ID) *catalog.Table {
	return catalog.Get[*catalog.Table](d.Scope().Snapshot, id)
}

// tables returns the relations of the current database that are not built in.
func (d *change) tables() (list []*catalog.Table) {
	scope := d.Scope()
	for _, t := range catalog.All[*catalog.Table](scope.Snapshot) {
		if schema := catalog.Get[*catalog.Schema](scope.Snapshot, t.Parent); schema.Parent == scope.DatabaseID {
			list = append(list, t)
		}
	}
	return list
}

// edit replaces a table by a changed copy.
func (d *change) edit(id catalog.ID, modify func(*catalog.Table)) *catalog.Table {
	t := d.table(id).Clone()
	modify(t)
	d.put(t)
	return t
}

// needBarrier has a table and its partitions fenced, if they are still there, because how they must be used has changed.
func (d *change) needBarrier(id catalog.ID) {
	if d.table(id) == nil {
		return
	}
	if t := d.edit(id, func(*catalog.Table) {}); t.Partitioning != nil {
		for _, part := range t.Partitioning.Parts {
			d.needBarrier(part.Table)
		}
	}
}

func (d *change) split(names []string) (schema, name string) {
	schema, name, err := plan.SplitName(d.Scope(), names)
	check(err)
	check(d.Scope().CheckUsage(schema))
	return schema, name
}

func namesOf(r *pg.RangeVar) []string {
	if r.Relpersistence != "t" {
		return []string{r.Catalogname, r.Schemaname, r.Relname}
	} else if r.Schemaname != "" && r.Schemaname != "pg_temp" {
		fail(sqlerr.InvalidTableDefinition, "cannot create temporary relation in non-temporary schema")
	}
	return []string{r.Catalogname, "pg_temp", r.Relname}
}

func own(o catalog.Object) {
	if catalog.IsSystem(o) {
		fail(sqlerr.InsufficientPrivilege, "permission denied: %q is a system object", o.Header().Name)
	}
}

// relation finds a table or an index that is to be changed. If it may be missing and is, it returns nils.
func (d *change) relation(names []string, missingOK bool) (*catalog.Table, *catalog.Index) {
	schema, name := d.split(names)
	t, index := d.Scope().FindRelation(schema, name)
	if t == nil {
		d.tolerate(missingOK, sqlerr.UndefinedTable, "relation %q does not exist", catalog.Qualified(schema, name))
		return nil, nil
	}
	own(t)
	d.mustOwn(t)
	return t, index
}

var kindWords = map[catalog.Kind]string{catalog.Stored: "table", catalog.View: "view", catalog.Sequence: "sequence", catalog.Domain: "domain", catalog.Composite: "type"}

// find is relation for one of a given kind.
func (d *change) find(names []string, kind catalog.Kind, missingOK bool) *catalog.Table {
	t, index := d.relation(names, missingOK)
	if t != nil && (t.Kind != kind || index != nil || t.IsMaterialized()) {
		fail(sqlerr.WrongObjectType, "%q is not a %s", names[len(names)-1], kindWords[kind])
	}
	return t
}

func (d *change) schema(name string) *catalog.Schema {
	scope := d.Scope()
	schema := scope.Schema(scope.DatabaseID, name)
	if schema == nil {
		fail(sqlerr.InvalidSchemaName, "schema %q does not exist", name)
	}
	own(schema)
	return schema
}

// home returns the schema and the name of something new, which the user must be allowed to create there.
func (d *change) home(names []string) (schema catalog.ID, name string) {
	schemaName, name, err := plan.SplitName(d.Scope(), names)
	check(err)
	schema = d.schemaToCreateIn(schemaName).ID
	d.mayCreateIn(schema)
	return schema, name
}

// schemaToCreateIn returns the schema with a name, or with none the first of the search path.
func (d *change) schemaToCreateIn(name string) *catalog.Schema {
	if path := d.Scope().Path; name == "pg_temp" || name == "" && len(path) > 0 && path[0] == "pg_temp" {
		name = must(d.TempSchema())
		if d.Scope().Schema(d.Scope().DatabaseID, name) == nil {
			meta := catalog.Meta{ID: d.newID(), Parent: d.Scope().DatabaseID, Name: name}
			d.Change(d.Scope().With(&catalog.Schema{Meta: meta, Private: true})) // with no default privileges
		}
	}
	if path := d.Scope().Schemas(false); name == "" && len(path) == 0 {
		fail(sqlerr.InvalidSchemaName, "no schema has been selected to create in")
	} else if name == "" {
		name = path[0].Name
	}
	return d.schema(name)
}

func (d *change) temporary(t *catalog.Table) bool {
	return strings.HasPrefix(catalog.Get[*catalog.Schema](d.Scope().Snapshot, t.Parent).Name, catalog.TempPrefix)
}

func (d *change) taken(schema catalog.ID, name string) bool {
	t, _ := d.Scope().Relation(schema, name)
	return t != nil
}

// vacant reports whether a relation can have a name. If not, that must be tolerated.
func (d *change) vacant(schema catalog.ID, name string, ifNotExists bool) bool {
	if d.taken(schema, name) {
		d.tolerate(ifNotExists, sqlerr.DuplicateTable, "relation %q already exists", name)
		return false
	}
	// Admin writes to such a table by its name, so a schema's owner must not put another in its place.
	if strings.HasPrefix(name, catalog.RestoringPrefix) && !d.user().Superuser {
		fail(sqlerr.ReservedName, "the prefix %q is reserved for tables that are being restored", catalog.RestoringPrefix)
	}
	return true
}

// newRelation returns the header of a relation that is to be made, or false if it is there already.
func (d *change) newRelation(r *pg.RangeVar, ifNotExists bool) (catalog.Meta, bool) {
	schema, name := d.home(namesOf(r))
	if !d.vacant(schema, name, ifNotExists) {
		return catalog.Meta{}, false
	} else if d.Scope().UserType(schema, name) != nil {
		fail(sqlerr.DuplicateObject, "type %q already exists", name)
	}
	return catalog.Meta{ID: d.newID(), Parent: schema, Name: name}, true
}

const maxNameBytes = 63

// chooseName makes up "table_columns_label" as PostgreSQL does, with a number if that is taken.
func chooseName(table string, columns []string, label string, taken func(string) bool) string {
	for n := 0; ; n++ {
		first := table
		second := strings.Join(columns, "_")
		suffix := "_" + label
		if n > 0 {
			suffix += fmt.Sprint(n)
		}
		if second != "" {
			second = "_" + second
		}
		for len(first)+len(second)+len(suffix) > maxNameBytes {
			if len(first) >= len(second) {
				first = first[:len(first)-1]
			} else {
				second = second[:len(second)-1]
			}
		}
		if name := strings.ToValidUTF8(first, "") + strings.ToValidUTF8(second, "") + suffix; !taken(name) {
			return name
		}
	}
}

func parseOne(sql string) *pg.Node { return must(parse.Statements(sql))[0].Node }

// first returns the first row of a query, or nil. Its names mean what they would in the definition of table t.
func (d *change) first(t *catalog.Table, format string, args ...any) (row []types.Value) {
	in := plan.Options{Scope: plan.TableScope(d.Scope(), t)}
	p := must(plan.Statement(in, parseOne(fmt.Sprintf(format, args...)+" LIMIT 1")))
	check(d.Run(p, func(values []types.Value) error { row = values; return nil }))
	return row
}

func ignoreRow([]types.Value) error { return nil }
