package session

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"regionfast/internal/sql/access"
	"regionfast/internal/sql/budget"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/frontend"
	"regionfast/internal/sql/monitor"
	"regionfast/internal/sql/ordering"
	"regionfast/internal/sql/placing"
	"regionfast/internal/sql/settings"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// Session is one connection's state. Only Cancel may be called concurrently with other methods.
//
// It runs statements and controls transactions itself, and holds what all its parts need. All other state belongs to
// one of the owners at its end, and only that owner's files change it. See the package comment.
type Session struct {
	engine   *Engine
	client   frontend.Client
	internal bool // no client has opened it
	id       uint32
	database catalog.ID
	origin   origin

	settings sessionSettings
	initial  settings.Values // what RESET returns to

	txn     transaction
	pin     catalog.Pin
	account budget.Account

	env           types.Env
	run           exec.Context
	execution     execution
	out           output
	bound         boundMethods
	unrepeatables int       // counts the calls of cannotRepeat
	excusedAt     time.Time // see excuseIfLeaseIsSilent

	// The owners.
	batch       batch
	portals     portals
	runner      runner
	login       login
	auditor     auditor
	routines    runningRoutines
	draws       draws
	notifier    notifier
	schema      schemaChanges
	loader      bulkLoader
	replication replication
	upkeep      upkeep
	memory      sessionMemory
	presence    presence
	locks       ordering.Locks
	placer      placing.Placer
}

// boundMethods are methods of the session that it passes on. Binding one allocates, so that is done once.
type boundMethods struct {
	runOnce, emit func() error
	warm          func()
	mayPresume    func(areRandom bool) bool
}

// NewSession opens a session with the parameters of a client's startup message ("user", "database",
// "options", and settings), and tells the client the ParameterStatus values. Errors are *sqlerr.Error.
func (e *Engine) NewSession(ctx context.Context, startup map[string]string, client frontend.Client) (*Session, error) {
	s := e.newSession(client)
	s.login.user = startup["user"]
	s.account.Reclaim = s.memory.reclaim
	s.env.Context = ctx
	s.env.Work = e.config.Scheduler.NewWork(s.bulkLine)
	if err := s.start(startup); err != nil {
		return nil, sqlerr.From(err)
	}
	s.login.superuser = s.BeganAsSuperuser()
	s.settings = settingsOf(s.initial)
	s.batch.reported = s.initial
	s.presence.activity.opened = e.config.WallClock()
	s.presence.publish(nil)
	s.memory.holds.files.Role, s.memory.holds.files.Reclaim = uint32(s.login.loginRole), s.memory.reclaimFiles
	e.sessionList.add(s)
	if err := s.login.checkConnectionLimit(); err != nil {
		s.Close()
		return nil, err
	}
	s.initial.Report(nil, client.ParameterStatus)
	return s, nil
}

func (e *Engine) newSession(client frontend.Client) *Session {
	s := &Session{engine: e, client: client, initial: settings.Defaults()}
	s.settings = settingsOf(s.initial)
	s.login = login{s: s}
	s.auditor = auditor{s: s}
	s.batch = batch{s: s}
	s.portals = portals{s: s, prepared: map[string]*prepared{}}
	s.draws = draws{s: s}
	s.notifier = notifier{s: s}
	s.schema = schemaChanges{s: s}
	s.loader = bulkLoader{s: s}
	s.replication = replication{s: s}
	s.upkeep = upkeep{s: s}
	s.memory.s = s
	s.presence.s = s
	for s.id == 0 || e.sessionList.find(s.id) != nil { // the count goes round
		s.id = processID(e.config.Node, e.sessions.Add(1))
	}
	s.env = types.Env{
		Clock: s.batch.readClock, SettleStatementTime: s.batch.settleStatementTime, Roles: s.login.roles,
		Names: names{s}, Session: s, Memory: &s.account, Rules: e.catalog.Current().Rules(),
	}
	s.origin.nodeStarted = types.NewTimestamptz(e.started).Int()
	s.account.Pool = &e.budget
	s.memory.holds.lasting.Small = true
	s.run = exec.Context{Env: &s.env, Session: s, Mender: &s.login, Freer: lockEnv{s}}
	s.bound = boundMethods{runOnce: s.runOnce, emit: s.emit, warm: s.portals.warmAfterWait, mayPresume: s.runner.mayPresume}
	s.runner.init(s)
	s.pin.Reset(e.catalog)
	s.locks = e.ordering.NewLocks(&s.pin, lockEnv{s})
	s.placer = placing.NewPlacer(e.config.Cluster, &s.pin, placeEnv{s})
	s.presence.viewer = monitor.NewViewer(&s.pin, &s.account, viewEnv{s})
	return s
}

