package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"regionfast/internal/lab/localcluster"
	"regionfast/internal/lab/verify/record"
	"regionfast/internal/lab/wan"
)

// The promised times.
const failoverLimit, restartLimit = 10 * time.Second, 20 * time.Second

type nodes = []*localcluster.Node

// round is the steps that scenarios are written in.
type round struct {
	*player
	ctx     context.Context
	rng     *rand.Rand
	regions [wan.Regions]nodes // shuffled
	reboot  bool               // restarts are reboots

	last      record.Fault // the latest step
	skewed    bool
	stopChurn func()
	err       error // of the lab, not of the database
}

func (r *round) must(err error) { r.err = errors.Join(r.err, err) }

// step records what is about to be done, so that a recovery is never timed from too late.
func (r *round) step(format string, args ...any) {
	now := r.record.Now()
	r.last = record.Fault{What: fmt.Sprintf(format, args...), From: now, To: now}
	r.record.Add(record.Event{Fault: &r.last})
	r.Note(fmt.Sprintf("%7.1f s      %s", now.Seconds(), r.last.What))
}

func (r *round) wait(least, most time.Duration) {
	select {
	case <-r.ctx.Done():
	case <-time.After(least + time.Duration(r.rng.Int64N(int64(most-least)+1))):
	}
}

// one picks a node of a region.
func (r *round) one(region int) *localcluster.Node {
	return r.regions[region][r.rng.IntN(len(r.regions[region]))]
}

func (r *round) group(regions ...int) (all nodes) {
	for _, i := range regions {
		all = append(all, r.regions[i]...)
	}
	return all
}

func (r *round) kill(victims ...*localcluster.Node) {
	r.step("kill %s", list(victims))
	localcluster.Kill(victims...)
}

func (r *round) term(n *localcluster.Node) {
	r.step("send SIGTERM to %s", n.Name)
	ctx, cancel := context.WithTimeout(r.ctx, r.Patience)
	defer cancel()
	if err := n.Term(ctx); err != nil && r.ctx.Err() == nil {
		r.record.Trouble("unclean shutdown", err)
	}
}

func (r *round) start(stopped ...*localcluster.Node) {
	if r.reboot {
		r.step("reboot %s", list(stopped))
	} else {
		r.step("restart %s", list(stopped))
	}
	for _, n := range stopped {
		r.rebooted[n] = r.reboot
		if r.reboot {
			r.must(n.StartAfterReboot())
		} else {
			r.must(n.Start())
		}
	}
}

// witness makes sure that the nodes' next start can be a mere restart of the process.
func (r *round) witness(some nodes) {
	some = slices.DeleteFunc(slices.Clone(some), func(n *localcluster.Node) bool { return !r.rebooted[n] })
	if len(some) > 0 && !r.reboot {
		r.kill(some...)
		r.start(some...)
		// A cluster whose leases are being moved all the time cannot be asked to have none out of place.
		churning := r.endChurn()
		r.settle()
		if churning {
			r.churn()
		}
	}
}

func (r *round) pause(victims nodes) {
	r.step("pause %s", list(victims))
	for _, n := range victims {
		n.Pause()
	}
}

func (r *round) resume(victims nodes) {
	r.step("resume %s", list(victims))
	for _, n := range victims {
		n.Resume()
	}
}

func (r *round) isolate(victims nodes) {
	r.step("cut off %s", list(victims))
	r.cluster.Isolate(victims...)
}

func (r *round) skew(victims nodes, offset time.Duration) {
	r.step("set the clock of %s to %v off", list(victims), offset)
	r.skewed = true
	for _, n := range victims {
		r.must(n.SetClockOffset(offset))
	}
}

// withoutMajority records that the nodes have none throughout meanwhile.
func (r *round) withoutMajority(lonely nodes, meanwhile func()) {
	from := r.record.Now()
	meanwhile()
	r.record.Add(record.Event{Minority: &record.Minority{Nodes: names(lonely), From: from, To: r.record.Now()}})
}

// sweep times, from the latest step, how soon every range takes a write through the other nodes.
func (r *round) sweep(s record.Sweep, lost ...*localcluster.Node) {
	ctx, cancel := context.WithTimeout(r.ctx, r.Patience)
	defer cancel()
	s.After = r.last.What
	s.From = r.last.From
	sweep := r.load.Sweep
	if s.Failover {
		sweep = r.load.SweepWithCatalog
	}
	sweep(ctx, &s, names(r.cluster.Except(lost...)))
	if r.ctx.Err() == nil {
		r.record.Add(record.Event{Sweep: &s})
	}
}

// failover checks the third promise, and then lets the survivors work for a while without the lost.
func (r *round) failover(lost ...*localcluster.Node) {
	r.sweep(record.Sweep{Failover: true, Limit: failoverLimit}, lost...)
	r.wait(time.Second, 3*time.Second)
}

// churn moves leases and splits ranges for the rest of the round.
func (r *round) churn() {
	rng := rand.New(rand.NewPCG(r.rng.Uint64(), 0))
	if r.stopChurn != nil {
		return
	}
	r.step("begin to move leases and split ranges")
	ctx, cancel := context.WithCancel(r.ctx)
	summary := make(chan string)
	go func() {
		moves, splits := r.load.Churn(ctx, rng)
		summary <- fmt.Sprintf("%d new homes and %d splits", moves, splits)
	}()
	r.stopChurn = func() {
		cancel()
		r.step("stop, after %s", <-summary)
	}
	r.wait(time.Second, 2*time.Second)
}

// undo ends every fault.
func (r *round) undo() {
	r.step("heal")
	r.cluster.Heal()
	var stopped nodes
	for _, n := range r.cluster.Nodes {
		n.Resume()
		if !n.Running() {
			stopped = append(stopped, n)
		}
	}
	if r.skewed {
		r.skew(r.cluster.Nodes, 0)
	}
	if len(stopped) > 0 {
		r.start(stopped...)
	}
	r.endChurn()
}

// endChurn reports whether there was any.
func (r *round) endChurn() bool {
	if r.stopChurn == nil {
		return false
	}
	r.stopChurn()
	r.stopChurn = nil
	r.within("homes could not be set", r.load.SendHome)
	return true
}

// settle reports whether all nodes serve and all ranges are healthy again.
func (r *round) settle() bool {
	return r.within("cluster did not settle", func(ctx context.Context) error {
		running := slices.DeleteFunc(slices.Clone(r.cluster.Nodes), func(n *localcluster.Node) bool { return !n.Running() })
		if err := r.cluster.WaitReady(ctx, running...); err != nil {
			return err
		}
		return r.cluster.Settle(ctx)
	})
}

// within records a trouble unless do succeeds in good time. A crash is not recorded here, but once for the run.
func (r *round) within(trouble string, do func(context.Context) error) bool {
	ctx, cancel := context.WithTimeout(r.ctx, r.Patience)
	defer cancel()
	err := do(ctx)
	if err != nil && r.ctx.Err() == nil && r.cluster.Crashed() == nil {
		r.record.Trouble(trouble, err)
	}
	return err == nil
}
