package replica

import (
	"regionfast/internal/base/prefetch"
	"regionfast/internal/cluster/directory"
)

// warmBatch is how many replicas are warmed at once. Their lines fit in a core's own cache many times over.
const warmBatch = 64

// parts is a set of the parts of a replica's memory. All of a leader is some sixty cache lines, and a core fetches
// only a dozen or two at a time, so each step asks for just what it will touch.
type parts uint8

const (
	logPart       parts = 1 << iota // the end of the log
	unappliedPart                   // the oldest entries that are in memory, and the records that they may resolve
	statePart                       // the state, and a leader's transactions
	followersPart                   // how far a leader's followers are
	ackPart                         // the same of only one
	leaderPart                      // all the rest, which a tick looks at

	allParts = logPart | unappliedPart | statePart | followersPart | leaderPart
)

// want is some parts of a replica. It is zero for none.
type want struct {
	*replica
	parts parts
	from  directory.ReplicaID // the follower, for ackPart
}

// wantOf begins to fetch a replica, which may be nil. The caller passes the result to warm.
func wantOf(r *replica, p parts) want {
	switch {
	case r == nil:
		return want{}
	case p == ackPart:
		prefetch.Before(r, &r.voter)
	case p&^(logPart|followersPart) == 0:
		prefetch.Before(r, &r.closed)
	default:
		prefetch.Value(r)
	}
	return want{replica: r, parts: p}
}

// warm has the memory of some replicas fetched before they are worked on. Each pass follows the pointers that the
// last one fetched, so the batch waits for memory four times, and not forty times each.
func warm(batch []want) {
	for _, w := range batch {
		w.warmHeaders()
	}
	for _, w := range batch {
		w.warmLists()
	}
	for _, w := range batch {
		w.warmItems()
	}
}

func (w want) has(p parts) bool { return w.parts&p != 0 }

func (w want) warmHeaders() {
	if w.has(logPart | unappliedPart | followersPart) {
		prefetch.Value(w.log)
	}
	if w.has(statePart) {
		prefetch.Value(w.state)
	}
	if !w.has(ackPart|followersPart|statePart|leaderPart) || w.lead == nil {
		return
	}
	w.raft.Warm(!w.has(ackPart))
	if l := w.lead; w.has(statePart | leaderPart) {
		prefetch.Value(l)
	} else {
		prefetch.Before(l, &l.deferred)
	}
}

func (w want) warmLists() {
	if w.has(logPart | unappliedPart) {
		w.log.Warm()
	}
	if w.has(statePart) {
		w.state.Outcomes.Warm()
		w.state.Records.Warm()
		if w.lead != nil || w.has(leaderPart) {
			prefetch.Value(w.state.Descriptor)
		}
		if w.lead != nil {
			w.lead.txns.Warm()
		}
	}
	if w.has(leaderPart) && w.lead != nil {
		prefetch.Value(w.lead.published)
	}
	if w.has(followersPart) && w.lead != nil {
		for _, f := range w.lead.followers {
			if w.has(leaderPart) {
				prefetch.Value(f)
			} else {
				f.warmProgress()
			}
		}
	}
	if w.has(ackPart) && w.lead != nil {
		w.lead.likelyFollower(w.from).warmProgress()
	}
}

func (f *follower) warmProgress() {
	if f != nil { // which also spares the compiler's own check, a read of f
		prefetch.Before(f, &f.lag.from)
	}
}

func (w want) warmItems() {
	if w.has(logPart) {
		w.log.WarmEnd()
	}
	if w.has(unappliedPart) {
		w.log.WarmEntries()
		prefetch.Slice(w.state.Records.First())
	}
	if w.has(statePart) && w.lead != nil {
		prefetch.Slice(w.state.Descriptor.Replicas)
		w.lead.txns.WarmOldestAttempt()
	}
}

// warmAll warms the same parts of some replicas.
func warmAll(replicas []*replica, p parts) {
	eachWarm(replicas, func(r **replica) want { return wantOf(*r, p) }, func(**replica, *replica) {})
}

// eachWarm calls do for the items in order, with their replicas warm. One may be nil, or have gone meanwhile.
func eachWarm[T any](items []T, of func(*T) want, do func(*T, *replica)) {
	if len(items) == 0 {
		return
	}
	var batch [warmBatch]want
	for len(items) > 0 {
		n := min(len(items), warmBatch)
		for i := range n {
			batch[i] = of(&items[i])
		}
		warm(batch[:n])
		for i := range n {
			do(&items[i], batch[i].replica)
		}
		items = items[n:]
	}
}
