package participant

import (
	"slices"
	"time"

	"regionfast/internal/base/assert"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/rpc"
)

const (
	// maxParked bounds the requests that wait in one range. More are turned away, and their gateways try again.
	maxParked = 10_000
	// parkFor is how long a request waits for anything but a lock. Its gateway has sent another by then, unless it is large.
	parkFor = 4 * time.Second
	// largeRequest is the size from which a gateway allows for a slow link, and so must be told if its request is dropped.
	largeRequest = 64 << 10
	// waitersTick is how often Tick is called while a request is parked or a lock is held.
	waitersTick = 400 * time.Millisecond
	// askAfter is how long locks are held before their gateways are asked whether they still want them. A
	// Release is sent only once, and may be lost or overtaken.
	askAfter = 2 * time.Second
)

// Serve answers a request, or has it wait.
func (p *Participant) Serve(q *Request) {
	assert.That(!p.stopped, "a request is served after the leader's term")
	if !releasesLocks(q.Kind) && q.Kind != rpc.Hasten {
		if !q.isFor(p.state.Descriptor) || q.Kind == rpc.Lock && p.history.isLate(q) {
			p.server.TurnAway(q)
			return
		}
		if !p.open() {
			p.Park(q)
			return
		}
	}
	switch q.Kind {
	case rpc.Get, rpc.Scan, rpc.Recheck, rpc.Lock, rpc.Vouch, rpc.Fence:
		p.readOrLock(q)
	case rpc.LeaseReads:
		p.leaseReads(q)
	case rpc.Release:
		p.release(q.Owner)
	case rpc.Unlock:
		p.unlock(q)
	case rpc.Overtake:
		p.overtake(q)
	case rpc.Hasten:
		p.hasten(q)
	case rpc.Prepare:
		p.prepare(q)
	case rpc.Resolve:
		p.resolve(q)
	case rpc.QueryTxn:
		p.queryTxn(q)
	case rpc.CollectOutcomes:
		p.collectOutcomes(q)
	case rpc.RaiseBarrier:
		p.raiseBarrier(q)
	case rpc.Await:
		p.await(q)
	case rpc.Split, rpc.SetHome, rpc.Discard, rpc.Unpin:
		p.leader.Reshape(q)
	case rpc.Survey: // the shard answers those itself, and no cuts are a right answer too
		p.answer(q, rpc.Reply{})
	default: // rpc.Request.Code refuses the kinds that do not exist
		assert.That(false, "nothing serves a request of kind %d", q.Kind)
	}
}

// isFor reports whether a request names some keys, and only those of a range.
func (q *Request) isFor(d *directory.Descriptor) bool {
	if q.Empty() || q.foundWithin != d && !q.Within(d.Span) {
		return false
	}
	q.foundWithin = d
	return true
}

// isLarge reports whether the request's gateway may wait long for its answer. A full page may be the first of hundreds,
// and is given the time for them all.
func (q *Request) isLarge() bool { return q.Size() >= largeRequest || len(q.Items) >= rpc.MaxPageItems }

// releasesLocks reports whether a kind of request only gives locks up. Such a request needs no lease, and has no reply.
func releasesLocks(kind rpc.Kind) bool {
	return kind == rpc.Release || kind == rpc.Unlock || kind == rpc.Overtake
}

// readOrLock serves the requests that look at rows as of a timestamp.
func (p *Participant) readOrLock(q *Request) {
	if p.table.BarrierPending() || !p.leader.Covers(q.Time) {
		p.Park(q)
		return
	}
	if q.Outdated(p.SchemaBarrier()) {
		p.answer(q, rpc.Reply{Status: rpc.SchemaChanged, Time: p.SchemaBarrier()})
		return
	}
	// The read is noted before any wait, so that it waits only for the writes that were there first.
	p.serveReadOf(q)
	switch {
	case q.Kind == rpc.Vouch:
		p.vouch(q)
	case q.Kind == rpc.Fence:
		p.fence(q)
	case p.awaitsReservation(q):
		p.Park(q)
	case q.Kind == rpc.Lock && !q.hasTurns:
		p.lock(q)
	default:
		p.readOrAwait(q)
	}
}

// readOrAwait serves a read that has been noted, once it needs no more outcomes.
func (p *Participant) readOrAwait(q *Request) {
	readable, awaited := p.isReadable(q)
	switch {
	case readable:
		p.vouchForOwnScan(q)
		p.server.read(q, p.table)
	case awaited == nil || awaited.resolving || q.Kind == rpc.Lock || p.Parked() >= maxParked:
		p.Park(q)
	default: // a hot row has thousands of such reads, and each outcome must wake only its own
		awaited.readers = append(awaited.readers, q)
		p.readers++
		p.leader.TickIn(waitersTick)
	}
}

// recallReaders parks the reads that wait for an attempt's outcome among the other requests.
func (p *Participant) recallReaders(a *attempt) {
	p.parked = append(p.parked, a.readers...)
	p.readers -= len(a.readers)
	a.readers = nil
}

// recallAllReaders comes before whatever concerns every request that waits.
func (p *Participant) recallAllReaders() {
	if p.readers == 0 {
		return
	}
	for _, a := range p.attempts.All() {
		p.recallReaders(a)
	}
	assert.That(p.readers == 0, "%d reads wait for attempts that have gone", p.readers)
}

