package group

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/kv/txn/refusal"
)

// This file is a shipped transaction's side of group commit; the package's comment has the idea.
//
// A member's first run goes on beside the others, and fetches its rows from the nearest replicas. If an earlier member
// has changed one of them meanwhile, it runs again when it has the turn for those rows. That run finds its rows in
// memory, so the part that is serial waits for nothing.

const (
	// A transaction that writes or locks more keys, or has more bytes, is not a member, so that many always fit in a group.
	MaxMemberKeys, maxMemberBytes = 512, 128 << 10
	// maxOverruns is how often in a row a member may lose the turn by being slow, and maxBlames how often its wide
	// reads may get its group refused. After that it is sent back to its gateway, to take locks.
	maxOverruns, maxBlames = 12, 3
	// maxRefusals is how many of a member's groups may be refused before its client gets 40001.
	maxRefusals = 32
	// After minRefusals, a member whose deadline has passed does not run again.
	minRefusals = 3
	// maxFetchedAge is how long a member trusts the rows that it has fetched.
	maxFetchedAge = time.Second
	// maxKeptInWait is how many bytes of those it keeps through a wait for a lock or a group, which may be long. A
	// transfer's rows take a hundredth of that.
	maxKeptInWait = 32 << 10
	// maxSharersWait is how long a member waits for a row that it has only read FOR SHARE, before it asks whether the
	// holder is a sharer too: a whole transaction's locks.
	maxSharersWait = time.Second
	// idsPerMember is how many recalls can have one member's age. Each takes a nanosecond of its gateway's ids.
	idsPerMember = 256
)

// Member is a kv.GroupMember.
type Member struct {
	x       *Executor
	signal  host.Signal
	ended   atomic.Bool
	run     *Run       // the latest
	session uint32     // see kv.Options.Session
	firstID base.TxnID // of those that are set aside for its recalls, and so its age

	fetched      map[base.Key][]byte   // the rows that replicas have shown to its runs
	fetchedBytes int                   // of those rows
	count        func(bytes int) error // see CountMemory; or nil
	fetchedAt    time.Duration         // when the first of those was
	newest       base.Timestamp        // at or above the commits of all rows that replicas have shown it
	serial       bool                  // the latest run began with the turn
	rehearsing   bool                  // the latest run will not commit: see Rehearse

	contestedKeys []base.Key        // for which it takes turns, as its latest complete run found them
	noWaitKeys    map[base.Key]bool // whose locks its runs have asked for with kv.NoWait
	sharedKeys    map[base.Key]bool // that its runs have read FOR SHARE, and then claimed
	hasQueued     bool              // it has asked for a turn, so it is no longer turned away from a long queue
	place         place             // in the queues for turns; turns.mu guards it

	overruns, blames, refusals int // see the constants above
	holdups

	deadline *kv.Deadline // or nil

	// Others change these only while the member waits, so its own task may read them without Executor.mu.
	contended  bool   // it has met others on a row that it must see or lock
	metOthers  bool   // on any row
	misguesses bool   // it inserts a key that has a row, so its gateway would run it with locks
	crowdedOut bool   // one of its rows has too long a queue
	lockedOut  bool   // a transaction outside the groups holds one of its noWaitKeys, or shares one of its sharedKeys
	awaited    *event // what must happen before its next run, or nil

	// Executor.mu guards the rest.
	hasJoined bool       // its latest run is in the open batch, or in a group that is being committed
	group     *group     // once that run's outcome is known, the group that has it
	refusedIn base.TxnID // the owner of its latest refused group, or zero

	recall      *recall       // that is asking for its locks, or has them; or nil
	recalled    *event        // that recall lets it go
	claimedKeys []base.Key    // which that recall locks for it
	hadRecall   bool          // some recall has let it go
	letGoAt     time.Duration // when the latest did
	joinsBy     time.Duration // after which that keeps no locks for it, unless it has joined
	wasHeldUp   bool          // other transactions have had its group refused, or have held one of its rows
	misses      int           // how often a recall has had some of its rows, and has waited in vain for the rest
	keptLocks   int           // through so many refusals of its groups
	idsUsed     int
}

