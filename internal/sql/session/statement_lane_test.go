package session

import (
	"context"
	"testing"

	"regionfast/internal/kv"
)

// watchedTicket counts the transactions that have left a lane as refused.
type watchedTicket struct {
	kv.Ticket
	refusals int
}

func (t *watchedTicket) LeaveLane(_ context.Context, refused bool) {
	if refused {
		t.refusals++
	}
}

func TestARoutineCannotNarrowALaneByRaisingItsError(t *testing.T) {
	c, _ := open(t, append(readingLedger, `CREATE FUNCTION pay_all() RETURNS int LANGUAGE plpgsql AS
		$$ BEGIN PERFORM pay(1, 2, 1); RAISE SQLSTATE '53000'; END $$`)...)
	ticket := &watchedTicket{Ticket: c.runner.ticket}
	c.runner.ticket = ticket
	c.shipAll(payAll)
	c.expect(payAll, "ERROR 53000")
	if ticket.refusals > 0 {
		t.Error("the lane was told that the executor had refused the transaction")
	}
}
