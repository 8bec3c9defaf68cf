package placing

import (
	"slices"

	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ddl"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// This file is table groups as SQL shows them: tables that share their ranges. See catalog.Area.

func init() {
	builtin.Register(
		groupFunction("regionfast.place_with", typesOf(types.Text, types.Text)),
		groupFunction("regionfast.place_apart", typesOf(types.Text)),
	)
	catalog.RegisterVirtual(catalog.RegionfastSchema, catalog.RegionfastSchema+20, "table_groups", []types.Field{
		{Name: "table_name", Type: types.Text}, {Name: "placed_with", Type: types.Text},
	}, groupRows)
}

// regrouping asks for a table to join another's group, or to leave its own if with is zero.
type regrouping struct{ table, with catalog.ID }

// groupFunction declares a function of a table's name, and perhaps that of the table which it is to join. It changes
// the schema, and so is done when the statement has finished with whatever tables it uses.
func groupFunction(name string, args []*types.Type) builtin.Func {
	eval := func(env *types.Env, values []types.Value) (types.Value, error) {
		p := placerOf(env)
		if err := p.mayPlace(name); err != nil {
			return void, err
		}
		var ids [2]catalog.ID
		for i, value := range values {
			table, index, err := p.placed(value.Str())
			if err != nil {
				return void, err
			}
			if index != table.Primary {
				return void, sqlerr.New(sqlerr.WrongObjectType, "%q is not a table", value.Str())
			}
			ids[i] = table.ID
		}
		asked := regrouping{ids[0], ids[1]}
		if !slices.Contains(p.asked.regroupings, asked) {
			p.asked.regroupings = append(p.asked.regroupings, asked)
		}
		return void, nil
	}
	return builtin.Func{Name: name, Args: args, Result: types.Void, Volatility: builtin.Volatile, Eval: eval}
}

// regroup does what a statement has asked for, as a schema change in its transaction.
func (p *Placer) regroup(asked []regrouping) error {
	return p.env.AsSchemaChange("a change of table groups", func() error {
		for _, r := range asked {
			if err := ddl.Regroup(p.env.Changer(), r.table, r.with); err != nil {
				return err
			}
		}
		return nil
	})
}

// groupRows has a row for each table of a group but the oldest, which it names.
func groupRows(env *types.Env, emit func([]types.Value) error) error {
	p := placerOf(env)
	if err := p.env.FreshCatalog(); err != nil {
		return err
	}
	snapshot := p.pin.Snapshot()
	oldest := map[catalog.Area]*catalog.Table{}
	for _, t := range StoredTables(snapshot) {
		first := oldest[t.Area()]
		if first == nil {
			oldest[t.Area()] = t
			continue
		}
		name := TableName(snapshot, t)
		placedWith := TableName(snapshot, first)
		if err := emit([]types.Value{types.NewString(name), types.NewString(placedWith)}); err != nil {
			return err
		}
	}
	return nil
}
