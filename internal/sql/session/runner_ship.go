package session

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/base/codec"
	"regionfast/internal/base/latency"
	"regionfast/internal/base/sleep"
	"regionfast/internal/kv"
	"regionfast/internal/kv/run"
	"regionfast/internal/sql/frontend"
	"regionfast/internal/sql/types"
)

// A one-shot transaction that comes to a contended row is shipped to the executor of hot rows (see kv.Groups). This
// file is the gateway's side, and runner_group_member.go the executor's. The client's own requests travel, with its
// session's role, settings and prepared statements. The executor opens a session like it, and sends back that session's
// answers. It may also send the transaction back without having committed it, and that then runs with locks, or
// commutes. If the reason passes, such as a locked table or an outage, it starts afresh, and may be shipped again.

const (
	// maxShippedBytes bounds a shipment, and maxShippedSteps the messages in it.
	maxShippedBytes, maxShippedSteps = 128 << 10, 512

	// When many of a statement's runs are contended, most groups would be refused for a row that is only warm, and that
	// an unshipped run has just written. So above shipAllAbove percent, all its runs are shipped until they are below
	// shipAllBelow. The share is an average over about the last contentionWeight runs.
	shipAllAbove, shipAllBelow = 25, 17
	contentionWeight           = 64
	// contentionLasts is how long the share counts after the statement's last contended run.
	contentionLasts = 3 * time.Second
	// A run with locks that takes queuedAfter has queued for them. Ten trips to the farthest region take less.
	queuedAfter = 1600 * time.Millisecond
)

// contentionShare is how many of the recent transactions that a statement ended were contended.
type contentionShare struct {
	millionths  atomic.Int64
	contendedAt atomic.Pointer[time.Time] // of the latest that was; set before millionths leaves zero
	shipAll     atomic.Bool

	exactAt atomic.Int64 // when a run was last exact, in seconds of the wall clock
}

// exactFor is how long after a run was exact that its statement is shipped only for a row of its own. Groups and exact
// commits refuse each other, and those refusals count as contention. The executor decides between the two: see
// kv/txn/exact.go.
const exactFor = 10 // seconds

// noteExact follows a draw for an exact commit.
func (r *runner) noteExact() {
	a := &r.attempt
	if now := time.Now().Unix(); a.lastQuery != nil && a.lastQuery.contention.exactAt.Load() != now {
		a.lastQuery.contention.exactAt.Store(now)
	}
}

func (c *contentionShare) hasBeenExact() bool { return time.Now().Unix()-c.exactAt.Load() < exactFor }

func (c *contentionShare) note(contended bool) {
	share := c.millionths.Load()
	if share == 0 && !contended {
		return // the common case writes nothing that sessions share
	}
	if !c.isRecent() {
		share = 0
	}
	if contended {
		c.contendedAt.Store(new(time.Now()))
		share += (1e6 - share) / contentionWeight
	} else if share > 0 {
		share -= share/contentionWeight + 1
	}
	c.millionths.Store(share)
	percent := share / 1e4
	c.shipAll.Store(percent >= shipAllAbove || percent >= shipAllBelow && c.shipAll.Load())
}

// isRecent reports whether a run has lately been contended.
func (c *contentionShare) isRecent() bool {
	return c.millionths.Load() > 0 && time.Since(*c.contendedAt.Load()) < contentionLasts
}

func (c *contentionShare) shipsAll() bool { return c.shipAll.Load() && c.isRecent() }

// SetGroupCommit says whether this node ships contended transactions.
func (e *Engine) SetGroupCommit(on bool) { e.groupCommitOff.Store(!on) }

// shouldShip comes before each run of a one-shot transaction, and reports whether it is contended.
func (r *runner) shouldShip() bool {
	if !r.mayShip() {
		return false
	} else if r.s.engine.forces(run.Member) {
		return true
	}
	share := &r.attempt.lastQuery.contention
	most := share.shipsAll() && !share.hasBeenExact()
	a := &r.attempt
	if !a.policy.ShouldShip(run.Heat{Recent: share.isRecent(), Most: most}) {
		return false
	}
	a.speculation.offer.Scouts = a.policy.MayScout() && r.ticket.ShouldScout()
	return !a.speculation.offer.Scouts
}

// mayShip reports whether the running transaction is of a kind that is shipped, and has not been yet.
func (r *runner) mayShip() bool { return !r.attempt.policy.Shipped && r.isShippable() }

// mayRejoin is kv.Queueing.MayRejoin. A transaction stays in its queue under a timeout that its next run would start afresh.
func (r *runner) mayRejoin() bool {
	a := &r.attempt
	current := &r.s.settings.current
	isTimed := current.LockTimeout > 0 || current.StatementTimeout > 0 && a.deadline.IsZero()
	return !isTimed && a.portable && !a.final && a.policy.MayRejoin() && r.isShippable()
}

