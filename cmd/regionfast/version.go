package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"regionfast/internal/base/exprversion"
	"regionfast/internal/disk/datadir"
	"regionfast/internal/network/transport"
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

func versionText() string {
	return fmt.Sprintf("regionfast %s (%s %s/%s)\nnode protocol: %d to %d\ndisk format:   %d to %d\nexpressions:   %v\n",
		node.Version(), runtime.Version(), runtime.GOOS, runtime.GOARCH,
		transport.OldestProtocol, transport.NewestProtocol, datadir.OldestFormat, datadir.NewestFormat,
		exprversion.Current)
}
