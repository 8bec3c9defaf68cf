package health

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"regionfast/internal/base"
)

// journal/sick-nodes.md has the reasons for these.
const (
	// The floors of the gauges. Admission control holds a full node's queues at 20 ms, so the CPU's must be lower.
	// A link that live traffic fills queues for some 250 ms, and would fill for the next leaseholder too.
	toleratedSync, toleratedQueueing, toleratedNetwork = 20 * time.Millisecond, 5 * time.Millisecond, 500 * time.Millisecond

	// A condition ends once its gauge has been normal for a probation. Giving up leases may be all that made it
	// normal, so the probation doubles each time that the condition returns within relapseWithin.
	firstProbation, longestProbation = 3 * time.Second, 10 * time.Minute
	relapseWithin                    = 30 * time.Second
	// A supply of CPU does not depend on the leases, so a relapse there is the host's doing. Hosts change within a minute.
	longestProbationOfSupply = 12 * time.Second

	// trialEvery spaces the trials of the CPU, each of which takes it from the node's other work for a moment.
	trialEvery = 10 * time.Second
)

// judge turns readings into conditions. It has no I/O and no clock.
type judge struct {
	sync, queueing, network gauge
	cpu                     gauge // of CPU time used in a second, which is no delay
	supply                  supply

	// unqueuedCPU is the most CPU that the node has lately used with no queue, and so has shown that it could get.
	unqueuedCPU time.Duration
	// starvedCPU is the CPU that it got when it was found short of it.
	starvedCPU time.Duration
	choked     bool          // it has just been found to get too little even to transfer its leases
	triedAt    time.Duration // when the CPU was last tried, or found short

	// mayShedClients says that the node can still lighten its load without giving up leases. It then only notes a
	// shortage, unless that is too deep for the clients to make up.
	mayShedClients bool
	shortage       bool // in the last round
	// showedInSupply says that the shortage did, so that its end will too.
	showedInSupply bool

	// peersStrainedUntil is when the peers may next be taken to have room for this node's work: see lookAtPeers.
	peersStrainedUntil time.Duration

	findings [kinds]finding
}

// finding is the history of one kind of condition.
type finding struct {
	detail    string        // empty unless the node has the condition
	normalFor time.Duration // how long the evidence has been gone
	probation time.Duration
	endedAt   time.Duration // when the node last ceased to have it, or zero
}

func (f *finding) present() bool { return f.detail != "" }

func (f *finding) begin(now time.Duration, format string, args ...any) {
	f.normalFor = 0
	if f.present() {
		return
	}
	f.detail = fmt.Sprintf(format, args...)
	if f.endedAt != 0 && now-f.endedAt < relapseWithin {
		f.probation = min(2*f.probation, longestProbation)
	} else {
		f.probation = firstProbation
	}
}

// served counts a round of the probation, or starts it again, and reports whether it is over.
func (f *finding) served(normal bool) bool {
	if !f.present() || !normal {
		f.normalFor = 0
		return false
	}
	f.normalFor += round
	return f.normalFor >= f.probation
}

func (f *finding) end(now time.Duration) { f.detail, f.endedAt = "", now }

func newJudge() *judge {
	return &judge{
		sync:     gauge{tolerated: toleratedSync},
		queueing: gauge{tolerated: toleratedQueueing},
		network:  gauge{tolerated: toleratedNetwork},
	}
}

// read takes one round's readings. A task that times a sync or a probe also waits for a core, a few times over, and
// that must not make a busy node's disk or network look slow.
func (j *judge) read(m Measures) {
	const waitsForACore = 4
	forACore := waitsForACore * max(m.Queueing, j.queueing.published())
	j.sync.add(max(m.Sync-forACore, 0))
	j.queueing.add(m.Queueing)
	j.network.add(max(m.Network-forACore, 0))
	j.cpu.add(m.CPU)
	j.supply.read(m.Supply)
	j.unqueuedCPU -= j.unqueuedCPU / 1000 // it halves in six minutes
	if j.queueing.published() < toleratedQueueing {
		j.unqueuedCPU = max(j.unqueuedCPU, j.cpu.persistent())
	}
}

func (j *judge) measures() Measures {
	return Measures{
		Sync:     j.sync.published(),
		Queueing: j.queueing.published(),
		Network:  j.network.published(),
		CPU:      j.cpuUsed(),
		Supply:   j.supply.published(),
	}
}

