package session

import "testing"

const (
	setKeyK    = "set_config('regionfast.idempotency_key', 'k', true)"
	keysAndPay = "SELECT (SELECT count(*) FROM regionfast.idempotency_keys), (SELECT count(*) FROM pay)"
)

func TestAKeyThatIsSetAloneIsNotUsedUp(t *testing.T) {
	c, _ := open(t, `CREATE TABLE pay (id int); PREPARE keyed AS SELECT `+setKeyK+`;
		CREATE FUNCTION use_key() RETURNS text LANGUAGE sql AS $$ SELECT `+setKeyK+` $$`)
	for _, lone := range []string{
		"SELECT " + setKeyK, "SELECT use_key()", "EXECUTE keyed", "EXECUTE keyed; COMMIT", "DO $$ BEGIN PERFORM " + setKeyK + "; END $$",
		"SET lock_timeout = '1s'; SELECT set_config('app.tenant', '7', false), " + setKeyK + "; SHOW lock_timeout",
	} {
		c.expectError(lone, "25P01")
	}
	c.expect(keysAndPay, "0|0; SELECT 1")
	c.expect("BEGIN; SELECT "+setKeyK+"; COMMIT", "BEGIN; k; SELECT 1; COMMIT")
	c.expect(keysAndPay, "1|0; SELECT 1")
}

func TestAFunctionThatReadsAndDeclinesUsesItsKeyUp(t *testing.T) {
	c, _ := open(t, `CREATE TABLE pay (id int); CREATE FUNCTION try() RETURNS bool LANGUAGE plpgsql AS $$
		BEGIN PERFORM `+setKeyK+`; RETURN EXISTS (SELECT FROM pay); END $$`)
	c.expect("SELECT try()", "f; SELECT 1")
	c.expect(keysAndPay, "1|0; SELECT 1")
}

func TestOneTransactionCannotHoldAPaymentAndItsRepeat(t *testing.T) {
	c, _ := open(t, `CREATE TABLE pay (id int); CREATE FUNCTION pay() RETURNS int LANGUAGE plpgsql AS $$
		BEGIN PERFORM `+setKeyK+`; INSERT INTO pay VALUES (1); RETURN 1; END $$`)
	c.expectError("SELECT pay(); SELECT pay()", "25001")
	c.expectError("SELECT pay() FROM generate_series(1, 2)", "25001")
	c.expect(keysAndPay, "0|0; SELECT 1")

	// Neither naming the key twice at the start, nor another try after a savepoint, is a repeat.
	c.expect("BEGIN; SELECT "+setKeyK+"; SAVEPOINT s; SELECT pay(); ROLLBACK TO s; SELECT pay(); COMMIT",
		"BEGIN; k; SELECT 1; SAVEPOINT; 1; SELECT 1; ROLLBACK; 1; SELECT 1; COMMIT")
	c.expect(keysAndPay, "1|1; SELECT 1")
}

func TestAProcedureCannotDropAKeyThatItDidNotSet(t *testing.T) {
	for _, end := range []string{"ROLLBACK", "COMMIT"} {
		c, _ := open(t, `CREATE TABLE pay (id int);
			CREATE PROCEDURE pay(note text) LANGUAGE plpgsql AS $$ BEGIN `+end+`; INSERT INTO pay VALUES (1); END $$`)
		c.expectError("CALL pay("+setKeyK+")", "2D000")
		c.expectError("DO $$ BEGIN PERFORM "+setKeyK+"; CALL pay(''); END $$", "2D000")
		c.expectError("DO $$ BEGIN COMMIT; PERFORM "+setKeyK+"; CALL pay(''); END $$", "2D000")
		c.expect(keysAndPay, "0|0; SELECT 1")
		c.expect(`DO $$ BEGIN FOR i IN 1..2 LOOP
			PERFORM set_config('regionfast.idempotency_key', i::text, true); INSERT INTO pay VALUES (i); COMMIT;
			END LOOP; END $$`, "DO")
		c.expect(keysAndPay, "2|2; SELECT 1")
	}
}

func TestOneStatementCannotHoldAPaymentAndItsRepeat(t *testing.T) {
	c, _ := open(t, `CREATE TABLE pay (id int PRIMARY KEY, request text); CREATE FUNCTION use_key() RETURNS trigger LANGUAGE plpgsql AS $$
		BEGIN PERFORM `+setKeyK+`; RETURN new; END $$`)
	c.expectError("INSERT INTO pay VALUES (1, "+setKeyK+"), (2, "+setKeyK+")", "25001")
	c.must("CREATE TRIGGER use_key BEFORE INSERT ON pay FOR EACH ROW EXECUTE FUNCTION use_key()")
	c.expectError("INSERT INTO pay VALUES (1), (2)", "25001")
	c.expectError("INSERT INTO pay SELECT generate_series(1, 2) ON CONFLICT DO NOTHING", "25001")
	c.expect(keysAndPay, "0|0; SELECT 1")
	c.expect("INSERT INTO pay VALUES (1, "+setKeyK+")", "INSERT 0 1")
}

// Such a cursor runs its query only at the commit.
func TestAHeldCursorCannotUseUpAKeyByItself(t *testing.T) {
	c, _ := open(t)
	c.expectError("DECLARE c CURSOR WITH HOLD FOR SELECT set_config('regionfast.idempotency_key', 'k', true)", "25P01")
	c.expect("SELECT count(*) FROM regionfast.idempotency_keys", "0; SELECT 1")
}

func TestARoutinesCommitCannotUseUpAKeyByItself(t *testing.T) {
	const begin = "DO $$BEGIN PERFORM set_config('regionfast.idempotency_key', 'k', true); "
	c, _ := open(t, "CREATE TABLE payments (amount int)")
	c.expectError(begin+"COMMIT; END$$", "25P01")
	c.expectError(begin+"COMMIT AND CHAIN; INSERT INTO payments VALUES (1); END$$", "25P01")
	c.must(begin + "INSERT INTO payments VALUES (2); COMMIT; END$$")
	c.expectError(begin+"INSERT INTO payments VALUES (3); COMMIT; END$$", "23505")
	c.expect("TABLE payments", "2; SELECT 1")
}

func TestASuperuserMovesKeysToAnotherCluster(t *testing.T) {
	c, _ := open(t, "CREATE TABLE pay (id int); CREATE ROLE app; GRANT ALL ON regionfast.idempotency_keys TO app")
	const load = "COPY regionfast.idempotency_keys FROM STDIN"
	c.out.copyIn = "j\t2026-01-01 00:00:00+00\nk\t2026-01-02 00:00:00+00\n"
	c.must("SET ROLE app")
	c.expectError(load, "42501")
	c.must("RESET ROLE")
	c.expect(load, "COPY 2")
	c.expectError(load, "23505")
	c.expect("INSERT INTO regionfast.idempotency_keys VALUES ('k', now()), ('l', now()) ON CONFLICT DO NOTHING", "INSERT 0 1")
	c.expectError("SELECT "+setKeyK+"; INSERT INTO pay VALUES (1)", "23505")
	c.expect(keysAndPay, "3|0; SELECT 1")
}
