package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	kvrun "regionfast/internal/kv/run"
	"regionfast/internal/sim/history"
	"regionfast/internal/sim/world"
)

// workload is the clients' side of a run.
type workload struct {
	txns        []*history.Txn
	serial      int64
	hot         []base.Key
	retries     []*order // under idempotency keys, for any client to send again
	calls       []*call  // one for each client
	shipments   []*shipment
	paths       Paths
	closing     bool
	defersUntil time.Duration // before which executors send all shipments back, as for a table that is locked
	habits      [2]kv.Habit   // of the Gets and of the Changes of all habitual orders
}

// order is what a client wants done. It may take several transactions.
type order struct {
	statements  []statement
	key         base.Key
	whole       bool // the gateway may guess
	speculative bool // if it is whole, the gateway may also speculate
	readOnly    bool // so a speculative run does not guess
	ships       bool // if a speculative run finds it contended
	shipsFirst  bool // without such a run
	planned     bool // with the gateway's cached catalog
	staleness   time.Duration
	timeout     time.Duration
	persists    bool          // go on after a statement has failed
	abandon     bool          // roll back at the end
	habitual    bool          // its operations teach, and follow, the cluster's habits
	prompt      bool          // never idle between statements
	limited     bool          // it leaves a queue for a lock that is too long, as SQL's transactions do
	queuedFor   time.Duration // that it has spent in such queues before it is shipped
	isCounted   bool          // it takes its gateway's own credit before it runs, and so may be refused
	inCrowd     bool          // it may be refused for such a queue before it has waited long
	large       bool          // it may be refused for its size

	checksKeysLate bool // its client has accepted that a new key may be presumed to be free

	usesView, replacesView base.Key // see catalog.go
	fingerprint            uint64   // by which a gateway knows it when it is sent again, or zero until that is needed
}

type statement func(*session) error

// call is an order under way.
type call struct {
	session
	done bool
	err  error
}

func (k *call) ended() bool { return k.done || !k.process.Alive() }

// startClients has each client send one order after another, each to any node.
func (c *cluster) startClients() {
	c.calls = make([]*call, c.clients)
	for i := range c.calls {
		home := oneOf(c.rand, c.nodes...) // a client that stays in one place draws leases to it
		var next func()
		next = func() {
			if c.closing {
				return
			}
			c.After(c.upTo(c.think), next)
			if running := c.running(); len(running) > 0 && (c.calls[i] == nil || c.calls[i].ended()) {
				if !home.up() || i%2 == 0 {
					home = oneOf(c.rand, running...)
				}
				c.calls[i] = c.send(home, c.nextOrder())
			}
		}
		c.After(c.upTo(c.think), next)
	}
}

func (c *cluster) nextOrder() *order {
	if len(c.retries) > 0 && c.oneIn(3) {
		o := c.retries[0]
		c.retries = c.retries[1:]
		return o
	}
	o := &order{whole: c.oneIn(2), planned: c.oneIn(4), persists: c.oneIn(3), abandon: c.oneIn(20)}
	o.speculative = o.whole && !c.oneIn(3)
	o.ships = o.speculative && c.ships
	o.limited = true
	o.shipsFirst = o.ships && c.oneIn(2)
	if c.oneIn(8) {
		o.timeout = c.upTo(oneOf(c.rand, 200*ms, 2*second))
	}
	oneOf(c.rand, c.programs...)(c, o)
	if o.key != "" && c.oneIn(2) {
		c.retries = append(c.retries, o) // perhaps while the first is still under way
	}
	return o
}

// send runs an order on a node, as SQL would: whole if it can be, and otherwise statement by statement.
func (c *cluster) send(n *node, o *order) *call {
	k := &call{session: session{c: c, ctx: context.Background(), process: n.process, db: n.DB(), cached: n.catalog, views: n.views}}
	k.groups = n.Groups()
	k.process.Go(func() {
		if o.timeout > 0 {
			var cancel context.CancelFunc
			k.ctx, cancel = k.process.WithTimeout(k.ctx, o.timeout)
			defer cancel()
		}
		k.err = k.runUntilSettled(o)
		k.done = true
		if o.key != "" && errors.Is(k.err, kv.ErrAmbiguous) {
			c.retries = append(c.retries, o)
		}
	})
	return k
}

