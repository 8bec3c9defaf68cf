package sim

import (
	"testing"

	"regionfast/internal/kv"
)

func TestALoneVoterServesNoReadFarInTheFuture(t *testing.T) {
	runScenario(t, func(p *plan) { idle(p); p.nodes = p.nodes[:1] }, func(c *cluster) {
		n := c.nodes[0]
		c.mustAllCommit(c.nodes, adding("a0"))
		err := c.runIn(n, "the read is answered", func() error {
			now, err := kv.Now(t.Context(), n.DB())
			if err != nil {
				return nil
			}
			txn := n.DB().Begin(kv.Options{At: now.Add(3600 * second)})
			defer txn.Rollback()
			return txn.Do(t.Context(), []kv.Op{{Kind: kv.Get, Key: "a0"}})
		})
		if err == nil {
			c.fail("a read was served an hour ahead")
		}
		c.mustAllCommit(c.nodes, adding("a0"))
	})
}
