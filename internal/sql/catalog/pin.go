package catalog

import (
	"context"
	"fmt"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/prefetch"
	"regionfast/internal/kv"
	"regionfast/internal/kv/retention"
)

// ErrReplan means that the running statement has read parts of the catalog that have since changed.
// Nothing earlier in its transaction has, so the statement can be planned and run again.
var ErrReplan = kv.ErrReplan

// ErrOutdated is the same for an earlier statement, whose results the client may have had.
var ErrOutdated = fmt.Errorf("%w: a part of the schema that this transaction has used has changed", kv.ErrConflict)

// Pin is one transaction's hold on the catalog. It implements kv.Catalog and kv.Guard, and must not be copied.
//
// It notes all that the transaction reads of the catalog, and treats those reads as package txn treats reads of
// rows: they must hold at the transaction's timestamp. Confirm checks that before a client is told anything, and
// BeginAttempt before a commit. The pin moves to a newer catalog only if every earlier statement's reads are
// unchanged in it, and the transaction's snapshot then moves up with it.
type Pin struct {
	// Client, which may be nil, outlasts Reset. See witness.go.
	Client Client

	store  *Store
	cached *Cached
	view   *Snapshot // cached, noting what is read in reads
	behind behind

	reads       Reads
	used        []*Table  // whose rows the transaction reads or writes
	earlier     readsMark // the part of reads that is from before the running statement
	usedEarlier int       // the same for used
	running     bool      // a plan of the running statement has begun to run
	mustReplan  bool      // it has been told ErrReplan, which a function that it calls may have swallowed
	excused     bool      // what it reads need not be current
	userSchema  uint64    // the entry for search_path's "$user", or zero

	lastSchema struct { // of HasUserSchema; it outlasts the transaction
		question schemaQuestion
		entry    uint64
		exists   bool
	}

	queries    []query      // that stand in for reads of the whole catalog: see ReplaceReads
	everything kv.Footprint // what the lease is asked about while there are queries

	at          base.Timestamp // the transaction's timestamp so far; zero until it is first needed
	sure        bool           // the lease has vouched for the catalog at that timestamp, but for unsure
	unsure      *kv.Footprint
	unwitnessed bool           // it has relied on this node's clock alone: see witness.go
	freshness   freshness      // of at: see witness.go
	minReadTime base.Timestamp // the transaction must not read rows at a timestamp below this
	raised      bool           // floor has risen since the transaction's snapshot was last compared with it

	// heard is the unsafe recoveries that at is later than. Rows that are read after another need the mended catalog.
	heard retention.Heard

	disregarded *Snapshot // see Disregard

	private  *Snapshot // once the transaction has locked the catalog, what it has made of it
	tried    []*Table  // those of cached that have the transaction's pending elements
	numbered []*Table  // see KeepNumbers
	reserved []Area    // see reserveAreas
	queued   bool      // see MayHaveTurn
	online   bool
	gentle   map[ID]bool // see NoteStatement
	yields   bool        // see Yield
	change   kv.Guard    // once Prepare has put changes of the catalog into the transaction
	asFound  *Snapshot   // private as Lock made it, before any statement changed it
	// turns are the statements that have changed how written tables are published, by their place among the writes.
	turns   map[kv.Savepoint]turn
	editing *EditStart          // of the last statement that has begun to change the catalog
	traced  func(base.Key) bool // once Prepare has found that its changes of the catalog need trails

	holding   bool           // an attempt to commit is under a Hold of the lease
	heldUntil base.Timestamp // where the latest Hold ended
}

// Reset starts the pin afresh on the store's newest catalog.
func (p *Pin) Reset(store *Store) {
	const keepEntries = 256 // a larger set is not worth keeping for the next transaction
	reads := p.reads
	if len(reads.footprint.Entries()) > keepEntries {
		reads = Reads{}
	}
	reads.rewind(readsMark{})
	reads.recent = nil
	*p = Pin{Client: p.Client, store: store, view: p.view, reads: reads, used: p.used[:0], lastSchema: p.lastSchema}
	p.moveTo(store.Current())
	p.raised = false
}

// StatementStart is what a transaction had read of the catalog before the part of it that may be run again.
type StatementStart struct {
	reads         readsMark
	used, queries int
}

// StatementStart returns what the statements that have ended have read.
func (p *Pin) StatementStart() StatementStart {
	return StatementStart{p.earlier, p.usedEarlier, len(p.queries)}
}

