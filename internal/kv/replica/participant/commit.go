package participant

import (
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/probe"
	"regionfast/internal/kv/diskuse"
	"regionfast/internal/kv/replica/participant/locks"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/rpc"
)

const (
	// abandonedAfter is how long a live gateway gets to resolve a record: more than a failover takes,
	// since recovery would only wait for the same range and then abort what could have committed.
	abandonedAfter = 4 * time.Second
	// maxUnsynced is how much log may wait for the disk before writes are refused.
	maxUnsynced = 256 << 20
)

// attempt is one try at committing a transaction. It has a record here, or a log entry on its way.
type attempt struct {
	prepared    *locks.Prepared // its record's claims; nil if only its outcome is being logged
	applied     bool            // its record is in the replicated state
	speculative bool            // this leader admitted it with rpc.Speculative
	resolving   bool            // its outcome is proposed, or will be once its deltas are materialized
	proposedAt  time.Duration   // the time at which its record was proposed, if that is being measured
	sparedUntil time.Duration   // before which its live gateway is not overdue: see rpc.Request.Allowance
	slowUntil   time.Duration   // until which its record may take to replicate, if that is large
	waiting     []*Request      // the requests to serve again when its next log entry is applied
	readers     []*Request      // the reads to serve again when its outcome is known

	// These share its allocation.
	record       state.PreparedTxn // if this leader admitted it
	firstWaiting [1]*Request
}

func (p *Participant) addAttempt(id base.TxnID, a *attempt) *attempt {
	isNew := p.attempts.Add(id, a)
	assert.That(isNew, "an attempt is added twice")
	return a
}

// wait holds a request until the attempt's next entry is applied. From here on it may have had an
// effect, whatever becomes of this leader.
func (a *attempt) wait(q *Request) {
	q.Flags |= rpc.Resent
	// While an outcome cannot be logged its gateway sends it every few seconds, and waits only for the last copy.
	// A request of another kind must stay, since a large one is not sent again for minutes.
	oldest := slices.IndexFunc(a.waiting, func(other *Request) bool { return other.Kind == q.Kind })
	if len(a.waiting) >= 2 && oldest >= 0 && q.Arrived-a.waiting[oldest].Arrived > parkFor {
		a.waiting = slices.Delete(a.waiting, oldest, oldest+1)
	}
	if a.waiting == nil {
		a.waiting = a.firstWaiting[:0]
	}
	a.waiting = append(a.waiting, q)
}

// known answers a Prepare or a QueryTxn for an attempt that has been here before, and reports whether it had.
// Only what is applied counts, since only that is sure to outlive this leader.
func (p *Participant) known(q *Request) bool { return p.knownAs(q, p.attempts.Get(q.Txn)) }

// knownAs is known for a caller that has looked the attempt up, and has nil if there is none.
func (p *Participant) knownAs(q *Request, a *attempt) bool {
	at, resolved := p.state.Outcomes.Lookup(q.Txn)
	switch {
	case resolved && at == 0:
		p.answer(q, rpc.Reply{Status: rpc.Busy})
	case resolved:
		p.answer(q, rpc.Reply{Time: at, Committed: true})
	case a == nil:
		return false
	case !a.applied:
		a.wait(q)
	case !a.prepared.Covers(q.Footprint), q.Kind == rpc.QueryTxn && a.prepared.Reserves():
		probe.HitIf(!a.prepared.Reserves(), "a record is asked about keys that it lacks")
		if !p.open() {
			return false
		}
		p.abortDurably(q)
	case q.Kind == rpc.QueryTxn && q.Flags&rpc.OutcomeOnly == 0:
		p.answer(q, rpc.Reply{Time: a.prepared.Time, AllKeys: a.prepared.AllKeys})
	default:
		p.answer(q, rpc.Reply{Time: a.prepared.Time})
	}
	return true
}

// abortDurably replicates that the attempt can never commit, and answers q after that.
func (p *Participant) abortDurably(q *Request) {
	a := p.attempts.Get(q.Txn)
	if a == nil {
		a = p.addAttempt(q.Txn, &attempt{})
	}
	a.wait(q)
	if !a.resolving {
		a.resolving = true
		p.leader.Propose(state.Command{Kind: state.Resolve, Txn: q.Txn})
	}
}

// queryTxn tells recovery whether an attempt has prepared here. If it has not, it never will.
func (p *Participant) queryTxn(q *Request) {
	if p.answerFromRows(q) {
		return
	}
	if !p.known(q) {
		p.abortDurably(q)
		probe.Hit("a recovery finds no record")
	}
}

