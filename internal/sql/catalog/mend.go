package catalog

import (
	"context"
	"errors"
	"iter"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/retention"
	"regionfast/internal/sql/sqlerr"
)

// After an unsafe recovery each range carries on from a moment of its own. The catalog may then have forgotten tables,
// indexes and columns whose keys and fields are still there, and an index may disagree with its table. So before any
// new transaction goes by the catalog, one transaction mends it:
//
//   - Every counter leaps past all that may have been given out and forgotten.
//   - Every table is marked as one whose rows may have fields of forgotten columns.
//   - Every secondary index is marked Stale, so that no query reads it, and no write relies on it, until it has been
//     rebuilt.
//   - Every table, constraint and sequence is marked Doubted, until it has been compared with the rows.
//   - No note is left that would have the keys of a table deleted, whose dropping the catalog has forgotten.
//
// Its commit also replaces the forgotten catalog in the nodes that still have that cached.

// counterLeap is far more schema changes than a surviving replica can have missed.
const counterLeap = 1 << 20

// WatchRecoveries has the store mend the catalog whenever the node hears of an unsafe recovery.
func (s *Store) WatchRecoveries(cluster kv.Cluster) {
	s.cluster = cluster
	s.mended.Store(new(retention.Heard))
}

func (s *Store) heard() retention.Heard {
	if s.cluster == nil {
		return retention.Heard{}
	}
	return retention.HeardOf(s.cluster)
}

// Mend makes sure that the catalog has been mended for every unsafe recovery that the node has heard of. Nearly always
// that takes no trip.
func (s *Store) Mend(ctx context.Context) error {
	if s.cluster == nil || retention.HeardOf(s.cluster) == *s.mended.Load() {
		return nil
	}
	select {
	case s.mending <- struct{}{}:
		defer func() { <-s.mending }()
	case <-ctx.Done():
		return ctx.Err()
	}
	heard := retention.HeardOf(s.cluster)
	if heard == *s.mended.Load() {
		return nil
	}
	const maxTries = 4 // the clean-up after an earlier schema change may commit meanwhile
	err := s.mend(ctx, heard)
	for try := 1; try < maxTries && errors.Is(err, kv.ErrConflict); try++ {
		err = s.mend(ctx, heard)
	}
	if err != nil {
		return err
	}
	if _, err := s.Reload(ctx); err != nil {
		return err
	}
	s.mended.Store(new(heard))
	return nil
}

func (s *Store) mend(ctx context.Context, heard retention.Heard) error {
	txn := s.db.Begin(kv.Options{Guard: s.lease.Change(&kv.Footprint{All: true})})
	defer txn.Rollback()
	var done retention.Mended
	err := txn.Statement(ctx, func() (err error) {
		ops := []kv.Op{{Kind: kv.Lock, Key: retention.RecoveryKey}}
		if err = txn.Do(ctx, ops); err == nil {
			done, err = retention.ParseMended(ops[0].Row)
		}
		return err
	})
	due := done.With(heard)
	if err != nil || due.Count() == done.Count() {
		return err
	}
	before := initial() // and not the cache, which may be of the lost history
	version, pairs, err := read(ctx, txn, true)
	if err == nil && version.Row != nil {
		before, err = build(before, version, pairs)
	}
	if err != nil {
		return err
	}
	// An earlier mending may have been lost too.
	leap := counterLeap * uint32(due.Count()-done.Count())
	if heard.Waiver != 0 { // the next mending may not know of this one, and must not land on the same numbers
		leap += counterLeap/4 + uint32(heard.Waiver%(counterLeap/4))
	}
	after := before.mended(leap)
	if err := write(ctx, txn, before, after, func(_, _ *Table) bool { return false }); err != nil {
		return err
	}
	if err := spareKeys(ctx, txn, after); err != nil {
		return err
	}
	txn.Put(retention.RecoveryKey, due.Row())
	err = txn.Commit(ctx)
	if errors.Is(err, kv.ErrAmbiguous) { // of the caller's own transaction, nothing is in doubt
		return retention.ErrUnmended
	}
	return err
}

