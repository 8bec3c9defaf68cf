package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/lab/client"
	"regionfast/internal/lab/histogram"
	"regionfast/internal/lab/ledger"
	"regionfast/internal/lab/loadgroup"
	"regionfast/internal/lab/proc"
	"regionfast/internal/lab/wan"
)

// Observer is told what a benchmark is doing. What it hears has not been checked yet.
type Observer struct {
	Progress ledger.Progress
	Note     func(format string, args ...any)
	Trace    bool // note the state of the generator and the nodes each second
}

// LedgerOptions describes a run of the main job.
type LedgerOptions struct {
	ledger.Config      // without Endpoints
	Drop          bool // the ledger's tables first, if they are there

	Rates                   []float64 // of all load machines together; a step each
	WarmUp, Duration, Drain time.Duration
	StepsFile               string // replaces Rates and Duration: see stepsFromFile

	FindPeak bool          // starting from Rates[0]
	Growth   float64       // of the rate, from step to step, until the peak is passed
	PeakP99  time.Duration // the most that a rate which is held may have; zero: any
	Confirm  time.Duration // for how long the peak must be held
	Age      time.Duration // for how long Rates[0] runs before the search

	Lose            string // in each step: a region, a node, or Merchant
	LoseHow         Loss
	LoseAt, LoseFor time.Duration // LoseFor zero: until the step ends
	NoSweep         bool          // aim no write at every range as it is lost

	Await      []wan.Region  // each step waits for nodes of the next of these to be lost from outside
	AwaitFor   time.Duration // at most, for the loss and again for the return
	AwaitNodes int           // how many silent nodes make a loss; zero for most of the region
	SettleFor  time.Duration // at most, from a return until every range is healthy; default: DefaultSettleFor

	Backup       bool // during every second step; and at the end restore, and check again
	BackupDirect bool // the nodes write and read the files themselves

	Feed    bool // a consumer copies the ledger from the change feed, during every second step or the only one
	Archive bool // all through the run; and at the end restore a moment of the last step, and check that

	SQL []string // one of these runs during every second step

	HeavyQueries int // so many sessions repeat HeavyQuery all through each step
	HeavyQuery   string

	ProfileDir string
	BreakDown  bool // each step's CPU time by stage, from profiles of all nodes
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
	case o.StepsFile != "" && (o.FindPeak || o.Lose != "" || len(o.Await) > 0 || len(o.Rates) > 1 || o.Feed):
		return errors.New("--steps goes with none of --rate, --find-peak, --lose, --await-loss and --feed")
	case o.FindPeak && !(o.Growth > 1):
		return errors.New("--growth must be above 1")
	case len(o.Await) > 0 && (len(o.Rates) > 1 || o.FindPeak || o.Lose != ""):
		return errors.New("--await-loss takes one rate, and goes with neither --find-peak nor --lose")
	case o.Run > 0 && o.Drop:
		return errors.New("--drop starts the ledger afresh, so it goes with --run 0")
	case o.HeavyQueries < 0 || o.HeavyQueries > 0 && o.FindPeak:
		return errors.New("--heavy-queries must be at least 0, and does not go with --find-peak")
	case o.SQL != nil && (len(o.Rates) < 2 || o.FindPeak || o.Backup):
		return errors.New("--sql runs during every second step, so give a rate twice, and no --backup")
	case o.Backup && (len(o.Rates) < 2 || o.FindPeak):
		return errors.New("--backup runs during every second step, so give a rate twice: --rate 1000,1000")
	case o.Schema != ledger.Standard && o.Feed:
		return errors.New("--feed needs the standard schema")
	case o.Schema == ledger.Mixed && o.Lose == Merchant:
		return errors.New("--lose merchant needs integer keys, so name a region or a node")
	case o.Patience < 0:
		return errors.New("--patience cannot be negative")
	case o.Archive && o.Backup:
		return errors.New("give --archive or --backup, not both")
	case o.Feed && (o.FindPeak || len(o.Await) > 0):
		return errors.New("--feed goes with neither --find-peak nor --await-loss")
	}
	return errors.Join(o.LoseHow.Validate(), o.Workload.Validate())
}

