package group

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/kv/txn/buffer"
	"regionfast/internal/kv/txn/refusal"
)

// This file deals with a group that has been refused. Its members run again, and so do those in the open batch that ran
// on its writes. Members on other rows notice nothing.
//
// The rows that the group wrote are reserved for its own members until those have been sealed again. The refusal has
// checked all their rows, while any newcomer might bring an outdated one, and so have every retry refused as the
// backlog grows.
//
// A group takes no locks, so transactions that do take them, or that add to a row without a pause, could refuse every
// group. After such a refusal the executor queues for those locks like anyone else. That is a recall, and the retry
// commits in the name of the locks' holder. The members are not sent back to their gateways, since a thousand of them
// in the row's queue would keep it locked for minutes, and so refuse every group after them.
//
// A recall locks all the group's other rows too, and a second refusal always leads to one. Otherwise the backlog of one
// refusal makes the next group larger, and so likelier to be refused for some cold row that another has written.
//
// The members whose rows it gets at once go on, and each of the other rows is recalled alone. Whichever of those
// recalls is granted keeps its lock, and goes on to its members' other rows. It waits for those only so long, since an
// idle holder of one would stop the first row too, but four times longer whenever the same member has missed them
// before. It takes along the members of the recalls for those rows, since several recalls would only be in each other's
// way. A recall is as old as its eldest member, so that member gets through in the end.

const (
	// maxJointWait is how long several keys are waited for together: a trip, and a holder's commit. After that each
	// of those that were in use is waited for alone.
	maxJointWait = 350 * time.Millisecond
	// After maxMisses the wait for a member's other rows grows no further, at 22 s. The recall then stops giving
	// way in deadlocks too, or transactions that hold one row and wait for another would keep it out for ever.
	maxMisses = 3
	// If more than fewHeldUp members have all their rows already, they wait no longer than maxHoldUp for the others'.
	fewHeldUp, maxHoldUp = 4, 2800 * time.Millisecond
	// yieldPoll is how often a recall that has yielded to another looks whether that is done.
	yieldPoll = 20 * time.Millisecond
	// recallPause comes before the members of a recall that has failed run again.
	recallPause = 50 * time.Millisecond
	// After a refusal or a recall, members are given time to run again: so long for each, and so long at most.
	gatherPerMember, maxGather = 500 * time.Microsecond, 250 * time.Millisecond
	// maxStall is how much longer they are given if they wait for a sequence: two reservations, of two trips each.
	maxStall = 700 * time.Millisecond
	// changePause follows a group that has met a schema change.
	changePause = 50 * time.Millisecond
)

// recall is a wait for the locks of some keys.
type recall struct {
	keys    []base.Key
	inUse   []base.Key // those of them for which a group was refused
	refused *group     // that group, if its retry is to wait for the locks
	eldest  *Member    // whose age it has
	ended   event
	// superseded says that another recall has locked one of its keys, and has ended it.
	superseded bool

	// Once a recall of one key has that, it widens: it goes on to lock the wanted rows, for a cohort of members.
	cohort   []*Member
	wanted   map[base.Key]bool
	yielders []*recall // that have yielded to it
	yieldsTo *recall   // that was widening to some of the same rows

	asker       Locker        // that waits for the locks
	locker      Locker        // once it has the locks
	gatherUntil time.Duration // if no retry is waiting, how long the locks wait for their members
}

// awaitsHolderOf reports whether a key of the recall is one that another transaction was found to be using.
func (r *recall) awaitsHolderOf(key base.Key) bool {
	return len(r.keys) == 1 || slices.Contains(r.inUse, key)
}

// isGathering reports whether the retry of a refused group is still waiting for some of its members.
func (g *group) isGathering(now time.Duration) bool {
	delayed := g.stalled > 0 || g.resumedAt != 0 && now < g.resumedAt+maxGather
	return g.returning > 0 && (now < g.retryBy || delayed && now < g.retryBy+maxStall)
}

