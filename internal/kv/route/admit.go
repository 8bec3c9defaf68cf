package route

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/base/latency"
	"regionfast/internal/base/probe"
	"regionfast/internal/kv"
	"regionfast/internal/kv/admission"
	"regionfast/internal/kv/rpc"
)

const (
	// A call that waits for a leaseholder looks at the directory this often, and less often for each other such call.
	// All together then look at most 5,000 times a second, and each once more when it can be refused.
	lookForLeaseholder, lookPerWaiter = 10 * time.Millisecond, 200 * time.Microsecond
)

// Admit waits until a call may be sent: each of its ranges has a leaseholder that answers, and the ticket has a
// credit at each of those. If it returns an error, nothing has been sent. Otherwise the caller passes the call to Do,
// which returns the credits.
//
// A commit that sent its other prepares while one range had no leaseholder would hold their rows for the whole
// failover, and its client's retry would run into them.
func (r *Router) Admit(ctx context.Context, c *Call, ticket *admission.Ticket) error {
	if c.BeforePrepares {
		c.ticket = ticket
		return nil
	}
	err := r.admit(ctx, c, ticket)
	const mostRemembered = 4
	if err != nil && len(c.ranges) <= mostRemembered && !slices.Contains(c.ranges, nil) {
		starts := make([]base.Key, len(c.ranges))
		for i, e := range c.ranges {
			starts[i] = e.Span.Start
		}
		ticket.NoteRanges(starts)
	}
	return err
}

// Enter waits until a transaction that has come whole may run its statements. One that has been refused before waits
// for all that its first call needed then. So however often it is refused, its statements run only once in vain.
func (r *Router) Enter(ctx context.Context, ticket *admission.Ticket, signal host.Signal) error {
	if r.turnsClientsAway() {
		return errCutOff
	}
	starts := ticket.RecallRanges()
	if len(starts) == 0 {
		return r.Explain(ticket, ticket.Enter(ctx))
	}
	probe.Hit("a retry waits for its leaseholders before it runs")
	c := NewCall(rpc.Prepare)
	defer c.Free()
	c.Signal = signal
	c.Items = c.Room(len(starts))
	for _, start := range starts {
		c.Items = append(c.Items, rpc.Item{Key: start})
	}
	slices.SortFunc(c.Items, func(a, b rpc.Item) int { return cmp.Compare(a.Key, b.Key) }) // in case ranges were merging
	err := r.admit(ctx, c, ticket)
	c.LeaveCredits()
	ticket.KeepForLater()
	return err
}

func (r *Router) admit(ctx context.Context, c *Call, ticket *admission.Ticket) error {
	c.client = ticket
	if !ticket.Admitted() && (c.Kind == rpc.Get || c.Kind == rpc.Scan) {
		c.refusableAt = r.cfg.Host.Now() + admission.AnswerWithin - min(ticket.Waited(), admission.MaxWait)
	}
	var room [2 * fewSubRequests]base.NodeID
	nodes, served := r.locate(c, room[:0])
	if !served && (!ticket.Admitted() || c.Kind == rpc.Prepare) {
		ticket.Release()
		if err := r.awaitLeaseholders(ctx, c, ticket); err != nil {
			return err
		}
		nodes, _ = r.locate(c, room[:0])
	}
	var rangeRoom [2 * fewSubRequests]base.RangeID
	err := ticket.Acquire(ctx, nodes, c.rangeIDs(rangeRoom[:0])...)
	if err == nil {
		c.ticket = ticket
	}
	if c.Repeatable && c.isSmallCommit() {
		c.abandonableAt = r.cfg.Host.Now() + admission.AnswerWithin - ticket.Age()
	}
	return r.Explain(ticket, err)
}

// locate appends the distinct leaseholders of a call's ranges to nodes, and reports whether every range has one that
// answers. It leaves the ranges in c.ranges, so that Do need not look for them again.
func (r *Router) locate(c *Call, nodes []base.NodeID) (_ []base.NodeID, served bool) {
	if c.Flags&rpc.Stale != 0 {
		return nodes, true // a replica near by is tried first, and it needs no lease
	}
	c.news = r.cfg.Directory.News()
	c.ranges = c.rangeRoom[:0]
	c.unserved = nil
	served = !r.turnsClientsAway()
	for rest := c.Footprint; !rest.Empty(); {
		entry, end := r.cfg.Directory.Find(rest.First())
		_, rest = rest.Cut(end)
		c.ranges = append(c.ranges, entry)
		switch {
		case entry == nil || !entry.Leased || !r.cfg.Answering(entry.Publisher):
			served = false
			c.unserved = entry
		case !slices.Contains(nodes, entry.Publisher.Node):
			nodes = append(nodes, entry.Publisher.Node)
		}
	}
	return nodes, served
}

