package session

import (
	"context"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/sleep"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

// The node that has dropped a table of a group deletes its rows: see catalog.Strand. If it fails or stops, every
// node notices within a few minutes. They all begin, and conflicts soon leave one at work.

// strandedIdleFor is how long a note may go without progress before other nodes take it over, and how often they look.
const strandedIdleFor = 2 * time.Minute

// Strand implements ddl.Session.
func (c changer) Strand(t *catalog.Table) {
	c.txn.stranded = append(c.txn.stranded, catalog.Strand(c.Txn(), t))
}

// deleteStranded works on the note at a key until it is gone, or anything fails.
func (e *Engine) deleteStranded(key base.Key) {
	for done := false; !done; {
		err := e.persist(1, func(ctx context.Context) error {
			return e.contain("deleting the rows of a dropped table", func() (err error) {
				done, err = catalog.DeleteStranded(ctx, e.config.DB, key)
				return err
			})
		})
		if err != nil {
			return
		}
	}
}

func (e *Engine) watchStranded(ctx context.Context) {
	for sleep.For(ctx, strandedIdleFor) == nil {
		e.endSilentLoads(ctx, strandedIdleFor)
		e.resumeStranded(ctx, strandedIdleFor)
	}
}

// resumeStranded works on the notes that nobody has written for some time. Any that it misses wait for the next call.
func (e *Engine) resumeStranded(ctx context.Context, idleFor time.Duration) {
	txn := e.config.DB.Begin(kv.Options{})
	defer txn.Rollback()
	notes, _, err := txn.Scan(ctx, catalog.StrandedSpan, 0, false)
	if err != nil {
		return
	}
	now, _ := txn.Observed()
	for _, note := range notes {
		if now.Sub(note.Written) >= idleFor {
			e.deleteStranded(note.Key)
		}
	}
}
