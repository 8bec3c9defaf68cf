package session

import (
	"testing"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/monitor"
	"regionfast/internal/sql/types"
)

// noteWait has the node remember a wait for a row of the table cards.
func noteWait(c conn, number string) {
	cards, _ := c.Scope().FindRelation("", "cards")
	key := cards.AppendRowKey(nil, []types.Value{types.NewString(number)})
	c.engine.longWaits.Add(&monitor.LongWait{Key: key, Catalog: c.engine.catalog.Current().Version()})
}

func TestAViewShowsNoKeyThatWasGoneBeforeTheGrant(t *testing.T) {
	admin, _ := open(t, "CREATE USER analyst; CREATE TABLE cards (number text PRIMARY KEY); INSERT INTO cards VALUES ('gone'), ('kept')",
		"SELECT regionfast.split_at('cards', 'gone'), regionfast.split_at('cards', 'kept')")
	noteWait(admin, "gone")
	admin.must("DELETE FROM cards WHERE number = 'gone'", "GRANT SELECT ON cards TO analyst", "TABLE cards")
	noteWait(admin, "kept")
	analyst := connectAs(t, admin.engine, "analyst")
	for _, keys := range []string{
		"SELECT row_key FROM regionfast.lock_waits", "SELECT start_key FROM regionfast.ranges", "SELECT end_key FROM regionfast.ranges",
	} {
		keys = "SELECT string_agg(k, ',' ORDER BY k) FROM (" + keys + ") s (k)"
		admin.expect(keys, "gone,kept; SELECT 1")
		analyst.expect(keys, "kept; SELECT 1")
	}
}

func TestAViewShowsNoKeyOfADatabaseThatTheRoleMayNotEnter(t *testing.T) {
	admin, _ := open(t, "CREATE USER shop; CREATE TABLE cards (number text PRIMARY KEY); INSERT INTO cards VALUES ('kept')",
		"SELECT regionfast.split_at('cards', 'kept')", "GRANT SELECT ON cards TO PUBLIC")
	shop := connectAs(t, admin.engine, "shop")
	shop.database = catalog.PostgresDatabase
	const keys = "SELECT (SELECT count(row_key) FROM regionfast.lock_waits), (SELECT count(start_key) FROM regionfast.ranges)"
	noteWait(admin, "kept")
	shop.expect(keys, "1|1; SELECT 1")
	admin.must("REVOKE CONNECT ON DATABASE regionfast FROM PUBLIC", "TABLE cards")
	noteWait(admin, "kept")
	shop.expect(keys, "0|0; SELECT 1")
}

func TestANewOwnerSeesNoBoundWhoseRowWasGoneBefore(t *testing.T) {
	admin, _ := open(t, "CREATE USER heir; CREATE TABLE cards (number text PRIMARY KEY); INSERT INTO cards VALUES ('gone'), ('kept')",
		"SELECT regionfast.split_at('cards', 'gone'), regionfast.split_at('cards', 'kept')",
		"DELETE FROM cards WHERE number = 'gone'", "ALTER TABLE cards OWNER TO heir", "TABLE cards")
	const bounds = "SELECT string_agg(start_key, ',' ORDER BY start_key) FROM regionfast.ranges"
	connectAs(t, admin.engine, "heir").expect(bounds, "kept; SELECT 1")
	admin.expect(bounds, "gone,kept; SELECT 1")
}
