package sim

import (
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sim/world"
)

// byBalance takes an account for an index's entry, whose balance names another account.
type byBalance struct{}

func (byBalance) RowKeyOf(_ base.Key, entry []byte) base.Key {
	return account(int(max(row.Find(entry, balance).Int, 0)) % (groups * perGroup))
}

// following reads an entry, and then reads or locks the row that it names.
func following(entry base.Key, kind kv.OpKind) statement {
	return func(s *session) error {
		rows := kv.IndexedRows{Table: byBalance{}, Locks: kind == kv.Lock}
		rows.Entries.Spans = []base.Span{{Start: entry}}
		if err := s.txn.Foresee(s.ctx, rows); err != nil {
			return err
		}
		ops, err := s.do(kv.Op{Key: entry})
		if err == nil && ops[0].Row != nil {
			_, err = s.do(kv.Op{Kind: kind, Key: byBalance{}.RowKeyOf(entry, ops[0].Row)})
		}
		return err
	}
}

func followAndWrite(c *cluster, o *order) {
	o.statements = []statement{
		following(c.key(), oneOf(c.rand, kv.Get, kv.Lock)), following(c.key(), oneOf(c.rand, kv.Get, kv.Lock)),
		updating(c.key(), kv.Get, kv.Wait),
	}
}

func TestRowsAreForeseenAmidFaults(t *testing.T) {
	runScenario(t, busy(transfer, insertOrDelete, followAndWrite, followAndWrite),
		striking(split, moveHome, killSome, pauseSome, cutTraffic))
}

func TestAnIndexAndItsRowShareOneTrip(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.mustAllCommit([]*node{c.pin(world.USEast)}, overwriting("h0"))
		c.pass(2 * second)
		for _, kind := range []kv.OpKind{kv.Get, kv.Lock} {
			lookUp := c.sendLearning(c.in(world.EUCentral)[0], following("h0", kind))
			c.within(130*ms, "the look-up ends", allCommitted(lookUp))
		}
	})
}
