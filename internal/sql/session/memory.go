package session

import (
	"context"
	"sync/atomic"

	"regionfast/internal/sql/budget"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/spill"
	"regionfast/internal/sql/types"
)

// This file counts what a session holds outside its running statement (see package budget). Transactions, savepoints
// and retries put old state back by copying it, so the total is added up afresh from that state, and not kept by steps.

// sessionMemory counts a session's memory against its account, and finds more when the node's is used up.
type sessionMemory struct {
	s     *Session
	holds holdings
}

// holdings is what a session holds, apart from what recount can see for itself.
type holdings struct {
	passing budget.Share // covers what it holds for one batch
	lasting budget.Share // covers what it may go on holding while it is idle
	input   int          // the messages that have been read from the client
	batch   int          // the trees and plans that have been made for the running batch
	row     int          // the row that is being sent
	named   int          // named statements and portals, without the trees and plans that sessions share
	pinned  atomic.Int64 // those trees and plans, which the statement cache counts once for the node
	txns    atomic.Int64 // what its transactions have taken of the node's memory for those, which is counted apart
	files   spill.Holder // its part of the room for spilled rows
}

const (
	stepBytes = 128
	// commonBytes is the size of an everyday statement. Many sessions share it, so none counts it.
	commonBytes        = 64 << 10
	advisoryLockBytes  = 2 << 10 // with the transaction that may hold it, and its range's record of it
	deferredCheckBytes = 128     // of a deferred check
	// nameBytes is what a named statement, a portal or a savepoint takes, apart from its name and its values.
	nameBytes = 512
)

// recount makes sure that the session may hold what it does for its batch, and so many bytes more.
func (m *sessionMemory) recount(more int) error {
	s := m.s
	h := &m.holds
	total := more + h.input + h.batch + h.row + s.portals.portal.bytes + stepBytes*len(s.batch.steps)
	total += s.client.Buffered()
	return h.passing.Resize(&s.account, total)
}

// keepForBatch counts so many bytes until the batch ends.
func (m *sessionMemory) keepForBatch(bytes int) error {
	err := m.recount(bytes)
	if err == nil {
		m.holds.batch += bytes
	}
	return err
}

// recountLasting is recount for what the session keeps from one batch to the next.
func (m *sessionMemory) recountLasting(more int) error {
	s := m.s
	h := &m.holds
	total := more + h.named + advisoryLockBytes*s.locks.Count() + listenBytes*len(s.notifier.listener.Channels())
	total += max(s.portals.unnamed.statement.bytes()-commonBytes, 0)
	total += s.settings.current.Bytes() + s.settings.session.Bytes() + s.initial.Bytes()
	if t := &s.txn; t.open {
		total += t.settings.session.Bytes() + deferredCheckBytes*len(t.deferred)
		total += t.outbox.Bytes() + listenBytes*len(t.listens)
		if n := len(t.savepoints); n > 0 {
			total += t.savepoints[n-1].bytes
		}
	}
	return h.lasting.Resize(&s.account, total)
}

// Reading tells the session that the connection is about to hold so many bytes of the client's messages in all. With
// zero, it says that the last batch has been answered. An error ends the connection.
func (s *Session) Reading(bytes int) error {
	s.runner.endOutsideWait()
	defer s.runner.beginOutsideWait()
	s.memory.holds.input = bytes
	if err := s.memory.recount(0); bytes > 0 {
		return err
	}
	return nil
}

// endBatch lets go of what a batch has left behind.
func (m *sessionMemory) endBatch() {
	s := m.s
	m.holds.batch = 0
	m.holds.row = 0
	s.account.ReleaseScratch()
	s.run.Params = nil
	clear(s.out.row)
	s.runner.forgetNames()
	if cap(s.out.scratch) > streamBytes {
		s.out.scratch = nil
		s.out.values = nil
	}
	if !s.txn.open || s.txn.failed && s.txn.savepoints == nil {
		s.account.ResetWork()
	}
	// These fail only if something has grown unasked: an error's message, or deferred checks. The session's next
	// request for memory then fails.
	m.recount(0)
	if m.recountLasting(0) != nil && s.portals.unnamed.statement.bytes() > budget.Allowance {
		s.portals.restoreUnnamed(prepared{}) // another session has just taken the memory that this batch gave back
	}
}

