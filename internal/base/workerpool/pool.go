// Package workerpool runs a few recurring jobs on as few tasks as keep up with them.
//
// A job with a goroutine of its own pays for a sleep and a wake-up each time that it is given work, some
// 20 µs of CPU, which is more than most of a shard's turns take. Here one worker runs whatever is ready, job
// after job, and another is woken only when a job has been kept waiting.
//
// A busy node also has a beat (package beat), whose task runs the jobs that could wait for it, all in one wake-up.
package workerpool

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base/host"
)

// maxJobWait is how long a ready job waits for a busy worker before another is woken.
const maxJobWait = 500 * time.Microsecond

// crowdedJobWait replaces it on a node with a beat, once each core has a job. Another worker then helps only if one of
// those waits for the disk. Otherwise it takes their locks, and the processors that the sockets need.
const crowdedJobWait = host.LongestBeat

// Pool is jobs and their workers. It is safe for concurrent use.
type Pool struct {
	host      host.Host
	beatUntil atomic.Int64 // on the host's clock: the next beat is then overdue
	drained   host.Signal  // unfinished has fallen to zero

	mu      sync.Mutex
	cores   int
	jobs    []*Job
	ready   []*Job
	workers []*worker
	tasks   int // that may run a job
	stopped func()
	awake   int
	running int // jobs
	wokeAt  time.Duration

	inBeat     bool // the beat's task is taking jobs
	unfinished int  // jobs of the latest beat
}

// Job is work that is never run by two workers at once.
type Job struct {
	pool *Pool
	run  func() (due time.Duration)

	due, readyAt           time.Duration
	queued, running, again bool
	awaitsBeat, ofBeat     bool
}

type worker struct {
	signal host.Signal
	asleep bool
	until  time.Duration
}

// New returns a worker pool with no jobs, for so many cores. Zero means plenty.
func New(h host.Host, cores int) *Pool { return &Pool{host: h, cores: cores, drained: h.NewSignal()} }

// SetCores replaces the number that New was given.
func (c *Pool) SetCores(cores int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cores = cores
}

// Add adds a job, before Start. run returns when it should run again if nobody asks sooner, on the host's clock.
func (c *Pool) Add(run func() (due time.Duration)) *Job {
	j := &Job{pool: c, run: run}
	c.jobs, c.workers = append(c.jobs, j), append(c.workers, &worker{signal: c.host.NewSignal()})
	return j
}

// Start runs the jobs until ctx is done, and calls stopped once the last of them has returned.
func (c *Pool) Start(ctx context.Context, stopped func()) {
	c.mu.Lock()
	c.awake = len(c.workers)
	c.tasks = len(c.workers)
	c.stopped = stopped
	c.mu.Unlock()
	for _, w := range c.workers {
		c.host.Go(func() {
			defer c.leave()
			for ctx.Err() == nil {
				if j, sleep := c.next(w); j != nil {
					c.finish(j, j.run())
				} else {
					w.signal.Wait(ctx, sleep)
				}
			}
		})
	}
}

// leave is called by a task that will run no more jobs.
func (c *Pool) leave() {
	c.mu.Lock()
	c.tasks--
	last := c.tasks == 0
	c.mu.Unlock()
	if last {
		c.stopped()
	}
}

// Wake has the job run soon, and again if it is running now.
func (j *Job) Wake() {
	c := j.pool
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.host.Now()
	c.enqueue(j, now)
	c.callForHelp(now)
}

