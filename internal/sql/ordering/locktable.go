package ordering

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
)

// ShareUpdateExclusive is the weakest mode of LOCK TABLE that takes a lock, as PostgreSQL numbers them.
const ShareUpdateExclusive = 4

// ErrTableLocked is the error of a LOCK TABLE that would have to wait, and may not.
func ErrTableLocked(table *catalog.Table) error {
	return sqlerr.New(sqlerr.LockNotAvailable, "could not obtain lock on relation %q", table.Name)
}

// LockTables is LOCK TABLE in a mode from ShareUpdateExclusive up. Any stronger one closes the gates too.
//
// In PostgreSQL a locker that waits holds nothing yet, and a user of the table that wants to lock it goes ahead. Here it has
// the table's first locks by then. So in a deadlock it gives those back, waits for the users without them, and starts again.
// A deadlock through that wait is a real one.
func (l *Locks) LockTables(tables []*catalog.Table, mode int32, wait bool) error {
	const maxCourtesies = 8 // it may be making way for a sharer of the gate that no muster finds
	use, mark := keptOutBy(mode), l.Mark()
	for range maxCourtesies {
		err := l.lockTables(tables, mode, wait, use, kv.MakesWayLast)
		if !errors.Is(err, kv.ErrMadeWay) {
			return err
		}
		if err := l.makeWay(tables, use, mark); err != nil {
			return err
		}
	}
	return l.lockTables(tables, mode, wait, use, kv.StandsFirm)
}

// makeWay gives back the locks that have been taken since a mark, and returns once the users of some tables have ended.
//
// It keeps the turnstiles until a second deadlock shows that a user waits for one. That user then gets it ahead of those
// who are queued to pass it. They would otherwise come in, and might wait for the user's rows while it waits for them.
func (l *Locks) makeWay(tables []*catalog.Table, use Use, mark int) error {
	var ids []catalog.ID
	for _, table := range tables {
		ids = append(ids, table.ID)
	}
	closed := keysOf(turnstiles(ids, use), catalog.GateKey)
	var kept, others []base.Key
	for _, key := range l.forTxn[mark:] {
		if slices.Contains(closed, key) {
			kept = append(kept, key)
		} else {
			others = append(others, key)
		}
	}
	if kept != nil {
		l.forTxn = slices.Concat(l.forTxn[:mark], kept, others)
		l.KeepAdvisory(mark + len(kept))
		if err := l.awaitStandIns(l.muster(ids, use), kv.HasMadeWay, kv.MakesWayLast); !errors.Is(err, kv.ErrMadeWay) {
			l.KeepAdvisory(mark)
			return err
		}
	}
	l.KeepAdvisory(mark)
	return l.awaitStandIns(l.muster(ids, use), kv.HasMadeWay)
}

// LockAtOnce is LockTables for a job that has not asked for the lock. It refuses the writers under way, since in PostgreSQL
// an idle one would not hold it up.
func (l *Locks) LockAtOnce(tables []*catalog.Table, mode int32) error {
	return l.lockTables(tables, mode, true, 0, kv.StandsFirm)
}

