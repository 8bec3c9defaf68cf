package sqltest

import (
	"fmt"
	"slices"
	"strings"
)

// This file generates window frames, grouping sets, DISTINCT ON, and joins by name or to functions.

// analytic returns such a query, whose columns are c0, c1, ... of the given kinds.
func (g *Generator) analytic(kinds []kind, depth int) string {
	var from string
	var in scope
	switch g.random.IntN(6) {
	case 0, 1:
		from, in = g.framed()
	case 2:
		from, in = g.groupingSets(depth)
	case 3:
		from, in = g.distinctOn()
	case 4:
		from, in = g.joinByName()
	default:
		from, in = g.joinToFunction()
	}
	return "SELECT " + g.targets(kinds, in, 1) + " FROM " + from + g.pick("", " WHERE "+g.condition(in, 1))
}

// derived returns a subquery in FROM that has some columns and this tail.
func (g *Generator) derived(columns scope, tail string) (string, scope) {
	var targets []string
	var kinds []kind
	for i, c := range columns {
		targets = append(targets, fmt.Sprint(c.name, " AS c", i))
		kinds = append(kinds, c.kind)
	}
	alias := g.alias()
	return "(SELECT " + strings.Join(targets, ", ") + " FROM " + tail + ") " + alias, outputs(alias, kinds)
}

// These give a row a value that depends on the order of its peers, so their windows end with the table's key.
var orderedWindowFunctions = map[kind][]string{
	'i': {"row_number()", "ntile(3)", "lag({i})", "lead({i}, 2, 0)", "first_value({i})", "nth_value({i}, 2)",
		"sum({i}::int) FILTER (WHERE {b})", "count({s})"},
	'n': {"last_value({n})", "round(avg({n}), 2)", "sum({n})", "min({n})"},
	's': {"string_agg({s}, ',')", "lag({s}, 1, 'none')", "max({s})"},
	'b': {"bool_or({b})", "last_value({b})"},
	'd': {"first_value({d})", "min({d})"},
}

func (g *Generator) framed() (string, scope) {
	table, in := g.table()
	columns := slices.Clone(in[:3])
	for range 1 + g.random.IntN(3) {
		k := g.anyKind()
		order := g.pick("{c}", "{c} DESC", "{c} NULLS FIRST") + ", " + in[0].name + g.pick("", " DESC")
		call := g.pick(orderedWindowFunctions[k]...)
		frame := g.frame(g.pick("ROWS", "ROWS", "GROUPS"), "1", "2")
		if g.oneIn(2) {
			k, call = 'i', g.pick(windowFunctions...)
			order, frame = g.peerFrame(in)
		}
		call += " OVER (" + g.pick("", "PARTITION BY {b} ", "PARTITION BY "+in[2].name+" ") + "ORDER BY " + order + frame + ")"
		columns = append(columns, column{g.expand(call, g.anyKind(), in, 0), k})
	}
	return g.derived(columns, table+g.pick("", " WHERE "+g.condition(in, 1)))
}

// peerFrame returns an order with ties, and a frame that takes or leaves peers together.
func (g *Generator) peerFrame(in scope) (order, frame string) {
	k := kind(g.pick("i", "i", "n", "d")[0])
	order = g.leaf(k, in) + g.pick("", " DESC", " NULLS FIRST", " DESC NULLS LAST")
	if g.oneIn(3) {
		return order, g.frame("GROUPS", "0", "1", "2")
	}
	offsets := map[kind][]string{'i': {"0", "1", "3"}, 'n': {"0", "1.5", "2"}, 'd': {"'1 day'", "'1 month'"}}
	return order, g.frame("RANGE", offsets[k]...)
}

func (g *Generator) frame(unit string, offsets ...string) string {
	bounds := []string{"UNBOUNDED PRECEDING", "% PRECEDING", "CURRENT ROW", "% FOLLOWING", "UNBOUNDED FOLLOWING"}
	start := g.random.IntN(4)
	end := max(start, 1) + g.random.IntN(5-max(start, 1))
	bound := func(i int) string { return strings.Replace(bounds[i], "%", g.pick(offsets...), 1) }
	exclusion := g.pick("", "", " EXCLUDE CURRENT ROW", " EXCLUDE GROUP", " EXCLUDE TIES")
	return " " + unit + " BETWEEN " + bound(start) + " AND " + bound(end) + exclusion
}

func (g *Generator) groupingSets(depth int) (string, scope) {
	from, in := g.from(depth)
	var keys scope
	for _, i := range g.random.Perm(len(in))[:min(3, len(in))] {
		keys = append(keys, in[i])
	}
	x, y, z := keys[0].name, keys[1%len(keys)].name, keys[2%len(keys)].name
	sets := fmt.Sprintf(g.pick("ROLLUP (%s, %s, %s)", "CUBE (%s, %s), %s", "GROUPING SETS ((%s, %s), (%s), ())",
		"%s, ROLLUP ((%s, %s))", "GROUPING SETS (%s, ROLLUP (%s), %s)", "DISTINCT ROLLUP (%s, %s), ROLLUP (%[1]s, %[3]s)"),
		x, y, z)
	columns := append(keys, column{"GROUPING(" + x + ", " + z + ")", 'i'})
	for _, k := range []kind("ins") {
		columns = append(columns, column{g.expand(g.pick(aggregates[k]...), k, in, 0), k})
	}
	columns = append(columns, column{g.expand("string_agg({c}, ',' ORDER BY {c})", 's', nil, 0), 's'})
	having := g.pick("", " HAVING "+g.condition(columns, 0))
	return g.derived(columns, from+" GROUP BY "+sets+having)
}

func (g *Generator) distinctOn() (string, scope) {
	table, in := g.table()
	key := in[1+g.random.IntN(len(in)-1)].name
	order := " ORDER BY " + key + g.pick("", " DESC") + ", " + in[0].name + g.pick("", " DESC")
	text, own := g.derived(in, table+g.pick("", " WHERE "+g.condition(in, 1))+order+g.pick("", " LIMIT 3"))
	return strings.Replace(text, "SELECT", "SELECT DISTINCT ON ("+key+")", 1), own
}

func (g *Generator) joinByName() (string, scope) {
	from, in := g.table()
	key := tableColumns[g.random.IntN(len(tableColumns))]
	for range 1 + g.random.IntN(2) {
		right, own := g.table()
		from += g.pick(" JOIN ", " LEFT JOIN ", " RIGHT JOIN ", " FULL JOIN ") + right + " USING (" + key.name + ")"
		in = append(in, own...)
	}
	alias, _, _ := strings.Cut(in[len(in)-1].name, ".")
	columns := scope{key, {alias + "::text", 's'}, {alias + " IS NULL", 'b'}, in[0], in[len(in)-4], in[len(in)-6]}
	return g.derived(columns, from+g.pick("", " WHERE "+g.condition(append(in, key), 1)))
}

func (g *Generator) joinToFunction() (string, scope) {
	from, in := g.table()
	alias := g.alias()
	call := g.pick("generate_series(1, {i} % 3)", "unnest(ARRAY[{i}, {i}])",
		"unnest(ARRAY(SELECT id FROM t1 WHERE b = {i} ORDER BY 1))")
	right := g.expand(call, 0, in, 0) + " WITH ORDINALITY " + alias + " (c0, c1)"
	in = append(in, outputs(alias, []kind("ii"))...)
	return from + g.pick(" JOIN ", " LEFT JOIN ") + right + " ON " + g.pick("true", g.condition(in, 0)), in
}
