// Package localcluster runs Regionfast as five regions on this machine, and breaks it from outside.
//
// Nodes are ordinary processes of a given binary, with no test-only path: all that they know of the
// lab is their command line. Each has a loopback IP in a network 127.N that the cluster claims for
// itself, so several clusters can run side by side, and package wan puts the distances between them.
//
//	c, err := cluster.Start(ctx, cluster.Config{NodesPerRegion: 3})
//	defer c.Close()
//	east := c.In(wan.USEast)
//	c.Isolate(east...)
//	cluster.Kill(east...)
//
// No process outlives the program that started it. A kill loses no unsynced writes, as the page cache
// survives it.
package localcluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"regionfast/internal/lab/proc"
	"regionfast/internal/lab/wan"
)

// Config describes a cluster. The zero value is five nodes of this program in a temporary folder.
type Config struct {
	Binary         string   // default: this program
	Dir            string   // for data and logs, empty or new; default: a temporary folder, which Close removes unless a node crashed
	NodesPerRegion int      // default 1
	Spares         int      // so many of each region's nodes, the last, are not started with the others
	Memory         string   // each node's --memory; default: the node's own
	Env            []string // NAME=value, added to each node's environment
	CoresPerRegion int      // that it is pinned to; this process and the relay get the rest; zero: no pinning
	Secure         bool     // TLS on every connection
	OwnMachines    bool     // each node has its own boot id, as on a machine of its own, if proc.CheckBootIDs allows
	NearWitnesses  bool     // each node has --witness-in-another-region=false
}

// Cluster is a running cluster. It is safe for concurrent use.
type Cluster struct {
	Nodes []*Node // region by region
	WAN   *wan.Network
	Dir   string // holds NAME.log and NAME.data for each node

	config  Config
	pinning pinning
	claim   net.Listener
	witness string // in memory-backed storage
	join    string
}

// Every node has IPs of its own, so all use the same ports.
const (
	claimPort = 7000
	peerPort  = 7400
	sqlPort   = 7432
	httpPort  = 7480
)

// Start starts the nodes, runs init, and returns once all serve SQL and the cluster has settled.
// ctx bounds only the start.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	c := &Cluster{config: config, Dir: config.Dir}
	if err := c.start(ctx); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) error {
	if err := c.pin(); err != nil {
		return err
	}
	if err := c.layOut(); err != nil {
		return err
	}
	if err := c.makeCerts(ctx); err != nil {
		return err
	}
	founding := c.Except(c.Spares()...)
	for _, n := range founding {
		if err := n.Start(); err != nil {
			return err
		}
	}
	if err := c.initialise(ctx); err != nil {
		return err
	}
	if err := c.WaitReady(ctx, founding...); err != nil {
		return err
	}
	return c.Settle(ctx)
}

// layOut finds addresses and folders, and starts the relay.
func (c *Cluster) layOut() (err error) {
	if c.config.Binary == "" {
		if c.config.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	if c.config.NodesPerRegion < 0 {
		return fmt.Errorf("a region cannot have %d nodes", c.config.NodesPerRegion)
	}
	if c.Dir == "" {
		c.Dir, err = os.MkdirTemp("", "regionfast-")
	} else if entries, _ := os.ReadDir(c.Dir); len(entries) > 0 {
		err = fmt.Errorf("the folder %s is not empty, and a cluster must start empty", c.Dir)
	} else {
		err = os.MkdirAll(c.Dir, 0o755)
	}
	if err != nil {
		return err
	}
	var block byte
	if c.claim, block, err = claimNetwork(); err != nil {
		return err
	}
	if c.witness, err = newWitnessDir(block); err != nil {
		return err
	}
	var sites []wan.Site
	var seeds []string
	for _, region := range wan.AllRegions {
		for i := 1; i <= max(1, c.config.NodesPerRegion); i++ {
			ip := netip.AddrFrom4([4]byte{127, block, 1 + byte(region), byte(i)})
			relay := netip.AddrFrom4([4]byte{127, block, 101 + byte(region), byte(i)})
			site := wan.Site{Region: region, Listen: netip.AddrPortFrom(ip, peerPort), Advertise: netip.AddrPortFrom(relay, peerPort)}
			c.Nodes = append(c.Nodes, &Node{
				Name: fmt.Sprintf("%s-%d", region, i), Site: site,
				SQL: netip.AddrPortFrom(ip, sqlPort), HTTP: netip.AddrPortFrom(ip, httpPort),
				cluster: c, index: len(sites), cores: c.pinning.ofNode(region, i-1),
			})
			sites = append(sites, site)
			if i == 1 {
				seeds = append(seeds, site.Advertise.String())
			}
		}
	}
	c.join = strings.Join(seeds, ",")
	c.WAN, err = wan.Start(sites)
	return err
}

// claimNetwork takes the first free 127.N by listening on it, a lock that ends with the process.
func claimNetwork() (claim net.Listener, block byte, err error) {
	for block = 100; block < 250; block++ {
		if claim, err = net.Listen("tcp", fmt.Sprintf("127.%d.0.1:%d", block, claimPort)); err == nil {
			return claim, block, nil
		}
	}
	return nil, 0, fmt.Errorf("no loopback network is free: %w", err)
}

// newWitnessDir names an empty folder for the stamp pages of the cluster that has claimed a network. A claim holds only
// within a network namespace, so the name has both. What a killed run leaves is removed by the next with that claim.
func newWitnessDir(block byte) (string, error) {
	var namespace syscall.Stat_t
	if err := syscall.Stat("/proc/thread-self/ns/net", &namespace); err != nil {
		return "", fmt.Errorf("cannot tell which network namespace this is: %w", err)
	}
	parent := os.Getenv("REGIONFAST_WITNESS_DIR")
	if parent == "" || parent == "off" {
		parent = "/dev/shm"
	}
	dir := filepath.Join(parent, fmt.Sprintf("regionfast-lab-%d-%d-%d", os.Getuid(), namespace.Ino, block))
	return dir, os.RemoveAll(dir)
}

func (c *Cluster) initialise(ctx context.Context) error {
	host := c.Nodes[0].Listen.String()
	err := c.poll(ctx, "the first node to listen", func(ctx context.Context) error {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", host)
		if err != nil {
			return err
		}
		return conn.Close()
	})
	if err != nil {
		return err
	}
	_, err = c.Operate(ctx, "init")
	return err
}

// Successor describes a cluster like this one but of another size, in a temporary folder.
func (c *Cluster) Successor() Config {
	config := c.config
	config.Dir = ""
	config.NodesPerRegion = 1
	if c.config.NodesPerRegion <= 1 {
		config.NodesPerRegion = 2
	}
	return config
}

// Vacate makes room for a successor: it kills the nodes, and removes their data unless that was to be kept.
func (c *Cluster) Vacate() {
	Kill(c.Nodes...)
	c.unpin()
	for _, n := range c.Nodes {
		if c.config.Dir == "" {
			_ = n.Wipe() // Close tries again
		}
	}
}

// In returns the nodes of a region.
func (c *Cluster) In(region wan.Region) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return n.Region != region })
}

