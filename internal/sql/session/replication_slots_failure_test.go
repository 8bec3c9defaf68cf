package session

import (
	"context"
	"testing"
)

const (
	countSlots = "SELECT count(*) FROM pg_replication_slots"
	createSlot = "SELECT slot_name FROM pg_create_logical_replication_slot('s', 'pgoutput')"
)

// failingAfterFirstCommit returns a session whose commits fail with some errors once there is a slot, and another session.
func failingAfterFirstCommit(t *testing.T, errs ...error) (creator, other conn) {
	other, db := open(t)
	creator, hook := meddled(t, db)
	hook.meddle = func() {
		if other.ask(countSlots) == "1; SELECT 1" {
			db.FailCommits(errs...)
			hook.meddle = nil
		}
	}
	return creator, other
}

func TestACancelledCreationLeavesNoSlot(t *testing.T) {
	creator, other := failingAfterFirstCommit(t, context.Canceled)
	creator.expect(createSlot, "ERROR 57014")
	other.expect(countSlots, "0; SELECT 1")
	creator.expect(createSlot, "s; SELECT 1")
}

func TestACreationThatCannotBeUndoneHasAnUnknownOutcome(t *testing.T) {
	creator, other := failingAfterFirstCommit(t, context.Canceled, context.DeadlineExceeded)
	creator.expect(createSlot, "ERROR 40003")
	other.expect(countSlots, "1; SELECT 1")
}
