package subscription_test

import "testing"

func TestARowMovesBetweenPartitionsThatAForeignKeyRefersTo(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	p.from.must("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1); CREATE PUBLICATION p FOR TABLE t")
	p.to.must(`CREATE TABLE t (id int PRIMARY KEY, v int) PARTITION BY RANGE (id);
		CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (10); CREATE TABLE rest PARTITION OF t DEFAULT;
		CREATE TABLE child (id int REFERENCES t)`)
	p.subscribe()
	p.compare("t")
	p.from.must("UPDATE t SET id = 20")
	p.compare("t")
}
