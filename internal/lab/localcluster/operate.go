package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"regionfast/internal/lab/client"
	"regionfast/internal/network/certs"
)

func (c *Cluster) certsDir() string { return filepath.Join(c.Dir, "certs") }

// security is the flag that every command of this cluster is given.
func (c *Cluster) security() string {
	if c.config.Secure {
		return "--certs=" + c.certsDir()
	}
	return "--insecure"
}

// makeCerts makes one certificate for all the nodes, and one each for the administrator and the application.
func (c *Cluster) makeCerts(ctx context.Context) error {
	if !c.config.Secure {
		return nil
	}
	node := []string{"cert", "node", "--ca", c.certsDir()}
	for _, n := range c.Nodes {
		node = append(node, n.SQL.Addr().String())
	}
	clientCert := func(role string) []string { return []string{"cert", "client", role, "--ca", c.certsDir()} }
	for _, args := range [][]string{{"cert", "ca"}, node, clientCert(certs.Admin), clientCert(client.AppRole)} {
		if _, err := c.run(ctx, args...); err != nil {
			return err
		}
	}
	return nil
}

// Operate runs an operator's command, such as "backup", against the first node, and returns what it printed.
func (c *Cluster) Operate(ctx context.Context, args ...string) (string, error) {
	return c.run(ctx, append(args, "--host", c.Nodes[0].Listen.String())...)
}

// Operate runs an operator's command on the node's machine: with its binary, and against it.
func (n *Node) Operate(ctx context.Context, args ...string) (string, error) {
	return n.cluster.runBinary(ctx, n.Binary(), append(args, "--host", n.Listen.String(), n.cluster.security())...)
}

// Drain runs 'node drain', and repeats it as the manual says. A node refuses that just after a range has split.
func (n *Node) Drain(ctx context.Context) error {
	const tries = 5 // a second apart
	for try := 1; ; try++ {
		if _, err := n.Operate(ctx, "node", "drain"); err == nil || try == tries || ctx.Err() != nil {
			return err
		}
		time.Sleep(time.Second)
	}
}

// IsAdvisedToUnmount reports whether the node's status says that ranges wait for folders under mounted disks.
func (n *Node) IsAdvisedToUnmount(ctx context.Context) bool {
	out, err := n.cluster.run(ctx, "status", "--host", n.Listen.String())
	said := strings.Join(strings.Fields(fmt.Sprint(out, err)), " ")
	return strings.Contains(said, "unmount it and start the node again")
}

// Decommission removes nodes for good, as an operator would, and returns once they are empty.
func (c *Cluster) Decommission(ctx context.Context, nodes ...*Node) error {
	conn, err := pgx.Connect(ctx, c.Nodes[0].DSN())
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	args := []string{"node", "decommission"}
	for _, n := range nodes {
		const query = "SELECT node_id::text FROM regionfast.nodes WHERE advertise_address = $1"
		var id string
		if err := conn.QueryRow(ctx, query, n.Advertise.String()).Scan(&id); err != nil {
			return fmt.Errorf("finding the id of node %s: %w", n.Name, err)
		}
		args = append(args, id)
		n.MayExit(true)
	}
	_, err = c.Operate(ctx, args...)
	return err
}

func (c *Cluster) run(ctx context.Context, args ...string) (string, error) {
	return c.RunOffline(ctx, append(args, c.security())...)
}

// RunOffline runs a command that needs no node, such as "backup list", and returns what it printed.
func (c *Cluster) RunOffline(ctx context.Context, args ...string) (string, error) {
	return c.runBinary(ctx, c.config.Binary, args...)
}

func (c *Cluster) runBinary(ctx context.Context, binary string, args ...string) (string, error) {
	out, err := exec.CommandContext(ctx, binary, args...).CombinedOutput()
	if err != nil {
		return "", errors.Join(fmt.Errorf("%s: %w: %s", args[0], err, out), c.Crashed())
	}
	return string(out), nil
}
