package ddl

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
)

// A change that must look at every row of a busy table cannot be one transaction: some row would have
// changed before it could commit. So it is three steps, of which only the first and last change the catalog:
//
//  1. Begin adds an index as Building, or a constraint as NotValid. Its fence makes every writer obey it.
//  2. The rows that were already there are indexed (by the session, in chunks) or checked (by Check).
//  3. Finish lets queries rely on it or, if a row was at fault, removes it.
//
// If the node dies on the way, the catalog says what is Unfinished, and any node can do steps 2 and 3.

// Job is an online change that has begun.
type Job struct {
	Table   catalog.ID
	ID      catalog.ID // of the index or constraint; 0 if there is nothing more to do
	Index   bool
	NotNull bool // for SET NOT NULL, whose constraint is a CHECK that stands in for it meanwhile
	keep    bool // the constraint was there before, and stays even if rows violate it
}

// ErrGone means that another schema change has interfered with a Job.
var ErrGone = sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "another statement dropped or rewrote what was being built")

// Online reports whether Begin takes a statement, and returns its tag.
func Online(n *pg.Node) (tag string, ok bool) {
	_, tag = handler(n)
	commands := n.GetAlterTableStmt().GetCmds()
	if len(commands) != 1 {
		return tag, n.GetIndexStmt() != nil
	}
	switch command := commands[0].GetAlterTableCmd(); command.Subtype {
	case pg.AlterTableType_AT_AddConstraint:
		return tag, command.Def.GetConstraint().Contype != pg.ConstrType_CONSTR_PRIMARY
	case pg.AlterTableType_AT_ValidateConstraint, pg.AlterTableType_AT_SetNotNull:
		return tag, true
	}
	return tag, false
}

// Begin is the first step.
func Begin(s Session, n *pg.Node) (job Job, err error) {
	err = do(s, func(d *change) {
		if index := n.GetIndexStmt(); index != nil {
			job = Job{ID: d.createIndex(index, true), Table: d.find(namesOf(index.Relation), catalog.Stored, false).ID, Index: true}
			return
		}
		var later []catalog.ID
		alter := n.GetAlterTableStmt()
		d.later = &later
		if d.alterTable(alter); later == nil {
			return
		}
		t, command := d.find(namesOf(alter.Relation), catalog.Stored, false), alter.Cmds[0].GetAlterTableCmd()
		job = Job{Table: t.ID, ID: later[0], Index: t.Index(later[0]) != nil, keep: command.Subtype == pg.AlterTableType_AT_ValidateConstraint}
		if command.Subtype == pg.AlterTableType_AT_SetNotNull {
			job.NotNull = true
		}
		if !job.Index && !job.keep {
			d.edit(t.ID, func(t *catalog.Table) {
				if c, key := constraintByID(t, job.ID); c != nil {
					c.Adding, c.ForNotNull = true, job.NotNull
				} else {
					key.Adding = true
				}
			})
		}
	})
	return job, err
}

// Unfinished returns the jobs that have begun and not finished. A VALIDATE CONSTRAINT is not among them, as
// it changes nothing before its last step.
func Unfinished(s *catalog.Snapshot) (jobs []Job) {
	for _, t := range catalog.All[*catalog.Table](s) {
		for _, index := range t.Indexes {
			if index.Building {
				jobs = append(jobs, Job{Table: t.ID, ID: index.ID, Index: true})
			}
		}
		for _, c := range t.Checks {
			if c.Adding {
				jobs = append(jobs, Job{Table: t.ID, ID: c.ID, NotNull: c.ForNotNull})
			}
		}
		for _, key := range t.ForeignKeys {
			if key.Adding {
				jobs = append(jobs, Job{Table: t.ID, ID: key.ID})
			}
		}
	}
	return jobs
}

// notNullColumn returns the column of a SET NOT NULL's stand-in.
func notNullColumn(t *catalog.Table, job Job) *catalog.Column {
	c, _ := constraintByID(t, job.ID)
	return t.Column(c.Uses[0])
}

func (d *change) subject(job Job) (t *catalog.Table, name string) {
	if t = d.table(job.Table); t != nil {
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

// Check is the second step for a constraint. It only reads.
func Check(s Session, job Job) error {
	return do(s, func(d *change) {
		if t, _ := d.subject(job); job.NotNull {
			d.checkNotNull(t, notNullColumn(t, job).Name)
		} else {
			d.checkRows(job.Table, job.ID)
		}
	})
}

// Finish is the third step.
func Finish(s Session, job Job, succeeded bool) error {
	return do(s, func(d *change) {
		t, name := d.subject(job)
		switch {
		case job.Index && succeeded:
			d.edit(t.ID, func(t *catalog.Table) { t.Index(job.ID).Building = false })
		case job.Index && t.Index(job.ID).Building:
			d.dropIndex(t.ID, t.Index(job.ID), name)
		case job.Index:
		case job.NotNull:
			d.edit(t.ID, func(t *catalog.Table) { notNullColumn(t, job).NotNull = notNullColumn(t, job).NotNull || succeeded })
			d.dropConstraint(t, name, false)
		case succeeded:
			d.markValid(t.ID, job.ID)
		case !job.keep:
			d.dropConstraint(t, name, false)
		}
	})
}
