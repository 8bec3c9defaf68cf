package session

import (
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/notify"
	"regionfast/internal/sql/ordering"
	"regionfast/internal/sql/sequence"
	"regionfast/internal/sql/settings"
)

// This file says what a session puts back when it undoes some work. The state is grouped by what undoes it, and each
// group is saved and restored by one assignment. So a new field needs only to be put in the right group.
//
//	                  ROLLBACK TO    a statement    the whole transaction    the transaction
//	                                 runs again     runs again               ends
//	savepointState    restored       restored       restored                 cleared
//	statementState                   restored       restored                 cleared
//	transaction                                     restored                 cleared
//	lastingState                     restored       restored
//
// An assignment shares slices and maps with the copy, so whoever changes one in these groups appends to it or
// replaces it. What lasts only for a batch of requests is in batchProgress.
//
// Each statement saves several of these, and they are large. So save fills one in place, and does not return it.

// savepointState is the part of a transaction that ROLLBACK TO restores.
type savepointState struct {
	readOnly bool
	deferred []exec.DeferredCheck
	timing   []timing // from SET CONSTRAINTS, the latest last
	listens  []notify.Change
}

// statementState is the part of a transaction that outlasts ROLLBACK TO, but not a discarded run of a statement.
type statementState struct {
	key        string // the idempotency key; a discarded run's write of it is undone with its others
	keyUser    keyUser
	wrote      bool
	timeIsOpen bool // the latest statement has yet to take its time: see batch_clock.go
}

// lastingState is what outlasts a rollback, as in PostgreSQL, but must not outlast a run that is discarded: which
// custom settings exist, and what currval and lastval say.
type lastingState struct {
	initial settings.Values
	drawn   sequence.Mark
}

func (to *lastingState) save(s *Session) {
	to.initial = s.initial
	to.drawn = s.draws.drawn.Mark()
}

func (to *lastingState) restore(s *Session) {
	s.initial = to.initial
	s.draws.drawn.ReturnTo(to.drawn)
}

// undoPoint is what a savepoint and the start of a statement both remember.
type undoPoint struct {
	savepointState
	settings sessionSettings
	notified int // the length of the outbox
	advisory int // how many advisory locks the transaction held; restore leaves those to its caller
}

func (to *undoPoint) save(s *Session) {
	to.savepointState = s.txn.savepointState
	to.deferred = slices.Clip(to.deferred)
	to.settings = s.settings
	to.notified = s.txn.outbox.Len()
	to.advisory = s.locks.Mark()
}

func (to *undoPoint) restore(s *Session) {
	s.txn.savepointState = to.savepointState
	s.txn.outbox.Truncate(to.notified)
	s.restoreSettings(to.settings)
}

// savepoint is a transaction as SAVEPOINT, or a block with an EXCEPTION clause, found it. See Session.returnTo.
type savepoint struct {
	undoPoint
	name          string
	writes        kv.Savepoint
	catalog       *catalog.Snapshot
	catalogLocked bool
	uses          ordering.UseMark
	positions     map[base.Key]ownPosition
	bytes         int // that it and the savepoints before it keep in memory
}

// statementStart is the session as a statement found it.
type statementStart struct {
	point   undoPoint
	state   statementState
	lasting lastingState

	mark, gaps             int // of the answers to the client
	flushes, unrepeatables int // see canStartOver

	// A routine that the statement calls may make a temporary table.
	schemaChanges int
	ownCatalog    *catalog.Snapshot // or nil
}

func (to *statementStart) save(s *Session) {
	to.point.save(s)
	to.state = s.txn.statementState
	to.lasting.save(s)
	to.mark, to.gaps = s.client.Buffered(), s.runner.gaps()
	to.flushes, to.unrepeatables = s.out.flushes, s.unrepeatables
	to.schemaChanges, to.ownCatalog = s.routines.schemaChanges, nil
	if s.pin.Locked() {
		to.ownCatalog = s.pin.Snapshot()
	}
}

// restore takes back all that the statement has done but its writes.
func (to *statementStart) restore(s *Session) {
	s.client.Truncate(to.mark)
	s.runner.keepGaps(to.gaps)
	if s.routines.schemaChanges != to.schemaChanges {
		s.pin.RollbackTo(to.ownCatalog, to.ownCatalog != nil)
	}
	s.txn.statementState = to.state
	to.point.restore(s)
	to.lasting.restore(s)
	s.locks.SetAdvisoryAside(to.point.advisory)
}

// transactionStart is the session as a whole transaction found it. If a transaction was open, it was untouched.
type transactionStart struct {
	txn      transaction
	settings sessionSettings
	unnamed  prepared
	lasting  lastingState
}

func (to *transactionStart) save(s *Session) {
	to.txn = s.txn
	to.settings = s.settings
	to.unnamed = s.portals.unnamed
	to.lasting.save(s)
}

// restore follows the rollback of a run.
func (to *transactionStart) restore(s *Session) {
	s.txn = to.txn
	s.settings = to.settings
	s.portals.restoreUnnamed(to.unnamed)
	to.lasting.restore(s)
}
