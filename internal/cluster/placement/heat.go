package placement

import (
	"time"

	"regionfast/internal/base"
)

const (
	// HeatWindow is the period over which a range's requests are counted.
	HeatWindow = 10 * time.Second
	// A range is cold below this share of the rate that splits it, so that splits and merges never chase each other.
	coldShare = 16
	// A range with no home is searched for parts that different regions use, from this share of that rate up.
	regionalShare = 100
	// samplingTime is how long a sample takes at least. In a shorter one, keys that rise with the time would look
	// scattered, since requests from far and near overtake each other.
	samplingTime = 2 * time.Second
)

// Heat is a leaseholder's measure of one range's load. It counts the requests, samples those of a busy range, and says
// where to split it. Its methods take the limit, which is the requests a second above which a range splits.
type Heat struct {
	windowAt, lastWindowAt time.Duration // when the present window began, and the one before
	count, lastCount       int32         // of the requests in them
	restUntil              time.Duration // no sample starts before this, as the last one found nothing
	sample                 *sample       // nil unless one is being taken
}

// NewHeat returns the measure of a range that is observed from now on.
func NewHeat(now time.Duration) Heat { return Heat{windowAt: now, lastWindowAt: now} }

// Count counts a request, and reports whether the caller is to pass it to Sample too.
func (h *Heat) Count(now time.Duration, limit int, hasHome bool) bool {
	if now-h.windowAt > HeatWindow {
		h.lastWindowAt = h.windowAt
		h.lastCount = h.count
		h.windowAt = now
		h.count = 0
	}
	h.count++
	worthSampling := h.exceeds(now, float64(limit)) || !hasHome && h.exceeds(now, float64(limit)/regionalShare)
	if !worthSampling || now < h.restUntil {
		h.sample = nil
		return false
	}
	if h.sample == nil {
		h.sample = &sample{startedAt: now}
	}
	s := h.sample
	s.seen++
	rate := max(h.Rate(now), float64(s.seen)/max(now-s.startedAt, 100*time.Millisecond).Seconds())
	stride := max(int(rate*samplingTime.Seconds()/sampleSize), 1)
	if s.full() || s.seen-s.lastTaken < stride {
		return false
	}
	s.lastTaken = s.seen
	return true
}

// exceeds reports whether this window or the last has had more requests than a whole window has at some rate.
func (h *Heat) exceeds(now time.Duration, rate float64) bool {
	most := h.count
	if now-h.lastWindowAt < 3*HeatWindow {
		most = max(most, h.lastCount)
	}
	return float64(most) > rate*HeatWindow.Seconds()
}

// Hot reports whether the range has more requests than splitting leaves a range, as one with a merchant's row has.
func (h *Heat) Hot(now time.Duration, limit int) bool { return h.exceeds(now, float64(limit)) }

// Warm reports whether the range is too busy to merge.
func (h *Heat) Warm(limit int) bool {
	return int(h.count) > limit*int(HeatWindow/time.Second)/coldShare
}

// Rate returns the recent requests a second. It is zero until the range has been observed for a window.
func (h *Heat) Rate(now time.Duration) float64 {
	observed := now - h.lastWindowAt
	if observed < HeatWindow {
		return 0
	}
	return float64(h.lastCount+h.count) / observed.Seconds()
}

// Sample adds a request that Count has asked for, and reports whether the sample is now ready for SplitKeys.
func (h *Heat) Sample(r Request) bool {
	h.sample.requests = append(h.sample.requests, r)
	return h.sample.full()
}

// SplitKeys returns the keys, in order, at which new ranges should start. There are none until a sample is ready.
func (h *Heat) SplitKeys(now time.Duration, limit int, hasHome bool) []base.Key {
	s := h.sample
	if s == nil || !s.full() {
		return nil
	}
	h.sample = nil
	h.restUntil = now + HeatWindow
	load := 0.0
	if h.exceeds(now, float64(limit)) {
		load = float64(s.seen) / max(now-s.startedAt, samplingTime/2).Seconds() / float64(limit)
	}
	return splitKeys(s.requests, load, !hasHome)
}

// sample is an even selection of a range's requests.
type sample struct {
	requests  []Request // in the order of their coming
	startedAt time.Duration
	seen      int // requests since then, taken or not
	lastTaken int // the value of seen at the last that was taken
}

func (s *sample) full() bool { return len(s.requests) == sampleSize }
