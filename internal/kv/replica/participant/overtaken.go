package participant

import "regionfast/internal/base"

// A gateway whose clock has been paused asks for a timestamp that is up to base.MaxPause too low, and cannot know that.
// The leaseholder knows of every write, so it can tell whether a later timestamp might give another answer. If so, the
// reply is marked as overtaken, and the gateway checks its clock. The marking reads no storage.

// overtaken reports whether an acknowledged commit above a request's timestamp may have written what it reads.
func (p *Participant) overtaken(q *Request) bool {
	return p.newestCommit > q.Time || p.leaseEndsSoon(q) || !p.table.Readable(q.Footprint, base.MaxTimestamp)
}

// leaseEndsSoon reports whether another leaseholder may have committed already, if the gateway's clock is behind.
// Once this node has noticed a longer stop of its own, it has no time, and then one that is beyond its old lease.
func (p *Participant) leaseEndsSoon(q *Request) bool {
	earliest := p.server.node.Earliest()
	return earliest == 0 || !p.leader.Covers(max(q.Time, earliest).Add(base.MaxPause))
}

// startOf returns the lowest timestamp for an attempt's record. That is its gateway's Latest, unless this node knows a
// later one to be past, as it does if the gateway's clock is behind. A timestamp that is past adds no commit wait.
func (p *Participant) startOf(txn base.TxnID) base.Timestamp {
	return max(txn.Time, p.server.node.Earliest())
}
