package subscription_test

import "testing"

func TestARowIsFoundByItsKeyAsThatIsStored(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.from.must(`CREATE TABLE t (at timestamptz, n numeric, s text, c text, v int, PRIMARY KEY (at, n, s, c));
		CREATE TABLE keyless (n numeric[], s text[], c text, v int); ALTER TABLE keyless REPLICA IDENTITY FULL;
		CREATE TABLE short (s text PRIMARY KEY); INSERT INTO short VALUES ('abcdef'); CREATE PUBLICATION p FOR ALL TABLES`)
	p.to.must(`CREATE TABLE t (at timestamptz(3), n numeric(12, 2), s varchar(2), c char(3), v int,
			PRIMARY KEY (at, n, s, c));
		CREATE TABLE keyless (n numeric(12, 2)[], s varchar(2)[], c char(3), v int);
		CREATE TABLE short (s varchar(3) PRIMARY KEY); INSERT INTO short VALUES ('abc')`)
	p.to.must("CREATE SUBSCRIPTION s" + p.connection + "PUBLICATION p WITH (copy_data = false)")
	p.from.must(`INSERT INTO t SELECT '2026-01-01 10:00:00.123456', v + 0.125, 'a   ', 'b', v FROM generate_series(1, 2) v;
		INSERT INTO keyless SELECT ARRAY[n], ARRAY[s, NULL], c, v FROM t`)
	p.compare()
	p.from.must(`UPDATE t SET v = 100 WHERE v = 1; DELETE FROM t WHERE v = 2; DELETE FROM short;
		UPDATE keyless SET v = 100 WHERE v = 1; DELETE FROM keyless WHERE v = 2`)
	p.compare("(SELECT v FROM t)", "(SELECT v FROM keyless)")
	p.to.expect("TABLE short", "abc")
}
