package session

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/notify"
	"regionfast/internal/sql/ordering"
	"regionfast/internal/sql/sequence"
	"regionfast/internal/sql/settings"
	"regionfast/internal/sql/sqlerr"
)

// transaction is the state of the open transaction. Its zero value stands for none. A field that ROLLBACK TO or a
// second run of a statement must put back belongs in one of the two structs that it embeds: see txn_lifetimes.go.
type transaction struct {
	savepointState
	statementState

	open          bool
	explicit      bool       // there has been a BEGIN
	failed        bool       // only ROLLBACK will do
	queried       bool       // so it is too late to stop being read-only
	statements    int        // that the client has run in it
	freedKeys     int        // that it holds: see RoomForFreedKeys
	locksRows     bool       // it has begun a plan that writes or locks
	tookMark      bool       // and has then drawn a value, or read the clock or a sequence's position
	markIsDue     bool       // to be confirmed when its statement ends
	readPosition  bool       // of a sequence, at any time
	followsCommit bool       // a procedure's COMMIT has begun it
	usedTables    bool       // it has begun a plan that reads or writes one
	number        int64      // for txid_current, or zero until that is called
	tried         bool       // it may have announced pending elements
	stranded      []base.Key // of the notes that it has made with catalog.Strand, some perhaps undone
	loads         []*ownLoad
	// It completes the loads of the sessions that it changes the schema for, and lets the next group go: see schema_shared_commit.go.
	othersLoads []*ownLoad
	afterCommit func()
	keyOfTwin   string         // what a twin shows for the idempotency key, which only its session writes
	nextRowID   int64          // of a twin that has had some reserved, or zero
	stamp       sequence.Stamp // if it is to be an exact commit
	exported    bool           // others may read at its snapshot, which therefore stays
	stale       bool           // it reads with bounded staleness, or will if it starts now

	staleness time.Duration  // the bound under which it has begun to read
	imported  base.Timestamp // the snapshot that SET TRANSACTION SNAPSHOT has named, or zero

	kv     kv.FullTxn   // begun when first needed, by when its options are known
	traced kv.FullTxn   // stands in for kv during EXPLAIN ANALYZE
	keyAt  kv.Savepoint // just before the key was written
	doomed error        // why it must never commit, whatever savepoint it returns to
	unseen error        // why it has failed, if its client may not know: see txn_housekeeping.go
	// explainOccupied, if not nil, gives the error for keys that it has ingested, and that were not vacant.
	explainOccupied func(*kv.OccupiedError) error
	unplaced        []base.Key // has a key of each of those blocks whose rows lack their places: see catalog.LoadPlace

	// These are where its writes and its notifications stood just after the key was written.
	afterKey      kv.Savepoint
	notifiedAtKey int

	settings   sessionSettings // at its start
	savepoints []savepoint
	portals    map[string]*portal // the named ones

	revokes       bool           // a superuser is taking rights away in it
	revokesFrom   string         // see topicToRevoke
	awaitsTurn    bool           // it is a borrower that is in the queue for the catalog's lock
	borrowedTurn  bool           // it has asked for the catalog's lock, and its client is no superuser: see schema_turn.go
	truncated     []catalog.ID   // see lockPolicy.Preempts
	rewritesAhead bool           // likewise
	foundEmpty    *catalog.Table // see truncatesNothing
	claimed       bool           // it may have a heldClaim

	positions map[base.Key]ownPosition // by the keys of their sequences

	lastRun lastRun
	level   settings.Level // that the client has named for it, if any
	lookups lookups

	outbox *notify.Outbox // nil until its first NOTIFY
}

// timing is what SET CONSTRAINTS has said of some constraints, or with no names of all.
type timing struct {
	names    []constraintID
	deferred bool
}

// untouched reports whether a copy of the struct is all that there is to the transaction, but for its locks.
func (t *transaction) untouched() bool {
	return t.kv == nil && !t.failed && t.savepoints == nil && t.portals == nil && t.outbox == nil
}

// hasWrites reports whether the commit has any rows to write. A savepoint does not count those that go in blocks.
func (t *transaction) hasWrites() bool {
	return t.kv != nil && (t.kv.Savepoint() != 0 || t.explainOccupied != nil)
}

// onlyReads reports whether the commit will change nothing that a client can see. The catalog and the notifications are
// written only in its last steps.
func (s *Session) onlyReads() bool {
	t := &s.txn
	keepsCatalog := !s.pin.Locked() || s.pin.Snapshot().Same(s.pin.Committed()) && len(t.loads)+len(t.othersLoads) == 0
	return !t.hasWrites() && keepsCatalog && t.outbox.Len() == 0
}

