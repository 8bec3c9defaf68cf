package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"regionfast/internal/base"
	"regionfast/internal/network/certs"
	"regionfast/internal/network/transport"
	"regionfast/internal/server/admin"
)

// operatorCommand gives cmd the flags that say which node to call, and makes run its action.
func operatorCommand(cmd *cobra.Command, run func(ctx context.Context, c admin.Client, out io.Writer, args []string) error) *cobra.Command {
	var (
		c        admin.Client
		certsDir string
		insecure bool
	)
	cmd.Flags().StringVar(&c.Address, "host", admin.DefaultAddress, "a node's --listen address, as `HOST:PORT`")
	cmd.Flags().StringVar(&certsDir, "certs", "", "a `folder` with ca.crt, and client.admin.crt or node.crt with its key")
	cmd.Flags().BoolVar(&insecure, "insecure", false, "call a node that runs with --insecure")
	if cmd.Args == nil {
		cmd.Args = cobra.NoArgs
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		switch host, _, err := net.SplitHostPort(c.Address); {
		case err != nil:
			return fmt.Errorf("--host %q must be a HOST:PORT, such as %s", c.Address, admin.DefaultAddress)
		case certsDir != "" && insecure:
			return errors.New("--certs and --insecure contradict each other; give one")
		case certsDir != "":
			keyring, err := certs.LoadOperator(certsDir)
			if err != nil {
				return err
			}
			c.Dialer.TLS = keyring.Client()
		case !insecure && host != "localhost" && !net.ParseIP(host).IsLoopback():
			return fmt.Errorf("%s is another machine; give --certs DIR, or --insecure if the node runs that way", host)
		}
		finish := announce(cmd, c, args)
		err := run(cmd.Context(), c, cmd.OutOrStdout(), args)
		finish(err)
		return err
	}
	return cmd
}

// commandGroup returns a command that only holds others. Unlike cobra's default, it fails on one that it does not know.
func commandGroup(name, short string, subcommands ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{Use: name, Short: short, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() }}
	cmd.AddCommand(subcommands...)
	return cmd
}

// arguments checks the number of arguments (most is -1 for any), and says what they should be.
func arguments(least, most int, what string) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) < least || most >= 0 && len(args) > most {
			return fmt.Errorf("'%s' takes %s", cmd.CommandPath(), what)
		}
		return nil
	}
}

func initCommand() *cobra.Command {
	var request admin.InitRequest
	cmd := operatorCommand(&cobra.Command{
		Use:   "init",
		Short: "Turn the nodes that were started with --join into a cluster, once",
		Long: `Turn the nodes that were started with --join into a cluster, once. It waits up to ten seconds for an
answer from most of the node's --join addresses, since silent ones may be in a cluster already. If the
nodes are in three or more regions, it returns when the cluster could lose one, in about ten seconds.`,
		Example: "  regionfast init --host 10.0.1.5:7400 --certs certs",
	}, func(ctx context.Context, c admin.Client, out io.Writer, _ []string) error {
		done, err := c.Init(ctx, request)
		if err != nil {
			return err
		}
		fmt.Fprintf(out, "Initialised cluster %s. It serves SQL, and other nodes join by themselves; see 'regionfast status'.\n", done.Cluster)
		if len(done.Unreached) > 0 {
			fmt.Fprintf(out, "These --join addresses did not answer: %s. If they are in a cluster already, this is a second one.\n", strings.Join(done.Unreached, ", "))
		}
		return nil
	})
	cmd.Flags().BoolVar(&request.Alone, "alone", false,
		"found the cluster even if most of --join does not answer; never put this in a script that runs at each boot")
	return cmd
}

func loginCommand() *cobra.Command {
	return operatorCommand(&cobra.Command{
		Use:     "login",
		Short:   "Print a link that logs a browser in to a node's console",
		Long:    "Print a link that logs a browser in to a node's console. In a secure cluster it works once, within five minutes.",
		Example: "  regionfast login --host east1.example.com:7400 --certs admin",
	}, func(ctx context.Context, c admin.Client, out io.Writer, _ []string) error {
		url, err := c.Login(ctx)
		if err == nil {
			fmt.Fprintln(out, url)
		}
		return err
	})
}

