package usage

import (
	"slices"
	"sync"
	"time"

	"regionfast/internal/base/latency"
	"regionfast/internal/sql/sqlerr"
)

// DurationBounds are the upper ends of a Meter's buckets, in seconds.
var DurationBounds = [...]float64{.001, .005, .02, .05, .075, .1, .15, .2, .3, .5, 1, 2, 5, 10, 60, 600}

// Meter counts what a node's clients have waited for, and their errors. It is safe for concurrent use. Sessions count
// in different stripes, so that they seldom share a lock or a cache line.
type Meter struct {
	Slow latency.Tally

	stripes [64]struct {
		sync.Mutex
		Counts
	}
}

// Counts is what a Meter has counted.
type Counts struct {
	Durations [len(DurationBounds) + 1]uint64 // the last is for all that took longer
	Seconds   float64
	Errors    map[sqlerr.Code]uint64
}

// NoteDuration counts a session's statement.
func (m *Meter) NoteDuration(session uint32, took time.Duration) {
	bucket, _ := slices.BinarySearch(DurationBounds[:], took.Seconds())
	stripe := &m.stripes[session%uint32(len(m.stripes))]
	stripe.Lock()
	defer stripe.Unlock()
	stripe.Durations[bucket]++
	stripe.Seconds += took.Seconds()
}

// NoteError counts a session's error. The caller bounds the number of codes.
func (m *Meter) NoteError(session uint32, code sqlerr.Code) {
	stripe := &m.stripes[session%uint32(len(m.stripes))]
	stripe.Lock()
	defer stripe.Unlock()
	if stripe.Errors == nil {
		stripe.Errors = map[sqlerr.Code]uint64{}
	}
	stripe.Errors[code]++
}

// Read adds the stripes up.
func (m *Meter) Read() Counts {
	sum := Counts{Errors: map[sqlerr.Code]uint64{}}
	for i := range m.stripes {
		stripe := &m.stripes[i]
		stripe.Lock()
		sum.Seconds += stripe.Seconds
		for bucket, count := range stripe.Durations {
			sum.Durations[bucket] += count
		}
		for code, count := range stripe.Errors {
			sum.Errors[code] += count
		}
		stripe.Unlock()
	}
	return sum
}
