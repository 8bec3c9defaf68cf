package replica

import (
	"context"
	"math"
	"sync/atomic"
	"time"
)

// noReplicas is the fewest voters of no replicas.
const noReplicas = math.MaxInt

// FewestVotersAtStart is FewestVoters for the replicas that Open found, before any replays its log.
func (st *Store) FewestVotersAtStart() int { return st.fewestVotersAtStart }

// FewestVoters returns the fewest voters that any replica of this node has. It looks at each, in the shards' loops.
func (st *Store) FewestVoters(ctx context.Context) (int, error) {
	var found [len(st.shards)]int
	var waiting atomic.Int32
	waiting.Store(int32(len(st.shards)))
	done := st.cfg.Host.NewSignal()
	for i, s := range st.shards {
		s.loop.Post(func() {
			found[i] = noReplicas
			for _, r := range s.replicas {
				found[i] = min(found[i], r.state.Descriptor.FewestVoters())
			}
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
