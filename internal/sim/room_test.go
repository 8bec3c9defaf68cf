package sim

import (
	"context"
	"errors"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sim/world"
)

// fillDisks tells some nodes that their disks are full, and returns what gives them room again.
func (c *cluster) fillDisks(nodes []*node) (makeRoom func()) {
	for _, n := range nodes {
		n.SetDiskFull(true)
	}
	c.pass(second)
	return func() {
		for _, n := range nodes {
			n.SetDiskFull(false)
		}
	}
}

// noise writes a row of about so many bytes, which do not compress, at each key.
func noise(bytes int, keys ...base.Key) statement {
	return func(s *session) error {
		for _, key := range keys {
			field := padding(bytes)
			for i := range field.Bytes {
				field.Bytes[i] = byte(s.c.rand.Uint32())
			}
			s.put(key, row.Append(s.c.newRow(1), field))
		}
		return nil
	}
}

func erasing(keys ...base.Key) statement {
	return func(s *session) error {
		for _, key := range keys {
			s.put(key, nil)
		}
		return nil
	}
}

// versionsIn reports whether a node stores any version of a row in a span.
func versionsIn(n *node, span base.Span) bool {
	export := n.rows.Export(span)
	defer export.Close()
	rows, _, _ := export.Next(1 << 10)
	return len(rows) > len(span.Start)+len(span.End)+16 // which is more than a chunk without a version takes
}

func TestWritesAreRefusedWhenMostFollowersDisksAreFull(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		leader := c.pin(world.USEast)
		makeRoom := c.fillDisks(without(c.nodes, leader)[:3])
		if err := c.outcome(leader, smallWrite()); !errors.Is(err, kv.ErrDiskFull) {
			c.fail("the write ended with %v", err)
		}
		c.mustCommit(deleting("a0"))
		makeRoom()
	})
}

func TestAFullFollowerIsSentNoRows(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		leader := c.pin(world.USEast)
		others := without(c.nodes, leader)
		makeRoom := c.fillDisks(others[:2])
		for _, key := range numbered("z", 20) {
			c.mustCommit(noise(5000, key))
		}
		c.pass(25 * second)
		for _, n := range others[:2] {
			if versionsIn(n, base.Prefix("z")) {
				c.fail("%v has stored new rows", n)
			}
		}
		// With one more away the range needs them, for deletions only.
		c.kill(others[2])
		c.pass(3 * second)
		if err := c.outcome(leader, smallWrite()); !errors.Is(err, kv.ErrDiskFull) {
			c.fail("the write ended with %v", err)
		}
		c.mustRunTo(nil, leader, deleting("a0"))
		makeRoom()
	})
}

func TestAFullFollowerGetsRoomFromADropOrADelete(t *testing.T) {
	for _, drop := range []bool{true, false} {
		runScenario(t, func(p *plan) { idle(p); p.limits.Retention, p.lossy = 3*second, true }, func(c *cluster) {
			span := base.Prefix("z")
			keys := numbered("z", 120) // enough for the leaseholder to compact its files once they are collected
			c.must(c.nodes[0].Cluster().Split, span.Start, span.End)
			leader := c.pin(world.USEast)
			c.mustCommit(noise(24<<10, keys...))
			c.pass(3 * second)
			full := without(c.nodes, leader)[:1]
			makeRoom := c.fillDisks(full)
			c.mustCommit(noise(24<<10, keys[0]))
			if drop {
				c.mustRun(func(ctx context.Context, n *node) error { return n.Cluster().Discard(ctx, span, base.MaxTimestamp) })
			} else {
				c.mustCommit(erasing(keys...))
			}
			c.within(patience, "the full node drops the rows", func() bool { return !versionsIn(full[0], span) })
			makeRoom()
		})
	}
}
