package session

import (
	"context"
	"fmt"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/check/faketime"
	"regionfast/internal/check/knownbug"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
)

// aging gives each of a client's transactions an id, and notes whose place it has asked for.
type aging struct {
	*memkv.DB
	retries []base.TxnID
}

type agedTxn struct {
	kv.FullTxn
	id base.TxnID
}

func (t agedTxn) ID() base.TxnID { return t.id }

func (a *aging) Begin(options kv.Options) kv.FullTxn {
	if options.Queueing == nil {
		return a.DB.Begin(options)
	}
	a.retries = append(a.retries, options.Retry)
	return agedTxn{a.DB.Begin(options), base.TxnID{Time: base.Timestamp(len(a.retries))}}
}

func TestAClientThatIsRefusedInACrowdKeepsItsAge(t *testing.T) {
	_, db := open(t, threeRows)
	ages := &aging{DB: db}
	c := connect(t, newEngine(t, ages, db))
	c.must("BEGIN", "UPDATE t SET v = v * 2 WHERE id = 1")
	db.FailCommits(kv.ErrCrowded)
	c.expect("COMMIT", "ERROR 53000")
	c.must("BEGIN", "UPDATE t SET v = v * 2 WHERE id = 1", "COMMIT")
	if len(ages.retries) != 2 || ages.retries[1].Time != 1 {
		t.Errorf("its transactions took the places of %v", ages.retries)
	}
}

// elusiveExecutor is a kv.Groups that takes long to find that there is no executor.
type elusiveExecutor struct{ absentExecutor }

func (*elusiveExecutor) Ship(context.Context, []byte, kv.Ticket) ([]byte, error) {
	time.Sleep(10 * time.Second)
	return nil, kv.ErrNoExecutor
}

func TestTheSearchForAnExecutorCountsAsQueueing(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		c, db := open(t, threeRows, "CREATE FUNCTION slow() RETURNS void LANGUAGE sql AS 'SELECT pg_sleep(5)'")
		const pay = "UPDATE t SET v = v * v WHERE id = (SELECT min(id) FROM t) AND slow() IS NULL"
		c.shipAll(pay).shipments++
		c.engine.config.Groups = new(elusiveExecutor)
		db.FailCommits(kv.ErrConflict, kv.ErrConflict, kv.ErrConflict, kv.ErrConflict, kv.ErrConflict)
		began := time.Now()
		c.expect(pay, "ERROR 40001")
		if took := time.Since(began); took > 25*time.Second || took < 20*time.Second {
			t.Errorf("the client was told after %v", took)
		}
	})
}

// stoppingExecutor is a kv.Groups whose first executor stops after a shipment has queued there for a while.
type stoppingExecutor struct {
	lonelyExecutor
	queued    time.Duration
	nextSpent time.Duration // what the next executor is told
}

func (e *stoppingExecutor) Ship(ctx context.Context, request []byte, _ kv.Ticket) ([]byte, error) {
	if e.shipments == 0 {
		e.shipments++
		time.Sleep(e.queued)
		return codec.Append(nil, &receipt{fate: withdrawn, spent: e.queued}), nil
	}
	var packed shipment
	if err := codec.Decode(request, &packed); err != nil {
		return nil, err
	}
	e.nextSpent = packed.spent
	return e.lonelyExecutor.Ship(ctx, request, nil)
}

func TestTheTimeAtAnExecutorThatStopsCountsAtTheNext(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		c, _ := open(t, threeRows)
		const pay = "UPDATE t SET v = v * v WHERE id = (SELECT min(id) FROM t)"
		c.shipAll(pay).shipments++
		executor := &stoppingExecutor{lonelyExecutor: lonelyExecutor{engine: c.engine}, queued: 17 * time.Second}
		c.engine.config.Groups = executor
		c.expect(pay, "UPDATE 1")
		if executor.nextSpent != executor.queued {
			t.Errorf("it had queued for %v, and the next executor was told of %v", executor.queued, executor.nextSpent)
		}
	})
}

// watchedExecutor is a lonelyExecutor that counts its member's waits for sequences.
type watchedExecutor struct {
	lonelyExecutor
	stalls, resumed int
}

func (e *watchedExecutor) Ship(ctx context.Context, request []byte, _ kv.Ticket) ([]byte, error) {
	return e.engine.runShipped(ctx, request, e), nil
}

func (e *watchedExecutor) Stall() func() {
	e.stalls++
	return func() { e.resumed++ }
}

func TestAMemberSaysWhenItWaitsForASequence(t *testing.T) {
	c, _ := open(t, "CREATE TABLE events (id serial PRIMARY KEY)")
	const post = "INSERT INTO events DEFAULT VALUES"
	c.shipAll(post).shipments++
	executor := &watchedExecutor{lonelyExecutor: lonelyExecutor{engine: c.engine}}
	c.engine.config.Groups = executor
	c.expect(post, "INSERT 0 1")
	if executor.stalls != 1 || executor.resumed != 1 {
		t.Errorf("it stalled %d times, and resumed %d times", executor.stalls, executor.resumed)
	}
}

func TestTheWaitForASequenceCountsAsAnOutage(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		_, db := open(t, "CREATE SEQUENCE s")
		c, hook := meddled(t, db)
		c.must("BEGIN", "SELECT nextval('s')")
		hook.meddle = func() { time.Sleep(9 * time.Second) }
		c.must("SELECT nextval('s')")
		hook.meddle = nil
		if c.runner.queueing.Deadline.Spent() == 0 {
			t.Error("the transaction has all its time to queue left")
		}
	})
}

func TestATransferWithASerialTakesOneRound(t *testing.T) {
	c, db := open(t, append(ledger, "CREATE TABLE numbered (n bigserial PRIMARY KEY, account int)")...)
	const pay = `UPDATE accounts SET balance = balance - 1 WHERE id = 1; UPDATE accounts SET balance = balance + 1 WHERE id = 2;
		INSERT INTO numbered (account) VALUES (1), (2)`
	c.must(pay)
	var symptom error
	if trips := cost(db, func() { c.must(pay) }).Trips; trips > 1 {
		symptom = fmt.Errorf("it took %d trips", trips)
	}
	knownbug.Expect(t, "new-serial-costs-two-trips", symptom)

	c.must("ALTER SEQUENCE numbered_n_seq CACHE 100", pay)
	if trips := cost(db, func() { c.must(pay) }).Trips; trips > 1 {
		t.Errorf("with a cache it took %d trips", trips)
	}
}
