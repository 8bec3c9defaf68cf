package session

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"regionfast/internal/check/faketime"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
)

// countingChanges counts the queries for changes. In a cluster each waits until the last commits are settled.
type countingChanges struct {
	*memkv.DB
	queries atomic.Int64
}

func (db *countingChanges) Changes(ctx context.Context, query kv.ChangeQuery) (kv.ChangePage, error) {
	db.queries.Add(1)
	return db.DB.Changes(ctx, query)
}

func TestWhichTablesAreAtRest(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		db := &countingChanges{DB: memkv.New()}
		c := connect(t, newEngine(t, db, db))
		expectWritten := func(after string, want bool) {
			t.Helper()
			s := c.schema.twin(t.Context())
			defer s.closeInternal()
			if got, err := (changer{s}).IsWritten(committed(t, db.DB, "t")); got != want || err != nil {
				t.Errorf("after %s: got %v and %v, want %v", after, got, err, want)
			}
		}
		c.must(fmt.Sprintf(tablesAtRest, 100))
		expectWritten("it was made with its rows", true)
		if db.queries.Load() > 0 {
			t.Error("it asked for the changes, though the first row shows a write")
		}
		db.Advance(restsAfter + time.Second)
		expectWritten("a pause", false)
		c.must("ALTER TABLE t ADD PRIMARY KEY (id)")
		expectWritten("a rewrite", false)
		c.must("DELETE FROM t WHERE id = 100")
		expectWritten("the deletion of its last row", true)
	})
}
