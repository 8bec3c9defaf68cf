// Package exec runs plans: trees of operators and expressions that package plan has built.
//
// A plan is immutable and shared between sessions; all that changes is in a Context. Every column that
// a statement produces, at any depth, has a slot of its own in one array. An operator puts a row into
// its slots and calls emit; expressions read slots wherever they are. So rows are not copied on their
// way up, and a correlated subquery needs nothing special:
//
//	Project  s3 := s1 + s2
//	  Join   on s1 = s4           slots: [ - | a.id | a.n | a.id + a.n | b.id ]
//	    Scan a -> s1, s2
//	    Scan b -> s4
//
// When emit returns, the slots that the caller filled are as it left them. Operators that batch rows
// keep this by replaying them in order, so that the last replayed is the one just received.
//
// Round trips are the cost that matters. Look-ups, locks and constraint checks are gathered into one
// kv.Do, and a statement's writes reach the transaction only at its end (see write.go).
//
// A long statement reads from its own region (nearby.go), and a large table on many cores (sweep.go).
package exec

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/base/exprversion"
	"regionfast/internal/base/prefetch"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/access"
	"regionfast/internal/sql/budget"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/types"
)

// Slot is a place in a Context for one column's value.
type Slot = catalog.Slot

// Node is a relational operator.
type Node interface {
	// Run calls emit once for each row, and returns its error at once.
	Run(c *Context, emit func() error) error
	Parts() Parts
}

// Parts is what a node is made of, for code that treats all nodes alike.
type Parts struct {
	Inputs []Node
	Exprs  []*Expr // may hold nils
	Reads  []Slot  // apart from those in Exprs
	Makes  []Slot
	Uses   []Slot // that it fills only for its own Exprs to read
}

// Plan is a whole statement.
type Plan struct {
	Root              Node
	Command           string   // "SELECT", "INSERT", "UPDATE" or "DELETE"; Root emits once for each row counted
	Columns           []Output // of the result
	ReturnsRows       bool
	DeferredReturning *DeferredReturning
	LockedKeys        []Slot // for each row of a SELECT ... FOR UPDATE, the keys of the stored rows that it comes from
	Params            []*types.Type
	Slots, Caches     int
	Bytes             int               // about how much memory the plan and its slots take
	Height            int               // about how many operators and expressions may be running inside each other
	Uses              []*catalog.Table  // the definitions that it relies on
	Scans             []*catalog.Table  // those of them in which it reads more than rows found by key
	Sources           []*Scan           // all its scans, at any depth
	Needs             []access.Need     // the privileges that its user must hold
	Permitted         *catalog.Verdicts // the roles known to hold those; a copy with other Needs must set it to nil
	// Targets are the tables that it writes, and Changes those of them to which it does more than add rows.
	Targets, Changes []*catalog.Table
	Named            []*catalog.Table // Targets, with a partitioned table in place of the partitions written through it
	Locked           []*catalog.Table // those whose rows it takes FOR UPDATE or the like
	Triggers         []*Trigger       // FOR EACH STATEMENT
	Audited          []AuditedWrite
	// Reentrant are the Targets that a trigger may write meanwhile. Only one operator writes each, and it has BEFORE
	// triggers for each row, so it reads its rows first and makes no Commute.
	Reentrant []*catalog.Table
	// Cascades are the tables in which it may give up a key, to which a foreign key would respond by changing children,
	// and the tables of those children.
	Cascades []catalog.ID

	ForRole    catalog.ID     // if not zero, row security makes it right for this user only
	ForNobody  bool           // it was made for no user, so no policy applies in it, and no user may run it
	Restricted *catalog.Table // one of those whose policies it applies, or nil
	Hides      bool           // it has a Barrier, and so reads rows that its user must learn nothing of

	// These say which of its reads may decide what its user can see. The user must not choose the time of those.
	PolicyReads *catalog.Table     // one that a policy's subquery reads, or nil
	PolicyUses  []*catalog.Table   // those of Uses that policies reach, with partitions and through views
	PolicyCalls []*catalog.Routine // that policies call
	// These are the same for the views that may show different rows to different roles: see plan/lookups.go.
	ViewLookups []*catalog.Table
	ViewCalls   []*catalog.Routine
	// Borrowed are those that a view reads as its owner, and combines with other rows, a routine's result or the present.
	Borrowed []*catalog.Table
	// ReadsPresent says that it asks for something which has no past, such as the time or a role's memberships.
	// PolicyOfPresent is a table whose policy does so, or nil.
	ReadsPresent    bool
	PolicyOfPresent *catalog.Table

	ReadsSession       bool // it ReadsPresent, and not only the time, so another session might get other results
	ReadsStatementTime bool // it calls statement_timestamp(), or a routine or trigger whose body names that

	// ReadsLiterals says that it has some whose values depend on the session. They are read by Notation, or if that is
	// nil, by the session's as the plan begins to run.
	ReadsLiterals bool
	Notation      *types.Notation
	Rules         exprversion.Rules // that are in force in its catalog

	// Outdated, if not nil, reports whether the statistics have changed so that another plan may be better.
	Outdated func() bool

	Writes       string         // the command, if it writes or locks rows: "INSERT", ForUpdate, ...
	ReusesParam  bool           // a parameter has a type where a literal would not, such as that of its first use
	Closed       bool           // it writes a table that a migration has closed
	Calls        bool           // it calls a routine that may read or write tables, or fires a trigger
	ReadsInSteps bool           // it has several scans, or one through a secondary index
	Volatile     bool           // it calls a volatile function
	Effects      bool           // and one of those does more than give another value each time
	SkipsLocked  bool           // it has SKIP LOCKED
	Claims       *LockRows      // if not nil, it gives the rows, and can lock them as they are fetched
	CatalogReads *catalog.Reads // what the planner read of the catalog
	ReadsCatalog bool           // it shows the catalog, and so needs a fresh one
	Diagnoses    bool           // it lists or stops sessions or locks
	UsesRoutine  bool           // it names a routine that a user has defined
}

