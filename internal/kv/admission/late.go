package admission

import (
	"time"
)

const (
	// judgeEvery is the period over which a gateway compares its timely and its late commits at one node.
	judgeEvery = CreditLife
	// fewestLate is how many late commits in a period it takes to cut a limit. A lost packet makes one or two.
	fewestLate = 4
	// lowestCeiling lets enough through to find out when the node is quick again.
	lowestCeiling = 4
	// ceilingLife is how long a ceiling outlasts its last cut.
	ceilingLife = 2 * time.Second
)

// ceiling is a gateway's own limit on its calls to one node, on top of that node's grant.
//
// A grant reflects only the queues that the node can see, and it has to arrive. If the network to the node is what is
// full, the only sign is that commits there outlast their credits. The gateway then halves its calls to that node, as
// TCP halves its window after a loss, and each timely commit in a later period adds one call again.
type ceiling struct {
	limit int
	cutAt time.Duration // or zero

	periodStart  time.Duration
	timely, late int // commits in this period
}

func (c *ceiling) applies(now time.Duration) bool { return c.cutAt != 0 && now-c.cutAt < ceilingLife }

func (c *ceiling) allows(inUse int, now time.Duration) bool {
	return !c.applies(now) || inUse < c.limit
}

func (c *ceiling) note(late bool, inUse int, now time.Duration) {
	if now-c.periodStart >= judgeEvery {
		c.periodStart = now
		c.timely = 0
		c.late = 0
	}
	cutInThisPeriod := c.cutAt >= c.periodStart
	if !late {
		c.timely++
		if !cutInThisPeriod {
			c.limit++
		}
		return
	}
	c.late++
	if cutInThisPeriod || c.late < max(fewestLate, c.timely/4) {
		return
	}
	if c.applies(now) {
		inUse = min(inUse, c.limit)
	}
	c.limit = max(inUse/2, lowestCeiling)
	c.cutAt = now
}

// NoteCommit takes how a small commit has fared, which takes one round unless something is overloaded. A commit that
// waits for a lock or an election says nothing of that, and is left out.
func (t *Ticket) NoteCommit(shares []Share) {
	g := t.limiter
	now := g.host.Now()
	g.mu.Lock()
	defer g.mu.Unlock()
	t.noteCommit(shares, now)
}

// ReleaseCommit is NoteCommit and Release in one.
func (t *Ticket) ReleaseCommit(shares []Share) {
	g := t.limiter
	now := g.host.Now()
	g.mu.Lock()
	defer g.mu.Unlock()
	t.noteCommit(shares, now)
	t.holding = false
	g.admitted.ended++
	g.giveBack(t, now)
}

func (t *Ticket) noteCommit(shares []Share, now time.Duration) {
	g := t.limiter
	for _, s := range shares {
		node := g.account(s.Node)
		node.shards.of(s.Range).note(s.Took, now)
		t.noteAtRange(s, node, now)
		if s.Node == g.self {
			continue // no network lies between, and this node's own window sees all its queues
		}
		// A full link makes most of the node's shards late. One that is late by itself is left to its ranges' accounts.
		if !s.isLate() || node.shards.typical(now) >= CreditLife && !g.seesQueues(node, now) {
			node.ceiling.note(s.isLate(), node.inUse, now)
		}
	}
}

// seesQueues reports whether this node or another is already shrinking a window, for queues that explain late commits. To
// halve the calls as well would leave the cores idle a second later.
func (g *Limiter) seesQueues(other *account, now time.Duration) bool {
	lowGrant := other.limit < smallestShared && now-other.grantedAt < CreditLife
	return lowGrant || g.delay > TargetDelay
}

// misses tells an overload from one stall, such as a garbage collection, which makes all commits under way late at once.
type misses struct {
	periodStart  time.Duration
	timely, late int  // exact commits in this period
	wereCommon   bool // in the period before
}

// note reports whether over a fifth of the exact commits were late in the whole of the last period.
func (m *misses) note(late bool, now time.Duration) bool {
	if age := now - m.periodStart; age >= judgeEvery {
		*m = misses{periodStart: now, wereCommon: age < ceilingLife && m.late >= max(fewestLate, m.timely/4)}
	}
	if late {
		m.late++
	} else {
		m.timely++
	}
	return m.wereCommon
}

// NoteExact takes whether an exact commit has reached its leaseholders in time. Queues that a window accepts can be too
// long for that, and the nodes are then full of runs that all miss. So lasting misses halve the gateway's own calls.
func (g *Limiter) NoteExact(late bool) {
	const fewestCalls = idleWindow / 2 // which overload no node, so that misses must have another cause
	now := g.host.Now()
	g.mu.Lock()
	defer g.mu.Unlock()
	lasting := g.misses.note(late, now)
	if lasting || !late {
		g.own.ceiling.note(late, g.own.inUse, now)
	}
	g.own.ceiling.limit = max(g.own.ceiling.limit, fewestCalls)
}
