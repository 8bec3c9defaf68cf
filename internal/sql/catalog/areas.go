package catalog

import (
	"context"
	"slices"

	"regionfast/internal/kv"
)

// Spaces and index numbers come from counters, and a rollback gives them back. That is safe only for keys which nothing
// but the transaction itself has written. A load into a group commits its rows in the group's area, which the transaction
// may only just have counted out. So the counters are first committed, and the area is never given out again.

// withCountersPast returns a snapshot that never gives an area to a new table or index. That is the same one if it would
// not anyway.
func (s *Snapshot) withCountersPast(area Area) *Snapshot {
	if area.Space >= s.counters.NextSpace {
		return s.withNextSpace(area.Space + 1)
	}
	for _, object := range s.all() {
		if t, ok := object.(*Table); ok && t.Kind == Stored && t.Space == area.Space && t.LastIndex < area.Number {
			t = t.Clone()
			t.LastIndex = area.Number
			return s.With(t)
		}
	}
	return s
}

// reserveAreas makes sure that no later table or index gets one of some areas, however the pin's transaction ends. The
// pin must be Locked.
func (p *Pin) reserveAreas(ctx context.Context, areas []Area) error {
	next := p.cached.Snapshot
	for _, area := range areas {
		next = next.withCountersPast(area)
		if !slices.Contains(p.reserved, area) {
			p.reserved = append(p.reserved, area)
		}
	}
	if next == p.cached.Snapshot {
		return nil
	}
	return p.Announce(ctx, next)
}

// reserveLeftovers reserves the areas in which release 5e2a1ea6 has left the rows of loads without doing so. They may
// have come with a data folder or with a backup. It looks once, before the node's first change of the catalog.
func (p *Pin) reserveLeftovers(ctx context.Context) error {
	if p.store.leftoversReserved.Load() || p.cached.Untouched() { // a backup may yet be restored
		return nil
	}
	areas, err := kv.View(p.store.db, func(txn kv.Txn) ([]Area, error) { return p.cached.leftovers(ctx, txn) })
	if err == nil {
		err = p.reserveAreas(ctx, areas)
	}
	p.store.leftoversReserved.Store(err == nil)
	return err
}

// leftovers returns the areas that have rows which are yet to be deleted, and the last of the UnbornKeys that has any.
func (s *Snapshot) leftovers(ctx context.Context, txn kv.Txn) (areas []Area, _ error) {
	var notes [][]byte
	loads, err := readLoads(ctx, txn)
	if err != nil {
		return nil, err
	}
	for _, load := range loads {
		for _, guest := range load.Guests {
			notes = append(notes, guest.Row)
		}
	}
	pairs, err := kv.ScanAll(ctx, txn, StrandedSpan)
	if err != nil {
		return nil, err
	}
	for _, pair := range pairs {
		notes = append(notes, pair.Row)
	}
	for _, row := range notes {
		var note stranded
		if err := decode(row, &note); err != nil {
			return nil, err
		}
		areas = append(areas, note.Area)
	}
	// A restore from the archive may have kept such rows, and lost their note.
	for rest := s.UnbornKeys(); !rest.Empty(); {
		if pairs, rest, err = txn.Scan(ctx, rest, 1, true); err != nil {
			return nil, err
		} else if len(pairs) > 0 {
			return append(areas, Area{Space: leadingNumber(pairs[0].Key)}), nil
		}
	}
	return areas, nil
}