// answerFromRows is for a record that an unsafe recovery has brought back. Its outcome may have been dropped here long
// ago, but a version that the attempt has written shows that it has committed.
func (p *Participant) answerFromRows(q *Request) bool {
	if q.Flags&rpc.Recovered == 0 || q.Txn.Time > p.state.OutcomeGCThreshold {
		return false
	}
	for i := range q.Items {
		if at := p.server.node.WrittenAt(q.Items[i].Key, q.Txn); at != 0 {
			p.answer(q, rpc.Reply{Time: at, Committed: true})
			return true
		}
	}
	return false
}

// collectOutcomes is like a read of the whole range, but waits for every record until its outcome is applied.
func (p *Participant) collectOutcomes(q *Request) {
	if !p.leader.Covers(q.Time) || p.OldestRecord() <= q.Time {
		p.Park(q)
		return
	}
	p.ServeRead(q.Time)
	p.answer(q, rpc.Reply{})
}

// prepare admits and proposes a record, or refuses it. The gateway gets its answer once the record is applied.
func (p *Participant) prepare(q *Request) {
	if p.known(q) || !p.preload(q) {
		return
	}
	s := p.server
	a := &attempt{speculative: q.Flags&rpc.Speculative != 0}
	record := &a.record
	*record = state.PreparedTxn{
		Txn: q.Txn, Owner: q.Owner, Urgent: q.Flags&rpc.Urgent != 0,
		Footprint: q.Footprint, Anchor: q.Anchor, AllKeys: q.AllKeys,
	}
	record.Time = max(p.timestampFor(record), q.Time, q.NotBefore)
	isBackdated := q.Time != 0 && p.isBackdated(q)
	if isBackdated {
		probe.Hit("a record is backdated")
		record.Time = q.Time
	}
	status := rpc.Unattested
	if p.attest(q, record) {
		status = p.admit(q, record)
	}
	if status != rpc.Waiting {
		defer p.table.EndPreload(q.Txn)
	}
	switch {
	case status == rpc.OK:
	case status == rpc.Waiting:
		p.Park(q)
		return
	case q.Flags&rpc.Resent != 0:
		probe.Hit("a repeated prepare is refused through the log")
		s.refusals.Add(1)
		p.abortDurably(q)
		return
	default:
		s.refusals.Add(1)
		refusal := rpc.Reply{Status: status, Time: p.SchemaBarrier()}
		if status == rpc.Busy && q.Ingests() {
			refusal.Conflicts = p.table.Occupied(q.Txn, q.Footprint)
		} else if status == rpc.Unmet && q.Flags&rpc.ShowFailed != 0 {
			refusal.Conflicts = p.table.FailedTests(q.Footprint)
		} else if status == rpc.Busy || status == rpc.Changed || status == rpc.Unmet {
			refusal.Conflicts = p.table.Conflicts(q.Owner, q.Footprint)
		}
		if status == rpc.Busy && q.Flags&rpc.Speculative != 0 && refusal.Conflicts == nil {
			refusal.Conflicts = p.table.BlindWritesInUse(q.Owner, q.Footprint)
		}
		p.answer(q, refusal)
		return
	}

	assert.That(record.Time > p.leader.NextClosed() || isBackdated,
		"a record is prepared at or below the closed timestamp")
	s.prepares.Add(1)
	s.slices.busyUntil = s.node.Now() + busyFor
	if q.Time == 0 { // an exact record lies ahead, and would make the large ones after it wait for longer
		p.lease.ServeKeys(record.Time)
		p.reportServed(record.Time)
	}
	a.prepared = p.table.Add(record)
	a.prepared.Yields = q.Flags&rpc.NoWait != 0
	p.addAttempt(q.Txn, a).wait(q)
	p.allowForSize(q, a)
	if timesReplication(q) {
		a.proposedAt = s.node.Now()
	}
	p.leader.ProposeDeferred()
	command := state.Command{Kind: state.Prepare, Prepared: record}
	if p.leader.AcksDirectly(q.From.Node) {
		command.AckTo = q.From.Node
		command.AckVia = q.Via
		command.Request = q.ID
	}
	p.leader.Propose(command)
	if p.table.Awaited(record) {
		s.node.HurrySync() // those that wait for its rows cannot join this sync, however long it waits to fill
	}
}

// attest raises a record above all that is past, if it has attestations. It returns false if one cannot be given.
func (p *Participant) attest(q *Request, record *state.PreparedTxn) bool {
	give := func(a rpc.Attestation) bool {
		latest, ok := p.server.node.Attest(a)
		probe.HitIf(!ok, "an attestation is refused")
		record.Time = max(record.Time, latest)
		return ok
	}
	for _, item := range record.Attestations() {
		if !give(rpc.AttestationOf(item.Key)) {
			return false
		}
	}
	return q.Flags&rpc.Attested == 0 || give(q.Attester)
}

