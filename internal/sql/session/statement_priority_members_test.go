package session

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	basehost "regionfast/internal/base/host"
	"regionfast/internal/base/priority"
	"regionfast/internal/kv"
)

// hastyHost has a clock that gains a millisecond at each look, so that work is long however fast the machine is.
type hastyHost struct {
	basehost.Machine
	looks atomic.Int64
}

func (h *hastyHost) Now() time.Duration { return time.Duration(h.looks.Add(1)) * time.Millisecond }

// turnMember is a shipped transaction that others may wait for.
type turnMember struct {
	*lonelyExecutor
	holdsTurn bool
}

func (m turnMember) Ship(ctx context.Context, request []byte, _ kv.Ticket) ([]byte, error) {
	m.shipments++
	return m.engine.runShipped(ctx, request, m), nil
}

func (m turnMember) HoldsTurn() bool { return m.holdsTurn }

func TestAShippedStatementIsBulkWorkUnlessOthersWaitForIt(t *testing.T) {
	const sql = "BEGIN; SELECT long_sum(); COMMIT"
	for _, holdsTurn := range []bool{false, true} {
		_, db := open(t, `CREATE FUNCTION long_sum() RETURNS bigint VOLATILE LANGUAGE sql
			AS 'SELECT sum(g) FROM generate_series(1, 20000) g'`)
		scheduler := priority.NewScheduler(new(hastyHost), 8)
		e := newEngine(t, db, db)
		e.config.Scheduler = scheduler
		c := connect(t, e)
		member := turnMember{c.shipAll(sql), holdsTurn}
		c.engine.config.Groups = member
		c.expect(sql, "BEGIN; 200010000; SELECT 1; COMMIT")
		if isBulk := scheduler.Stats().StatementCPU > 0; isBulk == holdsTurn || member.shipments != 1 {
			t.Errorf("with the turn: %v; bulk work: %v; shipments: %d", holdsTurn, isBulk, member.shipments)
		}
	}
}
