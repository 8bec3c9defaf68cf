package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/sim/world"
)

// Clients that idle with their locks make the queue's speed a matter of chance, so they are held only to the promise
// that every row takes a write.
func TestALockQueueOfIdlingClientsKeepsMovingWhenARegionIsLost(t *testing.T) {
	queueThroughALoss(t, false, func(*cluster, []time.Duration) {})
}

// The queue alone is 5 s long. In order of arrival there were about 40 commits, and half of them waited over 20 s.
func TestALockQueueKeepsMovingWhenARegionIsLost(t *testing.T) {
	queueThroughALoss(t, true, func(c *cluster, waits []time.Duration) {
		if slow := slices.Max(waits); len(waits) < 205 || slow > 3*second+recovery {
			c.fail("%d commits, and waits of %v", len(waits), slow)
		}
	})
}

// queueThroughALoss has twenty clients lock two of four rows each, in any order, as transfers do when an index names
// the balance. No row may go without a write for longer than a recovery. It gives judge the wait for each commit.
func queueThroughALoss(t *testing.T, prompt bool, judge func(c *cluster, waits []time.Duration)) {
	runScenario(t, idle, func(c *cluster) {
		rows := []base.Key{"a0", "b0", "c0", "d0"}
		for i, region := range []world.Region{world.USEast, world.USWest, world.EUWest, world.EUCentral} {
			c.pinSpan(base.Span{Start: rows[i][:1], End: rows[i].Next()}, region)
		}
		lost := c.in(world.USWest)[0]
		var waits []time.Duration
		deadlocks, longestGap := 0, time.Duration(0)
		written := slices.Repeat([]time.Duration{c.Now()}, len(rows))
		end, busy := c.Now()+40*second, 0
		for i := range 20 {
			n := without(c.nodes, lost)[i%4]
			s := &session{c: c, ctx: t.Context(), process: n.process, db: n.DB()}
			busy++
			n.process.Go(func() {
				for c.Now() < end {
					pick, began := c.rand.Perm(4), c.Now()
					o := &order{statements: []statement{updating(rows[pick[0]], kv.Lock, kv.Wait), updating(rows[pick[1]], kv.Lock, kv.Wait)}}
					o.prompt = prompt
					for err := s.run(o, false); err != nil; err = s.run(o, false) {
						if s.retry = s.txn.ID(); errors.Is(err, kv.ErrDeadlock) {
							deadlocks++
						}
					}
					s.retry = base.TxnID{}
					waits = append(waits, c.Now()-began)
					for _, i := range pick[:2] {
						longestGap, written[i] = max(longestGap, c.Now()-written[i]), c.Now()
					}
				}
				busy--
			})
		}
		c.pass(15 * second)
		c.kill(lost)
		c.within(5*time.Minute, "the clients finish", func() bool { return busy == 0 })
		slices.Sort(waits)
		t.Logf("%d commits, %d deadlocks, median %v, worst %v, a row idle for %v", len(waits), deadlocks, waits[len(waits)/2], slices.Max(waits), longestGap)
		if longestGap > recovery {
			c.fail("a row took no write for %v", longestGap)
		}
		judge(c, waits)
	})
}

func TestARetryKeepsItsPlaceInALockQueue(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		n := c.nodes[0]
		lock := updating("a0", kv.Lock, kv.Wait)
		hold := func(s *session) error { return host.Sleep(s.ctx, s.process, 3*second) }
		c.send(n, &order{prompt: true, statements: []statement{lock, hold}})
		failed := c.send(n, &order{abandon: true, statements: []statement{updating("b0", kv.Lock, kv.Wait)}})
		c.within(second, "the first attempt ends", func() bool { return failed.done })
		var granted []string
		taking := func(name string) *order {
			note := func(*session) error {
				granted = append(granted, name)
				return nil
			}
			return &order{prompt: true, statements: []statement{lock, note}}
		}
		newcomer := c.send(n, taking("newcomer"))
		c.pass(second)

		retry := &session{c: c, ctx: t.Context(), process: n.process, db: n.DB(), retry: failed.txn.ID()}
		committed := false
		n.process.Go(func() { committed = retry.run(taking("retry"), false) == nil })
		c.within(patience, "both commit", func() bool { return committed && newcomer.done })
		if granted[0] != "retry" {
			c.fail("the lock went to %v in turn", granted)
		}
	})
}
