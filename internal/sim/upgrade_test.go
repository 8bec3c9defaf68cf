package sim

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/version"
	"regionfast/internal/check/slowtest"
	"regionfast/internal/cluster/membership"
	"regionfast/internal/cluster/upgrade"
	"regionfast/internal/sim/world"
)

const oldVersion, newVersion = version.Newest, version.Newest + 1

// installation is the binary on a machine, and the version that its folder notes.
type installation struct {
	newest, stored version.Version
	hasRunNew      bool

	process *world.Process
	gate    *version.Gate
	service *upgrade.Service
	stop    context.CancelFunc
}

// rollout gives nodes the new binary and the old one again, and tries to finalize all the while.
type rollout struct {
	*cluster
	choices   *rand.Rand
	installed map[base.NodeID]*installation
	risen     bool
}

func (r *rollout) installationOn(n *node) *installation {
	if r.installed[n.ID] == nil {
		r.installed[n.ID] = &installation{newest: oldVersion, stored: oldVersion, stop: func() {}}
	}
	return r.installed[n.ID]
}

func membersOf(n *node) (ids []base.NodeID) {
	for _, m := range n.Membership().View().Members {
		if m.Status != membership.Removed {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

// install starts a node's part in upgrades afresh. The rest of the node is the same in both binaries, and runs on.
func (r *rollout) install(n *node, newest version.Version) {
	in := r.installationOn(n)
	in.stop()
	in.newest, in.process = max(newest, in.stored), n.process // a folder refuses a binary that is too old
	in.hasRunNew = in.hasRunNew || in.newest == newVersion
	ctx, stop := context.WithCancel(context.Background())
	in.stop = stop
	in.gate = version.NewGate(version.Config{
		Stored: in.stored, Newest: in.newest, Stop: func(error) { stop() },
		Store: func(v version.Version) error {
			in.stored = v
			r.risen = true
			return nil
		},
	})
	service := upgrade.New(upgrade.Config{
		Self: n.ID, Binary: upgrade.Binary{Oldest: oldVersion, Newest: in.newest}, Host: n.process, DB: n.DB(), Gate: in.gate,
		Members: func() []base.NodeID { return membersOf(n) }, Speaks: func(base.NodeID) version.Version { return 0 },
	})
	in.service = service
	n.process.Go(func() { service.Follow(ctx, func() {}) })
}

func (r *rollout) step() {
	for _, n := range r.running() {
		switch in := r.installationOn(n); {
		case r.closing:
		case in.process != n.process:
			r.install(n, in.newest)
		case in.newest == oldVersion && r.choices.IntN(4) == 0:
			r.install(n, newVersion)
		case r.risen:
		case r.choices.IntN(8*len(r.nodes)) == 0:
			r.install(n, oldVersion)
		case r.choices.IntN(len(r.nodes)) == 0:
			r.finalize(n)
		}
	}
}

func (r *rollout) finalize(n *node) {
	service := r.installationOn(n).service
	n.process.Go(func() {
		before, err := service.Finalize(context.Background())
		for _, m := range before.Members {
			in := r.installed[m.Node]
			if err == nil && before.Target() > before.Version && (in == nil || !in.hasRunNew) {
				r.fail("%v has raised the version, and n%d has never run the new binary", n, m.Node)
			}
		}
	})
}

func (r *rollout) finish(*cluster) {
	r.settle()
	r.within(patience, "every node is at the new version", func() bool {
		behind := func(n *node) bool { return r.installationOn(n).stored < newVersion }
		if running := r.running(); r.risen && len(running) > 0 && r.lossy && r.choices.IntN(50) == 0 {
			r.finalize(running[r.choices.IntN(len(running))]) // an unsafe recovery can lose the row
		}
		return !slices.ContainsFunc(r.nodes, behind)
	})
}

func TestTheVersionRisesInTheMiddleOfRandomRuns(t *testing.T) {
	slowtest.Skip(t)
	var midway atomic.Int64 // runs in which it had risen before the last fault ended
	eachSeed(*first, 3**scenarioSeeds, func(seed uint64) Result {
		p := randomPlan(seed)
		r := &rollout{choices: rand.New(rand.NewPCG(seed, 6)), installed: map[base.NodeID]*installation{}}
		begin := func(c *cluster) {
			r.cluster = c
			c.Every(500*ms, r.step)
		}
		count := func(*cluster) {
			if r.risen {
				midway.Add(1)
			}
		}
		p.episodes = slices.Concat([]episode{begin}, p.episodes, []episode{count, r.finish})
		return run(seed, p)
	}, func(seed uint64, r Result) bool {
		if r.Err != nil {
			t.Errorf("seed %d: %v\n%s", seed, r.Err, r.Events)
		}
		return r.Err == nil
	})
	t.Logf("it rose among the faults in %d of %d runs", midway.Load(), 3**scenarioSeeds)
	if midway.Load() == 0 {
		t.Error("the version only ever rose after the faults")
	}
}
