package feed

import (
	"testing"

	"regionfast/internal/kv/row"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/types"
)

// As in PostgreSQL, since a consumer may go by the key's text.
func TestAnUpdateHasItsOldKeyIfThatIsEqualButReadsOtherwise(t *testing.T) {
	id := &catalog.Column{ID: 1, Name: "id"}
	id.SetType(types.Numeric)
	table := &catalog.Table{Columns: []*catalog.Column{id},
		Primary: &catalog.Index{Keys: []catalog.IndexKey{{Column: 1}}, Uses: []row.Column{1}, Unique: true}}
	rowOf := func(text string) []types.Value {
		v, err := types.Numeric.Parse(new(types.Env), text)
		if err != nil {
			t.Fatal(err)
		}
		return []types.Value{v}
	}
	for text, want := range map[string]bool{"1.0": false, "1.00": true} {
		e := event{operation: catalog.Update, table: table, old: rowOf("1.0"), new: rowOf(text)}
		if e.sendsOldKey() != want {
			t.Errorf("an update from 1.0 to %s has its old key: %t", text, !want)
		}
	}
}
