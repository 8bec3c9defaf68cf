package sim

import (
	"fmt"
	"testing"
	"time"

	"regionfast/internal/sim/world"
)

// The large commit needs each link for 15 s. The small one needs almost none of it, but is in the same range.
func TestALargeCommitOnASlowLinkFailsNoOther(t *testing.T) {
	runScenario(t, func(p *plan) {
		threeIdle(p)
		p.limits.Audits = 0
		p.bandwidth = 1 << 20
	}, func(c *cluster) {
		home := c.pin(world.USEast)
		large := c.send(home, &order{whole: true, statements: []statement{filling(largeRow, numbered("m", 240)...)}})
		c.pass(second)
		small := c.send(home, &order{whole: true, statements: []statement{overwriting(probeKey(accounts))}})
		c.within(patience, "both commits end", func() bool { return large.ended() && small.ended() })
		if small.err != nil {
			c.fail("the small commit failed: %v", small.err)
		}
	})
}

// commitLargeAndSmall commits a row in one range, and 15 MiB in another that us-east leads. Those need 8 s to get there
// from the gateway in us-central, while the small record is prepared at once.
func commitLargeAndSmall(t *testing.T, smallHome world.Region) error {
	return symptomOf(t, func(p *plan) {
		threeIdle(p)
		p.limits.Audits = 0
		p.bandwidth = 2 << 20
		p.orphanedAfter = time.Minute // as on a server
	}, func(c *cluster) error {
		c.must(c.nodes[0].Cluster().Split, "m")
		c.pin(world.USEast)
		c.pinSpan(accounts, smallHome)
		gateway := c.in(world.USCentral)[0]
		statements := []statement{overwriting(probeKey(accounts)), filling(largeRow, numbered("m", 240)...)}
		commit := c.send(gateway, &order{whole: true, statements: statements})
		c.within(10*time.Minute, "the commit ends", commit.ended)
		if again := gateway.Stats().CommitRetries; commit.err != nil || again > 1 {
			return fmt.Errorf("the commit was tried %d more times, and ended with %v", again, commit.err)
		}
		return nil
	})
}

func TestAGatewayDoesNotTakeItsOwnSlowCommitForAbandoned(t *testing.T) {
	if err := commitLargeAndSmall(t, world.USCentral); err != nil {
		t.Error(err)
	}
}

func TestASlowCommitIsNotTakenForAbandonedByAnotherNode(t *testing.T) {
	if err := commitLargeAndSmall(t, world.USWest); err != nil {
		t.Error(err)
	}
}
