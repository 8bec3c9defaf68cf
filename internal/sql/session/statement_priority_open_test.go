package session

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	basehost "regionfast/internal/base/host"
	"regionfast/internal/base/priority"
	"regionfast/internal/check/knownbug"
)

// hastyHost has a clock that gains a millisecond at each look, so that work is long however fast the machine is.
type hastyHost struct {
	basehost.Machine
	looks atomic.Int64
}

func (h *hastyHost) Now() time.Duration { return time.Duration(h.looks.Add(1)) * time.Millisecond }

// unawaitedMember is a shipped transaction that no other waits for.
type unawaitedMember struct{ *lonelyExecutor }

func (m unawaitedMember) Ship(ctx context.Context, request []byte) ([]byte, error) {
	m.shipments++
	return m.engine.runShipped(ctx, request, m), nil
}

func (unawaitedMember) Contended() bool { return false }

// journal/bugs/94960018/la6-long-statements-choke-the-executor.md describes this open bug.
func TestALongStatementIsBulkWorkEvenIfItIsShipped(t *testing.T) {
	const sql = "BEGIN; SELECT long_sum(); COMMIT"
	isBulk := func(shipped bool) bool {
		_, db := open(t, `CREATE FUNCTION long_sum() RETURNS bigint VOLATILE LANGUAGE sql
			AS 'SELECT sum(g) FROM generate_series(1, 20000) g'`)
		scheduler := priority.NewScheduler(new(hastyHost), 8)
		e := newEngine(t, db, db)
		e.config.Scheduler = scheduler
		c := connect(t, e)
		if shipped {
			c.engine.config.Groups = unawaitedMember{c.shipAll(sql)}
		}
		c.expect(sql, "BEGIN; 200010000; SELECT 1; COMMIT")
		return scheduler.Stats().StatementCPU > 0
	}
	if !isBulk(false) {
		t.Fatal("the statement is not long")
	}
	var symptom error
	if !isBulk(true) {
		symptom = errors.New("it ran at full priority to its end")
	}
	knownbug.Expect(t, "LA6", symptom)
}
