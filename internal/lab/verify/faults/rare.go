package faults

import (
	"context"
	"slices"
	"sync"
	"time"

	"regionfast/internal/lab/localcluster"
	"regionfast/internal/lab/verify/record"
	"regionfast/internal/lab/wan"
)

// RareScenarios are mostly faults that once lost data or stopped ranges. They take longer than the others, and leave a
// larger cluster behind, so Mixed leaves them out.
var RareScenarios = []Scenario{
	{"former-machine", "a region moves to other machines, and comes back to the old ones and their old disks", formerMachine},
	{"unmounted-disks", "three nodes in turn start before their disks are mounted, and then with them", unmountedDisks},
	{"reboots-first", "two regions reboot, and a third is killed 5 s after they are ready", rebootsFirst},
	{"slow-rebuild", "two regions reboot while an emptied node is being rebuilt", slowRebuild},
	{"wide-commit", "a region is killed just after it has acknowledged a commit across 1,000 ranges", wideCommit},
	{"large-values", "two regions miss three values of 20 MiB, and a third is killed once they have caught up", largeValues},
	{"long-absence", "a region is away until its log has lapsed, and two others are killed once it has caught up", longAbsence},
	{"slow-machine", "a node runs only a quarter of the time, and then a region is killed beside it", slowMachine},
	{"rolling-upgrade", "the nodes get the binary --new, go back, get it again amid a region's loss, and finalize", rollingUpgrade},
}

// formerMachine sets the trap of amnesia, for disks that their machines' stamp pages vouch for.
func formerMachine(r *round) {
	behind := r.group(0, 1)
	moved := r.regions[2]
	current := r.group(3, 4)
	r.reboot = false // a reboot would clear the stamp pages
	r.witness(moved)
	r.endChurn()
	for _, n := range moved {
		r.term(n)
		r.step("copy the disk of %s, and move it to another machine", n.Name)
		r.must(n.SaveDisk())
		r.must(n.MoveAway())
	}
	r.start(moved...)
	r.settle()
	r.isolate(behind)
	r.sweep(record.Sweep{}, behind...) // now every range has a commit that those lack
	r.wait(second, 2*second)
	r.kill(moved...)
	r.kill(behind...) // or they would be handed what the cut has held
	r.isolate(current)
	r.cluster.Mend(behind, moved)
	r.cluster.Mend(moved, behind)
	for _, n := range moved {
		r.step("put %s back on its first machine, with the disk that it had there", n.Name)
		r.must(n.RollBackDisk())
		r.must(n.MoveBack())
	}
	r.start(r.group(0, 1, 2)...)
	r.withoutMajority(current, func() { r.wait(20*second, 25*second) })
	r.step("heal")
	r.cluster.Heal()
	r.sweep(record.Sweep{})
}

// fill gives one range so much that a node which is started by startSlow needs over a minute to receive it.
func (r *round) fill() bool {
	const mebibytes = 80
	r.endChurn()
	r.step("fill a range with %d MiB", mebibytes)
	fill := func(ctx context.Context) error { return r.load.Fill(ctx, mebibytes) }
	return r.within("table could not be made", r.load.SetUpLarge) && r.within("table could not be filled", fill) &&
		r.settle()
}

// startSlow starts a node that catches up as slowly as one with a large store does.
func (r *round) startSlow(n *localcluster.Node) {
	n.SetFlags("--catch-up-rate", "1MiB")
	r.start(n)
	n.SetFlags()
}

// offer gives a node that need not be admitted at once the time to be, and to receive the small ranges.
func (r *round) offer(n *localcluster.Node) {
	ctx, cancel := context.WithTimeout(r.ctx, 20*second)
	defer cancel()
	if r.cluster.WaitReady(ctx, n) == nil {
		r.wait(10*second, 12*second)
	}
}

func unmountedDisks(r *round) {
	if !r.fill() {
		return
	}
	victims := nodes{r.one(0), r.one(1), r.one(2)}
	for _, n := range victims {
		r.kill(n)
		r.step("unmount the disk of %s", n.Name)
		r.must(n.Unmount())
		r.startSlow(n)
		r.offer(n)
	}
	for _, n := range victims {
		r.kill(n)
		r.step("mount the disk of %s", n.Name)
		r.must(n.Mount())
		r.start(n)
		r.offer(n)
	}
	// Three replicas that are each hidden or rebooted cannot be told from three lost disks, so the cluster may wait.
	waiting := slices.DeleteFunc(victims, func(n *localcluster.Node) bool { return !n.WaitsToJoin() })
	if r.reboot && len(waiting) > 0 && r.one(3).IsAdvisedToUnmount(r.ctx) {
		r.mendHidden(waiting)
	}
	r.sweep(record.Sweep{})
}

