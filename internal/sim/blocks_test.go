package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/check/slowtest"
	"regionfast/internal/kv"
	"regionfast/internal/kv/sorted"
	"regionfast/internal/sim/history"
)

// ingestion loads some accounts, among new rows that every scan of the accounts meets. It may first use another one.
func ingestion(c *cluster, o *order) {
	var keys []base.Key
	for range c.rand.IntN(3) {
		keys = append(keys, c.key())
	}
	for range c.rand.IntN(4) {
		keys = append(keys, c.anyAccount()+base.Key(fmt.Sprint(c.rand.IntN(4))))
	}
	slices.Sort(keys)
	o.whole = true
	o.statements = nil
	if other := c.anyAccount(); c.oneIn(3) && !slices.Contains(keys, other) {
		o.statements = append(o.statements, changing(true, other, c.add(c.amount())))
	}
	o.statements = append(o.statements, ingesting(slices.Compact(keys), oneOf(c.rand, kv.AnyKeys, kv.AbsentKeys)))
}

// vacating deletes rows that ingestion writes.
func vacating(c *cluster, o *order) {
	for i := range 4 {
		o.statements = append(o.statements, deleting(c.anyAccount()+base.Key(fmt.Sprint(i))))
	}
}

// ingesting writes rows as COPY does: in a block if the run is optimistic, and otherwise one by one.
func ingesting(keys []base.Key, vacancy kv.Vacancy) statement {
	return func(s *session) error {
		if !s.record.Guessed {
			return overwriting(keys...)(s)
		}
		var rows sorted.Builder
		for _, key := range keys {
			row := s.c.newRow(10)
			rows.Add(key, row, 0)
			if vacancy == kv.AbsentKeys {
				s.note(history.Step{Kind: history.Lock, Key: key})
			}
			s.note(history.Step{Kind: history.Put, Key: key, Row: row})
		}
		return s.txn.Ingest(rows.Sort().Block, vacancy)
	}
}

// runWithBlocks runs a seed in which about a third of the transactions ingest.
func runWithBlocks(seed uint64) Result {
	p := randomPlan(seed)
	for range 1 + len(p.programs)/3 {
		p.programs = append(p.programs, ingestion, ingestion, vacating, insertOrDelete)
	}
	return run(seed, p)
}

// TestBlocksAmongOtherTransactions takes -seeds and -first, and runs a quarter as many as TestSeeds.
func TestBlocksAmongOtherTransactions(t *testing.T) {
	slowtest.Skip(t)
	eachSeed(*first, (*seeds+3)/4, runWithBlocks, func(seed uint64, r Result) bool {
		if r.Err != nil {
			headline, _, _ := strings.Cut(r.Err.Error(), "\n\n")
			t.Errorf("seed %d: %.2000s", seed, headline)
		}
		return r.Err == nil
	})
}
