package sim

import (
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/sim/world"
)

// These scenarios are for commits whose own leaseholders are their witnesses: see kv/route/attesters.go.

// attestedPayment is a transaction of a gateway in us-east, on one key of each of the two other nodes there.
type attestedPayment struct {
	gateway *node
	holders []*node
	keys    []base.Key

	attested int                 // the prepares that have named an attester
	attempts map[base.TxnID]bool // of those
}

func (c *cluster) newAttestedPayment() *attestedPayment {
	c.pinSpan(accounts, world.USEast)
	keys := c.splitInto("a", 24)
	c.pass(10 * second)
	p := &attestedPayment{gateway: c.in(world.USEast)[0], attempts: map[base.TxnID]bool{}}
	p.holders = without(c.in(world.USEast), p.gateway)
	for _, holder := range p.holders {
		for _, key := range keys {
			if c.leaseholder(key) == holder {
				p.keys = append(p.keys, key)
				break
			}
		}
	}
	if len(p.keys) != 2 {
		c.fail("the leases are not spread over the region")
	}
	c.readsFor(1500*ms, 200*ms, p.gateway) // its searches tell it where its neighbours run
	c.tap = func(m world.Message) {
		var q rpc.Request
		if isRequest(m) && codec.Decode(m.Data[1:], &q) == nil && q.Flags&rpc.Attested != 0 {
			p.attested++
			p.attempts[q.Txn] = true
		}
	}
	return p
}

func (p *attestedPayment) order() *order {
	return &order{whole: true, statements: []statement{overwriting(p.keys[0]), overwriting(p.keys[1])}}
}

func TestACommitWithTwoNearLeaseholdersNeedsNoRoundOfWitnesses(t *testing.T) {
	runScenario(t, nearWitnesses(threeInTheEast), func(c *cluster) {
		p := c.newAttestedPayment()
		const questionTag = 1
		lift := c.drop(func(m world.Message) bool {
			return m.Port == host.ClockPort && m.From.Node == p.gateway.ID && m.Data[0] == questionTag
		})
		c.mustEnd(100*ms, "it commits", p.gateway, p.order())
		lift()
	})
}

// commitOnWaking stops some nodes while another region commits. It then checks that the payment comes after that.
func (c *cluster) commitOnWaking(p *attestedPayment, stopping ...*node) {
	west := c.pinSpan(base.Prefix("x"), world.USWest)
	c.pass(4 * second)
	c.readsFor(1500*ms, 200*ms, p.gateway)
	stops := func(id base.NodeID) bool { return len(without(stopping, c.node(id))) < len(stopping) }
	c.After(500*ms, c.drop(func(m world.Message) bool {
		return stops(m.To) && !stops(m.From.Node) && (pings(m) || onlyTime(m))
	}))
	c.freezeAll(stopping, 300*ms)
	c.pass(130 * ms)
	c.commitNow(west, &order{whole: true, statements: []statement{overwriting("x0")}})
	first := c.lastTxn()
	next := c.wakeTo(p.gateway, p.order())[0]
	c.within(recovery, "it commits", func() bool { return next.record.Version.Time != 0 })
	if next.record.Version.Time <= first.Version.Time {
		c.fail("%v\nis ordered before %v", next.record, first)
	}
}

func TestLeaseholdersOrderTheCommitOfAWokenGateway(t *testing.T) {
	for stopped := range 2 {
		runScenario(t, nearWitnesses(threeInTheEast), func(c *cluster) {
			p := c.newAttestedPayment()
			c.commitOnWaking(p, p.gateway, p.holders[stopped])
			if p.attested < 2 {
				c.fail("%d prepares were attested", p.attested)
			}
		})
	}
}

// By default, the commit is in order even if both leaseholders have stopped with the gateway.
func TestAFarWitnessOrdersTheCommitOfAWokenGateway(t *testing.T) {
	for _, stopped := range [][]int{{0}, {1}, {0, 1}} {
		runScenario(t, stoppable(threeInTheEast), func(c *cluster) {
			p := c.newAttestedPayment()
			stopping := []*node{p.gateway}
			for _, i := range stopped {
				stopping = append(stopping, p.holders[i])
			}
			c.commitOnWaking(p, stopping...)
		})
	}
}

func TestLeaseholdersOnTheGatewaysMachineDoNotAttest(t *testing.T) {
	change := func(p *plan) {
		threeInTheEast(p)
		p.machinePerRegion = true
	}
	runScenario(t, nearWitnesses(change), func(c *cluster) {
		p := c.newAttestedPayment()
		c.commitOnWaking(p, c.in(world.USEast)...)
		if p.attested > 0 {
			c.fail("%d prepares were attested", p.attested)
		}
	})
}

func TestAnAttemptOutlivesALeaseholderThatWasToAttestIt(t *testing.T) {
	runScenario(t, nearWitnesses(threeInTheEast), func(c *cluster) {
		p := c.newAttestedPayment()
		c.kill(oneOf(c.rand, p.holders...))
		k := c.send(p.gateway, p.order())
		c.within(recovery, "it commits", func() bool { return allCommitted(k)() && k.record.Version.Time != 0 })
		if len(p.attempts) != 1 || !p.attempts[k.record.Version.Txn] {
			c.fail("the attested attempts were %v, and this has committed: %v", p.attempts, k.record)
		}
	})
}
