package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"regionfast/internal/lab/client"
	"regionfast/internal/lab/ledger"
	"regionfast/internal/lab/proc"
	"regionfast/internal/lab/waits"
)

// Observer is told what a benchmark is doing. What it hears has not been checked yet.
type Observer struct {
	Progress ledger.Progress
	Note     func(format string, args ...any)
}

// LedgerOptions describes a run of the main job.
type LedgerOptions struct {
	ledger.Config      // without Endpoints
	Drop          bool // the ledger's tables first, if they are there

	Rates                   []float64 // of all load machines together; a step each
	WarmUp, Duration, Drain time.Duration

	FindPeak bool          // starting from Rates[0]
	PeakP99  time.Duration // the most that a rate which is held may have; zero: any
	Confirm  time.Duration // for how long the peak must be held

	Lose            string // in each step: a region, a node, or Merchant
	LoseHow         Loss
	LoseAt, LoseFor time.Duration // LoseFor zero: until the step ends

	Backup bool // during every second step; and at the end restore, and check again

	ProfileDir string
}

// Merchant as LedgerOptions.Lose stands for the node that holds the merchant's lease.
const Merchant = "merchant"

// Validate says what is wrong with the options, if anything.
func (o LedgerOptions) Validate() error {
	switch {
	case len(o.Rates) == 0 || !(slices.Min(o.Rates) > 0):
		return errors.New("every rate must be above zero")
	case o.Duration < time.Second || o.Drain < time.Second || o.WarmUp < 0:
		return errors.New("--duration and --drain must be at least a second, and --warm-up cannot be negative")
	case o.Lose != "" && (o.LoseAt < 0 || o.LoseAt+o.LoseFor >= o.Duration):
		return errors.New("--lose-at and --lose-for must fit inside --duration")
	case o.Parts > 1 && (o.FindPeak || o.Lose != ""):
		return errors.New("--find-peak and --lose need a single load machine")
	case o.Backup && (len(o.Rates) < 2 || o.FindPeak):
		return errors.New("--backup runs during every second step, so give a rate twice: --rate 1000,1000")
	case o.Part < 0 || o.Part >= max(1, o.Parts):
		return errors.New("--part counts from 0, and must be below --parts")
	}
	return errors.Join(o.LoseHow.Validate(), o.Workload.Validate())
}

// LedgerReport is the result of Ledger.
type LedgerReport struct {
	Target   string          `json:"target"`
	Workload ledger.Workload `json:"workload"`
	Parts    int             `json:"parts"`    // load machines in the run
	Included []int           `json:"included"` // those whose figures are here

	CreateSeconds float64 `json:"create_seconds"` // tables, homes and splits, until settled
	LoadSeconds   float64 `json:"load_seconds"`

	PeakP99  float64         `json:"peak_p99_ms"`
	Steps    []Step          `json:"steps"`
	Peak     *float64        `json:"peak,omitempty"` // if it was searched for; zero if no rate was held
	Check    ledger.Verdict  `json:"check"`
	Restored *ledger.Verdict `json:"restored,omitempty"` // the check of a restored backup
}

// Step is a period at one rate.
type Step struct {
	Offered  float64 `json:"offered"`
	Achieved float64 `json:"achieved"`
	Held     bool    `json:"held"` // nothing failed, p99 is within bounds and the backlog does not grow
	ledger.Summary
	Clients client.Stats `json:"clients"` // warm-up and drain included
	Cost    Cost         `json:"cost"`
	Backups int          `json:"backups,omitempty"`
	Outage  *Outage      `json:"outage,omitempty"`
}

// Cost is what the machines spent in a step. What is not known is zero.
type Cost struct {
	NodeCores         float64 `json:"node_cores"`
	MillisPerTransfer float64 `json:"node_cpu_ms_per_transfer"`
	NodeMemory        int64   `json:"node_memory_bytes"` // resident, at the end
	NetworkBytes      int64   `json:"network_bytes"`
	GeneratorCores    float64 `json:"generator_cores"`
	RelayCores        float64 `json:"relay_cores"`
	RelayLatePercent  float64 `json:"relay_late_percent"`
}

