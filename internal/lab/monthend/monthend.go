// Package monthend is the benchmark of a month-end close: loads, an index build, reports and batch jobs, one at a time,
// with payments beside each.
//
// The ledger follows from a seed, so the benchmark computes every answer itself. Payments run from a little before a
// step until its end, and the step is checked when they have all ended:
//
//	payments  ==========================--
//	step           [=== timed ========]    [ check ]
//
// A step that fails or overruns is reported so, and the others go on. A wrong answer ends the run, with no figures.
package monthend

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"regionfast/internal/lab/bench"
	"regionfast/internal/lab/client"
	"regionfast/internal/lab/localcluster"
	"regionfast/internal/lab/wan"
)

// Options describes a run.
type Options struct {
	Entries   int
	Seed      uint64
	Rate      float64       // payments a second
	Limit     time.Duration // for each step
	WarmUp    time.Duration // of payments, which are then timed alone for as long again
	Batch     int           // accounts in each batch of interest
	Jobs      int           // of pg_restore
	NoRestore bool          // leave pg_restore out
	Skip      []string      // the names of other steps to leave out
	SourceBin string        // the folder of PostgreSQL's programs
}

const (
	// With fewer entries there are too few wallets. With more, transfers share a second, and the last 20 are ambiguous.
	minEntries, maxEntries = 3_000, 90_000_000
	// maxRate is more than the pools can carry, as no commit takes under 40 ms.
	maxRate = 20_000

	nearRegion, farRegion = localcluster.PostgresPrimary, wan.EUCentral

	// leadIn is how long payments run before a step, so that it begins with the usual number in flight.
	leadIn = 300 * time.Millisecond
	// sampleEvery is how often the servers' memory is read.
	sampleEvery = 250 * time.Millisecond
)

// Validate refuses options with which no run can work.
func (o Options) Validate() error {
	switch {
	case o.Entries < minEntries || o.Entries > maxEntries:
		return fmt.Errorf("--entries must be from %d to %d", minEntries, maxEntries)
	case !(o.Rate >= 1 && o.Rate <= maxRate):
		return fmt.Errorf("--rate must be from 1 to %d", maxRate)
	case o.Batch < 1 || o.Jobs < 1 || o.Limit <= 0 || o.WarmUp <= 0:
		return errors.New("--batch, --jobs, --limit and --warm-up must be above zero")
	}
	names := []string{copyStep}
	for _, s := range (&run{books: newBooks(1, minEntries)}).laterSteps() {
		names = append(names, s.name)
	}
	for _, name := range o.Skip {
		if !slices.Contains(names, name) {
			return fmt.Errorf("--skip takes some of %s, and not %q", strings.Join(slices.Compact(names), ", "), name)
		}
	}
	if _, err := exec.LookPath(filepath.Join(o.SourceBin, "pg_restore")); err != nil && !o.NoRestore {
		return fmt.Errorf("--source-bin must be the folder of PostgreSQL's programs: %w", err)
	}
	return nil
}

type run struct {
	Options
	bench.Observer
	target   *bench.Target
	books    *books
	payers   *payers
	balances balances // as they must be between steps
	results  []Result
}

// Run closes the month on an empty database.
func Run(ctx context.Context, target *bench.Target, options Options, observer bench.Observer) (*Report, error) {
	r, err := newRun(target, options, observer)
	if err != nil {
		return nil, err
	}
	defer r.payers.clients.Close()
	return r.closeMonth(ctx)
}

func newRun(target *bench.Target, options Options, observer bench.Observer) (*run, error) {
	clients, err := client.New(client.Config{Endpoints: target.Endpoints(), Statements: paymentStatements,
		Connections: paymentConnections, Patience: paymentPatience,
		Probe: func(c *client.Conn, _ wan.Region) error {
			c.Queue(probe)
			_, err := c.Sync()
			return err
		}})
	if err != nil {
		return nil, err
	}
	b := newBooks(options.Seed, options.Entries)
	return &run{Options: options, Observer: observer, target: target, books: b, balances: b.closing,
		payers: &payers{books: b, clients: clients, rate: options.Rate, lastID: b.transfers}}, nil
}

// laterSteps returns those between the COPY and pg_restore.
func (r *run) laterSteps() []step {
	steps := []step{r.buildIndex()}
	for _, q := range r.books.reports() {
		steps = append(steps, q.step(false), q.step(true))
	}
	return append(steps, r.saveBalances(), r.payInterest("interest_at_once", r.books.accounts),
		r.payInterest("interest_batches", r.Batch))
}

func (r *run) skips(s step) bool { return slices.Contains(r.Skip, s.name) }