// runUntilSettled runs an order as package sql would, but shows the client each conflict of a run that has not guessed.
func (s *session) runUntilSettled(o *order) (err error) {
	speculates := o.speculative && o.staleness == 0
	policy := kvrun.Policy{Mode: kvrun.ModeOf(o.whole, false)}
	if speculates {
		policy.Mode = kvrun.ModeOf(!o.readOnly, true)
	}
	ships := o.ships && policy.Mode == kvrun.Speculative
	if o.limited {
		s.queueing = &kv.Queueing{CanShip: func() bool { return ships && !policy.Shipped }, OneShot: o.whole}
		s.queueing.MayRejoin = func() bool { return ships && policy.MayRejoin() }
		s.queueing.Deadline.Now = s.process.Now
	}
	s.begin()
	if ships {
		defer func() { s.ticket.End(err) }()
		if err := s.enterToShip(o); err != nil {
			return err
		}
	}
	var next kvrun.Decision
	for {
		contended := ships && policy.ShouldShip(kvrun.Heat{Most: o.shipsFirst})
		s.scouts = contended && policy.MayScout() && s.ticket.ShouldScout()
		if contended && !s.scouts {
			policy.Shipped = true
			if done, err := s.ship(o, policy.Returnable()); done {
				return err
			} else if errors.Is(err, kv.ErrCommutes) {
				policy.Return(kvrun.Speculative)
			} else if errors.Is(err, kv.ErrNoExecutor) {
				policy.Postpone()
			} else if errors.Is(err, errDeferred) {
				_ = host.Sleep(s.ctx, s.process, policy.Defer(kvrun.Speculative)) // the next run notices a cancellation
			}
		}
		s.exactness = policy.Exactness()
		failure := s.runIn(o, policy.Mode, next)
		if failure.Err == nil || !failure.Provisional && !errors.Is(failure.Err, kv.ErrLongQueue) {
			return failure.Err
		}
		next = s.decide(&policy, failure)
		if !next.Again {
			return failure.Err
		}
	}
}

// begin notes that an order has arrived. As in package sql, all its runs go by the witnesses of that moment.
func (s *session) begin() {
	s.beganAt = s.c.Now()
	if n := s.c.node(s.process.ID().Node); n != nil { // or else it has been removed
		s.began = n.Clock().Moment()
	}
}

// start returns from when a run must see all that was acknowledged. It need only see what came before its order, but
// is held to more unless its node has stood still since, or was then still getting its time back.
func (s *session) start() time.Duration {
	n := s.c.node(s.process.ID().Node)
	if n != nil && s.beganAt != 0 && s.c.frozeWithin(s.c.Now()-s.beganAt+noticeWithin, n) {
		return s.beganAt
	}
	return s.c.Now()
}

// runIn makes the run that a policy has decided on. The failure has no error if it has committed.
func (s *session) runIn(o *order, mode kvrun.Mode, decided kvrun.Decision) kvrun.Failure {
	s.offer = nil
	if mode.MaySpeculate() {
		s.offer = &kv.Speculation{Start: s.startSpeculating, Corrections: decided.Corrections, Scouts: s.scouts}
	}
	queueing := cmp.Or(s.queueing, &kv.Queueing{Deadline: kv.Deadline{Now: s.process.Now}})
	queueing.Deadline.BeginRun()
	err := s.run(o, mode.Assumes())
	failure := kvrun.Failure{Err: err, Provisional: s.record.Guessed, Speculated: s.speculated, Keyed: o.key != ""}
	failure.Lose(queueing)
	return failure
}

// decide asks a policy what follows a failure, and readies the session for the next run if there is one.
func (s *session) decide(policy *kvrun.Policy, failure kvrun.Failure) kvrun.Decision {
	next := policy.Next(failure)
	s.retry = s.txn.ID()
	if next.MaxPause > 0 {
		_ = host.Sleep(s.ctx, s.process, s.c.upTo(next.MaxPause)) // the next run notices a cancellation
	}
	return next
}

func (s *session) startSpeculating() bool {
	s.speculated = true
	return true
}

// validateSpeculation comes before the client is given the results and the error of a speculative run.
func (s *session) validateSpeculation(err error) error {
	if invalid := s.txn.Validate(s.ctx); invalid != nil {
		return invalid
	}
	s.record.Guessed = false
	s.record.Withheld = 0
	return err
}

// session runs transactions and records them.
type session struct {
	c       *cluster
	ctx     context.Context
	process *world.Process
	db      kv.DB
	groups  kv.Groups
	cached  *catalog
	views   *viewCache

	began       base.Moment // for all the runs of an order, or zero
	unwitnessed kv.Unwitnessed
	beganAt     time.Duration   // the true time of that
	ticket      kv.Ticket       // or nil
	queueing    *kv.Queueing    // or nil
	exactness   kv.Exactness    // for the next run
	offer       *kv.Speculation // for the next run, or nil
	scouts      bool            // the next run does: see kv.Speculation
	speculated  bool            // the present run has taken up the offer
	txn         kv.FullTxn
	retry       base.TxnID // of the last try, if this is another
	record      *history.Txn
	unseen      []history.Step // of a statement that has yet to return
	presumed    []history.Step // that count only once the transaction tries to commit
	savepoint   kv.Savepoint
	pin         *viewPin
	habitual    bool
	uses        []byte // the catalog that it was planned with

	checksKeysLate bool // as in order
}

