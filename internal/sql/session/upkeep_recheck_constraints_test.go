package session

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/retention"
	"regionfast/internal/sql/catalog"
)

func (c conn) rowsOf(name string) base.Span {
	table, _ := c.engine.catalog.Current().Relation(catalog.PublicSchema, name)
	return table.Primary.Span()
}

// settle does the nodes' background work after an unsafe recovery, as far as the rows allow.
func (c conn) settle() {
	c.t.Helper()
	if err := c.engine.catalog.Mend(c.t.Context()); err != nil {
		c.t.Fatal(err)
	}
	failedAt := map[workID]time.Time{}
	for range 8 { // for each kind of work, and each level of partitions
		current, err := c.engine.catalog.Reload(c.t.Context())
		if err != nil {
			c.t.Fatal(err)
		}
		c.engine.doWork(c.t.Context(), current.Snapshot, failedAt)
	}
}

func (c conn) expectNoDoubts() {
	c.t.Helper()
	for _, table := range catalog.All[*catalog.Table](c.engine.catalog.Current().Snapshot) {
		if table.HasDoubts() {
			c.t.Errorf("%s is still in doubt", table.Name)
		}
	}
}

const notValid = "SELECT conname FROM pg_constraint WHERE NOT convalidated ORDER BY 1"

func TestAForeignKeyIsNotValidOverOrphansAfterAnUnsafeRecovery(t *testing.T) {
	c, db := open(t, "CREATE TABLE parent (id int PRIMARY KEY)", "CREATE TABLE child (p int REFERENCES parent)",
		"CREATE TABLE sound (p int REFERENCES parent)", "INSERT INTO parent VALUES (7); INSERT INTO sound VALUES (7)",
		"CREATE TABLE lax (p int); ALTER TABLE lax ADD FOREIGN KEY (p) REFERENCES parent NOT VALID")
	c.lose(db, c.rowsOf("parent"), "INSERT INTO parent VALUES (1); INSERT INTO child VALUES (1)")
	c.expect("SELECT count(*) FROM child WHERE p NOT IN (SELECT id FROM parent)", "1; SELECT 1")
	c.expect(notValid, "child_p_fkey; lax_p_fkey; sound_p_fkey; SELECT 3")
	c.expect("INSERT INTO sound VALUES (1)", "ERROR 23503 sound_p_fkey")
	c.settle()
	c.expect(notValid, "child_p_fkey; lax_p_fkey; SELECT 2")
	c.expectNoDoubts()
	c.expect("ALTER TABLE child VALIDATE CONSTRAINT child_p_fkey", "ERROR 23503 child_p_fkey")
	c.must("INSERT INTO parent VALUES (1)", "ALTER TABLE child VALIDATE CONSTRAINT child_p_fkey")
	c.expect(notValid, "lax_p_fkey; SELECT 1")
}

func TestAPartitionedTablesConstraintIsValidOnlyIfAllItsCopiesAre(t *testing.T) {
	c, db := open(t, "CREATE TABLE parent (id int PRIMARY KEY)",
		"CREATE TABLE t (k int CONSTRAINT small CHECK (k < 9), p int CONSTRAINT fk REFERENCES parent) PARTITION BY LIST (k)",
		"CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1) PARTITION BY LIST (p)", "CREATE TABLE leaf PARTITION OF t1 DEFAULT",
		"CREATE TABLE t2 PARTITION OF t FOR VALUES IN (2)")
	c.lose(db, c.rowsOf("parent"), "INSERT INTO parent VALUES (1); INSERT INTO t VALUES (1, 1)")
	c.must("CREATE TABLE t3 PARTITION OF t FOR VALUES IN (3)")
	c.settle()
	c.expectNoDoubts()
	const query = "SELECT conrelid::regclass, conname FROM pg_constraint WHERE NOT convalidated ORDER BY 1"
	c.expect(query, "t|fk; t1|fk; leaf|fk; SELECT 3")
	c.expect("ALTER TABLE t VALIDATE CONSTRAINT fk", "ERROR 23503 fk")
	c.must("DELETE FROM t", "ALTER TABLE t VALIDATE CONSTRAINT fk")
	c.expect(query, "SELECT 0")
}

