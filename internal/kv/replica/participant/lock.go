package participant

import (
	"regionfast/internal/base"
	"regionfast/internal/kv/replica/participant/locks"
	"regionfast/internal/kv/rpc"
)

// lock takes a Lock's items in order, and answers with their rows. If it must wait, it keeps those that it has.
func (p *Participant) lock(q *Request) {
	if p.table.Ingesting(q.Footprint, base.MaxTimestamp) {
		p.Park(q)
		return
	}
	if !q.OnlyReads() {
		p.stopReadLeases()
	}
	rows := make([]rpc.Row, len(q.Items))
	var refusedBy []base.TxnID
	wait := q.Flags&rpc.NoWait == 0
	p.watchLocks()
	if q.Items[0].Mode == rpc.Read {
		p.takeTurns(q)
		return
	}
	if q.Limit > 0 {
		p.choose(q)
		return
	}
	room := p.server.node.Sizes().Page()
	for i := range q.Items {
		if room <= 0 {
			rows = rows[:i]
			break
		}
		it := &q.Items[i]
		if it.Retains && !p.table.Retains(q.Owner, it.Key) {
			p.answer(q, rpc.Reply{Status: rpc.Changed})
			return
		} else if it.Retains && it.Mode == rpc.Exists {
			continue
		}
		if !p.makeRoomForLock(q) {
			return
		}
		answer, row, written := p.table.Hold(q.Owner, it, q.Time, wait)
		if answer == locks.Declined && q.Time < p.lease.MaxUsed() && p.server.collected(q.Time, rpc.Footprint{}) {
			// It has waited for so long that the row of its time may be gone. Any later one within the lease will do.
			q.Time = p.lease.MaxUsed()
			if !p.leader.Covers(q.Time) {
				p.Park(q)
				return
			}
			p.ServeRead(q.Time)
			answer, row, written = p.table.Hold(q.Owner, it, q.Time, wait)
		}
		if answer == locks.Granted && it.Mode == rpc.Delta && p.tooLarge(q) {
			p.answer(q, rpc.Reply{Status: rpc.TooLarge})
			return
		}
		if answer == locks.Undecided {
			q.Time = p.lease.MaxUsed()
			q.undecided++
		}
		if answer >= locks.Blocked && q.undecided >= 2 && it.Mode == rpc.Delta {
			p.table.Starving(it)
		}
		// Even one that will not wait for a lock waits for a commit, which takes no longer than a trip.
		if answer >= locks.Blocked && (wait || !p.lockedByOther(it, q.Owner)) {
			if !wait && it.Mode == rpc.Write { // or else a hot row would always have another
				p.table.AwaitsCommits(it)
			}
			p.block(q, it)
			return
		}
		if row == nil && answer != locks.Blocked && (it.Mode == rpc.Write || answer == locks.Declined) {
			// Its deletion may have been collected, and an older snapshot must not pass for current.
			written = max(written, min(p.server.node.GCThreshold(), p.lease.MaxUsed()))
		}
		// The answer is a read at written too. Beyond the lease, a later leaseholder may have put other changes below that.
		// It is not enough that written is at most q.Time, which may have been raised since the lease was checked.
		if !p.leader.Covers(written) {
			p.Park(q)
			return
		}
		if answer == locks.Granted && it.ReadAt != 0 && written > it.ReadAt &&
			p.table.PassedAt(it, it.ReadAt) && !p.server.collected(it.ReadAt, rpc.Footprint{}) {
			written = it.ReadAt // so the gateway need not validate what the transaction has read before
		}
		if answer != locks.Granted && it.Mode == rpc.Write || answer == locks.Blocked && it.OnlyShares() {
			holders, _ := p.table.Holders(it, q.Owner)
			refusedBy = append(refusedBy, holders[:min(len(holders), 1)]...)
		}
		rows[i] = rpc.Row{Row: row, Written: written, Granted: answer == locks.Granted}
		room -= len(row)
	}
	p.history.noteAnswer(q)
	p.answer(q, rpc.Reply{Rows: rows, Holders: refusedBy, Time: p.serveTogether(q, rows)})
}

// serveTogether returns a timestamp after the request's, at which all the rows that it has locked exclusively hold, or
// zero. A transaction that has waited for one of them would otherwise make a trip to recheck the others.
func (p *Participant) serveTogether(q *Request, rows []rpc.Row) (newest base.Timestamp) {
	for i := range rows {
		newest = max(newest, rows[i].Written)
	}
	if len(rows) < 2 || newest <= q.Time {
		return 0
	}
	p.ServeRead(newest)
	return newest
}

// watchLocks comes before a lock is granted, so that Tick will find out if its transaction has ended.
func (p *Participant) watchLocks() {
	if p.askAt == 0 {
		p.askAt = p.server.node.Now() + askAfter
		p.leader.TickIn(waitersTick)
	}
}

// makeRoomForLock reports whether a request may take one more lock. If not, it has been refused.
func (p *Participant) makeRoomForLock(q *Request) bool {
	fits, hogs := p.table.MakeRoomFor(q.Owner, q.Party)
	for _, hog := range hogs {
		p.server.node.AskToGiveWay(hog, p.state.Descriptor.ID)
	}
	if !fits {
		p.answer(q, rpc.Reply{Status: rpc.OutOfMemory})
	}
	return fits
}

// release drops all the locks of a transaction, and its request for more.
func (p *Participant) release(owner base.TxnID) {
	p.dropParkedLocks(owner)
	if p.Started() {
		p.table.Release(owner)
		p.Wake()
	}
}
