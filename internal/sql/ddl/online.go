package ddl

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/base/exprversion"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/sqlerr"
)

// A change that must look at every row of a busy table cannot be one transaction: some row would have
// changed before it could commit. So a statement that is a transaction by itself is made into steps:
//
//  1. Begin adds an index as Clearing, or a constraint as Adding. For an index, StartWriting follows.
//  2. The rows that were already there are indexed (by the session) or checked (by Check).
//  3. Finish lets queries rely on it or, if a row was at fault, Abandon removes it.
//
// Writers can be one step apart without harm, so the steps are gentle (see catalog.Pin.Gently), and the session waits
// between them until every writer has caught up. If the node dies on the way, the catalog says what is Unfinished,
// and any node can do the rest.

// Job is an online change that has begun.
type Job struct {
	Table  catalog.ID
	Parent catalog.ID // of a foreign key
	ID     catalog.ID // of the index or constraint
	Index  bool
	// Rebuilds is the index that a REINDEX gives the new one's entries.
	Rebuilds catalog.ID
	NotNull  row.Column // for SET NOT NULL, whose constraint is a CHECK that stands in for it meanwhile
	Keep     bool       // the constraint was there before, and stays even if rows violate it
}

// ErrGone means that another schema change has interfered with a Job. That may be a node which took the job over while
// its own was stalled, and found a row at fault. Running the statement again then gives that error.
var ErrGone = sqlerr.New(sqlerr.SerializationFailure, "what was being built has been dropped or rewritten").
	WithHint("Another statement did that, or a node that took the change over. The change was not made. Retry it.")

// Online reports whether Begin takes a statement, and returns its tag.
func Online(n *pg.Node) (tag string, ok bool) {
	_, tag = handler(n)
	commands := n.GetAlterTableStmt().GetCmds()
	if len(commands) != 1 {
		return tag, n.GetIndexStmt() != nil || n.GetReindexStmt() != nil
	}
	switch command := commands[0].GetAlterTableCmd(); command.Subtype {
	case pg.AlterTableType_AT_AddConstraint:
		c := command.Def.GetConstraint()
		return tag, c.Contype != pg.ConstrType_CONSTR_PRIMARY && (c.Contype != pg.ConstrType_CONSTR_UNIQUE || !c.Deferrable)
	case pg.AlterTableType_AT_ValidateConstraint, pg.AlterTableType_AT_SetNotNull:
		return tag, true
	}
	return tag, false
}

// Begin is the first step. For an empty table it is the only one, and there are no jobs. Only a REINDEX has several.
func Begin(s Session, n *pg.Node) (jobs []Job, err error) {
	if reindex := n.GetReindexStmt(); reindex != nil {
		err = do(s, func(d *change) {
			d.rebuilds = &jobs
			d.reindex(reindex)
		})
		return jobs, err
	}
	job, err := beginOne(s, n)
	if job.ID != 0 {
		jobs = []Job{job}
	}
	return jobs, err
}

func indexJob(t *catalog.Table, index *catalog.Index) Job {
	return Job{Table: t.ID, ID: index.ID, Index: true, Rebuilds: index.Replaces}
}

func beginOne(s Session, n *pg.Node) (job Job, err error) {
	err = do(s, func(d *change) {
		index := n.GetIndexStmt()
		alter := n.GetAlterTableStmt()
		t, _ := d.Scope().FindRelation(d.split(namesOf(cmp.Or(index.GetRelation(), alter.GetRelation()))))
		if t == nil || catalog.IsSystem(t) || t.Partitioning != nil ||
			d.shared(t) == nil && !slices.ContainsFunc(t.Indexes, func(x *catalog.Index) bool { return x.Building }) {
			run, _ := handler(n)
			run(d)
			return
		} else if index != nil {
			job = Job{Table: t.ID, ID: d.createIndex(index, true), Index: true}
			return
		}
		var later []catalog.ID
		d.later = &later
		d.alterTable(alter)
		if later == nil {
			return
		}
		d.edit(t.ID, func(t *catalog.Table) {
			command := alter.Cmds[0].GetAlterTableCmd().Subtype
			job = Job{Table: t.ID, ID: later[0], Index: t.Index(later[0]) != nil, Keep: command == pg.AlterTableType_AT_ValidateConstraint}
			if c, key := constraintByID(t, job.ID); key != nil {
				key.Adding = key.Adding || !job.Keep
				job.Parent = key.Parent
			} else if c != nil && !job.Keep {
				c.Adding = true
				c.ForNotNull = command == pg.AlterTableType_AT_SetNotNull
				if c.ForNotNull {
					job.NotNull = c.Uses[0]
				}
			}
		})
	})
	return job, err
}

// StartWriting ends the Clearing of an index.
func StartWriting(s Session, job Job) error {
	return do(s, func(d *change) {
		t, _ := d.subject(job)
		awaitsRecords := plan.AwaitsRecords(d.Scope(), t, t.Index(job.ID))
		if !awaitsRecords && !t.Index(job.ID).Clearing {
			return
		}
		d.edit(t.ID, func(t *catalog.Table) {
			index := t.Index(job.ID)
			index.Clearing = false
			if awaitsRecords { // an earlier release has begun the build, and nothing says whose its entries are
				t.LastIndex++
				index.Number = t.LastIndex
				index.Recorded = true
			}
		})
	})
}

