package sqltest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"regionfast/internal/check/slowtest"
	"regionfast/internal/kv/memkv"
)

// The first row refers to the last, which is in a later batch.
func TestACopyMayReferToItsLaterRowsThroughPartitions(t *testing.T) {
	slowtest.Skip(t)
	const rows = 17_000
	var data strings.Builder
	for id := 1; id <= rows; id++ {
		fmt.Fprintf(&data, "%d\t%d\n", id, rows)
	}
	for _, c := range []struct{ keyed, copied string }{{"people", "people_1"}, {"people_1", "people"}} {
		conn, err := pgconn.Connect(t.Context(), serve(t, memkv.New()).URL("admin"))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close(t.Context())
		setup := fmt.Sprintf(`CREATE TABLE people (id int PRIMARY KEY, manager int) PARTITION BY RANGE (id);
			CREATE TABLE people_1 PARTITION OF people DEFAULT;
			ALTER TABLE %[1]s ADD FOREIGN KEY (manager) REFERENCES %[1]s`, c.keyed)
		if _, err := conn.Exec(t.Context(), setup).ReadAll(); err != nil {
			t.Fatal(err)
		}
		_, err = conn.CopyFrom(t.Context(), strings.NewReader(data.String()), "COPY "+c.copied+" FROM STDIN")
		if err != nil {
			t.Errorf("COPY %s, with a key on %s: %v", c.copied, c.keyed, err)
		}
	}
}

// copyConn returns a connection to a new database, in which some statements have run.
func copyConn(t *testing.T, setup string) *pgconn.PgConn {
	conn, err := pgconn.Connect(t.Context(), serve(t, memkv.New()).URL("admin"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close(t.Context()) })
	if _, err := conn.Exec(t.Context(), setup).ReadAll(); err != nil {
		t.Fatal(err)
	}
	return conn
}

func TestAnErrorOfCopyNamesItsLine(t *testing.T) {
	conn := copyConn(t, "CREATE TABLE pay (id int PRIMARY KEY, note text NOT NULL); INSERT INTO pay VALUES (0, '')")
	var many strings.Builder
	for id := 1; id <= 20_000; id++ {
		fmt.Fprintf(&many, "%d,a\n", id)
	}
	for data, want := range map[string]string{
		"1,a\nn/a,b\n":          `line 3, column id: "n/a"`,
		"1,\"a\nb\"\nx,b\n":     `line 4, column id: "x"`,
		"1,a\n2\n":              `line 3: "2"`,
		"1,a,b\n":               `line 2: "1,a,b"`,
		"1,Ren\xe9\n":           `line 2, column note`,
		"1,a\n2,\n3,c\n":        `line 3`,
		"1,a\n2,b\n1,c\n4,d\n":  `line 4`,
		"1,a\n0,b\n2,c\n":       `line 3`,
		many.String() + "0,b\n": `line 20002`,
	} {
		_, err := conn.CopyFrom(t.Context(), strings.NewReader("id,note\n"+data), "COPY pay FROM STDIN (FORMAT csv, HEADER)")
		if failure, _ := err.(*pgconn.PgError); failure == nil || failure.Where != "COPY pay, "+want {
			t.Errorf("%.40q gave %#v, and not an error at %s", data, err, want)
		}
	}
}

func TestTheByteOrderMarkOfASpreadsheetIsNoData(t *testing.T) {
	conn := copyConn(t, "CREATE TABLE t (name text)")
	load := func(data string) error {
		_, err := conn.CopyFrom(t.Context(), strings.NewReader(data), "COPY t FROM STDIN (FORMAT csv)")
		return err
	}
	var saved strings.Builder // a value that begins with the same character must survive
	if _, err := conn.CopyTo(t.Context(), &saved, `COPY (SELECT E'\uFEFFb') TO STDOUT (FORMAT csv)`); err != nil {
		t.Fatal(err)
	}
	for _, data := range []string{"\uFEFFa\n", saved.String()} {
		if err := load(data); err != nil {
			t.Fatal(err)
		}
	}
	got := conn.ExecParams(t.Context(), "SELECT string_agg(name, ',' ORDER BY name) FROM t", nil, nil, nil, nil).Read()
	if got.Err != nil || string(got.Rows[0][0]) != "a,\uFEFFb" {
		t.Errorf("the table has %q (%v)", got.Rows, got.Err)
	}
	if failure, _ := load("\xff\xfea\x00\n\x00").(*pgconn.PgError); failure == nil || !strings.Contains(failure.Hint, "UTF-16") {
		t.Errorf("a file in UTF-16 gave %#v", failure)
	}
}

func TestAClientsEncodingCoversParametersNamesAndErrors(t *testing.T) {
	conn := copyConn(t, "SET client_encoding = WIN1252")
	for _, format := range []int16{0, 1} {
		query := "SELECT $1::text AS \"caf\xe9\", (ascii($1) = 8364)::text, '\\x80'::bytea"
		got := conn.ExecParams(t.Context(), query, [][]byte{{0x80}}, nil, []int16{format}, []int16{format, 0, 1}).Read()
		if text := fmt.Sprintf("%s", got.Rows); text != "[[\x80 true \x80]]" || got.FieldDescriptions[0].Name != "caf\xe9" {
			t.Errorf("in format %d the answer is %q (%v)", format, text, got.Err)
		}
	}
	if _, err := conn.Exec(t.Context(), "SELECT '\xe9'::int").ReadAll(); !strings.Contains(fmt.Sprint(err), "\"\xe9\"") {
		t.Errorf("the error is %q", err)
	}
}

func TestAFileThatWasSavedInAnotherWayGetsAHint(t *testing.T) {
	conn := copyConn(t, "CREATE TABLE pay (id int, note text)")
	for data, want := range map[string]string{"1;a\n": `by ";"`, "1,a\n\n": "is empty", "1,\xe9\n": "ENCODING"} {
		_, err := conn.CopyFrom(t.Context(), strings.NewReader(data), "COPY pay FROM STDIN (FORMAT csv)")
		if failure, _ := err.(*pgconn.PgError); failure == nil || !strings.Contains(failure.Hint, want) {
			t.Errorf("%q gave %#v", data, err)
		}
	}
}
