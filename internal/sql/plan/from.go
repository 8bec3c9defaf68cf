package plan

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/kv"
	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// item is a bound part of a FROM clause.
type item struct {
	root      node
	relations []*relation
	columns   []*column
}

func itemOf(root node, r *relation) item { return item{root, []*relation{r}, r.columns} }

// from binds a FROM clause into a scope, and returns nil if it is empty.
func (b *builder) from(list []*pg.Node, in *scope) (root node) {
	b.checkJoined(len(list))
	for _, n := range list {
		next := b.item(n, in.outer, in)
		b.add(in, next.relations, next.columns)
		if root == nil {
			root = next.root
		} else {
			root = &exec.Join{Left: root, Right: next.root}
		}
	}
	return root
}

// item binds one part. It sees outer or, if it is lateral, the items before it too.
func (b *builder) item(n *pg.Node, outer, lateral *scope) item {
	b.descendIntoRelation()
	defer b.ascend()
	switch n := n.Node.(type) {
	case *pg.Node_RangeVar:
		return b.namedItem(n.RangeVar, outer)
	case *pg.Node_JoinExpr:
		return b.join(n.JoinExpr, outer, lateral)
	case *pg.Node_RangeFunction:
		return b.functionItem(n.RangeFunction, lateral)
	case *pg.Node_RangeSubselect:
		if n.RangeSubselect.Lateral {
			outer = lateral
		}
		q := b.typed(b.query(n.RangeSubselect.Subquery.GetSelectStmt(), outer.inner()))
		return itemOf(q.root, b.alias(&relation{columns: q.outputs, scans: q.scans, noLocks: q.noLocks}, n.RangeSubselect.Alias))
	}
	b.refuse(true, Describe(n))
	return item{}
}

// table resolves a table's name. Inside a view, that was done when the view was made.
func (b *builder) table(name *pg.RangeVar) (*catalog.Table, *catalog.ViewSource) {
	if source := b.view.SourceAt(name.Location); source != nil {
		table := catalog.Get[*catalog.Table](b.Scope.Snapshot, source.Table)
		b.use(table)
		return table, source
	}
	table, err := b.Scope.FindTable(b.split([]string{name.Catalogname, name.Schemaname, name.Relname}, name.Location))
	b.check(name.Location, err)
	b.use(table)
	return table, nil
}

func (b *builder) namedItem(name *pg.RangeVar, outer *scope) item {
	if with := outer.cte(name); with != nil {
		return b.cteItem(with, name)
	}
	if transition := b.transitionTable(name); transition != nil {
		scan := &exec.VirtualScan{Table: transition, Slots: b.newSlots(len(transition.Columns)), Cache: b.newCache()}
		r := b.tableRelation(transition, scan.Slots)
		r.noLocks = "a transition table"
		return itemOf(scan, b.alias(r, name.Alias))
	}
	table, asKnown := b.table(name)
	b.need(table, access.Select)
	var root node
	var r *relation
	switch table.Kind {
	case catalog.View:
		root, r = b.viewRelation(table)
	case catalog.Stored:
		scan := b.newScan(table, name.Alias.GetAliasname())
		scan.Only = !name.Inh
		root = b.visibleRows(scan, ifPopulated(scan))
		r = b.tableRelation(table, scan.Slots)
		r.tableOID = b.oidOfScan(scan)
		r.rowKey = scan.Key
		r.scans = []*exec.Scan{scan}
		if table.IsMaterialized() {
			r.noLocks = "a materialized view"
		}
	default:
		scan := &exec.VirtualScan{Table: table, Slots: b.newSlots(len(table.Columns)), Cache: b.newCache()}
		root = scan
		r = b.tableRelation(table, scan.Slots)
		r.noLocks = "a system view or a sequence"
		b.readPresent()
		b.plan.Diagnoses = b.plan.Diagnoses || exec.IsDiagnostic(table)
		b.plan.ReadsCatalog = b.plan.ReadsCatalog || table.Kind == catalog.Virtual && table.Parent != catalog.RegionfastSchema
	}
	b.needToLock(table, r.scans)
	r.keepFields()
	if asKnown != nil {
		r.name = name.Relname
		r.schema = cmp.Or(name.Schemaname, r.schema)
	}
	b.pinColumns(r, table, name.Location)
	return itemOf(root, b.alias(r, name.Alias))
}

