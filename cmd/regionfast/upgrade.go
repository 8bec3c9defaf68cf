package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"regionfast/internal/cluster/upgrade"
	"regionfast/internal/server/admin"
	"regionfast/internal/sql/catalog"
)

func upgradeCommand() *cobra.Command {
	return commandGroup("upgrade", "Check, follow and finalize an upgrade of one node at a time",
		upgradeCheckCommand(), upgradeStatusCommand(), upgradeFinalizeCommand(), upgradeForeseeCommand())
}

func upgradeCheckCommand() *cobra.Command {
	return operatorCommand(&cobra.Command{
		Use:   "check BINARY",
		Short: "Say whether the nodes can be given another binary one at a time",
		Long: `Say whether the nodes can be given another binary one at a time, and fail if they cannot.
It also lists what that binary will rebuild. For both it runs BINARY on this machine. It changes nothing.`,
		Example: "  regionfast upgrade check ./regionfast-new",
		Args:    arguments(1, 1, "the path of a binary"),
	}, func(ctx context.Context, c admin.Client, out io.Writer, args []string) error {
		binary, err := describeBinary(ctx, args[0])
		if err != nil {
			return err
		}
		status, err := c.UpgradeStatus(ctx)
		if err != nil {
			return err
		}
		if err := status.CheckRolling(binary); err != nil {
			return fmt.Errorf("the nodes cannot be given %s one at a time: %w", binary.Build, err)
		}
		var rebuilds []catalog.Rebuild
		if binary.Oldest == status.Version && binary.Newest > status.Version {
			if rebuilds, err = foreseeRebuilds(ctx, c, args[0]); err != nil {
				return fmt.Errorf("the nodes cannot yet be given %s: %w", binary.Build, err)
			}
		}
		fmt.Fprintf(out, "The nodes can be given %s one at a time.", binary.Build)
		if len(rebuilds) == 0 {
			fmt.Fprintln(out, " Nothing will be rebuilt.")
		} else {
			fmt.Fprintln(out, " After 'regionfast upgrade finalize' they will rebuild these, while writes go on:")
		}
		for _, r := range rebuilds {
			fmt.Fprintf(out, "  %s\n", r.What)
		}
		if binary.Newest > status.Version {
			fmt.Fprintf(out, "You can go back until 'regionfast upgrade finalize' raises the cluster from version %d to %d.\n",
				status.Version, binary.Newest)
		}
		return nil
	})
}

// foreseeRebuilds asks the next release's binary what it will rebuild in the cluster.
func foreseeRebuilds(ctx context.Context, c admin.Client, path string) (rebuilds []catalog.Rebuild, _ error) {
	definitions, err := c.Definitions(ctx)
	if err != nil {
		return nil, err
	}
	input, _ := json.Marshal(definitions) // it has just been read from JSON
	cmd := exec.CommandContext(ctx, path, "upgrade", "foresee")
	cmd.Stdin = bytes.NewReader(input)
	output, err := cmd.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && len(exit.Stderr) > 0 {
		return nil, errors.New(strings.TrimSpace(strings.TrimPrefix(string(exit.Stderr), "regionfast:")))
	} else if err != nil {
		return nil, err
	}
	return rebuilds, json.Unmarshal(output, &rebuilds)
}

// upgradeForeseeCommand is run by 'upgrade check' of the previous release, so its input and output must stay as they are.
func upgradeForeseeCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "foresee",
		Short:  "Read a cluster's definitions as JSON, and write what this binary will rebuild in it",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			var definitions catalog.Definitions
			if err := json.NewDecoder(cmd.InOrStdin()).Decode(&definitions); err != nil {
				return fmt.Errorf("cannot read the definitions: %w", err)
			}
			rebuilds, err := definitions.Foresee()
			if err != nil {
				return err
			}
			return json.NewEncoder(cmd.OutOrStdout()).Encode(rebuilds)
		},
	}
}

func describeBinary(ctx context.Context, path string) (upgrade.Binary, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	text, err := exec.CommandContext(ctx, path, "version").Output()
	if err != nil {
		return upgrade.Binary{}, fmt.Errorf("cannot run '%s version': %w", path, err)
	}
	binary, ok := parseVersionText(string(text))
	if !ok {
		return binary, fmt.Errorf("'%s version' does not print what a release of Regionfast does", path)
	}
	return binary, nil
}

func upgradeStatusCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "status", Short: "List each node's build, and say whether you can still go back"}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	return operatorCommand(cmd, func(ctx context.Context, c admin.Client, out io.Writer, _ []string) error {
		status, err := c.UpgradeStatus(ctx)
		if err != nil {
			return err
		} else if *asJSON {
			return json.NewEncoder(out).Encode(status)
		}
		report, err := c.Status(ctx, admin.StatusRequest{Vitals: true})
		if err != nil {
			return err
		}
		table := tabwriter.NewWriter(out, 0, 0, 3, ' ', 0)
		printUpgradeStatus(table, status)
		printRebuilds(table, report.Rebuilds)
		return table.Flush()
	})
}

func printUpgradeStatus(w io.Writer, s upgrade.Status) {
	fmt.Fprintf(w, "The cluster has version %d.\n\nNODE\tBUILD\tREADS VERSIONS\n", s.Version)
	for _, m := range s.Members {
		reads := "-"
		if m.Newest != 0 {
			reads = fmt.Sprintf("%d to %d", m.Oldest, m.Newest)
		}
		fmt.Fprintf(w, "%d\t%s\t%s\n", m.Node, cmp.Or(m.Build, "not reported"), reads)
	}
	if s.Target() == s.Version {
		fmt.Fprintf(w, "\nThere is nothing to finalize. You can go back to a binary that reads version %d, and to no other.\n", s.Version)
		return
	}
	fmt.Fprintf(w, "\nAn upgrade to version %d is under way. You can still go back, on any node, and lose nothing.\n", s.Target())
	if err := s.CheckReady(); err != nil {
		fmt.Fprintf(w, "It cannot be finalized yet, as %v.\n", err)
	} else {
		fmt.Fprintln(w, "Every node has reported the new binary, so 'regionfast upgrade finalize' can end it.")
	}
}

func upgradeFinalizeCommand() *cobra.Command {
	return operatorCommand(&cobra.Command{
		Use:   "finalize",
		Short: "Let the nodes use the new release's formats, after which there is no way back",
		Long: `Let the nodes use the new release's formats. The previous release is refused from then on.
It refuses until every node has started with the new binary, or has been decommissioned. It is safe to interrupt and to repeat.`,
	}, func(ctx context.Context, c admin.Client, out io.Writer, _ []string) error {
		before, err := c.FinalizeUpgrade(ctx)
		if err != nil {
			return err
		} else if before.Target() == before.Version {
			fmt.Fprintf(out, "The cluster has version %d already, and no node reads a newer one.\n", before.Version)
		} else {
			fmt.Fprintf(out, "The cluster now has version %d. Binaries that do not read it are refused.\n", before.Target())
		}
		return nil
	})
}
