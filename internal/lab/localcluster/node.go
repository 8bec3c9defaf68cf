package localcluster

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"regionfast/internal/lab/proc"
	"regionfast/internal/lab/wan"
	"regionfast/internal/network/certs"
)

// Node is one node through all its restarts. It is safe for concurrent use.
type Node struct {
	Name      string // us-east-1
	wan.Site         // its region and node-to-node addresses
	SQL, HTTP netip.AddrPort

	cluster *Cluster
	index   int
	cores   proc.Cores // nil if it is not pinned

	mu       sync.Mutex
	process  *proc.Process // the latest, or nil
	stopping bool          // the latest was asked to end
	paused   bool
	mayExit  bool
	pastCPU  time.Duration // of earlier processes
	crash    error
	flags    []string // added to the command line
	binary   string   // if it is not the cluster's
}

// DSN is the administrator's connection string for the node.
func (n *Node) DSN() string { return n.DSNOf(certs.Admin) }

// DSNOf is a role's connection string for the node. A secure cluster has certificates only for the administrator and
// for client.AppRole.
func (n *Node) DSNOf(role string) string {
	security := "disable"
	if dir := n.cluster.certsDir(); n.cluster.config.Secure {
		security = fmt.Sprintf("verify-full&sslrootcert=%[1]s/ca.crt&sslcert=%[1]s/client.%[2]s.crt&sslkey=%[1]s/client.%[2]s.key", dir, role)
	}
	return "postgres://" + role + "@" + n.SQL.String() + "/regionfast?sslmode=" + security
}

// LogFile holds the output of all the node's processes.
func (n *Node) LogFile() string { return n.cluster.path(n, ".log") }

// DataDir is the node's data folder.
func (n *Node) DataDir() string { return n.cluster.path(n, ".data") }

// Start starts the node's process unless it is running, and does not wait for it to be ready.
func (n *Node) Start() error { return n.start(true) }

// StartAfterReboot is Start with the stamp page off, so the node cannot tell that its disk is current.
func (n *Node) StartAfterReboot() error { return n.start(false) }

// MoveAway makes the stopped node's later starts those on another machine. This one keeps its stamp page.
func (n *Node) MoveAway() error {
	witness := filepath.Join(n.cluster.witness, n.Name)
	return os.Rename(witness, witness+".former")
}

// MoveBack undoes MoveAway.
func (n *Node) MoveBack() error {
	witness := filepath.Join(n.cluster.witness, n.Name)
	if err := os.RemoveAll(witness); err != nil {
		return err
	}
	return os.Rename(witness+".former", witness)
}

// SetFlags adds flags to the command line of the node's later starts, in place of any added before.
func (n *Node) SetFlags(flags ...string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.flags = flags
}

// SetBinary gives the node another binary for its later starts.
func (n *Node) SetBinary(path string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.binary = path
}

// Binary returns the path of the node's binary.
func (n *Node) Binary() string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return cmp.Or(n.binary, n.cluster.config.Binary)
}

func (n *Node) start(witnessed bool) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.running() {
		return nil
	}
	c := n.cluster
	witness := filepath.Join(c.witness, n.Name)
	if !witnessed {
		if err := os.RemoveAll(witness); err != nil { // as a reboot would
			return err
		}
		witness = "off"
	} else if err := os.MkdirAll(witness, 0o700); err != nil {
		return err
	}
	if n.process == nil {
		if err := n.SetClockOffset(0); err != nil {
			return err
		}
	}
	log, err := os.OpenFile(n.LogFile(), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(cmp.Or(n.binary, c.config.Binary), "start", c.security(), "--data", n.DataDir(), "--region", n.Region.String(),
		"--listen", n.Listen.String(), "--advertise", n.Advertise.String(),
		"--sql", n.SQL.String(), "--http", n.HTTP.String(), "--join", c.join)
	if c.config.Memory != "" {
		cmd.Args = append(cmd.Args, "--memory", c.config.Memory)
	}
	if c.config.NearWitnesses {
		cmd.Args = append(cmd.Args, "--witness-in-another-region=false")
	}
	cmd.Args = append(cmd.Args, n.flags...)
	cmd.Env = append(os.Environ(), "REGIONFAST_WITNESS_DIR="+witness, "REGIONFAST_WALL_CLOCK_OFFSET_FILE="+c.path(n, ".clock"))
	cmd.Env = append(cmd.Env, c.config.Env...)
	if c.config.OwnMachines && proc.CheckBootIDs() == nil {
		if err := proc.GiveBootID(cmd, c.path(n, ".boot-id")); err != nil {
			return err
		}
	}
	cmd.Stdout = log
	cmd.Stderr = log
	n.noteCrash()
	p, err := proc.StartOn(n.cores, cmd)
	if err != nil {
		return fmt.Errorf("starting node %s: %w", n.Name, err)
	}
	if n.process != nil {
		n.pastCPU += n.process.Usage().CPU
	}
	n.process = p
	n.stopping = false
	n.paused = false
	return nil
}

