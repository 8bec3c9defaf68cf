package localcluster

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"regionfast/internal/lab/proc"
	"regionfast/internal/lab/wan"
)

// PostgresPrimary is the region of PostgreSQL's primary. It has the shortest trip to a majority.
const PostgresPrimary = wan.USCentral

// postgresSettings is what an operator would set for many short transactions. A commit waits for two of the four
// standbys, so it is on three of five disks, as a commit of Regionfast is.
const postgresSettings = `
unix_socket_directories = ''
max_connections = 3000
shared_buffers = 2GB
wal_buffers = 64MB
max_wal_size = 4GB
wal_keep_size = 2GB
checkpoint_timeout = 15min
jit = off
random_page_cost = 1.1
update_process_title = off
dynamic_shared_memory_type = mmap
log_min_error_statement = log
synchronous_standby_names = 'ANY 2 (*)'
`

// Postgres is PostgreSQL over the same links as a Cluster: a primary, and a standby in each other region.
type Postgres struct {
	WAN *wan.Network

	alone   bool // it is a publisher, with no standbys
	binDir  string
	dir     string
	block   byte // N of its network, 127.N
	claim   net.Listener
	owner   *syscall.Credential // of the servers, or nil for this process's own user
	servers [wan.Regions]*proc.Family
}

// StartPostgres starts the servers from the programs in binDir, and returns once every standby is streaming.
func StartPostgres(ctx context.Context, binDir string) (*Postgres, error) {
	return startPostgres(ctx, &Postgres{binDir: binDir})
}

// StartPublisher starts only the primary, as a source for subscriptions.
func StartPublisher(ctx context.Context, binDir string) (*Postgres, error) {
	return startPostgres(ctx, &Postgres{binDir: binDir, alone: true})
}

func startPostgres(ctx context.Context, p *Postgres) (*Postgres, error) {
	if err := p.start(ctx); err != nil {
		p.Close()
		return nil, fmt.Errorf("starting PostgreSQL: %w", err)
	}
	return p, nil
}

func (p *Postgres) start(ctx context.Context) (err error) {
	if p.dir, err = os.MkdirTemp("", "regionfast-postgres-"); err != nil {
		return err
	}
	if err := p.chooseOwner(); err != nil {
		return err
	}
	if p.claim, p.block, err = claimNetwork(); err != nil {
		return err
	}
	if err := p.startRelay(); err != nil {
		return err
	}
	if err := p.startPrimary(ctx); err != nil || p.alone {
		return err
	}
	for _, region := range PostgresPrimary.Nearest() {
		if region == PostgresPrimary {
			continue
		}
		if err := p.startStandby(ctx, region); err != nil {
			return err
		}
	}
	return p.awaitTrue(ctx, "SELECT count(*) = 4 FROM pg_stat_replication WHERE sync_state = 'quorum'")
}

// chooseOwner gives the data folder to the user "postgres" if this process is root, which PostgreSQL refuses to be.
func (p *Postgres) chooseOwner() error {
	if os.Getuid() != 0 {
		return nil
	}
	account, err := user.Lookup("postgres")
	if err != nil {
		return err
	}
	uid, _ := strconv.Atoi(account.Uid) // both are decimal on Linux
	gid, _ := strconv.Atoi(account.Gid)
	p.owner = &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
	return os.Chown(p.dir, uid, gid)
}

// startRelay makes one route to the primary for each region. PostgreSQL cannot choose the source address of its
// connections, so every caller comes from 127.0.0.1, and the address that it calls decides the round trip.
func (p *Postgres) startRelay() (err error) {
	anyCaller := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), 0)
	unused := netip.AddrPortFrom(p.routeFrom(PostgresPrimary).Addr(), peerPort)
	sites := []wan.Site{{Region: PostgresPrimary, Listen: anyCaller, Advertise: unused}}
	for _, region := range wan.AllRegions {
		if region != PostgresPrimary {
			sites = append(sites, wan.Site{Region: region, Listen: p.address(PostgresPrimary), Advertise: p.routeFrom(region)})
		}
	}
	p.WAN, err = wan.Start(sites)
	return err
}

func (p *Postgres) address(region wan.Region) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, p.block, 1 + byte(region), 1}), sqlPort)
}

