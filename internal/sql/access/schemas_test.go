package access

import (
	"encoding/json"
	"testing"

	"regionfast/internal/sql/catalog"
)

func TestEverybodyMayStillUseASchemaOfAnOlderRelease(t *testing.T) {
	var schema catalog.Schema
	if err := json.Unmarshal([]byte(`{"ID":16384,"Parent":5,"Name":"billing"}`), &schema); err != nil {
		t.Fatal(err)
	}
	if held := Direct(&catalog.Role{Meta: catalog.Meta{ID: catalog.Everybody}}, &schema); held != Usage {
		t.Errorf("PUBLIC holds %b", held)
	}
}
