package admission

import (
	"cmp"
	"context"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/base/latency"
)

// Ticket is one client's place at a limiter. It serves one transaction at a time, with all the reruns of that
// transaction, and is for use by one task.
type Ticket struct {
	limiter  *Limiter
	role     *role
	signal   host.Signal   // made at the first wait
	identify func() uint64 // or nil

	refused
	admitted    bool          // a call of the transaction has been sent
	keyed       bool          // see NoteKeyedCommit
	leaving     bool          // see NoteLeaving
	fingerprint uint64        // identify's answer, or zero until it is needed
	waited      time.Duration // for credits, in this try
	enteredAt   time.Duration // when this try first asked for a credit, or zero
	shipping    shipping      // see rows.go
	holding     bool          // the task's own record of holdsOwn || holdsNeeds, unless those have lapsed

	// These are guarded by the limiter's mutex.
	needs                []need
	holdsOwn, holdsNeeds bool
	isShipped            bool     // between BeginShipment and EndShipment
	dismissed            bool     // its wait has been ended by a quick refusal
	refusedBy            Scope    // see RefusedBy
	passed               int      // how many accounts have let it through: the gateway's own first, and then needs
	waitsAt              *account // or nil
	place                int      // in that account's queue
	lapsePlace           int      // in the limiter's lapses, from 1; or zero
	room                 [4]need  // for needs
}

// need is a credit in one account.
type need struct {
	account *account
	inUse   int // the account's count, when the credit was taken
}

// NewTicket returns a ticket. identify, if not nil, returns a number that is the same when the client sends the same
// transaction again, here or at another gateway. One that fits in 32 bits holds only here. It is called only if the
// transaction has to wait or gets no answer, or others have lately been refused.
func (g *Limiter) NewTicket(identify func() uint64) *Ticket {
	t := &Ticket{limiter: g, role: &g.noRole, identify: identify}
	t.needs = t.room[:0]
	return t
}

// Admitted reports whether a call of the transaction has been sent, so that its later calls do not wait.
func (t *Ticket) Admitted() bool { return t.admitted }

// Requeue has the transaction's next call wait as a first one does, unless the ticket still holds its credits.
func (t *Ticket) Requeue() {
	t.NoteDelay()
	t.admitted = false
}

// Enter waits for one of the gateway's own credits, so that a transaction can be refused before any work is done for it.
// One that has been refused for a short row waits for that row's credit too.
func (t *Ticket) Enter(ctx context.Context) error {
	if row := t.shortRow(); row != nil {
		return t.takeFor(ctx, row)
	}
	return t.acquire(ctx, nil, nil)
}

// Acquire takes the credits for a call to some nodes and their ranges, each of which must be distinct. It waits only for
// the first call of a transaction. The caller calls Release when the call has ended.
func (t *Ticket) Acquire(ctx context.Context, nodes []base.NodeID, ranges ...base.RangeID) error {
	err := t.acquire(ctx, nodes, ranges)
	t.admitted = t.admitted || err == nil
	return err
}

func (t *Ticket) acquire(ctx context.Context, nodes []base.NodeID, ranges []base.RangeID) error {
	g := t.limiter
	g.mu.Lock()
	var room [len(t.room)]need
	needs := room[:0]
	for _, node := range nodes {
		needs = append(needs, need{account: g.account(node)})
	}
	for i := 0; i < len(ranges) && len(g.short) > 0; i++ {
		if a := g.short[RangeScope(ranges[i])]; a != nil {
			needs = append(needs, need{account: a})
		}
	}
	sameAccount := func(a, b need) bool { return a.account == b.account }
	if t.holdsNeeds && slices.EqualFunc(t.needs, needs, sameAccount) { // to return them first would let another in
		if len(needs) > 0 {
			g.lapses.remove(t)
		}
		g.mu.Unlock()
		return nil
	}
	t.clearNeeds()
	t.needs = append(t.needs, needs...)
	return t.takeOrWait(ctx, t.admitted)
}

