package feed

import (
	"fmt"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/sql/catalog"
)

// A commit of 85308f66 has no trails, so rows may have swapped unique values in it with no step in between.
func TestOneRowOfACycleIsDeletedAndInserted(t *testing.T) {
	table := published{Table: new(catalog.Table), operations: catalog.AllOperations}
	d := &decoder{byID: map[catalog.ID]published{table.ID: table}}
	var events []event
	for _, key := range []base.Key{"1", "2", "3"} {
		events = append(events, event{operation: catalog.Update, table: table.Table, key: key})
	}
	got := ""
	for _, e := range d.giversFirst(events, map[base.Key][]base.Key{"1": {"3"}, "2": {"1"}, "3": {"2"}}) {
		got += fmt.Sprintf("%c%s ", changeKinds[e.operation], e.key)
	}
	if want := "U2 U3 D1 I1 "; got != want {
		t.Errorf("the events are %q, and not %q", got, want)
	}
}
