package check

import (
	"strings"
	"testing"

	"regionfast/internal/lab/verify/record"
)

func TestEachFaultOfCountersLocksAndSequencesIsFound(t *testing.T) {
	answer := func(count *record.Count, value int64) {
		count.Least = value
		count.Most = value
	}
	for anomaly, spoil := range map[string]func(*record.History){
		"":                             func(*record.History) {},
		"rows differ":                  func(h *record.History) { h.Counts[3].Least = 2 },
		"lost addition":                func(h *record.History) { answer(&h.Counts[3], 2) },
		"went back":                    func(h *record.History) { answer(&h.Counts[2], 1) },
		"two additions had one result": func(h *record.History) { h.Counts[1] = h.Counts[2] },
		"above its additions":          func(h *record.History) { h.Counts[1].Outcome = record.Failed },
		"two holders":                  func(h *record.History) { h.Holds[1].Lock = 1 },
		"a value twice":                func(h *record.History) { h.Draws[1].Sequence = "a" },
		"a sequence went back":         func(h *record.History) { h.Draws[3].Start = 4 },
		"after a higher one":           func(h *record.History) { h.Draws[3].Lock = 1 },
	} {
		h := &record.History{
			Counts: []record.Count{
				{Start: 1, End: 2, Adds: true, Outcome: record.Committed, Least: 1, Most: 1},
				{Start: 3, End: 4, Adds: true, Outcome: record.Unknown},
				{Start: 5, End: 6, Adds: true, Outcome: record.Committed, Least: 3, Most: 3},
				{Start: 7, End: 8, Final: true, Outcome: record.Committed, Least: 3, Most: 3},
				{Counter: "other", Start: 9, End: 10, Outcome: record.Committed},
			},
			Holds: []record.Hold{{Lock: 1, From: 1, To: 4}, {Lock: 2, From: 2, To: 3}, {Lock: 1, From: 5, To: 6}},
			Draws: []record.Draw{
				{Sequence: "a", At: 1, Value: 7}, {Sequence: "b", At: 2, Value: 7},
				{Sequence: "c", Start: 1, At: 3, Value: 9, Lock: 1, Rank: 1},
				{Sequence: "c", Start: 2, At: 5, Value: 8, Lock: 2},
			},
		}
		spoil(h)
		c := &checker{History: h, report: newReport(h)}
		c.checkCounts()
		c.checkHolds()
		c.checkDraws()
		if c.report.Passed() != (anomaly == "") || !strings.Contains(c.report.String(), anomaly) {
			t.Errorf("for %q the report is:\n%v", anomaly, c.report)
		}
	}
}
