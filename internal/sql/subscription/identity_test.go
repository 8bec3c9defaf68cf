package subscription_test

import (
	"strings"
	"testing"
)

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

func TestARootsReplicaIdentityNeedNotBeItsPartitions(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.both(`CREATE TABLE events (id int, day int, body text) PARTITION BY RANGE (day);
		CREATE TABLE all_events PARTITION OF events (PRIMARY KEY (id, day)) DEFAULT;
		CREATE TABLE files (id int, day int, body text, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
		CREATE TABLE all_files PARTITION OF files DEFAULT;
		CREATE TABLE notes (id int, day int, body text, absent int) PARTITION BY RANGE (day);
		CREATE TABLE all_notes PARTITION OF notes DEFAULT; ALTER TABLE all_notes REPLICA IDENTITY FULL`)
	tables := []string{"events", "files", "notes"}
	each := func(sql string) {
		for _, table := range tables {
			p.from.must(strings.ReplaceAll(sql, "#", table))
		}
	}
	each(`ALTER TABLE # REPLICA IDENTITY FULL, ALTER body SET STORAGE EXTERNAL;
		INSERT INTO # SELECT i, 1, repeat('x', 9000) FROM generate_series(1, 3) i`)
	p.from.must("CREATE PUBLICATION p FOR ALL TABLES WITH (publish_via_partition_root)")
	p.subscribe()
	each(`UPDATE # SET body = 'paid' WHERE id = 1; DELETE FROM # WHERE id = 2; UPDATE # SET day = 2 WHERE id = 3;
		INSERT INTO # VALUES (4, 1), (5, 1); UPDATE # SET id = 6 WHERE id = 4; DELETE FROM # WHERE id = 5`)
	p.compare(tables...)
}

func TestAChangeThatSaysTooLittleStopsTheSubscription(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	const partitioned = `CREATE TABLE # (id int NOT NULL, day int NOT NULL, body text) PARTITION BY RANGE (day);
		CREATE TABLE #_all PARTITION OF # (PRIMARY KEY (id)) DEFAULT; ALTER TABLE # REPLICA IDENTITY FULL;
		CREATE PUBLICATION # FOR TABLE # WITH (publish_via_partition_root)`
	const filtered = "CREATE TABLE # (id int PRIMARY KEY, day int, body text); CREATE PUBLICATION # FOR TABLE # WHERE (id > 1)"
	tests := map[string]struct{ source, key, change, saying string }{
		"a": {partitioned, "", "UPDATE # SET body = ''", "the old values"},
		"b": {partitioned, "", "DELETE FROM #", "is not found"},
		"c": {partitioned, ", PRIMARY KEY (id, day)", "DELETE FROM #", "is not found"},
		"d": {partitioned, ", PRIMARY KEY (id, day)", "UPDATE # SET day = 2", "is not found"},
		"e": {filtered, ", PRIMARY KEY (id)", "UPDATE # SET id = 2", "a large value"},
		"f": {partitioned, "", "INSERT INTO # VALUES (2, 2, ''); UPDATE # SET day = day WHERE id = 2", ""},
	}
	for name, test := range tests {
		named := strings.NewReplacer("#", name).Replace
		p.from.must(named(test.source + "; ALTER TABLE # ALTER body SET STORAGE EXTERNAL"))
		p.to.must(named("CREATE TABLE # (id int, day int, body text" + test.key + ")"))
		p.to.must(named("CREATE SUBSCRIPTION #" + p.connection + "PUBLICATION # WITH (copy_data = false, disable_on_error)"))
		p.from.must(named("INSERT INTO # VALUES (1, 1, repeat('x', 9000))"))
		p.from.must(named(test.change))
	}
	end := p.from.must("SELECT pg_logical_emit_message(true, 'test', '')")
	p.to.await(`SELECT bool_and(NOT subenabled OR coalesce(latest_end_lsn >= '` + end + `', false))
		FROM pg_subscription JOIN pg_stat_subscription USING (subname)`)
	for name, test := range tests {
		failure := p.to.must("SELECT last_error FROM regionfast.subscriptions WHERE subname = '" + name + "'")
		if !strings.Contains(failure, test.saying) || test.saying == "" && failure != "" {
			t.Errorf("after %s, subscription %s has the error %q", test.change, name, failure)
		}
	}
}
