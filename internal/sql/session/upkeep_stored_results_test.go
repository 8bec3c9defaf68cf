package session

import (
	"testing"

	"regionfast/internal/sql/catalog"
)

// The function is replaced to stand for a machine that computes another last digit.
func TestARowIsFoundWhereverAnotherMachineHasPutIt(t *testing.T) {
	const key = "CREATE OR REPLACE FUNCTION grown(x float8) RETURNS float8 IMMUTABLE LANGUAGE plpgsql AS "
	c, _ := open(t, key+"'BEGIN RETURN exp(x) - 1e-16; END'", "CREATE TABLE t (x float8) PARTITION BY RANGE (grown(x))",
		"CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (1); CREATE TABLE high PARTITION OF t FOR VALUES FROM (1) TO (9)",
		"INSERT INTO t VALUES (0)", key+"'BEGIN RETURN exp(x); END'")
	c.expect("SELECT tableoid::regclass FROM t WHERE grown(x) = 1", "low; SELECT 1")
}

func TestAnUpgradeChecksTheValuesOfADomainAgain(t *testing.T) {
	for value, staysDoubted := range map[string]bool{"'ab'": true, "'aa'": false} {
		_, db := open(t, "CREATE DOMAIN code AS text CHECK (btrim(VALUE) ~ '^a'); CREATE DOMAIN ours AS code",
			"CREATE TABLE t (c ours)", "INSERT INTO t VALUES ("+value+")")
		c := upgraded(t, db, unnumbered, "btrim", "reverse")
		c.settle()
		for _, table := range catalog.All[*catalog.Table](c.engine.catalog.Current().Snapshot) {
			if table.Name == "t" && table.Doubted != staysDoubted {
				t.Errorf("with %s, the table is doubted: %v", value, table.Doubted)
			}
		}
	}
}
