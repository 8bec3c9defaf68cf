package locks

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"regionfast/internal/base"
	"regionfast/internal/kv/rpc"
)

const (
	// lockBytes is what a lock counts as, apart from its key. Gateways count as much, so a leaseholder has room for
	// whatever one gateway of its size lets through.
	lockBytes = 256
	// uncountedLocks is how many locks of a transaction in one range are left out, so that a payment never touches the
	// counter that all ranges share.
	uncountedLocks = 16
	// largeOwnerBytes is how much a transaction must hold in one range to be refused more.
	largeOwnerBytes = 256 << 10
	// unfairFactor is how many times as much a hog must hold. Two that hold about as much never stop each other.
	unfairFactor = 2
)

// Memory counts the locks in all the tables of a node. It is safe for concurrent use.
type Memory struct {
	Limit int64 // zero for none

	mu           sync.Mutex
	used         int64
	leavingBytes int64 // the part of that which hogs hold
	holdings     map[base.TxnID]*holding
}

// holding is the counted locks of one transaction.
type holding struct {
	owner   base.TxnID
	party   base.Party
	bytes   int64
	leaving bool // it has been named as a hog
}

// Used returns how much is counted.
func (m *Memory) Used() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.used
}

// add changes a transaction's count.
func (m *Memory) add(owner base.TxnID, bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.holdings == nil {
		m.holdings = map[base.TxnID]*holding{}
	}
	h := m.holdings[owner]
	if h == nil {
		h = &holding{owner: owner}
		m.holdings[owner] = h
	}
	h.bytes += bytes
	m.used += bytes
	if h.leaving {
		m.leavingBytes += bytes
	}
	if h.bytes == 0 {
		delete(m.holdings, owner)
	}
}

// with calls fn for a transaction that is counted.
func (m *Memory) with(owner base.TxnID, fn func(*holding)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	fn(m.holdings[owner])
}

// CountIn has the table's locks counted, until StopCounting. It comes before any is held.
func (t *Table) CountIn(m *Memory) { t.memory = m }

// StopCounting is for a table that will not be used again.
func (t *Table) StopCounting() {
	for owner := range t.lockedBytes {
		t.uncount(owner)
	}
	t.memory = nil
}

// count follows a transaction's taking of a lock.
func (t *Table) count(owner base.TxnID, it *rpc.Item) {
	if t.memory == nil || len(t.owners[owner]) <= uncountedLocks {
		return
	}
	if t.lockedBytes == nil {
		t.lockedBytes = map[base.TxnID]int64{}
	}
	bytes := int64(lockBytes + len(it.Key))
	t.lockedBytes[owner] += bytes
	t.memory.add(owner, bytes)
}

func (t *Table) uncount(owner base.TxnID) {
	if bytes, counted := t.lockedBytes[owner]; counted {
		t.memory.add(owner, -bytes)
		delete(t.lockedBytes, owner)
	}
}

// attribute says for whom a transaction works, if its locks are counted.
func (t *Table) attribute(owner base.TxnID, party base.Party) {
	if t.lockedBytes[owner] > 0 && party != (base.Party{}) {
		t.memory.with(owner, func(h *holding) { h.party = party })
	}
}

func (t *Table) partyOf(owner base.TxnID) (party base.Party) {
	if t.lockedBytes[owner] > 0 {
		t.memory.with(owner, func(h *holding) { party = h.party })
	}
	return party
}

// MustGiveWay reports whether MakeRoomFor, in any table of the node, has named a transaction as a hog.
func (t *Table) MustGiveWay(owner base.TxnID) (must bool) {
	if t.lockedBytes[owner] > 0 {
		t.memory.with(owner, func(h *holding) { must = h.leaving })
	}
	return must
}

// MakeRoomFor reports whether a transaction may take one more lock. It may not if it holds many, and the node's are over
// their limit, unless others hold far more. Those are returned as hogs, once each, and their gateways must stop them.
func (t *Table) MakeRoomFor(owner base.TxnID, party base.Party) (fits bool, hogs []base.TxnID) {
	t.attribute(owner, party)
	if t.lockedBytes[owner] <= largeOwnerBytes || t.memory.Limit == 0 {
		return true, nil
	}
	return t.memory.makeRoomFor(owner)
}

func (m *Memory) makeRoomFor(owner base.TxnID) (fits bool, hogs []base.TxnID) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.used <= m.Limit {
		return true, nil
	}
	// The transaction does not wait for the hogs to go, so the limit is passed for that long, by a quarter at most.
	asker := m.holdings[owner]
	if asker.leaving || m.used > m.Limit+m.Limit/4 {
		return false, nil
	}
	for m.used-m.leavingBytes > m.Limit {
		hog := m.hogFor(asker)
		if hog == nil {
			return false, hogs
		}
		hog.leaving = true
		m.leavingBytes += hog.bytes
		hogs = append(hogs, hog.owner)
	}
	return true, hogs
}

// hogFor returns the transaction that must give way to another, or nil. It is the largest of the party that holds most.
// The rule is the one that a node has for its own sessions (sql/session/memory_reclaim.go).
func (m *Memory) hogFor(asker *holding) *holding {
	byParty := map[base.Party]int64{}
	var candidates []*holding
	for _, owner := range slices.SortedFunc(maps.Keys(m.holdings), base.TxnID.Compare) {
		h := m.holdings[owner]
		if h.leaving {
			continue
		}
		byParty[h.party] += h.bytes
		if asker.party.MayStop(h.party) {
			candidates = append(candidates, h)
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	hog := slices.MaxFunc(candidates, func(a, b *holding) int {
		return cmp.Or(cmp.Compare(byParty[a.party], byParty[b.party]), cmp.Compare(a.bytes, b.bytes))
	})
	unfair := byParty[hog.party] > unfairFactor*byParty[asker.party]
	if hog.party == asker.party {
		unfair = hog.bytes > max(m.Limit/2, unfairFactor*asker.bytes)
	}
	if !unfair {
		return nil
	}
	return hog
}
