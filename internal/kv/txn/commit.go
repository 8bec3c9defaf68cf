package txn

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/host"
	"regionfast/internal/base/probe"
	"regionfast/internal/kv"
	"regionfast/internal/kv/route"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
)

const (
	// maxAttempts bounds the tries at one commit. A transaction keeps its age, so it is soon the one that waits.
	maxAttempts = 12
	// grace is how long a cancelled commit goes on, to be able to say what happened: a few trips.
	grace = time.Second
	// largeAttempt is the size from which an attempt's prepares may be seconds apart with no fault, at 1 MB/s.
	largeAttempt = 1 << 20
	// slowAttempt is a little less than the time after which a record counts as abandoned.
	slowAttempt = 3 * time.Second
)

// Commit ends the transaction.
func (t *Txn) Commit(ctx context.Context) error {
	defer t.Rollback()
	if t.ended {
		return errors.New("the transaction has already ended")
	} else if t.bytes > t.c.cfg.Sizes.Transaction() {
		return kv.ErrTooLarge
	} else if err := t.takePlaces(); err != nil {
		return err
	} else if t.member != nil {
		return t.member.commit(ctx)
	} else if t.needsNoPrepare() {
		return t.Validate(ctx)
	}
	if err := t.markSharedPlaces(ctx); err != nil {
		return err
	}
	if err := t.lookUpKeyIfRepeatsAreCommon(ctx); err != nil {
		return err
	}
	if err := t.divide(ctx); err != nil {
		return err
	}
	for tries := 1; ; tries++ {
		err := t.guardedAttempt(ctx)
		fence, isFenced := errors.AsType[schemaChangedError](err)
		refused, showsRows := errors.AsType[*refusedDigests](err)
		switch {
		case err == nil:
			t.c.commits.Add(1)
			if t.key != nil {
				t.c.repeats.note(false)
			}
			t.end(func(e *entry) bool { return e.asked && !e.matters() }) // the outcome releases the others
			return nil
		case isFenced:
			err = t.options.Catalog.Refresh(ctx, fence.at)
		case err == errChanging && tries < maxAttempts:
			err = t.call(ctx, &route.Call{Request: rpc.Request{Kind: rpc.Await, Footprint: t.footprint().Outline()}}, func(rpc.Footprint, *rpc.Reply) error { return nil })
		case t.speculation != nil:
			return t.loseCommit(err)
		case showsRows:
			return t.loseToFailedTests(refused.conflicts)
		case t.options.Optimistic && (err == errBusy || err == errUnmet):
			t.c.wrongAssumptions.Add(1)
			return kv.ErrWrongAssumption
		case err == errBusy && tries < maxAttempts:
			t.c.retries.Add(1)
			err = t.lockAgain(ctx, tries)
		}
		if errors.Is(err, kv.ErrConflict) || errors.Is(err, kv.ErrDeadlock) {
			return t.explain(ctx, err)
		} else if err != nil {
			return err
		}
	}
}

func (e *entry) matters() bool { return e.put || e.known() || e.absent || e.exists || e.keepsShare() }

func (e *entry) keepsShare() bool { return e.mustRetain || e.retained }

// needsNoPrepare reports whether the transaction writes nothing, and has no assumption left to check.
func (t *Txn) needsNoPrepare() bool {
	needed := len(t.barriers) > 0
	t.entries.Scan(func(_ base.Key, e *entry) bool {
		needed = needed || e.put || e.delta != nil || t.options.Optimistic && e.reported() || e.peeked && e.forUpdate
		return !needed
	})
	return !needed
}

// footprint returns everything that the transaction relies on and does.
func (t *Txn) footprint() rpc.Footprint {
	part := rpc.Footprint{Items: make([]rpc.Item, 0, t.entries.Len()), SpanItems: append(t.windowReads(), t.scanned()...)}
	part.SpanItems = append(part.SpanItems, t.peekedSpanItems()...)
	for _, span := range t.barriers {
		part.SpanItems = append(part.SpanItems, rpc.SpanItem{Span: span, Barrier: true})
	}
	t.entries.Scan(func(key base.Key, e *entry) bool {
		if !e.matters() {
			return true
		}
		assert.That(e.delta == nil || !e.known(), "a change to %q would be lost", key)
		it := rpc.Item{Key: key, ReadAt: e.lockedAt, Absent: e.absent || e.known() && e.stored == nil}
		if e.read || e.mustRetain && !e.known() { // which a scan has shown
			it.ReadAt = t.snapshot
		}
		if e.peeked {
			it.Digest = rpc.DigestRow(e.stored)
		}
		if (e.ordersDraws() || e.delta != nil) && e.drewBehind != 0 {
			it.ReadAt = t.newestAllowed(e)
		}
		it.ForUpdate = e.forUpdate && t.speculation != nil
		it.Shares = e.keepsShare()
		switch {
		case e.put:
			it.Mode = rpc.Write
			it.Row = e.row
			if e.exists && !e.known() {
				it.Delta = &row.Delta{Tests: e.tests} // what an earlier change reported must still hold
			}
		case e.known() || e.absent || e.keepsShare():
			it.Mode = rpc.Read
		case e.delta == nil && len(e.tests) == 0:
			it.Mode = rpc.Exists
		default:
			it.Mode, it.Delta = rpc.Delta, e.pending()
		}
		part.Items = append(part.Items, it)
		return true
	})
	return part
}

