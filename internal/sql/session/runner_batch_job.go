package session

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/run"
	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
)

// A transaction that reads much of a busy table, and also writes, would lose every run, since its commit checks all that
// it has read. If it is sent whole, the session takes the first of these that fits:
//
//	it changes the rows that it scans     it fences those spans, and their writers wait (exec/fence.go)
//	it is a statement that writes         its next run reserves those tables, and commits at its snapshot; their
//	only quiet tables                     readers and writers wait, and nobody else
//	anything else                         its next run begins as if with LOCK TABLE IN SHARE MODE on the busy table
//
// One that has no next run is helped in runner_last_run.go. See kv.BatchJobs, and journal/batch-jobs.md.

const (
	// wideRows is how many of a table's rows a run must have looked at, for it to have read that table widely.
	wideRows = 1000

	// fencedRows is the scan from which a statement that changes its rows takes a fence. It is too long to speculate.
	fencedRows = 2048
	// After longRows a run asks whether it is bound to lose, which takes a trip. A table counts as busy then if it has
	// been written within busyWithin.
	longRows, busyWithin = 16384, time.Second

	// These are the lost runs after which a table is locked. To stop its writers is dear, so the less a transaction
	// looks like a batch job, the more often it first tries without.
	lossesIfWide    = 1
	lossesIfChanged = 3  // the statement changes those rows, so their own locks will most likely do
	lossesIfSmall   = 4  // it reads the whole of a small table
	lossesIfRanged  = 8  // it reads a few rows of a span, such as the newest
	lossesIfKeyed   = 12 // it reads only by keys, as a payment does that adds up its account's entries

	// maxProbes is how many tables are asked at once whether they have been written.
	maxProbes = 16
)

// batchJob is what a one-shot transaction has read in its latest run, and what its next is to lock.
type batchJob struct {
	reads    []tableReads
	snapshot base.Timestamp // of that run, once it has ended
	hasBegun bool           // that run has come to its first plan
	isLast   bool           // the running plan is no statement's argument, and no message that takes long follows
	writes   bool
	scans    bool // it has read some span
	// lone is the plan of the run's statement, if it has no other. So is plain, if it scans and writes, and calls
	// nothing that has effects.
	lone, plain *exec.Plan
	role        catalog.ID // that runs that

	// These last from one run to the next.
	toLock    []chosenLock
	toFence   []catalog.ID
	reserving reservingStage
}

// reservingStage is how far a job has got with committing at its snapshot.
type reservingStage uint8

const (
	reservingUnconsidered reservingStage = iota
	reservingPutOff                      // a run has found no reason to, before it has lost
	reservingWanted
	reservingFailed
)

// chosenLock is a table that the next run is to lock.
type chosenLock struct {
	table  catalog.ID
	lender catalog.ID // whose right that takes, or 0 if the client has it too
}

// tableReads sums up a run's reads of one table, with the rights of one role.
type tableReads struct {
	table          *catalog.Table
	role, caller   catalog.ID // which differ inside a SECURITY DEFINER routine
	rows, unkeyed  int
	ranged         bool // some read was not by keys
	whole, changed bool
}

func (r *tableReads) isOf(lock chosenLock) bool { return lock.table == r.table.ID }

// NoteRead implements exec.Session.
func (s *Session) NoteRead(read exec.Read) error { return s.runner.noteRead(read) }

