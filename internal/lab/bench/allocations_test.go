package bench

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"regionfast/internal/lab/client"
	"regionfast/internal/lab/ledger"
	"regionfast/internal/lab/localcluster"
	"regionfast/internal/lab/testbinary"
	"regionfast/internal/lab/wan"
)

// maxAllocations bounds what five nodes allocate for one transfer, from pgwire to the stores. Lower it with each gain,
// to about a tenth above what the test logs.
const maxAllocations = 130

// Whatever else happens in a round, such as a retry, a flush or a slow machine, can only add to its count. So the
// test passes at the first round that is within the bound, and fails only if none of many is.
func TestATransferAllocatesLittle(t *testing.T) {
	const rounds = 20
	config := localcluster.Config{Binary: testbinary.Build(t)}
	err := WithCluster(t.Context(), config, func(ctx context.Context, c *localcluster.Cluster) error {
		quiet := func(string, int64, int64) {}
		target := Local(c)
		workload := ledger.Workload{Seed: 1, Accounts: 50_000, Ranges: 400, Layout: ledger.Together}
		bank, err := ledger.Open(ledger.Config{Workload: workload, Endpoints: target.Endpoints()})
		if err != nil {
			return err
		}
		defer bank.Close()
		if err := bank.Create(ctx, quiet); err != nil {
			return err
		}
		if err := bank.Load(ctx, quiet); err != nil {
			return err
		}
		least := math.Inf(1)
		for round := 0; round < rounds && least > maxAllocations; round++ {
			each, err := allocationsOfATransfer(ctx, target, bank)
			if err != nil {
				return err
			}
			t.Logf("round %d: %.0f allocations for a transfer", round, each)
			least = min(least, each)
		}
		if least > maxAllocations {
			t.Errorf("a transfer takes %.0f allocations, and may take %d; 'bench ledger --cost' profiles them",
				least, maxAllocations)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

// allocationsOfATransfer sends a fixed number of transfers that share no account, each to three ranges. It leaves out
// what the nodes allocate when they are idle for as long, so that the result does not depend on the machine's speed.
func allocationsOfATransfer(ctx context.Context, target *Target, bank *ledger.Bank) (float64, error) {
	const sweeps = 10
	start := time.Now()
	busy, err := allocationsDuring(ctx, target, func() error {
		return client.InParallel(ctx, wan.Regions, wan.Regions, func(ctx context.Context, i int) (err error) {
			for sweep := 0; sweep < sweeps && err == nil; sweep++ {
				_, err = bank.Sweep(ctx, wan.Region(i), wan.Region(i), 0)
			}
			return err
		})
	})
	if err != nil {
		return 0, err
	}
	length := time.Since(start)
	idle, err := allocationsDuring(ctx, target, func() error { return sleep(ctx, length) })
	return float64(busy-idle) / float64(sweeps*wan.Regions*bank.Probes()), err
}

func allocationsDuring(ctx context.Context, target *Target, work func() error) (int64, error) {
	const metric = "go_memstats_mallocs_total"
	before, beforeErr := target.count(ctx, metric)
	err := work()
	after, afterErr := target.count(ctx, metric)
	return after - before, errors.Join(beforeErr, err, afterErr)
}
