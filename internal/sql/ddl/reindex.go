package ddl

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/base/exprversion"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/settings"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// reindex rebuilds secondary indexes. One is out of date once a function that it calls has been replaced, or after an
// unsafe recovery. A primary key holds the rows themselves, and is left alone.
func (d *change) reindex(s *pg.ReindexStmt) {
	checkReindexOptions(s.Params)
	switch s.Kind {
	case pg.ReindexObjectType_REINDEX_OBJECT_INDEX:
		t, index := d.relation(namesOf(s.Relation), false)
		if index == nil {
			fail(sqlerr.WrongObjectType, "%q is not an index", s.Relation.Relname)
		}
		d.rebuildIndex(t.ID, index)
	case pg.ReindexObjectType_REINDEX_OBJECT_TABLE:
		tree := d.Scope().Tree(d.findIndexable(namesOf(s.Relation)))
		d.rebuildIndexesWhere(func(t *catalog.Table) bool { return slices.Contains(tree, t) })
	case pg.ReindexObjectType_REINDEX_OBJECT_SCHEMA:
		schema := d.ownedSchema(s.Name)
		d.rebuildIndexesWhere(func(t *catalog.Table) bool { return t.Parent == schema.ID })
	default:
		current := catalog.Get[*catalog.Database](d.Scope().Snapshot, d.Scope().DatabaseID)
		if s.Name != "" && d.Scope().Database(s.Name) != current {
			fail(sqlerr.FeatureNotSupported, "can only reindex the currently open database")
		}
		d.mustOwn(d.currentDatabase())
		if s.Kind == pg.ReindexObjectType_REINDEX_OBJECT_DATABASE { // or else SYSTEM, and our catalog has no indexes
			d.rebuildIndexesWhere(func(t *catalog.Table) bool { return !d.temporary(t) })
		}
	}
}

func checkReindexOptions(options []*pg.Node) {
	for _, n := range options {
		switch def := n.GetDefElem(); def.Defname {
		case "verbose", "concurrently":
			must(settings.Bool(def.Defname, optionText(def.Arg)))
		case "tablespace":
			storagePlace(optionText(def.Arg), "")
		default:
			fail(sqlerr.SyntaxError, "unrecognized REINDEX option %q", def.Defname)
		}
	}
}

// isStandaloneReindex reports whether PostgreSQL refuses a REINDEX in a transaction block.
func isStandaloneReindex(s *pg.ReindexStmt) bool {
	return s.Relation == nil || slices.ContainsFunc(s.Params, func(n *pg.Node) bool {
		def := n.GetDefElem()
		on, _ := settings.Bool(def.Defname, optionText(def.Arg))
		return def.Defname == "concurrently" && on
	})
}

func (d *change) rebuildIndexesWhere(chosen func(*catalog.Table) bool) {
	for _, t := range d.tables() {
		if t.Kind == catalog.Stored && t.Partitioning == nil && chosen(t) {
			d.rebuildIndexes(t)
		}
	}
}

func (d *change) rebuildIndexes(t *catalog.Table) {
	for _, index := range t.Indexes {
		if index.Replaces == 0 {
			d.rebuildIndex(t.ID, index)
		}
	}
}

// MendIndex rebuilds a Stale index. Unlike REINDEX, it keeps what the index's routines have returned for each row.
func MendIndex(s Session, table catalog.ID, index *catalog.Index) error {
	return do(s, func(d *change) { d.replaceEntries(table, index, index.Recorded) })
}

// rebuildIndex builds a copy of an index, and then gives the index the copy's entries. It keeps its ID, on which
// constraints may rest.
func (d *change) rebuildIndex(table catalog.ID, index *catalog.Index) {
	if index.Building {
		fail(sqlerr.ObjectInUse, "index %q is still being built", index.Name)
	}
	if t := d.table(table); t.Partitioning != nil {
		for _, part := range d.Scope().Partitions(t) {
			if own := part.CopyOf(index.ID); own != nil {
				d.rebuildIndex(part.ID, own)
			}
		}
		return
	}
	if d.table(table).Primary.ID == index.ID {
		return
	}
	if d.rebuilds != nil && !index.Stale && d.shared(d.table(table)) != nil {
		*d.rebuilds = append(*d.rebuilds, Job{Table: table, Rebuilds: index.ID})
		return
	}
	d.replaceEntries(table, index, false)
}