func TestACheckOrANotNullThatRowsBreakDoesNotStayValid(t *testing.T) {
	c, db := open(t, "CREATE TABLE t (id int PRIMARY KEY, v int CONSTRAINT positive CHECK (v > 0), n int NOT NULL)",
		"CREATE INDEX ON t (n)")
	c.lose(db, catalogKeys, "ALTER TABLE t DROP CONSTRAINT positive, ALTER n DROP NOT NULL",
		"INSERT INTO t VALUES (1, -1, NULL), (2, 2, 2)")
	c.must("REINDEX TABLE t")
	c.expect("SELECT id FROM t ORDER BY n NULLS FIRST LIMIT 1", "1; SELECT 1")
	c.expect("SELECT count(n) FROM t", "1; SELECT 1")
	c.settle()
	c.expectNoDoubts()
	c.expect(notValid, "positive; t_n_not_null; SELECT 2")
	c.expect("SELECT attnotnull FROM pg_attribute WHERE attrelid = 't'::regclass AND attname = 'n'", "f; SELECT 1")
	c.expect("INSERT INTO t VALUES (3, 3, NULL)", "ERROR 23514 t_n_not_null")
	c.must("UPDATE t SET v = 1, n = 1", "ALTER TABLE t VALIDATE CONSTRAINT positive", "ALTER TABLE t ALTER n SET NOT NULL")
}

func TestAPartitionWithRowsOutsideItsBoundsIsNotPruned(t *testing.T) {
	c, db := open(t, "CREATE TABLE t (k int) PARTITION BY LIST (k)",
		"CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1)", "CREATE TABLE t2 PARTITION OF t FOR VALUES IN (2)")
	c.lose(db, catalogKeys, "ALTER TABLE t DETACH PARTITION t1", "INSERT INTO t1 VALUES (2)")
	c.expect("SELECT count(*) FROM t WHERE k = 2", "1; SELECT 1")
	c.settle()
	c.expect("SELECT count(*) FROM t WHERE k = 2", "1; SELECT 1")
	c.must("WITH moved AS (DELETE FROM t1 WHERE k <> 1 RETURNING k) INSERT INTO t SELECT k FROM moved")
	c.settle()
	c.expectNoDoubts()
	c.expect("SELECT tableoid::regclass FROM t WHERE k = 2", "t2; SELECT 1")
}

func TestARowOutsideItsBoundsIsWrittenInThePartitionThatHasIt(t *testing.T) {
	c, db := open(t, "CREATE TABLE t (k int, v int) PARTITION BY LIST (k)", "CREATE INDEX ON t (v)",
		"CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1)", "CREATE TABLE t2 PARTITION OF t FOR VALUES IN (2)")
	c.lose(db, catalogKeys, "ALTER TABLE t DETACH PARTITION t1", "INSERT INTO t1 VALUES (2, 7), (2, 8), (3, 9)")
	c.settle()
	c.expect("DELETE FROM t WHERE v = 7", "DELETE 1")
	c.expect("SELECT * FROM t WHERE v = 7", "SELECT 0")
	c.expect("DELETE FROM t WHERE v = 9", "DELETE 1")
	c.expect("UPDATE t SET k = k", "UPDATE 1")
	c.expect("SELECT tableoid::regclass FROM t WHERE v = 8", "t2; SELECT 1")
}

func TestAUniqueIndexOverDuplicatesIsNotValid(t *testing.T) {
	c, db := open(t, "CREATE TABLE t (k int, v int, CONSTRAINT u UNIQUE (k, v)) PARTITION BY LIST (k)",
		"CREATE TABLE t1 PARTITION OF t DEFAULT", "INSERT INTO t VALUES (1, 1)")
	c.lose(db, catalogKeys, "ALTER TABLE t DROP CONSTRAINT u", "INSERT INTO t VALUES (1, 1)")
	c.settle()
	const query = "SELECT indrelid::regclass FROM pg_index WHERE NOT indisvalid ORDER BY 1"
	c.expect(query, "t; t1; SELECT 2")
	c.must("DELETE FROM t", "REINDEX INDEX u")
	c.expect(query, "SELECT 0")
}

