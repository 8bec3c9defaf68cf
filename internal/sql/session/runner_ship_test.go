package session

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/check/faketime"
	"regionfast/internal/kv"
)

// absentExecutor is a kv.Groups that counts shipments, and runs none.
type absentExecutor struct{ shipments int }

func (*absentExecutor) Serve(func(context.Context, []byte, kv.GroupMember) []byte) {}
func (*absentExecutor) Hot(base.Key) bool                                          { return false }

func (e *absentExecutor) Ship(context.Context, []byte, kv.Ticket) ([]byte, error) {
	e.shipments++
	return nil, kv.ErrNoExecutor
}

// setForTest gives a statement a share that outlasts the test.
func (c *contentionShare) setForTest(millionths int64) {
	c.contendedAt.Store(new(time.Now().Add(time.Hour)))
	c.millionths.Store(millionths)
}

func TestAStatementForgetsItsContention(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		var share contentionShare
		for range 200 {
			share.note(true)
		}
		share.note(false)
		if !share.shipsAll() {
			t.Error("a statement whose runs are nearly all contended does not ship them all")
		}
		time.Sleep(contentionLasts)
		for _, contended := range []bool{false, true} {
			share.note(contended)
			if share.shipsAll() {
				t.Errorf("after a quiet time, a run with contended = %v has brought the old share back", contended)
			}
		}
	})
}

func TestATransactionThatGuessesWrongIsShippedIfItsStatementIsContended(t *testing.T) {
	c, _ := open(t, readingLedger...)
	c.must(`CREATE FUNCTION open_and_pay() RETURNS void LANGUAGE plpgsql AS $$
	BEGIN
		BEGIN
			INSERT INTO accounts VALUES (2, 'n2', 0);
		EXCEPTION WHEN unique_violation THEN NULL;
		END;
		UPDATE accounts SET balance = balance * 1 WHERE id = 2;
	END $$`)
	executor := new(absentExecutor)
	c.engine.config.Groups = executor
	const call = "SELECT open_and_pay()"
	expectShipments := func(sql string, want int) {
		t.Helper()
		executor.shipments = 0
		c.must(sql)
		if executor.shipments != want {
			t.Errorf("%s was shipped %d times, want %d", sql, executor.shipments, want)
		}
	}
	expectShipments(call, 0)

	statements, err := c.memory.parse(call)
	if err != nil {
		t.Fatal(err)
	}
	statements[0].contention.setForTest(1e4)
	expectShipments(call, 1)
}

// The executor would prepare the statement again, in the session's present zone.
func TestAStatementThatWasPreparedInAnotherZoneIsNotShipped(t *testing.T) {
	c, _ := open(t, "CREATE TABLE due (at timestamptz)")
	c.send(Request{Kind: Parse, Statement: "s", SQL: "INSERT INTO due VALUES ('2024-01-02')"}, Request{Kind: Sync})
	for zone, want := range map[string]bool{"UTC": true, "Asia/Tokyo": false} {
		c.must("SET timezone = '" + zone + "'")
		requests := []Request{{Kind: Bind, Statement: "s"}, {Kind: Execute}, {Kind: Sync}}
		if _, _, packed := c.runner.pack(c.batch.divide(requests)); packed != want {
			t.Errorf("in %s it may be shipped: %v", zone, packed)
		}
		c.batch.steps = nil
		c.send(requests...)
	}
	c.expect("SELECT count(*) FROM due WHERE at = '2024-01-02 00:00Z'", "2; SELECT 1")
}

// lonelyExecutor is a kv.Groups that runs each shipment at once, and is also its kv.GroupMember.
type lonelyExecutor struct {
	absentExecutor
	engine      *Engine
	unconfirmed error // what Confirm returns
}

func (e *lonelyExecutor) Ship(ctx context.Context, request []byte, _ kv.Ticket) ([]byte, error) {
	e.shipments++
	return e.engine.runShipped(ctx, request, e), nil
}

