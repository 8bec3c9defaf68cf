package sim

import (
	"slices"
	"strings"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/check/slowtest"
	"regionfast/internal/server/core"
	"regionfast/internal/sim/world"
)

func partialSnapshotsSent(s core.Stats) int64 { return s.PartialSnapshotsSent }

// longAbsences has nodes miss splits, merges and collections, and some come back with a still older disk. Further
// faults may break their snapshots off.
func longAbsences(c *cluster) {
	for range 2 {
		c.settle()
		absent := oneOf(c.rand, c.nodes...)
		c.backUp(absent)
		c.pass(c.upTo(3 * second))
		oneOf(c.rand, c.kill, c.cutPower, c.restore)(absent)
		length := 3*second + c.upTo(9*second)
		if c.oneIn(2) {
			c.churn(c.Now() + length)
		}
		c.pass(length)
		c.start(absent)
		c.pass(second + c.upTo(3*second))
		if c.oneIn(2) {
			c.strike(c.plan.faults)
		}
		c.pass(4 * second)
		c.heal()
		c.startAll()
	}
}

// The log is never kept. Each replica must end with the rows that the history gives, as it would after a whole snapshot,
// and no consistency check may find a difference on the way. It takes -seeds and -first.
func TestReplicasThatAreSentOnlyChangesEndWithTheSameRows(t *testing.T) {
	slowtest.Skip(t)
	eachSeed(*first, (*seeds+3)/4, func(seed uint64) Result {
		p := newPlan(seed)
		p.nodes = []world.Region{world.USEast, world.USCentral, world.USWest, world.EUWest, world.EUCentral}
		p.limits.LogBytes, p.limits.Audits, p.deadAfter = 0, 50*ms, 3600*second
		p.limits.Retention = oneOfTwo(seed, 3*second, 6*second)
		p.programs = slices.Concat(p.programs, programs, []program{reservedJob, ingestion})
		p.episodes = []episode{longAbsences}
		return run(seed, p)
	}, func(seed uint64, r Result) bool {
		if r.Err != nil {
			headline, _, _ := strings.Cut(r.Err.Error(), "\n\n")
			t.Errorf("seed %d: %.2000s", seed, headline)
		}
		return r.Err == nil
	})
}

// bulkBytesOf returns what catching up sends during a script, and until the cluster is whole again.
func (c *cluster) bulkBytesOf(script func()) (sent int) {
	lift := c.decide(func(m world.Message) (world.Fate, bool) {
		if bulk(m) {
			sent += len(m.Data)
		}
		return world.Fate{}, false
	})
	defer lift()
	script()
	c.settle()
	return sent
}

// The range has 400 KB, of which the follower misses 20 KB. The log is cut by its age, far within its budget of bytes.
func TestAnOldCopyIsSentAboutWhatItMissed(t *testing.T) {
	const retention = 4 * second
	keys := numbered("z", 400)
	stories := map[string]func(c *cluster, absent *node){
		"and nothing else": func(*cluster, *node) {},
		"and splits":       func(c *cluster, _ *node) { c.must(c.nodes[0].Cluster().Split, keys[100], keys[300]) },
		"and deletions that are then collected": func(c *cluster, _ *node) {
			c.mustCommit(noise(10, keys[:40]...))
			c.mustCommit(erasing(keys[20:200]...))
			c.within(patience, "they are collected", func() bool {
				return !versionsIn(c.nodes[0], base.Span{Start: keys[20], End: keys[199]})
			})
		},
		"and its disk is put back": func(c *cluster, absent *node) { c.restore(absent) },
	}
	slices.Sort(keys)
	for name, meanwhile := range stories {
		t.Run(name, func(t *testing.T) {
			runScenario(t, withItsOwnRanges(func(p *plan) {
				idle(p)
				p.limits.LogAge, p.limits.Retention, p.limits.ChunkBytes = 2*second, retention, 256<<10
				p.limits.Audits = 10 * second
			}), func(c *cluster) {
				leader := c.pin(world.USEast)
				absent := c.in(world.USWest)[0]
				c.mustCommit(noise(1000, keys...))
				c.pass(5 * second)
				c.backUp(absent)
				c.mustCommit(noise(1000, keys[390:]...))
				c.cutPower(absent)
				c.mustCommit(noise(1000, keys[380:390]...))
				meanwhile(c, absent)
				c.fillLog(leader, "zz")
				if kept := leader.Stats().LogBytes; kept > 100e3 {
					c.fail("%d bytes of log are kept", kept)
				}
				sent := c.bulkBytesOf(func() { c.start(absent) })
				if partial := total(c.nodes, partialSnapshotsSent); sent > 60e3 || partial == 0 {
					c.fail("it took %d bytes, and %d partial snapshots", sent, partial)
				}
			})
		})
	}
}

// The follower's replica ends before the discarded keys once it has its snapshot, so it is a leftover that has their rows.
func TestARangeThatSplitOffAndWasDiscardedBuildsOnNoOldRows(t *testing.T) {
	runScenario(t, func(p *plan) { idleAndLossy(p); shortLogs(p) }, func(c *cluster) {
		leader := c.pin(world.USEast)
		absent := c.in(world.USWest)[0]
		dropped := base.Prefix("y")
		c.mustCommit(overwriting(numbered("y", 10)...))
		c.pass(4 * second)
		c.kill(absent)
		c.must(leader.Cluster().Split, dropped.Start, dropped.End)
		c.discard(dropped)
		c.fillLog(leader, "a0")
		c.start(absent)
		c.settle()
		if versionsIn(absent, dropped) {
			c.fail("it still has the discarded rows")
		}
	})
}

func TestALargeRangeWithDeletionsKeepsItsLog(t *testing.T) {
	runScenario(t, withItsOwnRanges(func(p *plan) {
		idle(p)
		p.limits.LogAge, p.limits.ChunkBytes = 2*second, 1<<10
	}), func(c *cluster) {
		keys := numbered("y", 400)
		c.must(c.nodes[0].Cluster().Split, "y", "z")
		leader := c.pin(world.USEast)
		absent := c.in(world.USWest)[0]
		c.mustCommit(noise(1000, keys...))
		c.pass(5 * second)
		c.kill(absent)
		others := without(c.nodes, absent)
		before := total(others, snapshotsSent)
		c.mustCommit(erasing(keys[7]))
		c.fillLog(leader, "z")
		c.start(absent)
		c.settle()
		if sent := total(others, snapshotsSent) - before; sent != 1 {
			c.fail("it took %d snapshots, where only the range without deletions gives up its log", sent)
		}
	})
}

func TestALargeRangeIsRebuiltPastTheArenas(t *testing.T) {
	runScenario(t, func(p *plan) { idle(p); p.limits.ChunkBytes = 4 << 10 }, func(c *cluster) {
		c.mustCommit(noise(1000, numbered("z", 300)...))
		c.pass(4 * second)
		old := slices.Clone(c.nodes)
		c.replace(c.in(world.USWest)[0])
		c.settle()
		for _, n := range without(c.nodes, old...) {
			if n.witness.committedBytes > 200e3 || !versionsIn(n, base.Prefix("z")) {
				c.fail("%v has put %d bytes in its arenas", n, n.witness.committedBytes)
			}
		}
	})
}
