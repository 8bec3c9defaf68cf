package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/spf13/cobra"

	"regionfast/internal/lab/bench"
	"regionfast/internal/lab/ledger"
	"regionfast/internal/lab/loadgroup"
	"regionfast/internal/lab/localcluster"
)

// ledgerFlags holds the options of 'bench ledger', and the flags that become options.
type ledgerFlags struct {
	bench.LedgerOptions
	local                  localcluster.Config
	nodes, from, await     []string
	members                []string
	part                   int
	clusterFile            string
	postgresBin            string
	httpPort               int
	ballastGB              float64
	postgres, earlyRelease bool
}

func benchLedgerCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "ledger",
		Short: "Send transfers from five regions, report the waits, and check every answer",
		Long: `Loads a ledger, sends transfers and reads at each rate in turn, and checks every answer.
It starts a cluster on this machine, unless --node or --cluster names one.`,
		Example: `  regionfast bench ledger --rate 500,1000,2000
  regionfast bench ledger --ranges 60000 --memory 4GiB --find-peak
  regionfast bench ledger --nodes-per-region 3 --duration 60s --lose us-east --lose-how cut --svg cut.svg
  regionfast bench ledger --cluster cluster.json --real-network --seed 7 --rate 50000 \
      --team east:7500,central:7500,west:7500,euw:7500,euc:7500 --part 0`,
		Args: cobra.NoArgs,
	}
	var o ledgerFlags
	o.Accounts = 1_000_000
	f := cmd.Flags()
	f.Float64SliceVar(&o.Rates, "rate", []float64{1000}, "transfers a second; a list makes a step of each")
	f.Lookup("rate").DefValue = "1000"
	f.DurationVar(&o.Duration, "duration", 20*time.Second, "of each step")
	f.StringVar(&o.StepsFile, "steps", "", "read each step's rate and seconds from a line of this `file` or pipe")
	f.DurationVar(&o.WarmUp, "warm-up", 3*time.Second, "before each step, not counted")
	f.DurationVar(&o.Drain, "drain", 20*time.Second, "after each step, how long to wait for answers")
	f.BoolVar(&o.FindPeak, "find-peak", false, "search for the highest rate that is held, starting from --rate")
	f.Float64Var(&o.Growth, "growth", 2, "the search multiplies the rate by this until it is no longer held")
	f.DurationVar(&o.PeakP99, "peak-p99", 200*time.Millisecond, "the most that a held rate's p99 may be; 0 asks only that the backlog does not grow")
	f.DurationVar(&o.Confirm, "confirm", time.Minute, "for how long the peak must be held")
	f.DurationVar(&o.Age, "age", 0, "run --rate for this long before the search; old versions are collected from 5m on")
	addWorkloadFlags(f, &o.Workload)
	f.StringVar((*string)(&o.Schema), "schema", "", "another ledger than the standard one: serial (bigserial keys), "+
		"mixed (text and uuid keys, numeric, jsonb, indexes, no placement) or orm (as an ORM writes it)")
	f.StringVar((*string)(&o.FeeOrder), "fee-order", "",
		"with --schema orm and --fee: the fee account is added to first, added to last (the default), or locked")
	f.DurationVar(&o.Patience, "patience", 0,
		"for a connection or an answer, before a client tries another node (default 1s, or 30s with --schema orm)")
	f.StringVar(&o.Lose, "lose", "", "in each step, lose this region, this node (us-west-1), or \"merchant\" for its leaseholder")
	f.StringVar((*string)(&o.LoseHow), "lose-how", "kill", "kill, cut or term")
	f.DurationVar(&o.LoseAt, "lose-at", 5*time.Second, "how far into the step")
	f.DurationVar(&o.LoseFor, "lose-for", 0, "bring it back after this long (default: after the step)")
	f.StringSliceVar(&o.await, "await-loss", nil, "a step for each of these `regions`: wait until somebody takes nodes of it away, and until they are back")
	f.IntVar(&o.AwaitNodes, "await-nodes", 0, "so many of the region's nodes must be silent at once (default: most of them)")
	f.DurationVar(&o.AwaitFor, "await-for", 10*time.Minute, "at most, for the loss and again for the return")
	f.DurationVar(&o.SettleFor, "settle-for", bench.DefaultSettleFor,
		"at most, after a return, for every range to be healthy")
	f.BoolVar(&o.NoSweep, "no-sweep", false, "after a loss, do not aim a write at every range")
	f.StringArrayVar(&o.SQL, "sql", nil, "run this `statement` during every second step, which lasts until it ends; several take turns")
	f.IntVar(&o.HeavyQueries, "heavy-queries", 0, "so many sessions of one role, on one node, repeat --heavy-query")
	f.StringVar(&o.HeavyQuery, "heavy-query", bench.DefaultHeavyQuery, "the `statement` that those repeat")
	f.BoolVar(&o.Backup, "backup", false, "take backups all through every second step; at the end restore into a new cluster, and check that too")
	f.BoolVar(&o.BackupDirect, "backup-direct", true, "take those backups and restore them with --direct")
	f.BoolVar(&o.Feed, "feed", false,
		"copy the ledger from the change feed during every second step, or the only one, and check the copy")
	f.BoolVar(&o.Archive, "archive", false,
		"keep an archive; at the end restore the middle of the last step into a new cluster, and check that too")
	f.Float64Var(&o.ballastGB, "ballast-gb", 0, "old transfers to load, so that the ranges are large")
	f.BoolVar(&o.NarrowBallast, "narrow-ballast", false, "the old transfers have about 30 bytes each, and not 4,000")
	f.StringVar(&o.ProfileDir, "profile", "", "save profiles of a node in each region, and of the generator, for each step in this `folder`")
	f.BoolVar(&o.BreakDown, "cost", false,
		"profile every node, and report a transfer's CPU by stage, with its allocations, system calls and wake-ups")
	addLocalClusterFlags(f, &o.local)
	f.StringSliceVar(&o.nodes, "node", nil, "use this running node: `REGION=HOST:PORT` or REGION=postgres://...")
	f.IntVar(&o.httpPort, "http-port", 0, "where each --node has /metrics and profiles")
	f.StringVar(&o.clusterFile, "cluster", "", "use the running cluster that this JSON `file` describes")
	f.BoolVar(&o.Drop, "drop", false, "first drop the ledger's tables, with all their rows")
	f.BoolVar(&o.postgres, "postgres", false, "each --node is the way from its region to a PostgreSQL primary")
	addPostgresFlag(f, &o.postgresBin)
	f.BoolVar(&o.earlyRelease, "early-release", false, "PostgreSQL commits locally, freeing its locks, and then waits for the standbys")
	f.IntVar(&o.Connections, "connections", 0, fmt.Sprintf("at most (default %d, or 2500 for PostgreSQL)", ledger.DefaultConnections))
	f.BoolVar(&o.FixedPools, "fixed-pools", false,
		"open all of --connections before the load begins, an equal share to each node, and keep them open")
	f.BoolVar(&o.AsAdmin, "as-admin", false, "send transfers and reads as the superuser, and not as an ordinary role")
	f.Uint8Var(&o.Run, "run", 0, "use the ledger that so many earlier runs have left, with the same --seed, --accounts and --ranges")
	f.StringSliceVar(&o.members, "team", nil, "the `HOST:PORT` of each load machine that shares --rate, in the order of their regions; give all the same flags and --seed")
	f.IntVar(&o.part, "part", 0, "which of them this is, from 0")
	f.StringSliceVar(&o.from, "from", nil, "the `regions` whose clients this machine plays (default: all; in a team of 5, 10, ... one, by --part)")
	f.BoolVar(&o.RealNetwork, "real-network", false, "add no round trip when a client uses another region's node")
	return runsBenchmark(cmd, func(observer bench.Observer) (bench.Report, error) {
		if o.Lose != "" && !f.Changed(coresFlag) {
			o.local.CoresPerRegion = localcluster.SuggestedCoresPerRegion()
		}
		return o.run(cmd.Context(), observer)
	})
}

