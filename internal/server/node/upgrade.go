package node

import (
	"context"
	"sync"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/exprversion"
	"regionfast/internal/base/version"
	"regionfast/internal/cluster/membership"
	"regionfast/internal/cluster/upgrade"
)

// ThisBinary describes the running program.
func ThisBinary() upgrade.Binary {
	return upgrade.Binary{
		Build: Version(), Oldest: version.Oldest, Newest: version.Newest,
		Expressions: exprversion.Current.String(), PreviousExpressions: exprversion.Previous.String(),
	}
}

// openGate returns the node's knowledge of its cluster's version. A new cluster has nothing to go back to, so it begins
// at the newest.
func (n *node) openGate(m *member, founding bool) (*version.Gate, error) {
	if founding {
		if err := n.dir.RaiseVersion(version.Newest); err != nil {
			return nil, err
		}
	}
	return version.NewGate(version.Config{
		Stored: n.dir.ClusterVersion(), Newest: version.Newest,
		Stop: func(why error) { _ = n.withdraw(m, why) },
		Store: func(v version.Version) error {
			m.log.Info("the cluster has a new version, and binaries that do not read it can no longer be used", "version", v)
			return n.dir.RaiseVersion(v)
		},
	}), nil
}

func (m *member) newUpgrades() *upgrade.Service {
	members := func() (ids []base.NodeID) {
		for _, member := range m.core.Membership().View().Members {
			if member.Status != membership.Removed {
				ids = append(ids, member.ID)
			}
		}
		return ids
	}
	return upgrade.New(upgrade.Config{
		Self: m.self.Node, Binary: ThisBinary(), Host: &m.tasks, DB: m.core.DB(), Gate: m.gate,
		Members: members, Speaks: m.network.Speaks,
	})
}

// reportPatience is how long a starting node waits for its report: a few round trips. A script can then finalize as soon
// as its last node is ready, and yet a cluster that takes no writes keeps no node from serving reads.
const reportPatience = 2 * time.Second

// followVersion starts to report the node's binary, and returns a function that waits for that, within reportPatience.
func (m *member) followVersion(ctx context.Context) (awaitReport func()) {
	reported := make(chan struct{})
	m.tasks.Go(func() { m.upgrades.Follow(ctx, sync.OnceFunc(func() { close(reported) })) })
	return func() {
		select {
		case <-reported:
		case <-time.After(reportPatience):
		case <-ctx.Done():
		}
	}
}

// finalizedMethod has a node read the cluster's version at once.
const finalizedMethod = "finalized"

// spreadPatience is how long finalize waits for a live node to read the version: many round trips, or a failover.
const spreadPatience = 5 * time.Second

// finalize raises the cluster's version, and returns once the live nodes have it. An operator may then count on what it
// brings, such as the witness in another region. A node that is down or silent learns it when it next meets another.
func (n *node) finalize(ctx context.Context, m *member) (upgrade.Status, error) {
	before, err := m.upgrades.Finalize(ctx)
	if err != nil {
		return before, err
	}
	ctx, cancel := context.WithTimeout(ctx, spreadPatience)
	defer cancel()
	var calls sync.WaitGroup
	for _, other := range m.core.Cluster().Nodes() {
		if other.Live && other.ID != m.self.Node {
			calls.Go(func() {
				if err := n.memberDialer().Call(ctx, other.Address, finalizedMethod, nil, new(bool)); err != nil {
					m.log.Warn("a node may not have the cluster's new version yet", "peer", other.ID, "error", err)
				}
			})
		}
	}
	calls.Wait()
	return before, nil
}
