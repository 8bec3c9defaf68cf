package catalog

import (
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/sqlerr"
)

// Withholding marks a table or a sequence to which a subscription is applying one transaction in many commits. Only that
// subscription's worker may use it, and its definition stands still. So its Written is the moment to which its rows go
// back if the transaction is undone.
type Withholding struct {
	Subscription ID
	Whole        base.Timestamp // a moment just before the transaction's first commit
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
