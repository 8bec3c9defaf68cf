package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"regionfast/internal/server/admin"
)

// commitHistory is this node's commits of the last hour, for the console's charts.
type commitHistory struct {
	mu      sync.Mutex
	totals  admin.Period   // at the end of the newest period
	periods []admin.Period // the newest first
}

func (db *meteredDB) keepHistory(ctx context.Context) {
	ticker := time.NewTicker(admin.HistoryPeriod)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			db.history.endPeriod(admin.Period{Counts: db.waits().Counts, Failures: db.failures()})
		case <-ctx.Done():
			return
		}
	}
}

// endPeriod takes the counts since the node's start.
func (h *commitHistory) endPeriod(totals admin.Period) {
	h.mu.Lock()
	defer h.mu.Unlock()
	period := admin.Period{Counts: slices.Clone(totals.Counts), Failures: totals.Failures - h.totals.Failures}
	for i, before := range h.totals.Counts {
		period.Counts[i] -= before
	}
	h.totals = totals
	h.periods = append([]admin.Period{period}, h.periods[:min(len(h.periods), admin.HistoryPeriods-1)]...)
}

func (h *commitHistory) read() *admin.History {
	h.mu.Lock()
	defer h.mu.Unlock()
	return &admin.History{PeriodSeconds: admin.HistoryPeriod.Seconds(), Bounds: waitBounds[:], Periods: h.periods}
}
