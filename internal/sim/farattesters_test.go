package sim

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/sim/world"
)

// These scenarios are for commits that are attested by one of their own leaseholders and by an empty range of the nearest
// other region: see journal/far-attestations.md.

// farPayment is a transaction on a key that its gateway leads, and on one that a neighbour does.
type farPayment struct {
	gateway, neighbour *node
	keys               []base.Key

	far      *node               // that the last attestation has named, or nil
	attempts map[base.TxnID]bool // that have had one
}

func (c *cluster) newFarPayment(region world.Region) *farPayment {
	c.pinSpan(accounts, region)
	keys := c.splitInto("a", 24)
	c.pass(10 * second)
	p := &farPayment{gateway: c.leaseholder(keys[0]), attempts: map[base.TxnID]bool{}}
	other := slices.IndexFunc(keys, func(key base.Key) bool { return c.leaseholder(key) != p.gateway })
	if other < 0 {
		c.fail("the leases are not spread over the region")
		return p
	}
	p.neighbour, p.keys = c.leaseholder(keys[other]), []base.Key{keys[0], keys[other]}
	c.tap = func(m world.Message) {
		var q rpc.Request
		if m = unwrap(m); isRequest(m) && codec.Decode(m.Data[1:], &q) == nil && q.Kind == rpc.Prepare && len(q.Attestations()) > 0 {
			p.far = c.node(rpc.AttestationOf(q.Attestations()[0].Key).Witness.Node)
			p.attempts[q.Txn] = true
		}
	}
	c.warmUp(p)
	return p
}

// warmUp makes payments until the gateway has its range, and has asked where that one's leaseholder runs.
func (c *cluster) warmUp(p *farPayment) {
	for range 40 {
		c.commitNow(p.gateway, p.order())
		c.pass(100 * ms)
	}
	clear(p.attempts)
}

func (p *farPayment) order() *order {
	return &order{whole: true, statements: []statement{overwriting(p.keys[0]), overwriting(p.keys[1])}}
}

// To wait for a far witness first would take 95, 105 and 120 ms.
func TestACommitWithAFarAttestationTakesOneRound(t *testing.T) {
	for region, limit := range map[world.Region]time.Duration{world.USEast: 79 * ms, world.USWest: 84 * ms, world.EUCentral: 106 * ms} {
		runScenario(t, stoppable(everyRegionOf(2)), func(c *cluster) {
			c.Conditions.Jitter = 0
			p := c.newFarPayment(region)
			lift := c.drop(func(m world.Message) bool { return isQuestion(m) && m.From.Node == p.gateway.ID })
			c.mustEnd(limit, "it commits with no round of witnesses", p.gateway, p.order())
			lift()
			if p.far.Bucket != p.gateway.Bucket {
				c.fail("%v attests for %v, which has other ranges", p.far, p.gateway)
			}
		})
	}
}

// The far witness's Latest is so far ahead there that a commit would wait about as long.
func TestNoRecordIsSpentOnAFarAttestationThatGainsLittle(t *testing.T) {
	runScenario(t, stoppable(everyRegionOf(2)), func(c *cluster) {
		c.Conditions.Jitter = 0
		if p := c.newFarPayment(world.USCentral); p.far != nil {
			c.fail("%v attests", p.far)
		}
	})
}

// After an unsafe recovery, only a commit within one range is certain to be kept.
func TestACommitWithinOneRangeHasNoFarAttestation(t *testing.T) {
	runScenario(t, stoppable(threeInTheEast), func(c *cluster) {
		p := c.newFarPayment(world.USEast)
		c.commitNow(p.gateway, &order{whole: true, statements: []statement{overwriting(p.keys[1])}})
		if p.far == nil || len(p.attempts) > 0 {
			c.fail("%v has attested, and %d attempts within one range", p.far, len(p.attempts))
		}
	})
}

