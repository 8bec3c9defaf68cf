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