// WakeOnBeat has the job run with the next beat. Without a beat, it is Wake.
func (j *Job) WakeOnBeat() {
	c := j.pool
	if !c.HasBeat() {
		j.Wake()
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	first := !j.awaitsBeat
	j.awaitsBeat = true
	if first && !j.running && !j.queued {
		c.setDue(j, j.due)
	}
}

// MeantWait returns how long the job may wait after WakeOnBeat although no core is busy.
func (j *Job) MeantWait() time.Duration {
	if j.pool.HasBeat() {
		return host.LongestBeat
	}
	return 0
}

// OnBeat returns what a job should give as its next time, to run with the first beat after due, or at due without one.
func (c *Pool) OnBeat(due time.Duration) time.Duration {
	if c.HasBeat() {
		return due + host.BeatOverdue
	}
	return due
}

// HasBeat reports whether a call of Beat is to be expected soon.
func (c *Pool) HasBeat() bool {
	until := time.Duration(c.beatUntil.Load())
	return until != 0 && c.host.Now() < until
}

// StopBeat says that none is.
func (c *Pool) StopBeat() { c.beatUntil.Store(0) }

// Beat runs the jobs that have waited for it, on the calling task. If workers come to help, it waits for them too, but
// for no longer than patience. Only one task may call it, after Start.
func (c *Pool) Beat(ctx context.Context, patience time.Duration) {
	if !c.beginBeat() {
		return
	}
	defer c.leave()
	for j := c.nextOfBeat(); j != nil; j = c.nextOfBeat() {
		c.finish(j, j.run())
	}
	giveUp := c.host.Now() + patience
	for ; patience > 0 && !c.isDrained() && ctx.Err() == nil; patience = giveUp - c.host.Now() {
		c.drained.Wait(ctx, patience)
	}
}

// beginBeat counts the caller as a worker, unless the pool has stopped.
func (c *Pool) beginBeat() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.tasks == 0 {
		return false
	}
	c.tasks++
	c.inBeat = true
	now := c.host.Now()
	c.beatUntil.Store(int64(now + host.BeatOverdue))
	for _, j := range c.jobs {
		if j.awaitsBeat || !j.running && j.due <= now+host.BeatOverdue {
			c.enqueue(j, now)
		}
		if j.queued && !j.ofBeat {
			j.ofBeat = true
			c.unfinished++
		}
	}
	return true
}

// nextOfBeat returns a job of the beat. If none is ready, it leaves any others to the workers.
func (c *Pool) nextOfBeat() *Job {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.ready) > 0 && c.ready[0].ofBeat {
		return c.takeReady(c.host.Now())
	}
	c.inBeat = false
	c.callForHelp(c.host.Now())
	return nil
}

func (c *Pool) isDrained() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.unfinished == 0
}

func (c *Pool) enqueue(j *Job, now time.Duration) {
	if j.running {
		j.again = true
	} else if !j.queued {
		j.queued = true
		j.readyAt = now
		c.ready = append(c.ready, j)
	}
}

func (c *Pool) callForHelp(now time.Duration) {
	patience := maxJobWait
	if c.cores > 0 && c.running >= c.cores && c.beatUntil.Load() != 0 {
		patience = crowdedJobWait
	}
	attended := c.awake > 0 || c.inBeat && now < time.Duration(c.beatUntil.Load())
	if len(c.ready) == 0 || attended && now-max(c.ready[0].readyAt, c.wokeAt) < patience {
		return
	}
	for _, w := range c.workers {
		if w.asleep {
			c.rouse(w)
			c.wokeAt = now
			w.signal.Notify()
			return
		}
	}
}

func (c *Pool) rouse(w *worker) {
	if w.asleep {
		w.asleep = false
		c.awake++
	}
}

// next returns a job to run, or else how long to sleep. The first worker alone keeps the alarm clock.
func (c *Pool) next(w *worker) (*Job, time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.rouse(w)
	now := c.host.Now()
	w.until = now + time.Hour
	for _, j := range c.jobs {
		if !j.running && j.due <= now {
			c.enqueue(j, now)
		} else if !j.running && w == c.workers[0] {
			w.until = min(w.until, j.due)
		}
	}
	if len(c.ready) == 0 {
		w.asleep = true
		c.awake--
		return nil, w.until - now
	}
	return c.takeReady(now), 0
}

func (c *Pool) takeReady(now time.Duration) *Job {
	j := c.ready[0]
	c.ready = c.ready[:copy(c.ready, c.ready[1:])]
	j.queued = false
	j.running = true
	c.running++
	j.awaitsBeat = false
	c.callForHelp(now)
	return j
}

func (c *Pool) finish(j *Job, due time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	j.running = false
	c.running--
	c.setDue(j, due)
	if j.ofBeat {
		j.ofBeat = false
		c.unfinished--
		if c.unfinished == 0 {
			c.drained.Notify()
		}
	}
	if j.again {
		j.again = false
		c.enqueue(j, c.host.Now())
	}
}

func (c *Pool) setDue(j *Job, due time.Duration) {
	if j.awaitsBeat {
		due = min(due, c.host.Now()+host.BeatOverdue)
	}
	j.due = due
	if c.workers[0].asleep && due < c.workers[0].until {
		c.workers[0].until = due
		c.workers[0].signal.Notify()
	}
}
