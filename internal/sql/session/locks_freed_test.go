package session

import (
	"fmt"
	"testing"
)

// Each statement is run on a table whose index is unique, and on one whose index is not.
func TestWhatItCostsToHoldFreedKeys(t *testing.T) {
	const rows = maxFreedKeys + 1000
	c, db := open(t)
	for table, kind := range map[string]string{"held": "UNIQUE", "plain": ""} {
		c.must(fmt.Sprintf("CREATE TABLE %s (id int PRIMARY KEY, ref int); CREATE %s INDEX ON %[1]s (ref)", table, kind),
			fmt.Sprintf("INSERT INTO %s SELECT g, g FROM generate_series(1, %d) g", table, rows))
	}
	extra := func(statements ...string) (trips, locks int) {
		for table, sign := range map[string]int{"held": 1, "plain": -1} {
			c.must("BEGIN")
			spent := cost(db, func() {
				for _, statement := range statements {
					c.must("DELETE FROM " + table + statement)
				}
			})
			c.must("ROLLBACK")
			trips, locks = trips+sign*int(spent.Trips), locks+sign*int(spent.Locks)
		}
		return trips, locks
	}
	if trips, locks := extra(" WHERE id = 7"); trips != 1 || locks != 1 {
		t.Errorf("one key cost %d trips and %d locks", trips, locks)
	}
	if trips, locks := extra(" WHERE id <= 100"); trips != 0 || locks != 100 {
		t.Errorf("100 keys cost %d trips and %d locks", trips, locks)
	}
	if trips, locks := extra(" WHERE id <= 100", ""); trips > 3 || locks != maxFreedKeys {
		t.Errorf("all keys cost %d trips and %d locks", trips, locks)
	}
	for _, where := range []string{" WHERE id = 1", " WHERE id < 50"} {
		held := cost(db, func() { c.must("BEGIN; DELETE FROM held" + where + "; COMMIT") })
		plain := cost(db, func() { c.must("BEGIN; DELETE FROM plain" + where + "; COMMIT") })
		if held.Trips > plain.Trips || held.Locks > plain.Locks {
			t.Errorf("a whole DELETE%s cost %+v, and not %+v", where, held, plain)
		}
	}
}
