package commit

import (
	"context"
	"errors"
	"sync/atomic"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv/route"
	"regionfast/internal/kv/rpc"
)

// Sweeps collect the outcomes whose gateway never said that they were finished, most often because it died.
//
// A participant remembers a commit for the sake of others that still have their records. So one node asks every
// range to confirm that it has no record at or below some old timestamp, and will take none. Whatever committed
// by then is applied everywhere. That costs a request for each range, so it is done only on demand.
//
// Both fields only rise, and spread by gossip.
type Sweeps struct {
	Orphaned base.Timestamp // the newest outcome that some replica has kept for too long
	Swept    base.Timestamp // no outcome at or below this is needed
}

// outcomeCollectionBatch is how many ranges are asked together: some 2,000 a second across the world.
const outcomeCollectionBatch = 256

// Sweeps returns what this node knows of them.
func (c *Committer) Sweeps() Sweeps {
	return Sweeps{base.Timestamp(c.orphaned.Load()), base.Timestamp(c.swept.Load())}
}

// HearOf takes what another node knows.
func (c *Committer) HearOf(s Sweeps) {
	raise(&c.orphaned, s.Orphaned)
	raise(&c.swept, s.Swept)
}

func raise(highest *atomic.Int64, t base.Timestamp) {
	for old := highest.Load(); old < int64(t) && !highest.CompareAndSwap(old, int64(t)); {
		old = highest.Load()
	}
}

// SweptUp reports whether a sweep has covered an outcome. If it is old enough, asking is what starts one.
func (c *Committer) SweptUp(id base.TxnID, outcome base.Timestamp) bool {
	t := max(id.Time, outcome)
	if now, ok := c.cfg.Clock.Now(); ok && now.Earliest.Sub(t) > c.cfg.OrphanedAfter {
		raise(&c.orphaned, t)
	}
	return t <= c.Sweeps().Swept
}

// StartSweeps sweeps when there is a need, and it is this node's turn. Two at once would only waste work.
func (c *Committer) StartSweeps(ctx context.Context, ownTurn func() bool) {
	var through base.Timestamp
	var rest base.Span // a range that is down holds the sweep up, but does not make it start again
	host.Every(ctx, c.cfg.Host, c.cfg.OrphanedAfter/4, func() {
		now, ok := c.cfg.Clock.Now()
		if s := c.Sweeps(); !ok || s.Orphaned <= s.Swept || !ownTurn() {
			return
		} else if through <= s.Swept {
			through = now.Earliest.Add(-c.cfg.OrphanedAfter)
			rest = base.Everything
		}
		for !rest.Empty() {
			some := c.cfg.Router.LimitSpan(rest, outcomeCollectionBatch, false)
			collect := rpc.Request{Kind: rpc.CollectOutcomes, Time: through}
			collect.SpanItems = []rpc.SpanItem{{Span: some}}
			if c.send(collect, nil) != nil {
				return
			}
			rest.Start = some.End
		}
		raise(&c.swept, through)
	})
}

var errForgotten = errors.New("the ranges may no longer remember it")

// checkRemembered is for an attempt that has just been refused. If it is old enough to have been swept, it may
// have been committed by recovery and forgotten, and the refusal proves nothing.
func (c *Committer) checkRemembered(prepare *route.Call) error {
	// Only a range that has had an earlier copy can have forgotten one. This machine may have been stopped in between.
	refusedAt := base.LongAgo
	if prepare.Resent() {
		refusedAt = c.cfg.Clock.Moment()
	}
	now, err := c.WitnessedNow(c.life, refusedAt)
	if err == nil && now.Latest.Sub(prepare.Txn.Time) >= c.cfg.OrphanedAfter {
		return errForgotten
	}
	return err
}