// isGathering reports whether the members that have waited for a recall's locks are still running again.
func (r *recall) isGathering(now time.Duration) bool {
	return now < r.gatherUntil || r.refused != nil && r.refused.isGathering(now)
}

// beginRetry follows a group's failure. The caller holds x.mu, as for all the methods up to lock.
func (x *Executor) beginRetry(g *group, now time.Duration) {
	x.stats.RefusedGroups++
	x.recent.remove(g.written)
	x.dropDependents(g.buf)
	if errors.Is(g.err, kv.ErrAmbiguous) {
		return // its members end here, or else have written nothing
	}
	if errors.Is(g.err, refusal.ErrChanging) {
		x.pauseUntil = now + changePause
	}
	for _, run := range g.runs {
		run.member.returnsFrom = g
	}
	g.returning = len(g.runs)
	g.retryBy = now + maxGather
	x.retries = append(x.retries, g)
	x.lastRefused = g.owner

	before := x.recent.newSet(now + keepUnapplied) // the replicas may show the group's writes for a while yet
	g.buf.Scan(func(key base.Key, e *buffer.Entry) bool {
		if e.Put && e.Peeked {
			x.recent.putOwn(before, key, recentRow{row: e.Stored, joins: x.joins.Load(), written: e.Written})
			x.reserved.Set(key, g)
		}
		return true
	})
	x.resolveConflicts(g, before)
}

// endGatheredRetries lets newcomers use the rows of the retries that wait no longer.
func (x *Executor) endGatheredRetries(now time.Duration) {
	x.retries = slices.DeleteFunc(x.retries, func(g *group) bool {
		if g.isGathering(now) {
			return false
		}
		g.buf.Scan(func(key base.Key, _ *buffer.Entry) bool {
			if holder, _ := x.reserved.Get(key); holder == g {
				x.reserved.Delete(key)
			}
			return true
		})
		g.retryEnded.happen()
		return true
	})
}

var errPredecessorFailed = fmt.Errorf("%w: it ran on writes that did not commit", kv.ErrConflict)

// dropDependents has those members of the open batch run again that have used the rows of a failed group.
func (x *Executor) dropDependents(failed *buffer.Set) {
	if !buffer.Conflicts(failed, x.open.buf) {
		return
	}
	independent, dependent := divide(x.open.runs, []*buffer.Set{failed})
	x.replaceOpenBatch(independent)
	dropped := newGroup()
	dropped.runs = dependent
	dropped.announce(errPredecessorFailed)
}

// resolveConflicts corrects or recalls each of the rows for which a group was refused.
func (x *Executor) resolveConflicts(g *group, corrections *rowSet) {
	var inUse []base.Key
	for _, conflict := range g.conflicts {
		contendedBefore := x.hot.Has(conflict.Key)
		e, used := g.buf.Get(conflict.Key)
		x.heat(conflict.Key, !used || e.Viewed)
		if _, isRow := g.row(conflict.Key); !isRow {
			x.forgetSpan(g, conflict.Key)
		} else if conflict.Outdated && !contendedBefore {
			x.outside.noteUndated()
			x.recent.put(corrections, conflict.Key, conflict.Row)
		} else {
			inUse = append(inUse, conflict.Key)
		}
	}
	for _, run := range g.runs {
		run.member.claimedKeys = x.claimedKeys(run.buf)
	}
	isRetry := slices.ContainsFunc(g.runs, func(run *Run) bool { return run.member.isRetry })
	if len(inUse) == 0 && !(isRetry && len(g.conflicts) > 0) {
		return
	}
	eldest := slices.MinFunc(g.runs, func(a, b *Run) int { return a.member.firstID.Compare(b.member.firstID) }).member
	if x.startRecall(&recall{inUse: inUse, refused: g, eldest: eldest}, slices.Concat(inUse, x.claimedKeys(g.buf))) {
		g.retryBy += maxJointWait
	}
}

// forgetSpan drops what the executor remembers of the spans that begin at a key, since that may be what was wrong.
func (x *Executor) forgetSpan(g *group, start base.Key) {
	for _, span := range g.buf.Peeks.Spans {
		if span.Span.Contains(start) {
			for _, known := range x.rowsIn(span.Span, span.Only) {
				x.recent.forget(known.Key)
			}
		}
	}
}

