package sql

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

// In PostgreSQL, LOCK TABLE IN SHARE MODE waits for the writers under way and keeps new ones out, so its holder can poll
// for higher ids. Here that is the job of a table's gate: a row that LOCK TABLE locks, and that the writers share. But a
// shared lock costs a trip and keeps a transaction out of groups. So, as with PostgreSQL's fast-path locks, writers take
// it only while the table is being locked. At other times the gate is open, and they just note that:
//
//	writer  passes the open gate, draws 5 ............................... is refused, as the gate has closed since
//	locker       locks the gate, closes it, takes its snapshot, sees 6 ........... ends
//	writer                                       waits to share the gate ........... draws 7
//
// A closing writes a second row, and commits under the catalog's lease as a setval does. So the commits under way end
// before it, and every later one knows of it. It takes no lock on the catalog.
//
// A node opens the gate again when one of its sharers commits more than closedFor after the latest closing. No locker
// held the gate at that commit, and any later one finds the closing too old to rely on. Writers on hot rows wait for
// that, and do not share the gate: see gatewait.go.

// closedFor is how long writers share a gate after its closing. A reader that polls more often than this refuses nobody
// after its first poll. A longer time would keep a hot account out of its groups for longer after a single LOCK TABLE.
const closedFor = 4 * time.Second

var (
	errGateClosed = fmt.Errorf("%w: LOCK TABLE has locked a table since this transaction began to write it", kv.ErrConflict)
	errGateLost   = fmt.Errorf("%w: the lock of LOCK TABLE was lost with its leaseholder, or to a schema change", kv.ErrConflict)
)

// gate is what a node knows of one table's gate.
type gate struct {
	closedAt base.Timestamp // of the latest closing, or zero if there has been none
	openedAt base.Timestamp // when a sharer has opened it since, or zero
	current  bool           // no closing can have come since closedAt was read
	polled   bool           // it was still closed from shortly before, so it is not likely to open soon
}

func (g gate) isOpen() bool { return g.closedAt == 0 || g.openedAt != 0 }

// gates is a node's cache of them. It is safe for concurrent use.
type gates struct {
	mu    sync.Mutex
	known map[catalog.ID]gate
	epoch int // rises with each invalidation

	// Most tables are never locked, and their writers must make no trip to learn that. So the node surveys all closings.
	surveyed *kv.Footprint // the closings that the latest survey has found; nil before the first
	earlier  *kv.Footprint // while a survey is under way, what has been invalidated between the last one and its start
	since    kv.Footprint  // what has been invalidated since the latest survey began
}

// maxUnsurveyed bounds gates.since, which every schema change adds to, at about 100 kB.
const maxUnsurveyed = 4096

// mayHaveClosed reports false if a table's gate has surely never been closed. The caller holds c.mu.
func (c *gates) mayHaveClosed(table catalog.ID) bool {
	return c.surveyed == nil || catalog.HasClosing(c.surveyed, table) || catalog.HasClosing(c.earlier, table) ||
		catalog.HasClosing(&c.since, table)
}

// beginSurvey reports whether a survey is due. If so, endSurvey must follow before the next call.
func (c *gates) beginSurvey() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.surveyed != nil && !c.since.All && len(c.since.Entries) <= maxUnsurveyed {
		return false
	}
	c.earlier = new(c.since)
	c.since = kv.Footprint{}
	return true
}

// endSurvey takes the closings that have been found, or nil if the survey has failed.
func (c *gates) endSurvey(found *kv.Footprint) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if found != nil {
		c.surveyed = found
	} else {
		c.since.Merge(c.earlier)
	}
	c.earlier = nil
}

// surveyGates is for one goroutine at a time. Until it succeeds, each gate is read by its first writers.
func (e *Engine) surveyGates(ctx context.Context) {
	if !e.gates.beginSurvey() {
		return
	}
	found, err := kv.View(e.config.DB, func(txn kv.Txn) (*kv.Footprint, error) {
		if _, err := txn.Snapshot(ctx, e.catalog.Current().ReadAt); err != nil {
			return nil, err
		}
		return catalog.ReadClosings(ctx, txn)
	})
	if err != nil {
		found = nil
	}
	e.gates.endSurvey(found)
}

