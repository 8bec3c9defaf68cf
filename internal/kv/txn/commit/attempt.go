package commit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/host"
	"regionfast/internal/base/latency"
	"regionfast/internal/base/probe"
	"regionfast/internal/kv"
	"regionfast/internal/kv/route"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/txn/refusal"
)

const (
	// Grace is how long a cancelled commit goes on, to be able to say what happened: a few trips.
	Grace = time.Second
	// An attempt that has taken extendAfter is waiting for a failover or the like, and has its window extended.
	extendAfter = 300 * time.Millisecond
	// largeAttempt is the size from which an attempt's prepares may be seconds apart with no fault, at 1 MB/s.
	largeAttempt = 1 << 20
	// slowAttempt is a little less than the time after which a record counts as abandoned.
	slowAttempt = 3 * time.Second
)

// Terms is what an attempt needs to know beside its footprint.
type Terms struct {
	// Owner is the id under which the transaction locks, and so its age. If that is zero, Commit sets it.
	Owner *base.TxnID
	// Catalog is nil for a footprint that relies on no cached catalog.
	Catalog kv.Catalog
	// Began is a moment after the transaction began. It commits above all that was acknowledged by then.
	Began base.Moment
	// MayAttest says that the caller makes another attempt after refusal.ErrUnattested.
	MayAttest bool

	// The commit's timestamp is above After, and below Before unless that is zero. Extender is then asked for a later
	// end when the attempt is late.
	After, Before base.Timestamp
	Extender      kv.Extender
	// Exact, if not zero, is the timestamp of every record. A range that needs a higher one refuses it as late.
	Exact base.Timestamp
	// Reserved says that Exact may be past, since the owner has a Reservation.
	Reserved bool

	Bytes   int  // of the footprint's keys and rows
	WasSlow bool // an earlier attempt of the transaction had Result.Slow
	// Plain says that no writer is likely to be queued behind it, so its messages may wait a little to share packets.
	Plain bool
	// HearsAll has the attempt wait for every range's answer, and not end at the first refusal.
	HearsAll bool
}

// Result is what an attempt has found out. Only Version needs it to have committed.
type Result struct {
	Version   base.Version   // of its writes; the timestamp is past
	Conflicts []rpc.Conflict // that all the ranges have named, with Terms.HearsAll
	Slow      bool           // it was large and slow: see sendPrepares
	Unsent    bool           // its exact timestamp was past before it could be sent
}

// answers is what the ranges have said to an attempt's prepares.
type answers struct {
	at           base.Timestamp // the highest of the records' timestamps
	firstRefusal error
	conflicts    []rpc.Conflict
	attestations int
}

