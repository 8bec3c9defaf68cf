package node

import (
	"fmt"
	"io"
	"strings"
	"testing"
)

// preparedReader calls a function before it is first read.
type preparedReader struct {
	io.Reader
	prepare func()
}

func (r *preparedReader) Read(p []byte) (int, error) {
	if r.prepare != nil {
		r.prepare()
		r.prepare = nil
	}
	return r.Reader.Read(p)
}

// Each load goes as a block, whose keys are compared with storage. The deletion has seldom reached that by then.
func TestALoadDoesNotMeetRowsThatWereDeleted(t *testing.T) {
	n := newTestNode(t, "east")
	n.Memory = 256 << 20
	n.systemMemory = func() int64 { return 1 << 30 } // so that a commit of 240,000 inserts does not fit
	n.start().awaitReady()
	s := n.openSession("CREATE TABLE rates (day int, pair int, PRIMARY KEY (day, pair))", "INSERT INTO rates VALUES (0, 0)")
	loader := n.connect("admin")
	insert := func(day, rows int, deleteOld func()) error {
		deleteOld()
		_, err := s.conn.Exec(t.Context(), fmt.Sprintf("INSERT INTO rates SELECT %d, generate_series(1, %d)", day, rows))
		return err
	}
	copyIn := func(day, rows int, deleteOld func()) error {
		var data strings.Builder
		for pair := 1; pair < rows; pair++ {
			fmt.Fprintf(&data, "%d\t%d\n", day, pair)
		}
		lastRow := &preparedReader{prepare: deleteOld, Reader: strings.NewReader(fmt.Sprintf("%d\t%d\n", day, rows))}
		file := io.MultiReader(strings.NewReader(data.String()), lastRow)
		_, err := loader.PgConn().CopyFrom(t.Context(), file, "COPY rates FROM STDIN")
		return err
	}
	for i, test := range []struct {
		name string
		load func(day, rows int, deleteOld func()) error
		rows int
	}{
		{"an INSERT", insert, 3000},
		{"a COPY", copyIn, 12_000},
		{"a COPY that is too large to go row by row", copyIn, 250_000},
	} {
		day := 1 + i
		s.ends(fmt.Sprintf("INSERT INTO rates VALUES (%d, %d)", day, test.rows), "")
		fails(t, test.load(day, test.rows, func() {}), "23505")
		err := test.load(day, test.rows, func() { s.ends(fmt.Sprint("DELETE FROM rates WHERE day = ", day), "") })
		if err != nil {
			t.Errorf("%s: %v", test.name, err)
		} else {
			n.expect(fmt.Sprint("SELECT count(*) FROM rates WHERE day = ", day), fmt.Sprint(test.rows))
		}
	}
}
