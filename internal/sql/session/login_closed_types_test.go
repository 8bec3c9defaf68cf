package session

import (
	"strconv"
	"strings"
	"testing"

	"regionfast/internal/sql/types"
)

func TestAParameterCannotHaveATypeOfAnotherDatabase(t *testing.T) {
	admin, _ := open(t, "CREATE TYPE secret AS ENUM ('merger')", "CREATE DATABASE other")
	oid, err := strconv.Atoi(strings.TrimSuffix(admin.ask("SELECT 'secret'::regtype::oid"), "; SELECT 1"))
	if err != nil {
		t.Fatal(err)
	}
	labels := func() string {
		return admin.send(Request{Kind: Parse, SQL: "SELECT enum_range($1)", ParamOIDs: []types.OID{types.OID(oid)}}, Request{Kind: Sync})
	}
	if got := labels(); strings.Contains(got, "ERROR") {
		t.Errorf("in its own database: %s", got)
	}
	admin = connect(t, admin.engine)
	admin.database = admin.Scope().Database("other").ID
	if got := labels(); got != "ERROR 0A000" {
		t.Errorf("in another: %q", got)
	}
}