// invalidate has the gates that may have been closed read again.
func (c *gates) invalidate(writes *kv.Footprint) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.epoch++
	c.since.Merge(writes)
	for id, g := range c.known {
		if writes.Overlaps(catalog.Closings(id)) {
			g.current = false
			c.known[id] = g
		}
	}
}

// lookUp returns the gates of some tables, and whether they are all current.
func (c *gates) lookUp(tables []catalog.ID) (found []gate, current bool, epoch int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	current = true
	for _, id := range tables {
		g, isKnown := c.known[id]
		found = append(found, g)
		current = current && (g.current || !isKnown && !c.mayHaveClosed(id))
	}
	return found, current, c.epoch
}

// learn takes in the closings that a read has found, which began in some epoch, and returns the gates.
func (c *gates) learn(tables []catalog.ID, closings []base.Timestamp, epoch int) (found []gate) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.known == nil {
		c.known = map[catalog.ID]gate{}
	}
	for i, id := range tables {
		g := c.known[id]
		if closings[i] > g.closedAt {
			g = gate{closedAt: closings[i], polled: !g.isOpen() && closings[i] < g.closedAt.Add(2*closedFor)}
		}
		g.current = g.current || epoch == c.epoch
		c.known[id] = g
		found = append(found, g)
	}
	return found
}

// open follows a moment at which a gate was shared, after one of its closings.
func (c *gates) open(p passage, sharedAt base.Timestamp) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if g := c.known[p.table]; g.closedAt == p.closedAt && !g.isOpen() && sharedAt > g.closedAt.Add(closedFor) {
		g.openedAt = sharedAt
		c.known[p.table] = g
	}
}

func (c *gates) forgetDropped(s *catalog.Snapshot) {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.known, func(id catalog.ID, _ gate) bool { return catalog.Get[*catalog.Table](s, id) == nil })
}

// gatesOf returns some tables' gates, with every closing of which the lease has told this node. That seldom takes a trip.
func (e *Engine) gatesOf(ctx context.Context, tables []catalog.ID) ([]gate, error) {
	found, current, epoch := e.gates.lookUp(tables)
	if current {
		return found, nil
	}
	closings, err := e.readVersions(ctx, keysOf(tables, catalog.ClosingKey), e.catalog.Current().ReadAt)
	if err != nil {
		return nil, err
	}
	return e.gates.learn(tables, closings, epoch), nil
}

func keysOf(tables []catalog.ID, keyOf func(catalog.ID) base.Key) (keys []base.Key) {
	for _, id := range tables {
		keys = append(keys, keyOf(id))
	}
	return keys
}

// readVersions returns when each key's row was written, or zero if it has none, as of the present or a later timestamp.
func (e *Engine) readVersions(ctx context.Context, keys []base.Key, atLeast base.Timestamp) ([]base.Timestamp, error) {
	return kv.View(e.config.DB, func(txn kv.Txn) ([]base.Timestamp, error) {
		if _, err := txn.Snapshot(ctx, atLeast); err != nil {
			return nil, err
		}
		return versionsIn(ctx, txn, kv.Get, keys)
	})
}

func versionsIn(ctx context.Context, txn kv.Txn, how kv.OpKind, keys []base.Key) ([]base.Timestamp, error) {
	ops := make([]kv.Op, len(keys))
	for i, key := range keys {
		ops[i] = kv.Op{Kind: how, Key: key}
	}
	err := txn.Do(ctx, ops)
	versions := make([]base.Timestamp, len(keys))
	for i := range ops {
		if ops[i].Row != nil {
			versions[i] = ops[i].Written
		}
	}
	return versions, err
}

// passages is how a session's transaction has come through the gates of the tables that it writes.
type passages struct {
	open, shared []passage
	parents      []catalog.ID   // the partitioned tables that it writes, in the order of their first statements
	drawnFor     int            // for how many of those it has passed the gates of all partitions
	kept         []base.Key     // see keepGateIfPassed
	above        base.Timestamp // its values must be reserved after this, when the last of the open ones was opened

	locked    map[base.Key]bool // the gates that it has locked itself
	lockedFor base.Timestamp    // the latest snapshot after whose taking it has found all those locks in place
}