var (
	errAbandoned = errors.New("the client rolled back")
	errDeclined  = errors.New("a statement failed")
	errDuplicate = errors.New("a key is taken")
	errReplan    = errors.New("the schema has changed")
)

// expected is every way in which a transaction may fail.
var expected = []error{
	errAbandoned, errDeclined, errDuplicate, errReplan, context.Canceled, kv.ErrAmbiguous, kv.ErrKeyUsed, kv.ErrConflict,
	kv.ErrDeadlock, kv.ErrLocked, kv.ErrUnavailable, kv.ErrDiskFull, kv.ErrTooOld, kv.ErrWrongAssumption, kv.ErrBacklogged,
}

func (s *session) run(o *order, guess bool) error {
	c := s.c
	t := &history.Txn{
		Name:  fmt.Sprintf("#%d on n%d", len(c.txns), s.process.ID().Node),
		Start: s.start(), End: history.Never, Staleness: o.staleness, Guessed: guess || s.offer != nil, Key: o.key,
	}
	c.txns = append(c.txns, t)
	options := kv.Options{Optimistic: guess, MaxStaleness: o.staleness, Retry: s.retry, Ticket: s.ticket}
	options.Began = s.began
	options.Unwitnessed = &s.unwitnessed
	options.Exactness = s.exactness
	options.Speculation = s.offer
	options.Queueing = s.queueing
	s.speculated = false
	options.MayWrite = o.habitual
	options.MayPresume = func(bool) bool { return o.checksKeysLate && !o.whole }
	s.checksKeysLate = o.checksKeysLate
	s.presumed = nil
	s.habitual = o.habitual
	if o.planned {
		options.Catalog = s
	}
	err := s.guardViews(o, &options)
	if c.followsChanges {
		options.Guard = tracing{options.Guard}
	}
	s.txn = s.db.Begin(options)
	s.record = t
	s.unseen = nil
	if s.offer != nil && s.offer.Member != nil {
		c.memberRuns[s.txn] = t
	}
	if err == nil {
		err = s.runStatements(o)
	}
	if s.speculated && (err == errDeclined || err == errAbandoned) {
		err = s.validateSpeculation(err)
	}
	if err == nil {
		t.Outcome = history.Unknown
		told := t.Steps
		t.Steps = slices.Concat(s.presumed, told)
		c.SetLabel(t)
		err = s.txn.Commit(s.ctx)
		c.SetLabel(nil)
		if err != nil && !errors.Is(err, kv.ErrAmbiguous) {
			t.Steps = told
		}
	}
	s.txn.Rollback()
	t.End = c.Now()
	t.Err = err
	switch {
	case err == nil:
		t.Outcome = history.Committed
		c.acknowledged[t] = c.lowestLatest()
	case !errors.Is(err, kv.ErrAmbiguous):
		t.Outcome = history.Failed
	}
	allowed := func(e error) bool { return errors.Is(err, e) }
	tooLarge := o.large && errors.Is(err, kv.ErrTooLarge)
	overloaded := c.cores > 0 && errors.Is(err, kv.ErrOverloaded) // where work costs nothing, there is always room
	crowdedOut := errors.Is(err, kv.ErrCrowded) && s.queueing != nil && (o.inCrowd || s.queueing.Deadline.Spent() > kv.MaxQueueing/2)
	unexpected := err != nil && !tooLarge && !overloaded && !crowdedOut && !slices.ContainsFunc(expected, allowed)
	if unexpected || errors.Is(err, kv.ErrWrongAssumption) && !t.Guessed {
		c.fail("an unexpected error: %v", t)
	}
	return err
}

func (s *session) runStatements(o *order) error {
	if o.planned {
		if err := s.plan(); err != nil {
			return err
		}
	}
	if o.key != "" {
		mark := s.c.newRow(0)
		if err := s.txn.UseKey(s.ctx, o.key, mark); err != nil {
			return err
		}
		s.note(history.Step{Kind: history.Lock, Key: o.key})
		s.note(history.Step{Kind: history.Put, Key: o.key, Row: mark})
	}
	s.noteView()
	if err := s.confirmView(nil); err != nil {
		return err
	}
	s.show()
	for _, run := range o.statements {
		err := s.txn.Statement(s.ctx, func() error {
			s.unseen = nil
			s.process.Compute(statementCost)
			return run(s)
		})
		if err == nil || errors.Is(err, errDeclined) {
			err = s.confirmView(err)
		}
		if err == nil || errors.Is(err, errDeclined) {
			err = s.validateAndShow(o, err)
		}
		// A client that has set a savepoint may go on after any error.
		if err != nil && (!o.persists || s.record.Guessed || errors.Is(err, errDeclined) || errors.Is(err, errReplan)) {
			return err
		}
		if !s.record.Guessed && !o.prompt && len(o.statements) > 1 && s.c.oneIn(6) {
			_ = host.Sleep(s.ctx, s.process, s.c.upTo(oneOf(s.c.rand, 50*ms, 300*ms, 1500*ms))) // idle, with its locks
		}
	}
	if o.abandon {
		return errAbandoned
	}
	return nil
}

