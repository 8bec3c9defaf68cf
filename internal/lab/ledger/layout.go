package ledger

import (
	"context"

	"regionfast/internal/lab/client"
	"regionfast/internal/lab/wan"
)

// Layout says which of the ledger's tables share their ranges. The SQL of a transfer is the same in all.
type Layout string

// The layouts. The empty one is Inferred.
const (
	// Together has accounts, transfers and entries in one table group. The group gets the ranges that the three
	// would have had, so that the cluster has as many in all.
	Together Layout = "together"
	// Inferred asks for nothing, so the foreign key puts entries with accounts. They are split at the same values,
	// and the cluster has a quarter fewer ranges.
	Inferred Layout = "inferred"
	// Apart gives each table ranges of its own.
	Apart Layout = "apart"
)

// tablesByAccount are the tables whose keys begin with an account.
var tablesByAccount = []string{"accounts", "transfers", "entries"}

const undefinedTable = "42P01"

// AdaptLayout falls back to Apart if the database is of a build that has no table groups.
func (b *Bank) AdaptLayout(ctx context.Context) error {
	if b.System != Regionfast {
		return nil
	}
	err := b.Clients.Exec(ctx, wan.USCentral, "SELECT FROM regionfast.table_groups")
	if client.Code(err) != undefinedTable {
		return err
	}
	b.Layout = Apart
	b.withoutGroups = true
	return nil
}

// grouping returns the statements that give new tables their layout.
func (b *Bank) grouping() []string {
	switch {
	case b.System != Regionfast || b.withoutGroups || b.Schema != Standard:
		return nil
	case b.Layout == Together:
		return []string{"SELECT regionfast.place_with('transfers', 'accounts')"}
	case b.Layout == Apart:
		return []string{"SELECT regionfast.place_apart('entries')"}
	}
	return nil
}

// placedTables returns the tables by account that need their own homes and splits.
func (w Workload) placedTables() []string {
	if w.Schema == Serial {
		return serialByAccount
	}
	if w.Layout == Together {
		return tablesByAccount[:1]
	}
	return tablesByAccount
}

// keySlices is how many ranges the idempotency keys have in each region.
func (w Workload) keySlices() int64 { return max(1, int64(w.Ranges)/tables/wan.Regions) }

// slices is how many ranges the accounts have in each region.
func (w Workload) slices() int64 {
	if w.Layout == Together && w.Ranges > 0 {
		return int64(len(tablesByAccount)) * w.keySlices()
	}
	return w.keySlices()
}

// Probes is how many transfers it takes to write to every range of a region. Together, one can write to two slices.
func (w Workload) Probes() int64 {
	if w.Layout == Together {
		return (w.slices() + 1) / 2
	}
	return w.slices()
}

// probed returns the slices of a probe's payer, payee and key.
func (w Workload) probed(probe int64) (payer, payee, key int64) {
	if w.Layout == Together {
		return 2 * probe, min(2*probe+1, w.slices()-1), probe % w.keySlices()
	}
	return probe, probe, probe
}
