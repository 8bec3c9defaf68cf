package bench

import (
	"context"
	"net"
	"regexp"
	"strings"
	"testing"
	"time"

	"regionfast/internal/lab/client"
	"regionfast/internal/lab/ledger"
	"regionfast/internal/lab/loadgroup"
	"regionfast/internal/lab/localcluster"
	"regionfast/internal/lab/testbinary"
	"regionfast/internal/lab/wan"
)

// The whole product from outside: the real binary, five processes, and the relay between them.
func TestTransfersCommitInFiveRegions(t *testing.T) {
	binary := testbinary.Build(t)
	quiet := func(string, int64, int64) {}
	err := WithCluster(t.Context(), localcluster.Config{Binary: binary}, func(ctx context.Context, c *localcluster.Cluster) error {
		workload := ledger.Workload{Seed: 1, Accounts: 5000, Ranges: 40}
		options := LedgerOptions{Config: ledger.Config{Workload: workload}, Rates: []float64{40}, Duration: 4 * time.Second, Drain: time.Minute}
		options.BreakDown = true
		options.ProfileDir = t.TempDir()
		report, err := Ledger(ctx, Local(c), options, Observer{Progress: quiet, Note: t.Logf})
		if err != nil {
			return err
		}
		var table strings.Builder
		report.WriteTable(&table)
		if s := report.Steps[0]; s.Committed == 0 || s.Committed+s.Declined != s.Due || s.UnansweredReads > 0 || report.Check.Transfers < s.Committed {
			t.Errorf("some requests got no proper answer:\n%s", &table)
		}
		for _, want := range []string{"as role ledger_app", `(?m)^  Total, of [1-9]\d* samples`, `(?m)^RESULT offered=40 .*cpu_us=[1-9].* check=ok\n\z`} {
			if !regexp.MustCompile(want).MatchString(table.String()) {
				t.Errorf("nothing matches %s in:\n%s", want, &table)
			}
		}

		later, err := rideOutAsATeam(ctx, t, c, workload)
		if err != nil {
			return err
		}
		if s := later.Steps[0]; s.Outage.Lost != "us-east-1" || s.Outage.Failure != "" || s.Outage.ItsWritten <= 0 || s.Committed+s.Declined != s.Due || later.Check.Accounts != workload.Accounts {
			later.WriteTable(&table)
			t.Errorf("the team did not ride out the loss:\n%s", &table)
		}

		again := options
		again.Run = 1
		if _, err := Ledger(ctx, Local(c), again, Observer{Progress: quiet, Note: t.Logf}); err == nil || !strings.Contains(err.Error(), "begun before") {
			t.Errorf("a second run 1 gave %v", err)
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
		if want := int(report.Check.Transfers+later.Check.Transfers+later.Check.Entries) + 2; err == nil && verdict.Faults != want {
			t.Errorf("expected %d faults (each row, the balance and the total), got: %v", want, verdict.Err())
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestASecureClusterIsProfiledAndFixedPoolsOpenNothingUnderLoad(t *testing.T) {
	config := localcluster.Config{Binary: testbinary.Build(t), Secure: true}
	options := LedgerOptions{Rates: []float64{20}, Duration: 3 * time.Second, Drain: time.Minute, BreakDown: true}
	options.Config = ledger.Config{
		Workload: ledger.Workload{Seed: 1, Accounts: 500}, Connections: 200, FixedPools: true, Patience: time.Minute,
	}
	options.ProfileDir = t.TempDir()
	err := WithCluster(t.Context(), config, func(ctx context.Context, c *localcluster.Cluster) error {
		report, err := Ledger(ctx, Local(c), options, Observer{Progress: func(string, int64, int64) {}, Note: t.Logf})
		if err != nil {
			return err
		}
		s := report.Steps[0]
		if report.Role != client.AppRole || s.Committed == 0 || s.Breakdown == nil || s.Clients.ColdDials > 0 {
			t.Errorf("role %s committed %d, opened %d connections, and has the profile %v",
				report.Role, s.Committed, s.Clients.ColdDials, s.Breakdown)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

// rideOutAsATeam is a second run on the ledger, by two load machines. It takes us-east away and brings it back when they say so.
func rideOutAsATeam(ctx context.Context, t *testing.T, c *localcluster.Cluster, workload ledger.Workload) (*LedgerReport, error) {
	var listeners [2]net.Listener
	var addresses []string
	for i := range listeners {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		listeners[i], addresses = l, append(addresses, l.Addr().String())
	}
	east := c.In(wan.USEast)[0]
	observer := Observer{Progress: func(string, int64, int64) {}, Note: func(format string, _ ...any) {
		if strings.HasPrefix(format, "ready to lose") {
			localcluster.Kill(east)
		} else if strings.HasPrefix(format, "lost") {
			if err := east.Start(); err != nil {
				t.Error(err)
			}
		}
	}}
	var reports [2]*LedgerReport
	err := client.InParallel(ctx, 2, 2, func(ctx context.Context, part int) error {
		members, err := loadgroup.Join(ctx, addresses, part, listeners[part])
		if err != nil {
			return err
		}
		defer members.Close()
		options := LedgerOptions{Config: ledger.Config{Workload: workload, Team: members, Run: 1},
			Rates: []float64{40}, Drain: time.Minute, Await: []wan.Region{wan.USEast}, AwaitFor: 2 * time.Minute}
		reports[part], err = Ledger(ctx, Local(c), options, observer)
		return err
	})
	return reports[1], err
}
