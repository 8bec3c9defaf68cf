package ledger

import (
	"time"

	"regionfast/internal/lab/histogram"
	"regionfast/internal/lab/wan"
)

// CardTimeout is how long a card payment waits before it fails at the till.
const CardTimeout = 2 * time.Second

// Summary describes the transfers that fell due in a period. Those of several load machines merge.
type Summary struct {
	Seconds float64 `json:"seconds"`

	Due             int64 `json:"due"`
	Committed       int64 `json:"committed"`
	Declined        int64 `json:"declined"`
	Failed          int64 `json:"failed"`     // with an error that is not worth a retry
	Unfinished      int64 `json:"unfinished"` // given up
	Retried         int64 `json:"retried"`
	SentTwice       int64 `json:"sent_twice"`
	OverCardTimeout int64 `json:"over_2s"`
	UnansweredReads int64 `json:"unanswered_reads"`
	// Answered counts the transfers answered during the period, whenever they were due.
	Answered int64 `json:"answered"`

	// A request with no answer counts as having waited until the summary was made.
	All         histogram.Histogram        `json:"all"`
	Local       histogram.Histogram        `json:"local"`
	CrossRegion histogram.Histogram        `json:"cross_region"`
	Merchant    histogram.Histogram        `json:"merchant"`
	Reads       histogram.Histogram        `json:"reads"`
	QuietReads  histogram.Histogram        `json:"quiet_reads"`           // of a local balance that is seldom written
	FeeLookUps  histogram.Histogram        `json:"fee_look_ups,omitzero"` // with ORM
	Regions     [wan.Regions]RegionSummary `json:"regions"`
	Lateness    histogram.Histogram        `json:"generator_lateness"` // part of every wait above

	Timeline []Second `json:"timeline"`
}

// RegionSummary has the waits of one region's clients.
type RegionSummary struct {
	Region   wan.Region          `json:"region"`
	Answered int64               `json:"answered"` // during the period, whenever they were due
	All      histogram.Histogram `json:"all"`
	Local    histogram.Histogram `json:"local"`
}

// Second is one second of a period.
type Second struct {
	Answered  int64               `json:"answered"`
	Backlog   int64               `json:"backlog"`   // due and not answered, at its end
	Transfers histogram.Histogram `json:"transfers"` // that fell due in it
	Reads     histogram.Histogram `json:"reads"`
}

// Summarize describes a period. No flow may be running.
func (b *Bank) Summarize(from, to time.Duration) Summary { return b.SummarizeWithout(from, to, -1) }

// SummarizeWithout leaves out the transfers that first asked the endpoint of that index.
func (b *Bank) SummarizeWithout(from, to time.Duration, endpoint int) Summary {
	s := Summary{Seconds: (to - from).Seconds(), Timeline: make([]Second, (to-from)/time.Second)}
	for _, r := range wan.AllRegions {
		s.Regions[r].Region = r
	}
	var beyond Second // takes what falls outside the timeline
	second := func(t time.Duration) *Second {
		if i := int(max(0, t-from) / time.Second); i < len(s.Timeline) {
			return &s.Timeline[i]
		}
		return &beyond
	}
	now := b.Now()
	orNow := func(ended time.Duration) time.Duration {
		if ended == 0 {
			return max(now, to+CardTimeout)
		}
		return ended
	}
	// A transfer with no answer is part of the backlog unless it failed, or was given up, before the period.
	waitingSince := func(t *transfer) time.Duration {
		if t.first.outcome == unfinished {
			return min(from, b.flowing)
		}
		return from
	}
	for t := range b.log.all() {
		if t.class == probeClass || int(t.first.node) == endpoint || t.due >= to {
			continue
		}
		if ended := t.first.ended; ended >= from || ended == 0 && t.due >= waitingSince(t) {
			second(t.due).Backlog++ // changes for now, summed below
			second(orNow(ended)).Backlog--
			if from <= ended && ended < to {
				s.Answered++
				s.Regions[t.from].Answered++
				second(ended).Answered++
			}
		}
		if t.due < from {
			continue
		}
		wait := orNow(t.first.ended) - t.due
		readWait := orNow(t.read.ended) - t.readDue()
		s.count(t, wait, readWait)
		second(t.due).Transfers.AddRoughly(wait)
		second(t.due).Reads.AddRoughly(readWait)
	}
	for i := 1; i < len(s.Timeline); i++ {
		s.Timeline[i].Backlog += s.Timeline[i-1].Backlog
	}
	return s
}