// passage is a gate that a transaction has come through, as it was then.
type passage struct {
	table    catalog.ID
	closedAt base.Timestamp
}

func (p *passages) reset() { *p = passages{open: p.open[:0]} }

func (p *passages) noteParents(written []*catalog.Table) {
	for _, table := range written {
		if table.Partitioning != nil && !slices.Contains(p.parents, table.ID) {
			p.parents = append(p.parents, table.ID)
		}
	}
}

func hasPassage(list []passage, table catalog.ID) bool {
	return slices.ContainsFunc(list, func(p passage) bool { return p.table == table })
}

func (p *passages) hasPassed(table catalog.ID) bool {
	return hasPassage(p.open, table) || hasPassage(p.shared, table)
}

// hasPassedAny reports whether the transaction has begun to write a table that others can write too.
func (p *passages) hasPassedAny() bool { return len(p.open)+len(p.shared)+len(p.locked) > 0 }

// sharesGate reports whether a key is that of a gate which the transaction shares.
func (p *passages) sharesGate(key base.Key) bool {
	return slices.ContainsFunc(p.shared, func(one passage) bool { return catalog.GateKey(one.table) == key })
}

// gateLock returns the transaction's own lock on a table's gate, or nil.
func (s *Session) gateLock(table catalog.ID) *advisoryLock {
	if len(s.advisory) == 0 { // the common case builds no key
		return nil
	}
	return s.advisory[catalog.GateKey(table)]
}

// hasGate reports whether other transactions can write a table.
func (s *Session) hasGate(table *catalog.Table) bool {
	return table.Kind == catalog.Stored && catalog.Get[*catalog.Table](s.pin.Committed(), table.ID) != nil &&
		(s.tempSchema == "" || !s.allTemporary(table))
}

// passGates takes the transaction through the gates of some tables, before it writes them.
func (s *Session) passGates(written []*catalog.Table, policy kv.WaitPolicy) error {
	p := &s.passages
	var tables []catalog.ID
	for _, table := range written {
		if !p.hasPassed(table.ID) && s.hasGate(table) && s.gateLock(table.ID) == nil {
			s.pin.UseGate(table.ID)
			tables = append(tables, table.ID)
		}
	}
	if tables == nil {
		return nil
	}
	// The commit would notice a closing of which the node has only just been told, but then it is too late to wait.
	if !s.attempt.provisional() {
		if _, err := s.pin.Present(s.env.Context); err != nil {
			return err
		}
	}
	found, err := s.engine.gatesOf(s.env.Context, tables)
	if err == nil && s.member != nil {
		found, err = s.openOverdueGates(tables, found)
	}
	if err != nil {
		return err
	}
	var shared []passage
	polled := false
	for i, g := range found {
		if !g.isOpen() {
			shared = append(shared, passage{tables[i], g.closedAt})
			polled = polled || g.polled
		}
	}
	if shared != nil {
		if policy == kv.Wait && !polled && s.willAwaitGates(shared) {
			return errAwaitGates
		} else if err := s.shareGates(shared, policy); err != nil {
			return err
		}
	}
	for i, g := range found {
		if g.isOpen() {
			p.open = append(p.open, passage{tables[i], g.closedAt})
			p.above = max(p.above, g.openedAt)
		}
	}
	p.shared = append(p.shared, shared...)
	return nil
}

// EnterPartition implements exec.Session. As in PostgreSQL, a lock on one partition keeps nobody out of the others.
func (s *Session) EnterPartition(partition, through *catalog.Table) error {
	path := append(make([]*catalog.Table, 0, 4), partition)
	for id := partition.PartitionOf; id != 0 && id != through.ID; id = path[0].PartitionOf {
		path = slices.Insert(path, 0, catalog.Get[*catalog.Table](s.pin.Snapshot(), id))
	}
	return s.passGates(path, kv.Wait)
}

// passGatesOfPartitions comes before a draw under CACHE 1, when nobody knows yet to which partition its row will go.
func (s *Session) passGatesOfPartitions() error {
	for p := &s.passages; p.drawnFor < len(p.parents); p.drawnFor++ {
		parent := catalog.Get[*catalog.Table](s.pin.Snapshot(), p.parents[p.drawnFor])
		if parent == nil { // the transaction has dropped it
			continue
		}
		if err := s.passGates(s.pin.Snapshot().Tree(parent), kv.Wait); err != nil {
			return err
		}
	}
	return nil
}

