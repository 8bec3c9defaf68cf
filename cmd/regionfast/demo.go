package main

import (
	"context"
	"errors"
	"net/http"
	"os"

	"github.com/spf13/cobra"

	"regionfast/internal/lab/demo"
	"regionfast/internal/lab/ledger"
	"regionfast/internal/server/admin"
	"regionfast/internal/server/console"
)

func demoCommand() *cobra.Command {
	o := demo.Options{Workload: ledger.Workload{Accounts: 100_000, Ranges: 100}, Console: demoConsole}
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Run five regions on this machine, with a ledger, and break them",
		Long: `Starts five regions as separate processes, with real round trips between them, loads a ledger and
sends transfers from every region. Kill a region, cut it off, revive it, and watch the waits.

q checks every answer and quits. Ctrl-C quits at once. Nothing is left behind.`,
		Example: "  regionfast demo\n  regionfast demo --rate 500 --nodes-per-region 3",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !(o.Rate > 0) {
				return errors.New("--rate must be above zero")
			}
			if err := completeWorkload(&o.Workload); err != nil {
				return err
			}
			return demo.Run(cmd.Context(), o, os.Stdin, os.Stdout)
		},
	}
	cmd.Flags().SortFlags = false
	cmd.Flags().Float64Var(&o.Rate, "rate", 100, "transfers a second, from all regions together")
	cmd.Flags().DurationVar(&o.Duration, "duration", 0, "check and quit after this long (default: when you say so)")
	addWorkloadFlags(cmd.Flags(), &o.Workload)
	addLocalClusterFlags(cmd.Flags(), &o.Cluster)
	return cmd
}

// demoConsole is a node's console with buttons.
func demoConsole(controls demo.Controls) http.Handler {
	var buttons []console.Action
	for _, action := range []demo.Action{demo.Kill, demo.Cut, demo.Revive} {
		do := func(ctx context.Context, region string) error { return controls.Do(ctx, action, region) }
		buttons = append(buttons, console.Action{Name: string(action), Do: do})
	}
	return console.Handler(func(ctx context.Context, request admin.StatusRequest) (admin.Report, error) {
		return admin.Client{Address: controls.LiveNode()}.Status(ctx, request)
	}, buttons)
}
