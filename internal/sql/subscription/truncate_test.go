package subscription_test

import "testing"

func TestASkippedTransactionTruncatesNothing(t *testing.T) {
	p := startPair(t)
	p.both("CREATE TABLE kept (id serial PRIMARY KEY); CREATE TABLE last (id int)")
	p.from.must(`CREATE TABLE padded (n text); INSERT INTO kept SELECT generate_series(1, 10);
		CREATE PUBLICATION p FOR ALL TABLES`)
	// A check stands in for the limit on a commit, so the transaction goes by parts, of which the last never ends.
	p.to.must(`CREATE TABLE padded (n int, at timestamptz DEFAULT now()); SELECT setval('kept_id_seq', 10);
		CREATE FUNCTION fits() RETURNS bool LANGUAGE plpgsql AS $$BEGIN
			IF EXISTS (SELECT FROM public.padded WHERE at = now()) THEN RAISE program_limit_exceeded; END IF;
			PERFORM pg_sleep(3600) FROM public.last;
			RETURN true; END$$;
		ALTER TABLE last ADD CHECK (fits()); INSERT INTO last VALUES (0)`)
	p.to.must("CREATE SUBSCRIPTION s" + p.connection + "PUBLICATION p")
	p.compare("kept")
	p.from.must("SELECT pg_create_logical_replication_slot('look', 'pgoutput')")
	p.from.must(`TRUNCATE kept RESTART IDENTITY;
		INSERT INTO padded SELECT lpad(i::text, 100000) FROM generate_series(1, 150) i; INSERT INTO last VALUES (1)`)
	commit := p.nextCommit("look")
	p.to.await("SELECT bool_and(srsubstate = 's') FROM pg_subscription_rel")
	p.to.must("ALTER SUBSCRIPTION s SKIP (lsn = '" + commit + "')")
	p.compare()
	p.to.expect("SELECT count(*), nextval('kept_id_seq') > 10, (SELECT count(*) FROM padded) FROM kept", "10\nt\n0")
}

func TestATruncationChecksNoForeignKey(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.both(`CREATE TABLE accounts (id int PRIMARY KEY); CREATE UNLOGGED TABLE carts (account int REFERENCES accounts);
		CREATE TABLE entries (account int REFERENCES accounts) PARTITION BY LIST (account);
		CREATE TABLE all_entries PARTITION OF entries DEFAULT`)
	p.from.must("INSERT INTO accounts VALUES (1); INSERT INTO entries VALUES (1); CREATE PUBLICATION p FOR ALL TABLES")
	p.subscribe()
	p.from.must("TRUNCATE accounts CASCADE")
	p.compare("accounts", "entries")
}
