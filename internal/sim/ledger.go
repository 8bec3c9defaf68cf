package sim

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sim/history"
	"regionfast/internal/sim/world"
)

// The ledger is the benchmark's workload (docs/benchmarking.md), made smaller. A key is its table's letter, its home
// region's digit, and then an account's number or, for an idempotency key, a random one of the same size.
const (
	accountsTable, transfersTable, entriesTable, keysTable = 'm', 'n', 'o', 'p'

	accountsPerRegion = 2000
	openingBalance    = 1_000_000_000_000
	readDelay         = 500 * ms // from when a transfer is due until its read is
)

// ledgerAccount is an account of the ledger.
type ledgerAccount struct {
	home   world.Region
	number int
}

var merchant = ledgerAccount{world.USEast, accountsPerRegion / 2}

// ledgerLayout says how the ledger's rows are divided into ranges.
type ledgerLayout struct {
	rangesPerRegion int  // of each table
	together        bool // an account's transfers and entries follow its row, and so share its range
	unplaced        bool // no split and no home is asked for
}

// key returns an account's row in a table, or what its rows there begin with.
func (l ledgerLayout) key(a ledgerAccount, table byte) base.Key {
	if l.together && (table == transfersTable || table == entriesTable) {
		return l.key(a, accountsTable) + base.Key([]byte{table})
	}
	return base.Key(fmt.Sprintf("%c%d%05d", table, a.home, a.number))
}

// payment is a transfer as its client saw it.
type payment struct {
	from     world.Region
	key      base.Key
	due      time.Duration
	answered time.Duration // zero if it never was
	paid     bool          // by that answer
}

// ledger sends transfers in an open loop: they fall due whether or not earlier ones have been answered.
type ledger struct {
	fleet
	ledgerLayout
	rate     float64 // transfers a second
	exact    bool    // they commit as if they had drawn serial ids
	payments []*payment

	// The benchmark bounds the requests under way. Beyond that they start late, and still count from when they were
	// due. Each region has its own bound, as one line for all would even out their shares whatever the nodes did.
	room    [world.Regions]int
	backlog [world.Regions][]func()
}

// openLedger splits the tables, gives them homes and fills them. The clients' limits are in the same proportion to
// the peak, in transfers a second, as the benchmark's are on the machine where the collapse was first seen.
func (c *cluster) openLedger(peak float64, layout ledgerLayout) *ledger {
	l := &ledger{ledgerLayout: layout}
	for region := range l.room {
		l.room[region] = int(7*peak) / world.Regions
	}
	l.fleet = fleet{c: c, pools: map[*node]*pool{}, connections: int(2.5*peak) / len(c.nodes)}
	l.probe = func(r world.Region) *order {
		return readingOrder(doing(kv.Op{Key: l.key(ledgerAccount{r, 0}, accountsTable)}))
	}
	var splits []base.Key
	tables := []byte{accountsTable, transfersTable, entriesTable, keysTable}
	if l.together {
		tables = []byte{accountsTable, keysTable}
	}
	if l.unplaced {
		for _, table := range tables {
			splits = append(splits, base.Key([]byte{table})) // as CREATE TABLE does
		}
		tables = nil
	}
	for _, table := range tables {
		for region := range world.Region(world.Regions) {
			first := ledgerAccount{region, 0}
			next := ledgerAccount{region + 1, 0}
			span := base.Span{Start: l.key(first, table), End: l.key(next, table)}
			c.mustRun(func(ctx context.Context, n *node) error { return n.Cluster().SetHome(ctx, span, region.String()) })
			for i := range l.rangesPerRegion {
				splits = append(splits, l.key(ledgerAccount{region, i * accountsPerRegion / l.rangesPerRegion}, table))
			}
		}
	}
	c.mustRun(func(ctx context.Context, n *node) error { return n.Cluster().Split(ctx, splits) })
	c.settle()
	c.mustCommit(func(s *session) error {
		for i := range world.Regions * accountsPerRegion {
			a := ledgerAccount{world.Region(i / accountsPerRegion), i % accountsPerRegion}
			s.put(l.key(a, accountsTable), c.newRow(openingBalance))
		}
		return nil
	})
	c.settle()
	return l
}