// judge works out the figures that follow from the others.
func (s *Step) judge(p99Millis float64) {
	s.Achieved = s.Summary.Achieved()
	s.Cost.MillisPerTransfer = 1000 * s.Cost.NodeCores / max(s.Achieved, 1)
	quick := p99Millis == 0 || waits.Millis(s.All.Percentile(99)) <= p99Millis
	s.Held = quick && s.Failed+s.UnansweredReads == 0 && !s.BacklogGrows()
}

type ledgerRun struct {
	LedgerOptions
	Observer
	target  *Target
	bank    *ledger.Bank
	meeting *meeting
	report  LedgerReport
}

// Ledger loads a ledger, runs the steps, and checks every answer.
func Ledger(ctx context.Context, target *Target, options LedgerOptions, observer Observer) (*LedgerReport, error) {
	if options.Lose != "" && options.Lose != Merchant && !target.has(options.Lose) {
		return nil, fmt.Errorf("there is no node or region %q to lose", options.Lose)
	}
	if _, local := target.keeper.(localKeeper); options.Backup && !local {
		return nil, errors.New("--backup needs a cluster that the benchmark starts itself")
	}
	options.Endpoints = target.Endpoints()
	bank, err := ledger.Open(options.Config)
	if err != nil {
		return nil, err
	}
	defer bank.Close()
	r := &ledgerRun{LedgerOptions: options, Observer: observer, target: target, bank: bank, meeting: &meeting{bank: bank}}
	r.report = LedgerReport{Target: target.Description, Workload: bank.Workload, Parts: bank.Parts, Included: []int{bank.Part},
		PeakP99: waits.Millis(options.PeakP99)}
	for _, stage := range []func(context.Context) error{r.prepare, r.steps, r.check, r.checkRestored} {
		if err := stage(ctx); err != nil {
			return nil, err
		}
	}
	return &r.report, nil
}

func (r *ledgerRun) prepare(ctx context.Context) error {
	if r.Part > 0 {
		r.Progress("waiting for part 0 to load the ledger", 0, 0)
		return r.meeting.meet(ctx)
	}
	if r.Drop {
		if err := r.bank.Drop(ctx); err != nil {
			return err
		}
	}
	start := r.bank.Now()
	if err := r.bank.Create(ctx, r.Progress); err != nil {
		return err
	}
	created := r.bank.Now()
	if err := r.bank.Load(ctx, r.Progress); err != nil {
		return err
	}
	r.report.CreateSeconds, r.report.LoadSeconds = (created - start).Seconds(), (r.bank.Now() - created).Seconds()
	return r.meeting.meet(ctx)
}

func (r *ledgerRun) steps(ctx context.Context) error {
	if r.FindPeak {
		peak, err := findPeak(r.Rates[0], func(rate float64, confirm bool) (bool, error) {
			if confirm && r.Confirm <= r.Duration {
				return true, nil
			} else if confirm {
				return r.step(ctx, rate, r.Confirm)
			}
			return r.step(ctx, rate, r.Duration)
		})
		r.report.Peak = &peak
		return err
	}
	for _, rate := range r.Rates {
		if _, err := r.step(ctx, rate, r.Duration); err != nil {
			return err
		}
	}
	return nil
}

func (r *ledgerRun) check(ctx context.Context) (err error) {
	if err := r.meeting.meet(ctx); err != nil {
		return err
	}
	r.report.Check, err = r.bank.Check(ctx, r.Progress)
	return errors.Join(err, r.report.Check.Err())
}

