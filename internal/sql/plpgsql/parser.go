package plpgsql

import (
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// Given is the variables that a body starts with. Its arguments come first, and are also called $1, $2 and so on.
type Given struct {
	Label     string // the routine's name
	Names     []string
	Arguments int
	Env       *types.Env // of the statement that waits for the body to be parsed; may be nil
}

func run(text string, given Given, body func(*parser)) (_ *Program, err error) {
	defer func() {
		if r := recover(); r != nil {
			f, ok := r.(failure)
			if !ok {
				panic(r)
			}
			err = f.err
		}
	}()
	p := &parser{Program: &Program{Conflict: Ambiguous}, text: text, label: given.Label, env: given.Env}
	for i, name := range given.Names {
		p.declare(name)
		if i < given.Arguments {
			p.sees = &Variable{Name: "$" + strconv.Itoa(i+1), Index: i, Earlier: p.sees}
		}
	}
	body(p)
	return p.Program, nil
}

// Parse parses a body in PL/pgSQL. Errors are *sqlerr.Error.
func Parse(text string, given Given) (*Program, error) {
	return run(text, given, func(p *parser) {
		for p.scan(); p.accept("#"); {
			refuse(!p.accept("variable_conflict"), "the option "+p.peek(0))
			p.Conflict = Conflict(p.expect(string(Ambiguous), string(UseColumn), string(UseVariable)))
		}
		p.Body = p.block(p.startLabel())
		p.accept(";")
		if p.peek(0) != "" {
			p.unexpected()
		}
	})
}

// ParseSQL parses a body in plain SQL, as a block that performs each statement.
func ParseSQL(text string, given Given) (*Program, error) {
	return run(text, given, func(p *parser) {
		statements, err := parse.For(p.env, text)
		check(err)
		p.Body = new(Block)
		p.Conflict = UseColumn
		for _, st := range statements {
			p.Body.Body = append(p.Body.Body, &Run{Source: Source{Query: p.query(st.Node)}, Perform: true})
		}
	})
}

func (p *parser) startLabel() (label string) {
	if p.accept("<<") {
		label = p.name()
		p.expect(">>")
	}
	return label
}

// enter opens a block or a loop, and returns the function that reads its closing label and closes it.
func (p *parser) enter(s Statement, label string) (leave func()) {
	sees := p.sees
	outer := p.label
	p.enclosing = append(p.enclosing, s)
	p.label = label
	return func() {
		if !p.is(";", "") && p.name() != label {
			fail(sqlerr.SyntaxError, "end label %q differs from the block's label", p.peek(-1))
		}
		p.enclosing = p.enclosing[:len(p.enclosing)-1]
		p.sees = sees
		p.label = outer
	}
}

func (p *parser) block(label string) *Block {
	b := &Block{Label: label}
	first := p.Variables
	leave := p.enter(b, label)
	for declaring := p.is("declare"); declaring && !p.is("begin"); {
		if !p.accept("declare") {
			p.declaration(b, first)
		}
	}
	p.expect("begin")
	b.Body = p.statements()
	if p.accept("exception") {
		b.State, b.Text = p.declare("sqlstate"), p.declare("sqlerrm")
		for b.Handlers == nil || p.is("when") {
			var h Handler
			for p.expect("when"); h.Codes == nil || p.accept("or"); {
				h.Codes = append(h.Codes, p.condition()...)
			}
			p.expect("then")
			h.Body = p.statements()
			b.Handlers = append(b.Handlers, h)
		}
	}
	p.expect("end")
	leave()
	return b
}

func (p *parser) declaration(b *Block, first int) {
	name := p.name()
	if v := p.lookup("", name); v != nil && v.Index >= first {
		fail(sqlerr.SyntaxError, "duplicate declaration at or near %q", name)
	}
	if p.is("cursor", "scroll", "no") {
		p.cursorDeclaration(b, name)
		return
	}
	if p.accept("alias") {
		p.expect("for")
		names := p.dottedName()
		refuse(names[0] == "$0", "ALIAS FOR $0")
		original := p.resolve(names)
		if original == nil {
			fail(sqlerr.UndefinedObject, "variable %q does not exist", names[0])
		}
		alias := *original.Variable
		alias.Name = name
		alias.Label = p.label
		alias.Earlier = p.sees
		p.sees = &alias
		p.expect(";")
		return
	}
	var d Declaration
	constant := p.accept("constant")
	if ends := []string{"not", "default", ":=", "=", "collate"}; p.find("%") < p.find(ends...) {
		names := p.dottedName()
		p.expect("%")
		d.Type = (&pg.TypeName{PctType: p.expect("type", "rowtype") == "type", Location: -1})
		if d.Type.PctType {
			d.Like = p.resolve(names)
		}
		for _, name := range names {
			d.Type.Names = append(d.Type.Names, pg.MakeStrNode(name))
		}
	} else {
		d.Type = p.variableType(ends...)
	}
	refuse(p.is("collate"), "COLLATE")
	notNull := p.accept("not") && p.expect("null") != ""
	if p.accept("default", ":=", "=") {
		d.Value = p.expression()
	} else if notNull {
		fail(sqlerr.NullValueNotAllowed, "variable %q must have a default value, since it's declared NOT NULL", name)
	}
	p.expect(";")
	d.Variable = p.declare(name)
	d.Constant = constant
	d.NotNull = notNull
	b.Declarations = append(b.Declarations, d)
}

// variableType reads the name of a type, up to one of some words.
func (p *parser) variableType(until ...string) *pg.TypeName {
	name := firstValue(p.sql("SELECT CAST(NULL AS " + p.until(until...) + ")")).GetTypeCast().GetTypeName()
	if name == nil {
		p.unexpected()
	}
	return name
}

// maxDepth bounds the nesting of statements, and with it the recursion of whatever walks them.
const maxDepth = 100

func (p *parser) statements() (list []Statement) {
	p.depth++
	if p.depth > maxDepth {
		fail(sqlerr.StatementTooComplex, "statements are nested more than %d deep", maxDepth)
	}
	for !p.is("end", "exception", "else", "elsif", "elseif", "when") {
		if p.accept("get") {
			list = append(list, p.diagnostics()...)
		} else if !p.accept("null") {
			list = append(list, p.statement())
		}
		p.expect(";")
	}
	p.depth--
	return list
}

func (p *parser) statement() Statement {
	label := p.startLabel()
	switch next := p.peek(1); {
	case p.is("declare", "begin"):
		return p.block(label)
	case p.is("loop", "while", "for", "foreach"):
		return p.loop(label)
	case label != "":
		p.unexpected()
	case next == ":=" || next == "=" || next == "." || next == "[":
		return p.assignment()
	case p.accept("if"):
		return p.branches(new(Case), "if", "elsif", "elseif")
	case p.accept("case"):
		return p.caseStatement()
	case p.is("exit", "continue"):
		return p.exit()
	case p.accept("return"):
		p.Returns = append(p.Returns, p.returnStatement())
		return p.Returns[len(p.Returns)-1]
	case p.accept("raise"):
		return p.raise()
	case p.accept("assert"):
		return p.assert()
	case p.accept("perform"):
		return &Run{Source: Source{Query: p.expression()}, Perform: true}
	case p.accept("execute"):
		return p.execute()
	case p.accept("open"):
		return p.open()
	case p.is("fetch", "move"):
		return p.fetch(p.expect("fetch", "move") == "move")
	case p.accept("close"):
		return &Close{Cursor: p.cursorVariable()}
	case p.is("commit", "rollback"):
		return p.endTransaction()
	}
	return p.sqlStatement()
}

func (p *parser) assignment() *Assign {
	s := &Assign{Target: p.target()}
	if p.accept("[") {
		refuse(p.find(":") < p.find("]"), "assigning to a slice")
		s.Target.Subscript = p.expression("]")
		p.expect("]")
		refuse(p.is("[", "."), "assigning to a part of an element")
	}
	p.expect(":=", "=")
	s.Value = p.expression()
	return s
}

// branches reads an IF or a CASE from its first condition on.
func (p *parser) branches(s *Case, keyword string, more ...string) *Case {
	for s.Branches == nil || p.accept(more...) {
		text := p.until("then")
		if s.Subject != nil {
			text = strconv.Quote(s.Subject.Target.Name) + " IN (" + text + ")"
		}
		when := p.query(p.sql("SELECT " + text))
		p.expect("then")
		s.Branches = append(s.Branches, Branch{when, p.statements()})
	}
	if p.accept("else") {
		s.Branches = append(s.Branches, Branch{nil, p.statements()})
	}
	p.expect("end")
	p.expect(keyword)
	return s
}

func (p *parser) caseStatement() *Case {
	s := &Case{MustMatch: true}
	sees := p.sees
	if !p.is("when") {
		s.Subject = &Assign{Value: p.expression("when")}
		s.Subject.Target.Variable = p.declare("the subject of CASE")
	}
	p.expect("when")
	p.branches(s, "case", "when")
	p.sees = sees
	return s
}

func (p *parser) loop(label string) *Loop {
	s := &Loop{Label: label}
	leave := p.enter(s, label)
	switch {
	case p.accept("while"):
		s.While = p.expression("loop")
	case p.accept("foreach"):
		s.Targets = p.targets()
		refuse(p.is("slice"), "FOREACH with SLICE")
		p.expect("in")
		p.expect("array")
		s.Array = p.expression("loop")
	case !p.accept("for"):
	case p.atCursorLoop():
		name := p.name()
		p.expect("in")
		s.Cursor = p.open()
		s.Targets = []Target{{Variable: p.declare(name)}}
	case p.find("..") < p.find("loop"):
		name := p.name()
		p.expect("in")
		s.Reverse, s.From = p.accept("reverse"), p.expression("..")
		p.expect("..")
		s.To = p.expression("by", "loop")
		if p.accept("by") {
			s.By = p.expression("loop")
		}
		s.Targets = []Target{{Variable: p.declare(name)}}
	default:
		s.Targets = p.targets()
		p.expect("in")
		s.Rows = p.source("loop")
	}
	p.expect("loop")
	s.Body = p.statements()
	p.expect("end")
	p.expect("loop")
	leave()
	return s
}

func (p *parser) source(until string) *Source {
	if !p.accept("execute") {
		return &Source{Query: p.query(p.sql(p.until(until)))}
	}
	return &Source{Text: p.expression("using", until), Using: p.using(until)}
}

func (p *parser) using(until string) (list []*Query) {
	for more := p.accept("using"); more; more = p.accept(",") {
		list = append(list, p.expression(",", until))
	}
	return list
}

func (p *parser) exit() *Exit {
	s := &Exit{Continue: p.expect("exit", "continue") == "continue"}
	label := ""
	if !p.is("when", ";") {
		label = p.name()
	}
	for _, around := range p.enclosing {
		loop, _ := around.(*Loop)
		block, _ := around.(*Block)
		if loop != nil && (label == "" || loop.Label == label) || block != nil && label != "" && block.Label == label && !s.Continue {
			s.To = around
		}
	}
	if s.To == nil {
		fail(sqlerr.SyntaxError, "EXIT or CONTINUE has no loop or label to go to")
	}
	if p.accept("when") {
		s.When = p.expression()
	}
	return s
}

func (p *parser) returnStatement() *Return {
	if p.accept("query") {
		return &Return{Rows: p.source(";"), More: true}
	}
	s := &Return{More: p.accept("next")}
	if !p.is(";") {
		s.Value = p.expression()
	}
	return s
}

func (p *parser) into(s *Run) {
	if p.accept("into") {
		s.Strict, s.Into = p.accept("strict"), p.targets()
	}
}

func (p *parser) execute() *Run {
	s := &Run{Source: Source{Text: p.expression("into", "using")}}
	p.into(s)
	s.Using = p.using("into")
	p.into(s)
	return s
}

// sqlStatement reads SQL, less the INTO that names variables.
func (p *parser) sqlStatement() *Run {
	s, start, end := new(Run), p.at, p.find()
	text := p.between(start, end)
	for ; p.at < end; p.at++ {
		if from := p.at; p.is("into") && p.peek(-1) != "insert" && p.peek(-1) != "merge" {
			p.into(s)
			text = p.between(start, from) + " " + p.between(p.at, end)
			break
		}
	}
	p.at = end
	s.Query = p.query(p.sql(text))
	return s
}

var (
	currentItems = []string{"row_count"}
	stackedItems = []string{"returned_sqlstate", "message_text", "pg_exception_detail", "pg_exception_hint", "constraint_name", "table_name", "column_name", "schema_name", "pg_exception_context"}
)

func (p *parser) diagnostics() (list []Statement) {
	items := currentItems
	if !p.accept("current") && p.accept("stacked") {
		items = stackedItems
	}
	for p.expect("diagnostics"); list == nil || p.accept(","); {
		s := &Diagnose{Target: p.target()}
		p.expect("=", ":=")
		s.Item = p.name()
		refuse(!slices.Contains(items, s.Item), "the diagnostics item "+s.Item+" here")
		list = append(list, s)
	}
	return list
}
