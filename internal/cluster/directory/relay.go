package directory

// In a failover nearly every node publishes, fifty times a second. If each batch went to each node, a thousand nodes
// would exchange fifty million messages a second. So a large region has a relay, which gathers the batches of all
// publishers, and sends its neighbours one bundle at a time:
//
//	n1 --batch--\            /--bundle--> n8
//	n2 --batch----> relay n7 ---bundle--> n9
//	n3 --batch--/            \--bundle--> n10
//
// Nothing depends on a relay. A node that misses a batch learns of that from the publisher's pings, and asks the
// publisher, which then sends to it directly for a while.

import (
	"context"
	"maps"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
)

const (
	// directFor is how long a node that has missed a batch gets its own copies. Its link to the relay may be cut, and each
	// further miss would cost it two pings. Only mostDirect nodes get them. When more ask, it is the relay that is late,
	// and copies from every publisher to every node would keep it so.
	directFor, mostDirect = 10 * time.Second, 16
	// bundlePerNeighbour spaces the bundles of a large region, so that a relay sends at most 1,000 messages a second.
	bundlePerNeighbour = time.Millisecond
)

// Routes is the nodes to which a publisher sends a batch, so that all get it. It may name the publisher.
type Routes struct {
	Relays []base.NodeID // these pass it on to their regions
	Direct []base.NodeID
}

// broadcast sends a batch of this node's changes on its way to every node.
func (d *Directory) broadcast(b batch) {
	routes := d.cfg.Routes()
	direct := slices.Concat(routes.Direct, d.recentAskers())
	slices.Sort(direct)
	direct = slices.DeleteFunc(slices.Compact(direct), func(node base.NodeID) bool {
		return node == d.cfg.Self.Node || slices.Contains(routes.Relays, node)
	})
	d.send(&b, direct...)
	b.Relay = true
	d.send(&b, routes.Relays...)
}

func (d *Directory) noteAsker(node base.NodeID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := d.cfg.Host.Now()
	d.forgetAskers(now)
	if _, known := d.askedAt[node]; known || len(d.askedAt) < mostDirect {
		d.askedAt[node] = now
	}
}

// forgetAskers needs d.mu.
func (d *Directory) forgetAskers(now time.Duration) {
	maps.DeleteFunc(d.askedAt, func(_ base.NodeID, at time.Duration) bool { return now-at > directFor })
}

func (d *Directory) recentAskers() []base.NodeID {
	now := d.cfg.Host.Now()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.forgetAskers(now)
	return slices.Collect(maps.Keys(d.askedAt))
}

// relay passes batches on until ctx is done.
func (d *Directory) relay(ctx context.Context) {
	for ctx.Err() == nil {
		if sentTo := d.sendBundle(); sentTo > 0 {
			host.Sleep(ctx, d.cfg.Host, max(d.batchPause(), time.Duration(sentTo)*bundlePerNeighbour))
		} else {
			d.unrelayed.filled.Wait(ctx, time.Hour)
		}
	}
}

// sendBundle sends the neighbours the batches that have gathered, and returns how many messages that took.
func (d *Directory) sendBundle() int {
	bundle := d.unrelayed.take()
	if len(bundle) == 0 {
		return 0
	}
	neighbours := d.cfg.Neighbours()
	d.send(&batch{Bundle: bundle}, neighbours...)
	return len(neighbours)
}

// applyBundle applies the batches that a relay has passed on.
func (d *Directory) applyBundle(bundle []delivery) {
	for _, passed := range bundle {
		var b batch
		if passed.from.Node == d.cfg.Self.Node || codec.Decode(passed.message, &b) != nil {
			continue
		}
		d.learnAll(b.Entries)
		// The batch may have been overtaken by its publisher's next run, whose count must not start again.
		if !d.knowsAnotherRun(passed.from) {
			d.count(passed.from, &b)
		}
	}
}

func (d *Directory) knowsAnotherRun(of base.Process) bool {
	d.sourcesMu.Lock()
	defer d.sourcesMu.Unlock()
	s := d.sources[of.Node]
	return s != nil && s.run != of.Incarnation
}
