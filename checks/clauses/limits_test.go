package clauses

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
)

func TestD75D76Limits(t *testing.T) {
	needSlow(t)
	s := newSingle(t)
	s.serve(binary(t), "--memory", "4GiB")
	dsn := s.dsn("admin")
	ask(t, dsn, "CREATE TABLE small (id int PRIMARY KEY, n int)", "CREATE TABLE large (k text PRIMARY KEY, v text)",
		"INSERT INTO small SELECT i, i FROM generate_series(1, 1000000) i",
		"INSERT INTO large VALUES (repeat('k', 8000), '')")
	value := []byte(strings.Repeat("v", 64<<20-1024))
	insert := connect(t, dsn).ExecParams(bounded(t), "INSERT INTO large VALUES ('a', $1)", [][]byte{value}, nil, nil, nil)
	must(t, insert.Read().Err)
	if ask(t, dsn, "SELECT v FROM large WHERE k = 'a'") != string(value) {
		t.Error("a value of nearly 64 MiB came back changed")
	}
	for sql, code := range map[string]string{
		"INSERT INTO large VALUES (repeat('k', 9000), '')":                                        "54000",
		"INSERT INTO large SELECT i, repeat('x', 1000000) FROM generate_series(1, 210) i":         "54000",
		"SELECT " + strings.Repeat("abs(", 100000) + "1" + strings.Repeat(")", 100000):            "54001",
		"SELECT array_agg(repeat('x', 1000000) || i) FROM generate_series(1, 5000) i":             "54000",
		"SELECT count(DISTINCT repeat('x', 100000) || i) FROM generate_series(1, 100000) i":       "53200",
		"CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN f(); END'; SELECT f()": "54001",
	} {
		_, err := try(dsn, sql)
		expectCode(t, fmt.Sprintf("%.80s", sql), err, code)
	}
	expect(t, dsn, "SELECT (SELECT count(*) FROM small), count(*) FROM large", "1000000|2")
}

// Each side needs a file for each session, so the test takes as many sessions as the limit on files leaves.
func TestD78ManySessions(t *testing.T) {
	needSlow(t)
	var files syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files))
	sessions := min(20000, int(files.Max)/4*3-1024) // the rest are kept for the store
	s := newSingle(t)
	s.serve(binary(t), "--memory", "2GiB")
	ask(t, s.dsn("admin"), "CREATE ROLE app LOGIN; CREATE TABLE t AS SELECT 7 AS n; GRANT SELECT ON t TO app")
	var conns []*pgconn.PgConn
	for range sessions {
		conns = append(conns, connect(t, s.dsn("app")))
	}
	for _, conn := range conns {
		if got, err := send(conn, "SELECT n FROM t"); got != "7" {
			t.Fatalf("got %q, %v", got, err)
		}
	}
	t.Logf("%d sessions, in %d MiB", sessions, s.process.Usage().RSS>>20)
}

func TestD15D32AttachAndDetachKeepEveryRow(t *testing.T) {
	needSlow(t)
	s := newSingle(t)
	s.serve(binary(t))
	dsn := s.dsn("admin")
	ask(t, dsn, `CREATE TABLE p (k int PRIMARY KEY, v int) PARTITION BY RANGE (k); CREATE INDEX ON p (v);
		CREATE TABLE low PARTITION OF p FOR VALUES FROM (0) TO (1000); CREATE TABLE high (k int NOT NULL, v int);
		INSERT INTO p SELECT i, i FROM generate_series(0, 999) i;
		INSERT INTO high SELECT i, i FROM generate_series(1000, 1999) i`)
	const attach = "ALTER TABLE p ATTACH PARTITION high FOR VALUES FROM (1000) TO (2000)"
	const detach = "ALTER TABLE p DETACH PARTITION high"
	const counts = "SELECT (SELECT count(*) FROM p), (SELECT count(*) FROM p WHERE v = 1500), count(*) FROM high"
	for _, each := range [][2]string{
		{"BEGIN; " + attach + "; DELETE FROM p; ROLLBACK", "1000|0|1000"}, {attach, "2000|1|1000"},
		{"BEGIN; " + detach + "; DELETE FROM high; ROLLBACK", "2000|1|1000"}, {detach, "1000|0|1000"},
	} {
		ask(t, dsn, each[0])
		expect(t, dsn, counts, each[1])
	}
}