// startRecall reports whether any of the keys is not being recalled already.
func (x *Executor) startRecall(r *recall, keys []base.Key) bool {
	for _, key := range keys {
		if _, already := x.recalls.Get(key); !already {
			x.recalls.Set(key, r)
			r.keys = append(r.keys, key)
		}
	}
	if len(r.keys) > 0 {
		x.stats.GroupRecalls++
		x.cfg.Host.Go(func() { x.lock(r) })
	}
	return len(r.keys) > 0
}

func (x *Executor) endRecall(r *recall) {
	for _, key := range r.keys {
		if holder, _ := x.recalls.Get(key); holder == r {
			x.recalls.Delete(key)
		}
	}
	r.ended.happen()
}

// grant lets members use the rows that a recall has locked. The next group that uses any of them takes the locks over.
func (x *Executor) grant(r *recall, locker Locker) {
	now := x.cfg.Host.Now()
	r.locker = locker
	x.dropDependents(locker.Buffer()) // they would commit with its members, and have not had their rows locked
	waiters := slices.Clone(r.ended.waiters)
	x.outside.noteUndated() // the rows' last holders may have drawn, even if they have written nothing
	locked := x.recent.newSet(now + keepUnapplied)
	locker.Buffer().Scan(func(key base.Key, e *buffer.Entry) bool {
		if e.LockedAt == 0 {
			return true
		}
		if !x.isUncommitted(key) {
			x.recent.put(locked, key, e.Stored)
		}
		if other, _ := x.recalls.Get(key); other != nil && other != r { // which would wait for these very locks
			other.superseded = true
			waiters = append(waiters, other.ended.waiters...)
			x.endRecall(other)
		}
		return true
	})
	if r.refused == nil || !r.refused.isGathering(now) {
		r.gatherUntil = now + min(time.Duration(2+len(r.ended.waiters))*gatherPerMember, maxGather)
		x.reserveForWaiters(r, waiters, now)
	}
	x.granted = append(x.granted, r)
	x.endRecall(r)
	x.startSealing()
	x.startTending()
}

// reserveForWaiters keeps a recall's rows for those of some waiters whose rows are known, and all of which it has
// locked. They then run again as the retry of a refused group does, which no newcomer can spoil.
func (x *Executor) reserveForWaiters(r *recall, waiters []*Member, now time.Duration) {
	retry := &group{buf: r.locker.Buffer(), owner: r.locker.ID(), retryBy: now + maxGather}
	for _, m := range waiters {
		if len(m.claimedKeys) > 0 && r.locker.Buffer().HasLocked(m.claimedKeys) {
			m.stopReturning()
			m.returnsFrom = retry
			retry.returning++
		}
	}
	if retry.returning == 0 {
		return
	}
	r.locker.Buffer().Scan(func(key base.Key, e *buffer.Entry) bool {
		if e.LockedAt != 0 {
			x.reserved.Set(key, retry)
		}
		return true
	})
	r.refused = retry
	x.retries = append(x.retries, retry)
}

// lock is the task of a recall. It waits for as long as the row's holder takes, but only while members do too.
func (x *Executor) lock(r *recall) {
	lock := x.lockOneRow
	if len(r.keys) > 1 {
		lock = x.lockJointly
	}
	x.newAsker(r)
	missed, err := lock(r)
	locker := r.asker
	if err != nil {
		locker.Rollback()
		if !errors.Is(err, context.Canceled) {
			_ = host.Sleep(x.life, x.cfg.Host, recallPause)
		}
	}

	x.mu.Lock()
	defer x.mu.Unlock()
	switch {
	case r.superseded:
		locker.Rollback()
		return
	case err == nil:
		x.grant(r, locker)
	default:
		x.endRecall(r)
	}
	for i := 0; i < len(missed) && x.life.Err() == nil; i++ {
		x.startRecall(&recall{eldest: r.eldest}, missed[i:i+1])
	}
}

