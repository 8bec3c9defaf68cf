package sql

import (
	"testing"

	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

// An exported snapshot cannot move. Nor can that of a report which has read a busy table.
func TestAReportReadsATableWhosePartsAreBeingUndone(t *testing.T) {
	c, db := open(t, shieldedLedger...)
	c.applyParts(t, "UPDATE a SET n = 99")
	now, err := kv.Now(t.Context(), db)
	if err != nil {
		t.Fatal(err)
	}
	c.markLedger(t, func(table *catalog.Table, _ catalog.ID) {
		table.Withholding.Undoing = &catalog.Undoing{Since: table.WithheldSince(), Until: now}
	})
	c.must("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY", "SELECT pg_export_snapshot()")
	c.expectKnownAnswer("TO2", "SELECT n FROM a WHERE id = 2", "2; SELECT 1", "ERROR 40001")
}
