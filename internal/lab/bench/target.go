// Package bench runs the project's benchmarks, and reports them as tables, JSON and pictures.
//
//	Ledger    the main job, at given rates or in search of the peak, against any Target
//	Failover  how long after a region is lost every range has taken a write
//	Stress    how a cluster gets over overload, a restart, a change of size, a slow node or pauses
//	Idle      what ranges cost when nothing is happening
//	Return    what a region's catching up does to live traffic
//
// Each is a script over package ledger, which makes the load and checks every answer. A run whose
// check fails returns an error and no figures.
package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"time"

	"regionfast/internal/lab/client"
	"regionfast/internal/lab/localcluster"
	"regionfast/internal/lab/proc"
	"regionfast/internal/lab/wan"
)

// Target is a running database.
type Target struct {
	Description string
	Postgres    bool
	Nodes       []Node
	supervisor  supervisor
}

// Node is one server of a Target.
type Node struct {
	client.Endpoint
	HTTP      string `json:"http"`      // host:port, if known
	Advertise string `json:"advertise"` // the same
}

// supervisor is whatever runs a target's servers. A name is a node's or a region's.
type supervisor interface {
	usage(ctx context.Context) (usage, error)
	lose(ctx context.Context, name string, how Loss) error
	restore(ctx context.Context, name string) error
}

// usage counts from some start.
type usage struct {
	nodes  proc.Usage
	relay  wan.Stats
	byNode map[string]time.Duration // CPU, where nodes have machines of their own
	starts int64                    // likewise: the sum of when they started, which changes if one begins to count again
}

// Loss is a way to lose servers.
type Loss string

// The ways.
const (
	Killed     Loss = "kill" // SIGKILL, so peers' connections are reset
	CutOff     Loss = "cut"  // the servers run on, and their links fall silent
	Terminated Loss = "term" // SIGTERM
)

// Validate refuses any other way.
func (l Loss) Validate() error {
	if !slices.Contains([]Loss{Killed, CutOff, Terminated}, l) {
		return fmt.Errorf("the ways to lose a node are kill, cut and term, not %q", l)
	}
	return nil
}

// Endpoints lists the nodes as clients know them.
func (t *Target) Endpoints() (all []client.Endpoint) {
	for _, n := range t.Nodes {
		all = append(all, n.Endpoint)
	}
	return all
}

// regionOf returns the region that a name stands for, or that the node of that name is in.
func (t *Target) regionOf(name string) (region wan.Region, found bool) {
	for _, n := range t.Nodes {
		if n.Name == name || n.Region.String() == name {
			return n.Region, true
		}
	}
	return 0, false
}

// startPatience allows for 150 nodes on a busy machine.
const startPatience = 5 * time.Minute

// WithCluster starts a local cluster, calls use, and ends the cluster. If a node crashes, use's
// context ends, and the crash is the error.
func WithCluster(ctx context.Context, config localcluster.Config, use func(context.Context, *localcluster.Cluster) error) error {
	starting, cancelStart := context.WithTimeout(ctx, startPatience)
	defer cancelStart()
	c, err := localcluster.Start(starting, config)
	if err != nil {
		return err
	}
	defer c.Close()
	if config.CoresPerRegion > 0 {
		useOwnCores()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for sleep(ctx, time.Second) == nil && c.Crashed() == nil {
		}
		cancel()
	}()
	err = use(ctx, c)
	if crash := c.Crashed(); crash != nil {
		return crash
	}
	return err
}

// Local is a cluster on this machine as a Target.
func Local(c *localcluster.Cluster) *Target {
	t := &Target{supervisor: localSupervisor{c}}
	t.Description = fmt.Sprintf("%d nodes on this machine, %s", len(c.Nodes), c.Pinning())
	for _, n := range c.Nodes {
		endpoint := client.Endpoint{Name: n.Name, Region: n.Region, DSN: n.DSN(), AppDSN: n.DSNOf(client.AppRole)}
		t.Nodes = append(t.Nodes, Node{endpoint, n.HTTP.String(), n.Advertise.String()})
	}
	return t
}