// replaceEntries is the work of rebuildIndex for one table's own entries, within the statement.
func (d *change) replaceEntries(table catalog.ID, index *catalog.Index, mends bool) {
	rebuilt := d.table(table).Clone().Index(index.ID)
	rebuilt.Replaces = index.ID
	rebuilt.Mends = mends
	d.addIndex(table, rebuilt, true)
	d.edit(table, func(t *catalog.Table) {
		t.HandOverEntries(t.Index(rebuilt.ID)) // a large table may have got new keys
		t.Index(index.ID).Stale = false
		t.Index(index.ID).Unmendable = false
		t.Index(index.ID).Outdated = false
	})
	if index.Deferrable && index.Stale { // its entries allow duplicates, and no writer adds one while it is Stale
		d.vet(!d.holds(d.table(table)), func(d *change) { d.checkDistinct(d.table(table), index) })
	}
}

// BeginRebuild is the first step for one of the jobs of a REINDEX, which have no ID before it. It adds a copy of the index,
// unless that is gone. Others can see the copy, so it has a name of its own, and is no constraint.
func BeginRebuild(s Session, wanted Job) (job Job, err error) {
	err = do(s, func(d *change) {
		t := d.table(wanted.Table)
		if t == nil || t.Index(wanted.Rebuilds) == nil || t.Primary.ID == wanted.Rebuilds {
			return
		}
		rebuilt := t.Clone().Index(wanted.Rebuilds)
		rebuilt.Replaces = rebuilt.ID
		rebuilt.Name = chooseName(rebuilt.Name, nil, "ccnew", func(name string) bool { return d.taken(t.Parent, name) })
		rebuilt.ConstraintID, rebuilt.Model, rebuilt.Comment = 0, 0, ""
		rebuilt.Deferrable, rebuilt.Deferred = false, false
		rebuilt.Building, rebuilt.Clearing = true, true
		d.addIndex(t.ID, rebuilt, false)
		job = indexJob(t, rebuilt)
	})
	return job, err
}

// BeginLatestCopy is BeginRebuild for a copy that is computed by the latest rules, even if those are not in force. As in
// MendIndex, it starts from what the index's routines have returned.
func BeginLatestCopy(s Session, wanted Job) (Job, error) {
	job, err := BeginRebuild(s, wanted)
	if err != nil || job.ID == 0 {
		return job, err
	}
	return job, do(s, func(d *change) {
		d.edit(job.Table, func(t *catalog.Table) {
			if d.Scope().Rules() == exprversion.Former {
				t.Index(job.ID).Expressions = exprversion.Current
			}
			t.Index(job.ID).Mends = t.Index(job.Rebuilds).Recorded
		})
	})
}

// endRebuilds follows a truncation, which has left a REINDEX nothing to do.
func (d *change) endRebuilds(t *catalog.Table) {
	for _, rebuilt := range t.Indexes {
		if rebuilt.Replaces == 0 {
			continue
		}
		d.edit(t.ID, func(t *catalog.Table) {
			t.Indexes = slices.DeleteFunc(t.Indexes, func(x *catalog.Index) bool { return x.ID == rebuilt.ID })
			if index := t.Index(rebuilt.Replaces); index != nil {
				index.EntriesOf = max(index.EntriesOf, rebuilt.ID)
			}
		})
	}
}

// WithoutCopysName has a duplicate that the copy of an index has met name the index itself.
func WithoutCopysName(err error, t *catalog.Table, built *catalog.Index) error {
	if e, ok := err.(*sqlerr.Error); ok && built.Replaces != 0 && e.Constraint == built.Name && t.Index(built.Replaces) != nil {
		e.Constraint = t.Index(built.Replaces).Name
		return WhileIndexing(e)
	}
	return err
}

// checkDistinct fails if two rows break a deferrable unique constraint.
func (d *change) checkDistinct(t *catalog.Table, index *catalog.Index) {
	var names []string
	conditions := []string{"true"}
	for _, id := range keyColumns(index) {
		names = append(names, catalog.QuoteAlways(t.Column(id).Name))
		if !index.NullsNotDistinct {
			conditions = append(conditions, hasValue(t.Column(id)))
		}
	}
	twice := d.first(t, "SELECT %s FROM ONLY %s WHERE %s GROUP BY %[1]s HAVING pg_catalog.count(*) > 1",
		strings.Join(names, ", "), d.Scope().FullName(t), strings.Join(conditions, " AND "))
	if twice != nil {
		d.failDuplicated(t, index, twice)
	}
}

func (d *change) failDuplicated(t *catalog.Table, index *catalog.Index, key []types.Value) {
	err := sqlerr.New(sqlerr.UniqueViolation, "could not create unique index %q", index.Name)
	err.Constraint = index.Name
	check(err.WithDetail("Key %s is duplicated.", exec.DescribeKey(d.Env(), t, keyColumns(index), key)))
}