// AuditedWrite is something that a plan may do to a table whose writes go into the audit log.
type AuditedWrite struct {
	Command, Table string
	Temporary      bool
}

// Stored reports whether the plan uses a table that has rows of its own.
func (p *Plan) Stored() bool {
	return slices.ContainsFunc(p.Uses, func(t *catalog.Table) bool { return t.Kind == catalog.Stored })
}

// OnlyDiagnoses reports whether the plan lists or stops sessions or locks, and uses no other relation, nor a routine.
func (p *Plan) OnlyDiagnoses() bool {
	return p.Diagnoses && !p.UsesRoutine && !slices.ContainsFunc(p.Uses, func(t *catalog.Table) bool { return !IsDiagnostic(t) })
}

// IsDiagnostic reports whether a relation is one of the views of sessions and locks.
func IsDiagnostic(t *catalog.Table) bool {
	return t.Parent == catalog.PgCatalog && (t.Name == "pg_stat_activity" || t.Name == "pg_locks")
}

// Suits reports whether a user may run the plan, as far as row security goes.
func (p *Plan) Suits(user catalog.ID) bool {
	return !p.ForNobody && (p.ForRole == 0 || p.ForRole == user)
}

// Current reports whether a cached plan is still as good as a new one.
func (p *Plan) Current() bool { return p.Outdated == nil || !p.Outdated() }

// ForUpdate is Plan.Writes for a query that only locks.
const ForUpdate = "SELECT FOR UPDATE"

// Output is a column of a result.
type Output struct {
	Name      string
	Type      *types.Type
	Slot      Slot
	Table     catalog.ID // with Column: where it comes from, if it is a plain column
	Column    row.Column
	Domain    catalog.ID      // as in Expr
	Collation types.Collation // never an explicit one
}