// pinColumns makes a view's mention of a relation outlive changes to the relation's columns. It records the columns
// while the view is being made, and afterwards shows them as they were recorded.
func (b *builder) pinColumns(r *relation, table *catalog.Table, location int32) {
	if source := b.view.SourceAt(location); source != nil {
		r.columns = asViewKnows(r.columns, source.Columns)
		r.source = source
		return
	}
	if b.viewDepth > 0 {
		return
	}
	source := catalog.ViewSource{Location: location, Table: table.ID}
	source.Columns = make([]catalog.ViewColumn, len(r.columns))
	for i, c := range r.columns {
		source.Columns[i] = catalog.ViewColumn{ID: c.id, Name: c.name}
		c.used = &source.Columns[i].Used
	}
	b.sources = append(b.sources, source)
}

func (b *builder) newScan(table *catalog.Table, alias string) *exec.Scan {
	scan := &exec.Scan{Table: table, Alias: alias, Index: table.Primary, Slots: b.newSlots(len(table.Columns)), Key: b.newSlot(), Last: b.newCache()}
	scan.Habit = new(kv.Habit)
	b.scans = append(b.scans, scan)
	if len(b.inPolicies) > 0 {
		b.plan.PolicyReads = table
	}
	return scan
}

// asViewKnows returns the columns that there were when a view was made, under the names that they had.
func asViewKnows(columns []*column, known []catalog.ViewColumn) (then []*column) {
	for _, k := range known {
		if i := slices.IndexFunc(columns, func(c *column) bool { return c.id == k.ID }); i >= 0 {
			columns[i].name = k.Name
			then = append(then, columns[i])
		} else {
			then = append(then, &column{name: k.Name, typ: types.Text}) // dropped, so unused; it keeps the others in place
		}
	}
	return then
}

func (b *builder) viewQuery(view *catalog.Table) (q *query) {
	b.inView(view, func() { q = b.typed(b.query(b.parse(view.View.Query).GetSelectStmt(), &scope{nested: true})) })
	return q
}

func (b *builder) viewRelation(view *catalog.Table) (node, *relation) {
	scans, routines, presentReads := len(b.scans), b.routines, b.presentReads
	q := b.viewQuery(view)
	own := b.scans[scans:]
	b.noteReadView(view, scans)
	if ownerActingFor(view) != 0 && (len(own) > 1 || b.routines > routines || b.presentReads > presentReads) {
		for _, scan := range own {
			if !slices.Contains(b.plan.Borrowed, scan.Table) {
				b.plan.Borrowed = append(b.plan.Borrowed, scan.Table)
			}
		}
	}
	r := &relation{name: view.Name, schema: catalog.Get[*catalog.Schema](b.Scope.Snapshot, view.Parent).Name, scans: q.scans, noLocks: q.noLocks}
	r.rowOf = view.ID
	for i, output := range q.outputs {
		c := &column{name: output.name, typ: output.typ, domain: output.domain, slot: output.slot, table: view.ID, id: 1}
		c.collation = output.collation.Implicit()
		if i > 0 {
			c.id = r.columns[i-1].id + 1
		}
		if i < len(view.Columns) {
			c.name = view.Columns[i].Name
		}
		r.columns = append(r.columns, c)
	}
	if view.View.Barrier {
		return b.barrier(q.root), r
	}
	return q.root, r
}

