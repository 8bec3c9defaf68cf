package admission

import (
	"cmp"
	"container/heap"
	"slices"
	"time"
)

// One role's flood must not get another's payments refused. So a free credit goes to the waiting role that holds the
// fewest, and only within a role to the oldest transaction. Each role also has its share of the places for waits. A role that
// is far less busy than another is not the cause of the overload, so all its transactions may wait for long.

// maxSparedWaiters bounds those of one role, which may be a lesser flood.
const maxSparedWaiters = 8 * fewWaiters

// role counts one role's transactions at a gateway. The limiter's mutex guards it.
type role struct {
	inUse   int // of the gateway's own credits
	waiting int
	places  Wait // that those take

	crowdedUntil time.Duration
}

func (r *role) load() int { return r.inUse + r.waiting }

// noteLoad follows a rise of a role's load.
func (g *Limiter) noteLoad(r *role) {
	if r.load() > g.busiest.load() {
		g.busiest = r
	}
}

// isSpared reports whether another role floods the gateway, with at least twice as many transactions as one has.
func (g *Limiter) isSpared(r *role) bool {
	flood := g.busiest.load()
	return flood > fewWaiters && flood >= 2*r.load() && r.waiting <= maxSparedWaiters
}

// SetRole says whose transactions the ticket is for. It comes before the first of them.
func (t *Ticket) SetRole(id uint64) {
	g := t.limiter
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.roles[id] == nil {
		g.roles[id] = new(role)
	}
	t.role = g.roles[id]
}

// queues is the tickets that wait at one account, in a queue for each role that has any.
type queues []queue

func (all queues) indexOf(r *role) int {
	return slices.IndexFunc(all, func(q queue) bool { return q[0].role == r })
}

func (all *queues) add(t *Ticket) {
	i := all.indexOf(t.role)
	if i < 0 {
		i = len(*all)
		*all = append(*all, nil)
	}
	heap.Push(&(*all)[i], t)
}

func (all *queues) remove(t *Ticket) {
	i := all.indexOf(t.role)
	heap.Remove(&(*all)[i], t.place)
	if len((*all)[i]) == 0 {
		*all = slices.Delete(*all, i, i+1)
	}
}

// next returns the ticket that is to have the next credit. There must be one.
func (all queues) next() *Ticket {
	return slices.MinFunc(all, func(a, b queue) int {
		return cmp.Or(cmp.Compare(a[0].role.inUse, b[0].role.inUse), cmp.Compare(a[0].firstTry, b[0].firstTry))
	})[0]
}
