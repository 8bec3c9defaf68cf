package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"regionfast/internal/lab/bench"
)

func benchFollowCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "follow",
		Short: "Subscribe to a PostgreSQL that is taking transfers, and cut over",
		Args:  cobra.NoArgs,
	}
	var o bench.FollowOptions
	f := cmd.Flags()
	f.Float64Var(&o.Rate, "rate", 5000, "transfers a second in PostgreSQL")
	f.DurationVar(&o.Duration, "duration", 30*time.Second, "of the transfers")
	f.Int64Var(&o.Accounts, "accounts", 200_000, "in the first copy")
	f.StringVar(&o.PostgresBin, "source-bin", "/usr/lib/postgresql/15/bin", "the `folder` of PostgreSQL's programs")
	addLocalClusterFlags(f, &o.Cluster)
	return runsBenchmark(cmd, func(observer bench.Observer) (bench.Report, error) {
		if o.Rate < 1 || o.Accounts < 2 || o.Duration < 5*time.Second {
			return nil, errors.New("give a --rate of at least 1, two --accounts, and five seconds of --duration")
		}
		return bench.Follow(cmd.Context(), o, observer)
	})
}
