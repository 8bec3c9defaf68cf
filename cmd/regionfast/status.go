package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"regionfast/internal/base"
	"regionfast/internal/cluster/clock"
	"regionfast/internal/server/admin"
	"regionfast/internal/sql/catalog"
)

// reportCommand makes cmd print a part of a node's report, for people or as JSON.
func reportCommand(cmd *cobra.Command, request admin.StatusRequest, part func(admin.Report) any, print func(io.Writer, admin.Report)) *cobra.Command {
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	return operatorCommand(cmd, func(ctx context.Context, c admin.Client, out io.Writer, _ []string) error {
		report, err := c.Status(ctx, request)
		if err != nil {
			return err
		}
		if *asJSON {
			encoder := json.NewEncoder(out)
			encoder.SetIndent("", "  ")
			return encoder.Encode(part(report))
		}
		table := tabwriter.NewWriter(out, 0, 0, 3, ' ', 0)
		print(table, report)
		return table.Flush()
	})
}

func statusCommand() *cobra.Command {
	return reportCommand(&cobra.Command{
		Use:     "status",
		Short:   "Say how the cluster is, and whether it would survive losing a region",
		Example: "  regionfast status --host 10.0.1.5:7400 --certs certs --json",
	}, admin.StatusRequest{Vitals: true}, func(r admin.Report) any { return r }, printStatus)
}

func printStatus(w io.Writer, r admin.Report) {
	fmt.Fprintf(w, "Cluster %s, as seen by node %d, which is %s.\n\n", r.Cluster, r.From, r.State)
	fmt.Fprintln(w, "REGION\tLIVE NODES\tREPLICAS\tLEASES")
	for _, region := range r.Regions {
		fmt.Fprintf(w, "%s\t%d of %d\t%d\t%d\n", region.Name, region.Live, region.Nodes, region.Replicas, region.Leases)
	}
	fmt.Fprintf(w, "\nRanges: %d healthy, %d degraded, %d unavailable; %s of rows.\n", r.Ranges.Healthy, r.Ranges.Degraded, r.Ranges.Unavailable, inGiB(r.Ranges.Bytes))
	shown := r.Troubled[:min(len(r.Troubled), 10)]
	for _, t := range shown {
		if t.Range == 0 {
			fmt.Fprintf(w, "  %s: %s\n", t.Holds, t.Why)
		} else {
			fmt.Fprintf(w, "  %s (range %d, on %s): %s\n", t.Holds, t.Range, listOfNodes(t.Replicas), t.Why)
		}
	}
	if more := r.Ranges.Total - r.Ranges.Healthy - len(shown); more > 0 {
		fmt.Fprintf(w, "  and %d more: SELECT * FROM regionfast.ranges WHERE NOT healthy\n", more)
	}
	printConditions(w, r.Nodes)
	printWaits(w, r.Nodes)
	if c := r.CatchUp; c.Replicas > 0 {
		when := "nothing is being sent now"
		if c.SecondsLeft > 0 {
			when = fmt.Sprintf("about %v at the present speed", time.Duration(c.SecondsLeft)*time.Second)
		}
		fmt.Fprintf(w, "\nCatching up: %d replicas behind, by about %.1f MiB; %s.\n", c.Replicas, float64(c.BytesLeft)/(1<<20), when)
	}
	printRebuilds(w, r.Rebuilds)
	printUnprotected(w, r)
	for _, warning := range r.Warnings {
		fmt.Fprintf(w, "\n%s\n", warning)
	}
	fmt.Fprintf(w, "\nWould we survive losing a region right now? %s\n", r.Verdict)
}

// printUnprotected names the nodes that could answer wrongly after their whole region has stopped with its clocks.
func printUnprotected(w io.Writer, r admin.Report) {
	reasons := []struct {
		witnesses clock.Witnesses
		why       string
		applies   bool // with one region, no node has a witness in another
	}{
		{clock.NoWitnesses, "--clocks-never-stop is set", true},
		{clock.NearWitnesses, "--witness-in-another-region is false", len(r.Regions) > 1},
		{clock.NearUntilRise, "a witness in another region is the default only after 'regionfast upgrade finalize'", len(r.Regions) > 1},
	}
	for _, reason := range reasons {
		var ids []base.NodeID
		for _, n := range r.Nodes {
			if n.Vitals != nil && n.Vitals.Witnesses == reason.witnesses {
				ids = append(ids, n.ID)
			}
		}
		if len(ids) > 0 && reason.applies {
			fmt.Fprintf(w, "\nNot protected if a region's machines are paused together: %s, as %s.\n", listOfNodes(ids), reason.why)
		}
	}
}

