package session

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/kv"
	"regionfast/internal/sql/access"
	"regionfast/internal/sql/audit"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/frontend"
	"regionfast/internal/sql/settings"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/subscription"
	"regionfast/internal/sql/types"
)

// This file is what package subscription needs of sessions: that of its statements, and those of its workers.

func init() {
	reset := function("pg_stat_reset_subscription_stats", builtin.Volatile, types.Void, of(types.Oid), resetSubscription)
	reset.CalledOnNull = true
	builtin.Register(reset)
}

func resetSubscription(s *Session, args []types.Value) (types.Value, error) {
	err := s.login.permit(func() error { return access.CheckSuperuser(s.login.role(), "reset the statistics of subscriptions") })
	if err != nil {
		return void, err
	}
	var id catalog.ID
	if !args[0].IsNull() {
		id = catalog.ID(args[0].Int())
	}
	return void, s.Subscriptions().ResetErrors(s.env.Context, s.pin.Snapshot(), id)
}

func (e *Engine) subscriptions() *subscription.Node {
	return &subscription.Node{
		ID: e.config.Node, DB: e.config.DB, Cluster: e.config.Cluster, Catalog: e.catalog, Log: e.config.Log,
		Open: e.openSubscriber, EditCatalog: e.editCatalog, Contain: e.contain, CommitBytes: e.loadSizes.oneCommit,
		Others: e.taskNodes, Send: e.sendLane, FeedsAllTables: e.wideSlots.mayExist,
	}
}

func (e *Engine) editCatalog(ctx context.Context, edit subscription.CatalogEdit) error {
	s := e.internalSession(ctx, 0)
	defer s.closeInternal()
	return s.schema.alter(stepTag, func() error {
		next, err := edit(s.Txn(), s.pin.Snapshot())
		if err == nil {
			s.pin.Change(next)
		}
		return err
	})
}

func (rp *replication) isWithheld(t *catalog.Table) bool {
	return t.Withholding != nil && (rp.subscriber == nil || rp.subscriber.of != t.Withholding.Subscription)
}

// mustAwaitSubscription reports whether a plan uses a table that is withheld from the session, and cannot be shielded.
func (rp *replication) mustAwaitSubscription(p *exec.Plan) bool {
	return slices.ContainsFunc(p.Uses, func(t *catalog.Table) bool { return rp.isWithheld(t) && !rp.canShield(t, p) })
}

// canShield allows the plans of an ordinary transaction, which reaches the rows only through Session.Txn.
func (rp *replication) canShield(t *catalog.Table, p *exec.Plan) bool {
	isOrdinary := rp.s.runner.member == nil && !rp.s.pin.Locked() && len(rp.s.txn.loads) == 0
	return isOrdinary && t.Kind == catalog.Stored && t.Withholding.Since == 0 && (!t.IsTakingParts() || p.Targets == nil)
}

// shielded returns a transaction that is kept from the parts of subscriptions' large transactions.
func (rp *replication) shielded(txn kv.FullTxn) kv.FullTxn {
	s := rp.s
	tables := s.pin.Withheld()
	if len(tables) == 0 || s.runner.member != nil {
		return txn
	}
	tables = slices.DeleteFunc(slices.Clone(tables), func(t *catalog.Table) bool { return !rp.isWithheld(t) })
	reader := subscription.Reader{OnlyReads: s.txn.readOnly || s.txn.stale || s.asOf() != 0, BarSpeculation: s.runner.barSpeculation}
	return subscription.Shield(txn, s.engine.config.DB, s.engine.config.Cluster, tables, reader)
}

// Subscriptions implements subscription.Host.
func (s *Session) Subscriptions() *subscription.Node { return s.engine.subscriptions() }

func (rp *replication) changeSubscription(n *pg.Node, at *step) error {
	s := rp.s
	if err := s.freshCatalog(); err != nil {
		return err
	}
	if err := s.login.permit(func() error { return access.CheckSuperuser(s.login.role(), "manage subscriptions") }); err != nil {
		return err
	} else if err := s.mayWrite(subscription.Tag(n)); err != nil {
		return err
	}
	return s.Subscriptions().Run(s.env.Context, subscriptionCaller{s, n, at}, n)
}

// subscriptionCaller implements subscription.Caller.
type subscriptionCaller struct {
	*Session
	statement *pg.Node
	at        *step
}

