package ddl

import (
	"cmp"
	"slices"
	"strings"

	"regionfast/internal/base"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/types"
)

// A migration cannot read a busy table in its own transaction: some row would have changed before it could commit. So it
// first has the table's other writers obey the index or constraint, as a catalog.PendingElement, and then sees to the old rows in
// other transactions. Where that will not do, it closes the table to those writers, as PostgreSQL always does.

// Migration is what a session does for a schema change outside of its transaction.
type Migration interface {
	// Committed returns the catalog as other transactions have it.
	Committed() *catalog.Snapshot
	// Announce makes a snapshot with more pending elements the committed one, and returns once every writer obeys them.
	Announce(*catalog.Snapshot) error
	// AnnounceView has other transactions wait if they would be told otherwise once a view has some definition.
	AnnounceView(*catalog.Table) error
	// KeepsSnapshot reports whether the transaction cannot move on to see what others do once they have been told.
	KeepsSnapshot() bool
	// Empty reports whether a table has no committed row, without making the transaction rely on that.
	Empty(*catalog.Table) (bool, error)
	// Backfill gives the committed rows their entries in an index that every writer keeps up.
	Backfill(*catalog.Table, *catalog.Index) error
	// Truncating says that the transaction is about to delete all rows of a table, whoever has locked them.
	Truncating(*catalog.Table)
	// Apart runs work that only reads in another transaction, with the same catalog.
	Apart(work func(Session) error) error
}

// shared returns a table as others have it, if they can write the rows that the migration has, and there are any.
func (d *change) shared(t *catalog.Table) *catalog.Table {
	if d.ahead != nil {
		d.expectAtRest(t)
		return nil
	} else if d.KeepsSnapshot() { // it reads the rows itself, and commits only if nobody has written them
		return nil
	}
	theirs := catalog.Get[*catalog.Table](d.Committed(), t.ID)
	if theirs == nil || theirs.Kind != catalog.Stored || theirs.Primary.Number != t.Primary.Number || theirs.Closed() || must(d.Empty(theirs)) {
		return nil
	}
	return theirs
}

// close keeps other writers out of tables until the migration ends.
func (d *change) close(tables ...*catalog.Table) {
	next := d.Committed()
	for _, t := range tables {
		if d.shared(t) != nil {
			next = next.WithPendingElement(t.ID, catalog.PendingElement{Closed: true})
		}
	}
	if next != d.Committed() {
		check(d.Announce(next))
	}
}

// CloseAltered closes those of some tables that the transaction has altered, since it is about to read them whole.
func CloseAltered(s Session, tables []*catalog.Table) error {
	return do(s, func(d *change) {
		d.close(slices.DeleteFunc(slices.Clone(tables), func(t *catalog.Table) bool { return d.Committed().Has(t) })...)
	})
}

// try puts an index or a CHECK in place as a pending element, and reports whether it did. If not, the migration can
// read the rows itself.
func (d *change) try(t *catalog.Table, trial catalog.PendingElement, uses []row.Column) bool {
	if d.shared(t) == nil {
		return false
	}
	// What the migration has written, only it can see.
	possible := !d.holds(t) && d.sameRoutines(trial) && d.sameNames(t, trial, uses) && d.sameReach(trial)
	theirs := d.Scope()
	for _, id := range uses {
		trial.Columns = append(trial.Columns, t.Column(id))
		possible = possible && d.Committed().Type(t.Column(id).TypeOID) != nil
	}
	if possible {
		theirs.Snapshot = d.Committed().WithPendingElement(t.ID, trial)
		possible = plan.Writable(theirs, t.ID)
	}
	if possible {
		check(d.Announce(theirs.Snapshot))
	} else {
		d.close(t)
	}
	return possible
}

// holds reports whether the migration has written or locked anything in a table, or in another of its group.
func (d *change) holds(t *catalog.Table) bool { return slices.ContainsFunc(t.Spans(), d.Txn().Holds) }

// textOf returns all the expressions of a pending element.
func textOf(trial catalog.PendingElement) string {
	text := cmp.Or(trial.Check, new(catalog.Check)).Expr
	if index := trial.Index; index != nil {
		text = index.Where
		for _, key := range index.Keys {
			text += " " + key.Expr
		}
	}
	return strings.TrimSpace(text)
}

// sameNames reports whether the schemas, types and labels that a pending element's expressions may name are the same
// for others, who read that text in the committed catalog. So must the table's row be, if they may use it whole.
func (d *change) sameNames(t *catalog.Table, trial catalog.PendingElement, uses []row.Column) bool {
	if textOf(trial) == "" || trial.Check != nil && trial.Check.ID == 0 { // that one stands for a NOT NULL
		return true
	}
	ours := d.Scope().Snapshot
	theirs := catalog.Get[*catalog.Table](d.Committed(), t.ID)
	if theirs.Parent != t.Parent || len(uses) == len(t.Columns) && !slices.EqualFunc(theirs.Columns, t.Columns, sameColumn) {
		return false
	}
	for _, was := range catalog.All[*catalog.Schema](d.Committed()) {
		if now := catalog.Get[*catalog.Schema](ours, was.ID); now == nil || now.Name != was.Name {
			return false
		}
	}
	names := map[string]bool{}
	for _, was := range userTypes(d.Committed()) {
		names[was.Header().Name] = true
		if !ours.Has(was) && !onlyGainedLabels(was, catalog.Get[*catalog.Enum](ours, was.Header().ID)) {
			return false
		}
	}
	return !slices.ContainsFunc(userTypes(ours), func(now catalog.Object) bool { // a new type may hide another
		return d.Committed().Unborn(now.Header().ID) && names[now.Header().Name]
	})
}

