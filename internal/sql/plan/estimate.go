package plan

import (
	"slices"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/statistics"
)

// Costs are counted in rows read. A look-up of whole unique keys needs no estimate, so a plan of only those, as a
// transfer's is, neither consults the statistics nor is ever made again for their sake.
const (
	// tripRows is the cost of a trip across the WAN: about as many rows as can be read in 50 ms.
	tripRows = 5000
	// conflictRows is what it costs a statement that writes to read a whole table, whose writers then make it run again.
	// That is more than the trips of look-ups through an index.
	conflictRows = 4 * tripRows
	// minRows is the least that a table is taken to have. It may grow before it is sampled again, and a plan that reads
	// a small table whole would conflict with all its writers.
	minRows = 1000
	// With fewer than tellingRows, a table does not show how many rows will share a value. Each would seem to have one or
	// two, and a plan might read all of a tenant's.
	tellingRows = 100
	// Without knowing values, a bound is taken to keep this share of the rows, and any other condition that share.
	boundShare, conditionShare = 0.2, 0.1
	// An equality keeps at most this share, however few values its column has. It is usually the rare one that is asked for.
	equalShare = 0.25
)

// Statistician is a session that has statistics to offer.
type Statistician interface{ Statistics() *statistics.Collector }

// consulted is the estimates that a plan was made with.
type consulted struct {
	subject   *statistics.Subject
	estimates *statistics.Table
}

// estimates returns what is known of a table, or nil, and makes the plan depend on that.
func (b *builder) estimates(table *catalog.Table) *statistics.Table {
	if b.Scope.Env == nil || table.Partitioning != nil {
		return nil
	}
	session, ok := b.Scope.Env.Session.(Statistician)
	if !ok {
		return nil
	}
	subject := session.Statistics().Subject(table)
	i := slices.IndexFunc(b.consulted, func(c consulted) bool { return c.subject == subject })
	if i < 0 {
		i = len(b.consulted)
		b.consulted = append(b.consulted, consulted{subject, subject.Estimates()})
	}
	return b.consulted[i].estimates
}

// outdated returns exec.Plan.Outdated.
func (b *builder) outdated() func() bool {
	if b.consulted == nil {
		return nil
	}
	all := b.consulted
	return func() (changed bool) {
		for _, c := range all {
			changed = c.subject.Estimates() != c.estimates || changed // each is asked, so that each stays fresh
		}
		return changed
	}
}

// estimate replaces the guess of a path's rows, if the table has been sampled.
func (b *builder) estimate(table *catalog.Table, p *path) {
	if p.point {
		return
	}
	known := b.estimates(table)
	if known == nil {
		return
	}
	all := max(known.Rows, minRows)
	perKey := known.RowsPerKey
	if known.Rows < tellingRows {
		perKey = nil
	}
	switch {
	case p.ranges != nil:
		p.rows = rowsWithin(p.ranges, all, perKey[p.index.Def.ID])
	case p.search == nil:
		p.rows = all
	case p.search.Arms == nil:
		p.rows = min(searchRows, all/listRows)
	default:
		p.rows = 0
		for _, arm := range p.search.Arms {
			if arm.Point {
				p.rows += float64(len(arm.Ranges))
			} else {
				p.rows += rowsWithin(arm.Ranges, all, perKey[arm.Index.ID])
			}
		}
		p.rows = min(p.rows, all*likeShare)
	}
}

// rowsWithin estimates how many of all an index's entries are in some ranges.
func rowsWithin(ranges []exec.KeyRange, all float64, perKey []float64) (sum float64) {
	for _, r := range ranges {
		rows := all
		for i, term := range r.Equal {
			if i < len(perKey) {
				rows = min(perKey[i], rows*equalShare)
			} else {
				rows *= conditionShare
			}
			if term.Many {
				rows = min(rows*listRows, all/3)
			}
		}
		for range min(len(r.Bounds), 2) {
			rows *= boundShare
		}
		sum += max(rows, 1)
	}
	return sum
}

// lookupTrips returns the cost of the trips for looking up so many keys through a path.
func lookupTrips(keys float64, p path, primary bool) float64 {
	batch := float64(exec.SpanBatch)
	if p.point {
		batch = exec.BatchRows
	}
	trips := 1 + keys/batch
	if !primary {
		trips += 1 + keys*p.rows/exec.BatchRows
	}
	return trips * tripRows
}
