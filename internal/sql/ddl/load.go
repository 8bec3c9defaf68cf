package ddl

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/types"
)

// A table that is too large to be rewritten by one commit is copied into a space of its own: see catalog.Load.

// Loading is what a session does for such a table.
type Loading interface {
	// Large reports whether a table has enough committed rows for that.
	Large(*catalog.Table) (bool, error)
	// Huge reports whether it has so many that one commit may not do.
	Huge(*catalog.Table) (bool, error)
	// ReliesOnEmpty reports whether the transaction commits only if no other has given a table any row.
	ReliesOnEmpty(*catalog.Table) bool
	// MayBeFed reports whether a change feed may send a table.
	MayBeFed(*catalog.Table) bool
	// IsWritten reports whether other transactions have written a table's rows in the last few seconds.
	IsWritten(*catalog.Table) (bool, error)
	// LockOutWriters locks some tables until the transaction ends, and then moves it to the present catalog. It waits for
	// the writers under way only briefly.
	LockOutWriters([]*catalog.Table) error
	// CopyPlacement gives a table the splits and homes that it had under other keys, of the same form.
	CopyPlacement(from, to *catalog.Table) error
	// BeginLoad reserves a space for each of some tables, until the transaction ends, and returns the first.
	BeginLoad(...*catalog.Table) (space uint32, _ error)
	// BeginIndexLoad reserves the number of a new index in the same way.
	BeginIndexLoad(*catalog.Table) (number uint32, _ error)
	// IsLoading reports whether a table is in such a space, where no other transaction can see it.
	IsLoading(*catalog.Table) bool
	// RelyOn lets the transaction commit only if no other writes some tables' rows from now on. It fails if anything that
	// the transaction has relied on so far has changed.
	RelyOn(...*catalog.Table) error
	// EachPage reads the committed rows or entries of an index, without making the transaction rely on them.
	EachPage(x *catalog.Index, order PageOrder, visit func([]kv.Pair) error) error
	// AllHaveParents reports true only if a foreign key that all writers obey holds for a table's committed rows.
	AllHaveParents(catalog.Scope, *catalog.Table, *catalog.ForeignKey) (bool, error)
	// Fill has produce run a plan that inserts into a table whose keys are new, any number of times, and counts its rows.
	// The table may move to a load.
	Fill(p *exec.Plan, produce func(insert func(input []types.Value) error) error) (rows int64, _ error)
	// RunOn runs a plan with some rows as exec.Context.Given.
	RunOn(p *exec.Plan, rows []kv.Pair) error
	// Load does that for each of some pages, but writes into a table that IsLoading, or into such an index.
	Load(from, to *catalog.Table, p *exec.Plan, pages Pages) error
}

// Pages passes all the rows of a table to a function.
type Pages func(order PageOrder, visit func([]kv.Pair) error) error

// PageOrder is how much freedom Pages has.
type PageOrder uint8

// Only with SideBySide is the function called by other goroutines than the caller's.
const (
	InOrder PageOrder = iota
	OneByOne
	SideBySide
)

// pagesOf returns a table's rows as the transaction sees them. It closes the table if that is large.
func (d *change) pagesOf(t *catalog.Table, large bool) Pages {
	theirs := catalog.Get[*catalog.Table](d.Committed(), t.ID)
	if large && theirs != nil && theirs.Primary.Number == t.Primary.Number && !theirs.Closed() &&
		d.ahead == nil { // it was empty just now
		check(d.Announce(d.Committed().WithPendingElement(t.ID, catalog.PendingElement{Closed: true})))
	}
	if large && !d.holds(t) {
		check(d.RelyOn(t))
		return func(order PageOrder, visit func([]kv.Pair) error) error { return d.EachPage(t.Primary, order, visit) }
	}
	return func(_ PageOrder, visit func([]kv.Pair) error) error {
		for rest := t.Primary.Span(); !rest.Empty(); {
			rows, after, err := t.Primary.Scan(d.Env().Context, d.Txn(), rest, 0)
			if err == nil {
				err = visit(rows)
			}
			if err != nil {
				return err
			}
			rest = after
		}
		return nil
	}
}