func (j *judge) cpuUsed() time.Duration { return j.cpu.sorted()[window/2] }

// compare begins and ends conditions, given the peers' typical measures. canGet tries whether the node can now get
// so much CPU time a second.
func (j *judge) compare(now time.Duration, peers Measures, canGet func(cpu time.Duration) bool) {
	j.compareDelay(now, SlowDisk, &j.sync, peers.Sync, "its syncs take %v, and its peers' %v")
	j.compareDelay(now, SlowNetwork, &j.network, peers.Network, "its replication traffic waits %v, and its peers' %v")
	j.compareLinks(now, peers.Network)
	j.compareCPU(now, peers, canGet)
}

func (j *judge) compareDelay(now time.Duration, kind Kind, g *gauge, peers time.Duration, format string) {
	f := &j.findings[kind]
	if g.slow(peers) {
		f.begin(now, format, rounded(g.persistent()), rounded(peers))
	} else if f.served(g.normal(peers)) {
		f.end(now)
	}
}

// compareLinks needs no window, as the latest reading already stands for seconds of silence. Nor has it a probation
// of its own: CannotReplicate costs the node its peers' support, and SlowNetwork is enough to keep leases away.
func (j *judge) compareLinks(now, peers time.Duration) {
	f := &j.findings[CannotReplicate]
	if silence := j.network.latest(); silence >= brokenAfter && silence > j.network.limit(peers) {
		f.begin(now, "pings pass, but replication traffic to or from most of its peers does not")
		j.findings[SlowNetwork].begin(now, "its replication traffic has been stopped for %v or more", brokenAfter)
	} else if f.present() {
		f.end(now)
	}
}

// lookAtPeers notes whether the peers have any room. They have none if half of them are queueing or overloaded, or if
// a region's share of them is lost, and the rest have its work.
func (j *judge) lookAtPeers(now time.Duration, peers []Peer) {
	var lost, full int
	for _, peer := range peers {
		if !peer.Live {
			lost++
		} else if peer.Report.Has(Overloaded) || peer.Report.Measures.Queueing > 2*toleratedQueueing {
			full++
		}
	}
	if len(peers) > 0 && (6*lost >= len(peers) || 2*full >= len(peers)-lost) {
		j.peersStrainedUntil = now + window*round
	}
}

// starved tells a node that gets too little CPU from one that is given too much work, where its supply does not. Both
// queue, but the second uses more CPU than its peers, and than it did before. Its leases would overload whoever took them.
func (j *judge) starved(now time.Duration, peers Measures) bool {
	used := j.cpuUsed()
	if used == 0 || !j.queueing.slow(peers.Queueing) {
		return false
	}
	farLonger := j.queueing.persistent() > 3*j.queueing.limit(peers.Queueing)
	if farLonger && j.supply.isUnused(used) {
		return true
	}
	// Among nodes that are starved alike, one queues first. Moving its leases would be a second failover, onto nodes that
	// cannot take them. So then it must get far less than they do, or be all but stopped while they are not.
	if now < j.peersStrainedUntil && !j.findings[ShortOfCPU].present() {
		stopped := j.queueing.persistent() > hopelessQueueing/2 && peers.Queueing < toleratedQueueing
		return used < peers.CPU/2 || stopped && used < peers.CPU
	}
	getsLess := used < max(peers.CPU, j.unqueuedCPU)*3/4
	// A node that is kept off its cores for a part of the time may still get all its work done, only late. That takes
	// stronger evidence, since among nodes that are all nearly full, one is always the first to queue.
	getsItLate := used < peers.CPU*11/10 && farLonger
	return getsLess || getsItLate
}