// parse returns the statements of a query string, of which there is at least one.
func (m *sessionMemory) parse(sql string) ([]*statement, error) {
	s := m.s
	if statements := s.engine.statements.find(sql); statements != nil {
		return statements, nil
	}
	env := types.Env{Context: s.presence.ctx, Memory: &s.account}
	if timeout := s.settings.current.StatementTimeout; timeout > 0 {
		var cancel context.CancelFunc
		env.Context, cancel = context.WithTimeout(s.presence.ctx, timeout)
		defer cancel()
	}
	all, err := parse.For(&env, sql)
	if err != nil || len(all) == 0 {
		return emptyQuery, err
	}
	footprint := parse.Footprint(sql)
	if err := m.recount(footprint); err != nil {
		return emptyQuery, err
	}
	m.holds.batch += footprint
	return s.engine.statements.add(sql, all, footprint), nil
}

// keep counts a named statement or portal until drop. Its name and values take so many bytes.
func (m *sessionMemory) keep(st *statement, bytes int) error {
	s := m.s
	if err := m.recountLasting(bytes); err != nil {
		return err
	}
	// A session's first few statements come from the reserve, so that no large session can stop its payments.
	take := s.engine.budget.Take
	if int(m.holds.pinned.Load())+st.bytes() <= budget.Allowance {
		take = s.engine.budget.TakeReserved
	}
	err := s.engine.statements.pin(st, s.login.loginRole, take)
	if err != nil && m.reclaim(int64(st.bytes())) {
		err = s.engine.statements.pin(st, s.login.loginRole, take)
	}
	if err != nil {
		return err
	}
	m.holds.named += bytes
	m.holds.pinned.Add(int64(st.textBytes))
	return nil
}

// keepAgain undoes drop, and cannot fail.
func (m *sessionMemory) keepAgain(st *statement, bytes int) {
	m.s.engine.statements.pin(st, m.s.login.loginRole, func(bytes int64) error {
		m.s.engine.budget.Force(bytes)
		return nil
	})
	m.holds.named += bytes
	m.holds.pinned.Add(int64(st.textBytes))
}

func (m *sessionMemory) drop(st *statement, bytes int) {
	m.s.engine.statements.unpin(st)
	m.holds.named -= bytes
	m.holds.pinned.Add(-int64(st.textBytes))
}

// keepPortal counts a named portal, once it has its statement and its values, until it is closed.
func (m *sessionMemory) keepPortal(name string, p *portal) error {
	const uncounted = 4
	st, bytes := p.statement, nameBytes+len(name)+2*len(p.formats)+exec.SizeOf(p.values)
	if len(m.s.txn.portals)+len(m.s.portals.heldCursors) > uncounted {
		bytes += budget.Allowance // which its running query has
	}
	if err := m.keep(st, bytes); err != nil {
		return err
	}
	p.onClose = func() { m.drop(st, bytes) }
	return nil
}

// makeRoomForRow comes before a row is encoded for the client. Many columns may show one value.
func (m *sessionMemory) makeRoomForRow(row []types.Value) error {
	const copies = 2 // one as it is encoded, and one in the message
	size := exec.ExtentOf(row)
	if size < streamBytes && m.holds.row == 0 {
		return nil
	}
	m.holds.row = 0
	if err := m.recount(copies * size); err != nil {
		return err
	}
	m.holds.row = size // the message is counted with the client's buffer
	return nil
}

// addSavepoint counts a savepoint, which keeps the settings as they are now.
func (m *sessionMemory) addSavepoint(name string) error {
	t := &m.s.txn
	point := m.s.savepoint(name)
	before := savepoint{undoPoint: undoPoint{settings: t.settings}}
	if n := len(t.savepoints); n > 0 {
		before = t.savepoints[n-1]
	}
	more := nameBytes
	if !point.settings.current.SameAs(&before.settings.current) {
		more += point.settings.current.Bytes() + point.settings.session.Bytes()
	}
	if err := m.recountLasting(more); err != nil {
		return err
	}
	point.bytes = before.bytes + more
	t.savepoints = append(t.savepoints, point)
	return nil
}
