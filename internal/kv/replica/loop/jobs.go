package loop

import (
	"slices"
	"time"
)

// A shard gets through 7,500 items in a little over a second, with a twentieth of a core.
const itemsPerTurn, jobInterval = 24, 4 * time.Millisecond

// Job is work on many items that is in no hurry. Done all at once, a checkpoint of 7,500 replicas would hold up the
// shard's transactions for longer than they take.
type Job[T any] struct {
	Items []*T
	Warm  func([]*T) // has the memory of the next few items fetched; or nil
	Each  func(*T)
	Done  func() // or nil
}

// Jobs is a shard's background jobs, which it does in order.
type Jobs[T any] struct {
	queue []*Job[T]
	at    time.Duration // of the next share
}

// Add puts a job at the end of the line.
func (j *Jobs[T]) Add(job *Job[T]) { j.queue = append(j.queue, job) }

// Busy reports whether any job is unfinished.
func (j *Jobs[T]) Busy() bool { return len(j.queue) > 0 }

// Due returns when Run next has work, or a time that is given if that is sooner.
func (j *Jobs[T]) Due(latest time.Duration) time.Duration {
	if !j.Busy() {
		return latest
	}
	return min(latest, j.at)
}

// Run has visit call the first job's Each for the next few items, if it is time for those. It takes more to make up for
// a turn that is late, by at most meantWait.
func (j *Jobs[T]) Run(now, meantWait time.Duration, visit func(items []*T, each func(*T))) {
	if !j.Busy() || now < j.at {
		return
	}
	share := itemsPerTurn + int(itemsPerTurn*min(now-j.at, meantWait)/jobInterval)
	j.at = now + jobInterval
	job := j.queue[0]
	n := min(share, len(job.Items))
	if job.Warm != nil {
		job.Warm(job.Items[:n])
	}
	visit(job.Items[:n], job.Each)
	job.Items = job.Items[n:]
	if len(job.Items) == 0 {
		j.queue = slices.Delete(j.queue, 0, 1)
		if job.Done != nil {
			job.Done()
		}
	}
}
