package subscription

import (
	"fmt"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
)

// checksOfDeferrableKeys returns statements that fail if the parts of a transaction have left a duplicate under a
// deferrable constraint. No part checks those, since a later one may mend them.
func (w *worker) checksOfDeferrableKeys() (checks []Statement) {
	in := w.scope().Snapshot
	for _, t := range withheldBy(w.meta.ID, in) {
		for _, index := range indexesOf(t) {
			if index.Deferrable {
				checks = append(checks, checkOfKey(in, t, index))
			}
		}
	}
	return checks
}

func checkOfKey(in *catalog.Snapshot, t *catalog.Table, index *catalog.Index) Statement {
	name := tableName{catalog.Get[*catalog.Schema](in, t.Parent).Name, t.Name}
	columns := list(index.Keys, func(key catalog.IndexKey) string { return quotedName(t.Column(key.Column)) })
	return Statement{
		SQL: fmt.Sprintf("SELECT 1 FROM %s WHERE num_nulls(%[2]s) = 0 OR %[3]t GROUP BY %[2]s HAVING count(*) > 1 LIMIT 1",
			name.quoted(), columns, index.NullsNotDistinct),
		Table:    t.ID,
		IfAnyRow: sqlerr.New(sqlerr.UniqueViolation, "duplicate key value violates unique constraint %q", index.Name),
	}
}
