package node

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"regionfast/internal/cluster/placement"
)

// This file finds out in how many regions nodes wait for init: see forming.go. A waiting node calls only the addresses
// in its own --join, so the founder may never have heard of it. But it will join if one of those does. So the founder
// asks its own seeds who has called them, and then asks those callers the same.

const (
	// censusTimeout keeps the census well within claimFor.
	censusTimeout = 4 * time.Second
	// maxCensusCalls is how many nodes are asked at once.
	maxCensusCalls = 64
	// callersWait is long enough for a waiting node to call a seed that has only just started.
	callersWait = maxRetry + 500*time.Millisecond
)

// A waiter is a node that has called this one because it waits to join.
type waiter struct {
	Region  string
	Address string // empty if it is of an older release
}

func (c *candidate) noteWaiter(w waiter) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if w.Region != "" {
		c.waiters[w] = time.Now()
	}
}

// stillWaiting returns those that have called lately.
func (c *candidate) stillWaiting() []waiter {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.waiters, func(_ waiter, heard time.Time) bool { return time.Since(heard) > probeHold+probeTimeout })
	return slices.Collect(maps.Keys(c.waiters))
}

// countRegions returns in how many regions there are nodes that would join a cluster that this node founds.
func (n *node) countRegions(ctx context.Context) int {
	ctx, cancel := context.WithTimeout(ctx, censusTimeout)
	defer cancel()
	regions := map[string]bool{n.self.Region: true}
	if n.takeCensus(ctx, regions) > 0 && len(regions) < fewestRegions && sleep(ctx, callersWait) {
		n.takeCensus(ctx, regions)
	}
	return len(regions)
}

// takeCensus adds to some regions, and returns how many other nodes it has learned of.
func (n *node) takeCensus(ctx context.Context, regions map[string]bool) (others int) {
	var mu sync.Mutex
	var unasked []string
	seen := map[string]bool{"": true, n.self.Address: true}
	note := func(waiters []waiter) {
		mu.Lock()
		defer mu.Unlock()
		for _, w := range waiters {
			regions[w.Region] = true
			if !seen[w.Address] {
				seen[w.Address] = true
				unasked = append(unasked, w.Address)
				others++
			}
		}
	}
	note(n.candidate.stillWaiting())
	// Once there are enough regions to make init wait, the rest are not worth a call to every node.
	for round := 0; len(unasked) > 0 && (round == 0 || len(regions) < fewestRegions); round++ {
		if len(regions) >= placement.Copies {
			break
		}
		addresses := unasked
		unasked = nil
		slots := make(chan struct{}, maxCensusCalls)
		var wg sync.WaitGroup
		for _, address := range addresses {
			slots <- struct{}{}
			wg.Go(func() {
				defer func() { <-slots }()
				if reply, err := n.probe(ctx, address, probeRequest{Census: true}); err == nil {
					note(reply.Waiters)
				}
			})
		}
		wg.Wait()
	}
	return others
}
