package sim

import (
	"slices"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/sim/world"
)

// readingForShare reads a row as FOR SHARE does.
func readingForShare(key base.Key, policy kv.WaitPolicy) statement {
	return func(s *session) error {
		ops, err := s.do(kv.Op{Key: key})
		if err != nil || ops[0].Row == nil {
			return err
		}
		_, err = s.txn.Share(s.ctx, []base.Key{key}, policy, nil)
		return err
	}
}

var sharing = readingForShare("a0", kv.Wait)

// A statement that shares may move the snapshot up, or leave it behind its lock.
func TestSharersAreSerializable(t *testing.T) {
	share := func(c *cluster, o *order) {
		policy := oneOf(c.rand, kv.Wait, kv.Wait, kv.Wait, kv.NoWait, kv.SkipLocked)
		o.statements = []statement{oneOf(c.rand, c.reading(), readingForShare(c.key(), kv.Wait)), readingForShare(c.key(), policy)}
		o.statements = append(o.statements, oneOf(c.rand, c.reading(), adding(c.key()), rewriting(c.key())))
	}
	runScenario(t, busy(share, share, transfer, rewrite), storm)
}

// Sharers post events, while readers lock the row and look at the events. None may turn up below one that was seen.
func TestNoLowerIdCommitsAfterALockerHasLookedPastTheSharers(t *testing.T) {
	checkThatLockersMissNoId(t, sharing)
}

func TestNoLowerIdCommitsWhenSomeWritersShareAndOthersLock(t *testing.T) {
	checkThatLockersMissNoId(t, sharing, onlyLocking)
}

func checkThatLockersMissNoId(t *testing.T, locks ...statement) {
	for name, meanwhile := range map[string]episode{"in peace": peace, "through faults": storm} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, idle, func(c *cluster) {
				c.pinSpan(base.Prefix("a"), oneOf(c.rand, world.USEast, world.EUWest))
				var events outbox
				var views [][]kv.Pair
				look := func(s *session) error {
					view, err := kv.ScanAll(s.ctx, s.txn, base.Prefix("y0"))
					views = append(views, view)
					return err
				}
				end := c.Now() + 12*second
				for _, n := range slices.Clone(c.nodes) {
					c.keepSendingOneOf(n, end, func() *order {
						if c.oneIn(4) {
							return &order{prompt: true, statements: []statement{onlyLocking, look}}
						}
						lock := locks[0]
						if len(locks) > 1 {
							lock = oneOf(c.rand, locks...)
						}
						return oneOf(c.rand, waysToRun...)(lock, events.posting(oneOf(c.rand, ms, 300*ms, 3*second)))
					})
				}
				meanwhile(c)
				c.pass(max(end-c.Now(), 0) + 5*second)
				c.heal()
				c.Heal()
				c.startAll()
				all := c.postedEvents()
				for _, view := range views {
					if n := len(view); n > 0 && n <= len(all) && view[n-1].Key != all[n-1].Key {
						c.fail("a reader has seen %s, but not all the events below it", view[n-1].Key)
					}
				}
			})
		})
	}
}

// keepSendingOneOf has a client at a node send orders until some time.
func (c *cluster) keepSendingOneOf(n *node, end time.Duration, choose func() *order) {
	var k *call
	var next func()
	next = func() {
		if c.Now() < end {
			c.After(c.upTo(600*ms), next)
		}
		if n.up() && (k == nil || k.ended()) {
			k = c.send(n, choose())
		}
	}
	next()
}

// A reader may have had the row meanwhile. A sharer that has drawn nothing has no reason to fail.
func TestASharerThatHasDrawnFailsIfItsLockIsLost(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		holder := c.pin(world.USWest)
		gateway := c.in(world.USEast)[0]
		var events outbox
		drawer := c.send(gateway, &order{prompt: true, statements: []statement{sharing, events.posting(ms), pausing(15 * second)}})
		other := c.send(gateway, &order{prompt: true, statements: []statement{sharing, overwriting("z"), pausing(15 * second)}})
		c.pass(second)
		c.kill(holder)
		c.mustEndWith(drawer, kv.ErrConflict)
		c.mustEndWith(other, nil)
	})
}

// In PostgreSQL the sharer would wait for the locker, and so have both the higher id and the later commit.
func TestASpeculativeLockerDoesNotCommitBehindASharer(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		n := c.pin(world.USEast)
		var events outbox
		c.send(n, speculativeOrder(onlyLocking, events.posting(ms), pausing(second)))
		c.pass(200 * ms)
		c.send(n, &order{prompt: true, statements: []statement{sharing, events.posting(ms)}})
		c.pass(4 * second)
		c.mustHaveOrderedEvents(2)
	})
}

