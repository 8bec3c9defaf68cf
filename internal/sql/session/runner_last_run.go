package session

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/sleep"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
)

// A batch job usually gets its help in a second run. There is none for a transaction that is sent one statement at a
// time, or that has done what cannot be repeated, as a procedure's COMMIT. So if such a one writes, and finds that it is
// scanning the whole of a busy table, only its statement starts again, behind a fence on that table.

// maxFencedIdle is how long in all a transaction keeps those fences while the session waits for its client. It is enough
// for a few statements from another region. The table's writers never wait longer for a client that has asked for no lock.
const maxFencedIdle = time.Second

// lastRun is what a transaction that cannot run again keeps for that.
type lastRun struct {
	writes          bool // a plan that writes has begun
	statementWrites bool // and has in the client's running statement

	scanned map[catalog.ID]int // the rows of its whole scans
	fenced  []catalog.ID
	due     []*catalog.Table // those of them whose fences have yet to be put up

	firstSnapshot base.Timestamp    // at which it has used tables and then waited for its client, or zero
	ranged        [4]*catalog.Table // the first tables in which its plans read more than rows found by key

	idle      time.Duration
	idleSince time.Time
	lift      *time.Timer
}

// considerFence is noteRead for such a transaction.
func (r *runner) considerFence(read exec.Read) error {
	s := r.s
	l := &s.txn.lastRun
	id := read.Table.ID
	// An earlier statement counts only if it has left a row to write. A procedure counts even after its COMMIT.
	writes := l.statementWrites || l.writes && s.txn.hasWrites() || r.hasWritten()
	if !read.Whole || !writes || s.internal || slices.Contains(l.fenced, id) {
		return nil
	}
	if l.scanned == nil {
		l.scanned = map[catalog.ID]int{}
	}
	before := l.scanned[id]
	l.scanned[id] += read.Rows
	if l.scanned[id] < wideRows || before >= wideRows && bits.Len(uint(before)) == bits.Len(uint(l.scanned[id])) {
		return nil // a look takes a trip, so the rows must have doubled since the last
	}
	if !r.mayFenceNow(read.Table) {
		return nil
	}
	snapshot, err := s.Txn().Snapshot(s.env.Context, 0)
	if err != nil {
		return err
	} else if !r.isWrittenSince(read.Table, max(snapshot.Add(-busyWithin), 1)) {
		return nil
	} else if !s.Txn().ReadsHold(s.env.Context) {
		return nil // the snapshot cannot move up, and the transaction may yet end with nothing to write
	}
	restart := s.Txn().Restart()
	if restart != nil {
		l.fenced = append(l.fenced, id)
		l.due = append(l.due, read.Table)
	}
	return restart
}

// mayFenceNow reports whether the running statement can start again at a later snapshot, and may lock a table.
func (r *runner) mayFenceNow(table *catalog.Table) bool {
	s := r.s
	e := &s.execution
	if e.plan != nil && e.plan.Stored() && !s.canStartOver(&e.statementStart) || (lockEnv{s}).SnapshotIsFixed() {
		return false
	} else if s.locks.HasLockedGate(table.ID) || !s.pin.Committed().Has(table) || (lockEnv{s}).IsTemporary(table) {
		return false // its writers are kept out in another way, or there are none
	}
	return r.mayFence(table)
}

// putUpDueFences comes before each plan runs.
func (r *runner) putUpDueFences(p *exec.Plan) error {
	l := &r.s.txn.lastRun
	if p.Targets != nil {
		l.writes, l.statementWrites = true, true
	}
	for _, table := range p.Scans {
		if free := slices.Index(l.ranged[:], nil); free >= 0 && !slices.Contains(l.ranged[:], table) {
			l.ranged[free] = table
		}
	}
	for len(l.due) > 0 {
		rows := kv.KeySet{Span: l.due[0].Primary.Span(), Only: l.due[0].Primary.TableFilter()}
		if _, err := r.s.Txn().Fence(r.s.env.Context, []kv.KeySet{rows}); err != nil {
			return err
		}
		l.due = l.due[1:]
	}
	return nil
}

// beginFencedIdle and endFencedIdle enclose a wait for the client.
func (r *runner) beginFencedIdle() {
	s := r.s
	l := &s.txn.lastRun
	if s.txn.kv == nil {
		return
	} else if l.firstSnapshot == 0 && s.txn.usedTables {
		l.firstSnapshot, _ = s.txn.kv.Observed()
	}
	if l.fenced != nil {
		l.idleSince = time.Now()
		l.lift = time.AfterFunc(maxFencedIdle-l.idle, s.txn.kv.FenceLifter())
	}
}

func (r *runner) endFencedIdle() {
	if l := &r.s.txn.lastRun; l.lift != nil {
		l.lift.Stop()
		l.lift = nil
		l.idle += time.Since(l.idleSince)
	}
}

// WouldLoseScanOf implements ddl.Session. A transaction that cannot learn that by losing runs watches the table for a moment.
// One that has only just been filled must not count, as to replace its keys fails the reports that read it.
//
// A pause would let writers spoil what the transaction has read. So if it has scanned a busy table, the time since its first
// snapshot is its watch.
func (c changer) WouldLoseScanOf(table *catalog.Table) bool {
	const watchFor = 50 * time.Millisecond
	if c.runner.holdsBack() || !c.pin.Committed().Has(table) || (lockEnv{c.Session}).IsTemporary(table) {
		return c.runner.keepsLosing()
	}
	now, err := kv.ConfirmedNow(c.env.Context, c.engine.config.DB)
	if err != nil {
		return false
	}
	lately := max(now.Add(-busyWithin), 1)
	isBusy := func(t *catalog.Table) bool {
		return c.pin.Committed().Has(t) && !(lockEnv{c.Session}).IsTemporary(t) && c.runner.isWrittenSince(t, lately)
	}
	l := &c.txn.lastRun
	switch scanned := slices.Index(l.ranged[:], nil); {
	case !isBusy(table):
		return false
	case scanned < 0 || slices.ContainsFunc(l.ranged[:scanned], isBusy): // of more tables, any may be
		snapshot, _ := c.Txn().Observed()
		return c.runner.isWrittenSince(table, max(lately, cmp.Or(l.firstSnapshot, snapshot, now)))
	}
	return sleep.For(c.env.Context, watchFor) == nil && c.runner.isWrittenSince(table, now)
}
