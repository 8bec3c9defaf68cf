package sim

import (
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sim/world"
)

// chooseAndRewrite locks one or two of several rows, as the worker of a queue does, and changes those.
func chooseAndRewrite(c *cluster, o *order) {
	choice := &kv.Choice{Rows: 1 + c.rand.IntN(2), ReadAt: base.MaxTimestamp}
	var candidates []kv.Op
	for range 6 {
		key := c.key()
		if !slices.ContainsFunc(candidates, func(op kv.Op) bool { return op.Key == key }) {
			candidates = append(candidates, kv.Op{Kind: kv.Lock, Wait: kv.SkipLocked, Key: key, Choice: choice})
		}
	}
	o.statements = []statement{func(s *session) error {
		ops, err := s.do(slices.Clone(candidates)...)
		if err != nil {
			return err
		}
		ops = slices.DeleteFunc(slices.Clone(ops), func(op kv.Op) bool { return !op.Done })
		if len(ops) > choice.Rows {
			c.fail("a choice of %d rows has locked %d", choice.Rows, len(ops))
		}
		for _, op := range ops {
			s.put(op.Key, c.newRow((row.Find(op.Row, balance).Int+7)%30))
		}
		return nil
	}}
}

func TestRowsAreChosenAmidFaults(t *testing.T) {
	runScenario(t, busy(transfer, insertOrDelete, chooseAndRewrite, chooseAndRewrite),
		striking(split, moveHome, killSome, pauseSome, cutTraffic))
}

// The candidates lie in two ranges, of which each grants one.
func TestASharerChoosesTheFirstFreeRowAndGivesTheOthersBack(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		n := c.pin(world.USEast)
		c.splitAt(n, "b")
		c.pass(2 * second)
		c.settle()
		c.sendLearning(n, doing(kv.Op{Kind: kv.Lock, Key: "a0"}), pausing(4*second))
		var shared, free []base.Key
		choose := func(s *session) error {
			readAt, err := s.txn.Snapshot(s.ctx, 0)
			if err != nil {
				return err
			}
			c.sendLearning(n, pausing(200*ms), overwriting("a1"))
			_ = pausing(second)(s)
			shared, err = keysDone(s, &kv.Choice{Rows: 1, ReadAt: readAt, Shares: true}, "a0", "a1", "a2", "b0")
			return err
		}
		c.sendLearning(c.in(world.EUWest)[0], choose, pausing(3*second))
		c.pass(2 * second)
		c.within(patience, "another looks", allCommitted(c.sendLearning(n, func(s *session) (err error) {
			free, err = keysDone(s, nil, "a1", "a2", "b0")
			return err
		})))
		if !slices.Equal(shared, []base.Key{"a2"}) || !slices.Equal(free, []base.Key{"a1", "b0"}) {
			c.fail("it has shared %q, and left %q free", shared, free)
		}
	})
}

func keysDone(s *session, choice *kv.Choice, keys ...base.Key) (done []base.Key, err error) {
	var ops []kv.Op
	for _, key := range keys {
		ops = append(ops, kv.Op{Kind: kv.Lock, Wait: kv.SkipLocked, Key: key, Choice: choice})
	}
	err = s.txn.Do(s.ctx, ops)
	for _, op := range ops {
		if op.Done {
			done = append(done, op.Key)
		}
	}
	return done, err
}
