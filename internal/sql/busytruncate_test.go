package sql

import (
	"fmt"
	"testing"

	"regionfast/internal/kv/memkv"
)

func TestATruncateFinishesBesideSteadyInserts(t *testing.T) {
	truncateBesideInserts(t, "TRUNCATE log")
	truncateBesideInserts(t, "BEGIN", "TRUNCATE log", "COMMIT")
}

func truncateBesideInserts(t *testing.T, statements ...string) {
	db := memkv.New()
	writer := connect(t, newEngine(t, db, db))
	writer.must("CREATE TABLE log (id int PRIMARY KEY)")
	writer.must("INSERT INTO log VALUES (0)")
	c, m := meddled(t, db)
	m.mu.Lock()
	m.meddle = func() { writer.must(fmt.Sprintf("INSERT INTO log VALUES (%d)", m.calls)) }
	m.mu.Unlock()
	for i, statement := range statements {
		writer.must(fmt.Sprintf("INSERT INTO log VALUES (%d)", -1-i))
		c.must(statement)
	}
	m.mu.Lock()
	m.meddle = nil
	m.mu.Unlock()
	writer.must("INSERT INTO log VALUES (0)") // which would be a duplicate, had the row stayed
}
