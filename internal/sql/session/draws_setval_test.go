package session

import (
	"context"
	"fmt"
	"testing"

	"regionfast/internal/kv"
)

// unheard loses the outcome of the next commit of a schema change or a setval, and then calls meanwhile.
type unheard struct {
	kv.DB
	meanwhile func()
}

func (db *unheard) Begin(options kv.Options) kv.FullTxn {
	if db.meanwhile == nil || options.Guard == nil {
		return db.DB.Begin(options)
	}
	return unheardTxn{db.DB.Begin(options), db}
}

type unheardTxn struct {
	kv.FullTxn
	db *unheard
}

func (t unheardTxn) Commit(ctx context.Context) error {
	meanwhile := t.db.meanwhile
	if err := t.FullTxn.Commit(ctx); err != nil || meanwhile == nil {
		return err
	}
	t.db.meanwhile = nil
	meanwhile()
	return kv.ErrAmbiguous
}

func TestASetvalWhoseOutcomeIsUnknownIsNotMadeTwice(t *testing.T) {
	other, db := open(t, "CREATE SEQUENCE s")
	lossy := &unheard{DB: db}
	c := connect(t, newEngine(t, lossy, db))
	lossy.meanwhile = func() { other.expect("SELECT nextval('s')", "1001; SELECT 1") }
	c.expect("SELECT setval('s', 1000)", "ERROR 57P03")
	other.expect("SELECT nextval('s')", "1002; SELECT 1")
}

// The lock is lost at each step in turn of a statement that reserves a hundred values under it.
func TestNoSetvalIsMadeOnceItsSessionsAdvisoryLockWasTaken(t *testing.T) {
	const reserve = "SELECT setval('s', nextval('s') + %d)"
	for step, reached := 1, true; reached; step++ {
		other, db := open(t, "CREATE SEQUENCE s")
		c, hook := meddled(t, db)
		c.must("SELECT pg_advisory_lock(1)")
		var reserved int
		hook.meddle = func() {
			if hook.calls == step {
				db.LoseLocks()
				other.must("SELECT pg_advisory_lock(1)")
				reserved = other.number(fmt.Sprintf(reserve, 1000))
			}
		}
		_ = c.Run(t.Context(), []Request{{Kind: Query, SQL: fmt.Sprintf(reserve, 100)}}) // it may end the session
		hook.mu.Lock()
		reached = hook.calls >= step
		hook.meddle = nil // what the session does later, as when it closes, is no step of that statement
		hook.mu.Unlock()
		if next := other.number("SELECT nextval('s')"); next <= reserved {
			t.Errorf("step %d: the sequence gives %d, though values up to %d are reserved", step, next, reserved)
		}
	}
}
