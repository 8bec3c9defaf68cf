package monthend

import (
	"fmt"
	"io"

	"regionfast/internal/lab/histogram"
	"regionfast/internal/lab/plot"
	"regionfast/internal/lab/wan"
)

// Report is the result of a run in which no answer was wrong.
type Report struct {
	Target       string   `json:"target"`
	Entries      int      `json:"entries"`
	Seed         uint64   `json:"seed"`
	Rate         float64  `json:"rate"`
	LimitSeconds float64  `json:"limit_seconds"`
	Steps        []Result `json:"steps"`
}

// How a step can end.
const (
	Done    = "done"
	Failed  = "failed"
	Overran = "overran"
)

// Result is the figures of one step.
type Result struct {
	Name           string              `json:"name"`
	From           wan.Region          `json:"from"`
	Outcome        string              `json:"outcome"`
	Error          string              `json:"error,omitempty"`
	Seconds        float64             `json:"seconds"`
	CPUSeconds     float64             `json:"cpu_seconds"`       // of all servers, payments included
	PeakMemory     int64               `json:"peak_memory_bytes"` // of the largest server
	Payments       histogram.Histogram `json:"payments"`          // one that failed has waited until then
	FailedPayments int                 `json:"failed_payments"`
	PaymentError   string              `json:"payment_error,omitempty"` // an example
}

func (r *Result) setOutcome(err error, late bool) {
	r.Outcome = Done
	if err != nil {
		r.Outcome = Failed
		r.Error = err.Error()
	}
	if late {
		r.Outcome = Overran
	}
}

// count takes the step's time, the waits of the payments that overlap it, and every failure.
func (r *Result) count(h history) {
	r.Seconds = h.step.to.Sub(h.step.from).Seconds()
	for _, ofWallet := range h.made {
		for _, p := range ofWallet {
			if p.to.After(h.step.from) && p.from.Before(h.step.to) {
				r.Payments.Add(p.to.Sub(p.from))
			}
			if p.err != nil {
				r.FailedPayments++
				r.PaymentError = p.err.Error()
			}
		}
	}
}

// line is the note that follows a step.
func (r Result) line() string {
	line := fmt.Sprintf("%s from %v: %s after %.3f s", r.Name, r.From, r.Outcome, r.Seconds)
	if r.Error != "" {
		line += ": " + r.Error
	}
	if r.FailedPayments > 0 {
		line += fmt.Sprintf("; %d payments failed: %s", r.FailedPayments, r.PaymentError)
	}
	return line
}

// time is the step's seconds, or why it has none.
func (r Result) time() string {
	if r.Outcome != Done {
		return r.Outcome
	}
	return fmt.Sprintf("%.3f", r.Seconds)
}

// WriteTable writes a line for each step. The two runs of a report share one.
func (r *Report) WriteTable(w io.Writer) {
	fmt.Fprintf(w, "Month-end on %s\n%d entries, seed %d, %g payments/s, limit %g s\n",
		r.Target, r.Entries, r.Seed, r.Rate, r.LimitSeconds)
	const layout = "%-16v %7v %7v %6v %6v %6v %5v %5v\n"
	fmt.Fprintf(w, layout, "step", "near_s", "far_s", "n", "p99_ms", "max_ms", "fails", "MiB")
	near, far := map[string]Result{}, map[string]Result{}
	outcomes := map[string]int{}
	for _, s := range r.Steps {
		outcomes[s.Outcome]++
		if s.From == farRegion {
			far[s.Name] = s
		} else {
			near[s.Name] = s
		}
	}
	for _, s := range r.Steps {
		if s.From == farRegion {
			continue
		}
		twin := far[s.Name]
		var waits histogram.Histogram
		waits.Merge(s.Payments)
		waits.Merge(twin.Payments)
		fmt.Fprintf(w, layout, s.Name, s.time(), twin.time(), waits.Count, waits.Percentile(99).Milliseconds(),
			waits.Max.Milliseconds(), s.FailedPayments+twin.FailedPayments, max(s.PeakMemory, twin.PeakMemory)>>20)
	}
	if load, alone := near[copyStep], near[aloneStep]; load.Outcome == Done {
		own := max(0, load.CPUSeconds-alone.CPUSeconds/alone.Seconds*load.Seconds)
		fmt.Fprintf(w, "CPU for a loaded row: %.1f us, or %.1f less the payments'\n",
			1e6*load.CPUSeconds/float64(r.Entries), 1e6*own/float64(r.Entries))
	}
	fmt.Fprintf(w, "RESULT done=%d failed=%d overran=%d check=ok\n", outcomes[Done], outcomes[Failed], outcomes[Overran])
}

// Picture has only a title, as this report keeps no timeline.
func (r *Report) Picture() plot.Timeline { return plot.Timeline{Title: "Month-end on " + r.Target} }