// mustRun returns once an operator's command has succeeded.
func (c *cluster) mustRun(command func(context.Context, *node) error) {
	done := false
	c.command(command, func() { done = true })
	c.within(patience, "a command succeeds", func() bool { return done })
}

// offer sets how many transfers a second fall due from now on, as a Poisson process.
func (l *ledger) offer(rate float64) {
	flowing := l.rate > 0
	l.rate = rate
	var next func()
	next = func() {
		if l.rate > 0 {
			l.c.After(time.Duration(l.c.rand.ExpFloat64()/l.rate*float64(second)), next)
			l.sendTransfer()
		}
	}
	if !flowing {
		next()
	}
}

// drawAccount draws one of a region's accounts, but neither the merchant nor the one to avoid. The k-th busiest comes
// up about in proportion to 1/k. Ranks run as far as the benchmark's and then wrap around, so that the busiest
// accounts have the same share as there.
func (l *ledger) drawAccount(home world.Region, avoid ledgerAccount) ledgerAccount {
	const ranks = 200_000
	const stride = 1237 // scatters the ranks over the ranges
	for {
		rank := int(math.Pow(ranks, l.c.rand.Float64()))
		a := ledgerAccount{home, rank * stride % accountsPerRegion}
		if a != merchant && a != avoid {
			return a
		}
	}
}

func (l *ledger) otherRegion(than world.Region) world.Region {
	return (than + 1 + world.Region(l.c.rand.IntN(world.Regions-1))) % world.Regions
}

func (l *ledger) sendTransfer() {
	c := l.c
	from := world.Region(c.rand.IntN(world.Regions))
	payer := l.drawAccount(from, merchant)
	payee := merchant
	switch {
	case c.oneIn(10):
		if c.rand.Float64() < 0.15 {
			payer, payee = payee, payer
		}
	case c.oneIn(5):
		payee = l.drawAccount(l.otherRegion(from), payer)
	default:
		payee = l.drawAccount(from, payer)
	}
	amount := 1 + c.rand.Int64N(10_000)
	if c.oneIn(50) {
		amount += 1000 * openingBalance
	}
	p := l.pay(from, ledgerAccount{from, c.rand.IntN(accountsPerRegion)}, payer, payee, amount)
	l.payments = append(l.payments, p)

	read := doing(kv.Op{Key: l.key(payer, accountsTable)})
	if c.oneIn(10) {
		entries := l.key(payer, entriesTable)
		read = scanning(base.Span{Start: entries, End: entries + "~"}, 20, true)
	} else if c.oneIn(90) {
		read = doing(kv.Op{Key: l.key(merchant, accountsTable)})
	}
	c.After(readDelay, func() { l.send(from, readingOrder(read), func(error) {}) })
}

func readingOrder(read statement) *order {
	return &order{statements: []statement{read}, planned: true, prompt: true}
}

// pay sends a transfer, whose idempotency key sorts as the account keyAt does.
func (l *ledger) pay(from world.Region, keyAt, payer, payee ledgerAccount, amount int64) *payment {
	p := &payment{from: from}
	l.payInto(p, keyAt, payer, payee, amount)
	return p
}