// step runs one rate, adds it to the report, and says whether it was held.
func (r *ledgerRun) step(ctx context.Context, rate float64, length time.Duration) (bool, error) {
	share := rate / float64(r.bank.Parts)
	if err := r.bank.Warm(ctx, share); err != nil {
		return false, err
	}
	if err := r.meeting.meet(ctx); err != nil {
		return false, err
	}
	r.bank.Clients.TakeStats()
	flow := r.bank.Start(ctx, share)
	step := Step{Offered: rate}
	from, to, err := r.measure(ctx, flow, length, &step)
	r.Progress("waiting for the last answers", 0, 0)
	flow.Stop(r.Drain)
	if err != nil {
		return false, err
	}
	step.Summary, step.Clients = r.bank.Summarize(from, to), r.bank.Clients.TakeStats()
	step.judge(r.report.PeakP99)
	step.Held = step.Held && to-from >= length
	if step.Outage != nil {
		if err := r.endOutage(ctx, &step, from, to); err != nil {
			return false, err
		}
	}
	r.report.Steps = append(r.report.Steps, step)
	r.Note("%s", step.line())
	return step.Held, r.bank.Seal(ctx, r.Progress)
}

// measure lets the flow run, and returns the period that counts.
func (r *ledgerRun) measure(ctx context.Context, flow *ledger.Flow, length time.Duration, step *Step) (from, to time.Duration, err error) {
	const hopeless = 5 * time.Second // behind by this much, a rate is not the peak
	stage := fmt.Sprintf("%.0f transfers/s", step.Offered)
	r.Progress(stage+", warming up", 0, 0)
	if err := sleep(ctx, r.WarmUp); err != nil {
		return 0, 0, err
	}
	from = r.bank.Now()
	stopMeter := r.target.meter(ctx)
	var side sync.WaitGroup
	sideCtx, cancelSide := context.WithCancel(ctx)
	defer cancelSide()
	if r.ProfileDir != "" {
		side.Go(func() {
			err := r.target.profile(sideCtx, fmt.Sprintf("%s/%.0f", r.ProfileDir, step.Offered), length)
			if err != nil && sideCtx.Err() == nil {
				r.Note("some profiles are missing: %v", err)
			}
		})
	}
	var lossErr, backupErr error
	if r.Backup && len(r.report.Steps)%2 == 1 {
		side.Go(func() { backupErr = r.keepBackingUp(sideCtx, from+length, step) })
	}
	if r.Lose != "" {
		step.Outage = &Outage{How: r.LoseHow}
		side.Go(func() { lossErr = r.causeOutage(sideCtx, step.Outage, from) })
	}
	for to = from; to < from+length && ctx.Err() == nil; {
		r.Progress(stage, int64((to - from).Seconds()), int64(length.Seconds()))
		to = min(to+time.Second, from+length)
		_ = sleep(ctx, to-r.bank.Now()) // the loop's condition sees to it
		if r.FindPeak && r.Lose == "" && flow.Behind() > hopeless {
			cancelSide()
			break
		}
	}
	step.Cost = stopMeter()
	side.Wait()
	return from, to, errors.Join(context.Cause(ctx), lossErr, backupErr)
}

// meter starts to measure costs, and returns the function that ends it.
func (t *Target) meter(ctx context.Context) (stop func() Cost) {
	start, own := time.Now(), proc.OwnCPU()
	before, errBefore := t.keeper.usage(ctx)
	return func() Cost {
		elapsed := time.Since(start).Seconds()
		cost := Cost{GeneratorCores: (proc.OwnCPU() - own).Seconds() / elapsed}
		if after, err := t.keeper.usage(ctx); err == nil && errBefore == nil {
			relay := after.relay.Since(before.relay)
			cost.NodeCores, cost.NodeMemory = (after.nodes.CPU-before.nodes.CPU).Seconds()/elapsed, after.nodes.RSS
			cost.RelayCores, cost.NetworkBytes = relay.CPU.Seconds()/elapsed, relay.TotalBytes()
			cost.RelayLatePercent = 100 * float64(relay.LateWrites) / float64(max(1, relay.Writes))
		}
		return cost
	}
}
