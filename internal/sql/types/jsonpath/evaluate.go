package jsonpath

import (
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"

	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types/decimal"
	"regionfast/internal/sql/types/jsontext"
)

// Input is what a path is evaluated on.
type Input struct {
	Document  string
	Variables string // an object; if it is empty text, as for the operators, every variable is null
	// Reserve is told of the memory that each kept item takes. Interrupted is asked at each step.
	Reserve     func(bytes int) error
	Interrupted func() error
	Match       func(s, pattern, flags string) (bool, error)
}

// Mismatch is an error that comes of the document's shape or values. A predicate takes it for "unknown".
type Mismatch struct{ Cause error }

func (m Mismatch) Error() string { return m.Cause.Error() }

func mismatch(code sqlerr.Code, format string, args ...any) error {
	return Mismatch{sqlerr.New(code, format, args...)}
}

// evaluator is copied for each filter and subscript, which give @ and last their meanings.
type evaluator struct {
	*Input
	strict  bool
	current string
	last    int
}

// Items returns the items that a path finds, and with a Mismatch those that came before it.
func (p *Path) Items(in *Input) ([]string, error) {
	return evaluator{Input: in, strict: p.strict}.collect(p.root, false)
}

// Exists reports whether a path finds any item.
func (p *Path) Exists(in *Input) (bool, error) {
	return evaluator{Input: in, strict: p.strict}.exists(p.root)
}

var errFound = errors.New("an item has been found")

func (e evaluator) exists(n *node) (found bool, err error) {
	if n.kind == sign && !e.strict { // as in PostgreSQL, it then passes over what is not a number
		items, err := e.collect(n.args[0], true)
		isNumber := func(item string) bool { return jsontext.KindOf(item) == jsontext.Number }
		return err == nil && slices.ContainsFunc(items, isNumber), err
	}
	err = e.each(n, func(string) error {
		found = true
		if e.strict { // a later item may still be an error
			return nil
		}
		return errFound
	})
	if err == errFound {
		return true, nil
	}
	return found, err
}

func (e evaluator) collect(n *node, unwrap bool) (items []string, err error) {
	keep := func(item string) error {
		items = append(items, item)
		return e.Reserve(len(item) + 32)
	}
	if unwrap {
		keep = e.unwrapping(keep)
	}
	err = e.each(n, keep)
	return items, err
}

// unwrapping returns a function that, in lax mode, visits an array's elements in its place.
func (e evaluator) unwrapping(visit func(string) error) func(string) error {
	return func(item string) error {
		if e.strict || jsontext.KindOf(item) != jsontext.Array {
			return visit(item)
		}
		return visitAll(jsontext.Elements(item), visit)
	}
}

func visitAll(items []string, visit func(string) error) error {
	for _, item := range items {
		if err := visit(item); err != nil {
			return err
		}
	}
	return nil
}

// ifStrict returns an error of structure, which lax mode passes over.
func (e evaluator) ifStrict(code sqlerr.Code, format string, args ...any) error {
	if !e.strict {
		return nil
	}
	return mismatch(code, format, args...)
}

func (e evaluator) each(n *node, visit func(string) error) error {
	if err := e.Interrupted(); err != nil {
		return err
	}
	switch n.kind {
	case literal:
		return visit(n.text)
	case document:
		return visit(e.Document)
	case current:
		return visit(e.current)
	case last:
		return visit(strconv.Itoa(e.last))
	case variable:
		if e.Variables == "" {
			return visit("null")
		}
		value, ok := jsontext.Lookup(e.Variables, n.text)
		if !ok {
			return sqlerr.New(sqlerr.UndefinedObject, "could not find jsonpath variable %q", n.text)
		}
		return visit(value)
	case sign:
		return e.applySign(n, visit)
	case arithmetic:
		return e.calculate(n, visit)
	}
	if n.isPredicate() {
		result, err := e.test(n)
		if err != nil {
			return err
		}
		return visit(string(result))
	}
	step := func(item string) error { return e.access(n, item, visit) }
	if n.kind == member || n.kind == allMembers || n.kind == filter || n.kind == method && numberMethods[n.text] != nil {
		step = e.unwrapping(step)
	}
	return e.each(n.args[0], step)
}

