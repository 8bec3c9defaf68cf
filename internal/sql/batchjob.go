package sql

import (
	"cmp"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/run"
	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
)

// A transaction that reads much of a busy table, and also writes, would lose every run, since its commit checks all that
// it has read. So its next run keeps that table's writers out, as if it began with LOCK TABLE IN SHARE MODE:
//
//	run 1   reads accounts, writes month_end, loses
//	        asks which of the tables that it has read widely have been written since
//	run 2   closes their gates, reads, writes, commits
//
// That only helps the run to win. Its commit checks its reads all the same. See journal/batch-jobs.md.

const (
	// wideRows is how many of a table's rows a run must have looked at, for it to have read that table widely.
	wideRows = 1000

	// These are the lost runs after which a table is locked. To stop its writers is dear, so the less a transaction
	// looks like a batch job, the more often it first tries without.
	lossesIfWide    = 1
	lossesIfChanged = 3  // the statement changes those rows, so their own locks will most likely do
	lossesIfSmall   = 4  // it reads the whole of a small table
	lossesIfKeyed   = 12 // it reads only by keys, as a payment does that adds up its account's entries

	// maxProbes is how many tables are asked at once whether they have been written.
	maxProbes = 16
)

// batchJob is what a one-shot transaction has read in its latest run, and what its next is to lock.
type batchJob struct {
	reads    []tableReads
	snapshot base.Timestamp // of that run, once it has ended
	hasBegun bool           // that run has come to its first plan
	writes   bool
	// lender is the owner of a SECURITY DEFINER routine, if the run is one call of that and nothing else.
	lender catalog.ID
	toLock []chosenLock
}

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
	whole, changed bool
}

func (r *tableReads) isOf(lock chosenLock) bool { return lock.table == r.table.ID }

// NoteRead implements exec.Session.
func (s *Session) NoteRead(read exec.Read) { s.runner.noteRead(read) }

func (r *runner) noteRead(read exec.Read) {
	s := r.s
	a := &r.attempt
	if !a.oneShot || s.member != nil {
		return
	}
	role := s.roleID()
	i := slices.IndexFunc(a.job.reads, func(r tableReads) bool { return r.table.ID == read.Table.ID && r.role == role })
	if i < 0 {
		i = len(a.job.reads)
		a.job.reads = append(a.job.reads, tableReads{table: read.Table, role: role, caller: s.callerID()})
	}
	sum := &a.job.reads[i]
	sum.rows += read.Rows
	if !read.Keyed {
		sum.unkeyed += read.Rows
	}
	sum.whole = sum.whole || read.Whole
	sum.changed = sum.changed || read.Changed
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
		case r.rows < wideRows && !r.whole, slices.ContainsFunc(j.toLock, r.isOf):
			continue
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
	var suspects []tableReads
	if job.writes && job.snapshot != 0 && mayBeOfReads(failure) {
		suspects = job.suspects(r.attempt.policy.Losses())
	}
	suspects = slices.DeleteFunc(suspects, func(read tableReads) bool { return !job.mayLock(read, planned) })
	written := make([]bool, len(suspects))
	if len(suspects) > 0 {
		var probes errgroup.Group
		probes.SetLimit(maxProbes)
		for i, read := range suspects {
			probes.Go(func() error {
				written[i] = r.s.isWrittenSince(read.table, job.snapshot)
				return nil
			})
		}
		_ = probes.Wait() // none fails
	}
	toLock := job.toLock
	for i, read := range suspects {
		if !written[i] {
			continue
		}
		lock := chosenLock{table: read.table.ID}
		if !read.isLockableBy(read.caller, planned) {
			lock.lender = job.lender
		}
		toLock = append(toLock, lock)
	}
	slices.SortFunc(toLock, func(a, b chosenLock) int { return cmp.Compare(a.table, b.table) }) // as all jobs lock them
	*job = job.emptied()
	job.toLock = toLock
}

// mayBeOfReads reports whether a run may have failed because a row that it had read was written.
func mayBeOfReads(err error) bool {
	isOfCatalog := errors.Is(err, catalog.ErrReplan) || errors.Is(err, catalog.ErrOutdated)
	return errors.Is(err, kv.ErrConflict) && causeOf(err) == run.Plain && !isOfCatalog
}

// mayLock reports whether the reader could have sent that LOCK TABLE itself. One that may only read must not stop writers.
// So a routine lends its owner's right only if the job ends when it returns, and its caller cannot make that last.
func (j *batchJob) mayLock(read tableReads, in *catalog.Snapshot) bool {
	return read.isLockableBy(read.role, in) && (read.role == j.lender || read.isLockableBy(read.caller, in))
}

func (r *tableReads) isLockableBy(id catalog.ID, in *catalog.Snapshot) bool {
	role := catalog.Get[*catalog.Role](in, id)
	table := catalog.Get[*catalog.Table](in, r.table.ID)
	if role == nil || table == nil || catalog.IsSystem(table) || !isLockable(table) {
		return false
	}
	return slices.ContainsFunc(append(in.Ancestors(table), table), func(t *catalog.Table) bool {
		return access.Held(in, role, t)&lockPrivileges != 0
	})
}

// isWrittenSince reports whether a table is known to have been written after a timestamp. Any goroutine may call it.
func (s *Session) isWrittenSince(table *catalog.Table, at base.Timestamp) bool {
	txn := s.engine.config.DB.Begin(kv.Options{At: at})
	defer txn.Rollback()
	if _, err := txn.Snapshot(s.ctx, 0); err != nil {
		return false
	}
	txn.RelyOn(kv.KeySet{Span: table.Primary.Span(), Only: table.Primary.Member()})
	_, err := txn.Snapshot(s.ctx, at+1)
	return errors.Is(err, kv.ErrConflict)
}

// lockChosenTables comes before each plan runs, since a return to a savepoint gives those locks up.
func (r *runner) lockChosenTables(p *exec.Plan) error {
	job := &r.attempt.job
	job.writes = job.writes || p.Targets != nil
	if !job.hasBegun && r.attempt.implicit && r.attempt.work == 1 && r.attempt.queries == 1 && p.UsesRoutine {
		if routine := p.OnlyCall(); routine != nil && routine.Definer {
			job.lender = routine.OwnerID()
		}
	}
	job.hasBegun = true
	var tables []*catalog.Table
	for _, lock := range job.toLock {
		table := catalog.Get[*catalog.Table](r.s.pin.Snapshot(), lock.table)
		hasRight := lock.lender == 0 || lock.lender == job.lender && lock.lender == r.s.definer
		if table != nil && hasRight && !r.s.locks.HasLockedGate(lock.table) && !slices.Contains(tables, table) {
			tables = append(tables, table)
		}
	}
	if tables == nil {
		return nil
	}
	return r.s.locks.LockTables(tables, shareMode, true)
}
