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
	logPart       parts = 1 << iota // the end of the log, to append to it
	unappliedPart                   // the entries that are to be applied next, and all that they may change or answer
	statePart                       // the state and its members, and a leader's own fields
	attemptsPart                    // a leader's transactions, and the newest outcomes; only with statePart
	followersPart                   // how far a leader's followers are
	ackPart                         // the same of only one
	savedPart                       // all that a checkpoint writes; only with statePart

	tickParts = statePart | followersPart
	allParts  = logPart | unappliedPart | statePart | followersPart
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
		prefetch.Before(r, &r.due)
	case p&savedPart == 0:
		prefetch.Before(r, &r.stored.gc)
	default:
		prefetch.Before(r, &r.fewRecords)
	}
	return want{replica: r, parts: p}
}

// warm has the memory of some replicas fetched before they are worked on. Each pass follows the pointers that the
// last one fetched, so the batch waits for memory five times at most, and not forty times each.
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
	for _, w := range batch {
		if w.has(unappliedPart) {
			w.warmData()
		}
	}
}

func (w want) has(p parts) bool { return w.parts&p != 0 }

func (w want) warmHeaders() {
	if w.has(logPart | unappliedPart | followersPart) {
		prefetch.Value(w.log)
	}
	if w.has(statePart) {
		w.state.Warm()
	}
	if !w.has(ackPart|followersPart|statePart) || w.lead == nil {
		return
	}
	if w.has(ackPart | followersPart) {
		w.raft.Warm(!w.has(ackPart))
	}
	if l := w.lead; w.has(statePart) {
		prefetch.Before(l, &l.shape)
		l.shape.Warm(w.parts == tickParts)
	} else {
		prefetch.Before(l, &l.deferred)
	}
}

func (w want) warmLists() {
	if w.has(logPart | unappliedPart | followersPart) {
		w.log.Warm()
	}
	if w.has(unappliedPart | attemptsPart) {
		w.state.Outcomes.Warm()
	}
	if w.has(unappliedPart) {
		w.state.Records.Warm()
	}
	if w.has(savedPart) {
		w.state.Outcomes.WarmStart()
		w.state.Records.WarmStart()
	}
	if w.has(savedPart | attemptsPart | followersPart) {
		prefetch.Value(w.state.Descriptor)
	}
	if w.has(ackPart|followersPart|attemptsPart) && w.lead != nil {
		w.warmLeadersLists()
	}
}

func (w want) warmLeadersLists() {
	l := w.lead
	if w.has(ackPart) {
		l.likelyFollower(w.from).warm()
		return
	}
	if w.has(unappliedPart | attemptsPart) {
		l.txns.Warm()
	} else {
		prefetch.Value(l.published)
	}
	if w.has(followersPart) {
		for _, f := range l.followers {
			f.warm()
		}
	}
}

func (f *follower) warm() {
	if f != nil { // which also spares the compiler's own check, a read of f
		prefetch.Before(f, &f.lag.from)
	}
}

func (w want) warmItems() {
	if w.has(logPart) {
		w.log.WarmEnd()
	}
	if !w.has(statePart) {
		return
	}
	d := w.state.Descriptor
	if w.has(unappliedPart) {
		w.log.WarmEntries(w.state.Applied + 1)
		prefetch.Slice(w.state.Records.First())
	}
	if w.has(savedPart | followersPart) {
		prefetch.Slice(d.Replicas)
	}
	if w.has(savedPart | attemptsPart) {
		prefetch.String(d.Span.Start)
		prefetch.String(d.Span.End)
	}
	if w.has(savedPart) {
		prefetch.String(d.Home)
	}
	if l := w.lead; l != nil && w.has(logPart|attemptsPart) {
		prefetch.End(l.deferred, 2)
	}
	if l := w.lead; l != nil && w.has(unappliedPart|attemptsPart) && !w.has(logPart) { // a prepare makes a new one
		l.txns.WarmAttempts()
	}
}

func (w want) warmData() {
	w.log.WarmData(w.state.Applied + 1)
	if w.lead != nil && !w.has(logPart) {
		w.lead.txns.WarmWaiting()
	}
}

// warmAll warms the same parts of some replicas.
func warmAll(replicas []*replica, p parts) {
	eachWarm(replicas, func(r **replica) want { return wantOf(*r, p) }, func(**replica, *replica) {})
}

func warmToSave(replicas []*replica) { warmAll(replicas, statePart|savedPart) }
func warmToTick(replicas []*replica) { warmAll(replicas, tickParts) }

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