func nodeCommand() *cobra.Command {
	return commandGroup("node", "List, drain and decommission nodes", nodeListCommand(), drainCommand(), decommissionCommand())
}

func parseNodeIDs(args []string) (ids []base.NodeID, err error) {
	for _, arg := range args {
		id, err := strconv.ParseUint(arg, 10, 32)
		if err != nil || id == 0 {
			return nil, fmt.Errorf("%q is not a node's id; see 'regionfast node list'", arg)
		}
		ids = append(ids, base.NodeID(id))
	}
	return ids, nil
}

func drainCommand() *cobra.Command {
	var request admin.DrainRequest
	cmd := operatorCommand(&cobra.Command{
		Use:   "drain [ID]",
		Short: "Take a node out of service until it is restarted",
		Long: `Take a node (by default the one at --host) out of service: it ends its SQL connections and hands its
leases over, and keeps its replicas. SIGTERM does the same and exits, but does not first check that the
cluster can spare the node.`,
		Example: "  regionfast node drain 7 && systemctl restart regionfast",
		Args:    arguments(0, 1, "at most one node's id"),
	}, func(ctx context.Context, c admin.Client, out io.Writer, args []string) error {
		ids, err := parseNodeIDs(args)
		if err != nil {
			return err
		}
		if len(ids) > 0 {
			request.Node = ids[0]
		}
		if err := c.Drain(ctx, request); err != nil {
			return err
		}
		fmt.Fprintln(out, "Drained. The node can be stopped, and serves again once it is restarted.")
		return nil
	})
	cmd.Flags().BoolVar(&request.Force, "force", false, "even if stopping the node would cost a range its majority")
	return cmd
}

// retireFlags gives cmd the flags of every command that removes nodes.
func retireFlags(cmd *cobra.Command, request *admin.DecommissionRequest) *cobra.Command {
	cmd.Flags().BoolVar(&request.AcceptReducedSafety, "accept-reduced-safety", false,
		"go ahead even if that leaves fewer than five copies of each range, or fewer than five regions")
	return cmd
}

func decommissionCommand() *cobra.Command {
	var request admin.DecommissionRequest
	cmd := operatorCommand(&cobra.Command{
		Use:   "decommission ID...",
		Short: "Move all replicas off nodes, and remove them for good",
		Long: `Move all replicas off nodes, and remove them for good. A live node keeps serving until it is empty,
and then exits. A dead node is removed at once, and its replicas are rebuilt from the others.
It cannot be undone. If the command is interrupted, the moves go on; run it again to finish.`,
		Example: "  regionfast node decommission 7 8",
		Args:    arguments(1, -1, "the ids of one or more nodes"),
	}, func(ctx context.Context, c admin.Client, out io.Writer, args []string) error {
		ids, err := parseNodeIDs(args)
		if err != nil {
			return err
		}
		request.Nodes = ids
		return retire(ctx, c, out, request)
	})
	return retireFlags(cmd, &request)
}

func regionCommand() *cobra.Command {
	return commandGroup("region", "Accept and remove regions", acceptRegionCommand(), removeRegionCommand())
}

func acceptRegionCommand() *cobra.Command {
	return operatorCommand(&cobra.Command{
		Use:   "accept NAME",
		Short: "Let a new region take replicas",
		Long: `Let a new region take replicas. In a cluster that has five regions, nodes with any other --region only serve
SQL until then. The name may be a typing mistake, and two copies of a range could then end up at one site.`,
		Example: "  regionfast region accept ap-south",
		Args:    arguments(1, 1, "the name of one region"),
	}, func(ctx context.Context, c admin.Client, out io.Writer, args []string) error {
		if err := c.AcceptRegion(ctx, args[0]); err != nil {
			return err
		}
		fmt.Fprintf(out, "Accepted %s. Replicas move there by themselves; see 'regionfast status'.\n", args[0])
		return nil
	})
}