func (r *runner) noteRead(read exec.Read) error {
	s := r.s
	a := &r.attempt
	if r.member != nil {
		return nil
	} else if !r.holdsBack() {
		return r.considerFence(read)
	}
	role := s.login.roleID()
	i := slices.IndexFunc(a.job.reads, func(r tableReads) bool { return r.table.ID == read.Table.ID && r.role == role })
	if i < 0 {
		i = len(a.job.reads)
		a.job.reads = append(a.job.reads, tableReads{table: read.Table, role: role, caller: s.login.callerID()})
	}
	sum := &a.job.reads[i]
	sum.rows += read.Rows
	if !read.Keyed {
		sum.unkeyed += read.Rows
		sum.ranged = true
	}
	a.job.scans = a.job.scans || !read.Point
	sum.whole = sum.whole || read.Whole
	sum.changed = sum.changed || read.Changed
	if sum.unkeyed < longRows || sum.changed || a.job.reserving != reservingUnconsidered || a.job.plain == nil {
		return nil
	}
	a.job.reserving = reservingPutOff
	snapshot, _ := s.Txn().Observed()
	if !r.mayReserve() || snapshot == 0 {
		return nil
	}
	written := r.areWrittenSince(append([]*catalog.Table{read.Table}, a.job.plain.Targets...), snapshot.Add(-busyWithin))
	if !written[0] || slices.Contains(written[1:], true) {
		return nil
	}
	a.job.reserving = reservingWanted
	return errBoundToLose
}

var (
	errBoundToLose       = fmt.Errorf("%w: a table that the statement reads is being written", kv.ErrConflict)
	errTooLargeToReserve = fmt.Errorf("%w: the statement is too large to commit at its snapshot", kv.ErrConflict)
)

// isReserved reports whether the running statement is to commit at its snapshot.
func (r *runner) isReserved() bool { return r.attempt.job.reserving == reservingWanted }

// Fencing implements exec.Session.
func (s *Session) Fencing(table *catalog.Table, rows int) exec.Fencing {
	return s.runner.fencing(table, rows)
}

func (r *runner) fencing(table *catalog.Table, rows int) exec.Fencing {
	a := &r.attempt
	isWanted := slices.Contains(a.job.toFence, table.ID)
	if rows < fencedRows && !isWanted || !a.oneShot || r.member != nil {
		return exec.NoFence
	} else if !r.mayFence(table) {
		return exec.NoFence
	} else if !isWanted {
		a.job.toFence = append(a.job.toFence, table.ID)
	}
	if a.job.plain == nil {
		return exec.FenceAndLocks
	}
	return exec.FenceOnly
}

func (r *runner) mayFence(table *catalog.Table) bool {
	s := r.s
	read := tableReads{table: table, role: s.login.roleID(), caller: s.login.callerID()}
	return r.attempt.job.mayLock(read, s.pin.Snapshot())
}

// hasWritten reports whether a plan of a one-shot run has, even in a transaction that has since ended.
func (r *runner) hasWritten() bool { return r.attempt.oneShot && r.attempt.job.writes }

// mayReserve reports whether the run's statement could commit at its snapshot.
func (r *runner) mayReserve() bool {
	job := &r.attempt.job
	p := job.plain
	if p == nil || p.Targets == nil || p.Audited != nil || p.Cascades != nil || r.attempt.keyed || job.reserving == reservingFailed {
		return false
	}
	return !slices.ContainsFunc(p.Targets, func(t *catalog.Table) bool { return catalog.IsSystem(t) || !isLockable(t) })
}

// reserveTargets comes before the run's first read. Unless the role could lock those tables, it must hold nobody up.
func (r *runner) reserveTargets() error {
	var sets []kv.KeySet
	yields := false
	for _, table := range r.attempt.job.plain.Targets {
		yields = yields || !(&tableReads{table: table}).isLockableBy(r.attempt.job.role, r.s.pin.Snapshot())
		if len(r.s.pin.Snapshot().Unnoted().Group(table.Area())) == 1 && table.Primary.In == nil {
			sets = append(sets, kv.KeySet{Span: table.Span()}) // as one, since a block may have rows of several indexes
			continue
		}
		for _, index := range append([]*catalog.Index{table.Primary}, table.Indexes...) {
			sets = append(sets, kv.KeySet{Span: index.Span(), Only: index.TableFilter()})
		}
	}
	isReserved, err := r.s.Txn().Reserve(r.s.env.Context, sets, yields)
	if !isReserved {
		r.attempt.job.reserving = reservingFailed
	}
	return err
}

