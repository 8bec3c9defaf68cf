package session

import (
	"context"
	"crypto/subtle"
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/sql/access"
	"regionfast/internal/sql/audit"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/monitor"
	"regionfast/internal/sql/ordering"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// This file is a node's list of sessions, what each shows of itself, and the functions that stop one.

// presence is what other goroutines see of a session, and how they stop it. It also feeds the node's metrics and views.
type presence struct {
	s       *Session
	tracker tracker
	viewer  monitor.Viewer

	committing atomic.Bool
	readsFrom  atomic.Int64 // a base.Timestamp at or below its transaction's snapshot, or zero: see holdSnapshot

	mu        sync.Mutex // guards the fields below
	evictions int        // how often Relieve has chosen the session, since ctx was made
	running   bool
	activity  activity
	parent    context.Context
	ctx       context.Context // lasts until a cancellation, so that most statements make none
	cancel    context.CancelFunc
}

// processID puts a node's id above a count, so that any node can tell where a session is. Clients keep it in an int32.
func processID(node base.NodeID, count uint32) uint32 {
	return (uint32(node)<<20 | count%(1<<20)) & (1<<31 - 1)
}

// nodeOfProcess undoes processID, for the first 2,047 nodes.
func nodeOfProcess(pid uint32) base.NodeID { return base.NodeID(pid >> 20) }

// sessionList is a node's open sessions.
type sessionList struct {
	mu     sync.Mutex
	byID   map[uint32]*Session
	byRole map[catalog.ID]int // how many each has
}

func (r *sessionList) add(s *Session) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byID == nil {
		r.byID = map[uint32]*Session{}
		r.byRole = map[catalog.ID]int{}
	}
	r.byID[s.id] = s
	r.byRole[s.login.loginRole]++
}

func (r *sessionList) remove(s *Session) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byID[s.id] == s {
		delete(r.byID, s.id)
		r.byRole[s.login.loginRole]--
	}
}

func (r *sessionList) counts() map[catalog.ID]int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return maps.Clone(r.byRole)
}

func (r *sessionList) find(id uint32) *Session {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.byID[id]
}

func (r *sessionList) all() []*Session {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Collect(maps.Values(r.byID))
}

// activity is what other sessions may know of one. presence.mu guards it.
type activity struct {
	statement, before      *statement // the running one or the last, and the one before
	status                 byte
	application, client    string
	opened, began, queried time.Time // the session, the transaction (if any), and the statement's batch
	arrived                time.Time // the running batch, which has not reached a statement while this is after queried
	terminate              func()
	loan                   loan
	claim                  heldClaim
	progress               *monitor.Progress // never changed, only replaced
	catalog                base.Timestamp    // the version that its open transaction uses, unless that is changing it
	wantsTurn              bool              // it is waiting for the turn to change the catalog
	cancelKey              *CancelKey
	logWaitsAfter          time.Duration // zero if its waits for locks are not logged
}

// publish shows other sessions the transaction's state, and a statement unless that is nil.
func (pr *presence) publish(st *statement) {
	s := pr.s
	pr.mu.Lock()
	defer pr.mu.Unlock()
	a := &pr.activity
	a.status = s.Status()
	a.began = (time.Time{})
	a.catalog = 0
	a.logWaitsAfter = s.settings.current.LogLockWaitsAfter()
	if s.txn.open {
		a.began = s.env.TxnTime
		if !s.pin.Locked() && !s.txn.failed {
			a.catalog = s.pin.Snapshot().Version()
		}
	}
	if st != nil {
		a.before, a.statement, a.queried = a.statement, st.summary(), s.env.StatementTime
	} else {
		a.statement, a.before = a.statement.summary(), a.before.summary() // they may have gained plans
		a.application = s.settings.current.Application
	}
}

// OnTerminate says how pg_terminate_backend, from another goroutine, ends the session's connection.
func (s *Session) OnTerminate(terminate func()) {
	s.presence.mu.Lock()
	defer s.presence.mu.Unlock()
	s.presence.activity.terminate = terminate
}

func init() {
	builtin.Register(signalFunction("pg_cancel_backend", false), signalFunction("pg_terminate_backend", true))
}

