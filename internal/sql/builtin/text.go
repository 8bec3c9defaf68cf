package builtin

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"regionfast/internal/sql/builtin/pattern"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// builder is a strings.Builder that stops growing at the limit on a value.
type builder struct {
	env  *env // where its memory is reserved; nil if the caller counts that
	text strings.Builder
	err  error
}

func (b *builder) add(pieces ...string) {
	for _, s := range pieces {
		if b.err == nil {
			b.err = cmp.Or(checkSize(b.text.Len()+len(s)), b.env.Reserve(len(s)), b.env.Interrupted())
		}
		if b.err == nil {
			b.text.WriteString(s)
		}
	}
}

// addValue adds the text form of a value that is not NULL.
func (b *builder) addValue(t *types.Type, v value) {
	if b.err != nil {
		return
	}
	var s string
	s, b.err = t.Text(b.env, v)
	b.add(s)
}

func (b *builder) finish() (string, error) { return b.text.String(), b.err }

// unitOfText is what positions count: characters in text, and bytes in bytea.
type unitOfText struct {
	sqlType[string]
	count func(s string) int64
	first func(s string, n int64) string
}

var (
	characters = unitOfText{text,
		func(s string) int64 { return int64(utf8.RuneCountInString(s)) },
		func(s string, n int64) string { return types.FirstChars(s, int(max(n, 0))) }}
	octets = unitOfText{bytea,
		func(s string) int64 { return int64(len(s)) },
		func(s string, n int64) string { return s[:min(max(n, 0), int64(len(s)))] }}
)

func (u unitOfText) after(s string, n int64) string { return s[len(u.first(s, n)):] }

func (u unitOfText) substring(s string, start, length int64) (string, error) {
	if length < 0 {
		return "", sqlerr.New(sqlerr.SubstringError, "negative substring length not allowed")
	}
	return u.after(u.first(s, start-1+length), start-1), nil
}

func (u unitOfText) overlay(s, placed string, start, length int64) (string, error) {
	if start < 1 {
		return "", sqlerr.New(sqlerr.SubstringError, "negative substring length not allowed")
	}
	if start+length > math.MaxInt32 {
		return "", types.Int4.ErrRange()
	}
	return u.first(s, start-1) + placed + u.after(s, start-1+length), nil
}

func (u unitOfText) position(s, sought string) int64 {
	if i := strings.Index(s, sought); i >= 0 {
		return u.count(s[:i]) + 1
	}
	return 0
}

// definePositional declares what text and bytea both have.
func definePositional(u unitOfText) {
	t := u.sqlType
	pure2("||", t, t, t, func(a, b string) string { return a + b })
	pure1("length", t, int4, u.count)
	pure1("octet_length", t, int4, octets.count)
	pure1("bit_length", t, int4, func(s string) int64 { return 8 * int64(len(s)) })
	pure2("position", t, t, int4, u.position)
	pure2("substring substr", t, int4, t, func(s string, start int64) string { return u.after(s, start-1) })
	try3("substring substr", t, int4, int4, t, u.substring)
	try3("overlay", t, t, int4, t, func(s, placed string, start int64) (string, error) {
		return u.overlay(s, placed, start, u.count(placed))
	})
	define("overlay", of(t.Type, t.Type, types.Int4, types.Int4), t.Type, func(_ *env, a []value) (value, error) {
		return t.result(u.overlay(a[0].Str(), a[1].Str(), a[2].Int(), a[3].Int()))
	})
}