// LedgerReport is the result of Ledger.
type LedgerReport struct {
	Target   string          `json:"target"`
	Role     string          `json:"role"` // that sent the transfers
	Workload ledger.Workload `json:"workload"`
	Parts    int             `json:"parts"` // load machines in the run

	CreateSeconds float64 `json:"create_seconds"` // tables, homes and splits, until settled
	LoadSeconds   float64 `json:"load_seconds"`
	CheckSeconds  float64 `json:"check_seconds"`

	PeakP99  float64         `json:"peak_p99_ms"`
	Steps    []Step          `json:"steps"`
	Peak     *float64        `json:"peak,omitempty"` // if it was searched for; zero if no rate was held
	Check    ledger.Verdict  `json:"check"`
	Restored *ledger.Verdict `json:"restored,omitempty"` // the check of a restored backup
	Archive  *ArchiveResult  `json:"archive,omitempty"`
}

// Step is a period at one rate.
type Step struct {
	Offered  float64 `json:"offered"`
	Achieved float64 `json:"achieved"`
	Held     bool    `json:"held"` // nothing failed, p99 is within bounds and the backlog does not grow
	ledger.Summary
	Clients    client.Stats `json:"clients"` // warm-up and drain included
	Cost       Cost         `json:"cost"`
	Breakdown  *Breakdown   `json:"breakdown,omitempty"`
	GivenUp    bool         `json:"given_up,omitempty"` // before its time was over
	Backups    int          `json:"backups,omitempty"`
	SQL        string       `json:"sql,omitempty"`
	SQLSeconds []float64    `json:"sql_seconds,omitempty"` // each time that it ran
	Outage     *Outage      `json:"outage,omitempty"`
	Feed       *FeedResult  `json:"feed,omitempty"`
}

// Cost is what the machines spent in a step. What is not known is zero.
type Cost struct {
	NodeCores         float64 `json:"node_cores"`
	BusyPercent       float64 `json:"busy_percent"`   // of the nodes' cores, used by this benchmark
	OthersPercent     float64 `json:"others_percent"` // and by anything else
	MillisPerTransfer float64 `json:"node_cpu_ms_per_transfer"`
	NodeMemory        int64   `json:"node_memory_bytes"`      // resident, at the end
	MostMemory        int64   `json:"most_node_memory_bytes"` // resident in any one node, at any second
	Elections         int64   `json:"elections"`              // handovers and splits too
	Busiest           string  `json:"busiest_node,omitempty"`
	BusiestCores      float64 `json:"busiest_node_cores,omitempty"`
	NetworkBytes      int64   `json:"network_bytes"`
	GeneratorCores    float64 `json:"generator_cores"`
	RelayCores        float64 `json:"relay_cores"`
	RelayLatePercent  float64 `json:"relay_late_percent"`
	Work              Work    `json:"work,omitzero"`
	Tail              Tail    `json:"tail,omitzero"`
}

// judge works out the figures that follow from the others.
func (s *Step) judge(p99Millis float64) {
	s.Achieved = s.Summary.Achieved()
	s.Cost.MillisPerTransfer = 1000 * s.Cost.NodeCores / max(s.Achieved, 1)
	quick := p99Millis == 0 || histogram.Millis(s.All.Percentile(99)) <= p99Millis
	s.Held = quick && !s.GivenUp && s.Failed+s.UnansweredReads == 0 && !s.BacklogGrows()
	if o := s.Outage; o != nil {
		o.BacklogGone = backlogGone(s.Timeline[:min(len(s.Timeline), int(o.Until))], o.At, s.Offered)
	}
}

type ledgerRun struct {
	LedgerOptions
	Observer
	target *Target
	bank   *ledger.Bank
	report LedgerReport

	lastMiddle time.Time // of the latest step
}

