package sim

import (
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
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
