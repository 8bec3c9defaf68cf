package node

import (
	"context"
	"slices"
	"time"
)

// maxSeedRetry is the longest pause between two probes of a seed. So 1,000 nodes that cannot become ready cost it
// 1,000 calls a second, which is half of what they cost a time server.
const maxSeedRetry = time.Second

// otherSeeds returns the --join addresses, less this node's own.
func (n *node) otherSeeds() []string {
	seeds := slices.Compact(slices.Sorted(slices.Values(n.cfg.Join)))
	return slices.DeleteFunc(seeds, func(seed string) bool { return seed == n.self.Address })
}

// askSeed learns the members from a --join address, until the node is ready. Its folder may know too few of them, if
// it is an old copy, or only their former addresses.
func (n *node) askSeed(ctx context.Context, m *member, seed string) {
	cluster := *n.cluster.Load()
	for delay := minRetry; ctx.Err() == nil && !m.core.Ready(); delay = min(2*delay, maxSeedRetry) {
		request := probeRequest{Cluster: cluster, Digest: m.core.Membership().View().Digest}
		reply, err := n.probe(ctx, seed, request)
		isSelf := reply.Token == n.token // under another name; its own account says nothing about its folder
		if err == nil && (isSelf || reply.Cluster != cluster ||
			reply.HasMembers && n.obeyVerdict(m, m.core.Forks().Hear(reply.Account), seed, reply.Account, reply.Members...) == nil) {
			m.core.SeedAnswered(seed, reply.Members)
		}
		sleep(ctx, delay)
	}
}

// tellMembers adds to a probe's reply what askSeed wants.
func (n *node) tellMembers(r probeRequest, reply *probeReply) {
	m := n.member.Load()
	if m == nil || r.Cluster != reply.Cluster {
		return
	}
	reply.HasMembers = true
	reply.Account = m.core.Forks().Account()
	if view := m.core.Membership().View(); view.Digest != r.Digest {
		reply.Members = view.Members
	}
}