// StartOver is Reset for a transaction that runs again from an outset. Its client has had the results from before
// that, so those reads stay. It reports false if they are already known not to hold.
func (p *Pin) StartOver(from StatementStart) bool {
	if from == (StatementStart{}) {
		p.Reset(p.store)
		return true
	}
	p.reads.rewind(from.reads)
	*p = Pin{
		Client: p.Client, store: p.store, cached: p.cached, view: p.view, reads: p.reads, used: p.used[:from.used],
		queries: p.queries[:from.queries], userSchema: p.userSchema, minReadTime: p.minReadTime,
	}
	p.Keep()
	return p.adopt(p.store.Current()) == nil
}

// Follow starts the pin afresh on another's catalog, for a transaction that only reads.
func (p *Pin) Follow(other *Pin) {
	p.Reset(other.store)
	p.moveTo(other.cached)
	p.private = other.private
}

func (p *Pin) moveTo(next *Cached) {
	p.cached = next
	if p.view == nil || !p.view.Same(next.Snapshot) {
		p.view = &Snapshot{next.contents, &p.reads}
	}
	p.raiseMinReadTime(next.version)
}

func (p *Pin) raiseMinReadTime(to base.Timestamp) {
	if to > p.minReadTime {
		p.minReadTime = to
		p.raised = true
	}
}

// Snapshot returns the catalog to plan with. Only the transaction's own goroutine may use it.
func (p *Pin) Snapshot() *Snapshot {
	if p.private != nil {
		return p.private
	}
	return p.view
}

// MinReadTime returns the lowest timestamp at which the transaction may read rows.
func (p *Pin) MinReadTime() base.Timestamp { return p.minReadTime }

// Locked reports whether the transaction has begun to change the catalog.
func (p *Pin) Locked() bool { return p.private != nil }

// Running reports whether the statement has begun to run, so that it can no longer simply be planned again.
func (p *Pin) Running() bool { return p.running }

// Committed returns the catalog without the transaction's own changes. What is read of it is not noted.
func (p *Pin) Committed() *Snapshot { return p.cached.Snapshot }

// HasUserSchema reports whether a schema exists, for search_path's "$user". The answer counts as read only if the
// transaction reads anything else of the catalog. So SELECT 1 needs no lease, and works on a node that is cut off.
func (p *Pin) HasUserSchema(database ID, user string) bool {
	last := &p.lastSchema
	if question := (schemaQuestion{p.Snapshot().contents, database, user}); question != last.question {
		unnoted := Snapshot{contents: question.catalog}
		last.question = question
		last.entry = entry(nameEntry, database, user)
		last.exists = unnoted.Schema(database, user) != nil
	}
	if p.userSchema != 0 && p.userSchema != last.entry { // a routine runs as another role
		p.reads.add(p.userSchema)
	}
	p.userSchema = last.entry
	return last.exists
}

// schemaQuestion is what the answer of HasUserSchema depends on.
type schemaQuestion struct {
	catalog  *contents
	database ID
	user     string
}

// NextStep is called before each message of the client. It moves the pin to the node's newest catalog if that
// costs nothing. txn is nil if the transaction has not begun one.
func (p *Pin) NextStep(txn kv.Txn) {
	p.excused = false
	current := p.store.Current()
	if current == p.cached || p.private != nil {
		return
	}
	if current.Same(p.cached.Snapshot) {
		p.cached = current
		return
	}
	if snapshot, _ := observed(txn); snapshot == 0 && p.canAdopt(current) {
		_ = p.adopt(current) // ErrReplan: the statement has only been described so far, and is planned when it runs
	}
}

// Restart is called before the running statement is planned again.
func (p *Pin) Restart() {
	p.running = false
	p.mustReplan = false
	p.excused = false
}

// ExcuseUnlessCurrent lets the running statement, until the client's next message, rely on the cached catalog
// unconfirmed, unless the lease vouches for that before ctx ends. It returns Excused.
func (p *Pin) ExcuseUnlessCurrent(ctx context.Context) bool {
	if !p.excused {
		_, err := p.store.confirmed(ctx, p.asked(), &kv.Footprint{All: true})
		p.excused = err != nil
	}
	return p.excused
}

// Excused reports whether the running statement may rely on an unconfirmed catalog.
func (p *Pin) Excused() bool { return p.excused }

// EndStatement is called when a statement has run. Its reads can then no longer be taken back.
func (p *Pin) EndStatement() {
	p.freshness.isUnused = false
	p.Keep()
	p.Restart()
}

// Keep says that the transaction has acted on what it has read so far, in a way that planning again would not undo.
func (p *Pin) Keep() {
	p.earlier = p.reads.mark()
	p.usedEarlier = len(p.used)
}

