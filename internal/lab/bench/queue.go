package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"regionfast/internal/lab/client"
	"regionfast/internal/lab/ledger"
	"regionfast/internal/lab/wan"
)

// QueueOptions describes a run of Queue.
type QueueOptions struct {
	Jobs             int // that are ready at the start
	Workers          int // in each region
	WarmUp, Duration time.Duration

	Lose    string // a region or a node, if any
	LoseHow Loss
	LoseAt  time.Duration // from the end of the warm-up
}

// QueueReport is the result of Queue. It has one step.
type QueueReport struct {
	WaitsReport
	Done [wan.Regions]int64 `json:"done_by_region"` // jobs acknowledged within the step
}

// WriteTable writes the step, and a line for programs.
func (r *QueueReport) WriteTable(w io.Writer) {
	r.WaitsReport.WriteTable(w)
	step := r.Steps[0]
	fmt.Fprintf(w, "Jobs done by each region: %v.\n", r.Done)
	fmt.Fprintf(w, "RESULT achieved=%.1f slowest_region=%.1f p50_ms=%.1f p99_ms=%.1f max_ms=%.1f check=ok\n",
		float64(step.Commits)/step.Seconds, float64(slices.Min(r.Done[:]))/step.Seconds,
		millis(step.All, 50), millis(step.All, 99), millis(step.All, 100))
}

// The workers' prepared statements.
const (
	beginJob = iota
	claimJob
	deleteJob
	commitJob
	peekAtJobs
)

var queueStatements = []client.Statement{
	beginJob: {SQL: "BEGIN"},
	claimJob: {SQL: `SELECT id FROM jobs WHERE state = 'ready' AND run_at <= now()
		ORDER BY run_at LIMIT 1 FOR UPDATE SKIP LOCKED`},
	deleteJob:  {SQL: "DELETE FROM jobs WHERE id = $1 RETURNING id", Params: []uint32{pgtype.Int8OID}},
	commitJob:  {SQL: "COMMIT"},
	peekAtJobs: {SQL: "SELECT id FROM jobs WHERE id = 0"},
}

const (
	// queuePatience is how long a worker waits for an answer, before it tries another node.
	queuePatience = 30 * time.Second
	// queueDrain is how long after the step a worker goes on trying. One that starves has then waited for all of it.
	queueDrain    = 5 * time.Second
	jobsPerInsert = 20_000
)

type queueRun struct {
	QueueOptions
	clients *client.Fleet
	waits   *WaitsStep

	mu      sync.Mutex
	answers jobAnswers
	done    [wan.Regions]int64
}

// Queue has workers in every region claim the oldest ready job with SKIP LOCKED and delete it, one statement at a time,
// again and again. A wait is for one job, retries included. The database is told nothing about placement.
func Queue(ctx context.Context, target *Target, options QueueOptions, observer Observer) (*QueueReport, error) {
	if _, found := target.regionOf(options.Lose); !found && options.Lose != "" {
		return nil, fmt.Errorf("there is no node or region %q to lose", options.Lose)
	}
	workers := options.Workers * wan.Regions
	clients, err := client.New(client.Config{Endpoints: target.Endpoints(), Statements: queueStatements,
		Connections: ledger.DefaultConnections, Patience: queuePatience,
		Probe: func(c *client.Conn, _ wan.Region) error {
			_, err := ask(c, peekAtJobs)
			return err
		}})
	if err != nil {
		return nil, err
	}
	defer clients.Close()
	r := &queueRun{QueueOptions: options, clients: clients}
	r.answers = jobAnswers{jobs: options.Jobs, acknowledged: map[int64]int{}, inDoubt: map[int64]bool{}}
	observer.Progress("adding the jobs", 0, 0)
	if err := r.prepare(ctx); err != nil {
		return nil, err
	}

	observer.Progress("working", 0, 0)
	r.waits = newWaitsStep(fmt.Sprintf("%d workers a region", r.Workers), r.WarmUp, r.Duration)
	working, cancel := context.WithDeadline(ctx, r.waits.to.Add(queueDrain))
	defer cancel()
	var losing sync.WaitGroup
	var lossErr error
	if r.Lose != "" {
		r.waits.Name += fmt.Sprintf(", %s lost (%s)", r.Lose, r.LoseHow)
		losing.Go(func() {
			if sleep(working, r.WarmUp+r.LoseAt) == nil {
				lossErr = target.supervisor.lose(ctx, r.Lose, r.LoseHow)
			}
		})
	}
	err = client.InParallel(ctx, workers, workers, func(_ context.Context, i int) error {
		err := r.work(working, wan.Region(i%wan.Regions))
		if err != nil {
			cancel()
		}
		return err
	})
	losing.Wait()
	if err = errors.Join(err, lossErr); err != nil {
		return nil, err
	}
	for name, trouble := range clients.TakeStats().Errors {
		r.waits.Errors[name] = trouble.Count
	}

	observer.Progress("checking", 0, 0)
	left, err := r.jobsLeft(ctx)
	if err != nil {
		return nil, err
	}
	report := &QueueReport{Done: r.done}
	report.Title = "A queue, on " + target.Description
	report.Steps = []*WaitsStep{r.waits}
	report.Check, err = r.answers.check(left)
	return report, err
}

