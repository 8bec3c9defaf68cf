package session

import (
	"errors"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/kv"
	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ordering"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/sqlerr"
)

// Some of the modes of LOCK TABLE, as PostgreSQL numbers them.
const accessShareMode, rowShareMode, rowExclusiveMode, shareMode = 1, 2, 3, 5

// lockPrivileges each allow every mode.
const lockPrivileges = access.Update | access.Delete | access.Truncate

// lockTables counts as a use of the tables, up to ROW EXCLUSIVE mode. Those who ask for a stronger one take turns with each
// other. From SHARE up, they keep others out too: see package ordering.
func (s *Session) lockTables(n *pg.LockStmt, at *step) error {
	if !s.inBlock(at) {
		return sqlerr.New(sqlerr.NoActiveSQLTransaction, "LOCK TABLE can only be used in transaction blocks")
	}
	for _, rel := range n.Relations {
		needs, err := resolved(s, func() ([]access.Need, error) { return s.lockedWith(rel.GetRangeVar()) })
		if err == nil {
			err = s.permitLock(needs, n.Mode)
		}
		if err != nil {
			return err
		}
		for _, need := range needs {
			tables := []*catalog.Table{need.Object.(*catalog.Table)}
			if rel.GetRangeVar().Inh {
				tables = s.pin.Snapshot().Tree(tables[0])
			}
			if n.Mode <= rowExclusiveMode {
				err = s.lockAsUser(tables, n)
			} else {
				err = s.locks.LockTables(tables, n.Mode, !n.Nowait)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// lockAsUser does what a read, a row's lock or a write would. So a draw before the write is ordered too.
func (s *Session) lockAsUser(tables []*catalog.Table, n *pg.LockStmt) (err error) {
	if s.readsThePast() {
		return nil
	}
	policy := kv.Wait
	if n.Nowait {
		policy = kv.NoWait
	}
	use := ordering.Reads
	if n.Mode >= rowShareMode {
		use = ordering.LocksRows
	}
	for i := 0; i < len(tables) && err == nil; i++ {
		err = s.locks.Enter(tables[i], use, policy)
	}
	if err == nil && n.Mode == rowExclusiveMode && !s.txn.readOnly {
		s.Txn() // so that what follows is not one-shot, whose next run would not come this way
		err = s.locks.PassGates(tables, policy)
	}
	if errors.Is(err, kv.ErrLocked) {
		return ordering.ErrTableLocked(tables[0])
	}
	return err
}

// lockedWith returns the relation with a name, and what it reads if it is a view, each with whose rights count for it.
func (s *Session) lockedWith(name *pg.RangeVar) ([]access.Need, error) {
	table, err := s.Scope().FindTable(name.Schemaname, name.Relname)
	switch {
	case err != nil:
		return nil, err
	case !isLockable(table):
		return nil, sqlerr.New(sqlerr.WrongObjectType, "cannot lock relation %q", table.Name)
	case table.Kind != catalog.View:
		return []access.Need{{Object: table}}, nil
	}
	scope := s.Scope()
	scope.UserID = 0 // what a policy reads is not locked
	from := []*pg.Node{{Node: &pg.Node_RangeVar{RangeVar: name}}}
	query := &pg.SelectStmt{FromClause: from, Op: pg.SetOperation_SETOP_NONE}
	p, err := plan.Statement(plan.Options{Scope: scope}, &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: query}})
	if err != nil {
		return nil, err
	}
	for _, t := range p.Uses { // a plan lists no need for what admin's views read
		p.Needs = append(p.Needs, access.Need{Object: t, ViewOwner: catalog.OwnerRole})
	}
	return slices.DeleteFunc(p.Needs, func(need access.Need) bool {
		t, _ := need.Object.(*catalog.Table)
		return t == nil || t != table && (!isLockable(t) || catalog.IsSystem(t))
	}), nil
}

func isLockable(t *catalog.Table) bool {
	return t.Kind == catalog.View || t.Kind == catalog.Virtual || t.Kind == catalog.Stored && !t.IsMaterialized()
}

// permitLock checks even admin's lock if it goes through another role's view, which can do no more than its owner may.
func (s *Session) permitLock(needs []access.Need, mode int32) error {
	check := func() error { return s.mayLock(needs, mode) }
	if slices.ContainsFunc(needs, func(need access.Need) bool { return need.ViewOwner != 0 && need.ViewOwner != catalog.OwnerRole }) {
		return s.login.permitEvenAdmin(nil, check)
	}
	return s.login.permit(check)
}

// mayLock returns an error unless there is, for each relation, one of the privileges that allow a mode.
func (s *Session) mayLock(needs []access.Need, mode int32) error {
	enough := lockPrivileges
	switch mode {
	case accessShareMode:
		enough = access.Select
	case rowExclusiveMode:
		enough |= access.Insert
	}
	in := s.pin.Snapshot()
	for _, need := range needs {
		role := s.login.role()
		if need.ViewOwner != 0 {
			role = catalog.Get[*catalog.Role](in, need.ViewOwner)
		}
		if access.Held(in, role, need.Object)&enough == 0 {
			return access.Check(in, role, access.Need{Object: need.Object, Privileges: enough})
		}
	}
	return nil
}
