package txn

import (
	"context"
	"errors"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/kv/diskuse"
	"regionfast/internal/kv/route"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/txn/buffer"
	"regionfast/internal/kv/txn/commit"
	"regionfast/internal/kv/txn/refusal"
)

const (
	// maxAttempts bounds the tries at one commit. A transaction keeps its age, so it is soon the one that waits.
	maxAttempts = 12
)

// attempts is what a transaction keeps of its attempts to commit alone.
type attempts struct {
	window      kv.Window      // of the latest
	committedAt base.Timestamp // once that is known, and past
	wasUnsent   bool           // see commit.Result
	wasSlow     bool           // see commit.Terms

	leased      *leasedReads // that the latest has left out, or nil
	shunsLeases bool         // one has been too late for them
}

// WillPrepare is as in kv.Validation.
func (t *Txn) WillPrepare() bool { return !t.buf.NeedsNoPrepare(t.mode.Assumes()) }

// Commit ends the transaction.
func (t *Txn) Commit(ctx context.Context) error {
	defer t.Rollback()
	t.isOver = true
	if t.ended {
		return errors.New("the transaction has already ended")
	} else if t.presumed.failure != nil {
		return t.presumed.failure
	} else if offer := t.options.Speculation; offer != nil && offer.Scouts && t.hasPeeked {
		return kv.ErrScouted
	} else if t.buf.Bytes > t.c.cfg.Sizes.Transaction() {
		return kv.ErrTooLarge
	} else if err := t.awaitStores(ctx); err != nil {
		return err
	} else if err := t.takePlaces(); err != nil {
		return err
	} else if t.isMember() && t.shouldReturn() {
		return kv.ErrCommutes
	} else if t.isMember() {
		return t.CommitInGroup(ctx)
	} else if err := t.awaitDraws(ctx); err != nil {
		return err
	} else if !t.WillPrepare() {
		return t.commitWithoutWrites(ctx)
	}
	if err := t.markSharedPlaces(ctx); err != nil {
		return err
	}
	if t.job != nil { // a reserved timestamp cannot rise to that of the witnesses, so the guard must know their time
		if err := kv.Witness(ctx, t.c.cfg.Clock, t.lastAsked()); err != nil {
			return err
		}
	}
	if t.claims.exact == 0 || t.options.Ticket == nil {
		defer t.returnCredits()
	}
	if t.claims.exact == 0 { // or that trip would make it late, and lengthen the lead of all others
		if err := t.lookUpKeyIfRepeatsAreCommon(ctx); err != nil {
			return err
		}
	}
	if err := t.divide(ctx); err != nil {
		return err
	}
	for tries := 1; ; tries++ {
		err := t.guardedAttempt(ctx)
		if err != nil && t.job != nil {
			if err = t.afterJobAttempt(err); err == nil {
				continue
			}
		}
		if err != nil && !errors.Is(err, kv.ErrAmbiguous) && t.attempts.committedAt == 0 {
			mayHelp, placesErr := t.takeSparedPlaces()
			if placesErr != nil {
				return placesErr
			} else if mayHelp && err == kv.ErrConflict {
				continue
			}
		}
		fence, isFenced := errors.AsType[refusal.SchemaChanged](err)
		refused, showsRows := errors.AsType[*refusal.Digests](err)
		switch {
		case err == nil:
			t.c.commits.Add(1)
			if t.claims.exact != 0 {
				t.c.exactCommits.Add(1)
				t.c.cfg.Limiter.NoteExact(false)
				t.c.lead.noteHit(t.claims.lead, t.c.cfg.Host.Now())
			}
			if t.attempts.leased != nil {
				t.c.leasedCommits.Add(1)
			}
			if t.key != nil {
				t.c.heat.Repeats.Note(false)
			}
			t.end(func(e *buffer.Entry) bool { return e.Asked && !e.Matters() }) // the outcome releases the others
			return nil
		case err == refusal.ErrUnattested: // the transaction has been witnessed by now
			continue
		case isFenced:
			err = t.options.Catalog.Refresh(ctx, fence.At)
		case err == refusal.ErrChanging && tries < maxAttempts:
			await := route.NewCall(rpc.Await)
			await.Footprint = t.footprint(await).Outline()
			err = t.call(ctx, await, func(rpc.Footprint, *rpc.Reply) error { return nil })
		case t.claims.exact != 0 && (err == refusal.ErrLate || err == refusal.ErrBusy):
			return t.loseExactly(ctx, err == refusal.ErrLate)
		case err == refusal.ErrLate && t.attempts.leased != nil:
			t.attempts.shunsLeases = true
			continue
		case showsRows && t.buf.Blocks() != nil:
			return occupied(refused.Conflicts)
		case t.hasPeeked:
			return t.loseCommit(err)
		case showsRows:
			return t.loseToFailedTests(refused.Conflicts)
		case t.mode.Assumes() && (err == refusal.ErrBusy || err == refusal.ErrUnmet):
			t.c.wrongAssumptions.Add(1)
			return kv.ErrWrongAssumption
		case err == refusal.ErrBusy && tries < maxAttempts:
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

// footprint returns everything that the transaction relies on and does, in the memory of a call.
func (t *Txn) footprint(call *route.Call) rpc.Footprint {
	part := t.buf.Footprint(t.view.snapshot, t.windowReads(), call.Room(t.buf.Len()))
	if t.job != nil {
		return t.jobFootprint(part)
	}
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
	if err := t.lockPresumed(ctx, false); err != nil {
		return err
	}
	var entries []*buffer.Entry
	changes := map[*buffer.Entry]*pendingDelta{}
	t.buf.Scan(func(_ base.Key, e *buffer.Entry) bool {
		if e.Put && (e != t.key || tries > 1) { // a key that stays busy may be behind a fence
			entries = append(entries, e)
		} else if e.Exists && !e.Known() && !e.Put {
			entries, changes[e] = append(entries, e), &pendingDelta{delta: e.Pending()}
		}
		return true
	})
	if _, err := t.hold(ctx, entries, changes, kv.Wait); err != nil {
		return err
	}
	if slices.ContainsFunc(entries, func(e *buffer.Entry) bool { return changes[e] != nil && !changes[e].granted }) {
		return refusal.ErrUnmet
	}
	if t.view.snapshot == 0 {
		return nil
	}
	t.view.fixed = false // it has read all that it will
	return t.advance(ctx)
}

// admitPrepares returns the call of the next attempt once it may be sent. The caller passes it to attempt, or else
// returns its credits.
func (t *Txn) admitPrepares(ctx context.Context) (*route.Call, error) {
	call := route.NewCall(rpc.Prepare)
	call.Signal = t.taskSignal()
	call.Warmer = t
	call.Footprint = t.footprint(call)
	t.c.cfg.Router.WarmFor(call.Footprint)
	t.leaveOutLeasedReads(ctx, call)
	return call, t.admit(ctx, call)
}

// awaitRoomForPrepares waits as an attempt would before it is sent, and leaves the credits with the ticket.
func (t *Txn) awaitRoomForPrepares(ctx context.Context) error {
	call, err := t.admitPrepares(ctx)
	call.LeaveCredits()
	call.Free()
	return err
}

// attempt tries once to commit, and frees the call. Any error but ErrAmbiguous means that this attempt never will.
func (t *Txn) attempt(ctx context.Context, call *route.Call) error {
	if t.buf.HasBarriers() {
		call.Flags = rpc.Urgent
	}
	if diskuse.AuditsMakingRoom(call.Footprint) {
		call.Flags |= rpc.MakesRoom
	}
	if t.hasPeeked {
		call.Flags |= rpc.Speculative
	}
	if t.mayDeclineSpeculatively() && t.buf.Blocks() == nil {
		call.Flags |= rpc.ShowFailed
	}
	terms := commit.Terms{
		Owner: &t.owner, Catalog: t.options.Catalog, Began: t.lastAsked(),
		After: max(t.attempts.window.After, t.claims.behind), Exact: t.claims.exact,
		Before: t.withinLeases(t.attempts.window.Before), Extender: (*windowExtender)(t),
		Bytes: t.buf.Bytes, WasSlow: t.attempts.wasSlow, Plain: t.isPlain(),
		MayAttest: (t.assumesAlone() || t.lastAsked() != t.options.Began) && t.job == nil,
	}
	if t.isReserved() {
		terms.After = max(terms.After, terms.Exact) // what it has drawn may need a later timestamp
		terms.Exact = t.view.snapshot
		terms.Reserved = true
	}
	result, err := t.c.committer.Commit(ctx, call, terms)
	call.Free()
	t.attempts.wasUnsent = result.Unsent
	t.attempts.wasSlow = t.attempts.wasSlow || result.Slow
	if err != nil {
		return err
	}
	t.attempts.committedAt = result.Version.Time
	return t.readDeferredRows(ctx, result.Version)
}

// lastAsked returns the moment by which all that was acknowledged must come before the commit.
func (t *Txn) lastAsked() base.Moment {
	if u := t.options.Unwitnessed; u != nil {
		return max(t.options.Began, u.Moment)
	}
	return t.options.Began
}

// isPlain reports whether the transaction is small and optimistic, and has taken no lock. Then no writer is likely to
// be queued behind it, so its messages may take a little longer in order to share packets.
func (t *Txn) isPlain() bool {
	const maxPlainKeys, maxPlainBytes = 64, 32 << 10
	return t.mode.Assumes() && !t.locks.vertex.Added() && !t.hasPeeked && !t.buf.HasBarriers() &&
		t.buf.Len() <= maxPlainKeys && t.buf.Bytes <= maxPlainBytes
}
