package session

import (
	"context"
	"testing"
	"time"

	"regionfast/internal/kv/retention"
	"regionfast/internal/sql/catalog"
)

// readersNode is the one peer of a node that changes the schema.
type readersNode struct {
	Peers
	engine *Engine
}

func (n readersNode) Tell(ctx context.Context, news CatalogNews) {
	n.engine.drainedCatalog.Store(int64(news.Version)) // so that it does not wait for its report
	_ = n.engine.Hear(ctx, news)
}

const reportedTables = `CREATE TABLE t (id int PRIMARY KEY, v int); CREATE INDEX by_v ON t (v);
	INSERT INTO t SELECT i, i FROM generate_series(1, 100) i; CREATE TABLE busy AS SELECT 0 AS n;
	CREATE MATERIALIZED VIEW copied AS TABLE t; CREATE UNIQUE INDEX ON copied (id)`

const report = "SELECT (SELECT sum(id + v) FROM t), (SELECT id FROM t WHERE v = 7), (SELECT sum(v) FROM copied)"
const reported = "10100|7|5050; SELECT 1"

func TestAReportKeepsItsSnapshotThroughASchemaChange(t *testing.T) {
	for _, change := range []string{
		"CREATE INDEX CONCURRENTLY ON t (v, id)", "CREATE INDEX ON t (v, id)", "DROP INDEX by_v", "REINDEX TABLE CONCURRENTLY t",
		"ALTER TABLE t ADD CHECK (v >= 0)", "ALTER TABLE t ALTER v SET NOT NULL", "ALTER TABLE t ADD note text",
		"COMMENT ON TABLE t IS 'ours'", "CREATE TABLE child (id int REFERENCES t)", "CREATE ROLE r; ALTER TABLE t OWNER TO r",
		"REFRESH MATERIALIZED VIEW CONCURRENTLY copied", "REFRESH MATERIALIZED VIEW copied",
		"INSERT INTO t SELECT i, i FROM generate_series(101, 3000) i",
	} {
		for _, opening := range [][]string{
			{"BEGIN READ ONLY", report}, {"BEGIN", report}, {"BEGIN READ ONLY", "TABLE busy"}, {"BEGIN", "TABLE busy"},
		} {
			reader, db := open(t, reportedTables)
			reader.engine.SetSnapshotRetention(time.Hour)
			if _, err := reader.engine.raiseSnapshotFloor(t.Context()); err != nil {
				t.Fatal(err)
			}
			changer := connect(t, newEngine(t, db, db))
			changer.engine.loadSizes = tinyLoads
			changer.engine.config.Peers = readersNode{engine: reader.engine}
			reader.must(opening...)
			changer.must("UPDATE t SET v = 0; UPDATE busy SET n = 1", change)
			if got := reader.ask(report + "; COMMIT"); got != reported+"; COMMIT" {
				t.Errorf("after %q and %s, the report gave %q", opening, change, got)
			}
			reader.expect("SELECT sum(v) FROM t WHERE id <= 100", "0; SELECT 1")
		}
	}
}

func TestAReportDoesNotOutlastWhatTakesItsRowsAway(t *testing.T) {
	for _, change := range []string{"DROP TABLE t CASCADE", "ALTER TABLE t ENABLE ROW LEVEL SECURITY"} {
		reader, db := open(t, reportedTables, "BEGIN READ ONLY", report)
		connect(t, newEngine(t, db, db)).must(change)
		reader.expect(report, "ERROR 40001")
	}
}

// The reader's node is told nothing, as if it were cut off, and so takes no hold.
func TestAReportFailsOnceItsOldRowsAreDiscarded(t *testing.T) {
	for _, change := range []string{"REFRESH MATERIALIZED VIEW copied", "DROP INDEX by_v", "ALTER TABLE t ALTER v TYPE text"} {
		reader, db := open(t, reportedTables)
		if change[0] == 'A' {
			reader.must("DROP MATERIALIZED VIEW copied; CREATE TABLE copied AS TABLE t")
		}
		reader.must("BEGIN READ ONLY", report)
		changer := connect(t, newEngine(t, db, db))
		changer.must(change)
		_, garbage := catalog.Difference(reader.pin.Committed(), changer.engine.catalog.Current().Snapshot)
		for _, span := range garbage {
			if err := retention.Discard(t.Context(), db, db, span); err != nil {
				t.Fatal(err)
			}
		}
		reader.expect(report, "ERROR 40001")
	}
}

func TestATransactionThatHasStayedBehindCannotWrite(t *testing.T) {
	for _, write := range []string{"INSERT INTO t VALUES (0, -1)", "NOTIFY done; COMMIT", "SELECT FROM t FOR UPDATE SKIP LOCKED"} {
		reader, db := open(t, reportedTables, "BEGIN", report)
		connect(t, newEngine(t, db, db)).must("ALTER TABLE t ADD CHECK (v >= 0)")
		reader.expect(report, reported)
		if got := reader.ask("%s", write); got != "ERROR 40001" && got != "NOTIFY; ERROR 40001" {
			t.Errorf("%s gave %q", write, got)
		}
	}
}
