package route

import (
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/base/probe"
	"regionfast/internal/kv/rpc"
)

// A commit needs the time of two other machines. In a region of many nodes, two of its own leaseholders are mostly on
// such machines, and can give their records that time. No prepare then waits for a round of witnesses. If one witness must
// be in another region, that one makes a record for the purpose, and a leaseholder in this region is the other.

// attester is a leaseholder that is to attest its share of a call.
type attester struct {
	key base.Key // of that share. Each copy with this key names the leaseholder, so no other can prepare it
	rpc.Attestation
	isNamed bool // such a copy has been sent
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

// ChooseNearAttester looks for a leaseholder in this region that is enough as a witness together with a far one. If it finds
// one, the caller must add the far one's attestation to the call, which is yet to be sent.
//
// A commit within one range gets none. An unsafe recovery keeps its record, and might not keep one that has a second.
func (r *Router) ChooseNearAttester(c *Call, far base.Process) (sharesMachine, found bool) {
	if c.ranges == nil {
		var room [2 * fewSubRequests]base.NodeID
		r.locate(c, room[:0])
	}
	if len(c.ranges) < 2 || slices.Contains(c.ranges, nil) {
		return false, false
	}
	rest := c.Footprint
	for _, e := range c.ranges[:min(len(c.ranges), fewSubRequests)] {
		var share rpc.Footprint
		share, rest = rest.Cut(e.Span.End)
		if share.Empty() || !e.Leased || r.IsFar(e) {
			continue
		}
		if sharesMachine, enough := r.cfg.CanAttest(e.Publisher, far); enough {
			near := rpc.Attestation{Witness: e.Publisher, SharesMachine: sharesMachine}
			c.attesters = append(c.attesterRoom[:0], attester{key: share.First(), Attestation: near})
			return sharesMachine, true
		}
	}
	return false, false
}

func (l *subRequest) attester(sharesMachine bool) attester {
	named := rpc.Attestation{Witness: l.entry.Publisher, SharesMachine: sharesMachine}
	return attester{key: l.footprint.First(), Attestation: named}
}

// nameAttester marks a copy of a sub-request that must be attested. If a merge has brought it both keys, it names nobody.
func (l *subRequest) nameAttester(q *rpc.Request) {
	for i, a := range l.call.attesters {
		if !l.entry.Span.Contains(a.key) {
			continue
		}
		l.call.attesters[i].isNamed = true
		if q.Flags&rpc.Attested != 0 && q.Attester != a.Attestation {
			a.Attestation = rpc.Attestation{}
		}
		q.Flags |= rpc.Attested
		q.Attester = a.Attestation
	}
}

// HasAttesters reports whether some of the call's own leaseholders stand in for witnesses.
func (c *Call) HasAttesters() bool { return len(c.attesters) > 0 }

// NamedAttesters returns how many of those have been asked to.
func (c *Call) NamedAttesters() (named int) {
	for _, a := range c.attesters {
		if a.isNamed {
			named++
		}
	}
	return named
}

// ReplaceAttesters has the copies that are yet to be sent carry a witnessed timestamp, which any leaseholder can take.
func (c *Call) ReplaceAttesters(witnessed base.Timestamp) {
	c.NotBefore = witnessed
	c.attesters = nil
}
