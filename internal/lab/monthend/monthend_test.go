package monthend

import (
	"cmp"
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionfast/internal/lab/bench"
	"regionfast/internal/lab/localcluster"
	"regionfast/internal/lab/testbinary"
)

func wantError(t *testing.T, err error, want string) {
	t.Helper()
	if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
		t.Errorf("expected %q, got: %v", want, err)
	}
}

func TestASmallCloseIsRightAndASpoiltOneIsCaught(t *testing.T) {
	options := Options{Entries: minEntries, Seed: 1, Rate: 10, Limit: 5 * time.Minute, WarmUp: 100 * time.Millisecond,
		Batch: 70, Jobs: 4, SourceBin: cmp.Or(os.Getenv("PG_BIN"), "/usr/lib/postgresql/15/bin")}
	if _, err := os.Stat(options.SourceBin); err != nil {
		t.Skip("PostgreSQL 15 is not installed: set PG_BIN to the folder of its programs")
	}
	config := localcluster.Config{Binary: testbinary.Build(t)}
	t.Run("postgres", func(t *testing.T) {
		t.Parallel()
		closeAndSpoil(t, config, options.SourceBin, options, "done=33")
	})
	t.Run("regionfast", func(t *testing.T) {
		t.Parallel()
		short := options
		short.NoRestore = true // its changes of schema would take longer than all the rest
		closeAndSpoil(t, config, "", short, "done=32")
	})
}

func closeAndSpoil(t *testing.T, config localcluster.Config, postgresBin string, options Options, done string) {
	err := bench.WithTarget(t.Context(), config, postgresBin, func(ctx context.Context, target *bench.Target) error {
		r, err := newRun(target, options, bench.Observer{Progress: func(string, int64, int64) {}, Note: t.Logf})
		if err != nil {
			return err
		}
		defer r.payers.clients.Close()
		report, err := r.closeMonth(ctx)
		if err != nil {
			return err
		}
		var table strings.Builder
		report.WriteTable(&table)
		if !strings.HasSuffix(table.String(), done+" failed=0 overran=0 check=ok\n") || table.Len() >= 1800 {
			t.Errorf("the table has %d characters:\n%s", table.Len(), &table)
		}
		failSteps(ctx, t, r)
		spoilAnswers(ctx, t, r)
		return nil
	})
	wantError(t, err, "")
}

// failSteps shows that a step which fails or overruns is reported, and does not end the run.
func failSteps(ctx context.Context, t *testing.T, r *run) {
	defer func(limit time.Duration) { r.Limit = limit }(r.Limit)
	for _, c := range []struct {
		sql, want string
		limit     time.Duration
	}{{"SELECT 1 / 0", Failed, r.Limit}, {"SELECT pg_sleep(3600)", Overran, time.Second}} {
		r.Limit = c.limit
		s := r.payInterest("interest", r.Batch)
		s.work = statement(c.sql)
		wantError(t, r.take(ctx, s), "")
		if got := r.results[len(r.results)-1].time(); got != c.want {
			t.Errorf("%s is reported as %s", c.sql, got)
		}
	}
}

// spoilAnswers changes the database behind the benchmark's back.
func spoilAnswers(ctx context.Context, t *testing.T, r *run) {
	twice := r.payInterest("interest", r.Batch)
	once := twice.work
	twice.work = func(ctx context.Context, conn *pgx.Conn) error {
		wantError(t, statement(addInterest)(ctx, conn), "")
		return once(ctx, conn)
	}
	wantError(t, r.take(ctx, twice), "the interest on no balance")

	const spoil = "UPDATE entries e SET amount = amount + 0.0001 WHERE account_id = 1 AND " + inJune
	wantError(t, execAll(ctx, r.dsn(nearRegion), spoil), "")
	wantError(t, r.take(ctx, r.books.reports()[0].step(true)), "and should be")
	wantError(t, r.checkLedger(ctx), "rows of entries are not")
}