// Peers is the other live nodes.
type Peers interface {
	// Survey returns their Engine.Report, and which of them did not answer.
	Survey(context.Context, monitor.Topic) (_ []monitor.Report, silent []base.NodeID)
	// Identify calls Engine.Identify on one of them. It returns nothing if that does not answer.
	Identify(context.Context, base.NodeID, []monitor.Party) []monitor.Activity
	// Signal calls Engine.Signal where the session is.
	Signal(context.Context, Signal) (Signalled, error)
	// Muster returns what Engine.Muster does on those that answer.
	Muster(context.Context, ordering.Muster) []string
	// Tell calls Engine.Hear on each of them, and on this node, and waits for those that answer.
	Tell(context.Context, CatalogNews)
	// Send calls Engine.RunRemoteTask on one of them. It fails once that node is no longer live.
	Send(context.Context, base.NodeID, RemoteTask) (rows int64, _ error)
}

var idleStates = map[byte]string{'I': "idle", 'T': "idle in transaction", 'E': "idle in transaction (aborted)"}

const activeState = "active"

func stateOf(a activity, running bool) string {
	if running {
		return activeState
	}
	return idleStates[a.status]
}

// summary returns the statement, or if that is large a stand-in which shows the same, for an idle session to keep.
func (st *statement) summary() *statement {
	if st.bytes() <= commonBytes {
		return st
	}
	return &statement{source: strings.Clone(st.shown()), class: st.class}
}

// withActivity lets a function read and change the activity under the mutex. Any goroutine may call it.
func (pr *presence) withActivity(use func(*activity)) {
	pr.mu.Lock()
	defer pr.mu.Unlock()
	use(&pr.activity)
}

func (pr *presence) look() (_ activity, running bool) {
	pr.mu.Lock()
	defer pr.mu.Unlock()
	return pr.activity, pr.running
}

// Sessions returns this node's sessions.
func (e *Engine) Sessions() (all []monitor.Activity) {
	for _, s := range e.sessionList.all() {
		all = append(all, e.activityOf(s))
	}
	return all
}

func (e *Engine) activityOf(s *Session) monitor.Activity {
	a, running := s.presence.look()
	var age time.Duration
	if running {
		age = e.config.WallClock().Sub(a.queried)
	}
	return monitor.Activity{
		Node: e.config.Node, PID: s.id, Database: s.database, Role: s.login.loginRole, User: s.login.user,
		Application: a.application, State: stateOf(a, running), Query: a.statement.shown(),
		Opened: a.opened, Began: a.began, Queried: a.queried, Client: a.client, Progress: a.progress,
		Running: age, LogWaitsAfter: a.logWaitsAfter,
	}
}

// notBegunText stands for a batch that has yet to reach its first statement, as while it waits to be admitted.
const notBegunText = "<a statement that has not yet begun>"

// Running yields the statements that this node is running, and for how long it has. A COMMIT comes with the
// statement before it, to tell it from others.
func (e *Engine) Running() iter.Seq2[string, time.Duration] {
	return func(yield func(string, time.Duration) bool) {
		now := e.config.WallClock()
		for _, s := range e.sessionList.all() {
			a, running := s.presence.look()
			if !running {
				continue
			}
			text, since := a.statement.shown(), a.queried
			switch {
			case a.arrived.After(a.queried):
				text, since = notBegunText, a.arrived
			case a.statement == nil || a.statement.command != nil: // a change feed runs for ever
				continue
			case a.statement.class == classCommit && a.before != nil && a.before.source != a.statement.source:
				text = "COMMIT, after " + a.before.shown()
			}
			if !yield(text, max(now.Sub(since), 0)) {
				return
			}
		}
	}
}

// Signal asks that a session's statement be cancelled, or its connection ended.
type Signal struct {
	PID       uint32
	Terminate bool
	Role      catalog.ID // who asks
	Superuser bool
	Key       *CancelKey // of a cancel request, which has no role
	// Token, if not nil, stops nothing. It asks whether the session holds that token: see ordering.Node.Reclaim.
	Token []byte `json:",omitempty"`
}

// mayStop reports whether the asker may stop a session of some role, which has that key or none.
func (s Signal) mayStop(role catalog.ID, key *CancelKey) bool {
	if s.Key != nil {
		return key != nil && subtle.ConstantTimeCompare(s.Key[:], key[:]) == 1
	}
	return s.Superuser || s.Role == role
}