func sameColumn(a, b *catalog.Column) bool {
	return a.ID == b.ID && a.Name == b.Name && a.TypeOID == b.TypeOID && a.TypeMod == b.TypeMod && a.Collation == b.Collation
}

// userTypes returns the enums, domains and composite types.
func userTypes(s *catalog.Snapshot) []catalog.Object {
	return slices.DeleteFunc(catalog.All[catalog.Object](s), func(o catalog.Object) bool {
		_, isEnum := o.(*catalog.Enum)
		t, isTable := o.(*catalog.Table)
		return !isEnum && !(isTable && t.IsType())
	})
}

func onlyGainedLabels(object catalog.Object, now *catalog.Enum) bool {
	was, ok := object.(*catalog.Enum)
	return ok && now != nil && now.Name == was.Name && now.Parent == was.Parent &&
		!slices.ContainsFunc(was.Labels, func(label types.Label) bool { return !slices.Contains(now.Labels, label) })
}

// sameRoutines reports whether a pending element's expressions would call routines that do the same for others as for
// the migration.
func (d *change) sameRoutines(trial catalog.PendingElement) bool {
	text := strings.ToLower(strings.ReplaceAll(textOf(trial), `""`, `"`))
	all := catalog.All[*catalog.Routine](d.Scope().Snapshot)
	theirs := catalog.All[*catalog.Routine](d.Committed())
	named := slices.DeleteFunc(slices.Concat(all, theirs), func(r *catalog.Routine) bool { return !catalog.HasWord(text, r.Name) })
	// A routine may read what the migration has written. Even one that claims to be immutable can.
	mayRead := slices.ContainsFunc(named, func(r *catalog.Routine) bool { return r.Volatility != catalog.Immutable }) ||
		d.Txn().Holds(base.Span{Start: catalog.IdempotencyKeys.Span().End, End: base.MaxKey})
	return len(named) == 0 || !mayRead && slices.Equal(all, theirs)
}

// tryIndex is try for a new index, which it then fills.
func (d *change) tryIndex(t *catalog.Table, index *catalog.Index) bool {
	tried := *index
	tried.Building = true
	tried.Clearing = true
	if !d.try(t, catalog.PendingElement{Index: &tried}, index.Uses) {
		return false
	}
	trials := catalog.Get[*catalog.Table](d.Committed(), t.ID).PendingElements
	tried.Clearing = false
	check(d.Announce(d.Committed().WithPendingElement(t.ID, catalog.PendingElement{Index: &tried, Columns: trials[len(trials)-1].Columns})))
	check(d.Backfill(t, index))
	return true
}

// vetCheck runs a check of the rows against a condition.
func (d *change) vetCheck(t *catalog.Table, c catalog.Check, checkRows func(*change)) {
	c.NotValid = true
	c.Adding = true
	d.vet(d.try(t, catalog.PendingElement{Check: &c}, c.Uses), checkRows)
}

// vetKey runs the check of the rows against a foreign key.
func (d *change) vetKey(child *catalog.Table, key catalog.ForeignKey) {
	if d.ahead != nil {
		d.vetKeyAhead(child, &key)
		return
	}
	parent := d.table(key.Parent)
	theirs := d.shared(child)
	written := d.holds(child)
	added := func(id row.Column) bool { return theirs.Column(id) == nil }
	key.NotValid = true
	key.Adding = true
	switch {
	case theirs == nil && !written && must(d.Empty(child)):
	case theirs != nil && !written && !key.MatchFull &&
		slices.ContainsFunc(key.Columns, func(id row.Column) bool { return added(id) && child.Column(id).Missing == nil }):
		return // every row has a NULL there
	case theirs == nil || written || d.holds(parent) || slices.ContainsFunc(key.Columns, added) ||
		!d.committedIndex(parent, key.ParentIndex) || parent.Partitioning != nil:
		d.close(append(d.Scope().Tree(parent), child)...)
	default:
		check(d.Announce(d.Committed().WithPendingElement(child.ID, catalog.PendingElement{ForeignKey: &key}).
			WithPendingElement(parent.ID, catalog.PendingElement{ForeignKey: &key, Child: child.ID})))
		d.vet(true, func(d *change) { d.checkCommittedParents(child, &key) })
		return
	}
	d.checkParents(child, &key)
}

// committedIndex reports whether others have one of a table's indexes, with the same keys.
func (d *change) committedIndex(t *catalog.Table, id catalog.ID) bool {
	_, theirs := d.Committed().Index(id)
	return theirs != nil && theirs.Number == t.Index(id).Number
}

func (d *change) vet(onTrial bool, checkRows func(*change)) {
	if onTrial {
		check(d.Apart(func(s Session) error { return do(s, checkRows) }))
	} else {
		checkRows(d)
	}
}
