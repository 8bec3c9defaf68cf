package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/spf13/cobra"

	"regionfast/internal/lab/bench"
	"regionfast/internal/lab/verify"
	"regionfast/internal/lab/verify/check"
	"regionfast/internal/lab/verify/faults"
	"regionfast/internal/lab/verify/load"
)

func verifyCommand() *cobra.Command {
	var o verify.Options
	var again, clusterFile string
	cmd := &cobra.Command{
		Use:   "verify",
		Short: "Test the five promises on this machine, with real processes and faults",
		Long: `Starts five regions as separate processes, breaks them under load, records what clients send and get,
and checks the record against each of the five promises. It leaves the record, a report, a picture and
the nodes' logs in a folder, and fails if a promise was broken. Ctrl-C checks what there is so far.

Scenarios:
` + scenarioList() + `

Further workloads, for --with:
` + extraList(),
		Example: `  regionfast verify
  regionfast verify --duration 1h --nodes-per-region 2
  regionfast verify --scenario kill-three,restart-all --restart reboot --duration 0
  regionfast verify --scenario rare,mixed --with all --duration 15m
  regionfast verify --scenario rolling-upgrade --new ./regionfast-new --duration 0
  regionfast verify --cluster cluster.json --duration 10m
  regionfast verify --check FOLDER`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			var report *check.Report
			if again != "" {
				o.Dir = again
				report, err = verify.Check(again)
			} else if err = completeVerify(cmd, &o, clusterFile); err == nil {
				report, err = verify.Run(cmd.Context(), o)
			}
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "\n%v\nThe record, this report and %s are in %s\n", report, verify.PictureFile, o.Dir)
			if !report.Passed() {
				return errors.New("a promise was broken")
			}
			return nil
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringSliceVar(&o.Faults.Scenarios, "scenario", []string{faults.Mixed}, "the `names` of scenarios, each played at least once")
	flags.StringSliceVar(&o.Extras, "with", nil, "the `names` of further workloads")
	flags.DurationVar(&o.Faults.Duration, "duration", 3*time.Minute, "repeat them for this long")
	flags.Uint64Var(&o.Faults.Seed, "seed", 0, "of the faults and the load (default: a new one)")
	flags.StringVar(&o.Faults.Restart, "restart", "both", "restart nodes as a process, as after a reboot, or both in turn")
	flags.Float64Var(&o.Rate, "rate", 200, "requests a second, from all regions together")
	flags.IntVar(&o.IdleRanges, "ranges", 50, "idle ranges, which must recover like the busy ones")
	flags.DurationVar(&o.Faults.Patience, "patience", time.Minute, "give up on a recovery after this long")
	flags.BoolVar(&o.Untimed, "untimed", false, "do not hold recovery to 10 s and restart to 20 s, on a slow machine")
	flags.IntVar(&o.Cluster.NodesPerRegion, "nodes-per-region", 1, "node processes to start in each region")
	flags.StringVar(&o.Cluster.Memory, "memory", "512MiB", "each node's --memory")
	flags.BoolVar(&o.Cluster.OwnMachines, "own-machines", true,
		"give each node its own boot id, so that it counts as a machine, where namespaces are allowed")
	addWitnessFlag(flags, &o.Cluster)
	flags.StringVar(&o.Cluster.Binary, "bin", "", "run the nodes of this other build")
	flags.StringVar(&o.Faults.NewBinary, "new", "", "the `binary` that rolling-upgrade gives the nodes (default: the one that they have)")
	flags.StringVar(&o.Dir, "dir", "", "leave the results in this empty `folder` (default: a new temporary one)")
	flags.StringVar(&clusterFile, "cluster", "", "start nothing and break nothing, but record the running cluster that this JSON `file` describes, for --duration")
	flags.StringVar(&again, "check", "", "start nothing, but check the record in this `folder` again")
	return cmd
}

func completeVerify(cmd *cobra.Command, o *verify.Options, clusterFile string) (err error) {
	what := "Starting five regions"
	if clusterFile != "" {
		target, err := bench.Described(clusterFile)
		if err != nil {
			return err
		}
		for _, e := range target.Endpoints() {
			o.Given = append(o.Given, load.Node{Name: e.Name, Region: e.Region, DSN: e.DSN})
		}
		what = "Recording " + target.Description
		if len(o.Given) == 0 {
			return fmt.Errorf("%s names no node", clusterFile)
		}
	}
	if !(o.Rate > 0) || o.IdleRanges < 0 || o.Faults.Patience <= 0 {
		return errors.New("--rate and --patience must be above zero, and --ranges not below")
	}
	if err := errors.Join(o.Faults.Validate(), load.ValidateExtras(o.Extras)); err != nil {
		return err
	}
	if o.Faults.NewBinary != "" {
		if _, err := describeBinary(cmd.Context(), o.Faults.NewBinary); err != nil {
			return err
		}
	}
	if o.Faults.Seed == 0 {
		o.Faults.Seed = 1 + rand.Uint64N(1e9)
	}
	if o.Dir == "" {
		if o.Dir, err = os.MkdirTemp("", "regionfast-verify-"); err != nil {
			return err
		}
	}
	o.Faults.Note = func(text string) { fmt.Fprintln(cmd.ErrOrStderr(), text) }
	o.Faults.Note(fmt.Sprintf("%s in %s, with seed %d", what, o.Dir, o.Faults.Seed))
	return nil
}

func scenarioList() string {
	text := fmt.Sprintf("  %-16s all of these, shuffled, until the time is up", faults.Mixed)
	for _, s := range faults.Scenarios {
		text += fmt.Sprintf("\n  %-16s %s", s.Name, s.About)
	}
	text += fmt.Sprintf("\n\n  %-16s each of these, which take longer and are not in %s", faults.Rare, faults.Mixed)
	for _, s := range faults.RareScenarios {
		text += fmt.Sprintf("\n  %-16s %s", s.Name, s.About)
	}
	return text
}

func extraList() string {
	text := fmt.Sprintf("  %-16s all of these", load.AllExtras)
	for _, e := range load.Extras {
		text += fmt.Sprintf("\n  %-16s %s", e.Name, e.About)
	}
	return text
}
