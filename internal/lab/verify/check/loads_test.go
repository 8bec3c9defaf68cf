package check

import (
	"maps"
	"strings"
	"testing"

	"regionfast/internal/lab/verify/record"
)

func TestEachFaultOfLoadsIsFound(t *testing.T) {
	type counts = map[record.ID]int64
	tally := func(start record.Time, found counts) record.Tally {
		return record.Tally{Start: start, End: start + 1, Final: start == 9, Rows: found, Entries: maps.Clone(found)}
	}
	for anomaly, spoil := range map[string]func(*record.History){
		"":                  func(*record.History) {},
		"index differs":     func(h *record.History) { h.Tallies[0].Entries[1]-- },
		"nobody had loaded": func(h *record.History) { h.Batches[1].Start = 8 },
		"failed has rows":   func(h *record.History) { h.Batches[1].Outcome = record.Failed },
		"part of a load":    func(h *record.History) { h.Tallies[0] = tally(5, counts{1: 10, 2: 19}) },
		"missed a load":     func(h *record.History) { h.Tallies[0] = tally(5, counts{2: 20}) },
		"lost load":         func(h *record.History) { h.Tallies[1] = tally(9, counts{1: 10}) },
	} {
		h := &record.History{
			Batches: []record.Batch{
				{ID: 1, Start: 1, End: 2, Rows: 10, Outcome: record.Committed},
				{ID: 2, Start: 3, End: 4, Rows: 20, Outcome: record.Unknown},
				{ID: 3, Start: 3, End: 4, Rows: 30, Outcome: record.Unknown},
				{ID: 4, Table: "other", Start: 1, End: 2, Rows: 10, Outcome: record.Committed},
			},
			Tallies: []record.Tally{tally(5, counts{1: 10, 2: 20}), tally(9, counts{1: 10, 2: 20})},
		}
		spoil(h)
		c := &checker{History: h, report: newReport(h)}
		c.checkLoads()
		if c.report.Passed() != (anomaly == "") || !strings.Contains(c.report.String(), anomaly) {
			t.Errorf("for %q the report is:\n%v", anomaly, c.report)
		}
	}
}
