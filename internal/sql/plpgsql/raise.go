package plpgsql

import (
	_ "embed"
	"slices"
	"strings"
	"sync"

	"regionfast/internal/sql/sqlerr"
)

//go:embed conditions.txt
var conditions string

var codesByName = sync.OnceValue(func() map[string][]sqlerr.Code {
	codes := map[string][]sqlerr.Code{}
	for line := range strings.Lines(conditions) {
		if words := strings.Fields(line); len(words) == 2 {
			codes[words[0]] = slices.Clip(append(codes[words[0]], sqlerr.Code(words[1])))
		}
	}
	return codes
})

var namedCodes = sync.OnceValue(func() map[sqlerr.Code]bool {
	named := map[sqlerr.Code]bool{}
	for _, codes := range codesByName() {
		for _, code := range codes {
			named[code] = true
		}
	}
	return named
})

// HasName reports whether a SQLSTATE is one of PostgreSQL's conditions.
func HasName(code sqlerr.Code) bool { return namedCodes()[code] }

// Codes returns the SQLSTATEs that a condition's name stands for, or the one that the text is.
func Codes(name string) (codes []sqlerr.Code, _ error) {
	if len(name) == 5 && strings.Trim(name, "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ") == "" {
		return []sqlerr.Code{sqlerr.Code(name)}, nil
	}
	codes = codesByName()[name]
	if codes == nil {
		return nil, sqlerr.New(sqlerr.UndefinedObject, "unrecognized exception condition %q", name)
	}
	return codes, nil
}

func (p *parser) conditionName() string {
	if p.accept("sqlstate") {
		return p.string()
	}
	return p.name()
}

func (p *parser) condition() []sqlerr.Code {
	if p.accept("others") {
		return []sqlerr.Code{""}
	}
	codes, err := Codes(p.conditionName())
	check(err)
	return codes
}

func (p *parser) raise() *Raise {
	if p.is(";") {
		return new(Raise)
	}
	s := &Raise{Level: "exception", Options: map[string]*Query{}}
	if p.accept("exception", "warning", "notice", "info", "log", "debug") {
		s.Level = p.peek(-1)
	}
	if p.atString() {
		s.Format = splitFormat(p.string())
		for p.accept(",") {
			s.Args = append(s.Args, p.expression(",", "using"))
		}
		if len(s.Args) != len(s.Format)-1 {
			fail(sqlerr.SyntaxError, "RAISE has %d parameters for %d places", len(s.Args), len(s.Format)-1)
		}
	} else if !p.is("using") {
		s.Name = p.conditionName()
		codes, err := Codes(s.Name)
		check(err)
		s.Code = codes[0]
	}
	for more := p.accept("using"); more; more = p.accept(",") {
		option := p.expect("errcode", "message", "detail", "hint", "column", "constraint", "datatype", "table", "schema")
		if s.Options[option] != nil || option == "message" && s.Format != nil || option == "errcode" && s.Code != "" {
			s.Repeated = strings.ToUpper(option)
		}
		p.expect("=", ":=")
		s.Options[option] = p.expression(",")
	}
	return s
}

// splitFormat divides a format at each % that is not doubled.
func splitFormat(format string) []string {
	parts := strings.Split(strings.ReplaceAll(format, "%%", "\x00"), "%")
	for i, part := range parts {
		parts[i] = strings.ReplaceAll(part, "\x00", "%")
	}
	return parts
}

func (p *parser) assert() *Raise {
	s := &Raise{Level: "exception", Code: sqlerr.AssertFailure, Name: "assertion failed", Unless: p.expression(",")}
	if p.accept(",") {
		s.Options = map[string]*Query{"message": p.expression()}
	}
	return s
}