func (s *Session) start(startup map[string]string) (err error) {
	if err := s.login.logIn(); err != nil {
		return err
	}
	name := cmp.Or(startup["database"], s.login.user)
	s.database, err = resolved(s, func() (catalog.ID, error) {
		if database := s.pin.Committed().Database(name); database != nil && database.ID == catalog.DefaultDatabase {
			return database.ID, nil // with no lease, as for admin: see logIn
		}
		if database := s.pin.Snapshot().Database(name); database != nil {
			if database.UnderC {
				s.initial.Force("lc_ctype", "C")
			}
			return database.ID, nil
		}
		return 0, sqlerr.New(sqlerr.InvalidCatalogName, "database %q does not exist", name)
	})
	if err != nil {
		return err
	}
	if err := s.login.permitConnection(); err != nil {
		return err
	}
	s.initial.Force("session_authorization", s.login.user)
	s.login.applyRoleSettings()
	// A space in an option is written with a backslash.
	for _, word := range strings.Fields(strings.ReplaceAll(startup["options"], `\ `, "\x00")) {
		name, value, ok := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(word, "-c"), "--"), "=")
		if ok {
			err = s.setInitial(strings.ReplaceAll(name, "-", "_"), strings.ReplaceAll(value, "\x00", " "))
		} else if word != "-c" {
			err = sqlerr.New(sqlerr.SyntaxError, "invalid command-line argument for server process: %s", word)
		}
		if err != nil {
			return err
		}
	}
	for name, value := range startup {
		if name == "replication" {
			if err := s.replication.startReplication(value); err != nil {
				return err
			}
		} else if !slices.Contains([]string{"user", "database", "options"}, name) {
			if err := s.setInitial(name, value); err != nil {
				return err
			}
		}
	}
	return nil
}

// setInitial sets a parameter that the session starts with.
func (s *Session) setInitial(name, value string) (err error) {
	if settings.Fold(name) == settings.AsOf {
		if value, err = s.resolveAsOf(value); err != nil {
			return err
		}
	}
	if err := s.permitSetting(name, value); err != nil {
		return err
	}
	if settings.Fold(name) == "role" && value != "none" {
		if _, err := resolved(s, func() (*catalog.Role, error) { return access.Assume(s.pin.Snapshot(), s.login.loginRole, value) }); err != nil {
			return err
		}
	}
	return s.initial.Set(name, value)
}

// Status returns what ReadyForQuery would say: 'I', 'T' or 'E'.
func (s *Session) Status() byte {
	switch {
	case s.txn.failed:
		return 'E'
	case s.txn.explicit:
		return 'T'
	}
	return 'I'
}

// InTransaction reports whether a transaction is open, even an implicit one that awaits its Sync.
func (s *Session) InTransaction() bool { return s.txn.open }

// TCP returns the session's tcp_* parameters.
func (s *Session) TCP() settings.TCP { return s.settings.current.TCP }

// IdleTimeout returns how long the client may now stay silent (idle_in_transaction_session_timeout), or 0.
func (s *Session) IdleTimeout() time.Duration {
	if !s.txn.explicit {
		return 0
	}
	return s.settings.current.IdleTimeout
}

// ID returns what pg_backend_pid() says, for BackendKeyData.
func (s *Session) ID() uint32 { return s.id }

// Close rolls back the open transaction and frees what the session holds.
func (s *Session) Close() {
	s.engine.sessionList.remove(s)
	s.closeUnlisted()
}

// closeUnlisted is Close for a session that is not in the membership table.
func (s *Session) closeUnlisted() {
	s.runner.endOutsideWait()
	s.rollback()
	if s.notifier.listener != nil {
		s.notifier.listener.Keep(nil)
	}
	s.locks.DropAdvisory()
	s.portals.closeHeldCursors()
	s.portals.forgetAll()
	s.account.Close()
	for _, end := range s.replication.atClose {
		end()
	}
	if s.schema.tempSchema != "" {
		go s.engine.dropTempSchema(s.database, s.schema.tempSchema)
	}
	if s.presence.cancel != nil {
		s.presence.cancel()
	}
}

// Scope implements catalog.Viewer.
func (s *Session) Scope() catalog.Scope {
	scope, _ := s.login.scope()
	return scope
}

// User implements catalog.Viewer.
func (s *Session) User() string {
	if role := s.login.role(); role != nil { // which is not the session's inside a SECURITY DEFINER routine
		return role.Name
	}
	return s.login.user
}

// newContext returns a Context for a plan that may run in the middle of another.
func (s *Session) newContext() *exec.Context {
	return &exec.Context{Env: &s.env, Session: s, Mender: &s.login, Freer: lockEnv{s}}
}

// names is types.Names for whatever catalog the session has at the moment.
type names struct{ s *Session }

func (n names) OIDOf(kind *types.Type, name string) (types.OID, error) {
	return resolved(n.s, func() (types.OID, error) { return n.s.Scope().OIDOf(kind, name) })
}

func (n names) HidesBuiltInType(name string) bool { return n.s.Scope().HidesBuiltInType(name) }

func (n names) NameOf(kind *types.Type, oid types.OID) (string, bool) {
	return n.s.Scope().NameOf(kind, oid)
}

// Notice tells the client something that is not an error.
func (s *Session) Notice(notice *sqlerr.Error) {
	if !s.settings.current.HideNotices {
		s.sendNotice("NOTICE", notice)
	}
}

func (s *Session) sendNotice(severity string, notice *sqlerr.Error) {
	s.client.Notice(severity, notice)
	if s.txn.followsCommit && !s.pin.HasUsedAny() { // it can only tell of what has been committed
		s.batch.keepAnswers()
	}
}

func (s *Session) warn(code sqlerr.Code, format string, args ...any) {
	s.Warning(sqlerr.New(code, format, args...))
}

// Warning is Notice for something that is probably a mistake.
func (s *Session) Warning(warning *sqlerr.Error) {
	if !s.settings.current.HideWarnings {
		s.sendNotice("WARNING", warning)
	}
}
