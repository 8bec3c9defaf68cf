package session

import (
	"testing"
	"time"

	"regionfast/internal/check/faketime"
	"regionfast/internal/kv"
	"regionfast/internal/kv/retention"
)

func TestALongCheckOfAConstraintHoldsItsSnapshot(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		c, db := open(t, "CREATE TABLE t (v int); INSERT INTO t VALUES (1)",
			"CREATE FUNCTION slow(v int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(600); RETURN true; END'")
		held := func() bool {
			txn := db.Begin(kv.Options{})
			defer txn.Rollback()
			_, held, _ := retention.Oldest(t.Context(), txn)
			return held
		}
		answer := make(chan string)
		go func() { answer <- c.ask("ALTER TABLE t ADD CHECK (slow(v))") }()
		time.Sleep(4 * time.Minute)
		if !held() {
			t.Error("nothing keeps the versions that the check reads")
		}
		if got := <-answer; got != "ALTER TABLE" || held() {
			t.Errorf("the change gave %q, and history is held: %t", got, held())
		}
	})
}
