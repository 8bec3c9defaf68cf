package ledger

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/jackc/pgx/v5"

	"regionfast/internal/lab/wan"
)

// ViewLag is how far behind the cluster's views may be.
const ViewLag = 2 * time.Second

// CountRanges asks a node near a region how many ranges meet a condition.
func (b *Bank) CountRanges(ctx context.Context, near wan.Region, condition string) (count int64, err error) {
	err = b.AskRanges(ctx, near, "count(*) FILTER (WHERE "+condition+")", &count)
	return count, err
}

// AskRanges has a node near a region work out aggregates over all ranges. At 60,000 that takes it some 50 ms.
func (b *Bank) AskRanges(ctx context.Context, near wan.Region, aggregates string, into ...any) error {
	return b.Clients.Admin(ctx, near, func(ctx context.Context, conn *pgx.Conn) error {
		return conn.QueryRow(ctx, "SELECT "+aggregates+" FROM regionfast.ranges").Scan(into...)
	})
}

// RaftGroups returns the aggregate for AskRanges that counts a range once, however many tables share it.
func (b *Bank) RaftGroups() string {
	if b.withoutGroups {
		return "count(*)"
	}
	return "count(DISTINCT raft_group)"
}

// Settle returns once every range has been healthy for longer than ViewLag. It fails if the count of
// unhealthy ranges stops falling.
func (b *Bank) Settle(ctx context.Context, progress Progress) error {
	return b.settle(ctx, progress, "NOT healthy", false)
}

// homewardPatience is how long a new ledger waits for its leases to go home.
const homewardPatience = 30 * time.Second

// Among over manyNodes, some machine is always down or slow. A new ledger then waits only until the count of its unhealthy
// ranges has reached no new low for stuckAfter.
const manyNodes, stuckAfter = 200, 20 * time.Second

// settleTables is Settle without the ranges of the cluster's own data, but for the first. Among a thousand nodes, some of
// those are always being split for their load.
func (b *Bank) settleTables(ctx context.Context, progress Progress) error {
	const unsettled = "NOT healthy AND (table_name IS NOT NULL OR range_id = 1)"
	isLarge := len(b.Endpoints) > manyNodes
	err := b.settle(ctx, progress, unsettled+" AND (home_region IS NULL OR home_region = leaseholder_region)", isLarge)
	if err != nil || isLarge {
		return err
	}
	// Among many machines one is nearly always sick, and then its leases stay away from home.
	homeward, cancel := context.WithTimeout(ctx, homewardPatience)
	defer cancel()
	if err := b.settle(homeward, progress, unsettled, false); homeward.Err() == nil {
		return err
	}
	return ctx.Err()
}

func (b *Bank) settle(ctx context.Context, progress Progress, unsettled string, asFarAsItGoes bool) error {
	const pause, patience = 250 * time.Millisecond, 3 * time.Minute
	var most, last int64
	lastUnhealthy := time.Now()
	lastFall := time.Now()
	lowest, lowestAt := int64(math.MaxInt64), time.Now()
	for b.System == Regionfast {
		asked := time.Now()
		unhealthy, err := b.CountRanges(ctx, wan.USCentral, unsettled)
		if err != nil {
			return err
		}
		most = max(most, unhealthy)
		progress("waiting for ranges to settle", most-unhealthy, most)
		if unhealthy > 0 {
			lastUnhealthy = time.Now()
		} else if asked.Sub(lastUnhealthy) > ViewLag {
			break
		}
		if unhealthy < lowest || unhealthy > 2*lowest+100 { // the splits may show late
			lowest, lowestAt = unhealthy, time.Now()
		} else if asFarAsItGoes && time.Since(lowestAt) > stuckAfter {
			progress(fmt.Sprintf("going on with %d ranges that are not healthy", unhealthy), 0, 0)
			break
		}
		if unhealthy < last {
			lastFall = time.Now()
		} else if time.Since(lastFall) > patience {
			return fmt.Errorf("%d ranges are not healthy, and none has recovered for %v", unhealthy, patience)
		}
		last = unhealthy
		time.Sleep(pause)
	}
	return nil
}

// AwaitLeasesOutside returns when a node far from a lost region first sees every range leased elsewhere. It asks
// regionfast.nodes, which at 60,000 ranges costs a tenth of what regionfast.ranges does.
func (b *Bank) AwaitLeasesOutside(ctx context.Context, lost wan.Region, patience time.Duration) (at time.Duration, err error) {
	const pause = 100 * time.Millisecond
	const query = "SELECT sum(leases) FILTER (WHERE region <> $1) * $2 >= sum(replicas) FROM regionfast.nodes"
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	err = b.Clients.Admin(ctx, lost.Nearest()[wan.Regions-1], func(ctx context.Context, conn *pgx.Conn) error {
		for done := false; ; time.Sleep(pause) {
			if err := conn.QueryRow(ctx, query, lost.String(), wan.Regions).Scan(&done); err != nil || done {
				at = b.Now()
				return err
			}
		}
	})
	return at, err
}

// AwaitBalance returns once there are so many nodes, none has under half the replicas that another has, and
// for longer than ViewLag the fewest that any has have not changed.
func (b *Bank) AwaitBalance(ctx context.Context, nodes int) error {
	const query = "SELECT count(*), min(replicas), max(replicas) FROM regionfast.nodes"
	return b.Clients.Admin(ctx, wan.USCentral, func(ctx context.Context, conn *pgx.Conn) error {
		for before := int64(0); ; time.Sleep(ViewLag) {
			var count, fewest, most int64
			if err := conn.QueryRow(ctx, query).Scan(&count, &fewest, &most); err != nil {
				return err
			}
			if count == int64(nodes) && 2*fewest >= most && fewest == before {
				return nil
			}
			before = fewest
		}
	})
}

// MerchantLeaseholder returns the advertised address of the node that holds the merchant's lease.
func (b *Bank) MerchantLeaseholder(ctx context.Context) (address string, err error) {
	err = b.Clients.Admin(ctx, wan.USEast, func(ctx context.Context, conn *pgx.Conn) error {
		var start *string
		var node, holder *int64
		best := int64(-2)
		rows, _ := conn.Query(ctx, "SELECT start_key, leaseholder_node FROM regionfast.ranges WHERE table_name = 'accounts'")
		_, err := pgx.ForEachRow(rows, []any{&start, &node}, func() error {
			first := int64(-1) // stays so for the range that starts before any account
			if start != nil {
				_, _ = fmt.Sscan(*start, &first)
			}
			if first > best && first <= b.merchantAt(b.Now()) {
				best = first
				holder = node
			}
			return nil
		})
		if err != nil {
			return err
		}
		return conn.QueryRow(ctx, "SELECT advertise_address FROM regionfast.nodes WHERE node_id = $1", holder).Scan(&address)
	})
	return address, err
}
