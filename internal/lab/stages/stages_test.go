package stages

import (
	"reflect"
	"strings"
	"testing"

	"github.com/google/pprof/profile"
)

// sampleOf makes a sample from a stack that is written outermost first. A leading slash marks the product's functions.
func sampleOf(count int64, stack string) *profile.Sample {
	var lines []profile.Line
	for name := range strings.FieldsSeq(stack) {
		if name[0] == '/' {
			name = "regionfast/internal" + name
		}
		lines = append([]profile.Line{{Function: &profile.Function{Name: name}}}, lines...)
	}
	return &profile.Sample{Value: []int64{count}, Location: []*profile.Location{{Line: lines}}}
}

func TestEachSampleGoesToOneStage(t *testing.T) {
	const session = "/sql/pgwire.(*conn).run /sql.(*Session).Run "
	got := Divide(&profile.Profile{Sample: []*profile.Sample{
		sampleOf(8, session+"/kv/txn.(*Txn).Commit /base/codec.Slice[regionfast/internal/sql.T] runtime.mallocgc"),
		sampleOf(4, session+"/sql/brandnew.Run"),
		sampleOf(2, session+"runtime.mallocgc runtime.gcAssistAlloc"),
		sampleOf(1, "runtime.mcall runtime.schedule runtime.futex"),
		sampleOf(1, "/brandnew.Run runtime.memmove"),
	}})
	want := Table{
		Samples: 16,
		Stages: []Share{{"SQL", 0.25}, {"Gateway: transactions, routing", 0.5}, {"Go's collector", 0.125},
			{"Go's scheduler", 0.0625}, {Unassigned, 0.0625}},
		Spread:     []Share{{"allocating", 0.625}, {"system calls", 0.0625}},
		Packages:   []Share{{"kv/txn", 0.5}, {"sql/brandnew", 0.25}, {"sql", 0.125}, {"brandnew", 0.0625}},
		Unassigned: []Share{{"brandnew.Run", 0.0625}},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got\n%v\nwant\n%v", got, want)
	}
}