func removeRegionCommand() *cobra.Command {
	var request admin.DecommissionRequest
	cmd := operatorCommand(&cobra.Command{
		Use:   "remove NAME",
		Short: "Remove all of a region's nodes for good",
		Long: `Remove all of a region's nodes for good, and rebuild their replicas in the other regions. The cluster
never does that by itself, as a region that is down usually comes back. It cannot be undone.`,
		Example: "  regionfast region remove eu-west",
		Args:    arguments(1, 1, "the name of one region"),
	}, func(ctx context.Context, c admin.Client, out io.Writer, args []string) error {
		request.Region = args[0]
		return retire(ctx, c, out, request)
	})
	return retireFlags(cmd, &request)
}

// retire steps a retirement along. The pause between steps is as long as the views may be behind, so a
// replica that was on its way to a node is seen before the node is taken to be empty.
func retire(ctx context.Context, c admin.Client, out io.Writer, request admin.DecommissionRequest) error {
	const pause = 2 * time.Second
	for last, most := -1, 0; ; {
		progress, err := c.Decommission(ctx, request)
		switch {
		case transport.ReasonOf(err) == transport.NotYet && last >= 0:
			fmt.Fprintf(out, "Waiting: %v\n", err)
		case err != nil:
			return err
		case progress.Done:
			fmt.Fprintf(out, "Removed: %s.\nEach range now has %v.\n", listOfNodes(progress.Nodes), progress.Safety)
			return nil
		case progress.Replicas != last:
			last = progress.Replicas
			most = max(most, progress.Replicas)
			fmt.Fprintf(out, "%d of %d replicas have moved off %s.\n", most-last, most, listOfNodes(progress.Nodes))
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return errors.New("interrupted; the moves go on, and running this command again will finish the removal")
		}
	}
}

func listOfNodes(ids []base.NodeID) string {
	list := strings.ReplaceAll(strings.Trim(fmt.Sprint(ids), "[]"), " ", ", ")
	if len(ids) == 1 {
		return "node " + list
	}
	return "nodes " + list
}

const recoveryWarning = `THIS CAN LOSE COMMITS THAT WERE ACKNOWLEDGED TO CLIENTS.

A range waits if a majority of its replicas is down, or if rebooted nodes cannot prove that their disks are
current; so does the whole database without three of the five nodes that order its transactions.
This command tells all nodes that are live to stop
waiting for those that are not. A range without a majority carries on from its best surviving replica.
Whatever only the missing nodes had is lost, and a transaction may be left half applied. If the missing
nodes are in fact still running somewhere, there will be two clusters that disagree.

Use it only when the missing nodes are gone for good, and never start them again from their old disks.`

func recoverCommand() *cobra.Command {
	var accepted bool
	cmd := operatorCommand(&cobra.Command{
		Use:     "recover",
		Short:   "Make the cluster stop waiting for nodes that are gone for good (can lose commits)",
		Long:    recoveryWarning,
		Example: "  regionfast recover --host east1.example.com:7400 --accept-data-loss",
	}, func(ctx context.Context, c admin.Client, out io.Writer, _ []string) error {
		fmt.Fprint(out, recoveryWarning, "\n\n")
		if !accepted {
			return errors.New("nothing was changed; to go ahead, add --accept-data-loss")
		}
		if err := c.Recover(ctx); err != nil {
			return err
		}
		fmt.Fprintln(out, `The live nodes have stopped waiting. Follow them with 'regionfast status', and do not repeat this on another
node while that says that there is no time. Then remove the missing nodes, and check the ledger against your own records.
The nodes' logs name each range that may have lost commits, and since when: search them for may_lack_commits_after_lsn.`)
		return nil
	})
	cmd.Flags().BoolVar(&accepted, "accept-data-loss", false, "go ahead")
	return cmd
}
