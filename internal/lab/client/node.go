package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// node is the connections to one endpoint, and what the clients think of it.
type node struct {
	Endpoint
	index  int
	fleet  *Fleet
	config *pgconn.Config
	busy   chan struct{} // a token for each connection that is lent out
	dials  chan struct{} // a token for each that is being opened

	shunned  atomic.Bool
	answered atomic.Int64 // when an attempt last succeeded, since Fleet.started

	mu   sync.Mutex
	idle []*Conn // a stack, so that the same few stay hot
}

// try runs one attempt on one of the node's connections.
func (n *node) try(distance time.Duration, attempt func(*Conn) error) error {
	c, err := n.borrow()
	if err != nil {
		return err
	}
	c.distance = distance
	c.patience = n.fleet.config.Patience
	if err = attempt(c); c.inBlock && !c.broken {
		go func() { // the client has its answer, and does not wait for this
			c.rollBack()
			n.giveBack(c)
		}()
	} else {
		n.giveBack(c)
	}
	return err
}

func (n *node) borrow() (*Conn, error) {
	if !n.await(n.busy) {
		return nil, errNoConnection
	}
	c, err := n.idleOrNew()
	if err != nil {
		<-n.busy
	}
	return c, err
}

// await puts a token in, unless there is no room for as long as Config.Patience.
func (n *node) await(tokens chan struct{}) bool {
	select {
	case tokens <- struct{}{}:
		return true
	default:
	}
	n.fleet.poolWaits.Add(1)
	select {
	case tokens <- struct{}{}:
		return true
	case <-time.After(n.fleet.config.Patience):
		return false
	}
}

func (n *node) idleOrNew() (*Conn, error) {
	if c := n.takeIdle(); c != nil {
		return c, nil
	}
	if !n.await(n.dials) {
		return nil, errNoConnection
	}
	defer func() { <-n.dials }()
	if c := n.takeIdle(); c != nil { // it came back meanwhile
		return c, nil
	}
	n.fleet.coldDials.Add(1)
	ctx, cancel := context.WithTimeout(context.Background(), Silence)
	defer cancel()
	return dial(ctx, n.config, n.fleet.config.Statements)
}

func (n *node) takeIdle() (c *Conn) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if last := len(n.idle) - 1; last >= 0 {
		c = n.idle[last]
		n.idle = n.idle[:last]
	}
	return c
}

func (n *node) giveBack(c *Conn) {
	n.keep(c)
	<-n.busy
}

// keep puts a connection among the idle ones, or closes it. Closing is a system call, and under TLS a write, so it is
// done without the lock, which every request to this node needs.
func (n *node) keep(c *Conn) {
	n.mu.Lock()
	usable := !c.broken && !n.fleet.closed.Load()
	if usable {
		n.idle = append(n.idle, c)
	}
	n.mu.Unlock()
	if !usable {
		c.close()
	}
}

func (n *node) open() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return len(n.idle) + len(n.busy)
}

func (n *node) dropIdle() {
	n.mu.Lock()
	idle := n.idle
	n.idle = nil
	n.mu.Unlock()
	for _, c := range idle {
		c.close()
	}
}

// blame shuns the node if it is gone, or answers nobody. A node that is slow only for the ranges of
// a lost region keeps its clients.
func (n *node) blame(err error) {
	gone := Code(err) == "" && !silent(err) && err != errNoConnection || Code(err) == "57P01"
	if !gone && time.Since(n.fleet.started)-time.Duration(n.answered.Load()) < Silence/2 {
		return
	}
	if !n.shunned.Swap(true) {
		if gone {
			n.dropIdle()
		}
		go n.awaitRecovery()
	}
}

func (n *node) awaitRecovery() {
	probe := func(c *Conn) error { return n.fleet.config.Probe(c, n.Region) }
	for !n.fleet.closed.Load() && n.try(0, probe) != nil {
		time.Sleep(probeInterval)
	}
	n.shunned.Store(false)
}
