package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// This file is domains and composite types. Each is kept as a table without rows, so that its default and its
// constraints are made, renamed and dropped as a table's are.

// newType adds a type with its columns. Their types are looked up first, so that no name finds the new type.
func (d *change) newType(names []string, kind catalog.Kind, columns ...*pg.ColumnDef) catalog.ID {
	schema, name := d.home(names)
	d.vacantType(schema, name)
	t := &catalog.Table{Meta: catalog.Meta{ID: d.newID(), Parent: schema, Name: name}, Kind: kind}
	d.newID() // for its arrays
	for _, def := range columns {
		appendColumn(t, def.Colname, d.columnType(def))
		columnOf(t, def.Colname).Domain = d.domainOf(def)
		columnOf(t, def.Colname).Collation = d.collationOf(def, columnOf(t, def.Colname).Type)
	}
	d.put(t)
	if kind == catalog.Composite { // many functions walk a type's fields, and nothing can interrupt them
		check(plan.CheckFields(d.table(t.ID).RowType()))
	}
	return t.ID
}

func (d *change) createComposite(s *pg.CompositeTypeStmt) {
	refuse(s.Coldeflist == nil, "a composite type with no fields")
	var fields []*pg.ColumnDef
	for _, n := range s.Coldeflist {
		fields = append(fields, n.GetColumnDef())
	}
	d.newType(namesOf(s.Typevar), catalog.Composite, fields...)
}

func (d *change) createDomain(s *pg.CreateDomainStmt) {
	s = d.withHiddenTypeQualified(s)
	def := &pg.ColumnDef{Colname: "value", TypeName: s.TypeName, CollClause: s.CollClause, Constraints: s.Constraints}
	id := d.newType(plan.Strings(s.Domainname), catalog.Domain, def)
	if base := d.table(d.table(id).Columns[0].Domain); base != nil && base.Columns[0].Default != "" {
		d.copyDefault(d.table(id), base)
	}
	for _, n := range s.Constraints {
		checkDomainClause(n.GetConstraint())
	}
	for _, c := range d.columnClauses(id, def) {
		d.addDomainCheck(d.table(id), c)
	}
}

// withHiddenTypeQualified makes a new domain's own name, in its constraints, go on meaning the type that it means now.
func (d *change) withHiddenTypeQualified(s *pg.CreateDomainStmt) *pg.CreateDomainStmt {
	_, name := d.home(plan.Strings(s.Domainname))
	schema := "pg_catalog"
	if scope := d.Scope(); types.ByName(name) == nil || scope.HidesBuiltInType(name) {
		hidden := scope.FindType("", name)
		if hidden == nil {
			return s
		}
		schema = catalog.Get[*catalog.Schema](scope.Snapshot, hidden.Header().Parent).Name
	}
	s = proto.CloneOf(s)
	for _, c := range s.Constraints {
		parse.Each(c, func(n *pg.TypeName) {
			if slices.Equal(plan.Strings(n.Names), []string{name}) {
				n.Names = slices.Insert(n.Names, 0, pg.MakeStrNode(schema))
			}
		})
	}
	return s
}

func checkDomainClause(c *pg.Constraint) {
	if !slices.Contains([]pg.ConstrType{pg.ConstrType_CONSTR_CHECK, pg.ConstrType_CONSTR_DEFAULT, pg.ConstrType_CONSTR_NULL, pg.ConstrType_CONSTR_NOTNULL}, c.Contype) {
		fail(sqlerr.SyntaxError, "a domain can have only a default, NOT NULL and CHECK constraints")
	}
	refuse(c.SkipValidation, "NOT VALID for a domain")
}

func (d *change) addDomainCheck(domain *catalog.Table, c *pg.Constraint) {
	named := &pg.Constraint{Contype: c.Contype, RawExpr: c.RawExpr, Conname: d.constraintName(domain, c.Conname, nil, "check")}
	d.addConstraints(domain.ID, []*pg.Constraint{named}, true)
}

// userType finds an enum, a domain or a composite type. If it may be missing and is, it returns nil.
func (d *change) userType(names []string, missingOK bool) catalog.Object {
	schema, name := d.split(names)
	object := d.Scope().FindType(schema, name)
	if object == nil {
		d.tolerate(missingOK, sqlerr.UndefinedObject, "type %q does not exist", catalog.Qualified(schema, name))
	} else if t, ok := object.(*catalog.Table); ok && !t.IsType() {
		fail(sqlerr.WrongObjectType, "%q is the type of a table's rows", name)
	} else {
		d.mustOwn(object)
	}
	return object
}

// editType changes the name, the schema or the comment of a type.
func (d *change) editType(object catalog.Object, modify func(*catalog.Meta)) {
	meta := *object.Header()
	modify(&meta)
	if meta.Name != object.Header().Name || meta.Parent != object.Header().Parent {
		d.vacantType(meta.Parent, meta.Name)
	}
	if enum, ok := object.(*catalog.Enum); ok {
		d.editEnum(enum, func(e *catalog.Enum) { modify(&e.Meta) })
	} else {
		d.edit(meta.ID, func(t *catalog.Table) { modify(&t.Meta) })
		d.renewUsers(meta.ID)
	}
}

