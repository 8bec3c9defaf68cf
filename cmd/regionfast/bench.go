package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"regionfast/internal/lab/bench"
	"regionfast/internal/lab/ledger"
	"regionfast/internal/lab/localcluster"
	"regionfast/internal/lab/screen"
	"regionfast/internal/lab/wan"
)

func benchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Measure transfers, failover, overload, idle cost and catching up",
		Long:  "The project's benchmarks. docs/benchmarking.md says what each does and how to read it.",
	}
	cmd.AddCommand(benchLedgerCommand(), benchFailoverCommand(), benchStressCommand(),
		benchIdleCommand(), benchReturnCommand(), benchPgledgerCommand(), benchLocksCommand(), benchQueueCommand())
	cmd.AddCommand(benchFollowCommand(), benchMonthEndCommand(), benchUpgradeCommand())
	return cmd
}

// runsBenchmark makes cmd call run, and write its report as the output flags ask.
func runsBenchmark(cmd *cobra.Command, run func(bench.Observer) (bench.Report, error)) *cobra.Command {
	cmd.Flags().SortFlags = false
	jsonFile := cmd.Flags().String("json", "", "also write the report as JSON to this `file`; - writes it instead of the table")
	svgFile := cmd.Flags().String("svg", "", "also draw the timeline in this `file`")
	trace := cmd.Flags().Bool("trace", false, "under load, write the state of the generator and of the nodes each second")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		for _, file := range []string{*jsonFile, *svgFile} { // better now than after an hour's run
			if err := os.MkdirAll(filepath.Dir(file), 0o755); err != nil {
				return err
			}
		}
		bench.TuneRuntime()
		bar := screen.NewBar(os.Stderr)
		report, err := run(bench.Observer{Progress: bar.Progress, Note: bar.Note, Trace: *trace})
		bar.Clear()
		if err != nil && cmd.Context().Err() != nil {
			return fmt.Errorf("interrupted: %w", err)
		} else if err != nil {
			return err
		}
		text, err := json.MarshalIndent(report, "", " ")
		if err != nil {
			return err
		}
		text = append(text, '\n')
		if *jsonFile == "-" {
			_, err = cmd.OutOrStdout().Write(text)
		} else if report.WriteTable(cmd.OutOrStdout()); *jsonFile != "" {
			err = os.WriteFile(*jsonFile, text, 0o644)
		}
		if *svgFile != "" {
			err = errors.Join(err, report.Picture().WriteFile(*svgFile))
		}
		if findings, ok := report.(*bench.Findings); ok && findings.Failure != "" {
			err = errors.Join(err, errors.New(findings.Failure))
		}
		return err
	}
	return cmd
}

const coresFlag = "cores-per-region"

// addLocalClusterFlags and addWorkloadFlags take their defaults from what they are given.
func addLocalClusterFlags(flags *pflag.FlagSet, c *localcluster.Config) {
	flags.IntVar(&c.NodesPerRegion, "nodes-per-region", max(1, c.NodesPerRegion), "node processes to start in each region")
	flags.IntVar(&c.CoresPerRegion, coresFlag, c.CoresPerRegion,
		"pin each region to this many cores, and the relay and the load to the rest; 0 pins nothing "+
			"(for a loss, the default is an eighth of the cores, if there are 16)")
	flags.StringVar(&c.Memory, "memory", c.Memory, "each node's --memory")
	flags.StringVar(&c.Binary, "bin", "", "run the nodes of this other build")
	flags.StringVar(&c.Dir, "dir", "", "keep the nodes' data and logs in this empty `folder` (default: a temporary one)")
	flags.BoolVar(&c.Secure, "secure", c.Secure, "use TLS, between nodes and for clients")
	flags.StringArrayVar(&c.Env, "node-env", nil, "add `NAME=value` to each node's environment")
	addWitnessFlag(flags, c)
}

// addWitnessFlag passes the nodes' flag on if it is false. Otherwise they have their default.
func addWitnessFlag(flags *pflag.FlagSet, c *localcluster.Config) {
	flags.BoolFunc(witnessAbroadFlag, "=false starts each node so; otherwise it has its default", func(value string) error {
		abroad, err := strconv.ParseBool(value)
		c.NearWitnesses = !abroad
		return err
	})
}

func addPostgresFlag(flags *pflag.FlagSet, binDir *string) {
	flags.StringVar(binDir, "postgres-bin", "",
		"measure PostgreSQL instead, over the same links, started from the programs in this `folder`")
}

func addWorkloadFlags(flags *pflag.FlagSet, w *ledger.Workload) {
	flags.Int64Var(&w.Accounts, "accounts", w.Accounts, "accounts, a fifth in each region")
	flags.IntVar(&w.Ranges, "ranges", w.Ranges, "ranges, a quarter each of accounts, transfers, entries and keys; 0 splits nothing ahead")
	flags.StringVar((*string)(&w.Layout), "layout", string(ledger.Together),
		"which tables share ranges: together (the three of accounts), inferred (by the foreign key alone) or apart")
	flags.Uint64Var(&w.Seed, "seed", 0, "of the data and the load (default: a new one)")
	flags.BoolVar(&w.Uniform, "uniform", w.Uniform, "no busy accounts and no merchant")
	flags.BoolVar(&w.Fee, "fee", w.Fee, "every transfer also pays one fee account")
	flags.BoolVar(&w.Flash, "flash", w.Flash, "the merchant changes every 10 s")
	flags.BoolVar(&w.NearZero, "near-zero", w.NearZero, "the merchant opens empty, is in half of all transfers, and pays out half of those")
	flags.Float64Var(&w.BusierMerchant, "busier-merchant", 0,
		"multiply the merchant's transfers and reads by this `factor`, up to 10")
	flags.BoolVar(&w.OneByOne, "one-by-one", w.OneByOne, "each statement waits for its answer")
	flags.BoolVar(&w.ForUpdate, "for-update", w.ForUpdate, "lock and read both accounts first")
	flags.BoolVar(&w.Function, "function", w.Function, "call a PL/pgSQL function that locks and reads both accounts")
	flags.BoolVar(&w.NoHomes, "no-homes", w.NoHomes, "do not say which region each account belongs to")
}

func completeWorkload(w *ledger.Workload) error {
	if w.Seed == 0 {
		w.Seed = 1 + rand.Uint64N(1e9)
	}
	return w.Validate()
}

// parseRegions takes "all" for the five.
func parseRegions(names []string) (regions []wan.Region, err error) {
	for _, name := range names {
		if name == "all" {
			regions = append(regions, wan.AllRegions[:]...)
			continue
		}
		r, err := wan.ParseRegion(name)
		if err != nil {
			return nil, err
		}
		regions = append(regions, r)
	}
	return regions, nil
}
