package cataloglease

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
)

const (
	// A round waits this long for its acks: a trip, and the commits under way at the holder. It waits longer after
	// one that has failed, as the cluster may only be slow. A notice holds transactions up meanwhile.
	firstRound, longestRound = time.Second, 4 * time.Second
	// resendEvery covers a lost message.
	resendEvery = 400 * time.Millisecond
	// A change has this long to prepare, and twice as long after each attempt that has run out of time. If its node
	// dies, the transactions that it holds up wait until its row has been marked.
	firstWindow, longestWindow = 3 * time.Second, 48 * time.Second
	// changeTimeout bounds a change's wait for the holders. It allows for one node after another to fail.
	changeTimeout = 3 * Term
)

// change is the kv.Guard of a transaction that changes the catalog.
type change struct {
	lease  *Lease
	writes kv.Footprint
	window time.Duration  // for the next attempt
	before base.Timestamp // where the latest attempt's window ends
	round  *round         // whose notice the running attempt relies on
}

// round is a notice or a probe, sent to all holders.
type round struct {
	id      uint64
	holders []holder
	signal  host.Signal

	// Guarded by Lease.mu.
	silent  []holder       // have not acknowledged it
	vouched base.Timestamp // the highest in any ack
	kept    kv.Footprint   // what the acks to an open notice have left out of it
}

// Change implements kv.CatalogLease.
func (l *Lease) Change(writes *kv.Footprint) kv.Guard {
	c := &change{lease: l, writes: *writes, window: firstWindow}
	if len(writes.Entries()) > maxEntries {
		c.writes = kv.Footprint{All: true}
	}
	return c
}

// BeginAttempt returns once every holder has acknowledged a notice of the change, or has no lease any more.
//
// While it waits for a holder that is silent it sends only probes, so that the other holders go on working.
func (c *change) BeginAttempt(ctx context.Context) (kv.Window, error) {
	l := c.lease
	giveUp := l.cfg.Host.Now() + changeTimeout
	roundTime := firstRound
	var silent []holder
	markedGone := false
	for l.cfg.Host.Now() < giveUp {
		holders, readAt, err := l.holdersForChange(ctx)
		if err != nil {
			return kv.Window{}, err
		}
		if gone := l.unmarkedAndGone(holders, silent); len(gone) > 0 && !markedGone { // a probe would put their end off
			markedGone = true
			_ = l.revoke(ctx, gone) // a holder that stays unmarked is silent below
			continue
		}
		l.stopGrants(ctx, holders, readAt)
		now, err := l.Now(ctx)
		if err != nil {
			return kv.Window{}, err
		}
		// The change commits above readAt, and so above the end of these leases.
		holders = slices.DeleteFunc(holders, func(h holder) bool { return l.leaseEnd(h) <= readAt })

		if len(silent) > 0 || slices.ContainsFunc(holders, func(h holder) bool { return !l.cfg.Running(h.process) }) {
			probe := l.ask(ctx, holders, message{Kind: probeKind, Writes: c.writes}, l.probeTime(holders, now, roundTime))
			silent = probe.silent
		}
		if len(silent) == 0 {
			before := c.nextDeadline(now, roundTime)
			notice := message{Kind: noticeKind, Time: before, Writes: c.writes, Since: readAt}
			c.round = l.ask(ctx, holders, notice, roundTime)
			silent = c.round.silent
			if len(silent) == 0 {
				c.before = before
				return kv.Window{
					After: max(readAt, c.round.vouched), Before: before,
					Unchanged: base.Prefix(holderPrefix), UnchangedSince: readAt,
				}, nil
			}
			c.EndAttempt(0, true)
		}

		if !slices.ContainsFunc(silent, func(h holder) bool { return !l.cfg.Running(h.process) }) {
			roundTime = min(2*roundTime, longestRound)
		}
		if err := ctx.Err(); err != nil {
			return kv.Window{}, err
		}
		// Whether a mark has been made shows when the holders are next read.
		err = l.revoke(ctx, silent)
		if err != nil && !errors.Is(err, kv.ErrConflict) && !errors.Is(err, kv.ErrAmbiguous) {
			return kv.Window{}, err
		}
	}
	return kv.Window{}, fmt.Errorf("%w: node %d has a lease on the schema, and for %v has not acknowledged the change",
		kv.ErrUnavailable, silent[0].process.Node, changeTimeout)
}

