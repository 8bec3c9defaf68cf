// Package kv is the floor that SQL stands on: strictly serializable transactions over ordered keys.
// SQL knows these interfaces and nothing of ranges; package txn implements them.
//
// Keys below FirstSQLKey are the cluster's own. A nil row means no row; a row may be empty. Rows that
// are passed in or returned are never modified afterwards, by either side.
package kv

import (
	"context"
	"regionfast/internal/base/prefetch"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv/row"
)

// FirstSQLKey is where SQL's keys begin. They end below base.MaxKey.
const FirstSQLKey base.Key = "\x10"

// FirstTableKey is where the rows of tables begin. The few keys from FirstSQLKey up to it describe them.
const FirstTableKey base.Key = "\x11"

// Definitions holds the catalog's objects, which refer to each other. No range splits within it, so that an unsafe
// recovery takes them all back to one moment.
var Definitions = base.Prefix(FirstSQLKey + "o")

// CatalogLeases holds two rows for each node, which that node reads every second, and every schema change reads them all.
// No range splits within it for its load. Among 1,000 nodes it became 300 ranges, any of which could hold a change up.
var CatalogLeases = base.Prefix(CatalogLeasePrefix)

// CatalogLeasePrefix begins those keys.
const CatalogLeasePrefix base.Key = "\x02catalog "

// PlacePrefix begins the keys by which DrawOrder.Drew keeps its order. They never have rows.
const PlacePrefix = FirstSQLKey + "p"

// AuditLog holds the rows of the audit log.
var AuditLog = base.Span{Start: "\xf1\xff\xff\xff\xf0", End: "\xf1\xff\xff\xff\xf1"}

// FirstTransientKey is above all tables. The rows from here on live for about a minute, and no backup has them.
const FirstTransientKey base.Key = "\xf8"

// DB starts transactions. It is safe for concurrent use.
type DB interface {
	// Begin makes no trip. The snapshot is taken by the first read.
	Begin(Options) FullTxn
	// NewTicket returns a place in the queue for admission, for one client. identify returns a number that is the same
	// when the client sends the same transaction again, which lets a transaction that was refused keep its place.
	NewTicket(identify func() uint64) Ticket
}

// Ticket admits one client's transactions under overload, one after another. A transaction's first trip waits for
// admission, and may fail with ErrOverloaded. Until End, no later trip or rerun does.
type Ticket interface {
	// SetRole says whose transactions they are, before the first. Roles share an overloaded node evenly.
	SetRole(id uint64)
	// Enter waits for room at this node ahead of the first trip, or fails with ErrOverloaded. Calling it is optional.
	Enter(ctx context.Context) error
	// ShouldScout reports whether a transaction that has not run must show its rows before it is shipped, since some
	// row is short at the executor: see Speculation.Scouts. It is true at most once for a transaction.
	ShouldScout() bool
	// BeginShipment is for Groups.Ship. It waits until the executor has room for the transaction, or fails with
	// ErrOverloaded. Unless it fails, NoteRunning follows each word that the shipment is slow, and EndShipment its end.
	BeginShipment(ctx context.Context) error
	NoteRunning(held Holdup)
	EndShipment(ctx context.Context, held Holdup)
	// Age returns how long ago the transaction first asked for room, or zero if it has not.
	Age() time.Duration
	// Release gives up the transaction's room for now, before a wait that costs no node anything.
	Release()
	// End ends the admission of a transaction that has ended with err.
	End(err error)
	// ListMemory adds the ticket's own to a list.
	ListMemory(*prefetch.List)
}

