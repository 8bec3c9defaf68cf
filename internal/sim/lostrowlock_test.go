package sim

import (
	"fmt"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/check/slowtest"
	"regionfast/internal/kv"
	"regionfast/internal/sim/world"
)

// countingOnLocks says what SQL says of a transaction that is sent in pieces and locks rows.
func countingOnLocks(s *session) error {
	s.queueing.CountsOnLocks = true
	return nil
}

func sharingAll(keys ...base.Key) statement {
	return func(s *session) error {
		_, err := s.txn.Share(s.ctx, keys, kv.Wait, nil)
		return err
	}
}

func retaining(key base.Key) statement {
	return func(s *session) error {
		s.txn.Retain(key)
		return nil
	}
}

func lockingKey(key base.Key) statement { return doing(kv.Op{Kind: kv.Lock, Key: key, Wait: kv.Wait}) }

// heldLocks are the locks that a client can ask for, each with the key that it retains.
var heldLocks = []struct {
	name string
	key  base.Key
	take statement
}{
	{"exclusive", "a0", lockingKey("a0")},
	{"shared", "a0", sharingAll("a0")},
	{"key shared", base.KeyLock("a0"), sharingAll(base.KeyLock("a0"))},
}

// The rival takes the lock and leaves no trace of that, so only the lock's absence can tell the holder.
func TestAHolderCommitsOnlyIfItHasKeptItsLock(t *testing.T) {
	slowtest.Skip(t)
	for _, held := range heldLocks {
		for _, end := range []struct {
			name string
			last []statement
		}{
			{"writes nothing", nil},
			{"writes another row", []statement{crediting("f0")}},
			{"locks again", []statement{lockingKey(held.key)}},
			{"writes its row", []statement{lockingKey("a0"), setting(11, "a0")}},
		} {
			for _, want := range []error{nil, kv.ErrConflict} {
				t.Run(fmt.Sprint(held.name, " ", end.name, " ", want), func(t *testing.T) {
					runScenario(t, idle, func(c *cluster) {
						c.mustCommit(setting(10, "a0", "f0"))
						leaseholder := c.pin(world.USWest)
						statements := []statement{held.take, retaining(held.key), pausing(8 * second), countingOnLocks}
						holder := c.send(c.in(world.USEast)[0], &order{
							prompt: true, limited: true, statements: append(statements, end.last...),
						})
						c.pass(second)
						if want != nil {
							c.kill(leaseholder)
						}
						rival := c.send(c.in(world.EUCentral)[0], &order{prompt: true, statements: []statement{lockingKey(held.key)}})
						c.mustEndWith(holder, want)
						c.mustEndWith(rival, nil)
						c.startAll()
					})
				})
			}
		}
	}
}

func TestARetainedLockOutlivesAMoveOfItsLease(t *testing.T) {
	for _, held := range heldLocks {
		t.Run(held.name, func(t *testing.T) {
			runScenario(t, idle, func(c *cluster) {
				c.mustCommit(setting(10, "a0"))
				c.pin(world.USWest)
				holder := c.send(c.in(world.USEast)[0], &order{
					prompt: true, limited: true,
					statements: []statement{held.take, retaining(held.key), pausing(30 * second), countingOnLocks},
				})
				c.pass(second)
				c.pin(world.EUWest)
				if holder.done {
					t.Fatal("the holder ended before the lease had moved")
				}
				c.mustEndWith(holder, nil)
			})
		})
	}
}

func TestASharerOfAKeyIsToldOnlyOfADeletionThatHasPassedIt(t *testing.T) {
	key := base.KeyLock("a0")
	remove := func(s *session) error {
		s.put("a0", nil)
		return nil
	}
	for want, rival := range map[error][]statement{nil: {crediting("a0")}, kv.ErrConflict: {lockingKey("a0"), remove}} {
		runScenario(t, idle, func(c *cluster) {
			c.mustCommit(setting(10, "a0"))
			holder := c.send(c.in(world.USEast)[0], &order{
				prompt: true, limited: true,
				statements: []statement{sharingAll(key), retaining(key), pausing(8 * second), countingOnLocks},
			})
			c.pass(second)
			c.mustEndWith(c.send(c.in(world.EUCentral)[0], &order{prompt: true, statements: rival}), nil)
			c.mustCommit(setting(10, "a0"))
			c.mustEndWith(holder, want)
		})
	}
}

func TestAnAdditionDoesNotPassASharerOfItsRow(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.mustCommit(setting(10, "a0"))
		c.pin(world.USWest)
		holder := c.send(c.in(world.USEast)[0], &order{
			prompt: true, limited: true,
			statements: []statement{sharingAll("a0"), retaining("a0"), pausing(8 * second), countingOnLocks},
		})
		c.pass(second)
		adder := c.send(c.in(world.EUCentral)[0], &order{prompt: true, statements: []statement{crediting("a0")}})
		c.pass(5 * second)
		if adder.done {
			t.Error("the addition has ended while the row was shared")
		}
		c.mustEndWith(holder, nil)
		c.mustEndWith(adder, nil)
	})
}