// lockTables waits for the transactions under way with some use, unless that is zero.
func (l *Locks) lockTables(tables []*catalog.Table, mode int32, wait bool, awaited Use, courtesy kv.Courtesy) error {
	lock := func(table *catalog.Table, key base.Key, courtesy kv.Courtesy) error {
		got, err := l.lockAdvisory(key, true, wait, courtesy)
		if err == nil && !got {
			return ErrTableLocked(table)
		}
		return err
	}
	gated := map[catalog.ID]bool{}
	for _, table := range tables {
		if mode > ShareUpdateExclusive && l.hasGate(table) {
			gated[table.ID] = true
		}
	}
	ids := slices.Sorted(maps.Keys(gated))
	var closings []base.Timestamp
	if len(ids) > 0 {
		err := l.env.ForgoSpeculation()
		if err == nil {
			closings, err = l.node.buildGates(l.env.Context(), ids)
		}
		if err != nil {
			return err
		}
	}
	for _, table := range tables {
		if err := lock(table, catalog.LockKey(table.ID), kv.StandsFirm); err != nil {
			return err
		}
		l.noteTableLock(table, mode)
	}
	if awaited != 0 && slices.ContainsFunc(ids, func(id catalog.ID) bool { return !l.keepsOut(id, awaited) }) {
		if got, err := l.closeTurnstiles(ids, slices.Min(closings), awaited, wait, courtesy); !got {
			return cmp.Or(err, ErrTableLocked(tables[0]))
		}
	}
	for _, table := range tables {
		if gated[table.ID] {
			if err := lock(table, catalog.GateKey(table.ID), courtesy); err != nil {
				return err
			}
			l.passages.noteGateLock(catalog.GateKey(table.ID))
			l.keepGateIfPassed(table.ID)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	return l.closeGates(ids, closings)
}

// HasLockedGate reports whether the transaction keeps a table's writers out.
func (l *Locks) HasLockedGate(table catalog.ID) bool {
	return slices.Contains(l.forTxn, catalog.GateKey(table))
}

// noteTableLock records for pg_locks that the session has locked a table in a mode.
func (l *Locks) noteTableLock(table *catalog.Table, mode int32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	lock := l.advisory[catalog.LockKey(table.ID)]
	lock.table = table.ID
	if !slices.Contains(lock.modes, mode) {
		lock.modes = append(lock.modes, mode)
	}
}

// buildGates gives a row to each gate that has none, since only a row can be shared. It returns the latest closings.
func (n *Node) buildGates(ctx context.Context, tables []catalog.ID) (closings []base.Timestamp, err error) {
	const maxTries = 8 // each fails only if another locker is building one of the same gates
	keys := slices.Concat(keysOf(tables, catalog.GateKey), keysOf(tables, catalog.ClosingKey))
	for range maxTries {
		versions, err := n.readVersions(ctx, keys, 0)
		if err != nil {
			return nil, err
		}
		var missing []kv.Op
		for i := range tables {
			if versions[i] == 0 {
				missing = append(missing, kv.Op{Kind: kv.Absent, Key: keys[i]})
			}
		}
		if missing == nil {
			return versions[len(tables):], nil
		}
		err = n.insertEmptyRows(ctx, missing)
		if err == nil {
			return versions[len(tables):], nil
		} else if !errors.Is(err, kv.ErrWrongAssumption) && !errors.Is(err, kv.ErrConflict) && !errors.Is(err, kv.ErrAmbiguous) {
			return nil, err
		}
	}
	return nil, kv.ErrConflict
}

// insertEmptyRows waits for no lock, as that wait would be hidden from the search for deadlocks.
func (n *Node) insertEmptyRows(ctx context.Context, absent []kv.Op) error {
	txn := n.db.Begin(kv.Options{Optimistic: true})
	defer txn.Rollback()
	if err := txn.Do(ctx, absent); err != nil {
		return err
	}
	for _, op := range absent {
		txn.Put(op.Key, []byte{})
	}
	return txn.Commit(ctx)
}

// closeGates follows the locking of some gates. Each has been closed at the given timestamp, or since.
func (l *Locks) closeGates(tables []catalog.ID, closings []base.Timestamp) error {
	ctx := l.env.Context()
	now, err := l.node.lease.Now(ctx)
	if err != nil {
		return err
	}
	var due []catalog.ID
	for i, id := range tables {
		// It is closed again in good time, so that a reader that polls keeps it from opening.
		if lock := l.advisory[catalog.GateKey(id)]; !lock.closed && now >= closings[i].Add(closedFor/2) {
			due = append(due, id)
		}
	}
	if due == nil {
		return l.readFromPresent()
	}
	before, err := l.node.WriteClosings(ctx, due)
	if err != nil {
		return err
	}
	for i, id := range due {
		lock := l.advisory[catalog.GateKey(id)]
		lock.closed = true
		lock.closedBefore = before[i]
	}
	return l.readFromPresent()
}

// noteGateLock follows the locking of a gate.
func (p *passages) noteGateLock(key base.Key) {
	if p.locked == nil {
		p.locked = map[base.Key]bool{}
	}
	p.locked[key] = true
	p.lockedFor = 0
}

// ConfirmGateLocks fails if the snapshot has moved, and one of the transaction's gates is no longer locked by it. Writers
// may then have got in ahead of the snapshot, and one with a lower id than it shows may still be under way. A lock that is
// lost is not asked for again before the commit, so one that is there has been there throughout.
func (l *Locks) ConfirmGateLocks() error {
	p := &l.passages
	if len(p.locked) == 0 || l.env.Begun() == nil {
		return nil
	}
	snapshot, _ := l.env.Begun().Observed()
	if snapshot <= p.lockedFor {
		return nil
	}
	// The writers that get in once the lock is lost can commit below the snapshot until that is past.
	if err := l.node.cluster.AwaitPast(l.env.Context(), snapshot); err != nil {
		return err
	} else if err := l.ProbeGateLocks(); err != nil {
		return err
	}
	p.lockedFor = snapshot
	return nil
}

// ProbeGateLocks asks the leaseholders whether the transaction still has the gates that it has locked.
func (l *Locks) ProbeGateLocks() error { return l.probeGateLocks(l.env.Context()) }

func (l *Locks) probeGateLocks(ctx context.Context) error {
	p := &l.passages
	if len(p.locked) == 0 {
		return nil
	}
	holders, err := kv.View(l.node.db, func(txn kv.FullTxn) (map[base.Key]base.TxnID, error) {
		return txn.LockedBy(ctx, slices.Sorted(maps.Keys(p.locked)))
	})
	if err != nil {
		return err
	}
	for key := range p.locked {
		own := cmp.Or(l.advisory[key].holder, l.env.Begun())
		if holder, locked := holders[key]; !locked || holder != own.ID() {
			return errGateLost
		}
	}
	return nil
}

// WriteClosings closes some gates, and returns when each had been closed before.
func (n *Node) WriteClosings(ctx context.Context, tables []catalog.ID) (before []base.Timestamp, err error) {
	const maxTries = 3
	keys := keysOf(tables, catalog.ClosingKey)
	guard := n.lease.Change(catalog.Closings(tables...))
	write := func() (before []base.Timestamp, err error) {
		txn := n.db.Begin(kv.Options{Guard: guard})
		defer txn.Rollback()
		if before, err = versionsIn(ctx, txn, kv.Get, keys); err != nil {
			return nil, err
		}
		for _, key := range keys {
			txn.Put(key, []byte{})
		}
		return before, txn.Commit(ctx)
	}
	for range maxTries {
		before, err = write()
		if !errors.Is(err, kv.ErrConflict) && !errors.Is(err, kv.ErrAmbiguous) {
			return before, err
		}
	}
	// The user's own transaction is not in doubt, and must not be told that it is.
	return nil, fmt.Errorf("%w: the other nodes could not be told of LOCK TABLE", kv.ErrUnavailable)
}

// readFromPresent moves the snapshot past the writers that a locker has waited for, unless the client has chosen it.
func (l *Locks) readFromPresent() error {
	if l.env.SnapshotIsFixed() {
		return nil
	}
	// This machine may have been stopped during the wait.
	if err := l.node.lease.Witness(l.env.Context(), l.node.lease.Moment()); err != nil {
		return err
	}
	now, err := l.node.lease.Now(l.env.Context())
	if err == nil {
		_, err = l.env.Txn().Snapshot(l.env.Context(), now)
	}
	return err
}