func (e *lonelyExecutor) Confirm(context.Context) error { return e.unconfirmed }
func (*lonelyExecutor) Next(context.Context) error      { return nil }
func (*lonelyExecutor) Stall() func()                   { return func() {} }
func (*lonelyExecutor) CountMemory(func(int) error)     {}
func (*lonelyExecutor) HoldsTurn() bool                 { return false }
func (*lonelyExecutor) Rehearse()                       {}
func (*lonelyExecutor) Contended() bool                 { return true }

// shipAll has the session's node ship every transaction of a query string that has no literals.
func (c conn) shipAll(sql string) *lonelyExecutor {
	executor := &lonelyExecutor{engine: c.engine}
	c.engine.config.Groups = executor
	statements, err := c.memory.parse(sql)
	if err != nil {
		c.t.Fatal(err)
	}
	for _, st := range statements {
		st.contention.setForTest(1e6)
		st.contention.shipAll.Store(true)
	}
	c.t.Cleanup(func() {
		if executor.shipments == 0 {
			c.t.Error("nothing was shipped")
		}
	})
	return executor
}

const payAll = "SELECT pay_all()"

const createPayAll = "CREATE FUNCTION pay_all() RETURNS int LANGUAGE sql AS 'SELECT pay(1, 2, 100)'"

func TestAMembersErrorIsSentOnlyOnceItIsConfirmed(t *testing.T) {
	c, db := open(t, append(readingLedger, createPayAll, "UPDATE accounts SET balance = 0 WHERE id = 1")...)
	db.FreezeReplica(base.Everything)
	c.must("BEGIN", "SELECT FROM audit", "UPDATE accounts SET balance = 100 WHERE id = 1", "COMMIT")
	c.shipAll(payAll).unconfirmed = &kv.LostSpeculation{}
	c.expect(payAll, "200; SELECT 1")
}

func TestAMemberThatFailsInsideASavepointRunsAtItsGateway(t *testing.T) {
	c, _ := open(t, append(readingLedger, createPayAll)...)
	const sql = "BEGIN; SELECT pay_all(); SAVEPOINT s; SELECT pay_all(); COMMIT"
	c.shipAll(sql)
	c.expect(sql, "BEGIN; 200; SELECT 1; SAVEPOINT; ERROR 23514")
	c.expect("ROLLBACK TO s; COMMIT; SELECT balance FROM accounts WHERE id = 2", "ROLLBACK; COMMIT; 200; SELECT 1")
}

func TestAMemberHasItsSessionsRoleAndSettings(t *testing.T) {
	admin, _ := open(t, append(readingLedger, createPayAll, "CREATE USER stranger",
		`CREATE FUNCTION tenant() RETURNS text LANGUAGE sql AS $$ SELECT current_setting('app.tenant', true) $$`)...)
	admin.shipAll("SELECT tenant()")
	admin.must("SET app.tenant = 'acme'")
	admin.expect("SELECT tenant()", "acme; SELECT 1")

	c := conn{t: t, out: new(recorder)}
	var err error
	c.Session, err = admin.engine.NewSession(t.Context(), map[string]string{"user": "stranger", "database": "regionfast"},
		c.out)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	c.shipAll(payAll)
	c.expect(payAll, "ERROR 42501")
}

func TestASessionWithTemporaryTablesIsNotShipped(t *testing.T) {
	c, _ := open(t, append(readingLedger, createPayAll)...)
	c.shipAll(payAll)
	c.expect(payAll, "200; SELECT 1")
	c.must("CREATE TEMP TABLE accounts (id int PRIMARY KEY, name text, balance int, next int)",
		"INSERT INTO accounts VALUES (1, 'a', 100), (2, 'b', 7)", "SET search_path = pg_temp, public")
	c.expect(payAll, "107; SELECT 1")
}

