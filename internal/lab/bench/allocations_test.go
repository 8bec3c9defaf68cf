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

// maxAllocations bounds what five nodes allocate for one transfer of each shape, from pgwire to the stores. Lower a
// bound with each gain, to about a tenth above what the test logs.
var maxAllocations = []struct {
	shape    string
	workload ledger.Workload
	asAdmin  bool // who skips the checks of rights, and asks no witnesses for them
	most     float64
}{
	{"standard", ledger.Workload{Ranges: 400}, true, 75},
	{"function", ledger.Workload{Ranges: 400, Function: true}, true, 145},
	{"one by one", ledger.Workload{Ranges: 400, OneByOne: true, ForUpdate: true}, true, 165},
	{"mixed", ledger.Workload{Schema: ledger.Mixed}, true, 150},
	{"standard as a role", ledger.Workload{Ranges: 400}, false, 85},
	{"one by one as a role", ledger.Workload{Ranges: 400, OneByOne: true, ForUpdate: true}, false, 230},
}

func TestATransferAllocatesLittle(t *testing.T) {
	config := localcluster.Config{Binary: testbinary.Build(t)}
	for _, bound := range maxAllocations {
		t.Run(bound.shape, func(t *testing.T) {
			t.Parallel() // each mostly waits for the distances
			checkAllocations(t, config, ledger.Config{Workload: bound.workload, AsAdmin: bound.asAdmin}, bound.most)
		})
	}
}

// Whatever else happens in a round, such as a retry, a flush or a slow machine, can only add to its count. So the
// check passes at the first round that is within the bound, and fails only if none of many is.
func checkAllocations(t *testing.T, config localcluster.Config, load ledger.Config, most float64) {
	const rounds = 20
	load.Seed = 1
	load.Accounts = 50_000
	load.Layout = ledger.Together
	// A login allocates as much as ten transfers, so all are made beforehand, and no slow answer leads to another.
	load.FixedPools = true
	load.Connections = wan.Regions * transfersAtOnce
	load.Patience = time.Minute
	err := WithCluster(t.Context(), config, func(ctx context.Context, c *localcluster.Cluster) error {
		quiet := func(string, int64, int64) {}
		target := Local(c)
		load.Endpoints = target.Endpoints()
		bank, err := ledger.Open(load)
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
		if err := bank.Warm(ctx, 1); err != nil {
			return err
		}
		if _, err := sendTransfers(ctx, bank); err != nil { // the first use of each session and range allocates more
			return err
		}
		least := math.Inf(1)
		for round := 0; round < rounds && least > most; round++ {
			each, err := allocationsOfATransfer(ctx, target, bank)
			if err != nil {
				return err
			}
			t.Logf("round %d: %.0f allocations for a transfer", round, each)
			least = min(least, each)
		}
		if least > most {
			t.Errorf("a transfer takes %.0f allocations, and may take %.0f; 'bench ledger --cost' profiles them",
				least, most)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

// transfersAtOnce is how many each region has under way.
const transfersAtOnce = 30

// sendTransfers sends a fixed number that seldom share an account, and returns that number.
func sendTransfers(ctx context.Context, bank *ledger.Bank) (int, error) {
	const sweeps = 10
	sweepers := wan.Regions * max(1, transfersAtOnce/int(bank.Probes())) // a ledger that is not split has one probe
	err := client.InParallel(ctx, sweepers, sweepers, func(ctx context.Context, i int) (err error) {
		region := wan.Region(i % wan.Regions)
		for sweep := 0; sweep < sweeps && err == nil; sweep++ {
			_, err = bank.Sweep(ctx, region, region, 0)
		}
		return err
	})
	return sweeps * sweepers * int(bank.Probes()), err
}

// allocationsOfATransfer leaves out what the nodes allocate when they are idle for as long as the transfers took, so
// that the result does not depend on the machine's speed.
func allocationsOfATransfer(ctx context.Context, target *Target, bank *ledger.Bank) (float64, error) {
	var transfers int
	start := time.Now()
	busy, err := allocationsDuring(ctx, target, func() (err error) {
		transfers, err = sendTransfers(ctx, bank)
		return err
	})
	if err != nil {
		return 0, err
	}
	length := time.Since(start)
	idle, err := allocationsDuring(ctx, target, func() error { return sleep(ctx, length) })
	return float64(busy-idle) / float64(transfers), err
}

func allocationsDuring(ctx context.Context, target *Target, work func() error) (int64, error) {
	const metric = "go_memstats_mallocs_total"
	before, beforeErr := target.count(ctx, metric)
	err := work()
	after, afterErr := target.count(ctx, metric)
	return after - before, errors.Join(beforeErr, err, afterErr)
}
