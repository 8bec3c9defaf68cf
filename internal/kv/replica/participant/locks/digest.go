package locks

import (
	"regionfast/internal/base"
	"regionfast/internal/kv/rpc"
)

// A speculative transaction is validated by value, and not by timestamp. It does not matter where it got a row from,
// or how old that was: if the row is the same at the commit timestamp, the transaction has computed what it would
// have computed then.

// A refusal names at most maxConflicts keys, and brings back rows of at most maxCorrectionBytes each.
const maxConflicts, maxCorrectionBytes = 64, 16 << 10

// rowMatches reports whether an item's row is as its digest says, at a timestamp at which it is Readable.
func (t *Table) rowMatches(it *rpc.Item, at base.Timestamp) bool {
	if it.Digest == "" {
		return true
	}
	row, _ := t.Get(it.Key, at)
	return rpc.DigestRow(row) == it.Digest
}

// isRewritten reports whether an item that relies on its row's version too has a later one: see kv.DrawOrder.Drew.
func (t *Table) isRewritten(it *rpc.Item) bool {
	if it.ReadAt == 0 {
		return false
	}
	_, written := t.Get(it.Key, base.MaxTimestamp)
	return written > it.ReadAt
}

// mismatchedSpan returns the first span that is not as its digest says, at a timestamp at which it is Readable.
// A span counts as mismatched, too, if there are too many keys to look at.
func (t *Table) mismatchedSpan(stretches []rpc.SpanItem, at base.Timestamp) (_ base.Span, found bool) {
	if len(stretches) == 0 {
		return base.Span{}, false // before room is allocated
	}
	room := rpc.MaxDigestedRows
	for _, stretch := range stretches {
		if stretch.Digest == "" {
			continue
		}
		digester := rpc.NewSpanDigester()
		for rest := stretch.Span; !rest.Empty() && room >= 0; {
			span := rest
			rest = base.Span{}
			t.Scan(span, stretch.Only, at, false, func(key base.Key, row []byte, _ base.Timestamp) bool {
				room -= 1 + len(row)/1024
				if !stretch.Only.Holds(key) {
					rest = stretch.Only.Skip(span, key, false)
					return false
				}
				if row != nil {
					digester.Add(key, row)
				}
				return room >= 0
			})
		}
		if room < 0 || digester.Sum() != stretch.Digest {
			return stretch.Span, true
		}
	}
	return base.Span{}, false
}

// hasPassedLock reports whether a speculative run should have waited for a lock on an item's key. It runs before or after
// the groups, whose locks no client can see.
func (t *Table) hasPassedLock(owner base.TxnID, it *rpc.Item) bool {
	if !it.ForUpdate && !it.ForShare {
		return false
	} else if t.fenceAgainst(owner, it.Key) != nil {
		return true
	}
	mode := rpc.Delta
	if it.ForUpdate {
		mode = rpc.Write
	}
	s, ok := t.keyStates.Get(it.Key)
	if !ok || s.hasJointLocks() {
		return false
	}
	// A sharer waits for additions too. A change that has only been tested does not, as those commute with it.
	return s.lockedAgainst(owner, mode) || it.Mode != rpc.Delta && s.isHeldForChange(owner)
}

// Mismatches returns what is not as its digest says, in a part that is Readable at a timestamp, and the locks that it
// has passed.
func (t *Table) Mismatches(part rpc.Footprint, at base.Timestamp) (conflicts []rpc.Conflict) {
	for i := range part.Items {
		if it := &part.Items[i]; len(conflicts) < maxConflicts && (!t.rowMatches(it, at) || t.hasPassedLock(base.TxnID{}, it)) {
			conflicts = append(conflicts, rpc.Conflict{Key: it.Key})
		}
	}
	if span, found := t.mismatchedSpan(part.SpanItems, at); found {
		conflicts = append(conflicts, rpc.Conflict{Key: span.Start})
	}
	return conflicts
}

