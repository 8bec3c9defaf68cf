package sim

// These show delays and refusals that docs/known-issues.md lists, and are expected to fail.

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/check/knownbug"
	"regionfast/internal/kv"
	"regionfast/internal/sim/world"
)

// timeToCommit returns how long a transaction takes, which must commit.
func (c *cluster) timeToCommit(n *node, o *order) time.Duration {
	began := c.Now()
	c.mustEnd(patience, "it commits", n, o)
	return c.Now() - began
}

// The leaseholder has room for four unresolved commits of 400 KB, and one role takes it all.
func TestOneRolesLargeCommitsLeaveRoomForAnothers(t *testing.T) {
	change := func(p *plan) {
		threeIdle(p)
		p.limits.LockBytes = 9 << 19
	}
	knownbug.Expect(t, "floods", symptomOf(t, change, func(c *cluster) error {
		home := c.pin(world.USEast)
		outcomes := map[base.Key]error{}
		write := func(n *node, party base.Party, key base.Key) { // the keys are below those that histories cover
			n.process.Go(func() {
				txn := n.DB().Begin(kv.Options{Holder: &lockHolder{party: party}})
				txn.Put(key, make([]byte, 400_000))
				outcomes[key] = txn.Commit(t.Context())
			})
		}
		lift := c.drop(func(m world.Message) bool { // no follower hears of them yet
			_, request := requestIn(m)
			return !request && len(m.Data) > 300_000
		})
		flood := numbered("\x0fflood", 4)
		for _, key := range flood {
			write(home, base.Party{Role: 1}, key)
		}
		c.pass(second / 2)
		const other = "\x0fother"
		write(without(c.nodes, home)[0], base.Party{Role: 2}, other)
		c.pass(second / 2)
		lift()
		c.within(patience, "all commits end", func() bool { return len(outcomes) == len(flood)+1 })
		if err := outcomes[other]; errors.Is(err, kv.ErrOutOfMemory) {
			return fmt.Errorf("the other role's only commit got: %w", err)
		} else if err != nil {
			c.fail("the other role's commit got: %v", err)
		}
		return nil
	}))
}

// The large commit needs each link for 4 s. The small one needs almost none of it, but is in the same range.
func TestALargeCommitOnASlowLinkHoldsUpNoOtherInItsRange(t *testing.T) {
	change := func(p *plan) {
		threeIdle(p)
		p.limits.Audits = 0
		p.bandwidth = 1 << 20
	}
	knownbug.Expect(t, "large-commit-blocks-link", symptomOf(t, change, func(c *cluster) error {
		home := c.pin(world.USEast)
		large := c.send(home, &order{whole: true, statements: []statement{filling(largeRow, numbered("m", 64)...)}})
		c.pass(second / 2)
		took := c.timeToCommit(home, &order{whole: true, statements: []statement{overwriting(probeKey(accounts))}})
		c.within(patience, "the large commit ends", large.ended)
		if took > second {
			return fmt.Errorf("the small commit took %v", took)
		}
		return nil
	}))
}

func TestACommitFromARegionOfOneNodeTakesOneRound(t *testing.T) {
	story := func(c *cluster) error {
		c.Conditions.Jitter = 0
		home := c.pinSpan(accounts, world.USEast)
		c.pass(untilPledged)
		fastest := patience
		for range 5 {
			c.pass(200 * ms)
			fastest = min(fastest, c.timeToCommit(home, oneAddition()))
		}
		if round := world.RoundTrip(world.USEast, world.USWest); fastest > round+10*ms {
			return fmt.Errorf("the fastest commit took %v, and the trip to its majority takes %v", fastest, round)
		}
		return nil
	}
	withoutWitnesses := func(p *plan) {
		idle(p)
		p.clocksNeverStop = true
	}
	mustNotShow(t, symptomOf(t, withoutWitnesses, story))
	knownbug.Expect(t, "witnesses-slow-a-region-of-one", symptomOf(t, stoppable(idle), story))
}

// One of the three nodes in the merchant's region loses five sixths of its CPU.
func TestPaymentsDoNotWaitASecondForAStarvedNode(t *testing.T) {
	t.Parallel()
	const slower, nodesPerRegion = 8, 3
	const peak = groupedPeak * nodesPerRegion / slower
	var symptom error
	layout := ledgerLayout{rangesPerRegion: 12, together: true}
	underLoadWithPeak(t, 1, nodesPerRegion, peak, layout, func(l *loadTest, _ uint64) {
		for _, n := range l.nodes {
			n.process.SlowDown(slower)
		}
		l.warmUp(peak / 2)
		from := l.Now()
		l.in(world.USEast)[1].process.SlowDown(6 * slower)
		l.pass(5 * second)
		before := l.period(from-2*second, from-second).percentile(99)
		l.require(before < second, "beforehand, p99 was %v", before)
		if p99 := l.period(from, from+second).percentile(99); p99 > second {
			symptom = fmt.Errorf("the payments of the first second had a p99 of %v", p99)
		}
		for _, n := range l.nodes {
			n.process.SlowDown(1)
		}
	})
	knownbug.Expect(t, "starved-node", symptom)
}

func TestALoneSurvivorOfAnOverrideRestartsWithNoOperator(t *testing.T) {
	knownbug.Expect(t, "restart-after-recover-waits", symptomOf(t, threeIdle, func(c *cluster) (symptom error) {
		survivor, lost := c.nodes[0], c.nodes[1:]
		for _, n := range lost {
			c.kill(n)
		}
		c.pass(8 * second)
		c.force(survivor)
		c.mustServeAfterOverride(c.nodes[:1])
		c.kill(survivor)
		c.start(survivor)
		if !c.RunUntil(30*second, survivor.Ready) {
			symptom = errors.New("the survivor waits for the lost nodes again")
			c.force(survivor)
			c.mustServeAfterOverride(c.nodes[:1])
		}
		c.bringBack(lost)
		return symptom
	}))
}