// Holds reports whether an attempt has been admitted, and has yet to be resolved.
func (p *Participant) Holds(txn base.TxnID) bool { return p.attempts.Get(txn) != nil }

// timesReplication reports whether a prepare is among those whose replication is timed: one in four of the small ones.
func timesReplication(q *Request) bool {
	return q.CreditsInUse != 0 && q.ID%4 == 0 && len(q.Items) <= 16
}

// admit says whether a record may be proposed now.
func (p *Participant) admit(q *Request, record *state.PreparedTxn) rpc.Status {
	node := p.server.node
	writes := !record.OnlyReads()
	if writes {
		p.stopReadLeases()
	}
	switch {
	case q.Txn.Time <= p.state.OutcomeGCThreshold:
		probe.Hit("a prepare is older than the outcomes that are kept")
		return rpc.Busy
	case q.Outdated(p.SchemaBarrier()):
		return rpc.SchemaChanged
	case writes && record.Time <= p.lease.SubletUntil():
		return rpc.Changing
	case q.Before != 0 && record.Time >= q.Before:
		return rpc.Late
	case q.Time != 0 && record.Time > q.Time: // see kv/txn/exact.go
		return rpc.Late
	case node.Unsynced() > maxUnsynced:
		return rpc.Overloaded
	case q.preloadedBytes > 0 && p.tooLarge(q):
		return rpc.TooLarge
	case p.state.OutcomeBytes() > node.Sizes().Outcomes():
		return rpc.Backlogged
	case !p.leader.Covers(record.Time):
		return rpc.Waiting
	}
	status := p.table.Admit(record)
	if status != rpc.OK {
		return status
	}
	status = p.table.CheckSize(record, node.Sizes())
	if p.server.collected(record.Time, q.Footprint) {
		status = rpc.TooOld
	}
	if status == rpc.OK && !p.leader.ClaimDisk(diskuse.Of(&q.Request)) {
		status = rpc.DiskFull
	}
	if status == rpc.OK && !p.leader.MakeRoom(q.Txn, p.table.Weight(record)) {
		status = rpc.OutOfMemory
	}
	if status != rpc.OK {
		p.table.Abandon(record)
		return status
	}
	record.DropAdmittedConditions()
	return rpc.OK
}

// resolve takes an outcome. A commit is acknowledged only once it is applied, because on that word the
// other participants will forget it.
func (p *Participant) resolve(q *Request) {
	_, resolved := p.state.Outcomes.Lookup(q.Txn)
	a := p.attempts.Get(q.Txn)
	recovered := q.Flags&rpc.Recovered != 0
	switch {
	case q.Time == 0 && recovered && a != nil:
		probe.Hit("a recovery aborts a record")
		// Recovery takes "no record" for an abort, which is wrong if the transaction committed and was
		// forgotten everywhere. Only a deposed leader can still have the record then, so act on it only once
		// it is in the log, which that one cannot achieve.
		p.abortDurably(q)
	case resolved || a == nil && (q.Time == 0 || recovered):
		p.dropParkedPrepare(q.Txn)
		p.dropPreloadingPrepare(q.Txn)
		if q.Time == 0 || recovered {
			p.answer(q, rpc.Reply{})
		} else {
			q.answered = true
			p.server.node.AcknowledgeLater(q)
		}
	case a == nil && p.leader.Recovered():
		probe.Hit("a commit has lost its record with the majority")
		// The record may have been lost with the majority. A deposed leader cannot get this into the log.
		p.addAttempt(q.Txn, &attempt{resolving: true}).wait(q)
		p.leader.Propose(state.Command{Kind: state.Resolve, Txn: q.Txn, Time: q.Time})
	case a == nil:
		p.server.TurnAway(q) // a committed record is missing, so this leader has been deposed
	case q.Time != 0 && !a.resolving && len(q.Items) > sliceSeeks && !p.server.takeSlice(q):
		p.server.continueLater(q) // a large transaction's outcome comes to several ranges of a shard at once
	default:
		if !a.resolving {
			a.resolving = true
			p.decide(a, q.Time)
		}
		if q.Time == 0 {
			p.answer(q, rpc.Reply{})
		} else {
			a.wait(q)
		}
	}
}

// dropParkedPrepare follows every outcome, so it must not walk the thousands of reads that may wait for a hot row.
func (p *Participant) dropParkedPrepare(id base.TxnID) {
	if !p.hasParkedPrepare {
		return
	}
	if i := slices.IndexFunc(p.parked, func(q *Request) bool { return q.Kind == rpc.Prepare && q.Txn == id }); i >= 0 {
		p.parked = slices.Delete(p.parked, i, i+1)
		p.Wake()
	}
}