// Session is what a running plan needs of its session.
type Session interface {
	Txn() kv.FullTxn
	// Aside begins a transaction beside the session's, at a timestamp or at the present if that is zero. It never commits.
	// It returns nil if the session's has changed both the schema and some rows.
	Aside(at base.Timestamp) kv.FullTxn
	// Beside is Aside for another goroutine. Its reads fail if a table has been altered since the catalog was read.
	Beside(at base.Timestamp) kv.FullTxn
	Optimistic() bool // see kv.Options.Optimistic
	// Speculative reports whether a Lock is likely to take no trip: see kv.Speculation.
	Speculative() bool
	// CanDeferReturning reports whether a row that the statement emits can be completed after the commit: see Late.
	CanDeferReturning() bool
	Use(*Plan) error
	// NoteRead returns an error if the run had better end now.
	NoteRead(Read) error
	// Fencing is asked before and during a scan of rows to be changed, which has so far looked at so many.
	Fencing(table *catalog.Table, rows int) Fencing
	Spilling() Spilling
	// EnterPartition comes before a row is written to a partition through one of its ancestors.
	EnterPartition(partition, through *catalog.Table) error
	// MustLockKeys and WillShareKeys are those of ordering.Locks.
	MustLockKeys(*catalog.Table) (bool, error)
	WillShareKeys(*catalog.Table) (allLock bool, _ error)
	// AuditWrites adds the entries for Plan.Audited to the transaction.
	AuditWrites(*Plan)
	// NewRowID returns a key for a row of a table with no primary key.
	NewRowID() string
	SequenceState(*catalog.Table) (last int64, called bool, err error)
	// Defer takes over a constraint's check, if that is to wait for the end of the transaction.
	Defer(DeferredCheck) bool
	// HasDeferred reports whether any check that Defer has taken over has yet to be made.
	HasDeferred() bool
	// AsReplica reports whether the session writes without triggers and foreign keys, as a loader of data may.
	AsReplica() bool
	// Cascade runs a foreign key's action as the owner of the table that it changes, and one level deeper in
	// pg_trigger_depth. It fails unless that role has what is needed.
	Cascade(need access.Need, work func() error) error
	// Call runs a call's Routine, if the role may, and returns its one result or, if it returns a set, all of them.
	Call(c *Context, call *Expr, args []types.Value) ([]types.Value, error)
	// Fire runs a trigger's routine, and returns the row that it does.
	Fire(c *Context, t *Trigger, old, now types.Value) (types.Value, error)
}

// Context is the state of one running statement. It can be used for one statement after another.
type Context struct {
	// OfCursor is a plan that was permitted when its cursor was opened, whoever fetches from it now.
	OfCursor *Plan

	Env     *types.Env
	Session Session
	Params  []types.Value
	// Mender is needed only by a Backfill that mends an index.
	Mender Mender
	// Freer is needed only by a statement that updates or deletes.
	Freer Freer
	// DeferredRow is set while a row is emitted whose Plan.Late columns are still to come.
	DeferredRow DeferredRow
	// Meters, if not nil, count what each operator does.
	Meters *Meters
	// ReadAhead, if not nil, collects what the volatile routines that the statement calls have read.
	ReadAhead *ReadAhead
	// Fetching, above zero, is how many rows the client is asking for: see Plan.Claims.
	Fetching int64
	// InputRow is the row of the input that is being written, from 1. After an error it is the one at fault, or zero.
	InputRow int
	// Staged counts the bytes of the writes that are for the transaction itself. Only the caller resets it.
	Staged  int
	staging bool // see setStaging
	// Sink, if not nil, takes the rows that are inserted. Given is the rows for a Given: see load.go.
	Sink  Sink
	Given []kv.Pair

	slots      []types.Value
	caches     []any          // of subqueries, CTEs and virtual tables
	stack      []types.Value  // arguments of the calls in progress
	notation   types.Notation // of the running plan's literals
	scratch    []byte
	carried    []carriedRecords // while a Given runs
	loaded     []byte           // the key and the row that are on their way to Sink
	writes     writeSet
	aside      *candidates   // of the running LockRows
	overran    bool          // see NoteOverrun
	spoiled    error         // see spoil
	stepped    int           // since the last tick
	worked     int           // since the account was last told
	used       int64         // bytes that the statement holds
	planBytes  int           // the part of used that is for the plan itself
	share      budget.Share  // covers used
	large      map[*Expr]int // the bytes of each expression's latest value, if that is large: see memory.go
	rehearsal  *rehearsal
	keyLocking keyLocking
	diskIsFull bool   // see diskHasRoom
	largeJoins []Node // joins and aggregates whose tables a sweep has found not to fit in memory
	lists      map[*Expr]*listSet
	vouching   vouching
	wasLong    bool        // the last run had too many rows to speculate, so the next is to get vouchers first
	fenced     []kv.KeySet // in which the statement locks no row
	worker     *worker     // that the Context belongs to, or nil if it is the session's
	triggers   map[triggerEvent]*statementTrigger

	spareBatch *directBatch // or nil
	borrowed   *runLists    // that those lists have come from, or nil
	nesting
}

