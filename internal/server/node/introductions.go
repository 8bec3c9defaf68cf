package node

import (
	"context"
	"errors"
	"fmt"

	"regionfast/internal/base"
	"regionfast/internal/cluster/fork"
	"regionfast/internal/cluster/membership"
	"regionfast/internal/network/transport"
)

// errPutBack ends a run on a machine that has been put back to a snapshot. The next run is in recovery.
var errPutBack = errors.New("this machine has been put back to a snapshot")

// introduce is transport.Config.Introduce.
func (m *member) introduce(to base.NodeID) transport.Introduction {
	return transport.Introduction{Account: m.core.Forks().Account(), Heard: m.syncStamp.Beats.Heard(to)}
}

// meet is transport.Config.Meet. A node that turns out to be the one at fault stops.
func (n *node) meet(m *member, peer membership.Member, told transport.Introduction) error {
	var own error
	switch verdict := m.core.Forks().Meet(told.Account); {
	case verdict == fork.PeerHasLeft:
		return fmt.Errorf("node %d has served by itself, from a copy of its folder from before the cluster grew", peer.ID)
	case verdict == fork.SelfHasLeft:
		ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
		defer cancel()
		_ = m.core.Sync(ctx) // so that its next start knows too. It must stop in any case
		own = fmt.Errorf("the folder %s of node %d is a copy from before node %d at %s joined, and has since served by "+
			"itself, so it cannot be part of that cluster again; move it aside, as it alone has what it committed "+
			"meanwhile, and start the node with the others in --join", n.cfg.Data, m.self.Node, peer.ID, peer.Address)
	case !m.syncStamp.Beats.Check(told.Heard):
		own = errPutBack
	default:
		m.core.Membership().Merge(peer) // from here on, this node cannot begin to serve without asking that one
		return nil
	}
	n.fail(own)
	go m.network.Close() // at once, as it must not vote while its clients leave; Close waits for this handshake
	return own
}
