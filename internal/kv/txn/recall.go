package txn

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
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

const (
	// maxJointWait is how long several keys are waited for together: a trip, and a holder's commit. After that each
	// of those that were in use is waited for alone.
	maxJointWait = 350 * time.Millisecond
	// recallPause comes before the members of a recall that has failed run again.
	recallPause = 50 * time.Millisecond
	// After a refusal or a recall, members are given time to run again: so long for each, and so long at most.
	gatherPerMember, maxGather = 500 * time.Microsecond, 250 * time.Millisecond
	// changePause follows a group that has met a schema change.
	changePause = 50 * time.Millisecond
)

// recall is a wait for the locks of some keys.
type recall struct {
	keys    []base.Key
	inUse   []base.Key // those of them for which a group was refused
	refused *group     // that group, if its retry is to wait for the locks
	ended   event

	asker       *Txn          // that waits for the locks
	locker      *Txn          // once it has the locks
	gatherUntil time.Duration // if no retry is waiting, how long the locks wait for their members
}

// awaitsHolderOf reports whether a key of the recall is one that another transaction was found to be using.
func (r *recall) awaitsHolderOf(key base.Key) bool {
	return len(r.keys) == 1 || slices.Contains(r.inUse, key)
}

// isGathering reports whether the retry of a refused group is still waiting for some of its members.
func (g *group) isGathering(now time.Duration) bool { return g.returning > 0 && now < g.retryBy }

// isGathering reports whether the members that have waited for a recall's locks are still running again.
func (r *recall) isGathering(now time.Duration) bool {
	return now < r.gatherUntil || r.refused != nil && r.refused.isGathering(now)
}

// beginRetry follows a group's failure. The caller holds x.mu, as for all the methods up to lock.
func (x *executor) beginRetry(g *group, now time.Duration) {
	x.stats.RefusedGroups++
	x.recent.remove(g.written)
	x.dropDependents(g)
	if errors.Is(g.err, kv.ErrAmbiguous) {
		return // its members end here, or else have written nothing
	}
	if errors.Is(g.err, errChanging) {
		x.pauseUntil = now + changePause
	}
	for _, run := range g.runs {
		run.member.returnsFrom = g
	}
	g.returning = len(g.runs)
	g.retryBy = now + maxGather
	x.retries = append(x.retries, g)
	x.lastRefused = g.txn.owner

	x.outside.noteUndated()
	before := x.recent.newSet(now + keepUnapplied) // the replicas may show the group's writes for a while yet
	g.txn.entries.Scan(func(key base.Key, e *entry) bool {
		if e.put && e.peeked {
			x.recent.put(before, key, e.stored)
			x.reserved.Set(key, g)
		}
		return true
	})
	x.resolveConflicts(g, before)
}