// One that went back to its gateway for real locks would keep the groups from its other rows.
func TestAShippedSharerThatDrawsStaysInItsGroupAndWaitsForNoOtherSharer(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		n := c.pin(world.USEast)
		var events outbox
		c.commitNow(n, shipped(sharing, events.posting(ms)))
		if members := c.committedMembers(); members != 1 {
			c.fail("%d members have committed", members)
		}
		c.send(n, &order{prompt: true, statements: []statement{sharing, pausing(30 * second)}})
		c.pass(second)
		c.within(3*second, "it commits beside the idle sharer", allCommitted(c.send(n, shipped(sharing, events.posting(ms)))))
		c.mustHaveOrderedEvents(2)
	})
}

// At its gateway it would wait for that writer just as long.
func TestAShippedSharerWaitsForAWriterInItsGroup(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		n := c.pin(world.USEast)
		var events outbox
		c.send(n, &order{prompt: true, statements: []statement{rewriting("a0"), pausing(4 * second)}})
		c.pass(second)
		c.within(5*second, "it commits after the writer", allCommitted(c.send(n, shipped(sharing, events.posting(ms)))))
		if members := c.committedMembers(); members != 1 {
			c.fail("%d members have committed", members)
		}
	})
}

func (c *cluster) committedMembers() (all int64) {
	for _, n := range c.nodes {
		all += n.Stats().GroupMembers
	}
	return all
}

func TestALockerThatHasLostItsLockDoesNotCommitBehindASharer(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		holder := c.pin(world.USWest)
		gateway := c.in(world.USEast)[0]
		var events outbox
		first := c.send(gateway, &order{prompt: true, statements: []statement{onlyLocking, events.posting(ms), pausing(15 * second)}})
		c.pass(second)
		c.kill(holder)
		later := c.send(gateway, &order{prompt: true, statements: []statement{sharing, events.posting(ms)}})
		c.within(12*second, "the sharer commits", allCommitted(later))
		c.mustEndWith(first, kv.ErrConflict)
	})
}

// They all need the same place key written, and must not queue for it.
func TestSharersThatDrawDoNotTakeTurns(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.pin(world.USEast)
		var events outbox
		calls := c.sendMany(60, func() *order { return &order{prompt: true, statements: []statement{sharing, events.posting(ms)}} })
		c.within(4*second, "all commit", allCommitted(calls...))
	})
}

// Some sharer always has the row, so the writer gets it only if the later ones queue behind it.
func TestAWriterDoesNotStarveBehindSharers(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.pin(world.USEast)
		for _, n := range c.nodes {
			c.keepSending(n, 3, c.Now()+10*second, &order{prompt: true, statements: []statement{sharing, pausing(400 * ms)}})
		}
		c.pass(second)
		writer := c.send(oneOf(c.rand, c.nodes...), oneOf(c.rand, waysToRun...)(rewriting("a0")))
		c.within(3*second, "the writer commits", allCommitted(writer))
		c.pass(10 * second)
	})
}

// Its lock goes with the lease, and into the half of a split.
func TestASharerThatHasDrawnOutlastsAMoveOfItsLease(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		n := c.pin(world.USWest)
		var events outbox
		drawer := c.send(n, &order{prompt: true, statements: []statement{sharing, events.posting(ms), pausing(20 * second)}})
		c.pass(second)
		c.pinSpan(base.Prefix("a"), world.EUWest)
		c.mustEndWith(drawer, nil)
	})
}

// Its request arrives once more, after a reader has had the row.
func TestASharerThatHasDrawnIsNotSavedByALateCopyOfItsRequest(t *testing.T) {
	runScenario(t, func(p *plan) { idle(p); p.lossy = true }, func(c *cluster) {
		home := c.pin(world.USEast)
		lift := c.decide(func(m world.Message) (world.Fate, bool) {
			fate := c.intercept(m)
			if q, ok := requestIn(m); ok && q.Kind == rpc.Lock {
				fate.Repeat = 20 * second
			}
			return fate, true
		})
		var events outbox
		drawer := c.send(c.in(world.USCentral)[0], &order{prompt: true, statements: []statement{
			sharing, events.posting(ms), pausing(25 * second),
		}})
		c.pass(second)
		lift()
		unmute := c.drop(func(m world.Message) bool { return m.From.Node == home.ID })
		reader := c.send(c.in(world.USWest)[0], &order{statements: []statement{onlyLocking}})
		c.within(10*second, "the reader gets the row", allCommitted(reader))
		unmute()
		c.mustEndWith(drawer, kv.ErrConflict)
	})
}
