package bench

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"regionfast/internal/lab/client"
	"regionfast/internal/lab/histogram"
	"regionfast/internal/lab/plot"
	"regionfast/internal/lab/wan"
)

// WaitsReport is the result of Pgledger or of Locks, and most of that of Queue.
type WaitsReport struct {
	Title string       `json:"title"`
	Steps []*WaitsStep `json:"steps"`
	Check string       `json:"check"`
}

// WaitsStep is what the clients saw in one period. It is safe for concurrent use until the period ends.
type WaitsStep struct {
	Name     string                           `json:"name"`
	Seconds  float64                          `json:"seconds"`
	All      histogram.Histogram              `json:"all"` // retries included
	ByRegion [wan.Regions]histogram.Histogram `json:"by_region"`
	Commits  int64                            `json:"commits"` // acknowledged within the period
	Unsent   int64                            `json:"unsent"`  // given up; each counts as having waited until then
	Errors   map[string]int64                 `json:"errors"`  // attempts that were retried, by SQLSTATE

	mu       sync.Mutex
	from, to time.Time
}

// newWaitsStep returns a step that counts from the end of a warm-up, which begins now.
func newWaitsStep(name string, warmUp, length time.Duration) *WaitsStep {
	from := time.Now().Add(warmUp)
	return &WaitsStep{Name: name, Seconds: length.Seconds(), Errors: map[string]int64{}, from: from, to: from.Add(length)}
}

// record counts a transaction that has just been acknowledged, or given up.
func (s *WaitsStep) record(region wan.Region, due time.Time, committed bool) {
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	if committed && now.After(s.from) && now.Before(s.to) {
		s.Commits++
	}
	if due.Before(s.from) {
		return
	}
	s.All.Add(now.Sub(due))
	s.ByRegion[region].Add(now.Sub(due))
	if !committed {
		s.Unsent++
	}
}

// retries reports whether an error says that the transaction has not committed, and may be sent again. It counts those.
func (s *WaitsStep) retries(err error) bool {
	if !client.Transient(err) || client.Ambiguous(err) {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.Errors[client.Code(err)]++
	return true
}

func (s *WaitsStep) line() string {
	line := fmt.Sprintf("%s: %.1f commits/s; p50 %.0f ms, p99 %.0f, max %.0f; medians by region", s.Name,
		float64(s.Commits)/s.Seconds, histogram.Millis(s.All.Percentile(50)), histogram.Millis(s.All.Percentile(99)),
		histogram.Millis(s.All.Max))
	for _, waits := range s.ByRegion {
		line += fmt.Sprintf(" %.0f", histogram.Millis(waits.Percentile(50)))
	}
	for _, code := range slices.Sorted(maps.Keys(s.Errors)) {
		line += fmt.Sprintf("; %d retried after %s", s.Errors[code], code)
	}
	if s.Unsent > 0 {
		line += fmt.Sprintf("; %d given up", s.Unsent)
	}
	return line
}

// WriteTable writes a line for each step.
func (r *WaitsReport) WriteTable(w io.Writer) {
	fmt.Fprintf(w, "%s. The regions are in the order %v.\n", r.Title, wan.AllRegions)
	for _, step := range r.Steps {
		fmt.Fprintln(w, step.line())
	}
	fmt.Fprintf(w, "Checked: %s.\n", r.Check)
}

// Picture has only the title, as these reports keep no timeline.
func (r *WaitsReport) Picture() plot.Timeline { return plot.Timeline{Title: r.Title} }

// connect opens a connection as a client in a region does.
func (t *Target) connect(ctx context.Context, from wan.Region) (*pgx.Conn, error) {
	i := slices.IndexFunc(t.Nodes, func(n Node) bool { return n.Region == from })
	return pgx.Connect(ctx, t.Nodes[i].DSN)
}

// connectAll opens a connection for each client. regions says where each client is.
func (t *Target) connectAll(ctx context.Context, regions []wan.Region) ([]*pgx.Conn, error) {
	const atOnce = 100
	conns := make([]*pgx.Conn, len(regions))
	return conns, client.InParallel(ctx, atOnce, len(regions), func(ctx context.Context, i int) (err error) {
		conns[i], err = t.connect(ctx, regions[i])
		return err
	})
}

func closeAll(ctx context.Context, conns []*pgx.Conn) {
	for _, conn := range conns {
		if conn != nil {
			conn.Close(ctx)
		}
	}
}