var numberMethods = map[string]func(*decimal.Number) *decimal.Number{
	"abs": decimal.Abs, "floor": decimal.Floor, "ceiling": decimal.Ceil,
}

func numberText(d *decimal.Number) string { return decimal.String(decimal.Normalize(d)) }

// access applies an accessor, a filter or a method to one item.
func (e evaluator) access(n *node, item string, visit func(string) error) error {
	kind := jsontext.KindOf(item)
	switch {
	case n.kind == member:
		if value, ok := jsontext.Lookup(item, n.text); ok {
			return visit(value)
		}
		return e.ifStrict("2203A", "JSON object does not contain key %q", n.text)
	case n.kind == allMembers && kind != jsontext.Object:
		return e.ifStrict("2203C", "jsonpath wildcard member accessor can only be applied to an object")
	case n.kind == allMembers:
		var values []string
		for _, m := range jsontext.Members(item) {
			values = append(values, m.Value)
		}
		return visitAll(values, visit)
	case n.kind == filter:
		e.current = item
		if result, err := e.test(n.args[1]); result != yes {
			return err
		}
		return visit(item)
	case n.text == "type":
		return visit(quoted(kind.String()))
	case numberMethods[n.text] != nil && kind != jsontext.Number:
		return mismatch("22036", "jsonpath item method .%s() can only be applied to a numeric value", n.text)
	case numberMethods[n.text] != nil:
		return visit(numberText(numberMethods[n.text](jsontext.NumberOf(item))))
	}
	array := []string{item}
	if kind == jsontext.Array {
		array = jsontext.Elements(item)
	} else if e.strict {
		return mismatch("22039", "this part of the jsonpath can only be applied to an array")
	}
	switch n.kind {
	case method:
		return visit(strconv.Itoa(len(array)))
	case allElements:
		return visitAll(array, visit)
	}
	return e.pick(n.args[1:], array, visit)
}

