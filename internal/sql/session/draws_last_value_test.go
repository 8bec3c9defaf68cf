package session

import (
	"math/rand/v2"
	"testing"
)

// Nodes draw one value or several, and read last_value, in any order.
func TestEveryValueIsAboveTheLastValueThatWasShown(t *testing.T) {
	for _, cache := range []string{"1", "20"} {
		first, db := open(t, "CREATE SEQUENCE ids CACHE "+cache, "SELECT nextval('ids')")
		nodes := []conn{first, connect(t, newEngine(t, db, db)), connect(t, newEngine(t, db, db))}
		reads := []string{"SELECT last_value FROM ids", "SELECT last_value FROM pg_sequences"}
		random := rand.New(rand.NewPCG(1, 2))
		shown, drawn := 0, 0
		for step := range 600 {
			c := nodes[random.IntN(len(nodes))]
			if random.IntN(2) == 0 {
				now := c.number(reads[random.IntN(len(reads))])
				if now < max(shown, drawn) {
					t.Fatalf("CACHE %s, step %d: last_value is %d, after %d was shown and %d drawn", cache, step, now, shown, drawn)
				}
				shown = now
				continue
			}
			count := []string{"1", "2", "5"}[random.IntN(3)]
			lowest := c.number("SELECT min(nextval('ids')) FROM generate_series(1, " + count + ")")
			if lowest <= shown && cache == "1" {
				t.Fatalf("step %d: %d was drawn after last_value had been %d", step, lowest, shown)
			}
			drawn = max(drawn, c.number("SELECT lastval()"))
		}
	}
}

func TestOnlyTheFirstReadOfAnotherNodesPositionLocksIt(t *testing.T) {
	const read = "SELECT last_value FROM ids"
	drawer, db := open(t, "CREATE SEQUENCE ids", "SELECT nextval('ids'), nextval('ids')")
	reader := connect(t, newEngine(t, db, db))
	expectLocks := func(c conn, want int) {
		t.Helper()
		if got := cost(db, func() { c.number(read) }).Locks; int(got) != want {
			t.Errorf("the read took %d locks, and not %d", got, want)
		}
	}
	expectLocks(drawer, 0)
	drawer.expect("SELECT nextval('ids')", "3; SELECT 1")
	expectLocks(reader, 1)
	expectLocks(reader, 0)
	expectLocks(drawer, 0)
}

// Another node reads last_value at each step in turn, and writes a row that has the posting run again.
func TestARunThatIsDiscardedGivesBackNoValueThatWasShown(t *testing.T) {
	for step, reached := 1, true; reached; step++ {
		other, db := open(t, deposits, "SET statement_timeout = 100") // the position may be locked
		c, hook := meddled(t, db)
		hook.meddle = func() {
			if hook.calls == step {
				other.ask("INSERT INTO entries SELECT -1, last_value FROM entries_id_seq WHERE is_called")
			}
		}
		c.must("INSERT INTO entries (balance) SELECT (SELECT balance FROM entries) FROM generate_series(1, 2)")
		reached = hook.calls >= step
		other.must("RESET statement_timeout")
		other.expect("SELECT FROM entries WHERE id BETWEEN 1 AND balance", "SELECT 0")
	}
}

// The same, for a reader on the node that draws. It is shown the run's own values, and writes nothing to the position.
func TestARunThatIsDiscardedGivesBackNoValueThatItsNodeHasShown(t *testing.T) {
	for step, reached := 1, true; reached; step++ {
		_, db := open(t, deposits)
		hook := &meddling{DB: db}
		engine := newEngine(t, hook, hook)
		c, reader := connect(t, engine), connect(t, engine)
		reader.must("SET statement_timeout = 100")
		hook.meddle = func() {
			if hook.calls == step {
				hook.mu.Unlock() // the reader's own steps come here too
				defer hook.mu.Lock()
				reader.ask("INSERT INTO entries SELECT -1, last_value FROM entries_id_seq WHERE is_called")
			}
		}
		c.must("INSERT INTO entries (balance) SELECT (SELECT balance FROM entries) FROM generate_series(1, 2)")
		hook.mu.Lock()
		reached = hook.calls >= step
		hook.meddle = nil
		hook.mu.Unlock()
		reader.must("RESET statement_timeout")
		reader.expect("SELECT FROM entries WHERE id BETWEEN 1 AND balance", "SELECT 0")
	}
}

func TestAStatementDrawsAboveTheLastValueThatItHasRead(t *testing.T) {
	other, db := open(t, "CREATE SEQUENCE ids")
	for step, reached := 1, true; reached; step++ {
		c, hook := meddled(t, db)
		hook.meddle = func() {
			if hook.calls == step {
				other.ask("SET statement_timeout = 100; SELECT last_value FROM ids")
			}
		}
		c.expect(`SELECT nextval('ids') + nextval('ids') > 0, pg_sequence_last_value('ids') < nextval('ids')`, "t|t; SELECT 1")
		reached = hook.calls >= step
	}
}
