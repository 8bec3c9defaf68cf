package catalog

import (
	"slices"

	"regionfast/internal/base/exprversion"
	"regionfast/internal/kv/row"
)

// A table's row in the catalog names the version of expressions that wrote it. Whoever reads a row of another version
// marks, in its own copy, all that rests on an expression whose results may differ:
//
//   - An index is Stale, so that no query reads it, and no write relies on it, until it has been rebuilt.
//   - A generated column is Outdated, until its values have been compared, and those renewed that we had made wrong.
//   - A CHECK is Doubted, and so is a partition or a table with a domain, until it has been compared with the rows.
//
// Every node finds the same marks, so that takes no transaction, and there is no moment before it: not after an upgrade,
// and not after a restore. The next change of the table stores the marks that are left, under this version.

// outdate marks what another version has stored for a table. above has the tables of which it is a partition.
func (s *Snapshot) outdate(t *Table, above []*Table, writer exprversion.Version) {
	if t.Kind != Stored {
		return
	}
	differs := func(of *Table, text string) bool {
		return text != "" && !s.isUnchangedSince(writer, text) && !(plainForms{s, of, writer}).include(text)
	}
	keysDiffer := func(of *Table, keys []IndexKey) bool {
		return slices.ContainsFunc(keys, func(key IndexKey) bool { return differs(of, key.Expr) })
	}
	for _, c := range t.Checks {
		if !c.NotValid && differs(t, c.Expr) {
			c.NotValid = true
			c.Doubted = true
			c.Outdated = true
		}
	}
	if t.Partitioning != nil { // it has no rows of its own
		return
	}
	for _, c := range t.Columns {
		c.Outdated = c.Outdated || differs(t, c.Generated)
		for domain := s.Domain(c.Domain); domain != nil; domain = s.Domain(domain.Columns[0].Domain) {
			t.Doubted = t.Doubted || slices.ContainsFunc(domain.Checks, func(c *Check) bool { return differs(domain, c.Expr) })
		}
	}
	for _, index := range t.Indexes {
		// The values of an Outdated column may be about to become duplicates.
		mayCollide := (index.Unique || index.Deferrable) && t.IsAnyOutdated(index.Uses)
		changed := differs(t, index.Where) || keysDiffer(t, index.Keys)
		index.Outdated = index.Outdated || changed
		if mayCollide || changed {
			index.Stale = true
			index.Unmendable = false
		}
	}
	for _, parent := range above {
		t.Doubted = t.Doubted || keysDiffer(parent, parent.Partitioning.Keys)
	}
}

// IsAnyOutdated reports whether one of some columns is Outdated.
func (t *Table) IsAnyOutdated(columns []row.Column) bool {
	return slices.ContainsFunc(t.Columns, func(c *Column) bool { return c.Outdated && slices.Contains(columns, c.ID) })
}

// HasOutdatedColumns reports whether any column is Outdated.
func (t *Table) HasOutdatedColumns() bool {
	return slices.ContainsFunc(t.Columns, func(c *Column) bool { return c.Outdated })
}
