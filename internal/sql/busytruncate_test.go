package sql

import (
	"fmt"
	"testing"

	"regionfast/internal/kv/memkv"
)

func TestATruncateFinishesBesideSteadyInserts(t *testing.T) {
	db := memkv.New()
	writer := connect(t, newEngine(t, db, db))
	writer.must("CREATE TABLE log (id int PRIMARY KEY)")
	writer.must("INSERT INTO log VALUES (0)")
	c, m := meddled(t, db)
	m.mu.Lock()
	m.meddle = func() { writer.must(fmt.Sprintf("INSERT INTO log VALUES (%d)", m.calls)) }
	m.mu.Unlock()
	c.must("TRUNCATE log")
	m.mu.Lock()
	m.meddle = nil
	m.mu.Unlock()
	writer.must("INSERT INTO log VALUES (0)") // which would be a duplicate, had the row stayed
}
