package sim

import (
	"fmt"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sim/world"
)

// serials is a table whose keys mostly follow the time.
var serials = base.Prefix("h")

func serialKey(at time.Duration) base.Key { return base.Key(fmt.Sprintf("h%07d", at/(40*ms))) }

// insertingDrawn inserts the key of the present, unless that has a row.
func insertingDrawn(s *session) error {
	key := serialKey(s.c.Now())
	ops, err := s.do(kv.Op{Kind: kv.Absent, Key: key, Drawn: &serials})
	if err == nil && ops[0].Row == nil {
		s.put(key, s.c.newRow(1))
	}
	return err
}

func lockAndInsert(c *cluster, o *order) {
	o.whole, o.speculative, o.ships, o.shipsFirst = false, false, false, false
	o.statements = []statement{updating(c.anyAccount(), kv.Lock, kv.Wait), insertingDrawn}
	if c.oneIn(3) {
		o.statements = append(o.statements, updating(c.key(), kv.Lock, kv.Wait), insertingDrawn)
	}
}

// writeAhead takes or frees a key that is about to be drawn, and marks an account with that.
func writeAhead(c *cluster, o *order) {
	key := serialKey(c.Now() + c.upTo(500*ms))
	o.statements = []statement{oneOf(c.rand, overwriting(key), overwriting(key), deleting(key)), overwriting(c.key())}
}

func TestInsertsAboveCeilingsAmidFaults(t *testing.T) {
	runScenario(t, busy(lockAndInsert, lockAndInsert, lockAndInsert, lockAndInsert, read, writeAhead),
		striking(split, moveHome, killSome, pauseSome, cutTraffic))
}

func TestAnInsertOfADrawnKeyTakesNoTripAfterALock(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.pin(world.USEast)
		var took time.Duration
		timed := func(s *session) error {
			began := c.Now()
			defer func() { took = c.Now() - began }()
			return insertingDrawn(s)
		}
		for range 2 {
			pay := c.sendLearning(c.in(world.EUWest)[0], updating("a0", kv.Lock, kv.Wait), timed)
			c.within(patience, "it commits", allCommitted(pay))
		}
		if took > 20*ms {
			c.fail("the second insert took %v", took)
		}
	})
}
