package bench

import (
	"context"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"regionfast/internal/lab/cluster"
	"regionfast/internal/lab/ledger"
	"regionfast/internal/lab/wan"
)

// The whole product from outside: the real binary, five processes, and the relay between them.
func TestTransfersCommitInFiveRegions(t *testing.T) {
	binary := filepath.Join(t.TempDir(), "regionfast")
	if out, err := exec.Command("go", "build", "-o", binary, "regionfast/cmd/regionfast").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	quiet := func(string, int64, int64) {}
	err := WithCluster(t.Context(), cluster.Config{Binary: binary}, func(ctx context.Context, c *cluster.Cluster) error {
		workload := ledger.Workload{Seed: 1, Accounts: 5000, Ranges: 40}
		options := LedgerOptions{Config: ledger.Config{Workload: workload}, Rates: []float64{40}, Duration: 4 * time.Second, Drain: time.Minute}
		report, err := Ledger(ctx, Local(c), options, Observer{Progress: quiet, Note: t.Logf})
		if err != nil {
			return err
		}
		var table strings.Builder
		report.WriteTable(&table)
		if s := report.Steps[0]; s.Committed == 0 || s.Committed+s.Declined != s.Due || s.UnansweredReads > 0 || report.Check.Transfers < s.Committed {
			t.Errorf("some requests got no proper answer:\n%s", &table)
		}

		// The check does read the database: it objects to rows that its own client never sent.
		stranger, err := ledger.Open(ledger.Config{Workload: workload, Endpoints: Local(c).Endpoints()})
		if err != nil {
			return err
		}
		defer stranger.Close()
		if err := stranger.Clients.Exec(ctx, wan.EUWest, "UPDATE accounts SET balance = balance + 1 WHERE id = 7"); err != nil {
			return err
		}
		verdict, err := stranger.Check(ctx, quiet)
		if want := int(report.Check.Transfers+report.Check.Entries) + 2; err == nil && verdict.Faults != want {
			t.Errorf("expected %d faults (each row, the balance and the total), got: %v", want, verdict.Err())
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