func (c subscriptionCaller) OutsideBlock(command string) error { return c.outsideBlock(c.at, command) }

func (c subscriptionCaller) Read(work func(kv.Txn) error) error {
	if c.txn.wrote {
		return c.asStatement(func() error { return work(c.Txn()) })
	}
	// The statement may yet wait for the source, while the worker writes what it has read.
	_, err := kv.View(c.engine.config.DB, func(txn kv.Txn) (struct{}, error) { return struct{}{}, work(txn) })
	return err
}

func (c subscriptionCaller) Change(name string, work func(kv.Txn) (*catalog.Snapshot, error)) error {
	tag := subscription.Tag(c.statement)
	return c.schema.changeCatalogBy(c.statement, tag, func() error {
		after, err := work(c.Txn())
		if err == nil && access.SetsPassword(c.statement) {
			err = c.auditor.auditPassword()
		}
		if err == nil {
			c.pin.Change(after)
			c.auditor.auditChange(after, audit.Schema, tag, name)
		}
		return err
	})
}

func (c subscriptionCaller) Commit() error {
	defer c.open()
	return c.commit()
}

// subscriber is a session of a subscription's worker, and that session's client. It implements subscription.Session.
type subscriber struct {
	noClient
	of        catalog.ID // its subscription
	session   *Session
	work      []subscription.Statement
	byRequest map[*frontend.Request]*subscription.Statement
	finish    func(kv.Txn) error
	stop      context.CancelFunc
	rows      int // that its statements have returned
	err       error
}

func (e *Engine) openSubscriber(ctx context.Context, of catalog.Meta) (_ subscription.Session, err error) {
	snapshot := e.catalog.Current().Snapshot
	in, as := catalog.Get[*catalog.Database](snapshot, of.Parent), catalog.Get[*catalog.Role](snapshot, of.OwnerID())
	if in == nil || as == nil {
		return nil, sqlerr.New(sqlerr.UndefinedObject, "the subscription's database or owner has been dropped")
	}
	c := &subscriber{of: of.ID}
	c.session, err = e.NewSession(ctx, map[string]string{
		"user": as.Name, "database": in.Name, "application_name": "logical replication worker",
		settings.ReplicationRole: "replica", "search_path": "", "statement_timeout": "0", "lock_timeout": "0",
		"default_transaction_read_only": "off", "regionfast.max_staleness": "0", "intervalstyle": "postgres",
		"extra_float_digits": "3", "client_encoding": "UTF8",
	}, c)
	if err != nil {
		return nil, err
	}
	c.session.replication.subscriber = c
	return c, nil
}

func (c *subscriber) ID() uint32 { return c.session.id }
func (c *subscriber) Close()     { c.session.Close() }

// Commit sends the statements as one batch, so that they are a one-shot transaction.
func (c *subscriber) Commit(ctx context.Context, work []subscription.Statement, finish func(kv.Txn) error) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	defer c.session.schema.endYielding()
	*c = subscriber{of: c.of, session: c.session, work: work, finish: finish, stop: stop}
	defer func() { *c = subscriber{of: c.of, session: c.session} }()
	if len(work) == 0 {
		return kv.Update(ctx, c.session.engine.config.DB, finish)
	}
	lost := c.session.Run(ctx, c.requests())
	return cmp.Or(lost, c.err)
}

func (c *subscriber) requests() []frontend.Request {
	c.byRequest = map[*frontend.Request]*subscription.Statement{}
	if load := &c.work[0]; load.Data != nil { // a Sync before the data of a COPY would not count
		requests := []frontend.Request{{Kind: frontend.Query, SQL: load.SQL}}
		c.byRequest[&requests[0]] = load
		return requests
	}
	const perStatement = 3
	var requests []frontend.Request
	for _, s := range c.work {
		requests = append(requests, frontend.Request{Kind: frontend.Parse, SQL: s.SQL},
			frontend.Request{Kind: frontend.Bind, Params: s.Params},
			frontend.Request{Kind: frontend.Execute})
	}
	requests = append(requests, frontend.Request{Kind: frontend.Sync})
	for i := range perStatement * len(c.work) {
		c.byRequest[&requests[i]] = &c.work[i/perStatement]
	}
	return requests
}

