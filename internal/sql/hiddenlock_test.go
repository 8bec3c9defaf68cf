package sql

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"regionfast/internal/check/knownbug"
	"regionfast/internal/kv"
)

// beforeLock calls a function once, just before a transaction locks a table's key.
type beforeLock struct {
	kv.DB
	call atomic.Pointer[func()]
}

func (db *beforeLock) Begin(options kv.Options) kv.Txn {
	return beforeLockTxn{db.DB.Begin(options), db}
}

type beforeLockTxn struct {
	kv.Txn
	db *beforeLock
}

func (t beforeLockTxn) Do(ctx context.Context, ops []kv.Op) error {
	locks := func(op kv.Op) bool { return op.Key >= kv.FirstTableKey && (op.Kind == kv.Lock || op.Kind == kv.Absent) }
	if slices.ContainsFunc(ops, locks) {
		if call := t.db.call.Swap(nil); call != nil {
			(*call)()
		}
	}
	return t.Txn.Do(ctx, ops)
}

func TestAnInsertDoesNotLockAHiddenRowThatIsCommittedMeanwhile(t *testing.T) {
	admin, db := open(t, "CREATE USER ann", "CREATE TABLE cards (id int PRIMARY KEY, holder text)",
		"ALTER TABLE cards ENABLE ROW LEVEL SECURITY", "CREATE POLICY own ON cards USING (holder = current_user)",
		"GRANT ALL ON cards TO ann")
	watched := &beforeLock{DB: db}
	ann := connect(t, newEngine(t, watched, db))
	ann.must("SET ROLE ann", "BEGIN")
	watched.call.Store(new(func() { admin.must("INSERT INTO cards VALUES (2, 'bob')") }))
	ann.must("INSERT INTO cards VALUES (2, 'ann') ON CONFLICT DO NOTHING")
	if watched.call.Load() != nil {
		t.Fatal("the insert took no lock")
	}
	var symptom error
	if got := admin.ask("SELECT FROM cards WHERE id = 2 FOR UPDATE NOWAIT"); strings.Contains(got, "55P03") {
		symptom = errors.New("the hidden row is locked")
	}
	knownbug.Expect(t, "new-insert-locks-hidden-row", symptom)
}
