// Package wan makes processes on one machine as far apart as five regions, without privileges and
// without their knowledge.
//
// Each site has a loopback IP of its own, and advertises an address of the relay. The relay tells
// callers by their source IP, and holds every byte for half the round trip between the two regions:
//
//	site a ── 127.N.1.1 → relay ···· 32.5 ms ···· → site b
//
// Connecting costs a whole round trip. A cut holds bytes, closes, resets and new connections until it
// heals, so it looks like silence. Under a cap, all connections between two regions share one queue
// in each direction, so bulk data delays the rest. Nothing is lost, and there is no slow start.
//
// The relay runs in worker processes, each an event loop that serves the addresses of a few sites.
// That keeps it clear of the load generator's garbage collector, and within the limit on open
// files when 150 nodes hold 67,000 connections. A worker is this same program started again (see
// init), and shares one block of settings and counters with its parent: the board.
package wan

import (
	"encoding/json"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"time"

	"regionfast/internal/lab/proc"
)

// Site is one endpoint of the network.
type Site struct {
	Region    Region
	Listen    netip.AddrPort // where it really listens; its calls come from this IP
	Advertise netip.AddrPort // where others call it, and the relay listens

	// Tunnel is for programs that cannot choose their source IP. A call to Advertise then counts as this site's own,
	// whoever makes it, and goes to the site that PointTunnels has named.
	Tunnel bool
}

// Network is a running relay. Sites are known by their index in the list given to Start. It is safe
// for concurrent use.
type Network struct {
	board   *board
	workers []*proc.Process
	ended   chan error
}

// Start starts a relay. It is listening when Start returns.
func Start(sites []Site) (*Network, error) {
	if len(sites) > MaxSites {
		return nil, fmt.Errorf("the relay serves at most %d nodes, not %d", MaxSites, len(sites))
	}
	file, board, err := newBoard()
	if err != nil {
		return nil, fmt.Errorf("sharing memory with the relay: %w", err)
	}
	defer file.Close()
	n := &Network{board: board, ended: make(chan error, len(sites))}
	workers := workerCount(len(sites))
	for w := range workers {
		job := assignment{Sites: sites}
		for s := w; s < len(sites); s += workers {
			job.Serves = append(job.Serves, s)
		}
		if err := n.startWorker(job, file); err != nil {
			n.Close()
			return nil, fmt.Errorf("starting the relay: %w", err)
		}
	}
	return n, nil
}

// workerCount allows four connections, of two files each, from every site to every other.
func workerCount(sites int) int {
	const filesPerWorker, atLeast = 12_000, 10
	return min(sites, max(atLeast, 1+sites*sites*4*2/filesPerWorker))
}

func (n *Network) startWorker(job assignment, board *os.File) error {
	cmd := exec.Command("/proc/self/exe")
	cmd.Args[0] = "regionfast-relay"
	cmd.Stderr = os.Stderr
	cmd.ExtraFiles = []*os.File{board}
	for _, s := range job.Serves {
		l, err := net.ListenTCP("tcp4", net.TCPAddrFromAddrPort(job.Sites[s].Advertise))
		if err != nil {
			return err
		}
		defer l.Close()
		f, err := l.File()
		if err != nil {
			return err
		}
		defer f.Close()
		cmd.ExtraFiles = append(cmd.ExtraFiles, f)
	}
	text, err := json.Marshal(job)
	if err != nil {
		return err
	}
	cmd.Env = []string{workerVariable + "=" + string(text), "GOMAXPROCS=2", "GOGC=400"}
	p, err := proc.Start(cmd)
	if err != nil {
		return err
	}
	n.workers = append(n.workers, p)
	go func() { n.ended <- fmt.Errorf("a worker of the relay has ended: %v", p.Status()) }()
	return nil
}

// Ended reports each worker that ends. Before Close that is a fault of the relay, after which results mean nothing.
func (n *Network) Ended() <-chan error { return n.ended }

// PointTunnels sends new calls through tunnels to a site, and resets those that went to another.
func (n *Network) PointTunnels(site int) {
	n.board.tunnelEnd.Store(int64(site))
	n.board.mends.Add(1)
}

// Cut holds what one site sends to another, but not the answers. Cuts add up until Heal.
func (n *Network) Cut(from, to int) { n.board.cut[from][to].Store(true) }

// Mend undoes one Cut, and delivers what it held.
func (n *Network) Mend(from, to int) {
	if n.board.cut[from][to].Swap(false) {
		n.board.mends.Add(1)
	}
}

// Partition cuts the sites on different sides from each other, or with oneWay only what an earlier side sends to a later
// one. It undoes every other cut.
func (n *Network) Partition(sides [][]int, oneWay bool) {
	var cut [MaxSites][MaxSites]bool
	for i, side := range sides {
		for _, a := range side {
			for _, b := range slices.Concat(sides[i+1:]...) {
				cut[a][b], cut[b][a] = true, !oneWay
			}
		}
	}
	for _, cutting := range [...]bool{true, false} { // nothing slips through between two partitions
		for from := range MaxSites {
			for to := range MaxSites {
				if cutting && cut[from][to] {
					n.Cut(from, to)
				} else if !cutting && !cut[from][to] {
					n.Mend(from, to)
				}
			}
		}
	}
}

// Heal undoes every cut.
func (n *Network) Heal() { n.Partition(nil, false) }

// Cap limits each direction between each two regions. Zero lifts the limit.
func (n *Network) Cap(bytesPerSecond int64) { n.board.bytesPerSecond.Store(bytesPerSecond) }

// Stats counts from the start.
type Stats struct {
	Bytes       [Regions][Regions]int64 // delivered, by sender and receiver
	Writes      int64
	LateWrites  int64 // over a millisecond late: above 1% or so, the relay is short of CPU
	CPU         time.Duration
	Connections int64 // open now
}

// Stats reads the counters.
func (n *Network) Stats() Stats {
	s := Stats{Connections: n.board.connections.Load()}
	for from := range Regions {
		for to := range Regions {
			l := &n.board.links[from][to]
			s.Bytes[from][to] = l.bytes.Load()
			s.Writes += l.writes.Load()
			s.LateWrites += l.lateWrites.Load()
		}
	}
	for _, w := range n.workers {
		s.CPU += w.Usage().CPU
	}
	return s
}

// Since returns what was counted after earlier.
func (s Stats) Since(earlier Stats) Stats {
	for from := range Regions {
		for to := range Regions {
			s.Bytes[from][to] -= earlier.Bytes[from][to]
		}
	}
	s.Writes -= earlier.Writes
	s.LateWrites -= earlier.LateWrites
	s.CPU -= earlier.CPU
	return s
}

// TotalBytes sums all links, those inside a region too.
func (s Stats) TotalBytes() (sum int64) {
	for _, row := range s.Bytes {
		for _, n := range row {
			sum += n
		}
	}
	return sum
}

// Close stops the relay, and with it every connection. The counters stay readable.
func (n *Network) Close() {
	for _, w := range n.workers {
		w.Kill()
	}
}
