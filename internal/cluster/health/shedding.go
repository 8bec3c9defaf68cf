package health

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// A node's SQL clients are the one load that can move within its region, and so at no cost in latency. A node whose work
// waits for a core, beside neighbours with more CPU to spare, therefore sends clients away before it gives up any lease.
// It goes by whole clients, because a pool either uses a node or shuns it:
//
//	       app1  app2  app3  app4  batch
//	n1      --    40    40    40     8     n1 has sent app1 away, and would send app2 next
//	n2      60    40    40    40     -     batch has sessions nowhere else, so it stays
//
// journal/shedding-clients.md has the alternatives and the measurements.

// ClientID stands for the sessions that have the same address, role, database and application name.
type ClientID uint32

// Clients is the node's SQL server.
type Clients interface {
	// Sessions returns how many sessions each client has here.
	Sessions() map[ClientID]int
	// SendAway names all the clients that are to use other nodes from now on.
	SendAway([]ClientID)
}

const (
	// Clients leave in so many steps. A node that gets too little CPU takes two at a time, and a sick one all.
	shedSteps = 4
	// A step needs strainedRounds of the last strainWindow, so that one flush or collection costs no client anything.
	strainedRounds, strainWindow = 3, 4
	// settleRounds is how long a step takes to show in the node's queues.
	settleRounds = 2
	// A step is taken back after a hold in which the node had room. The hold doubles if it is then soon strained again.
	firstHold, longestHold = 2 * time.Second, 16 * time.Second
	// Each connection that moves costs a neighbour a login. So neighbours with less than this many tenths of their supply
	// to spare are given clients only by a node that is far worse off.
	roomyTenths = 3
	// The backlog of an overloaded node fills the pools of every node, so its neighbours need only so many tenths.
	roomyTenthsInOverload = 2
	// Nodes that share full cores each get a small part of them, and differences in what they have to spare are noise.
	// So neighbours must also have one part in so many of the cores that this node runs on.
	leastSpareOneIn = 20
)

// region is what the node's neighbours have just said.
type region struct {
	asked  int
	takers []offer // of those that are well, and have sent no client away
}

// typical returns the takers' median queue and spare CPU. Of an even number it takes the worse one.
func (r region) typical() (queue, spare, supply time.Duration) {
	var queues, spares, supplies []time.Duration
	for _, o := range r.takers {
		queues = append(queues, o.Queueing)
		spares = append(spares, o.Supply-o.CPU)
		supplies = append(supplies, o.Supply)
	}
	slices.Sort(queues)
	slices.Sort(spares)
	slices.Sort(supplies)
	n := len(r.takers)
	return queues[n/2], spares[(n-1)/2], supplies[(n-1)/2]
}

// hasEnoughTakers reports whether at least half of the nodes, this one counted, take clients.
func (r region) hasEnoughTakers() bool { return 2*len(r.takers) > r.asked }

// hasPlentyOfTakers is the same for two thirds. Each node that sheds makes the next one busier.
func (r region) hasPlentyOfTakers() bool { return len(r.takers) >= min(r.asked, (2*(r.asked+1)+2)/3) }

// serves reports whether a client has shown that it knows another node.
func (r region) serves(client ClientID) bool {
	return slices.ContainsFunc(r.takers, func(o offer) bool { return slices.Contains(o.Clients, client) })
}

// want is how badly a node lacks CPU, as its judge has found.
type want uint8

const (
	wantsNothing want = iota
	wantsSome         // it gets too little, but may keep its leases
	wantsMuch         // it has the condition ShortOfCPU
)

// shedder decides which clients are away. It has no I/O and no clock.
type shedder struct {
	salt     uint32       // so that nodes choose different clients
	steps    [][]ClientID // the oldest first
	strained [strainWindow]bool
	settling int // rounds until the last step has shown
	// overloaded says that the node has the condition Overloaded, and so holds back the transactions of every gateway.
	overloaded bool
	cores      float64 // that the node runs on, or zero if that is not known

	roomyFor, hold time.Duration
	returnedAt     time.Duration // when a step was last taken back, or zero
}

// isQueueing reports whether a round's readings are reason enough to ask the neighbours how they fare.
func isQueueing(own Measures) bool { return own.Supply > 0 && own.Queueing > toleratedQueueing }

func (s *shedder) away() []ClientID { return slices.Concat(s.steps...) }

// movable returns the clients that could be sent away, in the order in which they would be.
func (s *shedder) movable(sessions map[ClientID]int, r region) []ClientID {
	if !r.hasEnoughTakers() {
		return nil
	}
	least := time.Duration(s.cores * float64(time.Second) / leastSpareOneIn)
	if queue, spare, supply := r.typical(); queue >= 2*toleratedQueueing || spare < max(supply/spareOneIn, least) {
		return nil
	}
	away := s.away()
	clients := slices.DeleteFunc(slices.Collect(maps.Keys(sessions)), func(client ClientID) bool {
		return slices.Contains(away, client) || !r.serves(client)
	})
	const odd = 0x9e3779b1 // multiplying by it permutes the numbers
	slices.SortFunc(clients, func(a, b ClientID) int { return cmp.Compare((uint32(a)^s.salt)*odd, (uint32(b)^s.salt)*odd) })
	return clients
}