// payInto is pay for a payment that has only its region yet.
func (l *ledger) payInto(p *payment, keyAt, payer, payee ledgerAccount, amount int64) {
	c := l.c
	from := p.from
	id := base.Key(fmt.Sprintf("/%08d", c.newSerial().Int))
	p.key = l.key(keyAt, keysTable) + id
	p.due = c.Now()
	debit := &row.Delta{
		Adds:  []row.Add{integer(balance, -amount)},
		Tests: []row.Test{{Comparison: row.AtLeast, Operand: integer(balance, amount)}},
	}
	credit := &row.Delta{Adds: []row.Add{integer(balance, amount)}}
	o := &order{key: p.key, whole: true, planned: true, prompt: true, statements: []statement{
		changing(true, l.key(payer, accountsTable), debit),
		changing(true, l.key(payee, accountsTable), credit),
		insertingAll(l.key(payer, transfersTable) + id),
		insertingAll(l.key(payer, entriesTable)+id, l.key(payee, entriesTable)+id),
	}}
	if l.exact {
		o.statements = append(o.statements, choosingTimestamp)
	}
	l.send(from, o, func(err error) {
		p.answered = c.Now()
		p.paid = err == nil || errors.Is(err, kv.ErrKeyUsed)
		if declined := errors.Is(err, errDeclined); declined != (amount > openingBalance) || !declined && !p.paid {
			c.fail("the transfer of %d under key %q ended in %v", amount, p.key, err)
		}
	})
	if c.oneIn(100) {
		c.After(c.upTo(256*ms), func() { l.request(l.otherRegion(from), o, func(error) {}) })
	}
}

// insertingAll is one INSERT of rows that must not exist.
func insertingAll(keys ...base.Key) statement {
	return func(s *session) error {
		var ops []kv.Op
		for _, key := range keys {
			ops = append(ops, kv.Op{Kind: kv.Absent, Key: key})
		}
		ops, err := s.do(ops...)
		for _, op := range ops {
			if op.Row != nil {
				return errDeclined
			}
			s.put(op.Key, s.c.newRow(0))
		}
		return err
	}
}

// send makes a request as soon as there is room for another.
func (l *ledger) send(from world.Region, o *order, answered func(error)) {
	start := func() {
		l.room[from]--
		l.request(from, o, func(err error) {
			answered(err)
			l.room[from]++
			if len(l.backlog[from]) > 0 {
				next := l.backlog[from][0]
				l.backlog[from] = l.backlog[from][1:]
				next()
			}
		})
	}
	if l.room[from] > 0 {
		start()
	} else {
		l.backlog[from] = append(l.backlog[from], start)
	}
}

// sweep aims a transfer at every range. Those of a lost region come from its neighbour.
func (l *ledger) sweep() (probes []*payment) {
	for region := range world.Region(world.Regions) {
		for i := range l.rangesPerRegion {
			payer := ledgerAccount{region, i*accountsPerRegion/l.rangesPerRegion + 1}
			payee := ledgerAccount{region, payer.number + 1}
			probes = append(probes, l.pay(region, payer, payer, payee, 1))
		}
	}
	return probes
}

// burst is a sweep of so many transfers in two seconds. The benchmark's is that large because of its 60,000 ranges.
// The transfers are returned before they fall due.
func (l *ledger) burst(transfers int) (probes []*payment) {
	const spread = 2 * second
	for i := range transfers {
		region := world.Region(i % world.Regions)
		payer := ledgerAccount{region, 2 * l.c.rand.IntN(accountsPerRegion/2)}
		payee := ledgerAccount{region, payer.number + 1}
		probe := &payment{from: region}
		probes = append(probes, probe)
		l.c.After(spread*time.Duration(i)/time.Duration(transfers), func() { l.payInto(probe, payer, payer, payee, 1) })
	}
	return probes
}

// close gives up what has no answer yet, waits for the nodes to finish with it, and checks that each transfer
// whose client was told that it had been paid was paid exactly once.
func (l *ledger) close() {
	c := l.c
	l.offer(0)
	l.closed = true
	c.pass(2 * silence)
	c.within(patience, "every session ends", func() bool { return l.sessions == 0 })
	commits := map[base.Key]int{}
	for _, t := range c.txns {
		if t.Outcome == history.Committed || t.Version.Time != 0 {
			commits[t.Key]++
		}
	}
	for _, p := range l.payments {
		if n := commits[p.key]; n > 1 || p.paid && n == 0 {
			c.fail("the transfer under key %q, paid: %t, committed %d times", p.key, p.paid, n)
		}
	}
}
