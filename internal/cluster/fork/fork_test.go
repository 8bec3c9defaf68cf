package fork

import (
	"encoding/json"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/cluster/membership"
)

// A machine is a node with its folder. All nodes of one history share a list of members.
type machine struct {
	*Guard
	id              base.NodeID
	rand            *rand.Rand
	members         *[]membership.Member
	inherited       Timelines
	written, synced []byte
	voters          int

	// For past_test.go. beat is on the stamp page.
	incarnation   uint32
	beat, boot    uint64
	runs          []byte
	inheritedPast Past
	unfinalized   bool // it has not heard that its cluster's upgrade is final
	keepsNoPast   bool // it runs a build such as 0.1.0
}

func found(seed uint64) *machine {
	m := &machine{id: 1, rand: rand.New(rand.NewPCG(seed, 0)), members: &[]membership.Member{{ID: 1}}, voters: 1}
	return m.start(false).serve()
}

func (m *machine) start(recovering bool) *machine {
	m.synced = m.written
	m.incarnation = m.rand.Uint32()
	if recovering {
		m.beat = 0
	}
	cfg := Config{
		Self: m.id, Members: func() []membership.Member { return *m.members }, Random: m.rand.Uint64,
		Voters: min(m.voters, Enough), Narrow: m.voters <= Enough,
		Recovering: recovering, Inherited: m.inherited, Saved: m.written, Save: func(saved []byte) { m.written = saved },
		InheritedPast: m.inheritedPast, SavedRuns: m.runs, SaveRuns: func(saved []byte) { m.runs = saved },
		Beat: func() uint64 { return m.beat }, IsFinalized: func() bool { return !m.unfinalized },
	}
	if m.keepsNoPast {
		cfg.InheritedPast, cfg.SavedRuns, cfg.SaveRuns = Past{}, nil, func([]byte) {}
	}
	m.Guard = New(cfg)
	m.CountBeat(m.process(), m.beat)
	return m
}

func (m *machine) reboot() *machine {
	m.written = m.synced
	return m.start(true)
}

func (m *machine) serve() *machine {
	m.Serve()
	return m.step(m.voters)
}

func (m *machine) step(voters int) *machine {
	m.voters = voters
	m.Observe(voters)
	m.store()
	return m
}

func (m *machine) store() {
	_ = m.Store(func() error { m.synced = m.written; return nil })
}

func (m *machine) admit() *machine {
	id := base.NodeID(len(*m.members) + 1)
	*m.members = append(*m.members, membership.Member{ID: id, Token: m.rand.Uint64()})
	m.Admit()
	m.store()
	return (&machine{id: id, rand: m.rand, members: m.members, inherited: m.Account().Timelines, voters: Enough + 1}).start(false)
}

// snapshot returns a copy of the machine with its memory.
func (m *machine) snapshot() *machine {
	c := *m
	members := slices.Clone(*m.members)
	c.members = &members
	c.start(false)
	c.serving, c.durable = m.serving, m.durable
	c.incarnation, c.past, c.hasMetInLeg = m.incarnation, m.latestPast(), m.hasMetInLeg
	c.present, c.legs = maps.Clone(m.present), maps.Clone(m.legs)
	return &c
}

// accountFor returns as much of the machine's account as it can tell, and a peer can read.
func (m *machine) accountFor(peer *machine) Account {
	a := m.Account()
	if m.keepsNoPast || peer.keepsNoPast {
		a.Past, a.Present = Past{}, Run{}
	}
	return a
}

func (m *machine) meet(peer *machine) (own, peers Verdict) {
	told := m.accountFor(peer)
	return m.Meet(peer.accountFor(m)), peer.Meet(told)
}

func (m *machine) tell(t *testing.T, peers ...*machine) {
	t.Helper()
	for _, peer := range peers {
		if heard, answered := peer.Hear(m.Account()), m.Hear(peer.Account()); heard != Sound || answered != Sound {
			t.Fatalf("n%d tells n%d, with the verdicts %d and %d", m.id, peer.id, heard, answered)
		}
	}
}

func (m *machine) mustBe(t *testing.T, want Verdict, peer *machine) {
	t.Helper()
	if own, peers := m.meet(peer); own != want || (peers == Sound) != (want == Sound) || peers > Apart {
		t.Fatalf("the verdicts on n%d and n%d are %d and %d, and the first should be %d", m.id, peer.id, own, peers, want)
	}
}

