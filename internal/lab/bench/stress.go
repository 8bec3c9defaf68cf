package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"regionfast/internal/lab/ledger"
	"regionfast/internal/lab/localcluster"
	"regionfast/internal/lab/wan"
)

// StressOptions describes a run of Stress.
type StressOptions struct {
	Cluster  localcluster.Config
	Workload ledger.Workload
	Scenario Scenario
	Peak     float64 // transfers a second, as Ledger found it with the same pinning

	Calm     time.Duration // before the trouble
	Hold     time.Duration // how long the trouble lasts
	Patience time.Duration // for a backlog to go, or for replicas to move
	Victim   string        // a node or a region
	How      Loss
}

// Scenario is one kind of trouble for Stress.
type Scenario struct {
	Name, Story    string
	Hold           time.Duration // by default
	Victim         string        // by default
	NodesPerRegion int           // by default

	share float64 // of the peak, at the start
	play  func(*stressRun, context.Context) error
}

// Scenarios are all that there are.
var Scenarios = []Scenario{
	{Name: "loss-at-peak", Story: "a region is lost at the peak; after --hold the load falls to half",
		Hold: 20 * time.Second, Victim: "us-east", share: 1, play: (*stressRun).loseAtPeak},
	{Name: "flood", Story: "three times the peak is offered for --hold, and then half of it",
		Hold: time.Minute, share: 0.5, play: (*stressRun).flood},
	{Name: "surge", Story: "twice the peak is offered for --hold, and then half of it",
		Hold: 10 * time.Second, share: 0.5, play: (*stressRun).surge},
	{Name: "stall", Story: "every node is frozen for --hold, at 70% of the peak",
		Hold: 5 * time.Second, share: 0.7, play: (*stressRun).stall},
	{Name: "restart", Story: "every node is killed at 70% of the peak, and started again after --hold",
		Hold: 5 * time.Second, share: 0.7, play: (*stressRun).restart},
	{Name: resizing, Story: "the nodes are doubled at half the smaller cluster's peak, and after --hold halved",
		Hold: 10 * time.Second, share: 0.5, play: (*stressRun).resize},
	{Name: slowing, Story: "one node loses 70% of its CPU for --hold, at half the peak",
		Hold: 40 * time.Second, Victim: "us-west-2", NodesPerRegion: 3, share: 0.5, play: (*stressRun).slowNode},
	{Name: "pauses", Story: "every 3 s for --hold, the next node is frozen for 400 ms, at half the peak",
		Hold: 30 * time.Minute, share: 0.5, play: (*stressRun).pauses},
}

// The scenarios that need a cluster of a special shape.
const resizing, slowing = "resize", "slow-node"

// FitCores returns the cores for each region, at the start, that suit the scenario and use no more than the most.
func (s Scenario) FitCores(most, nodesPerRegion int) int {
	switch s.Name {
	case resizing:
		return most / 2
	case slowing:
		return most - most%nodesPerRegion
	}
	return most
}

// Stress puts a loaded cluster in trouble, and judges how it gets over it.
func Stress(ctx context.Context, o StressOptions, observer Observer) (*Findings, error) {
	if o.Scenario.Name == resizing {
		o.Cluster.Spares = o.Cluster.NodesPerRegion
		o.Cluster.NodesPerRegion *= 2
		o.Cluster.CoresPerRegion *= 2
	}
	ownCores := o.Cluster.CoresPerRegion > 0 && o.Cluster.CoresPerRegion%o.Cluster.NodesPerRegion == 0
	if o.Scenario.Name == slowing && !ownCores {
		return nil, errors.New("the slow node needs cores of its own: make --cores-per-region a multiple of the nodes")
	}
	return runExperiment(ctx, o.Cluster, o.Workload, observer, func(ctx context.Context, e *experiment) error {
		if _, found := Local(e.cluster).regionOf(o.Victim); !found && o.Scenario.Victim != "" {
			return fmt.Errorf("there is no node or region %q", o.Victim)
		}
		e.Title = fmt.Sprintf("Stress (%s) of %d nodes with a peak of %.0f transfers/s",
			o.Scenario.Name, len(e.cluster.Nodes), o.Peak)
		e.regionsApart = true
		r := &stressRun{experiment: e, StressOptions: o}
		err := e.underLoad(ctx, o.Scenario.share*o.Peak, func() error {
			if err := e.wait(ctx, "before the trouble", o.Calm); err != nil {
				return err
			}
			r.calm = e.note("before the trouble", e.began)
			return o.Scenario.play(r, ctx)
		})
		if err == nil {
			e.panels = append(e.panels, e.cpuPanel())
		}
		return err
	})
}

