package locks

import (
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
)

// Admit says whether a record may be prepared: rpc.OK, rpc.Waiting, or a refusal. It checks every
// condition as if the transaction held no locks, since it may have lost them.
//
// A prepare may have claims in other ranges that readers are waiting on. So it never waits for a mere
// lock, whose holder may be idle, and for another record only if that is younger, which rules out a cycle.
func (t *Table) Admit(r *state.PreparedTxn) rpc.Status {
	if t.Changing() {
		return rpc.Changing
	}
	if r.HasBarrier() && t.pending+len(t.ingesting) > 0 {
		// Nothing else waits for a schema change, so it can wait for anything.
		t.barrierQueued = true
		return rpc.Waiting
	}
	if len(t.reserving)+len(r.SpanItems) > 0 && !t.admitBesideReservations(r) {
		return rpc.Busy
	}
	if len(t.ingesting)+len(r.SpanItems) > 0 {
		if status := t.admitBesideBlocks(r); status != rpc.OK {
			return status
		}
	}
	verdict := rpc.OK
	meet := func(other *Prepared) {
		if !r.Older(other.PreparedTxn) {
			verdict = rpc.Busy
		} else if verdict == rpc.OK {
			verdict = rpc.Waiting
		}
	}
	for _, stretch := range r.WithoutBlocks().SpanItems {
		t.eachKeyOf(stretch, func(s *keyState) bool {
			for _, c := range s.undecided.All() {
				if c.Writes() {
					meet(c.prepared)
				}
			}
			return verdict != rpc.Busy
		})
	}
	if t.changed(r.SpanItems) {
		return rpc.Changed
	}
	for i := range r.Items {
		status := t.admitItem(r, &r.Items[i], meet)
		if status == rpc.Waiting && verdict == rpc.Waiting && r.Items[i].Writes() {
			t.enqueue(r.Items[i].Key, prepareQueued)
		}
		if status.IsRefusal() {
			verdict = status
		}
		if verdict.IsRefusal() {
			t.tidyAll(r.Items[:i+1])
			return verdict
		}
	}
	if verdict == rpc.OK {
		if _, found := t.mismatchedSpan(r.SpanItems, base.MaxTimestamp); found {
			verdict = rpc.Changed
		}
	}
	if verdict != rpc.OK {
		t.tidyAll(r.Items)
	}
	return verdict // if OK, Add follows, and uses the rows that were loaded
}

// Abandon is for a record that was admitted, but will not be added after all.
func (t *Table) Abandon(r *state.PreparedTxn) { t.tidyAll(r.Items) }

func (t *Table) tidyAll(items []rpc.Item) {
	for i := range items {
		if s, ok := t.keyStates.Get(items[i].Key); ok {
			t.tidy(s)
		}
	}
}

// admitItem calls meet for each record in the way, and then returns rpc.Waiting.
func (t *Table) admitItem(r *state.PreparedTxn, it *rpc.Item, meet func(*Prepared)) rpc.Status {
	s := t.keyState(it.Key)
	own := s.heldBy(r.Owner)
	if it.ReadAt != 0 && t.newest(s) > it.ReadAt {
		return rpc.Changed
	}
	if it.Retains && !own.isRetainable() {
		return rpc.Changed
	}
	if it.ForShare && t.hasPassedLock(r.Owner, it) {
		return rpc.Busy
	}
	claimed := it.Mode
	if it.ForUpdate {
		claimed = rpc.Write
	} else if it.Mode == rpc.Delta && !it.Writes() && own == nil {
		claimed = rpc.Read // it has only read some columns, and no lock keeps a reader out
	}
	switch claimed {
	case rpc.Write, rpc.Delta:
		// This is for fairness. A lock may be lost at any time, so its holder's own prepare checks the row again.
		isKeptOut := t.keepsOut(s, own, r.Owner, claimed) && !s.isHeldJointly(r.Owner, it)
		if isKeptOut || it.Writes() && s.sharedAgainst(own) {
			return rpc.Busy
		}
	default:
		if t.queued[s.key]&prepareQueued != 0 && !r.Urgent {
			return rpc.Busy
		}
	}
	if t.meetRivals(s, it, meet) {
		return rpc.Waiting
	}

	switch it.Mode {
	case rpc.Delta:
		if s.beingReplaced() {
			return rpc.Busy
		}
		return [...]rpc.Status{passes: rpc.OK, fails: rpc.Unmet, depends: rpc.Busy}[t.assess(s, own, it.Delta)]
	case rpc.Exists:
		if s.present && !s.loaded && !s.beingReplaced() {
			return rpc.OK
		}
		t.load(s)
		if t.mayVanishOrAppear(s) {
			return rpc.Busy
		} else if s.row == nil {
			return rpc.Unmet
		}
	default:
		if s.unfolded() && (it.Mode == rpc.Write || it.Absent) {
			return rpc.Busy
		}
		if it.Digest != "" {
			t.load(s) // so that the row is read from storage only once
		}
		if !t.rowMatches(it, base.MaxTimestamp) {
			return rpc.Changed
		}
		if it.Absent || it.Delta != nil {
			t.load(s)
			if it.Absent && s.row != nil || it.Delta != nil && !it.Delta.Fits(s.row) {
				return rpc.Unmet
			}
		}
	}
	return rpc.OK
}

// keepsOut reports whether a lock, the queue for one or a fence is in the way of a writer, who has the given claim or none.
func (t *Table) keepsOut(s *keyState, own *claim, owner base.TxnID, mode rpc.Mode) bool {
	return s.lockedAgainst(owner, mode) ||
		own == nil && (t.queued[s.key]&writeQueued != 0 || t.fenceAgainst(owner, s.key) != nil)
}

// meetRivals calls meet for the undecided records that cannot be pending beside the item.
func (t *Table) meetRivals(s *keyState, it *rpc.Item, meet func(*Prepared)) (met bool) {
	for _, p := range t.spanning {
		if it.Writes() && p.scanned(it.Key) {
			meet(p)
			met = true
		}
	}
	commutes := it.Mode == rpc.Delta && !isOrdered(it) || it.Mode == rpc.Exists
	if commutes && s.prepared[rpc.Write]+s.prepared[rpc.Read]+s.ordered == 0 {
		return met // the hot row's case, with no walk through its thousand claims
	}
	for _, c := range s.undecided.All() {
		if conflict(it, c.Item) || conflict(c.Item, it) {
			meet(c.prepared)
			met = true
		}
	}
	return met
}

// conflict reports whether committing a could spoil b.
func conflict(a, b *rpc.Item) bool {
	switch b.Mode {
	case rpc.Read:
		return a.Writes() || a.ForUpdate && b.Retains
	case rpc.Exists:
		return a.Mode == rpc.Write && a.Row == nil
	default:
		if isOrdered(b) && a.Writes() {
			return true
		}
		return a.Mode == rpc.Write
	}
}

// isOrdered reports whether an item is a change that relies on its row's version, as its transaction has drawn since.
func isOrdered(it *rpc.Item) bool { return it.Mode == rpc.Delta && it.ReadAt != 0 }

// scanned reports whether a key may be in one of the record's spans. It can be wrong only by saying yes, when the
// record has scanned several members in different places.
func (p *Prepared) scanned(key base.Key) bool {
	return rpc.SpanAt(p.spans, key).Contains(key) &&
		slices.ContainsFunc(p.members, func(m row.TableFilter) bool { return m.Holds(key) })
}
