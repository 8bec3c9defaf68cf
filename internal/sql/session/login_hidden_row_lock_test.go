package session

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"regionfast/internal/kv"
)

// beforeLock calls a function once, just before a transaction locks a table's key.
type beforeLock struct {
	kv.DB
	call atomic.Pointer[func()]
}

func (db *beforeLock) Begin(options kv.Options) kv.FullTxn {
	return beforeLockTxn{db.DB.Begin(options), db}
}

type beforeLockTxn struct {
	kv.FullTxn
	db *beforeLock
}

func (t beforeLockTxn) Do(ctx context.Context, ops []kv.Op) error {
	locks := func(op kv.Op) bool { return op.Key >= kv.FirstTableKey && (op.Kind == kv.Lock || op.Kind == kv.Absent) }
	if slices.ContainsFunc(ops, locks) {
		if call := t.db.call.Swap(nil); call != nil {
			(*call)()
		}
	}
	return t.FullTxn.Do(ctx, ops)
}

func TestAnInsertDoesNotLockAHiddenRowThatIsCommittedMeanwhile(t *testing.T) {
	for clause, want := range map[string]string{
		"":                       "ERROR 23505 cards_pkey",
		"ON CONFLICT DO NOTHING": "INSERT 0 0",
		"ON CONFLICT (id) DO UPDATE SET holder = 'ann'": "ERROR 42501",
	} {
		admin, db := open(t, "CREATE USER ann", "CREATE TABLE cards (id int PRIMARY KEY, holder text)",
			"ALTER TABLE cards ENABLE ROW LEVEL SECURITY", "CREATE POLICY own ON cards USING (holder = current_user)",
			"GRANT ALL ON cards TO ann")
		watched := &beforeLock{DB: db}
		ann := connect(t, newEngine(t, watched, db))
		ann.must("SET ROLE ann", "BEGIN", "SAVEPOINT s")
		watched.call.Store(new(func() { admin.must("INSERT INTO cards VALUES (2, 'bob')") }))
		ann.expect("INSERT INTO cards VALUES (2, 'ann') "+clause, want)
		if watched.call.Load() != nil {
			t.Fatal("the insert took no lock")
		}
		admin.must("SELECT FROM cards WHERE id = 2 FOR UPDATE NOWAIT")
	}
}