func (n *Node) running() bool { return n.process != nil && n.process.Running() }

// Running reports whether the node has a process, paused or not.
func (n *Node) Running() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.running()
}

// Paused reports whether the node has a process that is frozen.
func (n *Node) Paused() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.running() && n.paused
}

// signal returns the process that it signalled, or nil if none was running.
func (n *Node) signal(s syscall.Signal) *proc.Process {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.running() {
		return nil
	}
	n.stopping = n.stopping || s == syscall.SIGKILL || s == syscall.SIGTERM
	n.paused = s == syscall.SIGSTOP
	n.process.Signal(s)
	return n.process
}

// Kill kills the nodes at the same moment, and waits until they are gone.
func Kill(nodes ...*Node) {
	var dying []*proc.Process
	for _, n := range nodes {
		if p := n.signal(syscall.SIGKILL); p != nil {
			dying = append(dying, p)
		}
	}
	for _, p := range dying {
		<-p.Exited()
	}
}

// Kill kills the node and waits until it is gone.
func (n *Node) Kill() { Kill(n) }

// Term asks the node to hand over and exit, and waits. If ctx ends first, it kills the node and fails.
func (n *Node) Term(ctx context.Context) error {
	n.Resume()
	p := n.signal(syscall.SIGTERM)
	if p == nil {
		return nil
	}
	select {
	case <-p.Exited():
		if p.Status().ExitCode() > 0 {
			return n.describeEnd(p)
		}
		return nil
	case <-ctx.Done():
		p.Kill()
		return fmt.Errorf("node %s did not exit on SIGTERM: %w", n.Name, ctx.Err())
	}
}

// Pause freezes the node's process.
func (n *Node) Pause() { n.signal(syscall.SIGSTOP) }

// Resume wakes it again.
func (n *Node) Resume() { n.signal(syscall.SIGCONT) }

// SetClockOffset moves the node's wall clock away from the machine's. It lasts through restarts.
func (n *Node) SetClockOffset(offset time.Duration) error {
	file := n.cluster.path(n, ".clock")
	if err := os.WriteFile(file+".new", []byte(offset.String()), 0o644); err != nil {
		return err
	}
	return os.Rename(file+".new", file) // so that the node never reads half of it
}

// Usage is the CPU time of all the node's processes so far, and the memory of the present one.
func (n *Node) Usage() proc.Usage {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil {
		return proc.Usage{}
	}
	return n.process.Usage().Plus(proc.Usage{CPU: n.pastCPU})
}

// Activity is what the node's present process has asked of the kernel.
func (n *Node) Activity() (proc.Activity, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.running() {
		return proc.Activity{}, fmt.Errorf("node %s is not running", n.Name)
	}
	return n.process.Activity()
}

// Crashed returns an error if the node has ever ended unasked.
func (n *Node) Crashed() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.noteCrash()
	return n.crash
}

// MayExit says whether the node may end unasked without that being a crash, as it should on finding
// its disk damaged.
func (n *Node) MayExit(may bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.noteCrash()
	n.stopping = n.stopping || !n.running()
	n.mayExit = may
}

func (n *Node) noteCrash() {
	if n.crash == nil && n.process != nil && !n.process.Running() && !n.stopping && !n.mayExit {
		n.crash = n.describeEnd(n.process)
	}
}

// describeEnd quotes the log from the last panic, or else its end.
func (n *Node) describeEnd(p *proc.Process) error {
	const quoted = 25
	log, _ := os.ReadFile(n.LogFile()) // without it the message is just shorter
	start := max(bytes.LastIndex(log, []byte("\npanic: ")), bytes.LastIndex(log, []byte("\nfatal error: ")))
	lines := strings.Split(strings.TrimSpace(string(log[start+1:])), "\n")
	if start >= 0 {
		lines = lines[:min(len(lines), quoted)]
	} else {
		lines = lines[max(0, len(lines)-quoted):]
	}
	return fmt.Errorf("node %s ended (%v); from %s:\n\t%s", n.Name, p.Status(), n.LogFile(), strings.Join(lines, "\n\t"))
}
