package catalog

import (
	"testing"

	"regionfast/internal/sql/types"
)

func TestARowWithAValueOfTheWrongKindIsRefused(t *testing.T) {
	list := func(values ...types.Value) types.Value { return types.NewList(values) }
	one, text := types.NewInt(1), types.NewString("ab")
	pair := types.NewComposite(FirstUserID, "pair", []types.Field{{Type: types.Int4}, {Type: types.Text}})
	for _, c := range []struct {
		typ          *types.Type
		right, wrong types.Value
	}{
		{types.Int4, one, text},
		{types.Numeric, types.Null, one},
		{types.JSONB, types.NewJSONB("1"), text},
		{types.UUID, types.NewString("0123456789abcdef"), text},
		{types.Int4.Array(), list(one, types.Null), list(one, text)},
		{pair, list(one, text), list(text, one)},
		{pair, list(one, types.Null), list(one)},
	} {
		table := &Table{Columns: []*Column{{Type: c.typ}}}
		if table.CheckKinds([]types.Value{c.right}) != nil || table.CheckKinds([]types.Value{c.wrong}) == nil {
			t.Errorf("a column of type %s does not tell its values from others", c.typ)
		}
	}
}
