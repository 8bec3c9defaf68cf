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

// An oldCopyError ends a run whose folder is from before the cluster grew, or of a second history: see rejoin.
type oldCopyError struct {
	members []membership.Member
	peer    fork.Account
	verdict fork.Verdict
}

func (e *oldCopyError) Error() string {
	if e.verdict == fork.Overruled {
		return fmt.Sprintf("a machine has been put back to a snapshot and has served, so the cluster has had two "+
			"histories, and it goes on with that of node %d, and not with that of this data folder", e.peer.Of)
	}
	return "the data folder is a copy from before the cluster grew"
}

// introduce is transport.Config.Introduce.
func (m *member) introduce(to base.NodeID) transport.Introduction {
	return transport.Introduction{
		Account: m.core.Forks().Account(), Heard: m.syncStamp.Beats.Heard(to), StillUses: m.engine.StillUses(),
	}
}

func (m *member) syncWithin(timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return m.core.Sync(ctx)
}

// meet is transport.Config.Meet.
func (n *node) meet(m *member, peer membership.Member, told transport.Introduction) error {
	if err := n.obeyVerdict(m, m.core.Forks().Meet(told.Account), peer.Address, told.Account, peer); err != nil {
		return err
	}
	if !m.syncStamp.Beats.Check(told.Heard) {
		return n.withdraw(m, errPutBack)
	}
	m.core.Membership().Merge(peer) // from here on, this node cannot begin to serve without asking that one
	return nil
}

// obeyVerdict must succeed before this node takes anything from a peer, even the members that it has named. A node
// that turns out to be the one at fault stops.
func (n *node) obeyVerdict(m *member, verdict fork.Verdict, address string, peer fork.Account, named ...membership.Member) error {
	switch verdict {
	case fork.Apart:
		return fmt.Errorf("nodes %d and %d do not have one history, as a machine has been put back to an earlier "+
			"state; if that lasts, see 'A disk is an old copy' in the manual", m.self.Node, peer.Of)
	case fork.Forked:
		_ = m.syncWithin(stopTimeout) // so that its next start knows too. It must stop in any case
		return n.withdraw(m, fmt.Errorf("the folder %s of node %d is a copy from before the cluster grew, as node %d at %s "+
			"shows, and has since served by itself, or may have, so it cannot be part of that cluster again; move it aside, "+
			"as it alone has what it committed meanwhile, and start the node with the others in --join",
			n.cfg.Data, m.self.Node, peer.Of, address))
	case fork.PutBack:
		m.syncStamp.Beats.NotePutBack()
		return n.withdraw(m, errPutBack)
	case fork.Behind, fork.Outgrown, fork.Overruled:
		members := membership.NewView(slices.Concat(m.core.Membership().View().Members, named)...).Members
		return n.withdraw(m, &oldCopyError{members, peer, verdict})
	}
	return nil
}

// timelineNews is what a node tells a peer that it has already met, after a step of its timeline.
type timelineNews struct {
	Cluster string
	Account fork.Account
}

// tellTimelines is core.Config.TellTimelines.
func (n *node) tellTimelines(ctx context.Context, m *member, to membership.Member) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var answer fork.Account
	news := timelineNews{*n.cluster.Load(), m.core.Forks().Account()}
	if err := n.dialer.Call(ctx, to.Address, timelineMethod, news, &answer); err != nil {
		return err
	}
	if answer.Of != to.ID {
		return fmt.Errorf("node %d is no longer at %s", to.ID, to.Address)
	}
	return n.obeyVerdict(m, m.core.Forks().Hear(answer), to.Address, answer, to)
}

// hearTimelines answers tellTimelines, once it has stored the news.
func (n *node) hearTimelines(ctx context.Context, news timelineNews) (fork.Account, error) {
	m := n.member.Load()
	peer, known := m.core.Membership().View().Member(news.Account.Of)
	if news.Cluster != *n.cluster.Load() || !known || peer.Status == membership.Removed {
		return fork.Account{}, transport.Refuse(transport.NotYet, "node %d knows of no such member", m.self.Node)
	}
	// A caller that is at fault needs the answer to find that out.
	if verdict := m.core.Forks().Hear(news.Account); verdict != fork.Apart {
		if err := n.obeyVerdict(m, verdict, peer.Address, news.Account, peer); err != nil {
			return fork.Account{}, err
		}
	}
	answer := m.core.Forks().Account()
	return answer, m.core.Sync(ctx)
}

// withdraw ends the run, and returns why.
func (n *node) withdraw(m *member, why error) error {
	n.fail(why)
	go m.network.Close() // at once, as it must not vote while its clients leave; Close waits for a handshake
	return why
}

// rejoin prepares the next run. An outgrown folder gives way to the oldest copy that there can be, which no history
// contradicts. So does one of a second history. Any other may have the only copy of some rows, and keeps them.
func (n *node) rejoin(old *oldCopyError) error {
	id := *n.dir.Identity
	id.Members = old.members
	id.Timelines = old.peer.Timelines
	if old.verdict == fork.Behind {
		// Nothing tells it from a resumed snapshot that has served, and its replicas will give such commits up.
		aside, err := n.dir.KeepCopy()
		if err != nil {
			return fmt.Errorf("%v, and may have commits of its own, of which no copy can be kept: %w", old, err)
		}
		id.Behind = true
		if err := n.dir.Save(id); err != nil {
			return fmt.Errorf("cannot write to the data folder: %w", err)
		}
		n.log.Error(old.Error()+", and the others may not have been given every range yet; the node keeps its data, "+
			"and ranges that have no other voter wait: see 'A disk is an old copy' in the manual. If it has served "+
			"clients since it was put back, a copy of that data keeps their commits", "old_data", aside)
		return nil
	}
	aside, err := n.dir.StartOver(datadir.Identity{
		Cluster: id.Cluster, Node: id.Node, Region: id.Region, Members: id.Members,
		Timelines: id.Timelines, Past: old.peer.Past,
	})
	if err != nil {
		return fmt.Errorf("%v, and cannot be set aside: %w", old, err)
	}
	n.log.Error(old.Error()+"; the node has set its data aside, and catches up from the others. Keep that data until "+
		"'regionfast status' shows every range healthy. If it has served clients that the others have not, only that data "+
		"has their commits", "old_data", aside)
	return nil
}
