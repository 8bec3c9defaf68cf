package session

import (
	"bytes"
	"context"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"regionfast/internal/base/codec"
	"regionfast/internal/check/faketime"
	"regionfast/internal/kv"
)

func TestAWholeTransactionIsNotRunAgainForMinutes(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		c, db := open(t, threeRows)
		const slow = "UPDATE t SET v = v * 2 WHERE id = 2 AND pg_sleep(5) IS NOT NULL"
		db.FailCommits(kv.ErrConflict, kv.ErrConflict)
		c.expect(slow, "UPDATE 1")

		db.FailCommits(slices.Repeat([]error{kv.ErrConflict}, maxAttempts)...)
		began := time.Now()
		c.expect(slow, "ERROR 40001")
		if took := time.Since(began); took > 25*time.Second {
			t.Errorf("the client was told after %v", took)
		}
	})
}

func TestEachTransactionOfAProcedureHasItsOwnTimeToQueue(t *testing.T) {
	_, db := open(t, threeRows, `CREATE PROCEDURE batch() LANGUAGE plpgsql AS $$ BEGIN
		UPDATE t SET v = v * 2 WHERE id = 1; COMMIT;
		UPDATE t SET v = v * 2 WHERE id = 2; ROLLBACK;
		UPDATE t SET v = v * 2 WHERE id = 3;
	END $$`)
	c, hook := meddled(t, db)
	var spent []time.Duration
	hook.meddle = func() {
		if bytes.Contains(debug.Stack(), []byte("session.(*Session).Txn(")) && c.runner.attempt.final {
			spent = append(spent, c.runner.queueing.Deadline.Spent())
			c.runner.queueing.Deadline.Adopt(time.Second)
		}
	}
	c.must("CALL batch()")
	if len(spent) < 2 || slices.Max(spent) > 0 {
		t.Errorf("its transactions began with %v spent", spent)
	}
}

// crowdedExecutor is a kv.Groups that sends each transaction back, after it has long waited in a crowd.
type crowdedExecutor struct{ absentExecutor }

func (*crowdedExecutor) Ship(context.Context, []byte, kv.Ticket) ([]byte, error) {
	return codec.Append(nil, &receipt{fate: sentBack, spent: kv.MaxQueueing + 2*time.Second}), nil
}

func TestATransactionThatIsSentBackHasUsedUpItsTime(t *testing.T) {
	c, db := open(t, threeRows)
	const pay = "UPDATE t SET v = v * v"
	c.shipAll(pay).shipments++
	c.engine.config.Groups = new(crowdedExecutor)
	db.FailCommits(kv.ErrConflict, kv.ErrConflict, kv.ErrConflict)
	c.expect(pay, "ERROR 40001")
}

// lateExecutor is a kv.Groups that defers each transaction, after it has long waited in a crowd.
type lateExecutor struct{ absentExecutor }

func (*lateExecutor) Ship(context.Context, []byte, kv.Ticket) ([]byte, error) {
	late := deferral()
	late.spent = kv.MaxQueueing + time.Second
	return codec.Append(nil, &late), nil
}

func TestATransactionDoesNotStartAfreshAfterItsDeadline(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		c, _ := open(t, threeRows)
		const pay = "UPDATE t SET v = v * v"
		c.shipAll(pay).shipments++
		c.engine.config.Groups = new(lateExecutor)
		c.expect(pay, "ERROR 53000")
	})
}
