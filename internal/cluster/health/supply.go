package health

import "time"

// A node's supply of CPU is what it used and what its cores had to spare. A node that is only busy keeps all of it, and
// one that is starved does not. So the supply tells them apart within a second, and also while a region is away, when
// the nodes' own use says little. journal/starved-nodes.md has the measurements.

const (
	// A round is short if the supply is below this many tenths of both the node's usual one and its peers'.
	shortTenths = 7
	// It hurts if work waited this much longer than queueingFactor times what it does at the peers. Admission holds
	// the queues of a full node near 25 ms, by refusing what the cluster needs of it, so the limit must lie below that.
	shortQueueing, queueingFactor = 8 * time.Millisecond, 2
	// A node is starved if a round that hurts follows a short one. A single pause, however long, falls within one round.
	// Bursts that are each shorter than two rounds must hurt in shortRounds of a window. A milder shortage must
	// have used the supply up in so many of the last rounds, all but one in a row.
	shortRounds = 3
	// Peers have room for its leases if they leave one part in spareOneIn of their supply unused, and their work waits
	// for less than calmQueueing. Where all are short of CPU in turn, leases would only chase each other round.
	spareOneIn, calmQueueing = 10, 15 * time.Millisecond
	// A node that uses over this many percent of its peers' CPU has been given more work than they have.
	moreWorkPercent = 115
	// A starved node is tried again once it has this many percent of its usual supply, or of its peers'.
	backPercent = 85
	// SQL clients take a quarter to a half of a node's CPU. So one that gets less than deepTenths of what it was using
	// gives up its leases without waiting to see whether their leaving is enough. But use varies by a fifth from one
	// moment to another, so a node that can shed clients must also be left with under beyondClientsTenths of its supply.
	deepTenths, beyondClientsTenths = 7, 4
	// A node that uses this many tenths of a short supply has nothing left for a surge.
	usedUpTenths = 8
)

// supply is the history of a node's supply of CPU, and of its peers'.
type supply struct {
	own   gauge
	usual time.Duration // the most that it has lately had for a whole window
	// These are the typical peer's, as of each round.
	peers, peersQueueing gauge
	peersUse             time.Duration // as of the last round
	peersHaveRoom        bool
}

func (s *supply) read(own time.Duration) {
	s.own.add(own)
	s.usual -= s.usual / 1000 // it halves in six minutes
	s.usual = max(s.usual, s.own.persistent())
}

func (s *supply) notePeers(peers Measures) {
	s.peers.add(peers.Supply)
	s.peersQueueing.add(peers.Queueing)
	s.peersUse = peers.CPU
	falling := peers.Supply < s.peers.sorted()[window-1]*3/4 // it may be lower still by now
	s.peersHaveRoom = !falling && peers.Queueing < calmQueueing &&
		peers.Supply-peers.CPU >= peers.Supply/spareOneIn
}

// published falls at once, so that when all nodes are starved together, each has heard of the others by its second round.
func (s *supply) published() time.Duration { return min(s.own.sorted()[window/2], s.own.latest()) }

// wasShort takes how many rounds ago. The peers' word on that time may have come a round later.
func (s *supply) wasShort(ago int) bool {
	peers := min(s.peers.readings[ago], s.peers.readings[max(ago-1, 0)])
	own := s.own.readings[ago]
	return s.peersHaveRoom && own > 0 && own < min(s.usual, peers)*shortTenths/10
}

// ranOut reports whether the node had little left in a round, for no more work than its peers do with plenty to spare.
func (s *supply) ranOut(ago int, used time.Duration) bool {
	own := s.own.readings[ago]
	peersSpare := s.peers.latest() - s.peersUse
	return s.peersHaveRoom && own > 0 && own-used < peersSpare/2 && used < s.peersUse*moreWorkPercent/100 &&
		own < s.peers.latest()*backPercent/100
}

// hasFallen reports whether the node has just had far less than usual, whatever its peers have.
func (s *supply) hasFallen() bool { return s.own.latest() < s.usual*shortTenths/10 }

// isUsedUp reports whether the supply has been short for two rounds, and the node needs nearly all of it. Its queues
// say little then. It batches more as it fills, so they hover at a few milliseconds until the next surge.
func (s *supply) isUsedUp(cpu *gauge) bool {
	return s.wasShort(0) && s.wasShort(1) && cpu.latest() >= s.own.latest()*usedUpTenths/10
}

// starves reports whether the node has just had too little CPU, and that has made work wait.
func (s *supply) starves(queueing, cpu *gauge) bool {
	waited := func(ago int) bool {
		return queueing.readings[ago] > shortQueueing+queueingFactor*s.peersQueueing.readings[ago]
	}
	var short, ranOut int
	for ago := range window {
		if waited(ago) && s.wasShort(ago) {
			short++
		}
		if waited(ago) && ago <= shortRounds && s.ranOut(ago, cpu.readings[ago]) {
			ranOut++
		}
	}
	lasts := s.wasShort(1) && (waited(1) || s.isBelow(cpu, deepTenths))
	isShort := s.wasShort(0) && (lasts || short >= shortRounds)
	hasPlenty := cpu.latest() < s.own.latest()/2 // see isUnused
	return waited(0) && !hasPlenty && (isShort || ranOut >= shortRounds)
}

// isBelow reports whether the supply is below so many tenths of the CPU that the node has lately been using.
func (s *supply) isBelow(cpu *gauge, tenths time.Duration) bool {
	return s.own.latest() < cpu.sorted()[window-2]*tenths/10
}

// isBeyondClients reports whether the supply would be too little even with no SQL client.
func (s *supply) isBeyondClients(cpu *gauge) bool {
	return s.isBelow(cpu, deepTenths) && s.own.latest() < min(s.usual, s.peers.latest())*beyondClientsTenths/10
}

// isBack reports whether the node has had about its usual supply, or its peers', for most of a window.
func (s *supply) isBack() bool {
	return min(s.own.persistent(), s.own.latest()) >= min(s.usual, s.peers.latest())*backPercent/100
}

// mayBeBack reports whether a trial of some CPU could pass. One that cannot would only hold up the node's clients.
func (s *supply) mayBeBack(tried time.Duration) bool {
	return !s.peersHaveRoom || s.own.latest() >= min(tried, min(s.usual, s.peers.latest())*backPercent/100)
}

// isUnused reports whether a node that uses so much CPU has plenty more, as have its peers. If its work waits all the
// same, something keeps it off its cores.
func (s *supply) isUnused(used time.Duration) bool {
	return s.peersHaveRoom && used < s.published()*6/10
}