// emptied returns a batchJob that has only this one's memory.
func (j *batchJob) emptied() batchJob {
	clear(j.reads)
	return batchJob{reads: j.reads[:0]}
}

// suspects returns the reads that may be why so many runs have been lost.
func (j *batchJob) suspects(losses int) (found []tableReads) {
	scansWidely := slices.ContainsFunc(j.reads, func(r tableReads) bool { return r.unkeyed >= wideRows })
	for _, r := range j.reads {
		var due int
		switch {
		case r.rows < wideRows && !r.ranged, slices.ContainsFunc(j.toLock, r.isOf):
			continue
		case r.rows < wideRows && !r.whole:
			due = lossesIfRanged
		case r.rows < wideRows:
			due = lossesIfSmall
		case !scansWidely:
			due = lossesIfKeyed
		case r.changed:
			due = lossesIfChanged
		default:
			due = lossesIfWide
		}
		if losses >= due {
			found = append(found, r)
		}
	}
	return found
}

// chooseTablesToLock comes between two runs, of which the last was planned with the given catalog.
func (r *runner) chooseTablesToLock(failure error, planned *catalog.Snapshot) {
	job := &r.attempt.job
	if job.reserving == reservingWanted && !errors.Is(failure, errBoundToLose) && mayBeOfReads(failure) {
		job.reserving = reservingFailed
	}
	var suspects []tableReads
	keepsLosing := false // then a few rows by key are no reason to stop their table's writers, but a reservation stops none
	if writes := job.writes || r.attempt.keyed; writes && job.snapshot != 0 && job.reserving != reservingWanted && mayBeOfReads(failure) {
		suspects = job.suspects(r.attempt.policy.Losses())
		keepsLosing = job.scans && r.attempt.policy.Losses() >= lossesIfRanged
	}
	if (suspects != nil || keepsLosing) && r.mayReserve() {
		if !slices.Contains(r.areWrittenSince(job.plain.Targets, job.snapshot), true) {
			job.reserving = reservingWanted
			suspects = nil
		}
	}
	suspects = slices.DeleteFunc(suspects, func(read tableReads) bool { return !job.mayLock(read, planned) })
	var tables []*catalog.Table
	for _, read := range suspects {
		tables = append(tables, read.table)
	}
	written := r.areWrittenSince(tables, job.snapshot)
	toLock := job.toLock
	for i, read := range suspects {
		if !written[i] {
			continue
		}
		lock := chosenLock{table: read.table.ID}
		if !read.isLockableBy(read.caller, planned) {
			lock.lender = job.lender()
		}
		toLock = append(toLock, lock)
	}
	slices.SortFunc(toLock, func(a, b chosenLock) int { return cmp.Compare(a.table, b.table) }) // as all jobs lock them
	next := job.emptied()
	next.toLock = toLock
	next.toFence = job.toFence
	next.reserving = job.reserving
	*job = next
}

// mayBeOfReads reports whether a run may have failed because a row that it had read was written.
func mayBeOfReads(err error) bool {
	isOfCatalog := errors.Is(err, catalog.ErrReplan) || errors.Is(err, catalog.ErrOutdated)
	return errors.Is(err, kv.ErrConflict) && causeOf(err) == run.Plain && !isOfCatalog && !errors.Is(err, kv.ErrLongQueue)
}

// lender returns the owner of a SECURITY DEFINER routine, if the run is one call of that and nothing else.
func (j *batchJob) lender() catalog.ID {
	if j.lone == nil {
		return 0
	} else if routine := j.lone.OnlyCall(); routine != nil && routine.Definer {
		return routine.OwnerID()
	}
	return 0
}

// mayLock reports whether the reader could have sent that LOCK TABLE itself. One that may only read must not stop writers.
// So a routine lends its owner's right only if the job ends when it returns, and its caller cannot make that last.
func (j *batchJob) mayLock(read tableReads, in *catalog.Snapshot) bool {
	return read.isLockableBy(read.role, in) && (read.role == j.lender() || read.isLockableBy(read.caller, in))
}

