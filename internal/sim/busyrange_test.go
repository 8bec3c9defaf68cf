package sim

import (
	"testing"
	"time"

	"regionfast/internal/check/slowtest"
	"regionfast/internal/kv/replica"
	"regionfast/internal/server/core"
	"regionfast/internal/sim/world"
)

// merchantsLoad is a ledger on nodes of eight cores whose shards are slow. So the merchant's shard can be full while
// all nodes are mostly idle. Its payments share their pools with those of others.
type merchantsLoad struct {
	*loadTest
	rate             float64 // of the merchant's payments
	merchants, other []*payment
}

func besideAMerchant(t *testing.T, connections int, script func(*merchantsLoad)) {
	slowtest.Skip(t)
	t.Parallel()
	for seed := *first; seed < *first+*overloadSeeds; seed++ {
		m := &merchantsLoad{loadTest: &loadTest{counted: map[*world.Process]sample{}}}
		p := &plan{
			nodes: everyRegion, limits: replica.DefaultLimits, deadAfter: time.Hour, orphanedAfter: time.Minute,
			syncTime: 2 * ms, hotRows: 1, cores: 8, bandwidth: 125 << 20,
		}
		p.episodes = []episode{func(c *cluster) {
			m.open(c, connections)
			script(m)
			c.events = append(c.events, m.timeline())
			m.close()
			c.shardsSlower = 0
		}}
		if result := run(seed, p); result.Err != nil || m.missed != nil {
			t.Errorf("seed %d: %.2000v, and missed %q:\n%s", seed, result.Err, m.missed, result.Events)
		} else {
			t.Logf("seed %d:\n%s", seed, result.Events)
		}
	}
}

func (m *merchantsLoad) open(c *cluster, connections int) {
	c.settle()
	m.cluster, m.ledger = c, c.openLedger(20000, ledgerLayout{rangesPerRegion: 16, together: true})
	m.connections = connections
	for _, n := range m.nodes {
		m.openAll(n)
	}
	c.shardsSlower = 30
	m.began = c.Now()
	m.takeSample()
	c.Every(second, m.takeSample)
	m.rate = 100
	m.stream(&m.merchants, func() float64 { return m.rate }, func(world.Region) ledgerAccount { return merchant })
	m.stream(&m.other, func() float64 { return 40 }, func(from world.Region) ledgerAccount {
		if c.oneIn(2) {
			from = merchant.home // the same node, and for one in eight the same shard
		}
		return ledgerAccount{from, accountsPerRegion*3/4 + c.rand.IntN(accountsPerRegion/4)}
	})
	m.pass(2 * second)
}

// stream has payments fall due at a rate, from all regions.
func (m *merchantsLoad) stream(all *[]*payment, rate func() float64, payee func(world.Region) ledgerAccount) {
	if m.closed {
		return
	}
	m.After(time.Duration(m.rand.ExpFloat64()/rate()*float64(second)), func() { m.stream(all, rate, payee) })
	from := world.Region(m.rand.IntN(world.Regions))
	account := func() ledgerAccount { return ledgerAccount{from, m.rand.IntN(accountsPerRegion / 2)} }
	p := m.pay(from, account(), account(), payee(from), 1)
	m.payments = append(m.payments, p)
	*all = append(*all, p)
}

// of returns what the clients of some payments saw from a time until now.
func (m *merchantsLoad) of(payments []*payment, from time.Duration) period {
	only := loadTest{cluster: m.cluster, ledger: &ledger{payments: payments}}
	return only.period(from, m.Now())
}

// shardsPeak is what the merchant's shard commits a second, which is 290 to 345 by the seed.
const shardsPeak = 300

// Rules 1, 2 and 6 of docs/architecture/overload.md. On these pools the backlog outnumbers the connections after 3 s.
func TestABusyAccountHoldsUpNoOtherPaymentAndKeepsItsRate(t *testing.T) {
	besideAMerchant(t, 200, func(m *merchantsLoad) {
		const flood = 8 * second
		from, before := m.Now(), len(m.samples)-1
		m.rate = 2 * shardsPeak
		m.Every(100*ms, func() {
			for _, n := range m.nodes {
				if reception, why := n.Reception(); reception != core.Welcome && !m.closed {
					m.fail("%v, which is only busy, turns clients away: %s", n, why)
				}
			}
		})
		m.pass(flood)
		kept := float64(m.of(m.merchants, from+second).total()) / (flood - second).Seconds()
		m.require(kept >= 0.9*shardsPeak, "the merchant kept %.0f a second", kept)
		used := m.samples[len(m.samples)-1].cpu[merchant.home] - m.samples[before].cpu[merchant.home]
		m.require(used < 4*flood, "its node used %.1f of eight cores", used.Seconds()/flood.Seconds())

		m.rate = 1
		m.pass(flood + 4*second)
		longest := m.of(m.other, from).percentile(100)
		m.require(longest <= 4*second, "other payments waited at most %v", longest)
		longest = m.of(m.other, from+2*second).percentile(100) // the shard's own queue is long until it has been noticed
		m.require(longest <= second, "from the third second on, they waited at most %v", longest)
		backlog := m.of(m.merchants, from).backlog
		m.require(backlog <= 3, "%d of the merchant's payments were left", backlog)
	})
}