// Value returns the value of a slot.
func (c *Context) Value(slot Slot) types.Value { return c.slots[slot] }

// Run runs a statement to its end, foreign keys included. If the plan has an input (see CTE), that is
// given as rows one after another.
func (c *Context) Run(p *Plan, input []types.Value, emit func() error) error {
	if c.outer != nil {
		c.borrow()
	}
	defer c.finish()
	if err := c.run(p, input, emit); err != nil || len(c.writes.deferredChecks) == 0 {
		return err
	}
	return c.settle(false)
}

func (c *Context) run(p *Plan, input []types.Value, emit func() error) error {
	if p.Closed {
		return catalog.ErrClosed
	} else if err := c.Session.Use(p); err != nil {
		return err
	}
	if err := c.makeRoomFor(p); err != nil {
		return err
	}
	c.prepare(p.Slots, p.Caches)
	if c.outer == nil {
		c.Env.RandomUUIDs = [2]string{}
	}
	if !c.Env.Pinned {
		c.Env.Rules = p.Rules
	}
	if input != nil {
		c.caches[0] = &buffer{values: input}
	}
	var err error
	if c.outer != nil {
		err = c.admit(p)
	}
	c.plan = p
	if p.Notation != nil {
		c.notation = *p.Notation
	} else if p.ReadsLiterals {
		c.notation = c.Env.Notation()
	}
	c.vouching = vouching{}
	if err == nil && p.Triggers != nil {
		err = c.statementTriggers(p, true)
	}
	if err == nil {
		err = c.runRoot(p, emit)
	}
	c.plan = nil
	c.dirty = nil
	c.reentered = false
	c.displaced = nil
	if err != nil {
		return c.earliest(c.reclaim(err))
	} else if err := c.applyWrites(); err != nil {
		return err
	}
	if p.Audited != nil && c.rehearsal == nil { // last, or a DELETE from the log could take its own entry too
		c.Session.AuditWrites(p)
	}
	if p.Triggers == nil {
		return nil
	}
	return c.statementTriggers(p, false)
}

// runRoot runs a plan's operators, and leaves no coroutine behind.
func (c *Context) runRoot(p *Plan, emit func() error) (err error) {
	if c.outer != nil {
		if show := c.hideLaterWrites(p); show != nil {
			defer func() { err = cmp.Or(show(), err) }()
		}
	}
	defer func() {
		for cache, kept := range c.caches {
			if kept != nil {
				c.dropLazy(cache)
			}
		}
	}()
	err = c.metered(p.Root).Run(c, emit)
	return cmp.Or(err, c.spoiled)
}

// spoil notes that something which writes has failed, perhaps halfway. A key or a bound is often evaluated on trial, and
// its error put aside until a row comes to it. That must not let the statement go on after such an error.
func (c *Context) spoil(err error) {
	if ownFault(err) && c.spoiled == nil {
		c.spoiled = err
	}
}

func (c *Context) prepare(slots, caches int) {
	clear(c.slots)
	clear(c.caches)
	c.lists = nil
	c.largeJoins = nil
	c.diskIsFull = false
	c.keyLocking = keyLocking{}
	c.fenced = nil
	c.slots = slices.Grow(c.slots[:0], slots)[:slots]
	c.caches = slices.Grow(c.caches[:0], caches)[:caches]
}

func (c *Context) finish() {
	c.prepare(0, 0)
	c.writes.reset()
	c.setStaging(false)
	c.share.Release(c.Env.Account())
	c.Env.Account().ReleaseScratch()
	clear(c.stack[:cap(c.stack)])
	c.stack = c.stack[:0]
	c.used = 0
	c.planBytes = 0
	c.large = nil
	c.triggers = nil
	c.spoiled = nil
	c.loaded = nil
	if cap(c.scratch) > 64<<10 {
		c.scratch = nil
	}
	if cap(c.slots)+cap(c.caches)+cap(c.stack) > 4096 { // an idle session keeps little
		c.slots = nil
		c.caches = nil
		c.stack = nil
	}
}

// Grow accounts for memory that the statement has come to hold, or has let go of.
func (c *Context) Grow(bytes int) error {
	c.used += int64(bytes)
	return c.share.Cover(c.Env.Account(), int(c.used))
}