// Fix keeps the pin on its catalog until the transaction ends, as if that had read all of it.
func (p *Pin) Fix() {
	p.reads.noteAll()
	p.Keep()
}

// Use notes that a plan is about to run, with what it has read of the catalog and the tables whose rows it uses.
// It fails with ErrReplan if the pin has already moved past that plan.
func (p *Pin) Use(reads *Reads, tables []*Table) error {
	p.running = true
	p.freshness.isUnused = false
	if p.private != nil {
		return nil
	}
	if reads != nil && reads.of != p.cached.contents {
		planned := &Snapshot{contents: reads.of}
		if p.store.writesBetween(planned, p.cached.Snapshot).Overlaps(&reads.footprint) || lacksAny(p.cached, tables) {
			p.forgetStatement()
			return ErrReplan
		}
	}
	p.reads.include(reads)
	for _, table := range tables {
		if !slices.Contains(p.used, table) {
			p.used = append(p.used, table)
		}
	}
	return nil
}

// HasUsed reports whether a plan that uses a table or a view has run in the transaction.
func (p *Pin) HasUsed(table *Table) bool { return slices.Contains(p.used, table) }

// HasUsedAny is HasUsed for all tables.
func (p *Pin) HasUsedAny() bool { return len(p.used) > 0 || p.Locked() }

func (p *Pin) forgetStatement() {
	p.reads.rewind(p.earlier)
	p.used = p.used[:p.usedEarlier]
	p.mustReplan = p.running
}

func lacksAny(c *Cached, tables []*Table) bool {
	return slices.ContainsFunc(tables, func(t *Table) bool { return !c.Has(t) })
}

func observed(txn kv.Txn) (snapshot, latest base.Timestamp) {
	if txn == nil {
		return 0, 0
	}
	return txn.Observed()
}

// footprint returns all that the transaction has read of the catalog.
func (p *Pin) footprint() *kv.Footprint {
	if p.userSchema != 0 && !p.reads.footprint.Empty() {
		p.reads.add(p.userSchema)
	}
	return &p.reads.footprint
}

// watched returns the entries to which a change may matter.
func (p *Pin) watched() *kv.Footprint {
	if len(p.queries) == 0 {
		return p.footprint()
	}
	p.everything.All = true
	return &p.everything
}

// Confirm makes sure that all that the transaction has read of the catalog holds at its timestamp. That waits only
// for the clock's witnesses, and while a change to those very reads is committing. If they do not hold, it fails with
// ErrReplan or another kv.ErrConflict. txn is nil if the transaction has not begun one.
func (p *Pin) Confirm(ctx context.Context, txn kv.Txn) error {
	if p.mustReplan {
		return ErrReplan
	} else if p.holdsWhateverIsRead(txn) {
		return nil
	}
	return p.confirmReads(ctx, txn)
}

// holdsWhateverIsRead reports whether the lease has vouched for the whole catalog, at a timestamp that is still the
// transaction's. That is nearly always so after the first Confirm, and a transfer has some thirty.
func (p *Pin) holdsWhateverIsRead(txn kv.Txn) bool {
	if !p.sure || p.unsure != nil || p.excused || p.raised || p.reads.recent != nil || p.cached.counters.Forthcoming != "" {
		return false
	}
	snapshot, latest := observed(txn)
	isWithin := max(p.minReadTime, latest) <= p.at && (snapshot == 0 || snapshot >= p.minReadTime)
	return isWithin && p.heard == p.store.heard()
}

func (p *Pin) confirmReads(ctx context.Context, txn kv.Txn) error {
	if p.excused {
		p.reads.rewind(p.earlier)
	}
	reads := p.watched()
	if reads.Empty() {
		return nil
	}
	if p.at == 0 || p.heard != p.store.heard() {
		if err := p.moveToPresent(ctx); err != nil {
			return err
		}
	}
	for {
		// The catalog holds from floor to at, and so must every row that the transaction has seen.
		snapshot, latest := observed(txn)
		if snapshot != 0 && snapshot < p.minReadTime || txn != nil && p.raised {
			if _, err := txn.Snapshot(ctx, p.minReadTime); err != nil {
				return err
			}
			_, latest = observed(txn)
		}
		p.raised = false
		if at := max(p.minReadTime, latest); at > p.at {
			p.at = at
			p.sure = false
		}
		if p.sure && !p.unsure.Overlaps(reads) {
			return p.awaitForthcoming(ctx, p.cached)
		}
		unsure, err := p.store.lease.Confirm(ctx, p.at, reads)
		if err != nil {
			return err
		}
		if then := p.store.asOf(p.at); then.version > p.cached.version {
			lingers, err := p.adoptOrKeepOld(then)
			if err != nil {
				return err
			} else if lingers && !p.raised {
				return p.awaitForthcoming(ctx, then)
			}
			if lingers {
				continue // the pin is never sure while it lingers, as each new read must be compared
			}
		}
		p.sure = true
		p.unsure = unsure
	}
}