type stressRun struct {
	*experiment
	StressOptions
	calm int // in Periods
}

func (r *stressRun) loseAtPeak(ctx context.Context) error {
	const leaseLimit, normalLimit, leastShare = 4 * time.Second, 20 * time.Second, 0.65
	region, err := wan.ParseRegion(r.Victim)
	if err != nil {
		return err
	}
	lost := r.bank.Now()
	if err := r.supervisor.lose(ctx, r.Victim, r.How); err != nil {
		return err
	}
	var leased time.Duration // stays zero if the question fails, which the verdict shows as never
	var watching sync.WaitGroup
	watching.Go(func() { leased, _ = r.bank.AwaitLeasesOutside(ctx, region, r.Hold) })
	err = r.wait(ctx, r.Victim+" is gone", r.Hold)
	watching.Wait()
	r.note("at the peak, without "+r.Victim, lost)
	fell := r.bank.Now()
	r.flows.SetRate(r.Peak / 2)
	if err := errors.Join(err, r.awaitNoBacklog(ctx, r.Peak/2)); err != nil {
		return err
	}
	end := r.bank.Now()
	r.note("at half the peak", fell)
	r.mark(fmt.Sprintf("%s %s", r.How, r.Victim), lost, end)
	r.judges = append(r.judges, func() Verdict {
		v := Verdict{Subject: fmt.Sprintf("%s lost (%s) at the peak of %.0f/s", r.Victim, r.How, r.Peak)}
		v.requireWithin("every range had a leaseholder", secondsSince(lost, leased), leaseLimit)
		v.requireShare(slowest(r.bank.Summarize(min(lost+leaseLimit, fell), fell).Timeline)/r.Peak, leastShare)
		afterwards := r.bank.Summarize(fell, end).Timeline
		normal := untilNormal(afterwards, 0, r.Peak/2, normalFor(r.bank.Workload))
		v.requireWithin("at half the load, normal", normal, normalLimit)
		v.requireNoFailure(r.bank.Summarize(lost-underWay, end))
		return v
	})
	return r.supervisor.restore(ctx, r.Victim)
}

func (r *stressRun) flood(ctx context.Context) error {
	const leastShare, unfairness = 0.9, 0.2
	began := r.bank.Now()
	r.flows.SetRate(3 * r.Peak)
	err := r.wait(ctx, "three times the peak", r.Hold)
	r.note("three times the peak", began)
	fell := r.bank.Now()
	r.mark("three times the peak", began, fell)
	r.flows.SetRate(r.Peak / 2)
	if err := errors.Join(err, r.awaitNoBacklog(ctx, r.Peak/2)); err != nil {
		return err
	}
	end := r.bank.Now()
	r.note("half the peak", fell)
	r.judges = append(r.judges, func() Verdict {
		v := Verdict{Subject: fmt.Sprintf("three times the peak of %.0f/s for %v", r.Peak, r.Hold)}
		whole := r.bank.Summarize(began, end)
		flood := r.bank.Summarize(began, fell)
		busy := max(len(flood.Timeline), backlogEnds(whole.Timeline, r.Peak))
		v.requireShare(slowest(whole.Timeline[:busy])/r.Peak, leastShare)
		fair := true
		var shares []string
		for _, region := range flood.Regions {
			share := float64(region.Answered*wan.Regions) / float64(max(1, flood.Answered))
			fair = fair && math.Abs(share-1) <= unfairness
			shares = append(shares, fmt.Sprintf("%v %.0f%%", region.Region, 100*share))
		}
		v.require(fair, "80% to 120%", "of an equal share, %s", strings.Join(shares, ", "))
		normal := untilNormal(whole.Timeline, (fell - began).Seconds(), r.Peak/2, normalFor(r.bank.Workload))
		v.requireWithin("at half the peak, normal", normal, r.Patience)
		v.requireNoFailure(whole)
		return v
	})
	return nil
}

