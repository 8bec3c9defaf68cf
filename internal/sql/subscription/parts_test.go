package subscription_test

import (
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"regionfast/internal/lab/wan"
)

// inParts ends a transaction so that it is applied in parts, if the pair has been readied by limitCommits.
const inParts = `; INSERT INTO padded SELECT lpad(i::text, 100000) FROM generate_series(1, 150) i;
	INSERT INTO last VALUES (1)`

// limitCommits makes a check that stands in for the limit on a commit. The last part waits while held has a row.
func (p *pair) limitCommits() {
	p.from.must("CREATE TABLE last (id int); CREATE TABLE padded (n text); CREATE PUBLICATION p FOR ALL TABLES")
	p.to.must(`CREATE TABLE padded (n int, at timestamptz DEFAULT now()); CREATE TABLE held (); CREATE SEQUENCE waits;
		CREATE FUNCTION fits() RETURNS bool LANGUAGE plpgsql AS $$BEGIN
			IF EXISTS (SELECT FROM public.padded WHERE at = now()) THEN RAISE program_limit_exceeded; END IF;
			PERFORM nextval('public.waits'), pg_sleep(3600) FROM public.held;
			RETURN true; END$$;
		CREATE TABLE last (id int CHECK (fits()))`)
}

func TestADeferrableKeyIsCheckedAfterTheLastPart(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.from.must("CREATE TABLE items (id int PRIMARY KEY, place int); INSERT INTO items VALUES (1, 1), (2, 2), (3, NULL), (4, NULL)")
	p.to.must("CREATE TABLE items (id int PRIMARY KEY, place int UNIQUE DEFERRABLE)")
	p.limitCommits()
	p.subscribe()
	p.from.must("UPDATE items SET place = 2 WHERE id = 1" + inParts + "; UPDATE items SET place = 1 WHERE id = 2")
	p.compare("items")
	p.from.must("UPDATE items SET place = 1 WHERE id = 1" + inParts)
	p.to.await("SELECT NOT subenabled FROM pg_subscription")
	p.to.expect("SELECT place FROM items WHERE id < 3 ORDER BY id", "2\n1")
}

func TestAFeedSendsATruncationThatIsAppliedInPartsUnlessItIsUndone(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	const tables = "CREATE TABLE kept (id int PRIMARY KEY); CREATE TABLE emptied (id int PRIMARY KEY)"
	p.both(tables)
	p.limitCommits()
	p.subscribe()
	p.to.must(`CREATE PUBLICATION kept FOR TABLE kept WITH (publish = 'insert, delete');
		CREATE PUBLICATION emptied FOR TABLE emptied WITH (publish = 'insert, truncate')`)
	onward := p.onward("onward", tables)
	onward.must("CREATE SUBSCRIPTION o CONNECTION '" + p.to.dsn + "' PUBLICATION kept, emptied WITH (copy_data = false)")
	insert := func(id string) string {
		return "INSERT INTO kept VALUES (" + id + "); INSERT INTO emptied VALUES (" + id + ")"
	}
	expect := func(last, want string) {
		t.Helper()
		onward.await("SELECT EXISTS (SELECT FROM emptied WHERE id = " + last + ")")
		onward.expect("SELECT ARRAY(TABLE kept ORDER BY 1), ARRAY(TABLE emptied ORDER BY 1)", want)
	}
	p.from.must(insert("1"))
	p.from.must("TRUNCATE kept, emptied; " + insert("2") + inParts)
	expect("2", "{1,2}\n{2}")

	p.to.must("INSERT INTO held DEFAULT VALUES")
	p.from.must("SELECT pg_create_logical_replication_slot('look', 'pgoutput')")
	p.from.must("TRUNCATE kept, emptied; " + insert("3") + inParts)
	p.to.await("SELECT is_called FROM waits")
	p.to.must("ALTER SUBSCRIPTION s SKIP (lsn = '" + p.nextCommit("look") + "')")
	p.from.must(insert("4"))
	expect("4", "{1,2,4}\n{2,4}")
}

// nextCommit returns where the first transaction in a slot of the source finishes.
func (p *pair) nextCommit(slot string) string {
	return p.from.must(`SELECT '0/0'::pg_lsn + ('x' || encode(substr(data, 2, 8), 'hex'))::bit(64)::bigint FROM
		pg_logical_slot_peek_binary_changes('` + slot + `', NULL, NULL, 'proto_version', '1', 'publication_names', 'p') LIMIT 1`)
}

// A slot that is made later is lost, which shows that the limit has been applied.
func TestNoLimitEndsTheHoldOnTheRowsFromBeforeTheParts(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.limitCommits()
	p.subscribe()
	p.to.must("ALTER SYSTEM SET regionfast.change_retention = '10s'")
	p.to.must("INSERT INTO held DEFAULT VALUES")
	p.from.must("SELECT" + inParts)
	const isHeld = "SELECT EXISTS (SELECT FROM regionfast.history_holds WHERE name LIKE 'subscription/%' AND NOT lapsed)"
	p.to.await(isHeld)
	elsewhere := database{t, p.to.dsn + "&dbname=postgres"}
	elsewhere.must("SELECT pg_create_logical_replication_slot('later', 'pgoutput')")
	elsewhere.await("SELECT wal_status = 'lost' FROM pg_replication_slots")
	p.to.expect(isHeld, "t")
}

// The link is cut while the source has more of the transaction to send than the worker's queue holds.
func TestTablesOpenWhenTheSourceFallsSilentAmidThePartsOfATransaction(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.limitCommits()
	p.to.must(`CREATE FUNCTION waits() RETURNS bool LANGUAGE sql AS 'SELECT pg_advisory_xact_lock(1) IS NOT NULL';
		ALTER TABLE last ADD CONSTRAINT waits CHECK (waits())`)
	p.connection = " CONNECTION '" + p.postgres.DSN(wan.USEast) + "' "
	p.subscribe()
	blocker, err := pgconn.Connect(t.Context(), p.to.dsn)
	p.check(err)
	p.check(blocker.Exec(t.Context(), "SELECT pg_advisory_lock(1)").Close())
	p.from.must("SELECT" + inParts + "; INSERT INTO padded SELECT lpad(i::text, 100000) FROM generate_series(1, 800) i")
	p.to.await("SELECT count(*) > 0 FROM pg_locks WHERE NOT granted")
	p.postgres.WAN.Partition([][]int{{0}, {1, 2, 3, 4}}, false)
	p.check(blocker.Close(t.Context()))
	p.to.await("SELECT last_error LIKE '%has fallen silent%' FROM regionfast.subscriptions")
	p.to.must("INSERT INTO padded VALUES (0)")
	p.to.expect("SELECT n FROM padded", "0")
}
