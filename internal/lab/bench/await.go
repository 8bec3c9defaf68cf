package bench

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"regionfast/internal/lab/client"
	"regionfast/internal/lab/loadgroup"
	"regionfast/internal/lab/wan"
)

// Outside is a loss that somebody else brings about and ends, by whatever means: the benchmark only notices.
const Outside Loss = "outside"

func (r *ledgerRun) awaitLosses(ctx context.Context) error {
	for _, region := range r.Await {
		if err := r.awaitLoss(ctx, r.Rates[0], region); err != nil {
			return err
		}
	}
	return nil
}

// awaitLoss is a step that lasts until some nodes of a region have been lost, are back, and have caught up. One
// load machine watches them, from the nearest other region, and tells the rest.
func (r *ledgerRun) awaitLoss(ctx context.Context, rate float64, region wan.Region) error {
	flow, err := r.begin(ctx, rate)
	if err != nil {
		return err
	}
	w := &watch{ledgerRun: r, region: region, watcher: r.bank.PartFor(region.Nearest()[1])}
	step := Step{Offered: rate, Outage: &Outage{How: Outside}}
	edges, err := w.follow(ctx, step.Outage)
	flow.Stop(r.Drain)
	if err != nil {
		return err
	}
	from := edges[0]
	lost := edges[1]
	back := edges[2]
	to := edges[3]
	step.Summary = r.bank.Summarize(from, to)
	step.Outage.At = (lost - from).Seconds()
	step.Outage.Until = (back - from).Seconds()
	step.Outage.describePeriods(r.bank, from, to, "catching up")
	return r.finish(ctx, &step)
}

type watch struct {
	*ledgerRun
	region  wan.Region
	watcher int // a part
}

// follow returns when the step began, the nodes were lost, they were back, and it ended. Every load machine has the
// same spans between those. What the cluster fails to do goes into the outage, so that the figures are kept.
func (w *watch) follow(ctx context.Context, o *Outage) (edges [4]time.Duration, err error) {
	if err := sleep(ctx, w.WarmUp); err != nil {
		return edges, err
	}
	began := w.bank.Now()
	defer w.startTrace(ctx, w.target, w.bank)()
	nodes := slices.DeleteFunc(slices.Clone(w.target.Nodes), func(n Node) bool { return n.Region != w.region })
	var seen struct{ Before, Ago, Away, CatchingUp time.Duration }
	var lost time.Duration
	var first Node // to be lost
	var noLoss error
	if w.watching() {
		merchant, _ := w.merchantLeaseholder(ctx) // only a hint
		w.Note("ready to lose nodes of %v; the merchant's leaseholder is %s", w.region, merchant)
		first, lost, noLoss = w.awaitChange(ctx, nodes, true, w.nodesToLose(len(nodes)))
		seen.Before, seen.Ago = lost-began, w.bank.Now()-lost
	}
	all, err := loadgroup.Gather(ctx, w.Team, seen)
	if err != nil {
		return edges, err
	}
	seen = all[w.watcher]
	if !w.watching() {
		lost = w.bank.Now() - seen.Ago - w.From[0].RoundTrip(w.region.Nearest()[1])/2
	}
	// The sweep may outlast the outage, so the nodes are watched meanwhile.
	var sweeping sync.WaitGroup
	sweeping.Go(func() { w.sweep(ctx, o, lost) })
	if w.watching() && noLoss == nil {
		whole := len(nodes)
		timing, stopTiming := context.WithCancel(ctx)
		defer stopTiming()
		sweeping.Go(func() { w.timeElections(timing, lost) })
		nodes = stillLost(ctx, nodes, first)
		if len(nodes) < whole {
			stopTiming() // the region keeps some leases
		}
		o.Lost = fmt.Sprintf("%d nodes of %v", len(nodes), w.region)
		if len(nodes) == 1 {
			o.Lost = nodes[0].Name
		}
		back, err := w.awaitReturn(ctx, nodes, func() {
			sweeping.Wait()
			w.Note("lost %s; waiting for the return", o.Lost)
		})
		if err == nil {
			err = settle(ctx, w.bank, w.Progress, w.SettleFor)
		}
		o.fail(err)
		seen.Away = back - lost
		seen.CatchingUp = w.bank.Now() - back
	}
	sweeping.Wait()
	if noLoss != nil {
		o.Lost = "nothing"
		o.fail(noLoss)
	}
	all, err = loadgroup.Gather(ctx, w.Team, seen)
	if err != nil {
		return edges, err
	}
	seen = all[w.watcher]
	return [4]time.Duration{lost - seen.Before, lost, lost + seen.Away, lost + seen.Away + seen.CatchingUp}, nil
}

func (w *watch) watching() bool { return w.Team.Part == w.watcher }

