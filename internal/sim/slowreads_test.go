package sim

import (
	"errors"
	"testing"

	"regionfast/internal/kv"
	"regionfast/internal/sim/world"
)

// The row takes 5 s to cross the link, which is longer than any copy of the request is waited for.
func TestReadersOfALargeRowOnASlowLinkAreServedOrToldOfTheOverload(t *testing.T) {
	runScenario(t, func(p *plan) { threeIdle(p); p.limits.Audits = 0 }, func(c *cluster) {
		c.pin(world.USEast)
		c.mustCommit(noise(1<<20, "m"))
		c.pass(2 * second)
		c.Links.BytesPerSecond = 200 << 10
		n := c.in(world.USCentral)[0]
		read := func(readers int) (served, overloaded int) {
			ended := 0
			for range readers {
				n.process.Go(func() {
					txn := n.DB().Begin(kv.Options{})
					defer txn.Rollback()
					err := txn.Do(t.Context(), []kv.Op{{Kind: kv.Get, Key: "m"}})
					if err == nil {
						served++
					} else if errors.Is(err, kv.ErrOverloaded) {
						overloaded++
					}
					ended++
				})
			}
			c.within(patience, "all have an answer", func() bool { return ended == readers })
			c.pass(60 * second) // for the link to empty
			return served, overloaded
		}
		if served, _ := read(1); served != 1 {
			c.fail("a lone reader was not served")
		}
		if served, overloaded := read(4); served == 0 || served+overloaded != 4 {
			c.fail("of 4 readers, %d were served and %d were told of the overload", served, overloaded)
		}
		c.Links.BytesPerSecond = 0
	})
}
