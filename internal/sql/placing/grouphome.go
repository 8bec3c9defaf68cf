package placing

import (
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/sleep"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
	"regionfast/internal/sql/sqlerr"
)

// The tables of a group have the same homes. An operator who has asked for the group expects that, but one whose
// group was inferred from a foreign key may want each table somewhere else. So when set_home contradicts an earlier
// home, an inferred table that is still empty leaves its group. One that has rows stays, and the client is told.

// homeShowsWithin is how long a node takes to hear of a range's new home, at most.
const homeShowsWithin = 2 * time.Second

// setHomeOfRows is set_home for a span of a table's primary key.
func (p *Placer) setHomeOfRows(table *catalog.Table, span base.Span, region string) error {
	cluster := p.cluster
	group := p.pin.Snapshot().Unnoted().Group(table.Area())
	leavers := slices.DeleteFunc(group, func(t *catalog.Table) bool { return !t.Primary.Inferred })
	if len(leavers) == 0 {
		return cluster.SetHome(p.env.Context(), span, region)
	}
	if table.Primary.Inferred {
		leavers = []*catalog.Table{table}
	}
	ranges := cluster.Ranges()
	contradicts := slices.ContainsFunc(ranges, func(r kv.RangeStatus) bool {
		return r.Span.Overlaps(span) && r.Home != "" && r.Home != region
	})
	for i := 0; contradicts && i < len(leavers); i++ {
		separated, err := p.separate(leavers[i], ranges)
		if err != nil {
			return err
		}
		if separated == nil {
			const message = "the new home is that of every table in the group of %q"
			p.env.Notice(sqlerr.New(sqlerr.SuccessfulCompletion, message, leavers[i].Name).
				WithHint("See regionfast.table_groups. regionfast.place_apart() gives a table ranges of its own."))
		} else if separated.ID == table.ID {
			span = catalog.MoveSpan(span, table.Primary, separated.Primary)
		}
	}
	if err := cluster.SetHome(p.env.Context(), span, region); err != nil {
		return err
	}
	return p.awaitHome(span, region)
}

// awaitHome waits until this node's view of the ranges has a home, so that the next call can see if it contradicts it.
func (p *Placer) awaitHome(span base.Span, region string) error {
	behind := func(r kv.RangeStatus) bool { return r.Span.Overlaps(span) && r.Home != region }
	end := time.Now().Add(homeShowsWithin)
	for slices.ContainsFunc(p.cluster.Ranges(), behind) && time.Now().Before(end) {
		if err := sleep.For(p.env.Context(), 50*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}

// separate takes a table out of its group if it is empty, with a copy of the group's splits and homes, and returns
// it as it then is. Otherwise it returns nil.
func (p *Placer) separate(table *catalog.Table, ranges []kv.RangeStatus) (separated *catalog.Table, err error) {
	// A statement that uses tables, or calls a routine that may, could go on with the table's present keys.
	if p.env.MayUseTables() {
		return nil, nil
	}
	empty, err := p.env.Changer().Empty(table) // first, so that moving a home in a live table takes no lock on the catalog
	if err != nil || !empty {
		return nil, err
	}
	err = p.env.AsSchemaChange("a change of table groups", func() (err error) {
		separated, err = ddl.SeparateIfEmpty(p.env.Changer(), table.ID)
		return err
	})
	if err != nil || separated == nil {
		return nil, err
	}
	return separated, p.copyPlacement(table.Primary, separated.Primary, ranges)
}

// CopyPlacement gives the new keys of some tables the splits and homes that their present ones have.
func (p *Placer) CopyPlacement(present, moved []*catalog.Table) error {
	ranges := p.cluster.Ranges()
	defer p.Forget()
	for i, t := range present {
		to := append([]*catalog.Index{moved[i].Primary}, moved[i].Indexes...)
		for j, from := range append([]*catalog.Index{t.Primary}, t.Indexes...) {
			if from.Prefix() == to[j].Prefix() { // it stays in its group
				continue
			} else if err := p.copyPlacement(from, to[j], ranges); err != nil {
				return err
			}
			p.asked.splits = slices.DeleteFunc(p.asked.splits, func(key base.Key) bool { return key == to[j].Prefix() })
		}
	}
	if len(p.asked.splits) == 0 {
		return nil
	}
	return p.cluster.Split(p.env.Context(), p.asked.splits)
}

// copyPlacement gives an index the splits and homes that another has, or is to have when the statement ends.
func (p *Placer) copyPlacement(from, to *catalog.Index, ranges []kv.RangeStatus) error {
	type home struct {
		span   base.Span
		region string
	}
	var homes []home
	for _, key := range p.asked.splits {
		if from.Span().Contains(key) {
			p.asked.splits = append(p.asked.splits, catalog.MoveKey(key, from, to))
		}
	}
	for _, r := range ranges {
		if !r.Span.Overlaps(from.Span()) {
			continue
		}
		span := catalog.MoveSpan(r.Span.Intersect(from.Span()), from, to)
		if r.Pinned {
			p.asked.splits = append(p.asked.splits, span.Start)
		}
		if last := len(homes) - 1; last >= 0 && homes[last].region == r.Home {
			homes[last].span.End = span.End
		} else {
			homes = append(homes, home{span, r.Home})
		}
	}
	for _, h := range homes {
		if h.region == "" {
			continue
		}
		if err := p.cluster.SetHome(p.env.Context(), h.span, h.region); err != nil {
			return err
		}
	}
	return nil
}
