package clock

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"regionfast/internal/check/slowtest"
	"regionfast/internal/sim/world"
)

var chaosSeeds = flag.Int("chaos-seeds", 200, "how many seeds TestChaos runs")

var shapes = [][]int{{1}, {1, 1}, {3}, {1, 1, 1}, {2, 2}, {5}, {8}, {9}, five, {2, 2, 2}, {2, 2, 2, 2, 2}, {2, 1, 2, 1, 2}}

// chaos strikes a cluster with random faults, within the one limit that the promise has: at most
// two disks, holding at most two seats, go back in time before the cluster has recovered.
type chaos struct {
	*cluster
	copies map[*node][]Record
	lost   []*node // whose disks went back, or were wiped, in this round
}

func TestChaos(t *testing.T) {
	slowtest.Skip(t)
	for seed := range uint64(*chaosSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runChaos(t, seed)
		})
	}
}

func TestChaosReplays(t *testing.T) {
	for seed := range uint64(5) {
		if first, again := runChaos(t, seed), runChaos(t, seed); first != again {
			t.Errorf("seed %d took two different courses", seed)
		}
	}
}

func runChaos(t *testing.T, seed uint64) uint64 {
	c := &chaos{cluster: newCluster(t, seed), copies: map[*node][]Record{}}
	c.Run(10 * ms)
	c.copyDisks()
	c.Every(3*second, c.copyDisks)
	c.grow(pick(c, shapes...)...)
	for range 3 {
		c.Conditions = world.Conditions{
			Jitter: pick(c, 0, 0, ms, 50*ms), Loss: pick(c, 0, 0, 0.05, 0.3),
			Late: pick(c, 0, 0.01, 0.2), LateBy: pick(c, 300*ms, 10*second), Lag: pick(c, 0, 0, 20*ms),
		}
		c.gossipLoss, c.saveTime = pick(c, 0, 0.9), pick(c, 2*ms, 2*ms, 100*ms, 2*second)
		gap := pick(c, 500*ms, 3*second, 12*second)
		for range 12 {
			c.strike()
			c.Run(c.upTo(gap))
		}
		c.recover()
	}
	return c.Hash()
}

func pick[T any](c *chaos, choices ...T) T { return choices[c.Rand().IntN(len(choices))] }

func (c *chaos) copyDisks() {
	for _, n := range c.nodes {
		c.copies[n] = append(c.copies[n], n.disk)
	}
}

func (c *chaos) present() []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.removed })
}

// some picks victims: one node, most often a holder; or a few; or about half; or all.
func (c *chaos) some() []*node {
	nodes := c.present()
	c.Rand().Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	if holder := pick(c, c.holders()...); !holder.removed && pick(c, true, false) {
		return []*node{holder}
	}
	return nodes[:min(len(nodes), pick(c, 1, 2, 2, 3, (len(nodes)+1)/2, len(nodes)))]
}

func (c *chaos) strike() {
	victims := c.some()
	switch n := victims[0]; c.Rand().IntN(13) {
	case 0:
		c.kill(victims...)
	case 1, 2:
		c.restart(pick(c, false, false, true), victims...)
	case 3:
		d := c.upTo(pick(c, 3*second, 15*second))
		c.logEvent("%v pause for %v", ids(victims), d)
		for _, n := range victims {
			n.process.Pause()
			c.After(d, n.process.Resume)
		}
	case 4, 5:
		c.isolate(pick(c, world.Drop, world.Hold), victims...)
	case 6:
		to := c.some()
		c.logEvent("%v cannot send to %v", ids(victims), ids(to))
		c.CutOneWay(ids(victims), ids(to), pick(c, world.Drop, world.Hold))
	case 7, 8:
		c.logEvent("the network heals")
		c.Heal()
	case 9:
		for _, n := range c.nodes {
			n.ppm = pick(c, -MaxRateError, MaxRateError)
			n.process.SetDrift(n.ppm)
		}
	case 10:
		if c.mayLose(n) {
			c.logEvent("n%d's disk goes back", n.id)
			c.kill(n)
			n.disk = pick(c, c.copies[n]...)
			c.restart(true, n)
		}
	case 11:
		if c.mayLose(n) {
			c.wipe(n)
		}
	case 12:
		n.diskFails = !n.diskFails
		c.logEvent("n%d's disk fails: %v", n.id, n.diskFails)
	}
}

func (c *chaos) mayLose(n *node) bool {
	lost := append(without(c.lost, n), n)
	if len(lost) > 2 || len(without(c.holders(), lost...)) < majority || len(c.copies[n]) == 0 {
		return false
	}
	c.lost = lost
	return true
}

// recover ends every fault. Time must return and the seats spread, by themselves unless a wiped
// holder and doubtful disks leave fewer than three seats that can answer for the past.
func (c *chaos) recover() {
	c.logEvent("all faults end")
	c.Conditions, c.gossipLoss, c.saveTime = world.Conditions{}, 0, 2*ms
	c.Heal()
	for _, n := range c.present() {
		n.diskFails = false
		if n.process.Resume(); !n.process.Alive() {
			c.start(n)
		}
	}
	c.Run(2 * second) // for slow saves
	if _, ok := c.wait(15*second, func() bool { return c.allHaveTime() && c.calm() }); !ok && c.noneHasTime() && c.needsForce() {
		c.t.Log("forced")
		if err := pick(c, c.up()...).Force(); err != nil {
			c.fail("Force returned %v", err)
		}
	}
	c.within(20*second, "the cluster recovers", c.calm)
	c.Run(second)
	c.lost = nil
}

// needsForce reports whether a wiped disk and doubtful ones have between them left three seats without a past.
func (c *chaos) needsForce() bool {
	var all serverTable
	for _, n := range c.present() {
		for i, t := range n.m.holders {
			if t.after(all.holders[i]) {
				all.holders[i], all.former[i] = t, all.former[i].with(all.holders[i])
			}
			all.former[i] = all.lineageWith(&n.m.serverTable, i)
		}
	}
	hasPast := func(i int) bool {
		for _, t := range all.tenures(i) {
			if t.node == 0 || c.nodes[t.node-1].removed {
				break
			} else if disk := c.nodes[t.node-1].m.stored; disk.inherited[i] == t.generation {
				return true
			} else if !disk.sure() || t.generation < disk.sureFrom[i] {
				break
			}
		}
		return false
	}
	wiped, lost := false, 0
	for i, h := range c.holders() {
		if wiped = wiped || h.removed; !hasPast(i) {
			lost++
		}
	}
	return wiped && lost >= majority
}
