package bench

import (
	"context"
	"strings"
	"time"

	"regionfast/internal/lab/wan"
)

// keepAsking is LedgerOptions.SQL. A SELECT is sent again and again, so that all of the step has one running.
func (r *ledgerRun) keepAsking(ctx context.Context, until time.Duration, step *Step) error {
	for {
		began := r.bank.Now()
		if err := r.bank.Clients.Exec(ctx, wan.USWest, step.SQL); err != nil {
			return err
		}
		step.SQLSeconds = append(step.SQLSeconds, (r.bank.Now() - began).Seconds())
		if r.bank.Now() >= until || !strings.HasPrefix(strings.ToUpper(step.SQL), "SELECT") {
			return nil
		}
	}
}
