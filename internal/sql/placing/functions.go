package placing

import (
	"cmp"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/access"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// This file is the functions that split ranges and give them homes, and it declares the views of nodes and ranges.

func init() {
	builtin.Register(
		placementFunction("regionfast.split_at", typesOf(types.Text, types.Any), (*Placer).splitAt),
		placementFunction("regionfast.unsplit_at", typesOf(types.Text, types.Any), (*Placer).unsplitAt),
		placementFunction("regionfast.set_home", typesOf(types.Text, types.Any, types.Any, types.Text), (*Placer).setHome),
	)
	catalog.RegisterVirtual(catalog.RegionfastSchema, catalog.RegionfastSchema+4, "nodes", []types.Field{
		{Name: "node_id", Type: types.Int8}, {Name: "region", Type: types.Text}, {Name: "advertise_address", Type: types.Text},
		{Name: "sql_address", Type: types.Text}, {Name: "live", Type: types.Bool}, {Name: "replicas", Type: types.Int8},
		{Name: "leases", Type: types.Int8},
	}, nodeRows)
	catalog.RegisterCostlyVirtual(catalog.RegionfastSchema, catalog.RegionfastSchema+5, "ranges", []types.Field{
		{Name: "range_id", Type: types.Int8}, {Name: "table_name", Type: types.Text}, {Name: "start_key", Type: types.Text},
		{Name: "end_key", Type: types.Text}, {Name: "leaseholder_node", Type: types.Int8}, {Name: "leaseholder_region", Type: types.Text},
		{Name: "home_region", Type: types.Text}, {Name: "replica_nodes", Type: types.Int8.Array()},
		{Name: "replica_regions", Type: types.Text.Array()}, {Name: "size_bytes", Type: types.Int8}, {Name: "healthy", Type: types.Bool},
		{Name: "raft_group", Type: types.Int8}, {Name: "requests_per_second", Type: types.Float8},
	}, rangeRowsWithLoad, rangeRows)
}

// placementFunction declares a function of a table's or an index's name and values of its first column,
// which place is given as keys. A NULL is the empty key.
func placementFunction(name string, args []*types.Type, place func(*Placer, *catalog.Table, *catalog.Index, []base.Key, []types.Value) error) builtin.Func {
	return builtin.Func{Name: name, Args: args, Result: types.Void, Volatility: builtin.Volatile, CalledOnNull: true, Bind: func(f *builtin.Func) error {
		f.Eval = func(env *types.Env, values []types.Value) (types.Value, error) {
			p := placerOf(env)
			if err := p.mayPlace(name); err != nil {
				return void, err
			}
			if p.asked.regroupings != nil { // the keys are about to change
				return void, sqlerr.Unsupported("%s() in a statement that also changes table groups", name)
			}
			table, index, err := p.placed(values[0].Str())
			if err != nil {
				return void, err
			}
			column := table.Column(index.Keys[0].Column)
			var keys []base.Key
			for i := 1; i < len(args) && args[i] == types.Any; i++ {
				key, err := firstKey(env, index, column, f.Args[i], values[i])
				if err != nil {
					return void, err
				}
				keys = append(keys, key)
			}
			return void, place(p, table, index, keys, values)
		}
		return nil
	}}
}

// mayPlace checks that the session may call a placement function now.
func (p *Placer) mayPlace(function string) error {
	if p.env.ReadOnly() {
		return sqlerr.New(sqlerr.ReadOnlySQLTransaction, "cannot execute %s() in a read-only transaction", function)
	} else if p.env.Optimistic() { // it may have come here by a wrong assumption, and this is not undone
		return kv.ErrWrongAssumption
	}
	return p.env.FreshCatalog()
}

// placed resolves the name that a placement function is given, to a table and an index that begins with a column.
func (p *Placer) placed(name string) (*catalog.Table, *catalog.Index, error) {
	scope := p.env.Scope()
	id, err := scope.OIDOf(types.RegClass, name)
	if err != nil {
		return nil, nil, err
	}
	table, index := scope.Index(id)
	if index == nil {
		table = catalog.Get[*catalog.Table](scope.Snapshot, id)
		index = table.Primary
	}
	if err := access.CheckOwner(scope.Snapshot, p.env.Role(), table); err != nil {
		return nil, nil, err
	}
	if table.Partitioning != nil {
		return nil, nil, sqlerr.New(sqlerr.WrongObjectType, "%q is partitioned, and has no rows to place", name).
			WithHint("Name each of its partitions.")
	}
	if index == nil || len(index.Keys) == 0 || index.Keys[0].Expr != "" || index.Inverted {
		return nil, nil, sqlerr.New(sqlerr.WrongObjectType, "%q is neither a table with a primary key nor an index that begins with a column", name)
	}
	if err := p.mayPlaceKeys(table, index); err != nil {
		return nil, nil, err
	}
	// No rollback undoes a placement, so the rights must hold now, and not only at the transaction's timestamp.
	return table, index, p.pin.ConfirmNow(p.env.Context())
}

// mayPlaceKeys checks that the owner of a table would move nobody else's rows with an index's. Nor may every role that
// can log in add ranges by way of a temporary table.
func (p *Placer) mayPlaceKeys(table *catalog.Table, index *catalog.Index) error {
	in := p.env.Scope().Snapshot
	if catalog.Get[*catalog.Schema](in, table.Parent).IsTemporary() {
		return access.CheckSuperuser(p.env.Role(), "place a temporary table")
	}
	if index != table.Primary || p.env.Role().Superuser {
		return nil
	}
	for _, member := range in.Group(table.Area()) {
		if err := access.CheckOwner(in, p.env.Role(), member); err != nil {
			return err
		}
	}
	return nil
}

func firstKey(env *types.Env, index *catalog.Index, column *catalog.Column, t *types.Type, v types.Value) (base.Key, error) {
	context := types.Assignment
	if t.Category == types.CategoryString {
		context = types.Explicit
	}
	cast, ok := types.FindCast(t, column.Type.Base(), context)
	if !ok {
		return "", sqlerr.New(sqlerr.DatatypeMismatch, "column %q is of type %s but the key is of type %s", column.Name, column.Type.Plain(), t.Plain())
	}
	v, err := cast.Apply(env, v)
	if err != nil || v.IsNull() {
		return "", err
	}
	return base.Key(column.Type.AppendKey([]byte(index.Prefix()), v, index.Keys[0].Order)), nil
}

// maxSplits bounds the keys of one statement: a few times the ranges of the largest cluster.
const maxSplits = 1 << 18

// requests is what a statement's placement functions have left for its end.
type requests struct {
	splits, unsplits []base.Key // each of which would cost trips if it went alone
	regroupings      []regrouping
	sizes            sizes // if it has asked for any; they are only dropped
}

func (p *Placer) splitAt(_ *catalog.Table, _ *catalog.Index, keys []base.Key, _ []types.Value) error {
	return addSplit(&p.asked.splits, keys[0])
}

func (p *Placer) unsplitAt(_ *catalog.Table, _ *catalog.Index, keys []base.Key, _ []types.Value) error {
	return addSplit(&p.asked.unsplits, keys[0])
}

func addSplit(keys *[]base.Key, key base.Key) error {
	if key == "" {
		return sqlerr.New(sqlerr.NullValueNotAllowed, "the key to split at must not be null")
	} else if len(*keys) == maxSplits {
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "a statement may split at no more than %d keys", maxSplits)
	}
	*keys = append(*keys, key)
	return nil
}