// Options say how a transaction runs.
type Options struct {
	// Optimistic is for a transaction whose results nobody sees until it has committed. Its Absent and
	// Delta operations make no trip: they report success, and are checked by Commit. If Commit
	// returns ErrWrongAssumption, or anything before it fails, the caller runs it again without Optimistic.
	Optimistic bool
	// Speculation, if not nil, lets a one-shot transaction read from nearby replicas, and leave the checks to Commit.
	Speculation *Speculation
	// Exactness is for an optimistic run.
	Exactness Exactness
	// MaxStaleness, above zero, lets a transaction that only reads use a nearby replica.
	MaxStaleness time.Duration
	// At, if not zero, is the transaction's snapshot: one that another has had.
	At base.Timestamp
	// Began is a moment after the transaction's client asked for it, from CatalogLease.Moment. The transaction is ordered
	// after all that was acknowledged by then. Zero stands for the call of Begin. An earlier one may spare it a trip.
	Began base.Moment
	// Unwitnessed, if not nil, lets later statements leave the clock's witnesses to the commit.
	Unwitnessed *Unwitnessed
	// Session is a number by which Cluster.Lockers names the transaction's client.
	Session uint32
	// Retry is the ID of an earlier try at the same work that has ended, whose place in the queues for locks this one takes.
	Retry base.TxnID
	// Urgent puts it ahead of all others in those queues.
	Urgent bool
	// Ticket is the client's, from DB.NewTicket. If it is nil, the transaction is admitted by itself.
	Ticket Ticket
	// MayWrite says that writes may follow the transaction's reads, so that a Get may wait for its turn: see Habit.
	MayWrite bool
	// MayPresume, if not nil, reports whether the running statement may put off the errors of some keys: see Op.MayPresume.
	// areRandom says that they all have Op.IsRandom.
	MayPresume func(areRandom bool) bool
	// Catalog is nil for a transaction that relies on no cached catalog.
	Catalog Catalog
	// Guard, if not nil, sets conditions on the commit.
	Guard Guard
	// Locking, if not nil, limits the transaction's waits for locks.
	Locking LockPolicy
	// Queueing, if not nil, keeps the transaction out of queues for locks that are too long.
	Queueing *Queueing
	// Holder, if not nil, is told of the memory that the transaction takes, and may make room for more.
	Holder Holder
	// Warm, if not nil, is called when the transaction wakes from a trip, to ask the processor for its client's memory.
	Warm func()
	// NotBefore is a timestamp that is past. A stale snapshot is no older than that, whatever MaxStaleness allows.
	NotBefore base.Timestamp
}

// Unwitnessed is what a transaction and its caller share, so that a statement need not wait for the clock's witnesses
// unless it shows its client something stored.
type Unwitnessed struct {
	// Moment, which the caller sets, is that of the latest statement which has not waited. The transaction commits above
	// all that was acknowledged by then, as it does for Options.Began.
	Moment base.Moment
	// Told is set by the transaction whenever it learns something of stored rows, other than that a new key is free or that
	// a parent exists. The caller clears it.
	Told bool
}

// Holder is the client of some transactions, as far as the node's memory for all of them is concerned.
type Holder interface {
	// Took counts bytes that a transaction has taken, or given back if they are negative. Any goroutine may call it.
	Took(bytes int64)
	// Reclaim is called when there is no room for so many more bytes. It reports whether to try once more.
	Reclaim(bytes, limit int64, used func() int64) bool
	// Party says for whom the transaction locks.
	Party() base.Party
	// GiveWay is called when a leaseholder needs the memory of the transaction's locks. The holder should end the
	// transaction soon. Any goroutine may call it, and it must not wait.
	GiveWay()
}

// KeySet is the keys of a span that belong to one member of a table group, or all of them if Only is zero.
type KeySet struct {
	Span base.Span
	Only row.TableFilter
}

// LockPolicy is asked now and then while its transaction waits for another's lock, whichever operation that is in.
type LockPolicy interface {
	// LockTimeout returns how long one wait may take before it fails with ErrLockTimeout, or zero for no limit.
	LockTimeout() time.Duration
	// HasWaitedOut is told of a holder that is in the way, if there is a timeout. It reports whether an earlier run of
	// the same transaction has used the timeout up behind that one.
	HasWaitedOut(holder base.TxnID) bool
	// Preempts returns the keys whose holders lose their locks to this transaction after a second or two. Such a holder
	// fails with ErrConflict if it retains the lock or the row is then written, as after a failover.
	Preempts() []KeySet
}

