package sqltest

import (
	"net/url"
	"testing"

	"regionfast/internal/kv/memkv"
)

// tenants returns admin, and two roles that a policy confines to one row each.
func tenants(t *testing.T) (admin, ann, bob *Client) {
	server := serve(t, memkv.New())
	admin = connect(t, server, "admin")
	expect(t, admin, `
		CREATE USER ann; CREATE USER bob; CREATE TABLE cards (id int PRIMARY KEY, holder text, pin int)
		INSERT INTO cards VALUES (1, 'ann', 1111), (2, 'bob', 7394); ALTER TABLE cards ENABLE ROW LEVEL SECURITY
		CREATE POLICY own ON cards USING (lower(holder) = current_user)
		CREATE VIEW barred WITH (security_barrier) AS SELECT * FROM cards WHERE lower(holder) = current_user
		GRANT ALL ON cards, barred TO ann, bob`)
	return admin, connect(t, server, "ann"), connect(t, server, "bob")
}

func TestAWriteDoesNotLockARowThatIsHiddenFromIt(t *testing.T) {
	_, ann, bob := tenants(t)
	for _, statement := range []string{
		"UPDATE cards SET pin = 0 WHERE id = 2", "DELETE FROM cards WHERE id = 2",
		"UPDATE barred SET pin = 0 WHERE id IN (2, 3)", "DELETE FROM barred WHERE id = 2",
		"SELECT FROM cards WHERE id = 2 FOR UPDATE", "SELECT FROM barred WHERE id = 2 FOR UPDATE",
	} {
		expect(t, ann, "BEGIN\n"+statement)
		expect(t, bob, "SELECT FROM cards WHERE id = 2 FOR UPDATE NOWAIT => SELECT 1")
		expect(t, ann, "ROLLBACK")
	}
}

func TestNoSpellingOfAStartupOptionSkipsItsCheck(t *testing.T) {
	server := serve(t, memkv.New())
	expect(t, connect(t, server, "admin"), "CREATE USER app")
	for _, option := range []string{"regİonfast.as_of=7FFFFFFF/0", "sessİon_replication_role=replica"} {
		c, err := Connect(t.Context(), server.URL("app")+"&options="+url.QueryEscape("--"+option))
		if err != nil {
			continue
		}
		expect(t, c, `SELECT WHERE current_setting('regionfast.as_of') = '' => SELECT 1
			SELECT WHERE current_setting('session_replication_role') = 'origin' => SELECT 1`)
		c.Close()
	}
}

func TestAnInsertDoesNotLockAHiddenRowThatHasItsKey(t *testing.T) {
	admin, ann, bob := tenants(t)
	expect(t, admin, "CREATE UNIQUE INDEX ON cards (pin)")
	for _, statement := range []string{
		"INSERT INTO cards VALUES (2, 'ann', 0) ON CONFLICT DO NOTHING => INSERT 0 0",
		"INSERT INTO cards VALUES (3, 'ann', 0), (2, 'ann', 1) ON CONFLICT DO NOTHING => INSERT 0 1",
		"INSERT INTO cards VALUES (2, 'ann', 0) ON CONFLICT (id) DO UPDATE SET pin = 1 => ERROR 42501",
		"INSERT INTO cards VALUES (3, 'ann', 7394) ON CONFLICT (pin) DO UPDATE SET pin = 1 => ERROR 42501",
		"INSERT INTO cards VALUES (2, 'ann', 0) => ERROR 23505",
		"UPDATE cards SET id = 2 => ERROR 23505",
	} {
		expect(t, ann, "BEGIN\nSAVEPOINT keeps_locks\n"+statement)
		expect(t, bob, "SELECT FROM cards WHERE id = 2 FOR UPDATE NOWAIT => SELECT 1")
		expect(t, ann, "ROLLBACK")
	}
}

func TestAWriteThroughABarrierDoesNotLockAHiddenRowThatHasItsKey(t *testing.T) {
	admin, ann, bob := tenants(t)
	expect(t, admin, "ALTER TABLE cards DISABLE ROW LEVEL SECURITY")
	for _, statement := range []string{
		"INSERT INTO barred VALUES (2, 'ann', 0) ON CONFLICT DO NOTHING => INSERT 0 0",
		"INSERT INTO barred VALUES (2, 'ann', 0) => ERROR 23505",
		"UPDATE barred SET id = 2 => ERROR 23505",
	} {
		expect(t, ann, "BEGIN\nSAVEPOINT keeps_locks\n"+statement)
		expect(t, bob, "SELECT FROM cards WHERE id = 2 FOR UPDATE NOWAIT => SELECT 1")
		expect(t, ann, "ROLLBACK")
	}
}