func (b *builder) functionItem(f *pg.RangeFunction, lateral *scope) item {
	s := b.site(lateral, "functions in FROM")
	b.refuse(f.Coldeflist != nil && len(f.Functions) > 1, "a column definition list")
	expand := &exec.Expand{Input: exec.OneEmptyRow}
	r, spread := new(relation), &exec.Project{Input: expand} // which takes records apart
	for _, function := range f.Functions {
		parts := function.GetList().Items
		defined := slices.Concat(f.Coldeflist, parts[1].GetList().GetItems())
		name := ColumnName(parts[0])
		r.name = cmp.Or(r.name, name)
		var calls []*expr
		if defined == nil {
			calls = s.setCalls(parts[0])
		} else {
			calls = append(calls, s.definedCall(parts[0], defined))
		}
		for _, call := range calls {
			fields := []types.Field{{Name: name, Type: call.Type}}
			if call.Op == exec.Call && len(call.Func.Columns) > 0 {
				fields = call.Func.Columns
			} else if call.Type.Fields != nil {
				record := slotExpr(b.newSlot(), call.Type)
				expand.Calls = append(expand.Calls, exec.SetCall{Call: call, Slots: []slot{record.Slot}})
				if checked := b.checkedIfNew(record, call); checked != record {
					passes := boolean(exec.Let, checked, constant(types.Bool, types.NewBool(true)))
					passes.Slot = b.newSlot()
					spread.Input = &exec.Filter{Input: spread.Input, Condition: passes}
				}
				for i, field := range call.Type.Fields {
					c := b.projected(spread, fieldOf(record, i))
					c.name = field.Name
					r.columns = append(r.columns, c)
				}
				if table := b.rowsReturned(call); table != nil {
					b.refuse(len(f.Functions) > 1 && b.speller != nil, "ROWS FROM in a view, over the rows of a table,")
					b.showAsRowsOf(r, table, f)
				}
				continue
			} else if f.Alias != nil && len(f.Functions) == 1 && len(calls) == 1 {
				fields[0].Name = f.Alias.Aliasname
			}
			slots := b.newSlots(len(fields))
			expand.Calls = append(expand.Calls, exec.SetCall{Call: call, Slots: slots})
			for i, field := range fields {
				r.columns = append(r.columns, &column{name: field.Name, typ: field.Type, slot: slots[i]})
				r.columns[len(r.columns)-1].collation = collationOf(call)
			}
			if len(fields) == 1 {
				r.columns[len(r.columns)-1].domain = call.Domain
			}
		}
	}
	for i, call := range expand.Calls {
		if volatile(call.Call) && reads(call.Call).empty() {
			expand.Calls[i].Cache = b.newCache()
		}
	}
	if f.Alias == nil {
		b.keepName(f.Functions[0].GetList().Items[0], func(name string) { f.Alias = &pg.Alias{Aliasname: name} })
	}
	r.scalar = len(r.columns) == 1 && !f.Ordinality && spread.Exprs == nil
	if f.Ordinality {
		expand.Ordinality = b.newSlot()
		r.columns = append(r.columns, &column{name: "ordinality", typ: types.Int8, slot: expand.Ordinality})
	}
	if spread.Exprs != nil {
		return itemOf(spread, b.alias(r, f.Alias))
	}
	return itemOf(expand, b.alias(r, f.Alias))
}

// checkedIfNew returns a row of a function in FROM, which fails if the function has made it outside its domains.
func (b *builder) checkedIfNew(row, call *expr) *expr {
	if call != b.uncheckedRows {
		return row
	}
	return b.newRowOf(row, call.Args[0].Domain)
}

// rowsReturned returns the table or composite type whose rows a call returns, or nil.
func (b *builder) rowsReturned(call *expr) *catalog.Table {
	if call.Routine == nil {
		return nil
	}
	table := tableByID(b.Scope, call.Routine.Result)
	if table != nil && table.Kind == catalog.Domain {
		return tableByID(b.Scope, table.Columns[0].TypeOID)
	}
	return table
}

// showAsRowsOf treats the columns of a lone function in FROM as those of the table whose rows it returns.
func (b *builder) showAsRowsOf(r *relation, table *catalog.Table, f *pg.RangeFunction) {
	if len(f.Functions) > 1 {
		return
	}
	b.use(table)
	for i, c := range r.columns {
		c.id = table.Columns[i].ID
	}
	if !f.Ordinality {
		r.keepFields()
	}
	b.pinColumns(r, table, FunctionLocation(f))
}

