package sim

import (
	"errors"
	"math"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/check/slowtest"
	"regionfast/internal/kv"
	"regionfast/internal/sim/world"
)

// serialLedger is whole transfers between busy accounts, each of which then draws an id from a schedule.
type serialLedger struct {
	*cluster
	ids *schedule
	// Until coldUntil some transfers are shipped, as those of a real gateway are when it has lost its schedules.
	coldUntil time.Duration
	silent    *node // whose clients send nothing, or nil
	stopped   bool

	underWay int
	longest  time.Duration
}

const serialAccounts = 300

// account picks one by Zipf's law, with a home in us-east or eu-west.
func (l *serialLedger) account() base.Key {
	return numbered(oneOf(l.rand, "b", "c"), serialAccounts)[int(math.Pow(serialAccounts, l.rand.Float64()))-1]
}

func (l *serialLedger) keepPaying(n *node) {
	if l.stopped {
		return
	}
	l.After(l.upTo(40*ms), func() { l.keepPaying(n) })
	if n == l.silent {
		return
	}
	l.underWay++
	l.pay(n, l.Now(), []statement{adding(l.account()), adding(l.account()), l.ids.posting(ms)})
}

// pay sends a transfer until it has committed, or may have.
func (l *serialLedger) pay(n *node, due time.Duration, statements []statement) {
	sent := l.send(n, &order{
		statements: statements, whole: true, speculative: true, ships: true, limited: true, inCrowd: true,
		shipsFirst: l.Now() < l.coldUntil && l.oneIn(4),
	})
	var look func()
	look = func() {
		if n.region != world.USEast {
			l.longest = max(l.longest, l.Now()-due)
		}
		switch {
		case !sent.ended():
			l.After(100*ms, look)
		case sent.err != nil && !errors.Is(sent.err, kv.ErrAmbiguous):
			l.pay(n, due, statements)
		default:
			l.underWay--
		}
	}
	look()
}

// watch follows an event, after which transfers are shipped for so long.
func (l *serialLedger) watch(event string, cold time.Duration) {
	l.coldUntil = l.Now() + cold
	l.pass(9 * second)
	shipped := len(l.shipments)
	l.pass(3 * second)
	if l.longest > 10*second {
		l.fail("after %s, a transfer in another region waited %v", event, l.longest)
	} else if more := len(l.shipments) - shipped; more > 0 {
		l.fail("%d transfers were still shipped over 9 s after %s", more, event)
	}
}

func TestTransfersWithSerialIdsOutliveALossAndAReturn(t *testing.T) {
	slowtest.Skip(t)
	runScenario(t, idle, func(c *cluster) {
		east := c.pin(world.USEast)
		var fill []statement
		for _, key := range append(numbered("b", serialAccounts), numbered("c", serialAccounts)...) {
			fill = append(fill, inserting(key))
		}
		c.mustAllCommit([]*node{east}, fill...)
		c.must(east.Cluster().Split, "c")
		c.must(east.Cluster().Split, "d")
		c.pinSpan(base.Prefix("c"), world.EUWest)

		l := &serialLedger{cluster: c, ids: newSchedule()}
		for _, n := range c.nodes {
			l.keepPaying(n)
		}
		c.pass(2 * second)
		l.silent = east
		c.Partition(ids([]*node{east}), ids(without(c.nodes, east)), world.Drop)
		l.watch("the loss", 4*second)
		c.Heal()
		l.silent = nil
		l.watch("the return", 2*second)
		l.stopped = true
		c.within(patience, "all transfers end", func() bool { return l.underWay == 0 })
		l.ids.mustHaveExactEvents(c, 1000)
	})
}

func oneExactAddition() *order {
	return &order{whole: true, statements: []statement{crediting("a0"), choosingTimestamp}}
}

// To wait for the witnesses first would take 260 ms. The first payment is under way at the loss, and waits for us-east.
func TestAnExactCommitTakesOneRoundSoonAfterItsWitnessIsLost(t *testing.T) {
	runScenario(t, stoppable(idle), func(c *cluster) {
		c.Conditions.Jitter = 0
		gateway := c.pinSpan(accounts, world.USWest)
		c.pass(untilPledged)
		first := c.send(gateway, oneExactAddition())
		c.pass(10 * ms)
		c.kill(c.in(world.USEast)[0])
		c.within(recovery, "it commits", allCommitted(first))
		c.pass(5 * second)
		c.mustEnd(245*ms, "a payment commits", gateway, oneExactAddition())
	})
}

// The gateway leads its row and stops with its nearer witness, so only the farther one can refuse its timestamp.
func TestAnAttestedExactCommitOfAWokenGatewayIsRefusedAsLate(t *testing.T) {
	runScenario(t, stoppable(idle), func(c *cluster) {
		east := c.pinSpan(allRows, world.USEast)
		gateway, nearer := c.pinSpan(accounts, world.EUCentral), c.in(world.EUWest)[0]
		c.pass(untilPledged)
		stops := func(id base.NodeID) bool { return id == gateway.ID || id == nearer.ID }
		c.After(500*ms, c.drop(func(m world.Message) bool {
			return stops(m.To) && !stops(m.From.Node) && (pings(m) || onlyTime(m))
		}))
		c.freezeAll([]*node{gateway, nearer}, 290*ms)
		c.pass(170 * ms)
		c.commitNow(east, &order{whole: true, statements: []statement{overwriting("x0")}})
		first := c.lastTxn()
		c.wakeTo(gateway)
		attestations := c.countAttestations()
		next := c.send(gateway, oneExactAddition())
		c.within(recovery, "it commits", allCommitted(next))
		if *attestations < 2 || next.record.Version.Time <= first.Version.Time {
			c.fail("with %d attestations, %v\nis ordered before %v", *attestations, next.record, first)
		}
	})
}