// validateAndShow follows a statement that has a result or an error for the client. As in package sql, a whole
// transaction keeps its results back, and validates them only if it does not come to its commit.
func (s *session) validateAndShow(o *order, err error) error {
	s.record.Withheld += len(s.unseen)
	s.show()
	if s.record.Guessed || o.whole && err == nil && !o.abandon {
		return err
	}
	if invalid := s.txn.Validate(s.ctx); invalid != nil {
		return invalid
	}
	s.record.Withheld = 0
	return err
}

func (s *session) note(step history.Step) { s.unseen = append(s.unseen, step) }

// show records that the client has been given the results.
func (s *session) show() { s.record.Steps, s.unseen = append(s.record.Steps, s.unseen...), nil }

func (s *session) do(ops ...kv.Op) ([]kv.Op, error) {
	for i := range ops {
		if s.habitual && ops[i].Kind == kv.Get {
			ops[i].Habit = &s.c.habits[0]
		} else if s.habitual && ops[i].Kind == kv.Delta {
			ops[i].Habit = &s.c.habits[1]
		}
	}
	s.txn.NextStep()
	if err := s.txn.Do(s.ctx, ops); err != nil {
		return nil, err
	}
	for _, op := range ops {
		switch {
		case op.Kind == kv.Delta:
			s.note(history.Step{Kind: history.Change, Key: op.Key, Change: op.Delta, Done: op.Done, Row: op.Row, After: op.After})
		case op.Kind == kv.Get:
			s.note(history.Step{Kind: history.Get, Key: op.Key, Row: op.Row})
		case op.Duplicate != nil && s.checksKeysLate: // anybody else has been told that it holds a free key
			op.Duplicate.Err = errDuplicate
			s.presumed = append(s.presumed, history.Step{Kind: history.Lock, Key: op.Key})
			s.note(history.Step{Kind: history.Presume, Key: op.Key})
		case op.Done:
			s.note(history.Step{Kind: history.Lock, Key: op.Key, Row: op.Row})
		}
	}
	return ops, nil
}

func (s *session) put(key base.Key, row []byte) {
	s.txn.NextStep()
	s.txn.Put(key, row)
	s.note(history.Step{Kind: history.Put, Key: key, Row: row})
}

// scan reads one page, and returns what is left of the span.
func (s *session) scan(span base.Span, limit int, reverse bool) (rest base.Span, err error) {
	rows, rest, err := s.txn.Scan(s.ctx, span, limit, reverse)
	if err != nil {
		return rest, err
	}
	if reverse {
		slices.Reverse(rows)
	}
	if !rest.Empty() && reverse {
		span.Start = rest.End
	} else if !rest.Empty() {
		span.End = rest.Start
	}
	s.note(history.Step{Kind: history.Scan, Span: span, Rows: rows})
	return rest, nil
}

// catalog is a gateway's cached copy of the schema, which here is one row.
type catalog struct {
	readAt, written base.Timestamp
	row             []byte
}

func (s *session) plan() error {
	if s.cached.readAt == 0 {
		if err := s.readCatalog(s.ctx, 0); err != nil {
			return err
		}
	}
	s.uses = s.cached.row
	s.note(history.Step{Kind: history.Plan, Key: schemaKey, Row: s.uses})
	if s.ticket != nil && s.record.Guessed {
		return nil // package sql takes no snapshot for such a run, and under load the wait for one would show
	}
	_, err := s.txn.Snapshot(s.ctx, s.cached.written)
	return err
}

func (s *session) readCatalog(ctx context.Context, atLeast base.Timestamp) error {
	txn := s.db.Begin(kv.Options{})
	ops := []kv.Op{{Key: schemaKey}}
	defer txn.Rollback()
	at, err := txn.Snapshot(ctx, atLeast)
	if err == nil {
		err = txn.Do(ctx, ops)
	}
	if err == nil && at > s.cached.readAt {
		*s.cached = catalog{at, ops[0].Written, ops[0].Row}
	}
	return err
}

// ReadAt implements kv.Catalog. Once the cache has moved on, it no longer speaks for this transaction.
func (s *session) ReadAt() base.Timestamp {
	if !history.Same(s.uses, s.cached.row) {
		return 1
	}
	return s.cached.readAt
}

// Refresh implements kv.Catalog.
func (s *session) Refresh(ctx context.Context, fence base.Timestamp) error {
	if err := s.readCatalog(ctx, fence); err != nil || history.Same(s.uses, s.cached.row) {
		return err
	}
	return errReplan
}