// Spares returns the nodes that Config.Spares left out at the start. One joins the cluster when it is started.
func (c *Cluster) Spares() (spares []*Node) {
	for _, region := range wan.AllRegions {
		nodes := c.In(region)
		spares = append(spares, nodes[len(nodes)-c.config.Spares:]...)
	}
	return spares
}

// Except returns all nodes but the given ones.
func (c *Cluster) Except(nodes ...*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return slices.Contains(nodes, n) })
}

// Select returns the nodes that the names stand for: each is a node's (us-east-1) or a region's.
func (c *Cluster) Select(names ...string) ([]*Node, error) {
	var nodes []*Node
	for _, name := range names {
		before := len(nodes)
		for _, n := range c.Nodes {
			if n.Name == name || n.Region.String() == name {
				nodes = append(nodes, n)
			}
		}
		if len(nodes) == before {
			return nil, fmt.Errorf("there is no node or region %q", name)
		}
	}
	return nodes, nil
}

// Cut holds what the nodes in from send to those in to, but not the other way. Cuts add up until
// Heal. Clients still reach every node.
func (c *Cluster) Cut(from, to []*Node) { eachPair(from, to, c.WAN.Cut) }

// Isolate cuts the nodes off from all others, both ways.
func (c *Cluster) Isolate(nodes ...*Node) {
	c.Cut(nodes, c.Except(nodes...))
	c.Cut(c.Except(nodes...), nodes)
}

// Mend undoes Cut.
func (c *Cluster) Mend(from, to []*Node) { eachPair(from, to, c.WAN.Mend) }

// Heal ends every cut.
func (c *Cluster) Heal() { c.WAN.Heal() }

func eachPair(from, to []*Node, do func(from, to int)) {
	for _, a := range from {
		for _, b := range to {
			if a != b {
				do(a.index, b.index)
			}
		}
	}
}

// Usage sums the usage of all nodes.
func (c *Cluster) Usage() (sum proc.Usage) {
	for _, n := range c.Nodes {
		sum = sum.Plus(n.Usage())
	}
	return sum
}

// Crashed returns an error, with the ends of their logs, if nodes have ever ended unasked.
func (c *Cluster) Crashed() error {
	var all []error
	for _, n := range c.Nodes {
		all = append(all, n.Crashed())
	}
	return errors.Join(all...)
}

// Close kills everything.
func (c *Cluster) Close() {
	Kill(c.Nodes...)
	c.unpin()
	if c.WAN != nil {
		c.WAN.Close()
	}
	// What cannot be removed is only litter.
	_ = os.RemoveAll(c.witness)
	if c.config.Dir == "" && c.Crashed() == nil {
		_ = os.RemoveAll(c.Dir)
	}
	if c.claim != nil {
		c.claim.Close()
	}
}

func (c *Cluster) path(n *Node, suffix string) string { return filepath.Join(c.Dir, n.Name+suffix) }