// open starts an implicit transaction, if there is none.
func (s *Session) open() {
	if !s.txn.open {
		s.txn = transaction{open: true, settings: s.settings}
		s.txn.readOnly = s.settings.current.DefaultReadOnly
		s.runner.noteTxnBegin()
		s.out.lastComplete = -1 // no error of this transaction takes the place of an earlier one's tag
		s.env.TxnTime = s.env.StatementTime
		s.pin.Reset(s.engine.catalog)
	}
}

// Txn implements exec.Session.
func (s *Session) Txn() kv.FullTxn {
	t := &s.txn
	if at := s.wantedPast(); at != 0 && t.kv == nil {
		// With MaxStaleness a replica in this region may answer. The snapshot is At all the same.
		options := kv.Options{At: at, MaxStaleness: 1, Ticket: s.runner.ticket, Catalog: &s.pin, Holder: txnHolder{s}}
		s.presence.holdSnapshot(at)
		t.kv = pastTxn{s.engine.config.DB.Begin(options), at}
	}
	if t.kv == nil {
		options := kv.Options{
			Holder: txnHolder{s}, Catalog: &s.pin, Guard: commitGuard{s}, Locking: lockPolicy{s}, Session: s.id,
		}
		t.stale = (t.stale || t.readOnly) && s.allowedStaleness() > 0
		if t.stale {
			t.staleness = s.allowedStaleness()
			options.MaxStaleness = t.staleness
			options.NotBefore = s.pin.MinReadTime()
		}
		s.presence.holdSnapshot(0)
		t.kv = s.runner.beginKV(options, !t.readOnly && !t.stale)
	}
	if s.runner.member != nil {
		s.runner.member.noteTimeouts(&s.settings.current)
	}
	txn := t.kv
	if t.traced != nil {
		txn = t.traced
	}
	txn = s.replication.shielded(txn)
	if timeout := (lockPolicy{s}).LockTimeout(); timeout > 0 {
		return ordering.WithLockTimeout(txn, timeout)
	}
	return txn
}

// Aside implements exec.Session.
func (s *Session) Aside(at base.Timestamp) kv.FullTxn {
	if s.pin.Locked() && (s.txn.wrote || s.txn.hasWrites()) { // a statement that is still running may have written
		return nil
	}
	return s.replication.shielded(s.engine.config.DB.Begin(kv.Options{At: at, Catalog: &s.pin}))
}

// Beside implements exec.Session.
func (s *Session) Beside(at base.Timestamp) kv.FullTxn {
	return s.engine.config.DB.Begin(kv.Options{At: at, Catalog: catalogAsOf(s.pin.ReadAt())})
}

// catalogAsOf is a kv.Catalog that cannot be read again.
type catalogAsOf base.Timestamp

func (c catalogAsOf) ReadAt() base.Timestamp { return base.Timestamp(c) }

func (catalogAsOf) Refresh(context.Context, base.Timestamp) error { return catalog.ErrOutdated }

// Use implements exec.Session.
func (s *Session) Use(p *exec.Plan) error {
	if trace, ok := s.txn.traced.(*tracer); ok && (p.Hides || s.login.definer != 0 && p.Stored()) {
		trace.sawHidden = true
	}
	if p.Targets != nil {
		s.portals.outdateCursors(p)
	}
	if err := s.checkSnapshotFits(p); err != nil {
		return err
	}
	err := s.pin.Use(p.CatalogReads, p.Uses)
	if err == nil && s.pin.UsesClosedView() {
		return catalog.ErrClosed
	}
	if err == nil && s.replication.mustAwaitSubscription(p) {
		return catalog.ErrAwaitSubscription
	}
	if err == nil {
		err = s.login.noteLookups(p)
	}
	if err == nil {
		err = s.runner.lockChosenTables(p)
	}
	if err == nil {
		err = s.enterTables(p)
	}
	if at := s.asOf(); at != 0 && err == nil {
		err = cmp.Or(s.checkUnchangedSince(at, p.Uses), s.permitPast(p))
		if err == nil {
			err = s.permitThen(at, p)
		}
	} else if p.Targets != nil && err == nil {
		s.locks.NoteParents(p.Named)
		err = s.locks.PassGates(p.Named, kv.Wait)
	}
	return err
}

// NewRowID implements exec.Session.
func (s *Session) NewRowID() string {
	if s.txn.nextRowID == 0 {
		return s.engine.newRowID(s.env.StatementTime)
	}
	s.txn.nextRowID++
	return s.engine.rowID(s.txn.nextRowID - 1)
}

// Defer implements exec.Session.
func (s *Session) Defer(o exec.DeferredCheck) bool {
	deferred := s.txn.defers(o.Timing())
	if deferred {
		s.txn.deferred = append(s.txn.deferred, o)
	}
	return deferred
}

// HasDeferred implements exec.Session.
func (s *Session) HasDeferred() bool { return len(s.txn.deferred) > 0 }

