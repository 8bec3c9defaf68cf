package sql

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"regionfast/internal/check/faketime"
	"regionfast/internal/check/knownbug"
)

func TestAnUndoneMigrationsTableOpensWhileTheNextChangeLasts(t *testing.T) {
	const pay = "UPDATE accounts SET balance = balance + 1 WHERE id = 1"
	for next, isBug := range map[string]bool{"SELECT": false, "CREATE TABLE other ()": true} {
		faketime.Test(t, func(t *testing.T) {
			_, db := open(t, "CREATE TABLE accounts (id int PRIMARY KEY, balance int)",
				"INSERT INTO accounts SELECT g, 100 FROM generate_series(1, 1000) g")
			doomed, _ := loader(t, db)
			doomed.must("BEGIN; ALTER TABLE accounts ADD currency text; UPDATE accounts SET currency = 'EUR'")
			payer := connect(t, newEngine(t, db, db))
			payer.must("SET lock_timeout = '10s'")
			payer.expect(pay, "ERROR 55P03")
			doomed.txn.kv.Rollback() // as its ranges would, once its node had died
			job := connect(t, payer.engine)
			job.must("BEGIN", next)

			ctx, stop := context.WithCancel(t.Context())
			var cleaner sync.WaitGroup
			defer cleaner.Wait()
			defer stop()
			cleaner.Go(func() { payer.engine.watchPendingElements(ctx) })
			if isBug {
				payer.expectKnownAnswer("Z3", pay, "UPDATE 1", "ERROR 55P03")
				job.must("COMMIT")
			}
			payer.expect(pay, "UPDATE 1")
		})
	}
}

// After a region's loss, the queue for the turn stands still for over 4 s. Two such rebuilds then make it over 10.
func TestASchemaChangeWaitsForOnlyOneStepOfARebuild(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		c, _ := open(t, "CREATE TABLE t (v int UNIQUE); CREATE TABLE u ()", "INSERT INTO t VALUES (1)")
		c.engine.config.Peers = &hearing{helpers{engine: c.engine}, func() {}}
		var work sync.WaitGroup
		var stopped atomic.Bool
		defer work.Wait()
		defer stopped.Store(true)
		for range 4 {
			reader := connect(t, c.engine)
			work.Go(func() {
				for !stopped.Load() {
					reader.expect("BEGIN; SELECT FROM u", "BEGIN; SELECT 0")
					time.Sleep(2 * time.Second)
					reader.expect("ROLLBACK", "ROLLBACK")
				}
			})
			time.Sleep(503 * time.Millisecond)
		}
		rebuilder := connect(t, c.engine)
		work.Go(func() { rebuilder.expect("REINDEX TABLE t", "REINDEX") })
		time.Sleep(time.Millisecond)
		began := time.Now()
		c.must("CREATE VIEW v AS SELECT 1")
		var symptom error
		if took := time.Since(began); took > 2*catalogDrainTime+time.Second {
			t.Fatalf("it took %v, which the steps of the rebuild do not explain", took)
		} else if took > catalogDrainTime+time.Second {
			symptom = fmt.Errorf("it waited %v for a rebuild of one row", took)
		}
		knownbug.Expect(t, "KB46", symptom)
	})
}
