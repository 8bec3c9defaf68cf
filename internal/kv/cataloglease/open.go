package cataloglease

import (
	"context"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// In a migration one change follows another, and each would wait for the farthest node. So its node also sends open
// notices, which name no entries. A holder answers with those that it has used lately, and treats all others as noticed:
//
//	changer                                     holder
//	open: "I may write anything before T"   --> transactions that read anything outside K now wait
//	                                        <-- ack: "but not K; I have vouched for timestamps up to A"
//	commits changes outside K in (A, T), with no further trip
//	                                        <-- recall: "somebody is waiting"
//	done: "the last committed at C"         --> loads the catalog at C or later, and drops the notice
//
// An open notice is safe for the same reasons as any other. It costs a holder time only when it uses something new.

const (
	// openFor is how long an open notice lasts, and so the longest that it holds anybody up.
	openFor = 1500 * time.Millisecond
	// leastOpen is how much of that must be left for an attempt to rely on it.
	leastOpen = 500 * time.Millisecond
	// inARow is how soon after one change the next must come, for more to be expected.
	inARow = 500 * time.Millisecond
	// restAfterRecall is how long a changer then sends no open notices.
	restAfterRecall = 2 * time.Second
	// A holder notes what it uses from a notice on, until none has come for noteUseFor. It takes an open notice only once
	// it has done so for knowsUseAfter.
	noteUseFor, knowsUseAfter = 10 * time.Second, 300 * time.Millisecond
)

// usage is what a holder's transactions have read lately.
type usage struct {
	entries      kv.Footprint
	since, until time.Duration // until is zero while nothing is noted
}

// startNotingUse follows each notice. The caller holds l.mu.
func (l *Lease) startNotingUse() {
	now := l.cfg.Host.Now()
	if l.usage.until < now {
		l.usage = usage{since: now}
	}
	l.usage.until = now + noteUseFor
}

// noteUse is called with l.mu held.
func (l *Lease) noteUse(reads *kv.Footprint) {
	u := &l.usage
	if u.until == 0 {
		return
	} else if l.cfg.Host.Now() > u.until {
		*u = usage{}
		return
	}
	for i := 0; i < len(reads.Entries()) && len(u.entries.Entries()) <= maxEntries; i++ {
		u.entries.Add(reads.Entries()[i])
	}
}

// takeOpenNotice returns its ack, or nothing if it declines. The caller holds l.mu.
func (l *Lease) takeOpenNotice(id roundID, m *message) []outgoing {
	kept := new(kv.Footprint)
	kept.Merge(&l.usage.entries)
	kept.Merge(&l.undecided)
	for reads := range l.holds {
		kept.Merge(reads)
	}
	knowsUse := l.cfg.Host.Now()-l.usage.since >= knowsUseAfter
	if !knowsUse || kept.All || len(kept.Entries()) > maxEntries || l.findNotice(id) >= 0 {
		return nil
	}
	l.addNotice(notice{id: id, writes: new(kv.Footprint), kept: kept, until: m.Time, since: m.Since})
	return []outgoing{{id.changer.Node, message{Kind: ackKind, Round: id.round, Time: l.vouched, Writes: *kept}}}
}

// recalls returns the messages that ask for the end of the open notices in the way of some reads. The caller holds l.mu.
func (l *Lease) recalls(reads *kv.Footprint) (recalls []outgoing) {
	for i := range l.notices {
		if n := &l.notices[i]; n.kept != nil && !n.recalled && n.affects(reads) {
			n.recalled = true
			recalls = append(recalls, outgoing{n.id.changer.Node, message{Kind: recallKind, Round: n.id.round}})
		}
	}
	return recalls
}

// openNotice is one that this node has sent. Lease.mu guards it.
type openNotice struct {
	*round
	since, until base.Timestamp
	committed    base.Timestamp // the last change under it, or until if one is undecided
	attempts     int            // that are under way
	recalled     bool
}

// opener is a changer's side of open notices.
type opener struct {
	sent      []*openNotice // the oldest first
	lastEnded time.Duration // when its last change committed
	restUntil time.Duration
}

// Define implements kv.CatalogLease.
func (l *Lease) Define(writes *kv.Footprint) kv.Guard {
	return &definition{change: l.Change(writes).(*change)}
}

// definition is a change that may commit under an open notice.
type definition struct {
	*change
	open *openNotice // on which the running attempt relies, or nil
}

// BeginAttempt implements kv.Guard.
func (d *definition) BeginAttempt(ctx context.Context) (kv.Window, error) {
	l := d.lease
	if window, ok := d.beginUnderOpenNotice(ctx); ok {
		l.sendOpenNotice(d.open.holders, d.open.since)
		return window, nil
	}
	l.mu.Lock()
	follows := l.opener.lastEnded != 0 && l.cfg.Host.Now()-l.opener.lastEnded < inARow
	l.mu.Unlock()
	window, err := d.change.BeginAttempt(ctx)
	if err == nil && follows {
		isSelf := func(h holder) bool { return h.process == l.cfg.Self }
		l.sendOpenNotice(slices.DeleteFunc(slices.Clone(d.round.holders), isSelf), window.UnchangedSince)
	}
	return window, err
}

// beginUnderOpenNotice gives only this node an ordinary notice.
func (d *definition) beginUnderOpenNotice(ctx context.Context) (kv.Window, bool) {
	l := d.lease
	d.open = l.joinOpenNotice(&d.writes)
	if d.open == nil {
		return kv.Window{}, false
	}
	notice := message{Kind: noticeKind, Time: d.open.until, Writes: d.writes, Since: d.open.since}
	d.round = l.ask(ctx, []holder{{process: l.cfg.Self}}, notice, leastOpen/2)
	if len(d.round.silent) > 0 {
		d.EndAttempt(0, true)
		return kv.Window{}, false
	}
	return kv.Window{
		After: max(d.open.since, d.open.vouched, d.round.vouched), Before: d.open.until,
		Unchanged: base.Prefix(holderPrefix), UnchangedSince: d.open.since,
	}, true
}

// joinOpenNotice returns one under which some entries may be written, or nil.
func (l *Lease) joinOpenNotice(writes *kv.Footprint) *openNotice {
	now, ok := l.cfg.Clock.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, o := range slices.Backward(l.opener.sent) {
		isOpen := ok && len(o.silent) == 0 && !o.recalled && now.Latest.Add(leastOpen) < o.until
		if isOpen && !writes.All && !o.kept.Overlaps(writes) {
			o.attempts++
			return o
		}
	}
	return nil
}

// sendOpenNotice does not wait for the acks.
func (l *Lease) sendOpenNotice(holders []holder, readAt base.Timestamp) {
	now, ok := l.cfg.Clock.Now()
	l.mu.Lock()
	var messages []outgoing
	if ok && l.cfg.Host.Now() >= l.opener.restUntil {
		o := &openNotice{round: l.newRound(holders), since: readAt, until: now.Latest.Add(openFor)}
		l.opener.sent = append(l.opener.sent, o)
		for _, h := range holders {
			open := message{Kind: openKind, Round: o.id, Time: o.until, Since: readAt}
			messages = append(messages, outgoing{h.process.Node, open})
		}
	}
	messages = append(messages, l.endOpenNotices()...)
	l.mu.Unlock()
	l.sendAll(messages)
}

// EndAttempt implements kv.Guard.
func (d *definition) EndAttempt(committed base.Timestamp, decided bool) {
	l := d.lease
	o := d.open
	d.open = nil
	var messages []outgoing
	l.mu.Lock()
	if committed != 0 {
		l.opener.lastEnded = l.cfg.Host.Now()
	}
	if o != nil {
		o.attempts--
		o.committed = max(o.committed, committed)
		if !decided {
			o.committed = o.until
		}
		if committed == 0 { // the holders may have changed, or the cluster may be too slow for so short a window
			l.recallOpenNotices()
		}
		messages = l.endOpenNotices()
	}
	l.mu.Unlock()
	l.sendAll(messages)
	if o == nil {
		d.change.EndAttempt(committed, decided)
	} else if decided {
		l.send(l.cfg.Self.Node, &message{Kind: doneKind, Round: d.round.id, Time: committed})
	}
}

// recallOpenNotices lets no more attempts begin under them. The caller holds l.mu.
func (l *Lease) recallOpenNotices() {
	l.opener.restUntil = l.cfg.Host.Now() + restAfterRecall
	for _, o := range l.opener.sent {
		o.recalled = true
	}
}

// endOpenNotices forgets those that are of no more use, and returns the messages that say so. The caller holds l.mu.
func (l *Lease) endOpenNotices() (dones []outgoing) {
	now, _ := l.cfg.Clock.Now()
	l.opener.sent = slices.DeleteFunc(l.opener.sent, func(o *openNotice) bool {
		if o.attempts > 0 || !o.recalled && now.Earliest < o.until {
			return false
		}
		delete(l.rounds, o.id)
		for i := 0; i < len(o.holders) && o.recalled; i++ {
			dones = append(dones, outgoing{o.holders[i].process.Node, message{Kind: doneKind, Round: o.id, Time: o.committed}})
		}
		return true
	})
	return dones
}