func (r *runner) isShippable() bool {
	a := &r.attempt
	e := r.s.engine
	suitable := (a.mayAssume && a.repeatable || a.rollsBack) && a.lastQuery != nil
	return suitable && e.config.Groups != nil && !e.groupCommitOff.Load()
}

// wasReturned is kv.Exactness.Returned.
func (r *runner) wasReturned() bool { return r.attempt.policy.Exactness().Returned }

// canShip is kv.Queueing.CanShip.
func (r *runner) canShip() bool { return r.attempt.portable && !r.attempt.final && r.mayShip() }

// noteContention tells the transaction's statement how its shipment went. One that has only left a queue says nothing,
// or a statement that only adds to a hot row would be shipped for ever after.
func (a *attempt) noteContention(contended bool) {
	if !a.leftQueue {
		a.lastQuery.contention.note(contended)
	}
}

// noteUnshipped follows a one-shot transaction that has committed at its gateway. One that fails says nothing of
// contention: after a failure most may be repeats, which end at their idempotency keys.
func (a *attempt) noteUnshipped() {
	if a.lastQuery != nil && !a.policy.Shipped {
		a.lastQuery.contention.note(a.policy.Misguessed && time.Since(a.lockingSince) > queuedAfter)
	}
}

// ship has the executor run a transaction. Unless done is true, it has not committed, and the session is as it was.
func (r *runner) ship(steps []step) (done bool, err error) {
	s := r.s
	a := &r.attempt
	a.policy.Shipped = true
	a.leftQueue = a.policy.LeftQueue()
	hasLost := a.policy.HasLost()
	r.queueing.Deadline.BeginRun()
	packed, parsed, ok := r.pack(steps)
	if !ok {
		a.noteContention(false)
		return false, nil
	}
	packed.mayReturn = a.policy.Returnable()
	request := codec.Append(nil, packed)
	if len(request) > maxShippedBytes {
		return false, nil
	}
	ctx := s.presence.ctx
	if !a.deadline.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, a.deadline)
		defer cancel()
	}
	if hasLost { // at once, since no reply comes while unshipped runs have every group refused
		a.noteContention(true)
	}
	s.presence.publish(a.lastQuery)
	got, err := r.sendShipment(ctx, request)
	if err == nil && got.fate == withdrawn && ctx.Err() == nil { // its executor has lost touch, so there is another by now
		packed.spent = r.queueing.Deadline.Spent()
		got, err = r.sendShipment(ctx, codec.Append(nil, packed))
	}
	if errors.Is(err, kv.ErrOverloaded) {
		a.noteContention(true)
	}
	if errors.Is(err, kv.ErrNoExecutor) {
		a.policy.Postpone()
		return false, nil
	} else if err != nil {
		return true, err
	}
	if got.isDeferral() && got.spent > kv.MaxQueueing && !r.queueing.Unbounded {
		return true, kv.ErrCrowded
	} else if got.isDeferral() {
		err := sleep.For(ctx, a.policy.Defer(a.firstMode(s.engine)))
		return err != nil, err
	} else if got.fate == sentBack || got.fate == returned {
		a.noteContention(false)
	} else if committed := got.fate == ended && got.err == nil; !hasLost && (got.contended || committed) {
		a.noteContention(got.contended)
	}
	switch got.fate {
	case returned:
		a.policy.Return(a.firstMode(r.s.engine))
		return false, nil
	case sentBack:
		return false, nil
	case withdrawn:
		return true, cmp.Or(ctx.Err(), errWithdrawn)
	}
	return true, r.unpack(&got, steps, parsed)
}

// sendShipment waits for a credit, and then for the executor's reply.
func (r *runner) sendShipment(ctx context.Context, request []byte) (got receipt, err error) {
	s := r.s
	defer func() { // which matters only if it has not committed
		r.queueing.Deadline.LoseRun()
		r.queueing.Deadline.Adopt(got.spent)
	}()
	s.presence.committing.Store(true)
	wait := latency.Begin(ctx, latency.Executor)
	reply, err := s.engine.config.Groups.Ship(ctx, request, r.ticket)
	wait.End(0)
	s.presence.committing.Store(false)
	if err == nil {
		if malformed := codec.Decode(reply, &got); malformed != nil {
			err = fmt.Errorf("%w: the reply of the node that ran it: %v", kv.ErrAmbiguous, malformed)
		}
	}
	return got, err
}

var errWithdrawn = fmt.Errorf("%w: the node that ran it lost touch with this one, and cancelled it", kv.ErrUnavailable)

