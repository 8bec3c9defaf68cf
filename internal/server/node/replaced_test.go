package node

import "testing"

func TestARewriteThatRoundsAKeyNamesNoRowByItsNewText(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run(`CREATE TABLE keyed (id numeric PRIMARY KEY); INSERT INTO keyed VALUES (1.26);
		CREATE TABLE cut (id varchar(9) PRIMARY KEY); INSERT INTO cut VALUES ('abcdef');
		CREATE PUBLICATION p FOR ALL TABLES`)
	n.expectFeed(
		[2]string{"ALTER TABLE keyed ALTER id TYPE numeric(5, 1)", "T keyed[], I keyed[1.3]"},
		[2]string{"ALTER TABLE cut ALTER id TYPE varchar(3) USING left(id, 3)", "T cut[], I cut[abc]"},
	)
}

// PostgreSQL's subscriber refuses to truncate a table without those that refer to it.
func TestATableIsSentAnewTogetherWithThoseThatReferToIt(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run(`CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (id int PRIMARY KEY, p int REFERENCES parent);
		CREATE TABLE grandchild (c int REFERENCES child); CREATE TABLE other (id int);
		INSERT INTO parent VALUES (1); INSERT INTO child VALUES (2, 1); INSERT INTO grandchild VALUES (2);
		CREATE PUBLICATION p FOR ALL TABLES`)
	n.expectFeed([2]string{
		`ALTER TABLE child DROP CONSTRAINT child_p_fkey; INSERT INTO other VALUES (7);
		ALTER TABLE parent ALTER id TYPE text USING 'p' || id; ALTER TABLE child ALTER p TYPE text USING 'p' || p;
		ALTER TABLE child ADD FOREIGN KEY (p) REFERENCES parent`,
		"I other[7], T parent[], T child[], T grandchild[], I parent[p1], I child[2 p1], I grandchild[2]",
	})
}

func TestARewriteSendsNoOldRowThatNeverWas(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run(`CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t VALUES (1, 'ab');
		ALTER TABLE t REPLICA IDENTITY FULL; CREATE PUBLICATION p FOR ALL TABLES`)
	n.expectFeed([2]string{"ALTER TABLE t ALTER v TYPE int USING length(v)", "T t[], I t[1 2]"})
}

func TestATableIsNotTruncatedIfOneThatRefersToItCannotBe(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run(`CREATE TABLE a (id numeric PRIMARY KEY); CREATE TABLE b (id numeric PRIMARY KEY);
		CREATE TABLE unpublished (a numeric REFERENCES a);
		CREATE TABLE parted (b numeric REFERENCES b) PARTITION BY LIST (b); CREATE TABLE part PARTITION OF parted DEFAULT;
		INSERT INTO a VALUES (1); INSERT INTO b VALUES (1); CREATE PUBLICATION p FOR TABLE a, b, parted`)
	n.expectFeed(
		[2]string{"ALTER TABLE a ALTER id TYPE numeric(5, 1)", "D a[1], I a[1.0]"},
		[2]string{"ALTER TABLE b ALTER id TYPE numeric(5, 1)", "D b[1], I b[1.0]"},
	)
}
