package catalog

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/types"
)

// DependsOnMachine reports whether an expression may have other results with another C library or processor.
func (s *Snapshot) DependsOnMachine(expression string) bool {
	return slices.ContainsFunc(s.WithCallees(expression), func(text string) bool {
		return slices.ContainsFunc(calledIn(text), builtin.DependsOnMachine)
	})
}

// WithCallees returns a text, and those of the routines that it may reach. It goes by their names, and so may find too many.
func (s *Snapshot) WithCallees(text string) []string {
	if text == "" {
		return nil
	}
	texts := []string{text}
	unreached := All[*Routine](s)
	for i := 0; i < len(texts); i++ {
		names := calledIn(texts[i])
		unreached = slices.DeleteFunc(unreached, func(r *Routine) bool {
			reached := slices.Contains(names, strings.ToLower(r.Name))
			if reached {
				texts = append(texts, s.RoutineText(r))
			}
			return reached
		})
	}
	return texts
}

// calledIn returns, in lower case, the words of a text that stand before a parenthesis, and its operators.
func calledIn(text string) (names []string) {
	tokens, _ := parse.Tokens(text) // a body that cannot be divided cannot run either
	for i, token := range tokens {
		word := text[token.Start:token.End]
		if strings.ContainsAny(word[:1], "^|") || i+1 < len(tokens) && text[tokens[i+1].Start] == '(' {
			names = append(names, strings.ToLower(strings.ReplaceAll(strings.Trim(word, `"`), `""`, `"`)))
		}
	}
	return names
}

// RoutineText returns a text with the names of what a routine uses.
func (s *Snapshot) RoutineText(r *Routine) string {
	text := r.Body + "\n" + s.NameOfType(r.Result) // the body may end in a comment
	for _, p := range r.Params {
		text += " " + p.Default + " " + s.NameOfType(p.TypeOID)
	}
	if a := r.Aggregate; a != nil {
		for _, support := range []Support{a.Step, a.Final} {
			if routine := Get[*Routine](s, support.Routine); routine != nil {
				support.Name = routine.Name
			}
			text += " " + QuoteAlways(cmp.Or(support.Name, r.Name)) + "()"
		}
	}
	return text
}

// NameOfType returns the name of a domain, a composite type or a row's type, and nothing for other types.
func (s *Snapshot) NameOfType(oid types.OID) string {
	if t := Get[*Table](s, oid); t != nil {
		return t.Name
	}
	return ""
}

// HasWord reports whether a text in lower case holds a name, other than as part of a longer one.
func HasWord(text, name string) bool {
	name = strings.ToLower(name)
	return strings.Contains(text, name) && regexp.MustCompile(`(^|\W)`+regexp.QuoteMeta(name)+`($|\W)`).MatchString(text)
}
