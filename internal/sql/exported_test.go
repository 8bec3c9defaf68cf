package sql

import "testing"

func TestASchemaChangeWorksUnderAnExportedSnapshot(t *testing.T) {
	for change, tag := range map[string]string{"CREATE INDEX ON t (a)": "CREATE INDEX", "ALTER SEQUENCE s RESTART": "ALTER SEQUENCE"} {
		c, _ := open(t, "CREATE TABLE t AS SELECT 1 AS a; CREATE SEQUENCE s")
		c.must("BEGIN", "SELECT pg_export_snapshot()")
		c.expectKnownAnswer("SL16", change, tag, "ERROR 40001")
	}
}
