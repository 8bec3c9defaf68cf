package client

import (
	"sync/atomic"
	"time"
)

// node is one endpoint, and what the clients think of it.
type node struct {
	Endpoint
	index int
	fleet *Fleet
	pool  *pool

	shunned  atomic.Bool
	answered atomic.Int64 // when an attempt last succeeded, since Fleet.started
}

// try runs one attempt on one of the node's connections.
func (n *node) try(distance time.Duration, attempt func(*Conn) error) error {
	c, err := n.pool.borrow()
	if err != nil {
		return err
	}
	c.distance = distance
	c.patience = n.fleet.config.Patience
	if err = attempt(c); c.inBlock && !c.broken {
		go func() { // the client has its answer, and does not wait for this
			c.rollBack()
			n.pool.giveBack(c)
		}()
	} else {
		n.pool.giveBack(c)
	}
	return err
}

// blame shuns the node if it is gone, or answers nobody. A node that is slow only for the ranges of
// a lost region keeps its clients.
func (n *node) blame(err error) {
	if !hungUp(err) && time.Since(n.fleet.started)-time.Duration(n.answered.Load()) < Silence/2 {
		return
	}
	if !n.shunned.Swap(true) {
		if hungUp(err) {
			n.pool.dropIdle()
		}
		go n.awaitRecovery()
	}
}

func (n *node) awaitRecovery() {
	defer n.shunned.Store(false)
	for !n.fleet.closed.Load() {
		err := n.try(0, func(c *Conn) error { return n.fleet.config.Probe(c, n.Region) })
		if err == nil {
			return
		}
		if hungUp(err) { // the node has probably closed the other idle connections too, and each would cost a probe
			n.pool.dropIdle()
		}
		time.Sleep(probeInterval)
	}
}
