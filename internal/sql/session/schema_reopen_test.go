package session

import (
	"context"
	"sync"
	"testing"

	"regionfast/internal/check/faketime"
)

func TestAnUndoneMigrationHoldsUpNobodyWhileTheNextChangeLasts(t *testing.T) {
	const pay = "UPDATE accounts SET balance = 2 - balance WHERE id = 5"
	for name, c := range map[string]struct{ migration, probe, meanwhile, after string }{
		"a closed table": {"ALTER TABLE accounts ADD currency text; UPDATE accounts SET currency = 'EUR'", pay, "ERROR 55P03", "UPDATE 1"},
		"a check":        {"ALTER TABLE accounts ADD CHECK (balance > 0)", pay, "ERROR 40001", "UPDATE 1"},
		"a unique index": {"CREATE UNIQUE INDEX ON accounts (balance)", "INSERT INTO accounts VALUES (0, 1)", "ERROR 40001", "INSERT 0 1"},
		"a sequence":     {"ALTER SEQUENCE ids RESTART 50", "SELECT nextval('ids')", "ERROR 55P03", "1; SELECT 1"},
	} {
		for _, end := range []string{"COMMIT", "ROLLBACK"} {
			t.Run(name+", "+end, func(t *testing.T) {
				faketime.Test(t, func(t *testing.T) {
					_, db := open(t, "CREATE TABLE accounts (id int PRIMARY KEY, balance int); CREATE SEQUENCE ids",
						"INSERT INTO accounts SELECT g, g FROM generate_series(1, 100) g")
					doomed, _ := loader(t, db)
					doomed.must("BEGIN", c.migration)
					payer := connect(t, newEngine(t, db, db))
					payer.must("SET lock_timeout = '10s'")
					payer.expect(c.probe, c.meanwhile)
					doomed.txn.kv.Rollback() // as its ranges would, once its node had died
					job := connect(t, payer.engine)
					job.must("BEGIN", "CREATE TABLE other ()")

					ctx, stop := context.WithCancel(t.Context())
					var cleaner sync.WaitGroup
					defer cleaner.Wait()
					defer stop()
					cleaner.Go(func() { payer.engine.watchPendingElements(ctx) })
					payer.expect(c.probe, c.after)
					job.expect(end, end)
					payer.engine.endPendingElements()
					if payer.engine.catalog.Current().HasAnnouncements() {
						t.Error("some of the migration is left")
					}
				})
			})
		}
	}
}