// MayBeOn reports whether the session can be a node's.
func (s Signal) MayBeOn(node base.NodeID) bool { return processID(node, s.PID) == s.PID }

// Signalled is the outcome of a Signal.
type Signalled int

// The outcomes.
const (
	NoSuchSession Signalled = iota
	NotPermitted
	Delivered
)

// Signal stops a session of this node.
func (e *Engine) Signal(signal Signal) Signalled {
	if signal.Token != nil && e.ordering.Reclaim(signal.Token) {
		return Delivered
	} else if signal.Token != nil {
		return NoSuchSession
	}
	target := e.sessionList.find(signal.PID)
	if target == nil {
		return NoSuchSession
	}
	a, _ := target.presence.look()
	if !signal.mayStop(target.login.loginRole, a.cancelKey) {
		return NotPermitted
	}
	if !signal.Terminate {
		target.Cancel()
	} else if a.terminate != nil {
		a.terminate()
	}
	return Delivered
}

// signalAnywhere is Signal for a session of any node.
func (e *Engine) signalAnywhere(ctx context.Context, signal Signal) (Signalled, error) {
	outcome := e.Signal(signal)
	if peers := e.config.Peers; outcome == NoSuchSession && peers != nil {
		return peers.Signal(ctx, signal)
	}
	return outcome, nil
}

func signalFunction(name string, terminate bool) builtin.Func {
	return function(name, builtin.Volatile, types.Bool, of(types.Int4), func(s *Session, args []types.Value) (_ types.Value, err error) {
		if err := s.cannotRepeat(); err != nil {
			return types.Null, err
		}
		// By the node's newest catalog, not the transaction's; and with no trip, as this may be needed when ranges are stuck.
		if s.login.roleID() != catalog.OwnerRole && s.login.role() != nil {
			if err := s.pin.ConfirmNow(s.env.Context); err != nil {
				return types.Null, err
			}
		}
		role := catalog.Get[*catalog.Role](s.engine.catalog.Current().Snapshot, s.login.roleID())
		signal := Signal{PID: uint32(args[0].Int()), Terminate: terminate, Role: s.login.roleID(), Superuser: role != nil && role.Superuser}
		outcome, err := s.engine.signalAnywhere(s.env.Context, signal)
		if outcome == Delivered {
			s.auditor.auditAside(audit.Operator, name, strconv.Itoa(int(signal.PID)))
		} else if outcome == NotPermitted {
			err = access.CheckSuperuser(nil, "stop another role's session")
		} else if outcome == NoSuchSession && err == nil {
			s.warn(sqlerr.Warning, "PID %d is not a session of any live node", args[0].Int())
		}
		return types.NewBool(outcome == Delivered), err
	})
}

// showProgress takes how far the running statement has come, or nil at its end. Any goroutine may call it.
func (pr *presence) showProgress(p *monitor.Progress) {
	if pr.s.internal {
		pr.s.engine.noteOwnProgress(pr.s, p)
	}
	pr.mu.Lock()
	defer pr.mu.Unlock()
	pr.activity.progress = p
}

// showBuild begins to show the build of an index, and returns a function that counts rows for it.
func (pr *presence) showBuild(t *catalog.Table, index *catalog.Index) (count func(rows int)) {
	var done atomic.Int64
	count = func(rows int) {
		pr.showProgress(&monitor.Progress{
			Command: monitor.CreateIndex, Table: t.ID, Index: index.ID, Rows: done.Add(int64(rows)),
		})
	}
	count(0)
	return count
}

func (pr *presence) setRunning(parent context.Context, running bool) {
	pr.mu.Lock()
	defer pr.mu.Unlock()
	pr.running = running
	pr.activity.arrived = pr.s.env.StatementTime
	if running && (parent != pr.parent || pr.ctx.Err() != nil) {
		if pr.cancel != nil {
			pr.cancel()
		}
		pr.parent = parent
		pr.evictions = 0
		pr.ctx, pr.cancel = context.WithCancel(parent)
	}
}

// Cancel stops the running statement, if there is one.
func (s *Session) Cancel() {
	s.presence.mu.Lock()
	defer s.presence.mu.Unlock()
	if s.presence.running {
		s.presence.cancel()
	}
}