// lockAgain queues for the rows that a prepare found busy, which a prepare itself may not do.
func (t *Txn) lockAgain(ctx context.Context, tries int) error {
	if tries > 1 {
		pause := time.Duration(t.c.cfg.Host.Random() % uint64(time.Duration(tries)*30*time.Millisecond))
		if err := host.Sleep(ctx, t.c.cfg.Host, pause); err != nil {
			return err
		}
	}
	var entries []*entry
	changes := map[*entry]*pendingDelta{}
	t.entries.Scan(func(_ base.Key, e *entry) bool {
		if e.put && e != t.key {
			entries = append(entries, e)
		} else if e.exists && !e.known() && !e.put {
			entries, changes[e] = append(entries, e), &pendingDelta{delta: e.pending()}
		}
		return true
	})
	if _, err := t.hold(ctx, entries, changes, kv.Wait); err != nil {
		return err
	}
	if slices.ContainsFunc(entries, func(e *entry) bool { return changes[e] != nil && !changes[e].granted }) {
		return errUnmet
	}
	if t.snapshot == 0 {
		return nil
	}
	t.fixed = false // it has read all that it will
	return t.advance(ctx)
}

// admitPrepares returns the call of the next attempt once it may be sent. The caller passes it to attempt, or else
// returns its credits.
func (t *Txn) admitPrepares(ctx context.Context) (*route.Call, error) {
	call := &route.Call{Signal: t.taskSignal(), Request: rpc.Request{Kind: rpc.Prepare, Footprint: t.footprint()}}
	return call, t.admit(ctx, call)
}

// attempt tries once to commit. Any error but ErrAmbiguous means that this attempt never will.
func (t *Txn) attempt(ctx context.Context, call *route.Call) error {
	c := t.c
	now, err := c.now(ctx)
	if err = cmp.Or(err, ctx.Err()); err != nil {
		call.ReturnCredits()
		return err
	}
	t.takeAge(now.Latest)
	a := c.newAttempt(t.attemptTime(now.Latest))
	whole := call.Footprint.Outline()
	call.Anchor = call.Footprint.First()
	call.AllKeys = whole.Pack()
	call.Owner = t.owner
	call.Txn = a.id
	call.Before = t.window.Before
	if t.options.Catalog != nil {
		call.Catalog = t.options.Catalog.ReadAt()
	}
	if len(t.barriers) > 0 {
		call.Flags = rpc.Urgent
	}
	if t.speculation != nil {
		call.Flags |= rpc.Speculative
	}
	if t.mayDeclineSpeculatively() {
		call.Flags |= rpc.ShowFailed
	}
	if t.isPlain() && c.cfg.Router.UsesProxies() {
		call.Flags |= rpc.ByProxy
	}
	path := call.Flags & rpc.ByProxy // the outcome takes the same
	var at base.Timestamp
	var firstRefusal error
	call.Each = func(_ rpc.Footprint, reply *rpc.Reply) error {
		if reply.Status == rpc.OK {
			at = max(at, reply.Time)
			return nil
		}
		firstRefusal = cmp.Or(firstRefusal, refusal(reply))
		if t.group == nil {
			return firstRefusal
		}
		// A group hears every range out. Otherwise it would learn of one range's outdated rows in each round.
		t.group.conflicts = append(t.group.conflicts, reply.Conflicts...)
		return nil
	}
	checkGrace := c.graceCheck(ctx)
	sentAt := c.cfg.Host.Now()
	call.Check = func() error {
		if call.Before != 0 && c.cfg.Host.Now()-sentAt > extendAfter {
			call.Before = t.extendWindow() // for the copies that are yet to be sent
		}
		if errors.Is(context.Cause(ctx), kv.ErrClientGone) {
			// Nobody waits for an early answer. Giving up would mean asking every range for the outcome, and perhaps
			// aborting what the client is about to send again.
			return nil
		}
		return checkGrace()
	}

	err = t.sendPrepares(call)
	err = cmp.Or(firstRefusal, err)
	refused := firstRefusal != nil
	failed := refused || err != nil && call.Undelivered()
	if refused {
		if forgotten := c.checkRemembered(a.id); forgotten != nil {
			failed = false
			err = forgotten
		}
	}
	if failed {
		a.finished.Store(true)
		// Sent before the next attempt's prepares, which would otherwise run into this one's records.
		abort := rpc.Request{Kind: rpc.Resolve, Flags: path, Txn: a.id, Footprint: whole}
		c.cfg.Router.Post(abort)
		// And until it arrives: a lease that is moving turns it away, and recovery would leave the rows waiting for seconds.
		c.cfg.Host.Go(func() { _ = c.send(abort, nil) })
		if c.cfg.Router.MayOvertake(call) {
			probe.Hit("an abort may overtake its prepare")
			c.cfg.Host.Go(func() { c.abortAheadOfPrepare(abort) })
		}
		return err
	}
	if err == nil {
		err = c.waitPast(c.life, t.signal, at)
	}
	if err != nil {
		probe.Hit("a gateway cannot tell its commit's outcome")
		c.ambiguous.Add(1)
		c.cfg.Host.Go(func() { c.finish(a, whole, nil) })
		return fmt.Errorf("%w: %v", kv.ErrAmbiguous, err)
	}
	t.committedAt = at
	t.announceCommit(a, whole, call)
	return t.readDeferredRows(ctx, base.Version{Time: at, Txn: a.id})
}

