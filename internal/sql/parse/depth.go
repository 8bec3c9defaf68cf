package parse

import (
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/sqlerr"
)

// maxDepth bounds the levels of a tree. A sum of 30,000 terms overflows a C stack of 8 MiB, and a
// thread gets only 2 MiB when the stack limit is "unlimited"; this leaves a margin on both.
const maxDepth = 2000

// maxRepacked bounds a statement's depth times its tokens. The parser measures each part of a tree again for each
// level above it, and nothing can stop it meanwhile.
const maxRepacked = 1 << 28

func tooDeep() error {
	e := sqlerr.New(sqlerr.StatementTooComplex, "stack depth limit exceeded")
	e.Hint = "Use fewer nested or chained operations in one statement. Lists, as in IN (...) and VALUES, may be long."
	return e
}

// A group is the text between two brackets, or between CASE and END. Commas (WHEN, in a CASE) divide it
// into items, which are siblings in the tree: a group is as deep as its deepest item. An item is at most
// as deep as its number of operators and keywords, plus its deepest group.
//
// AND and OR divide it too, since they bind last, and the parser makes one flat list of a run of either.
type group struct {
	isCase       bool
	links, inner int // of the current item
	betweens     int // in the current item, whose AND is yet to come
	deepest      int // of the items before it
	connectives  int // the levels that AND and OR add above the items
	joins        int // which chain across the conditions of ON
}

func (g *group) endItem() {
	g.deepest = max(g.deepest, g.links+g.inner)
	g.links = 0
	g.inner = 0
	g.betweens = 0
}

// connect notes an AND or an OR.
func (g *group) connect() {
	if g.betweens > 0 {
		g.betweens--
		g.links++
		return
	}
	g.connectives = 2
	g.endItem()
}

// end returns the group's depth.
func (g *group) end() int {
	g.endItem()
	return g.deepest + g.connectives + g.joins
}

// gauge computes an upper bound on the depth of one statement, a token at a time.
type gauge struct {
	open []group // never empty: the first is the statement itself
	// setOps are counted apart because they chain across commas: SELECT 1, 2 UNION SELECT 3, 4 UNION ...
	setOps int
}

func (g *gauge) top() *group { return &g.open[len(g.open)-1] }

func (g *gauge) closeGroup() {
	depth := g.top().end() + 1
	g.open = g.open[:len(g.open)-1]
	g.top().inner = max(g.top().inner, depth)
}

func (g *gauge) add(t *pg_query.ScanToken) {
	switch t.Token {
	case pg_query.Token_ASCII_40, pg_query.Token_ASCII_91, pg_query.Token_CASE: // ( [
		g.open = append(g.open, group{isCase: t.Token == pg_query.Token_CASE})
	case pg_query.Token_ASCII_41, pg_query.Token_ASCII_93: // ) ]
		for g.top().isCase { // that CASE was a column label
			g.closeGroup()
		}
		if len(g.open) > 1 {
			g.closeGroup()
		}
	case pg_query.Token_END_P:
		if g.top().isCase {
			g.closeGroup()
		}
	case pg_query.Token_WHEN:
		if g.top().isCase {
			g.top().endItem()
		}
	case pg_query.Token_ASCII_44: // ,
		g.top().endItem()
	case pg_query.Token_AND, pg_query.Token_OR:
		g.top().connect()
	case pg_query.Token_BETWEEN:
		g.top().betweens++
		g.top().links++
	case pg_query.Token_JOIN:
		g.top().joins++
	case pg_query.Token_UNION, pg_query.Token_INTERSECT, pg_query.Token_EXCEPT:
		g.setOps++
	case pg_query.Token_IDENT, pg_query.Token_ICONST, pg_query.Token_FCONST, pg_query.Token_SCONST,
		pg_query.Token_PARAM, pg_query.Token_ASCII_46:
	default:
		g.top().links++
	}
}

func (g *gauge) depth() int {
	for len(g.open) > 1 {
		g.closeGroup()
	}
	return g.top().end() + g.setOps
}

// checkDepth refuses text whose tree might be deeper than maxDepth.
func checkDepth(sql string) error {
	if len(sql) <= maxDepth { // a level takes at least a byte
		return nil
	}
	scanned, err := pg_query.Scan(sql)
	if err != nil {
		return syntaxError(err)
	}
	g := gauge{open: make([]group, 1)}
	afterDot := false
	start := 0
	isTooDeep := func(end int) bool {
		depth := g.depth()
		return depth > maxDepth || depth*(end-start) > maxRepacked
	}
	for i, t := range scanned.Tokens {
		switch {
		case t.Token == pg_query.Token_SQL_COMMENT || t.Token == pg_query.Token_C_COMMENT:
			continue
		case afterDot && t.KeywordKind != pg_query.KeywordKind_NO_KEYWORD: // a name, as in t.end
		case t.Token == pg_query.Token_ASCII_59 && len(g.open) == 1: // ;
			if isTooDeep(i) {
				return tooDeep()
			}
			start = i
			g.open[0] = group{}
			g.setOps = 0
		default:
			g.add(t)
		}
		afterDot = t.Token == pg_query.Token_ASCII_46
	}
	if isTooDeep(len(scanned.Tokens)) {
		return tooDeep()
	}
	return nil
}
