package session

import (
	"strings"
	"testing"
)

// These hold the planner to the trips, and the rows scanned, that each shape of statement should cost.
func TestTripsAndRowsScanned(t *testing.T) {
	c, db := open(t, append(ledger,
		`INSERT INTO entries SELECT a, '2030-01-01'::timestamptz + n * interval '1s', md5(a || '/' || n)::uuid, n FROM generate_series(1, 50) a, generate_series(1, 30) n`,
		`INSERT INTO transfers SELECT i % 100 + 1, md5(i::text)::uuid, i % 77 + 1, i FROM generate_series(1, 400) i`,
		`CREATE INDEX ON transfers (payee, amount DESC)`, `CREATE UNIQUE INDEX ON transfers (id)`, `CREATE INDEX ON transfers (amount) WHERE payee = 3`,
		`CREATE VIEW rich AS SELECT id AS account, balance * 2 AS twice FROM accounts`)...)
	for _, test := range []struct {
		sql            string
		trips, scanned int
	}{
		{"SELECT balance FROM accounts WHERE id = 7", 1, 0},
		{"SELECT balance FROM accounts WHERE id IN (7, 9, 11) OR id = 50 ORDER BY id DESC", 1, 0},
		{"SELECT balance FROM accounts WHERE id = ANY ('{1,2,3}') FOR UPDATE", 1, 0},
		{"SELECT twice FROM rich WHERE account = 7", 1, 0},
		{"WITH a AS (SELECT * FROM accounts) SELECT * FROM a WHERE id = 7", 1, 0},
		{"SELECT * FROM entries WHERE account = 7 ORDER BY at DESC LIMIT 20", 1, 20},
		{"SELECT * FROM entries WHERE account = 7 AND (at, transfer) < ('2030-01-01 00:00:20', md5('')::uuid) ORDER BY at DESC, transfer DESC LIMIT 5", 1, 5},
		{"SELECT max(at) FROM entries WHERE account = 7", 1, 1},
		{"SELECT sum(balance) FROM accounts WHERE id BETWEEN 10 AND 19", 1, 0},
		{"SELECT (SELECT count(*) FROM transfers t WHERE t.amount < a.balance + a.id) FROM accounts a", 3, 500},
		{"SELECT count(*), min(transfer::text) FROM entries WHERE amount > 28", 1, 100},
		{"SELECT count(*), avg(amount), max(amount) FROM entries WHERE amount IN (1, 2) OR amount > 28", 1, 0},
		{"SELECT account, sum(amount) FROM entries GROUP BY account HAVING sum(amount) > 0", 1, 0},
		{"SELECT payee, payer, count(*), max(amount) FROM transfers WHERE amount > 9 GROUP BY 1, 2", 1, 0},
		{"SELECT transfer FROM entries WHERE account = 7 GROUP BY transfer", 1, 0},
		{"SELECT id, balance, count(*) FROM accounts GROUP BY id", 1, 100},
		{"SELECT * FROM entries WHERE account IN (1, 25, 50) ORDER BY account DESC", 1, 90},
		{"SELECT * FROM transfers t JOIN entries e ON e.account = t.payee WHERE t.payer = 3", 2, 94},
		{"SELECT * FROM transfers WHERE (payer, id) IN ((2, md5('1')::uuid), (3, md5('2')::uuid))", 1, 0},
		{"SELECT * FROM transfers WHERE id = md5('5')::uuid", 2, 0},
		{"SELECT * FROM transfers WHERE payee = 5 ORDER BY amount DESC LIMIT 2", 2, 2},
		{"SELECT * FROM accounts a JOIN transfers t ON t.payee = a.id WHERE t.payer = 3", 2, 4},
		{"SELECT * FROM (SELECT * FROM accounts WHERE balance >= 0) a JOIN transfers t ON t.payee = a.id WHERE t.payer = 3", 2, 4},
		{"SELECT a.id FROM transfers t LEFT JOIN (SELECT id, -id FROM accounts) a ON t.payee = a.id WHERE t.payer = 3", 2, 4},
		{"SELECT count(*) FROM transfers t LEFT JOIN accounts a ON a.id = t.payee", 2, 400},
		{"SELECT count(*) FROM accounts a JOIN entries e ON e.account = a.id WHERE a.id <= 40", 4, 1240}, // memkv's pages are of 500 rows
		{"SELECT count(*) FROM transfers t WHERE NOT EXISTS (SELECT FROM accounts WHERE id = t.payee)", 2, 400},
		{"SELECT (SELECT balance FROM accounts WHERE id = t.payee) FROM transfers t", 2, 400},
		{"SELECT id FROM accounts a WHERE id <= 40 AND balance < (SELECT sum(amount) FROM entries WHERE account = a.id)", 4, 1240},
		{"SELECT * FROM accounts a, LATERAL (SELECT * FROM entries WHERE account = a.id ORDER BY at DESC LIMIT 1) e WHERE id <= 40", 4, 1240},
		{"SELECT * FROM accounts WHERE id IN (SELECT payee FROM transfers WHERE payer = 3)", 2, 4},
		{"INSERT INTO entries SELECT i, now(), md5('x')::uuid, 1 FROM generate_series(1, 100) i", 1, 0},
		{"INSERT INTO accounts VALUES (1, 1), (200, 1) ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 1", 1, 0},
		{"UPDATE accounts SET balance = balance * 2 WHERE id = 1", 1, 0},
		{"DELETE FROM transfers WHERE id = (SELECT id FROM transfers LIMIT 1 FOR UPDATE SKIP LOCKED)", 5, 1},
		{"DELETE FROM accounts WHERE id = 99", 3, 0}, // its lock, its key again, its children
	} {
		c.must("BEGIN")
		if got := cost(db, func() { c.must(test.sql) }); got.Trips > test.trips || got.Scanned != test.scanned {
			t.Errorf("%s cost %+v, not %d trips and %d rows:\n%s", test.sql, got, test.trips, test.scanned, strings.ReplaceAll(c.ask("EXPLAIN "+test.sql), "; ", "\n"))
		}
		c.must("ROLLBACK")
	}
}

