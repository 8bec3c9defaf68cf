package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"regionfast/internal/lab/client"
	"regionfast/internal/lab/ledger"
	"regionfast/internal/lab/localcluster"
	"regionfast/internal/lab/plot"
	"regionfast/internal/lab/wan"
)

// Findings is the report of Failover, Stress, Idle or Return.
type Findings struct {
	Title    string          `json:"title"`
	Workload ledger.Workload `json:"workload"`
	Pinning  string          `json:"pinning"`
	Figures  []Figure        `json:"figures"`
	Periods  []Period        `json:"periods,omitempty"`
	Whole    *ledger.Summary `json:"whole,omitempty"`
	Clients  client.Stats    `json:"clients"`
	Check    *ledger.Verdict `json:"check,omitempty"`
	Verdicts []Verdict       `json:"verdicts,omitempty"`
	Failure  string          `json:"failure,omitempty"` // of the cluster, in a run whose figures show why

	marks  []plot.Mark
	panels []plot.Panel
}

// Figure is one measurement.
type Figure struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
	Unit  string  `json:"unit,omitempty"`
}

func (f *Findings) add(value float64, unit, format string, args ...any) {
	f.Figures = append(f.Figures, Figure{fmt.Sprintf(format, args...), value, unit})
}

// WriteTable writes the figures, and the waits of each period.
func (f *Findings) WriteTable(w io.Writer) {
	fmt.Fprintf(w, "%s, %s\n", f.Title, f.Pinning)
	if f.Workload.Accounts > 0 {
		fmt.Fprintln(w, describe(f.Workload))
	}
	fmt.Fprintln(w)
	for _, figure := range f.Figures {
		decimals := 2
		if figure.Value == float64(int64(figure.Value)) || figure.Value >= 1000 {
			decimals = 0
		}
		fmt.Fprintf(w, "  %-74s %10.*f %s\n", figure.Name, decimals, figure.Value, figure.Unit)
	}
	if f.Whole != nil {
		fmt.Fprintln(w)
		writeHeading(w)
		writePeriods(w, f.Periods)
		writeOutcomes(w, *f.Whole, f.Clients)
		fmt.Fprintf(w, "\nChecked: %v.\n", f.Check)
	}
	if f.Failure != "" {
		fmt.Fprintf(w, "FAILED: %s.\n", f.Failure)
	}
	for _, v := range f.Verdicts {
		fmt.Fprintln(w, v)
	}
}

// Picture is the run's timeline.
func (f *Findings) Picture() plot.Timeline {
	return plot.Timeline{Title: f.Title, Panels: f.panels, Marks: f.marks}
}

// experiment is a ledger on a local cluster, with a script of faults played over it.
type experiment struct {
	Observer
	Findings
	cluster    *localcluster.Cluster
	supervisor localSupervisor
	bank       *ledger.Bank

	regionsApart bool // each region's clients have a flow of their own: see ledger.Bank.StartApart
	flows        ledger.Flows

	began   time.Duration // the timeline's zero, by the bank's clock
	periods []span
	samples []sample
	judges  []func() Verdict // called when the load has stopped, as only then can its periods be summarised
}

type span struct {
	name     string
	from, to time.Duration
}

// sample is the counters at one moment.
type sample struct {
	at time.Duration
	usage
}

// runExperiment starts a cluster and runs script on it.
func runExperiment(ctx context.Context, config localcluster.Config, w ledger.Workload, observer Observer,
	script func(context.Context, *experiment) error) (*Findings, error) {
	e := &experiment{Observer: observer}
	observer.Progress("starting the cluster", 0, 0)
	err := WithCluster(ctx, config, func(ctx context.Context, c *localcluster.Cluster) (err error) {
		if e.bank, err = ledger.Open(ledger.Config{Workload: w, Endpoints: Local(c).Endpoints()}); err != nil {
			return err
		}
		defer e.bank.Close()
		e.cluster = c
		e.supervisor = localSupervisor{c}
		e.Workload = e.bank.Workload
		e.Pinning = c.Pinning()
		return script(ctx, e)
	})
	if err != nil {
		return nil, err
	}
	return &e.Findings, nil
}

func (e *experiment) sample() sample {
	return sample{e.bank.Now(), usage{nodes: e.cluster.Usage(), relay: e.cluster.WAN.Stats()}}
}

// startSampling starts the timeline, and takes a sample each second until stop is called.
func (e *experiment) startSampling(ctx context.Context) (stop func()) {
	e.began = e.bank.Now()
	ctx, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	wg.Go(func() {
		for ; ctx.Err() == nil; _ = sleep(ctx, time.Second) {
			e.samples = append(e.samples, e.sample())
		}
	})
	return func() {
		cancel()
		wg.Wait()
	}
}

// rate is a series of how fast a counter grew between samples.
func (e *experiment) rate(name string, counter func(usage) float64) plot.Series {
	s := plot.Series{Name: name}
	for i := 1; i < len(e.samples); i++ {
		a := e.samples[i-1]
		b := e.samples[i]
		s.Add(e.second(b.at), (counter(b.usage)-counter(a.usage))/(b.at-a.at).Seconds())
	}
	return s
}

func (e *experiment) cpuPanel() plot.Panel {
	return plot.Panel{Title: "CPU of all nodes, cores", Series: []plot.Series{e.rate("", func(u usage) float64 { return u.nodes.CPU.Seconds() })}}
}

