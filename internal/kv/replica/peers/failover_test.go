package peers

import (
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/cluster/liveness"
	"regionfast/internal/kv/replica/config"
	"regionfast/internal/kv/replica/loop"
)

func TestAFailoverLastsWhileItsBacklogDoesButNotForEver(t *testing.T) {
	for _, c := range []struct {
		sinceLoss, backlog time.Duration
		underWay           bool
	}{
		{FailoverTime - time.Second, 0, true},
		{FailoverTime + time.Second, 0, false},
		{FailoverTime + time.Second, 2 * backlogAge, true},
		{longestFailover + time.Second, 2 * backlogAge, false},
	} {
		const lost, busy base.NodeID = 2, 3
		cfg := &config.Config{}
		shard := &loop.Loop{Now: time.Hour + c.sinceLoss}
		shard.Init(cfg, host.ShardPort, nil)
		var s Peers
		s.Init(cfg, shard)
		*s.active.Of(shard.Peer(lost)) = true
		*s.active.Of(shard.Peer(busy)) = true
		s.View = &liveness.View{Peers: map[base.NodeID]liveness.Peer{
			lost: {Incarnation: 1, LastLive: time.Hour},
			busy: {Incarnation: 1, Live: true, Gossip: liveness.Gossip{BacklogAge: c.backlog}},
		}}
		if got := s.FailoverUnderWay(); got != c.underWay {
			t.Errorf("%v after the loss, with a backlog %v old: under way is %v", c.sinceLoss, c.backlog, got)
		}
	}
}
