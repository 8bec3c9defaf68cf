package core

import (
	"cmp"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/cluster/placement"
	"regionfast/internal/kv/admission"
)

// maxToldOfStrays bounds the nodes that a gateway tells of its strays. Clients go to the nearest, so those are told.
const maxToldOfStrays = 64

// tellOfStrays lets the transactions that have left this gateway keep their age at the others.
func (c *Core) tellOfStrays() {
	strays := c.limiter.TakeStrays()
	if len(strays) == 0 {
		return
	}
	others := slices.DeleteFunc(slices.Concat(c.cluster.Load().Regions()...), func(n *placement.Node) bool {
		return !n.Live || n.ID == c.cfg.Self.Node
	})
	slices.SortStableFunc(others, func(a, b *placement.Node) int { return cmp.Compare(a.RoundTrip, b.RoundTrip) })
	message := codec.Append(nil, &strays)
	for _, n := range others[:min(len(others), maxToldOfStrays)] {
		c.cfg.Network.Send(n.ID, host.Unhurried, host.StraysPort, message)
	}
}

func (c *Core) hearOfStrays(from base.NodeID, message []byte) {
	var strays admission.Strays
	if codec.Decode(message, &strays) != nil {
		c.noteUnreadable(from, host.StraysPort)
		return
	}
	c.limiter.HearOfStrays(strays)
}
