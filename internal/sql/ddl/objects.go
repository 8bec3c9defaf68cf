package ddl

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/settings"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// This file is views, enums, schemas and databases.

// defineView returns a view of a query, without a header. The names are for its first columns.
func (d *change) defineView(query *pg.Node, names []string) *catalog.Table {
	query = proto.CloneOf(query)
	def := new(catalog.ViewDef)
	check(plan.Respelling{From: d.Scope(), To: plan.ViewScope(d.Scope(), def), Env: d.Env()}.View(nil, query))
	def.Query = statementText(query)
	columns, sources, err := plan.DefineView(d.Scope(), def.Query)
	check(err)
	def.Sources = sources
	view := &catalog.Table{Kind: catalog.View, View: def}
	if len(names) > len(columns) {
		fail(sqlerr.SyntaxError, "CREATE VIEW specifies more column names than columns")
	}
	for i, c := range columns {
		if i < len(names) {
			c.Name = names[i]
		}
		appendColumn(view, c.Name, storable(c.Type, c.Name))
		view.Columns[i].Domain = c.Domain
		view.Columns[i].Collation = c.Collation
	}
	return view
}

func (d *change) readsTemporary(view *catalog.ViewDef) bool {
	return slices.ContainsFunc(view.Sources, func(s catalog.ViewSource) bool { return d.temporary(d.table(s.Table)) })
}

func (d *change) createView(s *pg.ViewStmt) {
	view := d.defineView(s.Query, plan.Strings(s.Aliases))
	view.View.CheckOption = checkOptions[s.WithCheckOption]
	setViewOptions(view.View, s.Options, false)
	name := proto.CloneOf(s.View)
	if d.readsTemporary(view.View) {
		name.Relpersistence = "t" // or else a dump would have the view and not its table
	}
	if old, _ := d.Scope().Relation(d.home(namesOf(name))); old != nil && s.Replace {
		view.Meta = d.find(namesOf(name), catalog.View, false).Meta
		view.Written = 0
		view.Triggers = old.Clone().Triggers
		if len(view.Columns) < len(old.Columns) {
			fail(sqlerr.InvalidTableDefinition, "cannot drop columns from view")
		}
		for i, was := range old.Columns {
			if now := view.Columns[i]; now.Name != was.Name || now.TypeOID != was.TypeOID || now.TypeMod != was.TypeMod {
				fail(sqlerr.InvalidTableDefinition, "cannot change the name or data type of view column %q", was.Name)
			}
			view.Columns[i].Comment = was.Comment
		}
		if d.restsOn(view.View.Sources, old.ID) {
			fail(sqlerr.InvalidObjectDefinition, "infinite recursion detected in rules for relation %q", old.Name)
		}
	} else {
		view.Meta, _ = d.newRelation(name, false)
	}
	d.put(view)
	d.checkCheckOption(view)
	if old := catalog.Get[*catalog.Table](d.before.Snapshot, view.ID); old != nil && len(view.Columns) > len(old.Columns) {
		d.keepViews(d.before, false)
	} else if old != nil {
		d.keepBodyMeanings(d.before, false, anyBody)
	}
}

var checkOptions = map[pg.ViewCheckOption]string{
	pg.ViewCheckOption_LOCAL_CHECK_OPTION: catalog.CheckLocal, pg.ViewCheckOption_CASCADED_CHECK_OPTION: catalog.CheckCascaded,
}

func (d *change) checkCheckOption(view *catalog.Table) {
	if view.View.CheckOption != "" {
		refuse(plan.WritableColumns(d.Scope(), view) == nil, "WITH CHECK OPTION on a view that cannot be written")
	}
}

