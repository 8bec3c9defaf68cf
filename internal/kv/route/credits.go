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

// settleCredits returns the credits of a call that has been sent. If it is a small commit, the limiter learns which
// nodes were late.
func (c *Call) settleCredits(expired bool) {
	if c.ticket == nil || c.Kind != rpc.Prepare || len(c.Items) > smallCommit || len(c.SpanItems) > 0 {
		c.ReturnCredits()
		return
	}
	var late []base.NodeID
	if expired {
		late = c.unanswered()
	}
	c.ticket.ReleaseCommit(late)
	c.ticket = nil
}

// unanswered returns the leaseholders that have the call's requests and have not answered them.
func (c *Call) unanswered() (nodes []base.NodeID) {
	c.table.mu.Lock()
	defer c.table.mu.Unlock()
	for _, l := range c.subRequests {
		arrived := slices.ContainsFunc(c.answered, func(a answer) bool { return a.subRequest == l })
		if !l.done && l.id != 0 && !arrived {
			nodes = append(nodes, l.entry.Publisher.Node)
		}
	}
	return nodes
}

// noteLateRead counts a transaction's first read once its client is about to give up, and refuses it if too many others
// are in that state.
func (r *Router) noteLateRead(c *Call, now time.Duration) error {
	if c.refusableAt == 0 || now < c.refusableAt {
		return nil
	}
	c.refusableAt = 0
	c.lateRead = true
	if r.lateReads.Add(1) > maxLateReads {
		return r.refusal(fmt.Sprintf("this read has waited for %v, and many others have too", admission.AnswerWithin))
	}
	return nil
}

// endCall undoes what Admit and noteLateRead have counted.
func (r *Router) endCall(c *Call) {
	c.settleCredits(false)
	if c.lateRead {
		c.lateRead = false
		r.lateReads.Add(-1)
	}
}
