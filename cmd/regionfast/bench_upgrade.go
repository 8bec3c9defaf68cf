package main

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"regionfast/internal/lab/bench"
	"regionfast/internal/lab/ledger"
	"regionfast/internal/lab/localcluster"
)

func benchUpgradeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "upgrade",
		Short: "Upgrade a cluster node by node under load, go back, upgrade it again and finalize",
		Long: `Starts a cluster of the old binary on this machine, and takes the steps of the manual's "Upgrading" while
transfers flow. It gives each node the new binary, then the old one, then the new one again, and finalizes.
In each stage no transfer may fail or wait over 1 s, and the p99 must stay within 250 ms.
With one node in a region, each restart takes a whole region away, and the p99 is higher.

Give the old binary with --bin, or the new one with --new. The other is this one.`,
		Example: `  regionfast bench upgrade --new ./regionfast-new
  regionfast bench upgrade --bin ./regionfast-0.1.0 --rate 200`,
		Args: cobra.NoArgs,
	}
	o := bench.UpgradeOptions{
		Cluster:  localcluster.Config{NodesPerRegion: 3, Memory: "768MiB", Secure: true},
		Workload: ledger.Workload{Accounts: 100_000, Ranges: 600},
	}
	f := cmd.Flags()
	f.StringVar(&o.New, "new", "", "the `binary` to upgrade to")
	f.Float64Var(&o.Rate, "rate", 1000, "transfers a second")
	f.StringArrayVar(&o.SQL, "sql", nil, "run this `statement` before the upgrade, such as CREATE INDEX")
	addWorkloadFlags(f, &o.Workload)
	addLocalClusterFlags(f, &o.Cluster)
	return runsBenchmark(cmd, func(observer bench.Observer) (_ bench.Report, err error) {
		if o.New == "" {
			o.New, err = os.Executable()
		}
		if err = errors.Join(err, completeWorkload(&o.Workload)); err != nil {
			return nil, err
		}
		if !(o.Rate > 0) {
			return nil, errors.New("--rate must be above zero")
		}
		return bench.Upgrade(cmd.Context(), o, observer)
	})
}
