package ordering

import (
	"context"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

// passages is how a session's transaction has come through the gates of the tables that it writes.
type passages struct {
	open, shared []Passage
	parents      []catalog.ID   // the partitioned tables that it writes, in the order of their first statements
	drawnFor     int            // for how many of those it has passed the gates of all partitions
	kept         []base.Key     // see keepGateIfPassed
	above        base.Timestamp // its values must be reserved after this, when the last of the open ones was opened

	watch GateWatch // the latest, whose space the next one uses

	locked    map[base.Key]bool // the gates that it has locked itself
	lockedFor base.Timestamp    // the latest snapshot after whose taking it has found all those locks in place
}

// Passage is a gate that a transaction has come through, as it was then.
type Passage struct {
	table    catalog.ID
	closedAt base.Timestamp
}

func (p *passages) reset() { *p = passages{open: p.open[:0], watch: p.watch} }

// NoteParents takes the tables that a statement is about to write, for PassGatesOfPartitions.
func (l *Locks) NoteParents(written []*catalog.Table) {
	p := &l.passages
	for _, table := range written {
		if table.Partitioning != nil && !slices.Contains(p.parents, table.ID) {
			p.parents = append(p.parents, table.ID)
		}
	}
}

func hasPassage(list []Passage, table catalog.ID) bool {
	return slices.ContainsFunc(list, func(p Passage) bool { return p.table == table })
}

func (p *passages) hasPassed(table catalog.ID) bool {
	return hasPassage(p.open, table) || hasPassage(p.shared, table)
}

// DrawAbove returns the timestamp after which the transaction's serial values must have been reserved.
func (l *Locks) DrawAbove() base.Timestamp { return l.passages.above }

// sharesGate reports whether a key is that of a gate which the transaction shares.
func (p *passages) sharesGate(key base.Key) bool {
	return slices.ContainsFunc(p.shared, func(one Passage) bool { return catalog.GateKey(one.table) == key })
}

// gateLock returns the transaction's own lock on a table's gate, or nil.
func (l *Locks) gateLock(table catalog.ID) *advisoryLock {
	if len(l.advisory) == 0 { // the common case builds no key
		return nil
	}
	return l.advisory[catalog.GateKey(table)]
}

// hasGate reports whether other transactions can write a table.
func (l *Locks) hasGate(table *catalog.Table) bool {
	isNew := l.pin.Locked() && catalog.Get[*catalog.Table](l.pin.Committed(), table.ID) == nil
	return table.Kind == catalog.Stored && !isNew && !l.env.IsTemporary(table)
}

// PassGates takes the transaction through the gates of some tables, before it writes them.
func (l *Locks) PassGates(written []*catalog.Table, policy kv.WaitPolicy) error {
	p := &l.passages
	tables := make([]catalog.ID, 0, usualTables)
	for _, table := range written {
		if !p.hasPassed(table.ID) && l.hasGate(table) && l.gateLock(table.ID) == nil {
			if err := l.Enter(table, Writes, policy); err != nil {
				return err
			}
			l.pin.UseGate(table.ID)
			tables = append(tables, table.ID)
		}
	}
	if len(tables) == 0 {
		return nil
	}
	// The commit would notice a closing of which the node has only just been told, but then it is too late to wait.
	if !l.env.Provisional() {
		present := l.pin.Present
		if l.env.LeaveWitnessesToCommit() { // only a machine that has been stopped then learns of it too late
			present = l.pin.PresentByOwnClock
		}
		if _, err := present(l.env.Context()); err != nil {
			return err
		}
	}
	found, err := l.node.gatesOf(l.env.Context(), tables, make([]gate, 0, usualTables))
	if err == nil && l.env.Member() != nil {
		found, err = l.openOverdueGates(tables, found)
	}
	if err != nil {
		return err
	}
	var shared []Passage
	polled := false
	for i, g := range found {
		if !g.isOpen() {
			shared = append(shared, Passage{tables[i], g.closedAt})
			polled = polled || g.polled
		}
	}
	if shared != nil {
		if policy == kv.Wait && !polled && l.env.WillAwaitGates(shared) {
			return ErrAwaitGates
		} else if err := l.shareGates(shared, policy); err != nil {
			return err
		}
	}
	for i, g := range found {
		if g.isOpen() {
			p.open = append(p.open, Passage{tables[i], g.closedAt})
			p.above = max(p.above, g.openedAt)
		}
	}
	p.shared = append(p.shared, shared...)
	return nil
}

// PassGatesOfPartitions comes before a draw under CACHE 1, when nobody knows yet to which partition its row will go.
func (l *Locks) PassGatesOfPartitions() error {
	for p := &l.passages; p.drawnFor < len(p.parents); p.drawnFor++ {
		parent := catalog.Get[*catalog.Table](l.pin.Snapshot(), p.parents[p.drawnFor])
		if parent == nil { // the transaction has dropped it
			continue
		}
		if err := l.PassGates(l.pin.Snapshot().Tree(parent), kv.Wait); err != nil {
			return err
		}
	}
	return nil
}

// shareGates takes the shared locks of some closed gates, which must then last until the commit.
func (l *Locks) shareGates(closed []Passage, policy kv.WaitPolicy) error {
	var keys []base.Key
	for _, p := range closed {
		keys = append(keys, catalog.GateKey(p.table))
	}
	if err := l.env.ForgoSpeculation(); err != nil {
		return err
	} else if _, err := l.env.Txn().Share(l.env.Context(), keys, policy, nil); err != nil {
		return err
	}
	for _, key := range keys {
		l.env.Txn().Retain(key)
	}
	return nil
}

// keepGateIfPassed has a gate's lock outlast a return to a savepoint, if the transaction has come through that gate
// before. Its earlier writes rest on that lock from now on, so it could not commit without.
func (l *Locks) keepGateIfPassed(table catalog.ID) {
	p := &l.passages
	if lock := l.gateLock(table); !lock.kept && p.hasPassed(table) {
		lock.kept = true
		p.kept = append(p.kept, catalog.GateKey(table))
	}
}

func (l *Locks) endKeptGates() {
	for _, key := range l.passages.kept {
		if l.advisory[key] != nil {
			l.endAdvisory(key)
		}
	}
}

// GateWatch is the passages that a closing would spoil, during one attempt to commit.
type GateWatch struct {
	passages []Passage
	tables   []catalog.ID
	readAt   base.Timestamp // if not zero, no closing had spoilt them by then
}

// WatchGates comes before the pin's BeginAttempt. A closing then waits for the attempt, unless that has a window which
// is not the lease's.
func (l *Locks) WatchGates(ctx context.Context) (w GateWatch, err error) {
	w = GateWatch{passages: l.passages.watch.passages[:0], tables: l.passages.watch.tables[:0]}
	for _, p := range l.passages.open {
		lock := l.gateLock(p.table)
		if lock == nil || !lock.closed || lock.closedBefore != p.closedAt { // or else only this transaction has closed it
			l.pin.UseGate(p.table)
			w.passages = append(w.passages, p)
			w.tables = append(w.tables, p.table)
		}
	}
	l.passages.watch = w
	if len(w.tables) > 0 && l.pin.Locked() { // now, since others wait for a schema change once it has its window
		err = l.node.readWatched(ctx, &w)
	}
	return w, err
}

// readWatched asks the gates' range, and not the node's cache.
func (n *Node) readWatched(ctx context.Context, w *GateWatch) error {
	now, err := n.lease.Now(ctx)
	if err != nil {
		return err
	}
	closings, err := n.readVersions(ctx, keysOf(w.tables, catalog.ClosingKey), now)
	if err != nil {
		return err
	}
	for i, p := range w.passages {
		if closings[i] > p.closedAt {
			return ErrGateClosed
		}
	}
	w.readAt = now
	return nil
}

// CheckGates lets an attempt commit in its window only if no gate has been closed since the transaction passed it.
func (l *Locks) CheckGates(ctx context.Context, w *GateWatch, window *kv.Window) (err error) {
	if len(w.tables) == 0 {
		return nil
	}
	if !window.Unchanged.Empty() {
		if w.readAt == 0 {
			err = l.node.readWatched(ctx, w)
		}
		window.UnchangedKeys = keysOf(w.tables, catalog.ClosingKey)
		window.KeysSince = w.readAt
		return err
	}
	found, err := l.node.gatesOf(ctx, w.tables, make([]gate, 0, usualTables))
	for i, g := range found {
		if g.closedAt > w.passages[i].closedAt {
			return ErrGateClosed
		}
	}
	return err
}

// OpenGates follows a commit, up to which the transaction has kept its shared locks.
func (l *Locks) OpenGates(committed base.Timestamp) {
	for _, p := range l.passages.shared {
		l.node.gates.open(p, committed)
	}
}
