package node

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"regionfast/internal/cluster/membership"
	"regionfast/internal/network/transport"
)

// Nodes of two clusters never talk, but for probes. This file stops a node that these show to be in the wrong cluster.
//
// 'regionfast init --alone' on an emptied node founds a second cluster if the first's nodes are down. Once they are back,
// it is plain which is which: the first has had a member at the second's address, and the second none at theirs.

// knows reports whether a member has, or had, an address.
func (m *member) knows(address string) bool {
	return slices.ContainsFunc(m.core.Membership().View().Members, func(other membership.Member) bool {
		return other.Address == address
	})
}

// checkSeeds stops a node whose folder is of one cluster while its --join addresses are of another.
func (n *node) checkSeeds(ctx context.Context, m *member) {
	cluster := *n.cluster.Load()
	var foreign error
	replies, _ := n.probeSeeds(ctx, probeRequest{Address: n.self.Address})
	for seed, reply := range replies {
		switch {
		case reply.Token == n.token || reply.Cluster == "":
		case reply.Cluster == cluster:
			return
		case reply.Opening: // it cannot yet tell which of the two clusters is the stranger
		case m.knows(seed) && !reply.KnowsAddress: // that is a second cluster, and it is for it to stop
		case !m.knows(seed) && reply.KnowsAddress:
			if len(m.core.Membership().View().Members) == 1 { // a larger one is left to watchForFirstCluster, which counts
				foreign = n.secondClusterError(seed, reply.Cluster)
			}
		default:
			foreign = fmt.Errorf("the data folder %s belongs to cluster %s, but %s in --join is in cluster %s; "+
				"check --data and --join", n.cfg.Data, cluster, seed, reply.Cluster)
		}
	}
	if foreign != nil {
		n.fail(foreign)
	}
}

// watchForFirstCluster stops a node of a second cluster. The first must answer at as many addresses as this one has
// members, so that one forgotten folder does not stop a cluster that was founded anew on purpose.
func (n *node) watchForFirstCluster(ctx context.Context, m *member, isUnasked bool) {
	cluster := *n.cluster.Load()
	for sleep(ctx, maxSeedRetry) {
		members := 0
		for _, other := range m.core.Membership().View().Members {
			if other.Status != membership.Removed {
				members++
			}
		}
		if call, ok := n.server.LastUnansweredPeer(); ok && call.Cluster != cluster && members == 1 && isUnasked {
			n.fail(n.unaskedClusterError(call))
			return
		}
		if strangers := slices.DeleteFunc(n.otherSeeds(), m.knows); len(strangers) < members {
			continue
		}
		replies, _ := n.probeSeeds(ctx, probeRequest{Address: n.self.Address})
		answering := map[string]int{}
		for _, seed := range slices.Sorted(maps.Keys(replies)) {
			reply := replies[seed]
			if reply.Cluster == cluster || !reply.KnowsAddress || m.knows(seed) {
				continue
			}
			answering[reply.Cluster]++
			if answering[reply.Cluster] >= members {
				n.fail(n.secondClusterError(seed, reply.Cluster))
				return
			}
		}
	}
}

// unaskedClusterError is for a node that took its empty folder for a new database, as its peers were silent then.
func (n *node) unaskedClusterError(call transport.PeerCall) error {
	return fmt.Errorf("%s dials this address as that of node %d of cluster %s, but the data folder %s was empty when this "+
		"node started without --join, and so holds a new database. Nothing was deleted, and that cluster has none of its "+
		"commits. To keep using it, start this node with another --listen. To rejoin that cluster, start it with an empty "+
		"folder, and give --join", call.From, call.To, call.Cluster, n.cfg.Data)
}

func (n *node) secondClusterError(seed, first string) error {
	return fmt.Errorf("%s in --join is in cluster %s, which has had a member at this node's address, so the data folder "+
		"%s belongs to a second cluster, %s, as when 'regionfast init --alone' is run on an emptied node. Nothing was "+
		"deleted, and the first cluster has none of its commits. To read or back up those, start this node without "+
		"--join. To rejoin the first cluster, start it with its earlier folder, or an empty one",
		seed, first, n.cfg.Data, *n.cluster.Load())
}
