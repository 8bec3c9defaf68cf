package node

import (
	"strings"
	"testing"

	"regionfast/internal/server/backup"
)

func TestALargeCopyDoesNotFailARunningBackup(t *testing.T) {
	t.Parallel()
	n, a := newTestNode(t, "east").start().awaitReady(), openArchive(t, t.TempDir())
	n.run("CREATE TABLE copied (v text); CREATE TABLE keyed AS SELECT generate_series(1, 20000) AS id")
	_, err := backup.Take(t.Context(), n.backups(), a, nil, meanwhile("backing up", func() {
		data := strings.Repeat(strings.Repeat("x", 1000)+"\n", 20000)
		_, err := n.connect("admin").PgConn().CopyFrom(t.Context(), strings.NewReader(data), "COPY copied FROM STDIN")
		ok(t, err)
		n.run("ALTER TABLE keyed ADD PRIMARY KEY (id)")
	}))
	ok(t, err)
	_, err = backup.Take(t.Context(), n.backups(), a, chainOf(t, a, 0), backup.Options{})
	ok(t, err)
	for number, copied := range map[int]string{1: "0", 2: "20000"} {
		target := newTestNode(t, "east").start().awaitReady()
		_, err = chainOf(t, a, number).Restore(t.Context(), target.backups(), backup.Options{})
		ok(t, err)
		target.expect("SELECT count(*) FROM copied", copied)
		target.expect("SELECT count(*) FROM keyed", "20000")
	}
}
