package main

import (
	"cmp"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"regionfast/internal/cluster/clock"
	"regionfast/internal/server/node"
)

const witnessAbroadFlag = "witness-in-another-region"

func startCommand() *cobra.Command {
	var (
		cfg                 node.Config
		memory, catchUpRate string
		logLevel, logFormat string
		witnessAbroad       bool
	)
	cmd := &cobra.Command{
		Use:   "start",
		Short: "Run a node, in the foreground",
		Long: `Run a node, in the foreground. With no flags it is a one-node database on this machine.

With --join, a node with an empty data folder joins the cluster at those addresses, or waits for
'regionfast init' if there is none yet. A node with --certs that serves other machines waits
even without --join. The same command line restarts it, whether its folder is
intact, an older copy, or empty; but only other nodes can give back what a folder has lost.
SIGTERM hands its leases over and exits; SIGKILL is always safe.`,
		Example: `  regionfast start
  regionfast start --region us-east --data /var/lib/regionfast --certs /etc/regionfast/certs \
      --listen 10.0.1.5:7400 --sql 10.0.1.5:5432 --http 10.0.1.5:7480 \
      --join 10.0.1.5:7400,10.0.2.5:7400,10.0.3.5:7400`,
		Args: func(cmd *cobra.Command, args []string) error {
			return cmp.Or(cobra.NoArgs(cmd, args), refuseEmpty(cmd, "encryption-key"))
		},
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			cfg.Memory = node.DefaultMemory()
			if memory != "" {
				if cfg.Memory, err = parseSize(memory); err != nil {
					return fmt.Errorf("--memory %w", err)
				}
			}
			if catchUpRate != "" {
				if cfg.CatchUpRate, err = parseSize(catchUpRate); err != nil {
					return fmt.Errorf("--catch-up-rate %w", err)
				}
			}
			if !witnessAbroad {
				cfg.WitnessAbroad = clock.AbroadNever
			} else if cmd.Flags().Changed(witnessAbroadFlag) {
				cfg.WitnessAbroad = clock.AbroadAlways
			}
			log, err := becomeDaemon(logLevel, logFormat)
			if err != nil {
				return err
			}
			cfg.Log = log.Logger()
			cfg.DroppedLines = log.Dropped
			cfg.SyncStampDir = os.Getenv("REGIONFAST_WITNESS_DIR")
			cfg.PeersDir = os.Getenv("REGIONFAST_PEERS_DIR")
			cfg.Abort = exit
			go node.TuneRuntime(cmd.Context(), cfg.Memory)
			return node.Run(cmd.Context(), cfg)
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&cfg.Data, "data", node.DefaultData, "the `folder` for this node's data")
	f.StringVar(&cfg.Region, "region", "", "the `name` of this node's region, which never changes (default \""+node.DefaultRegion+"\")")
	f.StringVar(&cfg.Listen, "listen", node.DefaultListen, "the `IP:PORT` for other nodes and for operator commands")
	f.StringVar(&cfg.Advertise, "advertise", "", "the `HOST:PORT` at which other nodes reach this one (default: --listen)")
	f.StringVar(&cfg.SQL, "sql", node.DefaultSQL, "the `IP:PORT` for PostgreSQL clients")
	f.StringVar(&cfg.HTTP, "http", node.DefaultHTTP, "the `IP:PORT` for the console, health checks and metrics")
	f.StringSliceVar(&cfg.Join, "join", nil, "the advertised `addresses` of some nodes; this one's may be among them")
	f.StringVar(&memory, "memory", "", "the `size` to aim for, such as 512MiB (default: a quarter of the machine's)")
	f.BoolVar(&cfg.ClocksNeverStop, "clocks-never-stop", false, "ask no other node for the time before a transaction; unsafe if a machine can be paused or migrated")
	f.BoolVar(&witnessAbroad, witnessAbroadFlag, true,
		"ask a node of another region for the time too, which costs each transaction a trip there; "+
			"=false is safe only if no three of this region's machines can be paused at once")
	f.StringVar(&catchUpRate, "catch-up-rate", "", "the most that this node is sent each second to catch up, a `size` (default: what live traffic leaves)")
	f.StringVar(&cfg.Certs, "certs", "", "a `folder` with ca.crt, node.crt and node.key: require TLS and logins")
	f.StringVar(&cfg.EncryptionKey, "encryption-key", "", "a `file` from 'regionfast key new': encrypt the data folder")
	f.BoolVar(&cfg.Insecure, "insecure", false, "let anybody in, even beyond loopback")
	f.StringVar(&logLevel, "log-level", "info", "debug, info, warn or error")
	f.StringVar(&logFormat, "log-format", "text", "text or json")
	return cmd
}

func parseSize(text string) (int64, error) {
	units := map[string]float64{"kib": 1 << 10, "mib": 1 << 20, "gib": 1 << 30, "tib": 1 << 40, "kb": 1e3, "mb": 1e6, "gb": 1e9, "tb": 1e12}
	unit := strings.TrimLeft(text, "0123456789.")
	number, err := strconv.ParseFloat(strings.TrimSuffix(text, unit), 64)
	if size := number * units[strings.ToLower(strings.TrimSpace(unit))]; err == nil && size >= 1 && size < 1<<60 {
		return int64(size), nil
	}
	return 0, fmt.Errorf("%q must be a size with a unit, such as 512MiB or 16GiB", text)
}
