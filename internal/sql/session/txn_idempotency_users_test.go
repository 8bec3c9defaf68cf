package session

import (
	"strings"
	"testing"
)

const services = `CREATE TABLE pay (id int); GRANT ALL ON pay TO PUBLIC;
	CREATE ROLE ledger; CREATE ROLE blue LOGIN IN ROLE ledger; CREATE ROLE green LOGIN IN ROLE ledger; CREATE ROLE mailer LOGIN;
	GRANT INSERT ON regionfast.idempotency_keys TO ledger, mailer`

// payUnder makes a payment whole, a statement at a time, and after a savepoint. All but a success must end alike.
func payUnder(c conn, key, want string) {
	c.t.Helper()
	setKey := "SET LOCAL regionfast.idempotency_key = '" + key + "'"
	for _, batches := range [][]string{
		{"BEGIN; " + setKey + "; INSERT INTO pay VALUES (1); COMMIT"},
		{"BEGIN", setKey, "INSERT INTO pay VALUES (1)", "COMMIT"},
		{"BEGIN", "SAVEPOINT s", setKey, "ROLLBACK TO s", "INSERT INTO pay VALUES (1)", "COMMIT"},
	} {
		got := ""
		for _, sql := range batches {
			got += c.ask("%s", sql) + "; "
		}
		c.ask("ROLLBACK")
		if !strings.Contains(got, want) || want == "ERROR 42501" && strings.Contains(got, "23505") {
			c.t.Errorf("%s, %s: got %s, want %s", c.login.user, batches, got, want)
		} else if want == "COMMIT" {
			return
		}
	}
}

func TestOnlyItsOwnServiceIsToldThatAKeysPaymentWasMade(t *testing.T) {
	admin, _ := open(t, services)
	as := func(user string) conn { return connectAs(t, admin.engine, user) }
	green, mailer := as("green"), as("mailer")
	payUnder(as("blue"), "of blue", "COMMIT")
	payUnder(mailer, "of mailer", "COMMIT")
	payUnder(green, "of blue", "ERROR 23505")
	payUnder(mailer, "of mailer", "ERROR 23505")
	payUnder(green, "of mailer", "ERROR 42501")
	payUnder(mailer, "of blue", "ERROR 42501")
	payUnder(admin, "of mailer", "ERROR 42501")

	admin.must("DROP ROLE blue", "GRANT INSERT ON regionfast.idempotency_keys TO PUBLIC")
	payUnder(green, "of blue", "ERROR 23505")
	payUnder(mailer, "after the grant to all", "COMMIT")
	payUnder(green, "after the grant to all", "ERROR 42501")
	admin.expect("SELECT count(*) FROM pay", "3; SELECT 1")
}

func TestAKeyOfAnotherDatabaseIsNoPayment(t *testing.T) {
	c, _ := open(t, "CREATE TABLE pay (id int)")
	other := conn{t: t, out: new(recorder)}
	var err error
	other.Session, err = c.engine.NewSession(t.Context(), map[string]string{"user": "admin", "database": "postgres"}, other.out)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(other.closeAtEnd)
	other.must("CREATE TABLE pay (id int)")
	payUnder(c, "k", "COMMIT")
	payUnder(other, "k", "ERROR 42501")
	other.expect(keysAndPay, "1|0; SELECT 1")
}

func TestAKeyThatNamesNobodyIsEverybodys(t *testing.T) {
	admin, _ := open(t, services, "INSERT INTO regionfast.idempotency_keys VALUES ('loaded', now())")
	payUnder(connectAs(t, admin.engine, "mailer"), "loaded", "ERROR 23505")
	payUnder(admin, "loaded", "ERROR 23505")

	admin.engine.config.NamesKeyUsers = func() bool { return false }
	payUnder(admin, "before the upgrade is final", "COMMIT")
	admin.engine.config.NamesKeyUsers = nil
	payUnder(connectAs(t, admin.engine, "mailer"), "before the upgrade is final", "ERROR 23505")
}

// definers has two services that have no right to keys. Each calls its own routine, and both of those call a third.
const definers = `CREATE TABLE pay (id int); GRANT ALL ON pay TO PUBLIC;
	CREATE ROLE deployers; CREATE ROLE migrator IN ROLE deployers; CREATE ROLE successor;
	CREATE ROLE payers; CREATE ROLE blue LOGIN IN ROLE payers; CREATE ROLE green LOGIN IN ROLE payers; CREATE ROLE mailer LOGIN;
	GRANT INSERT ON regionfast.idempotency_keys TO deployers, successor; GRANT CREATE ON SCHEMA public TO migrator, successor;
	SET ROLE migrator;
	CREATE FUNCTION use_key(k text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN
		PERFORM set_config('regionfast.idempotency_key', k, true); END $$;
	CREATE FUNCTION transfer(k text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN
		PERFORM use_key(k); INSERT INTO pay VALUES (1); END $$;
	CREATE FUNCTION send_mail(k text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN
		PERFORM use_key(k); INSERT INTO pay VALUES (2); END $$;
	REVOKE EXECUTE ON FUNCTION use_key, transfer, send_mail FROM PUBLIC;
	GRANT EXECUTE ON FUNCTION transfer TO payers; GRANT EXECUTE ON FUNCTION send_mail TO mailer;
	RESET ROLE`

