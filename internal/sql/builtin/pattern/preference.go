package pattern

import (
	"cmp"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"

	"regionfast/internal/sql/sqlerr"
)

// Where a pattern can match in several ways, Go lets each quantifier and each alternative have its way in turn, from
// the left. PostgreSQL first fixes the length of the whole match, as long or as short as the pattern prefers, and then
// that of each part. The manual's "Regular Expression Matching Rules" has the details. This file cuts a pattern into
// the parts that those rules speak of, and divide.go applies them to a text.

type preference uint8

const (
	indifferent preference = iota
	longest
	shortest
)

type partKind uint8

const (
	plain partKind = iota // it has no group, so how it divides its text does not show
	group
	sequence
	choice
	iteration // of its one operand, from none to most times
)

type part struct {
	kind    partKind
	re      *syntax.Regexp // what it matches, without groups
	sub     []*part
	prefers preference
	mixed   bool // it has quantifiers of both preferences
	number  int  // of a group
	most    int  // of an iteration, or -1

	forward, backward *syntax.Prog
}

// goDividesAlike reports whether Go's longest match and its groups are PostgreSQL's. They are if all quantifiers are
// greedy, and either there is no group, or the pattern is a mere sequence of characters and their repetitions.
func goDividesAlike(re *syntax.Regexp, source string) bool {
	return !hasLazy(re) && (re.MaxCap() == 0 || isChain(re) && !strings.Contains(source, "|"))
}

func hasLazy(re *syntax.Regexp) bool {
	return isQuantifier(re) && re.Flags&syntax.NonGreedy != 0 || slices.ContainsFunc(re.Sub, hasLazy)
}

func isQuantifier(re *syntax.Regexp) bool {
	return re.Op == syntax.OpStar || re.Op == syntax.OpPlus || re.Op == syntax.OpQuest || re.Op == syntax.OpRepeat
}

func isChain(re *syntax.Regexp) bool {
	if isQuantifier(re) {
		operand := re.Sub[0]
		return operand.Op == syntax.OpLiteral && len(operand.Rune) == 1 || operand.Op == syntax.OpCharClass ||
			operand.Op == syntax.OpAnyChar || operand.Op == syntax.OpAnyCharNotNL
	}
	return re.Op != syntax.OpAlternate && !slices.ContainsFunc(re.Sub, func(sub *syntax.Regexp) bool { return !isChain(sub) })
}

func has(re *syntax.Regexp, op syntax.Op) bool {
	return re.Op == op || slices.ContainsFunc(re.Sub, func(sub *syntax.Regexp) bool { return has(sub, op) })
}

// Go's parser drops what the rules depend on: brackets that do not capture, the bar between alternatives that it can
// merge, and the difference between {2} and {2,2}. So those are first marked with groups of these names.
const (
	bracketMark = "bracket"
	barMark     = "bar"
	exactMark   = "exact"
)

// markable finds those, and the escapes and classes inside which they do not count.
var markable = regexp.MustCompile(`(?s)\\[xpP]\{[^}]*\}|\\.|\[\^?\]?(?:\[:[a-z]+:\]|\\.|[^\]\\])*\]|\(\?:|\||\{\d+\}\??`)

func marked(source string) string {
	return markable.ReplaceAllStringFunc(source, func(s string) string {
		switch s[0] {
		case '(':
			return "(?P<" + bracketMark + ">"
		case '|':
			return "|(?P<" + barMark + ">)"
		case '{':
			return s + "(?P<" + exactMark + ">)"
		}
		return s
	})
}

// partsOf cuts a pattern in Go's syntax into parts, and compiles them.
func partsOf(source string) (*part, error) {
	tooComplex := sqlerr.Unsupported("finding the groups of so complex a regular expression")
	tree, err := syntax.Parse(marked(source), syntax.Perl)
	if err != nil {
		return nil, tooComplex
	}
	whole := new(cutter).cut(tree)
	room := 2 * maxProgram
	if !whole.compile(&room) {
		return nil, tooComplex
	}
	return whole, nil
}

// cutter numbers the groups as it meets them.
type cutter struct{ groups int }

