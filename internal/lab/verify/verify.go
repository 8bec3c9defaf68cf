// Package verify tests the five promises from outside, on real processes.
//
//	load ──SQL──▶ cluster ◀──signals, cuts, disks── faults
//	  └──────────▶ history ◀──────────────────────────┘
//	                  └──▶ check ──▶ a verdict on each promise, and a picture
//
// It knows the database only as an application and an operator do, and shares no code with it, so a
// mistake there is not repeated here. The verdict is always reached from the history's file, so
// checking a run again later gives the same one.
package verify

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"regionfast/internal/lab/localcluster"
	"regionfast/internal/lab/verify/check"
	"regionfast/internal/lab/verify/faults"
	"regionfast/internal/lab/verify/load"
	"regionfast/internal/lab/verify/record"
)

// What a run leaves in its folder, beside the nodes' logs in nodes/.
const (
	HistoryFile = "history.jsonl"
	ReportFile  = "report.txt"
	PictureFile = "timeline.svg"
)

// Options describes a run.
type Options struct {
	Dir        string // empty or new
	Cluster    localcluster.Config
	Given      []load.Node // if set, a running cluster takes the place of Cluster, and its faults come from outside
	Faults     faults.Config
	Rate       float64
	IdleRanges int
	Extras     []string // further workloads, from load.Extras
	Untimed    bool     // for a machine too slow to be held to the promised times
}

// Run makes a history and checks it. If ctx ends first, it stops the faults and checks what there is.
// An error means that there is no verdict. The nodes' data is kept only if a promise was broken.
func Run(ctx context.Context, o Options) (*check.Report, error) {
	if err := o.Faults.Validate(); err != nil {
		return nil, err
	}
	if entries, _ := os.ReadDir(o.Dir); len(entries) > 0 {
		return nil, fmt.Errorf("the folder %s is not empty", o.Dir)
	}
	o.Cluster.Dir = filepath.Join(o.Dir, "nodes")
	record := makeHistory
	if len(o.Given) > 0 {
		record = watchGiven
	}
	if err := record(ctx, o); err != nil {
		return nil, err
	}
	report, err := Check(o.Dir)
	if err == nil && report.Passed() {
		for _, pattern := range []string{"*.data", "*.saved", "*.clock"} {
			paths, _ := filepath.Glob(filepath.Join(o.Cluster.Dir, pattern))
			for _, path := range paths {
				_ = os.RemoveAll(path) // what stays is only litter
			}
		}
	}
	return report, err
}

// Check judges the history in a run's folder, and writes the report and the picture there.
func Check(dir string) (*check.Report, error) {
	h, err := record.Read(filepath.Join(dir, HistoryFile))
	if err != nil {
		return nil, err
	}
	report := check.Check(h)
	return report, errors.Join(
		os.WriteFile(filepath.Join(dir, ReportFile), []byte(report.String()), 0o644),
		report.Picture().WriteFile(filepath.Join(dir, PictureFile)))
}

func makeHistory(ctx context.Context, o Options) (err error) {
	starting, cancel := context.WithTimeout(ctx, 3*o.Faults.Patience)
	defer cancel()
	c, err := localcluster.Start(starting, o.Cluster)
	if err != nil {
		return fmt.Errorf("starting the cluster: %w", err)
	}
	defer c.Close()
	record, err := o.createRecord(len(c.Nodes), o.Faults.Scenarios)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, record.Close()) }()

	config := load.Config{Rate: o.Rate, IdleRanges: o.IdleRanges, Seed: o.Faults.Seed, Extras: o.Extras}
	for _, n := range c.Nodes {
		config.Nodes = append(config.Nodes, load.Node{Name: n.Name, Region: n.Region, DSN: n.DSN()})
	}
	clients := load.New(config, record)
	defer clients.Close()
	if err = clients.SetUp(starting); err == nil {
		err = c.Settle(starting)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("setting up: %w", err), c.Crashed())
	}

	playing, stop := context.WithCancel(ctx)
	defer stop()
	var background sync.WaitGroup
	background.Go(func() { clients.Run(playing) })
	background.Go(func() { o.Faults.Note(countPaths(playing, c)) })
	crashed := false
	background.Go(func() {
		crashed = awaitCrash(playing, c, record)
		stop()
	})
	err = faults.Play(playing, o.Faults, c, clients, record)
	stop()
	background.Wait()
	if err != nil {
		return fmt.Errorf("making a fault: %w", err)
	}

	o.readEverything(ctx, clients, record)
	if err := c.Crashed(); err != nil && !crashed {
		record.Trouble(exited, err)
	}
	return nil
}

func (o Options) createRecord(nodes int, scenarios []string) (*record.Recorder, error) {
	if err := os.MkdirAll(o.Dir, 0o755); err != nil {
		return nil, err
	}
	run := record.Run{Seed: o.Faults.Seed, Nodes: nodes, Scenarios: scenarios, Untimed: o.Untimed, Began: time.Now()}
	return record.Create(filepath.Join(o.Dir, HistoryFile), run)
}

func (o Options) readEverything(ctx context.Context, clients *load.Load, record *record.Recorder) {
	o.Faults.Note(fmt.Sprintf("%7.1f s  reading everything", record.Now().Seconds()))
	// There is more to read after a longer run.
	reading, cancel := context.WithTimeout(context.WithoutCancel(ctx), o.Faults.Patience+record.Now()/4)
	defer cancel()
	if err := clients.ReadEverything(reading); err != nil {
		record.Trouble("final reading failed", err)
	}
}

const exited = "node exited unasked"

// awaitCrash records the first unexpected exit, and reports whether there was one before ctx ended.
func awaitCrash(ctx context.Context, c *localcluster.Cluster, record *record.Recorder) bool {
	for ctx.Err() == nil {
		if err := c.Crashed(); err != nil {
			record.Trouble(exited, err)
			return true
		}
		time.Sleep(50 * time.Millisecond)
	}
	return false
}
