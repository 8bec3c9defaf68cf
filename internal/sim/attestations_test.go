package sim

import (
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/sim/world"
)

// These scenarios are for commits in which the clock's witnesses take part: see rpc.Attestation.

func oneAddition() *order { return &order{whole: true, statements: []statement{adding("a0")}} }

var allRows = base.Span{End: rpc.AttestationSpan(0).Start}

// untilPledged is how long time servers take to let a hub rely on them.
const untilPledged = 3 * second

// countAttestations counts the prepares with one that are sent from now on.
func (c *cluster) countAttestations() (count *int) {
	count = new(int)
	c.dropRequests(func(q *rpc.Request) bool {
		if q.Kind == rpc.Prepare {
			*count += len(q.Attestations())
		}
		return false
	})
	return count
}

// To wait for the witnesses first would take 130, 80, 130, 140 and 180 ms.
func TestAnAttestedCommitTakesOneRound(t *testing.T) {
	limits := [world.Regions]time.Duration{105 * ms, 79 * ms, 79 * ms, 105 * ms, 105 * ms}
	runScenario(t, stoppable(idle), func(c *cluster) {
		c.Conditions.Jitter = 0
		for region, limit := range limits {
			gateway := c.pinSpan(accounts, world.Region(region))
			c.pass(untilPledged)
			c.mustEnd(limit, "a payment commits in "+gateway.Region, gateway, oneAddition())
		}
	})
}

// The gateway leads its row, and stops with its nearer witness. It may die before any answer, so that a recovery
// settles the commit, and nothing but the records gives its timestamp.
func TestAnAttestedCommitOfAWokenGatewayComesAfterWhatWasCommittedMeanwhile(t *testing.T) {
	for _, dies := range []bool{false, true} {
		runScenario(t, stoppable(idle), func(c *cluster) {
			east := c.pinSpan(allRows, world.USEast)
			gateway, nearer := c.pinSpan(accounts, world.EUCentral), c.in(world.EUWest)[0]
			c.pass(untilPledged)
			stops := func(id base.NodeID) bool { return id == gateway.ID || id == nearer.ID }
			c.After(500*ms, c.drop(func(m world.Message) bool {
				return stops(m.To) && !stops(m.From.Node) && (pings(m) || onlyTime(m))
			}))
			c.freezeAll([]*node{gateway, nearer}, 250*ms)
			c.pass(130 * ms)
			c.commitNow(east, &order{whole: true, statements: []statement{overwriting("x0")}})
			first := c.lastTxn()
			c.wakeTo(gateway)
			attestations := c.countAttestations()
			next := c.send(gateway, oneAddition())
			c.pass(10 * ms)
			if dies {
				c.sever(func(world.Message) bool { return true }, gateway)
			}
			c.within(recovery, "it commits", func() bool { return next.record.Version.Time != 0 })
			if *attestations < 2 || next.record.Version.Time <= first.Version.Time {
				c.fail("with %d attestations, %v\nis ordered before %v", *attestations, next.record, first)
			}
		})
	}
}

// The witness's successor must refuse, as it may be the gateway or the other witness. The client notices only a delay.
// leavingWitnesses marks a statement that has not waited for them.
func leavingWitnesses(s *session) error {
	s.unwitnessed.Moment = s.c.node(s.process.ID().Node).Clock().Moment()
	return nil
}

// The gateway leads its row, and stops between two statements of an open transaction.
func TestAnOpenTransactionCommitsAfterWhatCameBeforeItsLastStatement(t *testing.T) {
	runScenario(t, stoppable(idle), func(c *cluster) {
		east := c.pinSpan(allRows, world.USEast)
		gateway, nearer := c.pinSpan(accounts, world.EUCentral), c.in(world.EUWest)[0]
		c.pass(untilPledged)
		hasWoken := false
		idling := func(s *session) error {
			for !hasWoken {
				_ = host.Sleep(s.ctx, s.process, ms)
			}
			return nil
		}
		open := c.send(gateway, &order{prompt: true, statements: []statement{
			doing(kv.Op{Kind: kv.Lock, Key: "a0"}), idling, leavingWitnesses, overwriting("a0"),
		}})
		c.pass(300 * ms)
		stops := func(id base.NodeID) bool { return id == gateway.ID || id == nearer.ID }
		c.After(500*ms, c.drop(func(m world.Message) bool {
			return stops(m.To) && !stops(m.From.Node) && (pings(m) || onlyTime(m))
		}))
		c.freezeAll([]*node{gateway, nearer}, 250*ms)
		c.pass(130 * ms)
		c.commitNow(east, &order{whole: true, statements: []statement{overwriting("x0")}})
		first := c.lastTxn()
		c.wakeTo(gateway)
		hasWoken = true
		attestations := c.countAttestations()
		c.within(recovery, "it commits", func() bool { return open.record.Version.Time != 0 })
		if *attestations < 2 || open.record.Version.Time <= first.Version.Time {
			c.fail("with %d attestations, %v\nis ordered before %v", *attestations, open.record, first)
		}
	})
}

func TestACommitWhoseAttesterDiesIsMadeAgain(t *testing.T) {
	runScenario(t, stoppable(idle), func(c *cluster) {
		gateway := c.pinSpan(accounts, world.EUCentral)
		c.pass(untilPledged)
		attempts := map[base.TxnID]bool{}
		c.dropRequests(func(q *rpc.Request) bool {
			if q.Kind == rpc.Prepare && len(q.Attestations()) > 0 {
				attempts[q.Txn] = true
			}
			return false
		})
		k := c.send(gateway, oneAddition())
		c.pass(ms)
		c.kill(c.in(oneOf(c.rand, world.EUWest, world.USEast))[0])
		c.within(recovery, "it commits", allCommitted(k))
		c.pass(second)
		if len(attempts) != 1 || attempts[k.record.Version.Txn] {
			c.fail("the attempts with attestations were %v, and this has committed: %v", attempts, k.record)
		}
	})
}

func TestARunThatPeeksDefersOnlyASnapshotThatItsClockHasReached(t *testing.T) {
	runScenario(t, stoppable(idle), func(c *cluster) {
		gateway := c.nodes[0]
		asking := func(s *session) error {
			past := gateway.Clock().Past()
			if !s.txn.DefersSnapshot(past) || s.txn.DefersSnapshot(past.Add(time.Minute)) {
				c.fail("it defers the wrong snapshots")
			}
			return nil
		}
		o := speculativeOrder(asking, getting("a0"), asking, adding("a0"))
		o.prompt = true
		c.commitNow(gateway, o)
	})
}

// us-east is one of the two nearest witnesses of every other region.
func TestCommitsAreNoSlowerWhileAWitnessCatchesUpThanWhileItWasAway(t *testing.T) {
	runScenario(t, stoppable(idle), func(c *cluster) {
		c.Conditions.Jitter = 0
		c.pinSpan(accounts, world.USCentral)
		gateway := c.in(world.EUCentral)[0]
		slowestIn := func(length time.Duration) (slowest time.Duration) {
			for end := c.Now() + length; c.Now() < end; c.pass(100 * ms) {
				began := c.Now()
				c.mustEnd(second, "a payment commits", gateway, oneAddition())
				slowest = max(slowest, c.Now()-began)
			}
			return slowest
		}
		back := c.in(world.USEast)[0]
		c.kill(back)
		c.pass(10 * second)
		away := slowestIn(2 * second)
		c.sever(bulk, back) // so that it stays behind
		c.start(back)
		if returning := slowestIn(10 * second); returning > away+10*ms {
			c.fail("a payment took %v, and %v at most while us-east was away", returning, away)
		}
	})
}
