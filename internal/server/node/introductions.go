package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/fork"
	"regionfast/internal/cluster/membership"
	"regionfast/internal/disk/datadir"
	"regionfast/internal/network/transport"
)

// errPutBack ends a run on a machine that has been put back to a snapshot. The next run is in recovery.
var errPutBack = errors.New("this machine has been put back to a snapshot")

// An oldCopyError ends a run whose folder is from before the cluster grew: see rejoin.
type oldCopyError struct {
	members  []membership.Member
	history  fork.History
	outgrown bool
}

func (*oldCopyError) Error() string { return "the data folder is a copy from before the cluster grew" }

// introductionSync is how long a handshake waits for the disk, after a node has joined.
const introductionSync = 500 * time.Millisecond

// introduce is transport.Config.Introduce.
func (m *member) introduce(to base.NodeID) transport.Introduction {
	account := m.core.Forks().Introduce(func() error { return m.syncWithin(introductionSync) })
	return transport.Introduction{Account: account, Heard: m.syncStamp.Beats.Heard(to)}
}

func (m *member) syncWithin(timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return m.core.Sync(ctx)
}

// meet is transport.Config.Meet.
func (n *node) meet(m *member, peer membership.Member, told transport.Introduction) error {
	if err := n.compareHistories(m, peer.Address, told.Account, peer); err != nil {
		return err
	}
	if !m.syncStamp.Beats.Check(told.Heard) {
		return n.withdraw(m, errPutBack)
	}
	m.core.Membership().Merge(peer) // from here on, this node cannot begin to serve without asking that one
	return nil
}

// compareHistories must succeed before this node takes anything from a peer, even the members that it has named. A node
// that turns out to be the one at fault stops.
func (n *node) compareHistories(m *member, address string, peer fork.Account, named ...membership.Member) error {
	verdict := m.core.Forks().Meet(peer)
	switch own := m.core.Forks().Account(); {
	case verdict == fork.PeerHasLeft:
		return fmt.Errorf("node %d has served by itself, from a copy of its folder from before the cluster grew", peer.Of.ID)
	case verdict == fork.SelfHasLeft:
		_ = m.syncWithin(stopTimeout) // so that its next start knows too. It must stop in any case
		return n.withdraw(m, fmt.Errorf("the folder %s of node %d is a copy from before node %d at %s joined, and has since "+
			"served by itself, so it cannot be part of that cluster again; move it aside, as it alone has what it committed "+
			"meanwhile, and start the node with the others in --join", n.cfg.Data, m.self.Node, peer.Of.ID, address))
	case own.HasForgotten(peer):
		members := membership.NewView(slices.Concat(m.core.Membership().View().Members, named)...).Members
		return n.withdraw(m, &oldCopyError{members, peer.History, own.IsOutgrown(peer)})
	case peer.HasForgotten(own):
		return fmt.Errorf("node %d has yet to notice that its folder is a copy from before the cluster grew", peer.Of.ID)
	}
	return nil
}

// withdraw ends the run, and returns why.
func (n *node) withdraw(m *member, why error) error {
	n.fail(why)
	go m.network.Close() // at once, as it must not vote while its clients leave; Close waits for a handshake
	return why
}

// rejoin prepares the next run. An outgrown folder gives way to the oldest copy that there can be, which no history
// contradicts. Any other may have the only copy of some rows, and keeps them.
func (n *node) rejoin(old *oldCopyError) error {
	id := *n.dir.Identity
	id.Members = old.members
	id.Starts, id.Acquaintances, id.Spread = old.history.Starts, old.history.Acquaintances, old.history.Spread
	if !old.outgrown {
		id.Behind = true
		if err := n.dir.Save(id); err != nil {
			return fmt.Errorf("cannot write to the data folder: %w", err)
		}
		n.log.Error(old.Error() + ", and the others may not have been given every range yet; the node keeps its data, " +
			"and ranges that have no other voter wait: see 'A disk is an old copy' in the manual")
		return nil
	}
	aside, err := n.dir.StartOver(datadir.Identity{
		Cluster: id.Cluster, Node: id.Node, Region: id.Region, Members: id.Members,
		Starts: id.Starts, Acquaintances: id.Acquaintances, Spread: id.Spread,
	})
	if err != nil {
		return fmt.Errorf("%v, and cannot be set aside: %w", old, err)
	}
	n.log.Error(old.Error()+"; the node has set its data aside, and catches up from the others. Keep that data until "+
		"'regionfast status' shows every range healthy. If it has served clients since it was put back, only that data "+
		"has their commits", "old_data", aside)
	return nil
}
