package catalog

import (
	"context"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// A transaction that fills a table for long, without the turn to change the catalog, would fail if a definition that it
// uses changed meanwhile. So it claims the table. A schema change that can be run again then gives up its turn, and waits.
// No safety rests on a claim.

func claimKey(table ID) base.Key { return LockKey(table) + "c" }

// Claim waits until no other transaction has a claim on a table, and gives txn one.
func Claim(ctx context.Context, txn kv.Txn, table ID) error {
	return txn.Do(ctx, []kv.Op{{Kind: kv.Queue, Key: claimKey(table)}})
}

// ClaimedError is the ErrClosed of a schema change that has met a claim.
type ClaimedError struct{ Table ID }

func (ClaimedError) Unwrap() error { return ErrClosed }

func (ClaimedError) Error() string {
	return kv.ErrConflict.Error() + ": another transaction is loading a table that the schema change affects"
}

// Yield says that the transaction's changes of the catalog give way to claims.
func (p *Pin) Yield() { p.yields = true }

// affectedTables returns those whose writers use a definition that the transaction has changed.
func (p *Pin) affectedTables() (tables []ID) {
	before := p.cached.Snapshot
	seen := map[ID]bool{}
	add := func(t *Table) {
		if t.Partitioning == nil && !seen[t.ID] {
			seen[t.ID] = true
			tables = append(tables, t.ID)
		}
	}
	for _, changed := range All[*Table](before) {
		if changed.Kind != Stored || p.private.Has(changed) {
			continue
		}
		for _, part := range before.Tree(changed) {
			add(part)
		}
		for _, ref := range before.ReferencesToRows(changed) {
			add(ref.Child)
		}
	}
	return tables
}