// clearNeeds returns the credits of an earlier call, if the ticket still has them. The caller holds the limiter's mutex.
func (t *Ticket) clearNeeds() {
	if t.holdsNeeds && len(t.needs) > 0 {
		t.limiter.giveBack(t, t.limiter.host.Now())
	}
	t.needs = t.needs[:0]
}

// takeOrWait gets the credits that the ticket needs. The caller holds the limiter's mutex, and takeOrWait unlocks it.
func (t *Ticket) takeOrWait(ctx context.Context, mayOverdraw bool) error {
	g := t.limiter
	now := g.host.Now()
	t.enteredAt = cmp.Or(t.enteredAt, now-t.waited)
	room := t.holdsOwn || g.own.hasRoom(now)
	for _, need := range t.needs {
		room = room && need.account.hasRoom(now)
	}
	if room || mayOverdraw {
		g.take(t, now)
		g.mu.Unlock()
		t.holding = true
		return nil
	}
	t.passed = 0
	if t.holdsOwn {
		t.passed = 1
	}
	t.holdsNeeds = false
	g.giveBack(t, now)
	g.mu.Unlock()
	t.holding = false
	return t.wait(ctx)
}

// wait queues for the credits that the ticket needs.
func (t *Ticket) wait(ctx context.Context) error {
	defer latency.Begin(ctx, latency.Admission).End(0)
	g := t.limiter
	t.NoteDelay()
	if t.signal == nil {
		t.signal = g.host.NewSignal()
	}
	began := g.host.Now()
	if age := began - t.enteredAt; age < AnswerWithin+MaxWait { // an older one has a patient client
		t.waited = max(t.waited, age)
	}
	lastDeadline := began + longWait - t.waited

	g.mu.Lock()
	deadline := began + admitWithin(g.delay) - t.waited
	g.stats.AdmissionWaits++
	g.stats.AdmissionWaiting++
	g.beginWait(t.role, ForCredits)
	t.dismissed = false
	if !g.advance(t, began) {
		g.trimQueue(t, began)
	}
	now := began
	for t.waitsAt != nil && ctx.Err() == nil {
		if now >= deadline {
			if g.isCrowded(t.role, now) || now >= lastDeadline {
				break
			}
			deadline = min(now+MaxWait, lastDeadline)
		}
		g.mu.Unlock()
		t.signal.Wait(ctx, deadline-now)
		now = g.host.Now()
		g.mu.Lock()
	}
	g.stats.AdmissionWaiting--
	g.endWait(t.role, ForCredits)
	t.holding = t.waitsAt == nil && !t.dismissed
	quick := t.dismissed
	if t.waitsAt != nil {
		quick = t.waitsAt != &g.own && g.affordsQuickRefusal(now)
		t.leaveQueue()
	}
	delay := g.delay
	g.mu.Unlock()

	t.waited += now - began
	if t.holding {
		return nil
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	if quick {
		return ErrRefused
	}
	if err := host.Sleep(ctx, g.host, refusalPause(t.waited, delay)); err != nil {
		return err
	}
	return ErrRefused
}

// admitWithin returns MaxWait, less what queues above their target will add to the commit. A transaction that would
// outlast its client is better refused. It comes back as one of the oldest, and then has its whole second.
func admitWithin(delay time.Duration) time.Duration {
	const queues = 2 * QueuesOfACommit // with those at the gateway, and on the way
	return max(MaxWait-queues*max(delay-TargetDelay, 0), MaxWait/6)
}

// refusalPause returns how long a refusal is held back, given the wait so far and that in each of the node's queues.
func refusalPause(waited, delay time.Duration) time.Duration {
	if waited > AnswerWithin+MaxWait { // the client is a patient one
		return AnswerWithin - MaxWait
	}
	const queues = 3 // on the way in, after this pause, and on the way out
	return max(AnswerWithin-waited-max(queues*delay-roomForQueues, 0), 0)
}

// NoteDelay starts the transaction's age, unless this try or an earlier one has done so.
func (t *Ticket) NoteDelay() {
	if t.firstTry != 0 {
		return
	}
	now := t.limiter.host.Now()
	t.recall(now)
	t.firstTry = cmp.Or(t.firstTry, now)
}

// recall looks the transaction up among those that have been refused, once in each try.
func (t *Ticket) recall(now time.Duration) {
	if t.identify == nil || t.fingerprint != 0 {
		return
	}
	t.fingerprint = t.identify()
	g := t.limiter
	elsewhere := g.heard.take(t.fingerprint, now)
	g.mu.Lock()
	defer g.mu.Unlock()
	row := t.row
	t.refused = g.refusals.take(t.fingerprint, now)
	t.row = cmp.Or(row, t.row)
	t.firstTry = earlier(t.firstTry, elsewhere)
	g.expectsRetries.Store(!g.refusals.isEmpty())
}

// NoteRanges takes where the ranges of a call start, which has been refused.
func (t *Ticket) NoteRanges(starts []base.Key) { t.ranges = starts }

// RecallRanges returns what NoteRanges was given in an earlier try of the transaction, if anything.
func (t *Ticket) RecallRanges() []base.Key {
	if t.limiter.expectsRetries.Load() {
		t.recall(t.limiter.host.Now())
	}
	return t.ranges
}

// CountWait takes a wait for something other than credits, so that a refusal still comes within AnswerWithin. A client
// that has outlasted MaxWait by far is a patient one, and gets the usual time to wait for credits.
func (t *Ticket) CountWait(wait time.Duration) {
	if wait < AnswerWithin {
		t.waited = min(t.waited+wait, MaxWait)
	}
}

// Waited returns how long this try has waited so far, for credits and as CountWait was told.
func (t *Ticket) Waited() time.Duration { return t.waited }

// Age returns how long ago this try first asked for a credit, or zero if it has not.
func (t *Ticket) Age() time.Duration {
	if t.enteredAt == 0 {
		return 0
	}
	return t.limiter.host.Now() - t.enteredAt
}

// InUse returns how many credits the gateway had in use at a node when this call took its own, or zero.
func (t *Ticket) InUse(node base.NodeID) int {
	for _, need := range t.needs {
		if need.account.scope == NodeScope(node) {
			return need.inUse
		}
	}
	return 0
}

// Release returns the credits that the ticket holds, if any.
func (t *Ticket) Release() {
	if !t.holding {
		return
	}
	t.holding = false
	g := t.limiter
	now := g.host.Now()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.admitted.ended++
	g.giveBack(t, now)
}

// NoteLeaving says that the client has hung up, or is told to try another node.
func (t *Ticket) NoteLeaving() { t.leaving = true }

// NoteKeyedCommit says that the transaction has an idempotency key, so that its client can send it again at any time.
func (t *Ticket) NoteKeyedCommit() { t.keyed = true }

// remember keeps the transaction's age for its next try.
func (t *Ticket) remember() {
	g := t.limiter
	now := g.host.Now()
	if t.keyed { // its age counts even if it has been admitted at once
		t.recall(now)
		t.firstTry = earlier(t.firstTry, t.enteredAt)
	}
	t.lastEnded = now
	if t.firstTry == 0 {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.refusals.put(t.fingerprint, t.refused, now)
	g.departures.add(departure{t.fingerprint, t.firstTry, now}, t.leaving)
	g.expectsRetries.Store(true)
}

// End readies the ticket for the client's next transaction. answered says that the client has got an answer that it
// will not retry.
func (t *Ticket) End(answered bool) {
	t.Release()
	// The answer to a slow commit may find its client gone. The repeat must not wait through the backlog a second time.
	if answered && t.keyed && t.fingerprint > lastLocal && t.Age() > AnswerWithin+roomForQueues {
		t.NoteLeaving()
	}
	if (!answered || t.leaving) && t.identify != nil {
		t.remember()
	}
	t.keyed = false
	t.leaving = false
	t.admitted = false
	t.refused = refused{}
	t.shipping = shipping{}
	t.fingerprint = 0
	t.waited = 0
	t.enteredAt = 0
}