// Catalog is the cached schema that a transaction's statements were planned with.
//
// A CatalogLease keeps the cache true to the transaction's timestamp. Beside that, a schema change calls WriteBuffer.SetBarrier
// on the spans of the tables that it changes; those ranges then remember its timestamp, and turn away any request that
// was planned with a catalog read before that. So nobody reads, even at an old snapshot, rows that were discarded.
type Catalog interface {
	// ReadAt returns the snapshot at which the cached catalog was read.
	ReadAt() base.Timestamp
	// Refresh is called when a range has a schema barrier above ReadAt. It reads the catalog again, in a
	// transaction of its own, so that ReadAt is at least the barrier. It returns nil if everything that this
	// transaction has used is unchanged, and the request is then sent again. Any error goes to the caller.
	Refresh(ctx context.Context, barrier base.Timestamp) error
}

// Txn is one transaction, for use by one goroutine at a time. It sees its own writes, which are
// buffered until Commit. It must end with Commit or Rollback, and may then forget the keys that it has used.
// It has what a transfer needs, and what most callers do. FullTxn has the rest.
type Txn interface {
	// Do runs operations on distinct or repeated keys, all in one trip, and fills in their results.
	Do(ctx context.Context, ops []Op) error
	// Read reads spans at the snapshot, from many ranges at once, and returns a page of the answer.
	Read(ctx context.Context, q Query) (Page, error)
	// Scan is Read for one span, which may be empty, and no pushdown. The rest is empty at the end.
	Scan(ctx context.Context, span base.Span, limit int, reverse bool) (rows []Pair, rest base.Span, err error)
	// Put writes a row, or deletes it if value is nil. It makes no trip. The key is usually one that Lock
	// or Absent has returned; otherwise the write is blind.
	Put(key base.Key, value []byte)

	// Statement runs one statement. If run fails, its writes are undone. If a lock shows that a row
	// which this statement has read is out of date, its reads and writes are undone, the snapshot moves
	// up, and run is called again: so run must return the errors that it gets (wrapped or not), and
	// must send nothing to the client before its last Lock or Absent. If run fails and an earlier
	// transaction has committed under this one's key, the error is ErrKeyUsed instead.
	Statement(ctx context.Context, run func() error) error
	// UseKey puts the transaction under an idempotency key: a row that must not exist, and that Commit
	// writes. It fails with ErrKeyUsed, or under Optimistic leaves that to Commit. It is a write like any other,
	// which RollbackTo undoes.
	UseKey(ctx context.Context, key base.Key, value []byte) error

	// Snapshot returns the timestamp of reads, taking it if there is none yet. It is first moved up to
	// atLeast, if that is later, which fails with ErrConflict if an earlier read no longer holds. SQL
	// passes the version of a table's definition, so that it never reads a table as it was before that.
	Snapshot(ctx context.Context, atLeast base.Timestamp) (base.Timestamp, error)
	// Observed returns the snapshot, and the timestamp of the newest thing that the transaction has learned from a
	// range, under locks too, if that is later. Each is zero if there is none yet. It makes no trip.
	Observed() (snapshot, latest base.Timestamp)

	// Commit ends the transaction. Every error but ErrAmbiguous means that it did not commit. That
	// holds for ctx's error too: a cancelled Commit finds out what happened, or says ErrAmbiguous.
	Commit(ctx context.Context) error
	// Rollback ends the transaction without waiting. After Commit it does nothing.
	Rollback()
}

// FullTxn is a Txn with all its other parts. A function should ask for it only if it needs more than one of them.
type FullTxn interface {
	Txn
	Validation
	WriteBuffer
	RowLocks
	DrawOrder
	BulkReads
	BatchJobs
}

// Recyclable is a Txn whose memory can serve a later one.
type Recyclable interface {
	// Recycle says that the transaction has ended, and that nobody will call it again. Calling it is optional.
	Recycle()
}

// Savepoint is a state of a transaction's writes.
type Savepoint int

// Pair is a row with its key.
type Pair struct {
	Key     base.Key
	Row     []byte
	Written base.Timestamp // when the row was committed; zero for this transaction's own
}

