package session

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"regionfast/internal/check/faketime"
	"regionfast/internal/kv/memkv"
)

// These tests are about how loads wait for the turn to change the catalog, and how others wait for them.

func TestALoadWaitsForTheCatalogsLockAsASchemaChangeDoes(t *testing.T) {
	for load, want := range map[string]string{"CREATE INDEX ON t (v)": "CREATE INDEX", "COPY u FROM STDIN": "COPY 200"} {
		faketime.Test(t, func(t *testing.T) {
			_, db := open(t, fmt.Sprintf(tablesAtRest, 30), "CREATE USER guest; CREATE TABLE u (id int, a int, v int)")
			db.Advance(restsAfter + time.Second)
			c, _ := loader(t, db)
			holdTurn(t, c.engine, "guest", "BEGIN; CREATE TEMP TABLE scratch ()")
			c.out.copyIn = lines(1, 200)
			c.must("SET statement_timeout = '1min'", "SET lock_timeout = '1s'")
			c.expect(load, "ERROR 55P03")
			c.must("RESET lock_timeout")
			c.expect(load, want)
		})
	}
}

func TestALargeInsertHoldsUpNoSchemaChangeBeforeItsEnd(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		other, db := open(t, "CREATE TABLE t (id int PRIMARY KEY)", "SET lock_timeout = '1s'")
		c, hook := loader(t, db)
		var done atomic.Bool
		hook.commit = func(really func() error) error {
			if !done.Swap(true) {
				other.expect("CREATE TABLE another ()", "CREATE TABLE")
			}
			return really()
		}
		c.must("BEGIN")
		c.expect("INSERT INTO t SELECT generate_series(1, 200)", "INSERT 0 200")
		c.expect("COMMIT", "COMMIT")
		if !done.Load() {
			t.Error("the INSERT was no load")
		}
	})
}

func TestAnIdleTruncationOfAnEmptyTableHoldsUpChangesOnlyForAWhile(t *testing.T) {
	for _, waiter := range []string{"admin", "owner"} {
		faketime.Test(t, func(t *testing.T) {
			admin, _ := loader(t, memkv.New())
			admin.must(`CREATE USER app; CREATE USER owner; CREATE TABLE accounts (id int PRIMARY KEY);
				CREATE TABLE staged (account int REFERENCES accounts); GRANT TRUNCATE ON staged TO app;
				ALTER TABLE accounts OWNER TO owner`)
			connectAs(t, admin.engine, "app").must("BEGIN", "TRUNCATE staged")
			c := connectAs(t, admin.engine, waiter)
			c.must("SET statement_timeout = '30s'")
			c.expect("ALTER TABLE accounts ADD note text", "ALTER TABLE")
		})
	}
}
