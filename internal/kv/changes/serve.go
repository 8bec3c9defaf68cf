package changes

import (
	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/disk/mvcc"
	"regionfast/internal/kv"
)

// maxKeysVisited bounds the work for one reply, to some 200 ms. It runs beside the shards, and not in them.
const maxKeysVisited = 500_000

// gathering is a reply that is being filled.
type gathering struct {
	*message
	room   int // bytes
	keys   int // that may still be visited
	perKey int // the most bytes that the versions of one key may add
}

// answer reads the changes of the replicas that can vouch for their spans.
func (s *Service) answer(request *message) *message {
	reply := emptyReply(request)
	survey, err := s.cfg.Survey(s.life, request.query)
	if err != nil {
		return reply
	}
	room := min(s.cfg.Sizes.Page()/2, request.query.MaxBytes)
	g := gathering{message: reply, room: room, perKey: room, keys: maxKeysVisited}
	for _, part := range survey.Parts {
		if part.Status == Unresolved {
			continue
		}
		for _, span := range part.Span.Clip(request.query.Spans) {
			if part.Status == Collected {
				reply.collected = appendSpan(reply.collected, span)
			} else if !reply.more {
				g.read(span, part.History)
			}
		}
	}
	for _, history := range survey.Histories {
		assert.NoError(history.Close(), "reading changes")
	}
	return reply
}

// read adds the changes of a span, or of as much of its start as there is room for.
func (g *gathering) read(span base.Span, history *mvcc.History) {
	if history != nil {
		err := history.Keys(span, func(key base.Key, changed bool) bool {
			if g.keys == 0 || g.room <= 0 && len(g.changes) > 0 {
				span.End = key
				g.more = true
				return false
			}
			g.keys--
			if changed {
				assert.NoError(g.readKey(key, history), "reading changes")
			}
			return true
		})
		assert.NoError(err, "reading changes")
	}
	g.query.Spans = appendSpan(g.query.Spans, span)
}

func (g *gathering) readKey(key base.Key, history *mvcc.History) error {
	if g.query.Mode == kv.NewestChange {
		row, version, err := history.Newest(key)
		if version.Time != 0 {
			g.add(kv.Change{Key: key, Version: version, Row: row})
		}
		return err
	}
	// A hot row can have more versions than any reply holds. The reply then ends at an earlier time.
	allowance := g.perKey
	var last base.Timestamp
	return history.Versions(key, func(version mvcc.Version, previous []byte) bool {
		if allowance < 0 && version.Time > kv.CeilTick(last) {
			g.query.Through = min(g.query.Through, kv.FloorTick(version.Time-1))
			return false
		}
		change := kv.Change{Key: key, Version: version.Version, Row: version.Row}
		if g.query.Mode == kv.EveryChangeWithPrevious {
			change.Previous = previous
			change.Trail = kv.Trail(version.Trail)
		}
		g.add(change)
		allowance -= change.Size()
		last = version.Time
		return true
	})
}

func (g *gathering) add(change kv.Change) {
	g.changes = append(g.changes, change)
	g.room -= change.Size()
}

// appendSpan appends a span that is above the others, and joins it to the last if they touch.
func appendSpan(spans []base.Span, span base.Span) []base.Span {
	if span.Empty() {
		return spans
	}
	if last := len(spans) - 1; last >= 0 && spans[last].End == span.Start {
		spans[last].End = span.End
		return spans
	}
	return append(spans, span)
}
