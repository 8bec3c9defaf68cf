package locks

import (
	"fmt"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
)

// graveyard is storage with many deleted keys, and one row after them.
type graveyard struct{ versions }

func (*graveyard) Scan(_ base.Span, _ row.TableFilter, _ base.Timestamp, _ bool, fn Visitor) {
	for i := range 2 * rpc.MaxDigestedRows {
		if !fn(base.Key(fmt.Sprintf("a%05d", i)), nil, base.Version{}) {
			return
		}
	}
	fn("b", []byte("row"), base.Version{})
}

func TestASpanThatIsTooLongToCompareDoesNotMatch(t *testing.T) {
	seenEmpty := rpc.Footprint{SpanItems: []rpc.SpanItem{{Span: base.Everything, Digest: rpc.NewSpanDigester().Sum()}}}
	if NewTable(new(graveyard)).Mismatches(seenEmpty, base.MaxTimestamp) == nil {
		t.Error("a span with a row passed for an empty one")
	}
}

// A group that is told of no row would not queue, but try again at once until its members fail.
func TestARefusalNamesTheRowsBehindAFence(t *testing.T) {
	job, group := base.TxnID{Time: 1}, base.TxnID{Time: 2}
	table := NewTable(new(graveyard))
	table.Fence(job, []rpc.SpanItem{{Span: base.Prefix("k")}})
	read := rpc.Footprint{Items: []rpc.Item{{Key: "k1", Mode: rpc.Write, Digest: rpc.DigestRow(nil)}}}
	blind := rpc.Footprint{Items: []rpc.Item{{Key: "k1", Mode: rpc.Write}}}
	if len(table.Conflicts(group, read)) != 1 || len(table.BlindWritesInUse(group, blind)) != 1 {
		t.Error("the row is not named")
	}
	if table.Conflicts(job, read) != nil {
		t.Error("the fence is in its owner's way")
	}
}