func TestAWholeTransactionThatRollsBackIsAMember(t *testing.T) {
	c, db := open(t, append(readingLedger, createPayAll)...)
	const sql = "BEGIN; SET app.tenant = 'acme'; UPDATE accounts SET name = name WHERE false; SELECT pay_all(); ROLLBACK"
	const answers = "BEGIN; SET; UPDATE 0; %d; SELECT 1; ROLLBACK"
	executor := c.shipAll(sql)
	c.expect(sql, fmt.Sprintf(answers, 200))
	c.expect("SELECT sum(balance), current_setting('app.tenant', true) = 'acme' IS TRUE FROM accounts WHERE id = 2", "100|f; SELECT 1")

	// What it has read from an outdated replica is not shown.
	db.FreezeReplica(base.Everything)
	c.must("BEGIN", "SELECT FROM audit", "UPDATE accounts SET balance = 7 WHERE id = 2", "COMMIT")
	executor.unconfirmed = &kv.LostSpeculation{}
	c.expect(sql, fmt.Sprintf(answers, 107))
}

// hotDB is a database in which every row that a speculative run asks for is contended.
type hotDB struct{ kv.DB }

type hotTxn struct {
	kv.FullTxn
	offer *kv.Speculation
}

func (db hotDB) Begin(options kv.Options) kv.FullTxn {
	txn := db.DB.Begin(options)
	if options.Speculation == nil {
		return txn
	}
	return hotTxn{txn, options.Speculation}
}

func (t hotTxn) Do(ctx context.Context, ops []kv.Op) error {
	if !t.offer.Start() {
		return t.FullTxn.Do(ctx, ops)
	}
	return &kv.LostSpeculation{Contended: []base.Key{ops[0].Key}}
}

// The statement's text does not show that it writes, and it meets the hot row before it does.
func TestAFunctionThatReadsAHotRowBeforeItWritesIsShipped(t *testing.T) {
	c, _ := open(t, readingLedger...)
	c.must(`CREATE FUNCTION read_and_pay(amount int) RETURNS int LANGUAGE plpgsql AS $$
	DECLARE old int;
	BEGIN
		SELECT balance INTO old FROM accounts WHERE id = 2;
		IF amount > 0 THEN UPDATE accounts SET balance = old + amount WHERE id = 2; END IF;
		RETURN old;
	END $$`)
	executor := new(absentExecutor)
	c.engine.config.Groups = executor
	c.engine.config.DB = hotDB{c.engine.config.DB}
	for amount, want := range []int{0, 1} {
		c.expect(fmt.Sprintf("SELECT read_and_pay(%d), 7", amount), "100|7; SELECT 1")
		if executor.shipments != want {
			t.Errorf("with the amount %d there have been %d shipments, want %d", amount, executor.shipments, want)
		}
	}
	c.expect("SELECT read_and_pay(0)", "101; SELECT 1")
}

// scoutingTicket has each transaction scout, as while some row is short.
type scoutingTicket struct {
	kv.Ticket
	hasScouted bool
}

func (t *scoutingTicket) ShouldScout() bool {
	should := !t.hasScouted
	t.hasScouted = true
	return should
}

func (t *scoutingTicket) End(error) { t.hasScouted = false }

func TestATransactionThatScoutsAnswersAndCommitsAsIfItHadNot(t *testing.T) {
	const look = "SELECT * FROM accounts ORDER BY id"
	var answers [2][]string
	for i := range answers {
		c, _ := open(t, append(readingLedger, `CREATE FUNCTION pay_all() RETURNS int LANGUAGE plpgsql AS
			$$ BEGIN RAISE NOTICE 'once'; PERFORM pay(1, 2, 40); RETURN 1; END $$`)...)
		if i == 1 {
			c.runner.ticket = &scoutingTicket{Ticket: c.runner.ticket}
		}
		executor := c.shipAll(payAll)
		answers[i] = []string{c.ask(payAll), c.ask(payAll), c.ask(payAll), c.ask(look)} // the third is declined
		if executor.shipments < 2 {
			t.Errorf("%d of two payments were shipped", executor.shipments)
		}
	}
	if !slices.Equal(answers[0], answers[1]) {
		t.Errorf("without scouting: %q\nwith it: %q", answers[0], answers[1])
	}
}
