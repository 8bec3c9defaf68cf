package repair

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/loop"
	"regionfast/internal/kv/rpc"
)

const (
	// A failover is over within explainEvery, so a wait that is seen is seldom about to end.
	explainEvery, repeatEvery = 5 * time.Second, time.Minute
	// maxReasons and maxNamed keep the account short when every range waits.
	maxReasons, maxNamed = 10, 3
)

// waits is why ranges cannot recover by themselves, as each shard last saw it.
type waits struct {
	mu      sync.Mutex
	byShard [rpc.Shards]map[string][]base.RangeID
}

// Waiting says in plain words which of this node's ranges wait for other nodes, and for which. It may be a few seconds
// old.
func (n *Node) Waiting() (sentences []string) {
	all := map[string][]base.RangeID{}
	n.waits.mu.Lock()
	for _, reasons := range n.waits.byShard {
		for reason, ranges := range reasons {
			all[reason] = append(all[reason], ranges...)
		}
	}
	n.waits.mu.Unlock()
	for _, reason := range slices.Sorted(maps.Keys(all)) {
		if len(sentences) == maxReasons {
			return append(sentences, fmt.Sprintf("and other ranges, for %d more such reasons", len(all)-maxReasons))
		}
		slices.Sort(all[reason])
		sentences = append(sentences, list("range", all[reason], maxNamed)+": "+reason)
	}
	return sentences
}

// list returns words such as "nodes 3, 4 and 9 more".
func list[T any](noun string, items []T, most int) string {
	if len(items) > 1 {
		noun += "s"
	}
	words := noun + " " + strings.ReplaceAll(strings.Trim(fmt.Sprint(items[:min(len(items), most)]), "[]"), " ", ", ")
	if len(items) > most {
		words += fmt.Sprintf(" and %d more", len(items)-most)
	}
	return words
}

// ExplainWaits keeps Waiting up to date, and logs it.
func (n *Node) ExplainWaits(ctx context.Context) {
	h := n.cfg.Host
	var said []string
	for saidAt := h.Now(); host.Sleep(ctx, h, explainEvery) == nil; {
		if now := n.Waiting(); !slices.Equal(now, said) || h.Now()-saidAt > repeatEvery {
			for _, sentence := range now {
				n.cfg.Logger.Warn(sentence, "remedy",
					"bring those nodes back; if they are gone for good, see 'regionfast recover --help'")
			}
			said = now
			saidAt = h.Now()
		}
		n.everyShard((*Shard).noteWaits)
	}
}

func (s *Shard) noteWaits() {
	var reasons map[string][]base.RangeID
	anyDown := slices.ContainsFunc(s.Loop.Peers(), func(p *loop.Peer) bool { return !s.Peers.Live(p.Node) })
	if s.anyBehind || s.Peers.MayLackMajority() || anyDown && s.Count.Recovering.Load() > 0 {
		reasons = map[string][]base.RangeID{}
		s.owner.Each(func(r Replica) {
			if reason := s.whyWaiting(r); reason != "" {
				reasons[reason] = append(reasons[reason], rangeOf(r))
			}
		})
	}
	w := &s.node.waits
	w.mu.Lock()
	defer w.mu.Unlock()
	w.byShard[s.Loop.Port-host.ShardPort] = reasons
}

func (s *Shard) whyWaiting(r Replica) string {
	down := func(ids []directory.ReplicaID) (nodes []base.NodeID) {
		for _, id := range ids {
			if !s.Peers.Live(id.Node()) {
				nodes = append(nodes, id.Node())
			}
		}
		slices.Sort(nodes)
		return nodes
	}
	if !r.State().Descriptor.HasMajority(func(id directory.ReplicaID) bool { return s.Peers.Live(id.Node()) }) {
		var voters []directory.ReplicaID
		for _, member := range r.State().Descriptor.Replicas {
			if member.Role != directory.Learner {
				voters = append(voters, member.ID)
			}
		}
		return "no majority; waiting for " + list("node", down(voters), 2*maxNamed)
	}
	if s.recoveryOf(r) == nil && isBehind(r.Log()) {
		return "this disk is an old copy, and no other node had become a voter; start from the current data folder, " +
			"or give up the commits since the copy with 'regionfast recover'"
	} else if s.recoveryOf(r) == nil {
		return ""
	}
	asked := s.recoveryOf(r).waiting
	if s.Unconfirmed { // it has yet to poll
		var first recovery
		first.widen(s.newestMembers(r))
		asked = slices.DeleteFunc(first.voters, func(id directory.ReplicaID) bool { return s.Peers.Removed(id.Node()) })
	}
	if len(down(asked)) == 0 {
		return ""
	}
	return "this replica is in doubt, as its disk may be an old copy after a reboot; waiting for " +
		list("node", down(asked), 2*maxNamed)
}