// adoptOrKeepOld moves the pin to a newer catalog. If a table that the transaction uses has changed, but only gently,
// the pin stays where it is: the ranges decide for how long its writes are still welcome.
func (p *Pin) adoptOrKeepOld(next *Cached) (lingers bool, err error) {
	if p.private == nil && lacksAny(next, p.used) && !p.changedIn(next) {
		p.raiseMinReadTime(next.version)
		return true, nil
	}
	return false, p.adopt(next)
}

func (p *Pin) changedIn(next *Cached) bool {
	return p.store.writesBetween(p.cached.Snapshot, next.Snapshot).Overlaps(p.footprint()) || !p.queriesHoldIn(next)
}

// canAdopt reports whether the statements before the running one would have been the same with another catalog.
func (p *Pin) canAdopt(next *Cached) bool {
	writes := p.store.writesBetween(p.cached.Snapshot, next.Snapshot)
	if writes == nil {
		return true
	}
	userSchemaChanged := writes.Lists(p.userSchema)
	return p.private == nil && !p.reads.overlapsBefore(p.earlier, writes) && !lacksAny(next, p.used[:p.usedEarlier]) &&
		!(userSchemaChanged && p.earlier.entries > 0) && p.queriesHoldIn(next)
}

func (p *Pin) adopt(next *Cached) error {
	if !p.canAdopt(next) {
		return ErrOutdated
	}
	replan := p.changedIn(next) || lacksAny(next, p.used)
	if !next.Same(p.cached.Snapshot) {
		p.sure = false
	}
	p.moveTo(next)
	if replan {
		p.forgetStatement()
		return ErrReplan
	}
	return nil
}

func (p *Pin) moveToPresent(ctx context.Context) error {
	heard := p.store.heard()
	if err := p.store.Mend(ctx); err != nil {
		return err
	}
	moment := p.momentToWitness()
	var warm func()
	if p.Client != nil && !p.store.lease.Witnessed(moment) {
		warm = p.Client.Warmer()
	}
	if err := p.store.lease.Witness(ctx, moment); err != nil {
		return err
	}
	if warm != nil {
		warm()
		prefetch.Stack()
		prefetch.FreeStack()
	}
	now, err := p.store.lease.Now(ctx)
	if err != nil {
		return err
	}
	p.heard = heard
	p.freshness = freshness{isUnused: true, skipsLeft: maxSkips}
	if now > p.at {
		p.at = now
		p.sure = false
	}
	return nil
}

// ConfirmNow makes sure that what the transaction has read of the catalog still holds at the present, for an effect
// that takes place at once and not at the transaction's timestamp. It fails as Confirm does.
func (p *Pin) ConfirmNow(ctx context.Context) error {
	current, err := p.store.confirmed(ctx, p.asked(), p.watched())
	if err == nil && p.changedIn(current) {
		err = p.adopt(current)
	}
	return err
}

// ConfirmThrough is ConfirmNow up to a timestamp, which may lie a little ahead. It asks no witness. So nobody may learn
// of the effect unless the transaction commits at that timestamp.
func (p *Pin) ConfirmThrough(ctx context.Context, at base.Timestamp) error {
	if _, err := p.store.lease.Confirm(ctx, at, p.watched()); err != nil {
		return err
	} else if current := p.store.Current(); p.changedIn(current) {
		return p.adopt(current)
	}
	return nil
}

// Present returns a catalog that is the present one in all that the transaction has read. The pin stays where it is.
func (p *Pin) Present(ctx context.Context) (*Snapshot, error) {
	current, err := p.store.confirmed(ctx, p.momentToWitness(), p.watched())
	return current.Snapshot, err
}

// PresentByOwnClock is Present for a caller that has it checked again, by its commit or once it has been witnessed.
func (p *Pin) PresentByOwnClock(ctx context.Context) (*Snapshot, error) {
	current, err := p.store.confirmed(ctx, base.LongAgo, p.watched())
	return current.Snapshot, err
}

// ConfirmSequence is ConfirmNow for a statement that only reads a sequence's position. The transaction stays at its
// timestamp unless that very sequence has changed, so that a dump outlasts other schema changes.
func (p *Pin) ConfirmSequence(ctx context.Context, sequence *Table) error {
	reads := Position(sequence.ID)
	reads.Add(entry(objectEntry, sequence.ID, ""))
	current, err := p.store.confirmed(ctx, p.asked(), reads)
	if err != nil || current.Has(sequence) {
		return err
	}
	return p.ConfirmNow(ctx)
}