// owner returns the subscription's present owner, or for one that has been dropped the role that it began under.
func (c *subscriber) owner(in *catalog.Snapshot) *catalog.Role {
	id := c.session.login.loginRole
	if database := catalog.Get[*catalog.Database](in, c.session.database); database != nil {
		if i := slices.IndexFunc(database.Subscriptions, func(m catalog.Meta) bool { return m.ID == c.of }); i >= 0 {
			id = database.Subscriptions[i].OwnerID()
		}
	}
	return catalog.Get[*catalog.Role](in, id)
}

// runStep runs a step as the owner of its table, whose code the defaults, checks and indexes are. The subscription's
// owner must have that role's rights.
func (c *subscriber) runStep(st *step) error {
	s := c.session
	statement := c.byRequest[st.request]
	in := s.pin.Snapshot()
	table := catalog.Get[*catalog.Table](in, statement.Table)
	if table == nil {
		return catalog.ErrOutdated
	} else if err := access.CheckOwner(in, c.owner(in), table); err != nil {
		return err
	} else if access.Restricted(in, catalog.Get[*catalog.Role](in, table.OwnerID()), table) {
		return sqlerr.New(sqlerr.FeatureNotSupported,
			"cannot replicate into relation %q while row-level security is forced on its owner", table.Name)
	}
	if statement.Check != nil && st.request.Kind == frontend.Execute {
		if err := s.asStatement(func() error { return statement.Check(s.Txn(), s.Scope().Tree(table)) }); err != nil {
			return err
		}
	}
	s.schema.yieldTurn(table.OwnerID(), c.stop)
	s.txn.timing = deferringUniqueKeys(in.Tree(table))
	rows := c.rows
	var unique []exec.DeferredCheck // which run nobody's code, and so may wait for the commit
	err := changer{s}.As(table.OwnerID(), func() error {
		err := s.confirmStep(st)
		if !slices.ContainsFunc(s.txn.deferred, exec.DeferredCheck.MayRunCode) {
			unique, s.txn.deferred = s.txn.deferred, nil
		}
		return err
	})
	if statement.IsPart {
		unique = slices.DeleteFunc(unique, func(o exec.DeferredCheck) bool {
			return slices.ContainsFunc(in.Tree(table), func(t *catalog.Table) bool { return t.ID == o.Timing().Table })
		})
	}
	s.txn.deferred = append(s.txn.deferred, unique...)
	if err == nil && c.rows > rows {
		return statement.IfAnyRow
	}
	return err
}

// deferringUniqueKeys has the deferrable keys of some tables checked at the commit, since one statement of a source may be
// several here.
func deferringUniqueKeys(tables []*catalog.Table) (said []timing) {
	for _, t := range tables {
		for _, index := range t.Indexes {
			if index.Deferrable {
				said = append(said, timing{names: []constraintID{{t.ID, index.ID}}, deferred: true})
			}
		}
	}
	return said
}

// IsCrowded implements subscription.Session.
func (c *subscriber) IsCrowded() bool {
	const noticeable = 16 // as a share of each kind of memory
	e := c.session.engine
	var statements, transactions int64
	for _, other := range e.sessionList.all() {
		if other != c.session {
			statements += other.account.Held()
			transactions += other.memory.holds.txns.Load()
		}
	}
	return statements > e.budget.Limit()/noticeable || transactions > int64(e.loadSizes.oneCommit)/noticeable
}

// beforeCommit is called in each try at the transaction.
func (c *subscriber) beforeCommit() error {
	if c.finish == nil {
		return nil
	}
	s := c.session
	s.txn.wrote = true
	return s.asStatement(func() error { return c.finish(s.Txn()) })
}

func (c *subscriber) Error(err *sqlerr.Error) { c.err = err }
func (c *subscriber) DataRow([][]byte)        { c.rows++ }
func (c *subscriber) Buffered() int           { return c.rows }
func (c *subscriber) Truncate(rows int)       { c.rows = rows }

func (c *subscriber) CopyIn(bool, int) (io.Reader, error) {
	return bytes.NewReader(c.work[0].Data), nil
}

// IgnoresReferences implements ddl.Session.
func (c changer) IgnoresReferences() bool {
	subscriber := c.replication.subscriber
	return subscriber != nil && slices.ContainsFunc(subscriber.work, func(s subscription.Statement) bool {
		return s.IgnoresReferences
	})
}