func (t *transaction) defers(key exec.Timing) bool {
	for _, said := range slices.Backward(t.timing) {
		if key.Deferrable && (said.names == nil || slices.Contains(said.names, constraintID{key.Table, key.ID})) {
			return said.deferred
		}
	}
	return key.Deferred
}

// settle makes the deferred checks: all, or those that are no longer to be deferred.
func (s *Session) settle(all bool) error {
	return s.settleWhere(func(o exec.DeferredCheck) bool { return all || !s.txn.defers(o.Timing()) })
}

func (s *Session) settleWhere(isDue func(exec.DeferredCheck) bool) error {
	const maxRounds = 1000 // of triggers that each defer another
	for range maxRounds {
		var due, later []exec.DeferredCheck
		for _, o := range s.txn.deferred {
			if isDue(o) {
				due = append(due, o)
			} else {
				later = append(later, o)
			}
		}
		if due == nil {
			return nil
		}
		if err := s.asStatement(func() error {
			s.txn.deferred = slices.Clip(later)
			return s.newContext().Settle(due)
		}); err != nil {
			return err
		}
	}
	return sqlerr.New(sqlerr.StatementTooComplex, "deferred triggers have fired each other %d times over", maxRounds)
}

// constraintID stays the same when a constraint is renamed or moved, and no later one of its name has it.
type constraintID struct{ table, own catalog.ID }

// constraintsNamed returns the constraints with a name in the first schema that has any, and their partitions' copies.
func (s *Session) constraintsNamed(name *pg.RangeVar) (found []exec.Timing) {
	scope := s.Scope()
	for _, schema := range scope.Searched(name.Schemaname) {
		for _, table := range catalog.All[*catalog.Table](scope.Snapshot) {
			if table.Parent == schema.ID {
				found = append(found, exec.TimingsNamed(scope.Tree(table), name.Relname)...)
			}
		}
		if found != nil {
			break
		}
	}
	return found
}

func (s *Session) setConstraints(n *pg.ConstraintsSetStmt) error {
	said := timing{deferred: n.Deferred}
	for _, name := range n.Constraints {
		found := s.constraintsNamed(name.GetRangeVar())
		if found == nil {
			return sqlerr.New(sqlerr.UndefinedObject, "constraint %q does not exist", name.GetRangeVar().Relname)
		}
		for _, key := range found {
			if n.Deferred && !key.Deferrable {
				return sqlerr.New(sqlerr.WrongObjectType, "constraint %q is not deferrable", name.GetRangeVar().Relname)
			}
			said.names = append(said.names, constraintID{key.Table, key.ID})
		}
	}
	// What it overrides is dropped, so that saying it again and again takes no memory.
	earlier := slices.DeleteFunc(slices.Clone(s.txn.timing), func(t timing) bool {
		return said.names == nil || slices.Equal(t.names, said.names)
	})
	s.txn.timing = append(earlier, said)
	return s.settle(false)
}

// mayWrite fails in a read-only transaction, and otherwise readies it for a write.
func (s *Session) mayWrite(command string) error {
	if s.txn.readOnly || s.txn.stale || s.asOf() != 0 {
		return sqlerr.New(sqlerr.ReadOnlySQLTransaction, "cannot execute %s in a read-only transaction", command)
	}
	return s.portals.drainPortals()
}

// finishImplicit commits a transaction that had no BEGIN.
func (s *Session) finishImplicit() error {
	if !s.txn.open || s.txn.explicit {
		return nil
	}
	s.env.Context = s.presence.ctx
	if !s.batch.deadline.IsZero() {
		timed := &lazyDeadline{parent: s.presence.ctx, deadline: s.batch.deadline}
		s.env.Context = timed
		defer func() {
			timed.stop()
			s.env.Context = s.presence.ctx
		}()
	}
	s.refuseLoneKey()
	err := s.commit()
	if err != nil {
		s.withholdUnchecked(err)
	}
	if err != nil && s.out.lastComplete >= 0 {
		s.client.Truncate(s.out.lastComplete) // a client may take that for success
	}
	return err
}

