package sql

import (
	"errors"
	"strings"
	"testing"

	"regionfast/internal/check/knownbug"
	"regionfast/internal/sql/catalog"
)

func TestARowWithALostEnumLabelShowsNoNumber(t *testing.T) {
	c, db := open(t, "CREATE TYPE e AS ENUM ('a')", "CREATE TABLE t (id int PRIMARY KEY, e e)")
	c.lose(db, catalogKeys, "ALTER TYPE e ADD VALUE 'lost'", "INSERT INTO t VALUES (1, 'lost')")
	var symptom error
	if got := c.ask("SELECT e::text FROM t"); !strings.Contains(got, "ERROR") {
		symptom = errors.New("the label is shown as " + got)
	}
	knownbug.Expect(t, "new-recover-leaves-doubt", symptom)
}

func TestAForeignKeyIsNotValidOverOrphansAfterAnUnsafeRecovery(t *testing.T) {
	c, db := open(t, "CREATE TABLE parent (id int PRIMARY KEY)", "CREATE TABLE child (p int REFERENCES parent)")
	parent, _ := c.engine.catalog.Current().Relation(catalog.PublicSchema, "parent")
	c.lose(db, parent.Primary.Span(), "INSERT INTO parent VALUES (1); INSERT INTO child VALUES (1)")
	c.expect("SELECT count(*) FROM child WHERE p NOT IN (SELECT id FROM parent)", "1; SELECT 1")
	var symptom error
	if c.ask("SELECT convalidated FROM pg_constraint WHERE contype = 'f'") == "t; SELECT 1" {
		symptom = errors.New("the key is valid, and a row breaks it")
	}
	knownbug.Expect(t, "new-recover-leaves-doubt", symptom)
}
