package session

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/sql/access"
	"regionfast/internal/sql/budget"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/charset"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/monitor"
	"regionfast/internal/sql/notify"
	"regionfast/internal/sql/ordering"
	"regionfast/internal/sql/placing"
	"regionfast/internal/sql/sequence"
	"regionfast/internal/sql/settings"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// Session is one connection's state. Only Cancel may be called concurrently with other methods.
type Session struct {
	engine      *Engine
	client      Client
	internal    bool // no client has opened it
	id          uint32
	user        string
	definer     catalog.ID // inside a SECURITY DEFINER routine, its owner
	paths       usablePaths
	confinement confinement
	permitted   *exec.Plan // the latest that permitPlan has let through
	loginRole   catalog.ID // it never changes, so other goroutines may read it
	superuser   bool       // when it logged in; other goroutines may read this too
	database    catalog.ID
	tempSchema  string    // once it has made a temporary table
	excusedAt   time.Time // see excuseIfLeaseIsSilent

	origin     origin
	replicates bool // it takes the commands of the replication protocol too
	atClose    []func()

	settings sessionSettings
	initial  settings.Values // what RESET returns to
	reported settings.Values // as the client knows them

	prepared    map[string]*prepared // by name
	recent      recentStatements
	checked     checkedPlans
	unnamed     prepared
	portal      portal             // the unnamed one
	heldCursors map[string]*portal // WITH HOLD, whose transactions have committed
	locks       ordering.Locks
	drawn       sequence.Drawn
	drawing     sequence.Drawing
	unsettled   base.Timestamp   // for settleDraws, from the transactions that have ended
	listener    *notify.Listener // nil until its first LISTEN
	onListen    func(*notify.Listener)
	warmClient  func() // or nil

	copiedIn bool // the running batch has asked for the data of a COPY

	txn    transaction
	pin    catalog.Pin
	runner runner
	member *membership // nil unless it runs a transaction that another session has shipped
	skip   skipping

	subscriber *subscriber // nil unless a subscription's worker has opened it

	env       types.Env
	run       exec.Context
	execution execution
	bound     boundMethods
	out       output
	timer     statementTimer
	lost      error // why the client cannot be reached

	steps            []step
	failedStep       *step   // where the latest error came; the first of its transaction if it came before any
	inQueryBlock     bool    // the running statement is one of several in a Query
	queryText        string  // what the client sent for the running statement
	current          *portal // of the running statement, or of one that has just failed
	audited          audited
	batchIsSecret    bool // a routine of the running batch has come to a statement that sets a password
	placer           placing.Placer
	timedRequest     *Request         // for which the wall clock was last read, while a client's batch runs
	batchEncoding    charset.Encoding // in which that batch's statements were read
	runningRequest   *Request
	onTransactionEnd func()
	calledUnderKey   bool           // the innermost running routine began under an idempotency key
	enclosures       int            // running EXCEPTION blocks, and routines with SET or SECURITY DEFINER, none of which may commit
	loops            []func() error // see host.BeforeEnd
	portalsMade      int            // numbers the named portals
	unnamedCursors   int            // that routines have opened
	triggerDepth     int
	policyCalls      int           // running routines that a policy has called
	disguises        int           // running routines with SET or SECURITY DEFINER
	callersStaleness time.Duration // regionfast.max_staleness outside those routines
	unrepeatables    int           // counts the calls of cannotRepeat

	tracker tracker
	viewer  monitor.Viewer

	account    budget.Account
	holds      holdings
	committing atomic.Bool
	readsFrom  atomic.Int64 // a base.Timestamp at or below its transaction's snapshot, or zero: see presence_snapshot_hold.go

	mu        sync.Mutex // guards what Cancel uses
	evictions int        // how often Relieve has chosen the session, since ctx was made
	running   bool
	activity  activity
	parent    context.Context
	ctx       context.Context // lasts until a cancellation, so that most statements make none
	cancel    context.CancelFunc
	deadline  time.Time // of the last statement, which its commit shares
}

// boundMethods are methods of the session that it passes on. Binding one allocates, so that is done once.
type boundMethods struct {
	runOnce, emit func() error
	warm          func()
}

