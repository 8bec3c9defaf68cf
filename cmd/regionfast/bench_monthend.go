package main

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"regionfast/internal/lab/bench"
	"regionfast/internal/lab/monthend"
)

func benchMonthEndCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "month-end",
		Short: "Time loads, an index build, reports and batch jobs, while payments go on",
		Example: `  regionfast bench month-end --entries 100000
  regionfast bench month-end --entries 100000 --postgres-bin /usr/lib/postgresql/15/bin`,
		Args: cobra.NoArgs,
	}
	var o monthend.Options
	f := cmd.Flags()
	f.IntVar(&o.Entries, "entries", 10_000_000, "in the ledger; the other tables grow with them")
	f.Float64Var(&o.Rate, "rate", 200, "payments a second, from all regions together")
	f.DurationVar(&o.Limit, "limit", 10*time.Minute, "cancel a step that takes longer, and go on")
	f.DurationVar(&o.WarmUp, "warm-up", 10*time.Second, "of payments, which are then timed alone for as long again")
	f.IntVar(&o.Batch, "batch", 10_000, "accounts in each batch of interest")
	f.IntVar(&o.Jobs, "jobs", 8, "of pg_restore")
	f.StringSliceVar(&o.Skip, "skip", nil, "leave out these `steps`; without copy, the entries are loaded in pieces")
	f.BoolVar(&o.NoRestore, "no-restore", false, "leave out pg_restore, and so need no PostgreSQL")
	f.StringVar(&o.SourceBin, "source-bin", "/usr/lib/postgresql/15/bin",
		"the `folder` of PostgreSQL's programs, which make the dump and restore it")
	f.Uint64Var(&o.Seed, "seed", 0, "of the data and the load (default: a new one)")
	return runsOnTarget(cmd, func() error {
		o.Seed = cmp.Or(o.Seed, 1+rand.Uint64N(1e9))
		return o.Validate()
	}, func(ctx context.Context, target *bench.Target, observer bench.Observer) (bench.Report, error) {
		return monthend.Run(ctx, target, o, observer)
	})
}
