package plpgsql

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// This file reads tokens, names and pieces of SQL. Errors unwind by panic, up to Parse.

type token struct {
	word       string // in lower case, with any quotes; empty at the end
	start, end int
}

type parser struct {
	env *types.Env
	*Program
	text   string
	tokens []token
	at     int

	sees      *Variable
	label     string      // that new variables get
	enclosing []Statement // the blocks and loops
	depth     int
}

type failure struct{ err error }

func check(err error) {
	if err != nil {
		panic(failure{err})
	}
}

func fail(code sqlerr.Code, format string, args ...any) { check(sqlerr.New(code, format, args...)) }

func refuse(used bool, feature string) {
	if used {
		check(sqlerr.Unsupported("%s in PL/pgSQL", feature))
	}
}

func (p *parser) scan() {
	tokens, err := parse.Tokens(p.text)
	check(err)
	for _, t := range tokens {
		if t.Token != pg.Token_SQL_COMMENT && t.Token != pg.Token_C_COMMENT {
			p.tokens = append(p.tokens, token{strings.ToLower(p.text[t.Start:t.End]), int(t.Start), int(t.End)})
		}
	}
}

func (p *parser) token(i int) token {
	if i < 0 || i >= len(p.tokens) {
		return token{start: len(p.text), end: len(p.text)}
	}
	return p.tokens[i]
}

func (p *parser) peek(ahead int) string { return p.token(p.at + ahead).word }

func (p *parser) is(words ...string) bool { return slices.Contains(words, p.peek(0)) }

// accept passes over the next token, if it is one of these.
func (p *parser) accept(words ...string) bool {
	check(p.env.Interrupted())
	ok := p.is(words...)
	if ok {
		p.at++
	}
	return ok
}

func (p *parser) expect(words ...string) string {
	if !p.accept(words...) {
		p.unexpected()
	}
	return p.peek(-1)
}

func (p *parser) unexpected() {
	if t := p.token(p.at); t.word != "" {
		fail(sqlerr.SyntaxError, "syntax error at or near %q", p.text[t.start:t.end])
	}
	fail(sqlerr.SyntaxError, "syntax error at end of input")
}

// nameOf returns the name that a token is, or nothing. A parameter such as $1 counts as one.
func (p *parser) nameOf(t token) string {
	switch w := t.word; {
	case w == "" || strings.HasSuffix(w, "'") || w[0] == '$' && strings.HasSuffix(w, "$"):
	case w[0] == '"':
		names, _ := catalog.SplitNames(p.text[t.start:t.end], '.')
		return strings.Join(names, "")
	case w[0] >= 'a' && w[0] <= 'z' || w[0] == '_' || w[0] == '$' || w[0] >= 0x80:
		return w
	}
	return ""
}

func (p *parser) name() string {
	name := p.nameOf(p.token(p.at))
	if name == "" {
		p.unexpected()
	}
	p.at++
	return name
}

func (p *parser) atString() bool {
	return p.peek(0) != "" && p.nameOf(p.token(p.at)) == "" && strings.ContainsAny(p.peek(0), "'$")
}

func (p *parser) string() string {
	if !p.atString() {
		p.unexpected()
	}
	p.at++
	return firstValue(p.sql("SELECT " + p.between(p.at-1, p.at))).GetAConst().GetSval().GetSval()
}

func firstValue(n *pg.Node) *pg.Node {
	if list := n.GetSelectStmt().GetTargetList(); len(list) > 0 {
		return list[0].GetResTarget().Val
	}
	return nil
}

func (p *parser) between(from, to int) string {
	if from >= to {
		return ""
	}
	return p.text[p.token(from).start:p.token(to-1).end]
}

// find returns the position of the next of some words that is outside brackets, or of the statement's end.
func (p *parser) find(words ...string) int {
	depth := 0
	for i := p.at; ; i++ {
		switch w := p.token(i).word; {
		case w == "", depth == 0 && (w == ";" || slices.Contains(words, w)):
			return i
		case w == "(" || w == "[":
			depth++
		case w == ")" || w == "]":
			depth--
		}
	}
}

// until passes over the text before one of some words, and returns it.
func (p *parser) until(words ...string) string {
	from := p.at
	p.at = p.find(words...)
	if p.at == from {
		p.unexpected()
	}
	return p.between(from, p.at)
}

func (p *parser) sql(text string) *pg.Node {
	statements, err := parse.For(p.env, text)
	if e, ok := err.(*sqlerr.Error); ok {
		e.Position = 0 // which counts in another text than the client's
	}
	check(err)
	if len(statements) != 1 {
		p.unexpected()
	}
	return statements[0].Node
}

func (p *parser) query(n *pg.Node) *Query {
	p.Queries++
	q := &Query{Node: n, Index: p.Queries - 1, Sees: p.sees, Selects: n.GetSelectStmt().GetFromClause() != nil}
	parse.Each(n, func(*pg.SubLink) { q.Selects = true })
	return q
}

func (p *parser) expression(until ...string) *Query {
	return p.query(p.sql("SELECT " + p.until(until...)))
}

func (p *parser) declare(name string) *Variable {
	p.sees = &Variable{Name: name, Label: p.label, Index: p.Variables, Earlier: p.sees}
	p.Variables++
	return p.sees
}

// lookup returns the variable in sight that has a name and, unless that is empty, a label.
func (p *parser) lookup(label, name string) *Variable {
	v := p.sees
	for v != nil && (v.Name != name || label != "" && v.Label != label) {
		v = v.Earlier
	}
	return v
}

// resolve reads [label.]variable[.field], and returns nil if that names no variable.
func (p *parser) resolve(names []string) *Target {
	v := p.lookup("", names[0])
	if len(names) > 1 && p.lookup(names[0], names[1]) != nil {
		v = p.lookup(names[0], names[1])
		names = names[1:]
	}
	if v == nil {
		return nil
	}
	refuse(len(names) > 2, "assigning to a field of a field")
	return &Target{Variable: v, Field: strings.Join(names[1:], "")}
}

func (p *parser) dottedName() []string {
	names := []string{p.name()}
	for p.accept(".") {
		names = append(names, p.name())
	}
	return names
}

func (p *parser) target() Target {
	names := p.dottedName()
	t := p.resolve(names)
	if t == nil {
		fail(sqlerr.SyntaxError, "%q is not a known variable", strings.Join(names, "."))
	} else if t.Constant {
		fail(sqlerr.ErrorInAssignment, "variable %q is declared CONSTANT", t.Name)
	}
	return *t
}

func (p *parser) targets() []Target {
	list := []Target{p.target()}
	for p.accept(",") {
		list = append(list, p.target())
	}
	return list
}
