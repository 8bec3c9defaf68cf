package session

import (
	"strings"
	"testing"

	"regionfast/internal/sql/sqlerr"
)

// fullRecorder also keeps the messages other than rows that can carry data.
type fullRecorder struct{ *recorder }

func (r fullRecorder) Notice(_ string, notice *sqlerr.Error) { r.add("NOTICE " + notice.Message) }
func (r fullRecorder) CopyData(data []byte)                  { r.add("COPY " + string(data)) }

// versioned returns two sessions. The view v and the table ver both say "old" until the first runs newVersion.
func versioned(t *testing.T) (changer, reader conn) {
	changer, _ = open(t, "CREATE VIEW v AS SELECT 'old' AS x", "CREATE TABLE ver (k int PRIMARY KEY, x text)",
		"INSERT INTO ver VALUES (1, 'old'), (2, 'old')",
		`CREATE FUNCTION tell() RETURNS int LANGUAGE plpgsql
			AS $$BEGIN RAISE NOTICE '%', (SELECT x FROM ver WHERE k = 1); RETURN 1; END$$`)
	reader = connect(t, changer.engine)
	reader.client = fullRecorder{reader.out}
	return changer, reader
}

const newVersion = "CREATE OR REPLACE VIEW v AS SELECT 'new' AS x; UPDATE ver SET x = 'new'"

func TestNoRowOfANewerStateThanTheCatalogPrecedesTheError(t *testing.T) {
	query := func(sql string) []Request { return []Request{{Kind: Query, SQL: sql}} }
	execute := func(maxRows int) []Request {
		return []Request{{Kind: Parse, SQL: "SELECT x FROM ver"}, {Kind: Bind}, {Kind: Execute, MaxRows: maxRows}}
	}
	for name, requests := range map[string][]Request{
		"a row":             query("SELECT x FROM ver WHERE k = 1"),
		"a locked row":      query("SELECT x FROM ver WHERE k = 1 FOR UPDATE"),
		"a returned row":    query("UPDATE ver SET x = x RETURNING x"),
		"a large result":    query("SELECT x FROM ver, generate_series(1, 50000)"),
		"a row, then error": query("SELECT x, 1 / (2 - k) FROM ver"),
		"a commit":          query("SELECT x FROM ver; COMMIT"),
		"a rollback":        query("SELECT x FROM ver; ROLLBACK"),
		"a cursor":          query("DECLARE c CURSOR FOR SELECT x FROM ver; FETCH c"),
		"a copy":            query("COPY ver TO STDOUT"),
		"a notice":          query("SELECT tell()"),
		"a block's notice":  query("DO 'BEGIN PERFORM tell(); END'"),
		"a portal":          execute(0),
		"a part of one":     execute(1),
	} {
		t.Run(name, func(t *testing.T) {
			changer, reader := versioned(t)
			reader.must("BEGIN", "TABLE v")
			changer.must(newVersion)
			if got := reader.send(requests...); got != "ERROR 40001" {
				t.Errorf("got %.200s", got)
			}
		})
	}
}

func TestAStatementThatTimesOutSendsOnlyWhatHolds(t *testing.T) {
	for change, want := range map[string]string{"SELECT": "NOTICE old; ERROR 57014", newVersion: "ERROR 57014"} {
		changer, reader := versioned(t)
		reader.must("BEGIN", "TABLE v", "SET LOCAL statement_timeout = 300")
		changer.must(change)
		reader.expect("DO 'BEGIN PERFORM tell(); PERFORM pg_sleep(60); END'", want)
	}
}

func TestACommitThatConflictsSendsNoNoticeOfItsTriggers(t *testing.T) {
	for _, explicit := range []bool{false, true} {
		changer, reader := versioned(t)
		changer.must("CREATE TABLE log (x text)", `CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql
			AS 'BEGIN PERFORM tell(); RETURN NULL; END'`,
			"CREATE CONSTRAINT TRIGGER g AFTER INSERT ON log INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION fire()")
		end := Request{Kind: Sync}
		if explicit {
			reader.must("BEGIN")
			end = Request{Kind: Query, SQL: "COMMIT"}
		}
		reader.send(Request{Kind: Parse, SQL: "INSERT INTO log TABLE v"}, Request{Kind: Bind}, Request{Kind: Execute})
		changer.must(newVersion)
		if got := reader.send(end); strings.Contains(got, "new") || !strings.HasSuffix(got, "ERROR 40001") {
			t.Errorf("got %s", got)
		}
	}
}

// flushWatcher calls a function when answers are first sent in the middle of a statement.
type flushWatcher struct {
	*recorder
	onFirstFlush func()
}

func (w flushWatcher) Flush() error {
	if w.flushes == 0 {
		w.onFirstFlush()
	}
	return w.recorder.Flush()
}

func TestAFailedStatementThatHasStreamedRowsStillBindsItsTransaction(t *testing.T) {
	changer, reader := versioned(t)
	changer.must("CREATE SEQUENCE s")
	reader.client = flushWatcher{reader.out, func() { changer.must(newVersion) }}
	reader.must("BEGIN", "SAVEPOINT here")
	got := reader.ask("SELECT x, nextval('s') FROM v, generate_series(1, 50000)")
	if !strings.HasPrefix(got, "old|1; ") || !strings.HasSuffix(got, "ERROR 40001") {
		t.Fatalf("got %.100s", got)
	}
	if got := reader.ask("ROLLBACK TO here; TABLE v"); strings.Contains(got, "new") {
		t.Errorf("got %s", got)
	}
}
