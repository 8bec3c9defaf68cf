package session

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/spill"
)

// withDisk returns a session with a table of some 6 MB, whose node has so much room for temporary files.
func withDisk(t *testing.T, room int64) (conn, *spill.Folder) {
	c, _ := open(t, "CREATE TABLE other (id int)", `CREATE TABLE t AS
		SELECT i AS id, repeat(md5(i::text), 30) AS memo, ARRAY[i, NULL] AS pair, i / 7.0 AS part FROM generate_series(1, 6000) i`)
	folder := &spill.Folder{Path: t.TempDir(), Room: func() int64 { return room }}
	c.engine.config.Spilling = exec.Spilling{Folder: folder}
	return c, folder
}

func TestACursorThatMustKeepItsRowsSpillsThem(t *testing.T) {
	c, folder := withDisk(t, 1<<30)
	c.engine.budget.SetLimit(3 << 20)
	for _, statements := range [][]string{
		{"DECLARE c CURSOR WITH HOLD FOR SELECT * FROM t"},
		{"BEGIN", "DECLARE c NO SCROLL CURSOR FOR SELECT * FROM t", "INSERT INTO other VALUES (1)"},
	} {
		c.must(statements...)
		c.expect("MOVE 5000 c", "MOVE 5000")
		if held := c.account.Held(); held > 512<<10 || folder.Used() == 0 {
			t.Errorf("%s: the cursor has %d bytes in memory, and %d on the disk", statements, held, folder.Used())
		}
		c.expect("MOVE ALL c", "MOVE 1000")
		c.must("CLOSE c", "COMMIT")
		if folder.Used() != 0 {
			t.Errorf("%s: the file has outlasted the cursor", statements)
		}
	}
}

func TestACursorOnTheDiskMovesAsOneInMemoryDoes(t *testing.T) {
	spilling, folder := withDisk(t, 1<<30)
	plain, _ := withDisk(t, 0)
	random := rand.New(rand.NewPCG(1, 2))
	both := func(sql string) {
		t.Helper()
		if got, want := spilling.ask("%s", sql), plain.ask("%s", sql); got != want || strings.Contains(want, "ERROR") {
			t.Fatalf("%s gave %.200s, not %.200s", sql, got, want)
		}
	}
	for _, cursor := range []string{"SCROLL CURSOR FOR SELECT * FROM t", "CURSOR WITH HOLD FOR SELECT * FROM t",
		"SCROLL CURSOR FOR SELECT FROM t, generate_series(1, 20)"} {
		both("BEGIN; DECLARE c " + cursor)
		if strings.Contains(cursor, "HOLD") {
			both("COMMIT; BEGIN")
		}
		for range 150 {
			far, near := random.IntN(13_000)-6500, random.IntN(300)
			both([]string{
				fmt.Sprint("FETCH ABSOLUTE ", far), fmt.Sprint("FETCH RELATIVE ", far/4),
				fmt.Sprint("FETCH FORWARD ", near), fmt.Sprint("FETCH BACKWARD ", near),
			}[random.IntN(4)] + " c")
		}
		if folder.Used() == 0 {
			t.Errorf("%s has not spilled", cursor)
		}
		both("CLOSE c; COMMIT")
	}
}

func TestACursorThatOutgrowsTheDiskFailsAndLeavesNoFile(t *testing.T) {
	c, folder := withDisk(t, 2<<20)
	c.expect("DECLARE c CURSOR WITH HOLD FOR SELECT * FROM t", "ERROR 53100")
	if folder.Used() != 0 {
		t.Errorf("%d bytes are left", folder.Used())
	}
}
