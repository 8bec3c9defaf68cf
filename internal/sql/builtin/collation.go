package builtin

import (
	"strings"
	"unicode"

	"regionfast/internal/sql/types"
)

// KnowsLetters reports whether a built-in function's result may depend on which characters are letters, and on their
// cases.
func (f *Func) KnowsLetters() bool {
	switch strings.TrimPrefix(f.Name, "!") {
	case "lower", "upper", "initcap", "~~*", "~", "~*":
		return f.Args[0].Category == types.CategoryString
	case "@?", "@@": // for like_regex
		return true
	case "substring":
		return f.Args[1].Category == types.CategoryString
	}
	return strings.HasPrefix(f.Name, "regexp_") || strings.HasPrefix(f.Name, "jsonb_path_")
}

// UnderC returns a function that KnowsLetters as it is under the collation "C", which has only those of ASCII.
func (f *Func) UnderC() *Func {
	inASCII := func(outer *env) *env {
		var inner env
		if outer != nil {
			inner = *outer
		}
		inner.OnlyASCIILetters = true
		return &inner
	}
	under := *f
	under.IsUnderC = true
	if f.Eval != nil {
		under.Eval = func(env *env, args []value) (value, error) { return f.Eval(inASCII(env), args) }
	}
	if f.Rows != nil {
		under.Rows = func(env *env, args []value) (Next, error) { return f.Rows(inASCII(env), args) }
	}
	return &under
}

func onlyASCII(env *env) bool { return env != nil && env.OnlyASCIILetters }

func lower(env *env, s string) string { return changeCase(env, s, strings.ToLower, unicode.ToLower) }

func upper(env *env, s string) string { return changeCase(env, s, strings.ToUpper, unicode.ToUpper) }

func changeCase(env *env, s string, ofText func(string) string, ofLetter func(rune) rune) string {
	if !onlyASCII(env) {
		return ofText(s)
	}
	return strings.Map(func(r rune) rune {
		if r > unicode.MaxASCII {
			return r
		}
		return ofLetter(r)
	}, s)
}
