package jsonpath

import (
	"regexp"
	"slices"
	"strings"

	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types/decimal"
	"regionfast/internal/sql/types/jsontext"
)

// maxTokens bounds the depth of a path, and so the stack that parsing, printing and evaluating it take.
const maxTokens = 1000

const word = `[^\s?%$.\[\]{}()|&!=<>@#,*:+/"\\-]`

// token matches a string, a number, a word or a variable, a sign of two characters, or any one character.
var token = regexp.MustCompile(`^(?s:\$?"(?:[^"\\]|\\.)*"|(?:\d+\.?\d*|\.\d+)(?:[eE][-+]?\d+)?` + word + `*|\$?` + word +
	`+|[=!<>]=|<>|&&|\|\||\*\*|.)`)

var isWord = regexp.MustCompile(`^` + word + `+$`).MatchString

type parser struct {
	tokens              []string
	filters, subscripts int // that are open
	err                 error
}

// Parse reads a path.
func Parse(text string) (*Path, error) {
	p := new(parser)
	for text = strings.TrimSpace(text); text != ""; text = strings.TrimSpace(text) {
		if len(p.tokens) == maxTokens {
			return nil, sqlerr.New(sqlerr.StatementTooComplex, "a JSON path may have at most %d parts", maxTokens)
		}
		p.tokens = append(p.tokens, token.FindString(text))
		text = text[len(p.tokens[len(p.tokens)-1]):]
	}
	if p.tokens == nil {
		return nil, sqlerr.New(sqlerr.InvalidTextRepresentation, "invalid input syntax for type jsonpath")
	}
	path := &Path{strict: p.accept("strict", "lax") == "strict"}
	path.root = p.or()
	p.require(len(p.tokens) == 0)
	return path, p.err
}

// fail notes the first error, and drops the rest of the input so that every loop ends.
func (p *parser) fail(err error) {
	if p.err == nil {
		p.err = err
	}
	p.tokens = nil
}

func (p *parser) require(ok bool) {
	if !ok {
		p.fail(sqlerr.New(sqlerr.SyntaxError, "syntax error in jsonpath input"))
	}
}

func (p *parser) next() string {
	p.require(len(p.tokens) > 0)
	if p.err != nil {
		return "?"
	}
	first := p.tokens[0]
	p.tokens = p.tokens[1:]
	return first
}

// accept takes the next token if it is one of some, and returns it in lower case. Otherwise it returns "".
func (p *parser) accept(choices ...string) string {
	if len(p.tokens) == 0 || !slices.Contains(choices, strings.ToLower(p.tokens[0])) {
		return ""
	}
	return strings.ToLower(p.next())
}

func (p *parser) expect(token string) { p.require(p.accept(token) != "") }

// operation returns a node whose arguments must all be predicates, or else must none be.
func (p *parser) operation(k kind, text string, ofPredicates bool, args ...*node) *node {
	for _, arg := range args {
		p.require(arg == nil || arg.isPredicate() == ofPredicates)
	}
	return &node{kind: k, text: text, args: args}
}

// chain reads operands that some operators join from the left.
func (p *parser) chain(k kind, operand func() *node, operators ...string) *node {
	n := operand()
	for operator := p.accept(operators...); operator != ""; operator = p.accept(operators...) {
		n = p.operation(k, operator, k == connective, n, operand())
	}
	return n
}

func (p *parser) or() *node      { return p.chain(connective, p.and, "||") }
func (p *parser) and() *node     { return p.chain(connective, p.test, "&&") }
func (p *parser) sum() *node     { return p.chain(arithmetic, p.product, "+", "-") }
func (p *parser) product() *node { return p.chain(arithmetic, p.signed, "*", "/", "%") }

func (p *parser) test() *node {
	if p.accept("!") != "" {
		return p.operation(negation, "", true, p.primary())
	}
	left := p.sum()
	switch operator := p.accept("==", "!=", "<>", "<", "<=", ">", ">=", "starts", "like_regex", "is"); operator {
	case "":
		return left
	case "is":
		p.expect("unknown")
		return p.operation(isUnknown, "", true, left)
	case "starts":
		p.expect("with")
		start := p.primary()
		p.require(start.kind == variable || start.kind == literal && jsontext.KindOf(start.text) == jsontext.String)
		return p.operation(comparison, "starts with", false, left, start)
	case "like_regex":
		n := p.operation(likeRegex, p.unquote(p.next()), false, left)
		if p.accept("flag") != "" {
			n.flags = p.unquote(p.next())
		}
		if n.flags != "" && n.flags != "i" {
			p.fail(sqlerr.Unsupported("like_regex with a flag other than i"))
		}
		return n
	default:
		return p.operation(comparison, strings.Replace(operator, "<>", "!=", 1), false, left, p.sum())
	}
}

