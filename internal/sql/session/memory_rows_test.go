package session

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"regionfast/internal/check/faketime"
)

// The clock is a fake one, since an idle cursor soon lets go of those rows.
func TestTheRowsThatACursorHasReadAheadAreCounted(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		c, _ := open(t, "CREATE TABLE docs (id int PRIMARY KEY, kind int, body text)", "CREATE INDEX ON docs (kind)",
			"INSERT INTO docs SELECT g, 1, repeat('x', 100000) FROM generate_series(1, 40) g")
		for _, rows := range []string{"true", "kind = 1", "id IN (" + listOf(40, "#", ", ") + ")"} {
			c.must("BEGIN")
			for i := range int64(4) {
				c.must(fmt.Sprintf("DECLARE c%d CURSOR FOR SELECT length(body) FROM docs WHERE %s; MOVE 20 c%[1]d", i, rows))
				if held := c.account.Held(); held < (i+1)*4_000_000 {
					t.Errorf("WHERE %.10s: %d cursors hold 4 MB each, and count %d bytes", rows, i+1, held)
				}
			}
			c.must("ROLLBACK")
		}
	})
}

func TestARowThatIsReadByKeyIsCountedOnce(t *testing.T) {
	c, _ := open(t, "CREATE TABLE docs (id int PRIMARY KEY, body text)",
		"INSERT INTO docs VALUES (1, repeat('x', 4000000))")
	isRefused := func(id int) (refused bool) {
		for i := 0; i < 20 && !refused; i++ {
			got := c.ask("DECLARE c%d CURSOR FOR SELECT id FROM docs WHERE id = %d; MOVE 1 c%[1]d", i, id)
			refused = strings.Contains(got, "ERROR 53200")
		}
		return refused
	}
	c.must("BEGIN")
	if !isRefused(1) {
		t.Error("twenty cursors hold 4 MB each")
	}
	c.must("ROLLBACK")
	c.must("BEGIN")
	c.must("INSERT INTO docs VALUES (2, repeat('x', 4000000))")
	if isRefused(2) {
		t.Error("each cursor was charged for the transaction's own row")
	}
}

func TestValuesThatOutgrowTheirTextAreCounted(t *testing.T) {
	c, _ := open(t, "CREATE TABLE sparse (id int UNIQUE, parent int REFERENCES sparse (id), "+
		listOf(100, "c# text", ", ")+")")
	c.out.copyIn = strings.Repeat("1,1"+strings.Repeat(",", 100)+"\n", 20000) + "not a row\n"
	c.expect("COPY sparse FROM STDIN CSV", "ERROR 53200")

	params := make([][]byte, 1000)
	for i := range params {
		params[i] = []byte("1e100000")
	}
	got := c.send(Request{Kind: Parse, SQL: "SELECT greatest(" + listOf(1000, "$#::numeric", ", ") + ")"},
		Request{Kind: Bind, Params: params}, Request{Kind: Sync})
	if got != "ERROR 53200" {
		t.Errorf("40 MB of parameters got %q", got)
	}
}

func TestTheLengthThatACopyAnnouncesTakesNoMemory(t *testing.T) {
	c, _ := open(t, "CREATE TABLE docs (body text)")
	c.out.copyIn = "PGCOPY\n\xff\r\n\x00" + strings.Repeat("\x00", 8) + "\x00\x01" + "\x03\x00\x00\x00" + "only this"
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	c.expect("COPY docs FROM STDIN BINARY", "ERROR 22P04")
	runtime.ReadMemStats(&after)
	if bytes := after.TotalAlloc - before.TotalAlloc; bytes > 24<<20 {
		t.Errorf("a field that announces 48 MiB took %d MiB", bytes>>20)
	}
}