// mendHidden does what 'regionfast status' advises: it brings the hidden folders back, and then hides one at a time.
func (r *round) mendHidden(hidden nodes) {
	r.kill(hidden...)
	for _, n := range hidden {
		if n.WaitsToJoin() {
			r.step("unmount the disk of %s again, as the cluster waits for the folder beneath", n.Name)
			r.must(n.Unhide())
			defer r.mountAgain(n)
		}
	}
	r.start(hidden...)
	r.settle()
}

func (r *round) mountAgain(n *localcluster.Node) {
	r.kill(n)
	r.step("mount the disk of %s", n.Name)
	r.must(n.Mount())
	r.start(n)
	r.settle()
}

func rebootsFirst(r *round) {
	rebooted := r.group(0, 1)
	r.reboot = true
	r.kill(rebooted...)
	r.wait(8*second, 10*second)
	r.start(rebooted...)
	r.within("node did not serve again", func(ctx context.Context) error { return r.cluster.WaitReady(ctx, rebooted...) })
	r.wait(5*second, 5*second)
	r.kill(r.regions[2]...)
	r.failover(r.regions[2]...)
}

func slowRebuild(r *round) {
	if !r.fill() {
		return
	}
	n := r.one(0)
	r.kill(n)
	r.step("empty the disk of %s", n.Name)
	r.must(n.Wipe())
	r.startSlow(n)
	r.offer(n)
	r.reboot = true
	r.kill(r.group(1, 2)...)
	r.start(r.group(1, 2)...)
	r.sweep(record.Sweep{})
	r.kill(n) // it is started again at full speed
}

func wideCommit(r *round) {
	r.endChurn()
	if !r.within("table could not be made", r.load.SetUpWide) || !r.settle() {
		return
	}
	region := 0
	if r.regions[region][0].Region == wan.AllRegions[0] {
		region++ // the first row's range decides the commit, and is to outlive those that have yet to hear of that
	}
	gateway := r.one(region).Name
	r.step("commit across 1,000 ranges through %s", gateway)
	r.within("wide commit failed", func(ctx context.Context) error { return r.load.CommitWide(ctx, gateway) })
	r.wait(100*time.Millisecond, 200*time.Millisecond)
	r.kill(r.regions[region]...)
	r.failover(r.regions[region]...)
}

func largeValues(r *round) {
	r.endChurn()
	if !r.within("table could not be made", r.load.SetUpLarge) {
		return
	}
	away := r.group(0, 1)
	gateway := r.one(3).Name
	r.kill(away...)
	r.step("write three values of 20 MiB through %s", gateway)
	r.within("large commit failed", func(ctx context.Context) error { return r.load.CommitLarge(ctx, gateway, 20<<20) })
	r.start(away...)
	r.settle()
	r.kill(r.regions[2]...)
	r.failover(r.regions[2]...)
}

// longAbsence has a region sent the rows that it has missed, and then makes every majority rely on it.
func longAbsence(r *round) {
	// A log lapses by whole segments, a minute after they were written. So many commits fill two.
	const commits, valueBytes, lapsesAfter = 10, 5 << 20, 80 * second
	r.endChurn()
	if !r.within("table could not be made", r.load.SetUpLarge) {
		return
	}
	away := r.regions[0]
	gateway := r.one(3).Name
	r.kill(away...)
	r.failover(away...)
	r.step("write %d MiB through %s", 3*commits*valueBytes>>20, gateway)
	for range commits {
		r.within("large commit failed", func(ctx context.Context) error { return r.load.CommitLarge(ctx, gateway, valueBytes) })
	}
	r.churn()
	r.wait(lapsesAfter, lapsesAfter)
	r.start(away...)
	r.endChurn()
	r.settle()
	r.kill(r.group(1, 2)...)
	r.sweep(record.Sweep{}, r.group(1, 2)...)
}

func slowMachine(r *round) {
	const runs, stands = 15 * time.Millisecond, 45 * time.Millisecond // far too briefly to seem silent
	slow := r.one(0)
	r.step("let %s run a quarter of the time", slow.Name)
	ctx, stop := context.WithCancel(r.ctx)
	var starving sync.WaitGroup
	defer starving.Wait()
	defer stop()
	starving.Go(func() {
		for ctx.Err() == nil {
			slow.Pause()
			time.Sleep(stands)
			slow.Resume()
			time.Sleep(runs)
		}
	})
	r.wait(10*second, 12*second)
	r.kill(r.regions[1]...)
	r.failover(r.regions[1]...)
}