// Ledger loads a ledger, runs the steps, and checks every answer.
func Ledger(ctx context.Context, target *Target, options LedgerOptions, observer Observer) (*LedgerReport, error) {
	if _, found := target.regionOf(options.Lose); !found && options.Lose != "" && options.Lose != Merchant {
		return nil, fmt.Errorf("there is no node or region %q to lose", options.Lose)
	}
	if _, local := target.supervisor.(localSupervisor); (options.Backup || options.Archive) && !local {
		return nil, errors.New("--backup and --archive need a cluster that the benchmark starts itself")
	}
	if len(options.Await) > 0 && target.Nodes[0].HTTP == "" {
		return nil, errors.New("--await-loss needs the nodes' HTTP addresses")
	}
	if options.BreakDown && target.Nodes[0].HTTP == "" {
		return nil, errors.New("--cost needs Regionfast's nodes, and their HTTP addresses")
	}
	if options.BreakDown && options.ProfileDir == "" {
		dir, err := os.MkdirTemp("", "regionfast-cost-")
		if err != nil {
			return nil, err
		}
		options.ProfileDir = dir
	}
	options.SettleFor = cmp.Or(options.SettleFor, DefaultSettleFor)
	options.Endpoints = target.Endpoints()
	bank, err := ledger.Open(options.Config)
	if err != nil {
		return nil, err
	}
	defer bank.Close()
	if err := bank.AdaptLayout(ctx); err != nil {
		return nil, err
	}
	options.Config = bank.Config
	r := &ledgerRun{LedgerOptions: options, Observer: observer, target: target, bank: bank}
	r.report = LedgerReport{Target: target.Description, Workload: bank.Workload, Parts: bank.Team.Size(), PeakP99: histogram.Millis(options.PeakP99)}
	r.report.Role = bank.Role()
	steps := r.steps
	if options.Archive {
		steps = func(ctx context.Context) error { return r.withArchive(ctx, r.steps) }
	}
	for _, stage := range []func(context.Context) error{r.prepare, steps, r.check, r.checkRestored, r.checkArchived} {
		if err := stage(ctx); err != nil {
			return nil, err
		}
	}
	return &r.report, nil
}

func (r *ledgerRun) prepare(ctx context.Context) error {
	if r.Run > 0 && r.Team.Part == 0 {
		return r.bank.ClaimRun(ctx)
	} else if r.Run > 0 {
		return nil
	}
	start := r.bank.Now()
	if err := r.create(ctx); err != nil {
		return err
	}
	if err := r.Team.Meet(ctx); err != nil {
		return err
	}
	created := r.bank.Now()
	if err := r.bank.Load(ctx, r.Progress); err != nil {
		return err
	}
	err := r.Team.Meet(ctx)
	r.report.CreateSeconds, r.report.LoadSeconds = (created - start).Seconds(), (r.bank.Now() - created).Seconds()
	return err
}

func (r *ledgerRun) create(ctx context.Context) error {
	if r.Team.Part > 0 {
		r.Progress("waiting for part 0 to create the tables", 0, 0)
		return nil
	}
	if r.Drop {
		if err := r.bank.Drop(ctx); err != nil {
			return err
		}
	}
	return r.bank.Create(ctx, r.Progress)
}

