package catalog

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// Replayed is a catalog that is built from its rows, for those who follow the past: a change feed, or a restore.
// It is immutable.
type Replayed struct {
	*Snapshot
	rows map[base.Key]kv.Pair
}

// ReplaySpans hold the rows that a Replayed is built from.
var ReplaySpans = []base.Span{base.Prefix(objectPrefix), base.Point(versionKey)}

// NewReplayed returns the catalog of a cluster that has never changed its own.
func NewReplayed() *Replayed { return &Replayed{initial(), map[base.Key]kv.Pair{}} }

// ReadForReplay returns the catalog at a transaction's snapshot.
func ReadForReplay(ctx context.Context, txn kv.Txn) (*Replayed, error) {
	version, objects, err := read(ctx, txn, true)
	if err != nil {
		return nil, err
	}
	var changes []kv.Change
	for _, pair := range append(objects, version) {
		changes = append(changes, kv.Change{Key: pair.Key, Version: base.Version{Time: pair.Written}, Row: pair.Row})
	}
	return NewReplayed().Apply(changes)
}

// Apply returns the catalog after some whole commits, in their order. If none has written it, that is the same one.
func (r *Replayed) Apply(changes []kv.Change) (_ *Replayed, err error) {
	var rows map[base.Key]kv.Pair
	for i := range changes {
		c := &changes[i]
		if !ReplaySpans[0].Contains(c.Key) && c.Key != versionKey {
			continue
		}
		if rows == nil {
			rows = maps.Clone(r.rows)
		}
		rows[c.Key] = kv.Pair{Key: c.Key, Row: c.Row, Written: c.Version.Time}
		if c.Row == nil {
			delete(rows, c.Key)
		}
	}
	if rows[versionKey].Row == nil {
		return r, nil
	}
	var objects []kv.Pair
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		if key != versionKey {
			objects = append(objects, rows[key])
		}
	}
	next := &Replayed{rows: rows}
	next.Snapshot, err = build(r.Snapshot, rows[versionKey], objects)
	return next, err
}

// Precedes reports whether a committed catalog is older than another.
func (s *Snapshot) Precedes(other *Snapshot) bool { return s.counters.Changes < other.counters.Changes }

// Garbage returns the spans of all the tables and indexes that have been dropped, in order.
func (r *Replayed) Garbage() []base.Span {
	_, garbage := Difference(initial(), r.Snapshot)
	for _, t := range All[*Table](r.Snapshot) {
		if t.Kind != Stored || IsSystem(t) {
			continue
		}
		for first, last := range unused(firstLoadedIndex, firstLoadedIndex+r.counters.NextSpace, t.storedNumbers()) {
			garbage = append(garbage, base.Span{Start: Area{t.Space, first}.Span().Start, End: Area{t.Space, last}.Span().End})
		}
	}
	slices.SortFunc(garbage, func(a, b base.Span) int { return cmp.Compare(a.Start, b.Start) })
	return garbage
}

// UnbornKeys returns the keys that are kept for the tables to come. Only an unfinished restore writes rows there.
func (s *Snapshot) UnbornKeys() base.Span {
	return base.Span{Start: (&Table{Space: s.counters.NextSpace}).Span().Start, End: AuditLog.Span().Start}
}

// Bounds returns the keys at which the tables begin and end, in order.
func (r *Replayed) Bounds() []base.Key {
	bounds, _ := Difference(initial(), r.Snapshot)
	return bounds
}
