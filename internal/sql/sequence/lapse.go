package sequence

import (
	"context"
	"fmt"
	"time"

	"regionfast/internal/kv"
)

// A schedule lapses in a failover, or when its renewals are slow. The calls that have waited then run all at once, and
// make the next renewal slower still. If that took longer than its span lasts, the schedule would never be whole again.
// So after a sign of strain, a node renews earlier and for longer. It does not always do so, because a block, a new
// process and an altered sequence must each wait until the schedule ends.

const (
	// A renewal that takes slowRenewal has used up most of its time. Two of the longest trips take 300 ms.
	slowRenewal = 450 * time.Millisecond
	// For strainedFor after such a sign, renewals begin earlier by strainedSlack.
	strainedFor, strainedSlack = 10 * time.Second, 2 * time.Second
	// While over maxLongWaiters calls wait for renewals on a node, each is refused after refuseAfter. Their clients
	// would otherwise time out and connect again, which costs ten times as much.
	maxLongWaiters, refuseAfter = 128, 600 * time.Millisecond
)

// slack returns how much earlier than usual the schedule is to be renewed.
func (r *renewal) slack() time.Duration {
	if r.strainedAt.IsZero() || time.Since(r.strainedAt) > strainedFor {
		return 0
	}
	return strainedSlack
}

// noteStrain follows a renewal that has taken so long, and that so many calls have come during.
func (r *renewal) noteStrain(took time.Duration) {
	if r.calls >= crowdOfCalls && took > slowRenewal {
		r.strainedAt = time.Now()
	}
}

// wasCrowded reports whether over maxLongWaiters calls wait for renewals, or have just now. Refusals soon thin them out,
// and those that a renewal lets go on come to their next sequence together.
func (q *Allocators) wasCrowded() bool {
	at := q.crowdedAt.Load()
	return q.awaiting.Load() > maxLongWaiters || at != nil && time.Since(*at) < refuseAfter
}

var errCrowded = fmt.Errorf("%w: a sequence that it needs has no values yet, and many transactions wait already",
	kv.ErrOverloaded)

// awaitRenewal waits until a renewal has ended, or for maxRenewalWait.
func (q *Allocators) awaitRenewal(ctx context.Context, o *ordered, c Call, ended <-chan struct{}) error {
	if q.awaiting.Add(1) > maxLongWaiters {
		q.crowdedAt.Store(new(time.Now()))
		o.mu.Lock()
		o.schedule.strainedAt = time.Now()
		o.mu.Unlock()
	}
	defer q.awaiting.Add(-1)
	if c.Ticket == nil {
		return c.Drawing.pause(ctx, maxRenewalWait, ended)
	}
	c.Ticket.Release()
	patience := refuseAfter - c.Ticket.Age()%refuseAfter // it may have waited for witnesses, or for another renewal
	if err := c.Drawing.pause(ctx, patience, ended); err != nil {
		return err
	}
	select {
	case <-ended:
		return nil
	default:
	}
	if q.wasCrowded() {
		return errCrowded
	}
	return c.Drawing.pause(ctx, maxRenewalWait-patience, ended)
}