func (s *Summary) count(t *transfer, wait, readWait time.Duration) {
	s.Due++
	s.Committed += one(t.first.acknowledged())
	s.Declined += one(t.first.outcome == declined)
	s.Failed += one(t.first.outcome == failed)
	s.Unfinished += one(t.first.outcome == unfinished)
	s.Retried += one(t.first.retried)
	s.SentTwice += one(t.twice)
	s.OverCardTimeout += one(wait > CardTimeout)
	s.UnansweredReads += one(t.read.ended == 0)

	s.All.Add(wait)
	s.Regions[t.from].All.Add(wait)
	switch t.class {
	case localClass:
		s.Local.Add(wait)
		s.Regions[t.from].Local.Add(wait)
	case crossRegionClass:
		s.CrossRegion.Add(wait)
	case merchantClass:
		s.Merchant.Add(wait)
	}
	s.Reads.Add(readWait)
	if t.read.kind == quietRead {
		s.QuietReads.Add(readWait)
	}
	if t.feeLookUp > 0 {
		s.FeeLookUps.Add(time.Duration(t.feeLookUp) * time.Microsecond)
	}
	s.Lateness.AddRoughly(time.Duration(t.first.late) * time.Microsecond)
}

func one(b bool) int64 {
	if b {
		return 1
	}
	return 0
}

func (s *Summary) parts() (counts []*int64, histograms []*histogram.Histogram) {
	counts = []*int64{&s.Due, &s.Committed, &s.Declined, &s.Failed, &s.Unfinished, &s.Retried, &s.SentTwice,
		&s.OverCardTimeout, &s.UnansweredReads, &s.Answered}
	histograms = []*histogram.Histogram{&s.All, &s.Local, &s.CrossRegion, &s.Merchant, &s.Reads, &s.QuietReads,
		&s.FeeLookUps, &s.Lateness}
	for i := range s.Regions {
		counts = append(counts, &s.Regions[i].Answered)
		histograms = append(histograms, &s.Regions[i].All, &s.Regions[i].Local)
	}
	for i := range s.Timeline {
		second := &s.Timeline[i]
		counts = append(counts, &second.Answered, &second.Backlog)
		histograms = append(histograms, &second.Transfers, &second.Reads)
	}
	return counts, histograms
}

// Merge adds another load machine's summary of the same period.
func (s *Summary) Merge(other Summary) {
	for len(s.Timeline) < len(other.Timeline) {
		s.Timeline = append(s.Timeline, Second{})
	}
	counts, histograms := s.parts()
	otherCounts, otherHistograms := other.parts()
	for i, n := range otherCounts {
		*counts[i] += *n
	}
	for i, h := range otherHistograms {
		histograms[i].Merge(*h)
	}
}

// Achieved is the rate of answers.
func (s Summary) Achieved() float64 { return float64(s.Answered) / s.Seconds }

// BacklogGrows reports whether the database fell behind: some transfers never finished, or the
// backlog of the last quarter is well above that of the first. Means are compared, and chance is
// allowed for, as a single stall or a light load makes the backlog jump about.
func (s Summary) BacklogGrows() bool {
	mean := func(seconds []Second) (sum float64) {
		for _, second := range seconds {
			sum += float64(second.Backlog) / float64(len(seconds))
		}
		return sum
	}
	quarter := (len(s.Timeline) + 3) / 4
	first := mean(s.Timeline[:quarter])
	last := mean(s.Timeline[len(s.Timeline)-quarter:])
	slack := 10 + 0.05*float64(s.Due)/s.Seconds // 50 ms of arrivals
	return s.Unfinished > 0 || last > 1.25*first+slack
}
