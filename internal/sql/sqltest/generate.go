package sqltest

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

// Generator makes random tables and statements that have exactly one right answer: no expression can
// fail, so the order of evaluation does not show, and rows are limited only under a total order.
type Generator struct {
	reports bool // see NewReportGenerator
	random  *rand.Rand
	aliases int
	wide    bool // see NewWideGenerator
	views   int  // how many of the views have been defined, and so may be read
	// While parameters is true, some literals become parameters. These are their types and values so far.
	parameters              bool
	paramTypes, paramValues []string

	history   bool     // see NewHistoryGenerator
	pending   []string // its next statements
	parameter string   // the name of an integer that they may use, if any
}

// NewGenerator returns a generator. The same seed gives the same statements.
func NewGenerator(seed uint64) *Generator { return &Generator{random: rand.New(rand.NewPCG(seed, 0))} }

// NewWideGenerator returns one that also makes partitions, views, routines, parameters, limits within limits, more kinds
// of write, and schema changes.
func NewWideGenerator(seed uint64) *Generator {
	g := NewGenerator(seed)
	g.wide = true
	return g
}

// A kind is a family of types that compare with one another. Its letter stands for an expression of that
// kind in the templates below: {i} integer, {n} numeric, {s} text, {b} boolean, {d} date.
type kind = byte

type column struct {
	name string
	kind kind
}

// scope is the columns that an expression may name.
type scope []column

var tableColumns = scope{{"id", 'i'}, {"a", 'i'}, {"b", 'i'}, {"n", 'n'}, {"s", 's'}, {"f", 'b'}, {"d", 'd'}}

// Tables are the names of the generated tables.
var Tables = []string{"t0", "t1", "t2"}

func (g *Generator) pick(choices ...string) string { return choices[g.random.IntN(len(choices))] }
func (g *Generator) oneIn(n int) bool              { return g.random.IntN(n) == 0 }
func (g *Generator) widely(n int) bool             { return g.wide && g.oneIn(n) }
func (g *Generator) anyKind() kind                 { return "iiinnssbd"[g.random.IntN(9)] }

// Setup returns statements that make the tables anew, with random keys, indexes and rows.
func (g *Generator) Setup() []string {
	if g.reports {
		return g.reportSetup()
	}
	if g.history {
		return g.historySetup()
	}
	g.views = 0
	var statements []string
	for _, t := range Tables {
		statements = append(statements, "DROP TABLE IF EXISTS "+t+" CASCADE")
		statements = append(statements, g.createTable(t)...)
		var rows []string
		for _, id := range g.random.Perm(20)[:3+g.random.IntN(14)] {
			rows = append(rows, fmt.Sprintf("(%d, %s, %d, %s, %s, %s, %s)", id-3, g.nullable('i'), g.random.IntN(4),
				g.nullable('n'), g.nullable('s'), g.nullable('b'), g.nullable('d')))
		}
		statements = append(statements, "INSERT INTO "+t+" VALUES "+strings.Join(rows, ", "))
		for range g.random.IntN(4) {
			statements = append(statements, g.createIndex(t))
		}
	}
	if g.wide {
		statements = append(statements, g.viewsAndRoutines()...)
	}
	return statements
}

var typeNames = map[kind]string{'i': "int", 'n': "numeric", 's': "text", 'b': "boolean", 'd': "date"}

func (g *Generator) nullable(k kind) string {
	if g.parameters && g.oneIn(2) {
		g.parameters = false
		g.paramValues = append(g.paramValues, g.nullable(k))
		g.parameters = true
		g.paramTypes = append(g.paramTypes, typeNames[k])
		return fmt.Sprint("$", len(g.paramValues))
	}
	if g.oneIn(8) {
		return "NULL::" + typeNames[k]
	}
	return g.literal(k)
}

func (g *Generator) literal(k kind) string {
	switch k {
	case 'i':
		return strings.Replace(fmt.Sprint(g.random.IntN(12)-2), "-", " -", 1)
	case 'n':
		return g.pick("0.00", "1.00", "2.50", " -1.25", "3.00", "7.75", "10.10", " -0.50")
	case 's':
		return g.pick("''", "'a'", "'ab'", "'abc'", "'B'", "'b%'", "' a '", "'é'", "'10'") + "::text"
	case 'b':
		return g.pick("true", "false")
	}
	return "date '" + g.pick("2024-02-28", "2024-02-29", "2024-03-01", "1999-12-31", "2030-01-15") + "'"
}

