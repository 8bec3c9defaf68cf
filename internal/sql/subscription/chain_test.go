package subscription_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// One random workload takes two ways, and must end the same at the end of each:
//
//	PostgreSQL --> Regionfast --> PostgreSQL, in LATIN1
//	           `----------------> PostgreSQL
//
// PG_OTHER_BINS lists the folders of more versions' programs, as PATH does. Each version's source has another encoding.
func TestACopyThroughRegionfastEqualsOneThatPostgreSQLKeeps(t *testing.T) {
	t.Parallel()
	encodings := []string{"UTF8", "LATIN1", "WIN1252"}
	for i, programs := range append([]string{postgresBin}, filepath.SplitList(os.Getenv("PG_OTHER_BINS"))...) {
		t.Run(filepath.Base(filepath.Dir(programs)), func(t *testing.T) {
			t.Parallel()
			startSourceOf(t, programs).withCluster().compareBothWays(encodings[i%len(encodings)])
		})
	}
}

func (p *pair) compareBothWays(encoding string) {
	t := p.T
	p.from.must("CREATE DATABASE source TEMPLATE template0 ENCODING '" + encoding + "'")
	p.connection = " CONNECTION '" + p.from.dsn + "&dbname=source' "
	p.from.dsn += "&client_encoding=UTF8"
	direct, onward := database{t, p.from.dsn + "&dbname=direct"}, database{t, p.from.dsn + "&dbname=onward"}
	p.from.dsn += "&dbname=source"
	p.from.must("CREATE DATABASE direct")
	p.from.must("CREATE DATABASE onward ENCODING 'LATIN1' TEMPLATE template0")
	const plain = "CREATE TABLE @ (id int NOT NULL, name text NOT NULL, n int, big text)"
	const parted = plain + ` PARTITION BY RANGE (id);
		CREATE TABLE @_low PARTITION OF @ FOR VALUES FROM (0) TO (5); CREATE TABLE @_high PARTITION OF @ DEFAULT`
	const key, full = "; ALTER TABLE @ ADD PRIMARY KEY (id, name)", "; ALTER TABLE @ REPLICA IDENTITY FULL"
	const index = "; CREATE UNIQUE INDEX @_key ON @ (name, id); ALTER TABLE @ REPLICA IDENTITY USING INDEX @_key"
	parts := func(sql string) string {
		return strings.ReplaceAll(sql, "@", "@_low") + strings.ReplaceAll(sql, "@", "@_high")
	}
	const byRoot, byLeaf = "publish_via_partition_root", "publish_via_partition_root = false"
	var tables, statements []string
	for i, kind := range [][2]string{
		{plain + key, byLeaf}, {plain + full, byLeaf}, {plain + key + full, byLeaf}, {plain + index, byLeaf},
		{plain + full, "publish = 'insert'"}, {plain + full, "publish = 'insert, update, delete'"},
		{plain + key, "publish = 'update, delete, truncate'"},
		{parted + key, byLeaf}, {parted + key, byRoot}, {parted + key + full, byRoot}, {parted + key + parts(full), byRoot},
		{parted + full + parts(key), byRoot}, {parted + full + parts(index), byRoot}, {parted + full + parts(full), byRoot},
	} {
		table := fmt.Sprint("tä", i)
		tables = append(tables, table)
		named := strings.NewReplacer("@", table).Replace
		for _, side := range []database{p.from, p.to, direct, onward} {
			side.must(named(kind[0]))
		}
		p.from.must(named(`ALTER TABLE @ ALTER big SET STORAGE EXTERNAL; CREATE PUBLICATION @ FOR TABLE @ WITH (` + kind[1] + `);
			INSERT INTO @ SELECT i, 'é', NULL, repeat('ß', 2000) FROM generate_series(0, 9) i`))
		for _, statement := range []string{
			"INSERT INTO @ VALUES (#, 'é##', #, repeat('ß#', 2000))",
			"INSERT INTO @ SELECT i, 'ö##', nullif(#, i), repeat('ü', 300 * i) FROM generate_series(0, #) i",
			"UPDATE @ SET n = # WHERE id < #", "UPDATE @ SET id = # WHERE n = #", "UPDATE @ SET name = name || 'ñ' WHERE id = #",
			"DELETE FROM @ WHERE id = #", "DO $$BEGIN IF # = 0 THEN TRUNCATE @; END IF; END$$",
		} {
			statements = append(statements, named(statement))
		}
	}
	publications := "PUBLICATION " + strings.Join(tables, ", ")
	p.to.must("CREATE PUBLICATION p FOR ALL TABLES")
	onward.must("CREATE SUBSCRIPTION onward CONNECTION '" + p.to.dsn + "' PUBLICATION p WITH (copy_data = false)")
	p.to.must("CREATE SUBSCRIPTION s" + p.connection + publications)
	p.from.must("SELECT pg_create_logical_replication_slot('direct', 'pgoutput')")
	direct.must("CREATE SUBSCRIPTION direct" + p.connection + publications + " WITH (create_slot = false)")
	direct.await("SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel")
	p.compare()
	stop := p.writeAtRandom(10, statements...)
	p.from.await("SELECT txid_snapshot_xmax(txid_current_snapshot()) > 800 + " + p.from.must("SELECT txid_current()"))
	stop()
	// This is large enough to arrive in parts, and to take spare LSNs in the feed.
	p.from.must(`INSERT INTO tä8 SELECT i % 10, 'wide' || i, 0, repeat('ü', 100000) FROM generate_series(1, 70) i;
		INSERT INTO tä0 SELECT i, 'many' FROM generate_series(10, 2000) i; UPDATE tä0 SET n = -1 WHERE id > 1000;
		DELETE FROM tä8 WHERE name LIKE 'wide__'`)
	p.from.must("INSERT INTO tä0 VALUES (0, 'last')")
	p.compare()
	for _, side := range []database{direct, onward} {
		side.await("SELECT EXISTS (SELECT FROM tä0 WHERE name = 'last')")
	}
	p.expectSame(p.to, direct, tables...)
	p.expectSame(onward, direct, tables...)
}
