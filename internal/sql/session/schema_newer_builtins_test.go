package session

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"

	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/types"
)

// 85308f66 stored these definitions without a schema, as it had neither the function nor the type.
func TestANewerBuiltInTakesNothingFromTheUsersOwn(t *testing.T) {
	_, db := open(t, `CREATE FUNCTION own_function() RETURNS bigint RETURN -7; CREATE DOMAIN own_type AS numeric(5, 1);
		CREATE TABLE t (id int, a text DEFAULT own_function(), b text DEFAULT '12'::own_type)`)
	c := upgraded(t, db, unnumbered, "own_function", "pg_current_xact_id", "own_type", "xid8")
	c.expect("INSERT INTO t VALUES (1) RETURNING a, b", "-7|12.0; INSERT 0 1")
	c.must("CREATE VIEW v AS SELECT pg_catalog.pg_current_xact_id()::text <> '-7' AS a, '12'::pg_catalog.xid8::text AS b")
	c.expect("TABLE v", "t|12; SELECT 1")
}

func TestAUsersOwnTakesNothingFromANewerBuiltIn(t *testing.T) {
	c, _ := open(t, "CREATE TABLE t (id int, a text DEFAULT pg_current_xact_id(), b text DEFAULT '12'::xid8)",
		"CREATE FUNCTION pg_current_xact_id() RETURNS bigint RETURN -7; CREATE DOMAIN xid8 AS numeric(5, 1)")
	c.expect("INSERT INTO t VALUES (1) RETURNING a <> '-7', b", "t|12; INSERT 0 1")
}

func TestEveryAddedBuiltInIsListedAsNewer(t *testing.T) {
	const released = "407862feab9de103"
	names := builtin.FunctionNames()
	for _, each := range types.All() {
		if each.Elem == nil {
			names = append(names, each.Name)
		}
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		return builtin.IsNewer(name) || strings.HasPrefix(name, "test_")
	})
	slices.Sort(names)
	if got := fmt.Sprintf("%.8x", sha256.Sum256(fmt.Append(nil, names))); got != released {
		t.Errorf("the built-in names have the digest %s; list each new one in builtin/newer.go", got)
	}
}
