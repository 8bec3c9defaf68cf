package load

import (
	"context"
	"math/rand/v2"
	"time"

	"regionfast/internal/lab/client"
	"regionfast/internal/lab/verify/record"
)

// localBound is a staleness that lets a node answer from its own replica.
const localBound = 3 * time.Second

// chapters divides all that was ever written into reads of one transaction each.
func (l *Load) chapters() (reads []func(*record.Txn, *gateway) error) {
	const listsAtOnce = 50
	p := plan{style: script, patience: patience}
	for lane := range lanes {
		for n := int64(0); n < l.oldestInUse(lane)+listsInUse; n += listsAtOnce {
			reads = append(reads, func(t *record.Txn, g *gateway) error {
				x := &listTxn{Txn: t, plan: p}
				x.readSpan(listKey(lane, n), listKey(lane, n+listsAtOnce-1))
				return l.sendLists(g, x)
			})
		}
	}
	for book := range l.book.Load() + 1 {
		reads = append(reads, func(t *record.Txn, g *gateway) error { return l.audit(t, g, p, book) })
	}
	return reads
}

// ReadEverything is the final reading, after Run has returned: once from the leaseholders, and then
// through each node with a staleness bound, which brings out a replica that differs from the others.
func (l *Load) ReadEverything(ctx context.Context) error {
	const atOnce = 32
	ended := time.Now()
	reads := l.chapters()
	pass := func(staleness time.Duration, through func(chapter int) int) error {
		return client.InParallel(ctx, atOnce, len(reads), func(ctx context.Context, i int) error {
			return l.retry(ctx, through(i), func(g *gateway) error {
				t := l.newTxn(g)
				t.Final = true
				t.Staleness = staleness
				return reads[i](t, g)
			})
		})
	}
	err := pass(0, func(chapter int) int { return chapter })
	if err == nil {
		err = l.readChain(ctx)
	}
	if err == nil {
		err = l.readCounters(ctx)
	}
	if err == nil {
		err = l.readLoads(ctx)
	}
	if err == nil {
		err = l.awaitFailedBuilds(ctx)
	}
	if err == nil {
		err = l.finishFeed(ctx)
	}
	sleep(ctx, localBound-time.Since(ended)) // so that nothing may be missing
	for node := 0; node < len(l.gateways) && err == nil; node++ {
		err = pass(localBound, func(int) int { return node })
	}
	return err
}

// Browse reads old and new data through one node until ctx ends, mostly from its own replicas.
// It gives a node with a damaged disk every chance to serve the damage.
func (l *Load) Browse(ctx context.Context, node string, rng *rand.Rand) {
	g := l.gateway(node)
	reads := l.chapters()
	for sleep(ctx, 20*time.Millisecond) {
		t := l.newTxn(g)
		t.Staleness = pick(rng, 0, localBound, localBound, localBound)
		_ = pick(rng, reads...)(t, g) // recorded
	}
}
