package backup

import (
	"context"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/catalog"
)

// placement is the splits and homes that users have asked for.
type placement struct {
	splits [][]byte
	homes  []Home
}

// placementIn returns those of the chain's backup, for the catalog of its moment. A load since the backup has given its
// table other keys, and has taken them along.
func (c *Chain) placementIn(ctx context.Context, now *catalog.Snapshot) (placement, error) {
	m := c.Manifests[0]
	p := placement{slices.Clone(m.Splits), slices.Clone(m.Homes)}
	if c.until <= m.At {
		return p, nil
	}
	backup := Chain{archive: c.archive, Manifests: c.Manifests}
	then, _, err := backup.readCatalog(ctx, Options{})
	if err != nil {
		return p, err
	}
	for _, was := range catalog.All[*catalog.Table](then.Snapshot) {
		t := catalog.Get[*catalog.Table](now, was.ID)
		if t == nil || t.LoadedSince(was) == nil {
			continue
		}
		isRetyped := func(id row.Column) bool { return t.Column(id) == nil || t.Column(id).TypeOID != was.Column(id).TypeOID }
		for _, from := range was.AllIndexes() {
			if to := t.Index(from.ID); to != nil && to.Prefix() != from.Prefix() && !slices.ContainsFunc(from.Uses, isRetyped) {
				p.add(m, from, to)
			}
		}
	}
	return p, nil
}

// add gives an index what a manifest has for another.
func (p *placement) add(m *Manifest, from, to *catalog.Index) {
	for _, key := range m.Splits {
		if from.Span().Contains(base.Key(key)) {
			p.splits = append(p.splits, []byte(catalog.MoveKey(base.Key(key), from, to)))
		}
	}
	for _, home := range m.Homes {
		if part := from.Span().Intersect(base.Span{Start: base.Key(home.Start), End: base.Key(home.End)}); !part.Empty() {
			moved := catalog.MoveSpan(part, from, to)
			p.homes = append(p.homes, Home{[]byte(moved.Start), []byte(moved.End), home.Region})
		}
	}
}
