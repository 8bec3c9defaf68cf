package backup

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base/sleep"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

// Options are common to backing up and restoring.
type Options struct {
	// Direct has all the nodes reach the archive themselves, so that no row passes through the command.
	Direct  bool
	Workers int   // for each node that takes part
	Rate    int64 // the most bytes of rows a second that a backup reads from one node, or zero
	// Unencrypted lets a place that is not encrypted have the rows of a cluster that is.
	Unencrypted bool
	// Progress, which may be nil, is told how much of a stage is done. Calls do not overlap.
	Progress func(stage string, done, total int64)
	// ReplayBytes is how much of the archive's changes a restore holds in memory. Zero stands for 256 MiB.
	ReplayBytes int
}

func (o Options) replayBytes() int { return cmp.Or(o.ReplayBytes, 256<<20) }

func (o Options) report(stage string, done, total int) {
	if o.Progress != nil && total > 0 {
		o.Progress(stage, int64(done), int64(total))
	}
}

// job is the command's side of a backup or a restore. It hands out the work.
type job struct {
	Options
	node    *Client
	archive *Archive

	failed  sync.Map            // when each address last did
	standIn *semaphore.Weighted // keeps the first node from taking on all the others' workers at once
}

// shunFor is how long the first node stands in for another that has failed.
const shunFor = time.Minute

func newJob(o Options, node *Client, archive *Archive) *job {
	o.Workers = max(o.Workers, 1)
	return &job{Options: o, node: node, archive: archive, standIn: semaphore.NewWeighted(int64(o.Workers))}
}

// task is a piece of a stage.
type task struct {
	address string // of the node that is to do it; empty unless the job is direct
	weight  int64
	request message
	files   []File // that it has written
}

// run does a stage's tasks, and stops at the first error.
func (j *job) run(ctx context.Context, stage string, tasks []*task) error {
	var mu sync.Mutex
	var done, total int64
	advance := func(by int64) {
		mu.Lock()
		defer mu.Unlock()
		done += by
		if j.Progress != nil && total > 0 && (by > 0 || done == 0) {
			j.Progress(stage, done, total)
		}
	}
	queues := map[string][]*task{}
	for _, t := range tasks {
		total = total + t.weight
		queues[t.address] = append(queues[t.address], t)
	}
	advance(0)
	group, ctx := errgroup.WithContext(ctx)
	for _, queue := range queues {
		// A large task that began last would keep one worker busy while the others idle.
		slices.SortStableFunc(queue, func(a, b *task) int { return cmp.Compare(b.weight, a.weight) })
		var taken atomic.Int64
		for range j.Workers {
			group.Go(func() (err error) {
				for i := taken.Add(1); i <= int64(len(queue)) && err == nil; i = taken.Add(1) {
					err = j.finish(ctx, queue[i-1], advance)
				}
				return err
			})
		}
	}
	return group.Wait()
}

// finish repeats a task's request until nothing is left of it.
func (j *job) finish(ctx context.Context, t *task, advance func(int64)) error {
	for q, left := t.request, t.weight; ctx.Err() == nil; {
		reply, err := j.do(ctx, t.address, q)
		if err != nil {
			return err
		}
		for _, files := range reply.files {
			t.files = append(t.files, files...)
		}
		step := min(reply.bytes, left-1) // a weight is only an estimate
		q.spans = reply.spans
		if len(q.spans) == 0 {
			step = left
		}
		left -= step
		if step > 0 {
			advance(step)
		}
		if err := sleep.For(ctx, reply.pause); err != nil || len(q.spans) == 0 {
			return err
		}
	}
	return context.Cause(ctx)
}

func (j *job) do(ctx context.Context, address string, q message) (message, error) {
	if q.op == opWrite { // its rows come from the command
		return j.node.ask(ctx, q)
	} else if !j.Direct {
		return worker{j.node.ask, j.archive, workTime}.do(ctx, q)
	}
	q.place = j.archive.place
	q.data = j.archive.ring.Secret()
	reply, err := j.delegate(ctx, address, q)
	for _, files := range reply.files {
		for _, f := range files {
			if err == nil {
				err = j.archive.shared(ctx, f)
			}
		}
	}
	return reply, err
}

// delegate has the node at an address do a request, or failing that the first node.
func (j *job) delegate(ctx context.Context, address string, q message) (message, error) {
	if at, failed := j.failed.Load(address); !failed || time.Since(at.(time.Time)) > shunFor {
		q.to = address
		if reply := j.node.try(ctx, q); reply.problem == "" {
			return reply, nil
		} else if !reply.passing {
			return reply, reply.err()
		}
		j.failed.Store(address, time.Now())
	}
	if err := j.standIn.Acquire(ctx, 1); err != nil {
		return message{}, err
	}
	defer j.standIn.Release(1)
	q.to = ""
	return j.node.ask(ctx, q)
}
