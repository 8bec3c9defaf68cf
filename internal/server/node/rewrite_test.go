package node

import "testing"

func TestARewriteNeverNamesTheWrongRow(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run(`CREATE TABLE twice (id int, v text); INSERT INTO twice VALUES (1, 'dup'), (1, 'kept');
		CREATE TABLE plain (id int, v text); INSERT INTO plain VALUES (1, 'a');
		CREATE TABLE indexed (id int NOT NULL, v text); INSERT INTO indexed VALUES (1, 'dup'), (1, 'kept');
		CREATE TABLE keyed (id int PRIMARY KEY, v int); INSERT INTO keyed VALUES (1, 5);
		CREATE PUBLICATION p FOR ALL TABLES`)
	n.expectFeed(
		[2]string{"DELETE FROM twice WHERE v = 'dup'; ALTER TABLE twice ADD PRIMARY KEY (id)", "D twice[1 dup]"},
		[2]string{"ALTER TABLE plain ALTER v TYPE int USING 7", "T plain[], I plain[1 7]"},
		[2]string{"ALTER TABLE plain ADD PRIMARY KEY (id)", ""},
		[2]string{`DELETE FROM indexed WHERE v = 'dup'; CREATE UNIQUE INDEX x ON indexed (id);
			ALTER TABLE indexed REPLICA IDENTITY USING INDEX x`, "D indexed[1 dup]"},
		[2]string{"ALTER TABLE keyed ALTER id TYPE bigint, ALTER v TYPE numeric(5, 1)", "U keyed[1 5.0]"},
		[2]string{"ALTER TABLE keyed ALTER id TYPE bool USING id = 1", "T keyed[], I keyed[t 5.0]"},
		[2]string{"ALTER PUBLICATION p SET (publish = 'insert, update, delete')", ""},
		[2]string{"ALTER TABLE keyed ALTER id TYPE int USING 3", "D keyed[t ], I keyed[3 5.0]"},
	)
}

func TestARewriteRepeatsNoRowInAFeedWithoutDeletions(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run(`CREATE TABLE log (n int); INSERT INTO log VALUES (1);
		CREATE TABLE keyed (id int PRIMARY KEY); INSERT INTO keyed VALUES (1);
		CREATE PUBLICATION p FOR ALL TABLES WITH (publish = 'insert, update')`)
	n.expectFeed(
		[2]string{"ALTER TABLE keyed ALTER id TYPE numeric(5, 1)", ""},
		[2]string{"ALTER TABLE log ALTER n TYPE numeric(5, 1); INSERT INTO log VALUES (2)", "I log[2.0]"},
	)
}