// NewSession opens a session with the parameters of a client's startup message ("user", "database",
// "options", and settings), and tells the client the ParameterStatus values. Errors are *sqlerr.Error.
func (e *Engine) NewSession(ctx context.Context, startup map[string]string, client Client) (*Session, error) {
	s := e.newSession(client)
	s.user = startup["user"]
	s.account.Reclaim = s.reclaim
	s.env.Context = ctx
	s.env.Work = e.config.Scheduler.NewWork(s.bulkLine)
	if err := s.start(startup); err != nil {
		return nil, sqlerr.From(err)
	}
	s.superuser = s.BeganAsSuperuser()
	s.settings = settingsOf(s.initial)
	s.reported = s.initial
	s.activity.opened = e.config.WallClock()
	s.publish(nil)
	e.sessionList.add(s)
	if err := s.checkConnectionLimit(); err != nil {
		s.Close()
		return nil, err
	}
	s.initial.Report(nil, client.ParameterStatus)
	return s, nil
}

func (e *Engine) newSession(client Client) *Session {
	s := &Session{engine: e, client: client, initial: settings.Defaults(), prepared: map[string]*prepared{}}
	for s.id == 0 || e.sessionList.find(s.id) != nil { // the count goes round
		s.id = processID(e.config.Node, e.sessions.Add(1))
	}
	s.env = types.Env{
		Clock: s.readClock, SettleStatementTime: s.settleStatementTime, Names: names{s}, Session: s, Memory: &s.account,
	}
	s.origin.nodeStarted = types.NewTimestamptz(e.started).Int()
	s.account.Pool = &e.budget
	s.holds.lasting.Small = true
	s.run = exec.Context{Env: &s.env, Session: s}
	s.bound = boundMethods{runOnce: s.runOnce, emit: s.emit, warm: s.warmAfterWait}
	s.runner.init(s)
	s.pin.Reset(e.catalog)
	s.locks = e.ordering.NewLocks(&s.pin, lockEnv{s})
	s.placer = placing.NewPlacer(e.config.Cluster, &s.pin, placeEnv{s})
	s.viewer = monitor.NewViewer(&s.pin, &s.account, viewEnv{s})
	return s
}

func (s *Session) start(startup map[string]string) (err error) {
	if err := s.logIn(); err != nil {
		return err
	}
	name := cmp.Or(startup["database"], s.user)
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
	if err := s.permitConnection(); err != nil {
		return err
	}
	s.initial.Force("session_authorization", s.user)
	s.applyRoleSettings()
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
			if err := s.startReplication(value); err != nil {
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
		if _, err := resolved(s, func() (*catalog.Role, error) { return access.Assume(s.pin.Snapshot(), s.loginRole, value) }); err != nil {
			return err
		}
	}
	return s.initial.Set(name, value)
}

func (s *Session) setRunning(parent context.Context, running bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.running = running
	if running && (parent != s.parent || s.ctx.Err() != nil) {
		if s.cancel != nil {
			s.cancel()
		}
		s.parent = parent
		s.evictions = 0
		s.ctx, s.cancel = context.WithCancel(parent)
	}
}

// Cancel stops the running statement, if there is one.
func (s *Session) Cancel() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.running {
		s.cancel()
	}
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
	s.rollback()
	if s.listener != nil {
		s.listener.Keep(nil)
	}
	s.locks.DropAdvisory()
	s.closeHeldCursors()
	s.forgetAll()
	s.account.Close()
	for _, end := range s.atClose {
		end()
	}
	if s.tempSchema != "" {
		go s.engine.dropTempSchema(s.database, s.tempSchema)
	}
	if s.cancel != nil {
		s.cancel()
	}
}

// Scope implements catalog.Viewer.
func (s *Session) Scope() catalog.Scope {
	path := s.settings.current.Path
	user := s.user
	role := s.roleID()
	if role != s.loginRole {
		user = s.User()
	}
	if i := slices.Index(path, "$user"); i >= 0 && s.pin.HasUserSchema(s.database, user) {
		path = slices.Clone(path)
		path[i] = user
	}
	scope := catalog.Scope{
		Snapshot: s.pin.Snapshot(), DatabaseID: s.database, Path: path, Temp: s.tempSchema, UserID: role,
		SessionID: s.sessionRole(), Env: &s.env, Namer: access.Namer(catalog.OwnerRole),
		Replicates: s.subscriber != nil,
	}
	if s.tempSchema != "" {
		scope.Definer = s.definer
	}
	if role != catalog.OwnerRole {
		s.paths.restrict(&scope)
	}
	return scope
}

// User implements catalog.Viewer.
func (s *Session) User() string {
	if role := s.role(); role != nil { // which is not the session's inside a SECURITY DEFINER routine
		return role.Name
	}
	return s.user
}

// newContext returns a Context for a plan that may run in the middle of another.
func (s *Session) newContext() *exec.Context {
	return &exec.Context{Env: &s.env, Session: s}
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
		s.keepAnswers()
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