// shrink gives the node back what the statement has ceased to hold.
func (c *Context) shrink() { c.share.Shrink(c.Env.Account(), int(c.used)) }

// tick fails if the statement has been cancelled. It is called for each call of a function, and once a row by operators
// that could otherwise run long without a trip. One call can take a second, so every tick looks.
func (c *Context) tick() error {
	const bytesPerReport, bytesPerTick = 32 << 10, 32
	c.worked += bytesPerTick + c.stepped/2
	c.stepped = 0
	if c.worked >= bytesPerReport {
		c.Env.Account().AddWork(bytesPerReport)
		c.worked = 0
	}
	if c.spoiled != nil {
		return c.spoiled
	}
	return c.Env.Interrupted()
}

// step stands in for tick, after work on so many bytes that takes some tens of nanoseconds if they are few.
func (c *Context) step(bytes int) error {
	const bytesPerStep, bytesPerTick = 64, 2048
	c.stepped += bytesPerStep + bytes
	if c.stepped < bytesPerTick {
		return c.spoiled
	}
	return c.tick()
}

func (c *Context) ctx() context.Context { return c.Env.Context }

func (c *Context) do(ops []kv.Op) error {
	if len(ops) == 0 {
		return nil
	}
	return c.doIn(c.Session.Txn(), ops)
}

func (c *Context) doIn(txn kv.Txn, ops []kv.Op) error { return txn.Do(c.ctx(), ops) }

// errEnough stops an operator's input early.
var errEnough = errors.New("no more rows are needed")

// runUntil runs a node until visit says that it has had enough. If visit returns errEnough, that is from a reader
// further up, and is passed on even if this one has had enough too.
func runUntil(c *Context, n Node, visit func() (enough bool, err error)) error {
	stopped := false
	err := c.metered(n).Run(c, func() error {
		enough, err := visit()
		if enough && err == nil {
			stopped = true
			return errEnough
		}
		return err
	})
	if stopped && err == errEnough {
		return nil
	}
	return err
}

// buffer holds rows, one after another.
type buffer struct {
	values []types.Value
	rows   int
	bytes  int
}

func (b *buffer) add(c *Context, slots []Slot) error {
	size := 8
	for _, slot := range slots {
		b.values = append(b.values, c.slots[slot])
		size += c.slots[slot].Size()
	}
	b.rows++
	return b.charge(c, size)
}

// addValues is add for a row that is not in the slots.
func (b *buffer) addValues(c *Context, row []types.Value) error {
	size := 8
	for _, v := range row {
		size += v.Size()
	}
	b.values = append(b.values, row...)
	b.rows++
	return b.charge(c, size)
}

// charge counts so many more bytes against the statement, until the buffer is freed.
func (b *buffer) charge(c *Context, bytes int) error {
	b.bytes += bytes
	return c.Grow(bytes)
}

func (b *buffer) row(i, width int) []types.Value { return b.values[i*width : (i+1)*width] }

func (b *buffer) load(c *Context, slots []Slot, i int) {
	for j, value := range b.row(i, len(slots)) {
		c.slots[slots[j]] = value
	}
}

// replay emits every row.
func (b *buffer) replay(c *Context, slots []Slot, emit func() error) error {
	rows := b.rows
	if len(slots) > 0 {
		rows = len(b.values) / len(slots)
	}
	rowBytes := b.bytes / max(rows, 1)
	for i := range rows {
		if err := c.step(rowBytes); err != nil {
			return err
		}
		b.load(c, slots, i)
		if err := emit(); err != nil {
			return err
		}
	}
	return nil
}

func (b *buffer) free(c *Context) {
	c.used -= int64(b.bytes)
	*b = buffer{values: b.values[:0]}
}

func (c *Context) setNull(slots []Slot) {
	for _, slot := range slots {
		c.slots[slot] = types.Null
	}
}

// Warm asks the processor for the lists that every statement uses.
func (c *Context) Warm() {
	prefetch.Room(c.slots)
	prefetch.Room(c.caches)
	prefetch.Room(c.stack)
	prefetch.Room(c.scratch)
}

// WarmWrites does so for those that only a statement which writes uses.
func (c *Context) WarmWrites() {
	prefetch.Room(c.writes.list)
	prefetch.Room(c.writes.ops)
	prefetch.Room(c.writes.questions)
	prefetch.Value(c.spareBatch)
}