// renewUsers follows a change to a type. The types and relations that are made from it hold a copy of it.
func (d *change) renewUsers(id catalog.ID) {
	tables := d.tables()
	catalog.SortForLinking(tables)
	for _, t := range tables {
		if slices.ContainsFunc(t.Columns, func(c *catalog.Column) bool { return d.Scope().Uses(c.TypeOID, id) }) {
			d.needBarrier(t.ID)
		}
	}
}

func (d *change) alterDomain(s *pg.AlterDomainStmt) {
	domain := d.Scope().Domain(d.userType(plan.Strings(s.TypeName), false).Header().ID)
	if domain == nil {
		fail(sqlerr.WrongObjectType, "that type is not a domain")
	}
	switch c := s.Def.GetConstraint(); s.Subtype {
	case "T":
		d.setDomainDefault(domain, s.Def)
	case "N", "O":
		d.editColumn(domain.ID, "value", func(c *catalog.Column) { c.NotNull = s.Subtype == "O" })
	case "C":
		checkDomainClause(c)
		refuse(c.Contype != pg.ConstrType_CONSTR_CHECK, "ALTER DOMAIN ... ADD NOT NULL")
		d.addDomainCheck(domain, c)
	case "V":
		if !hasConstraint(domain, s.Name) {
			fail(sqlerr.UndefinedObject, "constraint %q of domain %q does not exist", s.Name, domain.Name)
		}
	case "X":
		d.dropConstraint(domain, s.Name, s.MissingOk)
	}
	if s.Subtype != "O" && s.Subtype != "C" {
		return
	}
	for _, t := range d.tables() {
		for _, c := range t.Columns {
			if t.Kind == catalog.Stored && d.Scope().Uses(c.DeclaredType(), domain.ID) {
				refuse(d.Scope().Uses(c.TypeOID, domain.ID), "constraining a domain that a column has in a composite type")
				d.checkDomain(t, c)
			}
		}
	}
}

// setDomainDefault sets or drops a default. A domain that has none would take its base's. But PostgreSQL copies that
// only when the domain is made, so one that is to have none from now on is given NULL.
func (d *change) setDomainDefault(domain *catalog.Table, n *pg.Node) {
	for _, t := range d.tables() {
		if t.Kind == catalog.Domain && t.Columns[0].Domain == domain.ID && !hasDefault(t) {
			d.copyDefault(t, domain)
		}
	}
	if n == nil && domain.Columns[0].Domain != 0 {
		d.giveNoDefault(domain)
		return
	}
	d.setDefault(domain.ID, "value", n)
}

func (d *change) giveNoDefault(domain *catalog.Table) {
	d.setDefault(domain.ID, "value", parseExpr("NULL"))
	d.editColumn(domain.ID, "value", func(c *catalog.Column) { c.NoDefault = true })
}

func hasDefault(domain *catalog.Table) bool {
	return domain.Columns[0].Default != "" || domain.Columns[0].Sequence != 0
}

// copyDefault gives a domain the default that it takes from its base.
func (d *change) copyDefault(domain, base *catalog.Table) {
	switch c := base.Columns[0]; {
	case c.Sequence != 0:
		d.editColumn(domain.ID, "value", func(own *catalog.Column) { own.Sequence = c.Sequence })
	case c.NoDefault:
		d.giveNoDefault(domain)
	case c.Default != "":
		d.setDefault(domain.ID, "value", d.asWritten(base, c.Default))
	case c.Domain != 0:
		d.copyDefault(domain, d.table(c.Domain))
	default:
		d.giveNoDefault(domain)
	}
}

// checkDomain fails if a column has a value outside its domain, if it has one.
func (d *change) checkDomain(t *catalog.Table, c *catalog.Column) {
	if c.Domain != 0 {
		d.close(t)
		d.first(t, "SELECT pg_catalog.count(%s::%s) FROM ONLY %s", catalog.QuoteAlways(c.Name),
			d.Scope().FullName(d.table(c.Domain)), d.Scope().FullName(t))
	}
}

// inDomain reports whether a value is one that a column's domain allows, if it has one.
func (d *change) inDomain(c *catalog.Column, v types.Value) bool {
	return c.Domain == 0 || d.Run(must(plan.InDomain(d.Scope(), c.Domain, c.Type, v)), ignoreRow) == nil
}

// dropType drops a type, and the columns, domains and routines that are of it.
func (d *change) dropType(object catalog.Object) {
	id := object.Header().ID
	what := "type " + object.Header().Name
	tables := d.tables()
	catalog.SortForLinking(tables)
	for _, t := range slices.Backward(tables) { // columns go before the types that they are of
		for _, c := range t.Columns {
			if d.table(t.ID) == nil || c.TypeOID != id && c.TypeOID != id+1 && c.Domain != id {
				continue
			}
			d.dependent(what, t, "column "+c.Name+" of "+kindWords[t.Kind]+" "+t.Name)
			if t.View != nil || t.Partitioning != nil && slices.Contains(t.Partitioning.Uses, c.ID) {
				d.dropRelation(t.ID)
			} else if t.IsType() {
				refuse(t.Kind == catalog.Composite && !d.doomed[t.ID], "dropping a field of a composite type")
				d.dropType(t)
			} else if d.table(t.ID).Column(c.ID) != nil {
				d.dropColumn(t.ID, c)
			}
		}
	}
	d.dropRoutinesOver(what, id, id+1)
	d.remove(id)
}
