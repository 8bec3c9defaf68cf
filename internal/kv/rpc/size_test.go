package rpc

import (
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/kv/row"
)

func TestSizeBoundsTheBinaryForm(t *testing.T) {
	for _, length := range []int{0, 1, 126, 127, 128, 1 << 14, 1 << 21} {
		bytes := make([]byte, length)
		field := row.Field{Column: 1 << 20, Kind: row.Opaque, Bytes: bytes}
		integer := row.Field{Column: 1 << 20, Kind: row.Integer, Int: -1}
		change := &row.Delta{Tests: []row.Test{{Operand: field}}, Adds: []row.Add{integer}, Sets: []row.Field{field}}
		span := base.Span{Start: base.Key(bytes), End: base.Key(bytes)}
		for _, item := range []Item{
			{Mode: Write, Row: bytes},
			{Key: base.Key(bytes), Mode: Write, Row: bytes, ReadAt: base.MaxTimestamp},
			{Key: base.Key(bytes), Mode: Delta, Delta: change},
			{Mode: Write, Trail: string(bytes)},
		} {
			one := Footprint{Items: []Item{item}, SpanItems: []SpanItem{{Span: span, ReadAt: base.MaxTimestamp}}}
			for _, part := range []Footprint{one, {Items: one.Items}} {
				const counts = 2
				var sent codec.Coder
				part.CodeSent(&sent)
				if encoded := max(len(sent.Written()), len(part.Pack())) - counts; encoded > part.Size() {
					t.Errorf("with values of %d bytes a part takes %d, and not %d", length, encoded, part.Size())
				}
			}
		}
	}
}
