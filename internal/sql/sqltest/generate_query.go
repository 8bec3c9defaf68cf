package sqltest

import (
	"fmt"
	"strings"
)

// Statement returns a query or, now and then, a write that returns the rows that it wrote.
func (g *Generator) Statement() string {
	if g.reports {
		return g.report()
	}
	g.aliases = 0
	if g.history {
		return g.historyStatement()
	} else if g.wide {
		return g.wideStatement()
	} else if g.oneIn(12) {
		return g.write()
	}
	return g.wholeQuery(g.kinds())
}

// wideStatement may also be a schema change. Or it is prepared, or the body of a function, and then has parameters.
func (g *Generator) wideStatement() string {
	if g.oneIn(40) {
		return g.schemaChange()
	}
	g.parameters = g.oneIn(3)
	g.paramTypes, g.paramValues = nil, nil
	defer func() { g.parameters = false }()
	if g.oneIn(4) {
		return g.prepared(g.wideWrite())
	}
	kinds := g.kinds()
	query := g.wholeQuery(kinds)
	if g.parameters && g.oneIn(2) {
		return g.inFunction(query, kinds)
	}
	return g.prepared(query)
}

func (g *Generator) wholeQuery(kinds []kind) string {
	if g.widely(8) {
		return g.with(kinds)
	} else if g.oneIn(10) {
		inner := g.kinds()
		body := g.query(inner, 1)
		return "WITH w AS (" + body + ") SELECT " + g.targets(kinds, outputs("w", inner), 1) + " FROM w"
	}
	query := g.query(kinds, 2)
	if g.oneIn(3) {
		query += g.orderAndLimit(len(kinds))
	}
	return query
}

func (g *Generator) kinds() []kind {
	kinds := make([]kind, 1+g.random.IntN(3))
	for i := range kinds {
		kinds[i] = g.anyKind()
	}
	return kinds
}

func (g *Generator) alias() string {
	g.aliases++
	return fmt.Sprint("r", g.aliases)
}

func qualified(alias string, columns scope) scope {
	var in scope
	for _, c := range columns {
		in = append(in, column{alias + "." + c.name, c.kind})
	}
	return in
}

// outputs names the columns of a query, as seen from outside it.
func outputs(alias string, kinds []kind) scope {
	var in scope
	for i, k := range kinds {
		in = append(in, column{fmt.Sprint(alias, ".c", i), k})
	}
	return in
}

func (g *Generator) table() (string, scope) {
	alias := g.alias()
	name := g.pick(Tables...)
	if g.views > 0 && g.oneIn(4) {
		name = fmt.Sprint("v", g.random.IntN(g.views))
	}
	return name + " " + alias, qualified(alias, tableColumns)
}

func (g *Generator) source(depth int) (string, scope) {
	if depth <= 0 || !g.oneIn(5) {
		return g.table()
	}
	alias := g.alias()
	if g.views == len(Tables) && g.oneIn(6) {
		return "rows_of(" + g.nullable('i') + ") " + alias, qualified(alias, tableColumns)
	}
	kinds := g.kinds()
	query := g.query(kinds, depth-1)
	if g.oneIn(3) {
		query += g.orderAndLimit(len(kinds))
	}
	return "(" + query + ") " + alias, outputs(alias, kinds)
}

func (g *Generator) from(depth int) (string, scope) {
	text, in := g.source(depth)
	for joins := 0; joins < 2 && g.oneIn(2); joins++ {
		if g.widely(4) {
			right, own := g.lateral(in)
			text += right
			in = append(in, own...)
			continue
		}
		right, own := g.source(depth)
		k := g.anyKind()
		join := g.pick(" JOIN ", " JOIN ", " LEFT JOIN ", " LEFT JOIN ", " RIGHT JOIN ", " FULL JOIN ", " CROSS JOIN ")
		equality := g.leaf(k, in) + " = " + g.leaf(k, own)
		in = append(in, own...)
		text += join + right
		switch {
		case join == " CROSS JOIN ":
		case g.oneIn(2):
			text += " ON " + equality
		case g.oneIn(2) || join == " FULL JOIN ":
			text += " ON " + equality + " AND (" + g.condition(in, 1) + ")"
		default:
			text += " ON " + g.condition(in, 1)
		}
	}
	if !g.oneIn(3) {
		text += " WHERE " + g.condition(in, depth)
	}
	return text, in
}

func (g *Generator) targets(kinds []kind, in scope, depth int) string {
	var targets []string
	for i, k := range kinds {
		targets = append(targets, fmt.Sprint(g.expr(k, in, g.random.IntN(depth+1)), " AS c", i))
	}
	return strings.Join(targets, ", ")
}