// Conflicts explains the refusal of a prepare, as far as its digests go. Nothing relies on the explanation: it only
// helps the gateway to choose how to run the transaction again.
func (t *Table) Conflicts(owner base.TxnID, part rpc.Footprint) (conflicts []rpc.Conflict) {
	for i := range part.Items {
		it := &part.Items[i]
		if it.Digest == "" || len(conflicts) == maxConflicts {
			continue
		}
		if t.inUse(owner, it) {
			conflicts = append(conflicts, rpc.Conflict{Key: it.Key})
		} else if !t.rowMatches(it, base.MaxTimestamp) || t.isRewritten(it) {
			conflicts = append(conflicts, t.correction(it.Key))
		}
	}
	for _, stretch := range part.SpanItems {
		quiet := func(s *keyState) bool { return !s.blocksRead(base.MaxTimestamp) }
		if stretch.Digest != "" && len(conflicts) < maxConflicts && !t.eachKeyOf(stretch, quiet) {
			conflicts = append(conflicts, rpc.Conflict{Key: stretch.Span.Start})
		}
	}
	if span, found := t.mismatchedSpan(part.SpanItems, base.MaxTimestamp); found {
		conflicts = append(conflicts, rpc.Conflict{Key: span.Start})
	}
	return conflicts
}

// BlindWritesInUse returns the rows that a refused prepare writes without having read them, and that others are using. A
// group that is told of none does not queue for their locks, and is refused again in each round.
func (t *Table) BlindWritesInUse(owner base.TxnID, part rpc.Footprint) (conflicts []rpc.Conflict) {
	for i := range part.Items {
		it := &part.Items[i]
		if it.Digest == "" && it.Mode == rpc.Write && len(conflicts) < maxConflicts && t.inUse(owner, it) {
			conflicts = append(conflicts, rpc.Conflict{Key: it.Key})
		}
	}
	return conflicts
}

// FailedTests returns the rows that fail the tests of a refused prepare's changes. Like Conflicts, it is only a hint.
func (t *Table) FailedTests(part rpc.Footprint) (conflicts []rpc.Conflict) {
	for i := range part.Items {
		it := &part.Items[i]
		if it.Mode != rpc.Delta || len(conflicts) == maxConflicts || t.surelyPasses(it) {
			continue
		}
		shown := t.correction(it.Key)
		if shown.Row != nil && it.Delta.Suits(shown.Row) && !it.Delta.Fits(shown.Row) {
			conflicts = append(conflicts, shown)
		}
	}
	return conflicts
}

// surelyPasses reports whether the escrow shows that a change passes its tests, which spares working out a hot row.
func (t *Table) surelyPasses(it *rpc.Item) bool {
	s, ok := t.keyStates.Get(it.Key)
	return ok && s.unfolded() && !s.beingReplaced() && t.assess(s, nil, it.Delta) == passes
}

func (t *Table) correction(key base.Key) rpc.Conflict {
	row, _ := t.Get(key, base.MaxTimestamp)
	if len(row) > maxCorrectionBytes {
		return rpc.Conflict{Key: key}
	}
	return rpc.Conflict{Key: key, Outdated: true, Row: row}
}

// inUse reports whether another transaction has, or waits for, a claim on an item's key that is in the item's way.
func (t *Table) inUse(owner base.TxnID, it *rpc.Item) bool {
	alone := rpc.Footprint{Items: []rpc.Item{{Key: it.Key}}}
	if t.ReservedAgainst(owner, alone, base.MaxTimestamp) || t.Ingesting(alone, base.MaxTimestamp) {
		return true
	} else if it.ForShare && t.hasPassedLock(owner, it) {
		return true
	}
	s := t.keyState(it.Key)
	defer t.tidy(s)
	if (it.ForUpdate || it.Writes()) && t.keepsOut(s, s.heldBy(owner), owner, rpc.Write) && !s.isHeldJointly(owner, it) {
		return true
	}
	return s.undecided.Any(func(c *claim) bool { return conflict(it, c.Item) || conflict(c.Item, it) })
}