// shareGates takes the shared locks of some closed gates, which must then last until the commit.
func (s *Session) shareGates(closed []passage, policy kv.WaitPolicy) error {
	var keys []base.Key
	for _, p := range closed {
		keys = append(keys, catalog.GateKey(p.table))
	}
	if err := s.forgoSpeculation(); err != nil {
		return err
	} else if _, err := s.Txn().Share(s.env.Context, keys, policy); err != nil {
		return err
	}
	s.Txn().Retain(keys)
	return nil
}

// keepGateIfPassed has a gate's lock outlast a return to a savepoint, if the transaction has come through that gate
// before. Its earlier writes rest on that lock from now on, so it could not commit without.
func (s *Session) keepGateIfPassed(table catalog.ID) {
	p := &s.passages
	if lock := s.gateLock(table); !lock.kept && p.hasPassed(table) {
		lock.kept = true
		p.kept = append(p.kept, catalog.GateKey(table))
	}
}

func (s *Session) endKeptGates() {
	for _, key := range s.passages.kept {
		if s.advisory[key] != nil {
			s.endAdvisory(key)
		}
	}
}

// gateWatch is the passages that a closing would spoil, during one attempt to commit.
type gateWatch struct {
	passages []passage
	tables   []catalog.ID
	readAt   base.Timestamp // if not zero, no closing had spoilt them by then
}

// watchGates comes before the pin's BeginAttempt. A closing then waits for the attempt, unless that has a window which
// is not the lease's.
func (s *Session) watchGates(ctx context.Context) (w gateWatch, err error) {
	for _, p := range s.passages.open {
		lock := s.gateLock(p.table)
		if lock == nil || !lock.closed || lock.closedBefore != p.closedAt { // or else only this transaction has closed it
			s.pin.UseGate(p.table)
			w.passages = append(w.passages, p)
			w.tables = append(w.tables, p.table)
		}
	}
	if w.tables != nil && s.pin.Locked() { // now, since others wait for a schema change once it has its window
		err = s.engine.readWatched(ctx, &w)
	}
	return w, err
}

// readWatched asks the gates' range, and not the node's cache.
func (e *Engine) readWatched(ctx context.Context, w *gateWatch) error {
	now, err := e.lease.Now(ctx)
	if err != nil {
		return err
	}
	closings, err := e.readVersions(ctx, keysOf(w.tables, catalog.ClosingKey), now)
	if err != nil {
		return err
	}
	for i, p := range w.passages {
		if closings[i] > p.closedAt {
			return errGateClosed
		}
	}
	w.readAt = now
	return nil
}

// checkGates lets an attempt commit in its window only if no gate has been closed since the transaction passed it.
func (s *Session) checkGates(ctx context.Context, w *gateWatch, window *kv.Window) (err error) {
	if w.tables == nil {
		return nil
	}
	if !window.Unchanged.Empty() {
		if w.readAt == 0 {
			err = s.engine.readWatched(ctx, w)
		}
		window.UnchangedKeys = keysOf(w.tables, catalog.ClosingKey)
		window.KeysSince = w.readAt
		return err
	}
	found, err := s.engine.gatesOf(ctx, w.tables)
	for i, g := range found {
		if g.closedAt > w.passages[i].closedAt {
			return errGateClosed
		}
	}
	return err
}

// openGates follows a commit, up to which the transaction has kept its shared locks.
func (s *Session) openGates(committed base.Timestamp) {
	for _, p := range s.passages.shared {
		s.engine.gates.open(p, committed)
	}
}

