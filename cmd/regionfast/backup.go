package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"regionfast/internal/server/admin"
	"regionfast/internal/server/backup"
)

const placeHelp = `PLACE is a folder on this machine, or s3://BUCKET/PATH?region=REGION with the usual AWS_* variables.
For a store other than Amazon's, add &endpoint=https://HOST&use_path_style=true. A place holds one cluster's backups.

Rows pass through this command and the node at --host. With --direct every node reads or writes PLACE itself, side by
side, and so needs its own AWS_* variables, or the same shared folder at the same path.`

const directHelp = "have all the nodes reach PLACE themselves, in parallel"

// onePlace also refuses what an unset variable leaves in a script, where that would mean something else.
func onePlace(cmd *cobra.Command, args []string) error {
	if err := arguments(1, 1, "one folder or s3:// URL")(cmd, args); err != nil {
		return err
	} else if args[0] == "" {
		return errors.New("the name of the place is empty")
	}
	return refuseEmpty(cmd, "at", "table", "encryption-key")
}

// refuseEmpty fails if one of some flags is given as empty, on the command line or in the environment.
func refuseEmpty(cmd *cobra.Command, flags ...string) error {
	for _, name := range flags {
		flag := cmd.Flags().Lookup(name)
		value, isSet := os.LookupEnv(variableFor(name))
		switch {
		case flag == nil:
		case flag.Changed && flag.Value.String() == "":
			return fmt.Errorf("--%s is empty; give it a value, or leave it out", name)
		case !flag.Changed && isSet && value == "":
			return fmt.Errorf("%s is empty; give it a value, or unset it", variableFor(name))
		}
	}
	return nil
}

// ballast is never touched, and so takes no memory. It spaces Go's collections out: these commands hold a few megabytes,
// and make hundreds of garbage each second.
var ballast []byte

// backupOptions gives cmd the flags that all of these commands have.
func backupOptions(cmd *cobra.Command, o *backup.Options) *cobra.Command {
	cmd.Flags().IntVar(&o.Workers, "workers", 8, "how many parts to work on at once, for each node that takes part")
	cmd.PreRun = func(*cobra.Command, []string) { ballast = make([]byte, 64<<20) }
	cmd.PostRun = func(*cobra.Command, []string) { runtime.KeepAlive(ballast) }
	if term.IsTerminal(int(os.Stderr.Fd())) {
		var bar *progressbar.ProgressBar
		o.Progress = func(stage string, done, total int64) {
			if done == 0 {
				bar = progressbar.NewOptions64(total, progressbar.OptionSetDescription(stage), progressbar.OptionSetWriter(os.Stderr),
					progressbar.OptionSetRenderBlankState(true), progressbar.OptionClearOnFinish())
			}
			_ = bar.Set64(done)
		}
	}
	return cmd
}

func backupCommand() *cobra.Command {
	var (
		o           backup.Options
		incremental bool
		rate        string
		key         keyFlag
	)
	cmd := operatorCommand(&cobra.Command{
		Use:   "backup PLACE",
		Short: "Copy the whole database, as of one moment, to a folder or to S3",
		Long:  "Copy the whole database, as of one moment and while it is in use: tables, roles, idempotency keys, settings, splits and homes.\n\n" + placeHelp,
		Example: `  regionfast backup /backups/ledger
  regionfast backup s3://backups/ledger --incremental --direct
  regionfast backup list /backups/ledger`,
		Args: onePlace,
	}, func(ctx context.Context, c admin.Client, out io.Writer, args []string) (err error) {
		if o.Rate, err = parseSize(rate); err != nil {
			return fmt.Errorf("--rate: %w", err)
		}
		if args[0] == "ls" || args[0] == "show" || args[0] == "help" {
			return fmt.Errorf("there is no command 'backup %s'; try 'backup list PLACE', "+
				"or write ./%[1]s for such a folder", args[0])
		}
		node, err := backup.Dial(ctx, c.Dialer, c.Address)
		if err != nil {
			return err
		}
		defer node.Close()
		archive, err := key.openPlace(ctx, args[0], !incremental)
		if err != nil {
			return err
		}
		defer archive.Close()
		var parent *backup.Chain
		if incremental {
			if parent, err = archive.Chain(ctx, 0); err != nil {
				return fmt.Errorf("%w; take a full backup", err)
			}
		}
		start := time.Now()
		m, err := backup.Take(ctx, node, archive, parent, o)
		if err == nil {
			fmt.Fprintf(out, "Finished %s, in %v.\n", describeBackup(m), time.Since(start).Round(100*time.Millisecond))
		}
		return err
	})
	cmd.Flags().BoolVar(&incremental, "incremental", false,
		"read and store only what has changed since the last backup in PLACE")
	cmd.Flags().StringVar(&rate, "rate", "256MiB", "the most rows to read from one node in a second, as a `size`")
	cmd.Flags().BoolVar(&o.Direct, "direct", false, directHelp)
	key.addToWriter(cmd, &o)
	cmd.AddCommand(listBackupsCommand(), verifyBackupCommand(), rotateBackupsCommand())
	return backupOptions(cmd, &o)
}