// mayRelieve reports whether sending clients away may yet end the node's queue. It cannot if the node has plenty to spare.
func (s *shedder) mayRelieve(own Measures, sessions map[ClientID]int, r region) bool {
	return s.settling > 0 && len(s.steps) > 0 || own.CPU >= own.Supply/2 && len(s.movable(sessions, r)) > 0
}

// decide takes a round's readings.
func (s *shedder) decide(now time.Duration, own Measures, wants want, sessions map[ClientID]int, r region) {
	s.settling = max(s.settling-1, 0)
	copy(s.strained[1:], s.strained[:])
	s.strained[0] = isQueueing(own)
	s.recallStranded(r)
	if len(r.takers) == 0 {
		return
	}
	queue, spare, supply := r.typical()
	ownSpare := own.Supply - own.CPU
	isBusiest := ownSpare < spare*2/3 && ownSpare < own.Supply/2
	s.strained[0] = s.strained[0] && own.Queueing > 2*queue && isBusiest
	theyHaveRoom := spare >= supply*roomyTenths/10
	if wants == wantsNothing && (ownSpare >= spare || ownSpare >= own.Supply/2) {
		s.roomyFor += round
	} else {
		s.roomyFor = max(s.roomyFor-round, 0)
	}
	// After a region's loss even a weak node must take its share. One with next to no CPU would only lose them again.
	theyAreWorseOff := queue >= 2*toleratedQueueing && !isQueueing(own) ||
		wants != wantsMuch && !theyHaveRoom && ownSpare > spare*3/2
	betterHere := theyAreWorseOff && !HasFarLessCPU(own.Supply, supply)
	stepsLeft := max(shedSteps-len(s.steps), 1)
	switch {
	case wants == wantsMuch && !betterHere && r.hasEnoughTakers():
		s.shed(now, s.movable(sessions, r), sessions, stepsLeft)
	case s.settling > 0:
	case wants == wantsSome && r.hasEnoughTakers() && (theyHaveRoom || ownSpare < spare/2):
		s.shed(now, s.movable(sessions, r), sessions, min(2, stepsLeft))
	// An overloaded node need not be strained, since one hot range may be all that queues.
	case s.overloaded && isBusiest && spare >= supply*roomyTenthsInOverload/10 && !betterHere && r.hasEnoughTakers(),
		s.isStrained() && theyHaveRoom && r.hasPlentyOfTakers():
		s.shed(now, s.movable(sessions, r), sessions, 1)
	case len(s.steps) > 0 && (s.roomyFor >= s.hold || betterHere || !r.hasEnoughTakers()):
		s.takeBack(now)
	}
}

func (s *shedder) isStrained() bool {
	rounds := 0
	for _, strained := range s.strained {
		if strained {
			rounds++
		}
	}
	return s.strained[0] && rounds >= strainedRounds
}

// recallStranded takes back the clients that no longer have a session at any neighbour.
func (s *shedder) recallStranded(r region) {
	for i, step := range s.steps {
		s.steps[i] = slices.DeleteFunc(step, func(client ClientID) bool { return !r.serves(client) })
	}
	s.steps = slices.DeleteFunc(s.steps, func(step []ClientID) bool { return len(step) == 0 })
}

// firstShare returns the first clients that together have about one part in so many of the sessions.
func firstShare(clients []ClientID, sessions map[ClientID]int, parts int) []ClientID {
	if parts == 1 {
		return clients
	}
	total := 0
	for _, client := range clients {
		total += sessions[client]
	}
	taken := 0
	for i, client := range clients {
		taken += sessions[client]
		if taken*parts >= total*2/3 {
			return clients[:i+1]
		}
	}
	return clients
}

// shed takes so many steps, with the first of some clients.
func (s *shedder) shed(now time.Duration, clients []ClientID, sessions map[ClientID]int, steps int) {
	if len(clients) == 0 {
		return
	}
	if s.returnedAt != 0 && now-s.returnedAt < relapseWithin {
		s.hold = min(2*s.hold, longestHold)
	} else if len(s.steps) == 0 {
		s.hold = firstHold
	}
	s.returnedAt = 0
	for ; steps > 0 && len(clients) > 0; steps-- {
		step := firstShare(clients, sessions, max(shedSteps-len(s.steps), 1))
		s.steps = append(s.steps, step)
		clients = clients[len(step):]
	}
	s.settling = settleRounds
	s.roomyFor = 0
}

func (s *shedder) takeBack(now time.Duration) {
	s.steps = s.steps[:len(s.steps)-1]
	s.returnedAt = now
	s.settling = settleRounds
	s.roomyFor = 0
}