func (o *ledgerFlags) run(ctx context.Context, observer bench.Observer) (report *bench.LedgerReport, err error) {
	target, err := o.complete()
	if err != nil {
		return nil, err
	}
	if len(o.members) > 1 {
		observer.Progress("waiting for the other load machines", 0, 0)
		if o.Team, err = o.join(ctx); err != nil {
			return nil, err
		}
		defer o.Team.Close()
	}
	if target != nil {
		if report, err = bench.Ledger(ctx, target, o.LedgerOptions, observer); errors.Is(err, ledger.ErrTablesExist) {
			err = fmt.Errorf("%w; --drop removes the ledger's tables", err)
		}
		return report, err
	}
	observer.Progress("starting the cluster", 0, 0)
	err = bench.WithTarget(ctx, o.local, o.postgresBin, func(ctx context.Context, target *bench.Target) (err error) {
		report, err = bench.Ledger(ctx, target, o.LedgerOptions, observer)
		return err
	})
	return report, err
}

func (o *ledgerFlags) join(ctx context.Context) (*loadgroup.Team, error) {
	listener, err := net.Listen("tcp", o.members[o.part])
	if err != nil {
		return nil, err
	}
	return loadgroup.Join(ctx, o.members, o.part, listener)
}

// complete checks the flags and fills in the options. It returns the target, unless one is to be started.
func (o *ledgerFlags) complete() (target *bench.Target, err error) {
	switch {
	case o.clusterFile != "" && len(o.nodes) > 0:
		err = errors.New("give --cluster or --node, not both")
	case len(o.members) > 1 && o.Feed:
		err = errors.New("--feed needs a single load machine")
	case len(o.members) > 1 && o.Lose != "":
		err = errors.New("--lose needs a single load machine; see --await-loss")
	case o.part < 0 || o.part >= max(1, len(o.members)) || len(o.members) > 250:
		err = errors.New("--part counts the members of --team from 0, and there may be 250")
	case o.clusterFile != "":
		target, err = bench.Described(o.clusterFile)
	case len(o.nodes) > 0 && o.Lose != "":
		err = errors.New("--lose cannot stop nodes that are given with --node")
	case len(o.nodes) > 0:
		target, err = bench.Given(o.nodes, o.httpPort)
	case o.postgres || len(o.members) > 1 || o.Run > 0 || len(o.await) > 0:
		err = errors.New("--postgres, --team, --run and --await-loss need a running database: give --node or --cluster")
	}
	if err != nil {
		return nil, err
	}
	switch postgres := o.postgres || o.postgresBin != "" || target != nil && target.Postgres; {
	case postgres && o.earlyRelease:
		o.System = ledger.PostgresEarlyRelease
	case postgres:
		o.System = ledger.Postgres
	case o.earlyRelease:
		return nil, errors.New("--early-release is for PostgreSQL")
	}
	if (len(o.members) > 1 || o.Run > 0) && o.Seed == 0 {
		return nil, errors.New("--team and --run need a --seed, the same on every machine and new for every ledger")
	}
	if o.Await, err = parseRegions(o.await); err != nil {
		return nil, err
	}
	if o.From, err = parseRegions(o.from); err != nil {
		return nil, err
	}
	o.Ballast = int64(max(o.ballastGB, 0) * 1e9)
	if err := completeWorkload(&o.Workload); err != nil {
		return nil, err
	}
	return target, o.LedgerOptions.Validate()
}