// Commit makes one attempt. The call is an rpc.Prepare with a footprint, a signal and the flags of its transaction, and
// may have been admitted. Any error but kv.ErrAmbiguous means that this attempt never will commit.
func (c *Committer) Commit(ctx context.Context, call *route.Call, terms Terms) (result Result, err error) {
	assert.That(terms.Began != 0, "an attempt does not say when its transaction began")
	witnessed := c.cfg.Clock.Witnessed(terms.Began) // before the clock is read
	now, err := c.Now(ctx)
	if err == nil && terms.Exact != 0 && (terms.Exact <= terms.After || terms.Exact <= now.Latest && !terms.Reserved) {
		err = refusal.ErrLate
		result.Unsent = true
		call.LeaveCredits() // for the next run; whoever waits for them is as late, and would pass them on too
	}
	if err = cmp.Or(err, ctx.Err()); err != nil {
		call.ReturnCredits()
		return result, err
	}
	if terms.Owner.Time == 0 {
		*terms.Owner = c.NewID(now.Latest, 0)
	}
	if terms.Reserved {
		terms.After = terms.Exact // so that its version is above all others of that timestamp, which it has read
	} else if terms.Exact != 0 {
		terms.After = 0 // the ids of this gateway's later attempts are not to lie ahead too
	}
	a := c.newAttempt(max(now.Latest, terms.After+1))
	mayAttest := !witnessed && terms.allowAttestations()
	hasTwoAttestations := mayAttest && c.addAttestations(call, terms.Exact != 0)
	attested := hasTwoAttestations || mayAttest && terms.Exact == 0 && c.addFarAttestation(call)
	signal := call.Signal
	// Only a commit that is known at once goes on to use this call. Otherwise it is never freed, so whole lasts.
	outcome := route.NewCall(rpc.Resolve)
	outcome.Footprint = call.OutlineIn(outcome.Room(len(call.Items)))
	whole := outcome.Footprint
	call.Anchor = anchorOf(call.Footprint)
	call.SetAllKeys(&outcome.Footprint)
	call.Owner = *terms.Owner
	call.Txn = a.id
	call.Time = terms.Exact
	call.Before = terms.Before
	if terms.Catalog != nil {
		call.Catalog = terms.Catalog.ReadAt()
	}
	if terms.Plain && c.cfg.Router.UsesProxies() {
		call.Flags |= rpc.ByProxy
	}
	path := call.Flags & rpc.ByProxy // the outcome takes the same
	var heard answers
	watch := watch{ctx: ctx, extender: terms.Extender, grace: graceTimer{host: c.cfg.Host}, sentAt: c.cfg.Host.Now()}
	handlers := route.Handlers{
		Each: func(share rpc.Footprint, reply *rpc.Reply) error {
			heard.attestations += len(share.Attestations())
			return heard.note(share, reply, terms.HearsAll)
		},
		Check: func() error {
			if attested && heard.attestations < len(call.Attestations()) {
				c.noteAwaitedAttestation(call, watch.sentAt)
			}
			if call.HasAttesters() {
				c.replaceAttesters(call, terms.Began, &watch.awaitsRound)
			}
			return watch.check(call)
		},
	}
	if hasTwoAttestations {
		// Only what follows a refusal needs this round, and that asks again if it has failed. A commit outlasts it.
		handlers.AfterSending = func() { _ = c.cfg.Clock.Witness(ctx, terms.Began) }
	} else if !witnessed && !attested {
		// The highest record gives the timestamp, so only one need wait for the witnesses. The others travel meanwhile.
		handlers.MayAttest = terms.allowAttestations() && terms.Exact == 0
		handlers.BeforeLast = func() error {
			present, err := c.WitnessedNow(ctx, terms.Began)
			call.NotBefore = present.Latest
			return err
		}
	}

	wait := latency.Begin(ctx, latency.Prepare) // the call outlasts ctx, and so cannot count this itself
	result.Slow, err = c.sendPrepares(call, handlers, terms.Bytes, terms.WasSlow)
	wait.End(call.Awaited())
	result.Conflicts = heard.conflicts
	err = cmp.Or(heard.firstRefusal, err)
	refused := heard.firstRefusal != nil
	failed := refused || err != nil && call.Undelivered()
	if refused {
		if forgotten := c.checkRemembered(call); forgotten != nil {
			failed = false
			err = forgotten
		}
	}
	if failed {
		a.finished.Store(true)
		c.abort(rpc.Request{Kind: rpc.Resolve, Flags: path, Txn: a.id, Footprint: whole}, call)
		if attested && err == refusal.ErrUnattested {
			c.cfg.Attesters.Missed(pairOf(call), 0)
		}
		if refused {
			err = cmp.Or(kv.Witness(ctx, c.cfg.Clock, terms.Began), err)
		}
		return result, err
	}
	if err == nil {
		wait = latency.Begin(ctx, latency.Clock)
		err = c.WaitPast(c.life, signal, heard.at)
		wait.End(0)
	}
	if err != nil {
		probe.Hit("a gateway cannot tell its commit's outcome")
		c.ambiguous.Add(1)
		c.cfg.Host.Go(func() { c.finish(a, whole, nil) })
		return result, fmt.Errorf("%w: %v", kv.ErrAmbiguous, err)
	}
	assert.That(heard.attestations+call.NamedAttesters() >= 2 || c.cfg.Clock.Witnessed(terms.Began),
		"a commit has had too few witnesses")
	assert.That(terms.Exact == 0 || heard.at == terms.Exact, "an exact commit has another timestamp")
	assert.That(terms.Exact != 0 || heard.at > terms.After, "a transaction commits at or below what it has seen")
	result.Version = base.Version{Time: heard.at, Txn: a.id}
	c.announceCommit(a, heard.at, outcome, call, terms.Plain)
	return result, nil
}

// note takes one range's answer, and returns an error if the attempt is to wait for no other.
func (a *answers) note(share rpc.Footprint, reply *rpc.Reply, hearsAll bool) error {
	if reply.Status == rpc.OK {
		a.at = max(a.at, reply.Time)
		return nil
	}
	a.firstRefusal = cmp.Or(a.firstRefusal, refusalOf(share, reply))
	if !hearsAll {
		return a.firstRefusal
	}
	a.conflicts = append(a.conflicts, reply.Conflicts...)
	return nil
}

// watch extends the window of an attempt, and ends its call some time after ctx.
type watch struct {
	ctx      context.Context
	extender kv.Extender
	grace    graceTimer
	sentAt   time.Duration

	awaitsRound bool // see replaceAttesters
}

func (w *watch) check(call *route.Call) error {
	if call.Before != 0 && w.grace.host.Now()-w.sentAt > extendAfter {
		call.Before = w.extender.Extend() // for the copies that are yet to be sent
	}
	if errors.Is(context.Cause(w.ctx), kv.ErrClientGone) {
		// Nobody waits for an early answer. Giving up would mean asking every range for the outcome, and perhaps
		// aborting what the client is about to send again.
		return nil
	}
	return w.grace.check(w.ctx)
}