// Numeric results are rounded to two places, because 1.0 and 1.00 are equal but print differently, and
// either could be the one that DISTINCT, a GROUP BY or max keeps.
var templates = map[kind][]string{
	'i': {"({i} + {i})", "({i} - {i})", "({i} % 5 * {i})", "({i} / 2)", "({i} % 3)", "(- {i})", "abs({i})", "length({s})",
		"({d} - {d})", "({n})::int", "({b})::int", "strpos({s}, {s})", "({i})::bigint", "extract(month FROM {d})::int"},
	'n': {"({n} + {n})", "({n} - {i})", "round({n} * {n}, 2)", "round({n} / 3, 2)", "round({i}::numeric, 2)", "abs({n})", "round(floor({n}), 2)"},
	's': {"({s} || {s})", "upper({s})", "lower({s})", "substr({s}, 2)", "trim({s})", "({i})::text", "({n})::text", "({d})::text",
		"left({s}, 1)", "replace({s}, 'a', 'b')", "concat({s}, {i}, {b})"},
	'b': {"({b} AND {b})", "({b} AND {b})", "({b} OR {b})", "(NOT {b})", "({k} {cmp} {k})", "({k} {cmp} {k})", "({i} {cmp} {n})", "({k} IS NULL)",
		"({k} IS NOT NULL)", "({k} IS DISTINCT FROM {k})", "({k} BETWEEN {k} AND {k})", "({k} NOT BETWEEN {k} AND {k})", "({k} IN ({k}, {k}))",
		"({k} NOT IN ({k}, {k}))", "({k} {cmp} ANY (ARRAY[{k}, {k}]))", "({k} {cmp} ALL (ARRAY[{k}, {k}]))", "({s} LIKE 'a%')", "({s} ILIKE '_b%')",
		"({b} IS NOT TRUE)", "(({i}, {k}) {cmp} ({i}, {k}))"},
	'd': {"({d} + ({i} % 40)::int)", "({d} + interval '1 month')::date", "date_trunc('month', {d}::timestamp)::date"},
}

var anyKindTemplates = []string{"coalesce({k}, {k})", "nullif({k}, {k})", "greatest({k}, {k})", "least({k}, {k})",
	"CASE WHEN {b} THEN {k} ELSE {k} END", "CASE {i} WHEN {i} THEN {k} WHEN {i} THEN {k} END"}

// expand fills a template's holes. All of its {k} are of the kind k.
func (g *Generator) expand(template string, k kind, in scope, depth int) string {
	var text strings.Builder
	for {
		before, rest, found := strings.Cut(template, "{")
		text.WriteString(before)
		if !found {
			return text.String()
		}
		var hole string
		hole, template, _ = strings.Cut(rest, "}")
		switch hole {
		case "cmp":
			text.WriteString(g.pick("=", "=", "<>", "<", "<=", ">", ">="))
		case "k":
			text.WriteString(g.expr(k, in, depth))
		case "c":
			text.WriteString(g.leaf(k, in))
		case "l":
			text.WriteString(g.nullable(k))
		default:
			text.WriteString(g.expr(hole[0], in, depth))
		}
	}
}

func (g *Generator) leaf(k kind, in scope) string {
	for _, i := range g.random.Perm(len(in)) {
		if in[i].kind == k {
			return in[i].name
		}
	}
	return g.literal(k)
}

func (g *Generator) expr(k kind, in scope, depth int) string {
	switch {
	case depth <= 0 && g.oneIn(4):
		return "(" + g.nullable(k) + ")"
	case depth <= 0 || g.oneIn(4):
		return g.leaf(k, in)
	case g.oneIn(10):
		return g.subquery(k, in, depth-1)
	case g.oneIn(5):
		return g.expand(g.pick(anyKindTemplates...), k, in, depth-1)
	}
	return g.expand(g.pick(templates[k]...), g.anyKind(), in, depth-1)
}

// condition favours the shapes that a planner turns into spans of an index, and into join keys.
func (g *Generator) condition(in scope, depth int) string {
	condition := g.expr('b', in, depth)
	if depth > 0 && g.widely(5) {
		condition = g.inSubquery(in)
	} else if g.widely(8) {
		condition = g.pick("", "NOT ") + g.leaf('b', in)
	} else if !g.oneIn(3) {
		condition = g.expand(g.pick("{c} {cmp} {l}", "{c} {cmp} {l}", "{l} {cmp} {c}", "{c} = {c}", "{c} IN ({l}, {l}, {l})",
			"{c} BETWEEN {l} AND {l}", "{c} IS NULL", "{c} = ANY (ARRAY[{l}, {l}])", "({c}, {c}) {cmp} ({l}, {l})"), g.anyKind(), in, 0)
	}
	if g.oneIn(3) {
		condition += g.pick(" AND ", " OR ") + g.condition(in, depth)
	}
	return condition
}

func (g *Generator) subquery(k kind, outer scope, depth int) string {
	from, own := g.table()
	both := append(own[:len(own):len(own)], outer...)
	tail := " FROM " + from + " WHERE " + g.condition(both, depth)
	if g.widely(6) {
		return g.limitedSubquery(k, outer, depth)
	} else if k != 'b' {
		return "(SELECT " + g.pick("min(", "max(") + g.leaf(k, own) + ")" + tail + ")"
	}
	if g.oneIn(2) {
		return "(" + g.pick("EXISTS", "NOT EXISTS") + " (SELECT 1" + tail + "))"
	}
	k = g.anyKind()
	return "(" + g.expr(k, outer, 0) + g.pick(" IN", " NOT IN", " > ANY", " <= ALL") + " (SELECT " + g.expr(k, both, depth) + tail + "))"
}