// NewMember admits a shipped transaction, or fails with kv.ErrOverloaded or kv.ErrNoExecutor. The caller calls End.
// It waits for the clock's witnesses here, so that neither its turns nor its group need to.
func (x *Executor) NewMember(ctx context.Context) (*Member, error) {
	if _, ok := x.cfg.Clock.Now(); !ok || x.cfg.Clock.Witness(ctx, x.cfg.Clock.Moment()) != nil {
		return nil, kv.ErrNoExecutor
	}
	if err := x.enter(); err != nil {
		return nil, err
	}
	now, ok := x.cfg.Clock.Now()
	if !ok {
		return nil, kv.ErrNoExecutor
	}
	id := x.cfg.Committer.NewID(now.Latest, idsPerMember)
	return &Member{x: x, signal: x.cfg.Host.NewSignal(), firstID: id, fetched: map[base.Key][]byte{}}, nil
}

// takeID returns an unused id with the member's age, or zero if none is left. The caller holds Executor.mu.
func (m *Member) takeID() base.TxnID {
	if m.idsUsed == idsPerMember {
		return base.TxnID{}
	}
	m.idsUsed++
	return base.TxnID{Time: m.firstID.Time + base.Timestamp(m.idsUsed), Gateway: m.firstID.Gateway}
}

// End follows the member's last run.
func (m *Member) End() {
	m.x.leave(m)
	m.unpark()
	m.ended.Store(true)
}

// Contended is as in kv.GroupMember.
func (m *Member) Contended() bool { return m.contended || m.metOthers && m.misguesses }

// Rehearse is as in kv.GroupMember.
func (m *Member) Rehearse() {
	m.rehearsing = true
	m.x.leave(m) // nobody is to wait for it
}

// Stall is as in kv.GroupMember. The member gives up its turn, so that those behind it can share the trip. But its
// recall waits for it, or the locks for which that has long queued would be given up unused.
func (m *Member) Stall() (resume func()) {
	x := m.x
	x.turns.release(m)
	x.mu.Lock()
	defer x.mu.Unlock()
	m.joinsBy = m.letGoAt + maxUnused + maxStall
	return func() {
		x.mu.Lock()
		defer x.mu.Unlock()
		m.joinsBy = min(m.joinsBy, x.cfg.Host.Now()+maxUnused)
	}
}

// Next is as in kv.GroupMember.
func (m *Member) Next(ctx context.Context) error {
	m.serial = m.run != nil && m.run.cameToJoin
	if m.serial && m.deadline != nil { // a run that has only been too slow is followed by a longer one
		m.deadline.LoseRun()
	}
	m.run = nil
	m.rehearsing = false
	for isWide := false; ; {
		if m.awaited != nil && m.fetchedBytes > maxKeptInWait {
			m.forgetFetched()
			isWide = true
		}
		began := m.x.cfg.Host.Now()
		if err := m.x.awaitEvent(ctx, m); err != nil {
			return err
		} else if err := m.takeTurnIfSerial(ctx, isWide, m.x.cfg.Host.Now()-began); err != nil || m.x.mayRun(m) {
			return err
		}
	}
}

// takeTurnIfSerial takes the turn, unless the next run will have to fetch its rows. If those are wide, or a crowd
// has been parked, it takes the turn all the same, or thousands that have waited for one lock would fetch theirs at once.
func (m *Member) takeTurnIfSerial(ctx context.Context, isWide bool, waited time.Duration) error {
	if len(m.fetched) > 0 && m.x.cfg.Host.Now()-m.fetchedAt > maxFetchedAge && !m.x.turns.isHeldBy(m) {
		m.forgetFetched()
	}
	if m.wakesInCrowd(waited) {
		return m.takeWakingTurn(ctx)
	} else if !m.serial && !isWide {
		m.x.turns.release(m)
		return ctx.Err()
	}
	return m.takeTurn(ctx)
}