// GraceCheck returns a route.Handlers.Check that fails once ctx has been done for longer than Grace.
func (c *Committer) GraceCheck(ctx context.Context) func() error {
	grace := graceTimer{host: c.cfg.Host}
	return func() error { return grace.check(ctx) }
}

// graceTimer measures how long a context has been done.
type graceTimer struct {
	host        host.Host
	cancelledAt time.Duration
}

func (g *graceTimer) check(ctx context.Context) error {
	if ctx.Err() != nil && g.cancelledAt == 0 {
		g.cancelledAt = g.host.Now()
	} else if g.cancelledAt != 0 && g.host.Now()-g.cancelledAt > Grace {
		return ctx.Err()
	}
	return nil
}

// sendPrepares makes the call of an attempt. A large attempt's first record may be taken for abandoned before its last
// prepare has been encoded or has arrived. A recovery would abort it, and every further attempt alike. So after one
// slow attempt, this node starts none until the call has ended, which has a time limit of its own. Other leaseholders
// are told that limit. The first attempt is not spared: its prepare may be lost, and its other rows would then be held
// until that is sent again.
func (c *Committer) sendPrepares(
	call *route.Call, handlers route.Handlers, bytes int, wasSlow bool,
) (slow bool, err error) {
	if wasSlow {
		call.Allowance = route.CallTimeout + call.ExtraTime()
		c.mu.Lock()
		c.sending[call.Txn] = true
		c.mu.Unlock()
		defer func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			delete(c.sending, call.Txn)
		}()
	}
	if bytes < largeAttempt {
		return false, c.cfg.Router.Do(c.life, call, handlers)
	}
	began := c.cfg.Host.Now()
	err = c.cfg.Router.Do(c.life, call, handlers)
	return c.cfg.Host.Now()-began >= slowAttempt, err
}

// abort sends the outcome of an attempt that has failed to the participants of its prepare.
func (c *Committer) abort(abort rpc.Request, prepare *route.Call) {
	// Sent before the next attempt's prepares, which would otherwise run into this one's records.
	c.cfg.Router.Post(abort)
	// And until it arrives: a lease that is moving turns it away, and recovery would leave the rows waiting for
	// seconds.
	c.cfg.Host.Go(func() { _ = c.send(abort, nil) })
	if c.cfg.Router.MayOvertake(prepare) {
		probe.Hit("an abort may overtake its prepare")
		c.cfg.Host.Go(func() { c.abortAheadOfPrepare(abort) })
	}
}

// abortAheadOfPrepare aborts an attempt whose prepares may arrive later. A range that has no record forgets a plain
// abort, and the late record would hold its rows until a recovery. After a QueryTxn that range takes no record.
func (c *Committer) abortAheadOfPrepare(abort rpc.Request) {
	_ = c.send(rpc.Request{Kind: rpc.QueryTxn, Txn: abort.Txn, Footprint: abort.Footprint}, nil)
	_ = c.send(abort, nil) // if either fails, recovery settles what is left
}

// announceCommit sends the outcome to the participants of a prepare, and does not wait for them. It is on its way
// before the client's next transaction can be, which would otherwise meet these records.
func (c *Committer) announceCommit(a *attempt, at base.Timestamp, outcome, prepare *route.Call, plain bool) {
	outcome.Flags = prepare.Flags & rpc.ByProxy
	outcome.Txn = a.id
	outcome.Time = at
	outcome.Unhurried = plain
	outcome.Follow(prepare)
	c.cfg.Router.Deliver(c.life, outcome, a)
}

// Delivered is as in route.Sender, for the call of announceCommit.
func (a *attempt) Delivered(outcome *route.Call, err error) {
	if c := a.committer; err == nil || c.isSwept(outcome.Time) {
		a.finished.Store(true)
	} else {
		c.finish(a, outcome.Footprint, new(outcome.Time))
	}
	outcome.Free()
}

// finish tells the participants the outcome, which it first finds out if that is nil. It never gives up: until
// all have applied a commit, the others must remember it.
func (c *Committer) finish(a *attempt, whole rpc.Footprint, outcome *base.Timestamp) {
	var flags rpc.Flags
	for c.life.Err() == nil {
		if outcome == nil {
			if at, err := c.findOut(a.id, whole, 0); err == nil {
				outcome = &at
				if at == 0 {
					flags = rpc.Recovered // it may only have been swept
				}
			}
			continue
		}
		resolve := rpc.Request{Kind: rpc.Resolve, Flags: flags, Txn: a.id, Time: *outcome, Footprint: whole}
		if c.send(resolve, nil) == nil || c.isSwept(*outcome) {
			a.finished.Store(true)
			return
		}
	}
}

// isSwept reports whether an outcome is a commit that a sweep has found applied everywhere.
func (c *Committer) isSwept(outcome base.Timestamp) bool {
	return outcome != 0 && outcome <= c.Sweeps().Swept
}