// pack returns a transaction's shipment, and what each of its Parse steps prepares, if it can be shipped.
func (r *runner) pack(steps []step) (_ *shipment, parsed map[int]prepared, ok bool) {
	s := r.s
	if len(steps) > maxShippedSteps || !r.isPortable() || !r.beginsRequest(&steps[0]) {
		return nil, nil, false
	}
	packed := &shipment{
		session: s.id, user: s.login.user, role: s.login.loginRole, database: s.database, origin: s.origin,
		began: s.env.StatementTime.UnixNano(), state: r.exportState(), steps: len(steps),
		spent: r.queueing.Deadline.Spent(),
	}
	var names []string // of the statements that the executor will have
	for i := range steps {
		st := &steps[i]
		request := steps[i].request
		if i == 0 || request != steps[i-1].request {
			packed.requests = append(packed.requests, *request)
		}
		if st.err != nil || st.statement != nil && !st.statement.isPortable() {
			return nil, nil, false
		}
		switch request.Kind {
		case frontend.CloseStatement, frontend.ClosePortal:
			return nil, nil, false
		case frontend.Parse:
			p, ok := r.prepareAside(st.statement, request.ParamOIDs)
			if !ok || !r.canName(request.Statement, &p) {
				return nil, nil, false
			}
			if parsed == nil {
				parsed = map[int]prepared{}
			}
			parsed[i] = p
			names = append(names, request.Statement)
		case frontend.Bind, frontend.DescribeStatement:
			if slices.Contains(names, request.Statement) {
				continue
			}
			p := s.portals.preparedNamed(request.Statement)
			if p == nil || !p.statement.isPortable() || s.portals.hasOtherNotation(p) {
				return nil, nil, false
			}
			shipped := shippedStatement{request.Statement, p.statement.source, p.declared, p.signature()}
			packed.statements = append(packed.statements, shipped)
			names = append(names, request.Statement)
		}
	}
	return packed, parsed, true
}

// canName reports whether the session has the name free for a statement, and the memory.
func (r *runner) canName(name string, p *prepared) bool {
	free := r.s.portals.prepared[name] == nil && len(r.s.portals.prepared) < maxPrepared
	return name == "" || free && r.s.memory.recountLasting(p.bytesAs(name)) == nil
}

// isPortable reports whether another node can open a session that no transaction could tell from this one.
func (r *runner) isPortable() bool {
	s := r.s
	return !s.txn.open && !HoldsResources(s) && s.settings.current.Encoding == 0
}

// HoldsResources reports whether a session has temporary tables, advisory locks, cursors, channels or a subscription.
func HoldsResources(s *Session) bool {
	return s.schema.tempSchema != "" || s.locks.Count() > 0 || len(s.portals.heldCursors) > 0 ||
		len(s.notifier.listener.Channels()) > 0 || s.replication.subscriber != nil
}

// isPortable reports whether a statement can be part of a shipped transaction. One that leaves a transaction open,
// through AND CHAIN, cannot.
func (st *statement) isPortable() bool {
	switch st.class {
	case classEmpty, classQuery, classSetting, classBegin:
		return true
	case classUtility:
		kind := st.node.GetTransactionStmt().GetKind()
		return kind == pg.TransactionStmtKind_TRANS_STMT_SAVEPOINT || kind == pg.TransactionStmtKind_TRANS_STMT_RELEASE
	}
	return (st.class == classCommit || st.class == classRollback) && !st.node.GetTransactionStmt().Chain
}

// beginsRequest reports whether a step is the first of its request. A Query may hold several transactions.
func (r *runner) beginsRequest(first *step) bool {
	i := slices.IndexFunc(r.s.batch.steps, func(st step) bool { return st.request == first.request })
	return i >= 0 && &r.s.batch.steps[i] == first
}

// prepareAside prepares a statement while no transaction is open, and leaves none open.
func (r *runner) prepareAside(st *statement, declared []types.OID) (_ prepared, ok bool) {
	s := r.s
	s.open()
	defer s.rollback()
	s.env.Context = s.presence.ctx
	p, err := s.portals.prepare(st, declared)
	return p, err == nil
}

// unpack does to the session and its client what the transaction has done at the executor, and returns its error.
func (r *runner) unpack(got *receipt, steps []step, parsed map[int]prepared) error {
	s := r.s
	r.importState(got.state)
	for i := range steps[:min(got.steps, len(steps))] {
		p, isParse := parsed[i]
		switch name := steps[i].request.Statement; {
		case isParse && name != "":
			s.portals.adopt(name, p)
		case isParse || steps[i].kind == stepSimple:
			s.portals.restoreUnnamed(p)
		}
	}
	got.answers.Play(s.client)
	s.out.lastComplete = -1
	if got.err == nil {
		return nil
	}
	s.batch.endStatement()
	s.batch.noteFailure(&steps[min(got.steps, len(steps)-1)])
	if got.inBlock && got.steps == 0 { // not even its BEGIN has been answered
		r.failWithoutSavepoints(got.err)
	} else if got.inBlock { // the error then leaves it open, and failed
		s.open()
		s.txn.explicit = true
	}
	return got.err
}
