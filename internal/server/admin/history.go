package admin

import "time"

// A node remembers HistoryPeriods of HistoryPeriod each, which is an hour.
const (
	HistoryPeriod  = 10 * time.Second
	HistoryPeriods = 360
)

// History is the recent commits of one node or of several. It has no times of day, as those differ between nodes.
type History struct {
	PeriodSeconds float64   `json:"period_seconds"`
	Bounds        []float64 `json:"bounds_seconds"` // as in a Histogram
	Periods       []Period  `json:"periods"`        // the newest first
}

// Period is the commits of one stretch of time.
type Period struct {
	Counts   []uint64 `json:"counts"` // as in a Histogram
	Failures uint64   `json:"failures"`
}

// Add takes in another node's history. Their periods begin at different moments, so the sum is blurred by one period.
func (h *History) Add(other History) {
	if h.Bounds == nil {
		h.PeriodSeconds, h.Bounds = other.PeriodSeconds, other.Bounds
	}
	for i, period := range other.Periods {
		if i == len(h.Periods) {
			h.Periods = append(h.Periods, Period{Counts: make([]uint64, len(h.Bounds)+1)})
		}
		sum := &h.Periods[i]
		sum.Failures += period.Failures
		for j := range min(len(sum.Counts), len(period.Counts)) {
			sum.Counts[j] += period.Counts[j]
		}
	}
}