func TestExplainSaysWhyAnUpdateDoesNotCommute(t *testing.T) {
	c, _ := open(t, append(ledger, "ALTER TABLE accounts ADD floor bigint, ADD tag int, ADD f float8", "CREATE INDEX by_tag ON accounts (tag)")...)
	for sql, want := range map[string]string{
		"SET balance = balance - 1 WHERE id = 1":                                   "Commutes: yes",
		"SET balance = balance - 1 WHERE id < 9":                                   "does not name its rows by primary key",
		"SET balance = balance * 2 WHERE id = 1":                                   "not its old value plus or minus",
		"SET f = f + 1 WHERE id = 1":                                               "not its old value plus or minus",
		"SET tag = tag + 1 WHERE id = 1":                                           `index "by_tag" names "tag"`,
		"SET balance = balance - 1 WHERE id = 1 AND balance > floor":               "Commutes: yes, while",
		"SET balance = balance - 1 WHERE id = 1 AND balance % 2 = 0":               "WHERE clause does more",
		"SET balance = balance - 1 WHERE id = 1 RETURNING balance":                 "arrives whole",
		"SET balance = balance - 1 WHERE id = 1 RETURNING balance + 1":             "RETURNING reads the row",
		"SET balance = balance + (SELECT min(balance) FROM accounts) WHERE id = 1": "also reads the table",
	} {
		if got := c.ask("EXPLAIN UPDATE accounts " + sql); !strings.Contains(got, want) {
			t.Errorf("%s:\n%s", sql, got)
		}
	}
	c.must("SELECT regionfast.set_home('accounts', 50, NULL, 'eu-west')")
	got := c.ask("EXPLAIN ANALYZE SELECT * FROM accounts WHERE id IN (1, 60)")
	if want := "Rows: 2; Ranges: 2; Leaseholder Regions: eu-west, us-east; Trips Before Commit: 1, of which 1 to other regions"; !strings.Contains(got, want) {
		t.Error(got)
	}
}

func TestPlacement(t *testing.T) {
	c, _ := open(t, ledger...)
	c.must("SELECT regionfast.split_at('accounts', k) FROM generate_series(10, 30, 10) k", "SELECT regionfast.set_home('public.accounts', 20, 40, 'us-west')",
		"SELECT regionfast.set_home('regionfast.idempotency_keys', 'eu/', 'eu0', 'eu-west')")
	c.expect("SELECT start_key, end_key, home_region FROM regionfast.ranges WHERE table_name = 'accounts'",
		"NULL|10|NULL; 10|20|NULL; 20|30|us-west; 30|40|us-west; 40|NULL|NULL; SELECT 5")
	c.expect("SELECT table_name, start_key, replica_nodes FROM regionfast.ranges WHERE home_region = 'eu-west'", "regionfast.idempotency_keys|eu/|{1,2,3,4,5}; SELECT 1")
	for arguments, code := range map[string]string{
		"'nothing', 1, 2, 'us-west'": "42P01", "'accounts', 1, 2, 'mars'": "22023", "'accounts', 2, 1, 'us-west'": "22023",
		"'accounts', 'x', 'y', 'us-west'": "22P02", "'accounts', true, true, 'us-west'": "42804", "'regionfast.nodes', 1, 2, 'us-west'": "42809",
	} {
		c.expect("SELECT regionfast.set_home("+arguments+")", "ERROR "+code)
	}
}

