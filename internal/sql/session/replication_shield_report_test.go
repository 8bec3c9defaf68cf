package session

import (
	"math/rand/v2"
	"strings"
	"testing"

	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

// An exported or imported snapshot cannot move. Nor can that of a report which has read a busy table.
func TestAReportReadsATableWhosePartsAreBeingUndone(t *testing.T) {
	reads := append([]string{
		"SELECT * FROM a WHERE id > # ORDER BY id LIMIT 2", "SELECT * FROM a WHERE name < # ORDER BY name DESC LIMIT 3",
		"SELECT * FROM e WHERE a IN (#, #, #, #) ORDER BY a DESC, i DESC LIMIT 1", "SELECT count(*), sum(n) FROM a WHERE id % 7 < #",
		wholeLedger,
	}, ledgerReads...)
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 1))
		c, db := open(t, shieldedLedger...)
		plain, _ := open(t, shieldedLedger...)
		var parts []string
		for range 80 {
			parts = append(parts, drawStatement(random, ledgerWrites))
		}
		c.applyParts(t, parts...)
		now, err := kv.Now(t.Context(), db)
		if err != nil {
			t.Fatal(err)
		}
		c.markLedger(t, func(table *catalog.Table, _ catalog.ID) {
			table.Withholding.Undoing = &catalog.Undoing{Since: table.WithheldSince(), Until: now}
		})
		for range seed {
			sql := drawStatement(random, ledgerWrites)
			c.expect(sql, plain.ask("%s", sql))
		}

		exporter, importer, outdated := connect(t, c.engine), connect(t, c.engine), connect(t, c.engine)
		exporter.must("BEGIN READ ONLY")
		name, _, _ := strings.Cut(exporter.ask("SELECT pg_export_snapshot()"), ";")
		importer.must("SET lock_timeout = '20s'", "BEGIN", "SET TRANSACTION SNAPSHOT '"+name+"'")
		outdated.must("BEGIN", "TABLE other")
		c.must("INSERT INTO other VALUES (1)")
		for range 30 {
			sql := drawStatement(random, reads)
			for i, report := range []conn{exporter, importer, outdated} {
				if got, want := report.ask("%s", sql), plain.ask("%s", sql); got != want {
					t.Fatalf("seed %d, report %d: %s gave %s, and not %s", seed, i, sql, got, want)
				}
			}
			c.ask("%s", drawStatement(random, ledgerWrites))
		}
	}
}