var aggregates = map[kind][]string{
	'i': {"count(*)", "count({s})", "count(DISTINCT {i})", "sum({i}::int)", "min({i})", "max({i})", "count(*) FILTER (WHERE {b})"},
	'n': {"sum({n})", "round(avg({n}), 2)", "round(avg({i}), 2)", "max({n})", "sum(DISTINCT {n})"},
	's': {"min({s})", "max({s})"},
	'b': {"bool_and({b})", "bool_or({b})"},
	'd': {"min({d})", "max({d})"},
}

// Each of these gives peers the same value, whichever of them comes first.
var windowFunctions = []string{"rank()", "dense_rank()", "count(*)", "sum({i}::int)", "max({i})", "count({s})"}

// query returns a query whose columns are c0, c1, ... of the given kinds.
func (g *Generator) query(kinds []kind, depth int) string {
	if depth > 0 && g.oneIn(8) {
		operator := g.pick("UNION", "UNION ALL", "INTERSECT", "INTERSECT ALL", "EXCEPT", "EXCEPT ALL")
		side := func() string {
			query := g.query(kinds, depth-1)
			if g.widely(2) {
				query += g.orderAndLimit(len(kinds))
			}
			return "(" + query + ")"
		}
		return side() + " " + operator + " " + side()
	}
	if depth > 0 && g.widely(4) {
		return g.analytic(kinds, depth-1)
	}
	from, in := g.from(depth)
	switch {
	case g.oneIn(4):
		from, in = g.group(from, in)
		return "SELECT " + g.targets(kinds, in, 0) + " FROM " + from
	case g.oneIn(6):
		frame := g.pick("", "", " RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING", " GROUPS BETWEEN 1 PRECEDING AND 1 FOLLOWING")
		call := g.pick(windowFunctions...) + " OVER (" + g.pick("", "PARTITION BY {b} ") + "ORDER BY {c}" + g.pick("", " DESC") + frame + ")"
		in = append(in[:min(2, len(in)):min(2, len(in))], column{g.expand(call, g.anyKind(), in, 0), 'i'})
		depth = 0
	}
	return "SELECT " + g.pick("", "", "", "DISTINCT ") + g.targets(kinds, in, depth) + " FROM " + from
}

// group adds GROUP BY and HAVING, and returns what may be selected then.
func (g *Generator) group(from string, in scope) (string, scope) {
	var grouped scope
	var keys []string
	for range g.random.IntN(3) {
		key := in[g.random.IntN(len(in))]
		grouped = append(grouped, key)
		keys = append(keys, key.name)
	}
	for _, k := range []kind("insbd") {
		grouped = append(grouped, column{g.expand(g.pick(aggregates[k]...), k, in, 0), k})
	}
	if len(keys) > 0 {
		from += " GROUP BY " + strings.Join(keys, ", ")
	}
	if g.oneIn(3) {
		from += " HAVING " + g.condition(grouped, 0)
	}
	return from, grouped
}

func (g *Generator) orderAndLimit(columns int) string {
	var keys []string
	for _, i := range g.random.Perm(columns) {
		keys = append(keys, fmt.Sprint(i+1, g.pick("", "", " DESC", " NULLS FIRST", " DESC NULLS LAST")))
	}
	return " ORDER BY " + strings.Join(keys, ", ") + g.pick("", " LIMIT 1", " LIMIT 3", " LIMIT 4 OFFSET 2")
}

func (g *Generator) write() string {
	table, in := g.table()
	where := " WHERE " + g.condition(in, 1)
	switch g.random.IntN(4) {
	case 0:
		return "DELETE FROM " + table + where + " AND id % 3 = 0 RETURNING *"
	case 1: // the new id is above all others, so no key is ever used twice
		name, _, _ := strings.Cut(table, " ")
		return "INSERT INTO " + name + g.expand(" SELECT coalesce(max(id), 0) + 1, {i}, 1, {n}, {s}, {b}, {d} FROM ", 0, nil, 0) + name + " RETURNING *"
	}
	set := g.pick("a = {i} % 10", "a = a + 1", "n = n + 0.25, f = {b}", "s = left({s}, 3)", "b = (b + 1) % 4", "d = {d}, a = NULL")
	return "UPDATE " + table + " SET " + g.expand(set, 0, in, 1) + where + " RETURNING *"
}

// Splits returns statements that put some tables in a group, if their keys allow it, and cut the tables into ranges.
// They are for Regionfast alone.
func (g *Generator) Splits() []string {
	if g.reports {
		return reportSplits
	}
	var statements []string
	for _, t := range Tables {
		statements = append(statements, fmt.Sprintf("SELECT regionfast.place_with('%s', '%s')", t, g.pick(Tables...)))
	}
	for _, t := range Tables {
		statements = append(statements, fmt.Sprintf("SELECT regionfast.split_at('%s', k) FROM generate_series(0, 16, %d) k", t, 1+g.random.IntN(6)))
	}
	return statements
}
