// Package ordering has the locks that SQL's users take by name, in order to make transactions take turns: advisory
// locks, and LOCK TABLE with the gates by which it keeps writers out.
//
// Package kv knows only locks on rows, which live in a leaseholder's memory and can be lost with it. So each lock here
// is the row lock of a key, and something durable shows whether it has been lost:
//
//	advisory lock   a key that has no row        the holder writes that key, or relies on its token (tokens.go)
//	LOCK TABLE      the row of the table's gate  a closing, by which writers learn to share that row (gates.go)
//
// A transaction that has lost such a lock never commits, and a session that has lost one is ended. A transaction that
// meets none of them pays no trip: it notes the open gates that it passes, and its commit checks them in a cache.
//
// Turnstiles (turnstiles.go) add the waits of LOCK TABLE on which no promise rests, and keyshare.go serves FOR KEY SHARE.
//
// A [Node] has what the sessions of one node share, and [Locks] what one session holds. Serial ids are handed out by
// package sequence, and the order of those drawn under a row's lock is kept by package kv/txn.
package ordering

import (
	"context"
	"slices"
	"sync"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

// Node is one node's side of the locks. It is safe for concurrent use.
type Node struct {
	life    func() context.Context // of its background work
	db      kv.DB
	cluster kv.Cluster
	lease   kv.CatalogLease
	catalog *catalog.Store
	gates   gates

	sessions Sessions
	tokens   heldTokens
}

// NewNode returns a Node that knows of no gate yet.
func NewNode(
	life func() context.Context, db kv.DB, cluster kv.Cluster, lease kv.CatalogLease, store *catalog.Store,
	sessions Sessions,
) *Node {
	return &Node{life: life, db: db, cluster: cluster, lease: lease, catalog: store, sessions: sessions}
}

// Env is what the locks need of their session.
type Env interface {
	// ID returns the session's process id.
	ID() uint32
	// Context returns that of the running statement.
	Context() context.Context
	// LockTimeout returns the setting lock_timeout.
	LockTimeout() time.Duration
	// IsTemporary reports whether a table is the session's own.
	IsTemporary(*catalog.Table) bool
	// IsInternal reports whether the session has no client. It may be working for one that has locked a table.
	IsInternal() bool
	// MakeRoomForLock fails if the session has no memory for one more lock.
	MakeRoomForLock() error

	// Txn returns the session's transaction, and begins it if need be. Begun returns nil in that case.
	Txn() kv.FullTxn
	Begun() kv.FullTxn
	// Sibling begins another transaction, whose waits count as the session's own.
	Sibling() kv.FullTxn
	// ReadOnly reports whether the transaction cannot write, and SnapshotIsFixed whether its snapshot must not move.
	ReadOnly() bool
	SnapshotIsFixed() bool
	// Writes reports whether its commit has rows or definitions to write, or notifications to send.
	Writes() bool
	// EndDrawing comes before a wait for another transaction: see sequence.Drawing.
	EndDrawing()

	// Provisional reports whether the run's answers are wrong unless it commits.
	Provisional() bool
	// LeaveWitnessesToCommit reports whether the commit will ask the clock's witnesses for the running statement.
	LeaveWitnessesToCommit() bool
	// Member returns nil unless the run is a member of a group.
	Member() kv.GroupMember
	// ForgoSpeculation comes before a wait for a real lock, and CannotRepeat before something that outlasts the run.
	// Each fails if the transaction must first run in another mode.
	ForgoSpeculation() error
	CannotRepeat() error
	// WillAwaitGates reports whether the transaction is to end its run with ErrAwaitGates, and not share some gates.
	WillAwaitGates(closed []Passage) bool
}

// Locks is what one session and its transaction hold. Other goroutines use only AppendHolds and Node.Answer.
type Locks struct {
	node *Node
	pin  *catalog.Pin
	env  Env

	mu       sync.Mutex
	advisory map[base.Key]*advisoryLock // changed only with mu held, so that pg_locks can list it

	tokensChecked bool // since the running batch arrived
	lockTaken     bool // another session has taken one of its advisory locks, so it must end

	forTxn   []base.Key // those of advisory that the transaction holds, in the order of their taking
	aside    []base.Key // those that a discarded run of the running statement has asked for
	marks    marks
	passages passages
	users    users
}

// NewLocks returns those of a session that has none yet. The pin is the session's.
func (n *Node) NewLocks(pin *catalog.Pin, env Env) Locks { return Locks{node: n, pin: pin, env: env} }

// Count returns how many locks the session and its transaction hold.
func (l *Locks) Count() int { return len(l.advisory) }

// Mark returns how many the transaction holds, for KeepAdvisory and SetAdvisoryAside.
func (l *Locks) Mark() int { return len(l.forTxn) }

// TxnHasLocked reports whether the transaction has taken any, even if it has released them since.
func (l *Locks) TxnHasLocked() bool { return l.forTxn != nil }

// Taken reports whether the session has lost a lock, and so must end with ErrLockTaken.
func (l *Locks) Taken() bool { return l.lockTaken }

// BeginBatch has the next CheckTokens look at the tokens again.
func (l *Locks) BeginBatch() { l.tokensChecked = false }

// EndTxn releases what the transaction has held, once that has committed or rolled back.
func (l *Locks) EndTxn() {
	for _, key := range l.forTxn {
		l.endAdvisory(key)
	}
	l.endKeptGates()
	l.passages.reset()
	l.users.leaveIf(func(arrival) bool { return true })
	l.forTxn = nil
	l.marks = marks{}
}

// AdvisoryHold is an advisory lock that a session holds.
type AdvisoryHold struct {
	PID uint32
	Key []byte
	// Table and Modes are set if the lock stands for a LOCK TABLE.
	Table catalog.ID `json:",omitempty"`
	Modes []int32    `json:",omitempty"`
}

// AppendHolds lists the locks of the session with a process id.
func (l *Locks) AppendHolds(holds []AdvisoryHold, pid uint32) []AdvisoryHold {
	l.mu.Lock()
	defer l.mu.Unlock()
	for key, lock := range l.advisory {
		holds = append(holds, AdvisoryHold{pid, []byte(key), lock.table, slices.Clone(lock.modes)})
	}
	return holds
}
