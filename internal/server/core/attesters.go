package core

import (
	"slices"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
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
	far           atomic.Pointer[farRange]               // or nil

	used, offered, sampledAt time.Duration         // for sampleCPU
	kept                     [clock.Seats]keptHome // for keepRanges
}

// A farRange is where this node's commits are attested, if it has neighbours. Each bucket has its own, on its own nodes. So
// no node attests for a whole region, and the messages ride in frames that are sent anyway. Whoever leads it is the witness.
type farRange struct {
	seat   uint8 // see rpc.Attestation
	key    base.Key
	region string
}

// keptHome says when a seat's range was last seen to have the right home.
type keptHome struct {
	seat   uint8
	region string
	at     time.Duration
}

func (a *attesters) Choose(exact bool) (pair [2]rpc.Attestation, found bool) {
	c := a.c
	if a.busy.Load() && !exact || c.grantor.Delay() > admission.TargetDelay/2 {
		return pair, false
	}
	pair, found = a.nearestThatLead()
	return pair, found && !a.rests(pair) && a.isWell(pair[0]) && a.isWell(pair[1])
}

func (a *attesters) ChooseFar() (at rpc.Attestation, found bool) {
	c := a.c
	far := a.far.Load()
	if far == nil || a.busy.Load() || c.grantor.Delay() > admission.TargetDelay/2 {
		return at, false
	}
	entry := c.router.RangeOf(far.key)
	if entry == nil || !entry.Leased || c.cluster.Load().Node(entry.Publisher.Node).Region != far.region {
		return at, false
	}
	at = rpc.Attestation{Seat: far.seat, Witness: entry.Publisher}
	isItsOwn := entry.Span.Start >= rpc.FirstAttestationKey // a range with rows may be busy, or be one of the commit's
	return at, isItsOwn && !a.rests([2]rpc.Attestation{at, at}) && a.isWell(at) && c.running(at.Witness)
}

func (a *attesters) rests(pair [2]rpc.Attestation) bool {
	return a.c.cfg.Host.Now() < time.Duration(a.restOf(pair).Load())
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
	one, other := rpc.ClockSeatOf(pair[0].Seat), rpc.ClockSeatOf(pair[1].Seat)
	return &a.restsUntil[min(one, other)][max(one, other)]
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
	if pair, found := a.wanted([clock.Seats]bool{}); found {
		for _, at := range pair {
			a.keepHome(at.Seat, a.c.regionOf(at.Witness.Node))
		}
	}
	far := a.wantedFarRange()
	a.far.Store(far)
	if far != nil {
		a.keepHome(far.seat, far.region)
	}
}

// wantedFarRange returns nil unless a far attestation would save this node time.
func (a *attesters) wantedFarRange() *farRange {
	c := a.c
	clockSeat, there, found := c.clock.FarAttesterSeat()
	if !found {
		return nil
	}
	seat := rpc.SeatOfBucket(clockSeat, c.cluster.Load().Node(c.cfg.Self.Node).Bucket)
	return &farRange{seat, rpc.AttestationSpan(seat).Start, c.regionOf(there)}
}

func (a *attesters) keepHome(seat uint8, region string) {
	now := a.c.cfg.Host.Now()
	span := rpc.AttestationSpan(seat)
	entry := a.c.router.RangeOf(span.Start)
	switch kept := &a.kept[rpc.ClockSeatOf(seat)]; {
	case entry == nil || kept.seat == seat && kept.region == region && now < kept.at+reviewHomesEvery:
	case entry.Home == region && entry.Span == span:
		*kept = keptHome{seat, region, now}
	case a.homing[rpc.ClockSeatOf(seat)].CompareAndSwap(false, true):
		a.c.cfg.Host.Go(func() { a.home(seat, region) })
	}
}

func (a *attesters) home(seat uint8, region string) {
	defer a.homing[rpc.ClockSeatOf(seat)].Store(false)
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
