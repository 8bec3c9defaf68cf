package subscription_test

import (
	"errors"
	"io"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"regionfast/internal/lab/client"
)

func TestPartsThatAreGivenUpLeaveNothingInAFeedOrASequence(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.both("CREATE TABLE jobs (id bigserial PRIMARY KEY); CREATE TABLE last (id int)")
	p.from.must("CREATE TABLE padded (n text); INSERT INTO jobs VALUES (1); CREATE PUBLICATION p FOR ALL TABLES")
	// A check stands in for the limit on a commit, so the transaction goes by parts, of which the last waits.
	p.to.must(`CREATE TABLE padded (n int, at timestamptz DEFAULT now()); CREATE TABLE mark (id int);
		CREATE FUNCTION fits() RETURNS bool LANGUAGE plpgsql AS $$BEGIN
			IF EXISTS (SELECT FROM public.padded WHERE at = now()) THEN RAISE program_limit_exceeded; END IF;
			PERFORM pg_advisory_xact_lock(1);
			RETURN true; END$$;
		ALTER TABLE last ADD CHECK (fits()); CREATE PUBLICATION onward FOR TABLE jobs, mark`)
	p.to.must("CREATE SUBSCRIPTION s" + p.connection + "PUBLICATION p")
	p.compare("jobs")
	p.to.must("SELECT setval('jobs_id_seq', 50000000)")
	p.to.must("SELECT pg_create_logical_replication_slot('onward', 'pgoutput')")
	blocker, err := pgconn.Connect(t.Context(), p.to.dsn)
	p.check(err)
	p.check(blocker.Exec(t.Context(), "SELECT pg_advisory_lock(1)").Close())
	p.from.must(`TRUNCATE jobs RESTART IDENTITY; INSERT INTO jobs VALUES (2); TRUNCATE jobs RESTART IDENTITY;
		INSERT INTO padded SELECT lpad(i::text, 100000) FROM generate_series(1, 150) i; INSERT INTO last VALUES (1)`)
	p.to.await("SELECT count(*) > 0 FROM pg_locks WHERE NOT granted")
	p.to.must("ALTER PUBLICATION onward DROP TABLE jobs")
	p.to.must("ALTER SUBSCRIPTION s DISABLE")
	p.check(blocker.Close(t.Context()))
	p.to.must("INSERT INTO mark VALUES (1)")

	feed := client.Feed{DSN: p.to.dsn, Slot: "onward", Publication: "onward", Patience: awaitFor}
	err = feed.Follow(t.Context(), func(txn client.FeedTxn) (end error) {
		for _, c := range txn.Changes {
			if c.Table != "mark" {
				return errors.New("the feed has a part that was given up")
			}
			end = io.EOF
		}
		return end
	})
	if !errors.Is(err, io.EOF) {
		t.Error(err)
	}
	p.to.expect("SELECT nextval('jobs_id_seq')", "50000001")
}

func TestATableWithNoColumnsIsFollowed(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.both("CREATE TABLE t ()")
	p.from.must("ALTER TABLE t REPLICA IDENTITY FULL; INSERT INTO t DEFAULT VALUES; CREATE PUBLICATION p FOR ALL TABLES")
	p.subscribe()
	for _, change := range []string{
		"INSERT INTO t SELECT FROM generate_series(1, 3)",
		"DELETE FROM t WHERE ctid IN (SELECT ctid FROM t LIMIT 2)",
		"INSERT INTO t SELECT FROM generate_series(1, 5); DELETE FROM t; INSERT INTO t DEFAULT VALUES",
	} {
		p.from.must(change)
		p.compare("(SELECT count(*) FROM t)")
	}
}