func (j *judge) compareCPU(now time.Duration, peers Measures, canGet func(cpu time.Duration) bool) {
	f := &j.findings[ShortOfCPU]
	used := j.cpuUsed()
	j.supply.notePeers(peers)
	byItsSupply := j.supply.starves(&j.queueing, &j.cpu)
	j.shortage = byItsSupply || j.starved(now, peers)
	j.choked = byItsSupply && j.supply.isBelow(&j.cpu, hopelessTenths)
	switch {
	case !j.shortage:
		j.reviewRecovery(now, peers, canGet)
	case f.present():
		f.normalFor = 0
	case j.mayShedClients && !(byItsSupply && j.supply.isBeyondClients(&j.cpu)):
	case byItsSupply:
		j.noteStarved(now, j.supply.own.latest(), true)
		f.begin(now, "its work waits %v for a core, and its peers' %v; it can get %.2f cores, and they %.2f",
			rounded(j.queueing.latest()), rounded(peers.Queueing), j.starvedCPU.Seconds(), peers.Supply.Seconds())
		f.probation = min(f.probation, longestProbationOfSupply)
	default:
		j.noteStarved(now, used, false)
		f.begin(now, "its work waits %v for a core, and its peers' %v; it uses %.2f cores, and they %.2f",
			rounded(j.queueing.persistent()), rounded(peers.Queueing), used.Seconds(), peers.CPU.Seconds())
	}
}

func (j *judge) noteStarved(now, got time.Duration, showedInSupply bool) {
	j.starvedCPU = got
	j.triedAt = now
	j.showedInSupply = showedInSupply
}

// reviewRecovery ends the condition once the CPU is back. Without its leases a starved node has no queue either, so
// only its supply or a trial shows that. A trial asks for no more than a healthy node has, or it could never pass.
func (j *judge) reviewRecovery(now time.Duration, peers Measures, canGet func(cpu time.Duration) bool) {
	f := &j.findings[ShortOfCPU]
	enough := min(j.starvedCPU, max(peers.CPU, j.unqueuedCPU)) * 3 / 2
	if peers.Supply > 0 {
		enough = min(enough, peers.Supply*backPercent/100)
	}
	normal := j.queueing.normal(peers.Queueing) && !j.supply.wasShort(0) && j.supply.mayBeBack(enough)
	switch {
	case !f.served(normal):
	case j.showedInSupply && j.supply.isBack():
		f.end(now)
	case now-j.triedAt >= trialEvery:
		j.triedAt = now
		if canGet(enough) {
			f.end(now)
		}
	}
}

// seemsStarved reports whether one more round like the last would make the node sick at once.
func (j *judge) seemsStarved() bool {
	return !j.findings[ShortOfCPU].present() && j.queueing.latest() > shortQueueing &&
		j.supply.wasShort(0) && j.supply.isBelow(&j.cpu, deepTenths)
}

// wantsCPU returns the verdict of the last round.
func (j *judge) wantsCPU() want {
	switch {
	case j.findings[ShortOfCPU].present():
		return wantsMuch
	case j.shortage || j.supply.isUsedUp(&j.cpu):
		return wantsSome
	}
	return wantsNothing
}

func rounded(d time.Duration) time.Duration {
	if d < 10*time.Millisecond {
		return d.Round(100 * time.Microsecond)
	}
	return d.Round(time.Millisecond)
}

// typical returns the median of each of the peers' measures. Of an even number it takes the upper one, so that only
// a minority of the whole group can be far above it.
func typical(live []Peer) Measures {
	median := func(of func(Measures) time.Duration) time.Duration {
		values := make([]time.Duration, len(live))
		for i, peer := range live {
			values[i] = of(peer.Report.Measures)
		}
		slices.Sort(values)
		return values[len(values)/2]
	}
	return Measures{
		Sync:     median(func(m Measures) time.Duration { return m.Sync }),
		Queueing: median(func(m Measures) time.Duration { return m.Queueing }),
		Network:  median(func(m Measures) time.Duration { return m.Network }),
		CPU:      median(func(m Measures) time.Duration { return m.CPU }),
		Supply:   median(func(m Measures) time.Duration { return m.Supply }),
	}
}

// amongTheSick reports whether a node's conditions make it sick. Those with conditions are ranked by severity and then
// by id, which all of them work out alike. The first few are sick: fewer than half of the group, and not all that
// are live.
func amongTheSick(self base.NodeID, own Report, peers []Peer) bool {
	ailment, ailing := own.ailment()
	if !ailing {
		return false
	}
	live := 0
	ahead := 0
	for _, peer := range peers {
		if !peer.Live {
			continue
		}
		live++
		theirs, ailing := peer.Report.ailment()
		if ailing && cmp.Or(cmp.Compare(theirs, ailment), cmp.Compare(peer.ID, self)) < 0 {
			ahead++
		}
	}
	return ahead < min(len(peers)/2, live)
}
