// Package check judges a history against the five promises. It does no I/O.
//
// Every write is named by its transaction, and every read returns all the writes that came before it.
// So the reads say which transactions took effect, whatever their clients were told, and in what order:
//
//	sightings.go   each read against the writes: nothing invented, refused, lost or overdue
//	order.go       all transactions together: some serial order agrees with the reads and with real time
//	books.go       audits add up, and each idempotency key has at most one commit
//	balances.go    each account by itself: some order explains every balance, debit and decline
//	schema.go      each use of a view, a function or a privilege, and each permanent error, against the schema's changes
//	chain.go       the running balance of one hot account, against every answer and decline
//	extras.go      counters that span many rows, advisory locks and sequences
//	loads.go       each COPY shows whole or not at all, in its table and in an index
//	feed.go        a copy built from the change feed, against the database
//	faults.go      nothing commits without a majority, and every range comes back in time
//
// Where the interface leaves room, it is read like this. A read begins when its transaction does. A
// read with a staleness bound is one that began that much earlier. Whatever anybody has seen is
// committed, so later reads must see it too; 23505 for a key is such a sight. A transaction that does
// not commit must read fresh, committed data, but need not see one snapshot.
package check

import (
	"cmp"
	"math"
	"slices"

	"regionfast/internal/lab/verify/record"
)

const never = record.Time(math.MaxInt64)

// txn is a transaction and what the whole history says about it.
type txn struct {
	*record.Txn
	index int
	known record.Time // when a client first had proof that it committed, or never
	proof *txn        // the transaction that got the proof, perhaps itself
}

func (t *txn) committed() bool { return t.known != never }

// from is the earliest moment at which the transaction may take its place in the serial order.
func (t *txn) from() record.Time { return t.Start - t.Staleness }

func (t *txn) prove(by *txn) {
	if by.End < t.known {
		t.known = by.End
		t.proof = by
	}
}

// freshness is the promise that a read breaks by being too old.
func (t *txn) freshness() Promise {
	if t.Staleness > 0 {
		return NeverStale
	}
	return Serializable
}

type checker struct {
	*record.History
	txns      []*txn // by start
	byID      map[record.ID]*txn
	writers   map[object][]*txn
	sightings []sighting
	orders    map[object]sighting   // the longest read of each list
	attempts  map[string][]*txn     // by idempotency key
	opened    map[int64]record.Time // by book
	readAtEnd map[object]bool
	report    *Report
}

// Check judges a history.
func Check(h *record.History) *Report {
	c := &checker{History: h, byID: map[record.ID]*txn{}, opened: map[int64]record.Time{}, report: newReport(h)}
	for _, b := range h.Books {
		c.opened[b.Number] = b.Opened
	}
	for _, t := range h.Txns {
		c.txns = append(c.txns, &txn{Txn: t, known: never})
	}
	slices.SortStableFunc(c.txns, func(a, b *txn) int { return cmp.Compare(a.Start, b.Start) })
	for i, t := range c.txns {
		t.index = i
		c.byID[t.ID] = t
		if t.Outcome == record.Committed {
			t.prove(t)
		}
	}
	// First learn what committed and when that was known, as all the rest depends on it.
	c.gatherSightings()
	c.checkKeys()

	c.checkFreshness()
	c.checkOrder()
	c.checkAudits()
	c.checkBalances()
	c.checkSchema()
	c.checkChain()
	c.checkCounts()
	c.checkHolds()
	c.checkDraws()
	c.checkLoads()
	c.checkFeed()
	c.checkMinorities()
	c.checkSweeps()
	c.checkProgress()
	return c.report
}

// violate notes an anomaly, whose counterexample is the sentence and the transactions.
func (c *checker) violate(p Promise, anomaly, sentence string, involved ...*txn) {
	c.report.add(p, anomaly, involved[0].End, func() []string {
		lines := []string{sentence}
		for i, t := range involved {
			if !slices.Contains(involved[:i], t) {
				lines = append(lines, narrowed(t, involved).String())
			}
		}
		return lines
	})
}

// narrowed leaves out the lists that t does not contend for with the others, unless that is all of them.
func narrowed(t *txn, others []*txn) *record.Txn {
	short := *t.Txn
	short.Ops = slices.DeleteFunc(slices.Clone(t.Ops), func(op record.Op) bool {
		return !slices.ContainsFunc(others, func(other *txn) bool {
			return other != t && slices.ContainsFunc(other.Ops, func(o record.Op) bool { return o.List == op.List && (o.Append || op.Append) })
		})
	})
	if len(short.Ops) == 0 {
		return t.Txn
	}
	return &short
}
