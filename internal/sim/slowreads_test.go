package sim

import (
	"context"
	"errors"
	"testing"

	"regionfast/internal/kv"
	"regionfast/internal/sim/world"
)

// withALargeRowOnASlowLink runs a script in which a row of us-east takes 5 s to cross a link. That is longer than any
// copy of a request is waited for.
func withALargeRowOnASlowLink(t *testing.T, script episode) {
	runScenario(t, func(p *plan) { threeIdle(p); p.limits.Audits = 0 }, func(c *cluster) {
		c.pin(world.USEast)
		c.mustCommit(noise(1<<20, "m"))
		c.pass(2 * second)
		c.Links.BytesPerSecond = 200 << 10
		script(c)
		c.Links.BytesPerSecond = 0
	})
}

// readLargeRow has so many clients in us-central read that row at once.
func (c *cluster) readLargeRow(ctx context.Context, readers int, meanwhile func()) (served, overloaded int) {
	n := c.in(world.USCentral)[0]
	ended := 0
	for range readers {
		n.process.Go(func() {
			txn := n.DB().Begin(kv.Options{})
			defer txn.Rollback()
			err := txn.Do(ctx, []kv.Op{{Kind: kv.Get, Key: "m"}})
			if err == nil {
				served++
			} else if errors.Is(err, kv.ErrOverloaded) {
				overloaded++
			}
			ended++
		})
	}
	meanwhile()
	c.within(patience, "all have an answer", func() bool { return ended == readers })
	c.pass(60 * second) // for the link to empty
	return served, overloaded
}

func TestReadersOfALargeRowOnASlowLinkAreServedOrToldOfTheOverload(t *testing.T) {
	withALargeRowOnASlowLink(t, func(c *cluster) {
		if served, _ := c.readLargeRow(t.Context(), 1, func() {}); served != 1 {
			c.fail("a lone reader was not served")
		}
		if served, overloaded := c.readLargeRow(t.Context(), 4, func() {}); served == 0 || served+overloaded != 4 {
			c.fail("of 4 readers, %d were served and %d were told of the overload", served, overloaded)
		}
	})
}

// The next leaseholder gets the requests too late to answer any.
func TestReadersOfALargeRowAreToldOfTheOverloadWhenItsLeaseMoves(t *testing.T) {
	withALargeRowOnASlowLink(t, func(c *cluster) {
		served, overloaded := c.readLargeRow(t.Context(), 4, func() {
			c.pass(6 * second)
			c.in(world.USEast)[0].SetDiskFull(true)
		})
		c.in(world.USEast)[0].SetDiskFull(false)
		if served+overloaded != 4 {
			c.fail("of 4 readers, %d were served and %d were told of the overload", served, overloaded)
		}
	})
}

func TestARowThatTakesLongerThanACallsTimeToArriveIsRead(t *testing.T) {
	runScenario(t, func(p *plan) { threeIdle(p); p.limits.Audits = 0 }, func(c *cluster) {
		c.pin(world.USEast)
		c.mustCommit(noise(6<<20, "m"))
		c.pass(2 * second)
		c.Links.BytesPerSecond = 500 << 10 // the row takes 12 s
		if served, _ := c.readLargeRow(t.Context(), 1, func() {}); served != 1 {
			c.fail("a lone reader was not served")
		}
		c.Links.BytesPerSecond = 0
	})
}

// Each copy of a lock's request has its own answer, so none comes in time.
func TestALockOfARowThatNoLinkCanBringInTimeEnds(t *testing.T) {
	runScenario(t, func(p *plan) { threeIdle(p); p.limits.Audits = 0 }, func(c *cluster) {
		c.pin(world.USEast)
		c.mustCommit(noise(3<<20, "m"))
		c.pass(2 * second)
		c.Links.BytesPerSecond = 200 << 10 // the row takes 15 s
		n := c.in(world.USCentral)[0]
		ended := false
		n.process.Go(func() {
			txn := n.DB().Begin(kv.Options{})
			defer txn.Rollback()
			err := txn.Do(t.Context(), []kv.Op{{Kind: kv.Lock, Key: "m"}})
			c.logEvent("the lock has ended: %v", err)
			ended = true
		})
		c.within(40*second, "the lock has an answer", func() bool { return ended })
		c.Links.BytesPerSecond = 0
	})
}