// buildGates gives a row to each gate that has none, since only a row can be shared. It returns the latest closings.
func (e *Engine) buildGates(ctx context.Context, tables []catalog.ID) (closings []base.Timestamp, err error) {
	const maxTries = 8 // each fails only if another locker is building one of the same gates
	keys := slices.Concat(keysOf(tables, catalog.GateKey), keysOf(tables, catalog.ClosingKey))
	for range maxTries {
		versions, err := e.readVersions(ctx, keys, 0)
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
		err = e.insertEmptyRows(ctx, missing)
		if err == nil {
			return versions[len(tables):], nil
		} else if !errors.Is(err, kv.ErrWrongAssumption) && !errors.Is(err, kv.ErrConflict) && !errors.Is(err, kv.ErrAmbiguous) {
			return nil, err
		}
	}
	return nil, kv.ErrConflict
}

// insertEmptyRows waits for no lock, as that wait would be hidden from the search for deadlocks.
func (e *Engine) insertEmptyRows(ctx context.Context, absent []kv.Op) error {
	txn := e.config.DB.Begin(kv.Options{Optimistic: true})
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
func (s *Session) closeGates(tables []catalog.ID, closings []base.Timestamp) error {
	ctx := s.env.Context
	now, err := s.engine.lease.Now(ctx)
	if err != nil {
		return err
	}
	var due []catalog.ID
	for i, id := range tables {
		// It is closed again in good time, so that a reader that polls keeps it from opening.
		if lock := s.advisory[catalog.GateKey(id)]; !lock.closed && now >= closings[i].Add(closedFor/2) {
			due = append(due, id)
		}
	}
	if due == nil {
		return s.readFromPresent()
	}
	before, err := s.engine.writeClosings(ctx, due)
	if err != nil {
		return err
	}
	for i, id := range due {
		lock := s.advisory[catalog.GateKey(id)]
		lock.closed = true
		lock.closedBefore = before[i]
	}
	return s.readFromPresent()
}

// noteGateLock follows the locking of a gate.
func (p *passages) noteGateLock(key base.Key) {
	if p.locked == nil {
		p.locked = map[base.Key]bool{}
	}
	p.locked[key] = true
	p.lockedFor = 0
}

// confirmGateLocks fails if the snapshot has moved, and one of the transaction's gates is no longer locked by it. Writers
// may then have got in ahead of the snapshot, and one with a lower id than it shows may still be under way. A lock that is
// lost is not asked for again before the commit, so one that is there has been there throughout.
func (s *Session) confirmGateLocks() error {
	p := &s.passages
	if len(p.locked) == 0 || s.txn.kv == nil {
		return nil
	}
	snapshot, _ := s.txn.kv.Observed()
	if snapshot <= p.lockedFor {
		return nil
	}
	// The writers that get in once the lock is lost can commit below the snapshot until that is past.
	if err := s.engine.config.Cluster.AwaitPast(s.env.Context, snapshot); err != nil {
		return err
	} else if err := s.probeGateLocks(); err != nil {
		return err
	}
	p.lockedFor = snapshot
	return nil
}

// probeGateLocks asks the leaseholders whether the transaction still has the gates that it has locked.
func (s *Session) probeGateLocks() error {
	p := &s.passages
	if len(p.locked) == 0 {
		return nil
	}
	holders, err := kv.View(s.engine.config.DB, func(txn kv.Txn) (map[base.Key]base.TxnID, error) {
		return txn.LockedBy(s.env.Context, slices.Sorted(maps.Keys(p.locked)))
	})
	if err != nil {
		return err
	}
	for key := range p.locked {
		own := cmp.Or(s.advisory[key].holder, s.txn.kv)
		if holder, locked := holders[key]; !locked || holder != own.ID() {
			return errGateLost
		}
	}
	return nil
}

// writeClosings closes some gates, and returns when each had been closed before.
func (e *Engine) writeClosings(ctx context.Context, tables []catalog.ID) (before []base.Timestamp, err error) {
	const maxTries = 3
	keys := keysOf(tables, catalog.ClosingKey)
	guard := e.lease.Change(catalog.Closings(tables...))
	write := func() (before []base.Timestamp, err error) {
		txn := e.config.DB.Begin(kv.Options{Guard: guard})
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
func (s *Session) readFromPresent() error {
	if t := &s.txn; t.stale || t.exported || s.asOf() != 0 {
		return nil
	}
	now, err := s.engine.lease.Now(s.env.Context)
	if err == nil {
		_, err = s.Txn().Snapshot(s.env.Context, now)
	}
	return err
}