// prepare makes the table, fills it, and opens the workers' connections.
func (r *queueRun) prepare(ctx context.Context) error {
	script := []string{
		"CREATE TABLE jobs (id bigint PRIMARY KEY, run_at timestamptz NOT NULL, state text NOT NULL)",
		"CREATE INDEX jobs_ready ON jobs (run_at) WHERE state = 'ready'",
	}
	for first := 1; first <= r.Jobs; first += jobsPerInsert {
		script = append(script, fmt.Sprintf(`INSERT INTO jobs
			SELECT i, timestamptz '2000-01-01 00:00+00' + i * interval '1 ms', 'ready'
			FROM generate_series(%d, %d) AS i`, first, min(r.Jobs, first+jobsPerInsert-1)))
	}
	for _, sql := range append(script, "ANALYZE jobs") {
		if err := r.clients.Exec(ctx, wan.USCentral, sql); err != nil {
			return err
		}
	}
	return client.InParallel(ctx, wan.Regions, wan.Regions, func(ctx context.Context, i int) error {
		return r.clients.Warm(ctx, wan.Region(i), r.Workers)
	})
}

// work is one worker's loop. When ctx ends, it gives up the job that it is trying for.
func (r *queueRun) work(ctx context.Context, region wan.Region) error {
	for due := time.Now(); due.Before(r.waits.to) && ctx.Err() == nil; due = time.Now() {
		var failure error
		_, err := r.clients.Do(ctx, region, func(c *client.Conn) (err error) {
			failure, err = r.attempt(c)
			return err
		})
		if failure != nil || err != nil && ctx.Err() == nil {
			return errors.Join(failure, err)
		}
		now := time.Now()
		if due.Before(r.waits.from) && now.After(r.waits.from) { // so that a wait from the warm-up on is not hidden
			due = r.waits.from
		}
		r.waits.record(region, due, err == nil)
		if err == nil && now.After(r.waits.from) && now.Before(r.waits.to) {
			r.mu.Lock()
			r.done[region]++
			r.mu.Unlock()
		}
	}
	return nil
}

// attempt tries once to do a job. A wrong answer is a failure, which ends the run.
func (r *queueRun) attempt(c *client.Conn) (failure, err error) {
	if _, err := ask(c, beginJob); err != nil {
		return nil, err
	}
	claimed, err := ask(c, claimJob)
	if err != nil {
		return nil, err
	}
	if claimed.Rows != 1 {
		r.mu.Lock()
		defer r.mu.Unlock()
		return fmt.Errorf("a claim returned %d jobs, with %d of %d done; if they have run out, give more --jobs",
			claimed.Rows, len(r.answers.acknowledged), r.Jobs), nil
	}
	deleted, err := ask(c, deleteJob, c.Int(claimed.Int))
	if err != nil {
		return nil, err
	}
	if deleted != claimed {
		return fmt.Errorf("job %d was claimed, but deleting it returned %+v", claimed.Int, deleted), nil
	}
	_, err = ask(c, commitJob)
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil {
		r.answers.acknowledged[claimed.Int]++
	} else if client.Ambiguous(err) {
		r.answers.inDoubt[claimed.Int] = true
	}
	return nil, err
}

// ask sends one statement, and waits for its answer.
func ask(c *client.Conn, statement int, args ...[]byte) (client.Result, error) {
	c.Queue(statement, args...)
	return c.Sync()
}

// jobsLeft returns the ids that are still in the table.
func (r *queueRun) jobsLeft(ctx context.Context) (left []int64, err error) {
	err = r.clients.Admin(ctx, wan.USCentral, func(ctx context.Context, conn *pgx.Conn) (err error) {
		rows, _ := conn.Query(ctx, "SELECT id FROM jobs") // CollectRows returns the error
		left, err = pgx.CollectRows(rows, pgx.RowTo[int64])
		return err
	})
	return left, err
}

// jobAnswers is what the workers were told about the jobs, whose ids count from 1.
type jobAnswers struct {
	jobs         int
	acknowledged map[int64]int  // how many commits
	inDoubt      map[int64]bool // a commit had no answer
}

// check compares the answers with the jobs that are left.
func (a jobAnswers) check(left []int64) (string, error) {
	rows := map[int64]int{}
	for _, id := range left {
		rows[id]++
	}
	for _, id := range slices.Concat(left, slices.Collect(maps.Keys(a.acknowledged))) {
		if id < 1 || id > int64(a.jobs) {
			return "", fmt.Errorf("nobody added job %d", id)
		}
	}
	for id := int64(1); id <= int64(a.jobs); id++ {
		switch done := a.acknowledged[id]; {
		case done > 1:
			return "", fmt.Errorf("job %d was done %d times", id, done)
		case rows[id] > 1:
			return "", fmt.Errorf("job %d is there %d times", id, rows[id])
		case done == 1 && rows[id] == 1:
			return "", fmt.Errorf("job %d was done, but is still there", id)
		case done == 0 && rows[id] == 0 && !a.inDoubt[id]:
			return "", fmt.Errorf("job %d is gone, but nobody did it", id)
		}
	}
	return fmt.Sprintf("%d jobs were done once each, and %d are left", len(a.acknowledged), len(left)), nil
}
