package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"regionfast/internal/lab/bench"
	"regionfast/internal/lab/ledger"
	"regionfast/internal/lab/localcluster"
	"regionfast/internal/lab/wan"
)

func benchFailoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "failover",
		Short: "Lose each region under load, and time how soon every range takes a write",
		Long: `Starts a cluster on this machine, and loses each region in turn while transfers flow. As a region
goes, a write is aimed at every range: at once at that region's, and over 2 s at the others'.
With --how term it restarts the nodes one at a time instead.

The defaults are the full benchmark, which wants about 32 cores.`,
		Example: "  regionfast bench failover --nodes-per-region 1 --ranges 600 --rate 200 --region us-east --svg failover.svg",
		Args:    cobra.NoArgs,
	}
	o := bench.FailoverOptions{
		Cluster:  localcluster.Config{NodesPerRegion: 5, CoresPerRegion: localcluster.SuggestedCoresPerRegion()},
		Workload: ledger.Workload{Accounts: 1_000_000, Ranges: 60_000, Uniform: true, OneByOne: true},
	}
	f := cmd.Flags()
	regions := f.StringSlice("region", []string{"all"}, "the regions to lose, in turn")
	f.StringVar((*string)(&o.How), "how", "kill", "kill, cut or term")
	f.Float64Var(&o.Rate, "rate", 2000, "transfers a second")
	f.DurationVar(&o.Calm, "calm", 5*time.Second, "before each loss")
	f.DurationVar(&o.Hold, "hold", 5*time.Second, "from takeover until the region returns")
	f.StringVar(&o.ProfileDir, "profile", "", "save profiles of a node in each region, for the 4 s after each loss, in this `folder`")
	addWorkloadFlags(f, &o.Workload)
	addLocalClusterFlags(f, &o.Cluster)
	return runsBenchmark(cmd, func(observer bench.Observer) (_ bench.Report, err error) {
		o.Regions, err = parseRegions(*regions)
		if err = errors.Join(err, o.How.Validate(), completeWorkload(&o.Workload)); err != nil {
			return nil, err
		}
		if !(o.Rate > 0) || len(o.Regions) == 0 {
			return nil, errors.New("--rate must be above zero, and --region must name a region")
		}
		return bench.Failover(cmd.Context(), o, observer)
	})
}

func benchIdleCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "idle",
		Short: "Measure what ranges cost when nothing is happening",
		Long: `Starts a cluster on this machine, and measures its CPU, network and memory with no load: as it
starts, and again with many ranges. It also times making the ranges, and a killed node's restart.`,
		Args: cobra.NoArgs,
	}
	o := bench.IdleOptions{Cluster: localcluster.Config{NodesPerRegion: 5}, Workload: ledger.Workload{Accounts: 1_000_000}}
	f := cmd.Flags()
	f.IntVar(&o.Workload.Ranges, "ranges", 60_000, "ranges to make")
	f.DurationVar(&o.Rest, "rest", 15*time.Second, "before each measurement")
	f.DurationVar(&o.Measure, "duration", 20*time.Second, "of each measurement")
	addLocalClusterFlags(f, &o.Cluster)
	return runsBenchmark(cmd, func(observer bench.Observer) (bench.Report, error) {
		if err := completeWorkload(&o.Workload); err != nil {
			return nil, err
		}
		if o.Measure < time.Second {
			return nil, errors.New("--duration must be at least a second")
		}
		return bench.Idle(cmd.Context(), o, observer)
	})
}

func benchReturnCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "return",
		Short: "Bring a region back after an outage, and measure its catching up",
		Long: `Starts a cluster on this machine, and kills us-east while transfers flow. After every range has
been written to, the links are capped, and us-east returns as after a reboot.

The defaults are the full benchmark but for the length of the outage. They want about 32 cores and
50 GB of disk.`,
		Example: `  regionfast bench return --ranges 600 --ballast-gb 0.1 --rate 200 --outage 30s --svg return.svg
  regionfast bench return --outage 1h --headroom 5
  regionfast bench return --wipe --large-ranges 3 --ballast-gb 0.2
  regionfast bench return --outage 1m --second-loss us-central,us-west,eu-west,eu-central --second-loss-how kill,cut`,
		Args: cobra.NoArgs,
	}
	o := bench.ReturnOptions{Cluster: localcluster.Config{Memory: "4GiB"}, Workload: ledger.Workload{Accounts: 1_000_000, Ranges: 60_000}}
	o.Cluster.CoresPerRegion = localcluster.SuggestedCoresPerRegion()
	f := cmd.Flags()
	f.Float64Var(&o.Rate, "rate", 2000, "transfers a second")
	f.DurationVar(&o.Outage, "outage", 3*time.Minute, "how long us-east is gone")
	f.Float64Var(&o.Headroom, "headroom", 2, "cap each link at this many times the busiest one's live traffic; 0 caps nothing")
	f.BoolVar(&o.CapEarly, "cap-early", false, "choose the cap before the loss, which makes it tighter, and keep it through the takeover")
	ballast := f.Float64("ballast-gb", 5, "old transfers to load, so that the ranges are large")
	f.BoolVar(&o.Workload.NarrowBallast, "narrow-ballast", false, "the old transfers have about 30 bytes each, and not 4,000")
	f.IntVar(&o.Workload.LargeRanges, "large-ranges", 0, "also fill this many ranges, up to 5, to nearly 512 MiB")
	f.BoolVar(&o.Wipe, "wipe", false, "us-east returns with empty disks")
	f.StringVar(&o.Slow, "slow", "", "a surviving `node` or region that loses some of its CPU throughout")
	f.Float64Var(&o.SlowShare, "slow-share", 0.4, "the share of its CPU that it loses")
	second := f.StringSlice("second-loss", nil,
		"lose these `regions` in the middle of the catching up, each after an outage and a return of its own")
	secondHow := f.StringSlice("second-loss-how", []string{"kill"}, "kill or cut; with both, each region is lost both ways")
	f.DurationVar(&o.SecondLossAfter, "second-loss-after", 5*time.Second, "how long after the return")
	f.DurationVar(&o.Calm, "calm", 10*time.Second, "each period with all regions up")
	f.DurationVar(&o.Patience, "patience", time.Hour, "give up if catching up takes longer")
	addWorkloadFlags(f, &o.Workload)
	addLocalClusterFlags(f, &o.Cluster)
	return runsBenchmark(cmd, func(observer bench.Observer) (bench.Report, error) {
		o.Workload.Ballast = int64(*ballast * 1e9)
		if !(o.Rate > 0) || o.Calm < time.Second || o.Outage < 6*time.Second || o.Headroom != 0 && o.Headroom <= 1 || *ballast < 0 {
			return nil, errors.New("--rate must be above 0, --headroom above 1, --calm at least 1s, --outage at least 6s and --ballast-gb at least 0")
		}
		if o.SlowShare <= 0 || o.SlowShare >= 1 {
			return nil, errors.New("--slow-share must be between 0 and 1")
		}
		var err error
		o.SecondLosses, err = parseSecondLosses(*second, *secondHow)
		if err != nil {
			return nil, err
		}
		if err := completeWorkload(&o.Workload); err != nil {
			return nil, err
		}
		return bench.Return(cmd.Context(), o, observer)
	})
}

func parseSecondLosses(regions, ways []string) (losses []bench.SecondLoss, err error) {
	for _, name := range regions {
		region, err := wan.ParseRegion(name)
		if err != nil || region == wan.USEast {
			return nil, errors.Join(err, errors.New("--second-loss needs regions other than us-east"))
		}
		for _, way := range ways {
			how := bench.Loss(way)
			if err := how.Validate(); err != nil {
				return nil, err
			}
			losses = append(losses, bench.SecondLoss{Region: region, How: how})
		}
	}
	return losses, nil
}
