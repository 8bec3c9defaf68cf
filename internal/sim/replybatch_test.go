package sim

import (
	"testing"

	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/sim/world"
)

// Many readers are answered in the same turn of a shard.
func TestRepliesToManyReadersAreNotSentAsOneMessage(t *testing.T) {
	runScenario(t, shortMessages, func(c *cluster) {
		keys := numbered("m", 8)
		c.fill(largeRow/8, keys)
		c.pass(second)
		var messages [][]byte
		c.drop(func(m world.Message) bool {
			if m.Port == host.ReplyPort {
				messages = append(messages, m.Data)
			}
			return false
		})
		n := c.nodes[1]
		const readers = 40
		var rows [][]byte
		for i := range readers {
			n.process.Go(func() {
				txn := n.DB().Begin(kv.Options{})
				defer txn.Rollback()
				ops := []kv.Op{{Kind: kv.Get, Key: keys[i%len(keys)]}}
				txn.Do(t.Context(), ops)
				rows = append(rows, ops[0].Row)
			})
		}
		c.within(patience, "all have read", func() bool { return len(rows) == readers })
		for _, message := range messages {
			if len(message) > largeRow {
				c.fail("a message of replies has %d bytes", len(message))
			}
		}
	})
}
