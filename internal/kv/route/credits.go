package route

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"regionfast/internal/kv/admission"
	"regionfast/internal/kv/rpc"
)

// smallCommit is the most keys of a commit that is expected to take one round. A bulk load takes longer.
const smallCommit = 64

var _ [rpc.Shards]int = [admission.Shards]int{} // the two must agree

// ReturnCredits gives back the credits that Admit took. Do calls it, so only a call that is not sent after all needs it.
func (c *Call) ReturnCredits() {
	if c.ticket != nil {
		c.ticket.Release()
		c.ticket = nil
	}
}

// LeaveCredits is for a call that is not sent after all, and leaves its credits with the ticket, for a later one.
func (c *Call) LeaveCredits() { c.ticket = nil }

func (c *Call) isSmallCommit() bool {
	return c.Kind == rpc.Prepare && len(c.Items) <= smallCommit && len(c.SpanItems) == 0
}

// reviewCredits is for a call that has outlasted admission.CreditLife.
//
// A commit that is only slow keeps its credits, so that a gateway sends no faster than its commits end. Otherwise it would
// send a whole window in each CreditLife, however few of them the nodes could finish.
func (r *Router) reviewCredits(c *Call, now time.Duration) {
	if c.ticket == nil || !c.isSmallCommit() {
		c.ReturnCredits()
		return
	}
	onlySlow := r.isOnlySlow(c)
	if !c.lateCommit && onlySlow {
		var room [fewSubRequests]admission.Share
		c.ticket.NoteCommit(c.shares(room[:0], now))
	}
	c.lateCommit = true
	if !onlySlow || now >= c.startedAt+resendAfter {
		c.ReturnCredits()
	}
}

// isOnlySlow reports whether a call waits for nothing but leaseholders that have its requests and answer their pings.
func (r *Router) isOnlySlow(c *Call) bool {
	c.table.mu.Lock()
	defer c.table.mu.Unlock()
	isHeldUp := func(l *subRequest) bool {
		return !l.done && l.answeredAt == 0 && (l.id == 0 || !r.cfg.Answering(l.entry.Publisher))
	}
	return !c.trouble && !slices.ContainsFunc(c.subRequests, isHeldUp)
}

// shares appends how long each range has taken over a commit. Those that have not answered count until a time, unless
// that is zero. A commit that has met a lock or a refusal has none.
func (c *Call) shares(shares []admission.Share, until time.Duration) []admission.Share {
	if c.table == nil {
		return shares
	}
	c.table.mu.Lock()
	defer c.table.mu.Unlock()
	for _, l := range c.subRequests {
		if at := cmp.Or(l.answeredAt, until); at != 0 && l.entry != nil && !c.trouble && !c.resent {
			shares = append(shares, admission.Share{Node: l.entry.Publisher.Node, Range: l.entry.ID, Took: at - c.startedAt})
		}
	}
	return shares
}

// noteLateRead counts a transaction's first read once its client is about to give up, and refuses it in a crowd. When a
// region is lost, thousands of reads wait for rows that undecided transactions hold.
func (r *Router) noteLateRead(c *Call, now time.Duration) error {
	if c.refusableAt == 0 || now < c.refusableAt {
		return nil
	}
	c.refusableAt = 0
	c.lateRead = true
	c.client.BeginWait(admission.ForLateRead)
	if c.client.IsInCrowd() || r.turnsClientsAway() {
		return r.refusal(fmt.Sprintf("this read has waited for %v, and many others have too", admission.AnswerWithin))
	}
	return nil
}

// endCall undoes what Admit and noteLateRead have counted.
func (r *Router) endCall(c *Call) {
	switch {
	case c.ticket == nil:
	case c.BeforePrepares:
		c.LeaveCredits()
	case c.isSmallCommit() && !c.lateCommit:
		var room [fewSubRequests]admission.Share
		c.ticket.ReleaseCommit(c.shares(room[:0], 0))
		c.ticket = nil
	default:
		c.ReturnCredits()
	}
	if c.lateRead {
		c.lateRead = false
		c.client.EndWait(admission.ForLateRead)
	}
}
