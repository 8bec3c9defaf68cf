package group

import (
	"context"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/kv/txn/buffer"
)

// A group takes no locks, so other transactions could have it refused again and again. After one refusal the executor
// therefore locks its members' rows, and keeps them until those members have committed. That is a recall. The members
// are not sent back to their gateways, since a thousand of them in the row's queue would keep it locked for minutes.
//
// The locks are joint (rpc.Item.Joint): they keep out everyone but this executor's groups and its other recalls. So a
// recall is never in a member's way, and any number of them can overlap.
//
// One member without locks could still have a whole group refused. So for a while after a refusal, a newcomer to a
// recall's rows has its own rows locked too, before it joins. A member that has been refused once thus commits in the
// round after it has its locks.
//
//	try all rows, for many members --got them--> run again, and join
//	      | another transaction has one
//	      v
//	queue for that row, holding nothing --> try the other rows --got them--> run again, and join
//	      ^                                       | the eldest lacks some
//	      +--- not in time --- wait for those, and keep the rest
//
// The last wait is short, since an idle holder of one row would keep other transactions from the rest. But it is four
// times longer whenever the same member has waited in vain. A recall is as old as its eldest member, and leaseholders
// grant locks by age, so that member gets through.

const (
	// firstWait bounds a try at some rows, and the first wait for them: a trip, and a holder's commit.
	firstWait = 350 * time.Millisecond
	// After maxMisses the wait for a member's other rows grows no further, at 22 s. The recall then stops giving
	// way in deadlocks too, or transactions that hold one row and wait for another would keep it out for ever.
	maxMisses = 3
	// recallEvery is how long newcomers gather for one recall. So a row has a few dozen joint locks at most.
	recallEvery = 10 * time.Millisecond
	// cautionLasts is how long newcomers get locks, after the last sign that other transactions are using the rows.
	cautionLasts = 2 * time.Second
	// maxUnused is how long locks are kept for a member that has not joined, and maxStall how much longer if it
	// waits for a sequence: two reservations, of two trips each.
	maxUnused, maxStall = 500 * time.Millisecond, 700 * time.Millisecond
	// maxCourtesy is how long a recall waits for the executor's other locks on its row to go: a try, and three rounds.
	maxCourtesy = time.Second
	// recallPause comes before the members of a recall that has failed run again.
	recallPause = 50 * time.Millisecond
)

// recall is the locks that some members need. Executor.mu guards it.
type recall struct {
	waiting  []*Member         // for locks
	admitted []*Member         // that have theirs, and have not committed yet
	rows     map[base.Key]bool // that those members want; true once a row is locked
	awaited  []base.Key        // for which it queues, so that members who come to them wait here

	locker Locker
	age    base.Timestamp // of the locker
	signal host.Signal    // of its task
}

// newRecall starts a task that is given the recall, and that ends it once no member has a use for its locks.
func (x *Executor) newRecall(task func(*recall)) *recall {
	r := &recall{rows: map[base.Key]bool{}, signal: x.cfg.Host.NewSignal()}
	x.recalls = append(x.recalls, r)
	x.stats.GroupRecalls++
	x.cfg.Host.Go(func() {
		task(r)
		x.endRecall(r)
	})
	return r
}

// recallIfNeeded reports whether a member that has come to its end must wait for locks before it joins. If so, a recall
// asks for them. The caller holds x.mu, as for all the methods up to tryRows.
func (x *Executor) recallIfNeeded(m *Member) bool {
	if len(x.recalls) == 0 {
		return false
	}
	isCautious := !m.hadRecall && x.cfg.Host.Now() < x.cautiousUntil
	var awaited base.Key
	meetsRecall := false
	m.run.buf.Scan(func(key base.Key, e *buffer.Entry) bool {
		if !e.Peeked && !e.Put {
			return true
		}
		if x.awaited[key] != nil && (m.recall == nil || !m.recall.rows[key]) {
			awaited = key
		}
		meetsRecall = meetsRecall || isCautious && x.wanted[key] > 0
		return awaited == ""
	})
	if awaited == "" && !meetsRecall {
		return false
	}
	m.leaveRecall()
	m.claimedKeys = x.claimedKeys(m.run.buf, func(key base.Key) bool { return key == awaited })
	m.beginWait()
	if awaited != "" {
		x.queueFor(awaited, m)
		return true
	}
	if x.forming == nil {
		x.forming = x.newRecall(x.gatherAndTry)
	}
	x.enlist(x.forming, m)
	return true
}