// sweep writes to every range of the regions that this machine stands for: see experiment.sweep.
func (w *watch) sweep(ctx context.Context, o *Outage, lost time.Duration) {
	regions := slices.DeleteFunc(slices.Clone(wan.AllRegions[:]), func(r wan.Region) bool { return w.bank.PartFor(r) != w.Team.Part })
	if w.NoSweep {
		return
	}
	its, all, err := sweep(ctx, w.bank, regions, w.region, 0, max(sweepSpread/2, lost+sweepSpread-w.bank.Now()))
	// A load machine that stands for no region, or not for the lost one, has nothing to wait for.
	if !slices.Contains(regions, w.region) {
		its = lost
	}
	if len(regions) == 0 {
		all = lost
	}
	o.noteSweep(lost, its, all, err)
}

// timeElections tells how long after the loss of the whole region every range had a leaseholder elsewhere.
func (w *watch) timeElections(ctx context.Context, lost time.Duration) {
	leased, err := w.bank.AwaitLeasesOutside(ctx, w.region, longestWait)
	switch {
	case err == nil:
		w.Note("%v lost: every range had a leaseholder after %.2f s", w.region, (leased - lost).Seconds())
	case ctx.Err() == nil:
		w.Note("%v lost: not every range was seen to have a leaseholder in %v: %v", w.region, longestWait, err)
	}
}

// awaitReturn returns when the first of the nodes was back. It watches them while it runs meanwhile.
func (w *watch) awaitReturn(ctx context.Context, nodes []Node, meanwhile func()) (back time.Duration, err error) {
	var watching sync.WaitGroup
	watching.Go(func() { _, back, err = w.awaitChange(ctx, nodes, false, 1) })
	meanwhile()
	watching.Wait()
	return back, err
}

// answers reports whether the node runs and can be reached. Whether it is ready would change too late.
func (n Node) answers(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, client.Silence)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, "http://"+n.HTTP+"/health/ready", nil)
	if err != nil {
		return false
	}
	response, err := http.DefaultClient.Do(request)
	return err == nil && response.Body.Close() == nil
}

// nodesToLose returns how many of a region's nodes must be silent at once. On busy machines one often is, for a second.
func (w *watch) nodesToLose(nodes int) int { return min(cmp.Or(w.AwaitNodes, nodes/2+1), nodes) }

// awaitChange waits until so many of the nodes at once are no longer as up says. It returns the first of those, and when
// that was last asked and found so, which is never after its change.
func (w *watch) awaitChange(ctx context.Context, nodes []Node, up bool, count int) (Node, time.Duration, error) {
	const pause = 30 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, w.AwaitFor)
	defer cancel()
	looks := make(chan look)
	for i, n := range nodes {
		go func() {
			last := w.bank.Now()
			for asked := last; ctx.Err() == nil; asked = w.bank.Now() {
				changed := n.answers(ctx) != up
				if !changed {
					last = asked
				}
				if ctx.Err() != nil {
					return
				}
				select {
				case looks <- look{i, changed, last}:
				case <-ctx.Done():
				}
				_ = sleep(ctx, pause) // the loop checks the context
			}
		}()
	}
	for seen := (changes{}); ; {
		select {
		case l := <-looks:
			if first, enough := seen.add(l, count); enough {
				return nodes[first.node], first.unchangedAt, nil
			}
		case <-ctx.Done():
			return Node{}, w.bank.Now(), fmt.Errorf("too few nodes of %v came or went in %v", w.region, w.AwaitFor)
		}
	}
}

// look is what one question to a node has shown.
type look struct {
	node        int
	changed     bool
	unchangedAt time.Duration // when it was last asked and found as before
}

// changes has the latest look at each node that is now changed.
type changes map[int]look

// add takes a look. If so many nodes are now changed, it returns the one that changed first.
func (c changes) add(l look, count int) (first look, enough bool) {
	delete(c, l.node)
	if l.changed {
		c[l.node] = l
	}
	if len(c) < count {
		return first, false
	}
	byTime := func(a, b look) int { return cmp.Compare(a.unchangedAt, b.unchangedAt) }
	return slices.MinFunc(slices.Collect(maps.Values(c)), byTime), true
}

// stillLost returns the node that was lost first, and those that do not answer a moment later.
func stillLost(ctx context.Context, nodes []Node, first Node) (gone []Node) {
	_ = sleep(ctx, time.Second) // nodes are not taken away all at once; the caller notices the end of ctx
	up := make([]bool, len(nodes))
	var wg sync.WaitGroup
	for i, n := range nodes {
		wg.Go(func() { up[i] = n != first && n.answers(ctx) })
	}
	wg.Wait()
	for i, n := range nodes {
		if !up[i] {
			gone = append(gone, n)
		}
	}
	return gone
}
