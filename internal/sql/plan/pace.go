package plan

import (
	"regionfast/internal/kv"
	"regionfast/internal/sql/exec"
)

// A LockRows that does not know how many rows are wanted locks thousands at a time, where PostgreSQL locks each as it is
// asked for. The optimizer tells it only of a LIMIT that it can evaluate a second time. This file tells it of the others.

// paceLocks follows the optimizer.
func (b *builder) paceLocks(p *exec.Plan) {
	if b.locked.empty() {
		return
	}
	roots := []node{p.Root}
	for _, sub := range b.subqueries {
		roots = append(roots, sub.Plan)
	}
	for _, root := range roots {
		walkTree(root, func(n node) {
			if limit, ok := n.(*exec.Limit); ok && limit.Count != nil {
				b.paceBy(limit)
			}
		})
	}
	if l, through := b.unpacedLock(p.Root); l != nil && through == nil && l.Wait == kv.SkipLocked && l.Peeks != nil {
		p.Claims = l
	}
}

func (b *builder) paceBy(limit *exec.Limit) {
	lock, through := b.unpacedLock(limit.Input)
	if lock == nil {
		return
	}
	limit.Needed = b.newSlot()
	lock.Needed = limit.Needed
	for _, cte := range through {
		cte.Lazy = true
	}
}

// unpacedLock returns the LockRows whose rows a tree passes on one at a time, if it has no count, and the WITH queries
// through which they come.
func (b *builder) unpacedLock(tree node) (*exec.LockRows, []*exec.CTE) {
	switch n := tree.(type) {
	case *exec.LockRows:
		if n.Wanted == nil {
			return n, nil
		}
	case *exec.Project:
		return b.unpacedLock(n.Input)
	case *exec.Filter:
		return b.unpacedLock(n.Input)
	case *exec.With:
		return b.unpacedLock(n.Body)
	case *exec.CTEScan:
		if c := b.ctes[n.CTE]; c != nil && c.readers == 1 && c.Node != nil && !c.Modifies {
			lock, through := b.unpacedLock(c.Node)
			return lock, append(through, n.CTE)
		}
	}
	return nil, nil
}