// rewriteByLoad copies the rows of a table that has been renumbered, and reports false if it leaves that to the caller.
func (d *change) rewriteByLoad(old *catalog.Table, using map[row.Column]*pg.Node) (done bool, _ error) {
	t := d.table(old.ID)
	if !d.isLarge(old) {
		return false, nil
	}
	p := must(plan.RewriteGiven(d.Scope(), old, t, using))
	if !exec.Loadable(p) {
		return false, nil
	} else if d.ahead != nil && d.ahead.rehearsing && p.Effects { // such as a draw from a sequence that is yet to be made
		check(errNotAhead)
	}
	was := catalog.Get[*catalog.Table](d.before.Snapshot, old.ID)
	before := old.LoadedSince(was)
	if before == nil {
		before = &catalog.Loaded{SameRows: was != nil && was.Primary.Number == old.Primary.Number}
	}
	how := catalog.Loaded{NewRows: before.NewRows}
	how.SameRows = before.SameRows && len(using) == 0 && slices.EqualFunc(was.Columns, t.Columns, sameColumn)
	// A feed sends only the differences of one commit.
	if (!how.SameRows || d.holds(old)) && d.MayBeFed(old) && !must(d.Huge(old)) {
		return d.putsOffRewrite(t), nil
	}
	move := func(space uint32) *catalog.Table {
		return d.edit(t.ID, func(t *catalog.Table) { moveTo(t, space, how) })
	}
	load := func() (uint32, error) {
		space := must(d.BeginLoad(t))
		return space, d.loadRows(old, move(space), using, true)
	}
	space, err := d.rewriteAhead(old, t, p, load)
	if space != 0 {
		how.Ended, _ = d.Txn().Observed()
		move(space)
	}
	return true, err
}

func moveTo(t *catalog.Table, space uint32, how catalog.Loaded) {
	how.Space = space
	how.Number = t.Primary.Number
	t.Space = space
	t.Loaded = &how
}

// loadRows copies the rows from an earlier definition of a table into one that IsLoading.
func (d *change) loadRows(old, t *catalog.Table, using map[row.Column]*pg.Node, large bool) error {
	p := must(plan.RewriteGiven(d.Scope(), old, t, using))
	pages := d.pagesOf(old, large)
	if err := d.asRewriter(t, func() error { return d.Load(old, t, p, pages) }); err != nil {
		return err
	}
	for _, index := range t.Indexes {
		d.checkLoaded(t, index)
	}
	return nil
}

// checkLoaded finds the duplicates that a load does not: those of a deferrable constraint, whose entries are neighbours.
func (d *change) checkLoaded(t *catalog.Table, index *catalog.Index) {
	if !index.Deferrable {
		return
	}
	var last, allowed base.Key
	check(d.EachPage(index, InOrder, func(entries []kv.Pair) error {
		for _, e := range entries {
			rowKey := t.RowKeyOf(e.Key, e.Row)
			indexed := e.Key[:len(e.Key)-len(rowKey)+len(t.Primary.Prefix())]
			if indexed == last && indexed != allowed {
				d.checkMayRepeat(t, index, rowKey)
				allowed = indexed
			}
			last = indexed
		}
		return nil
	}))
}

// checkMayRepeat fails unless a NULL excuses a row from a unique constraint.
func (d *change) checkMayRepeat(t *catalog.Table, index *catalog.Index, rowKey base.Key) {
	ops := []kv.Op{t.Primary.Get(rowKey)}
	check(d.Txn().Do(d.Env().Context, ops))
	values := must(t.Values(rowKey, ops[0].Row))
	var key []types.Value
	for _, id := range keyColumns(index) {
		key = append(key, values[t.Ordinal(id)])
	}
	if index.NullsNotDistinct || !slices.ContainsFunc(key, types.Value.IsNull) {
		d.failDuplicated(t, index, key)
	}
}

// fillIndex gives the rows their entries, for a table that others cannot write, or that was empty a moment ago.
func (d *change) fillIndex(t *catalog.Table, index *catalog.Index) {
	p := must(plan.Backfill(d.Scope(), t, index))
	switch {
	case d.IsLoading(t) && exec.Loadable(p):
		d.loadIndex(t, index)
	case d.ahead != nil && d.ahead.rehearsing && (!exec.Loadable(p) || p.UsesRoutine):
		check(errNotAhead)
	case d.ahead != nil && d.isLarge(t):
		d.fillIndexAhead(t, index)
	case d.ahead != nil && d.ahead.rehearsing:
	case d.ahead == nil && exec.Loadable(p) && must(d.Huge(t)): // a new space hides so many entries
		d.rewrite(t, nil)
		check(d.CopyPlacement(t, d.table(t.ID)))
	default:
		check(d.pagesOf(t, false)(InOrder, func(rows []kv.Pair) error {
			return WhileIndexing(d.As(t.OwnerID(), func() error { return d.RunOn(p, rows) }))
		}))
	}
}