// graceCheck returns a route.Call.Check that fails once ctx has been done for longer than grace.
func (c *Coordinator) graceCheck(ctx context.Context) func() error {
	var cancelledAt time.Duration
	return func() error {
		if ctx.Err() != nil && cancelledAt == 0 {
			cancelledAt = c.cfg.Host.Now()
		} else if cancelledAt != 0 && c.cfg.Host.Now()-cancelledAt > grace {
			return ctx.Err()
		}
		return nil
	}
}

// sendPrepares makes the call of an attempt. A large attempt's first record may be taken for abandoned before its last
// prepare has been encoded or has arrived. A recovery would abort it, and every further attempt alike. So after one slow
// attempt, this node starts none until the call has ended, which has a time limit of its own. The first attempt is not
// spared: its prepare may be lost, and its other rows would then be held until that is sent again.
func (t *Txn) sendPrepares(call *route.Call) error {
	c := t.c
	if t.slowToPrepare {
		c.mu.Lock()
		c.sending[call.Txn] = true
		c.mu.Unlock()
		defer func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			delete(c.sending, call.Txn)
		}()
	}
	began := c.cfg.Host.Now()
	err := c.cfg.Router.Do(c.life, call)
	if t.bytes >= largeAttempt && c.cfg.Host.Now()-began >= slowAttempt {
		t.slowToPrepare = true
	}
	return err
}

// abortAheadOfPrepare aborts an attempt whose prepares may arrive later. A range that has no record forgets a plain
// abort, and the late record would hold its rows until a recovery. After a QueryTxn that range takes no record.
func (c *Coordinator) abortAheadOfPrepare(abort rpc.Request) {
	_ = c.send(rpc.Request{Kind: rpc.QueryTxn, Txn: abort.Txn, Footprint: abort.Footprint}, nil)
	_ = c.send(abort, nil) // if either fails, recovery settles what is left
}

// isPlain reports whether the transaction is small and optimistic, and has taken no lock. Then no writer is likely to be
// queued behind it, so its messages may take a little longer in order to share packets.
func (t *Txn) isPlain() bool {
	const maxPlainKeys, maxPlainBytes = 64, 32 << 10
	return t.options.Optimistic && !t.askedLocks && t.speculation == nil && len(t.barriers) == 0 &&
		t.entries.Len() <= maxPlainKeys && t.bytes <= maxPlainBytes
}

// announceCommit sends the outcome to the participants of a prepare, and does not wait for them. It is on its way
// before the client's next transaction can be, which would otherwise meet these records.
func (t *Txn) announceCommit(a *attempt, whole rpc.Footprint, prepare *route.Call) {
	c := t.c
	at := t.committedAt
	call := &route.Call{
		Request: rpc.Request{Kind: rpc.Resolve, Flags: prepare.Flags & rpc.ByProxy, Txn: a.id, Time: at, Footprint: whole},
		Ranges:  prepare.Ranges, RangesNews: prepare.RangesNews, Unhurried: t.isPlain(),
	}
	c.cfg.Router.Deliver(c.life, call, func(err error) {
		if err == nil || c.isSwept(at) {
			a.finished.Store(true)
		} else {
			c.finish(a, call.Footprint, new(at))
		}
	})
}

// finish tells the participants the outcome, which it first finds out if that is nil. It never gives up: until
// all have applied a commit, the others must remember it.
func (c *Coordinator) finish(a *attempt, whole rpc.Footprint, outcome *base.Timestamp) {
	var flags rpc.Flags
	for c.life.Err() == nil {
		if outcome == nil {
			if at, err := c.findOut(a.id, whole); err == nil {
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
func (c *Coordinator) isSwept(outcome base.Timestamp) bool {
	return outcome != 0 && outcome <= c.Sweeps().Swept
}

// send makes a call from a background task.
func (c *Coordinator) send(request rpc.Request, each func(rpc.Footprint, *rpc.Reply) error) error {
	return c.cfg.Router.Do(c.life, &route.Call{Request: request, Signal: c.cfg.Host.NewSignal(), Each: each})
}
