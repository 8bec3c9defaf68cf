package session

import (
	"maps"
	"slices"
	"sync"

	"regionfast/internal/sql/budget"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/parse"
)

// statementCache keeps parsed query strings, with their plans. It has two generations: when the young one is full the
// old one is dropped, and whatever is still in use has by then been carried over.
//
// A statement that any session has prepared under a name is pinned. It stays to be found, and counts against the node's
// memory once, however many sessions have prepared it. Its plans can be made again, so they give way to other plans.
type statementCache struct {
	pool *budget.Pool

	mu                 sync.RWMutex
	young, old, pinned map[string][]*statement
	bytes              int                     // of the young generation
	held               map[*statement]struct{} // all that are pinned, also those that cannot be found by their text
	// byRole divides the memory of the pinned statements among the roles that were the first to prepare them.
	byRole map[catalog.ID]int64
	// heldPlans is the bytes of the pinned statements' plans.
	heldPlans int64
}

const (
	maxCachedText   = 16 << 10
	maxCachedBytes  = 4 << 20 // of one text's trees, or of one statement with its plans
	generationBytes = 16 << 20
	// plansShare is the part of the pool, one in so many, beyond which pinned statements lose their plans.
	plansShare = 4
)

var emptyQuery = []*statement{{class: classEmpty}} // shared by all engines, so it is never pinned

// find returns the statements of a query string, or nil.
func (c *statementCache) find(sql string) []*statement {
	if len(sql) > maxCachedText {
		return nil
	}
	c.mu.RLock()
	young := c.young[sql]
	old := []*statement(nil)
	if young == nil {
		young = c.pinned[sql]
		old = c.old[sql]
	}
	c.mu.RUnlock()
	if young != nil || old == nil {
		return young
	}
	return c.store(sql, old)
}

// add makes the statements of a query string that has just been parsed.
func (c *statementCache) add(sql string, all []parse.Statement, footprint int) []*statement {
	secret := slices.ContainsFunc(all, mayHoldPassword)
	show := showLater(sql, all)
	statements := make([]*statement, len(all))
	for i, parsed := range all {
		st := newStatement(sql, parsed)
		st.secret = secret
		st.show = show
		st.alone = len(all) == 1
		st.textBytes = footprint
		if !st.alone {
			st.textBytes = len(sql) + parse.Footprint(parsed.Text)
		}
		statements[i] = st
	}
	if len(sql) <= maxCachedText && footprint <= maxCachedBytes {
		return c.store(sql, statements)
	}
	return statements
}

// store returns the statements to use. If two sessions have parsed a text at once, both get the first's, so that all
// that the node learns about a statement is in one place.
func (c *statementCache) store(sql string, statements []*statement) []*statement {
	bytes := len(sql)
	for _, st := range statements {
		bytes += st.bytes() - len(sql)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if first := c.young[sql]; first != nil {
		return first
	}
	c.fill(bytes)
	c.young[sql] = statements
	return statements
}

// fill makes room in the young generation. The caller holds c.mu.
func (c *statementCache) fill(bytes int) {
	c.bytes += bytes
	if c.young == nil || c.bytes > generationBytes {
		c.old, c.young, c.bytes = c.young, map[string][]*statement{}, bytes
	}
}

// setPlans gives a statement another list of plans. It fails if the statement is pinned and they do not fit.
func (c *statementCache) setPlans(st *statement, plans []*planned) error {
	bytes := 0
	for _, p := range plans {
		bytes += p.Bytes + p.scope.PathBytes()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	more := int64(bytes) - st.planBytes.Load()
	if st.pins > 0 {
		c.makeRoomForPlans(more, st)
		if more <= 0 || bytes <= commonBytes { // a statement that has been prepared must survive a change of the schema
			c.pool.Force(more)
		} else if err := c.pool.Take(more); err != nil {
			return err
		}
		c.byRole[st.pinnedBy] += more
		c.heldPlans += more
	}
	st.planBytes.Store(int64(bytes))
	st.plans.Store(&plans)
	if st.bytes() > maxCachedBytes {
		delete(c.young, st.source)
		delete(c.old, st.source)
	} else if more > 0 && len(st.source) <= maxCachedText {
		c.fill(int(more))
	}
	return nil
}

// makeRoomForPlans drops the plans of other pinned statements than one, until so many more bytes of them fit well. It
// takes any: those in use are soon planned again, and the rest stay without. The caller holds c.mu.
func (c *statementCache) makeRoomForPlans(bytes int64, spared *statement) {
	most := min(c.pool.Limit()/plansShare, c.heldPlans+c.pool.Limit()-c.pool.Used())
	if bytes <= 0 || c.heldPlans+bytes <= most {
		return
	}
	for st := range c.held {
		if c.heldPlans+bytes <= most-most/8 {
			return
		} else if st != spared {
			freed := st.planBytes.Swap(0)
			st.plans.Store(nil)
			c.pool.Release(freed)
			c.byRole[st.pinnedBy] -= freed
			c.heldPlans -= freed
		}
	}
}

// pin counts a statement's memory until as many calls of unpin. The first pin takes that from the pool.
func (c *statementCache) pin(st *statement, role catalog.ID, take func(bytes int64) error) error {
	if st.class == classEmpty {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if st.pins == 0 {
		c.makeRoomForPlans(int64(st.bytes()), st)
		if err := take(int64(st.bytes())); err != nil {
			return err
		}
		st.pinnedBy = role
		c.held[st] = struct{}{}
		c.byRole[role] += int64(st.bytes())
		c.heldPlans += st.planBytes.Load()
		if st.alone && len(st.source) <= maxCachedText {
			c.pinned[st.source] = []*statement{st}
		}
	}
	st.pins++
	return nil
}

func (c *statementCache) unpin(st *statement) {
	if st.class == classEmpty {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	st.pins--
	if st.pins > 0 {
		return
	}
	delete(c.held, st)
	c.pool.Release(int64(st.bytes()))
	c.byRole[st.pinnedBy] -= int64(st.bytes())
	c.heldPlans -= st.planBytes.Load()
	if found := c.pinned[st.source]; found != nil && found[0] == st {
		delete(c.pinned, st.source)
	}
}

// pinnedByRole returns a copy of byRole.
func (c *statementCache) pinnedByRole() map[catalog.ID]int64 {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return maps.Clone(c.byRole)
}

// forgetPlans drops the plans for other catalogs than this, each of which keeps its own alive.
func (c *statementCache) forgetPlans(current *catalog.Snapshot) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	forget := func(st *statement) {
		if plans := st.plans.Load(); plans != nil && !(*plans)[0].scope.Same(current) {
			st.plans.CompareAndSwap(plans, nil)
		}
	}
	for st := range c.held {
		forget(st)
	}
	for _, generation := range []map[string][]*statement{c.young, c.old} {
		for _, statements := range generation {
			for _, st := range statements {
				forget(st)
			}
		}
	}
}
