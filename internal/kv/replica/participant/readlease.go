package participant

import (
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/probe"
	"regionfast/internal/kv/rpc"
)

// A read lease is the promise that nothing in the range will change up to a timestamp that lies ahead. Until then a
// gateway reads its own region's replica, and leaves the range out of its commits: see package kv/txn/readlease.
//
//	lease        [==========================)
//	read leases     [=========]
//	                   [=========]
//	a writer              is refused ....... prepares       and no read lease is granted for a while
//
// Nothing is recalled or replicated. A read lease counts as served, so the next leaseholder begins above it.

const (
	// readLeaseLength outlasts a commit and two renewals over the longest link. No writer waits for longer.
	readLeaseLength = 900 * time.Millisecond
	// Each writer that has had to wait doubles the time for which the range must be unwritten, between these bounds.
	// That is forgotten once read leases have lasted for maxBackOff. So at most about one write a minute waits.
	minBackOff, maxBackOff = 2 * time.Second, time.Minute
)

// readLeases is what a leader needs in order to grant them. Times are on the host's clock.
type readLeases struct {
	wantedAt time.Duration // when somebody last wanted to write
	granting bool          // one has been granted since

	backOff time.Duration  // for which the range must be unwritten, beyond Server.ReadLeaseAfter
	written base.Timestamp // see rpc.Voucher; set while it is granting
}

// leaseReads grants a read lease, or declines.
func (p *Participant) leaseReads(q *Request) {
	until := q.Time.Add(readLeaseLength)
	if !p.leader.Covers(until) {
		until = p.lease.End() - 1
	}
	r := &p.readLeases
	quiet := p.server.node.Now()-r.wantedAt >= p.server.ReadLeaseAfter+r.backOff
	endless := p.lease.End() == base.MaxTimestamp // a lone voter would not wait for it after a restart
	if !quiet || endless || until <= q.Time || p.isBeingWritten() {
		p.answer(q, rpc.Reply{})
		return
	}
	if !r.granting {
		r.granting = true
		r.written = max(p.newestCommit, p.lease.SubletUntil())
	}
	p.lease.Sublet(until)
	p.reportServed(until)
	voucher := voucherOf(p.state)
	voucher.Written = r.written
	p.answer(q, rpc.Reply{Time: until, Voucher: voucher})
}

// isBeingWritten reports whether a record may change the range, and has yet to have its outcome applied.
func (p *Participant) isBeingWritten() bool {
	for _, a := range p.attempts.All() {
		if a.prepared != nil && !a.prepared.OnlyReads() {
			return true
		}
	}
	return false
}

// stopReadLeases has them run out, for somebody who wants to write.
func (p *Participant) stopReadLeases() {
	r := &p.readLeases
	now := p.server.node.Now()
	switch {
	case !r.granting:
	case now-r.wantedAt > p.server.ReadLeaseAfter+r.backOff+maxBackOff:
		r.backOff = minBackOff
	case p.lease.SubletUntil() >= p.server.node.Earliest():
		r.backOff = min(max(2*r.backOff, minBackOff), maxBackOff)
	}
	r.granting = false
	r.wantedAt = now
}

// parksForReadLeases parks a request if read leases have been stopped, but have yet to run out.
func (p *Participant) parksForReadLeases(q *Request) bool {
	until := p.lease.SubletUntil()
	if until == 0 || p.readLeases.granting || until < p.server.node.Earliest() {
		return false
	}
	probe.Hit("a writer waits for a read lease")
	p.Park(q)
	p.leader.TickIn(min(until.Sub(p.server.node.Earliest())+time.Millisecond, waitersTick))
	return true
}
