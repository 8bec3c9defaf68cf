package catalog

import (
	"slices"

	"regionfast/internal/base/exprversion"
)

// The catalog says by which version of expressions all nodes evaluate, so every transaction agrees with the results that
// it finds stored. When a release has a new version, its nodes go on by the former rules until the upgrade is finalized.
// Then they make the change in two steps, while writes go on:
//
//	             finalize                                    the switch
//	in force     former rules ------------------------------>|latest rules ---------->
//	an index     read, written and enforced ---------------->|
//	its copy        |built and written by the latest rules ->|is the index ---------->
//	a CHECK, a generated column or a partition key           |compared with the rows
//
//  1. Each index whose entries may differ gets a copy, as for REINDEX. That stays Building, and is marked Filled.
//  2. One transaction puts the latest rules in force, and gives each index the entries of its copy.
//
// Rows may keep a copy from being built, as when two become duplicates. The index is then Unmendable, and stays under the
// former rules until a REINDEX succeeds. It goes on enforcing uniqueness, but after the switch no query reads it.

// Rules returns those that are in force.
func (s *Snapshot) Rules() exprversion.Rules { return exprversion.RulesFor(s.counters.Expressions) }

// RulesOf returns those by which an index's entries are computed.
func (s *Snapshot) RulesOf(x *Index) exprversion.Rules {
	if x.Expressions == (exprversion.Version{}) {
		return s.Rules()
	}
	return exprversion.RulesFor(x.Expressions)
}

// UsesFormerRules reports whether those are in force for a catalog that is not Untouched, or compute any index.
func (s *Snapshot) UsesFormerRules() bool {
	isFormer := func(x *Index) bool { return s.RulesOf(x) == exprversion.Former }
	return !s.Untouched() && (s.Rules() == exprversion.Former ||
		slices.ContainsFunc(All[*Table](s), func(t *Table) bool { return slices.ContainsFunc(t.Indexes, isFormer) }))
}

// BeginWithLatestRules is for a cluster that has no release to go back to. It matters only while the catalog is
// Untouched, since a stored one names its rules.
func (s *Store) BeginWithLatestRules() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if current := s.Current(); current.Untouched() && current.Rules() == exprversion.Former {
		first := initial()
		first.counters.Expressions = exprversion.Current
		s.current.Store(newCached(first, current.ReadAt))
	}
}

// differsByRules returns the differences between the former rules and the latest.
func (s *Snapshot) differsByRules() differences {
	return s.between(exprversion.Previous, exprversion.Current)
}

// NeedsCopy reports whether one of a table's indexes may have other entries by the latest rules.
func (s *Snapshot) NeedsCopy(t *Table, x *Index) bool {
	return t.Partitioning == nil && s.RulesOf(x) == exprversion.Former && s.differsByRules().inIndex(t, x)
}

// IsLatestCopy reports whether the nodes are building an index to bring another to the latest rules.
func (x *Index) IsLatestCopy() bool {
	return x.Replaces != 0 && (x.Mends || x.Expressions == exprversion.Current)
}

// LatestCopyOf returns the copy that is to bring an index to the latest rules, or nil.
func (t *Table) LatestCopyOf(x *Index) *Index {
	for _, other := range t.Indexes {
		if other.Replaces == x.ID && other.Expressions == exprversion.Current {
			return other
		}
	}
	return nil
}

// IsReadyToSwitch reports whether every index that NeedsCopy has a Filled one, or cannot have any.
func (s *Snapshot) IsReadyToSwitch() bool {
	return !slices.ContainsFunc(All[*Table](s), func(t *Table) bool {
		return t.Withholding != nil || slices.ContainsFunc(t.Indexes, func(x *Index) bool {
			rebuilt := t.LatestCopyOf(x)
			return (rebuilt == nil || !rebuilt.Filled) && !x.Unmendable && s.NeedsCopy(t, x)
		})
	})
}

// WithLatestRules returns the catalog with those in force, and with the tables to be stored again under their version.
// It leaves out those to which the version makes no difference, since a table's past is closed when it is stored.
// Nobody may rely on it before WithSwitchedTables.
func (s *Snapshot) WithLatestRules() *Snapshot {
	next := s.copy()
	next.counters.Expressions = exprversion.Current
	for _, t := range All[*Table](s) {
		if t.Kind == Stored && !IsSystem(t) && s.restsOnRules(t) {
			next.add(t.Clone())
		}
	}
	return next
}

// restsOnRules is false only for a table in which outdate finds nothing to mark, whichever version has stored it.
// A domain may get another CHECK without a change of the table.
func (s *Snapshot) restsOnRules(t *Table) bool {
	computes := func(c *Column) bool { return c.Generated != "" || s.Domain(c.Domain) != nil }
	return slices.ContainsFunc(t.Indexes, (*Index).HasExpression) || slices.ContainsFunc(t.Columns, computes) ||
		s.doubtResults(t.Clone(), s.differsByRules()) ||
		s.doubtResults(t.Clone(), s.between(exprversion.Unnumbered, exprversion.Current))
}

// WithSwitchedTables changes those tables of a catalog WithLatestRules that have results which may differ.
func (s *Snapshot) WithSwitchedTables() *Snapshot {
	differs := s.differsByRules()
	next := s.copy()
	for _, was := range All[*Table](s) {
		if was.Kind != Stored || IsSystem(was) {
			continue
		}
		t := was.Clone()
		changed := s.doubtResults(t, differs)
		for _, x := range t.Indexes {
			if x.Expressions == exprversion.Current {
				x.Expressions = exprversion.Version{}
				changed = true
			} else if x.Expressions == (exprversion.Version{}) && t.Partitioning == nil && differs.inIndex(t, x) {
				x.Expressions = exprversion.Previous
				changed = true
			}
		}
		for _, x := range slices.Clone(t.Indexes) {
			if x.Filled {
				t.HandOverEntries(x)
			}
		}
		if changed {
			next.add(t.Clone()) // which finds the keys of the indexes again
		}
	}
	return next
}

// HandOverEntries removes the complete copy of an index, which gets its entries. It does not if it has been dropped, has
// become the primary key, or has got newer entries.
func (t *Table) HandOverEntries(rebuilt *Index) {
	t.Indexes = slices.DeleteFunc(t.Indexes, func(x *Index) bool {
		isOvertaken := x.Replaces == rebuilt.Replaces && x.ID < rebuilt.ID && x.Expressions == exprversion.Current
		return x == rebuilt || isOvertaken // by a REINDEX, which may follow a change of its routines
	})
	if index := t.Index(rebuilt.Replaces); index != nil && index != t.Primary && index.EntriesOf < rebuilt.ID {
		index.EntriesOf = rebuilt.ID
		index.Number = rebuilt.Number
		index.Machine = rebuilt.Machine
		index.Expressions = rebuilt.Expressions
		index.Origin = rebuilt.Origin
		index.Recorded = rebuilt.Recorded
		index.Outdated = index.Outdated || rebuilt.Outdated
		index.Stale = index.Stale || rebuilt.Stale
		index.Unmendable = index.Unmendable && index.Stale
	}
}
