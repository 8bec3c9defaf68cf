package catalog

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/retention"
	"regionfast/internal/sql/sqlerr"
)

// Withholding marks a table or a sequence to which a subscription is applying one transaction in many commits. Others
// must not see those parts: see subscription.Shield. Its definition stands still, unless the catalog is mended.
type Withholding struct {
	Subscription ID
	Whole        base.Timestamp // a moment just before the transaction's first commit
	Since        base.Timestamp `json:",omitempty"` // the table's Written, once mending has changed that
	Undoing      *Undoing       `json:",omitempty"` // nil unless the transaction has been given up
	Sequence     *SequenceDef   `json:",omitempty"` // as it was before the transaction restarted it
}

// Undoing says that a table's versions after Since, and up to Until, are parts of a transaction that has been given up.
type Undoing struct{ Since, Until base.Timestamp }

// UndoMarks has a deletion by each commit that undoes such parts, or empties a table for their TRUNCATE. Change feeds
// leave those out.
var UndoMarks = base.Prefix("\x02undone ")

// TruncationMark returns the one of UndoMarks that says that a table has been emptied. The table's definition cannot say
// so, as it must not change while it takes parts.
func TruncationMark(table ID, restartsIdentity bool) base.Key {
	return UndoMarks.Start + base.Key(fmt.Sprint("truncated ", table, restartsIdentity))
}

// IsTakingParts reports whether a table is withheld for a transaction that may yet commit.
func (t *Table) IsTakingParts() bool { return t.Withholding != nil && t.Withholding.Undoing == nil }

// WithheldSince returns the moment to which a withheld table's rows go back if the transaction is undone.
func (t *Table) WithheldSince() base.Timestamp {
	if undoing := t.Withholding.Undoing; undoing != nil {
		return undoing.Since
	}
	return cmp.Or(t.Withholding.Since, t.Written)
}

// positionKeys returns where a sequence's position is stored, and the one that it gets back if a transaction is undone.
func (t *Table) positionKeys() []base.Key {
	if t == nil || t.Kind != Sequence {
		return nil
	} else if t.Withholding == nil || t.Withholding.Sequence == nil {
		return []base.Key{t.SequenceKey()}
	}
	was := t.Clone()
	was.Sequence = t.Withholding.Sequence
	return []base.Key{t.SequenceKey(), was.SequenceKey()}
}

// checkWithheld fails if a transaction's catalog has another definition of a table that stays withheld.
func checkWithheld(before, after *Snapshot) error {
	if after.counters.Changes >= before.counters.Changes+counterLeap { // no worker can release a table until it is mended
		return nil
	}
	for _, was := range before.Withheld() {
		now := Get[*Table](after, was.ID)
		if was.Kind != Stored || now == nil || now.Withholding == nil {
			continue
		} else if !before.Has(now) && was.IsTakingParts() == now.IsTakingParts() {
			return ErrWithheld(was)
		}
	}
	return nil
}

// HoldOnParts names the hold on the history from which a subscription's parts can be undone. That has the only copy of
// committed rows, so no limit ends it.
func HoldOnParts(subscription ID) string { return fmt.Sprint("subscription/", subscription) }

// releaseHolds ends those holds with the last withheld table, whether that is released or dropped.
func releaseHolds(txn kv.Txn, before, after *Snapshot) {
	for _, was := range before.Withheld() {
		by := was.Withholding.Subscription
		if !slices.ContainsFunc(after.Withheld(), func(t *Table) bool { return t.Withholding.Subscription == by }) {
			retention.Release(txn, HoldOnParts(by))
		}
	}
}

// Withheld returns the tables and sequences that have a Withholding.
func (s *Snapshot) Withheld() []*Table {
	return slices.DeleteFunc(All[*Table](s), func(t *Table) bool { return t.Withholding == nil })
}

// withheldTables is what Pin.Withheld has worked out for one catalog.
type withheldTables struct {
	once sync.Once
	list []*Table
}

// Withheld is that of the committed catalog, and does not count as a read of it. The caller must not modify the list.
func (p *Pin) Withheld() []*Table {
	if p.cached == nil {
		return nil
	}
	s := p.cached.Snapshot
	s.withheld.once.Do(func() { s.withheld.list = s.Withheld() })
	return s.withheld.list
}

// ErrWithheld is for a change of such a table's definition.
func ErrWithheld(t *Table) error {
	return sqlerr.New(sqlerr.ObjectInUse, "a subscription is applying a large transaction to %q", t.Name).
		WithHint("Try again once regionfast.history_holds no longer lists the subscription.")
}

// ErrAwaitSubscription is the ErrClosed of a statement that uses such a table.
var ErrAwaitSubscription error = awaitSubscription{}

type awaitSubscription struct{}

func (awaitSubscription) Unwrap() error { return ErrClosed }

func (awaitSubscription) Error() string {
	return kv.ErrConflict.Error() + ": a subscription is applying a large transaction to the table"
}