// OutwaitLost implements kv.CatalogLease.
func (l *Lease) OutwaitLost(ctx context.Context) error {
	for giveUp := l.cfg.Host.Now() + Term; l.cfg.Host.Now() < giveUp; {
		holders, readAt, err := l.holdersForChange(ctx)
		if err != nil {
			return err
		}
		lost := slices.DeleteFunc(slices.Clone(holders), func(h holder) bool {
			return l.cfg.Running(h.process) || l.leaseEnd(h) <= readAt
		})
		if len(lost) == 0 {
			l.rememberHolders(holders, readAt) // which saves the change that trip
			return nil
		}
		_ = l.revoke(ctx, lost) // the next reading shows whether they are marked
		l.stopGrants(ctx, lost, readAt)
		if err := host.Sleep(ctx, l.cfg.Host, 2*retryEvery); err != nil {
			return err
		}
	}
	return nil // the change itself waits for the rest, or says why it cannot
}

// unmarkedAndGone returns the holders with no mark that do not run, or that have taken it off and stayed silent.
func (l *Lease) unmarkedAndGone(holders, silent []holder) []holder {
	return slices.DeleteFunc(slices.Clone(holders), func(h holder) bool {
		wasSilent := slices.ContainsFunc(silent, func(s holder) bool { return s.process == h.process && s.marked })
		return h.marked || l.cfg.Running(h.process) && !wasSilent
	})
}

// probeTime returns how long to wait for the acks to a probe: a round, or until the next lease ends or can be stopped.
func (l *Lease) probeTime(holders []holder, now base.Timestamp, roundTime time.Duration) time.Duration {
	for _, h := range holders {
		end := l.leaseEnd(h)
		if stale := h.written.Add(staleMark); h.marked && stale > now {
			end = min(end, stale)
		}
		if end < now.Add(roundTime) {
			roundTime = max(end.Sub(now), resendEvery)
		}
	}
	return roundTime
}

// nextDeadline returns the end of the window for a notice that is sent now.
func (c *change) nextDeadline(now base.Timestamp, roundTime time.Duration) base.Timestamp {
	if c.before != 0 && now.Add(time.Second) >= c.before { // another node's clock may be ahead
		c.window = min(2*c.window, longestWindow)
		c.before = 0
	}
	return now.Add(2*roundTime + c.window)
}

// EndAttempt tells the holders what has become of the change. Without that, each waits until the window has closed.
func (c *change) EndAttempt(committed base.Timestamp, decided bool) {
	if !decided {
		return
	}
	if committed != 0 {
		c.lease.rememberHolders(c.round.holders, committed)
	}
	for _, h := range c.round.holders {
		c.lease.send(h.process.Node, &message{Kind: doneKind, Round: c.round.id, Time: committed})
	}
}

// newRound is called with l.mu held.
func (l *Lease) newRound(holders []holder) *round {
	l.lastRound++
	r := &round{id: l.lastRound, holders: holders, silent: slices.Clone(holders), signal: l.cfg.Host.NewSignal()}
	l.rounds[r.id] = r
	return r
}

// ask sends a notice or a probe to the holders, and returns when all have acknowledged it or the time is up.
func (l *Lease) ask(ctx context.Context, holders []holder, m message, timeout time.Duration) *round {
	l.mu.Lock()
	r := l.newRound(holders)
	l.mu.Unlock()
	defer func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.rounds, r.id)
	}()

	m.Round = r.id
	giveUp := l.cfg.Host.Now() + timeout
	for silent := holders; len(silent) > 0 && l.cfg.Host.Now() < giveUp && ctx.Err() == nil; {
		for _, h := range silent {
			l.send(h.process.Node, &m)
		}
		r.signal.Wait(ctx, min(resendEvery, giveUp-l.cfg.Host.Now()))
		l.mu.Lock()
		silent = slices.Clone(r.silent)
		l.mu.Unlock()
	}
	return r
}

// noteAck counts an ack for the process that sent it, and not for an earlier run of its node. The caller holds l.mu.
func (l *Lease) noteAck(from base.Process, ack *message) {
	r := l.rounds[ack.Round]
	if r == nil || len(r.silent) == 0 { // and then an attempt may be reading it
		return
	}
	r.kept.Merge(&ack.Writes)
	r.silent = slices.DeleteFunc(r.silent, func(h holder) bool { return h.process == from })
	r.vouched = max(r.vouched, ack.Time)
	if len(r.silent) == 0 {
		r.signal.Notify()
	}
}
