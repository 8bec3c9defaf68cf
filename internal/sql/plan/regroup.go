package plan

import (
	"slices"

	"regionfast/internal/sql/exec"
)

// regrouped optimizes the aggregate of a subquery that runs for each row of a long scan, and is tied to that row only by
// equalities. After its first runs it computes all the groups at once, which workers can do. It returns nil for any other.
//
//	(SELECT sum(amount) FROM entries WHERE account = a.id)  =>  SELECT account, sum(amount) FROM entries GROUP BY 1
func (b *builder) regrouped(a *exec.Aggregate, d demand) node {
	if !b.runsOften || a.Keys != nil || b.plan.Hides || b.callsRoutine || slices.ContainsFunc(a.Parts().Exprs, isOpaque) {
		return nil
	}
	scan, conditions := unwrapped(a.Input, ownReads(a.Parts()))
	if scan == nil || slices.ContainsFunc(a.Calls, func(call *exec.AggregateCall) bool { return !call.Func.Combines }) {
		return nil
	}
	own := makes(scan)
	outer := reads(conditions...).minus(own)
	correlated, local := divide(conditions, func(e *expr) bool { return reads(e).meets(outer) })
	probes, keys, rest := hashKeys(correlated, outer, own)
	if keys == nil || rest != nil || b.locked.meets(own) || !ownReads(a.Parts()).minus(own).empty() {
		return nil
	}
	h := &exec.Hashed{Keys: keys, Probes: probes, Carry: a.Parts().Makes}
	if all := (demand{filters: conditions}); b.looksUp(scan, all, outer) {
		b.limitLookUps(h, scan, all, local)
		if h.LookUps == 0 {
			return nil
		}
	}
	h.Cache = b.newCache()
	h.Otherwise = &exec.Aggregate{Input: new(exec.Values), Calls: a.Calls}
	grouped := &exec.Aggregate{Input: filtered(b.anotherScan(scan), local), Keys: keys, Calls: a.Calls}
	scan.Hashed = h.Cache
	b.runsOften = false
	h.Input = b.optimized(grouped, reads(keys...).union(setOf(h.Carry...)))
	h.LookUp = b.optimized(a, setOf(h.Carry...))
	b.runsOften = true
	return filtered(h, d.filters)
}

// anotherScan returns a second scan of the same table into the same slots. Neither has been optimized.
func (b *builder) anotherScan(scan *exec.Scan) *exec.Scan {
	other := new(*scan)
	other.Last = b.newCache()
	b.scans = append(b.scans, other)
	return other
}