// lockJointly takes those of a recall's keys that are free or soon become so, and returns the others.
func (x *Executor) lockJointly(r *recall) (missed []base.Key, _ error) {
	if err := x.askForLocks(r, r.keys, kv.SkipLocked, maxJointWait); err != nil {
		return r.inUse, err
	}
	missed = slices.DeleteFunc(slices.Clone(r.keys), r.hasLocked)
	if len(missed) == 0 || x.askForLocks(r, missed, kv.Wait, maxJointWait) == nil {
		return nil, nil
	}
	return x.lockFreeOnes(r, missed), nil
}

func (r *recall) hasLocked(key base.Key) bool { return r.asker.Buffer().Entry(key).LockedAt != 0 }

// lockFreeOnes follows a wait for some keys that has failed, and returns those that are still in use.
func (x *Executor) lockFreeOnes(r *recall, keys []base.Key) (missed []base.Key) {
	if len(keys) > 1 {
		_ = x.askForLocks(r, keys, kv.SkipLocked, maxJointWait) // if it fails, all are missed
	}
	return slices.DeleteFunc(keys, r.hasLocked)
}

// lockOneRow waits for a recall's one key, and returns those of its members' other rows that it has then missed.
func (x *Executor) lockOneRow(r *recall) (missed []base.Key, _ error) {
	for {
		err := x.askForLocks(r, r.keys, kv.Wait, 0)
		if err != nil && (!x.hasOlderWaiter(r) || x.life.Err() != nil) {
			return nil, err
		} else if err == nil && x.beginWidening(r) {
			defer x.endWidening(r)
			return x.lockOtherRows(r), nil
		}
		r.asker.Rollback()
		x.noteMove(r)
		for x.yields(r) && host.Sleep(x.life, x.cfg.Host, yieldPoll) == nil {
		}
		x.newAsker(r)
	}
}

// beginWidening works out whose rows a recall is to lock: its own members', and those of the recalls for any of these
// rows, and so on. It reports false if another recall is locking some of the same, as they would be in each other's
// way.
func (x *Executor) beginWidening(r *recall) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	r.cohort = nil
	r.wanted = map[base.Key]bool{r.keys[0]: true}
	for reached := []*recall{r}; len(reached) > 0; reached = reached[1:] {
		for _, m := range reached[0].ended.waiters {
			r.cohort = append(r.cohort, m)
			for _, key := range m.claimedKeys {
				if other, _ := x.recalls.Get(key); !r.wanted[key] && other != nil && len(other.keys) == 1 {
					reached = append(reached, other)
				}
				r.wanted[key] = true
			}
		}
	}
	for _, other := range x.widening {
		for key := range r.wanted {
			if other.wanted[key] {
				r.yieldsTo = other
				other.yielders = append(other.yielders, r)
				return false
			}
		}
	}
	x.widening = append(x.widening, r)
	return true
}

func (x *Executor) endWidening(r *recall) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.widening = slices.DeleteFunc(x.widening, func(other *recall) bool { return other == r })
}

func (x *Executor) yields(r *recall) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	return slices.Contains(x.widening, r.yieldsTo)
}

// newAsker gives a recall a transaction that is as old as the eldest of its members.
func (x *Executor) newAsker(r *recall) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, m := range r.ended.waiters {
		if m.firstID.Time < r.eldest.firstID.Time {
			r.eldest = m
		}
	}
	r.asker = x.cfg.NewLocker(r.eldest.takeID(), func() { x.noteMove(r) })
}

// noteMove follows a sign that a recall waits for a crowd, and not for an idle holder. So then do those that yield to
// it.
func (x *Executor) noteMove(r *recall) {
	x.mu.Lock()
	defer x.mu.Unlock()
	r.ended.moves++
	for _, other := range r.yielders {
		other.ended.moves++
	}
}

// hasOlderWaiter reports whether a member has come to a recall that would be far ahead of it in the row's queue.
func (x *Executor) hasOlderWaiter(r *recall) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	older := func(m *Member) bool { return r.eldest.firstID.Time.Sub(m.firstID.Time) > time.Second }
	return slices.ContainsFunc(r.ended.waiters, older)
}

