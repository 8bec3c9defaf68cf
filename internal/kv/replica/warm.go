package replica

import "regionfast/internal/base/prefetch"

// warmBatch is how many replicas are warmed at once. Their lines fit in a core's own cache many times over.
const warmBatch = 64

// warm has the memory of some replicas fetched before they are worked on. Any of them may be nil. Each pass follows
// the pointers that the last one fetched, so the batch waits for memory four times, and not forty times each.
func warm(batch []*replica) {
	for _, r := range batch {
		prefetch.Value(r)
	}
	for _, r := range batch {
		if r != nil {
			prefetch.Value(r.state)
			prefetch.Value(r.log)
			prefetch.Value(r.lead)
			r.raft.Warm()
		}
	}
	for _, r := range batch {
		if r == nil {
			continue
		}
		prefetch.Value(r.state.Descriptor)
		r.log.Warm()
		r.state.Records.Warm()
		r.state.Outcomes.Warm()
		if l := r.lead; l != nil {
			prefetch.Slice(l.followers)
			r.raft.WarmFollowers()
			l.txns.Warm()
		}
	}
	for _, r := range batch {
		if r == nil {
			continue
		}
		r.log.WarmEntries()
		prefetch.Slice(r.state.Records.First())
		if l := r.lead; l != nil {
			prefetch.Slice(r.state.Descriptor.Replicas)
			l.txns.WarmOldestAttempt()
			for _, f := range l.followers {
				prefetch.Value(f)
			}
		}
	}
}

// eachWarm calls do for the items in order, with their replicas warm.
func eachWarm[T any](items []T, of func(*T) *replica, do func(*T)) {
	var batch [warmBatch]*replica
	for len(items) > 0 {
		n := min(len(items), warmBatch)
		for i := range n {
			batch[i] = of(&items[i])
		}
		warm(batch[:n])
		for i := range n {
			do(&items[i])
		}
		items = items[n:]
	}
}
