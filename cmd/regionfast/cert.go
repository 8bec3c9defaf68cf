package main

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"regionfast/internal/network/certs"
)

func certCommand() *cobra.Command {
	cmd := commandGroup("cert", "Make the certificates of a secure cluster",
		issueCommand(&cobra.Command{Use: "ca", Short: "Make the cluster's authority, once", Args: cobra.NoArgs}, 3650,
			func(_, dir string, _ []string, life time.Duration) (string, error) {
				return "ca", certs.CreateAuthority(dir, life)
			}),
		issueCommand(&cobra.Command{Use: "node HOST...", Short: "Make or renew a node's certificate",
			Args: arguments(1, -1, "the host names and IP addresses at which clients reach the node")}, 730,
			func(authority, dir string, hosts []string, life time.Duration) (string, error) {
				return "node", certs.CreateNode(authority, dir, hosts, life)
			}),
		issueCommand(&cobra.Command{Use: "client USER", Short: "Make or renew a user's certificate; admin's also runs operator commands",
			Args: arguments(1, 1, "the name of one user")}, 730,
			func(authority, dir string, args []string, life time.Duration) (string, error) {
				return "client." + args[0], certs.CreateClient(authority, dir, args[0], life)
			}))
	cmd.Example = `  regionfast cert ca --certs ca
  regionfast cert node db1.example.com 10.0.1.5 --ca ca --certs db1    # copy db1/ to that machine
  regionfast cert client admin --ca ca --certs admin`
	return cmd
}

func issueCommand(cmd *cobra.Command, days uint16, issue func(authority, dir string, args []string, life time.Duration) (name string, err error)) *cobra.Command {
	var authority, dir string
	cmd.Flags().StringVar(&dir, "certs", "certs", "the `folder` to write to")
	cmd.Flags().Uint16Var(&days, "days", days, "how long the certificate is good for")
	if cmd.Name() != "ca" {
		cmd.Flags().StringVar(&authority, "ca", "", "the `folder` with ca.crt and ca.key (default: --certs)")
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if days == 0 {
			return errors.New("--days must be at least 1")
		}
		name, err := issue(cmp.Or(authority, dir), dir, args, time.Duration(days)*24*time.Hour)
		if err != nil {
			return err
		}
		end, err := certs.EndOf(dir, name)
		if err != nil {
			return err
		}
		left := int(time.Until(end).Round(time.Hour) / (24 * time.Hour))
		fmt.Fprintf(cmd.OutOrStdout(), "Wrote %s.crt and %[1]s.key in %s, good for %d days.\n", name, dir, left)
		if left < int(days) {
			fmt.Fprintln(cmd.OutOrStdout(), "That is when its authority runs out. Replace the authority before then.")
		}
		return nil
	}
	return cmd
}