// routeFrom returns the address at which a region reaches the primary.
func (p *Postgres) routeFrom(region wan.Region) netip.AddrPort {
	if region == PostgresPrimary {
		return p.address(region)
	}
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, p.block, 101 + byte(region), 1}), sqlPort)
}

// DSN is the connection string by which a region's clients reach the primary.
func (p *Postgres) DSN(from wan.Region) string {
	return "postgres://admin@" + p.routeFrom(from).String() + "/postgres?sslmode=disable"
}

func (p *Postgres) dataDir(region wan.Region) string { return filepath.Join(p.dir, region.String()) }

// PrimaryDir returns the primary's data folder.
func (p *Postgres) PrimaryDir() string { return p.dataDir(PostgresPrimary) }

func (p *Postgres) startPrimary(ctx context.Context) error {
	data := p.dataDir(PostgresPrimary)
	if err := p.run(ctx, "initdb", "-D", data, "-U", "admin", "--auth=trust", "--locale=C", "-E", "UTF8"); err != nil {
		return err
	}
	// The files exist, so they keep their owner.
	if err := os.WriteFile(filepath.Join(data, "postgresql.conf"), []byte(postgresSettings), 0o600); err != nil {
		return err
	}
	const access = "host all all 127.0.0.0/8 trust\nhost replication all 127.0.0.0/8 trust\n"
	if err := os.WriteFile(filepath.Join(data, "pg_hba.conf"), []byte(access), 0o600); err != nil {
		return err
	}
	return p.RestartPrimary(ctx)
}

// RestartPrimary starts the primary on the data that it has.
func (p *Postgres) RestartPrimary(ctx context.Context) error {
	var args []string
	if p.alone {
		args = []string{"-c", "wal_level=logical", "-c", "synchronous_standby_names="}
	}
	if err := p.startServer(PostgresPrimary, args...); err != nil {
		return err
	}
	return p.awaitTrue(ctx, "SELECT true")
}

// startStandby copies the primary directly, and then has the copy follow it through the relay.
func (p *Postgres) startStandby(ctx context.Context, region wan.Region) error {
	err := p.run(ctx, "pg_basebackup", "-D", p.dataDir(region), "-d", p.DSN(PostgresPrimary), "-R", "--checkpoint=fast")
	if err != nil {
		return err
	}
	return p.startServer(region, "-c", "primary_conninfo="+p.DSN(region))
}

func (p *Postgres) startServer(region wan.Region, args ...string) (err error) {
	args = append(args, "-D", p.dataDir(region), "-h", p.address(region).Addr().String(), "-p", strconv.Itoa(sqlPort))
	p.servers[region], err = proc.StartFamily(p.command(context.Background(), "postgres", args...))
	return err
}

func (p *Postgres) command(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, filepath.Join(p.binDir, program), args...)
	cmd.Dir = p.dir
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: p.owner}
	return cmd
}

func (p *Postgres) run(ctx context.Context, program string, args ...string) error {
	if output, err := p.command(ctx, program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, output)
	}
	return nil
}

// awaitTrue asks the primary a question until the answer is true.
func (p *Postgres) awaitTrue(ctx context.Context, question string) error {
	for {
		var answer bool
		conn, err := pgx.Connect(ctx, p.DSN(PostgresPrimary))
		if err == nil {
			err = conn.QueryRow(ctx, question).Scan(&answer)
			conn.Close(ctx)
		}
		if answer {
			return nil
		}
		if ctx.Err() != nil || !p.servers[PostgresPrimary].Running() {
			return fmt.Errorf("the primary never answered true to %q (the last error was %v)", question, err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// Usages measures each server, with all its processes.
func (p *Postgres) Usages() (all []proc.Usage) {
	for _, server := range p.servers {
		if server != nil {
			all = append(all, server.Usage())
		}
	}
	return all
}

// Stop ends a region's server at once, with no checkpoint. Nothing takes over from a primary.
func (p *Postgres) Stop(region wan.Region) {
	if server := p.servers[region]; server != nil {
		server.Signal(syscall.SIGQUIT)
		<-server.Exited()
	}
}

// Close stops everything, and removes the data.
func (p *Postgres) Close() {
	for _, region := range wan.AllRegions {
		p.Stop(region)
	}
	if p.WAN != nil {
		p.WAN.Close()
	}
	_ = os.RemoveAll(p.dir) // what cannot be removed is only litter
	if p.claim != nil {
		p.claim.Close()
	}
}