func (d *change) loadIndex(t *catalog.Table, index *catalog.Index) {
	p := must(plan.Backfill(d.Scope(), t, index))
	pages := d.pagesOf(t, true)
	check(WhileIndexing(d.As(t.OwnerID(), func() error { return d.Load(t, t, p, pages) })))
	d.checkLoaded(t, index)
}

// ForLoad returns a catalog in which some tables have new and empty keys, in the spaces from one on, for a COPY to fill.
func ForLoad(in *catalog.Snapshot, tables []*catalog.Table, firstSpace uint32) *catalog.Snapshot {
	next := in.Unnoted()
	for i, old := range tables {
		var group *catalog.Area
		if len(in.Unnoted().Group(old.Area())) > 1 {
			group = new(old.Area())
		}
		t := old.Clone()
		giveNewKeys(t, group)
		moveTo(t, firstSpace+uint32(i), catalog.Loaded{NewRows: true})
		next = next.With(t)
	}
	return next
}

// FinishLoad gives tables the definitions that ForLoad has made of earlier ones. It adds any rows that they have.
// If the loaded rows are unchecked, it checks their foreign keys, whose parents the transaction must not have written.
func FinishLoad(s Session, earlier, loaded []*catalog.Table, unchecked bool) error {
	return do(s, func(d *change) {
		for i, t := range loaded {
			d.finishLoad(earlier[i], t, unchecked)
		}
		for _, t := range loaded {
			d.edit(t.ID, func(t *catalog.Table) { t.Loaded.Ended, _ = d.Txn().Observed() })
		}
	})
}

func (d *change) finishLoad(old, t *catalog.Table, unchecked bool) {
	if !d.Scope().Has(old) {
		check(catalog.ErrOutdated)
	}
	hadRows := d.holds(old) || !d.ReliesOnEmpty(old)
	large := hadRows && must(d.Large(old))
	if large && must(d.IsWritten(old)) && must(d.Huge(old)) { // its writers would wait for long
		check(ErrWrittenDuringLoad)
	}
	if hadRows {
		d.close(old)
	}
	// Other tables may have joined or left its group meanwhile, which does not change its own definition.
	inGroup, loadedInGroup := d.sharesArea(old), t.Area() == old.Area()
	if inGroup || loadedInGroup {
		d.Strand(old)
	}
	d.put(t.Clone())
	for i := 0; unchecked && i < len(t.ForeignKeys); i++ {
		parents := d.Scope().Tree(d.table(t.ForeignKeys[i].Parent))
		d.close(parents...)
		check(d.RelyOn(parents...))
		d.checkCommittedParents(d.table(t.ID), t.ForeignKeys[i])
	}
	if hadRows && d.hasRows(old) {
		if d.MayBeFed(old) { // a feed would send them again
			check(errFedRows(old))
		}
		check(d.loadRows(old, d.table(t.ID), nil, large))
	}
	if inGroup && !loadedInGroup {
		d.rewriteIn(d.table(t.ID), new(old.Area()), nil)
	}
}

// checkCommittedParents is checkParents for tables that the transaction has not written, and whose writers cannot break
// the key. The query is then needed only to find the row at fault.
func (d *change) checkCommittedParents(t *catalog.Table, key *catalog.ForeignKey) {
	if !must(d.Large(t)) || !must(d.AllHaveParents(d.Scope(), t, key)) {
		d.checkParents(t, key)
	}
}

// ErrWrittenDuringLoad is for a table that was empty or at rest when a COPY began, and is so no longer.
var ErrWrittenDuringLoad = fmt.Errorf("%w: others wrote the table during a large load; smaller ones can run beside them",
	kv.ErrConflict)

// errFedRows is for a load into a table that has rows, and that a feed may send. That is a conflict only if the table was
// chosen for being empty. A partition need not have been, so a retry would end in the same way.
func errFedRows(t *catalog.Table) error {
	if t.PartitionOf == 0 {
		return ErrWrittenDuringLoad
	}
	return fmt.Errorf("%w: partition %q is published and has rows, so it takes no more than one commit holds",
		kv.ErrTooLarge, t.Name)
}

// hasRows reports whether the transaction sees any row under some definition of a table.
func (d *change) hasRows(t *catalog.Table) bool {
	return must(t.Primary.HasKeys(d.Env().Context, d.Txn()))
}
