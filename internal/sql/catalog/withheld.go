package catalog

import (
	"cmp"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/sqlerr"
)

// Withholding marks a table or a sequence to which a subscription is applying one transaction in many commits. Only that
// subscription's worker may use it, and its definition stands still, unless the catalog is mended.
type Withholding struct {
	Subscription ID
	Whole        base.Timestamp // a moment just before the transaction's first commit
	Since        base.Timestamp `json:",omitempty"` // the table's Written, once mending has changed that
}

// WithheldSince returns the moment to which a withheld table's rows go back if the transaction is undone.
func (t *Table) WithheldSince() base.Timestamp { return cmp.Or(t.Withholding.Since, t.Written) }

// checkWithheld fails if a transaction's catalog has another definition of a table that stays withheld.
func checkWithheld(before, after *Snapshot) error {
	if after.counters.Changes >= before.counters.Changes+counterLeap { // no worker can release a table until it is mended
		return nil
	}
	for _, was := range before.Withheld() {
		if now := Get[*Table](after, was.ID); was.Kind == Stored && now != nil && now.Withholding != nil && !before.Has(now) {
			return ErrWithheld(was)
		}
	}
	return nil
}

// Withheld returns the tables and sequences that have a Withholding.
func (s *Snapshot) Withheld() []*Table {
	return slices.DeleteFunc(All[*Table](s), func(t *Table) bool { return t.Withholding == nil })
}

// ErrWithheld is for a change of such a table's definition.
func ErrWithheld(t *Table) error {
	return sqlerr.New(sqlerr.ObjectInUse, "a subscription is applying a large transaction to %q", t.Name).
		WithHint("Try again once a query of it has answered.")
}

// ErrAwaitSubscription is the ErrClosed of a statement that uses such a table.
var ErrAwaitSubscription error = awaitSubscription{}

type awaitSubscription struct{}

func (awaitSubscription) Unwrap() error { return ErrClosed }

func (awaitSubscription) Error() string {
	return kv.ErrConflict.Error() + ": a subscription is applying a large transaction to the table"
}