// OpKind says what an Op does.
type OpKind uint8

// The kinds of operation.
const (
	// Get reads the row at the snapshot.
	Get OpKind = iota
	// Lock takes the exclusive lock, whether or not there is a row, and reads the newest row.
	Lock
	// Absent is Lock for a key that is about to be inserted. Under Optimistic it reports that there is no row,
	// unless this transaction knows of one.
	Absent
	// Queue takes the exclusive lock of a key that is used for nothing else, only so as to take turns. Commit does
	// not check that it is still held.
	Queue
	// Delta makes Op.Delta under a lock that other changes share, and sets Done. Otherwise nothing
	// is written and Row is a row that shows why: nil, or one that fails a test or does not suit.
	// The caller then evaluates its statement on that row in the ordinary way, to get PostgreSQL's
	// error or "UPDATE 0". If that comes to a write after all, it must Lock the row and start over:
	// Commit checks only that the reason still holds, and not that the row is still Row.
	Delta
)

// WaitPolicy says what a Lock does when the row is locked.
type WaitPolicy uint8

// The policies.
const (
	Wait       WaitPolicy = iota
	NoWait                // fail with ErrLocked
	SkipLocked            // leave Done false
)

// Op is one operation on one key.
type Op struct {
	Kind  OpKind
	Wait  WaitPolicy
	Key   base.Key
	Delta *row.Delta
	// OrLock makes a Delta that finds no row lock its key, so that the caller can insert one.
	OrLock bool
	// LockIfDeclined makes a Delta whose row fails a test lock that row and try once more, for a caller that would lock
	// it anyway. A Lock that came afterwards would fail if the row had come to pass the test meanwhile.
	LockIfDeclined bool
	// OnlyVacant is for a Lock or an Absent of a key that a Get has just found to have no row. If one has been committed
	// meanwhile, its lock is given back, and the statement starts again or fails with ErrConflict.
	OnlyVacant bool
	// MayPresume lets an Absent take no lock and make no trip, if the key is very probably free and Options.MayPresume
	// agrees. If it is taken after all, a later statement or Commit fails with Duplicate, or with ErrConflict if the
	// transaction has read that it is free.
	MayPresume bool
	// IsRandom says that part of an Absent's key has just been drawn at random, so that nobody else can have that key.
	IsRandom bool
	// Selects, if not nil, says that a Lock or a Delta is of no use unless the key has a row that passes these clauses.
	// If it has none, the transaction may read that at its snapshot, and not wait for another's lock. Row is then nil,
	// and Done false.
	Selects *row.Pushdown
	// Rejects, if not nil, adds conditions to Selects. It is called only for a row whose lock another has, and has no effect.
	Rejects func(key base.Key, stored []byte) bool
	// Choice, if not nil, is the same for all the operations of a Do.
	Choice *Choice
	// After, if not nil, is given the row as a Delta that writes, and is Done, leaves it, by the time that Commit
	// succeeds. That takes no lock, but a trip after the commit; if that trip fails, Commit returns ErrAmbiguous.
	After *[]byte
	// Habit, if not nil, is shared by the Gets, or by the Deltas, that one place in a statement makes.
	Habit *Habit
	// Columns, if not nil, are all that the caller uses of a Get's row, in order. The transaction may then leave the
	// others out of Row, and does not conflict with those that change only others.
	Columns []row.Column
	// User, if not nil, is asked about a Get's row if that is from before a lock, and so may be outdated.
	User RowUser
	// Only, if not nil, is the member of a table group whose key a Get names. A transaction with very many Gets then
	// does not conflict with writes of the other members.
	Only *row.TableFilter

	Row     []byte         // result
	Written base.Timestamp // result of Get: as in Pair
	Done    bool           // result: false only for a Lock that was skipped or of no use, or a Delta that was not made
	First   bool           // result of a Lock that does not wait: nothing else rests on its lock, so the caller may Unlock it
	// Duplicate is the result of an Absent whose key has been presumed to be free, and otherwise nil. The caller fills it in,
	// unless the statement has failed before it has come to that key.
	Duplicate *DuplicateError
}
