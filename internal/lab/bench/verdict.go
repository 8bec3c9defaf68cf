package bench

import (
	"fmt"
	"strings"
	"time"

	"regionfast/internal/lab/histogram"
	"regionfast/internal/lab/ledger"
)

// The targets for a loss.
const (
	longestWait = 10 * time.Second       // for a transfer, and until every range has taken a write
	normalP99   = 300 * time.Millisecond // with a region gone
	drainTime   = 10 * time.Second       // from the end of the longest wait until waits are normal
)

// never stands for the time until something that did not happen.
const never = -1

// Verdict compares what a fault cost with its targets.
type Verdict struct {
	Subject string   `json:"subject"`
	Missed  bool     `json:"missed"`
	Figures []string `json:"figures"`
}

// String is one line, which a script can find by its first word.
func (v Verdict) String() string {
	word := "MET"
	if v.Missed {
		word = "MISSED"
	}
	return fmt.Sprintf("VERDICT %s: %s: %s", word, v.Subject, strings.Join(v.Figures, "; "))
}

// tell adds a figure that has no target.
func (v *Verdict) tell(format string, args ...any) {
	v.Figures = append(v.Figures, fmt.Sprintf(format, args...))
}

// require adds a figure, and names its target if that was not met.
func (v *Verdict) require(met bool, target, format string, args ...any) {
	figure := fmt.Sprintf(format, args...)
	if !met {
		v.Missed = true
		figure += " [target: " + target + "]"
	}
	v.Figures = append(v.Figures, figure)
}

// requireWithin adds how many seconds it took until something was so, which may be never.
func (v *Verdict) requireWithin(what string, seconds float64, limit time.Duration) {
	target := fmt.Sprintf("%.3g s", limit.Seconds())
	v.require(seconds != never && seconds <= limit.Seconds(), target, "%s %s", what, after(seconds))
}

func (v *Verdict) requireNoFailure(s ledger.Summary) {
	v.require(s.Failed+s.Unfinished == 0, "none", "%d failed and %d unfinished of %d", s.Failed, s.Unfinished, s.Due)
}

// requireShare adds the share of the peak that was answered in the worst five seconds.
func (v *Verdict) requireShare(share, least float64) {
	v.require(share >= least, fmt.Sprintf("%.0f%%", 100*least), "%.0f%% of the peak in the worst 5 s", 100*share)
}

// after is a phrase for a number of seconds, which may be never.
func after(seconds float64) string {
	if seconds == never {
		return "never"
	}
	return fmt.Sprintf("after %.1f s", seconds)
}

// secondsSince returns the time from one moment to another, which is zero if it never came.
func secondsSince(start, moment time.Duration) float64 {
	if moment == 0 {
		return never
	}
	return max(0, moment-start).Seconds()
}

// normalFor returns the most that a workload's p99 may be with a region gone. A transfer that makes many trips has
// the target of an unmodified application.
func normalFor(w ledger.Workload) time.Duration {
	if w.OneByOne || w.ForUpdate || w.Function || w.Schema == ledger.ORM {
		return ledger.CardTimeout
	}
	return normalP99
}

// verdict judges a loss, from the transfers that fell due around it at a rate. p99 is the most that is normal.
func (o *Outage) verdict(s ledger.Summary, rate float64, p99 time.Duration) Verdict {
	v := Verdict{Subject: fmt.Sprintf("%s lost (%s) at %.0f/s", o.Lost, o.How, rate)}
	v.requireNoFailure(s)
	if o.Swept {
		v.requireWithin("every range written", o.AllWritten, longestWait)
	} else {
		v.tell("writes to every range not tried")
	}
	v.require(s.All.Max <= longestWait, longestWait.String(), "longest wait %.1f s", s.All.Max.Seconds())
	v.tell("%d over 2 s", s.OverCardTimeout)
	takenOver := min(longestWait, max(s.All.Max, duration(o.AllWritten)))
	away := s.Timeline[:min(len(s.Timeline), int(o.Until))]
	v.requireWithin("normal", untilNormal(away, o.At, rate, p99), takenOver+drainTime)
	return v
}

// normalBacklog is the transfers under way at a rate if each takes so long, with room for chance.
func normalBacklog(rate float64, wait time.Duration) float64 { return wait.Seconds()*rate + 10 }

// untilNormal returns how long after a moment, in seconds into the timeline, the waits became normal and stayed so
// until its end. It returns never unless they were normal for the last few seconds at least.
//
// Normal means a backlog no larger than waits of p99 would make, and a 99th percentile of at most p99. The percentile
// is taken over a few seconds, because that of one second hangs on a handful of transfers.
func untilNormal(timeline []ledger.Second, moment, rate float64, p99 time.Duration) float64 {
	const window = 3
	normalFrom := func(first int) bool {
		var all histogram.Histogram
		for _, second := range timeline[first:][:window] {
			if float64(second.Backlog) > normalBacklog(rate, p99) {
				return false
			}
			all.Merge(second.Transfers)
		}
		return all.Percentile(99) <= p99
	}
	seconds := float64(never)
	for first := len(timeline) - window; first >= int(moment) && normalFrom(first); first-- {
		seconds = max(0, float64(first)-moment)
	}
	return seconds
}
