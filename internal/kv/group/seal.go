package group

import (
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv/txn/buffer"
)

// This file seals the open batch: it divides the members into groups that share no written row, and commits each group
// by itself. So a refusal, or a range without a leaseholder, delays only the members that are connected to its rows.
//
// All the groups of a batch start together, and the next batch waits for them. If each group started as soon as it
// could, a member that connects two hot rows would wait for both of their rounds, which would be out of step. But the
// next batch does not wait for a straggler. Only the members that depend on the straggler stay in the open batch.

const (
	// A group is a straggler once it has taken stragglerRounds times as long as usual, and at least minStraggling.
	stragglerRounds, minStraggling = 3, 250 * time.Millisecond
	// While members are held back, the executor looks at them again after sealPoll, and pollPerMember for each.
	sealPoll, pollPerMember = 2 * time.Millisecond, 20 * time.Microsecond
)

// startSealing starts the task that seals batches, unless it is running. The caller holds x.mu.
func (x *Executor) startSealing() {
	if x.sealing {
		return
	}
	x.sealing = true
	wake := x.cfg.Host.NewSignal()
	x.wake = wake
	x.cfg.Host.Go(func() {
		for wait, more := x.sealIfDue(); more && x.life.Err() == nil; wait, more = x.sealIfDue() {
			wake.Wait(x.life, wait)
		}
	})
}

// sealIfDue seals the open batch if the last one is done. It returns how long to wait before the next call, if any.
func (x *Executor) sealIfDue() (wait time.Duration, more bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	now := x.cfg.Host.Now()
	if now >= x.nextBatchAt() {
		x.seal(now)
	}
	if len(x.open.runs) == 0 {
		x.sealing = false
		return 0, false
	}
	return max(x.nextBatchAt()-now, sealPoll+time.Duration(len(x.open.runs))*pollPerMember), true
}

// nextBatchAt returns when the open batch may be sealed, if no group is decided before then.
func (x *Executor) nextBatchAt() time.Duration {
	if len(x.committing) == 0 {
		return x.pauseUntil
	}
	return max(x.pauseUntil, x.stragglesAt(x.committing[len(x.committing)-1]))
}

func (x *Executor) stragglesAt(g *group) time.Duration {
	return g.sealedAt + max(stragglerRounds*x.usualRound, minStraggling)
}

// stragglerThatWrote returns the straggler whose write of a key is still undecided, or nil.
func (x *Executor) stragglerThatWrote(key base.Key) *group {
	if len(x.committing) == 0 {
		return nil
	}
	now := x.cfg.Host.Now()
	if now < x.stragglesAt(x.committing[0]) {
		return nil
	}
	if recent, ok := x.recent.rows[key]; ok && recent.set.group != nil && now >= x.stragglesAt(recent.set.group) {
		return recent.set.group
	}
	return nil
}

// seal starts to commit the members of the open batch, except those that must wait for a straggler.
func (x *Executor) seal(now time.Duration) {
	var stragglers []*buffer.Set
	for _, g := range x.committing {
		stragglers = append(stragglers, g.buf)
	}
	ready, held := divide(x.open.runs, stragglers)
	whole := x.open
	if len(ready) > 0 {
		x.replaceOpenBatch(held)
	}
	for _, runs := range connectedSets(ready) {
		g := whole
		if len(runs) < len(whole.runs) {
			g = groupOf(runs)
		}
		x.startCommit(g, now)
	}
}

// replaceOpenBatch leaves only some of its members in the open batch.
func (x *Executor) replaceOpenBatch(runs []*Run) {
	x.open = groupOf(runs)
	x.emptied.happen()
	x.emptied = new(event)
}

func (x *Executor) startCommit(g *group, now time.Duration) {
	g.sealedAt = now
	g.written = x.recent.newSet(never)
	g.written.group = g
	g.ownBefore = map[base.Key]ownVersions{}
	g.buf.Scan(func(key base.Key, e *buffer.Entry) bool {
		var own ownVersions // a key that is written unread is new, or is an index's entry, and orders nobody
		if e.Peeked {
			before := x.recent.ownVersions(key)
			own = before.relyOnVersion(e)
			if e.Put && before.latest != 0 {
				g.ownBefore[key] = before
			}
		}
		if e.Put {
			x.recent.putOwn(g.written, key, recentRow{row: e.Row, joins: e.Joins, own: own})
		}
		return true
	})
	x.committing = append(x.committing, g)
	x.startTending()
	x.cfg.Host.Go(func() { x.decide(g, x.commit(g)) })
}

// decide takes a group's outcome.
func (x *Executor) decide(g *group, err error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	now := x.cfg.Host.Now()
	x.committing = slices.DeleteFunc(x.committing, func(other *group) bool { return other == g })
	g.written.group = nil
	g.announce(err)
	if err == nil {
		// A straggler counts as barely one, so that a failover does not make the executor patient for long.
		took := min(now, x.stragglesAt(g)) - g.sealedAt
		x.usualRound += (took - x.usualRound) / 8
		g.written.until = now + keepCommitted(len(g.written.keys))
		g.written.committedAt = g.committedAt
		for _, run := range g.runs {
			run.member.leaveRecall()
		}
		x.stats.Groups++
		x.stats.GroupMembers += int64(len(g.runs))
	} else {
		g.written.until = now
		x.noteFailure(g, now)
		x.startSealing()
	}
	if now >= x.nextBatchAt() {
		x.expireRows(now)
		x.wake.Notify()
	}
}

// announce gives the group's outcome to its members, and to those that wait for its rows.
func (g *group) announce(err error) {
	g.err = err
	g.decided.happen()
	for _, run := range g.runs {
		run.member.group = g
		run.member.hasJoined = false
		run.member.joinsBy = run.member.x.cfg.Host.Now() + maxUnused // if it has to run again
		run.member.signal.Notify()
	}
}
