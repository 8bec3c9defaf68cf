package session

import (
	"context"
	"testing"
)

// The statement is cancelled between the creation's two commits. journal/bugs/94960018/ca5-failed-creation-leaves-a-slot.md
// describes this open bug.
func TestACancelledCreationLeavesNoSlot(t *testing.T) {
	const slots = "SELECT count(*) FROM pg_replication_slots"
	other, db := open(t)
	creator, hook := meddled(t, db)
	hook.meddle = func() {
		if other.ask(slots) == "1; SELECT 1" {
			db.FailCommits(context.Canceled)
			hook.meddle = nil
		}
	}
	creator.expect("SELECT lsn FROM pg_create_logical_replication_slot('s', 'pgoutput')", "ERROR 57014")
	other.expectKnownAnswer("CA5", slots, "0; SELECT 1", "1; SELECT 1")
}
