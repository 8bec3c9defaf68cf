package bench

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"regionfast/internal/lab/wan"
)

// DefaultHeavyQuery only computes, for about a tenth of a second.
const DefaultHeavyQuery = "SELECT sum(g) FROM generate_series(1, 1000000) g"

// heavyRole is a superuser, so that the query may read any table.
const heavyRole = "bench_reports"

// keepQuerying is LedgerOptions.HeavyQueries: so many sessions of one role, on one node, repeat a query for a time.
func (r *ledgerRun) keepQuerying(ctx context.Context, length time.Duration) error {
	var answers atomic.Int64
	began := time.Now()
	err := r.bank.Clients.Admin(ctx, wan.USEast, func(ctx context.Context, admin *pgx.Conn) error {
		const create = "DO $$ BEGIN CREATE ROLE " + heavyRole + " SUPERUSER; EXCEPTION WHEN duplicate_object THEN END $$"
		if _, err := admin.Exec(ctx, create); err != nil {
			return err
		}
		querying, stop := context.WithDeadline(ctx, began.Add(length))
		defer stop()
		var sessions errgroup.Group
		for range r.HeavyQueries {
			sessions.Go(func() error {
				err := repeatQuery(querying, admin.Config(), r.HeavyQuery, &answers)
				if querying.Err() != nil {
					return nil
				}
				return err
			})
		}
		return sessions.Wait()
	})
	if err != nil {
		return fmt.Errorf("%s: %w", r.HeavyQuery, err)
	}
	r.Note("%d sessions finished %d heavy queries", r.HeavyQueries, answers.Load())
	return nil
}

// repeatQuery counts answers until the query fails, or ctx ends.
func repeatQuery(ctx context.Context, node *pgx.ConnConfig, query string, answers *atomic.Int64) error {
	conn, err := pgx.ConnectConfig(ctx, node)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if _, err := conn.Exec(ctx, "SET ROLE "+heavyRole); err != nil {
		return err
	}
	for {
		if _, err := conn.Exec(ctx, query); err != nil {
			return err
		}
		answers.Add(1)
	}
}
