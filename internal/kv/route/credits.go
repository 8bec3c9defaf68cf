package route

import (
	"fmt"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv/admission"
	"regionfast/internal/kv/rpc"
)

const (
	// smallCommit is the most keys of a commit that is expected to take one round. A bulk load takes longer.
	smallCommit = 64
	// maxLateReads is how many transactions may stay in a first read that has outlasted admission.AnswerWithin. When
	// a region is lost, thousands of reads wait for rows that undecided transactions hold. Their clients would all
	// hang up and connect again, so those beyond this number are refused.
	maxLateReads = 64
)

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
	late, onlySlow := r.unanswered(c)
	if !c.lateCommit {
		c.lateCommit = true
		c.ticket.NoteCommit(late)
	}
	if !onlySlow || now >= c.startedAt+resendAfter {
		c.ReturnCredits()
	}
}

// unanswered returns the leaseholders that have a call's requests and have not answered them. It also reports whether
// that is all that the call waits for, and they all answer their pings.
func (r *Router) unanswered(c *Call) (nodes []base.NodeID, onlySlow bool) {
	c.table.mu.Lock()
	defer c.table.mu.Unlock()
	onlySlow = !c.trouble
	for _, l := range c.subRequests {
		if l.done || slices.ContainsFunc(c.answered, func(a answer) bool { return a.subRequest == l }) {
			continue
		}
		onlySlow = onlySlow && l.id != 0 && r.cfg.Answering(l.entry.Publisher)
		if l.id != 0 {
			nodes = append(nodes, l.entry.Publisher.Node)
		}
	}
	return nodes, onlySlow
}

// noteLateRead counts a transaction's first read once its client is about to give up, and refuses it if too many others
// are in that state, or are being refused.
func (r *Router) noteLateRead(c *Call, now time.Duration) error {
	if c.refusableAt == 0 || now < c.refusableAt {
		return nil
	}
	c.refusableAt = 0
	c.lateRead = true
	crowded := r.lateReads.Add(1) > maxLateReads || r.turnsClientsAway()
	if crowded || c.Kind == rpc.Get && (r.cfg.Limiter.Refusing() || r.isCrowded(0, now)) {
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
		c.ticket.ReleaseCommit(nil)
		c.ticket = nil
	default:
		c.ReturnCredits()
	}
	if c.lateRead {
		c.lateRead = false
		r.lateReads.Add(-1)
	}
}
