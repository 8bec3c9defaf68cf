package pgwire

import (
	"bytes"
	"io"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"regionfast/internal/sql/charset"
	"regionfast/internal/sql/copyio"
)

// pg_restore sends each row in one message, and the text of a bytea is twice as long as the value.
func TestCopyTakesTheRowOfALargeByteaInOneMessage(t *testing.T) {
	row := append(bytes.Repeat([]byte("ab"), 34_000_000), '\n')
	stream, err := (&pgproto3.CopyData{Data: row}).Encode(nil)
	if err != nil {
		t.Fatal(err)
	}
	in := &input{from: io.MultiReader(bytes.NewReader(stream), bytes.NewReader([]byte{'c', 0, 0, 0, 4}))}
	var client charset.Encoding
	options, err := copyio.ParseOptions(nil, client)
	if err != nil {
		t.Fatal(err)
	}
	fields, err := copyio.NewReader(&copyReader{in: in}, options, []string{"b"}).Next()
	if err != nil || len(fields) != 1 || len(fields[0]) != len(row)-1 {
		t.Errorf("got %d fields, and %v", len(fields), err)
	}
}