func (r *stressRun) surge(ctx context.Context) error {
	began := r.bank.Now()
	r.flows.SetRate(2 * r.Peak)
	if err := r.wait(ctx, "twice the peak", r.Hold); err != nil {
		return err
	}
	r.mark("twice the peak", began, r.bank.Now())
	r.flows.SetRate(r.Peak / 2)
	subject := fmt.Sprintf("twice the peak of %.0f/s for %v", r.Peak, r.Hold)
	return r.judgeBacklog(ctx, subject, began, began, r.Peak/2)
}

func (r *stressRun) stall(ctx context.Context) error {
	began := r.bank.Now()
	r.Progress("every node is frozen", 0, 0)
	freeze(r.cluster.Nodes, r.Hold)
	thawed := r.bank.Now()
	r.mark("every node frozen", began, thawed)
	rate := r.Scenario.share * r.Peak
	subject := fmt.Sprintf("a stall of %v at %.0f/s, with a peak of %.0f/s", r.Hold, rate, r.Peak)
	return r.judgeBacklog(ctx, subject, began, thawed, rate)
}

// judgeBacklog lets a backlog drain at a rate. From busyFrom to its end the nodes must commit nearly their peak, and
// the waits must be normal soon after.
func (r *stressRun) judgeBacklog(ctx context.Context, subject string, began, busyFrom time.Duration, rate float64) error {
	const leastShare, normalLimit = 0.9, 10 * time.Second
	if err := r.awaitNoBacklog(ctx, rate); err != nil {
		return err
	}
	end := r.bank.Now()
	r.note("the trouble and its backlog", began)
	r.judges = append(r.judges, func() Verdict {
		v := Verdict{Subject: subject}
		timeline := r.bank.Summarize(busyFrom, end).Timeline
		busy := backlogEnds(timeline, r.Peak)
		v.tell("the backlog lasted %d s", busy)
		if busy > 0 {
			v.requireShare(slowest(timeline[:busy])/r.Peak, leastShare)
		}
		v.requireWithin("then normal", untilNormal(timeline, float64(busy), rate, normalFor(r.bank.Workload)), normalLimit)
		whole := r.bank.Summarize(began-underWay, end)
		v.requireNoFailure(whole)
		v.tell("longest wait %.1f s", whole.All.Max.Seconds())
		return v
	})
	return nil
}

func (r *stressRun) restart(ctx context.Context) error {
	const limit, leastShare = 20 * time.Second, 0.9
	rate := r.Scenario.share * r.Peak
	killed := r.bank.Now()
	localcluster.Kill(r.cluster.Nodes...)
	if err := r.wait(ctx, "every node is down", r.Hold); err != nil {
		return err
	}
	started := r.bank.Now()
	r.mark("every node down", killed, started)
	for _, n := range r.cluster.Nodes {
		if err := n.Start(); err != nil {
			return err
		}
	}
	if err := r.awaitNoBacklog(ctx, rate); err != nil {
		return err
	}
	end := r.bank.Now()
	r.note("down, and catching up", killed)
	r.judges = append(r.judges, func() Verdict {
		v := Verdict{Subject: fmt.Sprintf("every node restarted at %.0f/s, after %v down", rate, r.Hold)}
		timeline := r.bank.Summarize(started, end).Timeline
		first := slices.IndexFunc(timeline, func(s ledger.Second) bool { return s.Answered > 0 })
		v.tell("first answer %s", after(float64(first)))
		if from, busy := int(limit.Seconds()), backlogEnds(timeline, r.Peak); busy > from {
			v.requireShare(slowest(timeline[from:busy])/r.Peak, leastShare)
		} else {
			v.tell("no backlog left after %v", limit)
		}
		v.requireWithin("normal", untilNormal(timeline, 0, rate, normalFor(r.bank.Workload)), r.Patience)
		v.requireNoFailure(r.bank.Summarize(killed-underWay, end))
		return v
	})
	return nil
}