// rangeIDs appends the ids of the call's first ranges, as many as there is room for. A wider call is no payment.
func (c *Call) rangeIDs(room []base.RangeID) []base.RangeID {
	for _, entry := range c.ranges[:min(len(c.ranges), cap(room))] {
		if entry != nil {
			room = append(room, entry.ID)
		}
	}
	return room
}

// wantEvery is how often a waiting call asks for its range's election to go ahead of others.
const wantEvery = 500 * time.Millisecond

func (r *Router) awaitLeaseholders(ctx context.Context, c *Call, ticket *admission.Ticket) error {
	var awaited base.NodeID
	if c.unserved != nil {
		awaited = c.unserved.Publisher.Node
	}
	defer latency.Begin(ctx, latency.Election).End(awaited)
	ticket.NoteDelay()
	r.awaiting.Add(1)
	defer r.awaiting.Add(-1)
	ticket.BeginWait(admission.ForLeaseholder)
	defer ticket.EndWait(admission.ForLeaseholder)
	began := r.cfg.Host.Now()
	var room [2 * fewSubRequests]base.NodeID
	var wantAt time.Duration
	for waited := time.Duration(0); waited < CallTimeout; waited = r.cfg.Host.Now() - began {
		if r.turnsClientsAway() {
			return errCutOff
		}
		// An admitted transaction is not refused, because its work so far would be wasted.
		if waited >= admission.MaxWait && !ticket.Admitted() && ticket.IsInCrowd() {
			return r.refusal("a range that it needs has no leaseholder yet, and many transactions wait already")
		}
		// A lease that its holder has given up is as a rule being transferred, which needs no reminder.
		if e := c.unserved; e != nil && waited >= wantAt && (waited >= wantEvery || !r.cfg.Running(e.Publisher)) {
			r.cfg.Wanted(e.Descriptor)
			wantAt = waited + wantEvery
		}
		pause := lookForLeaseholder + time.Duration(r.awaiting.Load())*lookPerWaiter
		if waited < admission.MaxWait {
			pause = min(pause, admission.MaxWait-waited)
		}
		c.Signal.Wait(ctx, pause)
		if err := ctx.Err(); err != nil {
			return err
		}
		if r.stillUnserved(c) {
			continue
		}
		if _, served := r.locate(c, room[:0]); served {
			ticket.CountWait(r.cfg.Host.Now() - began)
			return nil
		}
	}
	return unavailable(c.unserved)
}

// stillUnserved reports whether a call's wait goes on, as far as that is known without a look at the directory.
func (r *Router) stillUnserved(c *Call) bool {
	return c.news == r.cfg.Directory.News() && c.unserved != nil && !r.cfg.Answering(c.unserved.Publisher)
}

// Explain turns the limiter's refusal of a ticket into the client's error.
func (r *Router) Explain(ticket *admission.Ticket, err error) error {
	if !errors.Is(err, admission.ErrRefused) {
		return err
	}
	why := fmt.Sprintf("%v is busy, and many transactions wait for it already", ticket.RefusedBy())
	if !ticket.RefusedBy().IsNode() { // a range or a row is as busy from any other gateway
		return fmt.Errorf("%w: %s", kv.ErrOverloaded, why)
	}
	return r.refusal(why)
}

// refusal is the error for a call that is given up because too many others are waiting too. Clients answer "overloaded"
// by coming back to the same node. So they are sent elsewhere from a node that is cut off, or that has several nodes'
// share of them, as the first one does of a region that returns. A commit that has been sent then ends as ambiguous.
func (r *Router) refusal(why string) error {
	switch {
	case r.cfg.CutOff():
		return errCutOff
	case r.cfg.Shorthanded != nil && r.cfg.Shorthanded():
		return kv.ErrShorthanded
	}
	return fmt.Errorf("%w: %s", kv.ErrOverloaded, why)
}