// Usages measures each server, if they are this process's own.
func (t *Target) Usages() (all []proc.Usage) {
	switch s := t.supervisor.(type) {
	case postgresSupervisor:
		return s.Usages()
	case localSupervisor:
		for _, n := range s.Nodes {
			all = append(all, n.Usage())
		}
	}
	return all
}

// mostMemory returns what the largest node has resident, if the nodes are this process's own.
func (t *Target) mostMemory() (most int64) {
	if c, local := t.supervisor.(localSupervisor); local {
		for _, n := range c.Nodes {
			most = max(most, n.Usage().RSS)
		}
	}
	return most
}

// elections returns how many this process's own nodes have won.
func (t *Target) elections(ctx context.Context) int64 {
	if _, local := t.supervisor.(localSupervisor); !local {
		return 0
	}
	won, _ := t.count(ctx, "regionfast_elections_total") // one that fails makes the count wrong beyond doubt
	return won
}

// leaseMoves counts the elections and lease transfers so far, except the first election of each new range. It counts
// apart those that placement makes with no fault at all: a range without a home follows its traffic, or is merged.
func (t *Target) leaseMoves(ctx context.Context) (moved, placed int64, err error) {
	won, wonErr := t.count(ctx, "regionfast_elections_total")
	splits, splitsErr := t.count(ctx, "regionfast_splits_total")
	placed, err = t.count(ctx, "regionfast_leases_placed_total")
	return won - splits - placed, placed, errors.Join(wonErr, splitsErr, err)
}

// count sums a metric over all nodes.
func (t *Target) count(ctx context.Context, metric string) (sum int64, err error) {
	for _, n := range t.Nodes {
		page, err := call(ctx, "http://"+n.HTTP+"/metrics?scope=node", nil)
		if err != nil {
			return 0, err
		}
		_, rest, _ := strings.Cut(string(page), "\n"+metric+" ")
		line, _, _ := strings.Cut(rest, "\n")
		value, err := strconv.ParseFloat(line, 64)
		if err != nil {
			return 0, fmt.Errorf("node %s has no metric %s", n.Name, metric)
		}
		sum += int64(value)
	}
	return sum, nil
}

type localSupervisor struct{ *localcluster.Cluster }

func (c localSupervisor) usage(context.Context) (usage, error) {
	return usage{nodes: c.Usage(), relay: c.WAN.Stats()}, nil
}

func (c localSupervisor) lose(ctx context.Context, name string, how Loss) error {
	nodes, err := c.Select(name)
	if err != nil {
		return err
	}
	switch how {
	case Killed:
		localcluster.Kill(nodes...)
	case CutOff:
		c.Isolate(nodes...)
	case Terminated:
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		return client.InParallel(ctx, len(nodes), len(nodes), func(ctx context.Context, i int) error { return nodes[i].Term(ctx) })
	}
	return nil
}

// restore returns once the nodes are ready.
func (c localSupervisor) restore(ctx context.Context, name string) error {
	nodes, err := c.Select(name)
	if err != nil {
		return err
	}
	c.Heal()
	for _, n := range nodes {
		if err := n.Start(); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, startPatience)
	defer cancel()
	return c.WaitReady(ctx, nodes...)
}

// sleep returns early, with an error, if ctx ends.
func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return context.Cause(ctx)
}

// TuneRuntime fits this process to generating load beside the nodes that it measures. More threads
// only look for work: 40,000 transfers/s cost 4.1 cores with 32 of them, and 2.4 with 4.
func TuneRuntime() {
	const threads = 6
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(threads, runtime.GOMAXPROCS(0)))
	}
	debug.SetGCPercent(200)
}

// useOwnCores lets the load use all the cores that pinning has left to this process, but for two of the relay's. No node
// loses by that. The process stands for the servers of five regions, and when they all log in again after a loss, six
// threads are too few: they are then the limit while the nodes idle.
func useOwnCores() {
	const relayCores = 2
	cores, err := proc.OwnCores()
	if err == nil && os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), len(cores)-relayCores))
	}
}
