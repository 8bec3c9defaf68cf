package statistics

import (
	"context"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

// An index is sampled by runs of consecutive entries, at the starts of some of its ranges. Entries that share their
// first columns are neighbours, so a run shows directly how many do.
const (
	firstRun, laterRun = 4096, 512 // entries; a table that ends within the first run is counted exactly
	maxRuns            = 8
	// maxPages bounds the reads for one run. Among its group's rows, a small table may fill no page.
	maxPages = 4
)

type sampler struct {
	ctx    context.Context
	txn    kv.Txn
	ranges []kv.RangeStatus
	table  *catalog.Table
}

// sample is what some runs of one index have shown.
type sample struct {
	entries, bytes int
	whole          bool
	// For the first column, the first two, and so on: how often the value changed within a run, and which were seen.
	changes []int
	values  []map[base.Key]bool
}

func (s sampler) estimate() (*Table, error) {
	t := s.table
	rows, err := s.sample(t.Primary)
	if err != nil {
		return nil, err
	}
	samples := map[catalog.ID]sample{t.Primary.ID: rows}
	rowBytes := rows.meanBytes()
	for _, index := range t.Indexes {
		if index.Building || index.Inverted {
			continue
		}
		if samples[index.ID], err = s.sample(index); err != nil {
			return nil, err
		}
		if index.Where == "" {
			rowBytes += samples[index.ID].meanBytes()
		}
	}

	estimates := &Table{Rows: float64(rows.entries), RowsPerKey: map[catalog.ID][]float64{}}
	if !rows.whole {
		// Old versions, and the other tables of a group, make this too high. The order of magnitude is what counts.
		estimates.Rows = max(2*estimates.Rows, s.storedBytes()/max(rowBytes, 1))
	}
	for id, sampled := range samples {
		for i := range sampled.changes {
			estimates.RowsPerKey[id] = append(estimates.RowsPerKey[id], sampled.rowsPerKey(i, estimates.Rows))
		}
	}
	return estimates, nil
}

func (s sample) meanBytes() float64 { return float64(s.bytes) / float64(max(s.entries, 1)) }

func (s sample) rowsPerKey(column int, tableRows float64) float64 {
	distinct := float64(max(len(s.values[column]), 1))
	switch {
	case s.whole:
		return max(float64(s.entries)/distinct, 1)
	case s.changes[column] == 0: // each value lasts longer than a run
		return tableRows / distinct
	}
	return float64(s.entries) / float64(s.changes[column])
}

func (s sampler) storedBytes() (bytes float64) {
	for _, r := range s.ranges {
		for _, span := range s.table.Spans() {
			if r.Span.Overlaps(span) {
				bytes += float64(r.Bytes)
				break
			}
		}
	}
	return bytes
}

func (s sampler) sample(index *catalog.Index) (found sample, err error) {
	for _, key := range index.Keys {
		if key.Expr != "" {
			break
		}
		found.changes = append(found.changes, 0)
		found.values = append(found.values, map[base.Key]bool{})
	}
	rest, err := s.readRun(index, index.EntrySpan(), firstRun, &found)
	found.whole = rest.Empty()
	var pieces []base.Span
	for _, r := range s.ranges {
		if r.Span.Start > rest.Start && r.Span.Overlaps(rest) {
			pieces = append(pieces, r.Span.Intersect(rest))
		}
	}
	for i := 0; i < len(pieces) && err == nil && !found.whole; i += len(pieces)/maxRuns + 1 {
		_, err = s.readRun(index, pieces[i], laterRun, &found)
	}
	return found, err
}

// readRun adds the first entries of a span to a sample, and returns the rest of the span.
func (s sampler) readRun(index *catalog.Index, span base.Span, entries int, to *sample) (base.Span, error) {
	last := make([]base.Key, len(to.changes))
	for pages := 0; pages < maxPages && entries > 0 && !span.Empty(); pages++ {
		page, rest, err := index.Scan(s.ctx, s.txn, span, entries)
		if err != nil {
			return span, err
		}
		span = rest
		entries -= len(page)
		for _, entry := range page {
			to.entries++
			to.bytes += len(entry.Key) + len(entry.Row)
			for i, prefix := range s.table.KeyPrefixes(index, entry.Key, len(last)) {
				if prefix != last[i] && last[i] != "" {
					to.changes[i]++
				}
				to.values[i][prefix] = true
				last[i] = prefix
			}
		}
	}
	return span, nil
}
