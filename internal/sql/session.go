package sql

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/kv"
	"regionfast/internal/sql/access"
	"regionfast/internal/sql/budget"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/charset"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/monitor"
	"regionfast/internal/sql/notify"
	"regionfast/internal/sql/ordering"
	"regionfast/internal/sql/parse"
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
	metBusyPartition bool           // see mayMove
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
	readsFrom  atomic.Int64 // a base.Timestamp at or below its transaction's snapshot, or zero: see snapshothold.go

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
	return s.initial.Set(name, value)
}

// step is one thing that a request asks for. A Query is a step for each of its statements, and both it
// and a Sync end with a stepFinish and a stepReady.
type step struct {
	beginsRequest bool // it is the first of those that its request is divided into

	kind       stepKind
	request    *Request
	statement  *statement      // of a Parse or of a stepSimple
	err        error           // of parsing
	alone      bool            // a stepSimple is the only statement of its Query
	literals   []parse.Literal // if statement is a template
	position   int             // of a template among the statements of its Query
	copied     *copyData       // what the client has sent to COPY FROM, kept for a second attempt
	triesAhead uint8           // see workAhead
	refusals   uint8           // see changeSchema
	hasLed     bool            // it has been through changeTogether
}

type stepKind uint8

const (
	stepRequest stepKind = iota // a message of the extended protocol
	stepSimple
	stepFinish // commit the implicit transaction
	stepReady
)

// skipping says what an error has made the session ignore.
type skipping uint8

const (
	skipNothing skipping = iota
	skipQuery
	skipToSync
)

// Run answers requests, in order. The caller gathers them up to a Sync, a Query or a Flush (or a bound of
// its own on size), because a transaction that arrives whole commits in one round. The session sends
// errors and ReadyForQuery itself, and after an error skips requests up to the next Sync. The caller
// flushes afterwards. An error from Run ends the connection: a *sqlerr.Error is to be sent as FATAL.
// Cancelling ctx stops the running statement, as when the client has gone.
func (s *Session) Run(ctx context.Context, requests []Request) error {
	for {
		n := inOneEncoding(requests)
		if err := s.runBatch(ctx, requests[:n]); err != nil || n == len(requests) {
			return err
		}
		requests = requests[n:]
	}
}

// OnTransactionEnd has the session call a function whenever all that it has answered so far is of ended transactions.
func (s *Session) OnTransactionEnd(call func()) { s.onTransactionEnd = call }

// keepAnswers says that the answers so far are of ended transactions, so that no error takes them back.
func (s *Session) keepAnswers() {
	s.out.unsentFrom = s.client.Buffered()
	if s.onTransactionEnd != nil && s.lost == nil {
		s.onTransactionEnd()
	}
}

func (s *Session) runBatch(ctx context.Context, requests []Request) error {
	s.setRunning(ctx, true)
	defer s.setRunning(ctx, false)
	arrived := time.Now()
	s.env.StatementTime = s.engine.config.WallClock()
	s.env.Work.Begin()
	s.out.lastComplete = -1
	s.locks.BeginBatch()
	s.copiedIn = false
	defer s.endDrawing()
	s.endFencedIdle()
	defer s.beginFencedIdle()
	s.tracker.on = s.engine.catalog.Current().Switched(catalog.StatementsSwitch)
	steps := s.divide(requests)
	if len(steps) > 0 {
		s.timedRequest = steps[0].request
	}
	for len(steps) > 0 && s.lost == nil {
		n := 1
		if st := &steps[0]; st.kind == stepReady {
			s.ready(st)
		} else if s.skip == skipNothing {
			var err error
			began := s.tracker.begin()
			s.failedStep = st
			s.dropUnnamedFor(st) // also if an error takes the place of all the transaction's answers
			n, err = s.runner.runSome(steps)
			s.tracker.end(began, st, err)
			if err != nil {
				s.fail(err, s.failedStep)
			}
		}
		steps = steps[n:]
		if !s.txn.open || s.txn.statements == 0 {
			s.keepAnswers()
		}
	}
	s.settleDraws()
	s.timedRequest, s.runningRequest = nil, nil
	for _, st := range s.steps {
		if st.copied != nil {
			st.copied.share.Release(&s.account)
		}
	}
	s.publish(nil)
	s.timer.stop()
	s.deadline = time.Time{} // a Sync that comes later has no part in that statement's time
	s.queryText = ""
	s.current = nil
	s.failedStep = nil
	s.permitted = nil
	s.audited = audited{}
	s.viewer.ForgetLocks()
	s.reportTracked()
	s.meterBatch(arrived)
	clear(s.steps)
	s.steps = s.steps[:0]
	if cap(s.steps) > 256 {
		s.steps = nil
	}
	s.endBatch()
	return s.lost
}