func (r *run) closeMonth(ctx context.Context) (*Report, error) {
	steps := slices.DeleteFunc(r.laterSteps(), r.skips)
	if !r.NoRestore {
		dir, err := os.MkdirTemp("", "regionfast-dump-")
		if err != nil {
			return nil, err
		}
		defer os.RemoveAll(dir)
		r.Progress("making the dump", 0, 0)
		restore, err := r.dump(ctx, dir)
		if err != nil {
			return nil, fmt.Errorf("making the dump: %w", err)
		}
		steps = append(steps, restore)
	}
	if err := r.prepare(ctx); err != nil {
		return nil, err
	}
	if err := r.take(ctx, r.paymentsAlone(aloneStep)); err != nil {
		return nil, err
	}
	if err := r.loadEntries(ctx); err != nil {
		return nil, err
	}
	for _, s := range steps {
		if err := r.take(ctx, s); err != nil {
			return nil, err
		}
	}
	r.Progress("checking the ledger", 0, 0)
	if err := r.checkLedger(ctx); err != nil {
		return nil, fmt.Errorf("the last check failed: %w", err)
	}
	if r.target.Postgres { // one that fell too far behind would have been dropped, and its work saved
		err := withConn(ctx, r.dsn(nearRegion), func(conn *pgx.Conn) error {
			return expect(ctx, conn, "SELECT count(*) FROM pg_stat_replication", rows("4\n"))
		})
		if err != nil {
			return nil, fmt.Errorf("checking that PostgreSQL still has its standbys: %w", err)
		}
	}
	return &Report{Target: r.target.Description, Entries: 3 * r.books.transfers, Seed: r.Seed, Rate: r.Rate,
		LimitSeconds: r.Limit.Seconds(), Steps: r.results}, nil
}

// prepare makes the tables, loads all but the entries, and warms the payments up.
func (r *run) prepare(ctx context.Context) error {
	r.Progress("loading the accounts and transfers", 0, 0)
	if err := execAll(ctx, r.dsn(nearRegion), schema()...); err != nil {
		return err
	}
	if err := load(ctx, r.dsn(nearRegion), r.books.tables()...); err != nil {
		return err
	}
	err := client.InParallel(ctx, wan.Regions, wan.Regions, func(ctx context.Context, i int) error {
		return r.payers.clients.Warm(ctx, wan.Region(i), int(r.Rate/wan.Regions/4)) // for waits of 250 ms
	})
	if err != nil {
		return err
	}
	_, _, err = r.measure(ctx, r.paymentsAlone("warming up"))
	return err
}

func (r *run) dsn(from wan.Region) string {
	return r.target.Nodes[slices.IndexFunc(r.target.Nodes, func(n bench.Node) bool { return n.Region == from })].DSN
}

// take measures a step, checks it, and keeps its result.
func (r *run) take(ctx context.Context, s step) error {
	result, happened, err := r.measure(ctx, s)
	if err != nil {
		return fmt.Errorf("%s: %w", s.name, err)
	}
	if s.check != nil {
		err := withConn(ctx, r.dsn(nearRegion), func(conn *pgx.Conn) error {
			return s.check(ctx, conn, outcome{happened, result.Outcome != Done})
		})
		if err != nil {
			return fmt.Errorf("the check of %s from %v (%s) failed: %w", s.name, result.From, result.Outcome, err)
		}
	}
	r.Note("%s", result.line())
	r.results = append(r.results, result)
	return nil
}

// measure does a step's work beside payments. The work's own failure is in the result, and is not an error.
func (r *run) measure(ctx context.Context, s step) (Result, history, error) {
	r.Progress(s.name, 0, 0)
	result := Result{Name: s.name, From: nearRegion}
	if s.far {
		result.From = farRegion
	}
	happened := history{before: r.balances}
	err := withConn(ctx, r.dsn(result.From), func(conn *pgx.Conn) error {
		stop := make(chan struct{})
		var beside sync.WaitGroup
		beside.Go(func() { happened.made = r.payers.pay(ctx, stop) })
		time.Sleep(leadIn)
		beside.Go(func() { result.PeakMemory = r.watchMemory(stop) })

		cpuBefore, _ := r.usage()
		limited, cancel := context.WithTimeout(ctx, r.Limit)
		defer cancel()
		happened.step.from = time.Now()
		err := s.work(limited, conn)
		happened.step.to = time.Now()
		result.setOutcome(err, limited.Err() != nil)
		cpuAfter, _ := r.usage()
		result.CPUSeconds = (cpuAfter - cpuBefore).Seconds()

		close(stop)
		beside.Wait()
		return ctx.Err()
	})
	if err != nil {
		return result, happened, err
	}
	result.count(happened)
	r.balances = r.balances.after(happened.made)
	return result, happened, r.payers.resendFailed(ctx, happened.made)
}

// usage returns the CPU that all servers have used, and the memory of the largest.
func (r *run) usage() (cpu time.Duration, memory int64) {
	for _, server := range r.target.Usages() {
		cpu += server.CPU
		memory = max(memory, server.RSS)
	}
	return cpu, memory
}

// watchMemory returns the most that a server has resident until stop is closed.
func (r *run) watchMemory(stop <-chan struct{}) (peak int64) {
	for stopped := false; !stopped; {
		select {
		case <-stop:
			stopped = true
		case <-time.After(sampleEvery):
		}
		_, memory := r.usage()
		peak = max(peak, memory)
	}
	return peak
}