func (s *Snapshot) mended(leap uint32) *Snapshot {
	next := s.copy()
	next.counters.NextID += leap
	next.counters.NextSpace += leap
	next.counters.Changes += uint64(leap)
	for _, t := range All[*Table](s) {
		if t.Kind == Sequence && !t.Sequence.Cycle { // or else it repeats its values anyway
			t = t.Clone()
			t.Sequence.Doubted = true
			next.add(t)
		}
		if t.Kind != Stored || IsSystem(t) {
			continue
		}
		was := t
		t = t.Clone()
		if t.Withholding != nil {
			t.Withholding.Since = was.WithheldSince()
		}
		t.LastIndex += leap
		t.StrayFields = true
		for _, index := range t.Indexes {
			index.Stale = t.Partitioning == nil // or else it has no entries of its own
			index.Unmendable = false
		}
		t.doubt()
		next.add(t)
	}
	return next
}

func (t *Table) doubt() {
	t.Doubted = true
	for _, c := range t.Checks {
		c.Doubted = c.Doubted || !c.NotValid
		c.NotValid = true
		c.Outdated = false
	}
	for _, key := range t.ForeignKeys {
		key.Doubted = key.Doubted || !key.NotValid
		key.NotValid = true
	}
}

// spareKeys removes the notes that would have keys deleted which a catalog uses.
func spareKeys(ctx context.Context, txn kv.Txn, s *Snapshot) error {
	var used []base.Span
	strandings := map[base.Key]bool{}
	for _, t := range All[*Table](s) {
		if t.Kind != Stored {
			continue
		}
		for _, index := range t.storedIndexes() {
			used = append(used, index.Span())
		}
		strandings[strandedKey(t)] = true
	}
	notes, err := kv.ScanAll(ctx, txn, StrandedSpan)
	if err != nil {
		return err
	}
	for _, note := range notes {
		if strandings[note.Key] {
			txn.Put(note.Key, nil)
		}
	}
	return retention.Spare(ctx, txn, used)
}

// HasDoubts reports whether a table or a sequence has yet to be compared with the rows.
func (t *Table) HasDoubts() bool {
	return t.Doubted || t.Sequence != nil && t.Sequence.Doubted ||
		slices.ContainsFunc(t.Checks, func(c *Check) bool { return c.Doubted }) ||
		slices.ContainsFunc(t.ForeignKeys, func(key *ForeignKey) bool { return key.Doubted })
}

// DoubtLock returns the ID whose LockKey stands for the ending of a table's doubts. The table's own is LOCK TABLE's.
func DoubtLock(table ID) ID { return table | 1<<31 }

// NeverNull reports whether a query may rely on there being no NULL in a column, given by its position.
func (t *Table) NeverNull(i int) bool {
	return t.Columns[i].NotNull && (!t.Doubted || slices.Contains(t.Primary.Uses, t.Columns[i].ID))
}

// FilledBy returns the stored columns that a sequence belongs to, or whose default is its next value.
func (s *Snapshot) FilledBy(sequence *Table) iter.Seq2[*Table, *Column] {
	def := sequence.Sequence
	return func(yield func(*Table, *Column) bool) {
		for _, t := range All[*Table](s) {
			for _, c := range t.Columns {
				filled := c.Sequence == sequence.ID || def.OwnerTable == t.ID && def.OwnerColumn == c.ID ||
					c.Domain != 0 && s.Domain(c.Domain).Columns[0].Sequence == sequence.ID
				if filled && t.Kind == Stored && !t.IsMaterialized() && !yield(t, c) {
					return
				}
			}
		}
	}
}

// Leaps returns a number that rises with every mending, for whatever is not drawn from a counter.
func (s *Snapshot) Leaps() int64 { return int64(s.counters.Changes / counterLeap) }

// Valid reports whether an index is Complete, and whether its rows have let it be rebuilt, in every partition too.
func (s *Snapshot) Valid(t *Table, index *Index) bool {
	for _, part := range s.Partitions(t) {
		if own := part.CopyOf(index.ID); own == nil || !s.Valid(part, own) {
			return false
		}
	}
	return !index.Building && !index.Unmendable
}

// Enforceable returns why a write cannot go by the index's entries to find a duplicate or a parent, or nil. ErrClosed
// has the write wait for the rebuilding.
func (x *Index) Enforceable() error {
	switch {
	case !x.Stale || x.Building:
		return nil
	case x.Unmendable:
		return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState,
			"index %q could not be rebuilt after an upgrade or an unsafe recovery, and this write needs it", x.Name).
			WithHint("Run REINDEX INDEX, and mend what it complains of.")
	}
	return ErrClosed
}