func TestNoSubqueryCostsATripForEachRow(t *testing.T) {
	c, db := open(t, `CREATE TABLE acc (id int PRIMARY KEY, bal numeric, g int); CREATE TABLE tx (id bigint PRIMARY KEY, ref text);
		CREATE TABLE ent (id bigint PRIMARY KEY, acc int, tx bigint, amt numeric, at date); CREATE INDEX ON ent (acc, at);
		INSERT INTO acc SELECT g, 0, g % 5 FROM generate_series(1, 500) g; INSERT INTO tx SELECT g, g FROM generate_series(1, 1000) g;
		INSERT INTO ent SELECT g, 1 + g % 500, 1 + g / 2 % 1000, g, date '2020-01-01' + g % 9 FROM generate_series(1, 2000) g`)
	for sql := range strings.Lines(`SELECT sum((SELECT max(amt) FROM ent WHERE acc=a.id)) FROM acc a
		SELECT count(*) FILTER (WHERE EXISTS (SELECT FROM ent WHERE acc=a.id)) FROM acc a
		SELECT (SELECT ref FROM tx WHERE id=e.tx), count(*) FROM ent e GROUP BY 1
		SELECT sum(amt * (SELECT g FROM acc WHERE id=e.acc)) OVER (ORDER BY id) FROM ent e
		SELECT * FROM acc a WHERE EXISTS (SELECT FROM ent e JOIN tx t ON t.id=e.tx WHERE e.acc=a.id AND t.ref='5')
		SELECT (SELECT count(*) FROM ent e JOIN tx t ON t.id=e.tx WHERE e.acc=a.id AND t.ref<>'5') FROM acc a
		SELECT (SELECT json_agg(json_build_object('r',(SELECT ref FROM tx WHERE id=e.tx))) FROM ent e WHERE e.acc=a.id) FROM acc a
		SELECT * FROM acc a JOIN ent e ON e.acc=a.id AND e.at=(SELECT max(at) FROM ent WHERE acc=a.id)
		SELECT * FROM acc a LEFT JOIN ent e ON e.acc=a.id AND e.at=(SELECT max(at) FROM ent WHERE acc=a.id)
		SELECT * FROM acc a LEFT JOIN LATERAL (SELECT t.* FROM ent e JOIN tx t ON t.id=e.tx WHERE acc=a.id ORDER BY at DESC LIMIT 1) l ON true
		UPDATE acc a SET bal=(SELECT sum(amt) FROM ent WHERE acc=a.id) WHERE id = ANY(ARRAY(SELECT generate_series(1,300)))
		MERGE INTO acc a USING generate_series(1,300) n ON a.id=n WHEN MATCHED THEN UPDATE SET bal=(SELECT sum(amt) FROM ent WHERE acc=n)
		SELECT id, unnest(ARRAY(SELECT amt FROM ent WHERE acc=a.id)) FROM acc a
		SELECT (SELECT ref FROM tx WHERE id=(SELECT max(tx) FROM ent WHERE acc=a.id)) FROM acc a`) {
		var answer string
		if got := cost(db, func() { answer = c.send(Request{Kind: Query, SQL: sql}) }); got.Trips > 100 || strings.Contains(answer, "ERROR") {
			t.Errorf("%s cost %+v: %.100s", sql, got, answer)
		}
	}
}

func TestACascadeFindsASmallTablesChildrenByTheirIndex(t *testing.T) {
	c, db := open(t, `CREATE TABLE parent (id int PRIMARY KEY);
		CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES parent ON UPDATE CASCADE ON DELETE CASCADE);
		CREATE INDEX ON child (parent);
		INSERT INTO parent SELECT generate_series(1, 600); INSERT INTO child SELECT id, id FROM parent`, "ANALYZE")
	for _, sql := range []string{"UPDATE parent SET id = 0 WHERE id = 1", "DELETE FROM parent WHERE id = 2"} {
		if got := cost(db, func() { c.must(sql) }); got.Scanned > 2 {
			t.Errorf("%s has scanned %d rows", sql, got.Scanned)
		}
	}
}
