package ordering

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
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
	// ErrGateClosed fails the commit of a writer that has passed a gate while it was open.
	ErrGateClosed = fmt.Errorf("%w: LOCK TABLE has locked a table since this transaction began to write it", kv.ErrConflict)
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

	// neverClosed has some of the gates for which lookUp has last returned no closing, each at the place that its ID
	// gives. It is read without the mutex, since a transfer asks about twelve. Any news of a closing empties it.
	neverClosed [64]atomic.Uint32
}

// maxUnsurveyed bounds gates.since, which every schema change adds to, at about 100 kB.
const maxUnsurveyed = 4096

// mayHaveClosed reports false if a table's gate has surely never been closed. The caller holds c.mu.
func (c *gates) mayHaveClosed(table catalog.ID) bool {
	return c.surveyed == nil || catalog.HasClosing(c.surveyed, table) || catalog.HasClosing(c.earlier, table) ||
		catalog.HasClosing(&c.since, table)
}

func (c *gates) placeOf(id catalog.ID) *atomic.Uint32 {
	return &c.neverClosed[int(id+id>>useShift*7)%len(c.neverClosed)] // apart from the table's turnstiles
}

// wereNeverClosed reports true only if lookUp would find that of all these gates.
func (c *gates) wereNeverClosed(tables []catalog.ID) bool {
	return !slices.ContainsFunc(tables, func(id catalog.ID) bool { return c.placeOf(id).Load() != uint32(id) })
}

// forgetNeverClosed comes with any change that may show a closing. The caller holds c.mu.
func (c *gates) forgetNeverClosed() {
	for i := range c.neverClosed {
		c.neverClosed[i].Store(0)
	}
}

// beginSurvey reports whether a survey is due. If so, endSurvey must follow before the next call.
func (c *gates) beginSurvey() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.surveyed != nil && !c.since.All && len(c.since.Entries()) <= maxUnsurveyed {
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
	c.forgetNeverClosed()
	if found != nil {
		c.surveyed = found
	} else {
		c.since.Merge(c.earlier)
	}
	c.earlier = nil
}

// SurveyGates is for one goroutine at a time. Until it succeeds, each gate is read by its first writers.
func (n *Node) SurveyGates(ctx context.Context) {
	if !n.gates.beginSurvey() {
		return
	}
	found, err := kv.View(n.db, func(txn kv.Txn) (*kv.Footprint, error) {
		if _, err := txn.Snapshot(ctx, n.catalog.Current().ReadAt); err != nil {
			return nil, err
		}
		return catalog.ReadClosings(ctx, txn)
	})
	if err != nil {
		found = nil
	}
	n.gates.endSurvey(found)
}

// Invalidate has the gates that may have been closed read again.
func (n *Node) Invalidate(writes *kv.Footprint) {
	c := &n.gates
	c.mu.Lock()
	defer c.mu.Unlock()
	c.epoch++
	c.forgetNeverClosed()
	c.since.Merge(writes)
	for id, g := range c.known {
		if writes.Overlaps(catalog.Closings(id)) {
			g.current = false
			c.known[id] = g
		}
	}
}

// lookUp appends the gates of some tables to found, and reports whether they are all current.
func (c *gates) lookUp(tables []catalog.ID, found []gate) (_ []gate, current bool, epoch int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	current = true
	for _, id := range tables {
		g, isKnown := c.known[id]
		found = append(found, g)
		isCurrent := g.current || !isKnown && !c.mayHaveClosed(id)
		if isCurrent && g.closedAt == 0 {
			c.placeOf(id).Store(uint32(id))
		}
		current = current && isCurrent
	}
	return found, current, c.epoch
}

// learn takes in the closings that a read has found, which began in some epoch, and returns the gates.
func (c *gates) learn(tables []catalog.ID, closings []base.Timestamp, epoch int) (found []gate) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.forgetNeverClosed()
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
func (c *gates) open(p Passage, sharedAt base.Timestamp) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if g := c.known[p.table]; g.closedAt == p.closedAt && !g.isOpen() && sharedAt > g.closedAt.Add(closedFor) {
		g.openedAt = sharedAt
		c.known[p.table] = g
	}
}

// ForgetDropped forgets the gates of the tables that a catalog no longer has.
func (n *Node) ForgetDropped(in *catalog.Snapshot) {
	c := &n.gates
	c.mu.Lock()
	defer c.mu.Unlock()
	c.forgetNeverClosed()
	maps.DeleteFunc(c.known, func(id catalog.ID, _ gate) bool { return catalog.Get[*catalog.Table](in, tableOf(id)) == nil })
}

// usualTables is how many tables' gates are looked up without an allocation.
const usualTables = 8

// gatesOf returns some tables' gates, with every closing of which the lease has told this node. That seldom takes a trip.
// It may use the space of room, which is empty.
func (n *Node) gatesOf(ctx context.Context, tables []catalog.ID, room []gate) ([]gate, error) {
	if n.gates.wereNeverClosed(tables) {
		return append(room, make([]gate, len(tables))...), nil
	}
	found, current, epoch := n.gates.lookUp(tables, room)
	if current {
		return found, nil
	}
	closings, err := n.readVersions(ctx, keysOf(tables, catalog.ClosingKey), n.catalog.Current().ReadAt)
	if err != nil {
		return nil, err
	}
	return n.gates.learn(tables, closings, epoch), nil
}

func keysOf(tables []catalog.ID, keyOf func(catalog.ID) base.Key) (keys []base.Key) {
	for _, id := range tables {
		keys = append(keys, keyOf(id))
	}
	return keys
}

// readVersions returns when each key's row was written, or zero if it has none, as of the present or a later timestamp.
func (n *Node) readVersions(ctx context.Context, keys []base.Key, atLeast base.Timestamp) ([]base.Timestamp, error) {
	return kv.View(n.db, func(txn kv.Txn) ([]base.Timestamp, error) {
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