func TestADeferrableUniqueIndexIsNotRebuiltOverDuplicates(t *testing.T) {
	c, db := open(t, "CREATE TABLE t (id int, v int CONSTRAINT u UNIQUE DEFERRABLE)",
		"INSERT INTO t VALUES (1, 1), (2, NULL), (3, NULL)")
	c.lose(db, catalogKeys, "ALTER TABLE t DROP CONSTRAINT u", "INSERT INTO t VALUES (4, 1)")
	c.settle()
	c.expect("SELECT indisvalid FROM pg_index WHERE indexrelid = 'u'::regclass", "f; SELECT 1")
	c.expect("REINDEX INDEX u", "ERROR 23505 u")
	c.must("DELETE FROM t WHERE id = 4", "REINDEX INDEX u", "INSERT INTO t VALUES (4, 4)")
}

func TestATableStaysInDoubtWhileAValueDoesNotFitItsType(t *testing.T) {
	for _, test := range [][2]string{
		{"ALTER TABLE t ALTER s TYPE text", "s = 'too long'"},
		{"ALTER TABLE t ALTER i TYPE bigint", "i = 5000000000"},
		{"ALTER TABLE t ALTER n TYPE numeric(9, 2)", "n = 1000"},
		{"ALTER DOMAIN d DROP CONSTRAINT d_check", "d = -1"},
		{"ALTER TABLE t DROP g", "k = 2"},
	} {
		c, db := open(t, "CREATE DOMAIN d AS int CHECK (VALUE > 0)",
			"CREATE TABLE t (s varchar(3), i int, n numeric(4, 2), d d, c char(2), at timestamptz(3), b bit(2), "+
				"g numeric(20, 1) GENERATED ALWAYS AS (k / 3.0) STORED, k int DEFAULT 1)",
			"INSERT INTO t VALUES ('abc', 1, 1, 1, 'a', now(), '10')")
		c.lose(db, catalogKeys, test[0], "UPDATE t SET "+test[1])
		c.settle()
		if table, _ := c.engine.catalog.Current().Relation(catalog.PublicSchema, "t"); !table.Doubted {
			t.Errorf("%s went unnoticed", test[1])
		}
		c.must("UPDATE t SET s = 'a', i = 1, n = 1, d = 1")
		c.settle()
		c.expectNoDoubts()
	}
}

func TestARowWithALostEnumLabelShowsNoNumber(t *testing.T) {
	c, db := open(t, "CREATE TYPE e AS ENUM ('a', 'z')", "CREATE TYPE pair AS (n int, e e)",
		"CREATE TABLE t (id int PRIMARY KEY, e e, pairs pair[])")
	c.lose(db, catalogKeys, "ALTER TYPE e ADD VALUE 'lost' AFTER 'a'", "ALTER TYPE e ADD VALUE 'last'",
		"INSERT INTO t VALUES (1, 'lost', ARRAY[(1, 'last')::pair])")
	got := c.ask("SELECT e, pairs[1].e FROM t")
	lost, last, _ := strings.Cut(strings.TrimSuffix(got, "; SELECT 1"), "|")
	if !strings.HasPrefix(lost, "lost_label_") || !strings.HasPrefix(last, "lost_label_") {
		t.Fatalf("the labels are shown as %s", got)
	}
	c.settle()
	c.expectNoDoubts()
	c.expect("SELECT enum_range(NULL::e)", "{a,"+lost+",z,"+last+"}; SELECT 1")
	c.must("ALTER TYPE e RENAME VALUE '" + lost + "' TO 'lost'")
	c.expect("SELECT id FROM t WHERE e = 'lost'", "1; SELECT 1")
}