func (r *stressRun) resize(ctx context.Context) error {
	spares := r.cluster.Spares()
	began := r.bank.Now()
	for _, n := range spares {
		if err := n.Start(); err != nil {
			return err
		}
	}
	moving, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	r.Progress("replicas move to the new nodes", 0, 0)
	err := r.bank.AwaitBalance(moving, len(r.cluster.Nodes))
	if err == nil {
		err = r.bank.Settle(moving, r.Progress)
	}
	if !r.judgeResize("doubled", began, err) {
		return context.Cause(ctx)
	}
	if err := r.wait(ctx, "twice as many nodes", r.Hold); err != nil {
		return err
	}

	began = r.bank.Now()
	moving, cancel = context.WithTimeout(ctx, r.Patience)
	defer cancel()
	r.Progress("the new nodes are decommissioned", 0, 0)
	err = r.cluster.Decommission(moving, spares...)
	if err == nil {
		err = r.bank.Settle(moving, r.Progress)
	}
	r.judgeResize("halved", began, err)
	return context.Cause(ctx)
}

// judgeResize arranges for the verdict on a change that has just ended, and reports whether it succeeded.
func (r *stressRun) judgeResize(change string, began time.Duration, failure error) bool {
	const limit = 250 // ms
	took := (r.bank.Now() - began).Seconds()
	if failure != nil {
		took = never
		r.Failure = fmt.Sprintf("the nodes were not %s within %v: %v", change, r.Patience, failure)
	}
	during := r.note("while the nodes were "+change, began)
	r.mark(change, began, r.bank.Now())
	r.judges = append(r.judges, func() Verdict {
		v := Verdict{Subject: fmt.Sprintf("nodes %s at %.0f/s", change, r.Peak/2)}
		s := r.Periods[during].Summary
		v.requireNoFailure(s)
		p99 := millis(s.All, 99)
		before := millis(r.Periods[r.calm].All, 99)
		v.require(p99 <= limit, "250 ms", "p99 %.0f ms (%.0f before)", p99, before)
		v.requireWithin("done", took, r.Patience)
		return v
	})
	return failure == nil
}

func (r *stressRun) slowNode(ctx context.Context) error {
	const share, limit = 0.7, 15 * time.Second
	nodes, err := r.cluster.Select(r.Victim)
	if err != nil {
		return err
	}
	r.Progress(r.Victim+" is slow", 0, 0)
	began := r.bank.Now()
	stealing, cancel := context.WithTimeout(ctx, r.Hold)
	defer cancel()
	frozen := stealCPU(stealing, nodes, share)
	end := r.bank.Now()
	r.note(r.Victim+" slow", began)
	r.mark(r.Victim+" slow", began, end)
	r.judges = append(r.judges, func() Verdict {
		stolen := 100 * frozen.Seconds() / (end - began).Seconds()
		v := Verdict{Subject: fmt.Sprintf("%s lost %.0f%% of its CPU at %.0f/s", r.Victim, stolen, r.Peak/2)}
		before := r.Periods[r.calm].All.Percentile(99)
		s := r.bank.Summarize(began, end)
		what := fmt.Sprintf("p99 back within 20%% of %d ms", before.Milliseconds())
		v.requireWithin(what, untilNormal(s.Timeline, 0, r.Peak/2, before*6/5), limit)
		v.tell("p99 %.0f ms over all", millis(s.All, 99))
		v.requireNoFailure(s)
		return v
	})
	return context.Cause(ctx)
}

