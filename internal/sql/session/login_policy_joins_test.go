package session

import "testing"

// To read the whole table would conflict with all its writers, and in the end would have the statement lock the table.
func TestAWriteThatJoinsATableWithRowSecurityLooksItsRowsUp(t *testing.T) {
	const list = "(VALUES (1, 5), (2, 6), (3, 7), (3, 7), (9999, 8)) v (account, amount)"
	for _, key := range []string{"id)", "tenant, id)", "card, id), UNIQUE (id)"} {
		admin, db := open(t, "CREATE USER app; CREATE TABLE paid (id bigint); GRANT ALL ON paid TO app",
			"CREATE TABLE accounts (tenant int, id bigint, balance bigint, card text, PRIMARY KEY ("+key+")",
			"INSERT INTO accounts SELECT i % 2, i, 0, CASE i % 2 WHEN 1 THEN '1' ELSE 'secret' END FROM generate_series(1, 500) i",
			"ALTER TABLE accounts ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON accounts USING (tenant = 1)",
			"GRANT ALL ON accounts TO app")
		app := connectAs(t, admin.engine, "app")
		for _, step := range [][2]string{
			{"UPDATE accounts SET balance = balance + amount FROM " + list + " WHERE id = account", "UPDATE 2"},
			{"UPDATE accounts SET balance = balance + amount FROM " + list + " WHERE id = account AND card::int = 1", "UPDATE 2"},
			{"INSERT INTO paid SELECT id FROM " + list + " JOIN accounts ON id = account AND card::int < amount", "INSERT 0 3"},
			{"INSERT INTO paid SELECT id FROM " + list + " LEFT JOIN accounts ON id = account", "INSERT 0 5"},
			{"SELECT balance FROM accounts WHERE id IN (1, 3) ORDER BY id", "10; 14; SELECT 2"},
			{"DELETE FROM accounts USING " + list + " WHERE id = account", "DELETE 2"},
		} {
			if scanned := cost(db, func() { app.expect(step[0], step[1]) }).Scanned; scanned > 20 {
				t.Errorf("with the key (%s, %s has scanned %d rows", key, step[0], scanned)
			}
		}
		admin.expect("SELECT count(*), sum(balance) FROM accounts", "498|0; SELECT 1")
	}
}

func TestAWriteThatJoinsASmallTableLooksItsRowsUpThroughAnIndex(t *testing.T) {
	c, db := open(t, "CREATE TABLE accounts (token bigint PRIMARY KEY, id bigint UNIQUE, balance bigint)",
		"INSERT INTO accounts SELECT -i, i, 0 FROM generate_series(1, 500) i", "ANALYZE accounts")
	const pay = "UPDATE accounts SET balance = balance + amount FROM (VALUES (1, 5), (2, 6)) v (account, amount) WHERE id = account"
	if scanned := cost(db, func() { c.expect(pay, "UPDATE 2") }).Scanned; scanned > 20 {
		t.Errorf("it has scanned %d rows", scanned)
	}
}

func TestATriggerLooksUpItsRowUnderRowSecurity(t *testing.T) {
	admin, db := open(t, "CREATE USER app; CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint)",
		"INSERT INTO accounts SELECT i, 0 FROM generate_series(1, 500) i; CREATE TABLE inbox (account bigint, amount int)",
		`CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			UPDATE accounts SET balance = balance + NEW.amount WHERE id = NEW.account; RETURN NULL; END $$`,
		"CREATE TRIGGER post AFTER INSERT ON inbox FOR EACH ROW EXECUTE FUNCTION post()",
		"ALTER TABLE accounts ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON accounts USING (id % 2 = 1)",
		"GRANT ALL ON accounts, inbox TO app")
	app := connectAs(t, admin.engine, "app")
	if scanned := cost(db, func() { app.must("INSERT INTO inbox VALUES (1, 5), (2, 6)") }).Scanned; scanned > 20 {
		t.Errorf("it has scanned %d rows", scanned)
	}
	admin.expect("SELECT sum(balance) FROM accounts", "5; SELECT 1")
}
