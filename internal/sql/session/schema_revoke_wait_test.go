package session

import (
	"testing"
	"time"

	"regionfast/internal/check/faketime"
)

func TestOnlyARevokeEndsATemporaryTablesTurnEarly(t *testing.T) {
	for _, c := range []struct {
		holder, change string
		isEarly        bool
	}{
		{"guest", "REVOKE TRUNCATE ON staging FROM guest", true},
		{"guest", "REVOKE CREATE ON SCHEMA public FROM app", true},
		{"guest", "CREATE TABLE mine ()", false},
		{"app", "REVOKE TRUNCATE ON staging FROM guest", false},
	} {
		faketime.Test(t, func(t *testing.T) {
			admin, _ := open(t, owners)
			holdTurn(t, admin.engine, c.holder, "BEGIN; CREATE TEMP TABLE t ()")
			began := time.Now()
			admin.must(c.change)
			if took := time.Since(began); took < maxBorrowedTurn/2 != c.isEarly {
				t.Errorf("%+v took %v", c, took)
			}
		})
	}
}

func TestARoleThatOwnsNothingDelaysARevokeByUnderASecond(t *testing.T) {
	for _, hold := range []string{"BEGIN; CREATE TEMP TABLE t ()", "CREATE TEMP TABLE t (); SELECT pg_sleep(40)"} {
		faketime.Test(t, func(t *testing.T) {
			admin, _ := open(t, owners)
			holdTurn(t, admin.engine, "guest", hold)
			began := time.Now()
			admin.must("REVOKE CREATE ON SCHEMA public FROM app")
			if took := time.Since(began); took >= time.Second {
				t.Errorf("it took %v behind %s", took, hold)
			}
		})
	}
}

func TestARoleCannotHoldUpTheLossOfItsOwnRights(t *testing.T) {
	for change, isOwn := range map[string]bool{
		"REVOKE CREATE ON SCHEMA public FROM other, app": true,
		"REVOKE TRUNCATE ON staging FROM guest":          true,
		"REVOKE ALL ON FUNCTION clear FROM PUBLIC":       true,
		"REVOKE guest FROM app":                          true,
		"ALTER ROLE app NOLOGIN":                         true,
		"ALTER ROLE app PASSWORD NULL":                   false,
		"REVOKE CREATE ON SCHEMA public FROM other":      false,
	} {
		for _, hold := range []string{"BEGIN; CREATE TEMP TABLE t ()", "CREATE TABLE t (); SELECT pg_sleep(40)"} {
			faketime.Test(t, func(t *testing.T) {
				admin, _ := open(t, owners, "GRANT guest TO app")
				holdTurn(t, admin.engine, "app", hold)
				began := time.Now()
				admin.must(change)
				if took := time.Since(began); took < time.Second != isOwn {
					t.Errorf("%s took %v behind %s", change, took, hold)
				}
			})
		}
	}
}

func TestAnotherRolesTemporaryTableHoldsUpNoRevoke(t *testing.T) {
	admin, _ := open(t, owners)
	connectAs(t, admin.engine, "guest").must("BEGIN", "CREATE TEMP TABLE scratch ()")
	admin.must("SET lock_timeout = 50")
	admin.expectKnownAnswer("KB28", "REVOKE CREATE ON SCHEMA public FROM app", "REVOKE", "ERROR 55P03")
}

func TestTwoOpenTransactionsEachMakeATemporaryTable(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		first, _ := open(t, "BEGIN", "CREATE TEMP TABLE scratch ()")
		second := connect(t, first.engine)
		second.must("SET lock_timeout = 50", "BEGIN")
		second.expectKnownAnswer("temporary-tables-take-turns", "CREATE TEMP TABLE scratch ()", "CREATE TABLE", "ERROR 55P03")
	})
}
