package main

import (
	"context"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"regionfast/internal/server/admin"
)

// announce has a backup, a restore or an archive entered in the audit log with its arguments, and returns a function
// that does the same for its failure. A node enters the other commands itself, as each is one call.
func announce(cmd *cobra.Command, c admin.Client, args []string) (finish func(error)) {
	command := cmd.Name()
	if !slices.Contains([]string{"backup", "restore", "archive"}, command) {
		return func(error) {}
	}
	var words []string
	for _, arg := range args {
		if place, err := url.Parse(arg); err == nil && place.User != nil {
			arg = place.Redacted()
		}
		words = append(words, arg)
	}
	cmd.Flags().Visit(func(f *pflag.Flag) {
		if f.Name == "stop" && f.Value.String() == "true" {
			command += " --stop"
		} else if !slices.Contains([]string{"host", "certs", "insecure"}, f.Name) {
			words = append(words, "--"+f.Name+"="+f.Value.String())
		}
	})
	tell := func(detail string) {
		const patience = 2 * time.Second // an archive must get on to its other nodes if this one is down
		ctx, cancel := context.WithTimeout(context.WithoutCancel(cmd.Context()), patience)
		defer cancel()
		// If this is lost, a node that serves the command still makes an entry, without the arguments.
		_ = c.Announce(ctx, admin.Announcement{Command: command, Detail: detail})
	}
	detail := strings.Join(words, " ")
	tell(detail)
	return func(err error) {
		if err != nil {
			tell(detail + " failed: " + err.Error())
		}
	}
}