func (r *ledgerRun) steps(ctx context.Context) error {
	if r.StepsFile != "" {
		return r.stepsFromFile(ctx)
	}
	if r.FindPeak && r.Age > 0 {
		if _, err := r.step(ctx, r.Rates[0], r.Age); err != nil {
			return err
		}
	}
	if r.FindPeak {
		peak, err := findPeak(r.Rates[0], r.Growth, func(rate float64, confirm bool) (bool, error) {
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
	if len(r.Await) > 0 {
		return r.awaitLosses(ctx)
	}
	for i, rate := range r.Rates {
		step := func() error {
			_, err := r.step(ctx, rate, r.Duration)
			return err
		}
		if !r.Feed || i%2 == 0 && len(r.Rates) > 1 {
			if err := step(); err != nil {
				return err
			}
			continue
		}
		feed, err := r.withFeed(ctx, step)
		if err != nil {
			return err
		}
		r.report.Steps[i].Feed = feed
	}
	return nil
}

func (r *ledgerRun) check(ctx context.Context) (err error) {
	start := r.bank.Now()
	r.report.Check, err = r.bank.Check(ctx, r.Progress)
	r.report.CheckSeconds = (r.bank.Now() - start).Seconds()
	return errors.Join(err, r.report.Check.Err())
}

// step runs one rate, adds it to the report, and says whether it was held.
func (r *ledgerRun) step(ctx context.Context, rate float64, length time.Duration) (bool, error) {
	flow, err := r.begin(ctx, rate)
	if err != nil {
		return false, err
	}
	step := Step{Offered: rate}
	from, to, err := r.measure(ctx, flow, length, &step)
	r.Progress("waiting for the last answers", 0, 0)
	flow.Stop(r.Drain)
	if err != nil {
		return false, err
	}
	step.Summary = r.bank.Summarize(from, to)
	step.GivenUp = to-from < length
	if step.Outage != nil {
		if err := r.endOutage(ctx, &step, from, to); err != nil {
			return false, err
		}
	}
	err = r.finish(ctx, &step)
	return step.Held, err
}

// begin starts this machine's share of a rate, at the same moment as the others.
func (r *ledgerRun) begin(ctx context.Context, rate float64) (*ledger.Flow, error) {
	share := rate / float64(r.Team.Size())
	if err := r.bank.Warm(ctx, share); err != nil {
		return nil, err
	}
	if err := r.Team.Meet(ctx); err != nil {
		return nil, err
	}
	r.bank.Clients.TakeStats()
	return r.bank.Start(ctx, share), nil
}

// finish makes this machine's step that of the whole team, judges it, and adds it to the report.
func (r *ledgerRun) finish(ctx context.Context, step *Step) error {
	step.Clients = r.bank.Clients.TakeStats()
	parts, err := loadgroup.Gather(ctx, r.Team, *step)
	if err != nil {
		return err
	}
	*step = parts[0] // which measured the nodes
	for _, other := range parts[1:] {
		step.Summary.Merge(other.Summary)
		step.Clients.Merge(other.Clients)
		step.Cost.GeneratorCores += other.Cost.GeneratorCores
		if step.Outage != nil {
			step.Outage.merge(other.Outage)
		}
	}
	step.judge(r.report.PeakP99)
	if o := step.Outage; o != nil {
		o.Verdict = o.verdict(step.Summary, step.Offered, normalFor(r.Workload))
	}
	r.report.Steps = append(r.report.Steps, *step)
	if r.Team.Size() > 1 { // such runs are long, and too dear to repeat
		var table strings.Builder
		step.writeTable(&table)
		r.Note("%s", &table)
	} else {
		r.Note("%s", step.line())
	}
	if r.Trace && step.Cost.Tail.Slow > 0 {
		r.Note("%v", step.Cost.Tail)
	}
	r.traceWaits(step.Timeline)
	if step.Outage != nil { // now, as the check may never end after a collapse
		r.Note("(unchecked) %v", step.Outage.Verdict)
	}
	return r.bank.Seal(ctx, r.Progress)
}

// measure lets the flow run, and returns the period that counts.
func (r *ledgerRun) measure(ctx context.Context, flow *ledger.Flow, length time.Duration, step *Step) (from, to time.Duration, err error) {
	const hopeless = 5 * time.Second // behind by this much, a rate is not the peak
	stage := fmt.Sprintf("%.0f transfers/s", step.Offered)
	r.Progress(stage+", warming up", 0, 0)
	if err := sleep(ctx, r.WarmUp); err != nil {
		return 0, 0, err
	}
	electedBefore := r.target.elections(ctx)
	mostMemory := int64(0)
	from = r.bank.Now()
	r.lastMiddle = time.Now().Add(length / 2)
	stopMeter := r.meter(ctx)
	defer r.startTrace(ctx, r.target, r.bank)()
	var side sync.WaitGroup
	sideCtx, cancelSide := context.WithCancel(ctx)
	defer cancelSide()
	if r.ProfileDir != "" && r.Team.Part == 0 {
		side.Go(func() {
			err := r.profile(sideCtx, step, length)
			if err != nil && sideCtx.Err() == nil {
				r.Note("some profiles are missing: %v", err)
			}
		})
	}
	var lossErr, backupErr, sqlErr, heavyErr error
	if r.HeavyQueries > 0 {
		side.Go(func() { heavyErr = r.keepQuerying(sideCtx, length) })
	}
	if r.Backup && len(r.report.Steps)%2 == 1 {
		side.Go(func() { backupErr = r.keepBackingUp(sideCtx, from+length, step) })
	}
	if r.Lose != "" {
		step.Outage = &Outage{How: r.LoseHow}
		side.Go(func() { lossErr = r.causeOutage(sideCtx, step.Outage, from, from+length) })
	}
	var running atomic.Bool // a statement is, which the step outlasts
	if n := len(r.report.Steps); r.SQL != nil && n%2 == 1 {
		step.SQL = r.SQL[n/2%len(r.SQL)]
		running.Store(true)
		side.Go(func() {
			sqlErr = r.keepAsking(sideCtx, from+r.Duration, step)
			running.Store(false)
		})
	}
	for to = from; (to < from+length || running.Load()) && ctx.Err() == nil; {
		if to == from+length {
			length += time.Second
		}
		r.Progress(stage, int64((to - from).Seconds()), int64(length.Seconds()))
		to = min(to+time.Second, from+length)
		_ = sleep(ctx, to-r.bank.Now()) // the loop's condition sees to it
		mostMemory = max(mostMemory, r.target.mostMemory())
		if !r.FindPeak || r.Lose != "" {
			continue
		}
		if behind, err := loadgroup.Gather(ctx, r.Team, flow.Behind()); err != nil || slices.Max(behind) > hopeless { // finish reports an error
			cancelSide()
			break
		}
	}
	step.Cost = stopMeter()
	step.Cost.MostMemory = mostMemory
	if step.Outage == nil {
		step.Cost.Elections = r.target.elections(ctx) - electedBefore
	}
	side.Wait()
	return from, to, errors.Join(context.Cause(ctx), lossErr, backupErr, sqlErr, heavyErr)
}

func (r *ledgerRun) profile(ctx context.Context, step *Step, length time.Duration) (err error) {
	if !r.BreakDown {
		return r.target.profile(ctx, fmt.Sprintf("%s/%.0f", r.ProfileDir, step.Offered), length)
	}
	dir := fmt.Sprintf("%s/%d-%.0f", r.ProfileDir, len(r.report.Steps)+1, step.Offered)
	step.Breakdown, err = r.target.breakDown(ctx, dir, length)
	return err
}

// meter starts to measure costs, and returns the function that ends it. Only part 0 asks the nodes.
func (r *ledgerRun) meter(ctx context.Context) (stop func() Cost) {
	start := time.Now()
	own := proc.OwnCPU()
	supervisor := r.target.supervisor
	if r.Team.Part > 0 {
		supervisor = nobody{}
	}
	before, errBefore := supervisor.usage(ctx)
	stopCounting := r.countWork(ctx)
	stopWatching := r.target.watchCores()
	return func() Cost {
		elapsed := time.Since(start).Seconds()
		cost := Cost{GeneratorCores: (proc.OwnCPU() - own).Seconds() / elapsed}
		if after, err := supervisor.usage(ctx); err == nil && errBefore == nil && after.starts == before.starts {
			relay := after.relay.Since(before.relay)
			cost.NodeCores = (after.nodes.CPU - before.nodes.CPU).Seconds() / elapsed
			cost.NodeMemory = after.nodes.RSS
			for name, cpu := range after.byNode {
				if cores := (cpu - before.byNode[name]).Seconds() / elapsed; cores > cost.BusiestCores {
					cost.Busiest = name
					cost.BusiestCores = cores
				}
			}
			cost.RelayCores, cost.NetworkBytes = relay.CPU.Seconds()/elapsed, relay.TotalBytes()
			cost.RelayLatePercent = 100 * float64(relay.LateWrites) / float64(max(1, relay.Writes))
			stopWatching(&cost)
		}
		cost.Work, cost.Tail = stopCounting()
		return cost
	}
}