// UsePosition notes that the transaction draws from a sequence, so that ConfirmNow waits for a setval of it.
func (p *Pin) UsePosition(sequence ID) { p.reads.note(positionEntry, sequence, "") }

// UseGate notes that the transaction relies on a table's gate, so that ConfirmNow and its commit wait for a closing.
func (p *Pin) UseGate(table ID) { p.reads.note(gateEntry, table, "") }

// Freshen moves the pin to the present catalog if the earlier statements allow that. Otherwise the transaction stays
// at its timestamp. It waits as Confirm does, and it fails with ErrReplan if the running statement is affected.
func (p *Pin) Freshen(ctx context.Context) error {
	if p.private != nil {
		return nil
	}
	current, err := p.store.confirmed(ctx, p.asked(), &kv.Footprint{All: true})
	if err != nil || !p.canAdopt(current) {
		return err
	}
	return p.adopt(current)
}

// ReadAt implements kv.Catalog.
func (p *Pin) ReadAt() base.Timestamp {
	if p.isBehind() {
		return p.behind.present.ReadAt
	}
	return p.cached.ReadAt
}

// Refresh implements kv.Catalog.
func (p *Pin) Refresh(ctx context.Context, fence base.Timestamp) error {
	next, err := p.store.CatchUp(ctx, fence)
	if err != nil {
		return err
	}
	return p.stayOrAdopt(ctx, next)
}

// Reload reads the catalog, and so brings in gentle changes too. It reports whether there was any change, and fails
// as Refresh does.
func (p *Pin) Reload(ctx context.Context) (changed bool, err error) {
	if p.private != nil {
		return false, nil
	}
	before := p.cached.Snapshot
	next, err := p.store.Reload(ctx)
	if err != nil {
		return false, err
	}
	return !next.Same(before), p.adopt(next)
}

// BeginAttempt implements kv.Guard.
func (p *Pin) BeginAttempt(ctx context.Context) (kv.Window, error) {
	if p.change != nil { // it validates the catalog's version itself
		return p.change.BeginAttempt(ctx)
	} else if p.CatchUp() != nil {
		return kv.Window{}, ErrOutdated
	}
	reads := p.watched()
	if reads.Empty() {
		return kv.Window{}, nil
	}
	if p.heldUntil != 0 {
		now, err := p.store.lease.Now(ctx)
		if err != nil {
			return kv.Window{}, err
		} else if now.Add(time.Second) >= p.heldUntil {
			return p.windowWithoutLease(ctx)
		}
	}
	before, err := p.store.lease.Hold(ctx, reads)
	if err != nil {
		return kv.Window{}, err
	}
	if current := p.store.Current(); p.changedIn(current) || p.isAffectedByForthcoming(current) {
		p.store.lease.Release(reads, true)
		return kv.Window{}, ErrOutdated
	}
	p.holding = true
	p.heldUntil = before
	return kv.Window{Before: before, Extender: p}, nil
}

// Extend implements kv.Extender.
func (p *Pin) Extend() base.Timestamp {
	p.heldUntil = p.store.lease.Extend(p.watched())
	return p.heldUntil
}

// windowWithoutLease is for a transaction so large that an attempt has outlasted the lease, as the next one would.
// The catalog's range takes part in its commit instead, and checks that the catalog has not changed.
func (p *Pin) windowWithoutLease(ctx context.Context) (kv.Window, error) {
	current, err := p.store.Reload(ctx)
	if err != nil {
		return kv.Window{}, err
	} else if p.changedIn(current) || p.isAffectedByForthcoming(current) {
		return kv.Window{}, ErrOutdated
	}
	return kv.Window{After: current.ReadAt, Unchanged: base.Point(versionKey), UnchangedSince: current.ReadAt}, nil
}

// EndAttempt implements kv.Guard.
func (p *Pin) EndAttempt(committed base.Timestamp, decided bool) {
	if p.change != nil {
		p.change.EndAttempt(committed, decided)
	} else if p.holding {
		p.holding = false
		p.store.lease.Release(p.watched(), decided)
	}
}

// ListMemory adds to a list what the pin keeps for as long as the catalog stays the same.
func (p *Pin) ListMemory(list *prefetch.List) { list.Add(p.view) }

// Warm asks the processor for the pin's lists.
func (p *Pin) Warm() {
	prefetch.Room(p.reads.footprint.Entries())
	prefetch.Room(p.used)
}
