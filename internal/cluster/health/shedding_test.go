package health

import (
	"maps"
	"slices"
	"testing"
	"time"
)

// gatewayModel is a node of 2.7 cores with four clients, and nine neighbours that use 1.5 of theirs.
type gatewayModel struct {
	shedder
	now            time.Duration
	leases, supply time.Duration // the CPU that its leases take, and that it gets
	neighbours     Measures
	elsewhere      []ClientID // the clients that the neighbours have
	changes        int
}

func newGatewayModel() *gatewayModel {
	return &gatewayModel{
		leases: 900 * ms, supply: 2700 * ms, neighbours: supplied(ms, 1500*ms, 2700*ms), elsewhere: []ClientID{1, 2, 3, 4},
	}
}

// pass runs rounds, and returns how many clients are then away. Work waits once the node has under 0.8 cores to spare.
func (g *gatewayModel) pass(length time.Duration) int {
	for end := g.now + length; g.now < end; g.now += round {
		before := g.away()
		sessions := map[ClientID]int{1: 40, 2: 41, 3: 39, 4: 40}
		maps.DeleteFunc(sessions, func(client ClientID, _ int) bool { return slices.Contains(before, client) })
		own := supplied(ms, min(g.leases+time.Duration(len(sessions))*150*ms, g.supply), g.supply)
		if own.Supply-own.CPU < 800*ms {
			own.Queueing = 12 * ms
		}
		n := g.neighbours
		neighbour := offer{Queueing: n.Queueing, CPU: n.CPU, Supply: n.Supply, Clients: g.elsewhere}
		g.decide(g.now+round, own, wantsNothing, sessions, region{asked: 9, takers: slices.Repeat([]offer{neighbour}, 9)})
		if !slices.Equal(before, g.away()) {
			g.changes++
		}
	}
	return len(g.away())
}

func TestABusyNodeShedsOnlyAsManyClientsAsItMust(t *testing.T) {
	g := newGatewayModel()
	if away := g.pass(time.Minute); away != 0 {
		t.Fatalf("a node like its neighbours sent %d clients away", away)
	}
	g.leases = 1550 * ms
	if away := g.pass(3 * round); away != 1 {
		t.Errorf("%d clients were away after a second and a half", away)
	}
	if away := g.pass(time.Hour); away != 2 || g.changes != 2 {
		t.Errorf("%d clients are away, after %d changes", away, g.changes)
	}
	g.leases = 800 * ms
	if away := g.pass(firstHold); away != 1 {
		t.Errorf("%d clients are away, just after the load has fallen", away)
	}
	if away := g.pass(firstHold); away != 0 {
		t.Errorf("%d clients stay away", away)
	}
}

func TestClientsStayUnlessTheyAreBetterOffElsewhere(t *testing.T) {
	for name, change := range map[string]func(*gatewayModel){
		"they know no other node":    func(g *gatewayModel) { g.elsewhere = []ClientID{7} },
		"the neighbours are as busy": func(g *gatewayModel) { g.neighbours.CPU = 2100 * ms },
		"the neighbours have little room": func(g *gatewayModel) {
			g.leases = 1900 * ms
			g.neighbours.CPU = 2000 * ms
		},
		"the neighbours' work waits":   func(g *gatewayModel) { g.neighbours.Queueing = 11 * ms },
		"the neighbours have no cores": func(g *gatewayModel) { g.neighbours.Supply = 1600 * ms },
		"all share a few full cores": func(g *gatewayModel) {
			g.cores, g.supply = 4, 250*ms
			g.neighbours = supplied(3*ms, 170*ms, 256*ms)
		},
	} {
		g := newGatewayModel()
		g.leases = 1550 * ms
		change(g)
		if g.pass(time.Minute); g.changes > 0 {
			t.Errorf("%s, and yet clients were sent away", name)
		}
	}
}

// The figures are those of a merchant's leaseholder among 50 machines, where one shard was all that queued.
func TestAnOverloadedNodeShedsClientsOnlyToIdlerNeighbours(t *testing.T) {
	merchant := supplied(2*ms, 2200*ms, 2650*ms)
	for name, c := range map[string]struct {
		own, neighbours Measures
		overloaded      bool
		takers, away    int
	}{
		"three neighbours take no clients": {merchant, supplied(ms, 1600*ms, 2900*ms), true, 6, 4},
		"they have a quarter to spare":     {merchant, supplied(ms, 2100*ms, 2900*ms), true, 9, 4},
		"it is not overloaded":             {merchant, supplied(ms, 1600*ms, 2900*ms), false, 9, 0},
		"they are nearly as busy":          {merchant, supplied(ms, 2250*ms, 2900*ms), true, 9, 0},
		"they have a seventh to spare":     {supplied(2*ms, 2500*ms, 2650*ms), supplied(ms, 2480*ms, 2900*ms), true, 9, 0},
		"their work waits":                 {merchant, supplied(11*ms, 1600*ms, 2900*ms), true, 9, 0},
		"most of them take no clients":     {merchant, supplied(ms, 1600*ms, 2900*ms), true, 4, 0},
		"it has idle cores":                {supplied(ms, 2200*ms, 8000*ms), supplied(ms, 1000*ms, 16000*ms), true, 9, 0},
	} {
		s := shedder{overloaded: c.overloaded}
		sessions := map[ClientID]int{1: 40, 2: 41, 3: 39, 4: 40}
		n := c.neighbours
		neighbour := offer{Queueing: n.Queueing, CPU: n.CPU, Supply: n.Supply, Clients: []ClientID{1, 2, 3, 4}}
		r := region{asked: 9, takers: slices.Repeat([]offer{neighbour}, c.takers)}
		for now := round; now <= 5*time.Second; now += round {
			s.decide(now, c.own, wantsNothing, sessions, r)
		}
		if len(s.away()) != c.away {
			t.Errorf("%s, and %v are away", name, s.away())
		}
	}
}

