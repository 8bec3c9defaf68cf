package sql

import (
	"maps"
	"slices"
	"sync"
	"time"

	"regionfast/internal/sql/access"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// This file is pg_stat_activity and the functions that stop a session. They know this node's sessions only.

// roster is a node's open sessions.
type roster struct {
	mu   sync.Mutex
	byID map[uint32]*Session
}

func (r *roster) add(s *Session) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byID == nil {
		r.byID = map[uint32]*Session{}
	}
	r.byID[s.id] = s
}

func (r *roster) remove(s *Session) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.byID, s.id)
}

func (r *roster) find(id uint32) *Session {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.byID[id]
}

func (r *roster) all() []*Session {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Collect(maps.Values(r.byID))
}

// activity is what other sessions may know of one. Session.mu guards it.
type activity struct {
	statement              *statement // the running one, or the last
	status                 byte
	application            string
	opened, began, queried time.Time // the session, the transaction (if any), and the statement's batch
	terminate              func()
}

// publish shows other sessions the transaction's state, and a statement unless that is nil.
func (s *Session) publish(st *statement) {
	s.mu.Lock()
	defer s.mu.Unlock()
	a := &s.activity
	if a.status, a.began = s.Status(), (time.Time{}); s.txn.open {
		a.began = s.env.TxnTime
	}
	if st != nil {
		a.statement, a.queried = st, s.env.StatementTime
	} else {
		a.application, _ = s.settings.current.Get("application_name")
	}
}

// OnTerminate says how pg_terminate_backend, from another goroutine, ends the session's connection.
func (s *Session) OnTerminate(terminate func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.activity.terminate = terminate
}

func init() {
	const id = catalog.InformationSchema - 1
	catalog.RegisterVirtual(catalog.PgCatalog, id, "pg_stat_activity", []types.Field{
		{Name: "datid", Type: types.Oid}, {Name: "datname", Type: types.Name}, {Name: "pid", Type: types.Int4},
		{Name: "usesysid", Type: types.Oid}, {Name: "usename", Type: types.Name}, {Name: "application_name", Type: types.Text},
		{Name: "backend_start", Type: types.Timestamptz}, {Name: "xact_start", Type: types.Timestamptz}, {Name: "query_start", Type: types.Timestamptz},
		{Name: "state", Type: types.Text}, {Name: "query", Type: types.Text}, {Name: "backend_type", Type: types.Text},
	}, activityRows)
	builtin.Register(
		signal("pg_cancel_backend", (*Session).Cancel),
		signal("pg_terminate_backend", func(target *Session) {
			target.mu.Lock()
			terminate := target.activity.terminate
			target.mu.Unlock()
			if terminate != nil {
				terminate()
			}
		}),
	)
}

var idleStates = map[byte]string{'I': "idle", 'T': "idle in transaction", 'E': "idle in transaction (aborted)"}

func activityRows(env *types.Env, emit func([]types.Value) error) error {
	viewer, text := env.Session.(*Session), types.NewString
	moment := func(t time.Time) types.Value {
		if t.IsZero() {
			return types.Null
		}
		return types.NewTimestamptz(t)
	}
	for _, s := range viewer.engine.roster.all() {
		s.mu.Lock()
		a, running := s.activity, s.running
		s.mu.Unlock()
		state, query, database := idleStates[a.status], "", types.Null
		if running {
			state = "active"
		}
		switch {
		case viewer.mayOversee(s) != nil:
			query = "<insufficient privilege>"
		case a.statement != nil && a.statement.secret:
			query = "<a statement that may hold a password>"
		case a.statement != nil:
			query = types.FirstChars(a.statement.source, 1024)
		}
		if d := catalog.Get[*catalog.Database](viewer.pin.Snapshot(), s.database); d != nil {
			database = text(d.Name)
		}
		err := emit([]types.Value{types.NewInt(int64(s.database)), database, types.NewInt(int64(s.id)), types.NewInt(int64(s.roleID)), text(s.user),
			text(a.application), moment(a.opened), moment(a.began), moment(a.queried), text(state), text(query), text("client backend")})
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Session) mayOversee(other *Session) error {
	if other.roleID == s.roleID {
		return nil
	}
	return access.CheckSuperuser(s.role(), "stop another role's session")
}

func signal(name string, send func(target *Session)) builtin.Func {
	return function(name, builtin.Volatile, types.Bool, of(types.Int4), func(s *Session, args []types.Value) (types.Value, error) {
		target := s.engine.roster.find(uint32(args[0].Int()))
		if target == nil {
			s.warn(sqlerr.Warning, "PID %d is not a session of this node", args[0].Int())
			return types.NewBool(false), nil
		}
		err := s.mayOversee(target)
		if err == nil {
			err = s.cannotRepeat()
		}
		if err == nil {
			send(target)
		}
		return types.NewBool(true), err
	})
}
