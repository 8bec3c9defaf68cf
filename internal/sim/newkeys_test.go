package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/sim/world"
)

// referenceOf returns a key that follows the time, so that most are new and some are raced for.
func referenceOf(at time.Duration) base.Key { return base.Key(fmt.Sprintf("h%07d", at/(40*ms))) }

// insertingNew inserts a key as INSERT does, and fails if that has a row.
func insertingNew(key base.Key) statement {
	return func(s *session) error {
		ops, err := s.do(kv.Op{Kind: kv.Absent, Key: key, MayPresume: true})
		if err != nil {
			return err
		} else if ops[0].Row != nil {
			return errDeclined
		}
		s.put(key, s.c.newRow(1))
		return nil
	}
}

func lockAndInsert(c *cluster, o *order) {
	lockAndClaim(c, o)
	o.checksKeysLate = true
}

func lockAndClaim(c *cluster, o *order) {
	o.whole, o.speculative, o.ships, o.shipsFirst = false, false, false, false
	key := referenceOf(c.Now())
	o.statements = []statement{updating(c.anyAccount(), kv.Lock, kv.Wait), insertingNew(key)}
	if c.oneIn(4) {
		o.statements[0] = doing(kv.Op{Key: key})
	}
	if c.oneIn(3) {
		o.statements = append(o.statements, updating(c.key(), kv.Lock, kv.Wait), insertingNew(key+"b"))
	}
}

// writeAhead takes or frees a key that is about to be inserted, and marks an account with that.
func writeAhead(c *cluster, o *order) {
	key := referenceOf(c.Now() + c.upTo(500*ms))
	o.statements = []statement{oneOf(c.rand, overwriting(key), overwriting(key), deleting(key)), overwriting(c.key())}
}

func TestInsertsOfNewKeysAmidFaults(t *testing.T) {
	runScenario(t, busy(lockAndInsert, lockAndInsert, lockAndInsert, lockAndInsert, read, writeAhead),
		striking(split, moveHome, killSome, pauseSome, cutTraffic))
}

// Without the setting, even a transaction that fails must have found its key free in a state that is not stale.
func TestClaimsOfNewKeysAmidFaults(t *testing.T) {
	runScenario(t, busy(lockAndClaim, lockAndClaim, lockAndClaim, lockAndInsert, read, writeAhead),
		striking(split, moveHome, killSome, pauseSome, cutTraffic))
}

// insertAndRead takes no lock after its insert, so its key stays presumed while it is shown rows.
func insertAndRead(c *cluster, o *order) {
	lockAndInsert(c, o)
	o.statements = []statement{insertingNew(referenceOf(c.Now())), doing(kv.Op{Key: c.key()}), doing(kv.Op{Key: c.key()})}
}

func TestReadsAfterNewKeysAmidFaults(t *testing.T) {
	runScenario(t, busy(insertAndRead, insertAndRead, lockAndInsert, writeAhead, writeAhead),
		striking(split, moveHome, killSome, pauseSome, cutTraffic))
}

// timing measures a statement.
func timing(took *time.Duration, run statement) statement {
	return func(s *session) error {
		began := s.c.Now()
		defer func() { *took = s.c.Now() - began }()
		return run(s)
	}
}

func TestAnInsertOfANewKeyTakesNoTrip(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.pin(world.USEast)
		c.pass(2 * second)
		var took time.Duration
		pay := c.send(c.in(world.EUWest)[0], &order{prompt: true, checksKeysLate: true, statements: []statement{
			updating("a0", kv.Lock, kv.Wait), timing(&took, insertingNew("h1")),
		}})
		c.within(patience, "it commits", allCommitted(pay))
		if took > 20*ms {
			c.fail("the insert took %v", took)
		}
	})
}

// In each case a twin inserts the key and changes a0, after the transaction has presumed that the key is free.
func TestAWrongPresumptionGivesNoOtherAnswer(t *testing.T) {
	declining := func(*session) error { return errDeclined }
	wholeTable := scanning(base.Prefix("a"), 0, false)
	for name, test := range map[string]struct {
		before, after []statement
		want          error
	}{
		"at the commit":                {want: errDuplicate},
		"before a locked row is shown": {after: []statement{doing(kv.Op{Kind: kv.Lock, Key: "a0"})}, want: errDuplicate},
		"before a row is shown":        {after: []statement{doing(kv.Op{Key: "a0"})}, want: errDuplicate},
		"before a scan is shown":       {after: []statement{wholeTable}, want: errDuplicate},
		"before an error is shown":     {after: []statement{declining}, want: errDuplicate},
		"after it has read the key":    {before: []statement{doing(kv.Op{Key: "h1"})}, want: kv.ErrConflict},
		"after it has read an old row": {before: []statement{doing(kv.Op{Key: "a0"})}, want: kv.ErrConflict},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, idle, func(c *cluster) {
				c.pin(world.USEast)
				c.pass(2 * second)
				twinCommits := func(s *session) error {
					twin := c.send(c.in(world.USEast)[0], &order{prompt: true, checksKeysLate: true, statements: []statement{
						insertingNew("h1"), updating("a0", kv.Lock, kv.Wait),
					}})
					for !twin.ended() {
						_ = host.Sleep(s.ctx, s.process, 10*ms)
					}
					return twin.err
				}
				wentOn := false
				goOn := func(*session) error {
					wentOn = true
					return nil
				}
				statements := slices.Concat(test.before, []statement{insertingNew("h1"), twinCommits}, test.after, []statement{goOn})
				repeat := c.send(c.in(world.EUWest)[0], &order{prompt: true, checksKeysLate: true, statements: statements})
				c.within(patience, "it ends", repeat.ended)
				if !errors.Is(repeat.err, test.want) || wentOn != (test.after == nil) {
					c.fail("it has ended with %v, and has come to its commit: %v", repeat.err, wentOn)
				}
			})
		})
	}
}