// CountMemory is as in kv.GroupMember.
func (m *Member) CountMemory(count func(bytes int) error) { m.count = count }

func (m *Member) countFetched() error {
	if m.count == nil {
		return nil
	}
	return m.count(m.fetchedBytes)
}

// forgetFetched has the next run fetch its rows again, and so go on beside the others.
func (m *Member) forgetFetched() {
	clear(m.fetched)
	m.fetchedBytes = 0
	m.serial = false
	_ = m.countFetched() // to hold less is never refused
}

// Confirm is as in kv.GroupMember.
func (m *Member) Confirm(ctx context.Context) error {
	if m.run == nil || m.run.buf.Peeks == nil { // it has read no row
		return nil
	}
	m.run.buf.RollbackTo(0)
	err := m.run.txn.CommitInGroup(ctx)
	if errors.Is(err, kv.ErrAmbiguous) {
		return kv.ErrRunAgain // this member has written nothing, whatever has become of the group
	}
	return err
}

// takeTurnToJoin keeps a run from passing those that are queued for its rows, whose runs it would otherwise spoil.
func (m *Member) takeTurnToJoin(ctx context.Context) error {
	m.contestedKeys = m.x.contestedKeys(m.run)
	if m.x.turns.isHeldBy(m) {
		return nil
	}
	for _, key := range m.contestedKeys {
		if err := m.x.checkRoomInQueue(m, key); err != nil {
			return err
		}
	}
	m.hasQueued = true
	return m.takeTurn(ctx)
}

// joinAndAwait returns the group that the member has joined, if any. It holds the member's catalog meanwhile.
func (m *Member) joinAndAwait(ctx context.Context) (g *group, err error) {
	run := m.run
	if guard := run.guard; guard != nil {
		if run.window, err = guard.BeginAttempt(ctx); err != nil {
			return nil, err
		}
		defer func() { guard.EndAttempt(run.committedAt, !errors.Is(err, kv.ErrAmbiguous)) }()
	}
	if run.window.After != 0 || !run.window.Unchanged.Empty() {
		return nil, &kv.LostSpeculation{}
	} else if err := ctx.Err(); err != nil {
		return nil, err
	}
	if err := m.x.join(m); err != nil {
		return nil, err
	}
	m.x.turns.release(m)

	// Others may already have run on its writes, so it is too late for a cancellation.
	m.deadline.NoteWork()
	defer m.deadline.NoteAnswer()
	if !m.x.awaitOutcome(m.x.life, m) {
		return nil, fmt.Errorf("%w: the node is stopping", kv.ErrAmbiguous)
	}
	g = m.group
	run.committedAt = g.committedAt
	return g, g.err
}

// afterFailure returns a member's error, given that of its group. One member's refusal is never another's error.
func (m *Member) afterFailure(ctx context.Context, g *group) error {
	run := m.run
	fence, isFenced := errors.AsType[refusal.SchemaChanged](g.err)
	switch {
	case isFenced && run.catalog != nil && run.catalog.ReadAt() < fence.At:
		if err := run.catalog.Refresh(ctx, fence.At); err != nil {
			return err
		}
	case errors.Is(g.err, kv.ErrAmbiguous):
		return g.err
	case len(g.conflicts) > 0:
		if slices.ContainsFunc(g.conflicts, run.hasReadWidely) {
			m.blames++
		}
	case !isFenced && !errors.Is(g.err, kv.ErrConflict):
		// A range is unavailable or full, or the like. If it is one of this member's, the next run will be told so.
		run.cameToJoin = false
		if len(g.runs) == 1 {
			return g.err
		}
		m.blames++
	}
	m.refusals++
	if m.blames > maxBlames {
		return &kv.LostSpeculation{}
	} else if m.refusals > maxRefusals {
		return refusal.ErrBusy
	} else if m.deadline != nil && m.refusals > minRefusals && m.deadline.Left() < 0 {
		return kv.ErrCrowded
	}
	return kv.ErrRunAgain
}
