package sql

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"regionfast/internal/kv"
)

func TestAWholeTransactionIsNotRunAgainForMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, db := open(t, threeRows)
		const slow = "UPDATE t SET v = v * 2 WHERE id = 2 AND pg_sleep(6) IS NOT NULL"
		db.FailCommits(kv.ErrConflict, kv.ErrConflict)
		c.expect(slow, "UPDATE 1")

		db.FailCommits(slices.Repeat([]error{kv.ErrConflict}, maxAttempts)...)
		began := time.Now()
		c.expect(slow, "ERROR 40001")
		if took := time.Since(began); took > 35*time.Second {
			t.Errorf("the client was told after %v", took)
		}
	})
}
