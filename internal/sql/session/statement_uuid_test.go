package session

import "testing"

func TestVersion7UUIDsRiseAndTellTheirTime(t *testing.T) {
	c, _ := open(t, "CREATE TABLE t (n int, id uuid DEFAULT uuidv7())", "INSERT INTO t SELECT generate_series(1, 5000)")
	c.expect("SELECT bool_and(n = rank) FROM (SELECT n, rank() OVER (ORDER BY id) FROM t) r", "t; SELECT 1")
	c.expect(`SELECT uuid_extract_timestamp(id) BETWEEN date_trunc('milliseconds', now()) AND clock_timestamp(),
		uuid_extract_version(id), uuid_extract_version(uuidv4()) FROM uuidv7() id`, "t|7|4; SELECT 1")
}

func TestTheExamplesOfRFC9562AreRead(t *testing.T) {
	c, _ := open(t)
	for id, want := range map[string]string{
		"c232ab00-9414-11ec-b3c8-9f6bdeced846": "1|2022-02-22 19:22:22+00",
		"017f22e2-79b0-7cc3-98c4-dc0c0c07398f": "7|2022-02-22 19:22:22+00",
		"919108f7-52d1-4320-9bac-f847db4148a8": "4|NULL",
		"00000000-0000-0000-0000-000000000000": "NULL|NULL",
	} {
		c.expect("SELECT uuid_extract_version('"+id+"'), uuid_extract_timestamp('"+id+"')", want+"; SELECT 1")
	}
}

func TestAUsersOwnUUIDv7ComesFirst(t *testing.T) {
	c, _ := open(t, "CREATE FUNCTION uuidv7() RETURNS text RETURN 'mine'")
	c.expect("SELECT uuidv7()", "mine; SELECT 1")
}
