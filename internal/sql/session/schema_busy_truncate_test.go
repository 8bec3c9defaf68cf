package session

import (
	"fmt"
	"testing"
	"time"

	"regionfast/internal/check/faketime"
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

// UA3. Time stands still here unless somebody sleeps, so only a pause of the job's own lets an insert in.
func TestATruncateDoesNotPauseAfterItsTransactionHasRead(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		db := memkv.New()
		e := newEngine(t, db, db)
		job, writer := connect(t, e), connect(t, e)
		job.must("CREATE TABLE inbox (id int PRIMARY KEY); CREATE TABLE archive (id int)")
		for i, read := range []string{"INSERT INTO archive SELECT id FROM inbox", "SELECT id FROM inbox FOR UPDATE"} {
			writer.must(fmt.Sprintf("INSERT INTO inbox VALUES (%d)", i))
			inserted := make(chan struct{})
			time.AfterFunc(20*time.Millisecond, func() {
				defer close(inserted)
				writer.must(fmt.Sprintf("INSERT INTO inbox VALUES (%d)", -1-i))
			})
			for _, statement := range []string{"BEGIN", read, "TRUNCATE inbox", "COMMIT"} {
				job.must(statement)
			}
			<-inserted
		}
	})
}

func TestATruncateThatFollowsOtherWorkFinishesBesideSteadyInserts(t *testing.T) {
	truncateBesideInserts(t, "BEGIN", "SELECT id FROM log WHERE id = 0", "TRUNCATE log", "COMMIT")
}

// UA5. Only the pause shows that the table is busy, and it harms no read of a quiet one.
func TestATruncateStillWatchesItsTableAfterWorkOnAQuietOne(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		db := memkv.New()
		e := newEngine(t, db, db)
		job, writer := connect(t, e), connect(t, e)
		job.must("CREATE TABLE inbox (id int PRIMARY KEY); CREATE TABLE quiet (id int); CREATE TABLE log (n int)")
		writer.must("INSERT INTO inbox VALUES (1)")
		inserted := make(chan struct{})
		time.AfterFunc(20*time.Millisecond, func() {
			defer close(inserted)
			writer.must("INSERT INTO inbox VALUES (2)")
		})
		for _, statement := range []string{"BEGIN", "INSERT INTO log SELECT count(*) FROM quiet", "TRUNCATE inbox"} {
			job.must(statement)
		}
		<-inserted
		job.must("COMMIT")
	})
}
