package notify

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// sortByCommit puts rows in the order in which a change feed would have them. Transactions that add to one row can
// commit at one timestamp, and then go by their ids. A read does not show those, so such a tie takes one more trip.
func (h *Hub) sortByCommit(ctx context.Context, found []committed) error {
	inOrder := func(a, b committed) int {
		return cmp.Or(a.version.Compare(b.version), cmp.Compare(serialOf(a.key), serialOf(b.key)))
	}
	slices.SortFunc(found, inOrder)
	tied := map[base.Key]*committed{}
	for i := 1; i < len(found); i++ {
		if a, b := &found[i-1], &found[i]; a.version == b.version {
			tied[a.key], tied[b.key] = a, b
		}
	}
	if len(tied) == 0 {
		return nil
	}
	query := kv.ChangeQuery{After: found[0].version.Time - 1, Through: found[len(found)-1].version.Time, Mode: kv.NewestChange}
	query.Spans = spansAround(slices.Sorted(maps.Keys(tied)))
	for len(query.Spans) > 0 {
		page, err := h.cluster.Changes(ctx, query)
		if err != nil {
			return err
		}
		for _, c := range page.Changes {
			if row := tied[c.Key]; row != nil {
				row.version = c.Version
			}
		}
		query.Spans = page.Rest
	}
	slices.SortFunc(found, inOrder)
	return nil
}

// spansAround returns one span for each shard's share of some sorted keys. All the members of a group are tied, and a query
// with a span for each of thousands could outlast its poll. The next poll would then have yet more.
func spansAround(keys []base.Key) (spans []base.Span) {
	for shard := range shards {
		n, _ := slices.BinarySearch(keys, keyAt(shard+1, 0))
		if n > 0 {
			spans = append(spans, base.Span{Start: keys[0], End: keys[n-1].Next()})
		}
		keys = keys[n:]
	}
	return spans
}
