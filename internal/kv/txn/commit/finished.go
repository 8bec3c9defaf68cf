package commit

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/liveness"
)

// attempt is one try at a commit. It is finished once no participant can need another's word on it: when it
// has aborted, or when all have applied its commit.
type attempt struct {
	committer *Committer
	id        base.TxnID
	finished  atomic.Bool
}

func (a *attempt) isFinished() bool { return a.finished.Load() }

// An attempt that involves a range with no quorum stays unfinished for as long as that lasts. If it held the
// gateway's watermark back, no range anywhere could drop the outcome of any later attempt. So the watermark passes
// such stragglers, and a few intervals of time are gossiped as exceptions to it:
//
//	attempts    . . . x x . x . . . . . . . . . . x . . . . . . . o . o o      x straggler   o recent   . finished
//	exceptions        [-----]                     |               ^ Below
const (
	// stragglerAfter is how much older than the newest attempt a straggler is. It is longer than a failover.
	stragglerAfter = 5 * time.Second
	// reviewEvery spaces the walks through the stragglers, of which there may be a hundred thousand.
	reviewEvery = time.Second
	// maxExceptions keeps pings small. Each outage leaves one cluster of stragglers.
	maxExceptions = 8
)

// attempts is the attempts of this process that may be unfinished. Committer.mu guards it.
type attempts struct {
	recent     []*attempt          // in order of id
	stragglers []*attempt          // in order of id, and all older than recent
	exceptions []liveness.Interval // cover the stragglers; replaced, and never modified
	reviewAt   time.Duration       // on the host's clock
	unused     []attempt           // they are allocated several at a time
}

func (c *Committer) newAttempt(latest base.Timestamp) *attempt {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.attempts.unused) == 0 {
		c.attempts.unused = make([]attempt, 16)
	}
	a := &c.attempts.unused[0]
	c.attempts.unused = c.attempts.unused[1:]
	a.committer = c
	a.id = c.newID(latest)
	c.attempts.recent = append(c.attempts.recent, a)
	return a
}

// Unsettled returns how many commits have yet to be made known to their ranges, of this gateway or of one that is gone.
func (c *Committer) Unsettled() int {
	c.Finished()
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.attempts.recent) + len(c.attempts.stragglers) + len(c.recovering)
}

// Finished says which of this process's attempts are finished. Gossiping that lets every replica drop their
// outcomes, with no message and no log entry for each.
func (c *Committer) Finished() liveness.Finished {
	c.mu.Lock()
	defer c.mu.Unlock()
	a := &c.attempts
	if now := c.cfg.Host.Now(); now >= a.reviewAt {
		a.reviewAt = now + reviewEvery
		a.review(c.lastID.Add(-stragglerAfter))
	}
	for len(a.recent) > 0 && a.recent[0].isFinished() {
		a.dropOldest()
	}
	if len(a.recent) > 0 {
		return liveness.Finished{Below: a.recent[0].id.Time, Except: a.exceptions}
	}
	return liveness.Finished{Below: c.lastID + 1, Except: a.exceptions}
}

func (a *attempts) dropOldest() {
	a.recent[0] = nil
	a.recent = a.recent[1:]
}

// review makes stragglers of the unfinished attempts below a timestamp, and works the exceptions out again.
func (a *attempts) review(below base.Timestamp) {
	for len(a.recent) > 0 && a.recent[0].id.Time < below {
		a.stragglers = append(a.stragglers, a.recent[0])
		a.dropOldest()
	}
	a.stragglers = slices.DeleteFunc(a.stragglers, (*attempt).isFinished)
	a.exceptions = cover(a.stragglers)
}

// cover returns at most maxExceptions intervals that hold all the attempts, and leave out the widest gaps.
func cover(sorted []*attempt) (intervals []liveness.Interval) {
	if len(sorted) == 0 {
		return nil
	}
	gapBefore := func(i int) base.Timestamp { return sorted[i].id.Time - sorted[i-1].id.Time }
	widerFirst := func(a, b int) int { return cmp.Compare(gapBefore(b), gapBefore(a)) }
	var cuts []int // the indexes with the widest gaps before them, widest first
	for i := 1; i < len(sorted); i++ {
		place, _ := slices.BinarySearchFunc(cuts, i, widerFirst)
		cuts = slices.Insert(cuts, place, i)
		cuts = cuts[:min(len(cuts), maxExceptions-1)]
	}
	slices.Sort(cuts)
	start := 0
	for _, end := range append(cuts, len(sorted)) {
		intervals = append(intervals, liveness.Interval{First: sorted[start].id.Time, Last: sorted[end-1].id.Time})
		start = end
	}
	return intervals
}
