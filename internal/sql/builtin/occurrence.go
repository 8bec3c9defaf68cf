package builtin

import (
	"regexp"
	"strings"
	"unicode/utf8"

	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// This file has the functions on regular expressions that count matches, from some character on.

func init() {
	s := types.Text
	i := types.Int4
	one := types.NewInt(1)
	zero := types.NewInt(0)
	noFlags := types.NewString("")
	define("regexp_count", of(s, s, i, s), i, func(env *env, a []value) (value, error) {
		matches, err := matchesFrom(env, a[0], a[1], a[2], a[3])
		return int4.result(int64(len(matches)), err)
	}).withDefaults(one, noFlags)
	define("regexp_substr", of(s, s, i, i, s, i), s, func(env *env, a []value) (value, error) {
		at, err := occurrence(env, a[0], a[1], a[2], a[3], a[4], a[5])
		if at == nil {
			return null, err
		}
		return text.put(a[0].Str()[at[0]:at[1]])
	}).withDefaults(one, one, noFlags, zero)
	define("regexp_instr", of(s, s, i, i, i, s, i), i, func(env *env, a []value) (value, error) {
		end := a[4].Int()
		if end != 0 && end != 1 {
			return null, badParameter("endoption", a[4])
		}
		at, err := occurrence(env, a[0], a[1], a[2], a[3], a[5], a[6])
		if at == nil {
			return zero, err
		}
		return int4.put(int64(utf8.RuneCountInString(a[0].Str()[:at[end]]) + 1))
	}).withDefaults(one, one, zero, noFlags, zero)
	define("regexp_replace", of(s, s, s, i, i, s), s, func(env *env, a []value) (value, error) {
		matches, err := matchesFrom(env, a[0], a[1], a[3], types.NewString(strings.ReplaceAll(a[5].Str(), "g", "")))
		switch n := int(a[4].Int()); {
		case err != nil:
			return null, err
		case n < 0:
			return null, badParameter("n", a[4])
		case n > 0:
			matches = matches[min(n-1, len(matches)):min(n, len(matches))]
		}
		return text.result(replaceMatches(env, a[0].Str(), a[2].Str(), matches))
	}).withDefaults(one, noFlags)
}

// looksBack finds the patterns that may depend on the text before their match.
var looksBack = regexp.MustCompile(`(^|[^\[])\^|\\[AmMyY]`)

func badParameter(name string, v value) error {
	return invalid("invalid value for parameter %q: %d", name, v.Int())
}

// matchesFrom returns the positions of the matches, and of their groups, in the text from a character on.
func matchesFrom(env *env, in, pattern, start, flags value) ([][]int, error) {
	if start.Int() < 1 {
		return nil, badParameter("start", start)
	} else if _, err := compileOnce(env, "", pattern.Str(), flags.Str()); err != nil {
		return nil, err
	}
	if start.Int() > 1 && looksBack.MatchString(pattern.Str()) {
		return nil, sqlerr.Unsupported("a start position with ^ or a word's boundary in the pattern")
	}
	rest := in.Str()
	for range start.Int() - 1 {
		if rest == "" {
			return nil, nil
		}
		_, size := utf8.DecodeRuneInString(rest)
		rest = rest[size:]
	}
	matches, err := findAll(env, rest, pattern.Str(), flags.Str()+"g")
	for _, match := range matches {
		for i := range match {
			if match[i] >= 0 {
				match[i] += len(in.Str()) - len(rest)
			}
		}
	}
	return matches, err
}

// occurrence returns where a group of the nth match starts and ends, or nil.
func occurrence(env *env, in, pattern, start, n, flags, group value) ([]int, error) {
	if n.Int() < 1 {
		return nil, badParameter("n", n)
	} else if group.Int() < 0 {
		return nil, badParameter("subexpr", group)
	}
	matches, err := matchesFrom(env, in, pattern, start, flags)
	if int(n.Int()) > len(matches) {
		return nil, err
	}
	match := matches[n.Int()-1]
	at := 2 * int(group.Int())
	if len(match) == 2 && at == 2 {
		at = 0 // with no groups, the first is the whole match
	}
	if at >= len(match) || match[at] < 0 {
		return nil, nil
	}
	return match[at : at+2], nil
}