// pick visits the elements of an array between pairs of bounds.
func (e evaluator) pick(bounds []*node, array []string, visit func(string) error) error {
	e.last = len(array) - 1
	for ; len(bounds) > 0; bounds = bounds[2:] {
		from, err := e.subscript(bounds[0])
		to := from
		if err == nil && bounds[1] != nil {
			to, err = e.subscript(bounds[1])
		}
		if err == nil && (from < 0 || from > to || to > e.last) {
			err = e.ifStrict("22033", "jsonpath array subscript is out of bounds")
		}
		from = max(from, 0)
		to = min(to, e.last)
		if err == nil && from <= to {
			err = visitAll(array[from:to+1], visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (e evaluator) subscript(n *node) (int, error) {
	number, err := e.oneNumber(n, false, "22033")
	if err != nil {
		return 0, err
	}
	i, ok := decimal.Int(decimal.Trunc(number, 0))
	if !ok || i < math.MinInt32 || i > math.MaxInt32 {
		return 0, mismatch("22033", "jsonpath array subscript is out of integer range")
	}
	return int(i), nil
}

func (e evaluator) oneNumber(n *node, unwrap bool, code sqlerr.Code) (*decimal.Number, error) {
	items, err := e.collect(n, unwrap)
	if err != nil {
		return nil, err
	} else if len(items) != 1 || jsontext.KindOf(items[0]) != jsontext.Number {
		return nil, mismatch(code, "an operand or a subscript in the jsonpath is not a single numeric value")
	}
	return jsontext.NumberOf(items[0]), nil
}

func (e evaluator) applySign(n *node, visit func(string) error) error {
	items, err := e.collect(n.args[0], true)
	if err != nil {
		return err
	}
	return visitAll(items, func(item string) error {
		if jsontext.KindOf(item) != jsontext.Number {
			return mismatch("2203B", "operand of unary jsonpath operator %s is not a numeric value", n.text)
		} else if n.text == "-" {
			item = numberText(decimal.Neg(jsontext.NumberOf(item)))
		}
		return visit(item)
	})
}

func (e evaluator) calculate(n *node, visit func(string) error) error {
	a, err := e.oneNumber(n.args[0], true, "22038")
	if err != nil {
		return err
	}
	b, err := e.oneNumber(n.args[1], true, "22038")
	if err != nil {
		return err
	}
	switch n.text {
	case "+":
		a, err = decimal.Checked(decimal.Add(a, b))
	case "-":
		a, err = decimal.Checked(decimal.Sub(a, b))
	case "*":
		a, err = decimal.Checked(decimal.Mul(a, b))
	case "/":
		a, err = decimal.Div(a, b)
	default:
		a, err = decimal.Mod(a, b)
	}
	if err != nil {
		return Mismatch{err}
	}
	return visit(numberText(a))
}

// truth is a predicate's result, as the item that it makes.
type truth string

const yes, no, unknown truth = "true", "false", "null"

func truthOf(b bool) truth { return truth(strconv.FormatBool(b)) }

func (e evaluator) test(n *node) (result truth, err error) {
	switch n.kind {
	case exists:
		var found bool
		found, err = e.exists(n.args[0])
		result = truthOf(found)
	case comparison, likeRegex:
		result, err = e.testPairs(n)
	default:
		result, err = e.combine(n)
	}
	if _, ok := err.(Mismatch); ok {
		return unknown, nil
	} else if err != nil {
		return unknown, err
	}
	return result, nil
}

// combine evaluates a predicate that is made of others.
func (e evaluator) combine(n *node) (truth, error) {
	left, err := e.test(n.args[0])
	deciding := truthOf(n.text == "||")
	switch {
	case err != nil, n.kind == negation && left == unknown, n.kind == connective && left == deciding:
		return left, err
	case n.kind == negation:
		return truthOf(left == no), nil
	case n.kind == isUnknown:
		return truthOf(left == unknown), nil
	}
	right, err := e.test(n.args[1])
	if right == deciding || right == unknown {
		return right, err
	}
	return left, err
}

// testPairs is true if any pair of the operands' items is. In strict mode, an unknown pair outweighs that.
func (e evaluator) testPairs(n *node) (truth, error) {
	lefts, err := e.collect(n.args[0], true)
	rights := []string{""}
	if err == nil && n.kind == comparison {
		rights, err = e.collect(n.args[1], n.text != "starts with")
	}
	if err != nil {
		return unknown, err
	}
	deciding := yes
	if e.strict {
		deciding = unknown
	}
	result := no
	for _, left := range lefts {
		for _, right := range rights {
			pair, err := e.testPair(n, left, right)
			if err != nil || pair == deciding {
				return pair, err
			} else if pair != no {
				result = pair
			}
		}
		if err := e.Interrupted(); err != nil {
			return unknown, err
		}
	}
	return result, nil
}

func (e evaluator) testPair(n *node, left, right string) (truth, error) {
	kind := jsontext.KindOf(left)
	switch {
	case n.kind == likeRegex && kind == jsontext.String:
		matches, err := e.Match(jsontext.Unquote(left), n.text, n.flags)
		return truthOf(matches), err
	case n.kind == likeRegex:
		return unknown, nil
	case n.text != "starts with":
		return compare(n.text, left, right), nil
	case kind == jsontext.String && jsontext.KindOf(right) == kind:
		return truthOf(strings.HasPrefix(jsontext.Unquote(left), jsontext.Unquote(right))), nil
	}
	return unknown, nil
}

func compare(operator, left, right string) truth {
	var order int
	switch kind, other := jsontext.KindOf(left), jsontext.KindOf(right); {
	case kind != other && (kind == jsontext.Null || other == jsontext.Null):
		return truthOf(operator == "!=")
	case kind != other || kind >= jsontext.Array:
		return unknown
	case kind == jsontext.Number:
		order = decimal.Compare(jsontext.NumberOf(left), jsontext.NumberOf(right))
	case kind == jsontext.String:
		order = strings.Compare(jsontext.Unquote(left), jsontext.Unquote(right))
	default:
		order = strings.Compare(left, right) // false is before true
	}
	switch {
	case operator == "!=":
		return truthOf(order != 0)
	case order == 0:
		return truthOf(strings.HasSuffix(operator, "="))
	}
	return truthOf(operator[0] == '<' && order < 0 || operator[0] == '>' && order > 0)
}
