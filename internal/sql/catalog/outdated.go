package catalog

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/base/exprversion"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/types/datetime"
)

// A table's row in the catalog names the version of expressions that wrote it. That is the one in force (rules.go),
// except after the restore of an old backup, or an upgrade from a build before 0.1.0. Whoever reads a row of another
// version marks, in its own copy, all that rests on an expression whose results may differ:
//
//   - An index is Stale, so that no query reads it, and no write relies on it, until it has been rebuilt.
//   - A generated column is Outdated, until its values have been compared, and those renewed that we had made wrong.
//   - A CHECK is Doubted, and so is a partition or a table with a domain, until it has been compared with the rows.
//
// Every node finds the same marks, so that takes no transaction, and there is no moment before it: not after an upgrade,
// and not after a restore. The next change of the table stores the marks that are left, under the version in force.

// differences reports whether an expression over a table may have other results by one version than by another.
type differences func(of *Table, text string) bool

func (s *Snapshot) between(writer, reader exprversion.Version) differences {
	namesZone := datetime.MayNameZone
	if writer == exprversion.Previous && reader == exprversion.Current {
		namesZone = datetime.MayNameChangedZone
	}
	return func(of *Table, text string) bool {
		switch {
		case text == "" || writer == reader:
			return false
		case writer.Revision == reader.Revision && writer.Unicode == reader.Unicode:
			return s.mayUseZone(text, namesZone)
		}
		return !s.isUnchangedBetween(writer, reader, text) && !(plainForms{s, of, writer}).include(text)
	}
}

func (differs differences) inKeys(of *Table, keys []IndexKey) bool {
	return slices.ContainsFunc(keys, func(key IndexKey) bool { return differs(of, key.Expr) })
}

func (differs differences) inIndex(of *Table, x *Index) bool {
	return differs(of, x.Where) || differs.inKeys(of, x.Keys)
}

// mayUseZone reports whether an expression has a string that namesZone, takes a zone from a row, or calls a routine.
func (s *Snapshot) mayUseZone(text string, namesZone func(string) bool) bool {
	statements, err := parse.Statements("SELECT " + text)
	if err != nil || len(s.WithCallees(text)) > 1 {
		return true
	}
	may := false
	parse.Each(statements[0].Node, func(c *pg.A_Const) { may = may || namesZone(c.GetSval().GetSval()) })
	parse.Each(statements[0].Node, func(call *pg.FuncCall) {
		at, ok := zoneArguments[builtInName(call.Funcname)]
		if !ok || at >= len(call.Args) {
			return
		}
		zone := call.Args[at]
		if castOf(zone) != nil {
			zone = zone.GetTypeCast().Arg
		}
		may = may || zone.GetAConst() == nil
	})
	return may
}

// zoneArguments has the position of the zone, for each function that may be given one.
var zoneArguments = map[string]int{"timezone": 0, "date_trunc": 2, "make_timestamptz": 6}

// outdate marks what a version that is not in force has stored for a table.
func (s *Snapshot) outdate(t *Table, writer exprversion.Version) {
	if t.Kind != Stored {
		return
	}
	differs := s.between(writer, s.Rules().Version())
	s.doubtResults(t, differs)
	if t.Partitioning != nil { // it has no entries of its own
		return
	}
	for _, index := range t.Indexes {
		// The values of an Outdated column may be about to become duplicates.
		mayCollide := (index.Unique || index.Deferrable) && t.IsAnyOutdated(index.Uses)
		changed := differs.inIndex(t, index) || hasLostRules(index)
		if changed {
			index.Expressions = exprversion.Version{}
			index.Outdated = true
			index.Filled = false
		}
		if mayCollide || changed {
			index.Stale = true
			index.Unmendable = false
		}
	}
}

// hasLostRules reports whether an index has stayed under a version that this binary no longer has.
func hasLostRules(x *Index) bool {
	return x.Expressions != exprversion.Version{} && x.Expressions != exprversion.RulesFor(x.Expressions).Version()
}

// doubtResults marks all but the indexes, and reports whether any result may differ.
func (s *Snapshot) doubtResults(t *Table, differs differences) (found bool) {
	for _, c := range t.Checks {
		if !differs(t, c.Expr) {
			continue
		}
		found = true
		if !c.NotValid {
			c.NotValid = true
			c.Doubted = true
			c.Outdated = true
		}
	}
	if t.Partitioning != nil { // it has no rows of its own
		return found || differs.inKeys(t, t.Partitioning.Keys)
	}
	isDoubted := slices.ContainsFunc(s.Ancestors(t), func(parent *Table) bool {
		return differs.inKeys(parent, parent.Partitioning.Keys)
	})
	for _, c := range t.Columns {
		if differs(t, c.Generated) {
			c.Outdated = true
			found = true
		}
		for domain := s.Domain(c.Domain); domain != nil; domain = s.Domain(domain.Columns[0].Domain) {
			isDoubted = isDoubted || slices.ContainsFunc(domain.Checks, func(c *Check) bool { return differs(domain, c.Expr) })
		}
	}
	t.Doubted = t.Doubted || isDoubted
	return found || isDoubted
}

// IsAnyOutdated reports whether one of some columns is Outdated.
func (t *Table) IsAnyOutdated(columns []row.Column) bool {
	return slices.ContainsFunc(t.Columns, func(c *Column) bool { return c.Outdated && slices.Contains(columns, c.ID) })
}

// HasOutdatedColumns reports whether any column is Outdated.
func (t *Table) HasOutdatedColumns() bool {
	return slices.ContainsFunc(t.Columns, func(c *Column) bool { return c.Outdated })
}
