package route

import (
	"regionfast/internal/base"
	"regionfast/internal/base/prefetch"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/rpc"
)

// Warmer is whoever waits for a call. A trip outlasts the processor's caches, so its task wakes to find all its memory
// cold.
type Warmer interface {
	// Warm asks the processor for the memory that the task is about to use.
	Warm()
	// ClientWarmer returns a function that does so for the memory of the task's client, or nil.
	ClientWarmer() func()
}

// warming is how a call's memory is fetched. It is made before the wait and kept on the stack, since afterwards each
// pointer on the way to it would be a miss of its own.
type warming struct {
	warmer Warmer
	client func()
}

func (c *Call) warming() warming {
	if c.Warmer == nil {
		return warming{}
	}
	return warming{c.Warmer, c.Warmer.ClientWarmer()}
}

// warm comes when the call's task wakes.
func (c *Call) warm(w warming) {
	prefetch.Value(c)
	if w.client != nil {
		w.client()
	}
	prefetch.Stack()
	if w.warmer != nil {
		w.warmer.Warm()
	}
	prefetch.Room(c.items)
	if c.Kind == rpc.Prepare { // its outcome goes the same way
		warmRanges(c.ranges)
	}
}

// WarmFor comes before the ranges of a small footprint are looked up.
func (r *Router) WarmFor(part rpc.Footprint) {
	if len(part.Items) < 2 || len(part.Items) > directory.MostWarmed {
		return
	}
	var keys [directory.MostWarmed]base.Key
	for i := range part.Items {
		keys[i] = part.Items[i].Key
	}
	r.cfg.Directory.Warm(keys[:len(part.Items)])
}

// warmRanges asks for what dispatch will read of the first few ranges, one level at a time.
func warmRanges(ranges []*directory.Entry) {
	ranges = ranges[:min(len(ranges), 2*fewSubRequests)]
	for _, e := range ranges {
		prefetch.Value(e)
	}
	for _, e := range ranges {
		if e != nil {
			prefetch.Value(e.Descriptor)
		}
	}
	for _, e := range ranges {
		if e != nil {
			prefetch.String(e.Span.Start)
			prefetch.String(e.Span.End)
			prefetch.Slice(e.Replicas)
		}
	}
}
