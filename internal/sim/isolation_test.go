package sim

// Trouble on one hot row must not delay the members on another.

import (
	"context"
	"slices"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/sim/world"
)

// keepSending has some clients of a node send one order after another until a time. It returns their waits so far.
func (c *cluster) keepSending(n *node, clients int, until time.Duration, o *order) *[]time.Duration {
	waits := new([]time.Duration)
	for range clients {
		s := &session{c: c, ctx: context.Background(), process: n.process, db: n.DB(), groups: n.Groups(), views: n.views}
		n.process.Go(func() {
			for began := c.Now(); began < until; began = c.Now() {
				if err := s.runUntilSettled(o); err == nil {
					*waits = append(*waits, c.Now()-began)
				}
				_ = host.Sleep(s.ctx, s.process, c.upTo(50*ms))
			}
		})
	}
	return waits
}

func rewriting(key base.Key) statement { return updating(key, kv.Lock, kv.Wait) }

func TestGroupsOnOtherRowsAreNotDelayed(t *testing.T) {
	const length = 4 * second
	for name, trouble := range map[string]func(c *cluster, executor *node, end time.Duration){
		"interactive locks": func(c *cluster, _ *node, end time.Duration) {
			idleHolder := &order{prompt: true, statements: []statement{rewriting("a0"), pausing(300 * ms)}}
			c.keepSending(c.in(world.EUCentral)[0], 1, end, idleHolder)
		},
		"a range that does not answer": func(c *cluster, executor *node, _ time.Duration) {
			lift := c.dropRequests(func(q *rpc.Request) bool { return q.Kind == rpc.Prepare && q.First() == "a0" })
			c.After(length, lift)
			c.pass(second)
			c.send(executor, shipped(rewriting("a0"), rewriting("b0"))) // it must not take b0's members along
		},
		"slow members": func(c *cluster, executor *node, end time.Duration) {
			c.keepSending(executor, 40, end, shipped(rewriting("a0"), pausing(15*ms)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCountingTrips(t, idle, func(c *cluster) {
				c.pinSpan(base.Span{Start: "a", End: "b"}, world.USCentral)
				executor := c.pinSpan(base.Span{Start: "b", End: "c"}, world.USEast)
				end := c.Now() + length
				c.keepSending(executor, 5, end, shipped(rewriting("a0")))
				waits := c.keepSending(executor, 5, end, shipped(rewriting("b0")))
				trouble(c, executor, end)
				c.pass(end + 5*second - c.Now())

				// A member waits for one batch and then for its own, and each takes up to 70 ms. The one batch that
				// waits for a straggler is longer.
				slices.Sort(*waits)
				median := (*waits)[len(*waits)/2]
				longest := slices.Max(*waits)
				t.Logf("%d commits on the other row, median %v, longest %v", len(*waits), median, longest)
				if median > 150*ms+c.witnessTrip(executor) || longest > 400*ms {
					c.fail("members on another row waited %v at the median, and %v at most", median, longest)
				}
			})
		})
	}
}

// A member that reads more than a group can validate runs to its end without locks, and only then takes them.
func TestGroupsTakeInNoRehearsal(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		executor := c.in(world.USEast)[0]
		scans := slices.Repeat([]statement{scanning(accounts, 0, false)}, rpc.MaxDigestedRows/(groups*perGroup))
		endsReached := 0
		last := func(s *session) error {
			endsReached++
			return rewriting("a0")(s)
		}
		o := shipped(append(scans, last)...)
		o.prompt = true
		c.mustEnd(patience, "the large transaction", executor, o)
		if members := executor.Stats().GroupMembers; members != 0 || endsReached != 2 {
			c.fail("%d members committed, and %d runs came to the end", members, endsReached)
		}
	})
}
