package fork

import (
	"slices"
	"sync"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/codec"
	"regionfast/internal/cluster/membership"
)

// maxTimelines is how many of the oldest members keep timelines. It is a range's number of replicas.
const maxTimelines = 5

// Config is what a Guard needs of its node.
type Config struct {
	Self       base.NodeID
	Members    func() []membership.Member // in order, with the removed ones; it must not call the Guard
	Random     func() uint64
	Voters     int       // see Account
	Narrow     bool      // the same
	Recovering bool      // the folder may be an older copy
	Inherited  Timelines // from the node that admitted this one, or that found its folder to be old
	Saved      []byte    // what an earlier run last gave to Save, or nil; it must be durable
	// Save stores the guard's state, no later than anything that the node writes afterwards. It must not wait.
	Save func([]byte)

	// These are the same for the Past.
	InheritedPast Past
	SavedRuns     []byte
	SaveRuns      func([]byte)
	Beat          func() uint64 // returns the node's last beat, or zero
	IsFinalized   func() bool   // reports whether the node will never again run a build that keeps no Past
}

// record is what a Guard stores.
type record struct {
	timelines Timelines
	doubted   bool // the folder has not served since it last started in recovery
}

func (r *record) Code(c *codec.Coder) {
	r.timelines.Code(c)
	c.Bool(&r.doubted)
}

// Guard extends one node's timeline, and holds those of the others. It is safe for concurrent use.
type Guard struct {
	cfg Config

	mu sync.Mutex
	record
	durable Timeline               // as much of its own as it may tell
	held    map[base.NodeID]uint64 // how much of that each peer is known to have
	stored  map[base.NodeID]uint64 // and to have on its disk
	asked   uint64                 // see AskForStep
	narrow  bool                   // see Account
	serving bool
	hasMet  bool // it has met a peer since its last branch

	past          Past
	present, legs following
	ownBeat       uint64
	hasMetInLeg   bool
	removals      removals
}

// New returns the guard of a node that is starting.
func New(cfg Config) *Guard {
	g := &Guard{
		cfg: cfg, held: map[base.NodeID]uint64{}, stored: map[base.NodeID]uint64{},
		present: following{}, legs: following{},
		narrow: cfg.Narrow, removals: removals{noticed: map[base.NodeID]uint64{}, heard: map[base.NodeID]uint64{}},
	}
	if cfg.SavedRuns != nil {
		assert.NoError(codec.Decode(cfg.SavedRuns, &g.past), "reading the runs")
	}
	g.learnPast(Account{Past: cfg.InheritedPast})
	if cfg.Saved != nil {
		assert.NoError(codec.Decode(cfg.Saved, &g.record), "reading the timelines")
	}
	g.learn(cfg.Inherited)
	g.durable = g.own()
	if cfg.Recovering {
		g.doubted = true
		g.save()
	}
	return g
}

func (g *Guard) own() Timeline { return g.timelines.of(g.cfg.Self) }

func (g *Guard) save() { g.cfg.Save(codec.Append(nil, &g.record)) }

// learn takes the timelines that are longer than those it has. It keeps none of a member that has been removed, so there
// are at most maxTimelines.
func (g *Guard) learn(news Timelines) (changed bool) {
	isRemoved := func(t Timeline) bool {
		return slices.ContainsFunc(g.cfg.Members(), func(m membership.Member) bool {
			return m.ID == t.Of && m.Status == membership.Removed
		})
	}
	for _, t := range news {
		if known := g.timelines.of(t.Of); t.Length > known.Length && !haveParted(t, known) && !isRemoved(t) {
			g.timelines = slices.DeleteFunc(g.timelines.with(t), isRemoved)
			changed = true
		}
	}
	return changed
}

// oldest returns the first members that have not been removed.
func (g *Guard) oldest(most int) (nodes []base.NodeID) {
	for _, m := range g.cfg.Members() {
		if len(nodes) == most {
			break
		}
		if m.Status != membership.Removed {
			nodes = append(nodes, m.ID)
		}
	}
	return nodes
}

