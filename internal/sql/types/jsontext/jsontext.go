// Package jsontext works on JSON without building a tree of it.
//
// A json value is text as the user wrote it. A jsonb value is text too, in the one form in which
// PostgreSQL prints it:
//
//	{"b":1e2, "aa":[1,2], "b":true}   --Canonical-->   {"b": true, "aa": [1, 2]}
//
// Every part of a canonical text is canonical, so picking a field out of either type is slicing a
// string, and sending one is a copy. Only Validate and Canonical take input that may be malformed.
package jsontext

import (
	"cmp"
	"encoding/json"
	"iter"
	"slices"
	"strconv"
	"strings"
	"unicode/utf16"

	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types/decimal"
)

const (
	// maxDepth bounds recursion, and the number of times that a walk scans a byte: once for each level.
	maxDepth = 500
	// maxRescanned bounds the bytes that a walk scans in all, and so its time, to about a second.
	maxRescanned = 512 << 20
	// maxGrowth bounds what Canonical adds by writing numbers out: 1e100000 is 8 bytes, and becomes 100 kB.
	maxGrowth = 16 << 20
	spaces    = " \t\r\n"
)

// Kind is the type of a JSON value. They are in jsonb's order.
type Kind uint8

// The kinds.
const (
	Null Kind = iota
	String
	Number
	Boolean
	Array
	Object
)

func (k Kind) String() string {
	return [...]string{"null", "string", "number", "boolean", "array", "object"}[k]
}

// Trim drops the white space around a value.
func Trim(text string) string { return strings.Trim(text, spaces) }

// KindOf returns the kind of a value.
func KindOf(text string) Kind {
	switch Trim(text)[0] {
	case 'n':
		return Null
	case '"':
		return String
	case 't', 'f':
		return Boolean
	case '[':
		return Array
	case '{':
		return Object
	}
	return Number
}

func errSyntax() *sqlerr.Error {
	return sqlerr.New(sqlerr.InvalidTextRepresentation, "invalid input syntax for type json")
}

// Validate returns an error unless text is one JSON value.
func Validate(text string) error {
	if !json.Valid([]byte(text)) {
		return errSyntax()
	}
	if _, depth := measure(Trim(text)); depth > maxDepth {
		return sqlerr.New(sqlerr.StatementTooComplex, "JSON is nested more than %d levels deep", maxDepth)
	} else if depth*len(text) > maxRescanned {
		return sqlerr.New(sqlerr.StatementTooComplex, "JSON of this length may be nested only %d levels deep",
			maxRescanned/len(text))
	}
	return nil
}

// measure returns the length and the depth of the value with which text begins.
func measure(text string) (length, deepest int) {
	if c := text[0]; c != '"' && c != '[' && c != '{' {
		if end := strings.IndexAny(text, ",]}"+spaces); end >= 0 {
			return end, 0
		}
		return len(text), 0
	}
	for i, depth := 0, 0; ; i++ {
		switch text[i] {
		case '"':
			for i++; text[i] != '"'; i++ {
				if text[i] == '\\' {
					i++
				}
			}
		case '[', '{':
			depth++
			deepest = max(deepest, depth)
		case ']', '}':
			depth--
		}
		if depth == 0 {
			return i + 1, deepest
		}
	}
}

// children yields the elements of an array, or the keys and values of an object in turn.
func children(text string, kind Kind) iter.Seq[string] {
	return func(yield func(string) bool) {
		if KindOf(text) != kind {
			return
		}
		for rest := Trim(text)[1:]; ; {
			rest = strings.TrimLeft(rest, ",:"+spaces)
			if len(rest) == 1 {
				return
			}
			n, _ := measure(rest)
			if !yield(rest[:n]) {
				return
			}
			rest = rest[n:]
		}
	}
}

// Elements returns the elements of an array, and none for anything else.
func Elements(text string) []string { return slices.Collect(children(text, Array)) }

// ObjectMember is a member of an object. Its Key is plain text and its Value is JSON.
type ObjectMember struct{ Key, Value string }

// Members returns the members of an object, and none for anything else.
func Members(text string) []ObjectMember { return appendMembers(nil, text) }

func appendMembers(members []ObjectMember, text string) []ObjectMember {
	isKey := true
	for child := range children(text, Object) {
		if isKey {
			members = append(members, ObjectMember{Key: Unquote(child)})
		} else {
			members[len(members)-1].Value = child
		}
		isKey = !isKey
	}
	return members
}

// Lookup returns the value of an object's last member with that key.
func Lookup(text, key string) (string, bool) {
	var value string
	isKey, matches := true, false
	for child := range children(text, Object) {
		if isKey {
			matches = Unquote(child) == key && CheckEscapes(child) == nil // U+FFFD is not what it stands in for
		} else if matches {
			value = child
		}
		isKey = !isKey
	}
	return value, value != ""
}

