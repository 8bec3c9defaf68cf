// Package pattern matches text in SQL's three ways: LIKE, SIMILAR TO and regular expressions.
//
// The last two run on Go's regexp, whose time is linear in the text, and which never runs out of
// stack. The price is that back references and look-ahead are refused.
package pattern

import (
	"strings"
	"unicode/utf8"

	"regionfast/internal/sql/sqlerr"
)

// Like reports whether all of s matches a pattern in which \ is the escape. The worst case is the product
// of the lengths, so it calls interrupted now and then.
func Like(s, pattern string, interrupted func() error) (bool, error) {
	// Only the last % ever needs to take more: whatever an earlier one could take, it can too.
	var retryText, retryPattern string
	canRetry := false
	for steps := 1; ; steps++ {
		if steps%(1<<16) == 0 {
			if err := interrupted(); err != nil {
				return false, err
			}
		}
		if strings.HasPrefix(pattern, "%") {
			pattern = pattern[1:]
			retryText = s
			retryPattern = pattern
			canRetry = true
			continue
		}
		if s == "" || pattern == "" && canRetry && retryPattern == "" {
			return pattern == "", nil
		}
		if pattern == `\` {
			return false, sqlerr.New(sqlerr.InvalidEscapeSequence, "LIKE pattern must not end with escape character")
		}
		switch literal := strings.TrimPrefix(pattern, `\`); {
		case strings.HasPrefix(pattern, "_"):
			s = afterFirst(s)
			pattern = pattern[1:]
		case literal != "" && literal[0] == s[0]:
			s = s[1:]
			pattern = literal[1:]
		case canRetry:
			retryText = afterFirst(retryText)
			s = retryText
			pattern = retryPattern
		default:
			return false, nil
		}
	}
}

func afterFirst(s string) string {
	_, size := utf8.DecodeRuneInString(s)
	return s[size:]
}

func checkEscape(escape string) error {
	if afterFirst(escape) != "" {
		return sqlerr.New(sqlerr.InvalidEscapeSequence, "invalid escape string").WithHint("Escape string must be empty or one character.")
	}
	return nil
}

// LikeEscape rewrites a pattern that has another escape, or none, into one for Like.
func LikeEscape(pattern, escape string) (string, error) {
	var out strings.Builder
	escaped := false
	for _, r := range pattern {
		switch {
		case string(r) == escape && !escaped:
			out.WriteByte('\\')
			escaped = true
			continue
		case r == '\\' && !escaped:
			out.WriteByte('\\')
		}
		out.WriteRune(r)
		escaped = false
	}
	return out.String(), checkEscape(escape)
}

// Similar rewrites a pattern of SIMILAR TO as a regular expression. What lies between two escaped double
// quotes becomes its only group.
func Similar(pattern, escape string) (string, error) {
	var out strings.Builder
	escaped := false
	brackets := 0 // that are open, as two are in [[:alpha:]]
	class := ""   // how the outermost began, up to three characters
	quotes := 0
	for _, r := range pattern {
		s := string(r)
		switch {
		case escaped && r == '"' && brackets == 0:
			quotes++
			if quotes > 2 {
				return "", sqlerr.New(sqlerr.InvalidUseOfEscapeCharacter, "SQL regular expression may not contain more than two escape-double-quote separators")
			}
			s = [...]string{"){1,1}?(", "){1,1}(?:"}[quotes-1]
			escaped = false
		case escaped:
			s = `\` + s
			escaped = false
		case s == escape:
			s = ""
			escaped = true
		case r == '\\':
			s = `\\`
		case r == '[':
			brackets++
		case brackets > 0:
			if r == ']' && class != "[" && class != "[^" { // where it stands for itself
				brackets--
			}
		case r == '%':
			s = ".*"
		case r == '_':
			s = "."
		case r == '(':
			s = "(?:"
		case r == '.' || r == '^' || r == '$':
			s = `\` + s
		}
		out.WriteString(s)
		if brackets == 0 {
			class = ""
		} else if len(class) < 3 {
			class += s
		}
	}
	return "^(?:" + out.String() + ")$", checkEscape(escape)
}

// LikePrefix returns the text with which everything that matches a pattern of Like begins.
func LikePrefix(pattern string) string {
	var prefix []byte
	for pattern != "" && pattern != `\` && pattern[0] != '%' && pattern[0] != '_' {
		pattern = strings.TrimPrefix(pattern, `\`)
		prefix = append(prefix, pattern[0])
		pattern = pattern[1:]
	}
	return string(prefix)
}
