package group

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/txn/buffer"
	"regionfast/internal/kv/txn/refusal"
)

// This file deals with a group that has failed. Its members run again, and so do those in the open batch that ran on its
// writes. If it was refused for some rows, a recall first locks all that its members need: see recall.go.

const (
	// changePause follows a group that has met a schema change.
	changePause = 50 * time.Millisecond
	// maxKeptLocks is through how many refusals in a row a member keeps its locks. Others wait a round longer for each.
	maxKeptLocks = 3
)

// noteFailure follows a group's failure. The caller holds x.mu, as for all the methods here.
func (x *Executor) noteFailure(g *group, now time.Duration) {
	x.stats.RefusedGroups++
	x.recent.remove(g.written)
	x.dropDependents(g.buf)
	if errors.Is(g.err, kv.ErrAmbiguous) {
		return // its members end here, or else have written nothing
	}
	if errors.Is(g.err, refusal.ErrChanging) {
		x.pauseUntil = now + changePause
	}
	x.lastRefused = g.owner
	for _, run := range g.runs {
		run.member.refusedIn = g.owner
	}

	before := x.recent.newSet(now + keepUnapplied) // the replicas may show the group's writes for a while yet
	g.buf.Scan(func(key base.Key, e *buffer.Entry) bool {
		if e.Put && e.Peeked {
			x.recent.putOwn(before, key, recentRow{row: e.Stored, joins: x.joins.Load(), own: g.ownBefore[key]})
		}
		return true
	})
	if len(g.conflicts) > 0 {
		x.recallRefused(g, x.noteConflicts(g, before))
	}
}

var errPredecessorFailed = fmt.Errorf("%w: it ran on writes that did not commit", kv.ErrConflict)

// dropDependents has those members of the open batch run again that have used the rows of some that will not commit.
func (x *Executor) dropDependents(failed ...*buffer.Set) {
	if !slices.ContainsFunc(failed, func(buf *buffer.Set) bool { return buffer.Conflicts(buf, x.open.buf) }) {
		return
	}
	independent, dependent := divide(x.open.runs, failed)
	x.replaceOpenBatch(independent)
	for _, run := range dependent {
		if run.member.recall != nil { // it needs its locks for one more run
			run.member.letGo()
		}
	}
	dropped := newGroup()
	dropped.runs = dependent
	dropped.announce(errPredecessorFailed)
}

// noteConflicts corrects what the executor remembers of the rows for which a group was refused, and returns their keys.
func (x *Executor) noteConflicts(g *group, corrections *rowSet) (rows map[base.Key]bool) {
	rows = map[base.Key]bool{}
	for _, conflict := range g.conflicts {
		e, used := g.buf.Get(conflict.Key)
		x.heat(conflict.Key, !used || e.Viewed)
		if _, isRow := g.row(conflict.Key); !isRow {
			x.forgetSpan(g, conflict.Key)
			continue
		}
		rows[conflict.Key] = true
		if conflict.Outdated {
			x.outside.noteUndated()
			x.recent.put(corrections, conflict.Key, conflict.Row)
		}
	}
	return rows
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

// recallRefused has the members of a refused group wait for the locks of their rows. A member that uses a row for which
// the group was refused gives up any that it had, as those have been lost or were not enough. The others keep theirs,
// for which they may have queued for seconds.
func (x *Executor) recallRefused(g *group, inUse map[base.Key]bool) {
	x.beCautious()
	r := x.newRecall(x.tryAndPassOn)
	for _, run := range g.runs {
		m := run.member
		if m.recall != nil && m.keptLocks < maxKeptLocks && !run.usesAny(inUse) {
			m.keptLocks++
			m.letGo()
			continue
		}
		m.keptLocks = 0
		m.leaveRecall()
		m.wasHeldUp = true
		m.claimedKeys = x.claimedKeys(run.buf, func(key base.Key) bool { return inUse[key] })
		m.beginWait()
		x.enlist(r, m)
	}
}

func (r *Run) usesAny(keys map[base.Key]bool) (found bool) {
	r.buf.Scan(func(key base.Key, e *buffer.Entry) bool {
		found = keys[key] && e.IsUsed()
		return !found
	})
	return found
}