// commit ends the transaction, one way or the other.
func (s *Session) commit() error {
	t := &s.txn
	err := refusalOfCommit(t.doomed)
	if err == nil {
		err = s.settle(true)
	}
	key := t.key
	if err == nil {
		err = s.portals.drainHeldPortals()
	}
	if err == nil && t.key != key && !t.explicit { // a held cursor has set it
		s.refuseLoneKey()
		err = t.doomed
	}
	if err == nil && len(t.deferred) > 0 { // a held cursor's function has written
		err = s.settle(true)
	}
	if err == nil && s.schema.tempSchema != "" && s.pin.Locked() {
		err = ddl.DropOnCommitTables(changer{s})
	}
	if err == nil && s.schema.tempSchema != "" && t.wrote {
		err = ddl.EmptyOnCommitTables(changer{s})
	}
	if err == nil && s.replication.subscriber != nil {
		err = s.replication.subscriber.beforeCommit()
	}
	s.pin.Keep()
	err = s.confirmed(err)
	if err != nil {
		err = s.validateError(err)
	}
	if err == nil {
		err = s.runner.stopClock()
	}
	if err == nil && (t.kv == nil || !t.kv.WillPrepare()) {
		err = s.pin.ConfirmWithoutCommit(s.env.Context, t.kv)
	}
	if err == nil {
		err = s.locks.ProbeGateLocks() // or else its client would believe that no writer has got in
	}
	if err == nil {
		s.draws.writeOwnPositions()
		err = s.locks.GuardAdvisory()
	}
	if err == nil && s.pin.Locked() {
		err = s.loader.completeLoads()
	}
	if s.pin.Locked() && s.runner.isOneShot() && s.runner.holdsBack() {
		s.pin.Yield()
	}
	if err == nil && t.exported && t.tried {
		t.kv.FixSnapshot(false) // the client has read all that it will, and the commit must follow its announcements
	}
	if err == nil && t.kv != nil {
		err = s.pin.Prepare(s.env.Context, t.kv, s.engine.wideSlots.mayExist())
	}
	var garbage []base.Span
	if err == nil && s.pin.Locked() {
		garbage = s.schema.noteGarbage()
	}
	if err == nil {
		err = s.guardTokens()
	}
	if err == nil {
		err = s.notifier.prepareNotifications()
	}
	if err == nil && t.kv != nil {
		s.runner.countOnLocks()
		s.presence.committing.Store(true)
		if s.pin.Locked() {
			err = s.schema.commitSchemaChange()
		} else {
			err = t.kv.Commit(s.env.Context)
		}
		s.presence.committing.Store(false)
		s.draws.endDrawing() // or a procedure that commits row by row would count as one bulk statement
	}
	if t.afterCommit != nil {
		t.afterCommit()
	}
	if occupied, ok := errors.AsType[*kv.OccupiedError](err); ok && t.explainOccupied != nil {
		err = t.explainOccupied(occupied)
	}
	if err == nil && s.runner.gaps() > 0 {
		err = s.runner.fillGaps()
	}
	if err != nil {
		isForOthers := t.afterCommit != nil
		s.rollback()
		if claimed, ok := err.(catalog.ClaimedError); ok && !isForOthers {
			return s.schema.awaitClaim(claimed)
		}
		return err
	}
	if before, after := s.pin.Committed(), s.pin.Snapshot(); !before.Same(after) {
		t.tried = false
		s.engine.schemaChanged(before, garbage)
		for _, key := range t.stranded {
			go s.engine.deleteStranded(key)
		}
	}
	if t.number == 0 { // the commit has waited for its own draws
		s.draws.drawing.TakeUnsettled()
	}
	s.notifier.finishNotifications()
	s.portals.keepHeldPortals()
	s.restoreSettings(settingsOf(s.settings.session))
	s.end()
	return nil
}

func (s *Session) rollback() {
	if s.txn.open {
		s.restoreSettings(s.txn.settings)
		s.end()
	}
}

func (s *Session) end() {
	s.draws.noteTxnEnd()
	s.release()
	if s.txn.listens != nil { // if the commit failed, it may have subscribed to more
		s.notifier.listener.Keep(s.notifier.listener.Channels())
	}
	s.runner.noteTxnEnd()
	s.account.ResetWork()
	s.txn = transaction{}
}

// release lets go of all that the transaction holds.
func (s *Session) release() {
	t := &s.txn
	s.schema.returnTurn()
	s.portals.portal.close()
	for _, p := range t.portals {
		p.close()
	}
	s.locks.ReleaseAdvisoryAside()
	if t.kv != nil {
		t.kv.Rollback()
		s.runner.noteRelease(t.kv)
		s.presence.readsFrom.Store(0)
	}
	s.locks.EndTxn()
	s.schema.endClaim()
	if t.tried {
		s.engine.endPendingElements()
	}
	s.loader.endLoads()
	t.kv = nil
	t.portals = nil
	t.tried = false
	t.stranded = nil
}

// spoil is what an error does to the transaction.
func (s *Session) spoil() {
	if !s.txn.explicit {
		s.rollback()
	} else {
		s.txn.failed = true
		if s.txn.savepoints == nil {
			s.release() // so that others do not wait for the client's ROLLBACK
		} else {
			latest := &s.txn.savepoints[len(s.txn.savepoints)-1]
			s.locks.UndoUses(latest.uses)
			s.locks.KeepAdvisory(latest.advisory)
		}
	}
}
