package group

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/txn/buffer"
	"regionfast/internal/kv/txn/heat"
)

// This file lets members join the open batch.

const (
	// maxBatchBytes bounds a batch's keys and rows: about 3,000 transfers. Members that do not fit wait for the next.
	maxBatchBytes = 2 << 20
	// maxWaitingForEvent bounds the members that wait for one lock, so that there is room left for other rows.
	maxWaitingForEvent = 2048
	// A newcomer finds out that its row is crowded only by running, for about 0.1 ms. After maxTurnedAway of those in
	// one turnAwayPeriod, which is a fifth of a core, all newcomers are turned away before they run.
	maxTurnedAway, turnAwayPeriod = 20, 10 * time.Millisecond
)

// Executor is a node's part in group commit. It is safe for concurrent use.
type Executor struct {
	cfg   Config
	life  context.Context
	turns turns

	// A member reads under mu a dozen times in each run, and writes once. With a plain mutex, the run that has the turn
	// would queue behind all the first runs each time.
	mu         sync.RWMutex
	open       *group        // the open batch, as if all its members were to commit together
	emptied    *event        // members have left the open batch
	committing []*group      // sealed and not yet decided, oldest first
	sealing    bool          // a task is sealing batches
	wake       host.Signal   // of that task
	pauseUntil time.Duration // no batch is sealed before this time
	usualRound time.Duration // a moving average of how long a group takes to commit

	lackRoom btree.Map[base.Timestamp, *Member] // members that have found the open batch full, by age

	retries     []*group                     // refused groups whose members are running again
	reserved    btree.Map[base.Key, *group]  // the rows that those groups wrote, which no other member may use
	recalls     btree.Map[base.Key, *recall] // keys whose locks the executor is waiting for
	widening    []*recall                    // recalls that are locking the other rows of their cohorts
	granted     []*recall                    // recalls that have their locks, until a group uses them
	lastRefused base.TxnID                   // the owner of the latest refused group, which peeks overlook

	turnedAway      int // newcomers to crowded rows, in the period that ends at the next time
	turnedAwayUntil time.Duration

	joins   atomic.Uint64 // how often a member has joined a group; it changes only under mu
	outside outsideRows
	recent  recentRows
	hot     heat.HotKeys
	tending bool // a task is announcing and forgetting keys
	stats   Stats
}

// Stats are the numbers of a node's executor.
type Stats struct {
	HotRows       int64 `help:"Rows for which the transactions that run on this node in groups have lately contended."`
	Groups        int64 `counter:"" help:"Groups of contended transactions that this node has committed."`
	GroupMembers  int64 `counter:"" help:"Transactions in those groups."`
	RefusedGroups int64 `counter:"" help:"Groups that did not commit, so that their members ran again."`
	GroupRecalls  int64 `counter:"" help:"Times that a group had to queue for locks behind other transactions."`
}

// New returns an executor. Its background work ends with life.
func New(life context.Context, cfg Config) *Executor {
	return &Executor{
		cfg: cfg, life: life, turns: turns{host: cfg.Host, queues: map[base.Key][]*Member{}},
		open: newGroup(), emptied: new(event),
	}
}

// Stats returns the executor's numbers.
func (x *Executor) Stats() Stats {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.stats.HotRows = int64(x.hot.Len())
	return x.stats
}

func (x *Executor) maxBatchBytes() int { return min(maxBatchBytes, x.cfg.Sizes.Transaction()/2) }

// enter fails while so many newcomers are being turned away that their runs would slow the admitted members down.
func (x *Executor) enter() error {
	x.mu.RLock()
	defer x.mu.RUnlock()
	if x.turnedAway >= maxTurnedAway && x.cfg.Host.Now() < x.turnedAwayUntil {
		return kv.ErrCrowded
	}
	return nil
}

