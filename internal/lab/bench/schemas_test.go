package bench

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"regionfast/internal/lab/ledger"
	"regionfast/internal/lab/localcluster"
	"regionfast/internal/lab/testbinary"
	"regionfast/internal/lab/wan"
)

// Each of the other ledgers runs on real nodes, and passes its check. Then a row is spoiled behind its back, to show
// that the check reads that table.
func TestTheOtherLedgersRunAndAreChecked(t *testing.T) {
	binary := testbinary.Build(t)
	for _, c := range []struct {
		workload    ledger.Workload
		spoil, want string
	}{
		{ledger.Workload{Schema: ledger.Serial, Ranges: 40}, "UPDATE transfers SET id = -id", "has a higher id than"},
		{ledger.Workload{Schema: ledger.Mixed}, `UPDATE transfers SET metadata = metadata - 'tags'`, "has the document"},
		{ledger.Workload{Schema: ledger.ORM, Fee: true}, "DELETE FROM outbox", "only partly there"},
	} {
		t.Run(string(c.workload.Schema), func(t *testing.T) {
			t.Parallel()
			c.workload.Seed = 1
			c.workload.Accounts = 5000
			config := localcluster.Config{Binary: binary}
			err := WithCluster(t.Context(), config, func(ctx context.Context, cluster *localcluster.Cluster) error {
				bank, err := ledger.Open(ledger.Config{Workload: c.workload, Endpoints: Local(cluster).Endpoints()})
				if err != nil {
					return err
				}
				defer bank.Close()
				return runAndSpoil(ctx, bank, c.spoil, c.want)
			})
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}

func runAndSpoil(ctx context.Context, bank *ledger.Bank, spoil, want string) error {
	quiet := func(string, int64, int64) {}
	if err := bank.Create(ctx, quiet); err != nil {
		return err
	}
	if err := bank.Load(ctx, quiet); err != nil {
		return err
	}
	// Each flow's transfers are due after those of the one before were acknowledged, so their ids have an order.
	for flows := 0; flows < 2; {
		flow := bank.Start(ctx, 5)
		_ = sleep(ctx, time.Second) // the check notices the end of ctx
		flow.Stop(time.Minute)
		if s := bank.Summarize(flow.Began, bank.Now()); s.Committed+s.Declined != s.Due {
			return fmt.Errorf("of %d transfers %d committed and %d were declined: %v",
				s.Due, s.Committed, s.Declined, bank.Clients.Stats())
		} else if s.Committed > 0 {
			flows++
		}
	}
	if verdict, err := bank.Check(ctx, quiet); err != nil || verdict.Err() != nil {
		return fmt.Errorf("the check failed: %v, %v", err, verdict.Err())
	}
	if err := bank.Clients.Exec(ctx, wan.USCentral, spoil); err != nil {
		return err
	}
	verdict, err := bank.Check(ctx, quiet)
	if err == nil && !strings.Contains(fmt.Sprint(verdict.Err()), want) {
		return fmt.Errorf("expected %q, got: %v", want, verdict.Err())
	}
	return err
}

func TestAQueueIsWorkedAndChecked(t *testing.T) {
	config := localcluster.Config{Binary: testbinary.Build(t)}
	err := WithCluster(t.Context(), config, func(ctx context.Context, c *localcluster.Cluster) error {
		options := QueueOptions{Jobs: 5000, Workers: 1, Duration: 2 * time.Second}
		report, err := Queue(ctx, Local(c), options, Observer{Progress: func(string, int64, int64) {}, Note: t.Logf})
		if err == nil && strings.HasPrefix(report.Check, "0 jobs") {
			t.Errorf("no job was done: %s", report.Steps[0].line())
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