func (c *cutter) cut(re *syntax.Regexp) *part {
	switch {
	case re.Op == syntax.OpCapture && (re.Name == bracketMark || re.Name == barMark || re.Name == exactMark):
		return c.cut(re.Sub[0])
	case re.Op == syntax.OpCapture:
		c.groups++
		number := c.groups
		inner := c.cut(re.Sub[0])
		p := &part{kind: group, number: number, re: inner.re, sub: []*part{inner}}
		return p.preferring(inner.prefers, inner)
	case re.Op == syntax.OpConcat:
		return c.cutSequence(re.Sub)
	case re.Op == syntax.OpAlternate:
		var branches []*part
		for _, sub := range re.Sub {
			branches = append(branches, c.cut(sub))
		}
		return joined(choice, syntax.OpAlternate, branches).preferring(longest, branches...)
	case isQuantifier(re):
		return c.cutRepetition(re, false)
	}
	return &part{re: re}
}

// cutSequence takes the leading items together, as one part, until it meets a group or a conflict of preferences.
func (c *cutter) cutSequence(items []*syntax.Regexp) *part {
	var parts, run []*part
	for i, item := range items {
		var next *part
		if isQuantifier(item) {
			next = c.cutRepetition(item, i+1 < len(items) && items[i+1].Name == exactMark)
		} else {
			next = c.cut(item)
		}
		longer := append(run, next)
		if next.kind == plain && !new(part).preferring(indifferent, longer...).mixed {
			run = longer
			continue
		}
		if run != nil {
			parts = append(parts, inSequence(run...))
		}
		parts = append(parts, next)
		run = nil
	}
	if run != nil {
		parts = append(parts, inSequence(run...))
	}
	return inSequence(parts...)
}

func (c *cutter) cutRepetition(re *syntax.Regexp, exact bool) *part {
	operand := c.cut(re.Sub[0])
	least, most := re.Min, re.Max
	switch re.Op {
	case syntax.OpStar:
		least, most = 0, -1
	case syntax.OpPlus:
		least, most = 1, -1
	case syntax.OpQuest:
		least, most = 0, 1
	}
	prefers := longest
	if exact {
		prefers = indifferent
	} else if re.Flags&syntax.NonGreedy != 0 {
		prefers = shortest
	}
	repeated := func(least, most int) *part {
		p := &part{re: &syntax.Regexp{Op: syntax.OpRepeat, Min: least, Max: most, Sub: []*syntax.Regexp{operand.re}}}
		return p.preferring(prefers, operand)
	}
	switch {
	case most == 0:
		return &part{re: &syntax.Regexp{Op: syntax.OpEmptyMatch}}
	case operand.kind == plain:
		return repeated(least, most)
	case least > 0: // only the last round shows in the groups, and the earlier ones choose their length first
		return inSequence(repeated(least-1, max(most-1, -1)), operand)
	}
	p := repeated(least, most)
	p.kind = iteration
	p.sub = []*part{operand}
	p.most = most
	return p
}

func inSequence(parts ...*part) *part {
	return joined(sequence, syntax.OpConcat, parts).preferring(indifferent, parts...)
}

func joined(kind partKind, op syntax.Op, parts []*part) *part {
	p := &part{re: &syntax.Regexp{Op: op}}
	for _, sub := range parts {
		p.re.Sub = append(p.re.Sub, sub.re)
		if sub.kind != plain {
			p.kind = kind
			p.sub = parts
		}
	}
	return p
}

// preferring gives a part its own preference, or else that of the first of its operands that has one.
func (p *part) preferring(own preference, operands ...*part) *part {
	p.prefers = own
	for _, operand := range operands {
		p.prefers = cmp.Or(p.prefers, operand.prefers)
		p.mixed = p.mixed || operand.mixed || operand.prefers != indifferent && operand.prefers != p.prefers
	}
	return p
}

// compile reports whether the programs of a part, and of those inside it, fit in so many instructions.
func (p *part) compile(room *int) bool {
	*room -= 2 * size(p.re)
	if *room < 0 {
		return false
	}
	var forwardErr, backwardErr error
	p.forward, forwardErr = syntax.Compile(p.re.Simplify())
	p.backward, backwardErr = syntax.Compile(reversed(p.re).Simplify())
	fails := func(sub *part) bool { return !sub.compile(room) }
	return forwardErr == nil && backwardErr == nil && !slices.ContainsFunc(p.sub, fails)
}

// reversed returns a pattern for reading a text from its end. Anchors are left alone, as they test positions.
func reversed(re *syntax.Regexp) *syntax.Regexp {
	mirror := *re
	if re.Op == syntax.OpLiteral {
		mirror.Rune = slices.Clone(re.Rune)
		slices.Reverse(mirror.Rune)
	}
	mirror.Sub = nil
	for _, sub := range slices.Backward(re.Sub) {
		mirror.Sub = append(mirror.Sub, reversed(sub))
	}
	return &mirror
}
