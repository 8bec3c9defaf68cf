package bench

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"regionfast/internal/lab/stages"
)

// Breakdown says where the nodes' CPU time went in a step.
type Breakdown struct {
	stages.Table
	Folder string `json:"folder"` // of the profiles
}

// breakDown profiles every node for nearly all of a step, since compactions come in bursts.
func (t *Target) breakDown(ctx context.Context, dir string, length time.Duration) (*Breakdown, error) {
	length = max(time.Second, length-time.Second)
	stopOwn, err := profileGenerator(dir)
	if err != nil {
		return nil, err
	}
	defer stopOwn()
	var allocations errgroup.Group
	allocations.Go(func() error {
		_, err := t.mergedProfile(ctx, "allocs", length, filepath.Join(dir, "nodes.allocs.pprof"))
		return err
	})
	cpu, err := t.mergedProfile(ctx, "profile", length, filepath.Join(dir, "nodes.cpu.pprof"))
	allocationsErr := allocations.Wait()
	if err != nil {
		return nil, err
	}
	return &Breakdown{stages.Divide(cpu), dir}, allocationsErr
}

// writeBreakdown scales the profile to the CPU time that the kernel counted.
func (s Step) writeBreakdown(w io.Writer) {
	const packagesShown, unassignedShown = 16, 3
	b := s.Breakdown
	micros := 1000 * s.Cost.MillisPerTransfer
	list := func(title string, shares []stages.Share) {
		var items []string
		for _, share := range shares {
			items = append(items, fmt.Sprintf("%s %.0f", share.Name, share.Fraction*micros))
		}
		if len(items) > 0 {
			fmt.Fprintf(w, "  %s: %s.\n", title, strings.Join(items, ", "))
		}
	}
	fmt.Fprintf(w, "\n  %-44s %9s %9s\n", "CPU of all nodes for a transfer and its read", "µs", "%")
	for _, stage := range b.Stages {
		fmt.Fprintf(w, "  %-44s %9.1f %9.1f\n", stage.Name, stage.Fraction*micros, 100*stage.Fraction)
	}
	fmt.Fprintf(w, "  %-44s %9.1f\n", fmt.Sprintf("Total, of %d samples", b.Samples), micros)
	list("Spread over those", b.Spread)
	list("Unassigned", b.Unassigned[:min(len(b.Unassigned), unassignedShown)])
	list("By package", b.Packages[:min(len(b.Packages), packagesShown)])
	work := s.Cost.Work
	each := 1 / max(s.Achieved, 1)
	fmt.Fprintf(w, "  Memory: %.0f allocations, of %.0f bytes in all.\n", work.Allocations*each, work.Allocated*each)
	if work.Writes > 0 {
		fmt.Fprintf(w, "  System calls: %.2f reads, %.2f writes, %.2f log syncs. Threads: %.2f wake-ups, %.2f preemptions.\n",
			work.Reads*each, work.Writes*each, work.Syncs*each, work.Wakeups*each, work.Preemptions*each)
	}
	fmt.Fprintf(w, "  Profiles: go tool pprof %s, and nodes.allocs.pprof beside it.\n",
		filepath.Join(b.Folder, "nodes.cpu.pprof"))
}

// result is a step's line for programs. Only a run that has passed its check prints it.
func (s Step) result() string {
	each := 1 / max(s.Achieved, 1)
	decimals := 0
	if s.Achieved < 100 { // as behind one locked row
		decimals = 1
	}
	return fmt.Sprintf("RESULT offered=%.0f achieved=%.*f cpu_us=%.0f busy_pct=%.0f others_pct=%.0f allocs=%.0f "+
		"p50_ms=%.1f p99_ms=%.1f held=%t check=ok",
		s.Offered, decimals, s.Achieved, 1000*s.Cost.MillisPerTransfer, s.Cost.BusyPercent, s.Cost.OthersPercent,
		s.Cost.Work.Allocations*each, millis(s.All, 50), millis(s.All, 99), s.Held)
}

// watchCores starts to watch the cores of this process's own nodes. The function that it returns fills in how busy
// they were.
func (t *Target) watchCores() (stop func(*Cost)) {
	c, local := t.supervisor.(localSupervisor)
	if !local {
		return func(*Cost) {}
	}
	cores, pinned, coresErr := c.NodeCores()
	before, beforeErr := cores.Idle()
	start := time.Now()
	return func(cost *Cost) {
		after, afterErr := cores.Idle()
		if coresErr != nil || beforeErr != nil || afterErr != nil {
			return
		}
		ours := cost.NodeCores
		if !pinned {
			ours += cost.RelayCores + cost.GeneratorCores
		}
		all := float64(len(cores))
		idle := (after - before).Seconds() / time.Since(start).Seconds()
		cost.BusyPercent = 100 * ours / all
		cost.OthersPercent = 100 * max(0, all-idle-ours) / all
	}
}
