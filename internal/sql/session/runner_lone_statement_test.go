package session

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"regionfast/internal/kv/memkv"
)

// pipelined returns the messages that run a statement without ending its transaction.
func pipelined(sql string) []Request {
	return []Request{{Kind: Parse, SQL: sql}, {Kind: Bind}, {Kind: Execute}}
}

func TestALargeInsertHeedsWhatItsArgumentsHaveWritten(t *testing.T) {
	c, _ := loader(t, memkv.New())
	c.must(`CREATE TABLE entries (id int PRIMARY KEY, journal int); CREATE TABLE journals (id int, lines int);
		CREATE FUNCTION close() RETURNS trigger LANGUAGE plpgsql AS
			'BEGIN UPDATE journals SET lines = (SELECT count(*) FROM entries); RETURN NULL; END';
		CREATE CONSTRAINT TRIGGER close AFTER INSERT ON journals INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION close();
		CREATE FUNCTION new_journal() RETURNS int LANGUAGE sql AS 'INSERT INTO journals VALUES (1) RETURNING id';
		CREATE FUNCTION one_entry() RETURNS int LANGUAGE sql AS 'INSERT INTO entries VALUES (110, 7) RETURNING 2'`,
		"PREPARE post (int, int) AS INSERT INTO entries SELECT $1 + i, $2 FROM generate_series(1, 12) i",
		"EXECUTE post(0, new_journal())")
	c.expect("SELECT lines FROM journals", "12; SELECT 1")
	c.expect("EXECUTE post(100, one_entry())", "ERROR 23505 entries_pkey")
}

func TestASchemaChangeKeepsWhatItsPipelineHasDone(t *testing.T) {
	for _, before := range []string{"SET search_path = tenant", "SELECT set_config('search_path', 'tenant', true)"} {
		db := memkv.New()
		c, _ := loader(t, db)
		c.must(`CREATE SCHEMA tenant CREATE TABLE accounts (id int PRIMARY KEY) CREATE TABLE entries (account int);
			CREATE TABLE accounts (id int PRIMARY KEY); CREATE TABLE entries (account int)`,
			"INSERT INTO tenant.entries SELECT generate_series(1, 20)")
		db.Advance(restsAfter + time.Second)
		c.send(pipelined(before)...)
		change := pipelined("ALTER TABLE entries ADD CONSTRAINT known FOREIGN KEY (account) REFERENCES accounts")
		if got := c.send(append(change, Request{Kind: Sync})...); got != "ERROR 23503 known" {
			t.Errorf("after %s: %s", before, got)
		}
	}
}

func TestAStatementIsLoneOnlyIfItsTransactionDoesNothingElse(t *testing.T) {
	insert := pipelined("INSERT INTO t SELECT generate_series(1, 10)")
	for _, test := range []struct {
		before string
		after  []Request
		lone   bool
	}{
		{"", nil, true}, {"SELECT 1", nil, true}, {"SET ROLE admin", nil, false}, {"LISTEN news", nil, false},
		{"SET CONSTRAINTS ALL DEFERRED", nil, false}, {"", pipelined("SELECT 1")[:2], false},
	} {
		c, hook := loader(t, memkv.New())
		c.must("CREATE TABLE t (id int)")
		c.send(pipelined(test.before)...)
		got := c.send(slices.Concat(insert, test.after, []Request{{Kind: Sync}})...)
		if !strings.HasSuffix(got, "INSERT 0 10") || hook.hadBlocks.Load() != test.lone {
			t.Errorf("after %q it gave %s, and went in blocks: %t", test.before, got, hook.hadBlocks.Load())
		}
	}
}

func TestNoCopyCommitsOnceItsSessionsAdvisoryLockWasTaken(t *testing.T) {
	for _, rows := range []int{1, 12, 200} { // as inserts, in blocks, and as a load
		rival, db := open(t, "CREATE TABLE t (id int, a int, v int)")
		holder, _ := loader(t, db)
		holder.must("SELECT pg_advisory_lock(1)")
		holder.out.copyIn = lines(1, rows)
		holder.client = slowToCopy{holder.out, func() {
			db.LoseLocks()
			rival.must("SELECT pg_advisory_lock(1)")
		}}
		if err := holder.Run(t.Context(), []Request{{Kind: Query, SQL: "COPY t FROM STDIN"}}); err == nil {
			t.Errorf("a COPY of %d rows has left its session alive", rows)
		}
		rival.expect("SELECT count(*) FROM t", "0; SELECT 1")
	}
}

// slowToCopy is a client that does something else before it sends the data of a COPY.
type slowToCopy struct {
	*recorder
	meanwhile func()
}

func (c slowToCopy) CopyIn(binary bool, columns int) (io.Reader, error) {
	c.meanwhile()
	return c.recorder.CopyIn(binary, columns)
}