func (s *Session) divide(requests []Request) []step {
	s.steps = slices.Grow(s.steps[:0], len(requests)+2) // a Sync is two steps
	s.batchEncoding = s.settings.current.Encoding
	for i := range requests {
		r := &requests[i]
		first := len(s.steps)
		if s.settings.current.Encoding != 0 {
			s.decodeStatement(r)
		}
		switch r.Kind {
		case Query:
			s.querySteps(r)
			fallthrough
		case Sync:
			s.steps = append(s.steps, step{kind: stepFinish, request: r}, step{kind: stepReady, request: r})
		case Parse:
			statements, err := s.parse(r.SQL)
			if len(statements) > 1 {
				err = sqlerr.New(sqlerr.SyntaxError, "cannot insert multiple commands into a prepared statement")
			}
			s.steps = append(s.steps, step{request: r, statement: statements[0], err: err})
		default:
			s.steps = append(s.steps, step{request: r})
		}
		s.steps[first].beginsRequest = true
	}
	return s.steps
}

// isEarlySync reports whether a step is of a Sync that was sent before the data of a COPY, and so counts for nothing. A
// client cannot know that its Execute starts a COPY, so it sends one Sync at once, and another after the data.
func (s *Session) isEarlySync(st *step) bool { return s.copiedIn && st.request.Kind == Sync }

func (s *Session) ready(st *step) {
	if s.skip == skipToSync && st.request.Kind != Sync || s.isEarlySync(st) {
		return
	}
	s.skip = skipNothing
	s.settings.current.Report(&s.reported, s.client.ParameterStatus)
	s.reported = s.settings.current
	s.client.ReadyForQuery(s.Status())
}

// fail reports an error, and ends or spoils the transaction.
func (s *Session) fail(err error, at *step) {
	s.timer.stop()
	e := sqlerr.From(err)
	if errors.Is(err, context.Canceled) && s.parent.Err() != nil && e.Code != sqlerr.OutcomeUnknown {
		s.lost = s.parent.Err()
	}
	if errors.Is(err, context.Canceled) && e.Code == sqlerr.QueryCanceled {
		e = sqlerr.From(cmp.Or(s.Evicted(), err))
	}
	if s.locks.Taken() && e.Code != sqlerr.OutcomeUnknown {
		s.lost = ordering.ErrLockTaken
	}
	if e.Code == sqlerr.InsufficientPrivilege {
		s.auditDenial(e)
	}
	s.current = nil
	s.audited = audited{}
	if s.lost == nil {
		s.meterError(e.Code)
		s.client.Error(s.censored(s.explainOutage(e)))
	}
	s.skip = skipToSync
	if at.request.Kind == Query {
		s.skip = skipQuery
	}
	s.spoil()
	if e.Code == sqlerr.SerializationFailure || e.Code == sqlerr.DeadlockDetected || errors.Is(err, kv.ErrCrowded) {
		s.runner.loser = s.runner.lastEnded
	}
}

// runSteps runs steps until one fails.
func (s *Session) runSteps(steps []step) error {
	for i := range steps {
		if err := s.runStep(&steps[i]); err != nil {
			s.failedStep = &steps[i]
			return err
		}
	}
	return nil
}

func (s *Session) runStep(st *step) error {
	s.dropUnnamedFor(st)
	if st.err != nil {
		return st.err
	}
	s.out.unsentFrom = s.client.Buffered()
	if s.isEarlySync(st) {
		return nil
	} else if st.kind == stepFinish {
		return s.finishImplicit()
	}
	if err := s.ctx.Err(); err != nil { // a batch may be long, and its steps short
		return err
	}
	if s.client.Buffered() > holdBytes { // of answers that are not rows, and so are not streamed
		if err := s.recount(0); err != nil {
			return err
		}
	}
	if err := s.checkEncoding(st); err != nil {
		return err
	}
	s.beginTransactionTime(st)
	s.open()
	s.inQueryBlock = st.kind == stepSimple && !st.alone
	s.deadline = time.Time{}
	s.env.Context = s.ctx
	s.env.Zone = s.settings.current.Zone
	s.env.Styles = s.settings.current.Styles
	if timeout := s.settings.current.StatementTimeout; timeout > 0 {
		s.beginTimedStep(st, timeout)
		defer s.endTimedStep(st)
	}
	defer s.account.ReleaseScratch()
	defer s.locks.ReleaseAdvisoryAside()
	if s.subscriber != nil {
		return s.subscriber.runStep(st)
	}
	return s.confirmStep(st)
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
