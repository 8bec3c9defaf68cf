package directory

import (
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/base/prefetch"
)

// MostWarmed is how many keys Warm takes.
const MostWarmed = 8

// Warm asks the processor for what Find will read for some keys, and for their ranges' descriptors. Among 60,000 ranges
// each look-up waits for seven misses in a row. Here the keys take each step together, so their misses overlap.
func (m *Map) Warm(keys []base.Key) {
	f := m.flat.Load()
	if f == nil || len(f.stretches) == 0 {
		return
	}
	var places [MostWarmed]int
	f.warmStretches(keys, places[:len(keys)])
	slots := make([]*slot, 0, MostWarmed) // on the stack
	for _, place := range places[:len(keys)] {
		if s := f.stretches[place].slot; s != nil {
			prefetch.Value(s)
			slots = append(slots, s)
		}
	}
	for _, s := range slots {
		prefetch.Value(s.Load())
	}
	for _, s := range slots {
		prefetch.Value(s.Load().Descriptor)
	}
	for _, s := range slots {
		d := s.Load().Descriptor
		prefetch.String(d.Span.Start)
		prefetch.String(d.Span.End)
		prefetch.Slice(d.Replicas)
	}
}

// warmStretches sets the place of each key's stretch. It may be an earlier one, if bounds share the key's prefix.
func (f *flat) warmStretches(keys []base.Key, places []int) {
	var prefixes [MostWarmed]prefix
	for k, key := range keys {
		prefixes[k] = prefixOf(key)
	}
	for height, level := range slices.Backward(f.levels) {
		for k := range places {
			place := min(descend(level, places[k], prefixes[k]), len(level)-1)
			places[k] = place
			if height == 0 {
				prefetch.Value(&f.stretches[place])
			} else {
				prefetch.RoomFor(f.levels[height-1][place*fanOut:], fanOut)
			}
		}
	}
}