func TestWhatBecomesOfACopyOfTheLoneFounder(t *testing.T) {
	for name, c := range map[string]struct {
		use              func(*machine) *machine
		halfGrown, grown Verdict
	}{
		"it waits":                   {(*machine).reboot, Behind, Outgrown},
		"it serves":                  {func(m *machine) *machine { return m.reboot().serve() }, Forked, Forked},
		"it serves, and is rebooted": {func(m *machine) *machine { return m.reboot().serve().reboot() }, Forked, Forked},
		"it is resumed":              {func(m *machine) *machine { return m }, Forked, Forked},
		"it is resumed and restarts": {func(m *machine) *machine { return m.start(false) }, Forked, Outgrown},
		"it is resumed and admits":   {func(m *machine) *machine { m.admit(); return m.reboot() }, Forked, Forked},
	} {
		t.Run(name, func(t *testing.T) {
			founder := found(1)
			first, second := c.use(founder.snapshot()), c.use(founder.snapshot())
			peer := founder.admit()
			founder.admit()
			first.mustBe(t, c.halfGrown, peer)
			founder.step(Enough).tell(t, peer)
			second.mustBe(t, c.grown, peer)
			if c.grown == Forked {
				second.store()
				second.reboot().mustBe(t, Forked, peer)
			}
		})
	}
}

func TestASoleVotersCopyIsFoundOutThoughItKnowsEveryMember(t *testing.T) {
	founder := found(1)
	peer := founder.admit()
	founder.admit()
	founder.tell(t, peer)
	plain, resumed := founder.snapshot(), founder.snapshot()
	resumed.held[peer.id] = founder.held[peer.id]
	for range 2 {
		founder.step(1).tell(t, peer)
	}
	for range 100 {
		resumed.step(1)
	}
	plain.reboot().mustBe(t, Behind, peer)
	resumed.mustBe(t, Forked, peer)
}

func TestACopyOfOneOfTwoVotersIsBehindUnlessItsPartnerIsCurrent(t *testing.T) {
	founder := found(1)
	partner := founder.admit()
	founder.step(2).tell(t, partner)
	first, second := founder.snapshot(), founder.snapshot()
	learner := founder.admit()
	founder.tell(t, partner)
	first.mustBe(t, Sound, partner)
	second.reboot().mustBe(t, Behind, learner)
}

func TestASoleVotersCopyKeepsItsDataWhileItsPartnerIsTheOnlyOtherVoter(t *testing.T) {
	founder := found(1)
	partner := founder.admit()
	first, second := founder.snapshot(), founder.snapshot()
	learner := founder.admit()
	founder.step(2).tell(t, partner, learner)
	first.reboot().mustBe(t, Behind, learner)
	second.reboot().mustBe(t, Behind, partner)
}

func TestANodeThatHasFollowedAForkIsKeptOut(t *testing.T) {
	founder := found(1)
	cutOff, sound := founder.admit(), founder.admit()
	resumed := founder.snapshot()
	founder.tell(t, sound)
	founder.step(1).step(Enough).tell(t, sound)
	resumed.mustBe(t, Sound, cutOff)
	resumed.step(1).tell(t, cutOff)
	cutOff.mustBe(t, Apart, sound)
}

func TestTwoHistoriesThatHaveBothGrownStayApart(t *testing.T) {
	founder := found(1)
	resumed := founder.snapshot()
	var thirds []*machine
	for _, m := range []*machine{founder, resumed} {
		m.admit()
		third := m.admit()
		m.step(Enough).tell(t, third)
		thirds = append(thirds, third)
	}
	resumed.mustBe(t, Apart, thirds[0])
	thirds[1].mustBe(t, Apart, thirds[0])
}

func TestTheLastStepMayBeTakenTwice(t *testing.T) {
	founder := found(1)
	absent, other := founder.admit(), founder.admit()
	founder.tell(t, other)
	early := founder.snapshot()
	founder.step(1).step(Enough).tell(t, absent)
	early.reboot().mustBe(t, Sound, other)
	early.serve().step(Enough).mustBe(t, Sound, absent)
}

