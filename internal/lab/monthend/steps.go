package monthend

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/jackc/pgx/v5"
)

// step is one timed job.
type step struct {
	name string
	far  bool
	work func(context.Context, *pgx.Conn) error
	// check, if there is one, runs once the payments have ended, whether or not the work failed.
	check func(context.Context, *pgx.Conn, outcome) error
}

// outcome is how a step went.
type outcome struct {
	history
	failed bool
}

// The steps from which the CPU for a loaded row is computed.
const aloneStep, copyStep = "payments_alone", "copy"

func (r *run) paymentsAlone(name string) step {
	return step{name: name, work: func(ctx context.Context, _ *pgx.Conn) error {
		select {
		case <-ctx.Done():
		case <-time.After(r.WarmUp):
		}
		return ctx.Err()
	}}
}

// loadEntries fills the last table, and has all of them analysed.
func (r *run) loadEntries(ctx context.Context) (err error) {
	entries := r.books.entriesThrough(r.books.transfers)
	if r.skips(step{name: copyStep}) {
		r.Progress("loading the entries", 0, 0)
		err = load(ctx, r.dsn(nearRegion), entries)
	} else {
		err = r.copyEntries(ctx, entries)
	}
	if err != nil {
		return err
	}
	r.Progress("analysing", 0, 0)
	return execAll(ctx, r.dsn(nearRegion), "VACUUM ANALYZE")
}

// copyEntries times their COPY, from text that is ready in memory. If that fails, it loads them in pieces.
func (r *run) copyEntries(ctx context.Context, entries table) error {
	pieces := make([]io.Reader, entries.pieces())
	err := entries.eachPiece(ctx, func(_ context.Context, i int, piece rows) error {
		pieces[i] = bytes.NewReader(piece)
		return nil
	})
	if err != nil {
		return err
	}
	const loaded = "entries WHERE " + inYear
	s := step{name: copyStep}
	s.work = func(ctx context.Context, conn *pgx.Conn) error {
		_, err := conn.PgConn().CopyFrom(ctx, io.MultiReader(pieces...), "COPY entries FROM STDIN")
		return err
	}
	s.check = func(ctx context.Context, conn *pgx.Conn, o outcome) error {
		if o.failed && isEmpty(ctx, conn, loaded) {
			if err := load(ctx, r.dsn(nearRegion), entries); err != nil {
				return err
			}
		}
		return entries.check(ctx, conn, loaded)
	}
	return r.take(ctx, s)
}

// isEmpty reports whether a FROM clause is known to have no rows.
func isEmpty(ctx context.Context, conn *pgx.Conn, from string) bool {
	return expect(ctx, conn, "SELECT 1 FROM "+from+" LIMIT 1", nil) == nil
}

// buildIndex is checked by looking up some wallets, among them some that paid during the build.
func (r *run) buildIndex() step {
	const lookups = 20 // of each kind
	s := step{name: "index", work: statement("CREATE INDEX CONCURRENTLY transfers_payer ON transfers (payer)")}
	s.check = func(ctx context.Context, conn *pgx.Conn, o outcome) error {
		want := map[int]*rows{}
		for wallet := range o.made {
			if len(want) < lookups {
				want[wallet] = new(rows)
			}
		}
		for id := 1; id <= lookups; id++ {
			want[r.books.transfer(id).payer] = new(rows)
		}
		for id := 1; id <= r.payers.lastID; id++ {
			if out := want[r.books.transfer(id).payer]; out != nil {
				out.add(id)
			}
		}
		for wallet, ids := range want {
			sql := fmt.Sprintf("SELECT id FROM transfers WHERE payer = %d ORDER BY id", wallet)
			if err := expect(ctx, conn, sql, *ids); err != nil {
				return err
			}
		}
		return expect(ctx, conn, "SELECT indisvalid FROM pg_index WHERE indexrelid = 'transfers_payer'::regclass",
			rows("t\n"))
	}
	return s.uncheckedIfFailed()
}

// uncheckedIfFailed is for a step whose failure leaves no answer, and nothing that later steps need.
func (s step) uncheckedIfFailed() step {
	check := s.check
	s.check = func(ctx context.Context, conn *pgx.Conn, o outcome) error {
		if o.failed {
			return nil
		}
		return check(ctx, conn, o)
	}
	return s
}

func statement(sql string) func(context.Context, *pgx.Conn) error {
	return func(ctx context.Context, conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, sql)
		return err
	}
}

func (q query) step(far bool) step {
	var got rows
	s := step{name: q.name, far: far}
	s.work = func(ctx context.Context, conn *pgx.Conn) (err error) {
		got, err = ask(ctx, conn, q.sql)
		return err
	}
	s.check = func(context.Context, *pgx.Conn, outcome) error {
		var want rows
		q.answer(&want)
		return got.mustBe(want)
	}
	return s.uncheckedIfFailed()
}

func (r *run) saveBalances() step {
	s := step{name: "save_balances", work: statement("INSERT INTO month_end SELECT id, balance FROM accounts")}
	s.check = func(ctx context.Context, conn *pgx.Conn, o outcome) error {
		if o.failed && isEmpty(ctx, conn, "month_end") {
			return nil
		}
		saved, err := readBalances(ctx, conn, "month_end", r.books.accounts)
		if err != nil {
			return err
		}
		return o.checkSnapshot(saved)
	}
	return s
}

// payInterest adds it to so many accounts in each statement.
func (r *run) payInterest(name string, batch int) step {
	var sent, acknowledged int // the last account of such statements
	s := step{name: name}
	s.work = func(ctx context.Context, conn *pgx.Conn) error {
		for sent < r.books.accounts {
			sent += min(batch, r.books.accounts-sent)
			sql := addInterest
			if batch < r.books.accounts {
				sql += fmt.Sprintf(" AND id > %d AND id <= %d", acknowledged, sent)
			}
			if _, err := conn.Exec(ctx, sql); err != nil {
				return err
			}
			acknowledged = sent
		}
		return nil
	}
	s.check = func(ctx context.Context, conn *pgx.Conn, o outcome) (err error) {
		if r.balances, err = readBalances(ctx, conn, "accounts", r.books.accounts); err != nil {
			return err
		}
		if o.failed && o.checkInterest(r.balances, r.books.firstWallet, sent) == nil {
			return nil // the last statement committed, though it was not acknowledged
		}
		return o.checkInterest(r.balances, r.books.firstWallet, acknowledged)
	}
	return s
}

// checkLedger compares every transfer, entry and balance with what the year, the payments and the interest made.
func (r *run) checkLedger(ctx context.Context) error {
	return withConn(ctx, r.dsn(nearRegion), func(conn *pgx.Conn) error {
		for _, t := range []table{r.books.transfersThrough(r.payers.lastID), r.books.entriesThrough(r.payers.lastID)} {
			if err := t.check(ctx, conn, t.name); err != nil {
				return err
			}
		}
		got, err := readBalances(ctx, conn, "accounts", r.books.accounts)
		if err != nil {
			return err
		}
		return got.mustBe(r.balances)
	})
}
