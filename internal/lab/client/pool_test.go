package client

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"regionfast/internal/check/faketime"
	"regionfast/internal/lab/wan"
)

// slowNode makes pools whose connections take a while to open, and lead nowhere.
type slowNode struct {
	takes time.Duration
	dials atomic.Int64
}

func (n *slowNode) pool(limit int) *pool {
	return &pool{dial: n.dial, limit: limit, maxDials: 100, patience: Silence, counts: new(poolCounts)}
}

func (n *slowNode) dial(ctx context.Context) (*Conn, error) {
	n.dials.Add(1)
	select {
	case <-time.After(n.takes):
		socket, _ := net.Pipe()
		return &Conn{socket: socket}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func idle(p *pool) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.idle)
}

func mustBorrow(t *testing.T, p *pool) *Conn {
	t.Helper()
	c, err := p.borrow()
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestARequestThatDialsTakesAConnectionThatComesFree(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		server := &slowNode{takes: 800 * time.Millisecond}
		p := server.pool(10)
		first := mustBorrow(t, p)
		time.AfterFunc(50*time.Millisecond, func() { p.giveBack(first) })
		if second := mustBorrow(t, p); second != first {
			t.Error("the request waited for its own dial")
		}
		time.Sleep(Silence)
		if idle(p) != 1 || server.dials.Load() != 2 {
			t.Errorf("%d dials left %d idle connections, but the second dial's should be kept", server.dials.Load(), idle(p))
		}
	})
}

func TestEveryWaitingRequestGetsADialUpToTheLimit(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		const requests, limit = 30, 20
		server := &slowNode{takes: 100 * time.Millisecond}
		p := server.pool(limit)
		var refused atomic.Int64
		for range requests {
			go func() {
				if _, err := p.borrow(); errors.Is(err, errNoConnection) {
					refused.Add(1)
				}
			}()
		}
		time.Sleep(2 * Silence)
		if server.dials.Load() != limit || refused.Load() != requests-limit {
			t.Errorf("%d dials, and %d requests were refused", server.dials.Load(), refused.Load())
		}
	})
}

func TestASilentNodeFailsARequestAfterASecondHoweverPatientItIs(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		for _, patience := range []time.Duration{Silence, time.Minute} {
			p := (&slowNode{takes: time.Hour}).pool(10)
			p.patience = patience
			began := time.Now()
			if _, err := p.borrow(); !silent(err) || time.Since(began) != Silence {
				t.Errorf("with a patience of %v, got %v after %v", patience, err, time.Since(began))
			}
		}
		time.Sleep(2 * Silence) // for the dials to end
	})
}

func TestAFixedPoolReplacesBrokenConnectionsAheadOfNeed(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		const size = 40
		for _, fixed := range []bool{false, true} {
			p := (&slowNode{takes: time.Millisecond}).pool(size)
			p.fixed = fixed
			p.giveBack(mustBorrow(t, p))
			time.Sleep(Silence)
			p.dropIdle()
			p.giveBack(mustBorrow(t, p))
			time.Sleep(Silence)
			if want := map[bool]int{false: 1, true: size}[fixed]; idle(p) != want {
				t.Errorf("fixed: %v: %d connections are open, want %d", fixed, idle(p), want)
			}
		}
	})
}

// fleetOf returns a fleet of so many nodes in us-east, which it never dials unless it is asked to.
func fleetOf(t *testing.T, nodes int, probe func(*Conn, wan.Region) error) *Fleet {
	config := Config{Connections: 1000 * nodes, Probe: probe}
	for range nodes {
		config.Endpoints = append(config.Endpoints, Endpoint{Region: wan.USEast, DSN: "postgres://127.0.0.1:1"})
	}
	fleet, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	return fleet
}

func TestTheOtherNodesDivideAShunnedNodesShare(t *testing.T) {
	const requests = 30_000 // a share's standard deviation is 82, and one neighbour taking all would be 5,000 over
	fleet := fleetOf(t, 4, nil)
	fleet.nodes[1].shunned.Store(true)
	var shares [4]int
	for range requests {
		shares[fleet.choose(wan.USEast, none).index]++
	}
	if shares[1] > 0 || max(shares[0], shares[2], shares[3]) > requests/3+1000 {
		t.Errorf("the shares are %v", shares)
	}
}

func TestARecoveredNodeIsUsedAfterTwoProbesHoweverManyConnectionsDied(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		dead := map[*Conn]bool{}
		probes := 0
		fleet := fleetOf(t, 1, func(c *Conn, _ wan.Region) error {
			probes++
			c.broken = dead[c]
			if c.broken {
				return io.EOF
			}
			return nil
		})
		n := fleet.nodes[0]
		n.pool.dial = new(slowNode).dial
		if err := fleet.Warm(t.Context(), wan.USEast, 300); err != nil {
			t.Fatal(err)
		}
		for _, c := range n.pool.idle {
			dead[c] = true
		}
		n.shunned.Store(true)
		n.awaitRecovery()
		if len(dead) < 300 || probes != 2 || n.shunned.Load() {
			t.Errorf("with %d dead connections it took %d probes", len(dead), probes)
		}
	})
}
