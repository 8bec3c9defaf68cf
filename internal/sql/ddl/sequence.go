package ddl

import (
	"math"
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

func (d *change) newSequence(meta catalog.Meta, options []*pg.Node, t *types.Type) {
	table := &catalog.Table{Meta: meta, Kind: catalog.Sequence, Sequence: new(catalog.SequenceDef)}
	appendColumn(table, "last_value", types.Int8)
	appendColumn(table, "log_cnt", types.Int8)
	appendColumn(table, "is_called", types.Bool)
	d.put(table)
	d.setSequence(meta.ID, options, t)
}

func (d *change) createSequence(s *pg.CreateSeqStmt) {
	if meta, ok := d.newRelation(s.Sequence, s.IfNotExists); ok {
		d.newSequence(meta, s.Options, types.Int8)
	}
}

func (d *change) alterSequence(s *pg.AlterSeqStmt) {
	if t := d.find(namesOf(s.Sequence), catalog.Sequence, s.MissingOk); t != nil {
		d.setSequence(t.ID, s.Options, nil)
	}
}

func identityType(t *types.Type) *types.Type {
	if !t.IsInteger() {
		fail(sqlerr.InvalidParameterValue, "a sequence or an identity column must be smallint, integer, or bigint")
	}
	return t
}

// ownSequence makes a column serial or, with a kind, an identity.
func (d *change) ownSequence(table catalog.ID, column string, kind catalog.Identity, options []*pg.Node) {
	t := d.table(table)
	d.mayCreateIn(t.Parent)
	c := columnOf(t, column)
	name := chooseName(t.Name, []string{column}, "seq", func(name string) bool { return d.taken(t.Parent, name) })
	meta := catalog.Meta{ID: d.newID(), Parent: t.Parent, Name: name, Owner: t.OwnerID()}
	for _, n := range options {
		if def := n.GetDefElem(); def.Defname == "sequence_name" {
			_, meta.Name = d.split(plan.Strings(def.Arg.GetList().Items))
			d.vacant(t.Parent, meta.Name, false)
		}
	}
	d.newSequence(meta, options, identityType(c.Type))
	d.edit(meta.ID, func(s *catalog.Table) { s.Sequence.OwnerTable, s.Sequence.OwnerColumn = table, c.ID })
	d.editColumn(table, column, func(c *catalog.Column) { c.Sequence, c.Identity, c.NotNull = meta.ID, kind, true })
}

func (d *change) alterIdentity(t *catalog.Table, c *catalog.Column, command *pg.AlterTableCmd) {
	switch {
	case command.Subtype == pg.AlterTableType_AT_AddIdentity:
		if !c.NotNull || c.Default != "" || c.Sequence != 0 || c.Generated != "" {
			fail(sqlerr.ObjectNotInPrerequisiteState, "column %q of relation %q must be NOT NULL and have no default before identity can be added", c.Name, t.Name)
		}
		def := command.Def.GetConstraint()
		d.ownSequence(t.ID, c.Name, catalog.Identity(def.GeneratedWhen[0]), def.Options)
	case c.Identity == 0:
		d.tolerate(command.MissingOk, sqlerr.ObjectNotInPrerequisiteState, "column %q of relation %q is not an identity column", c.Name, t.Name)
	case command.Subtype == pg.AlterTableType_AT_DropIdentity:
		d.editColumn(t.ID, c.Name, func(c *catalog.Column) { c.Sequence, c.Identity = 0, 0 })
		d.dropRelation(c.Sequence)
	default:
		options := command.Def.GetList().Items
		d.setSequence(c.Sequence, options, nil)
		for _, n := range options {
			if def := n.GetDefElem(); def.Defname == "generated" {
				d.editColumn(t.ID, c.Name, func(c *catalog.Column) { c.Identity = catalog.Identity(def.Arg.GetInteger().Ival) })
			}
		}
	}
}

// setSequence applies options and, unless it is nil or they name another, a type.
func (d *change) setSequence(id catalog.ID, options []*pg.Node, t *types.Type) {
	given := map[string]*pg.DefElem{}
	for _, n := range options {
		def := n.GetDefElem()
		if given[def.Defname] != nil {
			fail(sqlerr.SyntaxError, "conflicting or redundant options")
		}
		given[def.Defname] = def
	}
	if as := given["as"]; as != nil {
		t = identityType(must(plan.Type(plan.Options{Scope: d.Scope()}, as.Arg.GetTypeName())))
	}
	old := d.table(id)
	d.editSequence(id, func(table *catalog.Table) {
		setNumbers(table.Sequence, given, t)
		if !d.Alone() && startsAfresh(old.Sequence, table.Sequence) {
			d.closeSequences(old)
		}
		d.checkPosition(old, table.Sequence)
		if cycle := given["cycle"]; cycle != nil {
			table.Sequence.Cycle = cycle.Arg.GetBoolean().GetBoolval()
		}
		if owner := given["owned_by"]; owner != nil {
			refuse(d.Scope().IsOfIdentity(table), "changing the column that an identity sequence belongs to")
			table.Sequence.OwnerTable = 0
			table.Sequence.OwnerColumn = 0
			if names := plan.Strings(owner.Arg.GetList().Items); len(names) > 1 {
				owner := d.find(names[:len(names)-1], catalog.Stored, false)
				if owner.OwnerID() != table.OwnerID() {
					fail(sqlerr.ObjectNotInPrerequisiteState, "sequence must have same owner as table it is linked to")
				}
				if owner.Parent != table.Parent {
					fail(sqlerr.ObjectNotInPrerequisiteState, "sequence must be in same schema as table it is linked to")
				}
				table.Sequence.OwnerTable, table.Sequence.OwnerColumn = owner.ID, columnOf(owner, names[len(names)-1]).ID
			} else if names[0] != "none" {
				fail(sqlerr.SyntaxError, "invalid OWNED BY option")
			}
		}
	})
}

// editSequence waits for a subscription's transaction that has restarted the sequence, whose undoing puts it back.
func (d *change) editSequence(id catalog.ID, edit func(*catalog.Table)) {
	if d.table(id).Withholding != nil {
		check(catalog.ErrAwaitSubscription)
	}
	d.edit(id, edit)
}

// startsAfresh reports whether a sequence's new definition can lead it through values that the old one has yet to give.
func startsAfresh(was, now *catalog.SequenceDef) bool {
	return was.Generation != now.Generation || (was.Increment > 0) != (now.Increment > 0)
}

// closeSequences has others' calls of nextval and setval wait until the migration ends, as they do in PostgreSQL.
func (d *change) closeSequences(sequences ...*catalog.Table) {
	next := d.Committed()
	for _, t := range sequences {
		if theirs := catalog.Get[*catalog.Table](next, t.ID); theirs != nil && !theirs.Closed() && !d.temporary(t) {
			next = next.WithPendingElement(t.ID, catalog.PendingElement{Closed: true})
		}
	}
	if next != d.Committed() {
		check(d.Announce(next))
	}
}

// restartSequencesOf is TRUNCATE's RESTART IDENTITY.
func (d *change) restartSequencesOf(tables []catalog.ID) {
	var owned []*catalog.Table
	for _, t := range d.tables() {
		if t.Kind == catalog.Sequence && slices.Contains(tables, t.Sequence.OwnerTable) {
			d.mustOwn(t)
			d.editSequence(t.ID, func(t *catalog.Table) { t.Sequence.Restart(t.Sequence.Start) })
			owned = append(owned, t)
		}
	}
	if !d.Alone() {
		d.closeSequences(owned...)
	}
}

// checkPosition fails if new limits leave out the value that a sequence has reached, and it does not restart.
func (d *change) checkPosition(old *catalog.Table, def *catalog.SequenceDef) {
	was := old.Sequence
	if was.Increment == 0 || def.Generation != was.Generation || def.Min <= was.Min && def.Max >= was.Max {
		return
	}
	d.closeSequences(old)
	last, _, err := d.SequenceState(old)
	check(err)
	if last < def.Min || last > def.Max {
		fail(sqlerr.InvalidParameterValue, "the sequence's last value (%d) must lie between MINVALUE (%d) and MAXVALUE (%d)",
			last, def.Min, def.Max)
	}
}

func setNumbers(def *catalog.SequenceDef, given map[string]*pg.DefElem, t *types.Type) {
	fresh := def.Increment == 0
	// number applies an option. Its default applies if it says so, or if it is absent and reset is true.
	number := func(name string, field *int64, byDefault int64, reset bool) {
		switch option := given[name]; {
		case option.GetArg().GetInteger() != nil:
			*field = int64(option.Arg.GetInteger().Ival)
		case option.GetArg() != nil:
			var err error
			if *field, err = strconv.ParseInt(option.Arg.GetFloat().GetFval(), 10, 64); err != nil {
				fail(sqlerr.NumericValueOutOfRange, "value %q is out of range for type bigint", option.Arg.GetFloat().GetFval())
			}
		case option != nil || reset:
			*field = byDefault
		}
	}
	oldLowest := int64(math.MinInt64)
	oldHighest := int64(math.MaxInt64)
	if !fresh {
		oldLowest, oldHighest = types.ByOID(def.TypeOID).IntRange()
	}
	if t != nil {
		def.TypeOID = t.OID
	}
	lowest, highest := types.ByOID(def.TypeOID).IntRange()
	number("increment", &def.Increment, 1, fresh)
	number("cache", &def.Cache, 1, fresh)
	if def.Increment > 0 {
		if def.Min == oldLowest && !fresh {
			def.Min = lowest
		}
		number("minvalue", &def.Min, 1, fresh)
		number("maxvalue", &def.Max, highest, fresh || def.Max == oldHighest)
		number("start", &def.Start, def.Min, fresh)
	} else {
		number("minvalue", &def.Min, lowest, fresh || def.Min == oldLowest)
		if def.Max == oldHighest && !fresh {
			def.Max = highest
		}
		number("maxvalue", &def.Max, -1, fresh)
		number("start", &def.Start, def.Max, fresh)
	}
	restarts := fresh || given["restart"] != nil
	if restarts {
		def.Restart(def.Start)
		number("restart", &def.First, def.Start, false)
	}
	switch {
	case def.Increment == 0:
		fail(sqlerr.InvalidParameterValue, "INCREMENT must not be zero")
	case def.Cache < 1:
		fail(sqlerr.InvalidParameterValue, "CACHE (%d) must be greater than zero", def.Cache)
	case def.Min < lowest || def.Max > highest:
		fail(sqlerr.InvalidParameterValue, "MINVALUE or MAXVALUE is out of range for sequence data type %s", types.ByOID(def.TypeOID))
	case def.Min >= def.Max:
		fail(sqlerr.InvalidParameterValue, "MINVALUE (%d) must be less than MAXVALUE (%d)", def.Min, def.Max)
	case def.Start < def.Min || def.Start > def.Max || restarts && (def.First < def.Min || def.First > def.Max):
		fail(sqlerr.InvalidParameterValue, "START and RESTART values must lie between MINVALUE (%d) and MAXVALUE (%d)", def.Min, def.Max)
	}
}