// callIsRefused makes a call by itself and in a block. Both must fail with one code, for the sake of the key.
func callIsRefused(c conn, call, code string) {
	c.t.Helper()
	for _, sql := range []string{"SELECT " + call, "BEGIN; SAVEPOINT s; SELECT " + call + "; COMMIT"} {
		if got := c.ask("%s", sql); !strings.Contains(got, "ERROR "+code) {
			c.t.Errorf("%s, %s: got %s, want %s", c.login.user, sql, got, code)
		}
		c.ask("ROLLBACK")
	}
}

func TestDefinersOfOneOwnerDoNotShareTheirKeys(t *testing.T) {
	admin, _ := open(t, definers)
	as := func(user string) conn { return connectAs(t, admin.engine, user) }
	blue, mailer := as("blue"), as("mailer")
	mailer.must("SELECT send_mail('of mailer')")
	blue.must("SELECT transfer('of blue')")
	callIsRefused(blue, "transfer('of mailer')", "42501")
	callIsRefused(mailer, "send_mail('of blue')", "42501")
	callIsRefused(mailer, "send_mail('of mailer')", "23505")
	callIsRefused(as("green"), "transfer('of blue')", "23505")

	// ROLLBACK TO writes the key again, after its routine has returned.
	blue.must("BEGIN", "SAVEPOINT s", "SELECT transfer('again')", "ROLLBACK TO s", "INSERT INTO pay VALUES (1)", "COMMIT")
	callIsRefused(as("green"), "transfer('again')", "23505")

	// A routine that has returned has no part in its caller's next key.
	admin.must("GRANT INSERT ON regionfast.idempotency_keys TO blue")
	payUnder(blue, "with no routine", "COMMIT")
	callIsRefused(as("green"), "transfer('with no routine')", "42501")
	admin.expect("SELECT count(*) FROM pay", "4; SELECT 1")
}

func TestServicesThatCallOneDefinerDoNotShareTheirKeys(t *testing.T) {
	for _, grantees := range []string{"PUBLIC", "blue, mailer", "payers, mailer"} {
		admin, _ := open(t, definers, "GRANT EXECUTE ON FUNCTION transfer TO "+grantees)
		blue, mailer := connectAs(t, admin.engine, "blue"), connectAs(t, admin.engine, "mailer")
		mailer.must("SELECT transfer('of mailer')")
		blue.must("SELECT transfer('of blue')")
		callIsRefused(blue, "transfer('of mailer')", "42501")
		callIsRefused(mailer, "transfer('of blue')", "42501")
		callIsRefused(mailer, "transfer('of mailer')", "23505")
		callIsRefused(connectAs(t, admin.engine, "green"), "transfer('of blue')", "23505")
		admin.expect("SELECT count(*) FROM pay", "2; SELECT 1")
	}
}

func TestAGroupThatMayCallTwoDefinersDoesNotJoinTheirKeys(t *testing.T) {
	admin, _ := open(t, definers, "GRANT payers TO mailer; GRANT EXECUTE ON FUNCTION send_mail TO payers")
	connectAs(t, admin.engine, "mailer").must("SELECT send_mail('of mailer')")
	callIsRefused(connectAs(t, admin.engine, "blue"), "transfer('of mailer')", "42501")
}

func TestARepeatIsToldThatItHasPaidWhateverBecomesOfItsDefiner(t *testing.T) {
	admin, _ := open(t, definers, "CREATE ROLE ledger; CREATE ROLE red LOGIN IN ROLE ledger; GRANT ledger TO blue",
		"GRANT INSERT ON regionfast.idempotency_keys TO ledger")
	as := func(user string) conn { return connectAs(t, admin.engine, user) }
	blue, green := as("blue"), as("green")
	blue.must("SELECT transfer('of blue')")
	green.must("SELECT transfer('of green')")

	admin.must("REASSIGN OWNED BY migrator TO successor")
	callIsRefused(green, "transfer('of green')", "23505")
	callIsRefused(green, "transfer('of blue')", "23505")

	admin.must("CREATE OR REPLACE FUNCTION transfer(k text) RETURNS void LANGUAGE sql SECURITY DEFINER AS 'SELECT use_key(k); INSERT INTO pay VALUES (3)'")
	callIsRefused(green, "transfer('of blue')", "23505")

	admin.must("DROP FUNCTION transfer", "ALTER FUNCTION send_mail RENAME TO transfer", "GRANT EXECUTE ON FUNCTION transfer TO PUBLIC")
	callIsRefused(green, "transfer('of green')", "23505")
	callIsRefused(as("red"), "transfer('of blue')", "23505")
	payUnder(blue, "of blue", "ERROR 23505")
	admin.expect("SELECT count(*) FROM pay", "2; SELECT 1")
}
