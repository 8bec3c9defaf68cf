package route

import (
	"regionfast/internal/base"
	"regionfast/internal/base/probe"
	"regionfast/internal/kv/rpc"
)

// A commit needs the time of two other machines. In a region of many nodes, two of its own leaseholders are mostly on
// such machines, and can give their records that time. No prepare then waits for a round of witnesses.

// attester is a leaseholder that is to attest its share of a call.
type attester struct {
	key base.Key // of that share. Each copy with this key names the leaseholder, so no other can prepare it
	rpc.Attestation
}

// chooseAttesters looks for two leaseholders in this region that are enough as witnesses, and reports whether it has
// found them. Those of other regions have another Latest, which the commit would have to wait out.
func (r *Router) chooseAttesters(c *Call) bool {
	near := make([]*subRequest, 0, fewSubRequests)
	for _, l := range c.subRequests[:min(len(c.subRequests), fewSubRequests)] {
		if l.entry != nil && l.entry.Leased && !r.IsFar(l.entry) {
			near = append(near, l)
		}
	}
	for i, second := range near {
		for _, first := range near[:i] {
			if sharesMachine, enough := r.cfg.CanAttest(first.entry.Publisher, second.entry.Publisher); enough {
				probe.Hit("a commit's leaseholders attest")
				c.attesters = append(c.attesterRoom[:0], first.attester(sharesMachine), second.attester(sharesMachine))
				return true
			}
		}
	}
	return false
}

func (l *subRequest) attester(sharesMachine bool) attester {
	return attester{l.footprint.First(), rpc.Attestation{Witness: l.entry.Publisher, SharesMachine: sharesMachine}}
}

// nameAttester marks a copy of a sub-request that must be attested. If a merge has brought it both keys, it names nobody.
func (l *subRequest) nameAttester(q *rpc.Request) {
	for _, a := range l.call.attesters {
		if !l.entry.Span.Contains(a.key) {
			continue
		}
		if q.Flags&rpc.Attested != 0 && q.Attester != a.Attestation {
			a.Attestation = rpc.Attestation{}
		}
		q.Flags |= rpc.Attested
		q.Attester = a.Attestation
	}
}

// HasAttesters reports whether two of the call's leaseholders stand in for its witnesses.
func (c *Call) HasAttesters() bool { return len(c.attesters) > 0 }

// ReplaceAttesters has the copies that are yet to be sent carry a witnessed timestamp, which any leaseholder can take.
func (c *Call) ReplaceAttesters(witnessed base.Timestamp) {
	c.NotBefore = witnessed
	c.attesters = nil
}
