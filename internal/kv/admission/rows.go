package admission

import (
	"context"
	"maps"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
)

// A transaction that is shipped to the executor of hot rows needs a credit too. The executor cannot grant those, since
// its limit is one core for each row, and it learns a transaction's rows only by running it. So it names the row for
// which it has refused a shipment, or has kept it long in a queue. That row is then short, and gets an account here.
// Each such sign costs the account a credit, and several timely answers earn it one. The excess then waits at the
// gateways, oldest first, and costs the executor nothing.
//
// A shipment that is not known to use a short row takes its credit from one more account, for the executor as a whole.
// Only a shortage that is no row's narrows that.
//
// How long an answer takes says nothing. It may have waited for a lock or the network, and fewer shipments would make
// neither any quicker. So a slow shipment gives its credits back, unless the executor says that it is short.

const (
	// answersPerCredit timely answers earn a credit. So under overload the executor refuses one shipment in nine, which
	// shows that its queue is full, and costs it little.
	answersPerCredit = 8
	// The executor's account allows at least fewShipments, so a small pool is never held back here. The short rows divide
	// as many among them, down to fewestForRow each. With fewer, a row's rare turns at its lock would go nearly unused.
	fewShipments, fewestForRow = 48, 6
	// aimedQueueing is the wait at the executor towards which longer ones narrow an account. aroundQueueing is about
	// how long a shipment takes besides: a trip, and two rounds of commits.
	aimedQueueing, aroundQueueing = 200 * time.Millisecond, 300 * time.Millisecond
	// maxShortRows bounds the accounts. An executor with more busy rows than that is short as a whole.
	maxShortRows = 256
)

// Holdup is a kv.Holdup. Queued is zero unless it is an overload.
type Holdup struct {
	Row     base.Key
	Queued  time.Duration
	Refused bool
}

// rows is a gateway's credits for shipments. The limiter's mutex guards the accounts, and the replacing of short.
type rows struct {
	executor rowAccount
	short    atomic.Pointer[map[Scope]*rowAccount] // never modified, so that a run can look at it freely; or nil
}

// rowAccount is the credits for the shipments that use one row, or for all the others.
type rowAccount struct {
	account

	// The members of a group are answered together. So the signs from all that was under way at one time are one sign
	// of overload, and not hundreds.
	signSince time.Duration // when the latest such sign began
	signFrom  int           // the account's width at that time

	openedAt  time.Duration
	refusedAt time.Duration // when the executor last refused a shipment, or zero
}

// shipping is a ticket's latest shipment.
type shipping struct {
	through *rowAccount // that it has its credit in
	sentAt  time.Duration
	scouted bool // see ShouldScout
}

func scopeOfRow(key base.Key) Scope { return RowScope(xxhash.Sum64String(string(key))) }

func (r *rows) all() map[Scope]*rowAccount {
	if short := r.short.Load(); short != nil {
		return *short
	}
	return nil
}

// open returns the account of a row that has shown a sign of overload, or the executor's if there is no room for it.
// The row's shipments that are under way have their credits there, so that is how wide a new account begins.
func (r *rows) open(row Scope, now time.Duration) *rowAccount {
	if a := r.all()[row]; a != nil {
		return a
	} else if len(r.all()) >= maxShortRows {
		return &r.executor
	}
	a := &rowAccount{account: account{scope: row, limit: unlimited}, openedAt: now}
	a.narrowTo(max(r.executor.inUse, fewShipments), now)
	short := map[Scope]*rowAccount{row: a}
	maps.Copy(short, r.all())
	r.short.Store(&short)
	return a
}

// closeLapsed forgets the rows that are no longer short. Credits that are still out are returned to nobody.
func (r *rows) closeLapsed(now time.Duration) {
	if r.all() == nil {
		return
	}
	short := maps.Clone(r.all())
	maps.DeleteFunc(short, func(_ Scope, a *rowAccount) bool { return !a.ceiling.applies(now) && len(a.waiting) == 0 })
	if len(short) == 0 {
		r.short.Store(nil)
	} else if len(short) < len(r.all()) {
		r.short.Store(&short)
	}
}

// noteTimely widens the account. A narrow one gains fewShipments credits in each round of answers, or an eighth of that
// while the executor refuses shipments. So it is soon open again after a lock or a failover, and catches up with those of
// other gateways.
func (a *rowAccount) noteTimely(now time.Duration) {
	c := &a.ceiling
	gain := fewShipments
	if a.refusedAt != 0 && now-a.refusedAt < CreditLife {
		gain /= answersPerCredit
	}
	needed := min(answersPerCredit, c.limit/gain)
	c.timely++
	if c.timely >= needed {
		c.timely = 0
		c.limit++
	}
	// A ceiling stays for as long as it holds shipments back. If it ended, the whole backlog would be shipped at
	// once, and the account would be narrowed again.
	if c.applies(now) && a.inUse >= c.limit/2 {
		c.cutAt = now
	}
}

