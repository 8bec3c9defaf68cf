package sqltest

import (
	"fmt"
	"slices"
	"strings"
)

// This file generates the shapes in which one part of a plan stops another early, or in which a subquery may serve as
// a key, and the writes.

// firstRows returns a query of a table's first few rows, which may read the columns of a query around it.
func (g *Generator) firstRows(kinds []kind, outer scope, depth int, limit string) string {
	from, own := g.table()
	both := slices.Concat(own, outer)
	where := g.pick("", " WHERE "+g.condition(both, depth), " WHERE "+g.leaf('i', own)+" = "+g.leaf('i', outer))
	if g.oneIn(4) {
		right, _ := g.lateral(own)
		from += right
		return "SELECT " + g.targets(kinds, own, 0) + " FROM " + from + " ORDER BY " + own[0].name + limit
	}
	return "SELECT " + g.targets(kinds, own, 0) + " FROM " + from + where + " ORDER BY " + own[0].name + g.pick("", " DESC") + limit
}

// lateral returns a join to such a query.
func (g *Generator) lateral(left scope) (string, scope) {
	alias := g.alias()
	kinds := g.kinds()
	query := g.firstRows(kinds, left, 0, g.pick(" LIMIT 1", " LIMIT 1", " LIMIT 2", " LIMIT 1 OFFSET 1"))
	return g.pick(" JOIN", " LEFT JOIN") + " LATERAL (" + query + ") " + alias + " ON true", outputs(alias, kinds)
}

func (g *Generator) limitedSubquery(k kind, outer scope, depth int) string {
	switch {
	case k == 'b' && g.oneIn(2):
		return "(EXISTS (" + g.query(g.kinds(), depth) + "))"
	case k == 'i' && g.oneIn(2): // it takes no order to count them
		return fmt.Sprintf("(SELECT count(*) FROM ((%s) LIMIT %d) %s)", g.query(g.kinds(), depth), 1+g.random.IntN(3), g.alias())
	}
	return "(" + g.firstRows([]kind{k}, outer, depth, " LIMIT 1") + ")"
}

// inSubquery returns a condition that an index may serve with the values of a subquery.
func (g *Generator) inSubquery(in scope) string {
	k := g.anyKind()
	key := g.leaf(k, in)
	if len(in) > 0 && in[0].kind == 'i' && !g.oneIn(3) {
		k, key = 'i', in[0].name
	}
	query := g.firstRows([]kind{k}, nil, 0, g.pick("", " LIMIT 1", " LIMIT 4"))
	if g.oneIn(6) {
		query = g.expand("VALUES ({l}), ({l})", k, nil, 0)
	}
	return "(" + key + g.pick(" IN", " IN", " = ANY", " NOT IN") + " (" + query + "))"
}

// with returns a query that reads a WITH query once or twice.
func (g *Generator) with(kinds []kind) string {
	inner := g.kinds()
	head := "WITH w AS " + g.pick("", "MATERIALIZED ") + "(" + g.query(inner, 1) + ")"
	if g.oneIn(3) {
		inner = []kind{'i'}
		head = "WITH RECURSIVE w AS ((" + g.firstRows(inner, nil, 0, " LIMIT 2") + ") UNION" + g.pick("", " ALL") +
			" SELECT c0 + 3 FROM w WHERE c0 < 9)"
		head = strings.Replace(head, " AS c0", "::bigint AS c0", 1)
	}
	in := outputs("w", inner)
	from := "w"
	if g.oneIn(2) {
		from += g.pick(" JOIN", " LEFT JOIN") + " w x ON w.c0 " + g.pick("=", "<") + " x.c0"
		in = append(in, outputs("x", inner)...)
	}
	where := g.pick("", " WHERE "+g.condition(in, 1), " WHERE EXISTS (SELECT FROM w y WHERE y.c0 > w.c0)")
	return head + " SELECT " + g.targets(kinds, in, 1) + " FROM " + from + where + g.pick("", g.orderAndLimit(len(kinds)))
}

func (g *Generator) wideWrite() string {
	table, in := g.table()
	name, alias, _ := strings.Cut(table, " ")
	where := " WHERE " + g.condition(in, 1)
	if g.oneIn(2) {
		where = " WHERE " + g.inSubquery(in) + g.pick("", " AND "+g.condition(in, 1))
	}
	other, others := g.table()
	joined := other + " WHERE " + in[0].name + " = " + g.leaf('i', others) + " AND (" + g.condition(slices.Concat(in, others), 1) + ")"
	returning := " RETURNING " + alias + ".*"
	switch g.random.IntN(10) {
	case 0:
		return "DELETE FROM " + table + g.pick(where, " USING "+joined) + " AND " + in[0].name + " % 3 = 0" + returning
	case 1: // the new id is above all others, so no key is ever used twice
		name = g.pick(Tables...)
		values := g.expand(" SELECT coalesce(max(id), 0) + 1, {i}, 1, {n}, {s}, {b}, {d} FROM ", 0, nil, 0)
		return "INSERT INTO " + name + values + name + " RETURNING *"
	case 2:
		return "UPDATE " + table + " SET " + g.assignments(name, in) + " FROM " + joined + returning
	case 3:
		name = g.pick(Tables...)
		return fmt.Sprintf("INSERT INTO %s AS %s SELECT * FROM %s WHERE %s ON CONFLICT (id) DO UPDATE SET %s%s%s",
			name, alias, other, g.condition(others, 1), g.assignments(name, in), g.pick("", where), returning)
	case 4:
		name = g.pick(Tables...)
		return fmt.Sprintf("MERGE INTO %s %s USING %s ON %s = %s WHEN MATCHED AND (%s) THEN UPDATE SET %s; TABLE %[1]s",
			name, alias, other, in[0].name, others[0].name, g.condition(others, 1), g.assignments(name, slices.Concat(in, others)))
	case 5:
		update := "UPDATE " + table + " SET " + g.assignments(name, in) + where + returning
		return "WITH w AS (" + update + ") SELECT * FROM w JOIN " + name + " x USING (id) ORDER BY id LIMIT 2"
	}
	return "UPDATE " + table + " SET " + g.assignments(name, in) + where + returning
}

// assignments returns a SET list for a table or a view, whose row comes first in the scope.
func (g *Generator) assignments(name string, in scope) string {
	a, b, n := in[1].name, in[2].name, in[3].name
	choices := []string{"a = {i} % 10", "a = " + a + " + 1", "n = " + n + " + 0.25", "s = left({s}, 3)", "b = (" + b + " + 1) % 4",
		"a = CASE WHEN " + in[5].name + " THEN 1 ELSE 2 END", "a = " + a + " - 1, s = 'z'"}
	if name[0] == 't' {
		choices = append(choices, "n = "+n+" + 0.25, f = {b}", "d = {d}, a = NULL")
	}
	if g.oneIn(8) {
		return "(a, s) = (" + g.firstRows([]kind("is"), in, 0, " LIMIT 1") + ")"
	}
	return g.expand(g.pick(choices...), 0, in, 1)
}
