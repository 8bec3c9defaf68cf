package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"regionfast/internal/lab/proc"
)

const replicasPerRange = 5

// regionfast runs the program of that name.
type regionfast struct {
	*rig
	bin  string
	join string
}

func newRegionfast(r *rig) (*regionfast, error) {
	bin, err := exec.LookPath(r.opts.bin)
	if err != nil {
		return nil, fmt.Errorf("--bin: %w", err)
	}
	if !r.opts.oneMachine {
		if err := proc.CheckBootIDs(); err != nil {
			log.Printf("all nodes will count as one machine, since they cannot have boot ids of their own: %v", err)
			r.opts.oneMachine = true
		}
	}
	var seeds []string
	for _, n := range r.nodes {
		if n.first {
			seeds = append(seeds, n.relayAddr(peerPort).String())
		}
	}
	return &regionfast{rig: r, bin: bin, join: strings.Join(seeds, ",")}, nil
}

func (s *regionfast) security() string {
	if s.opts.certs == "" {
		return "--insecure"
	}
	return "--certs=" + s.opts.certs
}

func (s *regionfast) dsn(n *node) string {
	if s.opts.certs == "" {
		return dsn(n.addr(sqlPort))
	}
	const secure = "verify-full&sslrootcert=@/ca.crt&sslcert=@/client.admin.crt&sslkey=@/client.admin.key"
	return strings.TrimSuffix(dsn(n.addr(sqlPort)), "disable") + strings.ReplaceAll(secure, "@", s.opts.certs)
}

func (s *regionfast) command(_ context.Context, n *node) (*exec.Cmd, error) {
	cmd := exec.Command(s.bin, "start", s.security(),
		"--data", n.dataDir(),
		"--region", n.region,
		"--listen", n.addr(peerPort).String(),
		"--advertise", n.relayAddr(peerPort).String(),
		"--sql", n.addr(sqlPort).String(),
		"--http", n.addr(httpPort).String(),
		"--join", s.join)
	if s.opts.memory != "" {
		cmd.Args = append(cmd.Args, "--memory", s.opts.memory)
	}
	cmd.Env = append(os.Environ(), "REGIONFAST_WALL_CLOCK_OFFSET_FILE="+n.clockFile())
	if s.opts.oneMachine {
		return cmd, nil
	}
	return cmd, proc.GiveBootID(cmd, n.bootIDFile())
}

func (s *regionfast) stopSignal() syscall.Signal { return syscall.SIGTERM }

// tearDown kills, since there is nobody left to hand leases to.
func (s *regionfast) tearDown(n *node) error { return n.kill() }

func (s *regionfast) describe(n *node) nodeDescription {
	return nodeDescription{
		Advertise: n.relayAddr(peerPort).String(),
		Listen:    n.addr(peerPort).String(),
		DSN:       s.dsn(n),
		HTTP:      "http://" + n.addr(httpPort).String(),
	}
}

func (s *regionfast) bringUp(ctx context.Context) error {
	log.Printf("starting %d nodes", len(s.nodes))
	if err := each(s.nodes, func(n *node) error {
		if err := errors.Join(os.Mkdir(n.dataDir(), 0o700), n.setClockOffset(0)); err != nil {
			return err
		}
		return n.start(ctx)
	}); err != nil {
		return err
	}

	first := s.nodes[0]
	if err := first.await(ctx, "init", func(ctx context.Context) error { return s.initCluster(ctx, first) }); err != nil {
		return err
	}
	for _, n := range s.nodes {
		if err := n.await(ctx, "/health/ready", n.checkReady); err != nil {
			return err
		}
	}
	log.Print("all nodes serve SQL; waiting for the cluster to settle")
	return first.await(ctx, "the cluster to settle", func(ctx context.Context) error { return s.checkSettled(ctx, first) })
}

func (s *regionfast) initCluster(ctx context.Context, n *node) error {
	// An attempt may have taken effect and still failed, and then no later one can succeed.
	if n.checkReady(ctx) == nil {
		return nil
	}
	cmd := exec.CommandContext(ctx, s.bin, "init", s.security(), "--host", n.addr(peerPort).String())
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return runToEnd(cmd)
}

// healthClient ignores proxy settings and keeps no connections.
var healthClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: 2 * time.Second}

func (n *node) checkReady(ctx context.Context) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.addr(httpPort).String()+"/health/ready", nil)
	if err != nil {
		return err
	}
	resp, err := healthClient.Do(req)
	if err != nil {
		return err
	}
	resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return errors.New(resp.Status)
	}
	return nil
}

// checkSettled counts for itself, to need as little SQL from the cluster as it can.
func (s *regionfast) checkSettled(ctx context.Context, via *node) error {
	nodes, err := query(ctx, s.dsn(via), "SELECT node_id FROM regionfast.nodes WHERE live")
	if err != nil {
		return err
	}
	if len(nodes) != len(s.nodes) {
		return fmt.Errorf("%d of %d nodes are live", len(nodes), len(s.nodes))
	}
	ranges, err := query(ctx, s.dsn(via), "SELECT healthy, replica_nodes FROM regionfast.ranges")
	if err != nil {
		return err
	}
	unhealthy, misreplicated := 0, 0
	for _, row := range ranges {
		if row[0] != "t" {
			unhealthy++
		}
		if strings.Count(row[1], ",")+1 != replicasPerRange {
			misreplicated++
		}
	}
	if len(ranges) == 0 || unhealthy > 0 || misreplicated > 0 {
		return fmt.Errorf("of %d ranges, %d are not healthy and %d do not have %d replicas", len(ranges), unhealthy, misreplicated, replicasPerRange)
	}
	return nil
}