func init() {
	definePositional(characters)
	definePositional(octets)
	padded := stringType(types.Bpchar, types.NewPadded)
	space := types.NewString(" ")
	pure1("char_length character_length", text, int4, characters.count)
	pure1("length char_length character_length", padded, int4, func(s string) int64 { return characters.count(strings.TrimRight(s, " ")) })
	pure1("octet_length", padded, int4, octets.count)
	for name, change := range map[string]func(*env, string) string{"lower": lower, "upper": upper, "initcap": initcap} {
		define(name, of(types.Text), types.Text, func(env *env, a []value) (value, error) {
			return text.put(change(env, a[0].Str()))
		})
	}
	pure1("reverse", text, text, func(s string) string {
		runes := []rune(s)
		slices.Reverse(runes)
		return string(runes)
	}).needs(func(a []value) int { return 4 * len(a[0].Str()) })
	pure2("btrim", text, text, text, trimmer(strings.Trim, strings.TrimFunc)).withDefaults(space)
	pure2("ltrim", text, text, text, trimmer(strings.TrimLeft, strings.TrimLeftFunc)).withDefaults(space)
	pure2("rtrim", text, text, text, trimmer(strings.TrimRight, strings.TrimRightFunc)).withDefaults(space)
	padding := func(a []value) int { return 2 * ifAllowed(int(a[1].Int())) }
	try3("lpad", text, int4, text, text, func(s string, n int64, fill string) (string, error) {
		s, filling, err := pad(s, n, fill)
		return filling + s, err
	}).needs(padding).withDefaults(space)
	try3("rpad", text, int4, text, text, func(s string, n int64, fill string) (string, error) {
		s, filling, err := pad(s, n, fill)
		return s + filling, err
	}).needs(padding).withDefaults(space)
	pure2("left", text, int4, text, func(s string, n int64) string {
		if n < 0 {
			n += characters.count(s)
		}
		return characters.first(s, n)
	})
	pure2("right", text, int4, text, func(s string, n int64) string {
		if n >= 0 {
			n -= characters.count(s)
		}
		return characters.after(s, -n)
	})
	pure2("strpos", text, text, int4, characters.position)
	pure2("starts_with ^@", text, text, boolean, strings.HasPrefix)
	try2("repeat", text, int4, text, repeat).needs(func(a []value) int {
		return ifAllowed(len(a[0].Str()) * int(a[1].Int()))
	})
	try3("replace", text, text, text, text, replace).needs(func(a []value) int {
		return ifAllowed(strings.Count(a[0].Str(), a[1].Str()) * len(a[2].Str()))
	})
	try3("translate", text, text, text, text, translate).needs(func(a []value) int {
		if len(a[2].Str()) > utf8.RuneCountInString(a[2].Str()) { // one byte may become four
			return utf8.UTFMax * len(a[0].Str())
		}
		return 0
	})
	try3("split_part", text, text, int4, text, splitPart)
	pure1("ascii", text, int4, func(s string) int64 {
		r, _ := utf8.DecodeRuneInString(s + "\x00")
		return int64(r)
	})
	try1("chr", int4, text, chr)
}

// trimmer trims by a set of characters. The plain way searches the set for each one, so a long set goes into a map.
func trimmer(plain func(s, set string) string, by func(string, func(rune) bool) string) func(s, set string) string {
	return func(s, set string) string {
		if len(set) <= 16 {
			return plain(s, set)
		}
		members := map[rune]bool{}
		for _, r := range set {
			members[r] = true
		}
		return by(s, func(r rune) bool { return members[r] })
	}
}

func initcap(env *env, s string) string {
	inWord := false
	return strings.Map(func(r rune) rune {
		if r > unicode.MaxASCII && onlyASCII(env) {
			inWord = false
			return r
		}
		convert := unicode.ToUpper
		if inWord {
			convert = unicode.ToLower
		}
		inWord = pattern.IsAlphanumeric(r)
		return convert(r)
	}, s)
}

// pad returns s cut to n characters, and as much of fill, repeated, as brings it up to n.
func pad(s string, n int64, fill string) (cut, filling string, err error) {
	missing := n - characters.count(s)
	if err := checkSize(int(n)); err != nil || missing <= 0 || fill == "" {
		return characters.first(s, n), "", err
	}
	filling, err = repeat(fill, missing/characters.count(fill))
	return s, filling + characters.first(fill, missing%characters.count(fill)), err
}

func repeat(s string, n int64) (string, error) {
	if err := checkSize(len(s) * int(n)); err != nil || n <= 0 {
		return "", err
	}
	return strings.Repeat(s, int(n)), nil
}

func replace(s, from, to string) (string, error) {
	if from == "" {
		return s, nil
	}
	if err := checkSize(len(s) + strings.Count(s, from)*(len(to)-len(from))); err != nil {
		return "", err
	}
	return strings.ReplaceAll(s, from, to), nil
}

func translate(s, from, to string) (string, error) {
	mapping := map[rune]rune{}
	for _, r := range from {
		target, size := utf8.DecodeRuneInString(to)
		to = to[size:]
		if size == 0 {
			target = -1 // strings.Map drops it
		}
		if _, ok := mapping[r]; !ok {
			mapping[r] = target
		}
	}
	return strings.Map(func(r rune) rune {
		if target, ok := mapping[r]; ok {
			return target
		}
		return r
	}, s), nil
}

func splitPart(s, separator string, n int64) (string, error) {
	switch {
	case n == 0:
		return "", invalid("field position must not be zero")
	case separator == "" && (n == 1 || n == -1):
		return s, nil
	case separator == "":
		return "", nil
	case n < 0:
		n += int64(strings.Count(s, separator)) + 2
	}
	for part := range strings.SplitSeq(s, separator) {
		n--
		if n == 0 {
			return part, nil
		}
	}
	return "", nil
}

func chr(code int64) (string, error) {
	switch {
	case code < 0:
		return "", invalid("character number must be positive")
	case code == 0 || !utf8.ValidRune(rune(code)):
		return "", sqlerr.New(sqlerr.ProgramLimitExceeded, "requested character not valid for encoding: %d", code)
	}
	return string(rune(code)), nil
}
