package sim

import (
	"bytes"
	"strings"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/check/slowtest"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sim/history"
)

// reporting has some spans vouched for, and then reads in every way, within them and beyond. It may first write, and may
// wait between its reads for ranges to split, merge and move.
func reporting(c *cluster, o *order) {
	o.statements = nil
	o.speculative = false
	if c.oneIn(4) {
		o.statements = append(o.statements, changing(false, c.anyAccount(), c.add(c.amount())))
	}
	for range 1 + c.rand.IntN(2) {
		spans := oneOf(c.rand, c.spans(), []base.Span{accounts}, []base.Span{accounts})
		policy := oneOf(c.rand, kv.Wait, kv.Wait, kv.NoWait)
		o.statements = append(o.statements, vouching(spans, oneOf(c.rand, 2, 100, 100), policy))
		if pause := upTo(c.rand, 2*second); c.oneIn(4) {
			o.statements = append(o.statements, func(s *session) error { return host.Sleep(s.ctx, s.process, pause) })
		}
		var gets []kv.Op
		for range 12 {
			gets = append(gets, kv.Op{Key: c.key()})
		}
		o.statements = append(o.statements, oneOf(c.rand, scanningInPieces(accounts), scanningInPieces(c.span()), doing(gets...)))
		o.statements = append(o.statements, c.reading())
	}
	if c.oneIn(4) {
		o.statements = append(o.statements, overwriting(c.anyAccount()))
	}
}

func vouching(spans []base.Span, ranges int, policy kv.WaitPolicy) statement {
	return func(s *session) error { return s.txn.Vouch(s.ctx, spans, ranges, policy) }
}

// scanningInPieces reads a span as the workers of a report do.
func scanningInPieces(span base.Span) statement {
	return func(s *session) error {
		if span.Empty() {
			return nil
		}
		sweeper, err := s.txn.Sweep(s.ctx, []kv.KeySet{{Span: span}})
		if err != nil {
			return err
		} else if sweeper == nil {
			return scanning(span, 0, false)(s)
		}
		lookUpBy(s, sweeper, span)
		s.txn.Survey(s.ctx, []base.Span{span})
		for piece := range s.txn.Divide(span) {
			var rows []kv.Pair
			rest, err := sweeper.Scan(s.ctx, kv.KeySet{Span: piece}, nil, func(key base.Key, row []byte) error {
				rows = append(rows, kv.Pair{Key: key.Clone(), Row: bytes.Clone(row)})
				return nil
			})
			if !rest.Empty() {
				piece.End = rest.Start
			}
			if !piece.Empty() {
				s.note(history.Step{Kind: history.Scan, Span: piece, Rows: rows})
			}
			if err == nil && !rest.Empty() {
				err = scanning(rest, 0, false)(s)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
}

func lookUpBy(s *session, sweeper kv.Sweeper, span base.Span) {
	var gets []kv.Op
	for range 12 {
		if key := s.c.key(); span.Contains(key) {
			gets = append(gets, kv.Op{Key: key})
		}
	}
	sweeper.Get(s.ctx, gets)
	for _, op := range gets {
		if op.Done {
			s.note(history.Step{Kind: history.Get, Key: op.Key, Row: op.Row})
		}
	}
}

// runWithReports runs a seed in which about a third of the transactions read by vouchers.
func runWithReports(seed uint64) Result {
	p := randomPlan(seed)
	for range 1 + len(p.programs)/2 {
		p.programs = append(p.programs, reporting)
	}
	if seed%4 == 0 {
		p.programs = append(p.programs, ingestion, ingestion, vacating)
	}
	return run(seed, p)
}

// TestReportsAmongOtherTransactions takes -seeds and -first, and runs a quarter as many as TestSeeds.
func TestReportsAmongOtherTransactions(t *testing.T) { runSomeSeeds(t, runWithReports) }

func runSomeSeeds(t *testing.T, runSeed func(uint64) Result) {
	slowtest.Skip(t)
	eachSeed(*first, (*seeds+3)/4, runSeed, func(seed uint64, r Result) bool {
		if r.Err != nil {
			headline, _, _ := strings.Cut(r.Err.Error(), "\n\n")
			t.Errorf("seed %d: %.2000s", seed, headline)
		}
		return r.Err == nil
	})
}

// Each scan has used up its first slice by the time that it comes to the accounts, so a task reads those.
func TestLongScansBesideTransfersAndFaults(t *testing.T) {
	scanningFar := func(c *cluster, o *order) {
		span := base.Span{Start: "Z", End: accounts.End}
		o.speculative = false
		o.statements = []statement{scanning(span, 0, false)}
		if c.oneIn(2) {
			o.statements = []statement{vouching([]base.Span{span}, 100, kv.Wait), scanningInPieces(span)}
		}
	}
	runScenario(t, busy(transfer, transfer, scanningFar), func(c *cluster) {
		c.mustCommit(setting(1, numbered("Z", 140)...))
		for range 3 {
			c.pass(second)
			c.splitAt(c.nodes[0], c.anyAccount())
			victim := oneOf(c.rand, c.nodes[1:]...)
			c.kill(victim)
			c.pass(second)
			c.start(victim)
		}
	})
}

// The shard's own slices meet few of the groups, or none.
func TestALongScanCountsTheGroupsThatItsTaskMeetsFirst(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		keys := numberedKeys(2400)
		c.mustCommit(setting(1, keys[:2000]...), setting(2, keys[2000:2200]...), setting(3, keys[2200:]...))
		c.pass(second) // a task reads only what has reached the store
		spans := []base.Span{base.Prefix("m")}
		byBalance := &row.Pushdown{
			Tallies: []row.PartialAggregate{{Kind: row.CountRows}}, Group: row.Grouping{Columns: []row.Column{balance}},
		}
		c.mustCommit(totalling(spans, 2))
		c.mustCommit(func(s *session) error { // checkWire judges the reply
			_, err := s.txn.Read(s.ctx, kv.Query{Spans: spans, Pushdown: byBalance})
			return err
		})
	})
}