// FunctionLocation returns the location by which a view's definition knows a function in FROM.
func FunctionLocation(f *pg.RangeFunction) int32 {
	if call := f.Functions[0].GetList().Items[0].GetFuncCall(); call != nil {
		return call.Location
	}
	return nowhere
}

// definedCall binds a call whose columns the caller defines.
func (s site) definedCall(n *pg.Node, columns []*pg.Node) *expr {
	var fields []types.Field
	for _, c := range columns {
		t, oid := s.namedType(c.GetColumnDef().TypeName)
		s.refuse(s.Scope.HasDomain(oid), "a domain in a column definition list")
		field := types.Field{Name: c.GetColumnDef().Colname, Type: t}
		if clause := c.GetColumnDef().CollClause; clause != nil {
			s.check(clause.Location, CheckCollation(clause.Collname))
			field.Collation = NamedCollation(clause).Implicit()
		}
		fields = append(fields, field)
	}
	row := types.NewRecord(fields)
	name := ColumnName(n)
	args := n.GetFuncCall().GetArgs()
	if strings.HasPrefix(name, "json") && strings.Contains(name, "_to_record") && len(args) == 1 {
		return s.builtinCall(strings.Replace(name, "_to_", "_populate_", 1), constant(row, types.Null), s.expr(args[0]))
	}
	s.defined = n.GetFuncCall()
	s.refuse(s.defined == nil, "a column definition list for "+name)
	call := s.function(s.defined, true)
	s.refuse(!isUndefinedRecord(call), "a column definition list for "+name)
	instance := *call.Routine
	instance.Generic = cmp.Or(instance.Generic, call.Routine)
	instance.Compiled = new(atomic.Value)
	instance.ConcreteResult = row
	return s.invoke(&instance, call.Args)
}

// setCalls binds a function in FROM. There, unnest(a, b) stands for unnest(a) beside unnest(b).
func (s site) setCalls(n *pg.Node) (calls []*expr) {
	call := n.GetFuncCall()
	if call == nil {
		return []*expr{s.known(s.expr(n))}
	}
	if names := Strings(call.Funcname); names[len(names)-1] != "unnest" || len(call.Args) < 2 {
		return []*expr{s.function(call, true)}
	}
	for _, arg := range call.Args {
		calls = append(calls, s.function(&pg.FuncCall{Funcname: call.Funcname, Args: []*pg.Node{arg}, Location: call.Location}, true))
	}
	return calls
}

func (b *builder) join(j *pg.JoinExpr, outer, lateral *scope) item {
	left := b.item(j.Larg, outer, lateral)
	right := b.item(j.Rarg, outer, &scope{outer: lateral, relations: left.relations, columns: left.columns})
	in := outer.inner()
	b.add(in, left.relations, left.columns)
	b.add(in, right.relations, right.columns)

	join := &exec.Join{Left: left.root, Right: right.root}
	switch j.Jointype {
	case pg.JoinType_JOIN_LEFT:
		join.Kind = exec.LeftOuter
		b.nullable(&join.Right, right.relations)
	case pg.JoinType_JOIN_RIGHT:
		join.Kind = exec.LeftOuter
		join.Left = right.root
		join.Right = left.root
		b.nullable(&join.Right, left.relations)
	case pg.JoinType_JOIN_FULL:
		join.Kind = exec.FullOuter
		b.nullable(&join.Left, left.relations)
		b.nullable(&join.Right, right.relations)
	}
	if (j.Jointype == pg.JoinType_JOIN_RIGHT || j.Jointype == pg.JoinType_JOIN_FULL) && free(right.root).meets(makes(left.root)) {
		b.fail(nowhere, sqlerr.InvalidColumnReference, "the combining JOIN type must be INNER or LEFT for a LATERAL reference")
	}
	result := item{root: join, relations: in.relations, columns: in.columns}
	if j.Quals != nil {
		join.On = b.site(in, "JOIN conditions").condition(j.Quals, "JOIN/ON")
	} else {
		b.using(j, join, left, right, &result)
	}
	for _, r := range result.relations {
		r.inJoin = true
	}
	if j.Alias == nil {
		return result
	}
	r := &relation{columns: result.columns}
	for _, inner := range result.relations {
		r.joined = slices.Concat(r.joined, inner.joined, []*relation{inner})
		r.scans = append(r.scans, inner.scans...)
		r.noLocks = cmp.Or(r.noLocks, inner.noLocks)
		r.working = r.working || inner.working
	}
	if j.Alias.Colnames != nil {
		b.noteCounted(r)
	}
	return itemOf(result.root, b.alias(r, j.Alias))
}