// endGatheredRetries lets newcomers use the rows of the retries that wait no longer.
func (x *executor) endGatheredRetries(now time.Duration) {
	x.retries = slices.DeleteFunc(x.retries, func(g *group) bool {
		if g.isGathering(now) {
			return false
		}
		g.txn.entries.Scan(func(key base.Key, _ *entry) bool {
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
func (x *executor) dropDependents(failed *group) {
	if !conflicts(failed.txn, x.open.txn) {
		return
	}
	independent, dependent := divide(x.open.runs, []*Txn{failed.txn})
	x.replaceOpenBatch(independent)
	dropped := x.c.newGroup()
	dropped.runs = dependent
	dropped.announce(errPredecessorFailed)
}

// resolveConflicts corrects or recalls each of the rows for which a group was refused.
func (x *executor) resolveConflicts(g *group, corrections *rowSet) {
	var inUse []base.Key
	for _, conflict := range g.conflicts {
		_, contendedBefore := x.hot.Get(conflict.Key)
		x.heat(conflict.Key)
		if _, isRow := g.row(conflict.Key); !isRow {
			x.forgetSpan(g, conflict.Key)
		} else if conflict.Outdated && !contendedBefore {
			x.recent.put(corrections, conflict.Key, conflict.Row)
		} else {
			inUse = append(inUse, conflict.Key)
		}
	}
	isRetry := slices.ContainsFunc(g.runs, func(run *Txn) bool { return run.member.isRetry })
	if len(inUse) == 0 && !(isRetry && len(g.conflicts) > 0) {
		return
	}
	keys := slices.Clone(inUse)
	g.txn.entries.Scan(func(key base.Key, e *entry) bool {
		if e.peeked && e.stored != nil && (e.put || e.forUpdate) {
			keys = append(keys, key)
		}
		return true
	})
	if x.startRecall(&recall{inUse: inUse, refused: g}, keys) {
		g.retryBy += maxJointWait
	}
}

// forgetSpan drops what the executor remembers of the spans that begin at a key, since that may be what was wrong.
func (x *executor) forgetSpan(g *group, start base.Key) {
	for _, span := range g.txn.speculation.spans {
		if span.Span.Contains(start) {
			for _, known := range x.rowsIn(span.Span, span.Only) {
				x.recent.forget(known.Key)
			}
		}
	}
}

// startRecall reports whether any of the keys is not being recalled already.
func (x *executor) startRecall(r *recall, keys []base.Key) bool {
	for _, key := range keys {
		if _, already := x.recalls.Get(key); !already {
			x.recalls.Set(key, r)
			r.keys = append(r.keys, key)
		}
	}
	if len(r.keys) > 0 {
		x.stats.GroupRecalls++
		x.c.cfg.Host.Go(func() { x.lock(r) })
	}
	return len(r.keys) > 0
}

func (x *executor) endRecall(r *recall) {
	for _, key := range r.keys {
		x.recalls.Delete(key)
	}
	r.ended.happen()
}

// grant lets members use the rows that a recall has locked. The next group that uses any of them takes the locks over.
func (x *executor) grant(r *recall, locker *Txn) {
	now := x.c.cfg.Host.Now()
	r.locker = locker
	if r.refused == nil || !r.refused.isGathering(now) {
		r.gatherUntil = now + min(time.Duration(2+len(r.ended.waiters))*gatherPerMember, maxGather)
	}
	x.outside.noteUndated()
	locked := x.recent.newSet(now + keepUnapplied)
	locker.entries.Scan(func(key base.Key, e *entry) bool {
		if !x.isUncommitted(key) {
			x.recent.put(locked, key, e.stored)
		}
		return true
	})
	x.granted = append(x.granted, r)
	x.endRecall(r)
	x.startSealing()
	x.startTending()
}

// lock is the task of a recall. It waits for as long as the row's holder takes, but only while members do too.
func (x *executor) lock(r *recall) {
	locker := &Txn{c: x.c}
	x.mu.Lock()
	r.asker = locker
	x.mu.Unlock()
	ops := make([]kv.Op, len(r.keys))
	for i, key := range r.keys {
		ops[i] = kv.Op{Kind: kv.Lock, Key: key}
	}
	ctx, stop := context.WithCancel(x.c.life)
	defer stop()
	x.c.cfg.Host.Go(func() {
		for host.Sleep(ctx, x.c.cfg.Host, maxJointWait) == nil {
			x.mu.Lock()
			unwanted := len(r.ended.waiters) == 0
			x.mu.Unlock()
			if unwanted || len(r.keys) > 1 {
				stop()
			}
		}
	})
	err := locker.Do(ctx, ops)
	if err != nil {
		locker.Rollback()
		_ = host.Sleep(ctx, x.c.cfg.Host, recallPause)
	}

	x.mu.Lock()
	defer x.mu.Unlock()
	if err == nil {
		x.grant(r, locker)
		return
	}
	x.endRecall(r)
	if len(r.keys) > 1 && x.c.life.Err() == nil {
		for _, key := range r.inUse {
			x.startRecall(&recall{}, []base.Key{key})
		}
	}
}