// beginWait has the member's next run wait until a recall lets it go.
func (m *Member) beginWait() {
	m.recalled = new(event)
	m.awaited = m.recalled
	m.metOthers = true
	m.x.lackRoom.Delete(m.firstID.Time)
}

// claimedKeys returns the existing rows that a run has read and then written, those that it has asked to lock, and
// any other that it uses and that is contended.
func (x *Executor) claimedKeys(run *buffer.Set, isInUse func(base.Key) bool) (keys []base.Key) {
	run.Scan(func(key base.Key, e *buffer.Entry) bool {
		isClaimed := e.Peeked && (e.Stored != nil && e.Put || e.ForUpdate || x.hot.Has(key))
		if isClaimed || e.IsUsed() && isInUse(key) {
			keys = append(keys, key)
		}
		return true
	})
	return keys
}

func (x *Executor) enlist(r *recall, m *Member) {
	assert.That(m.recall == nil, "a member is in two recalls")
	m.recall = r
	r.waiting = append(r.waiting, m)
	for _, key := range m.claimedKeys {
		if _, wanted := r.rows[key]; !wanted {
			r.rows[key] = false
			x.wanted[key]++
		}
	}
}

// queueFor has a member wait for a row that another transaction is using.
func (x *Executor) queueFor(key base.Key, m *Member) {
	r := x.awaited[key]
	switch {
	case m.noWaitKeys[key]:
		m.lockedOut = true
		m.recalled.happen()
		return
	case !m.park(key, r.waiters()):
		m.recalled.happen()
		return
	case r == nil:
		r = x.newRecall(func(r *recall) { x.queueAndTry(r, key) })
		x.await(r, []base.Key{key})
	}
	x.enlist(r, m)
}

// await replaces the keys for which a recall queues.
func (x *Executor) await(r *recall, keys []base.Key) {
	for _, key := range r.awaited {
		if x.awaited[key] == r {
			delete(x.awaited, key)
		}
	}
	r.awaited = keys
	for _, key := range keys {
		if x.awaited[key] == nil {
			x.awaited[key] = r
		}
	}
}

// leaveRecall says that a member no longer needs its locks, if it has asked for any.
func (m *Member) leaveRecall() {
	r := m.recall
	if r == nil {
		return
	}
	m.recall = nil
	isMember := func(other *Member) bool { return other == m }
	r.waiting = slices.DeleteFunc(r.waiting, isMember)
	r.admitted = slices.DeleteFunc(r.admitted, isMember)
	if len(r.admitted) == 0 {
		r.signal.Notify()
	}
}

// sendBackIfBehindSharer ends a member's wait, a trip from now, if its recall is queued for one of its sharedKeys and
// that row can be shared. Any other holder would keep it waiting at its gateway too, and it would hold hot rows there.
func (x *Executor) sendBackIfBehindSharer(m *Member) {
	if m.recall == nil {
		return
	}
	keys := slices.DeleteFunc(slices.Clone(m.recall.awaited), func(key base.Key) bool { return !m.sharedKeys[key] })
	if len(keys) == 0 {
		return
	}
	wait := m.recalled
	x.cfg.Host.Go(func() {
		if !x.canShareAny(keys) {
			return
		}
		x.mu.Lock()
		defer x.mu.Unlock()
		if !wait.happened && slices.Contains(wait.waiters, m) {
			m.lockedOut = true
			m.leaveRecall()
			wait.happen()
		}
	})
}