// nullable notes that the relations on one side of an outer join may have no row.
func (b *builder) nullable(side *node, relations []*relation) {
	present := sync.OnceValue(func() *expr {
		if scan, ok := (*side).(*exec.Scan); ok {
			return slotExpr(scan.Key, types.Bytea)
		}
		p := &exec.Project{Input: *side}
		*side = p
		return b.projected(p, constant(types.Bool, types.NewBool(true))).ref()
	})
	for _, r := range relations {
		r.noLocks = "the nullable side of an outer join"
		if r.present == nil {
			r.present = present
		}
	}
}

// using binds USING or NATURAL: the columns of one name are equal, and appear once, before the others.
func (b *builder) using(j *pg.JoinExpr, join *exec.Join, left, right item, result *item) {
	names := Strings(j.UsingClause)
	for _, c := range left.columns {
		if j.IsNatural && b.named(right.columns, c.name, nowhere) != nil {
			names = append(names, c.name)
		}
	}
	var merged []*column
	var conditions []*expr
	for i, name := range names {
		l := b.named(left.columns, name, nowhere)
		r := b.named(right.columns, name, nowhere)
		switch {
		case slices.Index(names, name) < i:
			b.fail(nowhere, sqlerr.DuplicateColumn, "column name %q appears more than once in USING clause", name)
		case l == nil:
			b.fail(nowhere, sqlerr.UndefinedColumn, "column %q specified in USING clause does not exist in left table", name)
		case r == nil:
			b.fail(nowhere, sqlerr.UndefinedColumn, "column %q specified in USING clause does not exist in right table", name)
		}
		b.noteColumns(l, r)
		both, t := b.unify("JOIN/USING", l.ref(), r.ref())
		conditions = append(conditions, b.operator("=", l.ref(), r.ref(), nowhere))
		value := both[0]
		onlyRightFits := !hasType(l, t) && hasType(r, t) // an inner join then shows the one that needs no cast
		if j.Jointype == pg.JoinType_JOIN_RIGHT || j.Jointype == pg.JoinType_JOIN_INNER && onlyRightFits {
			value = both[1]
		} else if j.Jointype == pg.JoinType_JOIN_FULL {
			value = &expr{Op: exec.Coalesce, Type: t, Args: both}
		}
		domain := commonDomain(l.ref(), r.ref())
		c := &column{typ: t, slot: value.Slot}
		if value.Op != exec.Column {
			c = &column{typ: t, computed: copiesOf(inDomain(value, domain))} // so that GROUP BY sees what it reads
		}
		c.name = name
		c.domain = domain
		c.collation = collationOf(value)
		merged = append(merged, c)
		result.columns = slices.DeleteFunc(slices.Clone(result.columns), func(c *column) bool { return c == l || c == r })
	}
	join.On, result.columns = connect(exec.And, conditions...), slices.Concat(merged, result.columns)
	if j.JoinUsingAlias != nil {
		result.relations = append(result.relations, b.alias(&relation{columns: merged}, j.JoinUsingAlias))
	}
}

func hasType(c *column, t *types.Type) bool { return c.typ.Is(t) && c.typ.Mod == t.Mod }

// projected adds an expression to a projection, and returns its column.
func (b *builder) projected(p *exec.Project, e *expr) *column {
	c := &column{typ: e.Type, domain: e.Domain, collation: collationOf(e), slot: b.newSlot()}
	p.Exprs = append(p.Exprs, e)
	p.Slots = append(p.Slots, c.slot)
	return c
}
