package bench

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"regionfast/internal/lab/wan"
)

// keepAsking is LedgerOptions.SQL. A SELECT is sent again and again, so that all of the step has one running.
func (r *ledgerRun) keepAsking(ctx context.Context, until time.Duration, step *Step) error {
	for {
		began := r.bank.Now()
		err := r.bank.Clients.Admin(ctx, wan.USWest, func(_ context.Context, conn *pgx.Conn) error {
			_, err := conn.Exec(ctx, step.SQL) // for however long it takes
			return err
		})
		if err != nil {
			return fmt.Errorf("%s: %w", step.SQL, err)
		}
		step.SQLSeconds = append(step.SQLSeconds, (r.bank.Now() - began).Seconds())
		if r.bank.Now() >= until || !strings.HasPrefix(strings.ToUpper(step.SQL), "SELECT") {
			return nil
		}
	}
}
