package core

import (
	"slices"
	"sync/atomic"
	"time"

	"regionfast/internal/base/host"
	"regionfast/internal/cluster/clock"
	"regionfast/internal/cluster/placement"
	"regionfast/internal/kv/admission"
	"regionfast/internal/kv/rpc"
)

// This file decides when commits have attestations, and keeps a range for those at each witness. That only saves time:
// a commit without them waits for a round of witnesses. They are two more records, so they are for idle cores.

const (
	// Witnesses that are nearer than farWitness cost less to wait for.
	farWitness = 10 * time.Millisecond
	// A node does without attestations from when it uses attestsUpTo of its cores until it uses less than attestsFrom.
	attestsFrom, attestsUpTo = 0.3, 0.6
	attestersCPUEvery        = 500 * time.Millisecond
	// It does without a pair for attestersRest after that has been missed, or for restsPerWait times its wait for that.
	attestersRest, restsPerWait = time.Second, 5
	// homeSpreadsIn is how long the directory takes to hear of a new home.
	homeSpreadsIn = 200 * time.Millisecond
	// A home goes wrong only if a request is overtaken by a move of the seat.
	reviewHomesEvery = 10 * time.Minute
)

// attesters implements commit.Attesters.
type attesters struct {
	c             *Core
	nodesAreApart atomic.Bool // no region has two that are live
	busy          atomic.Bool
	restsUntil    [clock.Seats][clock.Seats]atomic.Int64 // see restOf
	homing        [clock.Seats]atomic.Bool               // the seat's range is being given a home

	used, offered, sampledAt time.Duration         // for sampleCPU
	kept                     [clock.Seats]keptHome // for keepRanges
}

// keptHome says when a seat's range was last seen to have the right home.
type keptHome struct {
	region string
	at     time.Duration
}

func (a *attesters) Choose(exact bool) (pair [2]rpc.Attestation, found bool) {
	c := a.c
	if a.busy.Load() && !exact || c.grantor.Delay() > admission.TargetDelay/2 {
		return pair, false
	}
	pair, found = a.nearestThatLead()
	resting := c.cfg.Host.Now() < time.Duration(a.restOf(pair).Load())
	return pair, found && !resting && a.isWell(pair[0]) && a.isWell(pair[1])
}

// nearestThatLead passes over a witness that does not lead its range. One that has been away is heard again long before it
// has caught up, and commits would meanwhile take a trip more than they did without it.
func (a *attesters) nearestThatLead() (pair [2]rpc.Attestation, found bool) {
	var passedOver [clock.Seats]bool
	for {
		pair, found = a.wanted(passedOver)
		if !found {
			return pair, false
		}
		i := slices.IndexFunc(pair[:], func(at rpc.Attestation) bool { return !a.leads(at) })
		if i < 0 {
			return pair, true
		}
		passedOver[pair[i].Seat] = true
	}
}

// wanted returns the attestations that would save this node time.
func (a *attesters) wanted(passedOver [clock.Seats]bool) (pair [2]rpc.Attestation, found bool) {
	if !a.nodesAreApart.Load() || a.c.cfg.ClocksNeverStop {
		return pair, false
	}
	witnesses, found := a.c.clock.Attesters(passedOver)
	for i, w := range witnesses {
		pair[i] = rpc.Attestation{Seat: uint8(w.Seat), Witness: w.Process, SharesMachine: w.SharesMachine}
	}
	return pair, found && witnesses[1].RoundTrip >= farWitness
}

func (a *attesters) survey(nodes []placement.Node) {
	regions := map[string]bool{}
	live := 0
	for _, n := range nodes {
		if n.Live {
			regions[n.Region] = true
			live++
		}
	}
	a.nodesAreApart.Store(live == len(regions))
}

// restOf returns until when a pair is not asked. The pair that replaces a dead witness does not rest for its sake.
func (a *attesters) restOf(pair [2]rpc.Attestation) *atomic.Int64 {
	return &a.restsUntil[min(pair[0].Seat, pair[1].Seat)][max(pair[0].Seat, pair[1].Seat)]
}

func (a *attesters) Missed(pair [2]rpc.Attestation, after time.Duration) {
	until := a.c.cfg.Host.Now() + max(attestersRest, restsPerWait*after)
	rest := a.restOf(pair)
	rest.Store(max(rest.Load(), int64(until))) // a race only shortens the rest
}

func (a *attesters) isWell(at rpc.Attestation) bool {
	c := a.c
	node := c.cluster.Load().Node(at.Witness.Node)
	peer := c.liveness.View().Peers[at.Witness.Node]
	return node.Fit && peer.Live && !peer.Overdue && peer.Gossip.Health.Measures.Queueing <= admission.TargetDelay/2
}

func (a *attesters) leads(at rpc.Attestation) bool {
	entry := a.c.router.RangeOf(at.Key())
	return entry != nil && entry.Leased && entry.Publisher == at.Witness
}

// keepRanges sees to it that the ranges of this node's witnesses have their homes there.
func (a *attesters) keepRanges() {
	pair, found := a.wanted([clock.Seats]bool{})
	if !found {
		return
	}
	now := a.c.cfg.Host.Now()
	for _, at := range pair {
		region := a.c.regionOf(at.Witness.Node)
		entry := a.c.router.RangeOf(at.Key())
		switch kept := &a.kept[at.Seat]; {
		case entry == nil || kept.region == region && now < kept.at+reviewHomesEvery:
		case entry.Home == region && entry.Span == rpc.AttestationSpan(at.Seat):
			*kept = keptHome{region, now}
		case a.homing[at.Seat].CompareAndSwap(false, true):
			a.c.cfg.Host.Go(func() { a.home(at.Seat, region) })
		}
	}
}

func (a *attesters) home(seat uint8, region string) {
	defer a.homing[seat].Store(false)
	_ = a.c.Cluster().SetHome(a.c.life, rpc.AttestationSpan(seat), region) // a later commit asks again
	_ = host.Sleep(a.c.life, a.c.cfg.Host, homeSpreadsIn)
}

func (a *attesters) sampleCPU() {
	cfg := &a.c.cfg
	used, offered := cfg.CPUSupply()
	now := cfg.Host.Now()
	supply := float64(now-a.sampledAt) * cfg.Scheduler.Cores()
	if a.c.grantor.Delay() > admission.TargetDelay/2 { // other programs may have the rest of its cores
		supply = float64(offered - a.offered)
	}
	share := float64(used-a.used) / max(supply, 1)
	a.used = used
	a.offered = offered
	a.sampledAt = now
	a.busy.Store(share >= attestsUpTo || share >= attestsFrom && a.busy.Load())
}
