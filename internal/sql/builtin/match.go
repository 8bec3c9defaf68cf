package builtin

import (
	"strings"

	"regionfast/internal/sql/builtin/pattern"
	"regionfast/internal/sql/types"
)

// maxMatchBytes bounds the memory that the positions of all matches in one string take.
const maxMatchBytes = types.MaxValueBytes

func init() {
	matcher := func(operator string, match func(env *env, s, p string) (bool, error)) {
		for _, t := range of(types.Text, types.Bpchar, types.Name) {
			for name, wanted := range map[string]bool{operator: true, "!" + operator: false} {
				define(name, of(t, types.Text), types.Bool, func(env *env, a []value) (value, error) {
					matched, err := match(env, a[0].Str(), a[1].Str())
					return types.NewBool(matched == wanted), err
				})
			}
		}
	}
	matcher("~~", func(env *env, s, p string) (bool, error) { return pattern.Like(s, p, env.Interrupted) })
	matcher("~~*", func(env *env, s, p string) (bool, error) {
		return pattern.Like(lower(env, s), lower(env, p), env.Interrupted)
	})
	matcher("~", func(env *env, s, p string) (bool, error) { return regexpLike(env, s, p, "") })
	matcher("~*", func(env *env, s, p string) (bool, error) { return regexpLike(env, s, p, "i") })
	for name, operator := range map[string]string{"like": "~~", "notlike": "!~~"} {
		for _, f := range declared[operator] {
			if f.Args[0] != types.Bpchar {
				declare(name, *f)
			}
		}
	}
	try2("like_escape", text, text, text, pattern.LikeEscape)
	try2("similar_to_escape", text, text, text, pattern.Similar).withDefaults(types.NewString(`\`))
	define("substring", of(types.Text, types.Text), types.Text, func(env *env, a []value) (value, error) {
		return regexpSubstring(env, a[0].Str(), a[1].Str())
	})
	define("substring", of(types.Text, types.Text, types.Text), types.Text, func(env *env, a []value) (value, error) {
		p, err := pattern.Similar(a[1].Str(), a[2].Str())
		if err != nil {
			return null, err
		}
		return regexpSubstring(env, a[0].Str(), p)
	})
	defineRegexpFunctions()
}

func defineRegexpFunctions() {
	noFlags := types.NewString("")
	three := of(types.Text, types.Text, types.Text)
	define("regexp_like", three, types.Bool, func(env *env, a []value) (value, error) {
		return boolean.result(regexpLike(env, a[0].Str(), a[1].Str(), a[2].Str()))
	}).withDefaults(noFlags)
	define("regexp_match", three, textArray.Type, func(env *env, a []value) (value, error) {
		re, err := compileOnce(env, a[0].Str(), a[1].Str(), a[2].Str())
		if err != nil {
			return null, err
		}
		match, err := re.First(a[0].Str(), env.Interrupted)
		if err != nil {
			return null, err
		}
		return groups(a[0].Str(), match), nil
	}).withDefaults(noFlags)
	set("regexp_matches", three, textArray.Type, func(env *env, a []value) (Next, error) {
		matches, err := findAll(env, a[0].Str(), a[1].Str(), a[2].Str())
		rows := make([]value, len(matches))
		for i, match := range matches {
			rows[i] = groups(a[0].Str(), match)
		}
		return each(rows, 1), err
	}).withDefaults(noFlags)
	define("regexp_replace", append(three[:3:3], types.Text), types.Text, func(env *env, a []value) (value, error) {
		return text.result(regexpReplace(env, a[0].Str(), a[1].Str(), a[2].Str(), a[3].Str()))
	}).withDefaults(noFlags)
	define("regexp_split_to_array", three, textArray.Type, func(env *env, a []value) (value, error) {
		return textArray.result(regexpSplit(env, a[0].Str(), a[1].Str(), a[2].Str()))
	}).withDefaults(noFlags)
	set("regexp_split_to_table", three, types.Text, func(env *env, a []value) (Next, error) {
		parts, err := regexpSplit(env, a[0].Str(), a[1].Str(), a[2].Str())
		return each(parts, 1), err
	}).withDefaults(noFlags)
}

// compileOnce is for the functions to which "every match" means nothing.
func compileOnce(env *env, s, p, flags string) (*pattern.Regexp, error) {
	if strings.Contains(flags, "g") {
		return nil, errGlobal()
	}
	return pattern.Compile(s, p, flags, onlyASCII(env), env.Reserve)
}

func errGlobal() error { return invalid(`this function does not support the "global" option`) }

func regexpLike(env *env, s, p, flags string) (bool, error) {
	if strings.Contains(flags, "g") {
		return false, errGlobal()
	}
	return pattern.Match(s, p, flags, onlyASCII(env), env.Reserve, env.Interrupted)
}

// findAll returns the positions of the first match and its groups, or with the flag g those of all.
func findAll(env *env, s, p, flags string) (matches [][]int, _ error) {
	re, err := pattern.Compile(s, p, flags, onlyASCII(env), env.Reserve)
	if err != nil {
		return nil, err
	}
	if !strings.Contains(flags, "g") {
		match, err := re.First(s, env.Interrupted)
		if match == nil || err != nil {
			return nil, err
		}
		return [][]int{match}, nil
	}
	bytesPerMatch := 40 + 16*re.Groups()
	err = re.Each(s, env.Interrupted, func(match []int) error {
		matches = append(matches, match)
		if len(matches)*bytesPerMatch >= maxMatchBytes {
			return types.ErrTooLarge()
		}
		return env.Reserve(2 * bytesPerMatch) // and as much again for what is made of it
	})
	if err != nil {
		return nil, err
	}
	return matches, nil
}

// groups returns an array of a match's groups, or of the whole match if it has none.
func groups(s string, match []int) value {
	if match == nil {
		return null
	}
	if len(match) > 2 {
		match = match[2:]
	}
	list := make([]value, len(match)/2)
	for i := range list {
		if match[2*i] >= 0 {
			list[i] = types.NewString(s[match[2*i]:match[2*i+1]])
		}
	}
	return types.NewList(list)
}

func regexpSubstring(env *env, s, p string) (value, error) {
	matches, err := findAll(env, s, p, "")
	if matches == nil {
		return null, err
	}
	return groups(s, matches[0]).Element(1), nil
}

func regexpReplace(env *env, s, p, replacement, flags string) (string, error) {
	matches, err := findAll(env, s, p, flags)
	if err != nil {
		return "", err
	}
	return replaceMatches(env, s, replacement, matches)
}

func replaceMatches(env *env, s, replacement string, matches [][]int) (string, error) {
	out := builder{env: env}
	done := 0
	for _, match := range matches {
		out.add(s[done:match[0]])
		for rest := replacement; rest != "" && out.err == nil; {
			plain, escape, escaped := strings.Cut(rest, `\`)
			out.add(plain)
			rest = escape
			if !escaped {
				break
			}
			if group := strings.IndexByte("&123456789", (escape + " ")[0]); group < 0 {
				out.add(`\`)
				rest = strings.TrimPrefix(escape, `\`)
			} else {
				rest = escape[1:]
				if 2*group < len(match) && match[2*group] >= 0 {
					out.add(s[match[2*group]:match[2*group+1]])
				}
			}
		}
		done = match[1]
	}
	out.add(s[done:])
	return out.finish()
}

func regexpSplit(env *env, s, p, flags string) (parts []value, _ error) {
	if _, err := compileOnce(env, s, p, flags); err != nil {
		return nil, err
	}
	matches, err := findAll(env, s, p, flags+"g")
	done := 0
	for _, match := range matches {
		if match[0] < len(s) && match[1] > done { // an empty match at either end of a part splits nothing
			parts = append(parts, types.NewString(s[done:match[0]]))
			done = match[1]
		}
	}
	return append(parts, types.NewString(s[done:])), err
}