// printRebuilds shows the first few, beginning with those that are not merely due or done.
func printRebuilds(w io.Writer, all []catalog.Rebuild) {
	const most = 10
	if len(all) == 0 {
		return
	}
	isQuiet := func(r catalog.Rebuild) bool { return r.State == catalog.RebuildDue || r.State == catalog.RebuildDone }
	list := slices.DeleteFunc(slices.Clone(all), isQuiet)
	list = append(list, slices.DeleteFunc(slices.Clone(all), func(r catalog.Rebuild) bool { return !isQuiet(r) })...)
	fmt.Fprintln(w, "\nRebuilding:")
	for _, r := range list[:min(len(list), most)] {
		progress := ""
		if r.Rows >= r.RowsDone && r.RowsDone > 0 {
			progress = fmt.Sprintf(" (%d of about %d rows)", r.RowsDone, r.Rows)
		} else if r.RowsDone > 0 {
			progress = fmt.Sprintf(" (%d rows)", r.RowsDone)
		}
		fmt.Fprintf(w, "  %s: %s%s\n", r.What, r.State, progress)
	}
	if len(list) > most {
		fmt.Fprintf(w, "  and %d more: see 'regionfast status --json'\n", len(list)-most)
	}
}

// printConditions shows what is wrong with nodes that are up.
func printConditions(w io.Writer, nodes []admin.Node) {
	const most = 10
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(n admin.Node) bool { return len(n.Conditions) == 0 })
	for _, n := range nodes[:min(len(nodes), most)] {
		verdict := "is in trouble, but keeps its leases"
		if n.Sick {
			verdict = "is sick, and gives up its leases"
		}
		fmt.Fprintf(w, "\nNode %d, in %s, %s (it has %d):\n", n.ID, n.Region, verdict, n.Leases)
		for _, c := range n.Conditions {
			fmt.Fprintf(w, "  %s: %s\n", c.Kind, c.Detail)
		}
	}
	if len(nodes) > most {
		fmt.Fprintf(w, "\n%d more nodes are in trouble: see 'regionfast node list'.\n", len(nodes)-most)
	}
}

// printWaits shows what the first few nodes say of ranges that cannot recover by themselves.
func printWaits(w io.Writer, nodes []admin.Node) {
	const most = 5
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(n admin.Node) bool { return n.Vitals == nil || len(n.Vitals.Waiting) == 0 })
	if len(nodes) == 0 {
		return
	}
	fmt.Fprintln(w, "\nWaiting for nodes that are down:")
	for _, n := range nodes[:min(len(nodes), most)] {
		for _, sentence := range n.Vitals.Waiting {
			fmt.Fprintf(w, "  on node %d, %s\n", n.ID, sentence)
		}
	}
	if len(nodes) > most {
		fmt.Fprintf(w, "  and on %d more nodes: see --json\n", len(nodes)-most)
	}
	fmt.Fprintln(w, "Bring them back. If they are gone for good, see 'regionfast recover --help'.")
}

func nodeListCommand() *cobra.Command {
	return reportCommand(&cobra.Command{Use: "list", Short: "List the nodes"},
		admin.StatusRequest{Vitals: true}, func(r admin.Report) any { return r.Nodes }, printNodes)
}

func printNodes(w io.Writer, r admin.Report) {
	fmt.Fprintln(w, "ID\tREGION\tADDRESS\tSQL\tSTATE\tREPLICAS\tLEASES\tDISK FREE\tVERSION")
	for _, n := range r.Nodes {
		state := "down"
		free := "-"
		version := "-"
		if n.Vitals != nil {
			state, free, version = n.Vitals.State, inGiB(n.Vitals.DiskFree), n.Vitals.Version
		} else if n.Live {
			state = "live"
		}
		if n.Sick && (state == "ready" || state == "live") {
			state = "sick"
		}
		for _, c := range n.Conditions {
			state += ", " + c.Kind
		}
		if n.Unaccepted {
			state += ", region not accepted"
		}
		if n.Leaving {
			state += ", leaving"
		}
		fmt.Fprintf(w, "%d\t%s\t%s\t%s\t%s\t%d\t%d\t%s\t%s\n", n.ID, n.Region, n.Address, n.SQLAddress, state, n.Replicas, n.Leases, free, version)
	}
}

func inGiB(bytes int64) string { return fmt.Sprintf("%.2f GiB", float64(bytes)/(1<<30)) }
