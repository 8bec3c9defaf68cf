package ddl

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// A materialized view is a stored table that also has a view's definition. REFRESH gives it new and empty keys, as
// TRUNCATE does, and fills those.
//
// A refresh that is sent by itself reads at a snapshot, and commits later. A transaction that read the old rows in
// between would come both before and after it. So the view is closed meanwhile, even under CONCURRENTLY.

// fillBatch is how many rows a refresh holds before it writes them, unless they come to fillBytes sooner.
const fillBatch, fillBytes = 256, 1 << 20

func (d *change) createMaterialized(s *pg.CreateTableAsStmt) (tag string) {
	view := d.defineView(s.Query, plan.Strings(s.Into.ColNames))
	refuse(d.readsTemporary(view.View), "a materialized view of a temporary table")
	meta, ok := d.newRelation(s.Into.Rel, s.IfNotExists)
	if !ok {
		return "CREATE MATERIALIZED VIEW"
	}
	d.newTable(meta, s.Into.OnCommit)
	d.setAudit(meta.ID, s.Into.Options, false)
	t := d.edit(meta.ID, func(t *catalog.Table) {
		t.Columns = view.Columns
		t.LastColumn = view.LastColumn
		t.View = view.View
		t.View.Unpopulated = s.Into.SkipData
	})
	refuse(must(plan.ViewQuery(d.Scope(), t)).Writes != "", "a materialized view of a query that writes or locks")
	if s.Into.SkipData {
		return "CREATE MATERIALIZED VIEW"
	}
	return fmt.Sprint("SELECT ", d.fillView(t, nil))
}

func (d *change) refresh(s *pg.RefreshMatViewStmt) {
	old, index := d.relation(namesOf(s.Relation), false)
	identifiesRows := func(x *catalog.Index) bool {
		return x.Unique && x.Where == "" && !slices.ContainsFunc(x.Keys, func(k catalog.IndexKey) bool { return k.Expr != "" })
	}
	// The demands of CONCURRENTLY are PostgreSQL's, so that what runs here runs there.
	switch {
	case index != nil || !old.IsMaterialized():
		fail(sqlerr.FeatureNotSupported, "%q is not a materialized view", s.Relation.Relname)
	case !s.Concurrent:
	case old.View.Unpopulated:
		fail(sqlerr.FeatureNotSupported, "CONCURRENTLY cannot be used when the materialized view is not populated")
	case s.SkipData:
		fail(sqlerr.SyntaxError, "CONCURRENTLY and WITH NO DATA options cannot be used together")
	case !slices.ContainsFunc(old.Indexes, identifiesRows):
		check(sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "cannot refresh materialized view %q concurrently", old.Name).
			WithHint("Create a unique index with no WHERE clause on one or more columns of the materialized view."))
	}
	d.replaceKeys(old, []catalog.ID{old.ID})
	t := d.edit(old.ID, func(t *catalog.Table) { t.View.Unpopulated = s.SkipData })
	switch {
	case s.SkipData:
	case old.View.Unpopulated:
		d.fillView(t, nil)
	default:
		d.fillView(t, old)
	}
}

// fillView runs a materialized view's query into it, as its owner, and returns the number of rows.
// Where it can, it reads in a transaction of its own: one that both read a busy table and wrote would seldom commit.
// It then first closes the view's old definition, or if that is nil announces the new one.
func (d *change) fillView(t, old *catalog.Table) (rows int64) {
	owner := t.OwnerID()
	scope := d.Scope()
	scope.UserID = owner
	query := must(plan.ViewQuery(scope, t))
	check(d.As(owner, func() error { return d.Permit(query) }))
	isApart := d.Alone() && !(query.Calls && query.Volatile) // a volatile routine may write
	if isApart && old != nil {
		check(d.Announce(d.Committed().WithPendingElement(old.ID, catalog.PendingElement{Closed: true})))
	} else if isApart {
		check(d.AnnounceView(t))
	}
	produce := func(insert func([]types.Value) error) error {
		batch, bytes := []types.Value{}, 0
		flush := func() error {
			defer func() { batch, bytes = batch[:0], 0 }()
			return d.As(owner, func() error { return insert(batch) })
		}
		keep := func(row []types.Value) error {
			if len(row) == 0 {
				row = []types.Value{types.Null}
			}
			batch = append(batch, row...)
			bytes += exec.SizeOf(row)
			if len(batch) < fillBatch*len(row) && bytes < fillBytes {
				return nil
			}
			return flush()
		}
		read := func(s Session) error {
			if err := s.As(owner, func() error { return s.Run(query, keep) }); err != nil {
				return err
			}
			return flush()
		}
		if isApart {
			return d.Apart(read)
		}
		return read(d.Session)
	}
	store := must(plan.InsertInput(d.Scope(), t))
	check(d.As(owner, func() (err error) { // the end of a load runs the view's code too
		rows, err = d.Fill(store, produce)
		return err
	}))
	return rows
}

// findAs finds a relation of the kind that a statement names.
func (d *change) findAs(names []string, kind pg.ObjectType) *catalog.Table {
	if kind != pg.ObjectType_OBJECT_MATVIEW {
		return d.find(names, relationKinds[kind], false)
	}
	t, index := d.relation(names, false)
	if index != nil || !t.IsMaterialized() {
		fail(sqlerr.WrongObjectType, "%q is not a materialized view", names[len(names)-1])
	}
	return t
}

// findIndexable finds a table or a materialized view.
func (d *change) findIndexable(names []string) *catalog.Table {
	if t, index := d.relation(names, false); index == nil && t.IsMaterialized() {
		return t
	}
	return d.find(names, catalog.Stored, false)
}

// describe returns a relation's kind and name, for a message.
func describe(t *catalog.Table) string {
	if t.IsMaterialized() {
		return "materialized view " + t.Name
	} else if t.Policy != nil {
		return "policy " + t.Policy.Name
	}
	return kindWords[t.Kind] + " " + t.Name
}