func (e *experiment) memoryPanel() plot.Panel {
	var s plot.Series
	for _, sample := range e.samples {
		s.Add(e.second(sample.at), float64(sample.nodes.RSS>>20))
	}
	return plot.Panel{Title: "Memory of all nodes, MiB", Series: []plot.Series{s}}
}

func (e *experiment) second(t time.Duration) float64 { return (t - e.began).Seconds() }

func (e *experiment) mark(label string, from, to time.Duration) {
	e.marks = append(e.marks, plot.Mark{Label: label, From: e.second(from), To: e.second(to)})
}

// wait lets time pass, with a progress report.
func (e *experiment) wait(ctx context.Context, stage string, d time.Duration) error {
	for start := e.bank.Now(); e.bank.Now() < start+d; {
		e.Progress(stage, int64((e.bank.Now() - start).Seconds()), int64(d.Seconds()))
		if err := sleep(ctx, min(time.Second, start+d-e.bank.Now())); err != nil {
			return err
		}
	}
	return nil
}

// underLoad loads the ledger, plays script while transfers flow, and checks every answer. Afterwards
// e.Periods describes the periods that the script noted.
func (e *experiment) underLoad(ctx context.Context, rate float64, script func() error) error {
	const warmUp, drain = 3 * time.Second, 30 * time.Second
	if err := e.bank.Create(ctx, e.Progress); err != nil {
		return err
	}
	if err := e.bank.Load(ctx, e.Progress); err != nil {
		return err
	}
	if err := e.bank.Warm(ctx, 2*rate); err != nil { // for a lost neighbour's clients too
		return err
	}
	if e.regionsApart {
		e.flows = e.bank.StartApart(ctx, rate)
	} else {
		e.flows = ledger.Flows{e.bank.Start(ctx, rate)}
	}
	_ = e.wait(ctx, "warming up", warmUp) // the script will notice
	stopSampling := e.startSampling(ctx)
	stopTrace := e.startTrace(ctx, Local(e.cluster), e.bank)
	err := script()
	end := e.bank.Now()
	stopTrace()
	stopSampling()
	if err != nil {
		e.flows.Stop(0)
		var met strings.Builder
		writeOutcomes(&met, e.bank.Summarize(e.began, end), e.bank.Clients.TakeStats())
		return fmt.Errorf("%w\n%s", err, strings.TrimRight(met.String(), "\n"))
	}
	e.flows.Stop(drain)
	e.cluster.WAN.Cap(0) // only now: the check reads rows across regions, and is not what is measured
	e.Whole, e.Clients = new(e.bank.Summarize(e.began, end)), e.bank.Clients.TakeStats()
	e.panels = loadPanels(e.Whole.Timeline)
	e.traceWaits(e.Whole.Timeline)
	for _, p := range e.periods {
		e.Periods = append(e.Periods, period(e.bank, p.name, p.from, p.to))
	}
	for _, judge := range e.judges {
		v := judge()
		e.Note("(unchecked) %v", v)
		e.Verdicts = append(e.Verdicts, v)
	}
	if err := e.bank.Seal(ctx, e.Progress); err != nil {
		return err
	}
	verdict, err := e.bank.Check(ctx, e.Progress)
	e.Check = &verdict
	return errors.Join(err, verdict.Err())
}

// judgeLoss arranges for the verdict on a loss that lasted from a time until now.
func (e *experiment) judgeLoss(o *Outage, lost time.Duration, rate float64) {
	from := lost - underWay
	to := e.bank.Now()
	o.At = underWay.Seconds()
	o.Until = (to - from).Seconds()
	e.judges = append(e.judges, func() Verdict {
		return o.verdict(e.bank.Summarize(from, to), rate, normalFor(e.Workload))
	})
}

// note names the period from a time until now, and returns its place in e.Periods.
func (e *experiment) note(name string, from time.Duration) int {
	e.periods = append(e.periods, span{name, from, e.bank.Now()})
	return len(e.periods) - 1
}

const (
	// sweepSpread paces the writes to ranges that kept their leaseholder. At 60,000 ranges they are
	// 12,000 transfers, and sending those at once would be a worse blow than the failure.
	sweepSpread   = 2 * time.Second
	sweepPatience = time.Minute
)

// sweep writes to every range: to a lost region's over one period, and to the others' over another. It
// returns when the last of that region's had been written, and the last of all. Either is zero if a write that
// it counts was never acknowledged.
func (e *experiment) sweep(ctx context.Context, lost wan.Region, itsSpread, othersSpread time.Duration) (its, all time.Duration, err error) {
	e.Progress("writing to every range", 0, 0)
	return sweep(ctx, e.bank, wan.AllRegions[:], lost, itsSpread, othersSpread)
}

func sweep(ctx context.Context, bank *ledger.Bank, regions []wan.Region, lost wan.Region, itsSpread, othersSpread time.Duration) (its, all time.Duration, err error) {
	ctx, cancel := context.WithTimeout(ctx, othersSpread+sweepPatience)
	defer cancel()
	var last [wan.Regions]time.Duration
	var errs [wan.Regions]error
	var wg sync.WaitGroup
	for _, r := range regions {
		from := r
		spread := othersSpread
		if r == lost {
			from = r.Nearest()[1]
			spread = itsSpread
		}
		wg.Go(func() { last[r], errs[r] = bank.Sweep(ctx, r, from, spread) })
	}
	wg.Wait()
	if err := errors.Join(errs[:]...); err != nil {
		return last[lost], 0, err
	}
	return last[lost], slices.Max(last[:]), nil
}
