package sql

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