func describeBackup(m *backup.Manifest) string {
	kind := "full"
	if m.Parent != 0 {
		kind = fmt.Sprint("incremental on ", m.Parent)
	}
	rows, bytes := m.Size()
	return fmt.Sprintf("backup %d (%s) of cluster %s as of %s: %d rows, %.1f MiB", m.Number, kind, m.Cluster, m.Taken.Format(time.RFC3339), rows, float64(bytes)/(1<<20))
}

func listBackupsCommand() *cobra.Command {
	var key keyFlag
	return key.addTo(&cobra.Command{
		Use:   "list PLACE",
		Short: "List the backups in a place",
		Args:  onePlace,
		RunE: func(cmd *cobra.Command, args []string) error {
			archive, err := key.openPlace(cmd.Context(), args[0], false)
			if err != nil {
				return err
			}
			defer archive.Close()
			numbers, err := archive.Numbers(cmd.Context())
			for _, n := range numbers {
				if m, err := archive.Manifest(cmd.Context(), n); err != nil {
					fmt.Fprintln(cmd.OutOrStdout(), err)
				} else if err := archive.CheckPresent(cmd.Context(), n); err != nil {
					fmt.Fprintf(cmd.OutOrStdout(), "backup %d cannot be restored: %v\n", n, err)
				} else {
					fmt.Fprintln(cmd.OutOrStdout(), describeBackup(m))
				}
			}
			if err != nil {
				return err
			}
			periods, err := archive.Periods(cmd.Context())
			if err != nil && !errors.Is(err, backup.ErrMixed) { // such a place has none
				return err
			}
			for _, period := range periods {
				fmt.Fprintf(cmd.OutOrStdout(), "archive: any moment from %v\n", period)
			}
			return nil
		},
	})
}

func verifyBackupCommand() *cobra.Command {
	var o backup.Options
	var chosen choice
	cmd := &cobra.Command{
		Use:   "verify PLACE",
		Short: "Check every file that restoring a backup would need",
		Args:  onePlace,
		RunE: func(cmd *cobra.Command, args []string) error {
			return withChain(cmd.Context(), cmd.OutOrStdout(), args[0], chosen, func(chain *backup.Chain) error {
				leftOut, err := chosen.leftOut(cmd.Context(), chain)
				if err != nil {
					return err
				} else if leftOut != "" {
					fmt.Fprintf(cmd.OutOrStdout(), "Only with --at latest is the rest read too: %s.\n", leftOut)
				}
				if err = chain.Verify(cmd.Context(), o); err == nil {
					fmt.Fprintln(cmd.OutOrStdout(), "Every file is whole.")
				}
				return err
			})
		},
	}
	chosen.addFlags(cmd)
	return backupOptions(cmd, &o)
}

func restoreCommand() *cobra.Command {
	var o backup.Options
	var chosen choice
	var table backup.TableOptions
	cmd := operatorCommand(&cobra.Command{
		Use:   "restore PLACE",
		Short: "Fill a new cluster from a backup, as of any moment; or bring one table back",
		Long: `Fill a new cluster, of any size, from a backup. Every file is checked before anything is changed, and no table
shows until all are whole. If the command is interrupted, run it again.

With --at it restores any moment that 'regionfast archive' has covered. If the archive goes further than the last
backup, you must give --at or --backup. With --table and --as it instead copies one table into a cluster that is in
use, under a new name.

` + placeHelp,
		Example: `  regionfast restore /backups/ledger --backup 3
  regionfast restore /backups/ledger --at '2027-01-31 14:05:00Z'
  regionfast restore /backups/ledger --at '2027-01-31 14:05:00Z' --table accounts --as accounts_before`,
		Args: onePlace,
	}, func(ctx context.Context, c admin.Client, out io.Writer, args []string) error {
		node, err := backup.Dial(ctx, c.Dialer, c.Address)
		if err != nil {
			return err
		}
		defer node.Close()
		return withChain(ctx, out, args[0], chosen, func(chain *backup.Chain) error {
			if leftOut, err := chosen.leftOut(ctx, chain); err != nil {
				return err
			} else if leftOut != "" {
				return fmt.Errorf("%s; give --at latest, or --at with a moment, or --backup %d to leave the archive "+
					"out; nothing was changed", leftOut, chain.Manifests[0].Number)
			}
			if table.Table != "" {
				return restoreTable(ctx, c, out, chain, table, o)
			}
			start := time.Now()
			homeless, err := chain.Restore(ctx, node, o)
			if len(homeless) > 0 {
				fmt.Fprintf(out, "Left out the homes in %s, where this cluster has no node.\n", strings.Join(homeless, ", "))
			}
			if err == nil {
				fmt.Fprintf(out, "Restored, in %v.\n", time.Since(start).Round(100*time.Millisecond))
			}
			return err
		})
	})
	chosen.addFlags(cmd)
	cmd.Flags().StringVar(&table.Table, "table", "",
		"restore only the table of this `name`, into a cluster that may be in use")
	cmd.Flags().StringVar(&table.As, "as", "", "the `name` that the restored table gets")
	cmd.Flags().StringVar(&table.Database, "database", "regionfast", "the `name` of the table's database")
	cmd.MarkFlagsRequiredTogether("table", "as")
	cmd.Flags().BoolVar(&o.Direct, "direct", false, directHelp)
	return backupOptions(cmd, &o)
}
