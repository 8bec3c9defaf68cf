package placing

import (
	"sort"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// This file is pg_relation_size and its relatives. Only ranges are measured, so the size of a range is divided equally
// among the tables and indexes that have keys in it. That makes no trip and reads no row.

func init() {
	rows := func(s sizes, t *catalog.Table) int64 { return s[t.ID] }
	builtin.Register(
		relationSize("pg_relation_size", rows),
		relationSize("pg_table_size", rows),
		relationSize("pg_indexes_size", sizes.ofIndexes),
		relationSize("pg_total_relation_size", sizes.total),
		sizeFunction("pg_database_size", types.Oid, func(env *types.Env, args []types.Value) (types.Value, error) {
			return placerOf(env).databaseSize(catalog.ID(args[0].Int())), nil
		}),
		sizeFunction("pg_database_size", types.Name, func(env *types.Env, args []types.Value) (types.Value, error) {
			p := placerOf(env)
			database := p.pin.Snapshot().Database(args[0].Str())
			if database == nil {
				return types.Null, sqlerr.New(sqlerr.InvalidCatalogName, "database %q does not exist", args[0].Str())
			}
			return p.databaseSize(database.ID), nil
		}),
	)
}

func sizeFunction(
	name string, arg *types.Type, eval func(*types.Env, []types.Value) (types.Value, error),
) builtin.Func {
	return builtin.Func{Name: name, Args: typesOf(arg), Result: types.Int8, Volatility: builtin.Stable, Eval: eval}
}

func relationSize(name string, measure func(sizes, *catalog.Table) int64) builtin.Func {
	return sizeFunction(name, types.RegClass, func(env *types.Env, args []types.Value) (types.Value, error) {
		p := placerOf(env)
		id := catalog.ID(args[0].Int())
		table := catalog.Get[*catalog.Table](p.pin.Snapshot(), id)
		if _, index := p.pin.Snapshot().Index(id); index != nil { // it counts as a table that has no indexes
			table = &catalog.Table{Meta: catalog.Meta{ID: id}}
		}
		if table == nil || p.env.Scope().IsElsewhere(id) {
			return types.Null, nil
		}
		return types.NewInt(measure(p.sizes(), table)), nil
	})
}

func (p *Placer) databaseSize(id catalog.ID) types.Value {
	if catalog.Get[*catalog.Database](p.pin.Snapshot(), id) == nil {
		return types.Null
	}
	snapshot := p.pin.Snapshot().Unnoted()
	var total int64
	for _, t := range StoredTables(snapshot) {
		if catalog.Get[*catalog.Schema](snapshot, t.Parent).Parent == id {
			total += p.sizes().total(t)
		}
	}
	return types.NewInt(total)
}

// sizes has the bytes of each table's rows and of each secondary index, in one replica.
type sizes map[catalog.ID]int64

func (s sizes) ofIndexes(t *catalog.Table) (total int64) {
	for _, index := range t.Indexes {
		total += s[index.ID]
	}
	return total
}

func (s sizes) total(t *catalog.Table) int64 { return s[t.ID] + s.ofIndexes(t) }

// sizes walks all ranges once for each statement, which may ask about thousands of tables.
func (p *Placer) sizes() sizes {
	if p.asked.sizes == nil {
		p.asked.sizes = divideSizes(StoredTables(p.pin.Snapshot().Unnoted()), p.cluster.Ranges())
	}
	return p.asked.sizes
}

func divideSizes(tables []*catalog.Table, ranges []kv.RangeStatus) sizes {
	sharers := make([][]catalog.ID, len(ranges))
	add := func(id catalog.ID, span base.Span) {
		first := sort.Search(len(ranges), func(i int) bool { return ranges[i].Span.End > span.Start })
		for i := first; i < len(ranges) && ranges[i].Span.Start < span.End; i++ {
			sharers[i] = append(sharers[i], id)
		}
	}
	for _, t := range tables {
		add(t.ID, t.Primary.Span())
		for _, index := range t.Indexes {
			add(index.ID, index.Span())
		}
	}
	divided := sizes{}
	for i, ids := range sharers {
		for _, id := range ids {
			divided[id] += ranges[i].Bytes / int64(len(ids))
		}
	}
	return divided
}
