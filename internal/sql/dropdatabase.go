package sql

import (
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/base/sleep"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/monitor"
	"regionfast/internal/sql/sqlerr"
)

// As in PostgreSQL, DROP DATABASE gives the sessions that are just leaving five seconds.
const (
	vacateFor   = 5 * time.Second
	vacateEvery = 100 * time.Millisecond
)

// vacateDatabase waits until no session of any live node is connected to a database that is to be dropped. With FORCE
// it ends those sessions. It runs before the catalog is locked, so that the wait holds up no other schema change.
func (s *Session) vacateDatabase(drop *pg.DropdbStmt) error {
	force := false
	for _, option := range drop.Options {
		if name := option.GetDefElem().GetDefname(); name != "force" {
			return sqlerr.New(sqlerr.SyntaxError, "unrecognized DROP DATABASE option %q", name)
		}
		force = true
	}
	if err := s.mayWrite("DROP DATABASE"); err != nil {
		return err
	}
	if err := s.pin.Freshen(s.env.Context); err != nil {
		return err
	}
	database := s.Scope().Database(drop.Dbname)
	if database == nil || database.ID == s.database || database.ID == catalog.TemplateDatabase {
		return nil // package ddl has the error for each
	}
	for began := time.Now(); ; {
		users, allAnswered := s.sessionsOf(database.ID)
		if len(users) == 0 && allAnswered {
			return nil
		}
		if time.Since(began) > vacateFor {
			inUse := sqlerr.New(sqlerr.ObjectInUse, "database %q is being accessed by other users", database.Name)
			if len(users) == 0 {
				return inUse.WithDetail("A node did not say which databases its sessions use.")
			}
			return inUse.WithDetail("Sessions that are using the database: %d.", len(users))
		}
		if force {
			s.terminateAll(users)
		}
		if err := sleep.For(s.env.Context, vacateEvery); err != nil {
			return err
		}
	}
}

// sessionsOf returns the process ids of a database's sessions, on all live nodes.
func (s *Session) sessionsOf(database catalog.ID) (pids []uint32, allAnswered bool) {
	reports, silent := s.gatherReports(monitor.TopicSessions)
	for _, report := range reports {
		for _, session := range report.Sessions {
			if session.Database == database {
				pids = append(pids, session.PID)
			}
		}
	}
	return pids, silent == nil
}

// terminateAll ends sessions for a superuser. One that it misses is still there at the next look.
func (s *Session) terminateAll(pids []uint32) {
	for _, pid := range pids {
		_, _ = s.signal(Signal{PID: pid, Terminate: true, Role: s.roleID(), Superuser: true})
	}
}
