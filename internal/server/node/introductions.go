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

// An outgrownError ends a run whose folder is from before the cluster grew. The next run does without its data.
type outgrownError struct {
	members []membership.Member
	history fork.History
}

func (*outgrownError) Error() string { return "the data folder is a copy from before the cluster grew" }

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
	case own.IsOutgrown(peer):
		members := membership.NewView(slices.Concat(m.core.Membership().View().Members, named)...).Members
		return n.withdraw(m, &outgrownError{members, peer.History})
	case peer.IsOutgrown(own):
		return fmt.Errorf("node %d has yet to set aside a copy of its folder from before the cluster grew", peer.Of.ID)
	}
	return nil
}

// withdraw ends the run, and returns why.
func (n *node) withdraw(m *member, why error) error {
	n.fail(why)
	go m.network.Close() // at once, as it must not vote while its clients leave; Close waits for a handshake
	return why
}

// startOver leaves the node with the oldest copy of its folder that there can be, which no history contradicts.
func (n *node) startOver(outgrown *outgrownError) error {
	old := n.dir.Identity
	aside, err := n.dir.StartOver(datadir.Identity{
		Cluster: old.Cluster, Node: old.Node, Region: old.Region, Members: outgrown.members,
		Starts: outgrown.history.Starts, Acquaintances: outgrown.history.Acquaintances,
	})
	if err != nil {
		return fmt.Errorf("%v, and cannot be set aside: %w", outgrown, err)
	}
	n.log.Error(outgrown.Error()+"; the node has set its data aside, and catches up from the others. Keep that data "+
		"until 'regionfast status' shows every range healthy, and do not run 'regionfast recover', as it may be the only "+
		"copy of some rows: see 'A disk is an old copy' in the manual. If it has served clients since it was put back, "+
		"only that data has their commits", "old_data", aside)
	return nil
}
