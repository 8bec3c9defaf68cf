package copyio

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"strings"
	"testing"
	"testing/iotest"

	"regionfast/internal/sql/parse"
)

func options(t *testing.T, text string) Options {
	statements, err := parse.Statements("COPY t FROM STDIN " + text)
	if err != nil {
		t.Fatal(err)
	}
	o, err := ParseOptions(statements[0].Node.GetCopyStmt().Options, 0)
	if err != nil {
		t.Fatal(err)
	}
	return o
}

var formats = []string{"", "(DELIMITER '|', HEADER)", "CSV", `(FORMAT csv, ESCAPE '\', HEADER match)`, "BINARY"}

// The formats themselves are compared with PostgreSQL's in package sqltest.
func FuzzRowsSurviveARoundTrip(f *testing.F) {
	for _, s := range []string{"", `\N`, `\.`, "a\tb,c|d", "\"\r\n\\\"", "\\\n", "x\r", strings.Repeat("\\\"\n", 20000)} {
		f.Add([]byte(s))
	}
	f.Fuzz(func(t *testing.T, field []byte) {
		field = append([]byte{}, field...)
		row, columns := [][]byte{field, nil, field}, []string{"a", "b,", "c"}
		for _, format := range formats {
			w := NewWriter(options(t, format), columns)
			data := w.AppendTrailer(w.AppendRow(w.AppendRow(w.AppendHeader(nil), row), row))
			r := NewReader(bytes.NewReader(data), w.Options, columns)
			for range 2 {
				if got, err := r.Next(); err != nil || !reflect.DeepEqual(got, row) {
					t.Fatalf("%s: got %q, %v", format, got, err)
				}
			}
			if _, err := r.Next(); err != io.EOF {
				t.Fatalf("%s: got %v after the last row", format, err)
			}
			// Read as data, the same bytes may be refused but must not panic.
			for r = NewReader(bytes.NewReader(field), w.Options, columns); ; {
				if _, err := r.Next(); err != nil {
					break
				}
			}
		}
	})
}

func TestAFailureAfterTheEndMarkerIsNotLost(t *testing.T) {
	failure := errors.New("the client gave up")
	data := io.MultiReader(strings.NewReader("\\.\n"), iotest.ErrReader(failure))
	if _, err := NewReader(data, options(t, ""), []string{"a"}).Next(); err != failure {
		t.Fatal(err)
	}
}
