package main

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"regionfast/internal/lab/bench"
	"regionfast/internal/lab/localcluster"
)

func benchPgledgerCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "pgledger",
		Short: "Send the transfers of the open-source pgledger, unchanged, from five regions",
		Example: `  git clone https://github.com/pgr0ss/pgledger /tmp/pgledger
  regionfast bench pgledger --source /tmp/pgledger --rate 100,1000 --hot 0,1`,
		Args: cobra.NoArgs,
	}
	var o bench.PgledgerOptions
	f := cmd.Flags()
	f.StringVar(&o.Source, "source", "", "the `folder` of a checkout of github.com/pgr0ss/pgledger")
	rates := f.Float64Slice("rate", []float64{100}, "transfers a second; a list makes a step of each")
	hot := f.IntSlice("hot", []int{0}, "every transfer pays one of so many accounts, or any if 0; one for each step")
	f.IntVar(&o.Accounts, "accounts", 20_000, "accounts")
	f.DurationVar(&o.Duration, "duration", 20*time.Second, "of each step")
	f.DurationVar(&o.WarmUp, "warm-up", 3*time.Second, "before each step, not counted")
	f.StringVar(&o.ProfileDir, "profile", "", "save profiles of a node in each region, for each step, in this `folder`")
	return runsOnTarget(cmd, func() error {
		if len(*hot) == 1 {
			*hot = slices.Repeat(*hot, len(*rates))
		}
		switch {
		case o.Source == "":
			return errors.New("give the folder of pgledger with --source")
		case len(*hot) != len(*rates) || !(slices.Min(*rates) > 0):
			return errors.New("every rate must be above zero, and --hot needs one number, or one for each rate")
		case slices.Min(*hot) < 0 || slices.Max(*hot)+2 > o.Accounts:
			return errors.New("--hot cannot be negative, and --accounts must be at least two more")
		}
		for i, rate := range *rates {
			o.Steps = append(o.Steps, bench.PgledgerStep{Rate: rate, HotAccounts: (*hot)[i]})
		}
		return nil
	}, func(ctx context.Context, target *bench.Target, observer bench.Observer) (bench.Report, error) {
		return bench.Pgledger(ctx, target, o, observer)
	})
}

func benchLocksCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "locks",
		Short: "Have clients lock two of four rows in four regions, while a region is lost",
		Args:  cobra.NoArgs,
	}
	var o bench.LocksOptions
	f := cmd.Flags()
	f.IntVar(&o.Clients, "clients", 20, "clients, spread over the four other regions")
	f.BoolVar(&o.OneShot, "one-shot", false, "send each transaction as one batch, and not one statement at a time")
	f.BoolVar(&o.InOrder, "in-order", false, "lock the two rows in order of key")
	f.DurationVar(&o.Duration, "duration", 40*time.Second, "for which the clients begin transactions")
	f.DurationVar(&o.LoseAt, "lose-at", 15*time.Second, "when the region is lost")
	lose := f.String("lose", "us-west", "the region to lose")
	f.StringVar((*string)(&o.LoseHow), "lose-how", "kill", "kill, cut or term")
	return runsOnTarget(cmd, func() error {
		if o.Clients < 1 || o.LoseAt >= o.Duration {
			return errors.New("there must be a client, and --lose-at must be inside --duration")
		}
		if err := o.Lost.UnmarshalText([]byte(*lose)); err != nil {
			return err
		}
		return o.LoseHow.Validate()
	}, func(ctx context.Context, target *bench.Target, observer bench.Observer) (bench.Report, error) {
		return bench.Locks(ctx, target, o, observer)
	})
}

func benchQueueCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "queue",
		Short: "Have workers in five regions claim jobs from one table with SKIP LOCKED",
		Args:  cobra.NoArgs,
	}
	var o bench.QueueOptions
	f := cmd.Flags()
	f.IntVar(&o.Workers, "workers", 4, "in each region")
	f.IntVar(&o.Jobs, "jobs", 100_000, "that are ready at the start; they must not run out")
	f.DurationVar(&o.Duration, "duration", 20*time.Second, "for which the workers claim jobs")
	f.DurationVar(&o.WarmUp, "warm-up", 3*time.Second, "before that, not counted")
	f.StringVar(&o.Lose, "lose", "", "lose this region, or this node (us-west-1)")
	f.StringVar((*string)(&o.LoseHow), "lose-how", "kill", "kill, cut or term")
	f.DurationVar(&o.LoseAt, "lose-at", 5*time.Second, "how far into --duration")
	return runsOnTarget(cmd, func() error {
		switch {
		case o.Workers < 1 || o.Jobs < 1 || o.Duration < time.Second || o.WarmUp < 0:
			return errors.New("give a worker, a job, a second of --duration, and no negative --warm-up")
		case o.Lose != "" && (o.LoseAt < 0 || o.LoseAt >= o.Duration):
			return errors.New("--lose-at must be inside --duration")
		}
		return o.LoseHow.Validate()
	}, func(ctx context.Context, target *bench.Target, observer bench.Observer) (bench.Report, error) {
		return bench.Queue(ctx, target, o, observer)
	})
}

// runsOnTarget makes cmd check its flags, start Regionfast or PostgreSQL on this machine, and call run.
func runsOnTarget(
	cmd *cobra.Command, checkFlags func() error,
	run func(context.Context, *bench.Target, bench.Observer) (bench.Report, error),
) *cobra.Command {
	var local localcluster.Config
	var postgresBin string
	addLocalClusterFlags(cmd.Flags(), &local)
	addPostgresFlag(cmd.Flags(), &postgresBin)
	return runsBenchmark(cmd, func(observer bench.Observer) (report bench.Report, err error) {
		if err := checkFlags(); err != nil {
			return nil, err
		}
		observer.Progress("starting the cluster", 0, 0)
		err = bench.WithTarget(cmd.Context(), local, postgresBin, func(ctx context.Context, t *bench.Target) (err error) {
			report, err = run(ctx, t, observer)
			return err
		})
		return report, err
	})
}