// askForLocks gives up after patience, or if that is zero when the recall should be older. It also gives up when no
// member waits for the recall any more.
func (x *Executor) askForLocks(r *recall, keys []base.Key, policy kv.WaitPolicy, patience time.Duration) error {
	ops := make([]kv.Op, len(keys))
	for i, key := range keys {
		ops[i] = kv.Op{Kind: kv.Lock, Key: key, Wait: policy}
	}
	ctx, stop := context.WithCancel(x.life)
	defer stop()
	began := x.cfg.Host.Now()
	x.cfg.Host.Go(func() {
		for host.Sleep(ctx, x.cfg.Host, maxJointWait) == nil {
			x.mu.Lock()
			unwanted := len(r.ended.waiters) == 0
			x.mu.Unlock()
			if unwanted || patience == 0 && x.hasOlderWaiter(r) || patience != 0 && x.cfg.Host.Now()-began >= patience {
				stop()
			}
		}
	})
	return r.asker.Do(ctx, ops)
}

// lockOtherRows follows the grant of a recall's one key. It keeps that, and goes on to the other rows of its cohort. It
// returns those that it has not got in time.
func (x *Executor) lockOtherRows(r *recall) (missed []base.Key) {
	wanted, _ := x.lackingKeys(r, nil)
	if len(wanted) == 0 || x.askForLocks(r, wanted, kv.SkipLocked, maxJointWait) != nil {
		return nil
	}
	inUse, members := x.lackingKeys(r, wanted)
	misses := 0
	x.mu.Lock()
	for _, m := range members {
		misses = max(misses, m.misses)
	}
	x.mu.Unlock()
	r.asker.Insist(misses >= maxMisses)
	patience := maxJointWait << (2 * min(misses, maxMisses))
	if len(r.cohort)-len(members) > fewHeldUp {
		patience = min(patience, maxHoldUp)
	}
	if len(inUse) == 0 || x.askForLocks(r, inUse, kv.Wait, patience) == nil {
		return nil
	}
	missed, members = x.lackingKeys(r, x.lockFreeOnes(r, inUse))
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, m := range members {
		m.misses++
	}
	return missed
}

// lackingKeys returns the rows of a recall's cohort that it has not locked, in order, and whose they are. If among is
// not nil, it looks only at those.
func (x *Executor) lackingKeys(r *recall, among []base.Key) (keys []base.Key, members []*Member) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, m := range r.cohort {
		if m.ended.Load() {
			continue
		}
		before := len(keys)
		for i, key := range m.claimedKeys {
			_, found := slices.BinarySearch(among, key)
			if (found || among == nil) && !r.asker.Buffer().HasLocked(m.claimedKeys[i:i+1]) {
				keys = append(keys, key)
			}
		}
		if len(keys) > before {
			members = append(members, m)
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys), members
}

// claimedKeys returns the existing rows that a run has read and then written, those that it has asked to lock, and
// any other that it has read and that is contended. The caller holds x.mu.
func (x *Executor) claimedKeys(run *buffer.Set) (keys []base.Key) {
	run.Scan(func(key base.Key, e *buffer.Entry) bool {
		hot := x.hot.Has(key)
		if e.Peeked && (e.Stored != nil && e.Put || e.ForUpdate || hot) {
			keys = append(keys, key)
		}
		return true
	})
	return keys
}

// RecallSessions returns, for each transaction that asks for a recall's locks, the sessions that wait for it.
func (x *Executor) RecallSessions() map[Locker][]uint32 {
	x.mu.Lock()
	defer x.mu.Unlock()
	sessions := map[Locker][]uint32{}
	x.recalls.Scan(func(_ base.Key, r *recall) bool {
		if sessions[r.asker] == nil {
			for _, m := range r.ended.waiters {
				sessions[r.asker] = append(sessions[r.asker], m.session)
			}
		}
		return true
	})
	return sessions
}
