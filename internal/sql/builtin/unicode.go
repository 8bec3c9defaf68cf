package builtin

import (
	"io"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf16"

	"golang.org/x/text/unicode/norm"

	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// normalGrowth is the most by which a normal form can be longer, in UTF-8.
const normalGrowth = 11

func init() {
	nfc := types.NewString("NFC")
	needed := func(a []value) int { return normalGrowth * len(a[0].Str()) }
	try2("normalize", text, text, text, normalize).needs(needed).withDefaults(nfc)
	try2("is_normalized", text, text, boolean, func(s, form string) (bool, error) {
		normal, err := normalize(s, form)
		return normal == s, err
	}).needs(needed).withDefaults(nfc)
	try1("unistr", text, text, unescapeUnicode)
	try2("parse_ident", text, boolean, textArray, parseIdentifiers).withDefaults(types.NewBool(true))
}

var normalForms = map[string]norm.Form{"NFC": norm.NFC, "NFD": norm.NFD, "NFKC": norm.NFKC, "NFKD": norm.NFKD}

func normalize(s, formName string) (string, error) {
	form, ok := normalForms[strings.ToUpper(formName)]
	if !ok {
		return "", invalid("invalid normalization form: %s", formName)
	}
	if normalGrowth*len(s) > types.MaxValueBytes { // then measure it before making it
		size, _ := io.Copy(io.Discard, io.LimitReader(form.Reader(strings.NewReader(s)), types.MaxValueBytes+1))
		if err := checkSize(int(size)); err != nil {
			return "", err
		}
	}
	normal := form.String(s)
	// The library breaks up a long run of combining marks with this character, and PostgreSQL does not.
	if strings.Count(normal, norm.GraphemeJoiner) != strings.Count(s, norm.GraphemeJoiner) {
		return "", sqlerr.Unsupported("normalizing more than 30 combining marks in a row")
	}
	return normal, nil
}

var unicodeEscape = regexp.MustCompile(`^\\(?:u?[[:xdigit:]]{4}|\+[[:xdigit:]]{6}|U[[:xdigit:]]{8})`)

// unescapeUnicode is unistr.
func unescapeUnicode(s string) (string, error) {
	var out strings.Builder
	for s != "" {
		if !strings.HasPrefix(s, `\`) || strings.HasPrefix(s, `\\`) {
			out.WriteByte(s[0])
			s = strings.TrimPrefix(s, `\`)[1:]
			continue
		}
		r, rest, err := cutUnicodeEscape(s)
		if err == nil && utf16.IsSurrogate(r) {
			r, rest, err = cutSecondSurrogate(r, rest)
		}
		if err != nil {
			return "", err
		}
		out.WriteRune(r)
		s = rest
	}
	return out.String(), nil
}

func cutUnicodeEscape(s string) (_ rune, rest string, _ error) {
	escape := unicodeEscape.FindString(s)
	if escape == "" {
		return 0, "", sqlerr.New(sqlerr.SyntaxError, "invalid Unicode escape")
	}
	code, _ := strconv.ParseUint(strings.TrimLeft(escape, `\+uU`), 16, 32) // the pattern admits only such numbers
	if code == 0 || code > unicode.MaxRune {
		return 0, "", invalid("invalid Unicode code point: %04X", code)
	}
	return rune(code), s[len(escape):], nil
}

func cutSecondSurrogate(first rune, s string) (_ rune, rest string, _ error) {
	second, rest, err := cutUnicodeEscape(s)
	r := utf16.DecodeRune(first, second)
	if err != nil || r == unicode.ReplacementChar {
		return 0, "", sqlerr.New(sqlerr.SyntaxError, "invalid Unicode surrogate pair")
	}
	return r, rest, nil
}

// leadingIdentifier matches a quoted name or a bare one, with the spaces around it.
var leadingIdentifier = regexp.MustCompile(`^\s*(?:"((?:[^"]|"")+)"|([A-Za-z_[:^ascii:]][\w$[:^ascii:]]*))\s*`)

// parseIdentifiers is parse_ident. Unless it is strict, anything may follow the last name.
func parseIdentifiers(qualified string, strict bool) (names []value, _ error) {
	for rest, more := qualified, true; more; {
		match := leadingIdentifier.FindStringSubmatch(rest)
		if match == nil {
			return nil, invalid("string is not a valid identifier: %q", types.FirstChars(qualified, 100))
		}
		quoted := match[1]
		bare := match[2]
		names = append(names, types.NewString(strings.ReplaceAll(quoted, `""`, `"`)+strings.Map(lowerASCII, bare)))
		if err := checkSize(len(names) * types.Null.Size()); err != nil {
			return nil, err
		}
		rest, more = strings.CutPrefix(rest[len(match[0]):], ".")
		if !more && rest != "" && strict {
			return nil, invalid("string is not a valid identifier: %q", types.FirstChars(qualified, 100))
		}
	}
	return names, nil
}

func lowerASCII(r rune) rune {
	if r > unicode.MaxASCII {
		return r
	}
	return unicode.ToLower(r)
}
