package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"regionfast/internal/lab/ledger"
)

// takeover is how long the cluster has to get over a loss. What comes later counts as after it.
const takeover = 10 * time.Second

// underWay is how long before a loss a transfer can fall due and still be caught by it.
const underWay = time.Second

// Outage is a loss in the middle of a step. Times are seconds into the step.
type Outage struct {
	Lost  string  `json:"lost"`
	How   Loss    `json:"how"`
	At    float64 `json:"at"`
	Until float64 `json:"until"`
	// BacklogGone is how long after the loss the backlog was last unusual, or -1 if it stayed so.
	BacklogGone float64  `json:"backlog_gone_seconds"`
	Periods     []Period `json:"periods"`
}

// Period is a part of a run with a name.
type Period struct {
	Name string `json:"name"`
	ledger.Summary
}

// period summarises from..to without the timeline, which the whole run's has.
func period(bank *ledger.Bank, name string, from, to time.Duration) Period {
	p := Period{name, bank.Summarize(from, to)}
	p.Timeline = nil
	return p
}

func (r *ledgerRun) causeOutage(ctx context.Context, o *Outage, from time.Duration) (err error) {
	if o.Lost = r.Lose; o.Lost == Merchant {
		address, err := r.bank.MerchantLeaseholder(ctx)
		i := slices.IndexFunc(r.target.Nodes, func(n Node) bool { return n.Advertise == address })
		if err != nil {
			return fmt.Errorf("finding the merchant's leaseholder: %w", err)
		} else if i < 0 {
			return fmt.Errorf("the merchant's leaseholder, %s, is none of the known nodes", address)
		}
		o.Lost = r.target.Nodes[i].Name
	}
	if err := sleep(ctx, from+r.LoseAt-r.bank.Now()); err != nil {
		return err
	}
	o.At = (r.bank.Now() - from).Seconds()
	if err := r.target.keeper.lose(ctx, o.Lost, o.How); err != nil || r.LoseFor == 0 {
		return err
	}
	if err := sleep(ctx, from+r.LoseAt+r.LoseFor-r.bank.Now()); err != nil {
		return err
	}
	o.Until = (r.bank.Now() - from).Seconds()
	return r.target.keeper.restore(ctx, o.Lost)
}

// endOutage brings back what is still lost, and describes the step's periods.
func (r *ledgerRun) endOutage(ctx context.Context, step *Step, from, to time.Duration) error {
	o := step.Outage
	if r.LoseFor == 0 {
		o.Until = step.Seconds
		if err := r.target.keeper.restore(ctx, o.Lost); err != nil {
			return err
		}
	}
	lost, back := from+duration(o.At), from+duration(o.Until)
	edges := []time.Duration{from, max(from, lost-underWay), min(back, lost+takeover), back, to}
	for i, name := range []string{"before the loss", "the loss, and 10 s more", "after takeover", "after the return"} {
		if edges[i+1]-edges[i] >= time.Second/2 {
			o.Periods = append(o.Periods, period(r.bank, name, edges[i], edges[i+1]))
		}
	}
	o.BacklogGone = backlogGone(step.Timeline[:min(len(step.Timeline), int(o.Until))], o.At, step.Offered)
	return r.bank.Settle(ctx, r.Progress)
}

// backlogGone returns how long after a loss the backlog came down for good to what waits of 300 ms
// would make, the target with a region gone. It returns -1 if it never did.
func backlogGone(timeline []ledger.Second, lostAt, rate float64) float64 {
	for i := len(timeline) - 1; i >= int(lostAt); i-- {
		if float64(timeline[i].Backlog) <= 0.3*rate+10 {
			continue
		}
		if i == len(timeline)-1 {
			return -1
		}
		return float64(i+2) - lostAt // the next second's end is the first good reading
	}
	return 0
}