// noteHoldup narrows an account by one. Halving it at once, as ceiling.note does, would leave the row idle for a
// while. One sign takes it no further than would have made the wait short enough, and to no less than half. Only a
// shipment that was sent after that can narrow it further.
func (r *rows) noteHoldup(a *rowAccount, held Holdup, sent, now time.Duration) {
	least := fewShipments
	if a.isOfRow() {
		least = max(fewShipments/max(len(r.all()), 1), fewestForRow)
	}
	width := a.width(now)
	if sent >= a.signSince {
		a.signSince = now
		a.signFrom = width
	}
	kept := 0.5
	if held.Refused {
		a.refusedAt = now
	} else {
		kept = max(kept, (aimedQueueing+aroundQueueing).Seconds()/(held.Queued+aroundQueueing).Seconds())
	}
	if a.ceiling.applies(now) {
		least = min(least, a.ceiling.limit)
	}
	if width > int(float64(a.signFrom)*kept) {
		a.narrowTo(max(width-1, least), now)
	}
}

func (a *rowAccount) isOfRow() bool { return a.scope != RowScope(0) }

// width returns how many shipments the account lets through at once just now.
func (a *rowAccount) width(now time.Duration) int {
	switch {
	case !a.ceiling.applies(now):
		return a.inUse
	case a.isOfRow() && now-a.openedAt < CreditLife: // some of the row's shipments are not counted here yet
		return a.ceiling.limit
	}
	return min(a.inUse, a.ceiling.limit)
}

func (a *rowAccount) narrowTo(width int, now time.Duration) {
	a.ceiling.limit = width
	a.ceiling.cutAt = now
}

// HasShortRows reports whether any row is short at the executor. It takes no mutex.
func (g *Limiter) HasShortRows() bool { return g.rows.short.Load() != nil }

// NoteRow takes a key that the transaction uses. If it is shipped, it needs a credit for the first that is short.
func (t *Ticket) NoteRow(key base.Key) {
	if row := scopeOfRow(key); t.shortRow() == nil && t.limiter.rows.all()[row] != nil {
		t.row = row
	}
}

// shortRow returns the account of a short row that the transaction is known to use, or nil.
func (t *Ticket) shortRow() *rowAccount { return t.limiter.rows.all()[t.row] }

// ShouldScout is as in kv.Ticket. Without such a run a short row's newcomers would pass its backlog, and the executor
// would have to refuse them.
func (t *Ticket) ShouldScout() bool {
	should := !t.shipping.scouted && t.limiter.HasShortRows() && t.shortRow() == nil
	t.shipping.scouted = true
	return should
}

// BeginShipment waits for a credit for one shipment. Unless it fails, the caller then calls EndShipment.
func (t *Ticket) BeginShipment(ctx context.Context) error {
	through := t.shortRow()
	if through == nil {
		through = &t.limiter.rows.executor
	}
	if err := t.takeFor(ctx, through); err != nil {
		return err
	}
	g := t.limiter
	t.shipping.through = through
	t.shipping.sentAt = g.host.Now()
	g.mu.Lock()
	defer g.mu.Unlock()
	t.isShipped = true
	return nil
}

// NoteRunning takes the executor's word that a shipment is still there after CreditLife. If the executor is short, that
// is a sign like any other, and may come long before any answer does. If not, the shipment waits for something else.
func (t *Ticket) NoteRunning(held Holdup) {
	g := t.limiter
	now := g.host.Now()
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case !t.holdsNeeds:
	case held.Queued == 0:
		t.shipping.through.noteTimely(now)
		g.giveBack(t, now)
	default:
		g.rows.noteHoldup(t.shipping.through, held, t.shipping.sentAt, now)
	}
}

// takeFor gets a credit in one account for shipments, unless the ticket has that already.
func (t *Ticket) takeFor(ctx context.Context, a *rowAccount) error {
	g := t.limiter
	g.mu.Lock()
	if t.holdsNeeds && len(t.needs) == 1 && t.needs[0].account == &a.account {
		g.mu.Unlock()
		return nil
	}
	t.clearNeeds()
	t.needs = append(t.needs, need{account: &a.account})
	return t.takeOrWait(ctx, false)
}

// EndShipment returns a shipment's credit, and takes what the executor has said of it.
func (t *Ticket) EndShipment(ctx context.Context, held Holdup) {
	g := t.limiter
	through, sentAt := t.shipping.through, t.shipping.sentAt
	if held.Refused && t.isNarrow(through) {
		// Nothing else would keep a gateway beside the executor from having thousands refused there in each second.
		_ = host.Sleep(ctx, g.host, max(sentAt+aimedQueueing-g.host.Now(), 0))
	}
	now := g.host.Now()
	g.mu.Lock()
	switch {
	case !held.Refused && held.Queued == 0:
		through.noteTimely(now)
	case held.Row == "":
		g.rows.noteHoldup(through, held, sentAt, now)
	default:
		t.row = scopeOfRow(held.Row)
		g.rows.noteHoldup(g.rows.open(t.row, now), held, sentAt, now)
	}
	t.isShipped = false
	t.holding = false
	g.admitted.ended += 3 // a shipment is a trip, and up to two rounds of commits
	g.giveBack(t, now)
	g.mu.Unlock()
	if held.Refused {
		t.PaceRefusal(ctx, now-sentAt)
	}
}

func (t *Ticket) isNarrow(a *rowAccount) bool {
	g := t.limiter
	g.mu.Lock()
	defer g.mu.Unlock()
	return a.ceiling.applies(g.host.Now()) && a.ceiling.limit <= fewShipments
}
