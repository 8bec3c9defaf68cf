package ddl

import (
	"cmp"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/access"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

func storagePlace(tablespace, method string) {
	refuse(tablespace != "" && tablespace != "pg_default", "a tablespace")
	refuse(method != "" && method != "heap" && method != "btree", "the access method "+method)
}

func (d *change) newTable(meta catalog.Meta, onCommit pg.OnCommitAction) {
	if onCommit > pg.OnCommitAction_ONCOMMIT_NOOP && catalog.Get[*catalog.Schema](d.Scope().Snapshot, meta.Parent).Name != d.Scope().Temp {
		fail(sqlerr.InvalidTableDefinition, "ON COMMIT can only be used on temporary tables")
	}
	space, next := d.Scope().NewSpace()
	d.Change(next)
	t := &catalog.Table{Meta: meta, Space: space, Primary: new(catalog.Index)}
	t.DropOnCommit = onCommit == pg.OnCommitAction_ONCOMMIT_DROP
	t.EmptyOnCommit = onCommit == pg.OnCommitAction_ONCOMMIT_DELETE_ROWS
	d.put(t)
}

func (d *change) createTable(s *pg.CreateStmt) {
	refuse(s.InhRelations != nil && s.Partbound == nil, "inheritance")
	refuse(s.OfTypename != nil, "a typed table")
	checkTableParameters(s.Options)
	storagePlace(s.Tablespacename, s.AccessMethod)
	d.before = d.Scope() // in CREATE SCHEMA, it is one statement of several
	meta, ok := d.newRelation(s.Relation, s.IfNotExists)
	if !ok {
		return
	}
	var parent *catalog.Table
	if s.Partbound != nil {
		parent = mustBePartitioned(d.find(namesOf(s.InhRelations[0].GetRangeVar()), catalog.Stored, false))
	}
	d.newTable(meta, s.Oncommit)
	d.setAudit(meta.ID, s.Options, false)
	if parent != nil {
		d.createPartition(meta.ID, parent, s)
		return
	}
	for _, element := range s.TableElts {
		if def := element.GetColumnDef(); def != nil {
			d.newColumn(meta.ID, def)
		} else if like := element.GetTableLikeClause(); like != nil {
			d.likeColumns(meta.ID, like)
		}
	}
	var constraints []*pg.Constraint
	for _, element := range s.TableElts {
		if c := element.GetConstraint(); c != nil {
			constraints = append(constraints, c)
		} else if def := element.GetColumnDef(); def != nil {
			constraints = append(constraints, d.columnClauses(meta.ID, def)...)
		}
	}
	d.checkGenerated(meta.ID)
	if s.Partspec != nil {
		d.partitionBy(meta.ID, s.Partspec)
	}
	isForeign := func(c *pg.Constraint) bool { return c.Contype == pg.ConstrType_CONSTR_FOREIGN }
	d.addConstraints(meta.ID, slices.DeleteFunc(slices.Clone(constraints), isForeign), true)
	for _, element := range s.TableElts {
		if like := element.GetTableLikeClause(); like != nil {
			d.likeConstraints(meta.ID, like)
		}
	}
	d.addConstraints(meta.ID, slices.DeleteFunc(constraints, func(c *pg.Constraint) bool { return !isForeign(c) }), true)
	d.inferGroup(meta.ID)
}

var serials = map[string]*types.Type{
	"smallserial": types.Int2, "serial2": types.Int2, "serial": types.Int4, "serial4": types.Int4, "bigserial": types.Int8, "serial8": types.Int8,
}

func serialType(name *pg.TypeName) *types.Type {
	if len(name.GetNames()) != 1 || name.ArrayBounds != nil || name.Typmods != nil {
		return nil
	}
	return serials[plan.Strings(name.Names)[0]]
}

func (d *change) columnType(def *pg.ColumnDef) *types.Type {
	refuse(def.Compression != "" || def.StorageName != "" || def.Fdwoptions != nil, "a column's storage options")
	check(plan.CheckCollation(def.CollClause.GetCollname()))
	return storable(must(plan.Type(plan.Options{Scope: d.before}, def.TypeName)), def.Colname)
}

func storable(t *types.Type, column string) *types.Type {
	if t.Composite != 0 {
		return t
	}
	refuse(cmp.Or(t.Elem, t).Fields != nil, "a column that holds rows of anything but a composite type")
	if element := cmp.Or(t.Elem, t); element.Category == types.CategoryPseudo || element == types.Unknown {
		fail(sqlerr.InvalidTableDefinition, "column %q has pseudo-type %s", column, t.Plain())
	}
	return t
}

// newColumn adds a column with only its name and type.
func (d *change) newColumn(table catalog.ID, def *pg.ColumnDef) {
	t := serialType(def.TypeName)
	if t == nil {
		t = d.columnType(def)
	}
	d.edit(table, func(table *catalog.Table) {
		appendColumn(table, def.Colname, t)
		columnOf(table, def.Colname).Domain = d.domainOf(def)
		columnOf(table, def.Colname).Collation = d.collationOf(def, t)
	})
}

// domainOf returns 0 unless a column's type is a domain.
func (d *change) domainOf(def *pg.ColumnDef) catalog.ID {
	if _, oid, _ := plan.TypeAndOID(plan.Options{Scope: d.before}, def.TypeName); d.Scope().Domain(oid) != nil {
		return oid
	}
	return 0
}

// collationOf returns the collation that a column of a type is declared with, or else that of its domain, if any.
func (d *change) collationOf(def *pg.ColumnDef, t *types.Type) types.Collation {
	if def.CollClause != nil {
		if t.Collation() == types.NoCollation {
			fail(sqlerr.DatatypeMismatch, "collations are not supported by type %s", t.Plain())
		}
		return plan.NamedCollation(def.CollClause).Implicit()
	}
	if domain := d.table(d.domainOf(def)); domain != nil {
		return domain.Columns[0].Collation
	}
	return types.NoCollation
}

func appendColumn(table *catalog.Table, name string, t *types.Type) {
	if table.Named(name) >= 0 {
		fail(sqlerr.DuplicateColumn, "column %q specified more than once", name)
	} else if table.LastColumn == catalog.MaxColumns {
		fail(sqlerr.TooManyColumns, "tables can have at most %d columns", catalog.MaxColumns)
	}
	checkColumnName(table, name)
	table.LastColumn++
	c := &catalog.Column{ID: table.LastColumn, Name: name}
	c.SetType(t)
	table.Columns = append(table.Columns, c)
}

// checkColumnName fails if a table could not be restored in PostgreSQL with a column of this name.
func checkColumnName(t *catalog.Table, name string) {
	if t.Kind == catalog.Stored && slices.Contains(plan.SystemColumns, name) {
		fail(sqlerr.DuplicateColumn, "column name %q conflicts with a system column name", name)
	}
}

func columnOf(t *catalog.Table, name string) *catalog.Column {
	i := t.Named(name)
	if i < 0 {
		fail(sqlerr.UndefinedColumn, "column %q of relation %q does not exist", name, t.Name)
	}
	return t.Columns[i]
}

func (d *change) editColumn(table catalog.ID, name string, modify func(*catalog.Column)) {
	d.edit(table, func(t *catalog.Table) { modify(columnOf(t, name)) })
}

// columnClauses applies what a column's definition says of the column alone, and returns the rest as
// constraints of the table.
func (d *change) columnClauses(table catalog.ID, def *pg.ColumnDef) (constraints []*pg.Constraint) {
	name := def.Colname
	valued := false
	nullable := false
	notNull := false
	inherited := def.TypeName == nil && columnOf(d.table(table), name).NotNull // a partition's NULL does not undo it
	giveValue := func() {
		if valued {
			fail(sqlerr.SyntaxError, "multiple default values specified for column %q of table %q", name, d.table(table).Name)
		}
		valued = true
	}
	if serialType(def.TypeName) != nil {
		giveValue()
		d.ownSequence(table, name, 0, nil)
	}
	for _, n := range def.Constraints {
		switch c := proto.CloneOf(n.GetConstraint()); c.Contype {
		case pg.ConstrType_CONSTR_NULL:
			nullable = true
		case pg.ConstrType_CONSTR_NOTNULL:
			notNull = true
			d.editColumn(table, name, func(c *catalog.Column) { c.NotNull = true })
		case pg.ConstrType_CONSTR_DEFAULT:
			giveValue()
			d.setDefault(table, name, c.RawExpr)
		case pg.ConstrType_CONSTR_IDENTITY:
			giveValue()
			d.ownSequence(table, name, catalog.Identity(c.GeneratedWhen[0]), c.Options)
		case pg.ConstrType_CONSTR_GENERATED:
			giveValue()
			t := d.table(table)
			c.RawExpr = d.settled(t, c.RawExpr, columnOf(t, name).Type)
			immutable(must(plan.Define(d.Scope(), t, c.RawExpr, "column generation expression", columnOf(t, name).Type)), "generation expression")
			d.editColumn(table, name, func(column *catalog.Column) { column.Generated = exprText(c.RawExpr) })
		case pg.ConstrType_CONSTR_ATTR_DEFERRABLE, pg.ConstrType_CONSTR_ATTR_NOT_DEFERRABLE, pg.ConstrType_CONSTR_ATTR_DEFERRED, pg.ConstrType_CONSTR_ATTR_IMMEDIATE:
			if constraints == nil || constraints[len(constraints)-1].Contype == pg.ConstrType_CONSTR_CHECK {
				fail(sqlerr.SyntaxError, "misplaced DEFERRABLE or INITIALLY clause")
			}
			last := constraints[len(constraints)-1]
			last.Initdeferred = last.Initdeferred || c.Contype == pg.ConstrType_CONSTR_ATTR_DEFERRED
			last.Deferrable = last.Deferrable || last.Initdeferred || c.Contype == pg.ConstrType_CONSTR_ATTR_DEFERRABLE
		default:
			c.Keys = []*pg.Node{pg.MakeStrNode(name)}
			c.FkAttrs = c.Keys
			constraints = append(constraints, c)
		}
	}
	if nullable && (notNull || !inherited && columnOf(d.table(table), name).NotNull) {
		fail(sqlerr.SyntaxError, "conflicting NULL/NOT NULL declarations for column %q of table %q", name, d.table(table).Name)
	}
	return constraints
}

func immutable(e plan.Defined, what string) plan.Defined {
	if e.Volatility != builtin.Immutable {
		fail(sqlerr.InvalidObjectDefinition, "functions in %s must be marked IMMUTABLE", what)
	}
	return e
}

// generatedFrom returns the columns that a column is computed from, if it is.
func (d *change) generatedFrom(t *catalog.Table, c *catalog.Column) []row.Column {
	if c.Generated == "" {
		return nil
	}
	return must(plan.Define(d.Scope(), t, parseExpr(c.Generated), "column generation expression", nil)).Uses
}

func (d *change) checkGenerated(table catalog.ID) {
	t := d.table(table)
	for _, c := range t.Columns {
		for _, id := range d.generatedFrom(t, c) {
			if t.Column(id).Generated != "" {
				fail(sqlerr.InvalidObjectDefinition, "cannot use generated column %q in column generation expression", t.Column(id).Name)
			}
		}
	}
}

// setDefault sets or, for nil, drops a default.
func (d *change) setDefault(table catalog.ID, name string, n *pg.Node) {
	text := ""
	sequence := catalog.ID(0)
	if t := d.table(table); n != nil && (!n.GetAConst().GetIsnull() || columnOf(t, name).Domain != 0) {
		sequence = d.sequenceIn(n)
		if sequence == 0 {
			n = d.settled(t, n, columnOf(t, name).Type)
			must(plan.Define(d.Scope(), t, n, "DEFAULT expression", columnOf(t, name).Type))
			text = exprText(n)
		}
	}
	d.editColumn(table, name, func(c *catalog.Column) { c.Default, c.Sequence, c.NoDefault = text, sequence, false })
	t := d.table(table)
	must(plan.Default(d.Scope(), t, columnOf(t, name)))
}

// sequenceIn returns the sequence of an expression that is just nextval('name'), or 0.
func (d *change) sequenceIn(n *pg.Node) catalog.ID {
	call := n.GetFuncCall()
	if call == nil || len(call.Args) != 1 || plan.ColumnName(n) != "nextval" {
		return 0
	} else if d.Scope().FindRoutines(d.split(plan.Strings(call.Funcname))) != nil { // it may call one of the user's
		return 0
	}
	cast := call.Args[0].GetTypeCast()
	name := cmp.Or(cast.GetArg(), call.Args[0]).GetAConst().GetSval()
	if name == nil || cast != nil && plan.ColumnName(call.Args[0]) != "regclass" { // text is looked up at each call
		return 0
	}
	id := must(d.Scope().OIDOf(types.RegClass, name.Sval))
	if t := d.table(id); t == nil || t.Kind != catalog.Sequence {
		fail(sqlerr.WrongObjectType, "%q is not a sequence", name.Sval)
	}
	return id
}

// tableAs returns a statement as CREATE TABLE AS, if it is that or SELECT INTO.
func tableAs(n *pg.Node) *pg.CreateTableAsStmt {
	if n.GetSelectStmt().GetIntoClause() == nil {
		return n.GetCreateTableAsStmt()
	}
	query := proto.CloneOf(n)
	query.GetSelectStmt().IntoClause = nil
	return &pg.CreateTableAsStmt{Query: query, Into: n.GetSelectStmt().IntoClause, Objtype: pg.ObjectType_OBJECT_TABLE}
}

func (d *change) createTableAs(s *pg.CreateTableAsStmt, o plan.Options) (tag string) {
	checkTableParameters(s.Into.Options)
	storagePlace(s.Into.TableSpaceName, s.Into.AccessMethod)
	if s.Objtype == pg.ObjectType_OBJECT_MATVIEW {
		return d.createMaterialized(s)
	}
	o.Scope = d.userScope()
	query := must(plan.Statement(o, s.Query))
	check(d.Permit(query))
	meta, ok := d.newRelation(s.Into.Rel, s.IfNotExists)
	if !ok {
		return "CREATE TABLE AS"
	}
	names := plan.Strings(s.Into.ColNames)
	if len(names) > len(query.Columns) {
		fail(sqlerr.SyntaxError, "too many column names were specified")
	}
	o.Scope = d.userScope() // which has the new table's schema, but not yet the table
	d.newTable(meta, s.Into.OnCommit)
	d.setAudit(meta.ID, s.Into.Options, false)
	t := d.edit(meta.ID, func(t *catalog.Table) {
		for i, c := range query.Columns {
			if i < len(names) {
				c.Name = names[i]
			}
			appendColumn(t, c.Name, storable(c.Type, c.Name))
			t.Columns[i].Domain = c.Domain
			t.Columns[i].Collation = c.Collation
		}
	})
	if s.Into.SkipData {
		return "CREATE TABLE AS"
	}
	once := func(insert func([]types.Value) error) error { return insert(nil) }
	return fmt.Sprint("SELECT ", must(d.Fill(must(plan.Fill(o, t, s.Query)), once)))
}

// renumber gives all of a table's indexes new and empty parts of the key space. Its rows go in a group's area, or in
// one of their own if that is nil.
func (d *change) renumber(id catalog.ID, in *catalog.Area) *catalog.Table {
	return d.edit(id, func(t *catalog.Table) {
		giveNewKeys(t, in)
		for _, index := range append([]*catalog.Index{t.Primary}, t.Indexes...) {
			index.Machine = d.machineOf(index)
			index.Recorded = index.Recorded || plan.AwaitsRecords(d.Scope(), d.table(id), index)
		}
	})
}

func giveNewKeys(t *catalog.Table, in *catalog.Area) {
	for _, index := range append([]*catalog.Index{t.Primary}, t.Indexes...) {
		t.LastIndex++
		index.Number = t.LastIndex
		index.Stale = false
		index.Unmendable = false
		index.Outdated = false
		index.Filled = false
	}
	t.StrayFields = false
	t.Primary.In = in
	t.Primary.Inferred = t.Primary.Inferred && in != nil
	for _, c := range t.Columns {
		c.Missing = nil
	}
}

// rewrite copies the rows from an earlier definition of a table to its present one.
func (d *change) rewrite(old *catalog.Table, using map[row.Column]*pg.Node) {
	d.rewriteIn(old, d.groupToKeep(old), using)
}

// rewriteIn is rewrite into a group's area, or into one of the table's own if that is nil.
func (d *change) rewriteIn(old *catalog.Table, in *catalog.Area, using map[row.Column]*pg.Node) {
	d.close(old)
	d.abandonRows(old)
	t := d.renumber(old.ID, in)
	loaded, err := d.rewriteByLoad(old, using)
	if !loaded {
		err = d.asRewriter(t, func() error { return d.copyRows(old, t, using) })
	}
	switch e, _ := err.(*sqlerr.Error); {
	case e == nil:
	case e.Code == sqlerr.NotNullViolation:
		err = containsNulls(t, e.Column)
	case e.Code == sqlerr.CheckViolation:
		err = violatedBySomeRow(t, e.Constraint)
	}
	check(WhileIndexing(err))
}

// copyRows is the work of a rewrite, within the transaction.
func (d *change) copyRows(old, t *catalog.Table, using map[row.Column]*pg.Node) error {
	if plan.CarriedIndexes(old, t, using) == nil {
		return d.Run(must(plan.Rewrite(d.Scope(), old, t, using)), ignoreRow)
	}
	p := must(plan.RewriteGiven(d.Scope(), old, t, using)) // which reads a page's records in one trip
	return d.pagesOf(old, false)(InOrder, func(rows []kv.Pair) error { return d.RunOn(p, rows) })
}

// truncateInPlace is how many keys TRUNCATE deletes one by one, which keeps the table's splits and homes.
// A larger table moves to new keys. So does a busy one, since each write conflicts with the scan for those keys.
const truncateInPlace = 10000

func (d *change) truncate(s *pg.TruncateStmt) {
	var tables []catalog.ID
	for _, name := range s.Relations {
		t := d.usedTable(namesOf(name.GetRangeVar()), access.Truncate)
		if t.Partitioning != nil && !name.GetRangeVar().Inh {
			fail(sqlerr.WrongObjectType, "cannot truncate only a partitioned table")
		}
		for _, part := range d.Scope().Tree(t) {
			if !slices.Contains(tables, part.ID) {
				tables = append(tables, part.ID)
			}
		}
	}
	for i := 0; i < len(tables); i++ {
		for _, ref := range d.Scope().ReferencesToRows(d.table(tables[i])) { // each partition has its own foreign keys
			if slices.Contains(tables, ref.Child.ID) || d.IgnoresReferences() {
				continue
			} else if s.Behavior != pg.DropBehavior_DROP_CASCADE {
				check(sqlerr.New(sqlerr.FeatureNotSupported, "cannot truncate a table referenced in a foreign key constraint").
					WithDetail("Table %q references %q.", ref.Child.Name, d.table(tables[i]).Name))
			}
			d.Notice(sqlerr.New(sqlerr.SuccessfulCompletion, "truncate cascades to table %q", ref.Child.Name))
			d.mustHold(ref.Child, access.Truncate)
			tables = append(tables, ref.Child.ID)
		}
	}
	fire := func(before bool) {
		for _, id := range tables {
			check(d.Run(must(plan.Truncation(d.Scope(), d.table(id), before)), ignoreRow))
		}
	}
	fire(true)
	d.SplitEdit()
	before := d.Scope().Snapshot
	var replaced []catalog.ID
	for _, id := range tables {
		switch {
		case d.table(id).Withholding != nil:
			check(catalog.ErrWithheld(d.table(id)))
		case slices.Contains(replaced, id):
		case !d.WouldLoseScanOf(d.table(id)) && d.deleteAll(d.table(id), truncateInPlace):
			d.cutOffBuilds(d.table(id))
		default:
			replaced = append(replaced, d.replaceKeys(d.table(id), tables)...)
		}
	}
	for _, id := range tables {
		d.endRebuilds(d.table(id))
		d.noteTruncation(catalog.Get[*catalog.Table](before, id), s.RestartSeqs)
	}
	if s.RestartSeqs {
		d.restartSequencesOf(tables)
	}
	d.SplitEdit()
	fire(false)
}

// NeedlessTruncation returns the one table that a TRUNCATE names, if that has no committed rows, and the statement would
// neither fail nor do anything else. Otherwise it returns nil.
func NeedlessTruncation(session Session, s *pg.TruncateStmt) (empty *catalog.Table) {
	if len(s.Relations) != 1 || s.RestartSeqs {
		return nil
	}
	_ = do(session, func(d *change) { // the statement itself will fail in the same way
		t := d.usedTable(namesOf(s.Relations[0].GetRangeVar()), access.Truncate)
		isPlain := t.Partitioning == nil && t.Triggers == nil && t.PendingElements == nil && t.Withholding == nil &&
			!slices.ContainsFunc(t.Indexes, func(x *catalog.Index) bool { return x.Building || x.Stale })
		if isPlain && d.Scope().ReferencesToRows(t) == nil && !d.MayBeFed(t) && must(d.Empty(t)) {
			empty = t
		}
	})
	return empty
}

// cutOffBuilds gives new keys to the indexes that are being built on a table which has been emptied in place. A build
// may have read the rows, and would go on to write their entries, since deleteAll deletes only those that are there.
func (d *change) cutOffBuilds(t *catalog.Table) {
	for _, index := range t.Indexes {
		if index.Building {
			d.edit(t.ID, func(t *catalog.Table) {
				t.LastIndex++
				t.Index(index.ID).Number = t.LastIndex
			})
		}
	}
}

// deleteAll empties a table unless it has over so many keys, and reports whether it did.
func (d *change) deleteAll(t *catalog.Table, maxKeys int) bool {
	var keys, rows []base.Key
	for _, index := range append([]*catalog.Index{t.Primary}, t.Indexes...) {
		for rest := index.Span(); !rest.Empty(); {
			page, after, err := index.Scan(d.Env().Context, d.Txn(), rest, truncateInPlace+1)
			check(err)
			for _, pair := range page {
				keys = append(keys, pair.Key)
			}
			if len(keys) > maxKeys {
				return false
			}
			rest = after
		}
		if index == t.Primary {
			rows = keys
		}
	}
	d.Truncating(t)
	d.awaitKeySharers(t, rows)
	for _, key := range keys {
		d.Txn().Put(key, nil)
	}
	return true
}

// awaitKeySharers takes the locks that a DELETE of some rows would take against FOR KEY SHARE.
func (d *change) awaitKeySharers(t *catalog.Table, rows []base.Key) {
	if len(rows) == 0 || !must(d.MustLockKeys(t)) {
		return
	}
	ops := make([]kv.Op, len(rows))
	for i, key := range rows {
		ops[i] = kv.Op{Kind: kv.Lock, Key: base.KeyLock(key)}
	}
	check(d.Txn().Do(d.Env().Context, ops))
}
