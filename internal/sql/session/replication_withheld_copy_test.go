package session

import (
	"fmt"
	"strings"
	"testing"

	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

func TestACopyDoesNotReplaceARowThatAnUndonePartHasDeleted(t *testing.T) {
	c, db := open(t, shieldedLedger...)
	c.applyParts(t, "DELETE FROM a")
	c.markLedger(t, func(table *catalog.Table, _ catalog.ID) {
		now, _ := kv.Now(t.Context(), db)
		table.Withholding.Undoing = &catalog.Undoing{Since: table.WithheldSince(), Until: now}
	})
	c.engine.loadSizes.blocksFrom = 1
	var data strings.Builder
	for id := 18; id < 60; id++ {
		fmt.Fprintf(&data, "%d\t%[1]d\t0\n", id)
	}
	if got := c.copyIn("COPY a FROM STDIN", data.String()); !strings.Contains(got, "ERROR 23505") {
		t.Errorf("a COPY of a committed key gave %s", got)
	}
}
