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
}
