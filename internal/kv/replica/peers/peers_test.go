package peers

import (
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/cluster/liveness"
	"regionfast/internal/kv/replica/config"
	"regionfast/internal/kv/replica/loop"
)

func TestOnlyALossThatSomeRangeCannotSpareMayCostAMajority(t *testing.T) {
	for voters := base.NodeID(1); voters <= 5; voters++ {
		for down := range voters {
			cfg := &config.Config{Self: base.Process{Node: 1}}
			shard := &loop.Loop{}
			shard.Init(cfg, host.ShardPort, nil)
			var s Peers
			s.Init(cfg, shard)
			s.View = &liveness.View{Peers: map[base.NodeID]liveness.Peer{}}
			d := &directory.Descriptor{}
			for node := base.NodeID(1); node <= voters; node++ {
				d.Add(node, directory.Voter)
				*s.active.Of(shard.Peer(node)) = true
				s.View.Peers[node] = liveness.Peer{Live: node <= voters-down}
			}
			lacks := !d.HasMajority(func(id directory.ReplicaID) bool { return s.Live(id.Node()) })
			s.Meet(d)
			met := s.MayLackMajority()
			s.Release(slices.Values([]*directory.Descriptor{d}))
			if met != lacks || s.MayLackMajority() != lacks {
				t.Errorf("%d of %d voters are down, and a majority is lacking: %v", down, voters, met)
			}
		}
	}
}