func TestASequenceRepeatsNoValueAfterAnUnsafeRecovery(t *testing.T) {
	const fill = "INSERT INTO t (v) SELECT generate_series(1, 50)"
	for name, setup := range map[string]string{
		"serial":     "CREATE TABLE t (id serial PRIMARY KEY, v int)",
		"small":      "CREATE TABLE t (id smallserial PRIMARY KEY, v int)",
		"cached":     "CREATE TABLE t (id bigint GENERATED ALWAYS AS IDENTITY (CACHE 10) PRIMARY KEY, v int)",
		"falling":    "CREATE SEQUENCE s INCREMENT -3 MINVALUE -900; CREATE TABLE t (id int PRIMARY KEY DEFAULT nextval('s'), v int)",
		"narrower":   "CREATE SEQUENCE s; CREATE TABLE t (id int2 PRIMARY KEY DEFAULT nextval('s'), v int)",
		"in text":    "CREATE SEQUENCE s; CREATE TABLE t (id text PRIMARY KEY DEFAULT 'n' || nextval('s'), v int)",
		"temporary":  "CREATE TEMPORARY TABLE t (id smallserial PRIMARY KEY, v int CHECK (v > 0))",
		"a sentinel": "CREATE TABLE t (id serial PRIMARY KEY, v int); INSERT INTO t VALUES (2147483647)",
		"partitions": "CREATE TABLE t (id smallserial PRIMARY KEY, v int) PARTITION BY RANGE (id); CREATE TABLE p PARTITION OF t DEFAULT",
	} {
		t.Run(name, func(t *testing.T) {
			c, db := open(t, setup)
			c.lose(db, catalogKeys, fill)
			c.must("SET lock_timeout = 1")
			c.expect(fill, "ERROR 55P03")
			c.must("RESET lock_timeout")
			c.settle()
			c.expectNoDoubts()
			c.expect(fill, "INSERT 0 50")
		})
	}
}

func TestADrawWaitsUntilItsSequenceHasBeenMovedOn(t *testing.T) {
	c, db := open(t, "CREATE SEQUENCE s", "SELECT nextval('s')")
	c.lose(db, catalogKeys, "SELECT nextval('s') FROM generate_series(1, 99)")
	waiter := connect(t, c.engine)
	answer := make(chan string)
	go func() { answer <- waiter.ask("SELECT nextval('s')") }()
	c.settle()
	got := <-answer
	if n, _ := strconv.Atoi(strings.TrimSuffix(got, "; SELECT 1")); n <= 100 {
		t.Errorf("the draw got %s", got)
	}
}

func TestATableThatComesBackIsNotDiscardedLater(t *testing.T) {
	c, db := open(t, "CREATE TABLE t (id int PRIMARY KEY)")
	ctx := t.Context()
	edit := func(change func(kv.Txn)) {
		if err := kv.Update(ctx, db, func(txn kv.Txn) error { change(txn); return nil }); err != nil {
			t.Fatal(err)
		}
	}
	edit(func(txn kv.Txn) { retention.Put(txn, retention.Hold{Name: "a slot", At: 1, Limited: true}) })
	rows := c.rowsOf("t")
	if err := retention.Discard(ctx, db, db, rows); err != nil { // as a DROP TABLE would have
		t.Fatal(err)
	}
	c.lose(db, catalogKeys)
	c.must("INSERT INTO t VALUES (1)")
	edit(func(txn kv.Txn) { retention.Release(txn, "a slot") })
	if err := retention.DiscardDue(ctx, db, db); err != nil {
		t.Fatal(err)
	}
	c.expect("SELECT count(*) FROM t", "1; SELECT 1")
}

