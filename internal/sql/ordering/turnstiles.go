package ordering

import (
	"errors"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

// A gate keeps LOCK TABLE's promise whatever fails, but only against writers, and by refusing those under way. A turnstile
// comes before it, and has transactions wait for each other as they would in PostgreSQL. A table has one for each Use.
// It is locked, closed and opened as a gate is, but nobody keeps a share of it, and no commit looks at it:
//
//	user    arrives, finds it open ..................................... commits
//	locker        locks it, closes it, musters the users, waits for them ....... locks the gate ... ends
//	user                          waits to share it ................................................... arrives
//
// So a turnstile that is lost, or a node that misses a muster, only leaves the job to the gate.

// Use is something that a transaction does with a table. Up to Writes, each implies those before it.
type Use uint8

// The uses.
const (
	Reads     Use = iota + 1 // ACCESS EXCLUSIVE mode keeps it out
	LocksRows                // so does EXCLUSIVE mode
	Writes                   // so does SHARE mode

	// These only name closings, which are never opened.
	removesKeys  // see keyshare.go
	removersLock // likewise
	anyUse       // is written with each other turnstile's closing, so that most tables take only one look-up
)

// useShift is where a turnstile's id has its Use, above its table's id. Should ids ever get that far, two tables would
// share a turnstile, and some transactions would wait for nothing.
const useShift = 29

func turnstile(table catalog.ID, use Use) catalog.ID { return table ^ catalog.ID(use)<<useShift }

func tableOf(turnstile catalog.ID) catalog.ID { return turnstile & (1<<useShift - 1) }

func turnstiles(tables []catalog.ID, use Use) (ids []catalog.ID) {
	for _, table := range tables {
		ids = append(ids, turnstile(table, use))
	}
	return ids
}

// keptOutBy returns the weakest use that a mode above ShareUpdateExclusive keeps out.
func keptOutBy(mode int32) Use {
	const exclusive, accessExclusive = 7, 8
	switch mode {
	case accessExclusive:
		return Reads
	case exclusive:
		return LocksRows
	}
	return Writes
}

// hasLocked reports whether the transaction has locked a table, in which case no other has.
func (l *Locks) hasLocked(table catalog.ID) bool {
	return len(l.advisory) > 0 && l.advisory[catalog.LockKey(table)] != nil
}

// keepsOut reports whether the transaction has locked a table against a use already.
func (l *Locks) keepsOut(table catalog.ID, use Use) bool {
	return l.gateLock(table) != nil && (use == Writes || l.gateLock(turnstile(table, use)) != nil)
}

// wasEverClosed reports that of a gate or a turnstile.
func (l *Locks) wasEverClosed(id catalog.ID) (bool, error) {
	found, err := l.node.gatesOf(l.env.Context(), []catalog.ID{id}, make([]gate, 0, 1))
	return err == nil && found[0].closedAt != 0, err
}

// Enter takes the transaction through a table's turnstiles, before it uses that table.
func (l *Locks) Enter(table *catalog.Table, use Use, policy kv.WaitPolicy) error {
	if l.users.has(table.ID, use) || !l.hasGate(table) || l.env.IsInternal() || l.hasLocked(table.ID) {
		return nil
	}
	l.arrive(table.ID, use) // first, so that either it sees a closing or the muster sees it
	wasClosed, err := l.wasEverClosed(turnstile(table.ID, anyUse))
	if wasClosed && !l.pin.Locked() { // all other schema changes would wait with it
		err = l.passTurnstiles(table.ID, use, policy)
	}
	if err != nil {
		l.users.leave(table.ID, use)
	}
	return err
}

func (l *Locks) passTurnstiles(table catalog.ID, use Use, policy kv.WaitPolicy) error {
	closed, polled, err := l.closedTurnstiles(table, use)
	if closed == nil || err != nil {
		return err
	} else if l.env.Member() != nil {
		if policy == kv.Wait && !polled && l.env.WillAwaitGates(closed) {
			return ErrAwaitGates
		}
		return l.env.ForgoSpeculation()
	}
	var keys []base.Key
	for _, p := range closed {
		keys = append(keys, catalog.GateKey(p.table))
	}
	l.users.leave(table, use)
	err = l.whileSharing(keys, policy, kv.MakesWayFirst, func() error {
		l.arrive(table, use)
		now, err := l.node.lease.Now(l.env.Context())
		if err != nil {
			return err
		}
		for _, p := range closed {
			l.node.gates.open(p, now)
		}
		return nil
	})
	if !errors.Is(err, kv.ErrMadeWay) {
		return err
	}
	// The locker waits for this transaction. Unless it has got as far as the gate, this one goes ahead, as in PostgreSQL.
	return l.whileSharing([]base.Key{catalog.GateKey(table)}, policy, kv.StandsFirm, func() error {
		l.arrive(table, use)
		return nil
	})
}

// closedTurnstiles returns those that the transaction has yet to pass for a use, and whether any is gate.polled.
func (l *Locks) closedTurnstiles(table catalog.ID, use Use) (closed []Passage, polled bool, _ error) {
	ids := []catalog.ID{table, turnstile(table, use)}
	for weaker := use - 1; weaker >= Reads && !l.users.arrivedFor(table, weaker); weaker-- {
		ids = append(ids, turnstile(table, weaker))
	}
	found, err := l.node.gatesOf(l.env.Context(), ids, nil)
	if err == nil && l.env.Member() != nil {
		found, err = l.openOverdueGates(ids, found)
	}
	if err != nil {
		return nil, false, err
	}
	for i, g := range found[1:] {
		id := ids[1+i]
		gateHasTakenOver := id == turnstile(table, Writes) && found[0].closedAt > g.closedAt
		if !g.isOpen() && !gateHasTakenOver {
			closed = append(closed, Passage{id, g.closedAt})
			polled = polled || g.polled
		}
	}
	return closed, polled, nil
}

// whileSharing waits until nobody has some gates or turnstiles locked, and keeps it so while then runs.
func (l *Locks) whileSharing(keys []base.Key, policy kv.WaitPolicy, courtesy kv.Courtesy, then func() error) error {
	l.env.EndDrawing()
	txn := l.env.Sibling()
	defer txn.Rollback()
	txn.SetCourtesy(courtesy)
	if _, err := txn.Share(l.env.Context(), keys, policy, nil); err != nil {
		return err
	}
	return then()
}

// AwaitLockers comes before a schema change of some tables asks for the catalog's lock, with which it could not wait. A
// change that suitsShare goes along with a lock in SHARE mode.
func (l *Locks) AwaitLockers(tables []*catalog.Table, suitsShare bool) error {
	var keys []base.Key
	for _, table := range tables {
		if l.hasLocked(table.ID) || l.passages.hasPassed(table.ID) || !l.hasGate(table) {
			continue
		}
		wasLocked, err := l.wasEverClosed(turnstile(table.ID, anyUse))
		if err == nil && !wasLocked {
			wasLocked, err = l.wasEverClosed(table.ID)
		}
		if err != nil {
			return err
		} else if !wasLocked {
			continue
		}
		for _, use := range []Use{Reads, LocksRows} {
			if !l.users.has(table.ID, use) { // or else whoever has that turnstile is waiting for this transaction
				keys = append(keys, catalog.GateKey(turnstile(table.ID, use)))
			}
		}
		if !suitsShare {
			keys = append(keys, catalog.GateKey(table.ID))
		}
	}
	if keys == nil {
		return nil
	}
	return l.whileSharing(keys, kv.Wait, kv.StandsFirm, func() error { return nil })
}

// closeTurnstiles keeps a use out of some tables that the transaction has locked, and waits for those under way.
// All their gates have been closed at some timestamp, or since.
func (l *Locks) closeTurnstiles(
	tables []catalog.ID, closedAt base.Timestamp, use Use, wait bool, courtesy kv.Courtesy,
) (got bool, _ error) {
	ctx := l.env.Context()
	now, err := l.node.lease.Now(ctx)
	if err != nil {
		return false, err
	} else if use == Writes && closedAt != 0 && now < closedAt.Add(closedFor) { // so the writers share those gates
		return true, nil
	}
	ids := turnstiles(tables, use)
	closings, err := l.node.buildGates(ctx, ids)
	if err != nil {
		return false, err
	}
	for _, id := range ids {
		if got, err := l.LockAdvisory(catalog.GateKey(id), true, wait); !got {
			return false, err
		}
	}
	now, err = l.node.lease.Now(ctx)
	if err == nil && now >= slices.Min(closings).Add(closedFor/2) {
		_, err = l.node.WriteClosings(ctx, append(turnstiles(tables, anyUse), ids...))
	}
	if err != nil {
		return false, err
	}
	return l.awaitUsers(tables, use, wait, courtesy)
}
