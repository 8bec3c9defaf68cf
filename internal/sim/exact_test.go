package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sim/world"
)

// schedule stands for a sequence whose values follow the cluster's time. Within a tick, the plain ones come first.
type schedule struct {
	drawn int
	ticks map[*world.Process]base.Timestamp // of each one's latest plain value
	exact map[base.Key]base.Timestamp       // the events that were to commit at a certain time
}

func newSchedule() *schedule {
	return &schedule{ticks: map[*world.Process]base.Timestamp{}, exact: map[base.Key]base.Timestamp{}}
}

// posting is outbox.posting, with an id that takes no trip.
func (q *schedule) posting(pause time.Duration) statement {
	const tickMask = 1<<22 - 1
	return func(s *session) error {
		from, err := s.txn.ExactFrom(s.ctx)
		isExact := from != 0
		if err == nil && !isExact {
			from, err = q.plainTime(s)
		}
		if err != nil {
			return err
		}
		q.drawn++
		tick := kv.Tick{Behind: from | tickMask}
		event := base.Key(fmt.Sprintf("y0%020d.a%06d", tick.Behind, q.drawn))
		if isExact {
			tick.Exact = tick.Behind + base.Timestamp(q.drawn)
			event = base.Key(fmt.Sprintf("y0%020d.b%06d", tick.Behind, q.drawn))
			q.exact[event] = tick.Exact
		}
		s.txn.DrewInTick("ids", tick)
		_ = host.Sleep(s.ctx, s.process, s.c.upTo(pause))
		return inserting(event)(s)
	}
}

func (q *schedule) plainTime(s *session) (base.Timestamp, error) {
	if err := s.txn.HoldRows(s.ctx); err != nil {
		return 0, err
	}
	seen, err := s.txn.Newest(s.ctx)
	if err != nil {
		return 0, err
	}
	now, err := kv.Now(s.ctx, s.db)
	q.ticks[s.process] = max(q.ticks[s.process], seen, now)
	return q.ticks[s.process], err
}

// mustHaveExactEvents fails unless so many events have committed exactly, and no other that was meant to.
func (q *schedule) mustHaveExactEvents(c *cluster, atLeast int) {
	count := 0
	for _, event := range c.postedEvents() {
		if at, isExact := q.exact[event.Key]; isExact && at != event.Written {
			c.fail("%s has committed at %v, and not at %v", event.Key, event.Written, at)
		} else if isExact {
			count++
		}
	}
	if count < atLeast {
		c.fail("only %d events have committed exactly", count)
	}
}

// keepAdding has some clients at each node add to the row and post an event, in whole transactions.
func (q *schedule) keepAdding(c *cluster, clients int, length time.Duration) {
	for _, n := range slices.Repeat(c.nodes, clients) {
		c.keepSendingOneOf(n, c.Now()+length, func() *order {
			return &order{whole: true, statements: []statement{adding("a0"), q.posting(ms)}}
		})
	}
}

// If they took turns, fewer than a hundred would commit.
func TestAdditionsThatDrawOnAScheduleCommute(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.pinSpan(base.Prefix("a"), oneOf(c.rand, world.USEast, world.EUWest))
		q := newSchedule()
		q.keepAdding(c, 4, 5*second)
		c.pass(8 * second)
		c.mustHaveOrderedEvents(0)
		q.mustHaveExactEvents(c, 150)
	})
}

func TestScheduledIdsCommitInOrderBesideLockersAndThroughFaults(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.pinSpan(base.Prefix("a"), oneOf(c.rand, world.USEast, world.EUWest))
		q := newSchedule()
		q.keepAdding(c, 1, 14*second)
		c.pass(2 * second)
		c.keepPosting(q.posting, oneOf(c.rand, second, 10*second), oneOf[episode](c.rand, peace, storm))
		c.heal()
		c.Heal()
		c.startAll()
		c.mustHaveOrderedEvents(10)
		q.mustHaveExactEvents(c, 1)
	})
}

// A transaction that adds to many rows takes no locks when it draws, and the exact commits take no place keys.
func TestExactCommitsDoNotPassManyAdditionsThatHaveDrawn(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		n := c.pin(world.USEast)
		q := newSchedule()
		var fill, many []statement
		for i := range 20 {
			key := base.Key(fmt.Sprintf("b%02d", i))
			fill = append(fill, inserting(key))
			many = append(many, adding(key))
		}
		c.mustAllCommit([]*node{n}, fill...)
		many = append(many, adding("a0"), q.posting(100*ms))
		c.keepSendingOneOf(n, c.Now()+8*second, func() *order {
			return &order{whole: true, statements: slices.Concat([]statement{pausing(second)}, many)}
		})
		q.keepAdding(c, 1, 8*second)
		c.pass(14 * second)
		c.mustHaveOrderedEvents(10)
	})
}

// Those that gave up would lock the row in their turn, and so refuse the others.
func TestExactCommitsOutwaitALockAndStayExact(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		n := c.pin(world.USEast)
		q := newSchedule()
		c.sendLearning(n, doing(kv.Op{Kind: kv.Lock, Key: "a0"}), pausing(3*second))
		q.keepAdding(c, 2, 5*second)
		c.pass(8 * second)
		q.mustHaveExactEvents(c, max(len(c.postedEvents()), 30))
	})
}

// exactTransfer chooses its timestamp, as if it had drawn an id. Some rely on a third row, or write one.
func exactTransfer(c *cluster, o *order) {
	transfer(c, o)
	o.whole = true
	last := oneOf(c.rand, doing(), doing(), changing(false, c.anyAccount(), &row.Delta{}), overwriting(c.anyAccount()))
	o.statements = append(o.statements, choosingTimestamp, last)
}

func runWithExactCommits(seed uint64) Result {
	p := randomPlan(seed)
	p.delaysExact = true
	for range len(p.programs) {
		p.programs = append(p.programs, exactTransfer)
	}
	p.programs = append(p.programs, staleRead, rewrite)
	return run(seed, p)
}

// TestExactCommitsAmongOtherTransactions takes -seeds and -first, and runs a quarter as many as TestSeeds.
func TestExactCommitsAmongOtherTransactions(t *testing.T) { runSomeSeeds(t, runWithExactCommits) }

// A leaseholder cannot tell a record that was slow on its way from one whose gateway's clock has stood still.
func TestAnExactCommitOfAWokenGatewayComesAfterWhatWasCommittedMeanwhile(t *testing.T) {
	runScenario(t, stoppable(idle), func(c *cluster) {
		east := c.pin(world.USEast)
		gateway := c.in(world.USCentral)[0]
		c.mustCommit(setting(5, "f0"))
		c.pass(4 * second)
		c.After(second, c.drop(func(m world.Message) bool { return m.To == gateway.ID && pings(m) }))
		c.freeze(gateway, downtime)
		c.pass(150 * ms)
		c.commitNow(east, writing(1000, "a0"))
		c.wakeTo(gateway, &order{whole: true, statements: []statement{crediting("f0"), choosingTimestamp}})
	})
}
