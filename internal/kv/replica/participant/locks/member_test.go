package locks

import (
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
)

// Three tables are interleaved in the span. Each has one key there, with the first column 7.
var (
	groupSpan = base.Prefix("g")
	members   = []row.TableFilter{{Prefix: 1}, {Prefix: 1, Tag: "\xffx"}, {Prefix: 1, Tag: "\xffy"}}
)

func keyOf(member row.TableFilter) base.Key { return base.Key("g\x7f" + member.Tag) }

// scansOf returns a part that has read one half of the span for each of two members. The second half has the keys.
func scansOf(first, second row.TableFilter) rpc.Footprint {
	return rpc.Footprint{SpanItems: []rpc.SpanItem{
		{Span: base.Span{Start: groupSpan.Start, End: "g\x79"}, Only: first, ReadAt: 1},
		{Span: base.Span{Start: "g\x79", End: groupSpan.End}, Only: second, ReadAt: 1},
	}}
}

func TestAScanOfAMemberMeetsItsOwnWritesAndNoOthers(t *testing.T) {
	for _, scanned := range members {
		for _, written := range members {
			expect := func(stage string, passes bool) {
				if passes != (scanned != written) {
					t.Errorf("a scan of %+v and a write to %+v, %s: passes is %v", scanned, written, stage, passes)
				}
			}
			scan := scansOf(scanned, scanned)
			write := rpc.Footprint{Items: []rpc.Item{{Key: keyOf(written), Mode: rpc.Write, Row: []byte{}}}}
			admitted := func(table *Table, r *state.PreparedTxn) bool { return table.Admit(r) == rpc.OK }

			table := NewTable(new(versions))
			table.Add(preparedOf(2, scan))
			expect("with the scan undecided", admitted(table, preparedOf(3, write)))

			var stored versions
			table = NewTable(&stored)
			prepared := table.Add(preparedOf(2, write))
			expect("with the write undecided", admitted(table, preparedOf(3, scan)))
			expect("for a read", table.Readable(scan, 3))
			table.Decide(prepared, 2, func(*Prepared, base.Timestamp, [][]byte) {})
			expect("with the write decided", admitted(table, preparedOf(3, scan)))
			stored.Put(keyOf(written), base.Version{Time: 2}, []byte{})
			table.Remove(prepared)
			expect("with the write stored", admitted(table, preparedOf(3, scan)))
			for _, other := range members {
				part := scansOf(other, scanned)
				expect("after a scan of another member", admitted(table, preparedOf(3, part)))
				part.SpanItems[0].Span.End = "g\xf0" // which takes in the keys
				part.SpanItems[1].Span.Start = "g\xf0"
				part.SpanItems[0].Only, part.SpanItems[1].Only = scanned, other
				expect("before a scan of another member", admitted(table, preparedOf(3, part)))
			}

			empty := rpc.SpanItem{Span: groupSpan, Only: scanned, Digest: rpc.NewSpanDigester().Sum()}
			expect("by a digest", table.Mismatches(rpc.Footprint{SpanItems: []rpc.SpanItem{empty}}, 3) == nil)
		}
	}
}