// decide acts on an outcome at once, without waiting for the log: it is a fact, which a later leader
// would find out again.
func (p *Participant) decide(a *attempt, at base.Timestamp) {
	assert.That(at == 0 || at >= a.prepared.Time || p.leader.Recovered(),
		"a transaction commits below its record's timestamp")
	p.lease.Serve(at)
	p.newestCommit = max(p.newestCommit, at)
	if at == 0 {
		p.leader.ProposeSoon(state.Command{Kind: state.Resolve, Txn: a.prepared.Txn})
		if a.prepared.HasBarrier() || a.speculative { // peeks take the record for a commit until they hear
			p.leader.ProposeDeferred()
		}
	}
	if a.prepared.HasBarrier() { // until it is applied a later leader has the record, which stops everything
		p.committedBarrier = max(p.committedBarrier, at)
	}
	p.table.Decide(a.prepared, at, p.proposeFolded)
	p.recallReaders(a)
	if len(p.parked) > 0 {
		p.Wake()
	}
}

// proposeFolded logs a commit, with the rows that result from its deltas.
func (p *Participant) proposeFolded(record *locks.Prepared, at base.Timestamp, rows [][]byte) {
	if !p.open() {
		return // the lock table is about to be built again, here or by the next leaseholder
	}
	p.leader.ProposeSoon(state.Command{Kind: state.Resolve, Txn: record.Txn, Time: at, Folded: rows})
	if record.HasBarrier() || len(record.Items) > 100 || record.Ingests() {
		p.leader.ProposeDeferred() // everything waits for a schema change, and a large record takes memory
	}
}

// OnPrepared is called when an attempt's record has been applied.
func (p *Participant) OnPrepared(id base.TxnID) {
	if a := p.attempts.Get(id); a != nil {
		assert.That(a.prepared != nil, "a record is applied that this leader has neither inherited nor proposed")
		a.applied = true
		if a.proposedAt != 0 {
			p.leader.Replicated(a.proposedAt)
		}
		p.serveWaiting(a, a)
	}
}

// OnResolved is called when an attempt's outcome has been applied.
func (p *Participant) OnResolved(id base.TxnID) {
	a := p.attempts.Take(id)
	if a == nil {
		return
	}
	a.resolving = true
	if a.prepared != nil {
		if !a.prepared.Decided() {
			assert.That(p.state.Outcomes.Get(id) == 0, "%v committed without the leader's knowing", id)
			p.table.Decide(a.prepared, 0, p.proposeFolded)
		}
		p.table.Remove(a.prepared)
		a.prepared = nil
	}
	p.recallReaders(a)
	p.serveWaiting(a, nil)
	if len(p.parked) > 0 {
		p.Wake()
	}
}

func (p *Participant) serveWaiting(a, current *attempt) {
	waiting := append(make([]*Request, 0, 4), a.waiting...) // a copy, as they may wait here again
	a.waiting = nil
	a.firstWaiting[0] = nil
	for _, q := range waiting {
		q.answered = false
		// What has been applied stays true during a lease transfer or a split, so known may answer then too.
		if q.Kind == rpc.Resolve || !p.knownAs(q, current) {
			p.Serve(q)
		}
		p.server.reuseIfAnswered(q)
	}
}

// takeWaiting returns the requests that wait for the log.
func (p *Participant) takeWaiting() (waiting []*Request) {
	for _, a := range p.attempts.All() {
		waiting = append(waiting, a.waiting...)
		a.waiting = nil
	}
	return waiting
}

// OnTime reports whether every attempt is too young to have been decided, or else has been, and is too young for its
// outcome to have been applied. Without time it is false.
func (p *Participant) OnTime(decidedWithin, appliedWithin time.Duration) bool {
	earliest := p.server.node.Earliest()
	for id, a := range p.attempts.All() {
		if age := earliest.Sub(id.Time); age >= appliedWithin || age >= decidedWithin && !a.resolving {
			return false
		}
	}
	return earliest != 0
}

// tickAttempts starts the recovery of the records whose gateways are gone, or take too long.
func (p *Participant) tickAttempts() {
	if p.attempts.Len() == 0 {
		return
	}
	// The age is the record's own: counted from each new lease, it would never come while the lease kept moving.
	node := p.server.node
	earliest := node.Earliest()
	now := node.Now()
	isHeldUp := false
	for id, a := range p.attempts.All() {
		isHeldUp = isHeldUp || !a.applied && now < a.slowUntil
		if !a.applied || a.resolving {
			continue
		}
		if now >= a.sparedUntil && p.isOverdue(a.prepared, earliest) || !node.Running(id.Gateway) {
			node.Abandoned(a.prepared.PreparedTxn, p.leader.Recovered())
		}
	}
	if isHeldUp {
		p.askForPatience()
	}
}