func (p *parser) signed() *node {
	operator := p.accept("+", "-")
	if operator == "" {
		return p.accessors(p.primary())
	}
	operand := p.signed()
	if operand.kind != literal || jsontext.KindOf(operand.text) != jsontext.Number {
		return p.operation(sign, operator, false, operand)
	}
	if operator == "-" {
		operand.text = numberText(decimal.Neg(jsontext.NumberOf(operand.text)))
	}
	return operand
}

func (p *parser) unquote(token string) string {
	p.require(token[0] == '"' && len(token) > 1)
	if p.err == nil && jsontext.Validate(token) != nil {
		p.fail(sqlerr.Unsupported("a string in a JSON path that is not one of JSON"))
	}
	if p.err == nil {
		p.err = jsontext.CheckEscapes(token)
	}
	if p.err != nil {
		return ""
	}
	return jsontext.Unquote(token)
}

func (p *parser) primary() *node {
	switch first := p.next(); {
	case first == "(":
		defer p.expect(")")
		return p.or()
	case strings.EqualFold(first, "exists"):
		p.expect("(")
		defer p.expect(")")
		return p.operation(exists, "", false, p.sum())
	case first == "$":
		return &node{kind: document, text: first}
	case first == "@":
		p.require(p.filters > 0)
		return &node{kind: current, text: first}
	case strings.EqualFold(first, "last"):
		p.require(p.subscripts > 0)
		return &node{kind: last, text: "last"}
	case first == "true" || first == "false" || first == "null":
		return &node{kind: literal, text: first}
	case strings.HasPrefix(first, `$"`):
		return &node{kind: variable, text: p.unquote(first[1:])}
	case first[0] == '$':
		return &node{kind: variable, text: first[1:]}
	case first[0] == '"':
		return &node{kind: literal, text: quoted(p.unquote(first))}
	default:
		return p.number(first)
	}
}

func isDigit(c byte) bool { return c >= '0' && c <= '9' }

func (p *parser) number(token string) *node {
	number, err := decimal.Parse(token)
	hasLeadingZero := len(token) > 1 && token[0] == '0' && isDigit(token[1])
	p.require(err == nil && decimal.IsFinite(number) && !hasLeadingZero)
	if p.err != nil {
		return &node{kind: literal, text: "null"}
	}
	return &node{kind: literal, text: numberText(number)}
}

func (p *parser) accessors(n *node) *node {
	for {
		switch p.accept(".", "[", "?") {
		case ".":
			n = p.afterDot(n)
		case "[":
			n = p.subscript(n)
		case "?":
			p.filters++
			p.expect("(")
			n = &node{kind: filter, args: []*node{n, p.or()}}
			p.require(n.args[1].isPredicate())
			p.expect(")")
			p.filters--
		default:
			return n
		}
	}
}

func (p *parser) afterDot(subject *node) *node {
	n := &node{kind: member, text: p.next(), args: []*node{subject}}
	switch {
	case n.text == "*":
		n.kind = allMembers
	case n.text == "**":
		p.fail(sqlerr.Unsupported(".** in a JSON path"))
	case n.text[0] == '"':
		n.text = p.unquote(n.text)
	case p.accept("(") != "":
		n.kind = method
		n.text = strings.ToLower(n.text)
		if slices.Contains([]string{"double", "keyvalue", "datetime"}, n.text) {
			p.fail(sqlerr.Unsupported(".%s() in a JSON path", n.text))
		}
		p.require(n.text == "type" || n.text == "size" || numberMethods[n.text] != nil)
		p.expect(")")
	default:
		p.require(isWord(n.text) && !isDigit(n.text[0]))
	}
	return n
}

func (p *parser) subscript(subject *node) *node {
	defer p.expect("]")
	if p.accept("*") != "" {
		return &node{kind: allElements, args: []*node{subject}}
	}
	p.subscripts++
	var bounds []*node
	for more := true; more; more = p.accept(",") != "" {
		bounds = append(bounds, p.sum(), nil)
		if p.accept("to") != "" {
			bounds[len(bounds)-1] = p.sum()
		}
	}
	p.subscripts--
	n := p.operation(elements, "", false, bounds...)
	n.args = append([]*node{subject}, bounds...)
	return n
}