func (g *Guard) isAmongOldest(node base.NodeID, most int) bool {
	for _, m := range g.cfg.Members() {
		if m.ID == node || most == 0 {
			return most > 0 && m.Status != membership.Removed
		} else if m.Status != membership.Removed {
			most--
		}
	}
	return false
}

// KeepsTimeline reports whether the node is one of those that do.
func (g *Guard) KeepsTimeline() bool { return g.isAmongOldest(g.cfg.Self, maxTimelines) }

// voters is the Voters of the node's timeline.
func (g *Guard) voters() int {
	if own := g.own(); own.Length > 0 {
		return own.Voters
	}
	return g.cfg.Voters
}

// branch takes a step that no other copy of the folder will take.
//
// The step to Enough voters is the exception, as a copy may take it again if few had heard of the first. Both have then
// been taken in one cluster, so its id comes from the members. A fork needs members of its own to get so far.
func (g *Guard) branch(voters int) {
	var id uint64
	if voters < Enough {
		id = g.cfg.Random()
	} else {
		for _, m := range g.cfg.Members() {
			id += m.Token
		}
	}
	g.timelines = g.timelines.with(g.own().branched(uint32(id), voters))
	g.hasMet = false
	g.save()
}

// Account returns what the node has to tell.
func (g *Guard) Account() Account {
	g.mu.Lock()
	defer g.mu.Unlock()
	a := g.account()
	if g.own().Length > 0 {
		a.Timelines = a.Timelines.with(g.durable.withLast(toldBranches))
	}
	return a
}

func (g *Guard) account() Account {
	a := Account{
		Of: g.cfg.Self, Timelines: g.timelines, Voters: g.cfg.Voters, Lone: len(g.cfg.Members()) == 1,
		Serving: g.serving, Vouched: !g.doubted, Narrow: g.narrow,
		Past: g.latestPast(), Present: g.present[g.cfg.Self],
	}
	if pair := g.oldest(2); len(pair) == 2 && slices.Contains(pair, a.Of) {
		a.Partner = pair[1-slices.Index(pair, a.Of)]
	}
	return a
}

// Vouched is that field of the node's Account.
func (g *Guard) Vouched() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return !g.doubted
}

// Meet judges another node's account before a connection carries messages, and learns from it if both are sound.
func (g *Guard) Meet(peer Account) Verdict {
	g.mu.Lock()
	defer g.mu.Unlock()
	verdict := g.hear(peer)
	g.hasMet = g.hasMet || verdict == Sound
	g.hasMetInLeg = g.hasMetInLeg || verdict == Sound && g.legs[g.cfg.Self].Last > g.legs[g.cfg.Self].After
	g.cutLeg()
	return verdict
}

// Hear is Meet for an account that comes by another way.
func (g *Guard) Hear(peer Account) Verdict {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.hear(peer)
}

func (g *Guard) hear(peer Account) Verdict {
	own := g.account()
	verdict := g.judge(own, peer)
	known := peer.Timelines.of(g.cfg.Self)
	switch {
	case verdict == Forked && !haveParted(g.own(), known):
		g.branch(min(g.voters(), Enough-1)) // so that its next start is not taken for that of a plain copy
		return Forked
	case verdict != Sound:
		return verdict
	case peer.judge(own) != Sound:
		return Apart
	}
	g.learnPast(peer)
	g.removals.hear(peer.Of)
	g.held[peer.Of] = max(g.held[peer.Of], known.Length)
	if g.learn(peer.Timelines) {
		g.save()
	}
	if known.Length > g.durable.Length {
		g.durable = known // an earlier copy of the folder has stored it
	}
	return Sound
}