func TestFoldersOfAReleaseWithoutTimelines(t *testing.T) {
	upgraded := func(id base.NodeID, voters, members int) *machine {
		all := []membership.Member{{ID: 1}, {ID: 2, Token: 2}, {ID: 3, Token: 3}}[:members]
		return (&machine{id: id, rand: rand.New(rand.NewPCG(1, 0)), members: &all, voters: voters}).start(true)
	}
	founder, peer := upgraded(1, Enough, 3), upgraded(2, Enough, 3)
	upgraded(1, 1, 1).mustBe(t, Forked, peer)
	founder.mustBe(t, Sound, peer)
	founder.serve().tell(t, peer)
	upgraded(1, 1, 1).mustBe(t, Outgrown, peer)
	upgraded(1, 1, 3).mustBe(t, Outgrown, peer)
	upgraded(1, Enough, 3).mustBe(t, Sound, peer)
}

// A cluster grows, shrinks and grows again, while nodes lose power between any two steps.
func TestOnlyCopiesAreTakenForCopies(t *testing.T) {
	for seed := range uint64(1000) {
		nodes := []*machine{found(seed)}
		random := nodes[0].rand
		var copies []*machine
		for range 60 {
			m, peer := nodes[random.IntN(len(nodes))], nodes[random.IntN(len(nodes))]
			switch random.IntN(7) {
			case 0:
				if len(nodes) < maxTimelines {
					nodes = append(nodes, m.admit().serve())
				}
			case 1:
				m.Observe(1 + random.IntN(len(nodes)))
			case 2:
				m.store()
			case 3:
				m.reboot().Serve()
			case 4:
				if m.id == 1 && m.own().Length > 0 && m.own().Voters < Enough {
					m.store()
					copies = append(copies, m.snapshot())
				}
			default:
				if m != peer {
					m.mustBe(t, Sound, peer)
				}
			}
		}
		for len(nodes) < Enough {
			nodes = append(nodes, nodes[0].step(1).admit())
		}
		nodes[0].step(1).step(Enough).tell(t, nodes[1:]...)
		for _, c := range copies {
			if own, peers := c.reboot().meet(nodes[1+random.IntN(len(nodes)-1)]); own < Outgrown || peers != Apart {
				t.Fatalf("seed %d: the verdicts on a copy and its peer are %d and %d", seed, own, peers)
			}
		}
	}
}

// The founder admits them all before the first has met anybody.
func TestAThousandNodesThatJoinAtOnceAreAllSound(t *testing.T) {
	founder := found(1)
	var nodes []*machine
	for range 1000 {
		nodes = append(nodes, founder.admit())
	}
	nodes[0].mustBe(t, Sound, nodes[500])
	founder.mustBe(t, Sound, nodes[1])
	if told := len(founder.Account().Timelines.of(founder.id).Branches); told > toldBranches {
		t.Errorf("the founder tells %d branches", told)
	}
}

func TestAForkFindsItselfOutAfterMoreBranchesThanItTells(t *testing.T) {
	founder := found(1)
	resumed := founder.snapshot()
	peer := founder.admit()
	for range 2 * toldBranches {
		resumed.admit()
	}
	if verdict := resumed.reboot().Meet(peer.Account()); verdict != Forked {
		t.Errorf("the verdict is %d", verdict)
	}
}

func TestAnAccountFitsAHandshake(t *testing.T) {
	var told, heard Account
	for id := range base.NodeID(maxTimelines) {
		line := Timeline{Of: id + 1, Length: 1 << 30}
		for range 2 * toldBranches {
			line = line.branched(1<<32-1, 1)
		}
		told.Timelines = told.Timelines.with(line.withLast(toldBranches))
	}
	for i := range uint64(maxRuns) {
		after := 1<<54 + i<<32
		told.Past.Runs = append(told.Past.Runs, Run{base.NodeID(100 + i/4), 1<<32 - 1, after, after + 1<<20})
	}
	told.Past.Legs = told.Past.Runs[:maxLegs]
	text, err := json.Marshal(told)
	if err != nil || len(text) > 6<<10 || json.Unmarshal(text, &heard) != nil {
		t.Fatalf("it takes %d bytes (%v)", len(text), err)
	}
	if !slices.Equal(heard.Timelines.of(maxTimelines).Branches, told.Timelines.of(maxTimelines).Branches) ||
		!slices.Equal(heard.Past.Legs, told.Past.Legs) {
		t.Errorf("%v is read as %v", told, heard)
	}
}