// Apply does what a statement has asked for, in one call of each kind.
func (p *Placer) Apply() (err error) {
	asked := p.asked
	p.asked = requests{}
	if asked.splits != nil || asked.unsplits != nil {
		err = p.env.Audited("split or unsplit", "", func() error { return p.cut(asked) })
	}
	if asked.regroupings != nil && err == nil {
		err = p.regroup(asked.regroupings)
	}
	return err
}

func (p *Placer) cut(asked requests) (err error) {
	if asked.splits != nil {
		slices.Sort(asked.splits)
		err = p.cluster.Split(p.env.Context(), slices.Compact(asked.splits))
	}
	if asked.unsplits != nil && err == nil {
		err = p.cluster.Unpin(p.env.Context(), asked.unsplits)
	}
	return err
}

// setHome takes a NULL bound for the end of the table on that side.
func (p *Placer) setHome(table *catalog.Table, index *catalog.Index, keys []base.Key, args []types.Value) error {
	span := base.Span{Start: cmp.Or(keys[0], index.Span().Start), End: cmp.Or(keys[1], index.Span().End)}
	if index.Keys[0].Order.Descending {
		return sqlerr.Unsupported("a home for a part of a descending index")
	} else if span.Empty() {
		return sqlerr.New(sqlerr.InvalidParameterValue, "the first bound of a home must be below the second")
	} else if args[3].Str() == "" {
		return kv.ErrUnknownRegion
	}
	return p.env.Audited("set_home", table.Name+" in "+args[3].Str(), func() error {
		if index == table.Primary {
			return p.setHomeOfRows(table, span, args[3].Str())
		}
		return p.cluster.SetHome(p.env.Context(), span, args[3].Str())
	})
}

func nodeRows(env *types.Env, emit func([]types.Value) error) error {
	for _, n := range placerOf(env).cluster.Nodes() {
		err := emit([]types.Value{types.NewInt(int64(n.ID)), types.NewString(n.Region), types.NewString(n.Address),
			types.NewString(n.SQLAddress), types.NewBool(n.Live), types.NewInt(int64(n.Replicas)), types.NewInt(int64(n.Leases))})
		if err != nil {
			return err
		}
	}
	return nil
}
