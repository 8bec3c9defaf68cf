package health

import "time"

// A node's supply of CPU is what it used and what its cores had to spare. A node that is only busy keeps all of it, and
// one that is starved does not. So the supply tells them apart within a second, and also while a region is away, when
// the nodes' own use says little. journal/starved-nodes.md has the measurements.

const (
	// A round is short if the supply is below this many tenths of both the node's usual one and its peers'.
	shortTenths = 7
	// It hurts if work waited longer than this too, on top of what it does at the peers.
	shortQueueing = 2 * toleratedQueueing
	// A node is starved if a round that hurts follows a short one. A single pause, however long, falls within one round.
	// Bursts that are each shorter than two rounds must hurt in shortRounds of a window.
	shortRounds = 3
	// Peers have room for its leases if they leave one part in spareOneIn of their supply unused.
	spareOneIn = 10
)

// supply is the history of a node's supply of CPU, and of its peers'.
type supply struct {
	own   gauge
	usual time.Duration // the most that it has lately had for a whole window
	// These are the typical peer's, as of each round.
	peers, peersQueueing gauge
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
	s.peersHaveRoom = peers.Supply-peers.CPU >= peers.Supply/spareOneIn
}

// published falls at once, so that when all nodes are starved together, each has heard of the others by its second round.
func (s *supply) published() time.Duration { return min(s.own.sorted()[window/2], s.own.latest()) }

// wasShort takes how many rounds ago. The peers' word on that time may have come a round later.
func (s *supply) wasShort(ago int) bool {
	peers := min(s.peers.readings[ago], s.peers.readings[max(ago-1, 0)])
	own := s.own.readings[ago]
	return s.peersHaveRoom && own > 0 && own < min(s.usual, peers)*shortTenths/10
}

// starves reports whether the supply has just been short, and that has made work wait.
func (s *supply) starves(queueing *gauge) bool {
	hurt := func(ago int) bool {
		return s.wasShort(ago) && queueing.readings[ago] > shortQueueing+slowerBy*s.peersQueueing.readings[ago]
	}
	count := 0
	for ago := range window {
		if hurt(ago) {
			count++
		}
	}
	return hurt(0) && (s.wasShort(1) || count >= shortRounds)
}

// isUnused reports whether a node that uses so much CPU has plenty more, as have its peers. If its work waits all the
// same, something keeps it off its cores.
func (s *supply) isUnused(used time.Duration) bool {
	return s.peersHaveRoom && used < s.published()*6/10
}
