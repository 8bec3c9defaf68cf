package admission

import (
	"fmt"
	"time"

	"regionfast/internal/base"
)

// Scope is something that can be short: a node's cores, disk and links, a range's shard, or a row's one core at the
// executor. A gateway keeps an account for each, and a transaction needs credits only in those that it is known to use.
// The zero Scope is the gateway itself.
type Scope struct {
	kind scopeKind
	id   uint64
}

type scopeKind uint8

const (
	gatewayScope scopeKind = iota
	nodeScope
	rangeScope
	rowScope
)

// NodeScope is the scope of the calls to a node's leaseholders.
func NodeScope(node base.NodeID) Scope { return Scope{nodeScope, uint64(node)} }

// RangeScope is the scope of the calls to one range.
func RangeScope(id base.RangeID) Scope { return Scope{rangeScope, uint64(id)} }

// RowScope is the scope of the shipments that need the row with some hash.
func RowScope(hash uint64) Scope { return Scope{rowScope, hash} }

// IsNode reports whether the scope is a whole node, which may be the gateway.
func (s Scope) IsNode() bool { return s.kind <= nodeScope }

// String names the scope for a client.
func (s Scope) String() string {
	switch s.kind {
	case nodeScope:
		return fmt.Sprintf("node %d", s.id)
	case rangeScope:
		return fmt.Sprintf("range %d", s.id)
	case rowScope:
		return "a hot row"
	}
	return "this node"
}

// Ranges and rows are many, and few are ever short. So one has an account only from its first sign of overload, and
// until that has been over for ceilingLife. In a healthy cluster, a transaction finds Limiter.short empty.

// open returns the account of a range or a row that has just shown a sign of overload. The caller holds the mutex.
func (g *Limiter) open(scope Scope, now time.Duration) *account {
	a := g.short[scope]
	if a == nil {
		a = &account{scope: scope, limit: unlimited}
		g.short[scope] = a
	}
	a.strainedAt = now
	return a
}

// closeLapsed forgets the accounts that hold nothing back any more. Credits that are still out are returned to nobody.
func (g *Limiter) closeLapsed(now time.Duration) {
	for scope, a := range g.short {
		if len(a.waiting) > 0 {
			a.strainedAt = now
		} else if now-a.strainedAt >= ceilingLife && !a.ceiling.applies(now) {
			delete(g.short, scope)
		}
	}
}
