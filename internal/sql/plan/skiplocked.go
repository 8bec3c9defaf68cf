package plan

import (
	"slices"

	"regionfast/internal/sql/exec"
)

// candidateTree is the input of a LockRows, as far down as it only finds, joins and orders rows.
type candidateTree struct {
	scans   []*exec.Scan
	carries []*[]exec.Slot
}

func (t *candidateTree) add(n node) {
	switch n := n.(type) {
	case *exec.Scan:
		t.scans = append(t.scans, n)
	case *exec.Partitions:
		t.scans = append(t.scans, n.Whole)
	case *exec.Filter:
	case *exec.Sort:
		t.carries = append(t.carries, &n.Carry)
	case *exec.Prefetch:
		t.carries = append(t.carries, &n.Carry)
	case *exec.Join:
		t.carries = append(t.carries, &n.LeftCarry, &n.RightCarry)
		if n.Fallback != nil {
			t.add(n.Fallback.Join)
		}
	default:
		return
	}
	for _, input := range n.Parts().Inputs {
		t.add(input)
	}
}

// peekAtCandidates has SKIP LOCKED read the tables that it locks outside its transaction: see exec.LockRows.Peeks.
func (b *builder) peekAtCandidates(l *exec.LockRows) {
	b.plan.SkipsLocked = true
	var tree candidateTree
	tree.add(l.Input)
	for _, key := range l.Keys {
		if !slices.ContainsFunc(tree.scans, func(s *exec.Scan) bool { return s.Key == key && s.Stored == 0 }) {
			return
		}
	}
	for i, key := range l.Keys {
		if first := slices.Index(l.Keys, key); first < i { // FOR UPDATE OF has named a table twice
			l.Stored = append(l.Stored, l.Stored[first])
			continue
		}
		stored := b.newSlot()
		l.Stored = append(l.Stored, stored)
		for _, scan := range tree.scans {
			if scan.Key == key {
				scan.Stored = stored
				l.Peeks = append(l.Peeks, scan)
			}
		}
		for _, carry := range append(tree.carries, &l.Carry) { // a row goes wherever its key does
			if slices.Contains(*carry, key) {
				*carry = append(slices.Clip(*carry), stored)
			}
		}
	}
	l.MayReadAhead = isHarmless(l.Input)
}

// isHarmless reports whether a node may be run for rows that the query turns out not to need.
func isHarmless(n node) bool {
	if _, locks := n.(*exec.LockRows); locks {
		return false
	} else if scan, ok := n.(*exec.Scan); ok && scan.Lock {
		return false
	}
	parts := n.Parts()
	return !slices.ContainsFunc(parts.Exprs, hasEffect) &&
		!slices.ContainsFunc(parts.Inputs, func(input node) bool { return !isHarmless(input) })
}
