package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"regionfast/internal/lab/wan"
)

// Admin runs work that is not timed, such as loading and checking, on a pgx connection of its own
// near a region. It repeats the work after a Transient error, so the work must allow that.
func (f *Fleet) Admin(ctx context.Context, near wan.Region, work func(context.Context, *pgx.Conn) error) error {
	const tries, pause, patience = 20, 500 * time.Millisecond, 5 * time.Minute
	var n *node
	for try := 1; ; try++ {
		n = f.choose(near, func(m *node) bool { return m == n })
		err := func() error {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			conn, err := pgx.Connect(ctx, n.DSN)
			if err != nil {
				return err
			}
			defer conn.Close(ctx)
			return work(ctx, conn)
		}()
		if err == nil {
			return nil
		}
		if !Transient(err) || try == tries || ctx.Err() != nil {
			return fmt.Errorf("through node %s: %w", n.Name, err)
		}
		time.Sleep(pause)
	}
}

// Exec runs one statement through Admin.
func (f *Fleet) Exec(ctx context.Context, near wan.Region, sql string) error {
	err := f.Admin(ctx, near, func(ctx context.Context, conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, sql)
		return err
	})
	if err != nil {
		return fmt.Errorf("%.100s: %w", sql, err)
	}
	return nil
}

// InParallel runs job(0) to job(jobs-1), some at a time, and stops at the first error.
func InParallel(ctx context.Context, atOnce, jobs int, job func(ctx context.Context, i int) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(errors.New("finished"))
	var next atomic.Int64
	var wg sync.WaitGroup
	for range min(atOnce, jobs) {
		wg.Go(func() {
			for i := int(next.Add(1)) - 1; i < jobs && ctx.Err() == nil; i = int(next.Add(1)) - 1 {
				if err := job(ctx, i); err != nil {
					cancel(err)
				}
			}
		})
	}
	wg.Wait()
	return context.Cause(ctx)
}