// The gateway may die before any answer, so that a recovery settles the commit, and nothing but the records gives its timestamp.
func TestAFarAttestedCommitOfAWokenGatewayIsAboveAllThatIsPast(t *testing.T) {
	for name, stopping := range map[string]func(*cluster, *farPayment) []*node{
		"with its region":      func(c *cluster, _ *farPayment) []*node { return c.in(world.USEast) },
		"with its far witness": func(_ *cluster, p *farPayment) []*node { return []*node{p.gateway, p.far} },
	} {
		t.Run(name, func(t *testing.T) {
			for _, dies := range []bool{false, true} {
				var commits atomic.Int32
				runScenario(t, stoppable(threeInTheEast), func(c *cluster) {
					p := c.newFarPayment(world.USEast)
					if p.far == nil {
						c.fail("no commit has had a far attestation")
						return
					}
					if c.payOnWaking(p, dies, stopping(c, p)) {
						commits.Add(1)
					}
					if len(p.attempts) == 0 {
						c.fail("the payment had no far attestation")
					}
				})
				if commits.Load() == 0 {
					t.Errorf("no payment has committed; the gateway dies: %t", dies)
				}
			}
		})
	}
}

// payOnWaking stops some nodes, and checks that a payment is then above all that eu-west has seen as past. One whose gateway
// dies may abort, since a leaseholder that has noticed its stop prepares nothing for a while.
func (c *cluster) payOnWaking(p *farPayment, gatewayDies bool, stopping []*node) (commits bool) {
	stops := func(id base.NodeID) bool { return slices.Contains(stopping, c.node(id)) }
	c.After(500*ms, c.drop(func(m world.Message) bool {
		return stops(m.To) && !stops(m.From.Node) && (pings(m) || onlyTime(m))
	}))
	c.freezeAll(stopping, downtime)
	c.wakeTo(p.gateway)
	elsewhere, hasTime := c.in(world.EUWest)[0].Clock().Now()
	next := c.send(p.gateway, p.order())
	c.pass(10 * ms)
	if gatewayDies {
		c.sever(func(world.Message) bool { return true }, p.gateway)
	}
	commits = c.RunUntil(recovery, func() bool { return next.record.Version.Time != 0 })
	if !commits && !gatewayDies || !hasTime {
		c.fail("it does not commit (%v), or eu-west had no time", next.err)
	} else if at := next.record.Version.Time; commits && at < elsewhere.Earliest {
		c.fail("it commits %v below what was past", elsewhere.Earliest.Sub(at))
	}
	return commits
}

func TestANeighbourOnTheGatewaysMachineAttestsBesideNoFarWitness(t *testing.T) {
	change := func(p *plan) {
		threeInTheEast(p)
		p.machinePerRegion = true
	}
	runScenario(t, stoppable(change), func(c *cluster) {
		p := c.newFarPayment(world.USEast)
		c.payOnWaking(p, false, append(c.in(world.USEast), c.in(world.USCentral)...))
	})
}

func TestACommitWhoseFarAttesterDiesIsMadeAgain(t *testing.T) {
	runScenario(t, stoppable(everyRegionOf(2)), func(c *cluster) {
		p := c.newFarPayment(world.USEast)
		k := c.send(p.gateway, p.order())
		c.pass(ms)
		c.kill(p.far)
		c.pass(500 * ms)
		c.mustEnd(200*ms, "a later one does not wait for the failover", p.gateway, p.elsewhere())
		c.within(recovery, "it commits", allCommitted(k))
		c.pass(second)
		if len(p.attempts) != 1 || p.attempts[k.record.Version.Txn] {
			c.fail("the attempts with attestations were %v, and this has committed: %v", p.attempts, k.record)
		}
	})
}

// elsewhere is order, on other keys of the same ranges.
func (p *farPayment) elsewhere() *order {
	return &order{whole: true, statements: []statement{overwriting(p.keys[0] + "x"), overwriting(p.keys[1] + "x")}}
}