// canShareAny tries the shared locks of some rows, and gives them up at once.
func (x *Executor) canShareAny(keys []base.Key) bool {
	locker := x.cfg.NewLocker(base.TxnID{}, nil)
	defer locker.Rollback()
	skipped, err := locker.Share(x.life, keys, kv.SkipLocked, nil)
	return err == nil && len(skipped) < len(keys)
}

func (r *recall) eldest() *Member {
	return slices.MinFunc(r.waiting, func(a, b *Member) int { return a.firstID.Compare(b.firstID) })
}

// lacking returns the rows of some members that the recall has not locked, in order.
func (r *recall) lacking(members ...*Member) (keys []base.Key) {
	for _, m := range members {
		for _, key := range m.claimedKeys {
			if !r.rows[key] {
				keys = append(keys, key)
			}
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// noteLocks takes in the rows that a recall has been granted, and lets those members run that now have all of theirs.
func (x *Executor) noteLocks(r *recall, asked []base.Key) {
	shown := x.recent.newSet(x.cfg.Host.Now() + keepUnapplied)
	x.startTending()
	for _, key := range asked {
		e := r.locker.Buffer().Entry(key)
		if e.LockedAt == 0 {
			continue
		}
		r.rows[key] = true
		// The executor's own groups pass these locks, so one of them may have written the row since it was shown.
		if written := x.recent.writtenAt(key); !x.isUncommitted(key) && (written == 0 || written < e.Written) {
			x.recent.put(shown, key, e.Stored)
			x.outside.note(e.Written, 0)
		}
	}
	hasVeteran := false
	r.waiting = slices.DeleteFunc(r.waiting, func(m *Member) bool {
		if slices.ContainsFunc(m.claimedKeys, func(key base.Key) bool { return !r.rows[key] }) {
			return false
		}
		hasVeteran = hasVeteran || m.wasHeldUp
		r.admitted = append(r.admitted, m)
		m.letGo()
		return true
	})
	if hasVeteran {
		x.beCautious()
		x.outside.noteUndated() // the rows' last holders may have drawn, even if they have written nothing
		x.dropUnlocked(r.locker.Buffer())
	}
}

// letGo ends a member's wait for a recall. It needs no other until it is refused, even if its rows change.
func (m *Member) letGo() {
	m.hadRecall = true
	m.letGoAt = m.x.cfg.Host.Now()
	m.joinsBy = m.letGoAt + maxUnused
	m.recalled.happen()
}

func (x *Executor) beCautious() { x.cautiousUntil = x.cfg.Host.Now() + cautionLasts }

// dropUnlocked has those members of the open batch run again that use a recall's rows and have no locks of their own.
// They have joined before it wanted those rows, and would commit in one group with its members.
func (x *Executor) dropUnlocked(locked *buffer.Set) {
	var unlocked []*buffer.Set
	for _, run := range x.open.runs {
		if !run.member.hadRecall && buffer.Conflicts(run.buf, locked) {
			unlocked = append(unlocked, run.buf)
		}
	}
	x.dropDependents(unlocked...)
}

// passOn has the waiting members, but for those that are to stay, queue for the first row that each of them lacks.
func (x *Executor) passOn(r *recall, stays func(*Member) bool) {
	for _, m := range slices.Clone(r.waiting) {
		if stays(m) {
			continue
		}
		lacking := r.lacking(m)
		key := lacking[max(slices.IndexFunc(lacking, func(key base.Key) bool { return m.noWaitKeys[key] }), 0)]
		x.heat(key, false)
		x.beCautious()
		m.leaveRecall()
		m.wasHeldUp = true
		m.recalled.moves++
		x.queueFor(key, m)
	}
}

func nobody(*Member) bool { return false }

// gatherAndTry is the task of a recall for newcomers.
func (x *Executor) gatherAndTry(r *recall) {
	_ = host.Sleep(x.life, x.cfg.Host, recallEvery)
	x.mu.Lock()
	x.forming = nil
	x.mu.Unlock()
	x.tryAndPassOn(r)
}

// tryAndPassOn is the task of a recall for a refused group.
func (x *Executor) tryAndPassOn(r *recall) {
	if x.newLocker(r) && x.tryRows(r) {
		x.mu.Lock()
		defer x.mu.Unlock()
		x.passOn(r, nobody)
	}
}

// tryRows locks those of the waiting members' rows that are free. It reports false if some range does not answer.
func (x *Executor) tryRows(r *recall) bool {
	x.mu.Lock()
	keys := r.lacking(r.waiting...)
	x.mu.Unlock()
	err := x.askForLocks(r, keys, kv.SkipLocked, firstWait)

	x.mu.Lock()
	defer x.mu.Unlock()
	x.noteLocks(r, keys)
	return err == nil
}

// queueAndTry is the task of a recall for a row that another transaction is using.
func (x *Executor) queueAndTry(r *recall, key base.Key) {
	if !x.queue(r, key) || !x.tryRows(r) {
		return
	}
	x.mu.Lock()
	eldest, lacking := x.chooseRowsToAwait(r)
	if eldest == nil {
		x.mu.Unlock()
		return
	}
	misses := min(eldest.misses, maxMisses)
	x.mu.Unlock()
	r.locker.Insist(misses == maxMisses)
	err := x.askForLocks(r, lacking, kv.Wait, firstWait<<(2*misses))

	x.mu.Lock()
	x.await(r, nil)
	x.noteLocks(r, lacking)
	if err != nil && eldest.recall == r {
		eldest.misses++
	}
	x.mu.Unlock()
	if x.tryRows(r) { // for those that have come meanwhile
		x.mu.Lock()
		defer x.mu.Unlock()
		x.passOn(r, nobody)
	}
}

// queue waits for a row's lock for as long as its holder takes, but only while members do too.
func (x *Executor) queue(r *recall, key base.Key) (granted bool) {
	// If the row was missed for those that wait behind this executor's own locks, the first of them goes first.
	for waited := time.Duration(0); waited < maxCourtesy && x.isLocked(key); waited += recallEvery {
		_ = host.Sleep(x.life, x.cfg.Host, recallEvery)
	}
	keys := []base.Key{key}
	for x.newLocker(r) {
		err := x.askForLocks(r, keys, kv.Wait, 0)
		x.mu.Lock()
		if err == nil {
			x.await(r, nil)
			x.noteLocks(r, keys)
		}
		asksAgain := err != nil && r.hasOlderWaiter() && x.life.Err() == nil
		x.mu.Unlock()
		if !asksAgain {
			return err == nil
		}
		r.locker.Rollback()
		x.noteMove(r)
	}
	return false
}

func (x *Executor) isLocked(key base.Key) bool {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return slices.ContainsFunc(x.recalls, func(r *recall) bool { return r.rows[key] })
}

// chooseRowsToAwait returns the eldest waiting member, or nil, and the rows that it lacks. Those that lack other rows
// are passed on. The caller holds x.mu.
func (x *Executor) chooseRowsToAwait(r *recall) (eldest *Member, lacking []base.Key) {
	x.passOn(r, func(m *Member) bool {
		return !slices.ContainsFunc(r.lacking(m), func(key base.Key) bool { return m.noWaitKeys[key] })
	})
	if len(r.waiting) == 0 {
		return nil, nil
	}
	eldest = r.eldest()
	lacking = r.lacking(eldest)
	x.passOn(r, func(m *Member) bool {
		return !slices.ContainsFunc(r.lacking(m), func(key base.Key) bool { return !slices.Contains(lacking, key) })
	})
	x.await(r, lacking)
	return eldest, lacking
}

// newLocker gives a recall a transaction that is as old as the eldest of its members. It reports false if none is left.
func (x *Executor) newLocker(r *recall) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	if len(r.waiting) == 0 {
		x.await(r, nil)
		return false
	}
	eldest := r.eldest()
	r.age = eldest.firstID.Time
	r.locker = x.cfg.NewLocker(eldest.takeID(), func() { x.noteMove(r) })
	return true
}

// noteMove follows a sign that a recall waits for a crowd, and not for an idle holder.
func (x *Executor) noteMove(r *recall) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, m := range r.waiting {
		m.recalled.moves++
	}
}

// hasOlderWaiter reports whether a member has come that would be far ahead of the recall in the row's queue. The caller
// holds x.mu.
func (r *recall) hasOlderWaiter() bool {
	return len(r.waiting) > 0 && r.age.Sub(r.eldest().firstID.Time) > time.Second
}

// askForLocks gives up after patience, or if that is zero when the recall should be older. It also gives up when no
// member waits for the recall any more.
func (x *Executor) askForLocks(r *recall, keys []base.Key, policy kv.WaitPolicy, patience time.Duration) error {
	if len(keys) == 0 {
		return nil
	}
	ops := make([]kv.Op, len(keys))
	for i, key := range keys {
		ops[i] = kv.Op{Kind: kv.Lock, Key: key, Wait: policy}
	}
	ctx, stop := context.WithCancel(x.life)
	defer stop()
	began := x.cfg.Host.Now()
	x.cfg.Host.Go(func() {
		for host.Sleep(ctx, x.cfg.Host, firstWait) == nil {
			x.mu.RLock()
			isUseless := len(r.waiting) == 0 || patience == 0 && r.hasOlderWaiter()
			x.mu.RUnlock()
			if isUseless || patience != 0 && x.cfg.Host.Now()-began >= patience {
				stop()
			}
		}
	})
	return r.locker.Do(ctx, ops)
}

// endRecall keeps a recall's locks until its members have used them.
func (x *Executor) endRecall(r *recall) {
	x.mu.Lock()
	x.await(r, nil)
	hasFailed := len(r.waiting) > 0
	x.mu.Unlock()
	if hasFailed {
		_ = host.Sleep(x.life, x.cfg.Host, recallPause)
	}
	for x.isInUse(r) && x.life.Err() == nil {
		r.signal.Wait(x.life, maxUnused/4)
	}
	if r.locker != nil {
		r.locker.Rollback()
	}

	x.mu.Lock()
	defer x.mu.Unlock()
	for key := range r.rows {
		x.wanted[key]--
		if x.wanted[key] == 0 {
			delete(x.wanted, key)
		}
	}
	x.recalls = slices.DeleteFunc(x.recalls, func(other *recall) bool { return other == r })
}

// isInUse is for a recall that asks for no more locks, and reports whether any member is still to commit under them.
// Those that still wait have met a range that does not answer. They go on without locks, so that only the ones that
// need that range are held up by it.
func (x *Executor) isInUse(r *recall) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, m := range r.waiting {
		m.recall = nil
		m.letGo()
	}
	r.waiting = nil
	now := x.cfg.Host.Now()
	r.admitted = slices.DeleteFunc(r.admitted, func(m *Member) bool {
		isIdle := !m.hasJoined && now >= m.joinsBy
		if isIdle {
			m.recall = nil
		}
		return isIdle
	})
	return len(r.admitted) > 0
}

// RecallSessions returns, for each transaction that asks for a recall's locks, the sessions that wait for it.
func (x *Executor) RecallSessions() map[Locker][]uint32 {
	x.mu.Lock()
	defer x.mu.Unlock()
	sessions := map[Locker][]uint32{}
	for _, r := range x.recalls {
		for _, m := range r.waiting {
			sessions[r.locker] = append(sessions[r.locker], m.session)
		}
	}
	return sessions
}
