package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"regionfast/internal/lab/client"
	"regionfast/internal/lab/ledger"
)

// meeting keeps several load machines in step. They meet in the database, the one thing that they
// all reach, so they need no addresses of each other and no common clock. They leave a meeting within
// a poll and a round trip of each other, which the warm-up absorbs.
type meeting struct {
	bank   *ledger.Bank
	number int
}

func (m *meeting) meet(ctx context.Context) error {
	const poll, undefinedTable = 100 * time.Millisecond, "42P01"
	b, near := m.bank, m.bank.From[0]
	if b.Parts == 1 {
		return nil
	}
	if m.number++; m.number == 1 && b.Part == 0 {
		err := b.Clients.Exec(ctx, near, "CREATE TABLE IF NOT EXISTS bench_meetings (meeting text, part bigint, PRIMARY KEY (meeting, part))")
		if err != nil {
			return err
		}
	}
	name := fmt.Sprintf("%d/%d", b.Seed, m.number)
	for {
		err := b.Clients.Admin(ctx, near, func(ctx context.Context, conn *pgx.Conn) error {
			_, err := conn.Exec(ctx, "INSERT INTO bench_meetings VALUES ($1, $2) ON CONFLICT DO NOTHING", name, b.Part)
			for present := 0; err == nil && present < b.Parts; time.Sleep(poll) {
				err = conn.QueryRow(ctx, "SELECT count(*) FROM bench_meetings WHERE meeting = $1", name).Scan(&present)
			}
			return err
		})
		if client.Code(err) != undefinedTable {
			return err
		}
		if err := sleep(ctx, time.Second); err != nil {
			return err
		}
	}
}

// Merge makes one report of those of all the load machines of a run.
func Merge(reports []LedgerReport) (*LedgerReport, error) {
	if len(reports) == 0 {
		return nil, errors.New("there is nothing to merge")
	}
	slices.SortFunc(reports, func(a, b LedgerReport) int { return slices.Compare(a.Included, b.Included) })
	all := &reports[0] // part 0 did the loading, and every part measured the same nodes
	for _, r := range reports[1:] {
		if r.Workload != all.Workload || !slices.EqualFunc(r.Steps, all.Steps, func(a, b Step) bool { return a.Offered == b.Offered }) {
			return nil, errors.New("the reports are of different runs")
		}
		all.Included = append(all.Included, r.Included...)
		for i, s := range r.Steps {
			step := &all.Steps[i]
			step.Summary.Merge(s.Summary)
			step.Clients.Merge(s.Clients)
			step.Cost.GeneratorCores += s.Cost.GeneratorCores
			step.judge(all.PeakP99)
		}
	}
	if len(all.Included) != all.Parts || len(slices.Compact(slices.Clone(all.Included))) != all.Parts {
		return nil, fmt.Errorf("the run had %d parts, but these reports are of parts %v", all.Parts, all.Included)
	}
	return all, nil
}