// setViewOptions applies WITH (...) or SET (...), or else RESET (...).
func setViewOptions(view *catalog.ViewDef, options []*pg.Node, reset bool) {
	for _, n := range options {
		def := n.GetDefElem()
		if def.Defname == "check_option" {
			view.CheckOption = strings.ToLower(optionText(def.Arg))
			if reset {
				view.CheckOption = ""
			} else if view.CheckOption != catalog.CheckLocal && view.CheckOption != catalog.CheckCascaded {
				fail(sqlerr.InvalidParameterValue, "invalid value for enum option %q", def.Defname)
			}
			continue
		}
		flag := map[string]*bool{"security_barrier": &view.Barrier, "security_invoker": &view.Invoker}[def.Defname]
		refuse(flag == nil, "the view option "+def.Defname)
		*flag = !reset && must(settings.Bool(def.Defname, optionText(def.Arg)))
	}
}

// optionText returns an option's value, which the parser may have taken for a number or the name of a type.
// OptionText returns the value of an option in a WITH clause.
func OptionText(value *pg.Node) string { return optionText(value) }

func optionText(value *pg.Node) string {
	switch {
	case value == nil:
		return "true"
	case value.GetInteger() != nil:
		return strconv.Itoa(int(value.GetInteger().Ival))
	case value.GetFloat() != nil:
		return value.GetFloat().Fval
	case value.GetBoolean() != nil:
		return strconv.FormatBool(value.GetBoolean().Boolval)
	case value.GetTypeName() != nil:
		return plan.Strings(value.GetTypeName().Names)[0]
	}
	return value.GetString_().GetSval()
}

func (d *change) restsOn(sources []catalog.ViewSource, id catalog.ID) bool {
	return slices.ContainsFunc(sources, func(s catalog.ViewSource) bool {
		t := d.table(s.Table)
		return t.ID == id || t.View != nil && d.restsOn(t.View.Sources, id)
	})
}

// rankGap leaves room for 32 labels to be added, one after another, between any two.
const rankGap = 1 << 32

func (d *change) vacantType(schema catalog.ID, name string) {
	if d.Scope().UserType(schema, name) != nil || d.taken(schema, name) {
		fail(sqlerr.DuplicateObject, "type %q already exists", name)
	}
}

func labelAt(labels []types.Label, name string) int {
	return slices.IndexFunc(labels, func(l types.Label) bool { return l.Name == name })
}

func checkLabel(name string) {
	if len(name) > maxNameBytes {
		fail(sqlerr.InvalidName, "invalid enum label %q", name)
	}
}

func (d *change) createEnum(s *pg.CreateEnumStmt) {
	schema, name := d.home(plan.Strings(s.TypeName))
	d.vacantType(schema, name)
	enum := &catalog.Enum{Meta: catalog.Meta{ID: d.newID(), Parent: schema, Name: name}, ArrayID: d.newID()}
	for i, label := range plan.Strings(s.Vals) {
		checkLabel(label)
		if labelAt(enum.Labels, label) >= 0 {
			fail(sqlerr.UniqueViolation, "enum label %q is given twice", label)
		}
		enum.Labels = append(enum.Labels, types.Label{Name: label, Rank: int64(i+1) * rankGap})
	}
	d.put(enum)
}

// editEnum replaces an enum by a changed copy, and renews the relations that have columns of it.
func (d *change) editEnum(old *catalog.Enum, modify func(*catalog.Enum)) {
	enum := *old
	enum.Labels = slices.Clone(old.Labels)
	modify(&enum)
	d.put(&enum)
	d.renewUsers(enum.ID)
}