func (x *Executor) leave(m *Member) {
	x.turns.release(m)
	x.mu.RLock()
	_, lacksRoom := x.lackRoom.Get(m.firstID.Time)
	awaited := lacksRoom || m.returnsFrom != nil
	x.mu.RUnlock()
	if !awaited {
		return
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	x.lackRoom.Delete(m.firstID.Time)
	m.stopReturning()
}

// stopReturning tells the retry of a member's last group not to wait for it. The caller holds x.mu.
func (m *Member) stopReturning() {
	if m.returnsFrom != nil {
		m.returnsFrom.returning--
		m.returnsFrom = nil
	}
}

// mayRun reports whether the rows for which a member takes turns are available. If not, it has the member wait.
func (x *Executor) mayRun(m *Member) bool {
	x.mu.RLock()
	var found obstacle
	for i := 0; i < len(m.contestedKeys) && found.ends == nil; i++ {
		found = x.obstacleTo(m, m.contestedKeys[i])
	}
	found = m.stoppedBy(found)
	x.mu.RUnlock()
	return x.waitBehind(m, found) == nil
}

// obstacle is why a member cannot use a key yet. The zero value is none.
type obstacle struct {
	ends     *event
	keptFor  *group // the refused group whose retry is waiting for the same event, or nil
	recalled bool   // it is a recall
	locksOut bool   // the member must not wait for it
}

// obstacleTo returns what a member must wait for before it uses a key. It waits outside the open batch, so that the
// members after it on its other rows need not wait too. The caller holds x.mu.
func (x *Executor) obstacleTo(m *Member, key base.Key) obstacle {
	if r, recalled := x.recalls.Get(key); recalled {
		return obstacle{&r.ended, r.refused, true, m.noWaitKeys[key] && r.awaitsHolderOf(key)}
	}
	if g, reserved := x.reserved.Get(key); reserved && g != m.returnsFrom {
		return obstacle{ends: &g.retryEnded}
	}
	if g := x.stragglerThatWrote(key); g != nil {
		return obstacle{ends: &g.decided}
	}
	return obstacle{}
}

// stoppedBy returns an obstacle if it keeps the member from running, and not only from joining. A recall does not until
// the member has once run to its end, since it must know which other rows to lock for it. The caller holds x.mu.
func (m *Member) stoppedBy(o obstacle) obstacle {
	if o.recalled && !o.locksOut && m.claimedKeys == nil {
		return obstacle{}
	}
	return o
}

// waitBehind ends a member's run if there is an obstacle, and has its next run wait for that.
func (x *Executor) waitBehind(m *Member, o obstacle) error {
	if o.ends == nil {
		return nil
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	return m.noteObstacle(o)
}

// noteObstacle is waitBehind for a caller that holds x.mu, and has found an obstacle.
func (m *Member) noteObstacle(o obstacle) error {
	m.awaited = o.ends
	m.lockedOut = o.locksOut
	m.metOthers = true
	m.x.lackRoom.Delete(m.firstID.Time)
	if o.keptFor != m.returnsFrom {
		m.stopReturning()
	}
	return kv.ErrRunAgain
}

// event is something that members wait for, and that happens once. Executor.mu guards it.
type event struct {
	happened bool
	waiters  []*Member
	moves    int // how often its recall has come nearer to its turn
}

func (e *event) happen() {
	e.happened = true
	for _, waiter := range e.waiters {
		waiter.signal.Notify()
	}
	e.waiters = nil
}

// awaitOutcome reports whether the group that a member has joined was decided before ctx ended.
func (x *Executor) awaitOutcome(ctx context.Context, m *Member) bool {
	for {
		x.mu.RLock()
		decided := m.group != nil
		x.mu.RUnlock()
		if decided || ctx.Err() != nil {
			return decided
		}
		m.signal.Wait(ctx, time.Minute)
	}
}

// awaitEvent waits for whatever has stopped a member's latest run.
func (x *Executor) awaitEvent(ctx context.Context, m *Member) error {
	awaited := m.awaited
	m.awaited = nil
	if m.crowdedOut {
		return kv.ErrCrowded
	} else if m.lockedOut {
		return &kv.LostSpeculation{} // its gateway asks for the lock, and is told whether that is still held
	} else if awaited == nil {
		return nil
	}
	x.turns.release(m)

	x.mu.Lock()
	if len(awaited.waiters) >= maxWaitingForEvent {
		x.mu.Unlock()
		return kv.ErrCrowded
	}
	awaited.waiters = append(awaited.waiters, m)
	var err error
	m.moves -= awaited.moves
	for !awaited.happened && err == nil {
		if m.hasQueuedTooLong(m.moves + awaited.moves) {
			err = kv.ErrCrowded
			break
		}
		x.mu.Unlock()
		m.signal.Wait(ctx, time.Second)
		x.mu.Lock()
		err = ctx.Err()
	}
	m.moves += awaited.moves + 1
	m.hasQueuedTooLong(m.moves) // its gateway is told the time, if it is sent back
	awaited.waiters = slices.DeleteFunc(awaited.waiters, func(waiter *Member) bool { return waiter == m })
	x.mu.Unlock()
	return cmp.Or(err, ctx.Err())
}

// peekOwner returns the transaction whose records a member's peeks are to overlook.
func (x *Executor) peekOwner(m *Member) base.TxnID {
	x.mu.RLock()
	defer x.mu.RUnlock()
	if m.returnsFrom != nil {
		return m.returnsFrom.owner
	}
	return x.lastRefused
}

// lookUp returns a row as the next member is to see it, if the executor knows better than the replicas.
func (x *Executor) lookUp(m *Member, key base.Key) (_ []byte, known bool, _ error) {
	if err := x.checkRoomInQueue(m, key); err != nil {
		return nil, false, err
	}
	x.mu.RLock()
	found := x.obstacleTo(m, key)
	found = m.stoppedBy(found)
	stored, known := x.row(key)
	x.mu.RUnlock()
	return stored, known, x.waitBehind(m, found)
}

// checkRoomInQueue turns a newcomer away from a row whose queue is too long.
func (x *Executor) checkRoomInQueue(m *Member, key base.Key) error {
	if m.hasQueued || !x.turns.isCrowded(key) {
		return nil
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	if now := x.cfg.Host.Now(); now >= x.turnedAwayUntil {
		x.turnedAway = 0
		x.turnedAwayUntil = now + turnAwayPeriod
	}
	x.turnedAway++
	m.crowdedOut = true
	m.contended = true
	return kv.ErrRunAgain
}

// contestedKeys returns the keys for which a run should take turns: the existing rows that it has read and then
// claimed, and whatever it has read that others are writing. A span is known by its name.
func (x *Executor) contestedKeys(run *Run) (keys []base.Key) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	run.buf.Scan(func(key base.Key, e *buffer.Entry) bool {
		if e.Peeked && (e.Stored != nil && e.ClaimsWrite() || x.isUncommitted(key)) {
			keys = append(keys, key)
		}
		return true
	})
	isUncommitted := func(p kv.Pair) bool { return x.isUncommitted(p.Key) }
	for _, span := range run.buf.Peeks.Spans {
		if run.buf.Holds(span.Span) || slices.ContainsFunc(x.rowsIn(span.Span, span.Only), isUncommitted) {
			keys = append(keys, span.Name)
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// row is lookUp for a caller that holds x.mu.
func (x *Executor) row(key base.Key) (_ []byte, known bool) {
	if stored, known := x.open.row(key); known {
		return stored, true
	}
	recent, known := x.recent.rows[key]
	return recent.row, known
}

// rowsIn returns all that lookUp knows of a span, in order. A nil row is one that is known to be missing.
func (x *Executor) rowsIn(span base.Span, only row.Member) (rows []kv.Pair) {
	x.recent.keysInOrder().Ascend(span.Start, func(key base.Key) bool {
		if _, overwritten := x.open.row(key); key < span.End && only.Holds(key) && !overwritten {
			rows = append(rows, kv.Pair{Key: key, Row: x.recent.rows[key].row})
		}
		return key < span.End
	})
	x.open.buf.EachEntry(span, func(e *buffer.Entry) {
		if stored, known := e.Current(); known && only.Holds(e.Key) {
			rows = append(rows, kv.Pair{Key: e.Key, Row: stored})
		}
	})
	slices.SortFunc(rows, func(a, b kv.Pair) int { return buffer.ComparePairWithKey(a, b.Key) })
	return rows
}

// overlay lays what the executor knows over the rows that the replicas have in some spans. Both are in order.
func (x *Executor) overlay(stored []kv.Pair, spans []base.Span, only row.Member) (merged []kv.Pair) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	for _, span := range spans {
		for _, known := range x.rowsIn(span, only) {
			next, replaced := slices.BinarySearchFunc(stored, known.Key, buffer.ComparePairWithKey)
			merged = append(merged, stored[:next]...)
			if replaced {
				next++
			}
			stored = stored[next:]
			if known.Row != nil {
				merged = append(merged, known)
			}
		}
	}
	return append(merged, stored...)
}

// join puts a member's latest run at the end of the open batch, if it has seen the writes of all that are before it.
func (x *Executor) join(m *Member) error {
	x.mu.Lock()
	defer x.mu.Unlock()
	if err := x.checkRows(m); err != nil {
		return err
	} else if err := x.checkSpans(m); err != nil {
		return err
	} else if !x.makeRoomFor(m) {
		m.awaited = x.emptied
		m.stopReturning()
		return kv.ErrRunAgain
	}
	if guard, ok := m.run.guard.(kv.OrderedGuard); ok {
		guard.TakePlace()
	}
	x.outside.note(m.newest, 0)
	m.run.joins = x.joins.Add(1)
	x.open.add(m.run)
	m.group = nil
	m.isRetry = m.returnsFrom != nil
	m.stopReturning()
	x.startSealing()
	return nil
}

// makeRoomFor reports whether a member may join the open batch, as far as their sizes go. Small members would always
// fill a batch before a large one has run again. So each batch takes one more than fits: the eldest of those that did
// not.
func (x *Executor) makeRoomFor(m *Member) bool {
	if !x.open.hasRoomFor(m.run, x.maxBatchBytes()) {
		x.lackRoom.Set(m.firstID.Time, m)
		_, eldest, _ := x.lackRoom.Min()
		if eldest != m || !x.open.isWithin(x.maxBatchBytes()) {
			return false
		}
	}
	x.lackRoom.Delete(m.firstID.Time)
	return true
}

func (x *Executor) checkRows(m *Member) (err error) {
	m.run.buf.Scan(func(key base.Key, e *buffer.Entry) bool {
		if !e.Peeked && !e.Put {
			return true
		}
		if found := x.obstacleTo(m, key); found.ends != nil {
			if found.recalled {
				m.claimedKeys = x.claimedKeys(m.run.buf)
			}
			err = m.noteObstacle(found)
			return false
		}
		if !e.Peeked {
			return true
		}
		x.noteUse(m, e)
		if current, known := x.row(key); known && !sameRow(current, e.Stored) {
			err = kv.ErrRunAgain
		} else if x.overtaken(e) {
			err = kv.ErrRunAgain
		}
		return err == nil
	})
	return err
}

func (x *Executor) checkSpans(m *Member) error {
	for _, span := range m.run.buf.Peeks.Spans {
		for _, current := range x.rowsIn(span.Span, span.Only) {
			var seen []byte
			if i, found := slices.BinarySearchFunc(span.Rows, current.Key, buffer.ComparePairWithKey); found {
				seen = span.Rows[i].Row
			}
			if x.isUncommitted(current.Key) {
				x.heat(span.Name, true)
				m.contended = true
			}
			if !sameRow(seen, current.Row) {
				return kv.ErrRunAgain
			}
		}
	}
	return nil
}