// Unfinished returns the jobs that have begun and not finished. A VALIDATE CONSTRAINT is not among them, as
// it changes nothing before its last step.
func Unfinished(s *catalog.Snapshot) (jobs []Job) {
	for _, t := range catalog.All[*catalog.Table](s) {
		for _, index := range t.Indexes {
			if index.Building && !index.Filled {
				jobs = append(jobs, indexJob(t, index))
			}
		}
		for _, c := range t.Checks {
			if c.Adding && c.ForNotNull {
				jobs = append(jobs, Job{Table: t.ID, ID: c.ID, NotNull: c.Uses[0]})
			} else if c.Adding {
				jobs = append(jobs, Job{Table: t.ID, ID: c.ID})
			}
		}
		for _, key := range t.ForeignKeys {
			if key.Adding {
				jobs = append(jobs, Job{Table: t.ID, Parent: key.Parent, ID: key.ID})
			}
		}
	}
	return jobs
}

// Unrecorded returns those of a table's finished indexes that wait for their entry records: see catalog.Index.Recorded.
func Unrecorded(s *catalog.Snapshot, t *catalog.Table) (indexes []*catalog.Index) {
	for _, index := range t.Indexes {
		in := catalog.Scope{Snapshot: s, DatabaseID: catalog.Get[*catalog.Schema](s, t.Parent).Parent}
		if !index.Building && plan.AwaitsRecords(in, t, index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (d *change) subject(job Job) (t *catalog.Table, name string) {
	t = d.table(job.Table)
	if t != nil {
		if c, key := constraintByID(t, job.ID); c != nil {
			return t, c.Name
		} else if key != nil {
			return t, key.Name
		} else if index := t.Index(job.ID); index != nil {
			return t, index.Name
		}
	}
	panic(failure{ErrGone})
}

// Checked is the rows that Check has seen: each table's ID, and its primary index's number, which a rewrite changes. It
// begins with the catalog's Leaps, since an unsafe recovery changes the rows too, and with the Rules that they passed by.
type Checked []uint32

// ErrRewritten means that a table was rewritten after Check. A rewrite does not obey a constraint that is not yet
// valid, so the new rows must be checked. An index whose table was rewritten during its backfill is filled again too.
var ErrRewritten = sqlerr.New(sqlerr.SerializationFailure, "other statements kept rewriting the table being checked")

// rowsOf returns the rows on which a job's constraint depends.
func (d *change) rowsOf(job Job) (rows Checked) {
	rows = append(rows, uint32(d.Scope().Leaps()), uint32(d.Scope().Rules()))
	for _, id := range []catalog.ID{job.Table, job.Parent} {
		if t := d.table(id); t != nil {
			for _, part := range d.Scope().Tree(t) {
				rows = append(rows, uint32(part.ID), part.Primary.Number)
			}
		}
	}
	return rows
}

// Check is the second step for a constraint. It only reads.
func Check(s Session, job Job) (checked Checked, err error) {
	err = do(s, func(d *change) {
		checked = d.rowsOf(job)
		if t, _ := d.subject(job); job.NotNull != 0 {
			d.checkNotNull(t, t.Column(job.NotNull).Name)
		} else if _, key := constraintByID(t, job.ID); key != nil {
			d.checkCommittedParents(t, key)
		} else {
			d.checkRows(job.Table, job.ID)
		}
	})
	return checked, err
}

// Finish is the third step.
func Finish(s Session, job Job, checked Checked) error {
	return do(s, func(d *change) {
		switch t, name := d.subject(job); {
		case job.Rebuilds != 0 && t.Index(job.ID).Expressions == exprversion.Current:
			d.edit(t.ID, func(t *catalog.Table) { t.Index(job.ID).Filled = true })
		case job.Rebuilds != 0:
			d.edit(t.ID, func(t *catalog.Table) { t.HandOverEntries(t.Index(job.ID)) })
		case job.Index:
			d.edit(t.ID, func(t *catalog.Table) { t.Index(job.ID).Building = false })
		case !slices.Equal(checked, d.rowsOf(job)):
			check(ErrRewritten)
		case job.NotNull != 0:
			d.edit(t.ID, func(t *catalog.Table) { t.Column(job.NotNull).NotNull = true })
			d.dropConstraint(t, name, false)
		default:
			d.markValid(t.ID, job.ID)
		}
	})
}

// Origin returns that of the index or the CHECK which a job adds to its table, or nil.
func (job Job) Origin(t *catalog.Table) *catalog.Origin {
	if index := t.Index(job.ID); index != nil {
		return index.Origin
	}
	if c, _ := constraintByID(t, job.ID); c != nil {
		return c.Origin
	}
	return nil
}

// Finished reports whether a job has come to its end, on this node or another.
func (job Job) Finished(s *catalog.Snapshot) bool {
	t := catalog.Get[*catalog.Table](s, job.Table)
	if t != nil && t.Index(job.ID) != nil && t.Index(job.ID).Filled {
		return true
	} else if job.Rebuilds != 0 { // a DROP of the index or the table counts as coming after it
		return t == nil || t.Index(job.ID) == nil && (t.Index(job.Rebuilds) == nil || t.Index(job.Rebuilds).EntriesOf >= job.ID)
	} else if t == nil {
		return false
	}
	c, key := constraintByID(t, job.ID)
	if index, column := t.Index(job.ID), t.Column(job.NotNull); index != nil {
		return !index.Building
	} else if column != nil {
		return c == nil && column.NotNull
	}
	return c != nil && !c.NotValid || key != nil && !key.NotValid
}

// Abandon removes what a job has made, unless it is Finished.
func Abandon(s Session, job Job) error {
	if job.Keep || job.Finished(s.Scope().Snapshot) {
		return nil
	}
	return do(s, func(d *change) {
		if t, name := d.subject(job); job.Index {
			d.dropIndex(t.ID, t.Index(job.ID), name)
		} else {
			d.dropConstraint(t, name, false)
		}
	})
}
