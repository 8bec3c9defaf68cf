package replica

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"regionfast/internal/base/prefetch"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/kv/replica/repair"
	"regionfast/internal/kv/replica/state"
)

// noReplicas is the fewest voters of no replicas.
const noReplicas = math.MaxInt

// FewestVotersAtStart is FewestVoters for the replicas that Open found, before any replays its log.
func (st *Store) FewestVotersAtStart() int { return st.fewestVotersAtStart }

// NarrowAtStart reports whether one of those replicas had so few voters that two were a majority, even by its log.
func (st *Store) NarrowAtStart() bool { return st.narrowAtStart }

// isNarrow reads the log, since the saved state may be from ten seconds before the range gained its last voters.
func isNarrow(s *state.State, log *raftlog.Group) bool {
	const most = 3
	return s.Descriptor.FewestVoters() <= most && repair.CommittedMembers(log, s).FewestVoters() <= most
}

// FewestVoters returns the fewest voters that any replica of this node has. It looks at each, in the shards' loops.
func (st *Store) FewestVoters(ctx context.Context) (int, error) {
	var found [len(st.shards)]int
	var waiting atomic.Int32
	waiting.Store(int32(len(st.shards)))
	done := st.cfg.Host.NewSignal()
	for i, s := range st.shards {
		s.loop.Post(func() {
			found[i] = s.fewestVoters()
			if waiting.Add(-1) == 0 {
				done.Notify()
			}
		})
	}
	for waiting.Load() > 0 {
		if err := ctx.Err(); err != nil {
			return 0, err
		}
		done.Wait(ctx, time.Second)
	}
	fewest := noReplicas
	for _, voters := range found {
		fewest = min(fewest, voters)
	}
	return fewest, nil
}

// fewestVoters holds the shard up while it looks, so it asks for the memory of a batch of replicas together.
func (s *shard) fewestVoters() int {
	fewest := noReplicas
	all := slices.AppendSeq(make([]*replica, 0, len(s.replicas)), maps.Values(s.replicas))
	for batch := range slices.Chunk(all, warmBatch) {
		for _, r := range batch {
			prefetch.Value(&r.state)
			prefetch.Value(&r.ownState.Descriptor)
		}
		for _, r := range batch {
			prefetch.Value(r.state.Descriptor)
		}
		for _, r := range batch {
			prefetch.Slice(r.state.Descriptor.Replicas)
		}
		for _, r := range batch {
			fewest = min(fewest, r.state.Descriptor.FewestVoters())
		}
	}
	return fewest
}

// IsOverridden reports whether an operator has just said that the nodes which are down are gone.
func (st *Store) IsOverridden() bool { return st.repair.HasOrder() }