func (d *change) alterEnum(s *pg.AlterEnumStmt) {
	enum, ok := d.userType(plan.Strings(s.TypeName), false).(*catalog.Enum)
	if !ok {
		fail(sqlerr.WrongObjectType, "that type is not an enum")
	}
	existing := func(name string) int {
		i := labelAt(enum.Labels, name)
		if i < 0 {
			fail(sqlerr.InvalidParameterValue, "%q is not an existing enum label", name)
		}
		return i
	}
	checkLabel(s.NewVal)
	if labelAt(enum.Labels, s.NewVal) >= 0 {
		d.tolerate(s.SkipIfNewValExists, sqlerr.DuplicateObject, "enum label %q already exists", s.NewVal)
		return
	}
	if s.OldVal != "" {
		d.refuseStoredLabels(enum.ID)
		before := d.Scope()
		d.editEnum(enum, func(e *catalog.Enum) { e.Labels[existing(s.OldVal)].Name = s.NewVal })
		d.followRenames(before)
		return
	}
	at := len(enum.Labels)
	if s.NewValNeighbor != "" {
		at = existing(s.NewValNeighbor)
		if s.NewValIsAfter {
			at++
		}
	}
	// Rows may have the rank of a label that an unsafe recovery has lost, which was chosen in this same way.
	skew := d.Scope().Leaps()
	rank := rankGap + skew
	switch labels := enum.Labels; {
	case len(labels) == 0:
	case at == 0:
		rank = labels[0].Rank - rankGap - skew
	case at == len(labels):
		rank = labels[at-1].Rank + rankGap + skew
	default:
		rank = labels[at-1].Rank + (labels[at].Rank-labels[at-1].Rank)/2
		if rank == labels[at-1].Rank {
			fail(sqlerr.ProgramLimitExceeded, "there is no room left between enum labels %q and %q", labels[at-1].Name, labels[at].Name)
		}
		rank = min(rank+skew, labels[at].Rank-1)
	}
	d.editEnum(enum, func(e *catalog.Enum) { e.Labels = slices.Insert(e.Labels, at, types.Label{Name: s.NewVal, Rank: rank}) })
}

func (d *change) vacantSchema(name string, ifNotExists bool) bool {
	if strings.HasPrefix(name, "pg_") {
		fail(sqlerr.ReservedName, "unacceptable schema name %q", name)
	}
	scope := d.Scope()
	taken := scope.Schema(scope.DatabaseID, name) != nil
	if taken {
		d.tolerate(ifNotExists, sqlerr.DuplicateSchema, "schema %q already exists", name)
	}
	return !taken
}

func (d *change) createSchema(s *pg.CreateSchemaStmt) {
	owner := d.user()
	if s.Authrole != nil {
		owner = catalog.Get[*catalog.Role](d.Scope().Snapshot, d.role(s.Authrole))
	}
	d.mustHold(d.currentDatabase(), access.Create)
	d.mustBeMember(owner.ID)
	name := cmp.Or(s.Schemaname, owner.Name)
	if !d.vacantSchema(name, s.IfNotExists) {
		return
	}
	meta := catalog.Meta{ID: d.newID(), Parent: d.Scope().DatabaseID, Name: name, Owner: owner.ID}
	d.put(&catalog.Schema{Meta: meta, Private: true})
	refuse(s.SchemaElts != nil && owner.ID != d.user().ID, "CREATE SCHEMA with both contents and another owner")
	inside := &change{Session: inSchema{d.Session, name}, before: d.before, doomed: d.doomed}
	for _, n := range slices.SortedStableFunc(slices.Values(s.SchemaElts), byCreationOrder) {
		relation := cmp.Or(n.GetCreateSeqStmt().GetSequence(), n.GetCreateStmt().GetRelation(), n.GetViewStmt().GetView(),
			n.GetIndexStmt().GetRelation(), n.GetCreateTrigStmt().GetRelation())
		refuse(relation == nil, "GRANT in CREATE SCHEMA")
		if cmp.Or(relation.Schemaname, name) != name || relation.Relpersistence == "t" {
			fail("42P15", "CREATE specifies a schema different from the one being created (%s)", name)
		}
		run, _ := handler(n)
		run(inside)
	}
}

// inSchema is a session whose search path begins with a schema.
type inSchema struct {
	Session
	name string
}

func (s inSchema) Scope() catalog.Scope {
	scope := s.Session.Scope()
	scope.Path = append([]string{s.name}, scope.Path...)
	return scope
}

// byCreationOrder puts the contents of CREATE SCHEMA in PostgreSQL's order: sequences, tables, views, and the rest.
func byCreationOrder(a, b *pg.Node) int {
	rank := func(n *pg.Node) int {
		return slices.Index([]bool{n.GetCreateSeqStmt() != nil, n.GetCreateStmt() != nil, n.GetViewStmt() != nil, true}, true)
	}
	return rank(a) - rank(b)
}