// stealCPU freezes nodes for a share of every 10 ms, as a host does that gives their cores to other machines. It ends
// with ctx, and returns how long they were frozen in all.
func stealCPU(ctx context.Context, nodes []*localcluster.Node, share float64) (frozen time.Duration) {
	const cycle = 10 * time.Millisecond
	for began := time.Now(); ctx.Err() == nil; {
		// Sleeps overshoot, so each freeze makes up for the error so far.
		due := time.Duration(share * float64(time.Since(began)+cycle))
		frozen += freeze(nodes, due-frozen)
		time.Sleep(time.Duration((1 - share) * float64(cycle)))
	}
	return frozen
}

// freeze stops the nodes for a while, and returns how long that really was.
func freeze(nodes []*localcluster.Node, d time.Duration) time.Duration {
	began := time.Now()
	for _, n := range nodes {
		n.Pause()
	}
	time.Sleep(d)
	for _, n := range nodes {
		n.Resume()
	}
	return time.Since(began)
}

func (r *stressRun) pauses(ctx context.Context) error {
	const pause, every = 400 * time.Millisecond, 3 * time.Second
	before, placedBefore, err := Local(r.cluster).leaseMoves(ctx)
	if err != nil {
		return err
	}
	began := r.bank.Now()
	count := 0
	var longest time.Duration
	for ; r.bank.Now() < began+r.Hold; count++ {
		r.Progress("pausing", int64((r.bank.Now() - began).Seconds()), int64(r.Hold.Seconds()))
		longest = max(longest, freeze(r.cluster.Nodes[count%len(r.cluster.Nodes):][:1], pause))
		if err := sleep(ctx, every-pause); err != nil {
			return err
		}
	}
	during := r.note("with pauses", began)
	now, placed, err := Local(r.cluster).leaseMoves(ctx)
	r.judges = append(r.judges, func() Verdict {
		v := Verdict{Subject: fmt.Sprintf("%d pauses of up to %d ms at %.0f/s", count, longest.Milliseconds(), r.Peak/2)}
		s := r.Periods[during].Summary
		v.require(now <= before, "none", "%d leases moved", max(0, now-before))
		v.tell("%d without a home were handed over by fit nodes", placed-placedBefore)
		v.requireNoFailure(s)
		v.tell("longest wait %.1f s", s.All.Max.Seconds())
		return v
	})
	return err
}

// awaitNoBacklog lets time pass until the backlog has for some seconds been normal for a rate, or Patience is over.
func (r *stressRun) awaitNoBacklog(ctx context.Context, rate float64) error {
	const calmSeconds = 6
	end := r.bank.Now() + r.Patience
	var most int64
	for calm := 0; calm < calmSeconds && r.bank.Now() < end; calm++ {
		backlog := r.flows.Backlog()
		if float64(backlog) > normalBacklog(rate, normalFor(r.bank.Workload)) {
			calm = 0
		}
		most = max(most, backlog)
		r.Progress("the backlog drains", most-backlog, most)
		if err := sleep(ctx, time.Second); err != nil {
			return err
		}
	}
	return nil
}

// backlogEnds returns how many seconds of a timeline pass until the last that ends with a second's work waiting.
func backlogEnds(timeline []ledger.Second, peak float64) (seconds int) {
	for i, second := range timeline {
		if float64(second.Backlog) > peak {
			seconds = i + 1
		}
	}
	return seconds
}

// slowest returns the answers a second in the worst five seconds of a timeline, or in all of a shorter one.
func slowest(timeline []ledger.Second) float64 {
	window := min(5, len(timeline))
	if window == 0 {
		return 0
	}
	least := int64(math.MaxInt64)
	for first := 0; first+window <= len(timeline); first++ {
		var answered int64
		for _, second := range timeline[first:][:window] {
			answered += second.Answered
		}
		least = min(least, answered)
	}
	return float64(least) / float64(window)
}
