package session

import (
	"strings"
	"testing"

	"regionfast/internal/check/slowtest"
	"regionfast/internal/kv"
)

// The client of a stalled node goes to another, finds the slot there, and makes it anew or begins to consume it.
func TestAStalledCreationMovesNoSlotThatAnotherSessionUses(t *testing.T) {
	slowtest.Skip(t)
	const create = "SELECT lsn FROM pg_create_logical_replication_slot('s', 'pgoutput')"
	for _, use := range []string{
		"SELECT pg_drop_replication_slot('s'); " + create,
		"SELECT pg_replication_slot_advance('s', pg_current_wal_lsn())",
	} {
		const position = "SELECT confirmed_flush_lsn FROM pg_replication_slots"
		uses := 0
		for step, reached := 1, true; reached; step++ {
			other, db := open(t, "SET statement_timeout = '1s'") // the creator cannot let go of a lock meanwhile
			creator, hook := meddled(t, db)
			want := ""
			hook.meddle = func() {
				if hook.calls != step {
					return
				}
				passTicks(t, db)
				if !strings.Contains(other.ask("%s", use), "ERROR") {
					want = other.ask(position)
					uses++
				}
				passTicks(t, db)
			}
			creator.ask(create)
			hook.meddle = nil
			reached = hook.calls >= step
			if got := other.ask(position); want != "" && got != want {
				t.Errorf("after %s at step %d, the slot moved from %s to %s", use, step, want, got)
			}
		}
		if uses == 0 {
			t.Errorf("%s never came between the steps", use)
		}
	}
}

// passTicks moves the clock of package memkv, which counts commits, on by two ticks of a feed.
func passTicks(t *testing.T, db kv.DB) {
	for range 2 * kv.ChangeTick {
		if err := kv.Update(t.Context(), db, func(txn kv.Txn) error { txn.Put("\x02tick", nil); return nil }); err != nil {
			t.Fatal(err)
		}
	}
}