func TestClientsComeBackOnceTheyAreWorseOffElsewhere(t *testing.T) {
	for name, change := range map[string]func(*gatewayModel){
		"their other nodes have lost them":  func(g *gatewayModel) { g.elsewhere = nil },
		"the neighbours have far less room": func(g *gatewayModel) { g.neighbours.CPU = 2200 * ms },
		"the neighbours are full":           func(g *gatewayModel) { g.neighbours = supplied(30*ms, 2600*ms, 2700*ms) },
	} {
		g := newGatewayModel()
		g.leases = 1400 * ms
		before := g.pass(time.Minute)
		change(g)
		if away := g.pass(round); before == 0 || away != 0 {
			t.Errorf("%s, and %d of %d stay away", name, away, before)
		}
	}
}

func TestHalfOfARegionAlwaysTakesClients(t *testing.T) {
	neighbour := offer{Queueing: ms, CPU: 500 * ms, Supply: 2000 * ms, Clients: []ClientID{1}}
	for _, c := range []struct{ nodes, takers, away int }{{1, 0, 0}, {2, 1, 1}, {3, 1, 0}, {3, 2, 1}, {10, 4, 0}, {10, 5, 1}} {
		var s shedder
		r := region{asked: c.nodes - 1, takers: slices.Repeat([]offer{neighbour}, c.takers)}
		s.decide(round, supplied(50*ms, 500*ms, 500*ms), wantsMuch, map[ClientID]int{1: 10}, r)
		if len(s.away()) != c.away {
			t.Errorf("%+v: %v are away", c, s.away())
		}
	}
}

func TestANodeIsSickOnlyIfSheddingClientsIsNotEnough(t *testing.T) {
	usual := supplied(ms, 1500*ms, 2700*ms)
	for own, sickAtOnce := range map[Measures]bool{
		supplied(25*ms, 1400*ms, 1600*ms): false,
		supplied(90*ms, 900*ms, 900*ms):   true,
	} {
		w := &ward{judge: newJudge()}
		w.pass(10*time.Second, usual, usual, ShortOfCPU)
		w.mayShedClients = true
		if had := w.pass(2*time.Second, own, usual, ShortOfCPU); (had > 0) != sickAtOnce || w.wantsCPU() == wantsNothing {
			t.Errorf("%+v: it was short of CPU for %v, while it had clients to shed", own, had)
		}
		w.mayShedClients = false
		if had := w.pass(round, own, usual, ShortOfCPU); had == 0 {
			t.Errorf("%+v: it keeps its leases, with no clients left to shed", own)
		}
	}
}

func TestANodeThatUsesUpAShortSupplyShedsClientsBeforeItsWorkWaits(t *testing.T) {
	usual := supplied(ms, 1500*ms, 2700*ms)
	for own, wanted := range map[Measures]want{
		supplied(2*ms, 1200*ms, 1350*ms): wantsSome,
		supplied(2*ms, 900*ms, 1350*ms):  wantsNothing,
		supplied(2*ms, 2500*ms, 2700*ms): wantsNothing,
	} {
		w := &ward{judge: newJudge()}
		w.pass(10*time.Second, usual, usual, ShortOfCPU)
		if had := w.pass(2*round, own, usual, ShortOfCPU); had > 0 || w.wantsCPU() != wanted {
			t.Errorf("%+v: it was sick for %v, and wants %d and not %d", own, had, w.wantsCPU(), wanted)
		}
	}
}

// Most clients are other regions' servers, which have one session each.
func TestAStarvedNodeShedsHalfOfItsSessionsAtFirst(t *testing.T) {
	sessions := map[ClientID]int{}
	for client := range ClientID(20) {
		sessions[client+1] = 1
		if client < 4 {
			sessions[client+1] = 100
		}
	}
	neighbour := offer{Queueing: ms, CPU: 1500 * ms, Supply: 2700 * ms, Clients: slices.Collect(maps.Keys(sessions))}
	r := region{asked: 9, takers: slices.Repeat([]offer{neighbour}, 9)}
	for salt := range uint32(50) {
		s := shedder{salt: salt << 16}
		s.decide(round, supplied(20*ms, 1400*ms, 1700*ms), wantsSome, sessions, r)
		if large := slices.DeleteFunc(s.away(), func(client ClientID) bool { return client > 4 }); len(large) != 2 {
			t.Fatalf("of four large clients, %v are away", large)
		}
	}
}
