package main

import (
	"fmt"
	"regexp"
	"runtime"

	"github.com/spf13/cobra"

	"regionfast/internal/cluster/upgrade"
	"regionfast/internal/disk/datadir"
	"regionfast/internal/server/node"
)

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print this binary's version, and the protocols and disk formats that it knows",
		Args:  cobra.NoArgs,
		Run:   func(cmd *cobra.Command, _ []string) { fmt.Fprint(cmd.OutOrStdout(), versionText()) },
	}
}

// versionText is read by 'upgrade check' of other releases, so its lines must stay as they are. More may be added.
func versionText() string {
	b := node.ThisBinary()
	return fmt.Sprintf("regionfast %s (%s %s/%s)\nnode protocol: %d to %d\ndisk format:   %d to %d\n"+
		"expressions:   %s\n  until finalized: %s\nupgrades from: %s (commit %s)\n",
		b.Build, runtime.Version(), runtime.GOOS, runtime.GOARCH,
		b.Oldest, b.Newest, datadir.OldestFormat, datadir.NewestFormat, b.Expressions, b.PreviousExpressions,
		node.LastRelease, node.LastReleaseCommit)
}

var versionLines = regexp.MustCompile(
	`(?s)^regionfast (\S+) .*\nnode protocol: ([^\n]*).*\nexpressions: +([^\n]*)(?:\n  until finalized: ([^\n]*))?`)

func parseVersionText(text string) (b upgrade.Binary, ok bool) {
	parts := versionLines.FindStringSubmatch(text)
	if parts == nil {
		return b, false
	}
	b.Build, b.Expressions, b.PreviousExpressions = parts[1], parts[3], parts[4]
	_, err := fmt.Sscanf(parts[2], "%d to %d", &b.Oldest, &b.Newest)
	return b, err == nil
}