func TestATableThatComesBackIntoItsGroupKeepsItsRows(t *testing.T) {
	c, db := open(t, "CREATE TABLE a (id int PRIMARY KEY)", "CREATE TABLE b (a int REFERENCES a, n int, PRIMARY KEY (a, n))")
	b, _ := c.engine.catalog.Current().Relation(catalog.PublicSchema, "b")
	var note base.Key
	err := kv.Update(t.Context(), db, func(txn kv.Txn) error {
		note = catalog.Strand(txn, b) // as a DROP TABLE would have
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	c.lose(db, catalogKeys)
	c.must("INSERT INTO a VALUES (1); INSERT INTO b VALUES (1, 1)")
	if _, err := catalog.DeleteStranded(t.Context(), db, note); err != nil {
		t.Fatal(err)
	}
	c.expect("SELECT count(*) FROM b", "1; SELECT 1")
}

func TestASlotIsLostInAnUnsafeRecovery(t *testing.T) {
	c, db := open(t, "CREATE TABLE t (id int PRIMARY KEY)", "SELECT pg_create_logical_replication_slot('old', 'pgoutput')")
	c.lose(db, c.rowsOf("t"), "INSERT INTO t VALUES (1)")
	c.must("SELECT pg_create_logical_replication_slot('new', 'pgoutput')")
	c.expect("SELECT slot_name, wal_status = 'lost' FROM pg_replication_slots", "new|f; old|t; SELECT 2")
	c.expect("SELECT pg_replication_slot_advance('old', pg_current_wal_lsn())", "ERROR 55000")
	c.must("SELECT pg_drop_replication_slot('old')")
}

func TestARecoveryThatOnlyWaivesAVoterIsMendedOnce(t *testing.T) {
	c, db := open(t, "CREATE TABLE parent (id int PRIMARY KEY)", "CREATE TABLE child (p int REFERENCES parent)",
		"SELECT pg_create_logical_replication_slot('old', 'pgoutput')",
		"INSERT INTO parent VALUES (1); INSERT INTO child VALUES (1)")
	db.ForgetCommits(c.rowsOf("parent"), 0)
	c.expect(notValid, "child_p_fkey; SELECT 1")
	c.must("SELECT pg_create_logical_replication_slot('new', 'pgoutput')")
	const slots = "SELECT slot_name, wal_status = 'lost' FROM pg_replication_slots"
	connect(t, newEngine(t, db, db)).expect(slots, "new|f; old|t; SELECT 2")
	c.lose(db, c.rowsOf("parent"))
	c.expect(slots, "new|t; old|t; SELECT 2")
}

func TestARecoveryThatLosesTheMendingOfAnotherIsNotTakenForIt(t *testing.T) {
	c, db := open(t, "CREATE TABLE t ()")
	before, err := kv.Now(t.Context(), db)
	if err != nil {
		t.Fatal(err)
	}
	db.ForgetCommits(c.rowsOf("t"), 0)
	c.must("SELECT pg_create_logical_replication_slot('s', 'pgoutput')", "CREATE TABLE lost AS SELECT 1 AS id")
	db.LoseCommits(base.Point(retention.RecoveryKey), before)
	db.LoseCommits(catalogKeys, before)
	c = connect(t, newEngine(t, db, newcomer{db}))
	c.expect("SELECT wal_status FROM pg_replication_slots", "lost; SELECT 1")
	c.expect("CREATE TABLE later (id int); SELECT * FROM later", "CREATE TABLE; SELECT 0")
}

// newcomer is a node that has heard of one unsafe recovery, and not of the waiver before it.
type newcomer struct{ kv.Cluster }

func (newcomer) UnsafeRecoveries() uint64 { return 1 }
func (newcomer) Waiver() uint64           { return 0 }

func TestALostRoleLeavesNothingToANewOne(t *testing.T) {
	c, db := open(t, "CREATE TABLE t (id int)")
	before, err := kv.Now(t.Context(), db)
	if err != nil {
		t.Fatal(err)
	}
	c.must("CREATE ROLE lost LOGIN", "GRANT SELECT ON t TO lost")
	user := conn{t: t, out: new(recorder)}
	user.Session, err = c.engine.NewSession(t.Context(), map[string]string{"user": "lost", "database": "regionfast"}, user.out)
	if err != nil {
		t.Fatal(err)
	}
	defer user.Close()
	user.must("SELECT * FROM t")
	db.LoseCommits(catalogKeys, before)
	c.must("CREATE ROLE boss SUPERUSER")
	if got := user.ask("SELECT * FROM t"); !strings.Contains(got, "ERROR") {
		t.Errorf("the lost role's session got %s", got)
	}
}

func TestTheKeyOfALostTransactionCanBeFreed(t *testing.T) {
	const payment = "BEGIN; SET LOCAL regionfast.idempotency_key = 'k'; INSERT INTO t VALUES (1); COMMIT"
	c, db := open(t, "CREATE TABLE t (id int PRIMARY KEY)")
	c.lose(db, c.rowsOf("t"), payment)
	c.must("DELETE FROM regionfast.idempotency_keys WHERE key = 'k'", payment)
	c.expect("SELECT count(*) FROM t", "1; SELECT 1")
}