func (d *change) database(name string, missingOK bool) *catalog.Database {
	database := d.Scope().Database(name)
	if database == nil {
		d.tolerate(missingOK, sqlerr.InvalidCatalogName, "database %q does not exist", name)
	}
	return database
}

// databaseOptions are the values of CREATE DATABASE's options that describe every database here.
var databaseOptions = map[string][]string{
	"encoding": {"utf8", "utf-8", "unicode"}, "template": {"template0", "template1"}, "tablespace": {"pg_default"}, "locale_provider": {"libc"},
	"lc_collate": {"c", "posix", "c.utf-8"}, "lc_ctype": {"c", "posix", "c.utf-8"}, "locale": {"c", "posix", "c.utf-8"},
}

func (d *change) createDatabase(s *pg.CreatedbStmt) {
	owner := d.user().ID
	copiesTemplate1 := true
	given := map[string]string{}
	for _, n := range s.Options {
		if def := n.GetDefElem(); def.Defname == "owner" && def.Arg != nil {
			owner = d.role(&pg.RoleSpec{Roletype: pg.RoleSpecType_ROLESPEC_CSTRING, Rolename: optionText(def.Arg)})
		} else {
			value := def.Arg.GetString_().GetSval()
			refuse(def.Arg != nil && !slices.Contains(databaseOptions[def.Defname], strings.ToLower(value)), "CREATE DATABASE with "+def.Defname+" "+value)
			given[def.Defname] = strings.ToLower(value)
			if def.Defname == "template" && strings.EqualFold(value, "template0") {
				copiesTemplate1 = false
			}
		}
	}
	d.mayCreateDatabases()
	d.mustBeMember(owner)
	if d.Scope().Database(s.Dbname) != nil {
		fail(sqlerr.DuplicateDatabase, "database %q already exists", s.Dbname)
	}
	if copiesTemplate1 && d.template1Changed() {
		check(sqlerr.Unsupported("copying a template1 that has been changed").
			WithHint("Add TEMPLATE template0, or drop what was made in template1."))
	}
	database := &catalog.Database{Meta: catalog.Meta{ID: d.newID(), Name: s.Dbname, Owner: owner}}
	ctype := cmp.Or(given["lc_ctype"], given["locale"])
	database.UnderC = ctype == "c" || ctype == "posix"
	public := d.newID()
	if copiesTemplate1 {
		database.Extensions = d.extensionsOfTemplate(public)
	}
	d.put(database)
	meta := catalog.Meta{ID: public, Parent: database.ID, Name: "public", Comment: "standard public schema", Owner: owner}
	d.Change(d.Scope().With(&catalog.Schema{Meta: meta})) // this database's default privileges do not apply there
}

// template1Changed reports whether template1 holds anything that PostgreSQL would copy into a new database.
func (d *change) template1Changed() bool {
	snapshot := d.Scope().Snapshot
	public := snapshot.Schema(catalog.TemplateDatabase, "public")
	if public == nil { // it has been dropped, or the catalog comes from a backup that had no template1
		return catalog.Get[*catalog.Database](snapshot, catalog.TemplateDatabase) != nil
	}
	inTemplate := func(grant catalog.DefaultGrant) bool { return grant.Database == catalog.TemplateDatabase }
	for _, object := range catalog.All[catalog.Object](snapshot) {
		meta := object.Header()
		isOtherSchema := meta.Parent == catalog.TemplateDatabase && meta.ID != public.ID &&
			!strings.HasPrefix(meta.Name, catalog.TempPrefix)
		role, isRole := object.(*catalog.Role)
		hasDefaults := isRole && slices.ContainsFunc(access.Defaults(snapshot, role), inTemplate)
		hasGrants := isRole && access.Direct(role, public) != access.Initial(role, public)
		if meta.Parent == public.ID || isOtherSchema || hasDefaults || hasGrants {
			return true
		}
	}
	return public.OwnerID() != catalog.OwnerRole
}