func (r *tableReads) isLockableBy(id catalog.ID, in *catalog.Snapshot) bool {
	role := catalog.Get[*catalog.Role](in, id)
	table := catalog.Get[*catalog.Table](in, r.table.ID)
	if role == nil || table == nil || catalog.IsSystem(table) && table != catalog.IdempotencyKeys || !isLockable(table) {
		return false
	}
	return slices.ContainsFunc(append(in.Ancestors(table), table), func(t *catalog.Table) bool {
		return access.Held(in, role, t)&lockPrivileges != 0
	})
}

// areWrittenSince is isWrittenSince for some tables at once.
func (r *runner) areWrittenSince(tables []*catalog.Table, at base.Timestamp) []bool {
	if tables == nil {
		return nil
	}
	written := make([]bool, len(tables))
	var probes errgroup.Group
	probes.SetLimit(maxProbes)
	for i, table := range tables {
		probes.Go(func() error {
			written[i] = r.isWrittenSince(table, at)
			return nil
		})
	}
	_ = probes.Wait() // none fails
	return written
}

// isWrittenSince reports whether a table is known to have been written after a timestamp. Any goroutine may call it.
func (r *runner) isWrittenSince(table *catalog.Table, at base.Timestamp) bool {
	txn := r.s.engine.config.DB.Begin(kv.Options{At: at})
	defer txn.Rollback()
	if _, err := txn.Snapshot(r.s.presence.ctx, 0); err != nil {
		return false
	}
	txn.RelyOn(kv.KeySet{Span: table.Primary.Span(), Only: table.Primary.TableFilter()})
	_, err := txn.Snapshot(r.s.presence.ctx, at+1)
	return errors.Is(err, kv.ErrConflict)
}

// beginJob comes before a run's first plan.
func (r *runner) beginJob(p *exec.Plan) error {
	a := &r.attempt
	job := &a.job
	job.hasBegun = true
	if !a.oneShot || !a.implicit || a.work != 1 || a.queries != 1 {
		return nil
	}
	if job.isLast {
		job.lone = p
	}
	if p.Scans != nil && p.Targets != nil && !p.Calls && !p.Effects {
		job.plain = p
		job.role = r.s.login.roleID()
	}
	if job.reserving != reservingWanted || !r.mayReserve() {
		return nil
	}
	return r.reserveTargets()
}

// beginJobStatement follows the decision whether the client's statement is lone.
func (r *runner) beginJobStatement(p *portal) {
	a := &r.attempt
	r.s.txn.lastRun.statementWrites = false
	a.job.isLast = p.statement.node.GetExecuteStmt() == nil && !a.lingers
	if a.lone { // any plan before it has only worked out its arguments
		a.job.hasBegun = false
		a.job.lone, a.job.plain = nil, nil
	}
}

// noteWrite says that the run's commit writes, and so checks its reads, even if no plan has written.
func (r *runner) noteWrite() { r.attempt.job.writes = true }

func (r *runner) chosenLocks() []chosenLock { return r.attempt.job.toLock }

// lockChosenTables comes before each plan runs, since a return to a savepoint gives those locks up.
func (r *runner) lockChosenTables(p *exec.Plan) error {
	job := &r.attempt.job
	job.writes = job.writes || p.Targets != nil
	if !job.hasBegun {
		if err := r.beginJob(p); err != nil {
			return err
		}
	}
	if err := r.putUpDueFences(p); err != nil {
		return err
	}
	var tables []*catalog.Table
	for _, lock := range job.toLock {
		table := catalog.Get[*catalog.Table](r.s.pin.Snapshot(), lock.table)
		hasRight := lock.lender == 0 || lock.lender == job.lender() && lock.lender == r.s.login.definer
		if table != nil && hasRight && !r.s.locks.HasLockedGate(lock.table) && !slices.Contains(tables, table) {
			tables = append(tables, table)
		}
	}
	if tables == nil {
		return nil
	}
	return r.s.locks.LockAtOnce(tables, shareMode)
}