// Unquote returns the text of a JSON string. What text cannot hold becomes U+FFFD, so call CheckEscapes
// before showing a part of a json value. A jsonb value has passed that check.
func Unquote(quoted string) string {
	quoted = Trim(quoted)
	if !strings.Contains(quoted, `\`) {
		return quoted[1 : len(quoted)-1]
	}
	var s string
	_ = json.Unmarshal([]byte(quoted), &s) // it has been validated
	return strings.ReplaceAll(s, "\x00", "\ufffd")
}

// AppendQuoted appends s as a JSON string.
func AppendQuoted(buf []byte, s string) []byte {
	buf = append(buf, '"')
	for i := range len(s) {
		if s[i] >= ' ' && s[i] != '"' && s[i] != '\\' {
			buf = append(buf, s[i])
		} else if short := strings.IndexByte("\"\\\b\f\n\r\t", s[i]); short >= 0 {
			buf = append(buf, '\\', `"\bfnrt`[short])
		} else {
			buf = append(buf, '\\', 'u', '0', '0', '0'+s[i]>>4, "0123456789abcdef"[s[i]&15])
		}
	}
	return append(buf, '"')
}

// NewArray returns an array, which is canonical if its elements are.
func NewArray(elements []string) string { return "[" + strings.Join(elements, ", ") + "]" }

// NewObject returns an object, which is canonical if its values are. Of members with one key the last counts.
func NewObject(members []ObjectMember) string {
	return string(appendObject(nil, members, func(buf []byte, value string) []byte { return append(buf, value...) }))
}

// appendObject sorts the members. It passes every value to appendValue, even one that a later member replaces.
func appendObject(buf []byte, members []ObjectMember, appendValue func([]byte, string) []byte) []byte {
	slices.SortStableFunc(members, func(a, b ObjectMember) int {
		return cmp.Or(cmp.Compare(len(a.Key), len(b.Key)), strings.Compare(a.Key, b.Key))
	})
	buf = append(buf, '{')
	start := len(buf)
	for i, m := range members {
		if i+1 < len(members) && members[i+1].Key == m.Key {
			buf = appendValue(buf, m.Value)[:len(buf)]
			continue
		}
		if len(buf) > start {
			buf = append(buf, ", "...)
		}
		buf = appendValue(append(AppendQuoted(buf, m.Key), ": "...), m.Value)
	}
	return append(buf, '}')
}

// Canonical turns any text into jsonb. It gives up if interrupted returns an error.
func Canonical(text string, interrupted func() error) (string, error) {
	if err := Validate(text); err != nil {
		return "", err
	}
	if err := CheckEscapes(text); err != nil {
		return "", err
	}
	c := canonicalizer{interrupted: interrupted}
	buf := c.appendValue(make([]byte, 0, len(text)+len(text)/4), Trim(text))
	if c.err != nil {
		return "", c.err
	}
	return string(buf), nil
}

// CheckEscapes refuses the escapes that stand for nothing which text can hold.
func CheckEscapes(text string) error {
	code := func(s string) rune {
		if !strings.HasPrefix(s, `\u`) {
			return -1
		}
		n, _ := strconv.ParseUint(s[2:6], 16, 16)
		return rune(n)
	}
	for i := strings.IndexByte(text, '\\'); i >= 0; i = strings.IndexByte(text, '\\') {
		switch r := code(text[i:]); {
		case r == 0:
			return sqlerr.New(sqlerr.UntranslatableCharacter, "unsupported Unicode escape sequence").
				WithDetail(`\u0000 cannot be converted to text.`)
		case utf16.IsSurrogate(r):
			i += 6
			if utf16.DecodeRune(r, code(text[i:])) == '\ufffd' {
				return errSyntax().WithDetail("A Unicode surrogate lacks its other half.")
			}
		}
		text = text[i+2:]
	}
	return nil
}

type canonicalizer struct {
	interrupted func() error
	grown       int
	err         error
}

func (c *canonicalizer) appendValue(buf []byte, text string) []byte {
	if c.err == nil {
		c.err = c.interrupted()
	}
	if c.err != nil {
		return buf
	}
	switch KindOf(text) {
	case String:
		if strings.Contains(text, `\`) {
			return AppendQuoted(buf, Unquote(text))
		}
	case Number:
		text = c.number(text)
	case Array:
		buf = append(buf, '[')
		separator := ""
		for element := range children(text, Array) {
			buf = c.appendValue(append(buf, separator...), element)
			separator = ", "
		}
		return append(buf, ']')
	case Object:
		return appendObject(buf, appendMembers(make([]ObjectMember, 0, 8), text), c.appendValue)
	}
	return append(buf, text...)
}

func (c *canonicalizer) number(text string) string {
	// JSON allows no zeros in front, so only an exponent, a minus zero or too many digits can change a number.
	if len(text) < decimal.MaxScale && !strings.ContainsAny(text, "eE") && !strings.HasPrefix(text, "-0") {
		return text
	}
	d, err := decimal.Parse(text)
	c.err = err
	if err != nil {
		return ""
	}
	full := decimal.String(d)
	c.grown += len(full) - len(text)
	if c.grown > maxGrowth {
		c.err = sqlerr.New(sqlerr.ProgramLimitExceeded, "the numbers in this jsonb value have too many digits")
	}
	return full
}

// NumberOf returns the value of a canonical number.
func NumberOf(text string) *decimal.Number {
	d, _ := decimal.Parse(text) // Canonical has parsed it before
	return d
}