// isReadable reports whether a read needs no more outcomes. If it does, it may return an attempt whose outcome it needs.
func (p *Participant) isReadable(q *Request) (_ bool, awaited *attempt) {
	if q.readableIn == p.table {
		return true, nil
	}
	readable, blocker := p.table.ReadableFrom(&q.decided, q.Footprint, q.Time)
	if readable || q.skipsDeletions() && p.table.ReadableButForDeletions(q.Footprint, q.Time) {
		q.readableIn = p.table
		return true, nil
	}
	if blocker != nil && !q.skipsDeletions() {
		awaited = p.attempts.Get(blocker.Txn)
	}
	return false, awaited
}

// await waits for a schema change, or for read leases, to end. A prepare may not do that itself, because others may be
// waiting for the same transaction's record in another range.
func (p *Participant) await(q *Request) {
	switch {
	case p.table.Changing():
		p.Park(q)
	case p.parksForReadLeases(q):
	case q.Outdated(p.SchemaBarrier()):
		p.answer(q, rpc.Reply{Status: rpc.SchemaChanged, Time: p.SchemaBarrier()})
	default:
		p.answer(q, rpc.Reply{})
	}
}

// raiseBarrier has the range turn away older catalogs, without making any request wait. A record that was admitted
// earlier may still commit at any timestamp, so the answer waits for those outcomes. Each is past once it is known.
func (p *Participant) raiseBarrier(q *Request) {
	p.stopReadLeases()
	if p.parksForReadLeases(q) {
		return
	}
	if p.state.SchemaBarrier >= q.Time && q.admitted == 0 {
		q.admitted = p.lease.MaxServed()
		for _, a := range p.attempts.All() {
			if a.prepared != nil { // an exact record does not count as served
				q.admitted = max(q.admitted, a.prepared.Time)
			}
		}
	} else if p.state.SchemaBarrier < q.Time && !q.proposed {
		q.proposed = true
		p.leader.Propose(state.Command{Kind: state.RaiseBarrier, Time: q.Time})
	}
	if q.admitted != 0 && p.table.Readable(q.Footprint, q.admitted) {
		p.answer(q, rpc.Reply{})
	} else {
		p.Park(q)
	}
}

// Park holds a request until the next Wake.
func (p *Participant) Park(q *Request) {
	assert.That(!p.stopped, "a request is parked where nothing will serve it")
	if p.Parked() >= maxParked {
		p.server.TurnAway(q)
		return
	}
	p.addParked(q)
	p.leader.TickIn(waitersTick)
}

func (p *Participant) addParked(q *Request) {
	p.parked = append(p.parked, q)
	if q.Kind == rpc.Prepare {
		p.hasParkedPrepare = true
	}
}

// Wake has the parked requests served again before the turn ends.
func (p *Participant) Wake() {
	if !p.woken {
		p.woken = true
		p.server.woken = append(p.server.woken, p)
	}
}

func (p *Participant) resume() {
	if p.stopped {
		return
	}
	parked := p.parked
	p.woken = false
	p.parked = nil
	p.hasParkedPrepare = false
	if len(parked) > 1 { // most will wait again
		p.parked = make([]*Request, 0, len(parked)+1)
	}
	if p.Started() {
		p.table.Requeue()
	}
	p.orderQueues(parked)
	recalled := recalledRows(parked)
	for _, q := range parked {
		awaited := q.blockedOn
		q.blockedOn = nil
		q.ahead = 0
		waiting := len(p.parked)
		p.Serve(q)
		if awaited == nil || awaited.Mode == rpc.Read {
			continue
		}
		if answered := len(p.parked) == waiting; answered || q.blockedOn != nil && q.blockedOn.Key > awaited.Key {
			p.noteHandover(awaited.Key, recalled[awaited.Key] && !awaited.Joint)
		}
	}
}

// Tick sees to it that no request waits for a gateway that is gone, or in a deadlock that no gateway knows of.
func (p *Participant) Tick() {
	if !p.Started() {
		return
	}
	node := p.server.node
	now := node.Now()
	p.recallAllReaders() // whatever they wait for, they are served again now
	p.tickAttempts()
	p.tickPreloads()
	owners := p.table.Owners()
	for _, owner := range owners {
		if !node.Running(owner.Gateway) {
			p.release(owner)
		} else if now >= p.askAt && p.table.MustGiveWay(owner) {
			node.AskToGiveWay(owner, p.state.Descriptor.ID)
		} else if now >= p.askAt {
			node.AskAfter(owner, p.state.Descriptor.ID)
		}
	}
	p.history.forgetUnless(p.table.HasOwner)
	p.countPlaces()
	p.parked = slices.DeleteFunc(p.parked, func(q *Request) bool {
		if waiting := p.whoBlocks(q); len(waiting.Holders) > 0 && node.Running(q.From) {
			q.Arrived = now
			p.answer(q, waiting)
		}
		expired := now-q.Arrived > parkFor
		if expired && q.isLarge() {
			p.server.TurnAway(q)
		}
		return expired
	})
	if len(owners)+len(p.parked) == 0 {
		p.askAt = 0
	} else if now >= p.askAt {
		p.askAt = now + askAfter
	}
	p.Wake()
}