// judge returns the verdict on this node.
func (g *Guard) judge(own, peer Account) Verdict {
	verdict := own.judge(peer)
	switch byPast := own.judgePast(peer, g.cfg.InheritedPast); {
	case byPast == Sound && verdict == Sound && g.isOverheard(peer):
		return PutBack
	case byPast == Sound:
		return verdict
	case verdict == Forked || verdict == Behind && byPast == Overruled: // it may have the only copy of some rows
		return Forked
	case verdict > Apart && byPast == Apart && (g.voters() < Enough || !own.hasMajority(peer)):
		return verdict
	default:
		return byPast
	}
}

// Serve is called before the node's replicas first do anything in this run.
func (g *Guard) Serve() {
	g.mu.Lock()
	defer g.mu.Unlock()
	isSmall := len(g.oldest(Enough)) < Enough
	if g.doubted && !isSmall {
		return // a replica in recovery that has too few voters asks every member before it commits anything
	}
	g.noteServing()
	if voters := g.voters(); voters < Enough && isSmall {
		g.branch(voters)
	}
}

func (g *Guard) noteServing() {
	g.serving = true
	if g.doubted {
		g.doubted = false
		g.save()
	}
}

// Admit is called before the node answers one that it has admitted.
func (g *Guard) Admit() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if voters := g.voters(); g.serving && voters < Enough && g.KeepsTimeline() {
		g.branch(voters)
	}
}

// Observe takes the fewest voters of any replica of a node that serves, and has no replica in recovery.
func (g *Guard) Observe(voters int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	hasWidened := g.narrow && voters > Enough
	g.narrow = voters <= Enough
	voters = min(voters, Enough)
	own := g.own()
	g.noteServing()
	switch {
	case voters != own.Voters || hasWidened:
		g.branch(voters)
	case voters < Enough && g.hasMet: // if this machine has been put back, that peer may now be following a fork
		g.branch(voters)
	case voters < Enough && g.isWitnessed(own):
		// Its commits may be on no disk but those of the oldest members, so only these steps show that their copies lack
		// some. Each waits for the last to be known, so that a copy which is cut off cannot overtake them.
		g.step()
	}
}

// step takes a step on the present branch.
func (g *Guard) step() {
	own := g.own()
	own.Length++
	g.timelines = g.timelines.with(own)
	g.save()
}

// isWitnessed reports whether the node is one of the first voters, and a later member holds all of its timeline.
func (g *Guard) isWitnessed(own Timeline) bool {
	oldest := g.oldest(maxTimelines)
	first := min(own.Voters, len(oldest))
	holdsAll := func(peer base.NodeID) bool { return g.held[peer] >= own.Length }
	return slices.Contains(oldest[:first], own.Of) && slices.ContainsFunc(oldest[first:], holdsAll)
}

// Store lets the node tell of the steps that it has taken. sync makes all that the node has written durable.
func (g *Guard) Store(sync func() error) error {
	g.mu.Lock()
	own, durable := g.own(), g.durable
	g.mu.Unlock()
	if own.Length == durable.Length {
		return nil
	}
	if err := sync(); err != nil {
		return err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if own.Length > g.durable.Length {
		g.durable = own
	}
	return nil
}

// Untold returns the peers that should be given the node's account, and the Voters that they would learn. While those
// are too few there are many steps, and only the oldest members get them.
func (g *Guard) Untold() (peers []base.NodeID, voters int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	audience, held := len(g.cfg.Members()), g.held
	if g.durable.Voters < Enough {
		audience = maxTimelines
	}
	if g.asked > g.noted() {
		held = g.stored
	}
	return slices.DeleteFunc(g.oldest(audience), func(peer base.NodeID) bool {
		return peer == g.cfg.Self || held[peer] >= g.durable.Length
	}), g.durable.Voters
}

// IsSmall reports whether, as far as this node has been told, a live member still has a replica with too few voters.
func (g *Guard) IsSmall(live func(base.NodeID) bool) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.ContainsFunc(g.oldest(maxTimelines), func(node base.NodeID) bool {
		t := g.timelines.of(node)
		return t.Length > 0 && t.Voters < Enough && live(node)
	})
}
