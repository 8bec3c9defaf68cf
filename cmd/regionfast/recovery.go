package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/spf13/cobra"

	"regionfast/internal/server/admin"
	"regionfast/internal/server/backup"
	"regionfast/internal/sql/feed"
)

func archiveCommand() *cobra.Command {
	var stop bool
	var key keyFlag
	archiver := backup.Archiver{Every: backup.ArchiveEvery, Backup: backup.Options{Workers: 8, Rate: 32 << 20}}
	cmd := operatorCommand(&cobra.Command{
		Use:   "archive PLACE",
		Short: "Copy every change to the place of the backups, so that any moment can be restored",
		Long: `Copy every change to the place of the backups, a few seconds after it commits, until interrupted. Then
'regionfast restore --at' can restore any moment. If the place needs a backup to begin with, this takes one.

Run it as a service. If the node at --host fails, it turns to those at --fallback, and then to the addresses that the
other nodes advertise. If it is interrupted, the cluster keeps the changes for regionfast.change_retention, and the same
command goes on from where it was, on any machine.

` + placeHelp,
		Example: `  regionfast archive /backups/ledger
  regionfast archive /backups/ledger --stop`,
		Args: onePlace,
	}, func(ctx context.Context, c admin.Client, out io.Writer, args []string) (err error) {
		for _, address := range append([]string{c.Address}, archiver.Fallbacks...) {
			if archiver.Node, err = backup.Dial(ctx, c.Dialer, address); err == nil {
				break
			}
		}
		if err != nil {
			return err
		}
		defer archiver.Node.Close()
		if archiver.Archive, err = key.openPlace(ctx, args[0], !stop); err != nil {
			return err
		}
		defer archiver.Archive.Close()
		if stop {
			if err = backup.StopArchive(ctx, archiver.Node, archiver.Archive); err == nil {
				fmt.Fprintln(out, "The cluster no longer keeps changes for this archive. Its files are still there.")
			}
			return err
		}
		log, err := becomeDaemon("info", "text")
		if err != nil {
			return err
		}
		archiver.Log = log.Logger()
		if err := archiver.Run(ctx); ctx.Err() == nil {
			return err
		}
		return nil
	})
	key.addToWriter(cmd, &archiver.Backup)
	cmd.Flags().StringSliceVar(&archiver.Fallbacks, "fallback", nil,
		"the `HOST:PORT` of nodes in other regions, for when the node at --host is down")
	cmd.Flags().BoolVar(&stop, "stop", false, "end the archive for good, so that the cluster keeps nothing for it")
	cmd.Flags().BoolVar(&archiver.Backup.Direct, "direct", false, "for the first backup: "+directHelp)
	return cmd
}

// choice is which state of the database a command is to read from a place.
type choice struct {
	number int
	at     string
	key    keyFlag
}

func (c *choice) addFlags(cmd *cobra.Command) {
	cmd.Flags().IntVar(&c.number, "backup", 0, "the backup's `number` (default: the last that finished)")
	cmd.Flags().StringVar(&c.at, "at", "", "a `moment` in the archive: '2027-01-31 14:05:00Z', an LSN, or latest")
	cmd.MarkFlagsMutuallyExclusive("backup", "at")
	c.key.addTo(cmd)
}

// leftOut describes the part of the archive that a chain lacks though the operator has not chosen so, or returns "".
func (c choice) leftOut(ctx context.Context, chain *backup.Chain) (string, error) {
	if c.number != 0 || c.at != "" {
		return "", nil
	}
	end, err := chain.ArchivedUntil(ctx)
	if end.IsZero() {
		return "", err
	}
	return fmt.Sprintf("the archive goes on from backup %d, up to %s", chain.Manifests[0].Number,
		end.Format(momentLayout)), nil
}

const momentLayout = "2006-01-02 15:04:05.000Z07"

func parseMoment(text string) (backup.Moment, error) {
	if text == "latest" {
		return backup.Moment{}, nil
	} else if lsn, err := feed.ParseLSN(text); err == nil && lsn > 0 {
		return backup.Moment{LSN: lsn}, nil
	}
	for _, zone := range []string{"Z07:00", "Z0700", "Z07", " UTC"} {
		for _, between := range []string{" ", "T"} {
			if wall, err := time.Parse(time.DateOnly+between+time.TimeOnly+zone, text); err == nil && !wall.IsZero() {
				return backup.Moment{Wall: wall}, nil
			}
		}
	}
	return backup.Moment{}, fmt.Errorf("--at %q must be a time with its zone, such as '2027-01-31 14:05:00Z' or "+
		"'2027-01-31 15:05:00.25+01', or an LSN, or latest", text)
}

// withChain calls do with the backup that was chosen, or with the last that finished.
func withChain(ctx context.Context, out io.Writer, place string, chosen choice, do func(*backup.Chain) error) error {
	if chosen.number < 0 {
		return errors.New("--backup must be a number from 'regionfast backup list'")
	}
	archive, err := chosen.key.openPlace(ctx, place, false)
	if err != nil {
		return err
	}
	defer archive.Close()
	var chain *backup.Chain
	var moment backup.Moment
	if chosen.at == "" {
		chain, err = archive.Chain(ctx, chosen.number)
	} else if moment, err = parseMoment(chosen.at); err == nil {
		chain, err = archive.ChainTo(ctx, moment)
	}
	if err != nil {
		return err
	}
	for _, n := range chain.Skipped {
		fmt.Fprintf(out, "Passing over backup %d, which did not finish or has lost its manifest.\n", n)
	}
	fmt.Fprintf(out, "Reading %s.\n", describeBackup(chain.Manifests[0]))
	if chosen.at != "" {
		fmt.Fprintf(out, "Then reading the archive up to %s.\n", chain.Moment.Format(momentLayout))
	}
	return do(chain)
}

func restoreTable(
	ctx context.Context, c admin.Client, out io.Writer, chain *backup.Chain, t backup.TableOptions, o backup.Options,
) error {
	conn, err := connectSQL(ctx, c, t.Database)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	rows, err := chain.RestoreTable(ctx, conn, t, o)
	if err == nil {
		fmt.Fprintf(out, "Restored %d rows of %s as %s.\n", rows, t.Table, t.As)
	}
	return err
}

// connectSQL logs in as admin, with the operator's certificate, to the node that the operator has named.
func connectSQL(ctx context.Context, c admin.Client, database string) (*pgconn.PgConn, error) {
	report, err := c.Status(ctx, admin.StatusRequest{})
	if err != nil {
		return nil, err
	}
	for _, n := range report.Nodes {
		if n.ID != report.From {
			continue
		}
		config, err := pgconn.ParseConfig("postgres://admin@" + n.SQLAddress + "/?sslmode=disable")
		if err != nil {
			return nil, err
		}
		config.Database = database
		// The database's owner may have set a path that finds its own functions and types first.
		config.RuntimeParams["search_path"] = "pg_catalog"
		config.TLSConfig = c.Dialer.TLS
		return pgconn.ConnectConfig(ctx, config)
	}
	return nil, fmt.Errorf("the node at %s is not in its own list of nodes", c.Address)
}
