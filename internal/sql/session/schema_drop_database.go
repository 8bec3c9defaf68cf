package session

import (
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/base/sleep"
	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
	"regionfast/internal/sql/monitor"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/sqlerr"
)

// As in PostgreSQL, DROP DATABASE gives the sessions that are just leaving five seconds.
const (
	vacateFor   = 5 * time.Second
	vacateEvery = 100 * time.Millisecond
)

// vacateDatabase waits until no session of any live node is connected to a database that is to be dropped. With FORCE
// it ends those sessions. It runs before the catalog is locked, so that the wait holds up no other schema change.
func (sc *schemaChanges) vacateDatabase(drop *pg.DropdbStmt) error {
	s := sc.s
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
	if err := access.CheckOwner(s.pin.Snapshot(), s.login.role(), database); err != nil {
		return err
	}
	for began := time.Now(); ; {
		users, allAnswered := sc.sessionsOf(database.ID)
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
			if err := sc.terminateAll(users); err != nil {
				return err
			}
		}
		if err := sleep.For(s.env.Context, vacateEvery); err != nil {
			return err
		}
	}
}

// dropDatabase runs the statement, and drops the database's replication slots with it.
func (sc *schemaChanges) dropDatabase(statement *pg.Node, name string) (string, error) {
	s := sc.s
	database := s.Scope().Database(name)
	tag, err := ddl.Run(changer{s}, statement, plan.Options{})
	if err != nil || database == nil {
		return tag, err
	}
	return tag, s.engine.feeds().DropSlotsOf(s.env.Context, s.Txn(), database.ID)
}

// sessionsOf returns a database's sessions, on all live nodes.
func (sc *schemaChanges) sessionsOf(database catalog.ID) (users []monitor.Activity, allAnswered bool) {
	reports, silent := sc.s.presence.gatherReports(sc.s.env.Context, monitor.TopicSessions)
	for _, report := range reports {
		for _, session := range report.Sessions {
			if session.Database == database {
				users = append(users, session)
			}
		}
	}
	return users, silent == nil
}

// terminateAll ends some sessions, if the user has the rights of all their roles. One that it misses is still there at
// the next look.
func (sc *schemaChanges) terminateAll(users []monitor.Activity) error {
	s := sc.s
	in := s.pin.Snapshot()
	for _, user := range users {
		var err error
		if role := catalog.Get[*catalog.Role](in, user.Role); role == nil || role.Superuser {
			err = access.CheckSuperuser(s.login.role(), "end a superuser's session")
		} else {
			err = access.CheckMember(in, s.login.role(), role.ID)
		}
		if err != nil {
			return err
		}
	}
	for _, user := range users {
		_, _ = s.engine.signalAnywhere(s.env.Context, Signal{PID: user.PID, Terminate: true, Role: user.Role})
	}
	return nil
}
