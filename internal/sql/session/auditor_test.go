package session

import (
	"strings"
	"testing"
	"time"

	"regionfast/internal/sql/audit"
)

const auditOn = "ALTER SYSTEM SET regionfast.audit_log = on"

func TestAPartitionThatItsOwnerDetachesStaysAudited(t *testing.T) {
	admin, _ := open(t, auditOn, "CREATE USER app; GRANT CREATE ON SCHEMA public TO app")
	connectAs(t, admin.engine, "app").must(`CREATE TABLE whole (id int) PARTITION BY RANGE (id);
		CREATE TABLE middle PARTITION OF whole DEFAULT PARTITION BY RANGE (id); CREATE TABLE leaf PARTITION OF middle DEFAULT`,
		"ALTER TABLE whole SET (audit = on)", "ALTER TABLE middle DETACH PARTITION leaf; INSERT INTO leaf VALUES (1)")
	admin.expect("SELECT detail FROM regionfast.audit_log WHERE kind = 'write'", "public.leaf; SELECT 1")
}

func TestARoleThatOwnsNothingCannotFillTheAuditLog(t *testing.T) {
	for statement, want := range map[string]string{
		"DROP TABLE IF EXISTS missing":          "DO",
		"CREATE TEMP TABLE IF NOT EXISTS t ()":  "DO",
		"ALTER ROLE guest SET lock_timeout = 5": "ERROR 53000",
	} {
		admin, _ := open(t, auditOn, "CREATE USER guest; CREATE TABLE kept AS SELECT 1; GRANT TRUNCATE ON kept TO guest")
		now := admin.engine.config.WallClock()
		admin.engine.config.WallClock = func() time.Time { return now }
		guest := connectAs(t, admin.engine, "guest")
		padding := strings.Repeat("𝄞", 8000) // an entry has 32 KB, so 600 have over 18 MiB
		var got string
		for range 6 {
			got = guest.ask("DO $$BEGIN FOR i IN 1..100 LOOP %s; END LOOP; /* %s */ END$$", statement, padding)
		}
		if got != want {
			t.Errorf("%s gave %s", statement, got)
		}
		guest.must("TRUNCATE /* " + padding + " */ kept")
		admin.expect(`SELECT sum(octet_length(statement)) < 17 << 20 AND bool_or(command = 'TRUNCATE TABLE')
			FROM regionfast.audit_log`, "t; SELECT 1")
	}
}

func TestAChangeThatFailsAfterATakeoverIsAudited(t *testing.T) {
	c, db := open(t, currencies...)
	c.must(auditOn)
	leaveUnfinished(t, db, "t", "ALTER TABLE t ADD CHECK (NOT known(code))")
	c.engine.adopt(t.Context(), unfinished(c)[0])
	c.expect("SELECT count(*) FROM regionfast.audit_log WHERE detail ~ 'failed.*public.t'", "1; SELECT 1")
}

func TestACommandBeforeTheCatalogIsReadIsAudited(t *testing.T) {
	c, db := open(t, auditOn)
	starting := NewEngine(Config{DB: db, Cluster: db, Node: 2, Memory: 64 << 20})
	starting.AuditCommand(audit.Entry{Kind: audit.Operator, Command: "recover"})
	if err := starting.Start(t.Context()); err != nil {
		t.Fatal(err)
	}
	starting.AuditCommand(audit.Entry{Kind: audit.Operator, Command: "backup"})
	const query = "SELECT command FROM regionfast.audit_log WHERE kind = 'operator' ORDER BY 1"
	for !strings.Contains(c.ask(query), "backup") { // the queue keeps the order
		time.Sleep(time.Millisecond)
	}
	c.expect(query, "backup; recover; SELECT 2")
}

func TestAnOperatorsFunctionThatFailsSaysSoInTheAuditLog(t *testing.T) {
	c, _ := open(t, auditOn, "CREATE TABLE t (id int PRIMARY KEY)")
	go c.engine.auditQueue.Run(t.Context(), c.engine.stamp)
	c.expect("SELECT regionfast.set_home('t', 0, 10, 'mars')", "ERROR 22023")
	c.ask("SELECT pg_replication_slot_advance('x', '0/1')")
	c.ask("SELECT pg_drop_replication_slot('x')")
	c.engine.auditQueue.Flush(t.Context(), c.engine.stamp)
	c.expect("SELECT DISTINCT command FROM regionfast.audit_log WHERE detail LIKE '% failed: %' ORDER BY 1",
		"pg_drop_replication_slot; pg_replication_slot_advance; set_home; SELECT 3")
}
