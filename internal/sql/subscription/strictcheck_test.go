package subscription_test

import "testing"

func TestASubscriptionKeepsTheOrderWhateverErrorACheckGives(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.both(`CREATE TABLE c (k int PRIMARY KEY); CREATE FUNCTION f(i int) RETURNS int STABLE LANGUAGE plpgsql
		AS 'DECLARE x int; BEGIN SELECT k INTO STRICT x FROM public.c WHERE k = i; RETURN x; END';
		CREATE TABLE t (k int PRIMARY KEY CHECK (f(k) > 0))`)
	p.from.must("INSERT INTO c VALUES (1)")
	const transaction = "INSERT INTO t VALUES (1); INSERT INTO c VALUES (2); INSERT INTO t VALUES (2)"
	p.check(p.violationAfter(transaction, "EXISTS (SELECT FROM t)", "P0002"))

	p.both(`CREATE OR REPLACE FUNCTION f(i int) RETURNS int STABLE LANGUAGE plpgsql
		AS $$BEGIN EXECUTE format('SELECT (%s)', (SELECT k FROM public.c WHERE k = i)); RETURN 1; END$$`)
	p.from.must("INSERT INTO c VALUES (3)")
	p.compare()
	p.from.must("INSERT INTO t VALUES (3); INSERT INTO c VALUES (4); INSERT INTO t VALUES (4)")
	p.to.await("SELECT NOT subenabled OR EXISTS (SELECT FROM t WHERE k = 4) FROM pg_subscription")
	p.to.expect("SELECT last_error FROM regionfast.subscriptions", "")
}
